#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "net/socket_address.h"

namespace zephyr {

/// Connects to the first address that answers, by staggered attempts as in RFC 8305.
class TcpConnector : public std::enable_shared_from_this<TcpConnector> {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using ResultHandler = std::function<void(Result<Socket>)>;

  /// `addresses` has at least one entry, best first.
  TcpConnector(const boost::asio::any_io_executor& executor, std::vector<SocketAddress> addresses)
      : addresses_(std::move(addresses)), timer_(executor) {}

  /// Calls `handle_result` once, from the event loop, unless `cancel_attempts` is called first.
  void start_connecting(ResultHandler handle_result);
  void cancel_attempts();

  /// True if an attempt has ended and the event loop has not handled that yet.
  [[nodiscard]] bool has_pending_result();

 private:
  void start_next_attempt();
  void finish_attempt(std::list<Socket>::iterator attempt, const boost::system::error_code& error);

  std::vector<SocketAddress> addresses_;
  size_t next_index_ = 0;
  std::list<Socket> attempts_;
  boost::asio::steady_timer timer_;
  ResultHandler handle_result_;
};

}  // namespace zephyr
