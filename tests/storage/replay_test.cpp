#include <gmock/gmock.h>

#include "known_issue.h"
#include "storage/storage_cluster.h"
#include "topology/cell_map.h"

namespace zephyr {
namespace {

using testing::HasSubstr;

/// The stream's cell is sites 6 to 8; publishing at site 0 stores at site 0 and in region r1.
class ReplayTest : public testing::Test {
 protected:
  SegmentId record_segment(uint32_t index) {
    const SegmentId id = cluster.upload_segment(0, name, index);
    cluster.run_for(500ms);
    EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
    return id;
  }

  StorageCluster cluster;
  StreamName name = make_stream_name("r2.show");
};

TEST_F(ReplayTest, SurvivesTheLossOfAnyOneSite) {
  record_segment(0);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
    EXPECT_TRUE(cluster.check_replay((site + 1) % cluster.get_site_count(), name)) << site;
    cluster.start_node(site);
    cluster.run_for(3s);
  }
}

TEST_F(ReplayTest, DoesNotTrustNotFoundFromEmptyHolder) {
  const SegmentId id = record_segment(0);
  cluster.wipe_node(0);
  EXPECT_TRUE(cluster.fetch_segment(0, name, id));
}

TEST_F(ReplayTest, AsksEveryStoreWithoutQuorum) {
  record_segment(0);
  cluster.kill_node(6);
  cluster.kill_node(7);
  EXPECT_THAT(cluster.list_segments(1, name).error().message,
              HasSubstr("s6/0 and s7/0 did not answer"));
  cluster.allows_partial = true;
  EXPECT_TRUE(cluster.check_replay(1, name));
  EXPECT_GT(cluster.get_metric(1, "storage_lookups_without_quorum_total"), 0);
}

TEST_F(ReplayTest, FailsInsteadOfListingTooLittleWhenBothHoldersAreDown) {
  const SegmentId id = record_segment(0);
  for (const size_t site : cluster.find_holders(id)) {
    cluster.kill_node(site);
  }
  EXPECT_THAT(cluster.list_segments(1, name).error().message, HasSubstr("could be incomplete"));
  EXPECT_THAT(cluster.fetch_segment(1, name, id).error().message, HasSubstr("no reachable store"));
}

TEST_F(ReplayTest, HidesRecordingFromOtherNameWithSameId) {
  name = make_stream_name("e2cd405791ee6d82");
  const StreamName other_name = make_stream_name("ffd3356230bef6c1");
  ASSERT_EQ(other_name.get_id(), name.get_id());
  const SegmentId id = record_segment(0);
  for (const size_t site : {0, 1}) {
    // The first fetch fills the caches.
    EXPECT_TRUE(cluster.fetch_segment(site, name, id));
    EXPECT_FALSE(cluster.fetch_segment(site, other_name, id));
    EXPECT_THAT(cluster.list_segments(site, other_name).value(), testing::IsEmpty());
    EXPECT_TRUE(cluster.check_replay(site, name));
  }
}

TEST_F(ReplayTest, ReportsUnknownStreamAndSegment) {
  SegmentId id = record_segment(0);
  EXPECT_TRUE(cluster.list_segments(1, make_stream_name("other"))->empty());
  EXPECT_FALSE(cluster.fetch_segment(1, make_stream_name("other"), id));
  id.index = 1;
  EXPECT_THAT(cluster.fetch_segment(1, name, id).error().message, HasSubstr("has no segment"));
}

TEST_F(ReplayTest, FindsHolderRegisteredAfterCachedLookup) {
  record_segment(0);
  ASSERT_TRUE(cluster.check_replay(1, name));
  const SegmentId id = cluster.upload_segment(8, name, 1);
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.fetch_segment(1, name, id));
}

TEST_F(ReplayTest, ListsAndRecoversIndexOfSeveralPages) {
  constexpr uint32_t segment_count = 2500;
  for (uint32_t index = 0; index < segment_count; ++index) {
    cluster.upload_segment(0, name, index * 128, 10);
  }
  cluster.run_for(2s);
  EXPECT_EQ(cluster.list_segments(1, name)->size(), segment_count);
  cluster.wipe_node(6);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_metric(6, "storage_catalog_entries"), segment_count);
}

