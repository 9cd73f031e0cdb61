#pragma once

#include <array>
#include <optional>

#include "base/error.h"
#include "base/timed_metadata.h"
#include "base/token_bucket.h"
#include "media/metadata_units.h"

namespace zephyr {

/// The error starts with the name of the invalid field.
Result<void> check_metadata_item(const MetadataItem& item);

/// Admits 20 items per second, and as many at once.
class MetadataRateLimit {
 public:
  Result<void> admit_item(TimePoint now);

 private:
  TokenBucket bucket_;
};

/// Puts a broadcast's metadata items into its video frames, and repeats the recent ones in each
/// keyframe for the viewers that had a gap.
class MetadataWriter {
 public:
  /// For the items that wait for a frame, and for those that a keyframe repeats.
  static constexpr size_t max_pending_bytes = 256 << 10;
  static constexpr size_t max_repeated_bytes = 64 << 10;
  /// An item is repeated up to the first keyframe after this time.
  static constexpr Duration repetition_time = 4s;
  /// Repetitions take at most this many times the size of the frames, which can save up
  /// `max_repetition_credit_bytes`. A keyframe beyond that has only the new items.
  static constexpr size_t max_repetition_amplification = 64;
  static constexpr size_t max_repetition_credit_bytes = 4 * max_repeated_bytes;
  static constexpr size_t max_id_count = 1024;

  /// What `item` counts toward `max_pending_bytes`.
  static size_t compute_item_bytes(const MetadataItem& item);

  /// Checks `item` and the rate, and queues it.
  Result<void> add_item(const MetadataItem& item, TimePoint now);
  /// For an item whose rate another `MetadataRateLimit` has admitted.
  Result<void> add_admitted_item(const MetadataItem& item);

  /// Takes every frame in order, and replaces the payloads that get items.
  void write_items(MediaFrame& frame);

 private:
  struct Entry {
    uint64_t number = 0;
    /// The name, and the data in base64.
    std::string text;
    /// The decode time of the first video frame after `add_item`.
    std::optional<Duration> time;
  };

  [[nodiscard]] size_t count_bytes(size_t first_index, size_t end_index) const;
  [[nodiscard]] bool is_writable(const MediaFrame& frame, size_t rendition) const;
  void write_rendition(MediaFrame& frame, size_t rendition, Duration time);

  MetadataRateLimit rate_limit_;
  std::array<VideoUnitFormat, max_rendition_count> formats_;
  /// Distinguishes the numbers of this writer from those of another broadcast.
  uint64_t source_ = 0;
  uint64_t last_number_ = 0;
  /// Oldest first. The first `written_count_` have been in a frame.
  std::vector<Entry> entries_;
  size_t written_count_ = 0;
  /// Of the other entries.
  size_t pending_bytes_ = 0;
  size_t repetition_credit_bytes_ = max_repetition_credit_bytes;
  /// Oldest first.
  std::vector<std::string> ids_;
};

}  // namespace zephyr
