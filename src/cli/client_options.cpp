#include "cli/client_options.h"

#include "net/socket_address.h"

namespace zephyr {

void ClientOptions::add_to_command(CLI::App& command) {
  command.add_option("stream", stream_name, "Stream name")->required();
  command.add_option("--token", token, "Access token; see `zephyr token`")->envname("ZEPHYR_TOKEN");
  CLI::Option* edges = command
                           .add_option("--edge", edge_addresses,
                                       "Native address [tls://]HOST:PORT; repeat for failover")
                           ->allow_extra_args(false)
                           ->capture_default_str();
  CLI::Option* discovery =
      command
          .add_option("--discover", discovery_url, "HTTP URL of any edge, which ranks the edges")
          ->excludes(edges);
  command.add_option("--location", location, "LATITUDE,LONGITUDE of this client")
      ->delimiter(',')
      ->needs(discovery);
  command.add_option("--ca-file", ca_file, "PEM certificates to trust in place of the system's");
  const std::map<std::string, TransportChoice> transports{{"auto", TransportChoice::automatic},
                                                          {"tcp", TransportChoice::tcp},
                                                          {"quic", TransportChoice::quic}};
  command
      .add_option_function<std::string>(
          "--transport",
          [this, transports](const std::string& name) { config.transport = transports.at(name); },
          "For live media; auto is QUIC where it works, and TCP elsewhere")
      ->check(CLI::IsMember(transports))
      ->default_str("auto");
}

StreamName ClientOptions::parse_stream_name() const {
  return get_value_or_throw(StreamName::parse(stream_name));
}

EdgeList ClientOptions::resolve_edges() const {
  if (!discovery_url.empty()) {
    const auto to_location = [](auto degrees) {
      return ClientLocation{degrees.first, degrees.second};
    };
    return get_value_or_throw(discover_edges(discovery_url, location.transform(to_location),
                                             ca_file, parse_stream_name()));
  }
  for (const std::string& address : edge_addresses) {
    get_value_or_throw(parse_host_port(remove_tls_prefix(address)));
  }
  return make_edge_list(edge_addresses);
}

TlsContext ClientOptions::load_tls_context() const {
  return ca_file.empty() ? nullptr : get_value_or_throw(load_tls_client_context(ca_file));
}

}  // namespace zephyr
