#include <gmock/gmock.h>

#include "known_issue.h"
#include "storage/rpc_endpoint.h"
#include "storage/storage_cluster.h"
#include "storage/uptime_clock.h"

// An incomplete listing is never presented as complete.
namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::array<size_t, 3> member_sites = {6, 7, 8};

/// The stream's cell is `member_sites`; publishing at site 0 stores at site 0 and in region r1.
class ListingCheckTest : public testing::Test {
 protected:
  SegmentId record_segment(size_t site, uint32_t index) {
    const SegmentId id = cluster.upload_segment(site, name, index, 100);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
    return id;
  }

  /// Records a segment that only site 0 and `remote_site` hold, and one that neither holds.
  SegmentId record_on_two_pairs() {
    const SegmentId id = record_segment(0, 0);
    remote_site = cluster.find_holders(id).back();
    cluster.set_full(remote_site, true);
    cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()),
                                                cluster.now);
    record_segment(1, 128);
    cluster.set_full(remote_site, false);
    cluster.run_for(20s);
    return id;
  }

  void restart_node(size_t site, const StorageConfig& config = {}) {
    cluster.kill_node(site);
    cluster.get_node(site).config = config;
    cluster.start_node(site);
  }

  /// Each loss is repaired before the next.
  void lose_sites(std::span<const size_t> sites) {
    for (const size_t site : sites) {
      cluster.kill_node(site);
      cluster.run_for(40s);
    }
  }

  /// Records segments, and loses the index and two holders in turn. Returns the remaining sites.
  std::vector<size_t> lose_members_and_holders() {
    record_on_two_pairs();
    lose_sites(member_sites);
    lose_sites(std::array<size_t, 2>{0, remote_site});
    std::vector<size_t> survivors = {1, 2, 3, 4, 5};
    std::erase(survivors, remote_site);
    return survivors;
  }

  /// The sites of `lose_members_and_holders` return without a path to the others, and record.
  SegmentId record_beyond_partition() {
    const std::vector<size_t> survivors = lose_members_and_holders();
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      if (std::ranges::count(survivors, site) == 0) {
        cluster.get_node(site).partition_index = 1;
        cluster.start_node(site);
      }
    }
    cluster.run_for(10s);
    return record_segment(0, 256);
  }

  void expect_failed_listing(size_t site) {
    const SegmentsListed event = cluster.request_listing(site, {.name = name});
    ASSERT_FALSE(event.segments);
    EXPECT_THAT(event.segments.error().message, HasSubstr("could be incomplete"));
  }

  StorageCluster cluster;
  StreamName name = make_stream_name("r2.show");
  size_t remote_site = 0;
};

TEST_F(ListingCheckTest, IsNotPartialWhileOneOfTwoHoldersIsDown) {
  record_segment(0, 0);
  cluster.kill_node(0);
  const SegmentsListed event = cluster.request_listing(2, {.name = name});
  EXPECT_EQ(event.segments.value().size(), 1);
  EXPECT_FALSE(event.is_partial);
}

TEST_F(ListingCheckTest, FailsWhenOneHolderIsEmptyAndTheOtherIsDown) {
  const SegmentId id = record_segment(0, 0);
  cluster.kill_node(cluster.find_holders(id).back());
  cluster.wipe_node(0);
  expect_failed_listing(2);
}

TEST_F(ListingCheckTest, StatesSegmentAsUnavailableAndThenAsLostUntilItsHolderReturns) {
  const SegmentId id = record_on_two_pairs();
  cluster.kill_node(remote_site);
  cluster.wipe_node(0);
  const SegmentsListed early = cluster.request_listing(2, {.name = name});
  EXPECT_THAT(early.missing_segments, ElementsAre(id));
  EXPECT_TRUE(early.unavailability);
  cluster.run_for(30s);
  const SegmentsListed late = cluster.request_listing(2, {.name = name});
  EXPECT_EQ(late.segments->size(), 1);
  EXPECT_THAT(late.missing_segments, ElementsAre(id));
  EXPECT_FALSE(late.unavailability);
  cluster.start_node(remote_site);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, StatesLossOfBothCopies) {
  const SegmentId id = record_on_two_pairs();
  cluster.wipe_node(remote_site);
  cluster.wipe_node(0);
  const SegmentsListed event = cluster.request_listing(2, {.name = name});
  EXPECT_EQ(event.segments->size(), 1);
  EXPECT_THAT(event.missing_segments, ElementsAre(id));
  EXPECT_FALSE(event.unavailability);
  EXPECT_THAT(cluster.fetch_segment(2, name, id).error().message, HasSubstr("has been lost"));
}

TEST_F(ListingCheckTest, FailsWhenHoldersAreNotInTheTopology) {
  const SegmentId id = record_segment(0, 0);
  for (const size_t site : cluster.find_holders(id)) {
    cluster.kill_node(site);
    cluster.topology.sites[site].nodes.clear();
  }
  cluster.announce_change();
  expect_failed_listing(2);
  EXPECT_THAT(cluster.fetch_segment(2, name, id).error().message, HasSubstr("no reachable store"));
}

TEST_F(ListingCheckTest, FailsWithoutQuorumWhenSecondHolderDepartsJustBeforeRepair) {
  record_on_two_pairs();
  lose_sites(member_sites);
  cluster.kill_node(0);
  cluster.run_for(29s);
  cluster.kill_node(remote_site);
  expect_failed_listing(2);
}

TEST_F(ListingCheckTest, FailsWithoutQuorumWhenRepairHadNoTarget) {
  record_on_two_pairs();
  lose_sites(member_sites);
  for (const size_t site : {1, 2}) {
    cluster.set_full(site, true);
  }
  lose_sites(std::array<size_t, 2>{0, remote_site});
  expect_failed_listing(2);
}

TEST_F(ListingCheckTest, FailsWithoutQuorumWhileOneHolderIsEmptyAndTheOtherIsDown) {
  record_on_two_pairs();
  lose_sites(member_sites);
  cluster.kill_node(remote_site);
  cluster.wipe_node(0);
  expect_failed_listing(2);
  cluster.run_for(60s);
  expect_failed_listing(0);
  restart_node(0);
  restart_node(2);
  expect_failed_listing(2);
  cluster.kill_node(0);
  expect_failed_listing(2);
  cluster.start_node(0);
  cluster.start_node(remote_site);
  cluster.run_for(40s);
  cluster.kill_node(remote_site);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, FailsWithoutQuorumWhenHolderDepartsBeforeItRefillsAnEmptyOne) {
  record_on_two_pairs();
  lose_sites(member_sites);
  cluster.get_node(remote_site).is_disk_stalled = true;
  cluster.kill_node(0);
  cluster.get_node(0).disk.restore_snapshot({});
  cluster.start_node(0);
  cluster.run_for(3s);
  cluster.kill_node(remote_site);
  expect_failed_listing(2);
}

