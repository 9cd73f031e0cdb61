#pragma once

#include <gmock/gmock.h>

#include "storage/storage_cluster.h"

namespace zephyr {

struct Backup {
  MemoryKeyValueStore::Entries metadata;
  MemorySegmentDisk::Entries segments;
};

/// With the default layout, the catalog of `name` is at `member_sites`, and publishing at site 0
/// stores at site 0 and in region r1.
class RetentionTest : public testing::Test {
 protected:
  static constexpr std::array<size_t, 3> member_sites = {6, 7, 8};

  void start_cluster(const StorageConfig& config = {}, size_t region_count = 3,
                     size_t sites_per_region = 3) {
    cluster = std::make_unique<StorageCluster>(config, region_count, sites_per_region);
  }

  SegmentId record_segment(size_t site, uint32_t index, size_t payload_bytes = 10'000) {
    const SegmentId id = cluster->upload_segment(site, name, index, payload_bytes);
    cluster->run_for(1s);
    EXPECT_TRUE(cluster->acknowledged_ids.contains(id) ||
                (cluster->topology.sites.back().region == "r0" && cluster->count_regions(id) == 1));
    return id;
  }

  void restart_node(size_t site, const StorageConfig& config) {
    cluster->kill_node(site);
    cluster->get_node(site).config = config;
    cluster->start_node(site);
    cluster->run_for(3s);
  }

  void set_members_isolated(bool is_isolated) {
    for (const size_t site : member_sites) {
      cluster->set_isolated(site, is_isolated);
    }
  }

  Backup create_backup(size_t site) {
    return {cluster->get_node(site).metadata.get_snapshot(),
            cluster->get_node(site).disk.get_snapshot()};
  }

  /// Leaves the node stopped.
  void restore_backup(size_t site, const Backup& backup) {
    cluster->kill_node(site);
    cluster->get_node(site).metadata.restore_snapshot(backup.metadata);
    cluster->get_node(site).disk.restore_snapshot(backup.segments);
  }

  void restore_members(const Backup& backup) {
    for (const size_t site : member_sites) {
      restore_backup(site, backup);
    }
    for (const size_t site : member_sites) {
      cluster->start_node(site);
    }
    cluster->run_for(10s);
  }

  Result<RecordingsDeleted> delete_recordings(size_t site, uint64_t last_generation = UINT64_MAX,
                                              uint64_t first_generation = 0) {
    std::optional<Result<RecordingsDeleted>> result;
    cluster->get_node(site).storage->delete_recordings(
        {name, first_generation, last_generation, [&](const auto& value) { result = value; }},
        cluster->now);
    while (!result) {
      cluster->run_for(100ms);
    }
    cluster->run_for(1s);
    return *result;
  }

  /// Also checks that the listing states no loss.
  std::vector<SegmentId> list_ids(size_t site = 1) {
    const auto segments = cluster->list_segments(site, name);
    EXPECT_TRUE(segments) << segments.error().message;
    std::vector<SegmentId> ids;
    for (const SegmentInfo& info : segments.value_or(std::vector<SegmentInfo>())) {
      ids.push_back(info.id);
    }
    return ids;
  }

  [[nodiscard]] bool is_writable(size_t site) const {
    return cluster->get_node(site).storage->is_store_writable();
  }

  std::unique_ptr<StorageCluster> cluster;
  StreamName name = make_stream_name("r2.show");
};

}  // namespace zephyr
