#include "relay/link_logger.h"

#include <spdlog/spdlog.h>

namespace zephyr {
namespace {

constexpr Duration connection_timeout = 5s;

}  // namespace

void LinkLogger::log_changes(const NetworkView& view, TimePoint now) {
  const Topology& topology = view.get_topology();
  const SiteId local_site = view.get_local_node().site;
  for (const LinkSpec& link : topology.links) {
    if (link.first != local_site && link.second != local_site) {
      continue;
    }
    const SiteId neighbor = link.first == local_site ? link.second : link.first;
    const std::string& name = topology.find_site(neighbor)->name;
    const bool is_up = view.find_base_link_delay(local_site, neighbor).has_value();
    LinkState& state =
        links_.try_emplace(neighbor, LinkState{false, now + connection_timeout}).first->second;
    if (is_up != state.is_up) {
      state = {is_up, never};
      spdlog::log(is_up ? spdlog::level::info : spdlog::level::warn, "the link to {} is {}", name,
                  is_up ? "up" : "down");
    } else if (now >= state.warning_time) {
      state.warning_time = never;
      spdlog::warn(
          "the link to {} has not come up; check that its relays run with the same cluster secret "
          "and topology, and that UDP passes between the backbone addresses",
          name);
    }
  }
}

}  // namespace zephyr
