// Segments that wait for a stalled catalog.

#include <gmock/gmock.h>

#include "storage/catalog/shard_map.h"
#include "storage/storage_cluster.h"

namespace zephyr {
namespace {

TEST(CommitBacklogTest, LoadDoesNotGrowWithTheBacklogWhichDrainsAfterTheStall) {
  constexpr uint32_t segment_count = 2000;
  const StreamName name = make_stream_name("r2.show");
  StorageCluster cluster;
  const storage::HolderSet members = storage::ShardMap(cluster.topology).get_members(name);
  const auto set_members_stalled = [&](bool is_stalled) {
    for (const NodeId member : members) {
      cluster.get_node(std::to_underlying(member.site)).is_disk_stalled = is_stalled;
    }
  };
  set_members_stalled(true);
  for (uint32_t index = 0; index < segment_count; ++index) {
    cluster.upload_segment(0, name, index, 100);
  }
  cluster.run_for(20s);
  size_t merge_count = 0;
  cluster.edit_envelope = [&](const proto::storage::Envelope& envelope) {
    merge_count += envelope.request().catalog().has_merge() ? 1 : 0;
  };
  cluster.run_for(10s);
  EXPECT_LT(merge_count, 1000);
  EXPECT_THAT(cluster.acknowledged_ids, testing::IsEmpty());

  set_members_stalled(false);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.acknowledged_ids.size(), segment_count);
}

}  // namespace
}  // namespace zephyr
