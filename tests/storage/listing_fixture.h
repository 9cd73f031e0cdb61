#pragma once

#include <gmock/gmock.h>

#include "storage/storage_cluster.h"

namespace zephyr {

inline constexpr std::array<size_t, 3> member_sites = {6, 7, 8};

/// Requires a listing with a segment, and without a missing one.
inline bool is_recording_running(StorageCluster& cluster, size_t site, const StreamName& name) {
  const SegmentsListed listing =
      cluster.request_listing(site, {.name = name, .allows_partial = cluster.allows_partial});
  EXPECT_FALSE(listing.segments.value().empty());
  EXPECT_TRUE(listing.missing_segments.empty());
  return !listing.is_finished;
}

/// The stream's cell is `member_sites`; publishing at site 0 stores at site 0 and in region r1.
class ListingTest : public testing::Test {
 protected:
  SegmentId record_segment(size_t site, uint32_t index) {
    const SegmentId id = cluster.upload_segment(site, name, index, 100);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
    return id;
  }

  /// Records a segment that only site 0 and `remote_site` hold, and one that neither holds.
  SegmentId record_on_two_pairs() {
    const SegmentId id = record_segment(0, 0);
    remote_site = cluster.find_holders(id).back();
    cluster.set_full(remote_site, true);
    cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()),
                                                cluster.now);
    record_segment(1, 128);
    cluster.set_full(remote_site, false);
    cluster.run_for(20s);
    return id;
  }

  void restart_node(size_t site, const StorageConfig& config = {}) {
    cluster.kill_node(site);
    cluster.get_node(site).config = config;
    cluster.start_node(site);
  }

  /// Each loss is repaired before the next.
  void lose_sites(std::span<const size_t> sites) {
    for (const size_t site : sites) {
      cluster.kill_node(site);
      cluster.run_for(40s);
    }
  }

  /// Later replays need the partial option, which `expect_failed_listing` does not use.
  void lose_catalog() {
    lose_sites(member_sites);
    cluster.allows_partial = true;
  }

  /// Records segments, and loses the catalog and two holders in turn. Returns the remaining sites.
  std::vector<size_t> lose_members_and_holders() {
    record_on_two_pairs();
    lose_catalog();
    lose_sites(std::array<size_t, 2>{0, remote_site});
    std::vector<size_t> survivors = {1, 2, 3, 4, 5};
    std::erase(survivors, remote_site);
    return survivors;
  }

  /// The sites of `lose_members_and_holders` return without a path to the others, and record.
  SegmentId record_beyond_partition() {
    const std::vector<size_t> survivors = lose_members_and_holders();
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      if (std::ranges::count(survivors, site) == 0) {
        cluster.get_node(site).partition_index = 1;
        cluster.start_node(site);
      }
    }
    cluster.run_for(10s);
    return record_segment(0, 256);
  }

  void expect_failed_listing(size_t site) {
    const SegmentsListed event = cluster.request_listing(site, {.name = name});
    ASSERT_FALSE(event.segments);
    EXPECT_THAT(event.segments.error().message, testing::HasSubstr("could be incomplete"));
  }

  StorageCluster cluster;
  StreamName name = make_stream_name("r2.show");
  size_t remote_site = 0;
};

}  // namespace zephyr
