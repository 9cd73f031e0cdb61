#pragma once

#include <CLI/CLI.hpp>

#include "base/stream_name.h"
#include "client/edge_discovery.h"
#include "net/tls_session.h"

namespace zephyr {

/// The options that `publish`, `watch` and `replay` share.
struct ClientOptions {
  void add_to_command(CLI::App& command);

  /// These throw for an invalid name, address or file, and if discovery fails.
  [[nodiscard]] StreamName parse_stream_name() const;
  [[nodiscard]] EdgeList resolve_edges() const;
  [[nodiscard]] TlsContext load_tls_context() const;

  std::string stream_name;
  std::string token;
  std::vector<std::string> edge_addresses{"127.0.0.1:7401"};
  std::string discovery_url;
  std::filesystem::path ca_file;
  ClientConfig config;
  std::optional<std::pair<double, double>> location;
};

}  // namespace zephyr
