#include "protocols/srt/srt_stream_id.h"

#include <absl/strings/str_split.h>

#include <map>

#include "protocols/http/url_query.h"

namespace zephyr {

Result<StreamAddress> parse_srt_stream_id(std::string_view stream_id) {
  constexpr std::string_view prefix = "#!::";
  // Clients differ in whether they decode the id that they find in a URL.
  const std::string text = decode_url_component(stream_id);
  if (!text.starts_with(prefix)) {
    return parse_stream_address(text);
  }
  std::map<std::string, std::string> values;
  const std::vector<std::string> entries = absl::StrSplit(text.substr(prefix.size()), ',');
  for (const std::string& entry : entries) {
    values.insert(absl::StrSplit(entry, absl::MaxSplits('=', 1)));
  }
  if (values.contains("m") && values["m"] != "publish") {
    return make_error("the stream id must have m=publish; this server does not play over SRT");
  }
  Result<StreamAddress> address = parse_stream_address(values["r"]);
  if (address && values.contains("token")) {
    address->token = values["token"];
  }
  return address;
}

}  // namespace zephyr
