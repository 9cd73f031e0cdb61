#include "last_mile/loss_monitor.h"

#include <gtest/gtest.h>

namespace zephyr::last_mile {
namespace {

class LossMonitorTest : public testing::Test {
 protected:
  /// Adds one second with 100 packets.
  bool add_interval(int64_t lost_packet_count, uint64_t dropped_message_count) {
    counters_.packet_count += 100;
    counters_.lost_packet_count += lost_packet_count;
    counters_.dropped_message_count += dropped_message_count;
    return monitor_.update_counters(counters_, now_ += 1s);
  }

  LossMonitor monitor_;
  LossCounters counters_;
  TimePoint now_{1h};
};

TEST_F(LossMonitorTest, IgnoresRepairedLossLightLossAndSingleOutages) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_FALSE(add_interval(90, 50));
    EXPECT_FALSE(add_interval(40, 0));
    EXPECT_FALSE(add_interval(90, 50));
    EXPECT_FALSE(add_interval(10, 50));
  }
}

TEST_F(LossMonitorTest, BacksOffOnlyAfterTunnelsThatEndEarly) {
  EXPECT_FALSE(add_interval(50, 5));
  EXPECT_TRUE(add_interval(50, 5));
  for (const auto& [tunnel_duration, expected_backoff] :
       {std::pair{1s, 2s}, {1s, 8s}, {1s, 32s}, {60s, 2s}}) {
    const TimePoint end_time = now_;
    monitor_.record_tunnel_end(end_time - tunnel_duration, end_time);
    while (!add_interval(50, 5)) {
      ASSERT_LT(now_ - end_time, expected_backoff);
    }
    EXPECT_EQ(now_ - end_time, expected_backoff);
  }
}

}  // namespace
}  // namespace zephyr::last_mile
