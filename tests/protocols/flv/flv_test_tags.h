#pragma once

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "base/byte_codec.h"

/// Tag bodies written out by hand, independently of the serializer under test.
namespace zephyr {

/// Ignores spaces.
inline Bytes parse_hex(const std::string& text) {
  return to_bytes(to_byte_span(absl::HexStringToBytes(absl::StrReplaceAll(text, {{" ", ""}}))));
}

inline const std::string avc_record_hex = "01 64001f ff e1 0005 6764001faa 01 0002 68bb";
inline const Bytes avc_header_tag = parse_hex("17 00 000000" + avc_record_hex);
inline const Bytes aac_header_tag = parse_hex("af 00 1210");
inline const Bytes aac_frame_tag = parse_hex("af 01 21001122");

/// One slice of `size` bytes, which all equal `fill` after the NAL unit header.
inline Bytes make_avc_tag(bool is_keyframe, size_t size = 100, uint8_t fill = 0x55) {
  Bytes tag = parse_hex(is_keyframe ? "17 01 000000" : "27 01 000000");
  ByteWriter(tag).write_uint<4>(size);
  tag.push_back(is_keyframe ? 0x65 : 0x41);
  tag.resize(tag.size() + size - 1, fill);
  return tag;
}

}  // namespace zephyr
