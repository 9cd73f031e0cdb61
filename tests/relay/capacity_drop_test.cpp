// A site's only link loses capacity without notice, in the simulator.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "known_issue.h"
#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

struct LinkShape {
  int node_count = 0;
  int delay_ms = 0;
};

/// 40 streams of 500 kbit/s cross the link from `src` to `dst`.
class CapacityDropTest : public testing::TestWithParam<LinkShape> {
 protected:
  void set_capacity(double capacity_mbps) {
    workload.apply_event(parse_json_event(
        fmt::format(R"({{"type": "set_link", "sites": ["src", "dst"], "capacity_mbps": {}}})",
                    capacity_mbps),
        workload.get_scenario()));
  }

  DeliveryCounts count_frames(Duration start_time, Duration end_time) {
    workload.run_until(start_time);
    const DeliveryCounts initial = workload.get_counts();
    workload.run_until(end_time);
    const DeliveryCounts& counts = workload.get_counts();
    return {.on_time_count = counts.on_time_count - initial.on_time_count,
            .missed_count = counts.missed_count - initial.missed_count,
            .shed_count = counts.shed_count - initial.shed_count};
  }

  SimulatedWorkload workload{{.step_interval = 1ms},
                             parse_scenario(fmt::format(R"(
name = "capacity-drop"
duration_s = 60
sites = [
  {{name = "src", region = "r", latitude = 0, longitude = 0, nodes = {0}}},
  {{name = "b", region = "r", latitude = 0, longitude = 1}},
  {{name = "c", region = "r", latitude = 1, longitude = 0}},
  {{name = "dst", region = "r", latitude = 60, longitude = 0, nodes = {0}}},
]
links = [
  {{sites = ["src", "b"], delay_ms = 5, capacity_mbps = 1000}},
  {{sites = ["src", "c"], delay_ms = 5, capacity_mbps = 1000}},
  {{sites = ["b", "c"], delay_ms = 5, capacity_mbps = 1000}},
  {{sites = ["src", "dst"], delay_ms = {1}, jitter_ms = 2, capacity_mbps = 1000}},
]
publishers = [{{group = "s", count = 40, sites = ["src"], bitrate_kbps = 500, ramp_s = 2, record = false}}]
viewers = [{{group = "s", count = 400, sites = ["dst"], zipf_exponent = 0, start_s = 2, ramp_s = 0.2}}]
)",
                                                        GetParam().node_count, GetParam().delay_ms),
                                            "capacity-drop")};
};

TEST_P(CapacityDropTest, RestoresEveryStreamSoonAfterTheCapacityReturns) {
  workload.run_until(5s);
  set_capacity(8);
  ASSERT_GT(count_frames(5s, 11s).shed_count, 0);
  set_capacity(1000);
  EXPECT_EQ(count_frames(16s, 18s).missed_count, 0);
}

TEST_P(CapacityDropTest, DeliversTheKeptStreamsWhileTheCapacityStaysLow) {
  workload.run_until(5s);
  set_capacity(12);
  const DeliveryCounts counts = count_frames(15s, 40s);
  EXPECT_GT(counts.get_on_time_ratio(), 0.4);
  EXPECT_LT(counts.missed_count - counts.shed_count, counts.on_time_count / 50);
}

TEST_P(CapacityDropTest, KnownIssueLosesOnlyShedFramesWhenTheCapacityDrops) {
  workload.run_until(5s);
  set_capacity(8);
  const DeliveryCounts counts = count_frames(5s, 10s);
  ASSERT_GT(counts.shed_count, 0);
  expect_known_issue(
      [&] { EXPECT_LT(counts.missed_count - counts.shed_count, counts.on_time_count / 100); });
}

INSTANTIATE_TEST_SUITE_P(Links, CapacityDropTest,
                         testing::Values(LinkShape{1, 20}, LinkShape{1, 125}, LinkShape{2, 40}));

using LongDelayCapacityDropTest = CapacityDropTest;

TEST_P(LongDelayCapacityDropTest, PaddingDoesNotReduceDelivery) {
  workload.run_until(5s);
  set_capacity(12);
  const DeliveryCounts counts = count_frames(15s, 40s);
  ASSERT_GT(counts.shed_count, 0);
  // Without padding, about 182,000 viewer-frames are on time.
  EXPECT_GT(counts.on_time_count, 175'000);
  EXPECT_LT(counts.missed_count - counts.shed_count, counts.on_time_count / 1000);
}

INSTANTIATE_TEST_SUITE_P(Links, LongDelayCapacityDropTest, testing::Values(LinkShape{1, 125}));

}  // namespace
}  // namespace zephyr
