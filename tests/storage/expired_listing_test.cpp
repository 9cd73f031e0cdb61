#include "storage/listing_fixture.h"

// No listing takes an expired segment for a lost one, whichever nodes have missed the trim.
namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(ExpiredListingTest, StatesNoLossAtCommonRetentionAgeWhileOneHolderIsDown) {
  StorageCluster cluster({.retention_age = 20s});
  const StreamName name = make_stream_name("r2.show");
  const SegmentId id = cluster.upload_segment(0, name, 0, 100);
  cluster.run_for(1s);
  cluster.kill_node(cluster.find_holders(id).back());
  cluster.run_for(15s);
  cluster.upload_segment(0, name, 128, 100);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.list_segments(1, name).value().size(), 1);
}

TEST(ExpiredListingTest, StatesNoLossWhenSizeLimitDeletesSegmentOfAReplacedHolder) {
  StorageCluster cluster({.retention_bytes = 150'000}, 2, 4);
  const StreamName name = make_stream_name("r0.show");
  const SegmentId id = cluster.upload_segment(0, name, 0, 100'000);
  cluster.run_for(1s);
  const size_t lost_site = cluster.find_holders(id).back();
  cluster.kill_node(lost_site);
  for (uint32_t extent = 1; extent < 12; ++extent) {
    cluster.run_for(60s);
    cluster.upload_segment(0, name, 128 * extent, 100'000);
  }
  cluster.run_for(60s);
  ASSERT_THAT(cluster.find_holders(id), ElementsAre(lost_site));
  EXPECT_THAT(cluster.request_listing(1, {.name = name}).missing_segments, IsEmpty());
}

/// A holder is lost and replaced, and then the other two restart and delete their copies early.
class ReplacedHolderTest : public ListingTest {
 protected:
  ReplacedHolderTest() : id(record_segment(0, 0)) {
    remote_site = cluster.find_holders(id).back();
    // The policy of the absent holder must allow each trim of these tests. It states that policy
    // without its copy, which it would otherwise evict.
    const auto segments = cluster.get_node(remote_site).disk.get_snapshot();
    cluster.kill_node(remote_site);
    cluster.get_node(remote_site).disk.restore_snapshot({});
    cluster.set_full(remote_site, true);
    cluster.get_node(remote_site).config = {.retention_age = 1s};
    cluster.start_node(remote_site);
    cluster.run_for(2s);
    lose_sites(std::array{remote_site});
    cluster.get_node(remote_site).disk.restore_snapshot(segments);
    holders = cluster.find_holders(id);
    std::erase(holders, remote_site);
  }

  /// `delay` passes between the last restart and the deletion.
  void expect_empty_listing_after_deletion(Duration delay) {
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.set_full(site, true);
    }
    for (const size_t site : holders) {
      restart_node(site, {.retention_age = delay});
    }
    cluster.run_for(delay + 60s);
    ASSERT_THAT(cluster.find_holders(id), ElementsAre(remote_site));
    const auto segments = cluster.list_segments(8, name);
    ASSERT_TRUE(segments) << segments.error().message;
    EXPECT_THAT(*segments, IsEmpty());
  }

  SegmentId id;
  std::vector<size_t> holders;
};

TEST_F(ReplacedHolderTest, StatesNoLossOfDeletionJustAfterARestart) {
  expect_empty_listing_after_deletion(1s);
}

TEST_F(ReplacedHolderTest, StatesNoLossAfterDeletionOfAnUnverifiedRepairCopy) {
  constexpr size_t last_site = 8;
  ASSERT_LT(holders.back(), last_site);
  for (size_t site = 1; site < last_site; ++site) {
    cluster.set_full(site, true);
    // A store without a size limit would be awaited.
    if (site != remote_site) {
      restart_node(site, {.retention_bytes = 1'000'000});
      cluster.run_for(3s);
    }
  }
  restart_node(0, {.retention_bytes = 5000});
  cluster.kill_node(holders.back());
  cluster.get_node(holders.back()).disk.restore_snapshot({});
  cluster.run_for(33s);
  ASSERT_TRUE(cluster.get_node(last_site).disk.has_intact_segment(id));
  // Displaces the source of that copy.
  cluster.upload_segment(0, make_stream_name("r2.other"), 0, 10'000);
  cluster.run_for(3s);
  restart_node(last_site, {.retention_bytes = 1});
  cluster.run_for(60s);
  ASSERT_THAT(cluster.find_holders(id), ElementsAre(remote_site));
  EXPECT_TRUE(cluster.list_segments(8, name));
}

TEST_F(ReplacedHolderTest, StatesNoLossIfTheReplacementPrecedesTheMetadata) {
  for (const size_t site : holders) {
    auto metadata = cluster.get_node(site).metadata.get_snapshot();
    std::erase_if(metadata,
                  [](const auto& entry) { return !entry.first.contains("retention_policy"); });
    cluster.get_node(site).metadata.restore_snapshot(metadata);
  }
  expect_empty_listing_after_deletion(10s);
}

/// Member 6 misses a trim.
class StaleMemberTest : public testing::Test {
 protected:
  StaleMemberTest() {
    cluster.upload_segment(0, name, 0, 100);
    cluster.run_for(5s);
  }

  void restore_members(const MemoryKeyValueStore::Entries& backup) {
    for (const size_t site : member_sites) {
      cluster.kill_node(site);
      cluster.get_node(site).metadata.restore_snapshot(backup);
    }
    for (const size_t site : member_sites) {
      cluster.start_node(site);
    }
    cluster.run_for(10s);
  }

  void expect_no_loss_for(Duration duration) {
    for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time;) {
      ASSERT_THAT(cluster.request_listing(6, {.name = name}).missing_segments, IsEmpty());
      cluster.run_for(100ms);
    }
  }

  StorageCluster cluster{{.retention_age = 10s}};
  StreamName name = make_stream_name("r2.show");
};

TEST_F(StaleMemberTest, StatesNoLossAfterShortIsolation) {
  cluster.set_isolated(6, true);
  cluster.run_for(15s);
  cluster.set_isolated(6, false);
  expect_no_loss_for(200s);
}

TEST_F(StaleMemberTest, StatesNoLossAfterLongIsolation) {
  cluster.set_isolated(6, true);
  cluster.run_for(200s);
  cluster.set_isolated(6, false);
  cluster.run_for(2s);
  expect_no_loss_for(10s);
}

TEST_F(StaleMemberTest, StatesNoLossAfterDowntime) {
  cluster.kill_node(6);
  cluster.run_for(200s);
  cluster.start_node(6);
  expect_no_loss_for(10s);
  EXPECT_EQ(cluster.get_metric(6, "storage_catalog_entries"), 0);
}

TEST_F(StaleMemberTest, RestoredMemberOfACellOfFourErasesExpiredEntry) {
  CellSpec cell{.region = "r2", .version = 1};
  for (const size_t site : {5, 6, 7, 8}) {
    cell.members.push_back(StorageCluster::get_node_id(site));
  }
  cluster.topology.cells.push_back(cell);
  cluster.announce_change();
  const MemoryKeyValueStore::Entries backup = cluster.get_node(6).metadata.get_snapshot();
  cluster.run_for(200s);
  cluster.kill_node(6);
  cluster.get_node(6).metadata.restore_snapshot(backup);
  cluster.start_node(6);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_metric(6, "storage_catalog_entries"), 0);
}

TEST_F(StaleMemberTest, StatesNoLossAfterEveryMemberIsRestoredFromABackup) {
  const MemoryKeyValueStore::Entries backup = cluster.get_node(6).metadata.get_snapshot();
  cluster.run_for(30s);
  cluster.kill_node(0);
  cluster.start_node(0);
  restore_members(backup);
  expect_no_loss_for(1s);
}

TEST_F(StaleMemberTest, StatesNoLossAfterRestoringABackupOlderThanTheRetention) {
  const MemoryKeyValueStore::Entries backup = cluster.get_node(6).metadata.get_snapshot();
  cluster.run_for(30s);
  cluster.upload_segment(0, name, 128, 100);
  cluster.run_for(30s);
  restore_members(backup);
  const SegmentsListed event = cluster.request_listing(1, {.name = name});
  EXPECT_TRUE(event.segments);
  EXPECT_THAT(event.missing_segments, IsEmpty());
}

TEST(ExpiredListingTest, StatesNoLossWhileRetentionDeletesPartsOfAGrowingExtent) {
  StorageCluster cluster({.retention_age = 5s, .retention_bytes = 1}, /*region_count=*/1,
                         /*sites_per_region=*/6);
  const StreamName name = make_stream_name("show");
  for (uint32_t index = 0; index < 300; ++index) {
    if (index < 150) {
      cluster.upload_segment(3 + std::min(index, 2U), name, index, 100);
    }
    cluster.run_for(5ms * (cluster.random() % 100));
    const SegmentsListed listing = cluster.request_listing(0, {.name = name});
    ASSERT_TRUE(listing.segments) << index;
    ASSERT_THAT(listing.missing_segments, IsEmpty()) << index;
  }
  EXPECT_THAT(cluster.list_segments(0, name).value(), IsEmpty());
}

}  // namespace
}  // namespace zephyr
