#pragma once

#include <array>
#include <optional>

#include "base/frame.h"

namespace zephyr {

/// Dates the frames of a TCP publisher that sends no clock readings.
///
/// While a socket is not read, because the worker is paused or overloaded or the core is
/// backlogged, its receive window fills and later frames wait at the sender. They arrive with
/// recent kernel timestamps, so their decode times date them instead, until the sender has shown
/// that its queue is empty and has stopped catching up.
class IngestTimeEstimator {
 public:
  /// Never later than `arrival_time`, which must not decrease, and never decreasing itself.
  TimePoint estimate_ingest_time(TimePoint arrival_time, Track track, Duration decode_time,
                                 TimePoint now);

  /// Follows each read that has completed a frame. A sender with a backlog fills every segment, so
  /// its reads end inside a later frame; one that waits for its encoder ends them with the frame.
  void record_read_end(bool has_partial_frame);

 private:
  struct CatchUpStep {
    TimePoint time;
    /// Of a frame that waited at the sender.
    Duration delay{};
  };

  /// When a frame with decode time 0 would have arrived, by the last frame that did not wait, or
  /// else by the first one. It is kept for each track, since an encoder may send one of them later.
  std::array<std::optional<TimePoint>, 2> origin_times_;
  TimePoint backlog_end_time_ = TimePoint::min();
  /// The first frame of the current backlog, or the latest that showed the sender catching up.
  std::optional<CatchUpStep> last_step_;
  /// Successive reads that must still end with a frame before the backlog can end.
  int missing_idle_read_count_ = 0;
  TimePoint last_ingest_time_ = TimePoint::min();
};

}  // namespace zephyr
