// The spool within a cluster: segments that no store accepts, held frames, and the loss ledger.

#include <gmock/gmock.h>

#include <numeric>

#include "known_issue.h"
#include "storage/spool/frame_journal.h"
#include "storage/spool/ledger_format.h"
#include "storage/storage_cluster.h"

namespace zephyr {
namespace {

using testing::_;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;
using testing::SizeIs;

constexpr size_t upload_payload_bytes = 1000;
constexpr uint32_t upload_count = 50;

class SpoolTest : public testing::Test {
 protected:
  Storage& get_storage() { return *cluster.get_node(0).storage; }
  const MemorySpoolDisk::Snapshot& get_spool() { return cluster.get_node(0).spool.get_snapshot(); }

  void set_stores_full(bool is_full, bool is_spool_full = false) {
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.set_full(site, is_full);
      cluster.get_node(site).spool.set_full(is_spool_full);
    }
  }

  /// Only about five of the segments fit in memory.
  void upload_segments() {
    for (uint32_t index = 0; index < upload_count; ++index) {
      ids.push_back(cluster.upload_segment(0, name, index, upload_payload_bytes));
      cluster.run_for(20ms);
    }
    cluster.run_for(1s);
  }

  void restart_edge() {
    cluster.kill_node(0);
    cluster.start_node(0);
  }

  void expect_all_segments_stored() {
    cluster.run_for(30s);
    for (const SegmentId& id : ids) {
      EXPECT_EQ(cluster.count_regions(id), 2) << id.index;
    }
    EXPECT_THAT(get_spool().files, IsEmpty());
    EXPECT_THAT(get_spool().recovered_segments, IsEmpty());
    EXPECT_THAT(cluster.outcomes[SegmentOutcome::lost], IsEmpty());
    EXPECT_EQ(get_storage().get_status().lost_segment_count, 0);
  }

  const StreamName name = make_stream_name("r1.show");
  StorageCluster cluster{{.max_pending_bytes = 6 * upload_payload_bytes}};
  std::vector<SegmentId> ids;
};

TEST_F(SpoolTest, KeepsMoreThanFitsInMemoryUntilAStoreHasRoom) {
  set_stores_full(true);
  upload_segments();
  EXPECT_EQ(get_spool().files.size(), upload_count);
  EXPECT_EQ(get_storage().get_status().memory_only_segment_count, 0);
  set_stores_full(false);
  expect_all_segments_stored();
  EXPECT_EQ(cluster.acknowledged_ids.size(), upload_count);
}

TEST_F(SpoolTest, ListingStatesSpooledSegmentsUntilTheyAreStored) {
  set_stores_full(true);
  upload_segments();
  get_storage().stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  cluster.run_for(1s);
  const SegmentsListed waiting = cluster.request_listing(1, {.name = name});
  EXPECT_EQ(waiting.missing_segments, ids);
  EXPECT_FALSE(waiting.is_finished);
  set_stores_full(false);
  expect_all_segments_stored();
  const SegmentsListed stored = cluster.request_listing(1, {.name = name});
  EXPECT_THAT(stored.missing_segments, IsEmpty());
  EXPECT_EQ(stored.timeline.size(), upload_count);
  EXPECT_TRUE(stored.is_finished);
}

TEST_F(SpoolTest, ListingStatesTheSpooledSegmentsOfADeadEdge) {
  set_stores_full(true);
  upload_segments();
  cluster.kill_node(0);
  EXPECT_EQ(cluster.request_listing(1, {.name = name}).missing_segments, ids);
  cluster.start_node(0);
  set_stores_full(false);
  expect_all_segments_stored();
  EXPECT_EQ(cluster.list_segments(1, name).value().size(), upload_count);
}

TEST_F(SpoolTest, StoresSpooledSegmentsAfterACrash) {
  set_stores_full(true);
  upload_segments();
  restart_edge();
  cluster.run_for(5s);
  set_stores_full(false);
  expect_all_segments_stored();
}

TEST_F(SpoolTest, SpoolsSegmentsThatAreAbandonedBeforeTheirFirstTimeout) {
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.get_node(site).is_disk_stalled = true;
  }
  ids.push_back(cluster.upload_segment(0, name, 0, upload_payload_bytes));
  get_storage().abandon_pending_segments();
  EXPECT_TRUE(get_storage().is_spooling());
  cluster.get_node(0).spool.complete_operations(cluster.now);
  restart_edge();
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.get_node(site).is_disk_stalled = false;
  }
  expect_all_segments_stored();
}

