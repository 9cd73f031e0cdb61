#include "site/slow_node_selector.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

class SlowNodeSelectorTest : public testing::Test {
 protected:
  /// Returns the slow nodes, as a bit mask, after `duration` with these lags.
  uint64_t run_with_lags(const std::vector<uint8_t>& lag_percents, Duration duration = 1s,
                         uint8_t core_load_percent = 20) {
    std::map<NodeIndex, NodeReport> reports;
    for (const uint8_t lag_percent : lag_percents) {
      reports.emplace(reports.size(), NodeReport{.health = {lag_percent, core_load_percent}});
    }
    for (const TimePoint end = now + duration; now < end; now += 50ms) {
      slow_nodes = selector.select_slow_nodes(reports, slow_nodes, now);
    }
    return slow_nodes.to_ullong();
  }

  SlowNodeSelector selector;
  NodeSet slow_nodes;
  TimePoint now;
};

TEST_F(SlowNodeSelectorTest, HasHysteresisAndDoublesTheHoldDown) {
  EXPECT_EQ(run_with_lags({0, 8, 0}), 0);
  EXPECT_EQ(run_with_lags({0, 12, 0}), 0b010);
  EXPECT_EQ(run_with_lags({0, 8, 0}, 60s), 0b010);
  EXPECT_EQ(run_with_lags({0, 0, 0}, 29s), 0b010);
  EXPECT_EQ(run_with_lags({0, 0, 0}, 2s), 0);
  EXPECT_EQ(run_with_lags({0, 12, 0}), 0b010);
  EXPECT_EQ(run_with_lags({0, 0, 0}, 59s), 0b010);
  EXPECT_EQ(run_with_lags({0, 0, 0}, 2s), 0);
}

TEST_F(SlowNodeSelectorTest, SelectsNoNodeWhileTheWholeSiteLags) {
  EXPECT_EQ(run_with_lags({30, 0, 0, 0}), 0b0001);
  EXPECT_EQ(run_with_lags({30, 25, 90, 30}), 0);
}

TEST_F(SlowNodeSelectorTest, SelectsAtMostTheWorstHalf) {
  EXPECT_EQ(run_with_lags({20, 50, 0, 0}), 0b0011);
  EXPECT_EQ(run_with_lags({20, 50, 40, 0}), 0b0011);
  EXPECT_EQ(run_with_lags({5, 50, 40, 0}), 0b0110);
}

TEST_F(SlowNodeSelectorTest, DisplacesARecoveredNodeBeyondAQuarter) {
  EXPECT_EQ(run_with_lags({0, 50, 40, 0, 0, 0, 0, 0}), 0b110);
  EXPECT_EQ(run_with_lags({20, 50, 5, 0, 0, 0, 0, 0}), 0b011);
}

TEST_F(SlowNodeSelectorTest, SelectsNoNodeWhoseLoadWouldSaturateTheOthers) {
  EXPECT_EQ(run_with_lags({50, 0, 0, 0}, 10s, 70), 0);
}

TEST_F(SlowNodeSelectorTest, IgnoresAShortBacklogInALoadedSite) {
  EXPECT_EQ(run_with_lags({15, 0, 0, 0}, 2s, 55), 0);
  EXPECT_EQ(run_with_lags({9, 0, 0, 0}, 2s, 55), 0);
  EXPECT_EQ(run_with_lags({50, 0, 0, 0}, 4s, 55), 0b0001);
}

TEST_F(SlowNodeSelectorTest, ReleasesTheLastLiveNode) {
  EXPECT_EQ(run_with_lags({50, 0}), 0b01);
  EXPECT_EQ(run_with_lags({50}), 0);
}

TEST_F(SlowNodeSelectorTest, SuccessorKeepsTheLimitIfItsChoiceDiffersFromTheAdvertisedOne) {
  EXPECT_EQ(run_with_lags({70, 0, 0}), 0b001);
  slow_nodes = 0b100;
  EXPECT_EQ(run_with_lags({70, 0, 0}), 0b001);
}

TEST_F(SlowNodeSelectorTest, SuccessorKeepsTheAdvertisedNodesForAHoldDown) {
  slow_nodes.set(1);
  EXPECT_EQ(run_with_lags({0, 0, 0}, 29s), 0b010);
  EXPECT_EQ(run_with_lags({0, 0, 0}, 2s), 0);
}

}  // namespace
}  // namespace zephyr