TEST_F(ListingCheckTest, ListsWithoutQuorumWhenHolderIsLostAsItHasRefilledAnEmptyOne) {
  const SegmentId id = record_on_two_pairs();
  lose_sites(member_sites);
  cluster.kill_node(0);
  cluster.get_node(0).disk.restore_snapshot({});
  cluster.start_node(0);
  for (int step = 0; step < 2000 && !cluster.get_node(0).disk.has_intact_segment(id); ++step) {
    cluster.run_for(5ms);
  }
  cluster.kill_node(remote_site);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, ListsWithoutQuorumWhenHolderIsLostAsItHasRepairedToAnotherStore) {
  const SegmentId id = record_on_two_pairs();
  lose_sites(member_sites);
  cluster.get_node(remote_site).is_disk_stalled = true;
  cluster.kill_node(0);
  cluster.get_node(0).disk.restore_snapshot({});
  cluster.set_full(0, true);
  cluster.start_node(0);
  cluster.run_for(1s);
  cluster.get_node(2).unreachable_site = remote_site;
  cluster.announce_change();
  expect_failed_listing(2);

  cluster.get_node(2).unreachable_site.reset();
  cluster.announce_change();
  cluster.get_node(remote_site).is_disk_stalled = false;
  for (int step = 0; step < 2000 && cluster.count_regions(id) < 2; ++step) {
    cluster.run_for(5ms);
  }
  cluster.kill_node(remote_site);
  ASSERT_FALSE(cluster.get_node(0).disk.has_intact_segment(id));
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, ListsWhenHolderIsLostAsItHasRefilledManyExtents) {
  std::vector<SegmentId> ids = {record_segment(0, 0)};
  remote_site = cluster.find_holders(ids[0]).back();
  for (size_t site = 1; site < cluster.get_site_count(); ++site) {
    cluster.set_full(site, site != remote_site);
  }
  // More than `max_dependent_extent_count`.
  for (uint32_t extent = 1; extent < 70; ++extent) {
    ids.push_back(record_segment(0, 128 * extent));
  }
  cluster.run_for(20s);
  lose_sites(member_sites);
  cluster.kill_node(0);
  cluster.get_node(0).disk.restore_snapshot({});
  cluster.start_node(0);
  const auto is_refilled = [&] {
    return std::ranges::all_of(
        ids, [&](const SegmentId& id) { return cluster.get_node(0).disk.has_intact_segment(id); });
  };
  for (int step = 0; step < 4000 && !is_refilled(); ++step) {
    cluster.run_for(5ms);
  }
  ASSERT_TRUE(is_refilled());
  cluster.kill_node(remote_site);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, ListsWithoutQuorumWhenReplacedHolderReturnsEmpty) {
  lose_members_and_holders();
  cluster.wipe_node(0);
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.check_replay(2, name));
  EXPECT_TRUE(cluster.check_replay(0, name));
}

TEST_F(ListingCheckTest, FailsWhileRebuiltIndexLacksExtentOfAnEmptyAndADownHolder) {
  record_on_two_pairs();
  cluster.kill_node(remote_site);
  cluster.wipe_node(0);
  for (const size_t site : member_sites) {
    cluster.wipe_node(site);
  }
  cluster.run_for(10s);
  expect_failed_listing(2);
}

TEST_F(ListingCheckTest, OmitsNoSegmentOfAStaleAndADownHolderWithoutQuorum) {
  cluster.upload_segment(0, make_stream_name("r2.other"), 0, 100);
  cluster.run_for(1s);
  const MemorySegmentDisk::Entries backup = cluster.get_node(0).disk.get_snapshot();
  const SegmentId id = record_on_two_pairs();
  lose_sites(member_sites);
  cluster.kill_node(remote_site);
  cluster.kill_node(0);
  cluster.get_node(0).disk.restore_snapshot(backup);
  cluster.start_node(0);
  const SegmentsListed event = cluster.request_listing(2, {.name = name});
  ASSERT_FALSE(event.has_index_quorum);
  const bool is_omitted = event.segments &&
                          std::ranges::count(*event.segments, id, &SegmentInfo::id) == 0 &&
                          std::ranges::count(event.missing_segments, id) == 0;
  EXPECT_FALSE(is_omitted);
}

TEST_F(ListingCheckTest, FailsWithoutQuorumWhileOneHolderIsRestoredAndTheOtherIsDown) {
  cluster.upload_segment(0, make_stream_name("r2.other"), 0, 100);
  cluster.run_for(2s);
  const MemorySegmentDisk::Entries segments = cluster.get_node(0).disk.get_snapshot();
  const MemoryKeyValueStore::Entries metadata = cluster.get_node(0).metadata.get_snapshot();
  record_on_two_pairs();
  lose_sites(member_sites);
  for (size_t site = 0; site < member_sites[0]; ++site) {
    cluster.kill_node(site);
  }
  cluster.get_node(0).disk.restore_snapshot(segments);
  cluster.get_node(0).metadata.restore_snapshot(metadata);
  for (size_t site = 0; site < member_sites[0]; ++site) {
    if (site != remote_site) {
      cluster.start_node(site);
    }
  }
  expect_failed_listing(0);
  cluster.run_for(60s);
  restart_node(0);
  expect_failed_listing(2);
  cluster.start_node(remote_site);
  cluster.run_for(40s);
  cluster.kill_node(remote_site);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, RestoredHolderAnswersNoListingBeforeItsBootCheck) {
  cluster.upload_segment(0, make_stream_name("r2.other"), 0, 100);
  cluster.run_for(2s);
  const MemorySegmentDisk::Entries segments = cluster.get_node(0).disk.get_snapshot();
  record_on_two_pairs();
  lose_sites(member_sites);
  cluster.kill_node(remote_site);
  cluster.kill_node(0);
  cluster.get_node(0).disk.restore_snapshot(segments);
  cluster.get_node(0).metadata.restore_snapshot({});
  cluster.filter = [](size_t source, size_t) -> std::optional<Duration> {
    return source == 0 ? 200ms : 0ms;
  };
  cluster.start_node(0);
  expect_failed_listing(1);
}

TEST_F(ListingCheckTest, ListsWithoutQuorumWhenOneHolderRestartsAndTheOtherIsDown) {
  record_on_two_pairs();
  lose_sites(member_sites);
  cluster.kill_node(remote_site);
  restart_node(0);
  EXPECT_TRUE(cluster.check_replay(2, name));
  cluster.kill_node(0);
  cluster.get_node(0).metadata.restore_snapshot({});
  cluster.start_node(0);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, StatesSegmentWithoutQuorumWhileOneCopyIsCorruptAndTheOtherIsDown) {
  const SegmentId id = record_on_two_pairs();
  lose_sites(member_sites);
  cluster.kill_node(remote_site);
  ASSERT_TRUE(cluster.get_node(0).disk.corrupt_segment(id));
  ASSERT_FALSE(cluster.fetch_segment(0, name, id));
  const SegmentsListed early = cluster.request_listing(2, {.name = name});
  EXPECT_THAT(early.missing_segments, ElementsAre(id));
  EXPECT_TRUE(early.unavailability);
  cluster.run_for(40s);
  const SegmentsListed late = cluster.request_listing(2, {.name = name});
  EXPECT_EQ(late.segments.value().size(), 1);
  EXPECT_THAT(late.missing_segments, ElementsAre(id));
  EXPECT_FALSE(late.unavailability);
  cluster.start_node(remote_site);
  cluster.run_for(40s);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, IsPartialWhileStoresRecordBeyondAPartition) {
  record_beyond_partition();
  EXPECT_TRUE(cluster.request_listing(2, {.name = name}).is_partial);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.get_node(site).partition_index = 0;
  }
  cluster.announce_change();
  EXPECT_FALSE(cluster.request_listing(2, {.name = name}).is_partial);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, KnownIssueOmitsNoSegmentOfStoresThatReturnBeyondAPartition) {
  const SegmentId id = record_beyond_partition();
  const SegmentsListed event = cluster.request_listing(2, {.name = name});
  ASSERT_FALSE(event.has_index_quorum);
  const bool is_omitted = event.segments &&
                          std::ranges::count(*event.segments, id, &SegmentInfo::id) == 0 &&
                          std::ranges::count(event.missing_segments, id) == 0;
  expect_known_issue([&] { EXPECT_FALSE(is_omitted); });
}

