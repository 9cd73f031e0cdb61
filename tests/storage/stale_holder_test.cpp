#include "storage/storage_cluster.h"
#include "storage/uptime_clock.h"

namespace zephyr {
namespace {

/// Three regions with one site each. Each store has capacity for `retained_count` recordings.
/// Site 0 is the ingest node, and site 1 has the second copies while it runs.
class StaleHolderTest : public testing::Test {
 protected:
  static constexpr size_t retained_count = 6;
  static constexpr size_t payload_bytes = 10'000;
  static constexpr uint64_t retention_bytes = retained_count * payload_bytes + payload_bytes / 2;

  std::vector<SegmentId> record_streams(size_t stream_count) {
    std::vector<SegmentId> ids;
    while (ids.size() < stream_count) {
      const auto name = make_stream_name(fmt::format("r0.show{}", cluster.acknowledged_ids.size()));
      ids.push_back(cluster.upload_segment(0, name, 0, payload_bytes));
      cluster.run_for(3s);
      EXPECT_TRUE(cluster.acknowledged_ids.contains(ids.back()));
    }
    return ids;
  }

  /// Counts the `ids` with copies in at least `region_count` regions.
  [[nodiscard]] size_t count_stored(const std::vector<SegmentId>& ids, size_t region_count) const {
    return std::ranges::count_if(
        ids, [&](const SegmentId& id) { return cluster.count_regions(id) >= region_count; });
  }

  /// Restores site 0 from a backup of evicted recordings. Returns the ids recorded since.
  std::vector<SegmentId> restore_stale_backup() {
    cluster.set_full(2, true);
    cluster.run_for(40s);
    record_streams(retained_count);
    StorageCluster::Node& node = cluster.get_node(0);
    const auto metadata = node.metadata.get_snapshot();
    const auto segments = node.disk.get_snapshot();
    std::vector<SegmentId> ids = record_streams(retained_count);
    cluster.kill_node(0);
    node.metadata.restore_snapshot(metadata);
    node.disk.restore_snapshot(segments);
    cluster.start_node(0);
    cluster.run_for(60s);
    return ids;
  }

  /// Stops site 1, and records until site 0 has evicted `stale_ids`. Returns the newer ids.
  std::vector<SegmentId> record_during_outage() {
    cluster.run_for(40s);
    cluster.set_full(2, true);
    stale_ids = record_streams(retained_count);
    cluster.set_full(2, false);
    cluster.kill_node(1);
    std::vector<SegmentId> ids = record_streams(retained_count);
    // Ends just after the uptime checkpoint at 120 s, so that a restart of site 0 keeps its ages.
    cluster.run_for(41'100ms);
    return ids;
  }

  StorageCluster cluster{{.retention_bytes = retention_bytes}, 3, 1};
  std::vector<SegmentId> stale_ids;
};

TEST_F(StaleHolderTest, RestoredBackupEvictsNoNewerRecordingAtAPeer) {
  for (const SegmentId& id : restore_stale_backup()) {
    EXPECT_TRUE(cluster.get_node(1).disk.has_intact_segment(id));
  }
}

TEST_F(StaleHolderTest, ReturningHolderEvictsNoNewerRecordingAtAnyStore) {
  const std::vector<SegmentId> ids = record_during_outage();
  cluster.kill_node(0);
  cluster.start_node(0);
  cluster.start_node(1);
  cluster.run_for(60s);
  EXPECT_EQ(count_stored(ids, 2), retained_count);
  EXPECT_EQ(count_stored(stale_ids, 1), 0);
  EXPECT_EQ(cluster.get_metric(1, "storage_repaired_segments_total"), 0);
}

TEST_F(StaleHolderTest, RaisedLimitBringsNoTrimmedExtentBack) {
  const std::vector<SegmentId> ids = record_during_outage();
  cluster.set_full(2, true);
  cluster.kill_node(0);
  cluster.get_node(0).config = {.retention_bytes = 2 * retention_bytes};
  cluster.start_node(0);
  cluster.start_node(1);
  cluster.run_for(60s);
  EXPECT_EQ(count_stored(ids, 2), retained_count);
  EXPECT_EQ(count_stored(stale_ids, 1), 0);
}

TEST_F(StaleHolderTest, LateSegmentBelowTheTrimPointIsNeitherAcknowledgedNorKept) {
  cluster.set_full(2, true);
  const StreamName name = make_stream_name("r0.backfill");
  const SegmentId evicted_id = cluster.upload_segment(0, name, 1, payload_bytes);
  cluster.run_for(3s);
  record_streams(retained_count);
  ASSERT_EQ(cluster.count_regions(evicted_id), 0);
  const SegmentId id = cluster.upload_segment(0, name, 0, payload_bytes);
  cluster.run_for(20s);
  EXPECT_FALSE(cluster.acknowledged_ids.contains(id));
  EXPECT_EQ(cluster.stored_ids, std::set{id}) << "the publisher may release the segment";
  EXPECT_EQ(cluster.count_regions(id), 0);
}

TEST_F(StaleHolderTest, StoreAcceptsANewSegmentAboveTheIndexesThatItHasEvicted) {
  cluster.set_full(2, true);
  const StreamName name = make_stream_name("r0.resumed");
  const SegmentId evicted_id = cluster.upload_segment(0, name, 0, payload_bytes);
  cluster.run_for(3s);
  record_streams(retained_count);
  ASSERT_EQ(cluster.count_regions(evicted_id), 0);
  cluster.set_full(1, true);
  const SegmentId id = cluster.upload_segment(0, name, 1, payload_bytes);
  cluster.run_for(37s);
  cluster.kill_node(0);
  cluster.start_node(0);
  cluster.set_full(1, false);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.count_regions(id), 2);
}

TEST_F(StaleHolderTest, ReturningHolderEvictsNoNewerRecordingAfterExpiryByAge) {
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
    cluster.get_node(site).config = {.retention_age = 100s, .retention_bytes = retention_bytes};
    cluster.start_node(site);
  }
  cluster.run_for(40s);
  cluster.set_full(2, true);
  stale_ids = record_streams(retained_count);
  cluster.kill_node(1);
  cluster.run_for(105s);
  ASSERT_EQ(cluster.get_metric(0, "storage_stored_segments"), 0);
  cluster.set_full(2, false);
  const std::vector<SegmentId> ids = record_streams(retained_count);
  cluster.start_node(1);
  cluster.run_for(60s);
  EXPECT_EQ(count_stored(ids, 2), retained_count);
}

TEST_F(StaleHolderTest, EvictsNoNewerRecordingForAnUnreplicatedSegment) {
  cluster.run_for(40s);
  cluster.set_full(2, true);
  const StreamName name = make_stream_name("r0.interrupted");
  const SegmentId replicated_id = cluster.upload_segment(1, name, 0, payload_bytes);
  cluster.run_for(3s);
  ASSERT_EQ(cluster.count_regions(replicated_id), 2);
  cluster.set_isolated(1, true);
  cluster.upload_segment(1, name, 1, payload_bytes);
  cluster.run_for(3s);
  cluster.kill_node(1);
  cluster.set_isolated(1, false);
  cluster.set_full(2, false);
  const std::vector<SegmentId> ids = record_streams(retained_count);
  cluster.run_for(40s);
  ASSERT_FALSE(cluster.get_node(0).disk.has_intact_segment(replicated_id));
  ASSERT_EQ(count_stored(ids, 2), retained_count);
  // Otherwise site 1 replaces the copies that site 0 evicts.
  cluster.set_full(1, true);
  cluster.start_node(1);
  cluster.run_for(60s);
  EXPECT_EQ(count_stored(ids, 2), retained_count);
}

TEST_F(StaleHolderTest, RestoredStoreEvictsItsStaleRecordingsFirst) {
  const std::vector<SegmentId> ids = restore_stale_backup();
  EXPECT_EQ(count_stored(ids, 2), retained_count);
}

TEST_F(StaleHolderTest, EvictsNoNewerRecordingWithoutAnEvictionRecord) {
  const std::vector<SegmentId> ids = record_during_outage();
  cluster.wipe_node(0);
  cluster.start_node(1);
  cluster.run_for(60s);
  EXPECT_EQ(count_stored(ids, 2), retained_count);
}

/// A lone relay with capacity for three recordings.
class RecordingOrderTest : public testing::Test {
 protected:
  StorageConfig create_config() {
    return {.retention_bytes = 35'000, .get_wall_time = [this](TimePoint now) {
              return WallTime(now.time_since_epoch() + wall_offset);
            }};
  }

