#include <gtest/gtest.h>

#include "known_issue.h"
#include "storage/events/event_service.h"
#include "storage/listing_fixture.h"
#include "topology/cell_map.h"

namespace zephyr::storage {
namespace {

/// Nodes stay absent, so the shard never settles, and its members have only other evidence.
class ShardHistoryTest : public ListingTest {
 protected:
  void start_with_empty_disk(size_t site) {
    cluster.get_node(site).metadata.restore_snapshot({});
    cluster.start_node(site);
  }

  void expect_replay_after_loss(size_t site) {
    cluster.run_for(5s);
    cluster.kill_node(site);
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.check_replay(1, name));
  }

  static constexpr size_t absent_site = 2;
};

TEST_F(ShardHistoryTest, FoundersVouchForARestartedMemberWhileANodeHasNeverStarted) {
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
  }
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    if (site != absent_site) {
      start_with_empty_disk(site);
    }
  }
  cluster.run_for(5s);
  record_segment(0, 0);
  restart_node(member_sites[0]);
  expect_replay_after_loss(member_sites[1]);
}

TEST_F(ShardHistoryTest, MemberThatHasRegainedTheHistoryVouchesForTheNextEmptyDisk) {
  record_segment(0, 0);
  cluster.kill_node(absent_site);
  cluster.kill_node(absent_site + 3);
  cluster.kill_node(member_sites[0]);
  cluster.kill_node(member_sites[1]);
  cluster.start_node(member_sites[0]);
  start_with_empty_disk(member_sites[1]);
  cluster.run_for(5s);
  cluster.kill_node(member_sites[0]);
  start_with_empty_disk(member_sites[0]);
  expect_replay_after_loss(member_sites[2]);
}

/// Two regions of five sites. The last node is down, and is no member of any shard.
class ChangedShardTest : public testing::Test {
 protected:
  ChangedShardTest() {
    const CellMap cells(cluster.topology);
    cluster.topology.cells.assign(cells.get_cells().begin(), cells.get_cells().end());
    set_members(0, {0, 1, 2, 3, 4});
    set_members(1, {5, 6, 7});
    cluster.run_for(5s);
  }

  void set_members(size_t cell_index, const std::vector<size_t>& sites) {
    CellSpec& cell = cluster.topology.cells.at(cell_index);
    ++cell.version;
    cell.members.clear();
    for (const size_t site : sites) {
      cell.members.push_back(StorageCluster::get_node_id(site));
    }
    cluster.announce_change();
  }

  void record_segment(const StreamName& name) {
    const SegmentId id = cluster.upload_segment(0, name, 0, 100);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
  }

  void restart_nodes_in_turn() {
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.kill_node(site);
      cluster.start_node(site);
      cluster.run_for(5s);
    }
  }

  void add_region(const std::vector<size_t>& members = {2, 3, 4}) {
    cluster.topology.cells.push_back(
        {.region = "added", .is_hash_target = false, .phase = CellPhase::importing});
    set_members(2, members);
    cluster.topology.cells.back().phase = CellPhase::active;
    cluster.announce_change();
    cluster.run_for(5s);
  }

  /// The node has no shard in `first_topology`, and then receives the current one.
  void start_with_empty_disks(size_t site, const Topology& first_topology) {
    StorageCluster::Node& node = cluster.get_node(site);
    node.topology = first_topology;
    cluster.wipe_node(site);
    cluster.run_for(10ms);
    node.topology.reset();
    cluster.announce_change();
  }

  /// All members of the second shard restart with `config`.
  void expect_added_region_to_await_the_absent_node(const StorageConfig& config) {
    record_segment(added_name);
    restart_nodes_in_turn();
    cluster.kill_node(absent_site);
    for (const size_t site : {5, 6, 7}) {
      cluster.kill_node(site);
      cluster.get_node(site).config = config;
    }
    for (const size_t site : {5, 6, 7}) {
      cluster.start_node(site);
    }
    cluster.run_for(5s);
    add_region();
    EXPECT_FALSE(cluster.list_segments(1, added_name));
    cluster.start_node(absent_site);
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.check_replay(1, added_name));
  }

  static constexpr size_t absent_site = 9;
  StorageCluster cluster{{}, /*region_count=*/2, /*sites_per_region=*/5};
  const StreamName added_name = make_stream_name("added.show");
};

TEST_F(ChangedShardTest, ShrinksInTwoQuickStepsBesideAnAbsentNode) {
  const StreamName name = make_stream_name("r0.show");
  record_segment(name);
  restart_nodes_in_turn();
  cluster.kill_node(absent_site);
  set_members(0, {0, 1, 2, 3});
  cluster.run_for(1s);
  set_members(0, {0, 1, 2});
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.check_replay(1, name));
}

TEST_F(ChangedShardTest, FoundersThatHaveNeverRestartedCountAsKeptDisks) {
  const StreamName name = make_stream_name("r0.show");
  record_segment(name);
  cluster.kill_node(8);
  cluster.start_node(8);
  cluster.kill_node(absent_site);
  set_members(0, {0, 1, 2});
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.check_replay(1, name));
}

TEST_F(ChangedShardTest, AddedRegionHasItsRecordingsBesideAnAbsentNode) {
  record_segment(added_name);
  restart_nodes_in_turn();
  cluster.kill_node(absent_site);
  add_region();
  EXPECT_TRUE(cluster.check_replay(1, added_name));
}

TEST_F(ChangedShardTest, KnownIssueAddedRegionHasItsRecordingsBeforeItsNodeStarts) {
  constexpr size_t added_site = 8;
  cluster.kill_node(added_site);
  record_segment(added_name);
  cluster.kill_node(absent_site);
  cluster.kill_node(6);
  cluster.start_node(6);
  cluster.topology.sites.at(added_site).region = "added";
  add_region();
  expect_known_issue([&] { EXPECT_TRUE(cluster.check_replay(1, added_name)); });
  cluster.start_node(added_site);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.check_replay(1, added_name));
}

