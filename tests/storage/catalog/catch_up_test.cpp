#include <gtest/gtest.h>

#include "known_issue.h"
#include "storage/catalog/test_records.h"
#include "storage/listing_fixture.h"
#include "topology/cell_map.h"

namespace zephyr::storage {
namespace {

/// One shard with the members 0 to 2.
class CatchUpTest : public testing::Test {
 protected:
  static RecordKey get_key(size_t stream_index) {
    return get_record_key(make_stream_name(fmt::format("show{}", stream_index)));
  }

  void run_transaction(size_t site, const std::function<void(RecordStore&)>& body) {
    cluster.get_node(site).catalog.run_transaction([&](WriteBuffer& buffer) {
      RecordStore records(buffer, 0s);
      body(records);
    });
  }

  /// Adds entries to the disks of the members from `first_site` on.
  void add_entries(size_t first_site, size_t stream_count, uint32_t first_index,
                   uint32_t end_index) {
    for (size_t site = first_site; site < cluster.get_site_count(); ++site) {
      run_transaction(site, [&](RecordStore& records) {
        for (size_t index = 0; index < stream_count; ++index) {
          const RecordKey key = get_key(index);
          records.merge_record(key, make_typical_record(key.stream, first_index, end_index));
        }
      });
    }
  }

  std::map<RecordKey, uint64_t> read_digests(size_t site) {
    std::map<RecordKey, uint64_t> digests;
    run_transaction(site, [&](RecordStore& records) {
      records.scan_records({}, [&](const RecordKey& key, const RecordSummary& summary) {
        return digests.emplace(key, summary.digest).second;
      });
    });
    return digests;
  }

  /// Restarts member 0, and returns the bytes that all nodes send until it votes.
  uint64_t measure_catch_up() {
    cluster.kill_node(0);
    const uint64_t sent_bytes = cluster.sent_bytes;
    cluster.start_node(0);
    wait_for_recovery();
    return cluster.sent_bytes - sent_bytes;
  }

  void wait_for_recovery() {
    for (const TimePoint deadline = cluster.now + 60s;
         !cluster.get_node(0).storage->is_recovered() && cluster.now < deadline;) {
      cluster.run_for(5ms);
    }
    EXPECT_TRUE(cluster.get_node(0).storage->is_recovered());
    EXPECT_TRUE(read_digests(0) == read_digests(1));
  }

