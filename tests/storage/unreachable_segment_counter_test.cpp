#include "storage/storage_cluster.h"

namespace zephyr {
namespace {

/// The stream's cell is sites 6 to 8; publishing at site 0 stores at site 0 and in region r1.
class UnreachableSegmentTest : public testing::Test {
 protected:
  static constexpr size_t member_site = 8;

  /// Returns the site of the second copies.
  size_t record_segments(uint32_t first_index, uint32_t count) {
    SegmentId id;
    for (uint32_t index = first_index; index < first_index + count; ++index) {
      id = cluster.upload_segment(0, name, index, 100);
    }
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
    return cluster.find_holders(id).back();
  }

  StorageStatus get_status(size_t site) { return cluster.get_node(site).storage->get_status(); }
  uint64_t get_member_count() { return get_status(member_site).single_region_segment_count; }

  StorageCluster cluster{{.retention_age = 10min}};
  StreamName name = make_stream_name("r2.show");
};

TEST_F(UnreachableSegmentTest, CountsFromDepartureOfBothHoldersUntilOneReturns) {
  const size_t remote_site = record_segments(126, 3);
  cluster.kill_node(0);
  cluster.run_for(1s);
  EXPECT_EQ(get_member_count(), 0);
  cluster.kill_node(remote_site);
  EXPECT_EQ(get_member_count(), 3);
  cluster.run_for(100s);
  EXPECT_EQ(get_member_count(), 3);
  cluster.kill_node(member_site);
  cluster.start_node(member_site);
  EXPECT_EQ(get_member_count(), 3);
  cluster.wipe_node(member_site);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_metric(member_site, "storage_single_region_segments"), 3);
  cluster.start_node(0);
  EXPECT_EQ(get_status(0).single_region_segment_count, 3);
  cluster.run_for(1s);
  EXPECT_EQ(get_member_count(), 0);
}

TEST_F(UnreachableSegmentTest, CountsWhatTheRemainingHolderOfTheExtentLacks) {
  const size_t remote_site = record_segments(0, 2);
  cluster.set_full(remote_site, true);
  ASSERT_NE(record_segments(2, 3), remote_site);
  cluster.kill_node(0);
  cluster.kill_node(remote_site);
  EXPECT_GE(get_member_count(), 2);
  cluster.run_for(60s);
  EXPECT_EQ(get_member_count(), 2);
}

TEST_F(UnreachableSegmentTest, CountsBesideAHolderWithAnEmptyDisk) {
  cluster.kill_node(record_segments(0, 3));
  cluster.run_for(1s);
  cluster.wipe_node(0);
  cluster.run_for(60s);
  EXPECT_EQ(get_member_count(), 3);
}

TEST_F(UnreachableSegmentTest, CountsOnceTheDiskOfTheRemainingHolderFails) {
  const size_t remote_site = record_segments(0, 3);
  cluster.kill_node(0);
  cluster.run_for(5s);
  ASSERT_EQ(get_member_count(), 0);
  cluster.get_node(remote_site).disk.simulate_media_failure();
  cluster.run_for(2s);
  EXPECT_EQ(get_member_count(), 3);
  cluster.start_node(0);
  cluster.run_for(1s);
  EXPECT_EQ(get_member_count(), 0);
}

TEST_F(UnreachableSegmentTest, CountsWhileTheDiskOfTheRemainingHolderHangs) {
  const size_t remote_site = record_segments(0, 3);
  cluster.kill_node(0);
  cluster.run_for(1s);
  cluster.set_hung(remote_site, true);
  cluster.run_for(1s);
  EXPECT_EQ(get_member_count(), 3);
  cluster.set_hung(remote_site, false);
  cluster.run_for(11s);
  EXPECT_EQ(get_member_count(), 0);
}

TEST_F(UnreachableSegmentTest, IsCountingUntilTheRemainingHolderHasAnswered) {
  record_segments(0, 3);
  cluster.kill_node(0);
  EXPECT_TRUE(get_status(member_site).is_counting_segments);
  cluster.run_for(1s);
  EXPECT_FALSE(get_status(member_site).is_counting_segments);
}

TEST_F(UnreachableSegmentTest, CountsMoreExtentsThanOneBatch) {
  constexpr uint32_t extent_count = 4200;
  const size_t remote_site = record_segments(0, 1);
  for (uint32_t extent = 1; extent < extent_count; ++extent) {
    cluster.upload_segment(0, name, extent * 128, 100);
    cluster.run_for(1ms);
  }
  cluster.run_for(1s);
  cluster.set_isolated(0, true);
  cluster.set_isolated(remote_site, true);
  cluster.run_for(10ms);
  EXPECT_EQ(get_member_count(), extent_count);
  cluster.set_isolated(remote_site, false);
  cluster.run_for(5s);
  EXPECT_EQ(get_member_count(), 0);
}

TEST_F(UnreachableSegmentTest, CountsNoSegmentWhoseRepairTheMemberHasMissed) {
  const size_t remote_site = record_segments(0, 3);
  cluster.set_isolated(member_site, true);
  for (const size_t site : {size_t{0}, remote_site}) {
    cluster.kill_node(site);
    cluster.run_for(40s);
  }
  cluster.set_isolated(member_site, false);
  cluster.run_for(3s);
  EXPECT_EQ(get_member_count(), 0);
}

TEST_F(UnreachableSegmentTest, CountsNoSegmentWhoseExpiryTheMemberHasMissed) {
  const size_t remote_site = record_segments(0, 3);
  cluster.run_for(9min);
  cluster.set_isolated(member_site, true);
  cluster.run_for(2min);
  cluster.set_isolated(member_site, false);
  cluster.kill_node(0);
  cluster.kill_node(remote_site);
  cluster.run_for(3s);
  EXPECT_EQ(get_member_count(), 0);
}

TEST_F(UnreachableSegmentTest, CountsNoHolderThatHasLeftTheTopology) {
  const size_t remote_site = record_segments(0, 3);
  cluster.kill_node(0);
  cluster.kill_node(remote_site);
  ASSERT_EQ(get_member_count(), 3);
  std::erase_if(cluster.topology.sites, [&](const SiteSpec& site) {
    return site.id == SiteId{0} || site.id == static_cast<SiteId>(remote_site);
  });
  cluster.announce_change();
  EXPECT_EQ(get_member_count(), 0);
}

TEST_F(UnreachableSegmentTest, CountsSegmentsOfRemovedHoldersAsMissingUntilOneReturns) {
  const size_t remote_site = record_segments(0, 3);
  const Topology full_topology = cluster.topology;
  cluster.kill_node(0);
  cluster.kill_node(remote_site);
  std::erase_if(cluster.topology.sites, [&](const SiteSpec& site) {
    return site.id == SiteId{0} || site.id == static_cast<SiteId>(remote_site);
  });
  cluster.announce_change();
  cluster.run_for(1s);
  EXPECT_EQ(get_status(member_site).missing_segment_count, 3);
  cluster.kill_node(member_site);
  cluster.start_node(member_site);
  cluster.run_for(5s);
  EXPECT_EQ(get_status(member_site).missing_segment_count, 3);
  cluster.topology = full_topology;
  cluster.start_node(0);
  cluster.run_for(1s);
  EXPECT_EQ(get_status(member_site).missing_segment_count, 0);
}

TEST_F(UnreachableSegmentTest, CountsSegmentsOfEmptiedHoldersAsMissingUntilTheyExpire) {
  const size_t remote_site = record_segments(0, 3);
  cluster.wipe_node(0);
  cluster.wipe_node(remote_site);
  cluster.run_for(5s);
  EXPECT_EQ(get_status(member_site).missing_segment_count, 3);
  EXPECT_EQ(get_status(member_site).unreachable_segment_count, 0);
  cluster.run_for(1h);
  EXPECT_EQ(get_status(member_site).missing_segment_count, 0);
}

TEST(MovedStreamTest, FormerCellCountsNoExpiredSegmentAfterARegionIsAdded) {
  // With 1 s, the extents expire before the members read the catalogs.
  for (const Duration retention_age : {30s, 1s}) {
    StorageCluster cluster({.retention_age = 30s});
    for (int index = 0; index < 24; ++index) {
      cluster.upload_segment(0, make_stream_name(fmt::format("show{}", index)), 0, 100);
    }
    cluster.run_for(1s);
    ASSERT_EQ(cluster.acknowledged_ids.size(), 24);
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.kill_node(site);
    }
    cluster.topology.sites.back().region = "added";
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.get_node(site).config = {.retention_age = retention_age};
      cluster.start_node(site);
    }
    cluster.run_for(10s);
    for (int index = 0; index < 24 && retention_age > 10s; ++index) {
      EXPECT_TRUE(cluster.check_replay(1, make_stream_name(fmt::format("show{}", index))));
    }
    cluster.run_for(30s);
    cluster.kill_node(0);
    cluster.run_for(5s);
    for (size_t site = 1; site < cluster.get_site_count(); ++site) {
      EXPECT_EQ(cluster.get_metric(site, "storage_unreachable_segments"), 0) << "site " << site;
    }
  }
}

