// A channel's estimates of loss and delay.

#include "link/channel_fixture.h"

namespace zephyr {
namespace {

TEST_F(ChannelTest, MeasuresLossAndBurstLengthPerDirection) {
  start_link({.delay_ms = 30});
  change_conditions([](LinkConditions& conditions) {
    conditions.loss_percent = 8;
    conditions.loss_burst_packets = 4;
  });
  run_traffic(200, 2s);
  const ChannelMeasurements measurements = get_sender().get_measurements();
  EXPECT_NEAR(measurements.loss_ratio, 0.08, 0.025);
  EXPECT_NEAR(measurements.burst_length, 4, 1);
  EXPECT_NEAR(measurements.offered_bps, 210e6, 5e6);
  EXPECT_NEAR(to_milliseconds(measurements.round_trip_time), 60, 2);
  EXPECT_FALSE(measurements.delivery.is_queued);
  EXPECT_EQ(get_receiver().get_measurements().loss_ratio, 0);
}

TEST_F(ChannelTest, FollowsLossChangesOnIdleLink) {
  start_link({.delay_ms = 80});
  change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 30; });
  link->run_for(10s);
  EXPECT_NEAR(get_sender().get_measurements().loss_ratio, 0.3, 0.1);
  change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 0; });
  link->run_for(5s);
  EXPECT_LT(get_sender().get_measurements().loss_ratio, 0.02);
  EXPECT_EQ(get_sender().get_counters().failures, 0);
}

TEST_F(ChannelTest, FollowsAFastGrowingDelayAndItsEnd) {
  start_link({.delay_ms = 10});
  for (int step = 1; step <= 80; ++step) {
    change_conditions([&](LinkConditions& conditions) { conditions.delay_ms = 10 + 10 * step; });
    link->run_for(10ms);
  }
  // The newest datagram that has arrived took 400 ms.
  EXPECT_GT(get_sender().get_measurements().delay, 200ms);
  change_conditions([](LinkConditions& conditions) { conditions.delay_ms = 10; });
  link->run_for(5s);
  EXPECT_LT(get_sender().get_measurements().delay, 20ms);
}

TEST_F(ChannelTest, DoesNotMistakeReorderingForLoss) {
  start_link({.delay_ms = 30, .jitter_ms = 8, .reorder_percent = 20});
  run_traffic(50, 3s);
  const ChannelCounters& counters = get_sender().get_counters();
  EXPECT_LT(counters.retransmitted_bytes, counters.sent_bytes / 100);
  EXPECT_LT(get_sender().get_measurements().loss_ratio, 0.001);
}

TEST_F(ChannelTest, NoticesSuddenLossWithinOneRoundTripAndFewBursts) {
  start_link({.delay_ms = 40, .loss_percent = 0.2});
  run_traffic(40, 5s);
  change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 30; });
  run_traffic(40, 130ms);
  EXPECT_GT(get_sender().get_measurements().loss_ratio, 0.1);
}

TEST_F(ChannelTest, CountsRecurringShortOutagesAsLoss) {
  start_link({.delay_ms = 110, .capacity_mbps = 200});
  const auto run_outages = [&](int count) {
    for (int index = 0; index < count; ++index) {
      change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 100; });
      run_traffic(15, 80ms);
      change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 0; });
      run_traffic(15, 160ms);
    }
  };
  run_outages(1);
  run_traffic(15, 1s);
  EXPECT_EQ(get_sender().get_measurements().loss_ratio, 0);
  run_outages(25);
  EXPECT_NEAR(get_sender().get_measurements().loss_ratio, 0.33, 0.05);
  run_traffic(15, 6s);
  EXPECT_LT(get_sender().get_measurements().loss_ratio, 0.01);
}

TEST_F(ChannelTest, IsDownWhileTheRoundTripIsTooLongToMeasure) {
  start_link({.delay_ms = 20, .capacity_mbps = 200});
  change_conditions([](LinkConditions& conditions) { conditions.delay_ms = 3200; });
  run_traffic(1, 1s);
  for (int index = 0; index < 100; ++index) {
    run_traffic(1, 100ms);
    ASSERT_EQ(get_sender().get_state(), ChannelState::down) << index;
  }
  change_conditions([](LinkConditions& conditions) { conditions.delay_ms = 20; });
  run_traffic(1, 4s);
  EXPECT_EQ(get_sender().get_state(), ChannelState::up);
}

}  // namespace
}  // namespace zephyr
