#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/byte_codec.h"
#include "base/error.h"
#include "base/frame.h"
#include "wire/crc32c.h"

/// The encoding of a recorded segment; `docs/internals/storage.md` has the layout. Equal ids and
/// frames give equal bytes, so a publisher's backfill matches what the edge built from the live
/// frames.
namespace zephyr {

inline constexpr size_t max_segment_bytes = size_t{32} << 20;
/// Applies to new segments. 6 s of video at 240 Hz and of 2.5 ms Opus packets are 3,840 frames.
inline constexpr size_t max_segment_frame_count = size_t{1} << 16;
/// Where the edge chooses the indexes, each attempt of a start gets a range of this size (48 days
/// of segments), because a new edge does not know how far the previous one got.
inline constexpr uint32_t indexes_per_attempt = uint32_t{1} << 21;

/// The live frames of an incomplete segment are stored under its id with these bits in the index,
/// which leaves the id itself to the publisher's upload. An edge would reach such an index only
/// after 24 days of an attempt above 1,791.
inline constexpr uint32_t incomplete_index_bits = 0xe0100000;
inline constexpr uint32_t incomplete_index_mask = 0xf0100000;
/// The marker occupies bit 20, so that bit of the segment's own index moves to bit 27.
inline constexpr uint32_t displaced_index_bit = uint32_t{1} << 20;
inline constexpr uint32_t substitute_index_bit = uint32_t{1} << 27;

inline bool is_incomplete_id(const SegmentId& id) {
  return (id.index & incomplete_index_mask) == incomplete_index_bits;
}

/// Empty from `index` 2^27 on, which is 8 years of segments.
inline std::optional<uint32_t> find_incomplete_index(uint32_t index) {
  if (index >= substitute_index_bit) {
    return std::nullopt;
  }
  return index | incomplete_index_bits |
         ((index & displaced_index_bit) != 0 ? substitute_index_bit : 0);
}

inline SegmentId get_complete_id(SegmentId id) {
  if (is_incomplete_id(id)) {
    id.index = (id.index & ~(incomplete_index_bits | substitute_index_bit)) |
               ((id.index & substitute_index_bit) != 0 ? displaced_index_bit : 0);
  }
  return id;
}

struct SegmentHeader {
  SegmentId id;
  uint32_t frame_count = 0;
  /// From the first decode time to the estimated end of the last frame.
  Duration duration{};
  /// CRC32C of every other byte of the segment.
  uint32_t checksum = 0;
};

struct Segment {
  SegmentHeader header;
  /// In publish order. The payloads share the parsed buffer.
  std::vector<MediaFrame> frames;
};

/// Collects frames by reference and copies their payloads once, in `encode_segment`.
class SegmentBuilder {
 public:
  /// Returns false and changes nothing if the segment would exceed `max_segment_bytes` or
  /// `max_segment_frame_count`.
  [[nodiscard]] bool try_add_frame(const MediaFrame& frame);

  /// Requires at least one frame. The builder keeps its frames.
  [[nodiscard]] SharedBytes encode_segment(const SegmentId& id) const;

  [[nodiscard]] const std::vector<MediaFrame>& get_frames() const { return frames_; }
  /// The decode time of `frame` since the first frame of its track, or 0 without one. The tracks'
  /// timestamps may have any offset from each other.
  [[nodiscard]] Duration get_elapsed_time(const MediaFrame& frame) const;
  /// An upper bound of the encoded size.
  [[nodiscard]] size_t get_size_bound() const;

 private:
  std::vector<MediaFrame> frames_;
  size_t frame_bytes_bound_ = 0;
  /// By `Track`.
  std::array<std::optional<Duration>, 2> first_decode_times_;
};

/// Checks the version and the checksum, without decoding the frames.
Result<SegmentHeader> verify_segment(ByteSpan bytes);

/// Returns `SegmentHeader::checksum` of a valid segment without verifying it.
uint32_t read_segment_checksum(ByteSpan bytes);

/// Verifies the segment and decodes its frames. Fails at once if it has over `max_frame_count`.
Result<Segment> parse_segment(const SharedBytes& bytes, size_t max_frame_count = SIZE_MAX);

void write_segment_id(ByteWriter& writer, const SegmentId& id);
SegmentId read_segment_id(ByteReader& reader);

/// Returns `GENERATION-NONCE-INDEX`, with the nonce in hexadecimal; safe in URLs and file names.
std::string format_segment_id(const SegmentId& id);

/// Reads the output of `format_segment_id`.
Result<SegmentId> parse_segment_id(StreamId stream, std::string_view text);

}  // namespace zephyr
