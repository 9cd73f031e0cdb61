#include "storage/spool/journal_format.h"

namespace zephyr {

void apply_journal_record(const JournalRecord& record, JournaledSegments& segments) {
  const SegmentId& id = record.file.key.id;
  if (record.frames.empty()) {
    segments.erase(id);
    return;
  }
  const auto segment = record.first_frame_index == 0
                           ? segments.try_emplace(id, JournaledSegment{record.file}).first
                           : segments.find(id);
  if (segment == segments.end() ||
      segment->second.builder.get_frames().size() != record.first_frame_index) {
    return;
  }
  for (const MediaFrame& frame : record.frames) {
    if (!segment->second.builder.try_add_frame(frame)) {
      return;
    }
  }
}

Bytes encode_journal_record(const JournalRecord& record) {
  SegmentBuilder builder;
  for (const MediaFrame& frame : record.frames) {
    // The frames are part of one segment, so they fit.
    std::ignore = builder.try_add_frame(frame);
  }
  const SharedBytes frames =
      record.frames.empty() ? SharedBytes() : builder.encode_segment(record.file.key.id);
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_length_prefixed(to_byte_span(format_spool_file_name(record.file)));
  writer.write_varint(record.first_frame_index);
  writer.write_varint(frames.size());
  writer.write_uint<4>(compute_crc32c(bytes));
  writer.write_bytes(frames.get_span());
  return bytes;
}

Result<JournalRecord> consume_journal_record(SharedBytes& bytes) {
  ByteReader reader(bytes.get_span());
  const auto get_offset = [&] { return bytes.size() - reader.get_remaining().size(); };
  Result<SpoolFile> file = parse_spool_file_name(to_string_view(reader.read_length_prefixed()));
  const size_t first_frame_index = reader.read_varint();
  const size_t size_bytes = reader.read_varint();
  const uint32_t checksum = compute_crc32c(bytes.get_span().first(get_offset()));
  if (reader.read_uint<4>() != checksum || !reader.is_valid() || !file ||
      size_bytes > reader.get_remaining().size()) {
    return make_error("a journal record is truncated or has a corrupt header");
  }
  JournalRecord record{std::move(*file), first_frame_index};
  if (size_bytes != 0) {
    Result<Segment> segment = parse_segment(bytes.get_slice(get_offset(), size_bytes));
    if (!segment) {
      return std::unexpected(segment.error());
    }
    record.frames = std::move(segment->frames);
  }
  bytes = bytes.get_slice(get_offset() + size_bytes, reader.get_remaining().size() - size_bytes);
  return record;
}

}  // namespace zephyr
