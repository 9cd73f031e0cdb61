#pragma once

#include <array>
#include <cstdint>

#include "edge/downlink_estimate.h"

namespace zephyr {

/// The fields of `TCP_INFO` that describe a connection's sending direction.
struct TcpSample {
  /// Acknowledged cumulatively or selectively.
  uint64_t delivered_bytes = 0;
  uint32_t unsent_bytes = 0;
  uint32_t window_packets = 0;
  uint32_t retransmitted_packets = 0;
  Duration min_round_trip{};
  Duration smoothed_round_trip{};
  /// Nothing is in flight, because the peer's receive window has no room for the unsent bytes.
  bool is_receive_window_closed = false;
  /// Since the peer's last acknowledgement, duplicates included. 0 if none is expected, because
  /// nothing is in flight or the peer has closed its receive window, and before the first full
  /// packet has passed.
  Duration acknowledgement_silence{};
};

/// All fields are 0 if `descriptor` is no TCP socket.
TcpSample read_tcp_sample(int descriptor);

/// Estimates a TCP connection's downlink from its acknowledgements. An interval throughout which
/// written bytes were queued measures the capacity; any other gives a lower bound. BBR's own rate
/// is no substitute, since it never falls while the sender is limited by its media. A peer that
/// reads slowly counts as a slow path, but one that pauses leaves the estimate as it was.
/// A delay that is steady while the rate is far below the estimate belongs to other traffic, and
/// fills the path no more than the minimum round trip does. Sans-I/O.
class TcpDownlinkMeter {
 public:
  /// True if the next write needs a new sample. A path without a queue is sampled rarely.
  [[nodiscard]] bool is_sample_due(TimePoint now) const { return now >= next_sample_time_; }
  void record_sample(const TcpSample& sample, TimePoint now);
  /// `total_bytes` have been written to the connection since it was opened.
  void record_write(uint64_t total_bytes, TimePoint now);

  /// From now on, every queue counts as the connection's own. That withholds timely frames behind
  /// other traffic, but never takes a path that has become slower and longer for a fast one.
  void disable_foreign_queue_detection() {
    detects_foreign_queues_ = false;
    estimate_.foreign_queue_delay = {};
  }

  /// The part of `record_sample` that updates `get_silence_start`, and not the estimate.
  void record_silence(const TcpSample& sample, TimePoint now);

  /// Every sample since then had bytes in flight, and no acknowledgement has arrived.
  [[nodiscard]] TimePoint get_silence_start() const { return silence_start_; }
  [[nodiscard]] DownlinkEstimate get_estimate() const;
  /// The bytes that a path of unknown capacity has been seen to deliver within a frame's deadline.
  /// Unlimited once the capacity is known, since `DownlinkBudget` then withholds the late frames.
  [[nodiscard]] size_t compute_backlog_limit() const;
  /// The size from which a write may exceed the backlog limit, and so makes a sample due.
  [[nodiscard]] size_t compute_write_limit() const;

 private:
  /// At least `total_bytes` had been written by `time`.
  struct WriteMark {
    TimePoint time = never;
    uint64_t total_bytes = 0;
  };

  struct SavedRate {
    double bytes_per_second = 0;
    TimePoint capacity_expiry = TimePoint::min();
  };

  /// An interval in which the smoothed round trip has stayed between two close values.
  struct SteadyInterval {
    TimePoint start_time;
    uint64_t start_bytes = 0;
    double start_bytes_per_second = 0;
    Duration min_round_trip{};
    Duration max_round_trip{};
  };

  /// The round trip without a queue of this connection.
  [[nodiscard]] Duration get_base_round_trip() const {
    return estimate_.min_round_trip + estimate_.foreign_queue_delay;
  }
  void update_foreign_queue(const TcpSample& sample, TimePoint now);
  /// Returns the newest mark that is not after `time`; its `total_bytes` is 0 if there is none.
  [[nodiscard]] WriteMark find_mark(TimePoint time) const;
  /// Returns when the oldest unacknowledged byte was written, or a later time.
  [[nodiscard]] TimePoint find_oldest_write_time() const;
  /// Ends the current interval, unless it is too short.
  void update_rate(const TcpSample& sample, TimePoint now);
  /// The path had idle time in `interval`.
  void record_lower_bound(uint64_t byte_count, Duration interval, TimePoint now);
  /// The path was full throughout `interval`.
  void record_capacity(uint64_t byte_count, Duration interval);
  void average_rate(double bytes_per_second, Duration interval);

  TimePoint next_sample_time_ = TimePoint::min();
  DownlinkEstimate estimate_;
  uint64_t written_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  /// The end of the latest write that could raise the estimate; sampled closely until a rate
  /// sample has covered it.
  uint64_t burst_end_bytes_ = 0;
  TimePoint next_mark_time_ = TimePoint::min();
  uint8_t next_mark_index_ = 0;
  /// The congestion window has been at its minimum in the current interval.
  bool had_minimal_window_ = false;
  /// The receive window has been closed in the current interval.
  bool had_closed_receive_window_ = false;
  bool detects_foreign_queues_ = true;
  uint32_t retransmitted_packets_ = 0;
  /// Of the latest sample that found new acknowledgements or nothing to acknowledge.
  TimePoint progress_time_;
  TimePoint silence_start_ = TimePoint::min();
  /// The start of the interval that the next rate sample covers.
  TimePoint interval_start_;
  uint64_t interval_start_bytes_ = 0;
  /// The time that the rate samples in `estimate_` cover, decayed with their age.
  Duration rate_weight_{};
  /// Of the latest consecutive intervals in which the path was full.
  Duration full_duration_{};
  uint64_t full_bytes_ = 0;
  TimePoint capacity_expiry_ = TimePoint::min();
  /// As of the latest interval throughout which the receive window was open.
  SavedRate open_window_rate_;
  SteadyInterval steady_interval_;
  TimePoint loss_expiry_ = TimePoint::min();
  std::array<WriteMark, 12> marks_;
};

}  // namespace zephyr
