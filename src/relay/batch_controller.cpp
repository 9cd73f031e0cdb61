#include "relay/batch_controller.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

constexpr Duration sample_interval = 100ms;
constexpr double utilization_sample_weight = 0.1;

/// The interval grows by its configured value with each step of the core thread's utilization.
/// That saves 9 to 20% of a busy thread's time; see journal/herd-control.md.
constexpr double utilization_step = 0.12;
constexpr int max_utilization_factor = 4;

/// The interval grows above the first rate of small flushes, and shrinks below the second; see
/// journal/thin-channels.md.
constexpr double high_flushes_per_second = 1200;
constexpr double low_flushes_per_second = 800;
constexpr double thin_interval_step = 1.25;
/// Below the burst of a channel's pacer.
constexpr Duration max_thin_interval = 8ms;

}  // namespace

void BatchController::record_totals(const Totals& totals, TimePoint now) {
  if (now - sample_time_ < sample_interval) {
    return;
  }
  const double elapsed_s = to_seconds(now - std::exchange(sample_time_, now));
  const Totals previous = std::exchange(sample_totals_, totals);

  const double utilization =
      std::min(to_seconds(totals.busy_time - previous.busy_time) / elapsed_s, 1.0);
  mean_utilization_ += utilization_sample_weight * (utilization - mean_utilization_);
  utilization_factor_ =
      std::clamp(static_cast<int>(utilization / utilization_step), 1, max_utilization_factor);

  const double flushes_per_second =
      static_cast<double>(totals.small_flush_count - previous.small_flush_count) / elapsed_s;
  if (flushes_per_second > high_flushes_per_second) {
    thin_interval_ =
        std::min(from_seconds(to_seconds(thin_interval_) * thin_interval_step), max_thin_interval);
  } else if (flushes_per_second < low_flushes_per_second) {
    thin_interval_ =
        std::max(from_seconds(to_seconds(thin_interval_) / thin_interval_step), min_interval_);
  }
}

Duration BatchController::get_interval() const {
  return std::max(min_interval_ * utilization_factor_, thin_interval_);
}

}  // namespace zephyr
