#include "relay/admin/admin_server.h"

#include <netinet/tcp.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <map>

#include "base/time.h"
#include "edge/exception_guard.h"
#include "protocols/http/http_request_parser.h"

namespace zephyr {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::beast::tcp_stream;
using boost::system::error_code;
using TlsStream = asio::ssl::stream<tcp_stream>;

constexpr Duration request_timeout = 10s;
constexpr size_t max_read_bytes = size_t{4} << 10;
/// A topology file of 10,000 nodes fits.
constexpr size_t max_body_bytes = size_t{4} << 20;
/// Connections that have not shown a token. One more closes the oldest.
constexpr size_t max_anonymous_connection_count = 4096;
/// The pause after a failed accept, such as one at the descriptor limit.
constexpr Duration accept_retry_delay = 100ms;

/// The dashboard embeds an edge's player, and no other page may embed the dashboard.
constexpr std::string_view content_security_policy =
    "default-src 'self'; frame-src *; img-src 'self' data:; base-uri 'none'; "
    "frame-ancestors 'none'";

/// Another site can point its own DNS name at loopback, which makes its page same-origin.
bool is_rebindable_host(const std::string& host_header) {
  const Result<HostPort> address = parse_host_port(host_header);
  const std::string host = address ? address->host : host_header;
  error_code error;
  asio::ip::make_address(host, error);
  return error && !host.empty() && host != "localhost";
}

/// Browsers send `Origin` with every POST and with every script's request to another origin.
bool is_cross_origin(std::string_view origin, const std::string& host_header) {
  return !origin.empty() && !origin.ends_with("://" + host_header);
}

AdminClientState read_client_state(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  const bool is_open = getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
                       info.tcpi_state == TCP_ESTABLISHED;
  return {.has_closed = !is_open, .request_age = 1ms * info.tcpi_last_data_recv};
}

struct AdminListener {
  tcp::acceptor acceptor;
  asio::steady_timer retry_timer;
  bool uses_tls;
  const AdminCredentials& credentials;
  const AdminRouter& router;
  /// By the order of their acceptance.
  std::map<uint64_t, std::weak_ptr<tcp_stream>> anonymous_connections;
  uint64_t connection_count = 0;
};

/// One request per connection.
template <typename Stream>
class AdminConnection : public std::enable_shared_from_this<AdminConnection<Stream>> {
 public:
  AdminConnection(Stream stream, std::shared_ptr<AdminListener> listener)
      : stream_(std::move(stream)),
        listener_(std::move(listener)),
        number_(++listener_->connection_count) {
    restart_timeout();
  }

  void start_connection() {
    auto& connections = listener_->anonymous_connections;
    if (!listener_->credentials.tokens.empty()) {
      connections[number_] =
          std::shared_ptr<tcp_stream>(shared_from_this(), &boost::beast::get_lowest_layer(stream_));
    }
    // A destroyed connection's entry stays, because any thread can run the destructor.
    if (connections.size() > max_anonymous_connection_count) {
      if (const auto oldest = connections.extract(connections.begin()).mapped().lock()) {
        error_code error;
        std::ignore = oldest->socket().shutdown(tcp::socket::shutdown_both, error);
      }
    }
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      perform_handshake();
    } else {
      read_request();
    }
  }

 private:
  using std::enable_shared_from_this<AdminConnection>::shared_from_this;

  void perform_handshake() {
    stream_.async_handshake(TlsStream::server, [self = shared_from_this()](error_code error) {
      if (!error) {
        self->read_request();
      }
    });
  }

  void read_request() {
    stream_.async_read_some(asio::buffer(buffer_),
                            [self = shared_from_this()](error_code error, size_t size) {
                              if (!error) {
                                // Without a pending operation, the connection is destroyed.
                                std::ignore = run_client_task([&] { self->parse_input(size); });
                              }
                            });
  }

  void restart_timeout() { boost::beast::get_lowest_layer(stream_).expires_after(request_timeout); }

  void parse_input(size_t size) {
    input_.append(buffer_.data(), size);
    auto request = parser_.parse_request(input_);
    if (!request) {
      write_response(make_error_response(400, request.error().message));
    } else if (request->has_value()) {
      request_ = std::move(**request);
      admit_request(request_);
      handle_request();
    } else {
      if (HttpRequestParser::Request* incomplete = parser_.find_incomplete_request()) {
        admit_request(*incomplete);
      }
      read_request();
    }
  }

