#include <gmock/gmock.h>

#include <deque>

#include "storage/catalog/shard_map.h"
#include "storage/storage_cluster.h"

// Sites fail one after another, most of them permanently, and repair runs in between.
namespace zephyr {
namespace {

using testing::HasSubstr;

constexpr Duration replacement_delay = 5s;
/// Includes the 15 s after which a store first verifies a new extent.
constexpr Duration repair_duration = 30s;

std::vector<size_t> list_running_sites(StorageCluster& cluster) {
  std::vector<size_t> sites;
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    if (cluster.get_node(site).storage) {
      sites.push_back(site);
    }
  }
  return sites;
}

std::vector<size_t> list_running_holders(StorageCluster& cluster, const SegmentId& id) {
  std::vector<size_t> sites = cluster.find_holders(id);
  std::erase_if(sites, [&](size_t site) { return !cluster.get_node(site).storage; });
  return sites;
}

size_t count_regions(const StorageCluster& cluster, const std::vector<size_t>& sites) {
  std::set<std::string> regions;
  for (const size_t site : sites) {
    regions.insert(cluster.topology.sites[site].region);
  }
  return regions.size();
}

/// The stream's cell is sites 6 to 8; publishing at site 0 stores at site 0 and in region r1.
class LossSequenceTest : public testing::Test {
 protected:
  SegmentId record_segments(uint32_t count, uint32_t first_index = 0) {
    SegmentId id;
    for (uint32_t index = first_index; index < first_index + count; ++index) {
      id = cluster.upload_segment(0, name, index, 100);
    }
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
    return id;
  }

  void lose_site(size_t site) {
    cluster.kill_node(site);
    cluster.run_for(repair_duration);
  }

  /// Records segments 0 and 1 on one pair of stores. A repeated upload copies segment 0 to site 8.
  /// Returns the pair.
  std::vector<size_t> record_on_one_pair() {
    record_segments(1);
    const SegmentId id = record_segments(1, 1);
    cluster.upload_segment(8, name, 0, 100);
    cluster.run_for(1s);
    return cluster.find_holders(id);
  }

  void expect_incomplete_listing(size_t site) {
    const auto segments = cluster.list_segments(site, name);
    ASSERT_FALSE(segments);
    EXPECT_THAT(segments.error().message, HasSubstr("could be incomplete"));
  }

  StorageCluster cluster{{.retention_age = 1000s, .replacement_delay = replacement_delay}};
  StreamName name = make_stream_name("r2.show");
};

TEST_F(LossSequenceTest, ReplaysAfterBothOriginalHoldersAreLost) {
  const SegmentId id = record_segments(200);
  lose_site(cluster.find_holders(id).back());
  cluster.kill_node(0);
  EXPECT_TRUE(cluster.check_replay(8, name));
  cluster.wipe_node(2);
  EXPECT_TRUE(cluster.check_replay(2, name)) << "site 2 has never seen the lost holders";
}

TEST_F(LossSequenceTest, RepairsAndReplaysAfterEveryCatalogMemberIsLost) {
  const SegmentId id = record_segments(3);
  for (const size_t site : {6, 7, 8}) {
    lose_site(site);
  }
  cluster.allows_partial = true;
  for (int round = 0; round < 4; ++round) {
    const std::vector<size_t> holders = list_running_holders(cluster, id);
    ASSERT_EQ(holders.size(), 2) << "round " << round;
    lose_site(round % 2 == 0 ? holders.front() : holders.back());
    EXPECT_TRUE(cluster.check_replay(list_running_sites(cluster).front(), name)) << round;
  }
}

TEST_F(LossSequenceTest, RegistersCopiesMadeWithoutQuorumWhenQuorumReturns) {
  const SegmentId id = record_segments(3);
  for (const size_t site : {size_t{6}, size_t{7}, size_t{8}, cluster.find_holders(id).back()}) {
    lose_site(site);
  }
  lose_site(0);
  for (const size_t site : {6, 7, 8}) {
    cluster.start_node(site);
  }
  cluster.run_for(10s);
  // The disks of the members could be snapshots from before further segments of the lost sites.
  expect_incomplete_listing(8);
  std::erase_if(cluster.topology.sites, [&](const SiteSpec& site) {
    return !cluster.get_node(std::to_underlying(site.id)).storage;
  });
  cluster.announce_change();
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.check_replay(8, name));
  EXPECT_EQ(cluster.get_metric(8, "storage_lookups_without_quorum_total"), 1);
}

