#include "testbed/counter_series.h"

#include <cmath>

namespace zephyr {

void CounterSeries::add_sample(Duration run_time, double value) {
  if (values_.empty()) {
    values_.resize(static_cast<size_t>(run_time / 1s) + 1, value);
  }
  const double start_s = to_seconds(last_run_time_);
  const double end_s = to_seconds(run_time);
  while (static_cast<double>(values_.size()) <= end_s) {
    const auto second = static_cast<double>(values_.size());
    values_.push_back(std::lerp(last_value_, value, (second - start_s) / (end_s - start_s)));
  }
  last_run_time_ = run_time;
  last_value_ = value;
}

std::vector<double> CounterSeries::list_increases(size_t second_count) const {
  std::vector<double> increases(second_count);
  for (size_t second = 0; second < second_count && second + 1 < values_.size(); ++second) {
    increases[second] = values_[second + 1] - values_[second];
  }
  return increases;
}

}  // namespace zephyr
