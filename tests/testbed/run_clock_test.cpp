#include "testbed/run_clock.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

constexpr TimePoint true_start(100s);

/// The query is sent at `run_time`, and the local clock is ahead by `drift`.
void add_query(RunClockEstimator& estimator, Duration run_time, Duration outbound, Duration inbound,
               Duration drift = 0s) {
  const TimePoint send_time = true_start + run_time + drift;
  estimator.add_sample(send_time, run_time + outbound, send_time + outbound + inbound);
}

TEST(RunClockEstimatorTest, UsesShortestRoundTrip) {
  RunClockEstimator estimator;
  EXPECT_EQ(estimator.find_start_time(), std::nullopt);
  add_query(estimator, 0s, 40ms, 2ms);
  add_query(estimator, 1s, 2ms, 2ms);
  EXPECT_EQ(estimator.find_start_time(), true_start);
  EXPECT_EQ(estimator.compute_error_bound(true_start), 2ms);
}

TEST(RunClockEstimatorTest, BoundCoversAsymmetricPath) {
  RunClockEstimator estimator;
  add_query(estimator, 0s, 10ms, 0ms);
  const TimePoint estimate = *estimator.find_start_time();
  EXPECT_EQ(true_start - estimate, 5ms);
  EXPECT_EQ(estimator.compute_error_bound(estimate), 5ms);
}

TEST(RunClockEstimatorTest, BoundCoversDrift) {
  RunClockEstimator estimator;
  add_query(estimator, 0s, 1ms, 1ms);
  add_query(estimator, 60s, 1ms, 1ms, 3ms);
  EXPECT_EQ(estimator.compute_error_bound(true_start), 4ms);
}

}  // namespace
}  // namespace zephyr
