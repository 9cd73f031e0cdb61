#include "storage/packed_segments.h"

#include "storage/delta_codec.h"
#include "storage/log_record.h"

namespace zephyr::storage {
namespace {

/// Doubling the buffer would waste a third of a store's memory.
constexpr size_t buffer_step_bytes = 256;
/// A longer segment, which needs unusual differences, doubles the buffer.
constexpr size_t reserved_segment_bytes = 64;

/// The bits of a segment's first byte.
namespace segment_flags {
constexpr uint8_t is_salvaged = 1U << 0;
constexpr uint8_t has_media_info = 1U << 1;
constexpr uint8_t has_formats = 1U << 2;
constexpr uint8_t has_duration = 1U << 3;
}  // namespace segment_flags

/// A stream's consecutive segments are in nearby files of the log, at any offset. Any other
/// `DiskLocation` only takes more bytes.
void write_location(ByteWriter& writer, DiskLocation location, DiskLocation previous) {
  write_difference(writer, get_file_number(location), get_file_number(previous));
  writer.write_varint(get_file_offset(location) / log_block_bytes);
}

DiskLocation read_location(ByteReader& reader, DiskLocation previous) {
  const uint64_t file_number = read_difference(reader, get_file_number(previous));
  return pack_location(file_number, reader.read_varint() * log_block_bytes);
}

uint64_t predict_duration(const std::optional<MediaInfo>& info) {
  return info ? info->video.duration_us : 0;
}

uint64_t predict_uptime(const StoredSegment& previous, Duration duration) {
  return static_cast<uint64_t>(previous.recorded_uptime.count()) + duration.count();
}

/// Visits the segments in `bytes` until `visit` returns false. Returns the bytes after those.
ByteSpan decode_segments(ByteSpan bytes, const SegmentSet& offsets, uint32_t first_index,
                         const auto& visit) {
  ByteReader reader(bytes);
  StoredSegment segment;
  MediaInfo media_info;
  for (uint32_t offset = 0; offset < segments_per_extent; ++offset) {
    if (!offsets.test(offset)) {
      continue;
    }
    const uint64_t flags = reader.read_uint<1>();
    segment.is_salvaged = (flags & segment_flags::is_salvaged) != 0;
    segment.range.location = read_location(reader, segment.range.location);
    segment.range.size_bytes = reader.read_varint();
    segment.checksum = reader.read_uint<4>();
    segment.media_info.reset();
    if ((flags & segment_flags::has_media_info) != 0) {
      read_media_difference(reader, (flags & segment_flags::has_formats) != 0, media_info);
      segment.media_info = media_info;
    }
    const uint64_t duration_us = predict_duration(segment.media_info);
    segment.duration =
        Duration((flags & segment_flags::has_duration) != 0 ? read_difference(reader, duration_us)
                                                            : duration_us);
    segment.recorded_uptime =
        Duration(read_difference(reader, predict_uptime(segment, segment.duration)));
    if (!visit(first_index + offset, segment)) {
      break;
    }
  }
  return reader.get_remaining();
}

}  // namespace

PackedSegments PackedSegments::read_table(ByteReader& reader, uint32_t first_index, Visitor visit) {
  pb::SegmentSet offsets;
  offsets.set_low_bits(reader.read_uint<8>());
  offsets.set_high_bits(reader.read_uint<8>());
  PackedSegments table;
  table.bytes_ = to_bytes(reader.read_length_prefixed());
  decode_segments(table.bytes_, from_proto(offsets), first_index,
                  [&](uint32_t index, const StoredSegment& segment) {
                    table.record_last_segment(index, segment);
                    visit(index, segment);
                    return true;
                  });
  return table;
}

void PackedSegments::write_table(ByteWriter& writer) const {
  pb::SegmentSet offsets;
  to_proto(offsets_, &offsets);
  writer.write_uint<8>(offsets.low_bits());
  writer.write_uint<8>(offsets.high_bits());
  writer.write_length_prefixed(bytes_);
}

bool PackedSegments::try_append_table(const PackedSegments& other) {
  if (empty()) {
    *this = other;
    return true;
  }
  std::pair<uint32_t, StoredSegment> first;
  const ByteSpan rest = decode_segments(other.bytes_, other.offsets_,
                                        other.last_index_ - get_segment_offset(other.last_index_),
                                        [&](uint32_t index, const StoredSegment& segment) {
                                          first = {index, segment};
                                          return false;
                                        });
  // Without a `media_info`, the two tables predict different ones for the next segment.
  if (first.first <= last_index_ || !first.second.media_info) {
    return false;
  }
  const uint64_t digest = digest_ + other.digest_;
  append_segment(first.first, first.second);
  bytes_.reserve(bytes_.size() + rest.size());
  ByteWriter(bytes_).write_bytes(rest);
  offsets_ |= other.offsets_;
  digest_ = digest;
  last_segment_ = other.last_segment_;
  last_index_ = other.last_index_;
  has_all_media_info_ &= other.has_all_media_info_;
  return true;
}

std::optional<StoredSegment> PackedSegments::find_segment(uint32_t index) const {
  std::optional<StoredSegment> result;
  if (contains(index)) {
    decode_segments(bytes_, offsets_, index - get_segment_offset(index),
                    [&](uint32_t other_index, const StoredSegment& segment) {
                      if (other_index == index) {
                        result = segment;
                      }
                      return !result;
                    });
  }
  return result;
}

PackedSegments::SegmentList PackedSegments::list_segments() const {
  SegmentList segments;
  segments.reserve(offsets_.count());
  decode_segments(bytes_, offsets_, last_index_ - get_segment_offset(last_index_),
                  [&](uint32_t index, const StoredSegment& segment) {
                    segments.emplace_back(index, segment);
                    return true;
                  });
  return segments;
}

void PackedSegments::insert_segment(uint32_t index, const StoredSegment& segment) {
  if (empty() || index > last_index_) {
    append_segment(index, segment);
    return;
  }
  SegmentList segments = list_segments();
  const auto next = std::ranges::lower_bound(segments, index, {}, &SegmentList::value_type::first);
  if (next->first == index) {
    next->second = segment;
  } else {
    segments.emplace(next, index, segment);
  }
  assign_segments(segments);
}

std::vector<DiskRange> PackedSegments::erase_segments(const SegmentSet& offsets) {
  std::vector<DiskRange> ranges;
  SegmentList retained_segments;
  for (const auto& [index, segment] : list_segments()) {
    if (offsets.test(get_segment_offset(index))) {
      ranges.push_back(segment.range);
    } else {
      retained_segments.emplace_back(index, segment);
    }
  }
  assign_segments(retained_segments);
  return ranges;
}

void PackedSegments::assign_segments(const SegmentList& segments) {
  *this = {};
  for (const auto& [index, segment] : segments) {
    append_segment(index, segment);
  }
}

void PackedSegments::append_segment(uint32_t index, const StoredSegment& segment) {
  if (bytes_.capacity() < bytes_.size() + reserved_segment_bytes) {
    bytes_.reserve(bytes_.size() + buffer_step_bytes);
  }
  const MediaInfo previous_info = last_segment_.media_info.value_or(MediaInfo());
  const std::optional<MediaInfo>& info = segment.media_info;
  const bool has_duration = std::cmp_not_equal(segment.duration.count(), predict_duration(info));
  ByteWriter writer(bytes_);
  writer.write_uint<1>(
      (has_duration ? segment_flags::has_duration : 0) |
      (segment.is_salvaged ? segment_flags::is_salvaged : 0) |
      (info ? segment_flags::has_media_info : 0) |
      (info && has_new_formats(*info, previous_info) ? segment_flags::has_formats : 0));
  write_location(writer, segment.range.location, last_segment_.range.location);
  writer.write_varint(segment.range.size_bytes);
  writer.write_uint<4>(segment.checksum);
  if (info) {
    write_media_difference(writer, *info, previous_info);
  }
  if (has_duration) {
    write_difference(writer, segment.duration.count(), predict_duration(info));
  }
  write_difference(writer, segment.recorded_uptime.count(),
                   predict_uptime(last_segment_, segment.duration));
  record_last_segment(index, segment);
  if (offsets_.all()) {
    bytes_.shrink_to_fit();
  }
}

void PackedSegments::record_last_segment(uint32_t index, const StoredSegment& segment) {
  offsets_.set(get_segment_offset(index));
  digest_ += compute_segment_digest(index, segment.range.size_bytes, segment.checksum);
  has_all_media_info_ &= segment.media_info.has_value();
  last_index_ = index;
  if (segment.media_info) {
    last_segment_ = segment;
  } else {
    const MediaInfo previous_info = last_segment_.media_info.value_or(MediaInfo());
    last_segment_ = segment;
    last_segment_.media_info = previous_info;
  }
}

}  // namespace zephyr::storage
