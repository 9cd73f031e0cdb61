#include "routing/overload_controller.h"

#include <cmath>
#include <limits>
#include <utility>

#include "base/overload_thresholds.h"

namespace zephyr {
namespace {

/// A host that loses a third of its time reaches `min_impairment_percent` in one second.
constexpr Duration lag_time_constant = 3s;
/// One pause of any length adds at most 7.5% of lag, which makes no node slow.
constexpr Duration max_lag_sample = 225ms;
constexpr Duration recent_lag_duration = 1s;
/// A longer interval between two samples spans a pause.
constexpr Duration max_sample_interval = 300ms;
/// An overloaded thread gets its input in waves.
constexpr Duration served_ratio_time_constant = 400ms;

/// Rises from 0 to 1 between two shares of the time spent waiting for a CPU.
float compute_cpu_shortage(double cpu_wait_ratio) {
  constexpr double min_wait_ratio = 0.05;
  constexpr double max_wait_ratio = 0.2;
  return static_cast<float>(
      std::clamp((cpu_wait_ratio - min_wait_ratio) / (max_wait_ratio - min_wait_ratio), 0.0, 1.0));
}

}  // namespace

void OverloadController::record_load(const NodeLoad& load, DelayPeak host_queue, TimePoint now) {
  const Duration elapsed = now - std::exchange(sample_time_, now).value_or(now);
  lag_ratio_ *= std::exp(-to_seconds(elapsed) / to_seconds(lag_time_constant));
  // A round trip passes the queue twice.
  if (host_queue.delay > 2 * overload::lag_delay) {
    add_lag(host_queue);
    host_queue_end_time_ = std::max(host_queue_end_time_, host_queue.end_time);
  }
  if (load.core.max_queue_delay > overload::lag_delay && elapsed > 0us) {
    add_lag({load.core.max_queue_delay, now});
  }
  health_ = {.lag_percent = static_cast<uint8_t>(100 * std::min(lag_ratio_, 1.0)),
             .core_load_percent = static_cast<uint8_t>(100 * load.core.utilization),
             .has_recent_lag = now < lag_end_time_ + recent_lag_duration,
             .is_busy = std::max(load.core.running_ratio, load.workers.running_ratio) >=
                        overload::recovered_utilization};
  health_.has_host_queue = now < host_queue_end_time_ + recent_lag_duration;
  health_.shortage = health_.has_host_queue ? 1 : compute_cpu_shortage(load.core.cpu_wait_ratio);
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

void OverloadController::add_lag(DelayPeak wait) {
  if (wait.end_time > lag_end_time_) {
    const TimePoint start_time =
        std::max(lag_end_time_, wait.end_time - std::min(wait.delay, max_lag_sample));
    lag_ratio_ += to_seconds(wait.end_time - start_time) / to_seconds(lag_time_constant);
    lag_end_time_ = wait.end_time;
  }
}

ResourceDemand OverloadController::estimate_demand(const LoopLoad& load, Duration elapsed) {
  // A pause within an iteration is in two samples, as its length and as the wait of the input.
  const bool follows_pause =
      std::exchange(is_sample_late_, elapsed > max_sample_interval) && !is_sample_late_;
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
