#include "testbed/admin_client.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace zephyr {

Result<std::string> fetch_admin_page(uint16_t port, const std::string& target, Duration timeout) {
  namespace http = boost::beast::http;
  using boost::system::error_code;
  constexpr unsigned http_version = 11;

  http::request<http::empty_body> request(http::verb::get, target, http_version);
  request.set(http::field::host, fmt::format("127.0.0.1:{}", port));
  boost::beast::flat_buffer buffer;
  http::response<http::string_body> response;
  error_code result = boost::asio::error::timed_out;
  boost::asio::io_context context;
  boost::asio::ip::tcp::socket socket(context);
  socket.async_connect({boost::asio::ip::address_v4::loopback(), port}, [&](error_code error) {
    if (!error) {
      http::write(socket, request, error);
    }
    if (error) {
      result = error;
      return;
    }
    http::async_read(socket, buffer, response,
                     [&](error_code read_error, size_t) { result = read_error; });
  });
  context.run_for(timeout);
  if (result) {
    return make_error("GET {} on port {} failed: {}", target, port, result.message());
  }
  if (response.result() != http::status::ok) {
    return make_error("GET {} on port {} returned {}: {}", target, port, response.result_int(),
                      response.body());
  }
  return std::move(response.body());
}

}  // namespace zephyr
