#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/clock.h"
#include "net/socket_address.h"

namespace zephyr {

/// Resolves each host name on a thread of its own, so that a slow name server delays only the
/// connections to that host. Concurrent requests for one host share a lookup.
class HostResolver {
 public:
  using Addresses = Result<std::vector<SocketAddress>>;
  using ResultHandler = std::function<void(const Addresses&)>;
  /// Its destruction cancels the call of the handler, but not the lookup.
  using Request = std::shared_ptr<const ResultHandler>;

  /// `context` must not run after this object's destruction, which waits for no lookup.
  HostResolver(boost::asio::io_context& context, const Clock& clock);
  HostResolver(const HostResolver&) = delete;
  HostResolver& operator=(const HostResolver&) = delete;
  ~HostResolver();

  /// Calls `handle_result` before it returns if `host_port` is numeric, malformed or cached, and
  /// otherwise from the event loop.
  [[nodiscard]] Request resolve_host(const std::string& host_port, ResultHandler handle_result);

  /// The result of the last lookup of `host_port`, at any age; empty if there is none or it failed.
  [[nodiscard]] std::vector<SocketAddress> get_last_addresses(const std::string& host_port) const;

 private:
  struct SharedState;

  struct Host {
    Addresses addresses;
    TimePoint expiry_time = TimePoint::min();
    /// Set while a lookup runs.
    std::optional<TimePoint> lookup_start_time;
    std::vector<std::weak_ptr<const ResultHandler>> handlers;
  };

  void start_lookup(const std::string& host_port);
  void post_result(const std::string& host_port, Addresses addresses);
  void finish_lookup(const std::string& host_port, const Addresses& addresses);

  boost::asio::io_context& context_;
  const Clock& clock_;
  std::shared_ptr<SharedState> shared_state_;
  std::map<std::string, Host> hosts_;
};

}  // namespace zephyr
