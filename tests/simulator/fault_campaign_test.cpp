#include "simulator/fault_campaign.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

namespace zephyr {
namespace {

class FaultCampaignTest : public testing::TestWithParam<uint64_t> {
 protected:
  FaultCampaignTest() { spdlog::set_level(spdlog::level::off); }

  /// Returns the violation of the first failing seed; empty if none of 50 fails.
  static std::string find_violation(const NodeCoreConfig& config) {
    std::string violation;
    for (uint64_t seed = 1; seed <= 50 && violation.empty(); ++seed) {
      violation = run_fault_campaign(seed, config).violation;
    }
    return violation;
  }
};

TEST_P(FaultCampaignTest, KeepsEveryPromise) {
  const CampaignResult result = run_fault_campaign(GetParam());
  EXPECT_EQ(result.violation, "") << "reproduce with: zephyr simulate --seed " << GetParam();
  EXPECT_GT(result.counters.fault_count, 0);
  EXPECT_GT(result.counters.delivered_frame_count, 0);
  EXPECT_GT(result.counters.replayed_segment_count, 0);
  EXPECT_GT(result.counters.listing_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FaultCampaignTest, testing::Range<uint64_t>(1, 25));
INSTANTIATE_TEST_SUITE_P(RegressionSeeds, FaultCampaignTest,
                         testing::Values(uint64_t{269}, uint64_t{468}, uint64_t{1402},
                                         uint64_t{7380}));

class RetentionCampaignTest : public FaultCampaignTest {};

TEST_P(RetentionCampaignTest, DeletesNothingEarlyAndBringsNothingBack) {
  const CampaignResult result = run_retention_campaign(GetParam());
  EXPECT_EQ(result.violation, "") << "reproduce with: zephyr simulate --seed " << GetParam();
  EXPECT_GT(result.counters.deleted_segment_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RetentionCampaignTest, testing::Range<uint64_t>(2, 14, 2));

class TopologyChangeCampaignTest : public FaultCampaignTest {};

TEST_P(TopologyChangeCampaignTest, KeepsEveryPromiseAndCompletesEachChange) {
  const CampaignResult result = run_fault_campaign(GetParam(), {}, /*changes_topology=*/true);
  EXPECT_EQ(result.violation, "") << "reproduce with: zephyr simulate --topology-changes --seed "
                                  << GetParam();
  EXPECT_GT(result.counters.configuration_commit_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TopologyChangeCampaignTest, testing::Range<uint64_t>(1, 7));

class ModerationCampaignTest : public FaultCampaignTest {};

TEST_P(ModerationCampaignTest, KeepsEveryConfirmedStopBanAndRevocation) {
  const bool changes_topology = GetParam() % 2 == 0;
  const CampaignResult result = run_moderation_campaign(GetParam(), {}, changes_topology);
  EXPECT_EQ(result.violation, "") << "reproduce with: zephyr simulate --moderation --seed "
                                  << GetParam() << (changes_topology ? " --topology-changes" : "");
  EXPECT_GT(result.counters.confirmed_moderation_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModerationCampaignTest, testing::Range<uint64_t>(1, 9));

TEST_F(FaultCampaignTest, RepeatsExactlyForOneSeed) {
  const uint64_t trace_hash = run_fault_campaign(1).trace_hash;
  EXPECT_EQ(run_fault_campaign(1).trace_hash, trace_hash);
  EXPECT_NE(run_fault_campaign(2).trace_hash, trace_hash);
}

TEST_F(FaultCampaignTest, ExercisesTheCodeAcrossPaths) {
  uint64_t recovered_count = 0;
  for (uint64_t seed = 1; seed <= 50 && recovered_count == 0; ++seed) {
    recovered_count = run_fault_campaign(seed).counters.recovered_packet_count;
  }
  EXPECT_GT(recovered_count, 0);
}

TEST_F(FaultCampaignTest, DetectsRegistrarsThatDoNotWaitForLeases) {
  EXPECT_THAT(find_violation({.session = {.lease_wait_factor = 0}}),
              testing::HasSubstr("single_publisher: "));
}

TEST_F(FaultCampaignTest, DetectsStoresThatDeleteSegments) {
  EXPECT_THAT(find_violation({.storage = {.retention_age = 5s}}),
              testing::HasSubstr("durability: "));
}

}  // namespace
}  // namespace zephyr
