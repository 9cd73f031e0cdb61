#include "protocols/stream_address.h"

#include <absl/strings/str_split.h>

#include <vector>

#include "protocols/http/url_query.h"

namespace zephyr {

Result<StreamAddress> parse_stream_address(std::string_view text) {
  std::vector<std::string> segments;
  std::string token;
  for (const std::string& part : std::vector<std::string>(absl::StrSplit(std::string(text), '/'))) {
    const std::pair<std::string, std::string> path_and_query =
        absl::StrSplit(part, absl::MaxSplits('?', 1));
    if (!path_and_query.first.empty()) {
      segments.push_back(decode_url_component(path_and_query.first));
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

}  // namespace zephyr
