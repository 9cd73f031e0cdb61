#include "storage/listing_fixture.h"

// Without a proof from the catalog, a listing fails unless it may be partial.
namespace zephyr {
namespace {

using testing::ElementsAre;

TEST_F(ListingTest, FailsWithoutQuorumWhenSecondHolderDepartsJustBeforeRepair) {
  record_on_two_pairs();
  lose_catalog();
  cluster.kill_node(0);
  cluster.run_for(29s);
  cluster.kill_node(remote_site);
  expect_failed_listing(2);
}

class DeletionCheckTest : public ListingTest {
 protected:
  bool can_list(size_t site) {
    return cluster
        .request_listing(site,
                         {.name = name, .allows_partial = true, .requires_deletion_check = true})
        .segments.has_value();
  }

  Result<SharedBytes> fetch_segment(size_t site, bool omits_bytes = false) {
    StorageCluster::Node& node = cluster.get_node(site);
    node.storage->fetch_segment({.name = name,
                                 .id = id,
                                 .allows_partial = true,
                                 .requires_deletion_check = true,
                                 .omits_bytes = omits_bytes},
                                cluster.now);
    while (node.fetched.empty()) {
      cluster.run_for(10ms);
    }
    return std::exchange(node.fetched, {}).front();
  }

  void delete_recording() {
    cluster.get_node(1).storage->delete_recordings({name, 0, 1, [](const auto&) {}}, cluster.now);
    cluster.run_for(1s);
  }

