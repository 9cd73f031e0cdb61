#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace zephyr {

/// The minimum of the samples of the current and the previous period.
class WindowedMinimum {
 public:
  /// The first sample starts the first period.
  explicit WindowedMinimum(Duration period) : period_(period) {}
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
  /// Empty before the first sample.
  [[nodiscard]] std::optional<Duration> find_minimum() const {
    return current_ == Duration::max() ? std::nullopt : std::optional(get_minimum());
  }
  /// The lowest value that both periods have reached.
  [[nodiscard]] Duration get_confirmed_minimum() const { return std::max(current_, previous_); }

 private:
  Duration period_;
  TimePoint period_end_ = TimePoint::min();
  Duration current_ = Duration::max();
  Duration previous_ = Duration::max();
};

}  // namespace zephyr