TEST_F(ListingCheckTest, ListsWithoutQuorumWhenSecondHolderIsLostAsItsCopyIsSynced) {
  const SegmentId id = record_on_two_pairs();
  lose_sites(member_sites);
  cluster.kill_node(remote_site);
  while (cluster.find_holders(id).size() < 3) {
    cluster.run_for(5ms);
  }
  cluster.kill_node(0);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, FailsWithoutQuorumOnlyForTheStreamThatEveryStoreRefused) {
  record_on_two_pairs();
  for (size_t site = 3; site < cluster.get_site_count(); ++site) {
    if (site != remote_site) {
      restart_node(site, {.retention_age = 1000s});
      cluster.run_for(3s);
    }
  }
  cluster.run_for(1000s);
  const StreamName new_name = make_stream_name("r2.new");
  cluster.upload_segment(0, new_name, 0, 100);
  cluster.run_for(20s);
  lose_sites(member_sites);
  lose_sites(std::array<size_t, 2>{remote_site, 0});
  EXPECT_TRUE(cluster.check_replay(2, new_name));
  expect_failed_listing(2);
}

TEST_F(ListingCheckTest, ListsWithoutQuorumAfterSizeLimitsLeftManySoleCopies) {
  for (size_t site = 3; site < cluster.get_site_count(); ++site) {
    restart_node(site, {.retention_bytes = 5000});
    cluster.run_for(3s);
  }
  for (int index = 0; index < 100; ++index) {
    cluster.upload_segment(0, make_stream_name(fmt::format("r2.old{}", index)), 0, 2000);
    cluster.run_for(2s);
  }
  remote_site = cluster.find_holders(record_segment(0, 0)).back();
  cluster.run_for(20s);
  lose_sites(member_sites);
  lose_sites(std::array<size_t, 2>{remote_site, 0});
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, KeepsEvidenceOfRepairWhenEverySurvivorRestarts) {
  const std::vector<size_t> survivors = lose_members_and_holders();
  for (const size_t site : survivors) {
    cluster.kill_node(site);
  }
  for (const size_t site : survivors) {
    cluster.start_node(site);
  }
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, ListsWithoutQuorumWhenSecondHolderIsLostAsRepairEnds) {
  record_on_two_pairs();
  lose_sites(member_sites);
  cluster.kill_node(remote_site);
  while (cluster.get_node(0).storage->get_status().single_region_segment_count > 0) {
    cluster.run_for(5ms);
  }
  cluster.kill_node(0);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, ListsWithoutQuorumAfterLossesThatNoNodeRemembers) {
  const std::vector<size_t> survivors = lose_members_and_holders();
  for (const size_t site : survivors) {
    cluster.kill_node(site);
    cluster.get_node(site).metadata.restore_snapshot({});
  }
  for (const size_t site : survivors) {
    cluster.start_node(site);
  }
  expect_failed_listing(2);
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, DiscardsEvidenceOfRepairOfStoreThatReturnedWhileEdgeWasDown) {
  remote_site = cluster.find_holders(record_segment(0, 0)).back();
  lose_sites(std::array<size_t, 2>{remote_site, 2});
  cluster.start_node(remote_site);
  cluster.run_for(5s);
  ASSERT_THAT(cluster.find_holders(record_segment(0, 128)), ElementsAre(0, remote_site));
  lose_sites(member_sites);
  cluster.kill_node(0);
  cluster.kill_node(remote_site);
  cluster.start_node(2);
  expect_failed_listing(2);
}

TEST_F(ListingCheckTest, FailsWhileRebuiltIndexLacksOneExtentOfStream) {
  record_on_two_pairs();
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
  }
  for (const size_t site : member_sites) {
    cluster.get_node(site).metadata.restore_snapshot({});
  }
  for (size_t site = 1; site < cluster.get_site_count(); ++site) {
    if (site != remote_site) {
      cluster.start_node(site);
    }
  }
  cluster.run_for(10s);
  expect_failed_listing(2);
  for (const size_t site : member_sites) {
    restart_node(site);
    cluster.run_for(5s);
  }
  expect_failed_listing(2);
  cluster.start_node(remote_site);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingCheckTest, FailsWhenStoreThatRebuiltIndexHasReadDepartsBeforeRepair) {
  record_on_two_pairs();
  cluster.kill_node(remote_site);
  for (const size_t site : member_sites) {
    cluster.kill_node(site);
    cluster.get_node(site).metadata.restore_snapshot({});
  }
  for (const size_t site : member_sites) {
    cluster.start_node(site);
  }
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.check_replay(2, name));
  cluster.kill_node(0);
  expect_failed_listing(2);
}

TEST_F(ListingCheckTest, ListsInNewDeploymentOfWhichTwoNodesHaveNeverRun) {
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
    cluster.get_node(site).metadata.restore_snapshot({});
  }
  for (const size_t site : {0, 1, 3, 4, 6, 7, 8}) {
    cluster.start_node(site);
  }
  cluster.run_for(5s);
  record_segment(0, 0);
  EXPECT_TRUE(cluster.check_replay(1, name));
}

TEST_F(ListingCheckTest, ExpectsSegmentThatOneHolderRetainsAfterAnotherHasDeletedIt) {
  restart_node(0, {.retention_age = 10s});
  const SegmentId id = record_segment(0, 0);
  cluster.run_for(40s);
  ASSERT_FALSE(cluster.get_node(0).disk.has_intact_segment(id));
  for (const size_t site : cluster.find_holders(id)) {
    cluster.kill_node(site);
  }
  expect_failed_listing(0);
}

TEST_F(ListingCheckTest, StatesNoLossAfterEveryHoldersRetention) {
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    restart_node(site, {.retention_age = site == 0 ? 10s : 60s});
    cluster.run_for(3s);
  }
  const SegmentId id = record_segment(0, 0);
  cluster.run_for(65s);
  ASSERT_THAT(cluster.find_holders(id), IsEmpty());
  EXPECT_THAT(cluster.list_segments(1, name).value(), IsEmpty());
  const SegmentId next = record_segment(1, 1);
  EXPECT_THAT(cluster.list_segments(1, name).value(),
              ElementsAre(testing::Field(&SegmentInfo::id, next)));
}

TEST_F(ListingCheckTest, FailsWhenOneHolderDeletesItsCopyWhileTheOtherIsDown) {
  restart_node(0, {.retention_age = 10s});
  cluster.kill_node(cluster.find_holders(record_segment(0, 0)).back());
  cluster.run_for(15s);
  expect_failed_listing(1);
}

TEST_F(ListingCheckTest, StatesSegmentThatOnlyADownHolderRetains) {
  restart_node(0, {.retention_age = 10s});
  const SegmentId id = record_segment(0, 0);
  cluster.kill_node(cluster.find_holders(id).back());
  record_segment(1, 128);
  cluster.run_for(15s);
  const SegmentsListed event = cluster.request_listing(2, {.name = name});
  EXPECT_THAT(event.missing_segments, ElementsAre(id));
}

TEST_F(ListingCheckTest, StatesSegmentAtEveryMomentOfItsDeletionWhileTheOtherHolderIsDown) {
  restart_node(0, {.retention_age = 30s});
  const SegmentId id = record_on_two_pairs();
  cluster.kill_node(remote_site);
  cluster.run_for(3s);
  for (const TimePoint end_time = cluster.now + 20s; cluster.now < end_time;) {
    const SegmentsListed event = cluster.request_listing(8, {.name = name});
    ASSERT_EQ(event.segments.value().size() + event.missing_segments.size(), 2);
  }
  ASSERT_THAT(cluster.find_holders(id), ElementsAre(remote_site));
  cluster.start_node(remote_site);
  EXPECT_TRUE(cluster.check_replay(8, name));
}

