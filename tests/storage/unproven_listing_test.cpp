#include "storage/listing_fixture.h"

// What a listing says about a recording that no quorum of the catalog describes.
namespace zephyr {
namespace {

class PartialListingTest : public ListingTest {
 protected:
  void set_cell_isolated(bool is_isolated) {
    for (const size_t site : member_sites) {
      cluster.set_isolated(site, is_isolated);
    }
  }

  void stop_session(size_t site) {
    cluster.get_node(site).storage->stop_recording(static_cast<PublisherId>(name.get_id()),
                                                   cluster.now);
  }

  SegmentsListed request_partial_listing(size_t site) {
    SegmentsListed listing = cluster.request_listing(site, {.name = name, .allows_partial = true});
    EXPECT_TRUE(listing.is_partial);
    EXPECT_EQ(listing.segments.value().size(), 1);
    return listing;
  }

  void expect_running_broadcast() {
    const SegmentsListed listing = request_partial_listing(1);
    EXPECT_FALSE(listing.is_finished);
    EXPECT_FALSE(listing.broadcasts.at(0).is_finished);
  }
};

TEST_F(PartialListingTest, ReopensNoBroadcastThatEndedBeforeAPartition) {
  record_segment(0, 0);
  stop_session(0);
  ASSERT_TRUE(cluster.request_listing(1, {.name = name}).is_finished);
  set_cell_isolated(true);
  EXPECT_TRUE(request_partial_listing(1).is_finished);
  cluster.run_for(30s);
  EXPECT_TRUE(request_partial_listing(1).is_finished);
}

TEST_F(PartialListingTest, KeepsBroadcastRunningDuringLongPartition) {
  record_segment(6, 0);
  set_cell_isolated(true);
  cluster.run_for(40s);
  expect_running_broadcast();
}

TEST_F(PartialListingTest, KeepsBroadcastRunningThatCanResumeBeyondAPartition) {
  ASSERT_TRUE(cluster.get_node(0).storage->start_recording(
      static_cast<PublisherId>(name.get_id()), name,
      {.generation = 1, .start_nonce = 7, .attempt = 1}, {.has_client_segments = true}));
  record_segment(0, 0);
  set_cell_isolated(true);
  cluster.run_for(1s);
  stop_session(0);
  cluster.run_for(40s);
  expect_running_broadcast();
}

TEST_F(PartialListingTest, KeepsBroadcastRunningAfterRestartDuringPartition) {
  const size_t holder_site = cluster.find_holders(record_segment(6, 0)).front();
  set_cell_isolated(true);
  restart_node(holder_site);
  cluster.run_for(100s);
  expect_running_broadcast();
}

TEST_F(PartialListingTest, KeepsBroadcastRunningAfterRestartOfBothHolders) {
  const std::vector<size_t> holder_sites = cluster.find_holders(record_segment(0, 0));
  set_cell_isolated(true);
  for (const size_t site : holder_sites) {
    restart_node(site);
  }
  cluster.run_for(200s);
  expect_running_broadcast();
}

TEST_F(PartialListingTest, KeepsBroadcastRunningAcrossShortReturnsOfTheCell) {
  for (const size_t site : member_sites) {
    cluster.get_node(site).live_generation = 1;
  }
  record_segment(6, 0);
  for (const Duration duration : {600ms, 40'000ms, 40'000ms}) {
    set_cell_isolated(true);
    cluster.run_for(duration);
    expect_running_broadcast();
    set_cell_isolated(false);
    cluster.run_for(200ms);
  }
}

TEST_F(PartialListingTest, StatesSegmentWhileOneCopyIsCorruptAndTheOtherIsDown) {
  const SegmentId id = record_on_two_pairs();
  lose_catalog();
  cluster.kill_node(remote_site);
  ASSERT_TRUE(cluster.get_node(0).disk.corrupt_segment(id));
  ASSERT_FALSE(cluster.fetch_segment(0, name, id));
  for (const Duration duration : {0s, 40s}) {
    cluster.run_for(duration);
    const std::vector<SegmentId> missing_ids = request_partial_listing(2).missing_segments;
    EXPECT_THAT(missing_ids, testing::ElementsAre(id));
  }
}

TEST(RebuiltCatalogTest, OmitsNoSalvagedSegment) {
  StorageCluster cluster({}, /*region_count=*/1, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("show");
  for (uint32_t index = 0; index < 3; ++index) {
    cluster.upload_segment(0, name, index, 100);
    cluster.run_for(1s);
  }
  cluster.kill_node(0);
  StorageCluster::Node& node = cluster.get_node(0);
  MemorySegmentDisk::Entries entries = node.disk.get_snapshot();
  entries.rbegin()->second.record.is_salvaged = true;
  node.disk.restore_snapshot(entries);
  node.metadata.restore_snapshot({});
  cluster.start_node(0);
  cluster.run_for(60s);
  const SegmentsListed listing = cluster.request_listing(0, {.name = name});
  const size_t entry_count = listing.segments.value().size() + listing.missing_segments.size();
  EXPECT_EQ(entry_count, 3);
  cluster.allows_partial = true;
  EXPECT_TRUE(cluster.fetch_segment(0, name, cluster.list_segments(0, name).value().at(2).id));
}

/// Without the log's salt, the scanner has taken a part of a payload for a segment.
TEST(RebuiltCatalogTest, ListsNoSegmentFromAPayload) {
  StorageCluster cluster({}, /*region_count=*/1, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("show");
  cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(1s);
  cluster.kill_node(0);
  StorageCluster::Node& node = cluster.get_node(0);
  MemorySegmentDisk::Entries entries = node.disk.get_snapshot();
  MemorySegmentDisk::Entry forged = entries.begin()->second;
  forged.record.id.generation = 1000;
  forged.bytes = make_segment(forged.record.id, 100);
  forged.record.size_bytes = forged.bytes.size();
  forged.record.checksum = read_segment_checksum(forged.bytes.get_span());
  forged.record.is_salvaged = true;
  entries[DiskLocation{1}] = forged;
  node.disk.restore_snapshot(entries);
  node.metadata.restore_snapshot({});
  cluster.start_node(0);
  cluster.run_for(60s);
  const SegmentsListed listing = cluster.request_listing(0, {.name = name});
  EXPECT_EQ(listing.segments.value().size(), 1);
  EXPECT_EQ(listing.timeline.size(), 1);
  EXPECT_FALSE(cluster.fetch_segment(0, name, forged.record.id));
  // It could as well be a segment, so no listing omits it silently.
  EXPECT_THAT(listing.missing_segments, testing::ElementsAre(forged.record.id));
  EXPECT_THAT(listing.unavailability.value().message, testing::HasSubstr("damaged log file"));
}

}  // namespace
}  // namespace zephyr
