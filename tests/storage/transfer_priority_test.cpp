// Replay beside more recording than a window holds, over a long round trip.

#include <gmock/gmock.h>

#include "storage/storage_cluster.h"

namespace zephyr {
namespace {

TEST(TransferPriorityTest, ReplayProceedsWhileRecordingFillsTheWindow) {
  const StreamName name = make_stream_name("r0.show");
  StorageCluster cluster({}, 3, 1);
  // Both copies of each segment are remote.
  cluster.set_full(0, true);
  cluster.run_for(2s);
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(5s);
  ASSERT_THAT(cluster.find_holders(id), testing::ElementsAre(1, 2));

  cluster.filter = [](size_t, size_t) { return 120ms; };
  for (uint32_t index = 1; index <= 200; ++index) {
    cluster.upload_segment(0, name, index, 1'000'000);
  }
  const TimePoint start_time = cluster.now;
  EXPECT_TRUE(cluster.fetch_segment(0, name, id));
  EXPECT_LT(to_seconds(cluster.now - start_time), 1.5);
  EXPECT_TRUE(cluster.get_node(0).storage->has_pending_segments());
}

}  // namespace
}  // namespace zephyr