/// The parameter is the index of the second segment, in the same extent or in another.
class OneRegionListingTest : public testing::TestWithParam<uint32_t> {};

TEST(MissedReloadTest, StatesNoLossOfAHolderThatTheTopologyLacks) {
  for (const size_t region_count : {1, 2}) {
    StorageCluster cluster({}, region_count, /*sites_per_region=*/5);
    const StreamName name = make_stream_name("r0.show");
    StorageCluster::Node& edge = cluster.get_node(3);
    edge.topology.emplace(cluster.topology).sites.pop_back();
    const size_t added_site = cluster.get_site_count() - 1;
    cluster.announce_change();
    cluster.upload_segment(0, name, 0, 100);
    const SegmentId id = cluster.upload_segment(added_site, name, 1, 100);
    cluster.run_for(1s);
    // With two regions, the other copy is lost and repair finds no store.
    for (size_t site = 0; site < 5 && region_count == 2; ++site) {
      cluster.set_full(site, true);
      if (cluster.get_node(site).disk.corrupt_segment(id)) {
        std::ignore = cluster.fetch_segment(site, name, id);
      }
    }
    edge.unreachable_site = added_site;
    cluster.announce_change();
    cluster.run_for(40s);
    const SegmentsListed event = cluster.request_listing(3, {.name = name});
    EXPECT_THAT(event.missing_segments, ElementsAre(id));
    EXPECT_TRUE(event.unavailability);
  }
}

TEST(RenumberedStoreTest, StatesNoLossOfAStoreThatHasANewNodeId) {
  StorageCluster cluster({}, /*region_count=*/1, /*sites_per_region=*/5);
  const StreamName name = make_stream_name("show");
  cluster.upload_segment(4, name, 0, 100);
  cluster.run_for(1s);
  cluster.kill_node(3);
  cluster.kill_node(4);
  cluster.get_node(3).disk.restore_snapshot(cluster.get_node(4).disk.get_snapshot());
  cluster.get_node(3).metadata.restore_snapshot(cluster.get_node(4).metadata.get_snapshot());
  cluster.topology.sites.pop_back();
  cluster.start_node(3);
  cluster.run_for(10s);
  const SegmentsListed event = cluster.request_listing(0, {.name = name});
  EXPECT_EQ(event.segments.value().size(), 1);
  EXPECT_THAT(event.missing_segments, IsEmpty());
}

TEST(RenumberedStoreTest, StatesLossOfARemovedStoreIfTheOtherHolderHasKeptItsNodeId) {
  StorageCluster cluster({}, /*region_count=*/1, /*sites_per_region=*/5);
  const StreamName name = make_stream_name("show");
  cluster.upload_segment(3, name, 0, 100);
  const SegmentId id = cluster.upload_segment(4, name, 1, 100);
  cluster.run_for(1s);
  cluster.kill_node(3);
  cluster.kill_node(4);
  cluster.topology.sites.pop_back();
  cluster.start_node(3);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.request_listing(0, {.name = name}).missing_segments, ElementsAre(id));
}

TEST(RenumberedStoreTest, StatesLossOfARemovedStoreWhoseNodeIdIsReused) {
  StorageCluster cluster({}, /*region_count=*/1, /*sites_per_region=*/5);
  const StreamName name = make_stream_name("show");
  cluster.upload_segment(2, name, 0, 100);
  const SegmentId id = cluster.upload_segment(3, name, 1, 100);
  cluster.run_for(1s);
  cluster.kill_node(3);
  cluster.kill_node(4);
  cluster.get_node(3).disk.restore_snapshot(cluster.get_node(4).disk.get_snapshot());
  cluster.get_node(3).metadata.restore_snapshot(cluster.get_node(4).metadata.get_snapshot());
  cluster.topology.sites.pop_back();
  cluster.start_node(3);
  cluster.run_for(10s);
  const SegmentsListed listing = cluster.request_listing(0, {.name = name});
  ASSERT_EQ(listing.segments.value().size(), 1);
  EXPECT_THAT(listing.missing_segments, ElementsAre(id));
}

/// One region, whose cell is sites 0 to 2.
class SoleCopyLossTest : public testing::Test {
 protected:
  SegmentId record_segment(size_t site, uint32_t index) {
    const SegmentId id = cluster.upload_segment(site, name, index, 100);
    cluster.run_for(200ms);
    return id;
  }

  /// Release 0.3.0 neither sends nor keeps `stored_segments`.
  void drop_stored_segment_marks() {
    cluster.edit_envelope = [](proto::storage::Envelope& envelope) {
      if (envelope.request().has_register_extent()) {
        envelope.mutable_request()
            ->mutable_register_extent()
            ->mutable_extent()
            ->clear_stored_segments();
      }
    };
  }

  /// Restarts `site` without the node id record, which release 0.3.0 does not write.
  void upgrade_node(size_t site) {
    cluster.kill_node(site);
    MemoryKeyValueStore::Entries entries = cluster.get_node(site).metadata.get_snapshot();
    ASSERT_EQ(entries.erase("storage/1/node_id"), 1);
    cluster.get_node(site).metadata.restore_snapshot(entries);
    cluster.start_node(site);
    cluster.run_for(5s);
  }

  void remove_last_site() {
    cluster.topology.sites.pop_back();
    cluster.kill_node(cluster.topology.sites.size());
    cluster.run_for(5s);
  }

  void renumber_last_site(size_t new_site) {
    remove_last_site();
    cluster.kill_node(new_site);
    const StorageCluster::Node& source = cluster.get_node(cluster.topology.sites.size());
    cluster.get_node(new_site).disk.restore_snapshot(source.disk.get_snapshot());
    cluster.get_node(new_site).metadata.restore_snapshot(source.metadata.get_snapshot());
    cluster.start_node(new_site);
    cluster.run_for(5s);
  }

  std::vector<SegmentId> list_missing_segments() {
    const SegmentsListed listing = cluster.request_listing(0, {.name = name});
    EXPECT_TRUE(listing.segments);
    return listing.missing_segments;
  }

  StorageCluster cluster{{}, /*region_count=*/1, /*sites_per_region=*/6};
  StreamName name = make_stream_name("show");
};

TEST_F(SoleCopyLossTest, StatesEverySegmentOfARemovedStoreBesideAnUpgradedOne) {
  record_segment(3, 0);
  upgrade_node(3);
  const std::array ids{record_segment(5, 1), record_segment(5, 2)};
  remove_last_site();
  EXPECT_THAT(list_missing_segments(), testing::ElementsAreArray(ids));
}

TEST_F(SoleCopyLossTest, StatesLossOfARemovedStoreBesideARenumberedOne) {
  record_segment(5, 0);
  const SegmentId id = record_segment(4, 1);
  renumber_last_site(3);
  EXPECT_THAT(list_missing_segments(), IsEmpty());
  remove_last_site();
  EXPECT_THAT(list_missing_segments(), ElementsAre(id));
}

TEST_F(SoleCopyLossTest, StatesUnmarkedLossOfAStoreThatIsRemovedAfterTheUpgrade) {
  drop_stored_segment_marks();
  record_segment(5, 0);
  const SegmentId id = record_segment(4, 1);
  upgrade_node(5);
  renumber_last_site(3);
  EXPECT_THAT(list_missing_segments(), IsEmpty());
  remove_last_site();
  EXPECT_THAT(list_missing_segments(), ElementsAre(id));
}

