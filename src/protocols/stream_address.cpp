#include "protocols/stream_address.h"

#include <absl/strings/str_split.h>

#include <charconv>
#include <vector>

#include "protocols/url_query.h"

namespace zephyr {

Result<StreamAddress> parse_stream_address(std::string_view text) {
  std::vector<std::string> segments;
  std::string token;
  for (const std::string& part : std::vector<std::string>(absl::StrSplit(std::string(text), '/'))) {
    const std::pair<std::string, std::string> path_and_query =
        absl::StrSplit(part, absl::MaxSplits('?', 1));
    if (!path_and_query.first.empty()) {
      segments.push_back(decode_percent_encoding(path_and_query.first));
    }
    if (token.empty()) {
      token = find_query_parameter(part, "token").value_or("");
    }
  }
  if (segments.size() != 2 || segments[0] != "live") {
    return make_error("the stream address must have the form live/STREAM[?token=TOKEN]");
  }
  Result<StreamName> name = StreamName::parse(segments[1]);
  if (!name) {
    // The text is not repeated: a misplaced token often ends up in it.
    return make_error(
        "the stream name must be 1 to {} letters, digits, '-', '_' or '.', not starting with '.'",
        StreamName::max_length);
  }
  return StreamAddress{std::move(*name), std::move(token)};
}

std::string decode_percent_encoding(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    const char* digits = text.data() + index + 1;
    uint8_t byte = 0;
    if (text[index] == '%' && index + 2 < text.size() &&
        std::from_chars(digits, digits + 2, byte, 16).ptr == digits + 2) {
      decoded.push_back(static_cast<char>(byte));
      index += 2;
    } else {
      decoded.push_back(text[index]);
    }
  }
  return decoded;
}

}  // namespace zephyr
