#include <gmock/gmock.h>

#include "known_issue.h"
#include "storage/extent.h"
#include "storage/storage_cluster.h"
#include "wire/common_codec.h"

// The first start on the data of a release with an extent index.
namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// One region, whose cell is sites 0 to 2.
class MigrationTest : public testing::Test {
 protected:
  SegmentId record_segment(size_t site, uint32_t index) {
    const SegmentId id = cluster.upload_segment(site, name, index, 100);
    cluster.run_for(200ms);
    holders[site] = id;
    return id;
  }

  /// Stops every node, and replaces the catalog by an index entry of the first extent. With one
  /// region, f418d12 marks each stored segment, and earlier releases mark none.
  void stop_as_older_release(bool has_marks) {
    Bytes holder_list;
    ByteWriter writer(holder_list);
    writer.write_signed_varint(0);
    storage::pb::Extent marks;
    storage::to_proto({name.get_id(), 1, 7, 0}, marks.mutable_id());
    for (const auto& [site, id] : holders) {
      writer.write_uint<2>(pack_node_id(StorageCluster::get_node_id(site)));
      marks.mutable_stored_segments()->set_low_bits(marks.stored_segments().low_bits() |
                                                    uint64_t{1} << id.index);
    }
    Bytes key = to_bytes(to_byte_span("storage/1/extent/2:r0/"));
    ByteWriter key_writer(key);
    write_segment_id(key_writer, {name.get_id(), 1, 7, 0});
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.kill_node(site);
      MemoryKeyValueStore::Entries entries = cluster.get_node(site).metadata.get_snapshot();
      std::erase_if(entries, [](const auto& entry) { return entry.first.starts_with("catalog/"); });
      if (site < 3) {
        entries[std::string(to_string_view(key))] = holder_list;
      }
      if (site < 3 && has_marks) {
        entries["storage/1/extent_marks/2:r0/00000001"] = serialize_message(marks);
      }
      cluster.get_node(site).metadata.restore_snapshot(entries);
    }
  }

  void start_nodes(size_t count, Duration duration = 5s) {
    for (size_t site = 0; site < count; ++site) {
      cluster.start_node(site);
    }
    cluster.run_for(duration);
  }

  /// Stops the last site and `new_site`, and gives the disks of the former to the latter.
  void renumber_last_site(size_t new_site) {
    cluster.topology.sites.pop_back();
    cluster.kill_node(cluster.topology.sites.size());
    cluster.kill_node(new_site);
    const StorageCluster::Node& source = cluster.get_node(cluster.topology.sites.size());
    cluster.get_node(new_site).disk.restore_snapshot(source.disk.get_snapshot());
    cluster.get_node(new_site).metadata.restore_snapshot(source.metadata.get_snapshot());
  }

  SegmentsListed request_listing(bool allows_partial = false) {
    return cluster.request_listing(0, {.name = name, .allows_partial = allows_partial});
  }

  void expect_only_partial_listing() {
    EXPECT_THAT(request_listing().segments.error().message, HasSubstr("could be incomplete"));
    const SegmentsListed listing = request_listing(/*allows_partial=*/true);
    EXPECT_TRUE(listing.is_partial);
    EXPECT_EQ(listing.segments.value().size(), 1);
    EXPECT_TRUE(listing.is_finished);
  }

  StorageCluster cluster{{}, /*region_count=*/1, /*sites_per_region=*/6};
  StreamName name = make_stream_name("show");
  /// The segment of each site.
  std::map<size_t, SegmentId> holders;
};

TEST_F(MigrationTest, SurvivesACrashAtAnyMoment) {
  const std::array ids{record_segment(3, 0), record_segment(4, 1), record_segment(5, 2)};
  cluster.wipe_node(4);
  for (const Duration uptime : {0ms, 5ms, 15ms, 30ms, 45ms, 60ms, 90ms, 3000ms}) {
    stop_as_older_release(/*has_marks=*/true);
    start_nodes(6, uptime);
    for (size_t site = 0; site < 6; ++site) {
      cluster.kill_node(site);
    }
    start_nodes(6);
    const SegmentsListed listing = request_listing();
    EXPECT_THAT(listing.missing_segments, ElementsAre(ids[1]));
    ASSERT_EQ(listing.timeline.size(), 3);
    EXPECT_EQ(listing.timeline[1].state, SegmentState::lost);
    EXPECT_TRUE(listing.is_finished);
    EXPECT_TRUE(cluster.fetch_segment(0, name, ids[0]));
    EXPECT_TRUE(cluster.fetch_segment(0, name, ids[2]));
    for (const auto& [key, value] : cluster.get_node(0).metadata.get_snapshot()) {
      EXPECT_FALSE(key.starts_with("storage/1/extent"));
    }
  }
}

TEST_F(MigrationTest, StatesUnmarkedLossOfAStoreThatIsRemovedAfterTheUpgrade) {
  record_segment(3, 0);
  const SegmentId id = record_segment(5, 1);
  stop_as_older_release(/*has_marks=*/false);
  start_nodes(6);
  EXPECT_THAT(request_listing().missing_segments, IsEmpty());
  cluster.topology.sites.pop_back();
  cluster.kill_node(5);
  cluster.run_for(5s);
  EXPECT_THAT(request_listing().missing_segments, ElementsAre(id));
}

TEST_F(MigrationTest, StatesNoLossOfAStoreThatIsRenumberedAfterTheUpgrade) {
  record_segment(5, 0);
  record_segment(4, 1);
  stop_as_older_release(/*has_marks=*/false);
  start_nodes(6);
  renumber_last_site(3);
  cluster.start_node(3);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.list_segments(0, name).value().size(), 2);
}