TEST_F(SoleCopyLossTest, StatesNoLossOfAStoreThatWasRenumberedBeforeTheUpgrade) {
  drop_stored_segment_marks();
  record_segment(5, 0);
  renumber_last_site(3);
  cluster.edit_envelope = {};
  upgrade_node(3);
  EXPECT_THAT(list_missing_segments(), IsEmpty());
}

TEST_F(SoleCopyLossTest, KnownIssueStatesLossOfAStoreThatWasRemovedBeforeTheUpgrade) {
  drop_stored_segment_marks();
  record_segment(3, 0);
  const SegmentId id = record_segment(5, 1);
  remove_last_site();
  cluster.edit_envelope = {};
  upgrade_node(3);
  const std::vector<SegmentId> missing_ids = list_missing_segments();
  expect_known_issue([&] { EXPECT_THAT(missing_ids, ElementsAre(id)); });
}

TEST_F(SoleCopyLossTest, StatesLossOfAReplacedDiskAfterEveryMemberHasRestarted) {
  record_segment(3, 0);
  const SegmentId id = record_segment(4, 1);
  cluster.wipe_node(4);
  for (const size_t site : {0, 1, 2}) {
    cluster.kill_node(site);
    cluster.start_node(site);
  }
  cluster.run_for(5s);
  EXPECT_THAT(list_missing_segments(), ElementsAre(id));
}

TEST_F(SoleCopyLossTest, KnownIssueStatesLossAfterAnotherHolderHasDeletedItsPartOfTheExtent) {
  cluster.kill_node(3);
  cluster.get_node(3).config = StorageConfig{.retention_age = 20s};
  cluster.start_node(3);
  record_segment(3, 0);
  const SegmentId id = record_segment(4, 1);
  record_segment(5, 128);
  cluster.run_for(40s);
  ASSERT_EQ(cluster.list_segments(0, name).value().size(), 2);
  cluster.kill_node(4);
  const std::vector<SegmentId> missing_ids = list_missing_segments();
  expect_known_issue([&] { EXPECT_THAT(missing_ids, ElementsAre(id)); });
}

TEST(AddedRegionLossTest, KnownIssueStatesLossOfASoleCopyAfterARegionIsAdded) {
  StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/5);
  const auto sites = cluster.topology.sites;
  const auto restart_deployment = [&](size_t site_count) {
    for (size_t site = 0; site < cluster.topology.sites.size(); ++site) {
      cluster.kill_node(site);
    }
    cluster.topology.sites = sites;
    cluster.topology.sites.resize(site_count);
    for (size_t site = 0; site < site_count; ++site) {
      cluster.start_node(site);
    }
    cluster.run_for(5s);
  };
  restart_deployment(5);
  const StreamName name = make_stream_name("r0.show");
  cluster.upload_segment(3, name, 0, 100);
  const SegmentId id = cluster.upload_segment(4, name, 1, 100);
  cluster.run_for(1s);
  cluster.wipe_node(4);
  ASSERT_THAT(cluster.request_listing(0, {.name = name}).missing_segments, ElementsAre(id));
  restart_deployment(10);
  const SegmentsListed listing = cluster.request_listing(0, {.name = name});
  ASSERT_EQ(listing.segments.value().size(), 1);
  expect_known_issue([&] { EXPECT_THAT(listing.missing_segments, ElementsAre(id)); });
}

TEST_F(SoleCopyLossTest, StatesNoLossWhileRetentionDeletesPartsOfAGrowingExtent) {
  cluster.get_node(3).config = StorageConfig{.retention_age = 5s};
  cluster.get_node(4).config = StorageConfig{.retention_bytes = 1};
  for (const size_t site : {3, 4}) {
    cluster.kill_node(site);
    cluster.start_node(site);
  }
  record_segment(5, 0);
  record_segment(3, 1);
  for (uint32_t index = 2; index < 300; ++index) {
    if (index < 150) {
      cluster.upload_segment(4, name, index, 100);
    }
    cluster.run_for(5ms * (cluster.random() % 100));
    ASSERT_THAT(list_missing_segments(), IsEmpty()) << index;
  }
  EXPECT_EQ(cluster.list_segments(0, name).value().size(), 1);
}

TEST(RemovedRegionTest, ListingIsPartialOnlyIfARemovedStoreHadASoleCopy) {
  StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/2);
  const StreamName complete_name = make_stream_name("r0.complete");
  const StreamName partial_name = make_stream_name("r0.partial");
  cluster.upload_segment(2, complete_name, 0, 100);
  cluster.upload_segment(2, partial_name, 0, 100);
  cluster.run_for(1s);
  cluster.set_full(0, true);
  cluster.set_full(1, true);
  cluster.upload_segment(2, partial_name, 128, 100);
  cluster.run_for(1s);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
  }
  cluster.topology.sites.resize(2);
  cluster.start_node(0);
  cluster.start_node(1);
  cluster.run_for(5s);
  for (const StreamName& name : {complete_name, partial_name}) {
    const SegmentsListed listing = cluster.request_listing(1, {.name = name});
    EXPECT_EQ(listing.segments.value().size(), 1);
    EXPECT_EQ(listing.is_partial, name == partial_name);
  }
}

TEST_P(OneRegionListingTest, StatesSegmentOfADownStore) {
  StorageCluster cluster({}, 1, 5);
  const StreamName name = make_stream_name("r0.show");
  const std::array ids{cluster.upload_segment(0, name, 0, 100),
                       cluster.upload_segment(1, name, GetParam(), 100)};
  cluster.run_for(1s);
  for (const size_t site : {0, 1}) {
    cluster.kill_node(site);
    const SegmentsListed early = cluster.request_listing(2, {.name = name});
    EXPECT_THAT(early.missing_segments, ElementsAre(ids[site]));
    EXPECT_TRUE(early.unavailability);
    cluster.run_for(30s);
    const SegmentsListed late = cluster.request_listing(2, {.name = name});
    EXPECT_EQ(late.segments.value().size(), 1);
    EXPECT_THAT(late.missing_segments, ElementsAre(ids[site]));
    EXPECT_FALSE(late.unavailability);
    cluster.start_node(site);
    cluster.run_for(5s);
  }
  cluster.kill_node(3);
  EXPECT_EQ(cluster.list_segments(2, name).value().size(), 2);
}

INSTANTIATE_TEST_SUITE_P(Indexes, OneRegionListingTest, testing::Values(1, 128));

TEST(ExpiryReportTest, StatesNoLossAtCommonRetentionAgeWhileOneHolderIsDown) {
  StorageCluster cluster({.retention_age = 20s});
  const StreamName name = make_stream_name("r2.show");
  const SegmentId id = cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(1s);
  cluster.kill_node(cluster.find_holders(id).back());
  cluster.run_for(15s);
  cluster.upload_segment(0, name, 128, 100);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.list_segments(1, name).value().size(), 1);
}

