#include "edge/viewer_limit.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

/// Offers `offered_count` viewers per sample for 30 s to a worker that can serve `capacity`. A
/// viewer starts to cost 2 s after it joins. Returns how many were admitted.
size_t count_admitted_viewers(size_t capacity, size_t offered_count) {
  ViewerLimit limit;
  LoopMonitor monitor(TimePoint{});
  SchedulerTimes times;
  std::vector<size_t> counts(2s / LoopMonitor::sample_interval);
  for (int index = 0; index < 30s / LoopMonitor::sample_interval; ++index) {
    size_t count = counts.back();
    while (count < counts.back() + offered_count && !limit.is_reached(count) &&
           !monitor.get_load().is_saturated) {
      ++count;
    }
    counts.push_back(count);
    const double load = static_cast<double>(counts[index]) / static_cast<double>(capacity);
    times.running += from_seconds(load * to_seconds(LoopMonitor::sample_interval));
    monitor.take_sample(times, monitor.get_sample_time() + LoopMonitor::sample_interval);
    limit.record_sample(monitor.get_load().utilization, count);
  }
  return counts.back();
}

TEST(ViewerLimitTest, FillsWorkerWithFlashCrowdButNotBeyondCapacity) {
  for (const size_t capacity : {6'000, 12'000, 100'000}) {
    const size_t count = count_admitted_viewers(capacity, 50'000);
    EXPECT_GE(count, capacity * 85 / 100);
    EXPECT_LE(count, capacity);
  }
}

TEST(ViewerLimitTest, StopsBelowInitialLimitIfViewersAreCostly) {
  const size_t count = count_admitted_viewers(1000, 2);
  EXPECT_GE(count, 900);
  EXPECT_LE(count, 1050);
}

}  // namespace
}  // namespace zephyr
