#pragma once

#include <boost/circular_buffer.hpp>

#include "base/time.h"

namespace zephyr {

/// Decides when a worker has no CPU for more clients. Sans-I/O.
class OverloadDetector {
 public:
  static constexpr Duration sample_interval = 50ms;
  /// About what one core serves at 3 Mbit/s. More are admitted as measurements show room.
  static constexpr size_t initial_viewer_limit = 5000;

  /// `utilization` is the worker's share of one core. `can_reduce_cost` says that more write
  /// coalescing is still possible. Viewers that share a connection count once.
  void record_sample(double utilization, bool can_reduce_cost, size_t viewer_count);

  [[nodiscard]] bool is_overloaded(size_t viewer_count) const {
    return is_saturated_ || viewer_count >= viewer_limit_;
  }

 private:
  /// A viewer costs nothing until its first keyframe, so a flash crowd would be admitted whole
  /// before it shows in the utilization. Only viewers older than this count as measured.
  static constexpr Duration measurement_delay = 3s;

  boost::circular_buffer<size_t> recent_viewer_counts_ =
      boost::circular_buffer<size_t>(measurement_delay / sample_interval, 0);
  size_t viewer_limit_ = initial_viewer_limit;
  int busy_sample_count_ = 0;
  bool is_saturated_ = false;
};

}  // namespace zephyr