TEST(ExpiryReportTest, StatesNoLossWhenSizeLimitDeletesSegmentOfAReplacedHolder) {
  StorageCluster cluster({.retention_bytes = 150'000}, 2, 4);
  const StreamName name = make_stream_name("r0.show");
  const SegmentId id = cluster.upload_segment(0, name, 0, 100'000);
  cluster.run_for(1s);
  const size_t lost_site = cluster.find_holders(id).back();
  cluster.kill_node(lost_site);
  for (uint32_t extent = 1; extent < 12; ++extent) {
    cluster.run_for(60s);
    cluster.upload_segment(0, name, 128 * extent, 100'000);
  }
  cluster.run_for(60s);
  ASSERT_THAT(cluster.find_holders(id), ElementsAre(lost_site));
  EXPECT_THAT(cluster.request_listing(1, {.name = name}).missing_segments, IsEmpty());
}

/// A holder is lost and replaced, and then the other two restart and delete their copies early.
class ReplacedHolderTest : public ListingCheckTest {
 protected:
  ReplacedHolderTest() : id(record_segment(0, 0)) {
    remote_site = cluster.find_holders(id).back();
    lose_sites(std::array{remote_site});
    holders = cluster.find_holders(id);
    std::erase(holders, remote_site);
  }

  /// `delay` passes between the last restart and the deletion.
  void expect_empty_listing_after_deletion(Duration delay) {
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.set_full(site, true);
    }
    for (const size_t site : holders) {
      restart_node(site, {.retention_age = delay});
    }
    cluster.run_for(delay + 60s);
    ASSERT_THAT(cluster.find_holders(id), ElementsAre(remote_site));
    const auto segments = cluster.list_segments(8, name);
    ASSERT_TRUE(segments) << segments.error().message;
    EXPECT_THAT(*segments, IsEmpty());
  }

  SegmentId id;
  std::vector<size_t> holders;
};

TEST_F(ReplacedHolderTest, StatesNoLossOfDeletionJustAfterARestart) {
  expect_empty_listing_after_deletion(1s);
}

TEST_F(ReplacedHolderTest, StatesNoLossAfterDeletionOfAnUnverifiedRepairCopy) {
  constexpr size_t last_site = 8;
  ASSERT_LT(holders.back(), last_site);
  for (size_t site = 1; site < last_site; ++site) {
    cluster.set_full(site, true);
  }
  restart_node(0, {.retention_bytes = 5000});
  cluster.kill_node(holders.back());
  cluster.get_node(holders.back()).disk.restore_snapshot({});
  cluster.run_for(33s);
  ASSERT_TRUE(cluster.get_node(last_site).disk.has_intact_segment(id));
  // Displaces the source of that copy.
  cluster.upload_segment(0, make_stream_name("r2.other"), 0, 10'000);
  cluster.run_for(100ms);
  // Otherwise site 0 has room for the copy again, and repair returns it.
  cluster.set_full(0, true);
  cluster.run_for(2900ms);
  restart_node(last_site, {.retention_bytes = 1});
  cluster.run_for(60s);
  ASSERT_THAT(cluster.find_holders(id), ElementsAre(remote_site));
  EXPECT_TRUE(cluster.list_segments(8, name));
}

TEST_F(ReplacedHolderTest, StatesNoLossIfTheReplacementPrecedesTheMetadata) {
  for (const size_t site : holders) {
    cluster.get_node(site).metadata.restore_snapshot({});
  }
  expect_empty_listing_after_deletion(10s);
}

TEST_F(ListingCheckTest, HolderWithHungDiskDelaysOnlyOneFetch) {
  const std::array ids{record_segment(0, 0), record_segment(0, 1)};
  cluster.get_node(0).is_disk_stalled = true;
  ASSERT_TRUE(cluster.fetch_segment(0, name, ids[0]));
  const TimePoint start_time = cluster.now;
  ASSERT_TRUE(cluster.fetch_segment(0, name, ids[1]));
  EXPECT_LT(cluster.now - start_time, 1s);
}

TEST(ExpiryReportTest, StatesNoLossWhileTheReportIsInFlight) {
  StorageCluster cluster({.retention_age = 10s});
  const StreamName name = make_stream_name("r2.show");
  const SegmentId id = cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(8s);
  cluster.filter = [](size_t source, size_t destination) -> std::optional<Duration> {
    return source != 1 && destination >= member_sites[0] ? 500ms : 0ms;
  };
  for (const TimePoint end_time = cluster.now + 5s; cluster.now < end_time;) {
    ASSERT_THAT(cluster.request_listing(1, {.name = name}).missing_segments, IsEmpty());
  }
  EXPECT_THAT(cluster.find_holders(id), IsEmpty());
}

TEST(ExpiryReportTest, ReportOutlastsARestartWithoutQuorum) {
  StorageCluster cluster({.retention_age = 10s});
  const StreamName name = make_stream_name("r2.show");
  const SegmentId id = cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(1s);
  const std::vector<size_t> holders = cluster.find_holders(id);
  for (const size_t site : member_sites) {
    cluster.set_isolated(site, true);
  }
  cluster.run_for(15s);
  for (const size_t site : holders) {
    cluster.kill_node(site);
    cluster.start_node(site);
  }
  for (const size_t site : member_sites) {
    cluster.set_isolated(site, false);
  }
  cluster.run_for(60s);
  const SegmentsListed event = cluster.request_listing(1, {.name = name});
  EXPECT_THAT(event.segments.value(), IsEmpty());
  EXPECT_THAT(event.missing_segments, IsEmpty());
}

/// Member 6 misses the report of a deletion, after which the other members delete their entries.
class StaleMemberTest : public testing::Test {
 protected:
  StaleMemberTest() {
    cluster.upload_segment(0, name, 0, 100);
    cluster.run_for(5s);
  }

  void restore_members(const MemoryKeyValueStore::Entries& backup) {
    for (const size_t site : member_sites) {
      cluster.kill_node(site);
      cluster.get_node(site).metadata.restore_snapshot(backup);
    }
    for (const size_t site : member_sites) {
      cluster.start_node(site);
    }
    cluster.run_for(10s);
  }

  void expect_no_loss_for(Duration duration) {
    for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time;) {
      ASSERT_THAT(cluster.request_listing(6, {.name = name}).missing_segments, IsEmpty());
      cluster.run_for(100ms);
    }
  }

  StorageCluster cluster{{.retention_age = 10s}};
  StreamName name = make_stream_name("r2.show");
};

TEST_F(StaleMemberTest, StatesNoLossAfterShortIsolation) {
  cluster.set_isolated(6, true);
  cluster.run_for(15s);
  cluster.set_isolated(6, false);
  expect_no_loss_for(200s);
}

TEST_F(StaleMemberTest, StatesNoLossAfterLongIsolation) {
  cluster.set_isolated(6, true);
  cluster.run_for(200s);
  cluster.set_isolated(6, false);
  cluster.run_for(2s);
  expect_no_loss_for(10s);
}

TEST_F(StaleMemberTest, StatesNoLossAfterDowntime) {
  cluster.kill_node(6);
  cluster.run_for(200s);
  cluster.start_node(6);
  expect_no_loss_for(10s);
  EXPECT_EQ(cluster.get_metric(6, "storage_index_entries"), 0);
}

TEST_F(StaleMemberTest, RestoredMemberOfACellOfFourErasesExpiredEntry) {
  CellSpec cell{.region = "r2", .version = 1};
  for (const size_t site : {5, 6, 7, 8}) {
    cell.members.push_back(StorageCluster::get_node_id(site));
  }
  cluster.topology.cells.push_back(cell);
  cluster.announce_change();
  const MemoryKeyValueStore::Entries backup = cluster.get_node(6).metadata.get_snapshot();
  cluster.run_for(200s);
  cluster.kill_node(6);
  cluster.get_node(6).metadata.restore_snapshot(backup);
  cluster.start_node(6);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_metric(6, "storage_index_entries"), 0);
}

TEST_F(StaleMemberTest, StatesNoLossAfterEveryMemberIsRestoredFromABackup) {
  const MemoryKeyValueStore::Entries backup = cluster.get_node(6).metadata.get_snapshot();
  cluster.run_for(30s);
  cluster.kill_node(0);
  cluster.start_node(0);
  restore_members(backup);
  expect_no_loss_for(1s);
}

TEST_F(StaleMemberTest, RestoredMembersExpectSegmentUntilEveryHolderHasDeletedIt) {
  const MemoryKeyValueStore::Entries backup = cluster.get_node(6).metadata.get_snapshot();
  cluster.run_for(30s);
  cluster.kill_node(0);
  restore_members(backup);
  EXPECT_FALSE(cluster.list_segments(1, name));
  cluster.start_node(0);
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.list_segments(1, name));
}

TEST_F(StaleMemberTest, StatesNoLossAfterRestoringABackupOlderThanTheRetention) {
  const MemoryKeyValueStore::Entries backup = cluster.get_node(6).metadata.get_snapshot();
  cluster.run_for(30s);
  cluster.upload_segment(0, name, 128, 100);
  cluster.run_for(30s);
  restore_members(backup);
  const SegmentsListed event = cluster.request_listing(1, {.name = name});
  EXPECT_TRUE(event.segments);
  EXPECT_THAT(event.missing_segments, IsEmpty());
}

TEST_F(StaleMemberTest, StatesNoLossOfSegmentThatTheOldestReleaseHasDeleted) {
  // Release 0.2.0 advances only this uptime key, and neither records nor reports a deletion.
  for (const size_t site : cluster.find_holders(*cluster.acknowledged_ids.begin())) {
    StorageCluster::Node& node = cluster.get_node(site);
    cluster.kill_node(site);
    storage::save_duration(node.metadata, "storage/1/uptime", 60s);
    node.metadata.complete_operations(cluster.now);
    node.disk.erase_segments({{node.disk.get_snapshot().begin()->first}});
    node.disk.complete_operations(cluster.now);
    cluster.start_node(site);
  }
  cluster.run_for(30s);
  const SegmentsListed event = cluster.request_listing(1, {.name = name});
  EXPECT_TRUE(event.segments);
  EXPECT_THAT(event.missing_segments, IsEmpty());
}

TEST_F(StaleMemberTest, StatesLossAfterADowntimeLongerThanTheRetention) {
  const SegmentId id = *cluster.acknowledged_ids.begin();
  const std::vector<size_t> holder_sites = cluster.find_holders(id);
  for (const size_t site : holder_sites) {
    cluster.kill_node(site);
    cluster.get_node(site).disk.restore_snapshot({});
  }
  cluster.run_for(60s);
  for (const size_t site : holder_sites) {
    cluster.start_node(site);
  }
  EXPECT_THAT(cluster.request_listing(1, {.name = name}).missing_segments, ElementsAre(id));
}

TEST_F(StaleMemberTest, KnownIssueStatesNoLossIfTheIngestNodeIsRestoredWithTheMembers) {
  const MemoryKeyValueStore::Entries backup = cluster.get_node(6).metadata.get_snapshot();
  const MemoryKeyValueStore::Entries ingest_backup = cluster.get_node(0).metadata.get_snapshot();
  cluster.run_for(60s);
  cluster.kill_node(0);
  cluster.get_node(0).metadata.restore_snapshot(ingest_backup);
  restore_members(backup);
  cluster.start_node(0);
  const SegmentsListed event = cluster.request_listing(1, {.name = name});
  expect_known_issue([&] { EXPECT_THAT(event.missing_segments, IsEmpty()); });
}

TEST_F(StaleMemberTest, KeepsEntryWhoseHoldersAreDown) {
  for (size_t site = 0; site < 6; ++site) {
    cluster.kill_node(site);
  }
  cluster.run_for(200s);
  cluster.kill_node(6);
  cluster.start_node(6);
  cluster.run_for(200s);
  for (const size_t site : member_sites) {
    EXPECT_EQ(cluster.get_metric(site, "storage_index_entries"), 1);
  }
}

TEST_F(ListingCheckTest, TakesNoRecentBroadcastForFinishedWithoutQuorum) {
  record_segment(0, 0);
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  ASSERT_FALSE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
  for (const size_t site : member_sites) {
    cluster.set_isolated(site, true);
  }
  EXPECT_TRUE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
}

TEST_F(ListingCheckTest, BroadcastRunsUnlessAQuorumDeniesIt) {
  record_segment(0, 0);
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  cluster.get_node(6).live_generation = 1;
  EXPECT_FALSE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
  cluster.get_node(8).live_generation = 1;
  EXPECT_TRUE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
  cluster.kill_node(8);
  EXPECT_TRUE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
}

TEST(TwoSiteListingTest, KeepsBroadcastRunningWhileItsSoleRegistrarIsCutOff) {
  StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("r0.show");
  cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(1s);
  cluster.set_isolated(0, true);
  EXPECT_TRUE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
  cluster.run_for(25s);
  EXPECT_TRUE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
}

TEST(TwoSiteListingTest, KnownIssueKeepsBroadcastRunningDuringLongCutOfItsSoleRegistrar) {
  StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("r0.show");
  cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(1s);
  cluster.set_isolated(0, true);
  cluster.run_for(31s);
  const bool is_running = cluster.list_segments(1, name).value().at(0).is_stream_recording;
  expect_known_issue([&] { EXPECT_TRUE(is_running); });
}

TEST(TwoSiteListingTest, RestartAfterLossOfTheSoleRegistrarReopensNoBroadcast) {
  StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("r0.show");
  cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(1s);
  cluster.kill_node(0);
  cluster.run_for(31s);
  cluster.kill_node(1);
  cluster.start_node(1);
  EXPECT_FALSE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
}

TEST(TwoSiteListingTest, LossOfTheSoleRegistrarReopensNoBroadcast) {
  StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("r0.show");
  cluster.upload_segment(0, name, 0, 100);
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  cluster.run_for(1s);
  cluster.kill_node(0);
  EXPECT_FALSE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
}

TEST_F(ListingCheckTest, KeepsBroadcastRunningDuringLongPartition) {
  record_segment(6, 0);
  for (const size_t site : member_sites) {
    cluster.set_isolated(site, true);
  }
  cluster.run_for(40s);
  EXPECT_TRUE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
  cluster.get_node(6).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  for (const size_t site : member_sites) {
    cluster.set_isolated(site, false);
  }
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
}

TEST_F(ListingCheckTest, KeepsBroadcastRunningThatCanResumeBeyondAPartition) {
  ASSERT_TRUE(cluster.get_node(0).storage->start_recording(
      static_cast<PublisherId>(name.get_id()), name,
      {.generation = 1, .start_nonce = 7, .attempt = 1}, {.has_client_segments = true}));
  record_segment(0, 0);
  for (const size_t site : member_sites) {
    cluster.set_isolated(site, true);
  }
  cluster.run_for(1s);
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  cluster.run_for(40s);
  EXPECT_TRUE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
}

TEST_F(ListingCheckTest, LossOfTheCellReopensNoBroadcastThatHasJustEnded) {
  const auto publisher = static_cast<PublisherId>(name.get_id());
  Storage& storage = *cluster.get_node(6).storage;
  ASSERT_TRUE(storage.start_recording(publisher, name,
                                      {.generation = 1, .start_nonce = 7, .attempt = 1},
                                      {.has_client_segments = true}));
  cluster.upload_segment(6, name, 0);
  storage.stop_recording(publisher, cluster.now, /*ends_stream=*/true);
  cluster.run_for(1s);
  for (const size_t site : member_sites) {
    cluster.kill_node(site);
  }
  cluster.run_for(40s);
  EXPECT_FALSE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
}

TEST_F(ListingCheckTest, EndsBroadcastWhoseIngestNodeIsTheSecondLostMember) {
  lose_sites(std::array<size_t, 1>{7});
  record_segment(6, 0);
  lose_sites(std::array<size_t, 1>{6});
  EXPECT_FALSE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
}

TEST_F(ListingCheckTest, KeepsBroadcastRunningAfterRestartDuringPartition) {
  const size_t holder_site = cluster.find_holders(record_segment(6, 0)).front();
  for (const size_t site : member_sites) {
    cluster.set_isolated(site, true);
  }
  restart_node(holder_site);
  cluster.run_for(100s);
  EXPECT_TRUE(cluster.list_segments(1, name).value().at(0).is_stream_recording);
}

class InterruptedBroadcastTest : public ListingCheckTest {
 protected:
  void set_cell_isolated(bool is_isolated) {
    for (const size_t site : member_sites) {
      cluster.set_isolated(site, is_isolated);
    }
  }

  void set_live_generation(std::optional<uint64_t> generation) {
    for (const size_t site : member_sites) {
      cluster.get_node(site).live_generation = generation;
    }
  }

  /// Site 6 sends a segment to site 3 as release 0.3.0 does.
  void write_segment_of_older_release() {
    const SegmentId id{name.get_id(), 1, 7, 0};
    const SharedBytes bytes = make_segment(id, 100);
    storage::pb::Request request;
    storage::pb::WriteChunk& chunk = *request.mutable_write_chunk();
    storage::to_proto(id, chunk.mutable_id());
    chunk.set_stream_name(name.get_text());
    chunk.set_size_bytes(bytes.size());
    chunk.set_checksum(read_segment_checksum(bytes.get_span()));
    StorageCluster::Node& node = cluster.get_node(6);
    const storage::PeerTracker peers(node, cluster.now);
    storage::TimerQueue timers;
    storage::RpcEndpoint rpc(BootId{1}, node, peers, node, timers, {});
    rpc.start_call(StorageCluster::get_node_id(3), request, bytes, {}, {}, cluster.now);
  }

  /// Returns the site of the holder, which is down.
  size_t end_broadcast_without_holder() {
    const size_t holder_site = cluster.find_holders(record_segment(0, 0)).back();
    cluster.kill_node(holder_site);
    cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()),
                                                cluster.now);
    cluster.run_for(10s);
    return holder_site;
  }

  bool is_broadcast_running() {
    return cluster.list_segments(1, name).value().at(0).is_stream_recording;
  }
};