  void record_stream() {
    ids.push_back(
        cluster.upload_segment(0, make_stream_name(fmt::format("show{}", ids.size())), 0, 10'000));
    cluster.run_for(70s);
    for (size_t index = 0; index < ids.size(); ++index) {
      ASSERT_EQ(cluster.count_regions(ids[index]), index + 3 >= ids.size() ? 1 : 0)
          << "recording " << index << " of " << ids.size();
    }
  }

  Duration wall_offset = 10'000h;
  StorageCluster cluster{create_config(), 1, 1};
  std::vector<SegmentId> ids;
};

TEST_F(RecordingOrderTest, EvictsTheOldestRecordingAfterEveryStepOfTheWallClock) {
  for (const bool is_restarted : {false, true}) {
    for (const Duration step : {1000h, -3000h, 500h, 500h, -1h}) {
      record_stream();
      wall_offset += step;
      if (is_restarted) {
        cluster.kill_node(0);
        cluster.start_node(0);
        cluster.run_for(5s);
      }
    }
  }
}

TEST_F(RecordingOrderTest, OrdersRecordsOfAnOlderReleaseByTheirUptime) {
  for (int count = 0; count < 3; ++count) {
    record_stream();
  }
  StorageCluster::Node& node = cluster.get_node(0);
  cluster.kill_node(0);
  auto segments = node.disk.get_snapshot();
  for (auto& [location, entry] : segments) {
    entry.record.recording_time.reset();
  }
  node.disk.restore_snapshot(segments);
  auto metadata = node.metadata.get_snapshot();
  std::erase_if(metadata,
                [](const auto& entry) { return entry.first.contains("recording_clock"); });
  // The node has crashed before any checkpoint that follows its first segment.
  metadata["storage/2/uptime"] = *storage::encode_duration("", 3s).value;
  node.metadata.restore_snapshot(metadata);
  // The first boot after the upgrade ends before its first commit.
  cluster.start_node(0);
  for (int count = 0; count < 4; ++count) {
    cluster.kill_node(0);
    cluster.run_for(10min);
    cluster.start_node(0);
    cluster.run_for(5s);
    record_stream();
  }
}

}  // namespace
}  // namespace zephyr