TEST_F(LossSequenceTest, IgnoresExtentThatWasRegisteredButNeverWritten) {
  const size_t remote_site = cluster.find_holders(record_segments(1)).back();
  cluster.get_node(0).is_disk_stalled = true;
  cluster.filter = [&](size_t, size_t destination) {
    return destination == remote_site ? std::nullopt : std::optional<Duration>(0s);
  };
  cluster.upload_segment(0, name, 128, 100);
  cluster.run_for(500ms);
  cluster.filter = nullptr;
  lose_site(0);
  lose_site(remote_site);
  EXPECT_TRUE(cluster.check_replay(8, name));
}

TEST_F(LossSequenceTest, IgnoresExpiredExtentOfLostHolders) {
  cluster.ignores_skipped_indexes = true;
  const size_t remote_site = cluster.find_holders(record_segments(1)).back();
  cluster.run_for(1010s);
  cluster.acknowledged_ids.clear();
  record_segments(1, 128);
  lose_site(0);
  lose_site(remote_site);
  ASSERT_EQ(cluster.get_metric(6, "storage_catalog_entries"), 1);
  EXPECT_TRUE(cluster.check_replay(8, name));
}

TEST_F(LossSequenceTest, FailsListingWhileBothHoldersOfLaterSegmentsAreDown) {
  const size_t remote_site = cluster.find_holders(record_segments(2)).back();
  cluster.set_full(remote_site, true);
  const SegmentId id = cluster.upload_segment(1, name, 2, 100);
  cluster.run_for(1s);
  for (const size_t site : cluster.find_holders(id)) {
    cluster.kill_node(site);
  }
  expect_incomplete_listing(8);
  cluster.run_for(repair_duration);
  for (const size_t site : {6, 7, 8}) {
    cluster.kill_node(site);
  }
  for (const size_t site : {6, 7, 8}) {
    cluster.start_node(site);
  }
  cluster.run_for(5s);
  expect_incomplete_listing(8);
}

TEST_F(LossSequenceTest, FailsListingWhenHoldersOfNewSegmentDepartTogether) {
  for (const size_t site : record_on_one_pair()) {
    cluster.kill_node(site);
  }
  expect_incomplete_listing(8);
}

TEST_F(LossSequenceTest, FailsListingWhenSecondHolderOfNewSegmentDepartsJustBeforeRepair) {
  const std::vector<size_t> holders = record_on_one_pair();
  cluster.kill_node(holders.front());
  cluster.run_for(replacement_delay - 100ms);
  cluster.kill_node(holders.back());
  expect_incomplete_listing(8);
}

TEST_F(LossSequenceTest, FailsListingWithoutQuorumWhenHoldersDepartWithinReplacementDelay) {
  const std::vector<size_t> holders = cluster.find_holders(record_segments(2));
  cluster.upload_segment(1, name, 0, 100);
  cluster.run_for(1s);
  for (const size_t site : {6, 7, 8}) {
    lose_site(site);
  }
  cluster.kill_node(holders.front());
  cluster.run_for(3s);
  cluster.kill_node(holders.back());
  expect_incomplete_listing(1);
}

TEST_F(LossSequenceTest, FailsListingWithoutQuorumAtEdgeThatRestartedAfterHoldersDeparted) {
  const std::vector<size_t> holders = cluster.find_holders(record_segments(2));
  cluster.upload_segment(1, name, 0, 100);
  cluster.run_for(1s);
  for (const size_t site : {6, 7, 8}) {
    lose_site(site);
  }
  // No store that answers has seen the holders depart.
  const std::vector<size_t> sites = list_running_sites(cluster);
  for (const size_t site : sites) {
    cluster.kill_node(site);
  }
  for (const size_t site : sites) {
    if (std::ranges::count(holders, site) == 0) {
      cluster.start_node(site);
    }
  }
  expect_incomplete_listing(1);
}

