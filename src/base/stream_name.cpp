#include "base/stream_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/byte_codec.h"
#include "base/digest.h"

namespace zephyr {
namespace {

constexpr char rendition_separator = '~';

}  // namespace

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
  name.main_id_ = name.id_;
  return name;
}

Result<StreamName> StreamName::parse_with_rendition(std::string_view text) {
  if (text.size() < 2 || text[text.size() - 2] != rendition_separator || text.back() <= '0' ||
      text.back() >= '0' + max_rendition_count) {
    return parse(text);
  }
  const Result<StreamName> name = parse(text.substr(0, text.size() - 2));
  return name ? name->derive_rendition_name(text.back() - '0') : name;
}

StreamName StreamName::derive_rendition_name(RenditionIndex rendition) const {
  StreamName name = *this;
  name.text_.resize(std::min(text_.find(rendition_separator), text_.size()));
  if (rendition > 0) {
    name.text_ += {rendition_separator, static_cast<char>('0' + rendition)};
  }
  name.id_ = get_rendition_id(main_id_, rendition);
  return name;
}

}  // namespace zephyr
