#pragma once

#include <algorithm>
#include <utility>

#include "link/symbol_format.h"

namespace zephyr {

/// Recognizes the symbols of a large frame, such as a keyframe, by their common deadline. A transit
/// node does not read a frame's header.
class LargeFrameDetector {
 public:
  /// Returns true from the `min_symbol_count`-th consecutive symbol of a frame, and for the rest of
  /// it, even after symbols of small frames.
  bool record_symbol(TimePoint deadline) {
    const bool continues_run = is_same_deadline(std::exchange(run_deadline_, deadline), deadline);
    run_length_ = continues_run ? run_length_ + 1 : 1;
    if (run_length_ >= min_symbol_count) {
      large_frame_deadline_ = deadline;
    }
    return is_same_deadline(large_frame_deadline_, deadline);
  }

 private:
  static constexpr size_t min_symbol_count = 32;

  /// Each hop rounds a deadline, and translates it by a clock offset that drifts.
  static bool is_same_deadline(TimePoint first, TimePoint second) {
    // Unsigned, because a symbol without media has the minimum as its deadline.
    const auto get_count = [](TimePoint time) {
      return static_cast<uint64_t>(time.time_since_epoch().count());
    };
    return get_count(std::max(first, second)) - get_count(std::min(first, second)) <=
           2 << deadline_unit_shift;
  }

  TimePoint run_deadline_;
  size_t run_length_ = 0;
  TimePoint large_frame_deadline_;
};

}  // namespace zephyr
