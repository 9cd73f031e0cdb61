#include <gmock/gmock.h>

#include "storage/storage_cluster.h"

// The work of replay requests is bounded, and ends with their clients.
namespace zephyr {
namespace {

/// Restarts every node, with the segments 0 to `count` - 1 of `name` on the disk of `site`.
void fill_store(StorageCluster& cluster, size_t site, const StreamName& name, uint32_t count) {
  const SharedBytes bytes = make_segment({name.get_id(), 1, 7, 0}, 10);
  MemorySegmentDisk::Entries entries;
  for (uint32_t index = 0; index < count; ++index) {
    entries[DiskLocation{index}] = {{name,
                                     {name.get_id(), 1, 7, index},
                                     static_cast<uint32_t>(bytes.size()),
                                     0,
                                     2s,
                                     0s,
                                     MediaInfo{}},
                                    bytes};
  }
  for (size_t other = 0; other < cluster.get_site_count(); ++other) {
    cluster.kill_node(other);
  }
  cluster.get_node(site).disk.restore_snapshot(std::move(entries));
  cluster.get_node(site).config = {.scrub_bytes_per_second = 0};
  for (size_t other = 0; other < cluster.get_site_count(); ++other) {
    cluster.start_node(other);
  }
}

/// The stream's cell is sites 6 to 8; publishing at site 0 stores at site 0 and in region r1.
class ReplayLoadTest : public testing::Test {
 protected:
  /// Uploads `count` segments whose indexes are `step` apart, and returns the last id.
  SegmentId record_segments(uint32_t count, uint32_t step = 1) {
    SegmentId id;
    for (uint32_t index = 0; index < count; ++index) {
      id = cluster.upload_segment(0, name, index * step, 10);
    }
    cluster.run_for(2s);
    EXPECT_EQ(cluster.acknowledged_ids.size(), count);
    return id;
  }

  /// Requests `count` segments whose holders are down, with request ids from 1. Segment 0 is
  /// intact.
  void request_absent_segments(uint32_t count) {
    const size_t remote_site = cluster.find_holders(record_segments(1)).back();
    cluster.set_full(remote_site, true);
    SegmentId id;
    for (uint32_t index = 1; index <= count; ++index) {
      id = cluster.upload_segment(1, name, index, 10);
    }
    cluster.run_for(2s);
    for (const size_t site : cluster.find_holders(id)) {
      cluster.kill_node(site);
    }
    for (id.index = 1; id.index <= count; ++id.index) {
      get_storage().fetch_segment({RequestId{id.index}, name, id}, cluster.now);
    }
  }

  Storage& get_storage() { return *cluster.get_node(0).storage; }

  StorageCluster cluster;
  StreamName name = make_stream_name("r2.show");
};

TEST(LoneRelayListingTest, SpreadsLongListingOverIterations) {
  StorageCluster cluster({}, 1, 1);
  const StreamName name = make_stream_name("show");
  StorageCluster::Node& node = cluster.get_node(0);
  constexpr uint32_t segment_count = 12'000;
  fill_store(cluster, 0, name, segment_count);
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.list_segments(0, name));
  node.storage->list_segments({.name = name}, cluster.now);
  node.storage->advance_time(cluster.now);
  EXPECT_FALSE(node.listing);
  cluster.run_for(20ms);
  ASSERT_TRUE(node.listing);
  EXPECT_EQ(node.listing->segments->size(), segment_count);
}

TEST_F(ReplayLoadTest, CancelledListingsReadNoPageAndShareLookups) {
  record_segments(300, 128);
  cluster.sent_bytes = 0;
  ASSERT_TRUE(cluster.list_segments(0, name));
  const uint64_t listing_bytes = std::exchange(cluster.sent_bytes, 0);
  for (uint64_t request = 1; request <= 2000; ++request) {
    get_storage().list_segments({RequestId{request}, name}, cluster.now);
    get_storage().cancel_request(RequestId{request});
  }
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.get_node(0).listing);
  EXPECT_LT(cluster.sent_bytes, 5 * listing_bytes);
}

TEST_F(ReplayLoadTest, RefusesListingAboveLimitOfRequestAndNamesSufficientLimit) {
  record_segments(300);
  const SegmentsListed refusal =
      cluster.request_listing(1, {.name = name, .max_segment_count = 299});
  EXPECT_FALSE(refusal.segments);
  EXPECT_THAT(refusal.required_segment_count, testing::AllOf(testing::Ge(300), testing::Le(600)));
  EXPECT_EQ(cluster.request_listing(1, {.name = name, .max_segment_count = 300}).segments->size(),
            300);
}

TEST(DistantHolderListingTest, ReadsPagesInParallel) {
  constexpr uint32_t page_count = 32;
  // Site 24 is 120 ms from site 0.
  StorageCluster cluster({}, 1, 25);
  const StreamName name = make_stream_name("show");
  fill_store(cluster, 0, name, page_count * 2048);
  cluster.run_for(10s);
  const TimePoint start_time = cluster.now;
  EXPECT_EQ(cluster.list_segments(24, name)->size(), page_count * 2048);
  EXPECT_LT(cluster.now - start_time, page_count * 240ms / 3);
}

TEST_F(ReplayLoadTest, RetriesOfAbsentSegmentsDoNotDelayOtherFetches) {
  request_absent_segments(1000);
  const TimePoint start_time = cluster.now;
  EXPECT_TRUE(cluster.fetch_segment(0, name, {name.get_id(), 1, 7, 0}));
  EXPECT_LT(cluster.now - start_time, 2s);
}

TEST_F(ReplayLoadTest, CancelledFetchesEnd) {
  request_absent_segments(1000);
  cluster.run_for(500ms);
  for (uint64_t request = 1; request <= 1000; ++request) {
    get_storage().cancel_request(RequestId{request});
  }
  cluster.run_for(500ms);
  cluster.sent_bytes = 0;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.sent_bytes, 0);
  cluster.run_for(20s);
  EXPECT_THAT(cluster.get_node(0).fetched, testing::IsEmpty());
}

TEST_F(ReplayLoadTest, SharedFetchContinuesForRemainingRequest) {
  const SegmentId id = record_segments(1);
  get_storage().fetch_segment({RequestId{1}, name, id}, cluster.now);
  get_storage().fetch_segment({RequestId{2}, name, id}, cluster.now);
  get_storage().cancel_request(RequestId{1});
  cluster.run_for(1s);
  ASSERT_EQ(cluster.get_node(0).fetched.size(), 1);
  EXPECT_TRUE(cluster.get_node(0).fetched.front());
}

}  // namespace
}  // namespace zephyr
