// A store that a topology change removes counts and copies what no remaining store has.

#include "storage/recording_mode.h"
#include "storage/storage_cluster.h"
#include "topology/cell_map.h"

namespace zephyr {
namespace {

class LeavingStoreTest : public testing::Test {
 protected:
  /// Returns the sites of the two copies.
  std::vector<size_t> record_segment() {
    id_ = cluster_.upload_segment(0, name_, 0, 100);
    cluster_.run_for(1s);
    return cluster_.find_holders(id_);
  }

  void set_leaving_sites(const std::vector<size_t>& sites) {
    cluster_.topology.leaving_nodes.clear();
    for (const size_t site : sites) {
      cluster_.topology.leaving_nodes.push_back(StorageCluster::get_node_id(site));
    }
    cluster_.announce_change();
  }

  uint64_t get_single_count(size_t site) {
    return cluster_.get_node(site).storage->get_status().single_region_segment_count;
  }

  StorageCluster cluster_;
  StreamName name_ = make_stream_name("r2.show");
  SegmentId id_;
};

TEST_F(LeavingStoreTest, CopiesASegmentWhoseOtherHolderLeavesToo) {
  const std::vector<size_t> holders = record_segment();
  ASSERT_EQ(holders.size(), 2);
  set_leaving_sites(holders);
  EXPECT_EQ(get_single_count(holders[0]), 1);
  EXPECT_EQ(get_single_count(holders[1]), 1);
  cluster_.run_for(5s);
  EXPECT_EQ(get_single_count(holders[0]) + get_single_count(holders[1]), 0);
  cluster_.kill_node(holders[0]);
  cluster_.kill_node(holders[1]);
  EXPECT_TRUE(cluster_.check_replay(8, name_));
}

TEST_F(LeavingStoreTest, CopiesASegmentOfAFailedHolderBeforeTheReplacementDelay) {
  const std::vector<size_t> holders = record_segment();
  cluster_.run_for(20s);
  cluster_.kill_node(holders.at(1));
  cluster_.run_for(1s);
  set_leaving_sites({holders[0]});
  EXPECT_EQ(get_single_count(holders[0]), 1);
  cluster_.run_for(3s);
  EXPECT_EQ(get_single_count(holders[0]), 0);
  cluster_.kill_node(holders[0]);
  EXPECT_TRUE(cluster_.check_replay(8, name_));
}

class HungHolderTest : public LeavingStoreTest {
 protected:
  HungHolderTest() {
    cluster_.run_for(20s);
    for (size_t site = 0; site < cluster_.get_site_count(); ++site) {
      cluster_.set_full(site, site != holders_.at(1));
    }
  }

  void expect_count_until_the_hang_ends() {
    EXPECT_EQ(get_single_count(holders_[0]), 1);
    cluster_.run_for(10s);
    EXPECT_EQ(get_single_count(holders_[0]), 1);
    cluster_.set_hung(holders_[1], false);
    cluster_.run_for(3s);
    EXPECT_EQ(get_single_count(holders_[0]), 0);
  }

  const std::vector<size_t> holders_ = record_segment();
};

TEST_F(HungHolderTest, CopyOnADiskThatHangsBeforeTheChangeDoesNotCount) {
  cluster_.set_hung(holders_[1], true);
  set_leaving_sites({holders_[0]});
  expect_count_until_the_hang_ends();
}

TEST_F(HungHolderTest, CopyOnADiskThatHangsDuringTheChangeDoesNotCount) {
  set_leaving_sites({holders_[0]});
  cluster_.set_hung(holders_[1], true);
  expect_count_until_the_hang_ends();
}

TEST_F(HungHolderTest, CopyOnAFullDiskCounts) {
  cluster_.set_full(holders_[1], true);
  set_leaving_sites({holders_[0]});
  cluster_.run_for(1s);
  EXPECT_EQ(get_single_count(holders_[0]), 0);
}

TEST_F(LeavingStoreTest, GetsNewSegmentsOnlyIfNoOtherStoreCan) {
  set_leaving_sites({0, 3, 4, 5});
  for (const size_t site : record_segment()) {
    EXPECT_FALSE(cluster_.topology.is_leaving(StorageCluster::get_node_id(site)));
  }
  set_leaving_sites({3, 4, 5, 6, 7, 8});
  const SegmentId id = cluster_.upload_segment(0, name_, 1, 100);
  cluster_.run_for(1s);
  EXPECT_TRUE(cluster_.acknowledged_ids.contains(id));
}

TEST(RenamedRegionTest, KeepsStoringTheRecordingsThatAreLimitedToIt) {
  StorageCluster cluster;
  const StreamName name = make_stream_name("r2.show");
  const PublishOptions options{
      .has_client_segments = true, .accepts_stored_segments = true, .regions = {"r1"}};
  cluster.get_node(0).storage->start_recording(static_cast<PublisherId>(name.get_id()), name,
                                               {1, 7}, options);
  const CellMap cells(cluster.topology);
  cluster.topology.cells.assign(cells.get_cells().begin(), cells.get_cells().end());
  cluster.topology.cells.push_back(
      {.region = "renamed", .members = cells.get_cells()[1].members, .is_hash_target = false});
  for (const size_t site : {3, 4, 5}) {
    cluster.topology.sites[site].region = "renamed";
  }
  cluster.topology.renamed_regions = {{"r1", "renamed"}};
  cluster.announce_change();
  const SegmentId id = cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.stored_ids.contains(id));
  EXPECT_EQ(storage::select_region_limit({}, cluster.topology, options).value(),
            storage::RegionLimit{"renamed"});
}

TEST(RemovedStoreTest, ListsNothingWithoutARemainingMember) {
  StorageCluster cluster({}, 2, 1);
  const StreamName name = make_stream_name("r0.show");
  cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(1s);
  cluster.topology.leaving_nodes = {StorageCluster::get_node_id(1)};
  cluster.announce_change();
  EXPECT_TRUE(cluster.check_replay(1, name));
  // The version that removes a node never reaches it.
  cluster.set_isolated(1, true);
  cluster.run_for(40s);
  EXPECT_FALSE(cluster.list_segments(1, name));
  EXPECT_TRUE(cluster.check_replay(0, name));
}

}  // namespace
}  // namespace zephyr
