#pragma once

#include <cstdint>
#include <mutex>

#include "base/loop_load.h"
#include "base/scheduler_clock.h"

namespace zephyr {

/// Measures how well one thread's event loop keeps up. It is the only such measurement;
/// base/overload_thresholds.h lists the reactions. Sans-I/O. Other threads call only `get_load`.
class LoopMonitor {
 public:
  static constexpr Duration sample_interval = 50ms;

  explicit LoopMonitor(TimePoint now) : sample_time_(now) {}

  /// The thread starts to handle input that has been ready since `ready_time`.
  void record_input(TimePoint ready_time, TimePoint now) {
    sample_.total_delay += now - ready_time;
    sample_.max_delay = std::max(sample_.max_delay, now - ready_time);
    ++sample_.input_count;
  }
  /// The thread leaves work that has been due for `age`.
  void record_backlog(Duration age) { sample_.backlog_age = std::max(sample_.backlog_age, age); }
  void record_drops(uint64_t input_count) { sample_.drop_count += input_count; }
  /// Input without a timestamp waits for about one iteration.
  void record_iteration(TimePoint start_time, TimePoint now);

  [[nodiscard]] bool is_sample_due(TimePoint now) const {
    return now >= sample_time_ + sample_interval;
  }
  void take_sample(const SchedulerTimes& times, TimePoint now);
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }
  [[nodiscard]] LoopLoad get_load() const;

  /// The queueing delay of about the last 300 ms, which one pause hardly raises.
  [[nodiscard]] Duration get_smoothed_delay() const { return smoothed_delay_; }
  /// Input has waited in several successive samples, so the cause is not a pause.
  [[nodiscard]] bool has_standing_queue() const;

  /// A thread that uses `find_pause_start` calls it in every `sample_interval`, also while idle.
  void record_activity(TimePoint now);
  /// The start of a recent pause after `drained_time`, when a socket was last empty, or `never`.
  /// For pauses in close succession it is that of the first, or `drained_time` if that is later.
  [[nodiscard]] TimePoint find_pause_start(TimePoint drained_time, TimePoint now) const;

 private:
  struct Sample {
    Duration total_delay{};
    Duration max_delay{};
    int64_t input_count = 0;
    uint64_t drop_count = 0;
    Duration backlog_age{};
    Duration busy_time{};
    double squared_iteration_sum_s2 = 0;
  };

  Sample sample_;
  TimePoint sample_time_;
  SchedulerTimes scheduler_times_;
  Duration smoothed_delay_{};
  int lagging_sample_count_ = 0;
  /// The utilization has exceeded `overload::saturated_utilization` since this time.
  TimePoint saturation_start_ = never;

  TimePoint last_activity_time_ = never;
  /// Of the first pause whose input may still be unread at `pause_start_time_`.
  TimePoint first_pause_start_time_ = TimePoint::min();
  TimePoint pause_start_time_ = TimePoint::min();
  TimePoint pause_end_time_ = TimePoint::min();

  mutable std::mutex load_mutex_;
  LoopLoad load_;
};

}  // namespace zephyr
