#include "link/burst_duration_estimator.h"

#include <gtest/gtest.h>

#include <random>

#include "link/loss_estimator.h"

namespace zephyr {
namespace {

class BurstDurationEstimatorTest : public testing::Test {
 protected:
  /// Sends a datagram every `interval` on a link with exponential bursts and pauses between them.
  void send_datagrams(Duration duration, Duration interval, double loss_ratio, Duration burst) {
    for (const TimePoint end = now + duration; now < end; now += interval) {
      while (now >= change_time) {
        is_in_burst = !is_in_burst;
        const double mean_s = to_seconds(burst) * (is_in_burst ? 1 : 1 / loss_ratio - 1);
        change_time += from_seconds(std::exponential_distribution(1 / mean_s)(random));
      }
      estimator.record_datagram(!is_in_burst, now);
    }
  }

  void send_without_loss(Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 200us) {
      estimator.record_datagram(true, now);
    }
    change_time = now;
  }

  LossEstimator estimator;
  std::mt19937_64 random{1};
  TimePoint now;
  TimePoint change_time;
  bool is_in_burst = true;
};

TEST_F(BurstDurationEstimatorTest, IncludesBurstsThatAreOutagesToTheLossRatio) {
  send_datagrams(200s, 200us, 0.05, 40ms);
  const LossModel loss = estimator.get_estimate();
  EXPECT_NEAR(to_milliseconds(loss.burst_duration), 40, 8);
  EXPECT_NEAR(loss.likely_bursts.loss_ratio, 0.05, 0.015);
}

TEST_F(BurstDurationEstimatorTest, FollowsTheStartAndTheEndOfTheBursts) {
  send_without_loss(100s);
  send_datagrams(8s, 200us, 0.05, 20ms);
  EXPECT_GT(estimator.get_estimate().likely_bursts.loss_ratio, 0.025);
  send_without_loss(22s);
  EXPECT_EQ(estimator.get_estimate().likely_bursts.duration, 0ms);
}

TEST_F(BurstDurationEstimatorTest, TakesBurstsOfProbesForLongUntilBatchesDisproveIt) {
  send_datagrams(5s, 10ms, 0.05, 20ms);
  EXPECT_GT(estimator.get_estimate().likely_bursts.duration, 10ms);
  EXPECT_EQ(estimator.get_estimate().burst_duration, 0ms);
  for (int index = 0; index < 100; ++index) {
    estimator.record_datagram(index % 50 >= 4, now += 10us);
  }
  EXPECT_EQ(estimator.get_estimate().likely_bursts.duration, 0ms);
}

TEST(BurstDurationEstimatorLimitTest, IgnoresAFailureOfTheLink) {
  BurstDurationEstimator estimator;
  estimator.record_burst(20ms);
  const Duration duration = estimator.get_estimate().duration;
  estimator.record_burst(2s);
  EXPECT_EQ(estimator.get_estimate().duration, duration);
}

}  // namespace
}  // namespace zephyr
