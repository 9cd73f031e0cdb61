#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <string>

#include "edge/connection.h"

namespace zephyr {

/// Accepts the TCP connections of one protocol on one worker. The kernel distributes connections
/// among the listeners of a port.
class Listener {
 public:
  /// Takes ownership of a non-blocking socket. The factory lives as long as the listener.
  using Dispatcher = std::function<void(int descriptor, const HandlerFactory&)>;

  /// Throws if `address` cannot be bound. `key` names the listener's configuration key in errors.
  Listener(boost::asio::io_context& io_context, std::string key, const std::string& address,
           const EdgeConfig& config, HandlerFactory create_handler, Dispatcher dispatch);
  /// Shares the port, the key and the factory of `first_listener`.
  Listener(boost::asio::io_context& io_context, const Listener& first_listener,
           const EdgeConfig& config, Dispatcher dispatch);

  [[nodiscard]] uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  void wait_for_connections();
  void accept_connections();

  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer retry_timer_;
  std::string key_;
  HandlerFactory create_handler_;
  Dispatcher dispatch_;
};

}  // namespace zephyr