TEST_F(ReplayTest, RecoversLargeIndexInFewRoundTrips) {
  constexpr int extent_count = 14'000;
  for (int index = 0; index < extent_count; ++index) {
    cluster.upload_segment(0, make_stream_name(fmt::format("r2.show{}", index)), 0, 10);
  }
  cluster.run_for(2s);
  cluster.filter = [](size_t, size_t) { return 100ms; };
  cluster.wipe_node(6);
  // 7 round trips.
  cluster.run_for(1600ms);
  EXPECT_TRUE(cluster.get_node(6).storage->is_recovered());
  EXPECT_EQ(cluster.get_metric(6, "storage_catalog_entries"), extent_count);
}

TEST_F(ReplayTest, DownloadsPopularSegmentOnce) {
  const SegmentId id = cluster.upload_segment(0, name, 0, 800'000);
  cluster.run_for(500ms);
  cluster.sent_bytes = 0;
  StorageCluster::Node& node = cluster.get_node(8);
  for (int count = 0; count < 400; ++count) {
    node.storage->fetch_segment({.name = name, .id = id}, cluster.now);
    cluster.run_for(2ms);
  }
  cluster.run_for(500ms);
  EXPECT_EQ(std::ranges::count(node.fetched, true, &Result<SharedBytes>::has_value), 400);
  EXPECT_THAT(cluster.sent_bytes, testing::AllOf(testing::Gt(800'000), testing::Lt(820'000)));
}

TEST_F(ReplayTest, DoesNotServeCachedSegmentThatNoStoreHas) {
  const SegmentId id = record_segment(0);
  ASSERT_TRUE(cluster.fetch_segment(8, name, id));
  for (const size_t site : cluster.find_holders(id)) {
    cluster.wipe_node(site);
  }
  EXPECT_THAT(cluster.fetch_segment(8, name, id).error().message, HasSubstr("has no segment"));
}

TEST_F(ReplayTest, MemberWithEmptyDiskDoesNotVoteBeforeCatchingUp) {
  cluster.set_isolated(8, true);
  record_segment(0);
  // Sites 6 and 7 have the entry. Site 6 forgets it, and site 7 becomes unreachable.
  cluster.wipe_node(6);
  cluster.set_isolated(7, true);
  cluster.set_isolated(8, false);
  cluster.run_for(5s);
  EXPECT_FALSE(cluster.get_node(6).storage->is_recovered());
  EXPECT_FALSE(cluster.list_segments(1, name));
  cluster.allows_partial = true;
  EXPECT_TRUE(cluster.check_replay(1, name));

  // The health check waits for the member only while it can catch up.
  EXPECT_FALSE(cluster.get_node(6).storage->is_catching_up());
  cluster.filter = [](size_t source, size_t) {
    return source == 7 ? std::nullopt : std::optional<Duration>(0s);
  };
  cluster.set_isolated(7, false);
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.get_node(6).storage->is_catching_up());
  cluster.filter = nullptr;
  cluster.run_for(2s);
  EXPECT_FALSE(cluster.get_node(6).storage->is_catching_up());
}

TEST_F(ReplayTest, VoteDoesNotOutliveVoterDisk) {
  // Site 6 votes, loses its disk and recovers before site 7 gets the same registration.
  cluster.filter = [](size_t source, size_t destination) -> std::optional<Duration> {
    if (source < 6 && destination == 8) {
      return std::nullopt;
    }
    return source < 6 && destination == 7 ? 4s : 0s;
  };
  cluster.upload_segment(0, name, 0);
  cluster.run_for(200ms);
  cluster.wipe_node(6);
  cluster.filter = [](size_t source, size_t destination) {
    return source < 6 && destination >= 6 ? std::nullopt : std::optional<Duration>(0s);
  };
  cluster.run_for(10s);
  ASSERT_EQ(cluster.get_metric(7, "storage_catalog_entries"), 1);
  ASSERT_EQ(cluster.get_metric(6, "storage_catalog_entries"), 0);
  EXPECT_TRUE(cluster.acknowledged_ids.empty());
}

