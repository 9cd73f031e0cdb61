#include "known_issue.h"
#include "storage/storage_cluster.h"

namespace zephyr {
namespace {

/// Publishing at site 0 stores at site 0 and in region r1.
class RepairTest : public testing::Test {
 protected:
  void start_cluster(const StorageConfig& config = {}) {
    cluster = std::make_unique<StorageCluster>(config);
  }

  /// Returns the site of the second copies.
  size_t record_segments(uint32_t first_index, uint32_t count) {
    for (uint32_t index = first_index; index < first_index + count; ++index) {
      ids.push_back(cluster->upload_segment(0, name, index, 100'000));
    }
    cluster->run_for(1s);
    EXPECT_EQ(cluster->acknowledged_ids.size(), ids.size());
    return cluster->find_holders(ids.back()).back();
  }

  [[nodiscard]] size_t count_copies() const {
    size_t copy_count = 0;
    for (const SegmentId& id : ids) {
      copy_count += cluster->find_holders(id).size();
    }
    return copy_count;
  }

  void restart_node(size_t site, const StorageConfig& config) {
    cluster->kill_node(site);
    cluster->get_node(site).config = config;
    cluster->start_node(site);
  }

  /// Of site 0.
  [[nodiscard]] uint64_t get_single_region_count() const {
    return cluster->get_node(0).storage->get_status().single_region_segment_count;
  }

  std::unique_ptr<StorageCluster> cluster;
  StreamName name = make_stream_name("r2.show");
  std::vector<SegmentId> ids;
};

TEST_F(RepairTest, RefillsEmptyStoreAtOnce) {
  start_cluster();
  cluster->ignores_skipped_indexes = true;
  const size_t remote_site = record_segments(120, 20);
  cluster->run_for(60s);
  for (const size_t site : {remote_site, size_t{0}}) {
    cluster->wipe_node(site);
    cluster->run_for(1s);
    EXPECT_EQ(cluster->get_node(site).disk.get_snapshot().size(), 20);
  }
  EXPECT_TRUE(cluster->check_replay(1, name));
}

TEST_F(RepairTest, RefillsStaleStore) {
  start_cluster();
  const size_t site = record_segments(0, 5);
  const auto snapshot = cluster->get_node(site).disk.get_snapshot();
  record_segments(5, 5);
  cluster->kill_node(site);
  cluster->get_node(site).disk.restore_snapshot(snapshot);
  cluster->start_node(site);
  cluster->run_for(3s);
  EXPECT_EQ(count_copies(), 20);
  EXPECT_EQ(cluster->get_metric(0, "storage_repaired_segments_total"), 5);
}

TEST_F(RepairTest, ReplacesStoreOnlyAfterReplacementDelay) {
  start_cluster();
  const size_t site = record_segments(0, 10);
  cluster->run_for(60s);
  cluster->kill_node(site);
  cluster->run_for(29s);
  EXPECT_EQ(count_copies(), 20);
  cluster->run_for(3s);
  EXPECT_EQ(count_copies(), 30);
  cluster->wipe_node(0);
  EXPECT_TRUE(cluster->check_replay(1, name));
}

TEST_F(RepairTest, ReplacesCorruptCopyFoundByRead) {
  start_cluster();
  record_segments(0, 3);
  cluster->run_for(60s);
  ASSERT_TRUE(cluster->get_node(0).disk.corrupt_segment(ids[1]));
  EXPECT_TRUE(cluster->check_replay(0, name));
  cluster->run_for(1s);
  EXPECT_TRUE(cluster->get_node(0).disk.has_intact_segment(ids[1]));
  EXPECT_EQ(cluster->get_metric(0, "storage_corrupt_segments_total"), 1);
}

TEST_F(RepairTest, ReplacesCorruptCopyFoundByScrubbing) {
  start_cluster({.scrub_pause = 30s});
  const size_t site = record_segments(127, 2);
  cluster->run_for(20s);
  ASSERT_TRUE(cluster->get_node(site).disk.corrupt_segment(ids[1]));
  cluster->run_for(31s);
  EXPECT_EQ(count_copies(), 4);
}

TEST_F(RepairTest, ReplacesEveryCopyOfFailedDiskAtOnce) {
  start_cluster();
  const size_t site = record_segments(100, 50);
  cluster->run_for(60s);
  cluster->set_full(site, true);
  cluster->get_node(site).disk.simulate_media_failure();
  cluster->run_for(2s);
  EXPECT_EQ(cluster->get_metric(site, "storage_stored_segments"), 0);
  EXPECT_EQ(count_copies(), 100);
}

TEST_F(RepairTest, ReplacesCopiesOfHungDisk) {
  start_cluster();
  const size_t site = record_segments(0, 1);
  cluster->set_hung(site, true);
  cluster->run_for(29s);
  EXPECT_EQ(count_copies(), 2);
  cluster->run_for(4s);
  EXPECT_EQ(count_copies(), 3);
  cluster->kill_node(0);
  EXPECT_TRUE(cluster->check_replay(site, name));
}

TEST_F(RepairTest, CountsCopiesOfHungDiskAgainWhenItAnswers) {
  start_cluster();
  const size_t site = record_segments(0, 3);
  for (size_t other = 1; other < cluster->get_site_count(); ++other) {
    cluster->set_full(other, other != site);
  }
  cluster->set_hung(site, true);
  cluster->run_for(100s);
  EXPECT_EQ(get_single_region_count(), 3);
  cluster->set_hung(site, false);
  cluster->run_for(5s);
  EXPECT_EQ(get_single_region_count(), 0);
  cluster->kill_node(0);
  EXPECT_TRUE(cluster->check_replay(1, name));
}

TEST_F(RepairTest, ServesCopiesOfDiskWhoseWritesHangAndWhoseReadsReturn) {
  start_cluster();
  const size_t site = record_segments(0, 1);
  cluster->get_node(site).disk.set_hung(true);
  cluster->run_for(40s);
  EXPECT_EQ(count_copies(), 2);
  cluster->kill_node(0);
  EXPECT_TRUE(cluster->check_replay(1, name));
}

TEST_F(RepairTest, HungReadsOfOneRepairBlockNoOtherReplacement) {
  start_cluster();
  const size_t site = record_segments(0, 1);
  for (size_t other = 3; other < cluster->get_site_count(); ++other) {
    cluster->set_full(other, other != site);
  }
  // More than the verifications that run at a time.
  for (uint32_t extent = 0; extent < 20; ++extent) {
    cluster->upload_segment(1, make_stream_name("r2.other"), 128 * extent, 100);
  }
  cluster->run_for(20s);
  cluster->set_full(8, false);
  cluster->set_hung(site, true);
  cluster->wipe_node(1);
  cluster->run_for(35s);
  EXPECT_EQ(count_copies(), 3);
}

TEST_F(RepairTest, ReportsCorruptCopyToHolderThatReturnsAfterReplacementDelay) {
  start_cluster({.scrub_pause = 60s});
  const size_t site = record_segments(0, 1);
  cluster->run_for(20s);
  ASSERT_TRUE(cluster->get_node(site).disk.corrupt_segment(ids[0]));
  cluster->get_node(0).is_paused = true;
  cluster->set_isolated(0, true);
  cluster->run_for(60s);
  ASSERT_EQ(cluster->get_metric(site, "storage_corrupt_segments_total"), 1);
  cluster->get_node(0).is_paused = false;
  cluster->set_isolated(0, false);
  cluster->run_for(5s);
  EXPECT_EQ(cluster->count_regions(ids[0]), 2);
}

TEST_F(RepairTest, ShortRetentionKeepsTwoReachableCopiesWhileTheOtherHolderIsPaused) {
  start_cluster();
  restart_node(0, {.retention_age = 25s});
  cluster->run_for(3s);
  const size_t site = record_segments(0, 1);
  cluster->run_for(20s);
  cluster->get_node(site).is_paused = true;
  cluster->set_isolated(site, true);
  cluster->run_for(60s);
  EXPECT_FALSE(cluster->get_node(0).disk.has_intact_segment(ids[0]));
  cluster->get_node(site).disk.restore_snapshot({});
  EXPECT_EQ(cluster->count_regions(ids[0]), 2);
  EXPECT_TRUE(cluster->check_replay(1, name));
}

TEST_F(RepairTest, CompletesSegmentWhoseIngestNodeDiedBetweenCopies) {
  start_cluster();
  cluster->get_node(0).is_disk_stalled = true;
  const SegmentId id = cluster->upload_segment(0, name, 0);
  cluster->run_for(500ms);
  cluster->kill_node(0);
  ASSERT_EQ(cluster->count_regions(id), 1);
  cluster->run_for(35s);
  EXPECT_EQ(cluster->count_regions(id), 2);
}

TEST_F(RepairTest, ErasesCatalogEntriesAtAShortRetentionAge) {
  StorageCluster short_lived({.retention_age = 30s});
  short_lived.upload_segment(0, make_stream_name("r2.show"), 0);
  short_lived.run_for(29s);
  EXPECT_EQ(short_lived.get_metric(6, "storage_catalog_entries"), 1);
  short_lived.run_for(4s);
  EXPECT_EQ(short_lived.get_metric(6, "storage_catalog_entries"), 0);
}

TEST_F(RepairTest, RetentionDeletesWholeExtentsAndTheirCatalogEntries) {
  start_cluster({.retention_age = 100s, .verification_interval = 10s});
  record_segments(127, 2);
  cluster->run_for(50s);
  record_segments(129, 1);
  cluster->run_for(55s);
  EXPECT_TRUE(cluster->find_holders(ids[0]).empty());
  EXPECT_EQ(cluster->list_segments(1, name)->size(), 2);
  cluster->run_for(200s);
  EXPECT_EQ(count_copies(), 0);
  EXPECT_EQ(cluster->get_metric(6, "storage_catalog_entries"), 0);
}

TEST_F(RepairTest, RetentionCountsUptimeAcrossRestartsButNotDowntime) {
  start_cluster({.retention_age = 200s});
  record_segments(0, 1);
  cluster->run_for(125s);
  for (size_t site = 0; site < cluster->get_site_count(); ++site) {
    cluster->kill_node(site);
  }
  cluster->run_for(500s);
  for (size_t site = 0; site < cluster->get_site_count(); ++site) {
    cluster->start_node(site);
  }
  cluster->run_for(60s);
  EXPECT_EQ(count_copies(), 2);
  cluster->run_for(30s);
  EXPECT_EQ(count_copies(), 0);
}

TEST_F(RepairTest, RecordFromDiskWithHigherUptimeAgesNoOtherRecord) {
  start_cluster({.retention_age = 40s});
  record_segments(0, 1);
  record_segments(128, 1);
  cluster->kill_node(0);
  MemorySegmentDisk& disk = cluster->get_node(0).disk;
  MemorySegmentDisk::Entries entries = disk.get_snapshot();
  entries.begin()->second.record.recorded_uptime = 1000h;
  disk.restore_snapshot(entries);
  cluster->start_node(0);
  cluster->run_for(30s);
  EXPECT_EQ(cluster->get_metric(0, "storage_expired_extents_total"), 0);
  cluster->run_for(12s);
  EXPECT_TRUE(disk.get_snapshot().empty());
}

TEST_F(RepairTest, RecordWithUnknownUptimeAgesFromItsFirstBoot) {
  cluster = std::make_unique<StorageCluster>(StorageConfig{.retention_age = 100s}, 1, 1);
  cluster->upload_segment(0, name, 0);
  cluster->run_for(90s);
  MemorySegmentDisk& disk = cluster->get_node(0).disk;
  MemorySegmentDisk::Entries entries = disk.get_snapshot();
  entries.begin()->second.record.recorded_uptime = unknown_uptime;
  cluster->kill_node(0);
  disk.restore_snapshot(entries);
  cluster->get_node(0).metadata.restore_snapshot({});
  cluster->start_node(0);
  cluster->run_for(65s);
  restart_node(0, {.retention_age = 100s});
  cluster->run_for(30s);
  EXPECT_EQ(disk.get_snapshot().size(), 1);
  cluster->run_for(35s);
  EXPECT_TRUE(disk.get_snapshot().empty());
  // The same record is restored after its deletion.
  cluster->kill_node(0);
  disk.restore_snapshot(entries);
  cluster->start_node(0);
  EXPECT_TRUE(cluster->list_segments(0, name).value().empty());
  cluster->run_for(5s);
  EXPECT_TRUE(disk.get_snapshot().empty());
}

TEST_F(RepairTest, SalvagedSegmentDoesNotReplaceRecordWithValidHeader) {
  start_cluster();
  record_segments(0, 1);
  cluster->kill_node(0);
  MemorySegmentDisk& disk = cluster->get_node(0).disk;
  MemorySegmentDisk::Entry salvaged = disk.get_snapshot().begin()->second;
  salvaged.bytes = make_segment(ids[0], 100'000, /*seed=*/5);
  salvaged.record.checksum = read_segment_checksum(salvaged.bytes.get_span());
  salvaged.record.recorded_uptime = unknown_uptime;
  disk.write_segment(salvaged.record, salvaged.bytes,
                     [](const Result<DiskLocation>&, TimePoint) {});
  disk.complete_operations(cluster->now);
  cluster->start_node(0);
  EXPECT_TRUE(cluster->check_replay(0, name));
}

TEST_F(RepairTest, RetentionResumesAtNewestSegmentAfterLossOfMetadata) {
  start_cluster({.retention_age = 100s});
  record_segments(0, 1);
  cluster->run_for(70s);
  record_segments(128, 1);
  cluster->kill_node(0);
  cluster->get_node(0).metadata.restore_snapshot({});
  cluster->start_node(0);
  cluster->run_for(35s);
  EXPECT_FALSE(cluster->get_node(0).disk.has_intact_segment(ids[0]));
  EXPECT_TRUE(cluster->get_node(0).disk.has_intact_segment(ids[1]));
}

TEST_F(RepairTest, RepairCopyKeepsItsAge) {
  start_cluster({.retention_age = 100s});
  const size_t site = record_segments(0, 1);
  cluster->run_for(80s);
  cluster->wipe_node(site);
  cluster->run_for(5s);
  EXPECT_EQ(count_copies(), 2);
  cluster->run_for(20s);
  EXPECT_EQ(count_copies(), 0);
}

TEST_F(RepairTest, SizeLimitMovesOldestExtentOnce) {
  start_cluster({.retention_bytes = 350'000, .verification_interval = 10s});
  const size_t remote_site = record_segments(0, 2);
  cluster->run_for(5s);
  // Only site 0 and one other store take the newer extent.
  cluster->set_full(remote_site, true);
  record_segments(128, 2);
  cluster->set_full(remote_site, false);
  cluster->run_for(60s);
  EXPECT_FALSE(cluster->get_node(0).disk.has_intact_segment(ids[0]));
  EXPECT_EQ(cluster->count_regions(ids[0]), 2);
  EXPECT_EQ(cluster->count_regions(ids[2]), 2);
  EXPECT_LE(cluster->get_metric(0, "storage_stored_bytes"), 350'000);
  EXPECT_EQ(cluster->get_metric(0, "storage_moved_extents_total"), 1);
  EXPECT_EQ(count_copies(), 8);
}

TEST_F(RepairTest, ReplacesCopyThatOneStoresRetentionDeletes) {
  for (const StorageConfig& config :
       {StorageConfig{.retention_bytes = 1000}, StorageConfig{.retention_age = 70s}}) {
    start_cluster();
    ids.clear();
    const size_t site = record_segments(0, 3);
    cluster->run_for(61s);
    restart_node(site, config);
    cluster->run_for(15s);
    EXPECT_TRUE(cluster->get_node(site).disk.get_snapshot().empty());
    EXPECT_EQ(count_copies(), 6);
    EXPECT_EQ(cluster->count_regions(ids[0]), 2);
  }
}

TEST_F(RepairTest, MakesNoCopyWhenOneHolderReachesCommonRetentionAgeFirst) {
  start_cluster({.retention_age = 100s});
  const size_t site = record_segments(0, 1);
  cluster->run_for(57s);
  cluster->kill_node(site);
  cluster->run_for(10s);
  cluster->start_node(site);
  cluster->run_for(40s);
  EXPECT_EQ(count_copies(), 0);
  EXPECT_EQ(cluster->get_metric(0, "storage_moved_extents_total"), 0);
  EXPECT_EQ(cluster->get_metric(site, "storage_repaired_segments_total"), 0);
}

TEST_F(RepairTest, SkipsStoresWhoseRetentionRefusesTheCopy) {
  start_cluster();
  const size_t site = record_segments(0, 3);
  for (size_t other_site = 3; other_site < 8; ++other_site) {
    if (other_site != site) {
      restart_node(other_site, {.retention_age = 10s});
    }
  }
  cluster->run_for(20s);
  cluster->wipe_node(site);
  cluster->kill_node(site);
  cluster->run_for(32s);
  EXPECT_EQ(cluster->find_holders(ids[0]), (std::vector<size_t>{0, 8}));
}

TEST_F(RepairTest, StopsCopyingWhenEveryStoreRefusesTheExtentAndResumesWhenOneHasRoom) {
  start_cluster();
  cluster->get_node(record_segments(0, 3)).disk.restore_snapshot({});
  for (size_t site = 1; site < 9; ++site) {
    restart_node(site, {.retention_bytes = 1000});
  }
  cluster->run_for(60s);
  const double repaired_count = cluster->get_metric(0, "storage_repaired_segments_total");
  EXPECT_LE(repaired_count, 3 * 5);
  EXPECT_EQ(get_single_region_count(), 0);
  EXPECT_EQ(cluster->get_metric(0, "storage_unrepairable_segments"), 3);
  cluster->run_for(300s);
  EXPECT_EQ(cluster->get_metric(0, "storage_repaired_segments_total"), repaired_count);
  restart_node(8, {});
  cluster->run_for(2s);
  EXPECT_EQ(cluster->get_metric(0, "storage_unrepairable_segments"), 0);
  EXPECT_EQ(count_copies(), 6);
  EXPECT_EQ(get_single_region_count(), 0);
}

TEST_F(RepairTest, CopiesToAnotherSiteOfItsRegionIfNoOtherRegionHasRoom) {
  start_cluster({.verification_interval = 60s});
  cluster->get_node(record_segments(0, 3)).disk.restore_snapshot({});
  restart_node(1, {.retention_bytes = 1'000'000});
  for (size_t site = 3; site < 9; ++site) {
    restart_node(site, {.retention_bytes = 1000});
  }
  cluster->run_for(60s);
  for (const SegmentId& id : ids) {
    EXPECT_EQ(cluster->find_holders(id), (std::vector<size_t>{0, 2}));
  }
  EXPECT_EQ(cluster->get_metric(0, "storage_unrepairable_segments"), 3);
  const double repaired_count = cluster->get_metric(0, "storage_repaired_segments_total");
  cluster->run_for(130s);
  EXPECT_EQ(count_copies(), 6);
  EXPECT_EQ(cluster->get_metric(0, "storage_repaired_segments_total"), repaired_count);
  cluster->kill_node(0);
  EXPECT_TRUE(cluster->check_replay(1, name));
  restart_node(8, {});
  cluster->run_for(60s);
  EXPECT_EQ(cluster->count_regions(ids[0]), 2);
}

TEST_F(RepairTest, KnownIssueCopiesWithinItsRegionIfTheOtherRegionsStayUnwritable) {
  start_cluster();
  const size_t remote_site = record_segments(0, 3);
  cluster->run_for(20s);
  for (size_t site = 3; site < 9; ++site) {
    cluster->get_node(site).disk.set_full(true);
  }
  cluster->get_node(remote_site).disk.restore_snapshot({});
  restart_node(remote_site, {});
  cluster->announce_change();
  cluster->run_for(20s);
  EXPECT_EQ(count_copies(), 3);
  cluster->run_for(100s);
  expect_known_issue([&] { EXPECT_EQ(count_copies(), 6); });
  EXPECT_EQ(cluster->count_regions(ids[0]), 1);
  cluster->set_full(8, false);
  cluster->run_for(5s);
  EXPECT_EQ(cluster->count_regions(ids[0]), 2);
}

TEST_F(RepairTest, KnownIssueRestoresTheSecondCopyIfNoStoreHasRoomForIt) {
  start_cluster();
  cluster->get_node(record_segments(0, 1)).disk.restore_snapshot({});
  for (size_t site = 3; site < 9; ++site) {
    restart_node(site, {.retention_bytes = 1000});
  }
  cluster->run_for(60s);
  expect_known_issue([&] { EXPECT_EQ(cluster->count_regions(ids[0]), 2); });
}

TEST_F(RepairTest, TriesEveryStoreWhenSeveralTargetsTimeOut) {
  start_cluster();
  const size_t site = record_segments(0, 1);
  for (size_t other_site = 3; other_site < 8; ++other_site) {
    cluster->get_node(other_site).is_disk_stalled = true;
  }
  cluster->kill_node(site);
  cluster->run_for(90s);
  EXPECT_TRUE(cluster->get_node(8).disk.has_intact_segment(ids[0]));
}

TEST_F(RepairTest, CountsSegmentsFromDepartureOfHolderUntilRepair) {
  start_cluster();
  const size_t site = record_segments(0, 3);
  cluster->run_for(60s);
  cluster->set_isolated(8, true);
  EXPECT_EQ(get_single_region_count(), 0);
  cluster->set_isolated(8, false);
  cluster->set_isolated(site, true);
  EXPECT_EQ(get_single_region_count(), 3);
  cluster->set_isolated(site, false);
  EXPECT_EQ(get_single_region_count(), 0);

  record_segments(128, 2);
  EXPECT_EQ(get_single_region_count(), 0);
  cluster->kill_node(site);
  for (int step = 0; step < 29; ++step) {
    ASSERT_EQ(get_single_region_count(), 5) << step;
    cluster->run_for(1s);
  }
  cluster->run_for(4s);
  EXPECT_EQ(count_copies(), 15);
  EXPECT_EQ(get_single_region_count(), 0);
}

TEST_F(RepairTest, CountsSegmentsFromStartUntilVerification) {
  start_cluster();
  record_segments(0, 3);
  restart_node(0, {});
  EXPECT_EQ(get_single_region_count(), 3);
  cluster->run_for(4s);
  EXPECT_EQ(get_single_region_count(), 0);
}

TEST_F(RepairTest, RepairsAfterHoldersSiteMovesIntoOtherHoldersRegion) {
  start_cluster();
  for (const size_t region : {0, 1, 2}) {
    cluster->topology.cells.push_back({fmt::format("r{}", region), 1, {}});
    for (const size_t site : {0, 1, 2}) {
      cluster->topology.cells.back().members.push_back(cluster->get_node_id(3 * region + site));
    }
  }
  cluster->announce_change();
  cluster->run_for(5s);
  const size_t site = record_segments(0, 3);
  cluster->run_for(60s);
  cluster->topology.sites[site].region = "r0";
  cluster->announce_change();
  EXPECT_EQ(get_single_region_count(), 3);
  cluster->run_for(2s);
  EXPECT_GE(cluster->count_regions(ids[0]), 2);
  EXPECT_EQ(get_single_region_count(), 0);
}

TEST(RegionChangeTest, NodeThatMissedTheChangeListsNoRecordingAsEmpty) {
  constexpr size_t outdated_site = 8;
  StorageCluster cluster;
  cluster.get_node(outdated_site).topology = cluster.topology;
  cluster.topology.cells.push_back({"added", 1, {cluster.get_node_id(0)}});
  for (size_t site = 0; site < outdated_site; ++site) {
    cluster.kill_node(site);
    cluster.start_node(site);
  }
  cluster.run_for(10s);
  const StreamName name = *StreamName::parse("added.show");
  cluster.upload_segment(0, name, 0);
  cluster.run_for(2s);
  ASSERT_EQ(cluster.acknowledged_ids.size(), 1);
  const auto segments = cluster.list_segments(outdated_site, name);
  EXPECT_TRUE(!segments || segments->size() == 1);
}

/// Region r0 has recorded `name` at site 0, and has stopped. Then r1 starts for the first time.
/// The parameter is the number of sites per region.
class AddedRegionTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.kill_node(site);
      cluster.get_node(site).metadata.restore_snapshot({});
    }
    const Topology two_regions = cluster.topology;
    cluster.topology.sites.resize(GetParam());
    start_sites(0, GetParam());
    for (size_t site = 0; site < GetParam(); ++site) {
      cluster.kill_node(site);
    }
    // `upload_segment` requires two regions in the topology.
    cluster.topology = two_regions;
    start_sites(0, 1);
    const SegmentId id = cluster.upload_segment(0, name, 0);
    cluster.run_for(2s);
    ASSERT_EQ(cluster.find_holders(id), std::vector<size_t>{0});
    cluster.kill_node(0);
    start_sites(GetParam(), cluster.get_site_count());
  }

  void start_sites(size_t first_site, size_t end_site) {
    for (size_t site = first_site; site < end_site; ++site) {
      cluster.start_node(site);
    }
    cluster.run_for(40s);
  }

  StorageCluster cluster{{}, 2, GetParam()};
  StreamName name = make_stream_name("r1.show");
};

TEST_P(AddedRegionTest, ListingFailsUntilTheEarlierHolderStarts) {
  const size_t added_site = GetParam();
  EXPECT_FALSE(cluster.list_segments(added_site, name));
  start_sites(1, added_site);
  EXPECT_FALSE(cluster.list_segments(added_site, name));
  for (size_t site = 1; site < added_site; ++site) {
    const SegmentsListed listing = cluster.request_listing(site, {.name = name});
    EXPECT_TRUE(!listing.segments || listing.is_partial) << "site " << site;
  }
  start_sites(0, 1);
  EXPECT_EQ(cluster.list_segments(added_site, name).value().size(), 1);
  EXPECT_TRUE(cluster.list_segments(added_site, make_stream_name("r1.other")).value().empty());
}

TEST_P(AddedRegionTest, ListingFailsAtEveryEdgeIfTheSameStopUpgradesTheRelease) {
  for (size_t site = 0; site < GetParam(); ++site) {
    // Release 0.3.0 does not store the nodes that it has seen.
    MemoryKeyValueStore& metadata = cluster.get_node(site).metadata;
    metadata.commit_writes(
        {{"storage/1/repair_reports", std::nullopt}, {std::string(older_release_key), Bytes()}},
        [](const Result<void>&, TimePoint) {});
    metadata.complete_operations(cluster.now);
  }
  for (int boot = 0; boot < 2; ++boot) {
    start_sites(1, GetParam());
    for (size_t site = 1; site < cluster.get_site_count(); ++site) {
      EXPECT_FALSE(cluster.list_segments(site, name)) << "site " << site << ", boot " << boot;
    }
    for (size_t site = 1; site < GetParam(); ++site) {
      cluster.kill_node(site);
      // As `OlderReleaseCells` does.
      auto entries = cluster.get_node(site).metadata.get_snapshot();
      entries.erase(std::string(older_release_key));
      cluster.get_node(site).metadata.restore_snapshot(entries);
    }
  }
  start_sites(0, GetParam());
  cluster.kill_node(0);
  EXPECT_EQ(cluster.list_segments(GetParam(), name).value().size(), 1);
  EXPECT_TRUE(cluster.list_segments(GetParam(), make_stream_name("r1.other")).value().empty());
}

INSTANTIATE_TEST_SUITE_P(RegionSizes, AddedRegionTest, testing::Values(1, 3));

/// One random fault at a time, with continuous uploads over a lossy network.
class RandomFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaultTest, KeepsEveryAcknowledgedSegment) {
  StorageCluster cluster({}, 3, 2, GetParam());
  cluster.loss_ratio = 0.02;
  cluster.duplicate_ratio = 0.02;
  const std::array names = {make_stream_name("r0.first"), make_stream_name("second")};
  const auto choose_running_site = [&] {
    while (true) {
      const size_t site = cluster.random() % cluster.get_site_count();
      if (cluster.get_node(site).storage && !cluster.get_node(site).is_isolated) {
        return site;
      }
    }
  };
  uint32_t next_index = 100;
  const auto upload_for = [&](Duration duration) {
    for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time;) {
      cluster.upload_segment(choose_running_site(), names[cluster.random() % 2], next_index++,
                             cluster.random() % 100'000);
      cluster.run_for(1ms * (cluster.random() % 3000));
    }
  };
  for (int round = 0; round < 5; ++round) {
    const size_t site = choose_running_site();
    StorageCluster::Node& node = cluster.get_node(site);
    const bool is_disk_emptied = cluster.random() % 2 == 0;
    const auto metadata =
        is_disk_emptied ? MemoryKeyValueStore::Entries{} : node.metadata.get_snapshot();
    const auto segments = is_disk_emptied ? MemorySegmentDisk::Entries{} : node.disk.get_snapshot();
    upload_for(5s);
    cluster.upload_segment(choose_running_site(), names[0], next_index++);
    cluster.run_for(1ms * (cluster.random() % 60));
    const bool is_killed = cluster.random() % 3 != 0;
    is_killed ? cluster.kill_node(site) : cluster.set_isolated(site, true);
    upload_for(1s * (cluster.random() % 40));
    ASSERT_TRUE(cluster.check_replay(choose_running_site(), names[round % 2]));
    if (is_killed) {
      node.metadata.restore_snapshot(metadata);
      node.disk.restore_snapshot(segments);
      cluster.start_node(site);
    } else {
      cluster.set_isolated(site, false);
    }
    cluster.run_for(25s);
    for (const SegmentId& id : cluster.acknowledged_ids) {
      ASSERT_GE(cluster.count_regions(id), 2) << "round " << round << ", segment " << id.index;
    }
  }
  EXPECT_GT(cluster.acknowledged_ids.size(), 10);
  for (const StreamName& name : names) {
    EXPECT_TRUE(cluster.check_replay(choose_running_site(), name));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace zephyr
