#include "link/loss_estimator.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

class LossEstimatorTest : public testing::Test {
 protected:
  static constexpr Duration busy_interval = 50us;
  static constexpr Duration idle_interval = 10ms;
  static constexpr Duration burst_period = 400ms;

  /// Sends a datagram every `interval`, and loses the first `burst_duration` of each period.
  void send_datagrams(Duration duration, Duration interval, Duration burst_duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += interval) {
      estimator.record_datagram(now.time_since_epoch() % burst_period >= burst_duration, now);
    }
  }

  [[nodiscard]] double get_loss_ratio() const {
    return estimator.get_routing_estimate().loss_ratio;
  }

  LossEstimator estimator;
  TimePoint now{1h};
};

TEST_F(LossEstimatorTest, RiseInTrafficIsNoChangeInLoss) {
  send_datagrams(20s + 350ms, idle_interval, 20ms);
  send_datagrams(50ms, busy_interval, 20ms);
  EXPECT_NEAR(get_loss_ratio(), 0.05, 0.005);
  send_datagrams(50ms, busy_interval, 20ms);
  EXPECT_NEAR(get_loss_ratio(), 0.05, 0.005);
}

TEST_F(LossEstimatorTest, FallInTrafficKeepsHistory) {
  send_datagrams(20s, busy_interval, 20ms);
  send_datagrams(10 * burst_period, idle_interval, 50ms);
  EXPECT_LT(get_loss_ratio(), 0.09);
}

TEST_F(LossEstimatorTest, FollowsLowerLossOnLinkThatBecameIdle) {
  send_datagrams(20s, busy_interval, 40ms);
  EXPECT_NEAR(get_loss_ratio(), 0.1, 0.005);
  send_datagrams(20s, idle_interval, 10ms);
  EXPECT_LT(get_loss_ratio(), 0.04);
}

TEST_F(LossEstimatorTest, DiscountsFirstLongBursts) {
  send_datagrams(3 * burst_period, busy_interval, 50ms);
  EXPECT_LT(get_loss_ratio(), 0.05);
  send_datagrams(30 * burst_period, busy_interval, 50ms);
  EXPECT_NEAR(get_loss_ratio(), 0.125, 0.005);
}

TEST_F(LossEstimatorTest, RecognizesSecondLongBurstAfterIdleTime) {
  send_datagrams(20s, idle_interval, 20ms);
  send_datagrams(burst_period, busy_interval, 20ms);
  EXPECT_FALSE(estimator.has_long_bursts());
  send_datagrams(burst_period, busy_interval, 20ms);
  EXPECT_TRUE(estimator.has_long_bursts());
}

}  // namespace
}  // namespace zephyr
