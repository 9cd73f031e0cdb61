#include "cli/client_options.h"

#include <spdlog/spdlog.h>

#include "base/socket_address.h"

namespace zephyr {
namespace {

constexpr size_t max_remembered_message_count = 64;

}  // namespace

void ClientOptions::add_to_command(CLI::App& command) {
  command.add_option("stream", stream_name, "Stream name")->required();
  command.add_option("--token", token, "Access token; see `zephyr token`")->envname("ZEPHYR_TOKEN");
  CLI::Option* edges =
      command.add_option("--edge", edge_addresses, "Native address HOST:PORT; repeat for failover")
          ->allow_extra_args(false)
          ->capture_default_str();
  CLI::Option* discovery =
      command
          .add_option("--discover", discovery_url, "HTTP URL of any edge, which ranks the edges")
          ->excludes(edges);
  command.add_option("--location", location, "LATITUDE,LONGITUDE of this client")
      ->delimiter(',')
      ->needs(discovery);
}

StreamName ClientOptions::parse_stream_name() const {
  return get_value_or_throw(StreamName::parse(stream_name));
}

EdgeList ClientOptions::resolve_edges() const {
  if (!discovery_url.empty()) {
    return get_value_or_throw(discover_edges(discovery_url, location.transform([](auto degrees) {
      return ClientLocation{degrees.first, degrees.second};
    })));
  }
  for (const std::string& address : edge_addresses) {
    get_value_or_throw(parse_host_port(address));
  }
  return make_edge_list(edge_addresses);
}

void RetryLog::log_error(const Error& error) {
  if (messages_.size() == max_remembered_message_count) {
    clear_errors();
  }
  if (messages_.insert(error.message).second) {
    spdlog::warn("{:s}", error.message);
  }
}

}  // namespace zephyr
