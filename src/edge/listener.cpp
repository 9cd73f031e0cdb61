#include "edge/listener.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include "net/congestion_control.h"
#include "net/socket_address.h"

namespace zephyr {
namespace {

using boost::asio::ip::tcp;

using PortSharing = boost::asio::detail::socket_option::boolean<SOL_SOCKET, SO_REUSEPORT>;

constexpr int max_accepts_per_wakeup = 64;
/// After a failure such as the descriptor limit, which would otherwise repeat in a busy loop.
constexpr Duration accept_retry_delay = 500ms;

/// Accepted sockets inherit the options of the listening socket.
void set_connection_options(int descriptor, const EdgeConfig& config) {
  const auto set_option = [descriptor](int level, int option, int value) {
    setsockopt(descriptor, level, option, &value, sizeof(value));
  };
  const auto timeout_s = static_cast<int>(config.unresponsive_peer_timeout.count());
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, std::max(timeout_s / 3, 1));
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, std::max(timeout_s / 6, 1));
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, timeout_s * 1000);
}

}  // namespace

Listener::Listener(boost::asio::io_context& io_context, std::string key, const std::string& address,
                   const EdgeConfig& config, HandlerFactory create_handler, Dispatcher dispatch)
    : acceptor_(io_context),
      retry_timer_(io_context),
      key_(std::move(key)),
      create_handler_(std::move(create_handler)),
      dispatch_(std::move(dispatch)) {
  const Result<SocketAddress> resolved = SocketAddress::resolve(address);
  if (!resolved) {
    throw_error("{}: {}", key_, resolved.error().message);
  }
  try {
    // The socket is exclusive until it listens, so a second relay on the port fails.
    acceptor_ = tcp::acceptor(io_context, resolved->to_endpoint<tcp::endpoint>());
    acceptor_.set_option(PortSharing(true));
    acceptor_.non_blocking(true);
  } catch (const boost::system::system_error& error) {
    throw_error("cannot listen on {}: {}; set {} to another address", address,
                error.code().message(), key_);
  }
  set_connection_options(acceptor_.native_handle(), config);
  if (const Result<void> result = select_media_congestion_control(acceptor_.native_handle());
      !result) {
    spdlog::warn("{}: {}", key_, result.error().message);
  }
  wait_for_connections();
}

Listener::Listener(boost::asio::io_context& io_context, const Listener& first_listener,
                   const EdgeConfig& config, Dispatcher dispatch)
    : acceptor_(io_context, first_listener.acceptor_.local_endpoint().protocol()),
      retry_timer_(io_context),
      key_(first_listener.key_),
      create_handler_(first_listener.create_handler_),
      dispatch_(std::move(dispatch)) {
  // `SO_REUSEADDR` ignores the connections that an earlier process left in TIME_WAIT.
  acceptor_.set_option(tcp::acceptor::reuse_address(true));
  acceptor_.set_option(PortSharing(true));
  acceptor_.non_blocking(true);
  set_connection_options(acceptor_.native_handle(), config);
  // The first listener has reported a failure.
  std::ignore = select_media_congestion_control(acceptor_.native_handle());
  acceptor_.bind(first_listener.acceptor_.local_endpoint());
  acceptor_.listen();
  wait_for_connections();
}

void Listener::wait_for_connections() {
  acceptor_.async_wait(tcp::acceptor::wait_read, [this](boost::system::error_code error) {
    if (!error) {
      accept_connections();
    }
  });
}

void Listener::accept_connections() {
  for (int count = 0; count < max_accepts_per_wakeup; ++count) {
    const int descriptor =
        accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (descriptor >= 0) {
      dispatch_(descriptor, create_handler_);
    } else if (errno == EAGAIN) {
      break;
    } else if (errno != ECONNABORTED && errno != EINTR) {
      spdlog::warn("cannot accept a connection on {}: {}", key_,
                   std::generic_category().message(errno));
      retry_timer_.expires_after(accept_retry_delay);
      retry_timer_.async_wait([this](boost::system::error_code error) {
        if (!error) {
          wait_for_connections();
        }
      });
      return;
    }
  }
  wait_for_connections();
}

}  // namespace zephyr
