#include "base/stream_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/byte_codec.h"
#include "base/digest.h"

namespace zephyr {

Result<StreamName> StreamName::parse(std::string_view text) {
  if (text.empty() || text.size() > max_length) {
    return make_error("stream name has {} characters; expected 1 to {}", text.size(), max_length);
  }
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("-_.").contains(character);
  };
  if (text.front() == '.' || !std::ranges::all_of(text, is_allowed)) {
    return make_error(
        R"(stream name "{}" is invalid; expected letters, digits, "-", "_" and a non-leading ".")",
        absl::CHexEscape(std::string(text)));
  }
  StreamName name;
  name.text_ = text;
  name.id_ = StreamId{ByteReader(compute_sha256(to_byte_span(text))).read_uint<8>()};
  return name;
}

}  // namespace zephyr
