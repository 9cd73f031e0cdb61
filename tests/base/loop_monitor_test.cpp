#include "base/loop_monitor.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace zephyr {
namespace {

class LoopMonitorTest : public testing::Test {
 protected:
  /// In each sample the thread runs and waits for a CPU for these shares, and reads one datagram.
  LoopLoad run_for(Duration duration, double running_ratio, double waiting_ratio,
                   Duration delay = {}) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += LoopMonitor::sample_interval;
      times.running += from_seconds(running_ratio * to_seconds(LoopMonitor::sample_interval));
      times.waiting += from_seconds(waiting_ratio * to_seconds(LoopMonitor::sample_interval));
      monitor.record_input(now - delay, now);
      monitor.take_sample(times, now);
    }
    return monitor.get_load();
  }

  TimePoint now{1h};
  SchedulerTimes times;
  LoopMonitor monitor{now};
};

TEST_F(LoopMonitorTest, CountsWaitForCpuAsUtilization) {
  const LoopLoad load = run_for(2s, 0.1, 0.6);
  EXPECT_NEAR(load.utilization, 0.7, 0.01);
  EXPECT_NEAR(load.cpu_wait_ratio, 0.6, 0.01);
}

TEST_F(LoopMonitorTest, SaturatesAfterOneSecondAndRecoversWithHysteresis) {
  EXPECT_FALSE(run_for(1s, 1, 0).is_saturated);
  EXPECT_TRUE(run_for(1s, 1, 0).is_saturated);
  EXPECT_TRUE(run_for(5s, 0.85, 0).is_saturated);
  EXPECT_FALSE(run_for(500ms, 0.75, 0).is_saturated);
}

TEST_F(LoopMonitorTest, SaturatesSoonerWithStandingQueue) {
  EXPECT_TRUE(run_for(500ms, 1, 0, 50ms).is_saturated);
}

TEST_F(LoopMonitorTest, TellsPauseFromStandingQueue) {
  EXPECT_EQ(run_for(50ms, 0, 0, 5s).queue_delay, 5s);
  EXPECT_FALSE(monitor.has_standing_queue());
  EXPECT_LE(monitor.get_smoothed_delay(), 5ms);
  run_for(100ms, 1, 0, 50ms);
  EXPECT_TRUE(monitor.has_standing_queue());
}

TEST_F(LoopMonitorTest, MeasuresDelayOfInputWithoutTimestamps) {
  monitor.record_iteration(now, now + 80ms);
  monitor.take_sample({}, now + 80ms);
  EXPECT_EQ(monitor.get_load().queue_delay, 80ms);
  monitor.record_backlog(120ms);
  monitor.take_sample({}, now + 130ms);
  EXPECT_EQ(monitor.get_load().queue_delay, 120ms);
}

TEST_F(LoopMonitorTest, DatesInputOfRecentPause) {
  monitor.record_activity(now);
  monitor.record_activity(now + 1s);
  EXPECT_EQ(monitor.find_pause_start(now, now + 1s), now);
  EXPECT_EQ(monitor.find_pause_start(now + 1s, now + 1s), never);
  EXPECT_EQ(monitor.find_pause_start(now, now + 2s), never);
}

TEST_F(LoopMonitorTest, SecondPauseMakesUnreadInputOfTheFirstNoYounger) {
  for (const Duration time : {0ms, 1500ms, 1505ms, 1655ms}) {
    monitor.record_activity(now + time);
  }
  EXPECT_EQ(monitor.find_pause_start(now - 10ms, now + 1655ms), now);
  EXPECT_EQ(monitor.find_pause_start(now + 1502ms, now + 1655ms), now + 1502ms);
  for (Duration time = 1700ms; time <= 2s; time += LoopMonitor::sample_interval) {
    monitor.record_activity(now + time);
  }
  monitor.record_activity(now + 3s);
  EXPECT_EQ(monitor.find_pause_start(now - 10ms, now + 3s), now + 2s);
}

TEST(SchedulerClockTest, MeasuresWaitBehindAnotherThread) {
  const auto run_on_cpu = [cpu = sched_getcpu()](const auto& should_continue) {
    cpu_set_t cpus{};
    CPU_SET(cpu, &cpus);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    while (should_continue()) {
    }
  };
  const std::jthread competitor(
      [&](const std::stop_token& token) { run_on_cpu([&] { return !token.stop_requested(); }); });
  SchedulerTimes times;
  std::jthread([&] {
    SchedulerClock clock;
    const auto end_time = std::chrono::steady_clock::now() + 10s;
    run_on_cpu([&] {
      times = clock.read_times();
      return times.running < 50ms && std::chrono::steady_clock::now() < end_time;
    });
  }).join();
  EXPECT_GT(times.waiting, 10ms);
}

}  // namespace
}  // namespace zephyr
