#include "storage/extent.h"

#include "wire/segment_format.h"

namespace zephyr::storage {

std::optional<uint32_t> find_first_index(const ExtentId& id, const SegmentSet& segments) {
  for (uint32_t offset = 0; offset < segments_per_extent; ++offset) {
    if (segments.test(offset)) {
      return id.first_segment.index + offset;
    }
  }
  return std::nullopt;
}

std::optional<uint32_t> find_last_index(const ExtentId& id, const SegmentSet& segments) {
  for (uint32_t offset = segments_per_extent; offset-- > 0;) {
    if (segments.test(offset)) {
      return id.first_segment.index + offset;
    }
  }
  return std::nullopt;
}

std::string format_extent_key(std::string_view prefix, const ExtentId& id) {
  Bytes key = to_bytes(to_byte_span(prefix));
  ByteWriter writer(key);
  write_segment_id(writer, id.first_segment);
  return std::string(to_string_view(key));
}

ExtentId parse_extent_key(std::string_view prefix, std::string_view key) {
  ByteReader reader(to_byte_span(key.substr(prefix.size())));
  return get_extent_id(read_segment_id(reader));
}

}  // namespace zephyr::storage
