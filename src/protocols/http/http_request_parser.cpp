#include "protocols/http/http_request_parser.h"

namespace zephyr {
namespace {

namespace http = boost::beast::http;

/// The shortest end of a chunked body. Beast asserts that it has this much when it resumes there.
constexpr std::string_view last_chunk = "0\r\n\r\n";

}  // namespace

Result<std::optional<HttpRequestParser::Request>> HttpRequestParser::parse_request(
    std::string& input) {
  if (!parser_) {
    parser_ = std::make_unique<http::request_parser<http::string_body>>();
    parser_->header_limit(max_header_bytes);
    parser_->body_limit(body_limit_bytes_);
    parsed_header_bytes_ = 0;
  }
  boost::system::error_code error;
  size_t offset = 0;
  while (!error && !parser_->is_done()) {
    offset += parse_part(std::string_view(input).substr(offset), error);
  }
  input.erase(0, offset);
  if (std::distance(parser_->get().begin(), parser_->get().end()) > max_field_count) {
    return make_error("invalid HTTP request: header limit exceeded (limit: {} fields)",
                      max_field_count);
  }
  if (error == http::error::need_more) {
    return std::nullopt;
  }
  if (error) {
    return make_error("invalid HTTP request: {} (limits: {} header bytes, {} body bytes)",
                      error.message(), max_header_bytes, body_limit_bytes_);
  }
  return std::exchange(parser_, nullptr)->release();
}

size_t HttpRequestParser::parse_part(std::string_view input, boost::system::error_code& error) {
  const bool is_in_header = !parser_->is_header_done();
  if (input.size() < (!is_in_header && parser_->chunked() ? last_chunk.size() : 1)) {
    error = http::error::need_more;
    return 0;
  }
  const size_t max_size = max_header_bytes - (is_in_header ? parsed_header_bytes_ : 0);
  const size_t size = parser_->put(boost::asio::buffer(input, max_size), error);
  parsed_header_bytes_ += is_in_header ? size : 0;
  if (error == http::error::need_more && input.size() >= max_size) {
    error = http::error::header_limit;
  }
  return size;
}

}  // namespace zephyr