TEST_F(SpoolTest, RepeatsAReadThatFailsTemporarily) {
  set_stores_full(true);
  upload_segments();
  cluster.get_node(0).spool.set_unreadable(true);
  set_stores_full(false);
  cluster.run_for(5s);
  cluster.get_node(0).spool.set_unreadable(false);
  expect_all_segments_stored();
}

TEST_F(SpoolTest, RetriesOfGapsDoNotGrowWithTheirNumber) {
  set_stores_full(true, /*is_spool_full=*/true);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.get_node(site).metadata.set_full(true);
  }
  for (uint32_t index = 0; index < 500; ++index) {
    cluster.upload_segment(0, name, index, upload_payload_bytes);
  }
  cluster.run_for(10s);
  ASSERT_GT(get_storage().get_status().lost_segment_count, 450);
  size_t merge_count = 0;
  cluster.edit_envelope = [&](const proto::storage::Envelope& envelope) {
    merge_count += envelope.request().catalog().has_merge() ? 1 : 0;
  };
  cluster.run_for(10s);
  EXPECT_LT(merge_count, 1000);
}

TEST_F(SpoolTest, FullLedgerKeepsTheLastGapOfEachBroadcast) {
  constexpr uint32_t lost_count = 17'000;
  const StreamName other_name = make_stream_name("r1.other");
  set_stores_full(true, /*is_spool_full=*/true);
  cluster.set_isolated(0, true);
  for (uint32_t index = 0; index < lost_count; ++index) {
    ids.push_back(cluster.upload_segment(0, name, index, upload_payload_bytes));
  }
  cluster.run_for(1s);
  const SegmentId other_id = cluster.upload_segment(0, other_name, 0, upload_payload_bytes);
  cluster.run_for(1s);
  ASSERT_GT(get_storage().get_status().lost_segment_count, lost_count - 10);
  restart_edge();
  cluster.set_isolated(0, false);
  set_stores_full(false);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.request_listing(4, {.name = name}).missing_segments,
              testing::Contains(ids.back()));
  EXPECT_THAT(cluster.request_listing(4, {.name = other_name}).missing_segments,
              ElementsAre(other_id));
}

TEST_F(SpoolTest, AllPublishersShareOneGroupCommit) {
  constexpr uint64_t publisher_count = 500;
  for (uint64_t index = 0; index < publisher_count; ++index) {
    get_storage().start_recording(PublisherId{index},
                                  make_stream_name(fmt::format("r1.s{}", index)), {1, 7}, {});
    get_storage().hold_frame({.publisher = PublisherId{index}, .media = make_keyframe(0s, 10, 0)},
                             cluster.now, cluster.now);
  }
  cluster.get_node(0).is_disk_stalled = true;
  cluster.run_for(510ms);
  cluster.get_node(0).spool.complete_operations(cluster.now);
  EXPECT_EQ(get_spool().files.size(), publisher_count);
}

// With 1,500 publishers, these file writes need a free core to keep the bound of 500 ms.
TEST_F(SpoolTest, KnownIssueWritesFewerFilesPerSecondThanItHasHeldPublishers) {
  constexpr uint64_t publisher_count = 100;
  constexpr Duration frame_interval = 100ms;
  constexpr Duration outage_duration = 2s;
  for (uint64_t index = 0; index < publisher_count; ++index) {
    get_storage().start_recording(PublisherId{index},
                                  make_stream_name(fmt::format("r1.s{}", index)), {1, 7}, {});
  }
  std::map<SpoolKey, size_t> file_sizes;
  uint64_t write_count = 0;
  for (Duration time{}; time < outage_duration; time += frame_interval) {
    for (uint64_t index = 0; index < publisher_count; ++index) {
      PublishFrame frame{.publisher = PublisherId{index}, .media = make_keyframe(time, 10, 0)};
      frame.media.is_keyframe = time == 0s;
      get_storage().hold_frame(frame, cluster.now, cluster.now);
    }
    cluster.run_for(frame_interval);
    for (const auto& [key, file] : get_spool().files) {
      write_count += std::exchange(file_sizes[key], file.bytes.size()) != file.bytes.size() ? 1 : 0;
    }
  }
  expect_known_issue([&] { EXPECT_LT(write_count / (outage_duration / 1s), publisher_count); });
}