TEST_F(ChangedShardTest, AddedRegionAwaitsTheAbsentNodeAfterTheRestoreOfAnotherShard) {
  expect_added_region_to_await_the_absent_node({.is_disk_restored = true});
}

TEST_F(ChangedShardTest, AddedRegionAwaitsTheAbsentNodeAfterBlockSnapshotsOfAnotherShard) {
  expect_added_region_to_await_the_absent_node({});
}

TEST_F(ChangedShardTest, EmptiedMemberWithAFileFromBeforeItsRegionVouchesForNothing) {
  const Topology first_topology = cluster.topology;
  add_region({7, 8, 9});
  cluster.kill_node(7);
  record_segment(added_name);
  cluster.kill_node(9);
  start_with_empty_disks(8, first_topology);
  cluster.get_node(7).has_declared_loss = true;
  cluster.start_node(7);
  cluster.run_for(5s);
  EXPECT_FALSE(cluster.list_segments(1, added_name));
}

TEST_F(ChangedShardTest, EmptiedMembersWithAFileFromBeforeTheirMoveLackTheRecords) {
  const Topology first_topology = cluster.topology;
  set_members(1, {7, 8, 9});
  cluster.run_for(5s);
  cluster.kill_node(7);
  cluster.kill_node(9);
  cluster.get_node(8).has_declared_loss = true;
  start_with_empty_disks(8, first_topology);
  cluster.start_node(9);
  start_with_empty_disks(9, first_topology);
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_node(8).storage->is_recovered());
  EXPECT_TRUE(cluster.get_node(8).storage->get_status().lacks_catalog_records);
}

/// Site 2 is down, so the catalog widens the added cell of two with that site.
class WidenedCellTest : public testing::Test {
 protected:
  WidenedCellTest() {
    const CellMap cells(cluster.topology);
    cluster.topology.cells.assign(cells.get_cells().begin(), cells.get_cells().end());
    cluster.upload_segment(0, name, 0, 100);
    cluster.run_for(1s);
    cluster.kill_node(2);
  }

  void add_cell(CellPhase phase) {
    cluster.topology.cells.push_back(
        {.region = "added",
         .members = {StorageCluster::get_node_id(0), StorageCluster::get_node_id(1)},
         .is_hash_target = false,
         .phase = phase});
    cluster.announce_change();
  }

  StorageCluster cluster{{}, /*region_count=*/3, /*sites_per_region=*/1};
  const StreamName name = make_stream_name("added.show");
};

TEST_F(WidenedCellTest, FirstMembersStartWithoutTheAbsentOne) {
  add_cell(CellPhase::importing);
  cluster.topology.cells.back().phase = CellPhase::active;
  cluster.announce_change();
  cluster.run_for(500ms);
  EXPECT_TRUE(cluster.get_node(0).storage->is_recovered());
  cluster.run_for(3s);
  const SegmentId id = cluster.upload_segment(0, name, 1, 100);
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
  EXPECT_TRUE(cluster.check_replay(1, name));
  std::optional<size_t> unreachable_cell_count;
  cluster.get_node(0).storage->get_events().read_events(
      {}, 10, [&](const auto& list) { unreachable_cell_count = list.unreachable_regions.size(); },
      cluster.now);
  cluster.run_for(10s);
  EXPECT_EQ(unreachable_cell_count, 0);
  cluster.start_node(2);
  cluster.run_for(5s);
  cluster.kill_node(0);
  EXPECT_TRUE(cluster.check_replay(2, name));
}

// The absent member may have voted.
TEST_F(WidenedCellTest, MembersThatHaveMissedTheStartOfTheCellAwaitTheAbsentOne) {
  add_cell(CellPhase::active);
  cluster.run_for(5s);
  EXPECT_FALSE(cluster.get_node(0).storage->is_recovered());
}

TEST(DeclaredEmptyMajorityTest, IsNoNewDeployment) {
  StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/2);
  const StreamName name = make_stream_name("r0.show");
  cluster.upload_segment(2, name, 0, 100);
  cluster.run_for(1s);
  // The shard's members are the sites 0 to 2.
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
  }
  cluster.get_node(0).has_declared_loss = true;
  for (const size_t site : {0, 1, 3}) {
    cluster.get_node(site).metadata.restore_snapshot({});
    cluster.get_node(site).disk.restore_snapshot({});
    cluster.start_node(site);
  }
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_node(0).storage->is_recovered());
  EXPECT_FALSE(cluster.list_segments(0, name));
  EXPECT_TRUE(cluster.get_node(0).storage->get_status().lacks_catalog_records);
  cluster.start_node(2);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.check_replay(0, name));
  EXPECT_FALSE(cluster.get_node(0).storage->get_status().lacks_catalog_records);
}

TEST(RepeatedDeclarationTest, RestoresTheListingsEachTimeWhileARegionIsDown) {
  StorageCluster cluster({}, /*region_count=*/3, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("r0.show");
  cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(1s);
  cluster.kill_node(2);
  cluster.get_node(0).has_declared_loss = true;
  for (int restart_index = 0; restart_index < 3; ++restart_index) {
    cluster.kill_node(0);
    cluster.kill_node(1);
    cluster.start_node(0);
    cluster.start_node(1);
    cluster.run_for(10s);
    EXPECT_TRUE(cluster.check_replay(1, name)) << "restart " << restart_index;
  }
}

}  // namespace
}  // namespace zephyr::storage
