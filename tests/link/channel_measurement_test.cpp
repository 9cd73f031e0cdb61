// A channel's estimates of loss and capacity.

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
  EXPECT_FALSE(measurements.bottleneck_bps);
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

/// The sender is the only channel of its link, so its site confirms each bottleneck.
class SoleChannelTest : public ChannelTest {
 protected:
  void run_confirmed_traffic(double rate_mbps, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      rate_mbps > 0 ? run_traffic(rate_mbps, 50ms) : link->run_for(50ms);
      const double estimate_bps = get_sender().get_measurements().bottleneck_bps.value_or(200e6);
      get_sender().set_capacity(std::min(estimate_bps, 200e6),
                                estimate_bps < 200e6 ? std::optional(estimate_bps) : std::nullopt);
    }
  }
};

TEST_F(SoleChannelTest, DetectsSilentCapacityDropAndRaisesTheEstimateAgain) {
  start_link({.delay_ms = 40, .jitter_ms = 2, .loss_percent = 0.3, .capacity_mbps = 200});
  run_traffic(100, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 60; });
  run_confirmed_traffic(100, 600ms);
  EXPECT_TRUE(get_sender().get_measurements().bottleneck_bps);
  for (int second = 0; second < 10; ++second) {
    EXPECT_NEAR(get_sender().get_measurements().capacity_bps, 60e6, 8e6);
    run_confirmed_traffic(100, 1s);
  }
  run_confirmed_traffic(0, 30s);
  EXPECT_FALSE(get_sender().get_measurements().bottleneck_bps);
}

TEST_F(SoleChannelTest, LiftsTheCapacityLimitOnceTheLinkDeliversMore) {
  start_link({.delay_ms = 40, .capacity_mbps = 200});
  run_traffic(40, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 20; });
  run_confirmed_traffic(40, 600ms);
  EXPECT_TRUE(get_sender().get_measurements().bottleneck_bps);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 200; });
  run_confirmed_traffic(40, 10s);
  EXPECT_FALSE(get_sender().get_measurements().bottleneck_bps);
}

class SheddingChannelTest : public ChannelTest {
 protected:
  void confirm_bottleneck(double jitter_ms) {
    start_link({.delay_ms = 125, .jitter_ms = jitter_ms, .capacity_mbps = 200});
    run_traffic(40, 1s);
    change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 20; });
    run_traffic(40, 700ms);
    ASSERT_TRUE(get_sender().get_measurements().bottleneck_bps);
    run_shed_traffic(2s);
  }

  /// Offers 90% of the estimate, as a site that sheds does. Returns when the estimate has ended.
  void run_shed_traffic(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      const std::optional<double> estimate_bps = get_sender().get_measurements().bottleneck_bps;
      if (!estimate_bps) {
        return;
      }
      get_sender().set_capacity(*estimate_bps, estimate_bps, true);
      run_traffic(0.9 * *estimate_bps / 1.1e6, 50ms);
    }
  }
};

TEST_F(SheddingChannelTest, OverflowsNoQueueOfALinkThatStaysSlow) {
  confirm_bottleneck(2);
  const LinkCounters& counters = link->ends[0].outgoing_model.get_counters();
  const uint64_t initial_drop_count = counters.queue_drop_count;
  run_shed_traffic(4s);
  EXPECT_GT(get_sender().get_counters().padding_bytes, 0);
  EXPECT_EQ(counters.queue_drop_count, initial_drop_count);
}

TEST_F(SheddingChannelTest, DisprovesTheEstimateSoonAfterTheCapacityReturns) {
  confirm_bottleneck(2);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 200; });
  run_shed_traffic(2s);
  EXPECT_FALSE(get_sender().get_measurements().bottleneck_bps);
}

TEST_F(SheddingChannelTest, DisprovesTheEstimateAlthoughJitterHidesTheRateOfPacketTrains) {
  confirm_bottleneck(13);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 200; });
  run_shed_traffic(12s);
  EXPECT_FALSE(get_sender().get_measurements().bottleneck_bps);
}