TEST_F(SpoolTest, SlowDiskHoldsBackNewSegmentsAndLosesNone) {
  set_stores_full(true);
  cluster.set_hung(0, true);
  for (uint32_t index = 0; index < upload_count && get_storage().can_accept_segment(); ++index) {
    ids.push_back(cluster.upload_segment(0, name, index, upload_payload_bytes));
    cluster.run_for(200ms);
  }
  EXPECT_LT(ids.size(), 15);
  cluster.run_for(20s);
  cluster.set_hung(0, false);
  set_stores_full(false);
  expect_all_segments_stored();
  EXPECT_TRUE(get_storage().can_accept_segment());
}

TEST_F(SpoolTest, HungDiskKeepsNoSegmentFromTheOtherStores) {
  set_stores_full(true);
  cluster.set_hung(0, true);
  upload_segments();
  set_stores_full(false);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.acknowledged_ids.size(), upload_count);
  EXPECT_TRUE(get_storage().can_accept_segment());
}

TEST_F(SpoolTest, SlowDiskKeepsNoMemoryOfStoredSegments) {
  set_stores_full(true);
  cluster.set_hung(0, true);
  get_storage().start_recording({}, name, {1, 7}, {.has_client_segments = true});
  std::vector<std::weak_ptr<uint8_t[]>> buffers;
  for (uint32_t index = 0; index < 4; ++index) {
    const SharedBytes bytes = make_segment({name.get_id(), 1, 7, index}, upload_payload_bytes, 0);
    const auto buffer = std::make_shared<uint8_t[]>(bytes.size());
    std::ranges::copy(bytes.get_span(), buffer.get());
    buffers.push_back(buffer);
    ASSERT_TRUE(get_storage().upload_segment({{}, index, {buffer, {buffer.get(), bytes.size()}}},
                                             cluster.now));
    cluster.run_for(200ms);
  }
  set_stores_full(false);
  cluster.run_for(10s);
  ASSERT_EQ(cluster.acknowledged_ids.size(), buffers.size());
  // The write of the first segment is in progress.
  EXPECT_EQ(std::ranges::count_if(buffers, &std::weak_ptr<uint8_t[]>::expired), buffers.size() - 1);
}

TEST_F(SpoolTest, SlowDiskGetsEveryWriteBeforeTheProcessEnds) {
  set_stores_full(true);
  cluster.set_hung(0, true);
  upload_segments();
  get_storage().abandon_pending_segments();
  cluster.run_for(100ms);
  cluster.get_node(0).spool.complete_operations(cluster.now);
  EXPECT_EQ(get_spool().files.size(), upload_count);
}

TEST_F(SpoolTest, CountsEachLostSegmentOnceAcrossRestarts) {
  set_stores_full(true, /*is_spool_full=*/true);
  upload_segments();
  const StorageStatus status = get_storage().get_status();
  EXPECT_GT(status.memory_only_segment_count, 0);
  EXPECT_EQ(status.lost_segment_count + status.memory_only_segment_count, upload_count);
  for (int boot = 0; boot < 2; ++boot) {
    restart_edge();
    cluster.run_for(5s);
    EXPECT_EQ(get_storage().get_status().lost_segment_count, upload_count);
  }
}

TEST_F(SpoolTest, CountsNoLossIfTheSpoolGetsRoomBeforeACrash) {
  set_stores_full(true, /*is_spool_full=*/true);
  for (uint32_t index = 0; index < 3; ++index) {
    ids.push_back(cluster.upload_segment(0, name, index, upload_payload_bytes));
  }
  cluster.run_for(1s);
  EXPECT_EQ(get_storage().get_status().memory_only_segment_count, 3);
  set_stores_full(true);
  cluster.run_for(2s);
  restart_edge();
  set_stores_full(false);
  expect_all_segments_stored();
}