TEST_F(LossSequenceTest, FailsListingWhileHoldersOfNewSegmentHaveNotRestarted) {
  const std::vector<size_t> holders = record_on_one_pair();
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
  }
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    if (std::ranges::count(holders, site) == 0) {
      cluster.start_node(site);
    }
  }
  expect_incomplete_listing(8);
}

TEST_F(LossSequenceTest, FailsListingAtEdgeThatNeverSawHoldersOfNewSegment) {
  for (const size_t site : record_on_one_pair()) {
    cluster.kill_node(site);
  }
  cluster.wipe_node(2);
  cluster.run_for(repair_duration);
  expect_incomplete_listing(2);
}

TEST_F(LossSequenceTest, WithholdsAcknowledgementUntilQuorumHasMarkedSegment) {
  record_segments(1);
  cluster.filter = [](size_t, size_t destination) {
    return destination >= 7 ? std::nullopt : std::optional<Duration>(0s);
  };
  const SegmentId id = cluster.upload_segment(0, name, 1, 100);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.count_regions(id), 2);
  EXPECT_FALSE(cluster.acknowledged_ids.contains(id));
  cluster.filter = nullptr;
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
}

TEST_F(LossSequenceTest, FailsListingAtIsolatedHolder) {
  record_segments(1);
  cluster.set_isolated(0, true);
  cluster.upload_segment(1, name, 128, 100);
  cluster.run_for(repair_duration);
  expect_incomplete_listing(0);
  cluster.kill_node(0);
  cluster.start_node(0);
  expect_incomplete_listing(0);
}

TEST_F(LossSequenceTest, FailsListingAtEdgeThatRestartsOnSmallSideOfPartition) {
  record_segments(1);
  const SegmentId id = cluster.upload_segment(8, name, 128, 100);
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.acknowledged_ids.contains(id));
  for (size_t site = 3; site < cluster.get_site_count(); ++site) {
    cluster.set_isolated(site, true);
  }
  cluster.run_for(repair_duration);
  expect_incomplete_listing(1);
  cluster.kill_node(1);
  cluster.start_node(1);
  expect_incomplete_listing(1);
}

TEST_F(LossSequenceTest, FailsListingWhileRebuiltIndexHasNotReadEitherHolder) {
  const std::vector<size_t> holders = cluster.find_holders(record_segments(1));
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
  }
  for (const size_t site : {6, 7, 8}) {
    cluster.get_node(site).metadata.restore_snapshot({});
    cluster.start_node(site);
  }
  cluster.run_for(10s);
  expect_incomplete_listing(8);
  cluster.start_node(holders.front());
  cluster.run_for(10s);
  // Sites 1 and 3 could share another extent of the stream.
  expect_incomplete_listing(8);
  cluster.start_node(1);
  cluster.start_node(2);
  cluster.run_for(10s);
  cluster.allows_partial = true;
  EXPECT_TRUE(cluster.check_replay(8, name));
}

TEST_F(LossSequenceTest, MakesNoExtraCopyWhileQuorumIsMissing) {
  const SegmentId id = record_segments(1);
  cluster.run_for(repair_duration);
  lose_site(6);
  lose_site(7);
  cluster.kill_node(0);
  cluster.start_node(0);
  cluster.run_for(repair_duration);
  EXPECT_EQ(cluster.find_holders(id).size(), 2);
}

/// Fails one site at a time until one region is left, with uploads before each failure.
class RandomLossSequenceTest : public testing::TestWithParam<uint64_t> {
 protected:
  enum class Loss : uint8_t { permanent, empty_disk, stale_disk, return_of_lost_site };

  size_t choose_site(const std::vector<size_t>& sites) {
    return sites[cluster.random() % sites.size()];
  }

  void upload_segments() {
    for (int count = 0; count < 3; ++count) {
      next_index += 1 + cluster.random() % 40;
      cluster.upload_segment(choose_site(list_running_sites(cluster)),
                             names[cluster.random() % names.size()], next_index, 100);
      cluster.run_for(1ms * (cluster.random() % 300));
    }
  }

