// Segments beyond `max_pending_bytes`, on a local disk that is slow but writable.

#include <gmock/gmock.h>

#include "storage/storage_cluster.h"

namespace zephyr {
namespace {

class BackpressureTest : public testing::Test {
 protected:
  BackpressureTest() { node.is_disk_stalled = true; }

  const StreamName name = make_stream_name("r2.show");
  StorageCluster cluster{{.max_pending_bytes = 1000}};
  StorageCluster::Node& node = cluster.get_node(0);
};

TEST_F(BackpressureTest, KeepsSegmentBeyondWriteTimeout) {
  cluster.upload_segment(0, name, 0);
  cluster.run_for(12s);
  EXPECT_TRUE(node.storage->has_pending_segments());
  node.is_disk_stalled = false;
  cluster.run_for(10s);
  EXPECT_THAT(cluster.outcomes[SegmentOutcome::lost], testing::IsEmpty());
  EXPECT_EQ(cluster.acknowledged_ids.size(), 1);
}

TEST_F(BackpressureTest, AcceptsSegmentsAgainWhenDiskHasCaughtUp) {
  uint32_t segment_count = 0;
  while (node.storage->can_accept_segment()) {
    ASSERT_LT(segment_count, 100);
    cluster.upload_segment(0, name, segment_count++, 1'000'000);
  }
  node.is_disk_stalled = false;
  cluster.run_for(100ms);
  EXPECT_TRUE(node.storage->can_accept_segment());
  EXPECT_EQ(cluster.get_metric(0, "storage_stored_segments"), segment_count);
}

TEST_F(BackpressureTest, ReportsAbandonedSegmentAsLost) {
  cluster.upload_segment(0, name, 0);
  node.storage->abandon_pending_segments();
  cluster.run_for(6s);
  EXPECT_FALSE(node.storage->has_pending_segments());
  EXPECT_THAT(cluster.outcomes[SegmentOutcome::lost], testing::ElementsAre(0));
}

}  // namespace
}  // namespace zephyr