  StorageCluster cluster{{.retention_age = 0s}, /*region_count=*/1, /*sites_per_region=*/3};
};

TEST_F(CatchUpTest, MemberThatMissedNothingReadsNoEntry) {
  add_entries(0, 100, 0, 1800);
  const uint64_t read_bytes = cluster.get_node(0).catalog.get_read_bytes();
  // A digest of 8 bytes for each record and peer.
  EXPECT_LT(measure_catch_up(), 3000);
  EXPECT_LT(cluster.get_node(0).catalog.get_read_bytes() - read_bytes, 30'000);
}

TEST_F(CatchUpTest, TransfersOnlyTheExtentsThatHaveChanged) {
  add_entries(0, 100, 0, 1800);
  add_entries(0, 1, 0, 129'600);
  add_entries(1, 1, 129'600, 129'630);
  // The record has 2.5 MB.
  EXPECT_LT(measure_catch_up(), 30'000);
}

TEST_F(CatchUpTest, EmptyDiskGetsManyShortRecordsAndALongOneBeforeItVotes) {
  add_entries(1, 10'000, 0, 2);
  add_entries(1, 40, 0, 1000);
  add_entries(1, 1, 0, 300'000);
  cluster.loss_ratio = 0.01;
  measure_catch_up();
  EXPECT_EQ(cluster.get_metric(0, "storage_catalog_entries"), 300'000 + 39 * 1000 + 9960 * 2);
}

TEST_F(CatchUpTest, StaleDiskWithManyRecordsGetsChangesInAllRanges) {
  add_entries(0, 10'000, 0, 1);
  add_entries(1, 100, 1, 2);
  EXPECT_LT(measure_catch_up(), 250'000);
}

TEST_F(CatchUpTest, MemberThatLosesItsDatabaseStopsVotingUntilItHasCaughtUp) {
  const StreamName name = make_stream_name("show");
  cluster.upload_segment(1, name, 0);
  cluster.run_for(1s);
  cluster.get_node(0).catalog.simulate_damage();
  EXPECT_EQ(cluster.list_segments(0, name).value().size(), 1);
  EXPECT_FALSE(cluster.get_node(0).storage->is_recovered());
  EXPECT_EQ(cluster.get_metric(0, "storage_catalog_entries"), 0);
  wait_for_recovery();
  cluster.kill_node(2);
  EXPECT_EQ(cluster.list_segments(0, name).value().size(), 1);
}

TEST_F(CatchUpTest, MemberThatWasCutOffCatchesUpWithoutARestart) {
  cluster.set_isolated(0, true);
  add_entries(1, 100, 0, 200);
  cluster.run_for(4s);
  cluster.set_isolated(0, false);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_metric(0, "storage_catalog_entries"), 100 * 200);
  EXPECT_TRUE(read_digests(0) == read_digests(1));
}

TEST_F(CatchUpTest, MemberThatMissedCommitsWithoutAnOutageCatchesUpWithinAMinute) {
  for (const uint32_t end_index : {2, 4}) {
    add_entries(2, 100, 0, end_index);
    cluster.run_for(61s);
    EXPECT_EQ(cluster.get_metric(0, "storage_catalog_entries"), 100 * end_index);
  }
}

TEST_F(CatchUpTest, ComparisonOfEqualRecordsSendsOnlyDigests) {
  add_entries(0, 100, 0, 1800);
  cluster.run_for(30s);
  const uint64_t sent_bytes = cluster.sent_bytes;
  cluster.run_for(60s);
  // 8 bytes for each record and each of the 6 ordered pairs of members.
  EXPECT_LT(cluster.sent_bytes - sent_bytes, 8000);
}

TEST_F(CatchUpTest, ComparisonRestoresNoNamelessRecord) {
  const RecordKey key{get_key(0).stream};
  for (const uint32_t entry_count : {2, 1000}) {
    run_transaction(1, [&](RecordStore& records) {
      records.merge_record(key, make_typical_record(key.stream, 0, entry_count));
    });
    cluster.run_for(61s);
    EXPECT_TRUE(read_digests(0).empty());
  }
}

/// Every node is a member and a store, and has polled the others' positions twice.
class QuorumRestartTest : public testing::Test {
 protected:
  QuorumRestartTest() {
    upload_segments(0, 500);
    cluster.run_for(21min);
  }

  void upload_segments(size_t site, uint32_t count) {
    for (; count > 0; --count) {
      cluster.upload_segment(site, name, segment_count++, 100);
      cluster.run_for(10ms);
    }
    cluster.run_for(1s);
  }

  /// Restarts all nodes, and returns the number of entries in their inventory pages.
  size_t restart_nodes(const std::vector<MemoryKeyValueStore::Entries>& backups = {}) {
    size_t entry_count = 0;
    cluster.edit_envelope = [&](proto::storage::Envelope& envelope) {
      for (const catalog_pb::Record& record : envelope.response().catalog().records()) {
        entry_count += record.broadcasts().empty() ? decode_record(record).entries.size() : 0;
      }
    };
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.kill_node(site);
      if (!backups.empty()) {
        cluster.get_node(site).metadata.restore_snapshot(backups[site]);
      }
    }
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.start_node(site);
    }
    // The stores verify their own extents later.
    cluster.run_for(2500ms);
    cluster.edit_envelope = nullptr;
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      EXPECT_EQ(cluster.get_metric(site, "storage_catalog_entries"), segment_count);
      EXPECT_EQ(cluster.get_metric(site, "storage_catalog_unsettled_shards"), 0);
    }
    return entry_count;
  }

  std::vector<MemoryKeyValueStore::Entries> take_backups() {
    std::vector<MemoryKeyValueStore::Entries> backups;
    backups.reserve(cluster.get_site_count());
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      backups.push_back(cluster.get_node(site).metadata.get_snapshot());
    }
    return backups;
  }

  StorageCluster cluster{{}, /*region_count=*/1, /*sites_per_region=*/3};
  const StreamName name = make_stream_name("show");
  uint32_t segment_count = 0;
};

TEST_F(QuorumRestartTest, ReadsNoInventoryOfEarlierSegments) {
  EXPECT_EQ(restart_nodes(), 0);
}

TEST_F(QuorumRestartTest, BackupRegainsOnlyTheLaterExtents) {
  const auto backups = take_backups();
  upload_segments(0, 20);
  cluster.run_for(21min);
  // Two members read the extents from index 384 on from node 0.
  EXPECT_EQ(restart_nodes(backups), 2 * (520 - 384));
}

TEST_F(QuorumRestartTest, BackupRegainsTheSegmentsOfAReplacedStore) {
  const auto backups = take_backups();
  cluster.wipe_node(0);
  cluster.run_for(3s);
  upload_segments(0, 20);
  EXPECT_EQ(restart_nodes(backups), 2 * 20);
}

/// The members are restored from before a segment whose two holders are down.
class RestoredQuorumTest : public ListingTest {
 protected:
  RestoredQuorumTest() {
    record_segment(1, 0);
    std::map<size_t, MemoryKeyValueStore::Entries> backups;
    for (const size_t site : member_sites) {
      backups[site] = cluster.get_node(site).metadata.get_snapshot();
    }
    cluster.set_full(cluster.find_holders(*cluster.acknowledged_ids.begin()).back(), true);
    holder_sites = cluster.find_holders(record_segment(0, 1));
    for (const size_t site : holder_sites) {
      cluster.kill_node(site);
    }
    for (const auto& [site, backup] : backups) {
      cluster.kill_node(site);
      cluster.get_node(site).metadata.restore_snapshot(backup);
    }
  }

  void start_members(const StorageConfig& config = {}) {
    for (const size_t site : member_sites) {
      cluster.get_node(site).config = config;
      cluster.start_node(site);
    }
    cluster.run_for(5s);
  }

  /// The second boot has no evidence of the restore except in the catalog.
  void expect_failure_until_the_holders_return() {
    expect_failed_listing(1);
    for (const size_t site : member_sites) {
      cluster.kill_node(site);
      cluster.get_node(site).has_declared_loss = false;
    }
    start_members();
    expect_failed_listing(1);
    for (const size_t site : holder_sites) {
      cluster.start_node(site);
    }
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.check_replay(1, name));
  }

  std::vector<size_t> holder_sites;
};

TEST_F(RestoredQuorumTest, CopiedDataDirectoriesOmitNoSegment) {
  start_members({.is_disk_restored = true});
  expect_failure_until_the_holders_return();
}

TEST_F(RestoredQuorumTest, CopiedMetadataDirectoriesOmitNoSegment) {
  for (const size_t site : member_sites) {
    MemoryKeyValueStore& metadata = cluster.get_node(site).metadata;
    MemoryKeyValueStore::Entries entries = metadata.get_snapshot();
    entries[std::string(metadata_loss_key)];
    metadata.restore_snapshot(entries);
  }
  start_members();
  expect_failure_until_the_holders_return();
}

TEST_F(RestoredQuorumTest, DeclaredBlockSnapshotsOmitNoSegment) {
  cluster.get_node(member_sites[0]).has_declared_loss = true;
  start_members();
  expect_failure_until_the_holders_return();
}

TEST_F(RestoredQuorumTest, UndeclaredBlockSnapshotsOmitNoSegment) {
  start_members();
  expect_failure_until_the_holders_return();
}

TEST_F(ListingTest, KnownIssueBlockSnapshotsBesideAMemberThatMissedTheCommitOmitNoSegment) {
  record_segment(1, 0);
  const auto backup = cluster.get_node(member_sites[0]).metadata.get_snapshot();
  const auto other_backup = cluster.get_node(member_sites[1]).metadata.get_snapshot();
  cluster.set_full(cluster.find_holders(*cluster.acknowledged_ids.begin()).back(), true);
  cluster.set_isolated(member_sites[2], true);
  for (const size_t site : cluster.find_holders(record_segment(0, 1))) {
    cluster.kill_node(site);
  }
  cluster.kill_node(member_sites[0]);
  cluster.kill_node(member_sites[1]);
  cluster.get_node(member_sites[0]).metadata.restore_snapshot(backup);
  cluster.get_node(member_sites[1]).metadata.restore_snapshot(other_backup);
  cluster.set_isolated(member_sites[2], false);
  cluster.start_node(member_sites[0]);
  cluster.start_node(member_sites[1]);
  cluster.run_for(5s);
  const SegmentsListed listing = cluster.request_listing(1, {.name = name});
  expect_known_issue([&] {
    EXPECT_TRUE(!listing.segments ||
                listing.segments->size() + listing.missing_segments.size() == 2);
  });
}

/// The last member keeps running, and has missed a segment whose two holders are down.
class LaggingMemberTest : public ListingTest {
 protected:
  LaggingMemberTest() {
    record_segment(1, 0);
    backup = cluster.get_node(member_sites[1]).metadata.get_snapshot();
    cluster.set_full(cluster.find_holders(*cluster.acknowledged_ids.begin()).back(), true);
    cluster.set_isolated(member_sites[2], true);
    holder_sites = cluster.find_holders(record_segment(0, 1));
    for (const size_t site : holder_sites) {
      cluster.kill_node(site);
    }
    cluster.run_for(2s);
    cluster.kill_node(member_sites[0]);
    cluster.kill_node(member_sites[1]);
    cluster.set_isolated(member_sites[2], false);
  }

  void expect_failure_until_the_holders_return() {
    cluster.run_for(5s);
    expect_failed_listing(1);
    record_segment(1, 2);
    expect_failed_listing(1);
    for (const size_t site : holder_sites) {
      cluster.start_node(site);
    }
    if (!cluster.get_node(member_sites[0]).storage) {
      cluster.start_node(member_sites[0]);
    }
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.check_replay(1, name));
  }

  MemoryKeyValueStore::Entries backup;
  std::vector<size_t> holder_sites;
};

TEST_F(LaggingMemberTest, DeclarationAtARestoredMemberOmitsNoSegment) {
  StorageCluster::Node& node = cluster.get_node(member_sites[1]);
  node.metadata.restore_snapshot(backup);
  node.config = {.is_disk_restored = true};
  node.has_declared_loss = true;
  cluster.start_node(member_sites[1]);
  expect_failure_until_the_holders_return();
}

TEST_F(LaggingMemberTest, TwoEmptyDisksOmitNoSegment) {
  for (const size_t site : std::span(member_sites).first(2)) {
    cluster.get_node(site).metadata.restore_snapshot({});
    cluster.start_node(site);
  }
  expect_failure_until_the_holders_return();
}

TEST_F(RestoredQuorumTest, MemberWithAnEmptyDiskDoesNotVerifyTheSnapshots) {
  start_members();
  for (const size_t site : member_sites) {
    cluster.wipe_node(site);
    cluster.run_for(5s);
    expect_failed_listing(1);
  }
}

/// A store that is no member and no holder stays down.
class AbsentStoreTest : public ListingTest {
 protected:
  AbsentStoreTest() {
    record_segment(0, 0);
    cluster.kill_node(absent_site);
  }

  void restart_members(std::span<const size_t> sites) {
    for (const size_t site : sites) {
      cluster.kill_node(site);
    }
    for (const size_t site : sites) {
      cluster.start_node(site);
    }
    cluster.run_for(5s);
  }

  void expect_replay_during_rolling_restart() {
    for (const size_t site : member_sites) {
      cluster.get_node(site).has_declared_loss = false;
    }
    for (const size_t site : member_sites) {
      restart_members(std::array{site});
      EXPECT_TRUE(cluster.check_replay(1, name));
    }
  }

  static constexpr size_t absent_site = 2;
};

TEST_F(AbsentStoreTest, RollingRestartKeepsTheListings) {
  expect_replay_during_rolling_restart();
}

TEST_F(AbsentStoreTest, RestartOfAQuorumBesideARunningMemberKeepsTheListings) {
  restart_members(std::span(member_sites).first(2));
  expect_replay_during_rolling_restart();
}

TEST_F(AbsentStoreTest, RestartOfAllMembersStopsListingsUntilADeclarationButNoRecording) {
  restart_members(member_sites);
  expect_failed_listing(1);
  record_segment(0, 1);
  cluster.get_node(member_sites[0]).has_declared_loss = true;
  restart_members(std::span(member_sites).first(1));
  EXPECT_TRUE(cluster.check_replay(1, name));
  expect_replay_during_rolling_restart();
}

/// The members are restored from before a segment whose holders are one of them and node 0.
class RestoredHolderTest : public testing::Test {
 protected:
  RestoredHolderTest() {
    cluster.upload_segment(0, name, 0, 100);
    cluster.run_for(1s);
    std::map<size_t, std::pair<MemoryKeyValueStore::Entries, MemorySegmentDisk::Entries>> backups;
    for (const size_t site : restored_sites) {
      backups[site] = {cluster.get_node(site).metadata.get_snapshot(),
                       cluster.get_node(site).disk.get_snapshot()};
    }
    const SegmentId id = cluster.upload_segment(0, name, 1, 100);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
    cluster.kill_node(0);
    for (const auto& [site, backup] : backups) {
      cluster.kill_node(site);
      cluster.get_node(site).metadata.restore_snapshot(backup.first);
      cluster.get_node(site).disk.restore_snapshot(backup.second);
    }
  }

  void start_members(const StorageConfig& config = {}) {
    for (const size_t site : restored_sites) {
      cluster.get_node(site).config = config;
      cluster.start_node(site);
    }
    cluster.run_for(5s);
  }

  void expect_failure_until_the_holder_returns() {
    EXPECT_FALSE(cluster.list_segments(1, name));
    cluster.start_node(0);
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.check_replay(1, name));
  }

  static constexpr std::array<size_t, 3> restored_sites{3, 4, 5};
  StorageCluster cluster{{}, /*region_count=*/2, /*sites_per_region=*/3};
  const StreamName name = make_stream_name("r1.show");
};

TEST_F(RestoredHolderTest, RestoredMembersAwaitTheOtherHolderOfTheirLostCopy) {
  start_members({.is_disk_restored = true});
  expect_failure_until_the_holder_returns();
}

TEST_F(RestoredHolderTest, SuccessorsOfRestoredMembersAwaitTheOtherHolder) {
  const auto restart_successors = [&] {
    for (const size_t site : {1, 2}) {
      cluster.kill_node(site);
      cluster.start_node(site);
    }
    cluster.run_for(5s);
  };
  restart_successors();
  start_members({.is_disk_restored = true});
  const CellMap cells(cluster.topology);
  cluster.topology.cells.assign(cells.get_cells().begin(), cells.get_cells().end());
  for (const size_t site : {1, 2}) {
    ++cluster.topology.cells.back().version;
    std::ranges::replace(cluster.topology.cells.back().members, cluster.get_node_id(site + 3),
                         cluster.get_node_id(site));
    cluster.announce_change();
    cluster.run_for(5s);
  }
  EXPECT_FALSE(cluster.list_segments(1, name));
  restart_successors();
  expect_failure_until_the_holder_returns();
}

TEST_F(RestoredHolderTest, BlockSnapshotsAwaitTheOtherHolderOfTheirLostCopy) {
  start_members();
  expect_failure_until_the_holder_returns();
}

TEST_F(RestoredHolderTest, KnownIssueDeclaredBlockSnapshotsOmitNoSegmentOfOneAbsentRegion) {
  cluster.get_node(restored_sites[0]).has_declared_loss = true;
  start_members();
  const SegmentsListed listing = cluster.request_listing(1, {.name = name});
  expect_known_issue([&] {
    EXPECT_TRUE(!listing.segments ||
                listing.segments->size() + listing.missing_segments.size() == 2);
  });
}

TEST(LoneCatalogMemberTest, RebuildsADamagedDatabaseFromItsStore) {
  StorageCluster cluster({}, /*region_count=*/1, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("show");
  cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  cluster.get_node(0).catalog.simulate_damage();
  EXPECT_FALSE(cluster.list_segments(0, name));
  EXPECT_EQ(cluster.list_segments(0, name).value().size(), 1);
}

}  // namespace
}  // namespace zephyr::storage