TEST_F(ReplayTest, VoteDoesNotOutliveVoterDiskWithinTheVoteTimeout) {
  const SegmentId id = record_segment(0);
  cluster.filter = [](size_t source, size_t destination) -> std::optional<Duration> {
    if (source < 6 && destination == 8) {
      return std::nullopt;
    }
    return source < 6 && destination == 7 ? 800ms : 0ms;
  };
  cluster.upload_segment(0, name, 1);
  cluster.run_for(300ms);
  ASSERT_EQ(cluster.get_metric(6, "storage_catalog_entries"), 2);
  cluster.wipe_node(6);
  cluster.filter = [](size_t source, size_t destination) {
    return source < 6 && destination >= 6 ? std::nullopt : std::optional<Duration>(0s);
  };
  cluster.run_for(10s);
  ASSERT_EQ(cluster.get_metric(7, "storage_catalog_entries"), 2);
  ASSERT_EQ(cluster.get_metric(6, "storage_catalog_entries"), 1);
  EXPECT_THAT(cluster.acknowledged_ids, testing::ElementsAre(id));
}

TEST_F(ReplayTest, RecoversFromRestartOfWholeClusterWithOneEmptyDisk) {
  record_segment(0);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
  }
  cluster.get_node(7).metadata.restore_snapshot({});
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.start_node(site);
  }
  cluster.run_for(2500ms);
  EXPECT_EQ(cluster.get_metric(7, "storage_catalog_entries"), 1);
  record_segment(1);
  EXPECT_TRUE(cluster.check_replay(1, name));
  EXPECT_EQ(cluster.get_metric(1, "storage_lookups_without_quorum_total"), 0);
}

TEST_F(ReplayTest, KeepsIndexWhileEveryMemberIsReplacedInTurn) {
  record_segment(0);
  CellSpec cell{.region = "r2"};
  for (const size_t site : {6, 7, 8}) {
    cell.members.push_back(StorageCluster::get_node_id(site));
  }
  for (const size_t site : {1, 2, 5}) {
    ++cell.version;
    cell.members.erase(cell.members.begin());
    cell.members.push_back(StorageCluster::get_node_id(site));
    cluster.topology.cells = {cell};
    cluster.announce_change();
    EXPECT_TRUE(cluster.check_replay(7, name));
    cluster.run_for(3s);
  }
  record_segment(128);
  EXPECT_TRUE(cluster.check_replay(8, name));
  EXPECT_EQ(cluster.get_metric(8, "storage_lookups_without_quorum_total"), 0);
}

TEST_F(ReplayTest, AcknowledgesAfterReplacementOfMemberWhileAnotherIsDown) {
  const auto set_members = [&](uint32_t version, std::initializer_list<size_t> sites) {
    cluster.topology.cells = {{"r2", version, {}}};
    for (const size_t site : sites) {
      cluster.topology.cells.front().members.push_back(StorageCluster::get_node_id(site));
    }
    cluster.announce_change();
    cluster.run_for(3s);
  };
  set_members(1, {2, 6, 7, 8});
  set_members(2, {1, 2, 6, 7, 8});
  record_segment(0);
  cluster.kill_node(8);
  set_members(3, {1, 2, 5, 7, 8});
  EXPECT_TRUE(cluster.get_node(5).storage->is_recovered());
  record_segment(128);
  EXPECT_TRUE(cluster.check_replay(1, name));
  EXPECT_EQ(cluster.get_metric(1, "storage_lookups_without_quorum_total"), 0);
}

TEST(StaleMemberReplayTest, MemberOfASmallCellThatMissesItsReplacementAnswersNoListing) {
  StorageCluster cluster({}, 2, 2);
  const StreamName name = make_stream_name("r0.show");
  const auto set_member = [&](uint32_t version, size_t site) {
    cluster.topology.cells = {{"r0", version, {StorageCluster::get_node_id(site)}}};
    cluster.announce_change();
    cluster.run_for(3s);
  };
  set_member(1, 3);
  cluster.get_node(3).topology = cluster.topology;
  cluster.set_isolated(3, true);
  set_member(2, 2);
  cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.acknowledged_ids.size(), 1);
  EXPECT_FALSE(cluster.list_segments(3, name));
}