  /// Discards the body of a request without a token. It is still read, since closing a socket with
  /// unread input resets the connection and can destroy the response.
  void admit_request(HttpRequestParser::Request& request) {
    if (!std::exchange(has_checked_token_, true)) {
      scope_ = find_admin_scope(listener_->credentials.tokens, request[http::field::authorization]);
    }
    if (scope_) {
      listener_->anonymous_connections.erase(number_);
    } else {
      std::string().swap(request.body());
    }
  }

  void handle_request() {
    const AdminTokens& tokens = listener_->credentials.tokens;
    const AdminHttpRequest request{
        request_.method() == http::verb::head ? "GET" : request_.method_string(), request_.target(),
        std::move(request_.body()), scope_,
        [connection = this->weak_from_this(),
         descriptor = boost::beast::get_lowest_layer(stream_).socket().native_handle()] {
          const auto self = connection.lock();
          return self ? read_client_state(descriptor) : AdminClientState{.has_closed = true};
        }};
    const std::string host = request_[http::field::host];
    if (tokens.empty() && is_rebindable_host(host) && !listener_->router.is_public(request)) {
      write_response(make_error_response(
          403, "without admin.token_file the Host header must be localhost or an IP address"));
    } else if (is_cross_origin(request_[http::field::origin], host)) {
      write_response(make_error_response(403, "the Origin header names another site"));
    } else {
      listener_->router.handle_request(request, [self =
                                                     shared_from_this()](AdminResponse response) {
        asio::post(self->stream_.get_executor(), [self, response = std::move(response)]() mutable {
          self->write_response(std::move(response));
        });
      });
    }
  }

  void write_response(AdminResponse response) {
    response_.result(response.status);
    response_.set(http::field::content_type, response.content_type);
    if (response.status == 401) {
      response_.set(http::field::www_authenticate, "Bearer");
    } else if (!response.allowed_methods.empty()) {
      response_.set(http::field::allow, response.allowed_methods);
    }
    response_.set("Content-Security-Policy", content_security_policy);
    response_.set("X-Content-Type-Options", "nosniff");
    response_.keep_alive(false);
    response_.body() = std::move(response.body);
    response_.prepare_payload();
    if (request_.method() == http::verb::head) {
      response_.body().clear();
    }
    restart_timeout();
    http::async_write(stream_, response_, [self = shared_from_this()](error_code, size_t) {});
  }

  Stream stream_;
  std::shared_ptr<AdminListener> listener_;
  uint64_t number_;
  bool has_checked_token_ = false;
  std::optional<AdminScope> scope_;
  std::array<char, max_read_bytes> buffer_;
  std::string input_;
  HttpRequestParser parser_{max_body_bytes};
  HttpRequestParser::Request request_;
  http::response<http::string_body> response_;
};

void accept_connections(const std::shared_ptr<AdminListener>& listener) {
  listener->acceptor.async_accept([listener](error_code error, tcp::socket socket) {
    if (error) {
      listener->retry_timer.expires_after(accept_retry_delay);
      listener->retry_timer.async_wait([listener](error_code) { accept_connections(listener); });
      return;
    }
    tcp_stream stream(std::move(socket));
    if (!listener->uses_tls) {
      std::make_shared<AdminConnection<tcp_stream>>(std::move(stream), listener)
          ->start_connection();
    } else {
      std::make_shared<AdminConnection<TlsStream>>(
          TlsStream(std::move(stream), SSL_new(listener->credentials.tls_context.get())), listener)
          ->start_connection();
    }
    accept_connections(listener);
  });
}

}  // namespace

SocketAddress start_admin_server(asio::io_context& context, const SocketAddress& address,
                                 bool uses_tls, const AdminCredentials& credentials,
                                 const AdminRouter& router) {
  try {
    const auto listener = std::make_shared<AdminListener>(
        AdminListener{tcp::acceptor(context, address.to_endpoint<tcp::endpoint>()),
                      asio::steady_timer(context), uses_tls, credentials, router});
    accept_connections(listener);
    return SocketAddress::from_socket(listener->acceptor.native_handle());
  } catch (const boost::system::system_error& error) {
    throw_error("the admin API cannot listen on {}: {}", address.to_string(),
                error.code().message());
  }
}

}  // namespace zephyr