/// The ingest node commits the gaps of segments 1 and 2, and crashes while the broadcast runs.
class RefusedUploadTest : public SpoolTest {
 protected:
  RefusedUploadTest() {
    set_live_generation(1);
    upload_segment(0, 0);
    set_stores_full(true, /*is_spool_full=*/true);
    upload_segment(0, 1);
    upload_segment(0, 2);
    cluster.kill_node(0);
    set_stores_full(false);
    cluster.run_for(1s);
  }

  void set_live_generation(std::optional<uint64_t> generation) {
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.get_node(site).live_generation = generation;
    }
  }

  void upload_segment(size_t site, uint32_t index) {
    cluster.upload_segment(site, name, index, upload_payload_bytes);
    cluster.run_for(1s);
  }

  std::vector<std::pair<uint32_t, SegmentState>> list_positions() {
    std::vector<std::pair<uint32_t, SegmentState>> positions;
    for (const TimelineEntry& entry : cluster.request_listing(1, {.name = name}).timeline) {
      positions.emplace_back(entry.info.id.index, entry.state);
    }
    return positions;
  }
};

TEST_F(RefusedUploadTest, UploadsOfTheResumedPublisherReplaceTheGaps) {
  EXPECT_THAT(cluster.request_listing(1, {.name = name}).missing_segments, SizeIs(2));
  for (const uint32_t index : {3, 1, 2}) {
    upload_segment(1, index);
    EXPECT_THAT(list_positions(), Each(Pair(_, SegmentState::complete))) << index;
  }
  EXPECT_THAT(list_positions(), ElementsAre(Key(0), Key(1), Key(2), Key(3)));
}

TEST_F(RefusedUploadTest, UploadAtAnotherEdgeIsNotCountedAsLost) {
  upload_segment(1, 1);
  upload_segment(1, 2);
  cluster.start_node(0);
  cluster.run_for(10s);
  ASSERT_THAT(cluster.list_segments(0, name).value(), SizeIs(3));
  EXPECT_EQ(get_storage().get_status().lost_segment_count, 0);
}

TEST_F(RefusedUploadTest, LaterUploadTakesBackOnlyItsOwnLoss) {
  cluster.start_node(0);
  cluster.run_for(10s);
  ASSERT_EQ(get_storage().get_status().lost_segment_count, 2);
  upload_segment(1, 1);
  cluster.run_for(40s);
  for (int boot = 0; boot < 2; ++boot) {
    EXPECT_EQ(get_storage().get_status().lost_segment_count, 1);
    restart_edge();
    cluster.run_for(5s);
  }
}

TEST_F(RefusedUploadTest, GapsWithoutUploadAreLostOnceTheBroadcastEnds) {
  set_live_generation(2);
  EXPECT_THAT(list_positions(),
              ElementsAre(Pair(0, SegmentState::complete), Pair(1, SegmentState::lost),
                          Pair(2, SegmentState::lost)));
}

TEST_F(SpoolTest, CountsACorruptSpoolFileAsLostAndKeepsItsBytes) {
  set_stores_full(true);
  const SegmentId id = cluster.upload_segment(0, name, 0, upload_payload_bytes);
  cluster.run_for(1s);
  cluster.kill_node(0);
  MemorySpoolDisk::Snapshot snapshot = get_spool();
  SharedBytes& bytes = snapshot.files.at({id}).bytes;
  bytes = bytes.get_slice(0, bytes.size() - 1);
  cluster.get_node(0).spool.restore_snapshot(snapshot);
  cluster.start_node(0);
  cluster.run_for(1s);
  EXPECT_EQ(get_storage().get_status().lost_segment_count, 1);
  EXPECT_TRUE(get_spool().recovered_segments.contains(id));
}

