#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <memory>
#include <optional>
#include <string>

#include "base/error.h"

namespace zephyr {

/// Parses the requests of one connection within fixed limits. Beast's own `header_limit` applies to
/// each piece of input instead of the whole header, and to no chunk header or trailer.
class HttpRequestParser {
 public:
  using Request = boost::beast::http::request<boost::beast::http::string_body>;

  /// Also limits each chunk header, and the trailer.
  static constexpr size_t max_header_bytes = size_t{16} << 10;
  static constexpr size_t max_body_bytes = size_t{64} << 10;
  /// With those of the trailer. A field takes about 80 bytes of memory beyond its text.
  static constexpr int max_field_count = 128;

  explicit HttpRequestParser(size_t body_limit_bytes = max_body_bytes)
      : body_limit_bytes_(body_limit_bytes) {}

  /// Removes what it has parsed from the front of `input`, and leaves less than `max_header_bytes`
  /// of an incomplete request. Returns the request once it is complete. An error ends the parsing.
  Result<std::optional<Request>> parse_request(std::string& input);
  /// The request whose header is complete and whose body is not. The caller may empty that body.
  [[nodiscard]] Request* find_incomplete_request() {
    return parser_ && parser_->is_header_done() ? &parser_->get() : nullptr;
  }

 private:
  /// Parses at most a header, a chunk header or a piece of the body. Returns its size.
  size_t parse_part(std::string_view input, boost::system::error_code& error);

  size_t body_limit_bytes_;
  /// Null between requests.
  std::unique_ptr<boost::beast::http::request_parser<boost::beast::http::string_body>> parser_;
  size_t parsed_header_bytes_ = 0;
};

}  // namespace zephyr
