#pragma once

#include <algorithm>

#include "base/time.h"

namespace zephyr {

/// Withholds the frames that precede a receiver's join, each with all of its packets. One such
/// packet, like a retransmission, would start the receiver before the frames that passed ahead of
/// its join, which it would then wait for and report as lost.
class JoinFilter {
 public:
  /// The deadlines of one frame's packets differ by the changes of the clock offsets on their path.
  static constexpr Duration deadline_tolerance = 1ms;

  JoinFilter() = default;
  /// The frames up to the one with `last_deadline` precede the join.
  explicit JoinFilter(TimePoint last_deadline) : threshold_(last_deadline + deadline_tolerance) {}

  /// Moves the threshold away from `deadline`, so that it splits no frame.
  bool try_admit_packet(TimePoint deadline) {
    const bool is_admitted = deadline > threshold_;
    if (!has_admitted_packet_) {
      threshold_ = is_admitted ? std::min(threshold_, deadline - deadline_tolerance)
                               : std::max(threshold_, deadline + deadline_tolerance);
      has_admitted_packet_ = is_admitted;
    }
    return is_admitted;
  }

 private:
  TimePoint threshold_ = TimePoint::min();
  bool has_admitted_packet_ = false;
};

}  // namespace zephyr