/// The parameter seeds the lengths of the lapses, and the time of the takeover.
class HeldFrameTest : public SpoolTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr Duration frame_interval = 100ms;

  /// The decode time identifies a frame.
  void send_frames(size_t count, bool is_held) {
    for (; count > 0; --count) {
      PublishFrame frame{.media = make_keyframe(frame_interval * arrival_times.size(), 10, 0)};
      frame.media.is_keyframe = arrival_times.size() % 10 == 0;
      arrival_times.push_back(cluster.now);
      is_held ? get_storage().hold_frame(frame, cluster.now, cluster.now)
              : get_storage().record_frame(frame, cluster.now);
      cluster.run_for(frame_interval);
    }
  }

  static std::vector<size_t> list_indexes(size_t first, size_t end) {
    std::vector<size_t> indexes(end - first);
    std::iota(indexes.begin(), indexes.end(), first);
    return indexes;
  }

  static void append_frame_indexes(const SharedBytes& bytes, std::vector<size_t>& indexes) {
    const std::vector<MediaFrame> frames = parse_segment(bytes).value().frames;
    for (const MediaFrame& frame : frames) {
      indexes.push_back(frame.decode_time / frame_interval);
    }
  }

  std::vector<size_t> list_replayed_indexes() {
    std::vector<size_t> indexes;
    const std::vector<SegmentInfo> segments = cluster.list_segments(4, name).value();
    for (const SegmentInfo& segment : segments) {
      append_frame_indexes(cluster.fetch_segment(4, name, segment.id).value(), indexes);
    }
    return indexes;
  }

  std::vector<TimePoint> arrival_times;
};

TEST_P(HeldFrameTest, ReplaysExactlyTheProvenFramesAndRecoversTheRest) {
  std::mt19937_64 random(GetParam());
  get_storage().start_recording({}, name, {1, 7}, {});
  send_frames(1 + random() % 30, /*is_held=*/false);
  send_frames(random() % 50, /*is_held=*/true);
  get_storage().resolve_held_frames({}, never, cluster.now);
  send_frames(10 + random() % 20, /*is_held=*/false);
  const size_t admitted_count = arrival_times.size();
  send_frames(1 + random() % 50, /*is_held=*/true);
  get_storage().stop_recording({}, cluster.now, /*ends_stream=*/false, /*has_held_frames=*/true);
  cluster.run_for(random() % 2 == 0 ? 0s : 1s);
  const size_t proven_count = admitted_count + random() % (arrival_times.size() - admitted_count);
  get_storage().resolve_held_frames({}, arrival_times[proven_count], cluster.now);
  get_storage().stop_recording({}, cluster.now);
  cluster.run_for(10s);

  EXPECT_EQ(list_replayed_indexes(), list_indexes(0, proven_count));

  std::vector<size_t> recovered;
  for (const auto& [id, bytes] : get_spool().recovered_segments) {
    append_frame_indexes(bytes, recovered);
  }
  ASSERT_THAT(recovered, testing::Not(IsEmpty()));
  EXPECT_LE(recovered.front(), proven_count);
  EXPECT_EQ(recovered.front() % 10, 0) << "the recording must start with a keyframe";
  EXPECT_EQ(recovered, list_indexes(recovered.front(), arrival_times.size()));
  EXPECT_THAT(get_spool().files, IsEmpty());
}

TEST_P(HeldFrameTest, CrashLosesOnlyTheFramesSinceTheLastSync) {
  std::mt19937_64 random(GetParam());
  get_storage().start_recording({}, name, {1, 7}, {});
  send_frames(1 + random() % 30, /*is_held=*/false);
  send_frames(random() % 2 * (random() % 30), /*is_held=*/true);
  get_storage().resolve_held_frames({}, never, cluster.now);
  // Complete segments then wait in memory, or reach the spool after 5 s.
  for (size_t site = 0; site < cluster.get_site_count() && GetParam() % 3 == 0; ++site) {
    cluster.get_node(site).disk.set_full(true);
  }
  if (GetParam() % 3 == 1) {
    cluster.get_node(0).disk.set_full(true);
    cluster.filter = [](size_t, size_t) { return std::nullopt; };
  }
  cluster.announce_change();
  send_frames(3 + random() % 80, /*is_held=*/false);
  cluster.kill_node(0);
  cluster.filter = nullptr;
  set_stores_full(false);
  // A listing seals the broadcast, so the restored segments are late.
  if (random() % 2 == 0) {
    ASSERT_TRUE(cluster.request_listing(4, {.name = name}).is_finished);
  }
  cluster.start_node(0);
  cluster.run_for(10s);

  const std::vector<size_t> replayed = list_replayed_indexes();
  const size_t unsynced_count = storage::FrameJournal::sync_interval / frame_interval;
  EXPECT_GE(replayed.size(), arrival_times.size() - unsynced_count);
  EXPECT_EQ(replayed, list_indexes(0, replayed.size()));
  EXPECT_TRUE(cluster.request_listing(4, {.name = name}).is_finished);
  EXPECT_THAT(get_spool().journal, IsEmpty());
  EXPECT_THAT(get_spool().files, IsEmpty());
  EXPECT_THAT(get_spool().recovered_segments, IsEmpty());
}

