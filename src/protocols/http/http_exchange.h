#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "edge/connection.h"

namespace zephyr {

using HttpMethod = boost::beast::http::verb;
using HttpStatus = boost::beast::http::status;
using HttpRequest = boost::beast::http::request<boost::beast::http::string_body>;

using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

/// Every response also gets `Access-Control-Allow-Origin: *`.
struct HttpResponse {
  HttpStatus status = HttpStatus::ok;
  std::string content_type;
  SharedBytes body;
  HttpHeaders headers;
};

HttpResponse make_text_response(HttpStatus status, std::string_view text,
                                std::string content_type = "text/plain; charset=utf-8");

/// One request and its response. It stays valid until `send_response` returns or the connection
/// closes.
class HttpExchange {
 public:
  virtual ~HttpExchange() = default;

  [[nodiscard]] virtual const HttpRequest& get_request() const = 0;
  [[nodiscard]] virtual Connection& get_connection() const = 0;

  /// Keeps `state`, such as a `RequestHandle`, alive as long as the exchange, so that a callback
  /// which the state owns can refer to the exchange.
  virtual void retain_state(std::shared_ptr<void> state) = 0;

  /// Sends a complete response, during the route's handler or later.
  virtual void send_response(const HttpResponse& response) = 0;

  /// Sends a 200 header whose body is whatever the connection writes until it closes. An expiry
  /// of a timer that the caller sets afterwards closes it.
  virtual void start_streaming(const std::string& content_type, const HttpHeaders& headers) = 0;

  /// Sends a 101 response, and passes the connection's later input and events to `handler`. The
  /// connection's timer restarts with the handshake timeout. Call it during the route's handler.
  virtual void switch_protocol(const HttpHeaders& headers,
                               std::unique_ptr<ConnectionHandler> handler) = 0;
};

/// Calls `HttpExchange::send_response`, or does nothing if the exchange has ended. Any thread may
/// copy it, and the exchange's worker thread calls it.
using HttpResponder = std::function<void(const HttpResponse&)>;

HttpResponder create_http_responder(HttpExchange& exchange);

}  // namespace zephyr
