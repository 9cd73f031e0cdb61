#include <gtest/gtest.h>

#include "known_issue.h"
#include "link/simulated_path.h"

namespace zephyr {
namespace {

/// The long hop of `hop_delays_ms` is the second one.
PathResult run_path(const std::vector<double>& hop_delays_ms, const LinkConditions& long_hop,
                    PathWorkload workload, Duration duration = 6s) {
  for (const double delay_ms : hop_delays_ms) {
    workload.hops.push_back(workload.hops.size() == 1 ? long_hop : LinkConditions{});
    workload.hops.back().delay_ms = delay_ms;
    workload.hops.back().jitter_ms = delay_ms / 30;
  }
  workload.duration = duration;
  return SimulatedPath(std::move(workload)).run_workload();
}

TEST(LossRecoveryTest, HybridRepairsWhatRetransmissionAloneCannot) {
  const auto run_mode = [](RecoveryMode mode) {
    return run_path({20, 125, 30}, {.loss_percent = 5},
                    {.config = {.recovery_mode = mode}, .stream_count = 60});
  };
  const PathResult hybrid = run_mode(RecoveryMode::hybrid);
  EXPECT_EQ(hybrid.decodable_ratio, 1);
  EXPECT_LT(hybrid.overhead_ratio, run_mode(RecoveryMode::duplicates).overhead_ratio);
  EXPECT_LT(hybrid.overhead_ratio, run_mode(RecoveryMode::fec).overhead_ratio);
  EXPECT_LT(run_mode(RecoveryMode::arq).decodable_ratio, 0.9);
}

TEST(LossRecoveryTest, RepairsWithoutTimeForAnyRetransmission) {
  EXPECT_EQ(run_path({20, 125, 90, 40}, {.loss_percent = 2}, {.stream_count = 20}).decodable_ratio,
            1);
}

TEST(LossRecoveryTest, RepairsRareBurstsOnSingleStreamWithoutRetransmission) {
  EXPECT_GT(run_path({20, 125, 90, 40}, {.loss_percent = 0.3, .loss_burst_packets = 2},
                     {.stream_count = 1}, 200s)
                .decodable_ratio,
            0.995);
}

TEST(LossRecoveryTest, RepairsBurstsOnSingleStream) {
  EXPECT_EQ(
      run_path({20, 125, 30}, {.loss_percent = 5, .loss_burst_packets = 4}, {.stream_count = 1})
          .decodable_ratio,
      1);
}

TEST(LossRecoveryTest, ToleratesPausesThatWouldMakeTheOnlyRetransmissionLate) {
  for (const auto& [stream_count, loss_percent] : {std::pair{5UZ, 5.0}, {40UZ, 0.5}}) {
    EXPECT_EQ(run_path({20, 125, 30}, {.loss_percent = loss_percent},
                       {.stream_count = stream_count, .pause_duration = 80ms})
                  .decodable_ratio,
              1)
        << stream_count << " streams";
  }
}

TEST(LossRecoveryTest, RepairsMostLongBurstsThatAlsoTakeTheRetransmission) {
  const auto measure_late_ratio = [](RecoveryMode mode) {
    return 1 - run_path({20, 125, 30}, {.loss_percent = 5, .loss_burst_ms = 20},
                        {.config = {.recovery_mode = mode}, .stream_count = 10}, 90s)
                   .on_time_ratio;
  };
  EXPECT_LT(measure_late_ratio(RecoveryMode::hybrid), measure_late_ratio(RecoveryMode::arq) / 3);
}

TEST(LossRecoveryTest, KnownIssueRepairsLongBurstsOnALongHopInTime) {
  const auto measure_on_time_ratio = [](Duration duration) {
    return run_path({20, 125, 30}, {.loss_percent = 10, .loss_burst_ms = 20}, {.stream_count = 60},
                    duration)
        .on_time_ratio;
  };
  // A longer run would dilute the losses of its start.
  ASSERT_GT(measure_on_time_ratio(10s), 0.9);
  const double on_time_ratio = measure_on_time_ratio(40s);
  ASSERT_GT(on_time_ratio, 0.9);
  expect_known_issue([&] { EXPECT_EQ(on_time_ratio, 1); });
}

TEST(LossRecoveryTest, MeetsTargetTimeWhereRetransmissionMeetsOnlyDeadline) {
  const auto run_with_lead = [](Duration target_lead) {
    return run_path({20, 90, 30}, {.loss_percent = 1.5, .loss_burst_packets = 3},
                    {.config = {.target_lead = target_lead}, .stream_count = 20}, 12s);
  };
  EXPECT_GT(run_with_lead(0ms).p99_latency, 320ms);
  const PathResult result = run_with_lead(ChannelConfig().target_lead);
  EXPECT_LT(result.p99_latency, 230ms);
  EXPECT_LT(result.overhead_ratio, 0.25);
  EXPECT_EQ(result.decodable_ratio, 1);
}

TEST(LossRecoveryTest, RepairsKeyframeWithoutWaitingForLaterFrames) {
  const PathResult result = run_path({20, 90, 30}, {.loss_percent = 3}, {.stream_count = 3}, 20s);
  EXPECT_LT(result.keyframe_p99_latency, 155ms);
  EXPECT_GT(result.p99_latency, 190ms);
}

TEST(LossRecoveryTest, PreferringParityAvoidsTheRetransmissionDelay) {
  const auto measure_p99 = [](bool prefers_parity) {
    return run_path({10, 60}, {.loss_percent = 2},
                    {.stream_count = 2, .prefers_parity = prefers_parity})
        .p99_latency;
  };
  EXPECT_GT(measure_p99(false), 190ms);
  EXPECT_LT(measure_p99(true), 110ms);
}

}  // namespace
}  // namespace zephyr
