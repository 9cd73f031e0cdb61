#pragma once

#include <map>
#include <set>

#include "base/edge_messages.h"

namespace zephyr {

/// Checks the listings of one stream that claim to be complete against each other and against the
/// acknowledgements. It sees only what clients see. Violations are thrown as in `SafetyChecker`.
class ListingChecker {
 public:
  /// `retention_age` is that of every node; 0 sets no limit.
  explicit ListingChecker(Duration retention_age) : retention_age_(retention_age) {}

  /// `send_time` is not after the segment's last frame. A `size_bytes` of 0 is unknown.
  void record_acknowledgement(const SegmentId& id, size_t size_bytes, Duration send_time,
                              Duration time);

  /// `listing` was requested at `request_time` and has succeeded at `time`. If `allows_missing`,
  /// it may state an acknowledged segment as missing.
  void check_listing(const SegmentsListed& listing, Duration request_time, Duration time,
                     bool allows_missing);

  [[nodiscard]] bool may_have_expired(Duration send_time, Duration time) const;
  /// Retention may have deleted the acknowledged segment `id` by `time`.
  [[nodiscard]] bool may_be_deleted(const SegmentId& id, Duration time) const;
  /// The acknowledged segments that a listing has shown as deleted.
  [[nodiscard]] size_t get_deleted_count() const { return deletion_times_.size(); }

 private:
  struct Acknowledgement {
    size_t size_bytes = 0;
    Duration send_time{};
    Duration time{};
  };

  /// What a listing has committed all later requests to.
  struct Observation {
    Duration time{};
    uint64_t first_position = 0;
    uint64_t end_position = 0;
  };

  void check_acknowledged_segments(const SegmentsListed& listing, Duration request_time,
                                   Duration time, bool allows_missing);
  void check_positions(std::span<const TimelineEntry> timeline, Duration request_time,
                       Duration time);
  void check_seals(const SegmentsListed& listing, Duration request_time, Duration time);

  Duration retention_age_;
  std::map<SegmentId, Acknowledgement> acknowledgements_;
  std::map<SegmentId, Duration> deletion_times_;
  /// Every entry that any listing has had, by position.
  std::map<uint64_t, TimelineEntry> entries_;
  std::vector<Observation> observations_;
  /// By generation, and then by the end position of a listing that had the broadcast as closed. The
  /// broadcast's next entry must be late.
  std::map<uint64_t, std::map<uint64_t, Duration>> seal_times_;
};

}  // namespace zephyr
