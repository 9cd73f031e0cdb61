#include "storage/log_record.h"

#include <cassert>

#include "base/digest.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr size_t tag_bytes = 8;

Bytes compute_tag(ByteSpan fields, uint64_t salt) {
  Bytes key;
  ByteWriter(key).write_uint<8>(salt);
  return to_bytes(ByteSpan(compute_hmac_sha256(key, fields)).first(tag_bytes));
}

}  // namespace

Bytes encode_log_header(const SegmentRecord& record, uint64_t salt) {
  Bytes header;
  ByteWriter writer(header);
  write_segment_id(writer, record.id);
  writer.write_uint<4>(record.size_bytes);
  writer.write_uint<4>(record.checksum);
  writer.write_uint<8>(record.duration.count());
  writer.write_uint<8>(record.recorded_uptime.count());
  writer.write_length_prefixed(to_byte_span(record.name.get_text()));
  assert(header.size() <= log_header_bytes - tag_bytes);
  header.resize(log_header_bytes - tag_bytes);
  writer.write_bytes(compute_tag(header, salt));
  return header;
}

std::optional<SegmentRecord> parse_log_header(ByteSpan header, uint64_t salt) {
  const ByteSpan fields = header.first(log_header_bytes - tag_bytes);
  if (!std::ranges::equal(compute_tag(fields, salt), header.subspan(fields.size(), tag_bytes))) {
    return std::nullopt;
  }
  ByteReader reader(fields);
  SegmentRecord record{.id = read_segment_id(reader),
                       .size_bytes = static_cast<uint32_t>(reader.read_uint<4>()),
                       .checksum = static_cast<uint32_t>(reader.read_uint<4>()),
                       .duration = Duration(reader.read_uint<8>()),
                       .recorded_uptime = Duration(reader.read_uint<8>())};
  auto name = StreamName::parse(to_string_view(reader.read_length_prefixed()));
  if (!name) {
    return std::nullopt;
  }
  record.name = std::move(*name);
  return record;
}

}  // namespace zephyr::storage
