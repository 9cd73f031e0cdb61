#include "routing/overload_controller.h"

#include <cmath>
#include <limits>
#include <utility>

#include "base/overload_thresholds.h"

namespace zephyr {
namespace {

constexpr Duration lag_time_constant = 4s;
/// One pause of any length adds at most 7.5% of lag, which makes no node slow.
constexpr Duration max_lag_sample = 300ms;
/// An overloaded thread gets its input in waves.
constexpr Duration served_ratio_time_constant = 400ms;

}  // namespace

void OverloadController::record_load(const NodeLoad& load, Duration site_round_trip,
                                     TimePoint now) {
  const Duration elapsed = now - std::exchange(sample_time_, now).value_or(now);
  update_lag(std::max(load.core.max_queue_delay,
                      site_round_trip > 2 * overload::lag_delay ? site_round_trip : 0us),
             elapsed);
  // `site_round_trip` is smoothed, so it stays high for seconds after a queue has ended.
  recent_lag_time_left_ = load.core.max_queue_delay > overload::lag_delay
                              ? 1s
                              : std::max(recent_lag_time_left_ - elapsed, Duration::zero());
  health_.has_recent_lag = recent_lag_time_left_ > Duration::zero();
  health_.core_load_percent = static_cast<uint8_t>(100 * load.core.utilization);
  is_core_saturated_ = load.core.is_saturated;
  LoopLoad worst_load = load.core;
  // Inline workers wait as part of the control thread.
  if (std::max(load.core.cpu_wait_ratio, load.workers.cpu_wait_ratio) >=
      overload::competition_cpu_wait_ratio) {
    worst_load.merge_worst(load.workers);
    // One connection can be far behind while the others keep the mean low.
    worst_load.queue_delay = std::max(worst_load.queue_delay, load.workers.max_queue_delay);
  }
  if (elapsed > 0us) {
    shed_controller_.record_demand(estimate_demand(worst_load, elapsed), histogram_, now);
  }
}

void OverloadController::update_lag(Duration delay, Duration elapsed) {
  lag_ratio_ *= std::exp(-to_seconds(elapsed) / to_seconds(lag_time_constant));
  uncounted_time_ = std::min(uncounted_time_ + elapsed, max_lag_sample);
  if (delay > overload::lag_delay) {
    lag_ratio_ += to_seconds(std::min(delay, std::exchange(uncounted_time_, {}))) /
                  to_seconds(lag_time_constant);
  }
  health_.lag_percent = static_cast<uint8_t>(100 * std::min(lag_ratio_, 1.0));
}

ResourceDemand OverloadController::estimate_demand(const LoopLoad& load, Duration elapsed) {
  // A pause within an iteration is in two samples, as its length and as the wait of the input.
  const bool follows_pause =
      std::exchange(is_sample_late_, elapsed > max_lag_sample) && !is_sample_late_;
  if (!follows_pause) {
    std::shift_left(recent_delays_.begin(), recent_delays_.end(), 1);
  }
  recent_delays_.back() = load.queue_delay;
  std::array sorted_delays = recent_delays_;
  std::ranges::sort(sorted_delays);
  // A thread that serves a share s of its input falls behind by 1 - s seconds per second.
  const double growth =
      to_seconds(sorted_delays[1] - std::exchange(standing_delay_, sorted_delays[1])) /
      to_seconds(elapsed);
  // The delay also falls when input is dropped, and jumps after a pause.
  served_ratio_.add_sample(
      (1 - std::clamp(growth, load.drop_ratio > 0 ? 0.0 : -1.0, 1.0)) * (1 - load.drop_ratio),
      Ewma::compute_weight(elapsed, served_ratio_time_constant));
  // Older input has expired, and takes little time.
  const Duration backlog = std::min<Duration>(standing_delay_, relay_frame_deadline);
  const double drain_ratio = to_seconds(std::max(backlog - overload::tolerated_delay, 0us)) /
                             to_seconds(overload::drain_time);
  return {
      .demand_ratio = load.utilization * (1 + drain_ratio) /
                      std::max(served_ratio_.get_mean(), std::numeric_limits<double>::epsilon()),
      .target_ratio = std::lerp(overload::target_utilization,
                                overload::competing_target_utilization, load.cpu_wait_ratio),
      .queue_delay = backlog};
}

}  // namespace zephyr
