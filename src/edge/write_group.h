#pragma once

#include "base/time.h"

namespace zephyr {

/// Makes a worker write the sessions of one stream in succession, so that only the first loads the
/// frames into the cache; see journal/phone-cost.md.
class WriteGroup {
 public:
  /// A larger audience keeps its frames in the cache, and its writes would be a long burst.
  static constexpr uint32_t max_viewer_count = 64;

  /// Returns `time`, or the earlier time of the group. `interval` is the session's from its last
  /// write to `time`. A session follows no group with a much shorter one, such as a slow viewer's.
  TimePoint join_group(TimePoint time, Duration interval, TimePoint now) {
    if (time_ <= now || interval_ < interval - interval / 8) {
      time_ = time;
      interval_ = interval;
    }
    return std::min(time, time_);
  }

 private:
  TimePoint time_ = TimePoint::min();
  Duration interval_{};
};

}  // namespace zephyr
