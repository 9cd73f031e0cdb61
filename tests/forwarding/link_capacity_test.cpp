// A channel and its site's estimate of the link's capacity.

#include "known_issue.h"
#include "link/channel_fixture.h"
#include "routing/capacity_estimator.h"

namespace zephyr {
namespace {

/// The sender is the only channel of its link, and paces at the site's estimate.
class SoleChannelTest : public ChannelTest {
 protected:
  static constexpr double configured_bps = 200e6;
  static constexpr Duration update_interval = 10ms;

  void run_site(double rate_mbps, Duration duration, bool is_shedding = false) {
    for (Duration elapsed{}; elapsed < duration; elapsed += update_interval) {
      rate_mbps > 0 ? run_traffic(rate_mbps, update_interval) : link->run_for(update_interval);
      const ChannelMeasurements measurements = get_sender().get_measurements();
      estimator.add_sample({.is_up = true,
                            .delay = measurements.delay,
                            .min_round_trip = 2 * measurements.base_delay,
                            .sent_bps = measurements.delivery.sent_bps,
                            .delivered_bps = measurements.delivery.delivered_bps,
                            .is_queued = measurements.delivery.is_queued},
                           configured_bps, update_interval, link->get_time());
      get_sender().set_capacity(find_estimate_bps().value_or(configured_bps), find_estimate_bps(),
                                is_shedding);
    }
  }

  [[nodiscard]] std::optional<double> find_estimate_bps() const {
    return estimator.find_capacity_bps();
  }

  RouterConfig router_config;
  CapacityEstimator estimator{router_config};
};

TEST_F(SoleChannelTest, DetectsSilentCapacityDropAndRaisesTheEstimateAgain) {
  start_link({.delay_ms = 40, .jitter_ms = 2, .loss_percent = 0.3, .capacity_mbps = 200});
  run_site(100, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 60; });
  run_site(100, 600ms);
  EXPECT_TRUE(find_estimate_bps());
  for (int second = 0; second < 10; ++second) {
    EXPECT_NEAR(get_sender().get_measurements().capacity_bps, 60e6, 8e6);
    run_site(100, 1s);
  }
  run_site(0, 30s);
  EXPECT_NEAR(find_estimate_bps().value_or(0), 60e6, 8e6);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 200; });
  run_site(0, 30s);
  EXPECT_FALSE(find_estimate_bps());
}

TEST_F(SoleChannelTest, LiftsTheCapacityLimitOnceTheLinkDeliversMore) {
  start_link({.delay_ms = 40, .capacity_mbps = 200});
  run_site(40, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 20; });
  run_site(40, 600ms);
  EXPECT_TRUE(find_estimate_bps());
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 200; });
  run_site(40, 10s);
  EXPECT_FALSE(find_estimate_bps());
}

TEST_F(SoleChannelTest, KnownIssueEndsTheCapacityLimitOfAShortDropWithItsQueue) {
  start_link({.delay_ms = 40, .capacity_mbps = 200});
  run_site(40, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 20; });
  run_site(40, 500ms);
  EXPECT_LT(get_sender().get_measurements().capacity_bps, 20e6);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 200; });
  run_site(40, 200ms);
  expect_known_issue(
      [&] { EXPECT_EQ(get_sender().get_measurements().capacity_bps, configured_bps); });
  run_site(40, 400ms);
  EXPECT_EQ(get_sender().get_measurements().capacity_bps, configured_bps);
}

class SheddingChannelTest : public SoleChannelTest {
 protected:
  void confirm_bottleneck(double jitter_ms) {
    start_link({.delay_ms = 125, .jitter_ms = jitter_ms, .capacity_mbps = 200});
    run_site(40, 1s);
    change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 20; });
    run_site(40, 700ms);
    ASSERT_TRUE(find_estimate_bps());
    run_shed_traffic(2s);
  }

  /// Offers 90% of the estimate, as a site that sheds does. Returns when the estimate has ended.
  void run_shed_traffic(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      const std::optional<double> estimate_bps = find_estimate_bps();
      if (!estimate_bps) {
        return;
      }
      run_site(0.9 * *estimate_bps / 1.1e6, 50ms, /*is_shedding=*/true);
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
  EXPECT_FALSE(find_estimate_bps());
}

TEST_F(SheddingChannelTest, DisprovesTheEstimateAlthoughJitterHidesTheRateOfPacketTrains) {
  confirm_bottleneck(13);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 200; });
  run_shed_traffic(12s);
  EXPECT_FALSE(find_estimate_bps());
}

TEST_F(SheddingChannelTest, DisprovesTheEstimateOfAnIdleLinkAlthoughJitterHidesPacketTrains) {
  confirm_bottleneck(13);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 200; });
  run_site(0, 65s);
  EXPECT_FALSE(find_estimate_bps());
}

TEST_F(SheddingChannelTest, PaddingWithoutAFastTrainOverflowsNoQueue) {
  start_link({.delay_ms = 140, .capacity_mbps = 200});
  run_site(15, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 12; });
  run_site(15, 3s);
  ASSERT_TRUE(find_estimate_bps());
  run_site(0.4, 2s, /*is_shedding=*/true);
  const LinkCounters& counters = link->ends[0].outgoing_model.get_counters();
  const uint64_t initial_drop_count = counters.queue_drop_count;
  Duration max_queue_delay{};
  for (Duration elapsed{}; elapsed < 30s; elapsed += 50ms) {
    run_site(0.4, 50ms, /*is_shedding=*/true);
    max_queue_delay = std::max(max_queue_delay, get_sender().get_measurements().queue_peak.delay);
  }
  EXPECT_GT(to_milliseconds(max_queue_delay), 20);
  EXPECT_EQ(counters.queue_drop_count, initial_drop_count);
}

