#include "storage/log_record.h"

#include <cassert>

#include "base/digest.h"
#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr::storage {
namespace {

constexpr uint64_t log_magic = 0x5a4c4f47;  // "ZLOG"
/// Magic, version and salt; their CRC32C follows.
constexpr size_t file_header_bytes = 4 + 1 + 8;
constexpr size_t tag_bytes = 8;
/// The field precedes the tag. Older releases fill it with zero padding.
constexpr size_t recording_time_offset = log_header_bytes - tag_bytes - 8;

Bytes compute_tag(ByteSpan fields, uint64_t salt) {
  Bytes key;
  ByteWriter(key).write_uint<8>(salt);
  return to_bytes(ByteSpan(compute_hmac_sha256(key, fields)).first(tag_bytes));
}

}  // namespace

Bytes encode_file_header(uint64_t salt) {
  Bytes header;
  ByteWriter writer(header);
  writer.write_uint<4>(log_magic);
  writer.write_uint<1>(log_version);
  writer.write_uint<8>(salt);
  writer.write_uint<4>(compute_crc32c(header));
  return header;
}

LogFileHeader parse_file_header(ByteSpan bytes) {
  ByteReader reader(bytes);
  const uint64_t magic = reader.read_uint<4>();
  LogFileHeader header{.version = reader.read_uint<1>(), .salt = reader.read_uint<8>()};
  const uint64_t crc = reader.read_uint<4>();
  header.is_intact = reader.is_valid() && magic == log_magic &&
                     crc == compute_crc32c(bytes.first(file_header_bytes));
  return header;
}

Bytes encode_log_header(const SegmentRecord& record, uint64_t salt) {
  Bytes header;
  ByteWriter writer(header);
  write_segment_id(writer, record.id);
  writer.write_uint<4>(record.size_bytes);
  writer.write_uint<4>(record.checksum);
  writer.write_uint<8>(record.duration.count());
  writer.write_uint<8>(record.recorded_uptime.count());
  writer.write_length_prefixed(to_byte_span(record.name.get_text()));
  if (record.media_info) {
    write_media_info(writer, *record.media_info);
  }
  assert(header.size() <= recording_time_offset);
  header.resize(recording_time_offset);
  writer.write_uint<8>(record.recording_time.value_or(0s).count());
  writer.write_bytes(compute_tag(header, salt));
  return header;
}

SegmentRecord parse_unverified_log_header(ByteSpan header) {
  ByteReader reader(header.first(recording_time_offset));
  SegmentRecord record{.id = read_segment_id(reader),
                       .size_bytes = static_cast<uint32_t>(reader.read_uint<4>()),
                       .checksum = static_cast<uint32_t>(reader.read_uint<4>()),
                       .duration = Duration(reader.read_uint<8>()),
                       .recorded_uptime = Duration(reader.read_uint<8>())};
  record.name =
      StreamName::parse(to_string_view(reader.read_length_prefixed())).value_or(StreamName());
  record.media_info = parse_media_info(reader.get_remaining());
  if (const Duration time(ByteReader(header.subspan(recording_time_offset)).read_uint<8>());
      time != 0s) {
    record.recording_time = time;
  }
  return record;
}

std::optional<SegmentRecord> parse_log_header(ByteSpan header, uint64_t salt) {
  const ByteSpan fields = header.first(log_header_bytes - tag_bytes);
  if (!std::ranges::equal(compute_tag(fields, salt), header.subspan(fields.size(), tag_bytes))) {
    return std::nullopt;
  }
  return parse_unverified_log_header(header);
}

StreamName salvage_stream_name(ByteSpan header, StreamId stream) {
  const StreamName name = parse_unverified_log_header(header).name;
  return name.get_id() == stream ? name : StreamName();
}

}  // namespace zephyr::storage
