// Replay beside more recording than a window holds, over a long round trip.

#include <gmock/gmock.h>

#include "storage/rpc_endpoint.h"
#include "storage/segment_transfer.h"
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

TEST(TransferPriorityTest, TimeoutsOfDownloadsDelayNoUpload) {
  StorageCluster cluster({}, 3, 1);
  cluster.filter = [](size_t, size_t) { return std::nullopt; };
  StorageCluster::Node& node = cluster.get_node(0);
  const storage::PeerTracker peers(node, cluster.now);
  storage::TimerQueue timers;
  storage::RpcEndpoint endpoint(BootId{1}, node, peers, node, timers, {});
  // Returns the call of the last chunk.
  const auto transfer_chunks = [&](const SharedBytes& attachment,
                                   storage::TransferPriority priority, Duration duration) {
    storage::CallId id{};
    for (int index = 0; index < 64; ++index) {
      id = endpoint.start_call(
          StorageCluster::get_node_id(1), {}, attachment, {10s, storage::chunk_bytes, priority},
          [](const storage::Reply&, TimePoint) {}, cluster.now);
    }
    for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time;) {
      timers.advance_time(cluster.now += 1ms);
    }
    return id;
  };
  transfer_chunks({}, storage::TransferPriority::replay, 5s);
  EXPECT_FALSE(endpoint.is_queued(transfer_chunks(SharedBytes(Bytes(storage::chunk_bytes)),
                                                  storage::TransferPriority::recording, 100ms)));
}

}  // namespace
}  // namespace zephyr
