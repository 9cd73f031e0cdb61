#include <fmt/format.h>

#include "storage/recording_mode.h"
#include "storage/retention_fixture.h"

namespace zephyr {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::HasSubstr;
using testing::Lt;
using testing::SizeIs;

/// Sites 0 to 2 are in region r0, 3 to 5 in r1, and the catalog's members in r2.
class RegionLimitTest : public RetentionTest {
 protected:
  SegmentId record_limited_segment(std::vector<std::string> regions, uint32_t index = 0) {
    const bool is_durable = regions.size() != 1;
    EXPECT_EQ(cluster->get_node(0).storage->start_recording(static_cast<PublisherId>(name.get_id()),
                                                            name, {1, 7},
                                                            {.has_client_segments = true,
                                                             .accepts_stored_segments = true,
                                                             .regions = std::move(regions)}),
              is_durable);
    const SegmentId id = cluster->upload_segment(0, name, index, 10'000);
    cluster->run_for(1s);
    EXPECT_EQ(cluster->acknowledged_ids.contains(id), is_durable);
    EXPECT_EQ(cluster->outcomes[SegmentOutcome::acknowledged].empty(), !is_durable);
    EXPECT_EQ(cluster->stored_ids.contains(id), !is_durable);
    return id;
  }

  size_t count_stored_limits(size_t site) {
    return std::ranges::count_if(
        cluster->get_node(site).metadata.get_snapshot(),
        [](const auto& entry) { return entry.first.contains("/region_limit/"); });
  }
};

TEST_F(RegionLimitTest, IngestNodeOutsideTheRegionsStoresNoCopyEvenBeyondItsMemory) {
  start_cluster({.max_pending_bytes = 15'000});
  record_limited_segment({"r1", "r2"});
  for (uint32_t index = 1; index < 5; ++index) {
    cluster->upload_segment(0, name, index, 10'000);
    cluster->run_for(5ms);
  }
  ASSERT_FALSE(cluster->get_node(0).spool.get_snapshot().files.empty());
  cluster->run_for(20s);
  for (uint32_t index = 0; index < 5; ++index) {
    const SegmentId id{name.get_id(), 1, 7, index};
    EXPECT_THAT(cluster->find_holders(id), AllOf(SizeIs(2), Each(Ge(3)))) << index;
    EXPECT_EQ(cluster->count_regions(id), 2);
  }
}

TEST_F(RegionLimitTest, OneRegionHasTwoSitesAndRepairStaysInItWithoutTheCatalog) {
  start_cluster();
  const SegmentId id = record_limited_segment({"r1"});
  const auto is_in_region = AllOf(Ge(3), Lt(6));
  const std::vector<size_t> holders = cluster->find_holders(id);
  ASSERT_THAT(holders, AllOf(SizeIs(2), Each(is_in_region)));
  cluster->run_for(20s);
  EXPECT_EQ(cluster->get_node(holders[0]).storage->get_status().single_region_segment_count, 0);
  EXPECT_FALSE(cluster->list_segments(1, name).value().at(0).is_durable);
  set_members_isolated(true);
  cluster->kill_node(holders[0]);
  restart_node(holders[1], {});
  cluster->run_for(2min);
  EXPECT_THAT(cluster->find_holders(id), ElementsAre(3, 4, 5));
}

TEST_F(RegionLimitTest, StoreWithoutItsMetadataLearnsTheLimitFromTheCatalog) {
  start_cluster();
  const SegmentId id = record_limited_segment({"r1"});
  const std::vector<size_t> holders = cluster->find_holders(id);
  cluster->kill_node(holders[0]);
  restore_backup(holders[1], {.segments = cluster->get_node(holders[1]).disk.get_snapshot()});
  cluster->start_node(holders[1]);
  cluster->run_for(2min);
  EXPECT_THAT(cluster->find_holders(id), ElementsAre(3, 4, 5));
}

TEST_F(RegionLimitTest, LimitAppliesToTheFirstSegmentOfAResumedSession) {
  for (const bool has_client_segments : {true, false}) {
    for (const bool has_earlier_segment : {true, false}) {
      start_cluster();
      cluster->get_node(0).storage->start_recording(
          static_cast<PublisherId>(name.get_id()), name, {1, 7, 1},
          {.has_client_segments = has_client_segments, .regions = {"r0", "r1"}});
      const auto send_frames = [&](size_t site, uint32_t index) {
        for (uint32_t number = 0; number < 2; ++number) {
          cluster->get_node(site).storage->record_frame(
              {.publisher = static_cast<PublisherId>(name.get_id()),
               .sequence = {2 * index + number},
               .media = make_keyframe(2s * (2 * index + number), 1000, 0),
               .segment = SegmentPosition{index, number == 0, number == 1}},
              cluster->now);
        }
      };
      if (has_earlier_segment) {
        send_frames(0, 0);
      }
      cluster->run_for(1s);
      cluster->kill_node(0);
      cluster->get_node(6).storage->start_recording(static_cast<PublisherId>(name.get_id()), name,
                                                    {1, 7, 2},
                                                    {.has_client_segments = has_client_segments});
      send_frames(6, 1);
      cluster->run_for(1s);
      const SegmentId id{name.get_id(), 1, 7, has_client_segments ? 1U : 2U << 21};
      EXPECT_THAT(cluster->find_holders(id), AllOf(SizeIs(2), Each(Lt(6))))
          << has_client_segments << has_earlier_segment;
    }
  }
}

TEST_F(RegionLimitTest, NodeForgetsALimitWithItsLastSegment) {
  start_cluster();
  const size_t holder = cluster->find_holders(record_limited_segment({"r1"})).front();
  cluster->get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()),
                                               cluster->now);
  ASSERT_EQ(count_stored_limits(0), 1);
  cluster->run_for(2h);
  EXPECT_EQ(count_stored_limits(0), 0);
  EXPECT_EQ(count_stored_limits(holder), 1);
}

TEST_F(RegionLimitTest, SelectsTheRegionsThatThePolicyAndTheTokenAllow) {
  start_cluster({}, 3, 1);
  const auto select_limit = [&](std::vector<std::string> policy, std::vector<std::string> token) {
    const auto limit = storage::select_region_limit(
        {.regions = std::move(policy)}, cluster->topology, {.regions = std::move(token)});
    return limit ? fmt::format("{}", fmt::join(*limit, ",")) : limit.error().message;
  };
  EXPECT_EQ(select_limit({}, {}), "");
  EXPECT_EQ(select_limit({"r2", "r0"}, {}), "r0,r2");
  EXPECT_EQ(select_limit({"r0", "r1", "r2"}, {"r2", "r1", "r1"}), "r1,r2");
  EXPECT_THAT(select_limit({"r0", "r1"}, {"r1", "r2"}), HasSubstr("needs two sites"));
  EXPECT_THAT(select_limit({}, {"r0", "mars"}),
              HasSubstr(R"(claim names the unknown region "mars")"));
}

}  // namespace
}  // namespace zephyr
