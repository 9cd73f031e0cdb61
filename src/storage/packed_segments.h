#pragma once

#include <absl/functional/function_ref.h>

#include "base/byte_codec.h"
#include "storage/extent.h"
#include "storage/segment_disk.h"

namespace zephyr::storage {

struct StoredSegment {
  DiskRange range;
  uint32_t checksum = 0;
  bool is_salvaged = false;
  Duration duration{};
  Duration recorded_uptime{};
  std::optional<MediaInfo> media_info;
};

/// A store's table of the segments of one extent, in about 18 bytes for each. Every index belongs
/// to that extent. Appending takes constant time, and any other access decodes the table.
class PackedSegments {
 public:
  /// With their indexes, ascending.
  using SegmentList = std::vector<std::pair<uint32_t, StoredSegment>>;

  using Visitor = absl::FunctionRef<void(uint32_t index, const StoredSegment& segment)>;

  /// Reads the output of `write_table` for the extent that starts at `first_index`, and visits each
  /// segment.
  static PackedSegments read_table(ByteReader& reader, uint32_t first_index, Visitor visit);
  void write_table(ByteWriter& writer) const;

  [[nodiscard]] bool empty() const { return offsets_.none(); }
  [[nodiscard]] const SegmentSet& get_offsets() const { return offsets_; }
  [[nodiscard]] bool contains(uint32_t index) const {
    return offsets_.test(get_segment_offset(index));
  }
  /// The sum of `compute_segment_digest`.
  [[nodiscard]] uint64_t get_digest() const { return digest_; }
  [[nodiscard]] bool has_all_media_info() const { return has_all_media_info_; }

  [[nodiscard]] std::optional<StoredSegment> find_segment(uint32_t index) const;
  [[nodiscard]] SegmentList list_segments() const;

  /// Replaces a segment with the same index.
  void insert_segment(uint32_t index, const StoredSegment& segment);
  /// Appends `other` without decoding it. Returns false, without an effect, unless its indexes
  /// follow this table's and its first segment can be coded against the last one.
  bool try_append_table(const PackedSegments& other);
  /// Returns the ranges of those of `offsets` that the table had.
  std::vector<DiskRange> erase_segments(const SegmentSet& offsets);

 private:
  void append_segment(uint32_t index, const StoredSegment& segment);
  /// Updates every field but `bytes_`.
  void record_last_segment(uint32_t index, const StoredSegment& segment);
  void assign_segments(const SegmentList& segments);

  Bytes bytes_;
  SegmentSet offsets_;
  uint64_t digest_ = 0;
  /// Its `media_info` is the last one of any segment.
  StoredSegment last_segment_;
  uint32_t last_index_ = 0;
  bool has_all_media_info_ = true;
};

}  // namespace zephyr::storage
