// A host's network is slow for a moment, which looks like a link that has lost its capacity.

#include <gtest/gtest.h>

#include "relay/capacity_drop_workload.h"

namespace zephyr {
namespace {

/// The nodes per site, the number of streams, and the duration of the episode in milliseconds.
using TransientQueueTest = testing::TestWithParam<std::tuple<NodeIndex, int, int>>;

TEST_P(TransientQueueTest, ShedsNothingAfterTheQueueHasBeenReleased) {
  const auto [node_count, stream_count, duration_ms] = GetParam();
  HostNetwork network;
  CapacityDropWorkload link(
      {.node_count = node_count, .delay_ms = 20, .stream_count = stream_count});
  // As between virtual machines, the jitter hides the rate of packet trains.
  link.set_link("jitter_ms", 12);
  for (NodeIndex index = 0; index < node_count; ++index) {
    link.workload.get_simulation().set_host_network({SiteId{0}, index}, network);
  }
  link.workload.run_until(5s);
  const Duration end_time = 5s + std::chrono::milliseconds(duration_ms);
  network.capacity_bps = 0.4 * 500e3 * stream_count;
  link.workload.run_until(end_time);
  network.capacity_bps = HostNetwork().capacity_bps;
  // The queue lasts for up to 1 s, the shed level for another, and a stream awaits a keyframe.
  const DeliveryCounts counts = link.count_frames(end_time + 4s, end_time + 6s);
  EXPECT_GT(counts.on_time_count, 0);
  EXPECT_EQ(counts.missed_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Episodes, TransientQueueTest,
                         testing::Combine(testing::Values(1, 3), testing::Values(4, 20),
                                          testing::Values(150, 200, 300, 450, 600)));

/// The nodes per site, the link's jitter, and the duration of the drop in milliseconds.
using ShortCapacityDropTest = testing::TestWithParam<std::tuple<NodeIndex, int, int>>;

// The link's buffer overflows, so it has no queue whose end would show the recovery.
TEST_P(ShortCapacityDropTest, ShedsNoStreamAfterTheDrop) {
  const auto [node_count, jitter_ms, duration_ms] = GetParam();
  CapacityDropWorkload link({.node_count = node_count, .delay_ms = 20, .stream_count = 20});
  link.set_link("jitter_ms", jitter_ms);
  link.workload.run_until(5s);
  const Duration end_time = 5s + std::chrono::milliseconds(duration_ms);
  link.set_capacity(4);
  link.workload.run_until(end_time);
  link.set_capacity(1000);
  EXPECT_EQ(link.count_frames(end_time + 1s, end_time + 3s).missed_count, 0);
  EXPECT_GT(link.workload.sum_metric("routing_capacity_reductions_total"), 0);
  EXPECT_EQ(link.workload.sum_metric("routing_shed_streams_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Drops, ShortCapacityDropTest,
                         testing::Combine(testing::Values(1, 3), testing::Values(2, 12),
                                          testing::Values(200, 400)));

}  // namespace
}  // namespace zephyr
