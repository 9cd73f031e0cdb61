#include "edge/overload_detector.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

/// Offers `offered_count` viewers per sample for 30 s to a worker that can serve `capacity`. A
/// viewer starts to cost 2 s after it joins. Returns how many were admitted.
size_t count_admitted_viewers(size_t capacity, size_t offered_count) {
  OverloadDetector detector;
  std::vector<size_t> counts(2s / OverloadDetector::sample_interval);
  for (int index = 0; index < 30s / OverloadDetector::sample_interval; ++index) {
    size_t count = counts.back();
    while (count < counts.back() + offered_count && !detector.is_overloaded(count)) {
      ++count;
    }
    counts.push_back(count);
    const double load = static_cast<double>(counts[index]) / static_cast<double>(capacity);
    detector.record_sample(std::min(load, 1.0), false, count);
  }
  return counts.back();
}

TEST(OverloadDetectorTest, FillsWorkerWithFlashCrowdButNotBeyondCapacity) {
  for (const size_t capacity : {6'000, 12'000, 100'000}) {
    const size_t count = count_admitted_viewers(capacity, 50'000);
    EXPECT_GE(count, capacity * 85 / 100);
    EXPECT_LE(count, capacity);
  }
}

TEST(OverloadDetectorTest, StopsBelowInitialLimitIfViewersAreCostly) {
  const size_t count = count_admitted_viewers(1000, 2);
  EXPECT_GE(count, 900);
  EXPECT_LE(count, 1050);
}

TEST(OverloadDetectorTest, WaitsForCoalescingAndRecoversWithHysteresis) {
  OverloadDetector detector;
  const auto is_overloaded_at = [&](double utilization, bool can_reduce_cost) {
    for (int sample = 0; sample < 100; ++sample) {
      detector.record_sample(utilization, can_reduce_cost, 100);
    }
    return detector.is_overloaded(100);
  };
  EXPECT_FALSE(is_overloaded_at(1, true));
  EXPECT_TRUE(is_overloaded_at(1, false));
  EXPECT_TRUE(is_overloaded_at(0.85, false));
  EXPECT_FALSE(is_overloaded_at(0.75, false));
}

}  // namespace
}  // namespace zephyr
