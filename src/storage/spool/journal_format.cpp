#include "storage/spool/journal_format.h"

namespace zephyr {
namespace {

enum class JournalRecordType : uint8_t { padding, frames, header, release, checkpoint };

/// The salt, the size and the checksum.
constexpr size_t journal_prefix_bytes = 8 + 4 + 4;

void write_journal_fields(ByteWriter& writer, const SpoolFile& file, size_t frame_count,
                          Duration duration) {
  writer.write_length_prefixed(to_byte_span(format_spool_file_name(file)));
  writer.write_varint(frame_count);
  writer.write_varint(duration.count());
}

/// Invalidates `reader` if the fields are invalid.
JournaledSegment read_journal_fields(ByteReader& reader) {
  Result<SpoolFile> file = parse_spool_file_name(to_string_view(reader.read_length_prefixed()));
  const size_t frame_count = reader.read_varint();
  const Duration duration(reader.read_varint());
  if (!file) {
    reader.invalidate();
    return {};
  }
  return {std::move(*file), frame_count, duration};
}

Bytes encode_journal_body(const JournalRecord& record) {
  Bytes body;
  ByteWriter writer(body);
  if (const auto* padding = std::get_if<JournalPadding>(&record)) {
    body.resize(padding->size_bytes - journal_prefix_bytes);
  } else if (const auto* header = std::get_if<JournalHeader>(&record)) {
    writer.write_uint<1>(std::to_underlying(JournalRecordType::header));
    writer.write_uint<8>(header->synced_bytes);
  } else if (const auto* frames = std::get_if<JournalFrames>(&record)) {
    writer.write_uint<1>(std::to_underlying(JournalRecordType::frames));
    write_journal_fields(writer, frames->file, frames->first_frame_index, frames->duration);
    const bool repeats_configuration = !frames->frames.front().configuration;
    writer.write_uint<1>(repeats_configuration ? 1 : 0);
    SegmentBuilder builder;
    for (MediaFrame frame : frames->frames) {
      if (repeats_configuration && builder.get_frames().empty()) {
        frame.configuration = frames->configuration;
      }
      // The frames are part of one segment, so they fit.
      std::ignore = builder.try_add_frame(frame);
    }
    writer.write_bytes(builder.encode_segment(frames->file.key.id).get_span());
  } else if (const auto* release = std::get_if<JournalRelease>(&record)) {
    writer.write_uint<1>(std::to_underlying(JournalRecordType::release));
    write_segment_id(writer, release->id);
  } else {
    writer.write_uint<1>(std::to_underlying(JournalRecordType::checkpoint));
    for (const auto& [id, segment] : std::get<JournalCheckpoint>(record).segments) {
      write_journal_fields(writer, segment.file, segment.frame_count, segment.duration);
    }
  }
  return body;
}

std::optional<JournalRecord> parse_journal_body(const SharedBytes& body) {
  ByteReader reader(body.get_span());
  std::optional<JournalRecord> record;
  switch (static_cast<JournalRecordType>(reader.read_uint<1>())) {
    case JournalRecordType::padding:
      record = JournalPadding{journal_prefix_bytes + body.size()};
      break;
    case JournalRecordType::header:
      record = JournalHeader{reader.read_uint<8>()};
      break;
    case JournalRecordType::frames: {
      JournaledSegment fields = read_journal_fields(reader);
      const bool repeats_configuration = reader.read_uint<1>() != 0;
      const size_t size_bytes = reader.get_remaining().size();
      if (auto segment = parse_segment(body.get_slice(body.size() - size_bytes, size_bytes),
                                       max_segment_frame_count)) {
        auto configuration = repeats_configuration
                                 ? std::exchange(segment->frames.front().configuration, nullptr)
                                 : nullptr;
        record = JournalFrames{std::move(fields.file), fields.frame_count, fields.duration,
                               std::move(segment->frames), std::move(configuration)};
      }
      break;
    }
    case JournalRecordType::release:
      record = JournalRelease{read_segment_id(reader)};
      break;
    case JournalRecordType::checkpoint: {
      JournalCheckpoint checkpoint;
      while (!reader.get_remaining().empty()) {
        const JournaledSegment segment = read_journal_fields(reader);
        checkpoint.segments[segment.file.key.id] = segment;
      }
      record = std::move(checkpoint);
      break;
    }
  }
  return reader.is_valid() ? std::move(record) : std::nullopt;
}

uint32_t compute_journal_checksum(ByteSpan body, uint64_t offset) {
  Bytes prefix;
  ByteWriter(prefix).write_uint<8>(offset);
  return compute_crc32c(body, compute_crc32c(prefix));
}

/// Advances `position` past the record, if that is intact.
std::optional<JournalRecord> read_journal_record(const SharedBytes& bytes,
                                                 JournalPosition& position) {
  ByteReader reader(bytes.get_span().subspan(position.offset));
  const uint64_t salt = reader.read_uint<8>();
  const size_t size_bytes = reader.read_uint<4>();
  const uint64_t checksum = reader.read_uint<4>();
  const ByteSpan body = reader.read_bytes(size_bytes);
  if (!reader.is_valid() || salt != position.salt ||
      checksum != compute_journal_checksum(body, position.offset)) {
    return std::nullopt;
  }
  const size_t body_offset = body.data() - bytes.data();
  std::optional<JournalRecord> record =
      parse_journal_body(bytes.get_slice(body_offset, size_bytes));
  position.offset = record ? body_offset + size_bytes : position.offset;
  return record;
}

void apply_journal_frames(const JournalFrames& record, JournaledSegments& segments) {
  JournaledSegment& segment = segments.try_emplace(record.file.key.id, record.file).first->second;
  if (record.first_frame_index < segment.frame_count) {
    return;
  }
  segment.frame_count = record.first_frame_index + record.frames.size();
  segment.duration = record.duration;
  for (MediaFrame frame : record.frames) {
    if (!frame.configuration && segment.builder.get_frames().empty()) {
      frame.configuration = record.configuration;
    }
    // A frame that does not fit counts as missing.
    std::ignore = segment.builder.try_add_frame(frame);
  }
}

}  // namespace

void apply_journal_record(const JournalRecord& record, JournaledSegments& segments) {
  if (const auto* frames = std::get_if<JournalFrames>(&record)) {
    apply_journal_frames(*frames, segments);
  } else if (const auto* release = std::get_if<JournalRelease>(&record)) {
    segments.erase(release->id);
  } else if (const auto* checkpoint = std::get_if<JournalCheckpoint>(&record)) {
    for (auto& [id, earlier] : std::exchange(segments, checkpoint->segments)) {
      if (const auto segment = segments.find(id); segment != segments.end()) {
        segment->second.builder = std::move(earlier.builder);
      }
    }
  }
}

Bytes frame_journal_body(ByteSpan body, JournalPosition position) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_uint<8>(position.salt);
  writer.write_uint<4>(body.size());
  writer.write_uint<4>(compute_journal_checksum(body, position.offset));
  writer.write_bytes(body);
  return bytes;
}

