#pragma once

#include <boost/asio/local/datagram_protocol.hpp>
#include <filesystem>
#include <functional>
#include <string>

#include "base/file_descriptor.h"
#include "base/time.h"

/// Carries one JSON event from `zephyr fault` to `zephyr up`, over a Unix socket in the state
/// directory that only its owner can write to.
namespace zephyr {

class FaultServer {
 public:
  /// Returns a description of the applied event, or throws.
  using Handler = std::function<std::string(std::string_view json_text)>;

  /// Creates and locks `state_directory`. Throws if another process holds it.
  explicit FaultServer(const std::filesystem::path& state_directory);
  ~FaultServer();

  /// Waits up to `timeout` for one request and answers it.
  void serve_request(Duration timeout, const Handler& handler);

 private:
  boost::asio::io_context context_;
  FileDescriptor directory_;
  boost::asio::local::datagram_protocol::socket socket_;
};

/// Returns the handler's description once the event has been applied, or throws its error.
std::string send_fault(const std::filesystem::path& state_directory, std::string_view json_text);

}  // namespace zephyr
