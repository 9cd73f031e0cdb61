#include "storage/listing_fixture.h"

// A listing states each segment of the catalog that no store can serve.
namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(ListingTest, IsNotPartialWhileOneOfTwoHoldersIsDown) {
  record_segment(0, 0);
  cluster.kill_node(0);
  const SegmentsListed event = cluster.request_listing(2, {.name = name});
  EXPECT_EQ(event.segments.value().size(), 1);
  EXPECT_FALSE(event.is_partial);
}

TEST_F(ListingTest, FailsWhenOneHolderIsEmptyAndTheOtherIsDown) {
  const SegmentId id = record_segment(0, 0);
  cluster.kill_node(cluster.find_holders(id).back());
  cluster.wipe_node(0);
  expect_failed_listing(2);
}

TEST_F(ListingTest, StatesSegmentAsUnavailableAndThenAsLostUntilItsHolderReturns) {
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

TEST_F(ListingTest, StatesLossOfBothCopies) {
  const SegmentId id = record_on_two_pairs();
  cluster.wipe_node(remote_site);
  cluster.wipe_node(0);
  const SegmentsListed event = cluster.request_listing(2, {.name = name});
  EXPECT_EQ(event.segments->size(), 1);
  EXPECT_THAT(event.missing_segments, ElementsAre(id));
  EXPECT_FALSE(event.unavailability);
  EXPECT_THAT(cluster.fetch_segment(2, name, id).error().message, HasSubstr("has been lost"));
}

TEST_F(ListingTest, FailsWhenHoldersAreNotInTheTopology) {
  const SegmentId id = record_segment(0, 0);
  for (const size_t site : cluster.find_holders(id)) {
    cluster.kill_node(site);
    cluster.topology.sites[site].nodes.clear();
  }
  cluster.announce_change();
  expect_failed_listing(2);
  EXPECT_THAT(cluster.fetch_segment(2, name, id).error().message, HasSubstr("no reachable store"));
}

TEST_F(ListingTest, ListsInNewDeploymentOfWhichTwoNodesHaveNeverRun) {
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

TEST_F(ListingTest, HolderWithHungDiskDelaysOnlyOneFetch) {
  const std::array ids{record_segment(0, 0), record_segment(0, 1)};
  cluster.get_node(0).is_disk_stalled = true;
  ASSERT_TRUE(cluster.fetch_segment(0, name, ids[0]));
  const TimePoint start_time = cluster.now;
  ASSERT_TRUE(cluster.fetch_segment(0, name, ids[1]));
  EXPECT_LT(cluster.now - start_time, 1s);
}

TEST_F(ListingTest, ExpectsSegmentThatOneHolderRetainsAfterAnotherHasDeletedIt) {
  restart_node(0, {.retention_age = 10s});
  const SegmentId id = record_segment(0, 0);
  cluster.run_for(40s);
  ASSERT_FALSE(cluster.get_node(0).disk.has_intact_segment(id));
  for (const size_t site : cluster.find_holders(id)) {
    cluster.kill_node(site);
  }
  expect_failed_listing(0);
}

TEST_F(ListingTest, StatesNoLossAfterEveryHoldersRetention) {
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

TEST_F(ListingTest, KeepsEntryForHolderWithLongerRetentionThanTheMembers) {
  for (const size_t site : {0, 6, 7, 8}) {
    restart_node(site, {.retention_age = 5s});
    cluster.run_for(3s);
  }
  remote_site = cluster.find_holders(record_segment(0, 0)).back();
  cluster.run_for(300s);
  EXPECT_TRUE(cluster.check_replay(remote_site, name));
}

TEST(MissedReloadTest, StatesNoLossOfAHolderThatTheTopologyLacks) {
  for (const size_t region_count : {1, 2}) {
    StorageCluster cluster({}, region_count, /*sites_per_region=*/5);
    const StreamName name = make_stream_name("r0.show");
    // A derived cell would differ between the two topologies, and then the listing fails.
    cluster.topology.cells = {{"r0",
                               1,
                               {StorageCluster::get_node_id(0), StorageCluster::get_node_id(1),
                                StorageCluster::get_node_id(2)}}};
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
    ASSERT_TRUE(event.segments) << event.segments.error().message;
    EXPECT_THAT(event.missing_segments, ElementsAre(id)) << region_count;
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

TEST_F(SoleCopyLossTest, StatesEverySegmentOfARemovedStore) {
  record_segment(3, 0);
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

TEST(AddedRegionLossTest, StatesLossOfASoleCopyAfterARegionIsAdded) {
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
  EXPECT_THAT(listing.missing_segments, ElementsAre(id));
}

TEST(RemovedRegionTest, StatesLossOnlyIfARemovedStoreHadASoleCopy) {
  StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/2);
  cluster.ignores_skipped_indexes = true;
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
    EXPECT_EQ(listing.missing_segments.size(), name == partial_name ? 1 : 0);
  }
}

/// The parameter is the index of the second segment, in the same extent or in another.
class OneRegionListingTest : public testing::TestWithParam<uint32_t> {};

TEST_P(OneRegionListingTest, StatesSegmentOfADownStore) {
  StorageCluster cluster({}, 1, 5);
  cluster.ignores_skipped_indexes = true;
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

}  // namespace
}  // namespace zephyr