TEST_F(InterruptedBroadcastTest, OutlastsRestartOfBothHoldersUntilTheCellReturns) {
  const std::vector<size_t> holder_sites = cluster.find_holders(record_segment(0, 0));
  for (const bool expected : {true, false}) {
    set_cell_isolated(true);
    for (const size_t site : holder_sites) {
      restart_node(site);
    }
    cluster.run_for(200s);
    EXPECT_EQ(is_broadcast_running(), expected);
    set_cell_isolated(false);
    cluster.run_for(1s);
  }
}

TEST_F(InterruptedBroadcastTest, RestartWithoutQuorumReopensNoBroadcastThatHasJustEnded) {
  const std::vector<size_t> holder_sites = cluster.find_holders(record_segment(0, 0));
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  cluster.run_for(100ms);
  set_cell_isolated(true);
  for (const size_t site : holder_sites) {
    restart_node(site);
  }
  cluster.run_for(40s);
  EXPECT_FALSE(is_broadcast_running());
}

TEST_F(InterruptedBroadcastTest, OutlastsAShortReturnOfTheCell) {
  set_live_generation(1);
  record_segment(6, 0);
  for (const Duration duration : {600ms, 40'000ms, 40'000ms}) {
    set_cell_isolated(true);
    cluster.run_for(duration);
    EXPECT_TRUE(is_broadcast_running());
    set_cell_isolated(false);
    cluster.run_for(200ms);
  }
}

