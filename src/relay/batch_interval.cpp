#include "relay/batch_interval.h"

#include <algorithm>

#include "base/overload_thresholds.h"

namespace zephyr {
namespace {

/// The interval grows above the first rate of small flushes, and shrinks below the second; see
/// journal/thin-channels.md.
constexpr double high_flushes_per_second = 1200;
constexpr double low_flushes_per_second = 800;
constexpr double thin_interval_step = 1.12;
/// Below the burst of a channel's pacer.
constexpr Duration max_thin_interval = 8ms;

}  // namespace

Duration BatchInterval::update_interval(double utilization, double small_flushes_per_second,
                                        double cpu_wait_ratio) {
  if (small_flushes_per_second > high_flushes_per_second) {
    thin_interval_ =
        std::min(from_seconds(to_seconds(thin_interval_) * thin_interval_step), max_thin_interval);
  } else if (small_flushes_per_second < low_flushes_per_second) {
    thin_interval_ =
        std::max(from_seconds(to_seconds(thin_interval_) / thin_interval_step), min_interval_);
  }
  const int factor = std::clamp(static_cast<int>(utilization / overload::batch_utilization_step), 1,
                                overload::max_batch_factor);
  const double contention =
      std::min((cpu_wait_ratio - overload::min_batch_cpu_wait_ratio) /
                   (overload::max_batch_cpu_wait_ratio - overload::min_batch_cpu_wait_ratio),
               1.0);
  return std::max({min_interval_ * factor, thin_interval_,
                   from_seconds(contention * to_seconds(max_thin_interval))});
}

}  // namespace zephyr
