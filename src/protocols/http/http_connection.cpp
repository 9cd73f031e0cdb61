#include "protocols/http/http_connection.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/write.hpp>
#include <optional>
#include <sstream>

#include "edge/worker.h"
#include "protocols/http/http_request_parser.h"

namespace zephyr {
namespace {

namespace http = boost::beast::http;

/// Bounds pipelined requests that wait for an earlier response.
constexpr size_t max_unparsed_bytes = 128 << 10;
/// A route that has not responded by then gets a 504 response.
constexpr Duration response_timeout = 60s;
constexpr Duration backlog_poll_interval = 5ms;

class HttpConnection final : public ConnectionHandler, private HttpExchange {
 public:
  HttpConnection(Connection& connection, std::shared_ptr<const HttpRouter> router)
      : connection_(connection), router_(std::move(router)) {}

  void handle_data(ByteSpan data, TimePoint arrival_time) override {
    if (state_ == State::switched) {
      successor_->handle_data(data, arrival_time);
      return;
    }
    if (state_ == State::streaming) {
      return;
    }
    input_.append(to_string_view(data));
    received_bytes_ += data.size();
    if (state_ == State::reading) {
      parse_request();
    }
    if (input_.size() > max_unparsed_bytes) {
      connection_.get_worker().get_statistics().protocol_errors.add();
      connection_.close_socket();
    }
  }

  void handle_timer(TimePoint now) override {
    if (state_ == State::switched) {
      successor_->handle_timer(now);
    } else if (state_ == State::reading || state_ == State::streaming) {
      connection_.close_after_sending();
    } else if (state_ == State::responding) {
      send_response(make_text_response(HttpStatus::gateway_timeout, "the request timed out\n"));
    } else if (connection_.get_backlog_bytes() > 0) {
      // A client that pipelines requests and reads nothing holds one response at most.
      connection_.set_timer(backlog_poll_interval);
    } else {
      retained_states_.clear();
      request_ = {};
      input_.shrink_to_fit();
      received_bytes_ = input_.size();
      state_ = State::reading;
      connection_.set_timer(connection_.get_worker().get_config().handshake_timeout);
      parse_request();
    }
  }

  [[nodiscard]] size_t count_held_input_bytes() const override {
    return state_ == State::switched ? successor_->count_held_input_bytes() : received_bytes_;
  }

  void handle_status_change(const EdgeStatus& status) override {
    if (state_ == State::switched) {
      successor_->handle_status_change(status);
    }
  }

 private:
  enum class State : uint8_t { reading, responding, responded, streaming, switched };

  void parse_request() {
    Result<std::optional<HttpRequest>> request = parser_.parse_request(input_);
    if (!request) {
      reject_request(request.error());
    } else if (request->has_value()) {
      request_ = std::move(**request);
      state_ = State::responding;
      connection_.set_timer(response_timeout);
      router_->dispatch_request(*this);
      if (state_ == State::switched) {
        request_ = {};
        successor_->handle_data(to_byte_span(std::exchange(input_, {})),
                                connection_.get_worker().get_time());
      }
    }
  }

  void reject_request(const Error& error) {
    connection_.get_worker().get_statistics().protocol_errors.add();
    request_ = {};
    request_.keep_alive(false);
    input_.clear();
    state_ = State::responding;
    send_response(make_text_response(HttpStatus::bad_request, error.message + "\n"));
  }

  [[nodiscard]] const HttpRequest& get_request() const override { return request_; }
  [[nodiscard]] Connection& get_connection() const override { return connection_; }

  void retain_state(std::shared_ptr<void> state) override {
    retained_states_.push_back(std::move(state));
  }

  void send_response(const HttpResponse& response) override {
    if (state_ != State::responding) {
      return;
    }
    http::response<http::empty_body> header(response.status, request_.version());
    header.keep_alive(request_.keep_alive());
    if (response.status != HttpStatus::no_content) {
      header.content_length(response.body.size());
    }
    for (const auto& [name, value] : response.headers) {
      header.set(name, value);
    }
    send_header(header, response.content_type);
    if (request_.method() != HttpMethod::head) {
      connection_.send_bytes(response.body);
    }
    state_ = State::responded;
    if (request_.keep_alive()) {
      // The caller may belong to a retained state, so the timer releases those.
      connection_.set_timer(Duration::zero());
    } else {
      connection_.close_after_sending();
    }
  }

  void start_streaming(const std::string& content_type, const HttpHeaders& headers) override {
    http::response<http::empty_body> header(HttpStatus::ok, request_.version());
    header.keep_alive(false);
    // Otherwise nginx forwards the body only in full buffers.
    header.set("X-Accel-Buffering", "no");
    for (const auto& [name, value] : headers) {
      header.set(name, value);
    }
    send_header(header, content_type);
    state_ = State::streaming;
    std::string().swap(input_);
    connection_.cancel_timer();
    if (request_.method() == HttpMethod::head) {
      connection_.close_after_sending();
    }
  }

  void switch_protocol(const HttpHeaders& headers,
                       std::unique_ptr<ConnectionHandler> handler) override {
    http::response<http::empty_body> header(HttpStatus::switching_protocols, request_.version());
    header.set(http::field::connection, "Upgrade");
    for (const auto& [name, value] : headers) {
      header.set(name, value);
    }
    send_header(header, "");
    state_ = State::switched;
    successor_ = std::move(handler);
    connection_.set_timer(connection_.get_worker().get_config().handshake_timeout);
  }

  void send_header(http::response<http::empty_body>& header, const std::string& content_type) {
    if (!content_type.empty()) {
      header.set(http::field::content_type, content_type);
    }
    // Caches may otherwise keep a 404 or a 410 (RFC 9110, 15.1), although each is temporary here.
    if (header.count(http::field::cache_control) == 0) {
      header.set(http::field::cache_control, "no-store");
    }
    header.set(http::field::access_control_allow_origin, "*");
    header.set(http::field::access_control_expose_headers, "*");
    header.set("X-Content-Type-Options", "nosniff");
    std::ostringstream text;
    text << header.base();
    connection_.send_bytes(to_bytes(to_byte_span(text.view())));
  }

  Connection& connection_;
  std::shared_ptr<const HttpRouter> router_;
  State state_ = State::reading;
  std::string input_;
  /// Bounds what `input_`, `parser_` and `request_` hold.
  size_t received_bytes_ = 0;
  HttpRequestParser parser_;
  HttpRequest request_;
  std::vector<std::shared_ptr<void>> retained_states_;
  std::unique_ptr<ConnectionHandler> successor_;
};

}  // namespace

std::unique_ptr<ConnectionHandler> create_http_handler(Connection& connection,
                                                       std::shared_ptr<const HttpRouter> router) {
  return std::make_unique<HttpConnection>(connection, std::move(router));
}

}  // namespace zephyr
