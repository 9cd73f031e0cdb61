// A site's only link loses capacity without notice, in the simulator.

#include <gtest/gtest.h>

#include "known_issue.h"
#include "relay/capacity_drop_workload.h"

namespace zephyr {
namespace {

class CapacityDropTest : public testing::TestWithParam<LinkShape>, public CapacityDropWorkload {
 protected:
  CapacityDropTest() : CapacityDropWorkload(GetParam()) {}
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

TEST_P(CapacityDropTest, StreamsThatAreNotShedLoseOnlyFramesOfTheFirstRoundTrip) {
  workload.run_until(5s);
  set_capacity(13);
  workload.run_until(10s);
  const KeptStreams kept = summarize_kept_streams();
  EXPECT_GE(kept.count, 12);
  // The link's buffer fills and is crossed, and the site measures for 50 ms.
  EXPECT_LT(to_milliseconds(kept.last_miss_time - 5s), 2 * GetParam().delay_ms + 200);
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
