#pragma once

#include <vector>

#include "base/time.h"

namespace zephyr {

/// The increase of a cumulative counter in each second of a run. A busy machine takes its samples
/// late, so the values at whole seconds are interpolated between the samples around them.
class CounterSeries {
 public:
  /// `run_time` must not decrease. The counter is taken as constant before the first sample.
  void add_sample(Duration run_time, double value);

  /// Seconds that end after the last sample have an increase of 0.
  [[nodiscard]] std::vector<double> list_increases(size_t second_count) const;

 private:
  Duration last_run_time_{};
  double last_value_ = 0;
  /// By whole second of run time, up to `last_run_time_`.
  std::vector<double> values_;
};

}  // namespace zephyr
