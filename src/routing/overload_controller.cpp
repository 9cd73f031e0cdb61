#include "routing/overload_controller.h"

#include <array>
#include <cmath>
#include <utility>

#include "base/overload_thresholds.h"
#include "routing/shed_controller.h"

namespace zephyr {
namespace {

constexpr Duration lag_time_constant = 4s;
/// One pause of any length adds at most 7.5% of lag, which makes no node slow.
constexpr Duration max_lag_sample = 300ms;

/// A step needs this long to reach the ingest nodes and return, and then passes the queue.
constexpr Duration feedback_delay = 300ms;
constexpr Duration drain_time = 1s;
/// The time constant with which restored streams return.
constexpr Duration response_time = 1500ms;
/// One step at most doubles the audience that is shed.
constexpr double max_step = 1;
constexpr double max_excess = 0.9;
constexpr double min_gain = 0.05;
/// With each step that leaves the utilization low.
constexpr double gain_growth = 1.05;
/// Below this a thread is not overloaded, whatever its delay.
constexpr double low_utilization = 0.5;
/// Of each step down, in `usual_utilization_`.
constexpr double usual_rise_weight = 0.2;
constexpr double usual_fall_weight = 0.05;
constexpr double negligible_cpu_wait_ratio = 0.03;
/// Even a thread that is always busy may have spare capacity, since larger batches are cheaper.
constexpr double min_headroom = 0.04;

/// The change of the position that is expected to change the load by 100%. It grows, because
/// streams of larger audiences are rarer.
double get_step_scale(double position) {
  return std::clamp(position, priority_spread, 3 * priority_spread);
}

}  // namespace

void OverloadController::record_load(const NodeLoad& load, Duration site_round_trip,
                                     TimePoint now) {
  const Duration elapsed = samples_.empty() ? 0us : now - samples_.back().time;
  update_lag(std::max(load.core.max_queue_delay,
                      site_round_trip > 2 * overload::lag_delay ? site_round_trip : 0us),
             elapsed);
  health_.core_load_percent = static_cast<uint8_t>(100 * load.core.utilization);
  is_core_saturated_ = load.core.is_saturated;
  samples_.push_back({now, load.core});
  // Inline workers wait as part of the control thread.
  if (std::max(load.core.cpu_wait_ratio, load.workers.cpu_wait_ratio) >=
      overload::competition_cpu_wait_ratio) {
    samples_.back().load.merge_worst(load.workers);
  }
  if (samples_.full()) {
    update_shed_level(elapsed, now);
  }
}

float OverloadController::get_shed_level() const {
  // The priorities of streams with one viewer end at `priority_spread`; the next start at 1.
  return static_cast<float>(position_ <= priority_spread ? position_
                                                         : position_ + 1 - priority_spread);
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

Duration OverloadController::compute_standing_delay() const {
  std::array<Duration, 3> delays;
  std::transform(
      samples_.end() - delays.size(), samples_.end(), delays.begin(), [](const Sample& sample) {
        // A full receive buffer limits the delay.
        return sample.load.drop_ratio > 0 ? overload::discard_delay : sample.load.queue_delay;
      });
  std::ranges::sort(delays);
  return delays[1];
}

double OverloadController::compute_delay_growth() const {
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  return to_seconds(last.load.queue_delay - first.load.queue_delay) /
         to_seconds(last.time - first.time);
}

double OverloadController::estimate_excess() const {
  const double growth = compute_delay_growth();
  double served_ratio = 0;
  for (const Sample& sample : samples_) {
    served_ratio += (1 - sample.load.drop_ratio) * (1 - growth) / window_sample_count;
  }
  const double drain_ratio =
      to_seconds(compute_standing_delay() - overload::min_target_delay) / to_seconds(drain_time);
  return std::min(1 - served_ratio * (1 - std::min(drain_ratio, max_excess)), max_excess);
}

void OverloadController::update_shed_level(Duration elapsed, TimePoint now) {
  const LoopLoad& load = samples_.back().load;
  const Duration standing_delay = compute_standing_delay();
  // One long sample is a pause.
  delay_integral_s2_ =
      standing_delay < overload::min_target_delay
          ? 0
          : std::max(delay_integral_s2_ + to_seconds(standing_delay - overload::max_target_delay) *
                                              to_seconds(std::min(elapsed, max_lag_sample)),
                     0.0);
  const double restored_ratio = std::min(to_seconds(elapsed) / to_seconds(response_time), 1.0);
  effective_position_ -= (effective_position_ - position_) * restored_ratio;
  const bool is_active = position_ > 0 || now < step_time_ + 2 * response_time;
  if (!is_active) {
    effective_position_ = 0;
    gain_ = 1;
  }
  const bool is_confirmed =
      is_active || delay_integral_s2_ > overload::max_delay_integral_s2 ||
      (standing_delay > overload::shed_delay && compute_delay_growth() > overload::shed_growth);
  if (load.utilization >= low_utilization && standing_delay >= overload::min_target_delay) {
    const bool is_due = last_raise_ == 0 || now >= step_time_ + feedback_delay + standing_delay;
    if (const double excess = estimate_excess();
        is_confirmed && is_due && standing_delay > overload::max_target_delay && excess > 0) {
      raise_level(excess, now);
    }
  } else if (position_ > 0 && now >= step_time_ + feedback_delay) {
    lower_level(load, now);
  }
}

void OverloadController::raise_level(double excess, TimePoint now) {
  if (last_raise_ == 0 && effective_position_ > 0) {
    gain_ = std::max(gain_ / 2, min_gain);
  }
  const double estimate = gain_ * get_step_scale(effective_position_) * excess / (1 - excess);
  // A thread that serves larger batches as it falls behind shows little of its excess.
  const bool is_repeated = now < step_time_ + response_time;
  const double min_step =
      effective_position_ == 0 ? priority_spread / 2 : (is_repeated ? 2 * last_raise_ : 0);
  const double step = std::min(std::max(estimate, min_step), max_step);
  position_ = effective_position_ = std::min(effective_position_ + step, max_shed_level);
  last_raise_ = step;
  had_cpu_competition_ =
      samples_.back().load.cpu_wait_ratio >= overload::competition_cpu_wait_ratio;
  restore_step_ = 0;
  step_time_ = now;
  // The step may have shed all streams of one audience.
  usual_utilization_ *= std::max(1 - 2 * step / priority_spread, 0.0);
}

void OverloadController::lower_level(const LoopLoad& load, TimePoint now) {
  const double utilization = load.utilization;
  if (utilization < low_utilization) {
    gain_ = std::min(gain_growth * gain_, 1.0);
  }
  const double step = gain_ * get_step_scale(position_) * std::max(1 - utilization, min_headroom) *
                      to_seconds(feedback_delay) / to_seconds(response_time);
  const bool has_overload_ended =
      utilization < usual_utilization_ / 2 ||
      (had_cpu_competition_ && load.cpu_wait_ratio < negligible_cpu_wait_ratio &&
       utilization < low_utilization);
  usual_utilization_ += (utilization - usual_utilization_) *
                        (utilization > usual_utilization_ ? usual_rise_weight : usual_fall_weight);
  restore_step_ =
      has_overload_ended || restore_step_ > 0 ? std::max(2 * restore_step_, max_step) : 0;
  position_ = std::max(position_ - std::max(step, restore_step_), 0.0);
  last_raise_ = 0;
  step_time_ = now;
}

}  // namespace zephyr