  bool has_catalog_quorum(const StreamName& name) {
    const storage::ShardMap shards(cluster.topology);
    const storage::HolderSet& members = shards.get_members(name);
    const auto is_voter = [&](NodeId member) {
      const auto& storage = cluster.get_node(std::to_underlying(member.site)).storage;
      return storage && storage->is_recovered();
    };
    return std::cmp_greater_equal(std::ranges::count_if(members, is_voter),
                                  storage::get_read_quorum_size(members.size()));
  }

  void check_replay() {
    for (const StreamName& name : names) {
      if (std::ranges::count(cluster.acknowledged_ids, name.get_id(), &SegmentId::stream) != 0) {
        cluster.allows_partial = !has_catalog_quorum(name);
        ASSERT_TRUE(cluster.check_replay(choose_site(list_running_sites(cluster)), name));
      }
    }
  }

  /// Restarts `site`, or with `Loss::return_of_lost_site` starts the site that was lost first.
  void finish_loss(size_t site, Loss loss, const MemoryKeyValueStore::Entries& metadata,
                   const MemorySegmentDisk::Entries& segments) {
    if (loss == Loss::empty_disk || loss == Loss::stale_disk) {
      cluster.get_node(site).metadata.restore_snapshot(metadata);
      cluster.get_node(site).disk.restore_snapshot(segments);
      cluster.start_node(site);
      return;
    }
    lost_sites.push_back(site);
    if (loss == Loss::return_of_lost_site) {
      cluster.start_node(lost_sites.front());
      lost_sites.pop_front();
    }
  }

  StorageCluster cluster{
      {.replacement_delay = replacement_delay}, 2 + GetParam() % 3, 2 + GetParam() % 4, GetParam()};
  std::array<StreamName, 2> names = {make_stream_name("r0.first"), make_stream_name("second")};
  std::deque<size_t> lost_sites;
  uint32_t next_index = 0;
};

TEST_P(RandomLossSequenceTest, ReplaysEveryAcknowledgedSegment) {
  cluster.ignores_skipped_indexes = true;
  cluster.loss_ratio = 0.01;
  cluster.duplicate_ratio = 0.01;
  upload_segments();
  cluster.run_for(2s);
  ASSERT_EQ(cluster.acknowledged_ids.size(), 3);
  for (int round = 0; round < 30; ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    const SegmentId& id = *std::next(cluster.acknowledged_ids.begin(),
                                     std::ssize(cluster.acknowledged_ids) * (round % 3) / 3);
    const size_t site = choose_site(cluster.random() % 3 == 0 ? list_running_sites(cluster)
                                                              : list_running_holders(cluster, id));
    const auto loss = static_cast<Loss>(cluster.random() % 5 % 4);
    const StorageCluster::Node& node = cluster.get_node(site);
    const bool is_stale = loss == Loss::stale_disk;
    const auto metadata = is_stale ? node.metadata.get_snapshot() : MemoryKeyValueStore::Entries{};
    const auto segments = is_stale ? node.disk.get_snapshot() : MemorySegmentDisk::Entries{};
    upload_segments();
    cluster.kill_node(site);
    ASSERT_NO_FATAL_FAILURE(check_replay());
    cluster.run_for(1s * (cluster.random() % 10));
    finish_loss(site, loss, metadata, segments);
    cluster.run_for(repair_duration);
    ASSERT_NO_FATAL_FAILURE(check_replay());
    if (count_regions(cluster, list_running_sites(cluster)) < 2) {
      break;
    }
    for (const SegmentId& acknowledged : cluster.acknowledged_ids) {
      ASSERT_GE(count_regions(cluster, list_running_holders(cluster, acknowledged)), 2)
          << "segment " << acknowledged.index;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLossSequenceTest, testing::Range<uint64_t>(0, 12));
// These pass the sighting of an early loss through many nodes.
INSTANTIATE_TEST_SUITE_P(OldSightings, RandomLossSequenceTest, testing::Values(71, 239));
// In these, a store's first report about a loss arrives after its final one.
INSTANTIATE_TEST_SUITE_P(ReorderedReports, RandomLossSequenceTest, testing::Values(17, 140));

}  // namespace
}  // namespace zephyr
