#include "routing/shed_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "routing/path_split.h"

namespace zephyr {
namespace {

/// The utilization is a mean over about this time, and says nothing about earlier times.
constexpr Duration max_sample_duration = 100ms;

/// A step that changes the utilization by less than this has crossed no stream's priority.
constexpr double min_step_response = 0.02;
/// With few streams on a link, the response to one step predicts the next one poorly.
constexpr double secant_damping = 0.6;
/// Restoring too few streams delays only those, so the level falls more slowly than it rises.
constexpr double restore_damping = 0.3;

}  // namespace

double compute_shed_priority(StreamId stream, uint32_t audience) {
  return std::log2(std::max(audience, 1U)) +
         priority_spread * to_unit_interval(~std::to_underlying(stream));
}

void ShedController::record_utilization(double utilization, const RouterConfig& config,
                                        TimePoint now) {
  // The streams that remain need some capacity for their keyframes.
  const double max_utilization = level_ > 0 ? config.overload_utilization : 1;
  const bool is_overloaded = utilization > max_utilization;
  const Duration elapsed = std::min(now - std::exchange(sample_time_, now), max_sample_duration);
  backlog_s_ =
      (overload_start_ == never ? 0 : backlog_s_) + (utilization - 1) * to_seconds(elapsed);
  if (is_overloaded) {
    overload_start_ = std::min(overload_start_, now);
  } else if (utilization < config.return_utilization || backlog_s_ < 0) {
    // The load of an overloaded link dips below its capacity between keyframes, but not on average.
    overload_start_ = never;
  }
  underload_start_ =
      utilization < config.return_utilization ? std::min(underload_start_, now) : never;
  const bool must_shed =
      is_overloaded && (level_ > 0 || now - overload_start_ >= config.shed_delay);
  const bool can_restore =
      level_ > 0 && underload_start_ != never && now - underload_start_ >= config.shed_delay;
  if (!must_shed && !can_restore) {
    last_step_ = 0;
    return;
  }
  if (now < next_step_time_) {
    return;
  }
  const double excess =
      utilization - (must_shed ? config.return_utilization : config.target_utilization);
  // Proportional to the excess, and too small rather than too large for streams of one audience.
  double step = priority_spread * excess / std::max(utilization, 2.0);
  if (step * last_step_ > 0 && std::abs(utilization - last_utilization_) < min_step_response) {
    // Restoring too many streams damages all others, so that step shrinks with the spare capacity.
    const double max_restore_step =
        std::min(priority_spread, config.target_utilization - utilization);
    step = step > 0 ? std::min(2 * last_step_, priority_spread)
                    : std::max(2 * last_step_, -max_restore_step);
  } else if (step > 0 && last_step_ > 0) {
    // The secant method: the streams have several audiences, so the last step shed too few.
    const double response = std::max(last_utilization_ - utilization, min_step_response);
    const double secant_step = secant_damping * last_step_ * excess / response;
    step = std::max(step, std::min({secant_step, 2 * last_step_, priority_spread}));
  }
  level_ = std::clamp(level_ + (must_shed ? 1 : restore_damping) * step, 0.0, max_shed_level);
  last_step_ = step;
  last_utilization_ = utilization;
  next_step_time_ = now + config.rebalance_interval;
}

}  // namespace zephyr
