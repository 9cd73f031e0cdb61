#include "routing/shed_controller.h"

#include <algorithm>
#include <cmath>

#include "routing/path_split.h"

namespace zephyr {
namespace {

/// The width of the priority interval of one audience size.
constexpr double priority_spread = 0.5;

/// Above the priority of any 32-bit audience.
constexpr double max_level = 33;

/// A step that changes the utilization by less than this has crossed no stream's priority.
constexpr double min_step_response = 0.02;

}  // namespace

double compute_shed_priority(StreamId stream, uint32_t audience) {
  return std::log2(std::max(audience, 1U)) +
         priority_spread * to_unit_interval(~std::to_underlying(stream));
}

void ShedController::record_utilization(double utilization, const RouterConfig& config,
                                        TimePoint now) {
  overload_start_ = utilization > 1 ? std::min(overload_start_, now) : never;
  const bool must_shed =
      overload_start_ != never && (level_ > 0 || now - overload_start_ >= config.shed_delay);
  const bool can_restore = level_ > 0 && utilization < config.return_utilization;
  if (!must_shed && !can_restore) {
    last_step_ = 0;
    return;
  }
  if (now < next_step_time_) {
    return;
  }
  // Proportional to the excess, and too small rather than too large for streams of one audience.
  double step =
      priority_spread * (utilization - config.target_utilization) / std::max(utilization, 2.0);
  if (step * last_step_ > 0 && std::abs(utilization - last_utilization_) < min_step_response) {
    step = std::clamp(2 * last_step_, -priority_spread, priority_spread);
  }
  level_ = std::clamp(level_ + step, 0.0, max_level);
  last_step_ = step;
  last_utilization_ = utilization;
  next_step_time_ = now + config.rebalance_interval;
}

}  // namespace zephyr