TEST(StaleMemberReplayTest, OneOfTwoSitesThatMissesItsReplacementOmitsNoSegment) {
  StorageCluster cluster({}, 3, 1);
  const StreamName name = make_stream_name("r0.show");
  cluster.topology.sites[2].region = "r1";
  cluster.topology.cells = {{"r0", 1, {StorageCluster::get_node_id(0)}},
                            {"r1", 1, {StorageCluster::get_node_id(0)}}};
  const auto sites = cluster.topology.sites;
  const auto set_second_site = [&](size_t site) {
    cluster.topology.sites = {sites[0], sites[site]};
    cluster.announce_change();
    cluster.run_for(3s);
    cluster.upload_segment(0, name, site - 1);
    cluster.run_for(1s);
  };
  set_second_site(1);
  // No change of the two sites starts before both have this version; see `TwoSiteChangeTest`.
  cluster.topology.is_site_change_announced = true;
  cluster.announce_change();
  EXPECT_EQ(cluster.list_segments(1, name).value().size(), 1);
  cluster.get_node(1).topology = cluster.topology;
  cluster.set_isolated(1, true);
  cluster.topology.is_site_change_announced = false;
  set_second_site(2);
  ASSERT_EQ(cluster.acknowledged_ids.size(), 2);
  EXPECT_FALSE(cluster.list_segments(1, name));
}

TEST(StaleMemberReplayTest, BackupOfASoleMemberAnswersNoListingBeforeItsPeersCanFindIt) {
  StorageCluster cluster({}, 1, 3);
  const StreamName name = make_stream_name("show");
  cluster.upload_segment(1, name, 0);
  cluster.run_for(1s);
  // The node's former document has only itself, and its disk has no entry.
  StorageCluster::Node& node = cluster.get_node(0);
  node.topology = cluster.topology;
  node.topology->sites.resize(1);
  cluster.wipe_node(0);
  cluster.run_for(3s);
  cluster.kill_node(0);
  cluster.start_node(0);
  node.storage->list_segments({.name = name}, cluster.now);
  cluster.run_for(1s);
  node.topology.reset();
  cluster.announce_change();
  cluster.run_for(10s);
  const SegmentsListed listing = std::exchange(node.listing, {}).value();
  EXPECT_TRUE(!listing.segments || listing.segments->size() == 1);
  EXPECT_EQ(cluster.list_segments(0, name).value().size(), 1);
}

TEST(AddedRegionReplayTest, CopiesTheSegmentsOfOneRegionAtOnce) {
  StorageCluster cluster({}, 2, 3);
  const StreamName name = make_stream_name("r0.show");
  const auto sites = cluster.topology.sites;
  const CellMap cells(cluster.topology);
  cluster.topology.cells = {cells.get_cells().begin(), cells.get_cells().end()};
  cluster.topology.sites.resize(3);
  cluster.announce_change();
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(60s);
  ASSERT_EQ(cluster.count_regions(id), 1);
  cluster.topology.sites = sites;
  cluster.announce_change();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.count_regions(id), 2);
}

TEST(LoneRelayReplayTest, ListsWhileAnAddedSiteHasNotStarted) {
  StorageCluster cluster({}, 1, 2);
  const StreamName name = make_stream_name("show");
  const Topology two_sites = cluster.topology;
  cluster.kill_node(1);
  cluster.topology.sites.pop_back();
  cluster.announce_change();
  cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  cluster.topology = two_sites;
  cluster.announce_change();
  EXPECT_EQ(cluster.list_segments(0, name).value().size(), 1);
  cluster.wipe_node(1);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_metric(1, "storage_catalog_entries"), 1);
}

TEST(TwoSiteReplayTest, SurvivesLossOfOnlyRegistrar) {
  for (size_t site = 0; site < 2; ++site) {
    StorageCluster cluster({}, 2, 1);
    const StreamName name = make_stream_name("r0.show");
    cluster.upload_segment(0, name, 0);
    cluster.run_for(1s);
    ASSERT_EQ(cluster.acknowledged_ids.size(), 1);
    cluster.kill_node(site);
    EXPECT_TRUE(cluster.check_replay(1 - site, name));
    cluster.wipe_node(site);
    cluster.run_for(2100ms);
    EXPECT_TRUE(cluster.check_replay(site, name));
  }
}

}  // namespace
}  // namespace zephyr
