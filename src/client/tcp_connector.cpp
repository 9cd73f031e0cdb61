#include "client/tcp_connector.h"

#include <poll.h>

#include "base/time.h"

namespace zephyr {
namespace {

using boost::system::error_code;

/// The minimum of RFC 8305, since a viewer that fails over waits for the connection.
constexpr Duration attempt_delay = 100ms;

}  // namespace

void TcpConnector::start_connecting(ResultHandler handle_result) {
  handle_result_ = std::move(handle_result);
  // A broken address family then delays the other one by a single attempt.
  const auto other_family = std::ranges::find_if(addresses_, [&](const SocketAddress& address) {
    return address.get_family() != addresses_.front().get_family();
  });
  if (other_family != addresses_.end()) {
    std::rotate(addresses_.begin() + 1, other_family, other_family + 1);
  }
  start_next_attempt();
}

void TcpConnector::cancel_attempts() {
  handle_result_ = nullptr;
  timer_.cancel();
  attempts_.clear();
}

bool TcpConnector::has_pending_result() {
  return std::ranges::any_of(attempts_, [](Socket& attempt) {
    pollfd descriptor{attempt.native_handle(), POLLOUT, 0};
    return poll(&descriptor, 1, 0) > 0;
  });
}

void TcpConnector::start_next_attempt() {
  if (next_index_ == addresses_.size()) {
    return;
  }
  const auto attempt = attempts_.emplace(attempts_.end(), timer_.get_executor());
  attempt->async_connect(addresses_[next_index_++].to_endpoint<Socket::endpoint_type>(),
                         [self = shared_from_this(), attempt](const error_code& error) {
                           if (self->handle_result_) {
                             self->finish_attempt(attempt, error);
                           }
                         });
  timer_.expires_after(attempt_delay);
  timer_.async_wait([self = shared_from_this()](const error_code& error) {
    if (!error && self->handle_result_) {
      self->start_next_attempt();
    }
  });
}

void TcpConnector::finish_attempt(std::list<Socket>::iterator attempt, const error_code& error) {
  Result<Socket> result = std::move(*attempt);
  attempts_.erase(attempt);
  if (error) {
    result = std::unexpected(
        Error{error.message(), /*is_temporary=*/error != boost::asio::error::connection_refused});
    start_next_attempt();
  }
  if (result || attempts_.empty()) {
    const ResultHandler handle_result = std::move(handle_result_);
    cancel_attempts();
    handle_result(std::move(result));
  }
}

}  // namespace zephyr