  SegmentId id = record_segment(0, 0);
};

TEST_F(DeletionCheckTest, CutOffEdgeServesNoPartialReplay) {
  cluster.set_isolated(0, true);
  delete_recording();
  EXPECT_FALSE(can_list(0));
  EXPECT_FALSE(fetch_segment(0));
  EXPECT_FALSE(fetch_segment(0, /*omits_bytes=*/true));
}

TEST_F(DeletionCheckTest, MemberThatIsCatchingUpCountsForAPartialReplay) {
  cluster.kill_node(6);
  restart_node(7);
  cluster.run_for(3s);
  expect_failed_listing(0);
  EXPECT_TRUE(can_list(0));
  EXPECT_TRUE(fetch_segment(0));
}

TEST_F(DeletionCheckTest, FetchWithoutBytesSucceedsAfterTheExpiry) {
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    restart_node(site, {.retention_age = 10s});
    cluster.run_for(3s);
  }
  cluster.run_for(100s);
  ASSERT_FALSE(fetch_segment(2));
  EXPECT_TRUE(fetch_segment(2, /*omits_bytes=*/true));
}

TEST_F(DeletionCheckTest, FetchWithoutBytesFailsAfterTheDeletion) {
  EXPECT_TRUE(fetch_segment(2, /*omits_bytes=*/true).value().empty());
  delete_recording();
  EXPECT_FALSE(fetch_segment(2, /*omits_bytes=*/true));
}

TEST_F(ListingTest, FailsWithoutQuorumWhenRepairHadNoTarget) {
  record_on_two_pairs();
  lose_catalog();
  for (const size_t site : {1, 2}) {
    cluster.set_full(site, true);
  }
  lose_sites(std::array<size_t, 2>{0, remote_site});
  expect_failed_listing(2);
}

TEST_F(ListingTest, FailsWithoutQuorumWhileOneHolderIsEmptyAndTheOtherIsDown) {
  record_on_two_pairs();
  lose_catalog();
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

TEST_F(ListingTest, FailsWithoutQuorumWhenHolderDepartsBeforeItRefillsAnEmptyOne) {
  record_on_two_pairs();
  lose_catalog();
  cluster.get_node(remote_site).is_disk_stalled = true;
  cluster.kill_node(0);
  cluster.get_node(0).disk.restore_snapshot({});
  cluster.start_node(0);
  cluster.run_for(3s);
  cluster.kill_node(remote_site);
  expect_failed_listing(2);
}

TEST_F(ListingTest, ListsWithoutQuorumWhenHolderIsLostAsItHasRefilledAnEmptyOne) {
  const SegmentId id = record_on_two_pairs();
  lose_catalog();
  cluster.kill_node(0);
  cluster.get_node(0).disk.restore_snapshot({});
  cluster.start_node(0);
  for (int step = 0; step < 2000 && !cluster.get_node(0).disk.has_intact_segment(id); ++step) {
    cluster.run_for(5ms);
  }
  cluster.kill_node(remote_site);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingTest, ListsWithoutQuorumWhenHolderIsLostAsItHasRepairedToAnotherStore) {
  const SegmentId id = record_on_two_pairs();
  lose_catalog();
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

TEST_F(ListingTest, ListsWhenHolderIsLostAsItHasRefilledManyExtents) {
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
  lose_catalog();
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

TEST_F(ListingTest, ListsWithoutQuorumWhenReplacedHolderReturnsEmpty) {
  lose_members_and_holders();
  cluster.wipe_node(0);
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.check_replay(2, name));
  EXPECT_TRUE(cluster.check_replay(0, name));
}

TEST_F(ListingTest, FailsWhileRebuiltIndexLacksExtentOfAnEmptyAndADownHolder) {
  record_on_two_pairs();
  cluster.kill_node(remote_site);
  cluster.wipe_node(0);
  for (const size_t site : member_sites) {
    cluster.wipe_node(site);
  }
  cluster.run_for(10s);
  expect_failed_listing(2);
}

TEST_F(ListingTest, OmitsNoSegmentOfAStaleAndADownHolderWithoutQuorum) {
  cluster.upload_segment(0, make_stream_name("r2.other"), 0, 100);
  cluster.run_for(1s);
  const MemorySegmentDisk::Entries backup = cluster.get_node(0).disk.get_snapshot();
  const SegmentId id = record_on_two_pairs();
  lose_catalog();
  cluster.kill_node(remote_site);
  cluster.kill_node(0);
  cluster.get_node(0).disk.restore_snapshot(backup);
  cluster.start_node(0);
  const SegmentsListed event = cluster.request_listing(2, {.name = name});
  ASSERT_FALSE(event.has_catalog_quorum);
  const bool is_omitted = event.segments &&
                          std::ranges::count(*event.segments, id, &SegmentInfo::id) == 0 &&
                          std::ranges::count(event.missing_segments, id) == 0;
  EXPECT_FALSE(is_omitted);
}

TEST_F(ListingTest, FailsWithoutQuorumWhileOneHolderIsRestoredAndTheOtherIsDown) {
  cluster.upload_segment(0, make_stream_name("r2.other"), 0, 100);
  cluster.run_for(2s);
  const MemorySegmentDisk::Entries segments = cluster.get_node(0).disk.get_snapshot();
  const MemoryKeyValueStore::Entries metadata = cluster.get_node(0).metadata.get_snapshot();
  record_on_two_pairs();
  lose_catalog();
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

TEST_F(ListingTest, RestoredHolderAnswersNoListingBeforeItsBootCheck) {
  cluster.upload_segment(0, make_stream_name("r2.other"), 0, 100);
  cluster.run_for(2s);
  const MemorySegmentDisk::Entries segments = cluster.get_node(0).disk.get_snapshot();
  record_on_two_pairs();
  lose_catalog();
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

TEST_F(ListingTest, ListsWithoutQuorumWhenOneHolderRestartsAndTheOtherIsDown) {
  record_on_two_pairs();
  lose_catalog();
  cluster.kill_node(remote_site);
  restart_node(0);
  EXPECT_TRUE(cluster.check_replay(2, name));
  cluster.kill_node(0);
  cluster.get_node(0).metadata.restore_snapshot({});
  cluster.start_node(0);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingTest, FailsWithoutQuorumWhileOneCopyIsCorruptAndTheOtherIsDown) {
  const SegmentId id = record_on_two_pairs();
  lose_catalog();
  cluster.kill_node(remote_site);
  ASSERT_TRUE(cluster.get_node(0).disk.corrupt_segment(id));
  ASSERT_FALSE(cluster.fetch_segment(0, name, id));
  expect_failed_listing(2);
  cluster.run_for(40s);
  expect_failed_listing(2);
  cluster.start_node(remote_site);
  cluster.run_for(40s);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingTest, IsPartialWhileStoresRecordBeyondAPartition) {
  record_beyond_partition();
  EXPECT_TRUE(cluster.request_listing(2, {.name = name, .allows_partial = true}).is_partial);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.get_node(site).partition_index = 0;
  }
  cluster.announce_change();
  EXPECT_FALSE(cluster.request_listing(2, {.name = name, .allows_partial = true}).is_partial);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingTest, OmitsNoSegmentOfStoresThatReturnBeyondAPartition) {
  const SegmentId id = record_beyond_partition();
  const SegmentsListed event = cluster.request_listing(2, {.name = name});
  ASSERT_FALSE(event.has_catalog_quorum);
  const bool is_omitted = event.segments &&
                          std::ranges::count(*event.segments, id, &SegmentInfo::id) == 0 &&
                          std::ranges::count(event.missing_segments, id) == 0;
  EXPECT_FALSE(is_omitted);
}

TEST_F(ListingTest, ListsWithoutQuorumWhenSecondHolderIsLostAsItsCopyIsSynced) {
  const SegmentId id = record_on_two_pairs();
  lose_catalog();
  cluster.kill_node(remote_site);
  while (cluster.find_holders(id).size() < 3) {
    cluster.run_for(5ms);
  }
  cluster.kill_node(0);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingTest, FailsWithoutQuorumOnlyForTheStreamThatEveryStoreRefused) {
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
  lose_catalog();
  lose_sites(std::array<size_t, 2>{remote_site, 0});
  EXPECT_TRUE(cluster.check_replay(2, new_name));
  expect_failed_listing(2);
}

TEST_F(ListingTest, ListsWithoutQuorumAfterSizeLimitsHaveTrimmedManyStreams) {
  restart_node(0, {.retention_bytes = 1'000'000});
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
  lose_catalog();
  lose_sites(std::array<size_t, 2>{remote_site, 0});
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingTest, KeepsEvidenceOfRepairWhenEverySurvivorRestarts) {
  const std::vector<size_t> survivors = lose_members_and_holders();
  for (const size_t site : survivors) {
    cluster.kill_node(site);
  }
  for (const size_t site : survivors) {
    cluster.start_node(site);
  }
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingTest, ListsWithoutQuorumWhenSecondHolderIsLostAsRepairEnds) {
  record_on_two_pairs();
  lose_catalog();
  cluster.kill_node(remote_site);
  while (cluster.get_node(0).storage->get_status().single_region_segment_count > 0) {
    cluster.run_for(5ms);
  }
  cluster.kill_node(0);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingTest, ListsWithoutQuorumAfterLossesThatNoNodeRemembers) {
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

TEST_F(ListingTest, DiscardsEvidenceOfRepairOfStoreThatReturnedWhileEdgeWasDown) {
  remote_site = cluster.find_holders(record_segment(0, 0)).back();
  lose_sites(std::array<size_t, 2>{remote_site, 2});
  cluster.start_node(remote_site);
  cluster.run_for(5s);
  ASSERT_THAT(cluster.find_holders(record_segment(0, 128)), ElementsAre(0, remote_site));
  lose_catalog();
  cluster.kill_node(0);
  cluster.kill_node(remote_site);
  cluster.start_node(2);
  expect_failed_listing(2);
}

TEST_F(ListingTest, FailsWhileRebuiltIndexLacksOneExtentOfStream) {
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
  cluster.allows_partial = true;
  EXPECT_TRUE(cluster.check_replay(2, name));
}

TEST_F(ListingTest, FailsWhenStoreThatRebuiltIndexHasReadDepartsBeforeRepair) {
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
  cluster.allows_partial = true;
  ASSERT_TRUE(cluster.check_replay(2, name));
  cluster.kill_node(0);
  expect_failed_listing(2);
}

}  // namespace
}  // namespace zephyr
