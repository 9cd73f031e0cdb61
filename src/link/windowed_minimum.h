#pragma once

#include <algorithm>

#include "base/time.h"

namespace zephyr {

/// The minimum of the samples of the current and the previous period.
class WindowedMinimum {
 public:
  WindowedMinimum(Duration period, Duration first_sample, TimePoint now)
      : period_(period),
        period_end_(now + period),
        current_(first_sample),
        previous_(first_sample) {}

  void add_sample(Duration sample, TimePoint now) {
    if (now >= period_end_) {
      previous_ = current_;
      current_ = sample;
      period_end_ = now + period_;
    }
    current_ = std::min(current_, sample);
  }

  [[nodiscard]] Duration get_minimum() const { return std::min(current_, previous_); }
  /// The lowest value that both periods have reached.
  [[nodiscard]] Duration get_confirmed_minimum() const { return std::max(current_, previous_); }

 private:
  Duration period_;
  TimePoint period_end_;
  Duration current_;
  Duration previous_;
};

}  // namespace zephyr
