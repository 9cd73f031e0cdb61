#include "protocols/http/http_request_parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace zephyr {
namespace {

using ParseResult = Result<std::optional<HttpRequestParser::Request>>;

const std::string chunked_header = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

/// Passes `text` to a parser in pieces of the sizes that `get_piece_size` returns.
ParseResult parse_pieces(std::string_view text, const std::function<size_t()>& get_piece_size) {
  HttpRequestParser parser;
  std::string input;
  ParseResult result;
  while (!text.empty() && result && !result->has_value()) {
    EXPECT_LT(input.size(), HttpRequestParser::max_header_bytes);
    const std::string_view piece = text.substr(0, get_piece_size());
    text.remove_prefix(piece.size());
    input += piece;
    result = parser.parse_request(input);
  }
  return result;
}

ParseResult parse_pieces(std::string_view text, size_t piece_size) {
  return parse_pieces(text, [piece_size] { return piece_size; });
}

TEST(HttpRequestParserTest, ParsesBodiesInPiecesOfAnySize) {
  const std::string body(HttpRequestParser::max_body_bytes, 'a');
  const std::pair<std::string, std::string> cases[] = {
      {chunked_header + "0\r\n\r\n", ""},
      {chunked_header + "1\r\na\r\n2;name=value\r\nbc\r\n0\r\nX: y\r\n\r\n", "abc"},
      {chunked_header + "10000\r\n" + body + "\r\n0\r\n\r\n", body},
      {"POST / HTTP/1.1\r\nContent-Length: 65536\r\n\r\n" + body, body}};
  for (const auto& [text, expected_body] : cases) {
    for (const size_t piece_size : {1, 2, 3, 4, 5, 7, 4096, 100'000}) {
      const ParseResult result = parse_pieces(text, piece_size);
      ASSERT_TRUE(result && result->has_value()) << piece_size << " " << text.substr(0, 80);
      EXPECT_TRUE((*result)->body() == expected_body);
    }
  }
}

TEST(HttpRequestParserTest, LimitsNumberOfFields) {
  std::string header = "GET / HTTP/1.1\r\n";
  for (int count = 0; count < HttpRequestParser::max_field_count; ++count) {
    header += "a:\r\n";
  }
  EXPECT_TRUE(parse_pieces(header + "\r\n", 100).value());
  EXPECT_THAT(parse_pieces(header + "a:\r\n\r\n", 100).error().message,
              testing::HasSubstr("limit: 128 fields"));
}

TEST(HttpRequestParserTest, LimitsHeaderChunkHeaderAndTrailer) {
  const std::string value(70'000, 'a');
  std::string fields;
  while (fields.size() < value.size()) {
    fields += "X: y\r\n";
  }
  // With pieces of 6 bytes, each of `fields` is complete when the next one starts.
  const std::string texts[] = {"GET /ab HTTP/1.1\r\n" + fields,
                               "GET /a HTTP/1.1\r\n" + fields,
                               "GET /" + value,
                               chunked_header + "1;" + value,
                               chunked_header + "0\r\n" + fields + "\r\n",
                               chunked_header + "0\r\nX: " + value + "\r\n\r\n"};
  for (const std::string& text : texts) {
    for (const size_t piece_size : {1, 6, 600, 4096, 100'000}) {
      const ParseResult result = parse_pieces(text, piece_size);
      ASSERT_FALSE(result) << piece_size << " " << text.substr(0, 80);
      EXPECT_THAT(result.error().message, testing::HasSubstr("header limit exceeded"));
    }
  }
}

TEST(HttpRequestParserTest, ResultIsIndependentOfPieceSizes) {
  const std::array<std::string_view, 16> tokens{"\r\n", "\r\n", "\r\n", "\r\n", "0",    "0",
                                                "1",    "a",    ";a=",  "\"",   "X: y", " ",
                                                "\r",   "\n",   ":",    "\\"};
  std::mt19937 random(1);
  size_t request_count = 0;
  for (int round = 0; round < 100'000; ++round) {
    std::string text = round % 4 == 0 ? "GET / HTTP/1.1\r\n" : chunked_header;
    for (size_t count = random() % 14; count > 0; --count) {
      text += tokens[random() % tokens.size()];
    }
    const bool is_request = parse_pieces(text, text.size()).value_or(std::nullopt).has_value();
    const ParseResult result = parse_pieces(text, [&] { return 1 + random() % 4; });
    ASSERT_EQ(result.value_or(std::nullopt).has_value(), is_request)
        << testing::PrintToString(text);
    request_count += is_request ? 1 : 0;
  }
  EXPECT_GT(request_count, 1000);
}

}  // namespace
}  // namespace zephyr
