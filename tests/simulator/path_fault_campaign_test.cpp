#include "simulator/path_fault_campaign.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace zephyr {
namespace {

class PathFaultCampaignTest : public testing::TestWithParam<std::tuple<PathFault, uint64_t>> {
 protected:
  PathFaultCampaignTest() { spdlog::set_level(spdlog::level::off); }
};

TEST_P(PathFaultCampaignTest, StallsNoViewerOfAnAvailableNode) {
  const auto [fault, seed] = GetParam();
  const CampaignResult result = run_path_fault_campaign(seed, fault);
  EXPECT_EQ(result.violation, "");
  EXPECT_GT(result.counters.delivered_frame_count, 0);
}

INSTANTIATE_TEST_SUITE_P(EachFault, PathFaultCampaignTest,
                         testing::Combine(testing::ValuesIn(all_path_faults),
                                          testing::Range<uint64_t>(1, 4)));
INSTANTIATE_TEST_SUITE_P(RegressionSeeds, PathFaultCampaignTest,
                         testing::Values(std::tuple(PathFault::random_paths, uint64_t{287}),
                                         std::tuple(PathFault::random_paths, uint64_t{244}),
                                         std::tuple(PathFault::random_paths, uint64_t{1505}),
                                         std::tuple(PathFault::random_paths, uint64_t{1601}),
                                         std::tuple(PathFault::split_site, uint64_t{303}),
                                         std::tuple(PathFault::split_site, uint64_t{974}),
                                         std::tuple(PathFault::isolated_nodes, uint64_t{891}),
                                         std::tuple(PathFault::isolated_nodes, uint64_t{1245})));

}  // namespace
}  // namespace zephyr