class LightlyLoadedChannelTest : public SheddingChannelTest {
 protected:
  /// Offers 30% of the reduced capacity, and sheds nothing.
  void run_light_traffic(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      const std::optional<double> estimate_bps = get_sender().get_measurements().bottleneck_bps;
      get_sender().set_capacity(estimate_bps.value_or(200e6), estimate_bps);
      run_traffic(6, 50ms);
    }
  }

  void set_link_capacity(double capacity_mbps) {
    change_conditions(
        [&](LinkConditions& conditions) { conditions.capacity_mbps = capacity_mbps; });
  }
};

TEST_F(LightlyLoadedChannelTest, OverflowsNoQueueUntilTheRecoveryDisprovesTheEstimate) {
  confirm_bottleneck(0);
  const LinkCounters& counters = link->ends[0].outgoing_model.get_counters();
  const uint64_t initial_drop_count = counters.queue_drop_count;
  // The estimate grows until 10 ms at its rate exceed the link's queue.
  run_light_traffic(42s);
  EXPECT_EQ(counters.queue_drop_count, initial_drop_count);
  ASSERT_TRUE(get_sender().get_measurements().bottleneck_bps);
  set_link_capacity(1000);
  run_light_traffic(3s);
  EXPECT_FALSE(get_sender().get_measurements().bottleneck_bps);
}

TEST_F(LightlyLoadedChannelTest, StopsProbingAfterThePaddingOfAFastTrainMeetsAQueue) {
  confirm_bottleneck(0);
  set_link_capacity(200);
  for (int step = 0; get_sender().get_measurements().padding_bps == 0; ++step) {
    ASSERT_LT(step, 40);
    run_light_traffic(50ms);
  }
  set_link_capacity(20);
  run_light_traffic(3s);
  const uint64_t initial_padding_bytes = get_sender().get_counters().padding_bytes;
  run_light_traffic(15s);
  EXPECT_EQ(get_sender().get_counters().padding_bytes, initial_padding_bytes);
}

TEST_F(ChannelTest, EndsAnUnconfirmedCapacityLimitWithItsQueue) {
  start_link({.delay_ms = 40, .capacity_mbps = 200});
  run_traffic(40, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 20; });
  run_traffic(40, 500ms);
  EXPECT_LT(get_sender().get_measurements().capacity_bps, 20e6);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 200; });
  run_traffic(40, 200ms);
  EXPECT_EQ(get_sender().get_measurements().capacity_bps, 200e6);
}

TEST_F(ChannelTest, PacesAtItsShareOfAConfirmedBottleneck) {
  start_link({.delay_ms = 40, .capacity_mbps = 200});
  run_traffic(40, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 20; });
  run_traffic(40, 500ms);
  get_sender().set_capacity(22e6, 22e6);
  link->run_for(1s);
  EXPECT_THAT(get_sender().get_measurements().bottleneck_bps, testing::Optional(testing::Lt(20e6)));
  EXPECT_EQ(get_sender().get_measurements().capacity_bps, 22e6);
}

TEST_F(ChannelTest, DoesNotMistakeADelayRampForCapacityDrop) {
  start_link({.delay_ms = 20, .capacity_mbps = 200});
  run_traffic(20, 1s);
  for (int step = 0; step < 50; ++step) {
    change_conditions([](LinkConditions& conditions) { conditions.delay_ms += 2; });
    run_traffic(20, 10ms);
  }
  run_traffic(20, 500ms);
  EXPECT_FALSE(get_sender().get_measurements().bottleneck_bps);
}

TEST_F(SoleChannelTest, DoesNotMistakeLossWithDelayStepForCapacityDrop) {
  start_link({.delay_ms = 20, .capacity_mbps = 200});
  run_traffic(50, 1s);
  change_conditions([](LinkConditions& conditions) {
    conditions.delay_ms = 60;
    conditions.loss_percent = 20;
  });
  run_confirmed_traffic(50, 2s);
  EXPECT_FALSE(get_sender().get_measurements().bottleneck_bps);
}

}  // namespace
}  // namespace zephyr
