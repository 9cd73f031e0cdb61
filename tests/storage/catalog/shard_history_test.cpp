#include <gtest/gtest.h>

#include "storage/listing_fixture.h"

namespace zephyr::storage {
namespace {

/// Nodes stay absent, so the shard never settles, and its members have only other evidence.
class ShardHistoryTest : public ListingTest {
 protected:
  void start_with_empty_disk(size_t site) {
    cluster.get_node(site).metadata.restore_snapshot({});
    cluster.start_node(site);
  }

  void expect_replay_after_loss(size_t site) {
    cluster.run_for(5s);
    cluster.kill_node(site);
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.check_replay(1, name));
  }

  static constexpr size_t absent_site = 2;
};

TEST_F(ShardHistoryTest, FoundersVouchForARestartedMemberWhileANodeHasNeverStarted) {
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
  }
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    if (site != absent_site) {
      start_with_empty_disk(site);
    }
  }
  cluster.run_for(5s);
  record_segment(0, 0);
  restart_node(member_sites[0]);
  expect_replay_after_loss(member_sites[1]);
}

TEST_F(ShardHistoryTest, MemberThatHasRegainedTheHistoryVouchesForTheNextEmptyDisk) {
  record_segment(0, 0);
  cluster.kill_node(absent_site);
  cluster.kill_node(absent_site + 3);
  cluster.kill_node(member_sites[0]);
  cluster.kill_node(member_sites[1]);
  cluster.start_node(member_sites[0]);
  start_with_empty_disk(member_sites[1]);
  cluster.run_for(5s);
  cluster.kill_node(member_sites[0]);
  start_with_empty_disk(member_sites[0]);
  expect_replay_after_loss(member_sites[2]);
}

TEST(RepeatedDeclarationTest, RestoresTheListingsEachTimeWhileARegionIsDown) {
  StorageCluster cluster({}, /*region_count=*/3, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("r0.show");
  cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(1s);
  cluster.kill_node(2);
  cluster.get_node(0).has_declared_loss = true;
  for (int restart_index = 0; restart_index < 3; ++restart_index) {
    cluster.kill_node(0);
    cluster.kill_node(1);
    cluster.start_node(0);
    cluster.start_node(1);
    cluster.run_for(10s);
    EXPECT_TRUE(cluster.check_replay(1, name)) << "restart " << restart_index;
  }
}

}  // namespace
}  // namespace zephyr::storage
