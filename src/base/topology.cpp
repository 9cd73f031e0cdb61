#include "base/topology.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numbers>

namespace zephyr {

const SiteSpec* Topology::find_site(SiteId id) const {
  const auto site = std::ranges::find(sites, id, &SiteSpec::id);
  return site == sites.end() ? nullptr : &*site;
}

const SiteSpec* Topology::find_site(std::string_view name) const {
  const auto site = std::ranges::find(sites, name, &SiteSpec::name);
  return site == sites.end() ? nullptr : &*site;
}

const NodeSpec* Topology::find_node(NodeId node) const {
  const SiteSpec* site = find_site(node.site);
  return site != nullptr && node.index < site->nodes.size() ? &site->nodes[node.index] : nullptr;
}

const LinkSpec* Topology::find_link(SiteId first, SiteId second) const {
  const auto link = std::ranges::find_if(links, [&](const LinkSpec& candidate) {
    return std::minmax(candidate.first, candidate.second) == std::minmax(first, second);
  });
  return link == links.end() ? nullptr : &*link;
}

std::string Topology::format_node(NodeId node) const {
  const SiteSpec* site = find_site(node.site);
  return site != nullptr ? fmt::format("{}/{}", site->name, node.index)
                         : fmt::format("#{}/{}", std::to_underlying(node.site), node.index);
}

double compute_distance_km(double first_latitude, double first_longitude, double second_latitude,
                           double second_longitude) {
  constexpr double earth_radius_km = 6371;
  constexpr double radians = std::numbers::pi / 180;
  const double cosine = std::sin(first_latitude * radians) * std::sin(second_latitude * radians) +
                        std::cos(first_latitude * radians) * std::cos(second_latitude * radians) *
                            std::cos((first_longitude - second_longitude) * radians);
  return earth_radius_km * std::acos(std::clamp(cosine, -1.0, 1.0));
}

}  // namespace zephyr
