#include "base/loop_monitor.h"

#include <algorithm>
#include <utility>

#include "base/overload_thresholds.h"

namespace zephyr {
namespace {

/// Keyframes make single samples noisy.
constexpr double utilization_sample_weight = 0.25;
/// One long pause raises the smoothed delay by 5 ms at most.
constexpr Duration max_delay_sample = 40ms;
constexpr int delay_sample_divisor = 8;
constexpr int standing_queue_sample_count = 3;

constexpr Duration min_pause_duration = 2 * LoopMonitor::sample_interval;
/// Every socket that holds data from a pause is read within this time after it.
constexpr Duration pause_recovery_duration = 250ms;

}  // namespace

void LoopMonitor::record_iteration(TimePoint start_time, TimePoint now) {
  const double duration_s = to_seconds(now - start_time);
  sample_.busy_time += now - start_time;
  sample_.squared_iteration_sum_s2 += duration_s * duration_s;
}

void LoopMonitor::take_sample(const SchedulerTimes& times, TimePoint now) {
  const Sample sample = std::exchange(sample_, {});
  const double elapsed_s =
      to_seconds(std::max(now - std::exchange(sample_time_, now), sample_interval));
  LoopLoad load = get_load();

  const SchedulerTimes previous = std::exchange(scheduler_times_, times);
  const auto update_mean = [&](double& mean, Duration time) {
    mean += utilization_sample_weight * (std::min(to_seconds(time) / elapsed_s, 1.0) - mean);
  };
  const Duration wait_time = times.waiting - previous.waiting;
  update_mean(load.cpu_wait_ratio, wait_time);
  update_mean(load.running_ratio, times.running - previous.running);
  // The scheduler's times omit what a hypervisor or a cgroup's quota withholds.
  update_mean(load.utilization,
              std::max(times.running - previous.running + wait_time, sample.busy_time));

  const Duration input_delay = sample.total_delay / std::max<int64_t>(sample.input_count, 1);
  // The second term is the mean length of the iteration that runs at a random time.
  load.queue_delay = std::max(
      {input_delay, sample.backlog_age, from_seconds(sample.squared_iteration_sum_s2 / elapsed_s)});
  load.max_queue_delay = std::max(sample.max_delay, load.queue_delay);
  load.drop_ratio =
      static_cast<double>(sample.drop_count) /
      static_cast<double>(std::max<uint64_t>(sample.input_count + sample.drop_count, 1));
  smoothed_delay_ +=
      (std::min(input_delay, max_delay_sample) - smoothed_delay_) / delay_sample_divisor;
  lagging_sample_count_ = load.queue_delay > overload::lag_delay ? lagging_sample_count_ + 1 : 0;

  const bool is_busy = load.utilization > overload::saturated_utilization;
  saturation_start_ = is_busy ? std::min(saturation_start_, now) : never;
  load.is_saturated = load.is_saturated
                          ? load.utilization > overload::recovered_utilization
                          : is_busy && (has_standing_queue() ||
                                        now - saturation_start_ >= overload::saturation_duration);

  const std::lock_guard lock(load_mutex_);
  load_ = load;
}

LoopLoad LoopMonitor::get_load() const {
  const std::lock_guard lock(load_mutex_);
  return load_;
}

bool LoopMonitor::has_standing_queue() const {
  return lagging_sample_count_ >= standing_queue_sample_count;
}

void LoopMonitor::record_activity(TimePoint now) {
  if (last_activity_time_ <= now - min_pause_duration) {
    if (last_activity_time_ >= pause_end_time_ + pause_recovery_duration) {
      first_pause_start_time_ = last_activity_time_;
    }
    pause_start_time_ = last_activity_time_;
    pause_end_time_ = now;
  }
  last_activity_time_ = now;
}

TimePoint LoopMonitor::find_pause_start(TimePoint drained_time, TimePoint now) const {
  return drained_time < pause_end_time_ && now - pause_end_time_ < pause_recovery_duration
             ? std::clamp(drained_time, first_pause_start_time_, pause_start_time_)
             : never;
}

}  // namespace zephyr
