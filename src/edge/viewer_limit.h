#pragma once

#include <boost/circular_buffer.hpp>

#include "base/loop_monitor.h"

namespace zephyr {

/// Estimates how many viewers a worker can serve. A viewer costs nothing until its first keyframe,
/// so a flash crowd would be admitted whole before it shows in the utilization. Sans-I/O.
class ViewerLimit {
 public:
  /// Call it for each sample of the worker's `LoopMonitor`. Viewers that share a connection count
  /// once.
  void record_sample(double utilization, size_t viewer_count);

  [[nodiscard]] bool is_reached(size_t viewer_count) const { return viewer_count >= limit_; }

 private:
  /// About what one core serves at 3 Mbit/s. More are admitted as measurements show room.
  static constexpr size_t initial_limit = 5000;
  /// Only viewers older than this count as measured.
  static constexpr Duration measurement_delay = 3s;

  boost::circular_buffer<size_t> recent_viewer_counts_ =
      boost::circular_buffer<size_t>(measurement_delay / LoopMonitor::sample_interval, 0);
  size_t limit_ = initial_limit;
};

}  // namespace zephyr