TEST_F(InterruptedBroadcastTest, CellOfTheOldestReleaseDeniesNoBroadcast) {
  cluster.edit_envelope = [](storage::pb::Envelope& envelope) {
    if (envelope.has_response()) {
      envelope.mutable_response()->clear_live_generation();
    }
  };
  write_segment_of_older_release();
  cluster.run_for(1500ms);
  set_cell_isolated(true);
  cluster.run_for(40s);
  EXPECT_TRUE(is_broadcast_running());
}

TEST_F(InterruptedBroadcastTest, StoreThatMissedTheEndReopensNoBroadcast) {
  const size_t holder_site = end_broadcast_without_holder();
  ASSERT_FALSE(is_broadcast_running());
  set_cell_isolated(true);
  cluster.start_node(holder_site);
  cluster.run_for(100s);
  EXPECT_FALSE(is_broadcast_running());
}

TEST_F(InterruptedBroadcastTest, StoreThatMissedTheEndReopensNoBroadcastAfterALongDowntime) {
  const size_t holder_site = end_broadcast_without_holder();
  cluster.run_for(5min);
  set_cell_isolated(true);
  cluster.start_node(holder_site);
  for (const Duration duration : {2s, 60s}) {
    cluster.run_for(duration);
    EXPECT_FALSE(is_broadcast_running());
  }
}

TEST_F(InterruptedBroadcastTest, KnownIssueRestartOfEveryStoreReopensNoBroadcastWhoseEndOneMissed) {
  const size_t holder_site = end_broadcast_without_holder();
  ASSERT_FALSE(is_broadcast_running());
  restart_node(0);
  cluster.run_for(10s);
  set_cell_isolated(true);
  cluster.start_node(holder_site);
  cluster.run_for(100s);
  const bool is_running = is_broadcast_running();
  expect_known_issue([&] { EXPECT_FALSE(is_running); });
}

TEST_F(InterruptedBroadcastTest, KnownIssueLossOfTheCellBeforeThePollReopensNoBroadcast) {
  write_segment_of_older_release();
  cluster.run_for(500ms);
  set_cell_isolated(true);
  cluster.run_for(40s);
  const bool is_running = is_broadcast_running();
  expect_known_issue([&] { EXPECT_FALSE(is_running); });
}

TEST_F(InterruptedBroadcastTest, KeepsBroadcastOfOlderIngestNodeRunning) {
  set_live_generation(1);
  write_segment_of_older_release();
  cluster.run_for(5s);
  set_cell_isolated(true);
  cluster.run_for(40s);
  EXPECT_TRUE(is_broadcast_running());
}

TEST_F(InterruptedBroadcastTest, ReopensNoBroadcastThatHasEndedAtOlderIngestNode) {
  set_live_generation(1);
  write_segment_of_older_release();
  cluster.run_for(1500ms);
  set_live_generation(std::nullopt);
  cluster.run_for(1200ms);
  set_cell_isolated(true);
  cluster.run_for(40s);
  EXPECT_FALSE(is_broadcast_running());
}

TEST_F(ListingCheckTest, KeepsEntryForHolderWithLongerRetentionThanTheMembers) {
  for (const size_t site : {0, 6, 7, 8}) {
    restart_node(site, {.retention_age = 5s});
    cluster.run_for(3s);
  }
  remote_site = cluster.find_holders(record_segment(0, 0)).back();
  cluster.run_for(300s);
  EXPECT_TRUE(cluster.check_replay(remote_site, name));
}

}  // namespace
}  // namespace zephyr