Bytes encode_journal_record(const JournalRecord& record, JournalPosition position) {
  return frame_journal_body(encode_journal_body(record), position);
}

JournalScan scan_journal_file(const SharedBytes& bytes, uint64_t salt) {
  Bytes marker;
  ByteWriter(marker).write_uint<8>(salt);
  JournalScan scan;
  // Without an intact header, no damage can be attributed to a torn write.
  uint64_t synced_bytes = bytes.size();
  const auto add_damage = [&](uint64_t begin, uint64_t end) {
    if (begin < synced_bytes) {
      scan.damaged_bytes += std::min(end, synced_bytes) - begin;
      scan.has_damaged_tail = true;
    }
  };
  for (JournalPosition position{salt}; position.offset < bytes.size();) {
    const uint64_t offset = position.offset;
    std::optional<JournalRecord> record = read_journal_record(bytes, position);
    if (!record) {
      position.offset = std::min(
          to_string_view(bytes.get_span()).find(to_string_view(marker), offset + 1), bytes.size());
      add_damage(offset, position.offset);
    } else if (const auto* header = std::get_if<JournalHeader>(&*record)) {
      synced_bytes = header->synced_bytes;
    } else {
      scan.has_damaged_tail &= !std::holds_alternative<JournalCheckpoint>(*record);
      scan.records.push_back({std::move(*record), offset, position.offset - offset});
    }
  }
  add_damage(bytes.size(), synced_bytes);
  return scan;
}

}  // namespace zephyr