TEST(MovedStreamTest, CountsNoExpiredSegmentIfAMemberStartsLate) {
  constexpr size_t late_site = 4;
  StorageCluster cluster({.retention_age = 30s}, 2, 5);
  for (int index = 0; index < 24; ++index) {
    cluster.upload_segment(0, make_stream_name(fmt::format("show{}", index)), 0, 100);
  }
  cluster.run_for(1s);
  ASSERT_EQ(cluster.acknowledged_ids.size(), 24);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
  }
  cluster.topology.sites.back().region = "added";
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    if (site != late_site) {
      cluster.start_node(site);
      cluster.run_for(130ms);
    }
  }
  cluster.run_for(5s);
  cluster.start_node(late_site);
  cluster.run_for(40s);
  ASSERT_EQ(cluster.get_metric(0, "storage_stored_segments"), 0);
  cluster.kill_node(0);
  cluster.run_for(5s);
  double unreachable_count = 0;
  for (size_t site = 1; site <= late_site; ++site) {
    unreachable_count += cluster.get_metric(site, "storage_unreachable_segments");
  }
  EXPECT_EQ(unreachable_count, 0);
}

TEST(MovedStreamTest, SoleMemberCountsNoExpiredSegment) {
  StorageCluster cluster({.retention_age = 30s}, 1, 2);
  const std::vector members{StorageCluster::get_node_id(0)};
  cluster.topology.cells.push_back({.region = "r0", .version = 2, .members = members});
  cluster.announce_change();
  cluster.run_for(5s);
  for (int index = 0; index < 24; ++index) {
    cluster.upload_segment(1, make_stream_name(fmt::format("show{}", index)), 0, 100);
  }
  cluster.run_for(3s);
  ASSERT_EQ(cluster.get_metric(0, "storage_catalog_entries"), 24);
  cluster.kill_node(0);
  cluster.kill_node(1);
  cluster.topology.sites.back().region = "added";
  cluster.topology.cells.push_back({.region = "added", .members = members});
  cluster.start_node(0);
  cluster.start_node(1);
  cluster.run_for(40s);
  ASSERT_EQ(cluster.get_metric(1, "storage_stored_segments"), 0);
  cluster.kill_node(1);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_metric(0, "storage_unreachable_segments"), 0);
}

TEST_F(UnreachableSegmentTest, ReportsCellWithoutAReachableMember) {
  cluster.kill_node(6);
  cluster.kill_node(7);
  EXPECT_EQ(get_status(0).unreachable_cell_count, 0);
  cluster.kill_node(8);
  EXPECT_EQ(get_status(0).unreachable_cell_count, 1);
}

}  // namespace
}  // namespace zephyr
