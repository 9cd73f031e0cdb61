#pragma once

#include <optional>

#include "media/metadata_units.h"

namespace zephyr {

/// A metadata item as a frame carries it.
struct MetadataRecord {
  uint64_t source = 0;
  uint64_t number = 0;
  /// How much earlier the frame is that the item belongs to. Not 0 if that was lost or disposable.
  Duration delay{};
  /// Empty if the record only states the source's latest `number`.
  std::string name;
  std::string data;
};

/// Omits malformed records.
std::vector<MetadataRecord> parse_metadata_records(VideoUnitFormat format, ByteSpan payload);

/// Selects each item once and in order from the records of one viewer's video frames.
class MetadataSelector {
 public:
  /// Precedes the records of each video frame.
  void start_frame(bool is_keyframe);
  /// True if `record` is the next item.
  bool select_record(const MetadataRecord& record);

  /// The items that a gap has cost, because no keyframe repeated them.
  [[nodiscard]] uint64_t get_lost_count() const { return lost_count_; }

 private:
  /// A relayed stream also has the records of its origin.
  static constexpr size_t max_source_count = 8;

  /// Each source with its latest number, oldest first.
  std::vector<std::pair<uint64_t, uint64_t>> positions_;
  uint64_t frame_count_ = 0;
  uint64_t lost_count_ = 0;
  bool is_keyframe_ = false;
  bool follows_keyframe_ = false;
};

/// Reads the timed metadata of one viewer's or one replay's frames.
class MetadataReader {
 public:
  /// Takes every frame in order, whether it is decodable or not, and returns its new items.
  std::vector<MetadataRecord> read_frame(const MediaFrame& frame);

  [[nodiscard]] uint64_t get_lost_count() const { return selector_.get_lost_count(); }

 private:
  VideoUnitFormat format_;
  MetadataSelector selector_;
};

}  // namespace zephyr
