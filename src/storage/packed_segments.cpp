#include "storage/packed_segments.h"

#include "storage/delta_codec.h"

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
}  // namespace segment_flags

uint64_t predict_duration(const std::optional<MediaInfo>& info) {
  return info ? info->video.duration_us : 0;
}

uint64_t predict_uptime(const StoredSegment& previous, Duration duration) {
  return static_cast<uint64_t>(previous.recorded_uptime.count()) + duration.count();
}

/// Visits the segments in `bytes` until `visit` returns false.
void decode_segments(ByteSpan bytes, const SegmentSet& offsets, uint32_t first_index,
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
    segment.range.location = static_cast<DiskLocation>(
        read_difference(reader, std::to_underlying(segment.range.location)));
    segment.range.size_bytes = reader.read_varint();
    segment.checksum = reader.read_uint<4>();
    segment.media_info.reset();
    if ((flags & segment_flags::has_media_info) != 0) {
      read_media_difference(reader, (flags & segment_flags::has_formats) != 0, media_info);
      segment.media_info = media_info;
    }
    segment.duration = Duration(read_difference(reader, predict_duration(segment.media_info)));
    segment.recorded_uptime =
        Duration(read_difference(reader, predict_uptime(segment, segment.duration)));
    if (!visit(first_index + offset, segment)) {
      return;
    }
  }
}

}  // namespace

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
  ByteWriter writer(bytes_);
  writer.write_uint<1>(
      (segment.is_salvaged ? segment_flags::is_salvaged : 0) |
      (info ? segment_flags::has_media_info : 0) |
      (info && has_new_formats(*info, previous_info) ? segment_flags::has_formats : 0));
  write_difference(writer, std::to_underlying(segment.range.location),
                   std::to_underlying(last_segment_.range.location));
  writer.write_varint(segment.range.size_bytes);
  writer.write_uint<4>(segment.checksum);
  if (info) {
    write_media_difference(writer, *info, previous_info);
  }
  write_difference(writer, segment.duration.count(), predict_duration(info));
  write_difference(writer, segment.recorded_uptime.count(),
                   predict_uptime(last_segment_, segment.duration));
  offsets_.set(get_segment_offset(index));
  if (offsets_.all()) {
    bytes_.shrink_to_fit();
  }
  digest_ += compute_segment_digest(index, segment.range.size_bytes, segment.checksum);
  has_all_media_info_ &= info.has_value();
  last_index_ = index;
  last_segment_ = segment;
  last_segment_.media_info = info.value_or(previous_info);
}

}  // namespace zephyr::storage
