#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/time.h"

namespace zephyr {

/// Estimates the rate and the round trip of a reliable stream's path from the counts of sent and
/// delivered bytes.
///
/// While bytes are overdue, the path is the limit and its delivery rate is a sample of the
/// capacity. The estimate is the median of the last samples, so one stall or one loss does not
/// lower it. At other times the delivery rate is a lower bound, which raises every sample.
class DeliveryRateEstimator {
 public:
  /// Keeps a window open on a very slow path.
  static constexpr double min_window_bytes = 6000;

  /// A frame is written while the network's queue is shorter than this. It covers jitter and the
  /// client's tick, and lets the rate double in each round trip of a mobile link.
  static constexpr Duration max_queue_delay = 80ms;

  DeliveryRateEstimator();

  /// Call this every few milliseconds. `min_round_trip_time` is that of the empty path.
  void record_progress(uint64_t sent_bytes, uint64_t delivered_bytes, Duration min_round_trip_time,
                       TimePoint now);

  /// Without the stream's own queue, but with the standing queue of other traffic.
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }
  /// True if a higher round trip is about to be adopted, so the stream's own queue should drain.
  [[nodiscard]] bool needs_drain(TimePoint now) const;
  /// The undelivered bytes to allow during a drain. They cover half of `get_round_trip_time`, so an
  /// estimate that includes the stream's own queue falls.
  [[nodiscard]] double compute_drain_window() const;
  [[nodiscard]] double get_bytes_per_second() const { return bytes_per_second_; }
  /// False if the estimate is only a lower bound.
  [[nodiscard]] bool is_rate_limited(TimePoint now) const;

 private:
  struct Progress {
    TimePoint time;
    uint64_t sent_bytes = 0;
    uint64_t delivered_bytes = 0;
    /// The first byte since the previous entry had at most the drain window ahead of it.
    bool is_drained = false;
  };

  /// A period in which every round trip has exceeded the estimate by `max_queue_delay`.
  struct LongQueue {
    TimePoint start_time;
    /// The highest delivery rate in the round trip of a byte that was sent in the period.
    double max_bytes_per_second = 0;
    /// Since when the rates have been well below that, and their least round trip.
    TimePoint underuse_start_time = never;
    Duration least_round_trip = Duration::max();
  };

  /// Returns the newest entry at or before `time`, or else the oldest one.
  [[nodiscard]] const Progress& find_progress(TimePoint time) const;
  void add_round_trip_sample(Duration sample, bool is_drained, TimePoint now);
  /// `byte_count` bytes were delivered during the round trip `sample`.
  void detect_foreign_queue(Duration sample, uint64_t byte_count, TimePoint now);
  void add_busy_interval(uint64_t delivered_bytes, Duration duration, TimePoint now);

  /// Oldest first. Covers the undelivered bytes and at least one sample duration.
  std::deque<Progress> history_;
  /// In bytes per second, oldest first.
  std::array<double, 5> samples_{};
  double bytes_per_second_ = 0;
  TimePoint last_sample_time_ = TimePoint::min();

  Duration round_trip_time_{};
  Duration min_round_trip_time_{};
  /// When a sample last confirmed `round_trip_time_`, and the least drained sample since.
  TimePoint confirmation_time_;
  Duration least_unconfirming_sample_ = Duration::max();
  std::optional<LongQueue> long_queue_;

  /// The incomplete sample.
  uint64_t busy_bytes_ = 0;
  Duration busy_duration_{};
  /// Busy time since the last delivery. It counts only if a later delivery is busy too.
  Duration stalled_duration_{};
};

}  // namespace zephyr