class LightlyLoadedChannelTest : public SheddingChannelTest {
 protected:
  /// Offers 30% of the reduced capacity, and sheds nothing.
  void run_light_traffic(Duration duration) { run_site(6, duration); }

  void set_link_capacity(double capacity_mbps) {
    change_conditions(
        [&](LinkConditions& conditions) { conditions.capacity_mbps = capacity_mbps; });
  }
};

TEST_F(LightlyLoadedChannelTest, OverflowsNoQueueUntilTheRecoveryDisprovesTheEstimate) {
  confirm_bottleneck(0);
  const LinkCounters& counters = link->ends[0].outgoing_model.get_counters();
  const uint64_t initial_drop_count = counters.queue_drop_count;
  run_light_traffic(42s);
  EXPECT_EQ(counters.queue_drop_count, initial_drop_count);
  ASSERT_TRUE(find_estimate_bps());
  set_link_capacity(1000);
  run_light_traffic(3s);
  EXPECT_FALSE(find_estimate_bps());
}

TEST_F(LightlyLoadedChannelTest, KnownIssueNoticesTheRecoverySoonAlthoughJitterHidesPacketTrains) {
  confirm_bottleneck(25);
  set_link_capacity(200);
  run_light_traffic(18s);
  expect_known_issue([&] { EXPECT_FALSE(find_estimate_bps()); });
  run_light_traffic(55s);
  EXPECT_FALSE(find_estimate_bps());
}

TEST_F(LightlyLoadedChannelTest, SendsOnlyTrainsOnASlowLinkWithJitter) {
  confirm_bottleneck(25);
  double max_sent_bps = 0;
  for (int step = 0; step < 150; ++step) {
    run_light_traffic(200ms);
    // The shed traffic of the first second is still in the mean.
    max_sent_bps =
        std::max(max_sent_bps, step < 5 ? 0 : get_sender().get_measurements().delivery.sent_bps);
  }
  EXPECT_LT(max_sent_bps, 18e6);
}

TEST_F(LightlyLoadedChannelTest, StopsProbingAfterThePaddingOfAFastTrainMeetsAQueue) {
  confirm_bottleneck(0);
  set_link_capacity(200);
  // Trains are further apart than two steps, so only continuous padding occurs in three in a row.
  for (int step = 0, padded_step_count = 0; padded_step_count < 3; ++step) {
    ASSERT_LT(step, 40);
    const uint64_t padding_bytes = get_sender().get_counters().padding_bytes;
    run_light_traffic(50ms);
    padded_step_count =
        get_sender().get_counters().padding_bytes > padding_bytes ? padded_step_count + 1 : 0;
  }
  set_link_capacity(20);
  run_light_traffic(3s);
  const uint64_t initial_padding_bytes = get_sender().get_counters().padding_bytes;
  run_light_traffic(15s);
  EXPECT_EQ(get_sender().get_counters().padding_bytes, initial_padding_bytes);
}

TEST_F(SoleChannelTest, PacesBelowAHalvedCapacityOneRoundTripAfterTheQueueOverflows) {
  start_link({.delay_ms = 40, .capacity_mbps = 200});
  run_site(40, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.capacity_mbps = 20; });
  run_site(40, 250ms);
  EXPECT_NEAR(get_sender().get_measurements().capacity_bps, 18e6, 1.5e6);
}

TEST_F(SoleChannelTest, RevertsAReductionForALossBurstDuringADelayStep) {
  start_link({.delay_ms = 40, .capacity_mbps = 200});
  run_site(50, 1s);
  change_conditions([](LinkConditions& conditions) { conditions.delay_ms = 80; });
  run_site(50, 500ms);
  change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 100; });
  run_site(50, 20ms);
  change_conditions([](LinkConditions& conditions) { conditions.loss_percent = 0; });
  run_site(50, 700ms);
  ASSERT_GT(estimator.get_reduction_count(), 0);
  EXPECT_FALSE(find_estimate_bps());
  expect_exactly_once_delivery();
}

TEST_F(SoleChannelTest, DoesNotMistakeADelayRampForCapacityDrop) {
  start_link({.delay_ms = 20, .capacity_mbps = 200});
  run_site(20, 1s);
  for (int step = 0; step < 50; ++step) {
    change_conditions([](LinkConditions& conditions) { conditions.delay_ms += 2; });
    run_site(20, 10ms);
  }
  run_site(20, 500ms);
  EXPECT_FALSE(find_estimate_bps());
}

TEST_F(SoleChannelTest, DoesNotMistakeLossWithDelayStepForCapacityDrop) {
  start_link({.delay_ms = 20, .capacity_mbps = 200});
  run_site(50, 1s);
  change_conditions([](LinkConditions& conditions) {
    conditions.delay_ms = 60;
    conditions.loss_percent = 20;
  });
  run_site(50, 2s);
  EXPECT_FALSE(find_estimate_bps());
}

}  // namespace
}  // namespace zephyr