TEST_F(HeldFrameTest, JournaledPrefixReplacesNoStoredSegment) {
  get_storage().start_recording({}, name, {1, 7}, {});
  send_frames(10, /*is_held=*/false);
  const MemorySpoolDisk::Snapshot backup = get_spool();
  ASSERT_THAT(backup.journal, SizeIs(1));
  send_frames(5, /*is_held=*/false);
  get_storage().stop_recording({}, cluster.now);
  cluster.run_for(1s);
  EXPECT_THAT(get_spool().journal, IsEmpty());
  cluster.kill_node(0);
  cluster.get_node(0).disk.restore_snapshot({});
  cluster.get_node(0).spool.restore_snapshot(backup);
  cluster.start_node(0);
  cluster.run_for(10s);
  EXPECT_EQ(list_replayed_indexes(), list_indexes(0, 15));
  EXPECT_THAT(get_spool().journal, IsEmpty());
  EXPECT_THAT(get_spool().recovered_segments, IsEmpty());
}

TEST_F(HeldFrameTest, JournaledPrefixFillsNoGapOfALongerSegment) {
  get_storage().start_recording({}, name, {1, 7}, {});
  send_frames(10, /*is_held=*/false);
  set_stores_full(true, /*is_spool_full=*/true);
  send_frames(15, /*is_held=*/false);
  restart_edge();
  set_stores_full(false);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.request_listing(4, {.name = name}).missing_segments, SizeIs(1));
}

TEST_F(HeldFrameTest, JournaledSegmentWithMissingFramesBecomesAGapAndARecoveredRecording) {
  get_storage().start_recording({}, name, {1, 7}, {});
  send_frames(5, /*is_held=*/false);
  cluster.get_node(0).spool.set_full(true);
  send_frames(5, /*is_held=*/false);
  cluster.get_node(0).spool.set_full(false);
  send_frames(5, /*is_held=*/false);
  cluster.run_for(1s);
  const auto [id, segment] = *get_spool().journal.begin();
  ASSERT_TRUE(segment.has_missing_frames());
  // The first boot ends before its disk has written anything.
  for (int boot = 0; boot < 3; ++boot) {
    restart_edge();
    cluster.run_for(boot * 10s);
  }
  const SegmentsListed listing = cluster.request_listing(4, {.name = name});
  EXPECT_THAT(listing.missing_segments, ElementsAre(id));
  EXPECT_TRUE(listing.is_finished);
  EXPECT_EQ(get_storage().get_status().lost_segment_count, 1);
  EXPECT_THAT(get_spool().recovered_segments,
              ElementsAre(Pair(id, segment.builder.encode_segment(id))));
  EXPECT_THAT(get_spool().journal, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, HeldFrameTest, testing::Range<uint64_t>(0, 20));

TEST(LedgerFormatTest, OmitsTheGapsThatExceedASlotAndKeepsTheCount) {
  const StreamName name = make_stream_name(std::string(StreamName::max_length, 'a'));
  storage::LedgerContent content{.version = 3, .lost_count = 5000};
  content.gaps.assign(5000, {name, {name.get_id(), 1, 2, 3}, 2s});
  Bytes bytes = storage::encode_ledger(content);
  EXPECT_LE(bytes.size(), SpoolDisk::ledger_slot_bytes);
  const storage::LedgerContent parsed = storage::parse_ledger(bytes).value();
  ASSERT_GT(parsed.gaps.size(), 1000);
  content.gaps.resize(parsed.gaps.size());
  EXPECT_EQ(parsed, content);
  bytes[100] ^= 1;
  EXPECT_FALSE(storage::parse_ledger(bytes));
}

}  // namespace
}  // namespace zephyr