/// The next test leaves the same disks and the same topology, and has lost a segment.
TEST_F(MigrationTest, StoreThatWasRenumberedBeforeTheUpgradeAllowsOnlyAPartialListing) {
  record_segment(5, 0);
  stop_as_older_release(/*has_marks=*/false);
  renumber_last_site(3);
  start_nodes(5);
  expect_only_partial_listing();
}

TEST_F(MigrationTest, UnregisteredStoreDoesNotPassForARemovedOne) {
  record_segment(3, 0);
  record_segment(5, 1);
  holders.erase(3);
  stop_as_older_release(/*has_marks=*/false);
  cluster.topology.sites.pop_back();
  start_nodes(5);
  expect_only_partial_listing();
}

TEST_F(MigrationTest, KnownIssueStatesNoLossOfAStoreThatWasRenumberedBeforeTheUpgrade) {
  record_segment(5, 0);
  stop_as_older_release(/*has_marks=*/false);
  renumber_last_site(3);
  start_nodes(5);
  const auto segments = cluster.list_segments(0, name);
  expect_known_issue([&] { EXPECT_TRUE(segments) << segments.error().message; });
}

/// A database of release 0.2.0 has no checksum.
class DamagedIndexTest : public MigrationTest, public testing::WithParamInterface<size_t> {
 protected:
  /// `offset` is into the entry's extent id, which its time and its holders follow.
  void start_with_damaged_entry(size_t offset) {
    constexpr size_t id_bytes = 28;
    record_segment(3, 0);
    record_segment(4, 1);
    stop_as_older_release(/*has_marks=*/false);
    MemoryKeyValueStore::Entries entries = cluster.get_node(0).metadata.get_snapshot();
    auto entry = entries.extract(entries.lower_bound("storage/1/extent/"));
    if (offset < id_bytes) {
      entry.key()[entry.key().size() - id_bytes + offset] ^= 0x10;
    } else {
      entry.mapped().at(offset - id_bytes) ^= 0x10;
    }
    entries.insert(std::move(entry));
    cluster.get_node(0).metadata.restore_snapshot(entries);
    start_nodes(6);
  }
};

TEST_F(DamagedIndexTest, UnknownHolderNeedsThePartialOptionWithOneRegion) {
  start_with_damaged_entry(30);
  EXPECT_FALSE(request_listing().segments);
  EXPECT_EQ(request_listing(/*allows_partial=*/true).segments.value().size(), 2);
}

TEST_P(DamagedIndexTest, IdOrTimeChangesNoRecording) {
  start_with_damaged_entry(GetParam());
  EXPECT_EQ(request_listing().segments.value().size(), 2);
  Storage& storage = *cluster.get_node(3).storage;
  storage.start_recording({}, name, {2, 1}, {});
  for (const Duration time : {0s, 2s}) {
    storage.record_frame({.media = make_keyframe(time, 50, 0)}, cluster.now);
  }
  cluster.run_for(1s);
  const SegmentsListed listing = request_listing();
  ASSERT_EQ(listing.timeline.size(), 3);
  EXPECT_FALSE(listing.timeline.back().is_late);
  EXPECT_FALSE(listing.is_finished);
  uint64_t deleted_generation = 0;
  storage.delete_recordings({.name = name,
                             .callback =
                                 [&](const Result<RecordingsDeleted>& result) {
                                   deleted_generation = result.value().last_generation;
                                 }},
                            cluster.now);
  cluster.run_for(1s);
  EXPECT_EQ(deleted_generation, 2);
}

INSTANTIATE_TEST_SUITE_P(Offsets, DamagedIndexTest, testing::Range<size_t>(0, 29));

TEST_F(MigrationTest, PartialListingEndsAnImportedBroadcastWithoutAQuorum) {
  record_segment(3, 0);
  stop_as_older_release(/*has_marks=*/false);
  for (const size_t site : {0, 3}) {
    cluster.start_node(site);
  }
  const SegmentsListed listing = request_listing(/*allows_partial=*/true);
  EXPECT_FALSE(listing.has_catalog_quorum);
  EXPECT_EQ(listing.timeline.size(), 1);
  EXPECT_TRUE(listing.is_finished);
}

TEST_F(MigrationTest, StatesMarkedLossOfAStoreThatWasRemovedBeforeTheUpgrade) {
  record_segment(3, 0);
  const SegmentId id = record_segment(5, 1);
  stop_as_older_release(/*has_marks=*/true);
  cluster.topology.sites.pop_back();
  start_nodes(5);
  EXPECT_THAT(request_listing().missing_segments, ElementsAre(id));
}

TEST_F(MigrationTest, UnmarkedExtentOfARemovedStoreAllowsOnlyAPartialListing) {
  record_segment(3, 0);
  record_segment(5, 1);
  stop_as_older_release(/*has_marks=*/false);
  cluster.topology.sites.pop_back();
  start_nodes(5);
  expect_only_partial_listing();
}

TEST_F(MigrationTest, UnmarkedExtentAwaitsAStoreThatIsDownDuringTheUpgrade) {
  record_segment(3, 0);
  record_segment(5, 1);
  stop_as_older_release(/*has_marks=*/false);
  start_nodes(5);
  EXPECT_FALSE(request_listing().segments);
  cluster.start_node(5);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.list_segments(0, name).value().size(), 2);
}

}  // namespace
}  // namespace zephyr
