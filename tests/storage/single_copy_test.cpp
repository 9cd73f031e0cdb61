#include <gmock/gmock.h>

#include "storage/listing_fixture.h"

// Segments that cannot get their second copy at once, or any copy.
namespace zephyr {
namespace {

/// For each segment that site 2 lists: whether it waits for its position.
std::vector<bool> list_waiting_flags(StorageCluster& cluster, const StreamName& name) {
  const SegmentsListed listing = cluster.request_listing(2, {.name = name});
  EXPECT_THAT(listing.missing_segments, testing::IsEmpty());
  std::vector<bool> flags;
  for (const SegmentInfo& segment : listing.segments.value()) {
    flags.push_back(std::ranges::none_of(
        listing.timeline, [&](const TimelineEntry& entry) { return entry.info.id == segment.id; }));
  }
  return flags;
}

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// The stream's cell is sites 0 to 2. Sites 3 to 5 are the only other region. The memory holds two
/// segments of the default size.
class SingleCopyTest : public testing::Test {
 protected:
  void set_other_region_isolated(bool is_isolated) {
    for (const size_t site : {3, 4, 5}) {
      cluster.set_isolated(site, is_isolated);
    }
  }

  void set_every_store_full(bool is_full) {
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.set_full(site, is_full);
    }
  }

  void upload_segments(uint32_t count, Duration interval, size_t payload_bytes = 150'000) {
    for (uint32_t index = 0; index < count; ++index) {
      cluster.upload_segment(0, name, index, payload_bytes);
      cluster.run_for(interval);
    }
  }

  Storage& get_storage() { return *cluster.get_node(0).storage; }

  StorageCluster cluster{{.max_pending_bytes = 400'000}, 2, 3};
  StreamName name = make_stream_name("r0.show");
};

TEST_F(SingleCopyTest, WritesLocalCopyWhileOtherRegionIsDownAndAcknowledgesOnItsReturn) {
  set_other_region_isolated(true);
  upload_segments(300, 500ms, 10'000);
  cluster.run_for(40s);
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  EXPECT_FALSE(get_storage().has_pending_segments());
  EXPECT_EQ(get_storage().get_status().single_region_segment_count, 300);
  EXPECT_EQ(cluster.list_segments(1, name)->size(), 300);

  set_other_region_isolated(false);
  cluster.run_for(4s);
  EXPECT_EQ(cluster.acknowledged_ids.size(), 300);
  cluster.run_for(60s);
  EXPECT_EQ(cluster.outcomes[SegmentOutcome::acknowledged].size(), 300);
  EXPECT_EQ(get_storage().get_status().single_region_segment_count, 0);
  cluster.kill_node(0);
  EXPECT_TRUE(cluster.check_replay(4, name));
}

TEST_F(SingleCopyTest, RepairsAfterIngestNodeRestartedDuringOutage) {
  set_other_region_isolated(true);
  upload_segments(5, 500ms);
  cluster.kill_node(0);
  cluster.start_node(0);
  cluster.run_for(100s);
  set_other_region_isolated(false);
  cluster.run_for(2s);
  EXPECT_THAT(*cluster.list_segments(4, name),
              testing::AllOf(testing::SizeIs(5),
                             testing::Each(testing::Field(&SegmentInfo::is_durable, true))));
}

TEST_F(SingleCopyTest, WritesSegmentsBeyondPendingLimitToLocalStore) {
  for (const size_t site : {3, 4, 5}) {
    cluster.get_node(site).is_disk_stalled = true;
  }
  upload_segments(10, 100ms);
  EXPECT_LE(cluster.get_metric(0, "storage_pending_bytes"), 400'000);
  EXPECT_EQ(cluster.get_metric(0, "storage_stored_segments"), 10);
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  for (const size_t site : {3, 4, 5}) {
    cluster.get_node(site).is_disk_stalled = false;
  }
  cluster.run_for(5s);
  EXPECT_EQ(cluster.outcomes[SegmentOutcome::acknowledged].size(), 10);
  EXPECT_TRUE(cluster.check_replay(4, name));
}

TEST_F(SingleCopyTest, WithholdsLateAcknowledgementWithoutQuorum) {
  set_other_region_isolated(true);
  upload_segments(1, 1s);
  cluster.set_isolated(1, true);
  cluster.set_isolated(2, true);
  set_other_region_isolated(false);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.count_regions({name.get_id(), 1, 7, 0}), 2);
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  cluster.set_isolated(1, false);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.acknowledged_ids.size(), 1);
}

TEST_F(SingleCopyTest, WithholdsLateAcknowledgementIfOtherRegionHasDifferentBytes) {
  set_every_store_full(true);
  cluster.set_full(3, false);
  cluster.upload_segment(3, name, 0);
  cluster.run_for(1s);
  set_other_region_isolated(true);
  cluster.set_full(0, false);
  cluster.upload_segment(0, name, 0, 150'000, /*seed=*/5);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.get_metric(0, "storage_stored_segments"), 1);
  set_other_region_isolated(false);
  cluster.run_for(60s);
  EXPECT_THAT(cluster.outcomes, IsEmpty());
}

TEST_F(SingleCopyTest, UsesOtherStoreOfRegionWhileLocalDiskIsFullAndOtherRegionIsDown) {
  cluster.set_full(0, true);
  set_other_region_isolated(true);
  upload_segments(10, 1s);
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  set_other_region_isolated(false);
  cluster.run_for(20s);
  for (uint32_t index = 0; index < 10; ++index) {
    EXPECT_EQ(cluster.count_regions({name.get_id(), 1, 7, index}), 2) << index;
  }
}

TEST_F(SingleCopyTest, ReportsSegmentsThatNoStoreAccepts) {
  set_every_store_full(true);
  upload_segments(3, 2s);
  EXPECT_THAT(cluster.outcomes[SegmentOutcome::store_failed], ElementsAre(0, 1));
  EXPECT_THAT(cluster.outcomes[SegmentOutcome::lost], ElementsAre(2));
  EXPECT_EQ(get_storage().get_status().unstored_segment_count, 2);
  EXPECT_EQ(get_storage().get_status().lost_segment_count, 1);
  EXPECT_TRUE(get_storage().has_pending_segments());

  set_every_store_full(false);
  cluster.run_for(2s);
  EXPECT_THAT(cluster.outcomes[SegmentOutcome::acknowledged], testing::UnorderedElementsAre(0, 1));
  EXPECT_EQ(get_storage().get_status().unstored_segment_count, 0);
  EXPECT_FALSE(get_storage().has_pending_segments());
}

TEST_F(SingleCopyTest, ReportsUnstoredSegmentsAsLostWhenNodeStops) {
  set_every_store_full(true);
  upload_segments(2, 1s);
  get_storage().abandon_pending_segments();
  EXPECT_THAT(cluster.outcomes[SegmentOutcome::lost], ElementsAre(0, 1));
  EXPECT_FALSE(get_storage().has_pending_segments());
}

TEST_F(SingleCopyTest, ReportsSegmentThatWritableStoresNeverSync) {
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.get_node(site).is_disk_stalled = true;
  }
  upload_segments(1, 7s);
  EXPECT_THAT(cluster.outcomes[SegmentOutcome::store_failed], ElementsAre(0));
}

TEST_F(SingleCopyTest, ReportsLastSegmentAfterSessionHasEnded) {
  ASSERT_TRUE(get_storage().start_recording({}, name, {1, 1}, {}));
  get_storage().record_frame({.media = make_keyframe(0s, 50, 0)}, cluster.now);
  get_storage().stop_recording({}, cluster.now);
  EXPECT_TRUE(get_storage().has_pending_segments());
  cluster.run_for(1s);
  EXPECT_THAT(cluster.outcomes[SegmentOutcome::acknowledged], ElementsAre(0));
  EXPECT_FALSE(get_storage().has_pending_segments());
}

TEST_F(SingleCopyTest, BroadcastRunsUntilItsHeldFramesAreRecordedOrTheReplacementDelayEnds) {
  const auto is_running = [&] { return is_recording_running(cluster, 0, name); };
  uint64_t generation = 0;
  for (const Duration delay : {Duration(1s), StorageConfig().replacement_delay + 1s}) {
    const PublisherId publisher{++generation};
    ASSERT_TRUE(get_storage().start_recording(publisher, name, {generation, 1}, {}));
    get_storage().record_frame({.publisher = publisher, .media = make_keyframe(0s, 50, 0)},
                               cluster.now);
    get_storage().stop_recording(publisher, cluster.now, /*ends_stream=*/false,
                                 /*has_held_frames=*/true);
    cluster.run_for(delay);
    EXPECT_EQ(is_running(), delay == 1s);
    get_storage().record_frame({.publisher = publisher, .media = make_keyframe(1s, 50, 0)},
                               cluster.now);
    get_storage().stop_recording(publisher, cluster.now);
    cluster.run_for(1s);
    EXPECT_EQ(cluster.list_segments(0, name)->size(), 2 * generation);
    EXPECT_FALSE(is_running());
  }
}

TEST(UnlimitedRetentionTest, KeepsAndRepairsSegmentsWithRetentionAgeOfZero) {
  StorageCluster cluster({.retention_age = 0s});
  const StreamName name = make_stream_name("r2.show");
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  cluster.now += 1000h;
  cluster.run_for(5s);
  cluster.wipe_node(0);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.count_regions(id), 2);
  EXPECT_TRUE(cluster.check_replay(1, name));
}

/// The parameter is the number of sites.
class OneRegionTest : public testing::TestWithParam<size_t> {
 protected:
  void record_three_segments(const PublishOptions& options) {
    Storage& storage = *cluster.get_node(0).storage;
    EXPECT_FALSE(storage.start_recording({}, name, {1, 1}, options));
    for (uint64_t index = 0; index < 3; ++index) {
      storage.record_frame({.sequence = {index}, .media = make_keyframe(2s * index, 50, 0)},
                           cluster.now);
    }
    storage.stop_recording({}, cluster.now);
    cluster.run_for(500ms);
  }

  StorageCluster cluster{{}, 1, GetParam()};
  StreamName name = make_stream_name("show");
};

TEST_P(OneRegionTest, RecordsAndReplaysWithoutAcknowledging) {
  record_three_segments({.has_client_segments = true});
  const size_t site = GetParam() - 1;
  const std::vector<SegmentInfo> segments = cluster.list_segments(site, name).value();
  ASSERT_EQ(segments.size(), 3);
  EXPECT_TRUE(cluster.fetch_segment(site, name, segments.back().id));
  cluster.run_for(60s);
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  EXPECT_FALSE(cluster.get_node(0).storage->has_pending_segments());
  EXPECT_EQ(cluster.get_metric(0, "storage_deferred_verifications_total"), 0);
  if (GetParam() >= 3) {
    cluster.kill_node(0);
    EXPECT_THAT(cluster.list_segments(site, name).error().message, HasSubstr("s0/0"));
  }
}

INSTANTIATE_TEST_SUITE_P(SiteCounts, OneRegionTest, testing::Values(1, 2, 3));

/// A native publisher at site 0 of one region. Each segment has three frames.
class StoredSegmentTest : public testing::Test {
 protected:
  StoredSegmentTest() { start_session(0, 1); }

  Storage& get_storage(size_t site) { return *cluster.get_node(site).storage; }

  void start_session(size_t site, uint32_t attempt) {
    EXPECT_FALSE(get_storage(site).start_recording(
        {}, name, {1, 7, attempt}, {.has_client_segments = true, .accepts_stored_segments = true}));
  }

  static MediaFrame create_frame(uint32_t sequence) {
    return make_keyframe(100ms * sequence, 50, sequence);
  }

  void send_frames(std::initializer_list<uint32_t> sequences) {
    for (const uint32_t sequence : sequences) {
      get_storage(0).record_frame(
          {.sequence = {sequence},
           .media = create_frame(sequence),
           .segment = SegmentPosition{.index = sequence / 3,
                                      .is_first_frame = sequence % 3 == 0,
                                      .first_unstored_index = first_unstored_index}},
          cluster.now);
    }
    cluster.run_for(1s);
  }

  void stop_session() {
    get_storage(0).stop_recording({}, cluster.now);
    cluster.run_for(1s);
  }

  SharedBytes encode_segment(std::initializer_list<uint32_t> sequences) {
    SegmentBuilder builder;
    for (const uint32_t sequence : sequences) {
      EXPECT_TRUE(builder.try_add_frame(create_frame(sequence)));
    }
    return builder.encode_segment({name.get_id(), 1, 7, *sequences.begin() / 3});
  }

  /// Returns the sequence numbers of the frames that site 2 replays.
  std::vector<int64_t> replay_frames() {
    std::vector<int64_t> sequences;
    const std::vector<SegmentInfo> listing = get_value_or_throw(cluster.list_segments(2, name));
    for (const SegmentInfo& info : listing) {
      const SharedBytes bytes = get_value_or_throw(cluster.fetch_segment(2, name, info.id));
      const Segment segment = get_value_or_throw(parse_segment(bytes));
      EXPECT_EQ(segment.header.id, info.id);
      EXPECT_EQ(bytes.size(), info.size_bytes);
      EXPECT_EQ(info.id.generation, 1);
      EXPECT_FALSE(info.is_durable);
      for (const MediaFrame& frame : segment.frames) {
        sequences.push_back(frame.decode_time / 100ms);
      }
    }
    return sequences;
  }

  StorageCluster cluster{{}, 1, 3};
  StreamName name = make_stream_name("show");
  uint32_t first_unstored_index = 0;
};

TEST_F(StoredSegmentTest, ConfirmsOnlyCompleteSegmentsAndAcknowledgesNone) {
  send_frames({0, 1, 2, 3, 5, 6});
  EXPECT_THAT(cluster.stored_ids, ElementsAre(SegmentId{name.get_id(), 1, 7, 0}));
  EXPECT_THAT(cluster.acknowledged_ids, IsEmpty());
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  EXPECT_THAT(replay_frames(), ElementsAre(0, 1, 2));
}

TEST_F(StoredSegmentTest, ReplaysEveryLiveFrameOfAPublisherThatNeverReturns) {
  send_frames({0, 2, 4, 5, 6, 7, 8, 9});
  stop_session();
  EXPECT_THAT(replay_frames(), ElementsAre(0, 2, 4, 5, 6, 7, 8, 9));
  EXPECT_THAT(cluster.fetch_segment(2, name, {name.get_id(), 1, 7, 4}).error().message,
              HasSubstr("has no segment 1-0000000000000007-4"));
}

TEST_F(StoredSegmentTest, EdgeCrashLosesOnlyTheOpenSegment) {
  send_frames({0, 2, 3, 5, 6});
  cluster.kill_node(0);
  cluster.start_node(0);
  cluster.run_for(5s);
  EXPECT_THAT(replay_frames(), ElementsAre(0, 2, 3, 5));
  EXPECT_EQ(get_storage(0).get_highest_generation(), 1);
}

TEST_F(StoredSegmentTest, MarksLaterSegmentsUntilAnIncompleteOneIsUploaded) {
  send_frames({0, 1, 2, 3, 5, 6, 7, 8, 9});
  EXPECT_THAT(list_waiting_flags(cluster, name), ElementsAre(false, true));
  ASSERT_TRUE(get_storage(0).upload_segment({{}, 1, encode_segment({3, 4, 5})}, cluster.now));
  cluster.run_for(1s);
  EXPECT_THAT(list_waiting_flags(cluster, name), ElementsAre(false, false, false));
  EXPECT_FALSE(cluster.list_segments(2, name).value().at(1).is_incomplete);
}

TEST_F(StoredSegmentTest, MarksLaterSegmentsUntilAnAbsentOneIsUploaded) {
  send_frames({0, 1, 2, 6, 7, 8, 9});
  ASSERT_TRUE(get_storage(0).upload_segment({{}, 0, encode_segment({0, 1, 2})}, cluster.now));
  cluster.run_for(1s);
  EXPECT_THAT(list_waiting_flags(cluster, name), ElementsAre(false, true));
  EXPECT_FALSE(cluster.list_segments(2, name).value().back().is_incomplete);
  stop_session();
  start_session(0, 2);
  EXPECT_TRUE(list_waiting_flags(cluster, name).back());
  ASSERT_TRUE(get_storage(0).upload_segment({{}, 1, encode_segment({3, 4, 5})}, cluster.now));
  cluster.run_for(1s);
  EXPECT_THAT(list_waiting_flags(cluster, name), ElementsAre(false, false, false));
}

TEST_F(StoredSegmentTest, MarksNoLaterSegmentOnceThePublisherHasDiscardedAnIncompleteOne) {
  send_frames({0, 1, 2, 3, 5, 6, 7, 8});
  first_unstored_index = 2;
  send_frames({9});
  const SegmentInfo last = cluster.list_segments(2, name).value().back();
  EXPECT_EQ(last.id.index, 2);
  EXPECT_FALSE(last.is_incomplete);
  EXPECT_FALSE(cluster.request_listing(2, {.name = name}).timeline.at(2).is_late);
}

TEST_F(StoredSegmentTest, MarksTheSuccessorsOfAnIncompleteSegmentAfterARestart) {
  send_frames({0, 1, 2, 3, 5, 6, 7, 8, 9});
  cluster.kill_node(0);
  cluster.start_node(0);
  cluster.run_for(5s);
  start_session(0, 2);
  EXPECT_TRUE(list_waiting_flags(cluster, name).back());
}

TEST_F(StoredSegmentTest, StoresIncompleteSegmentsAfter24Days) {
  cluster.ignores_skipped_indexes = true;
  constexpr uint32_t sequence = 3 << 20;
  send_frames({0, 2, sequence, sequence + 2});
  stop_session();
  EXPECT_THAT(replay_frames(), ElementsAre(0, 2, sequence, sequence + 2));
}

TEST_F(StoredSegmentTest, FetchOfACompleteSegmentFailsWhileOnlyItsIncompleteVersionIsReachable) {
  send_frames({0, 2});
  stop_session();
  start_session(1, 2);
  ASSERT_TRUE(get_storage(1).upload_segment({{}, 0, encode_segment({0, 1, 2})}, cluster.now));
  cluster.run_for(1s);
  cluster.kill_node(1);
  cluster.run_for(5s);
  const SegmentId id{name.get_id(), 1, 7, 0};
  get_storage(2).fetch_segment({RequestId{1}, name, id}, cluster.now);
  get_storage(2).fetch_segment({RequestId{2}, name, id, /*accepts_incomplete=*/false}, cluster.now);
  cluster.run_for(15s);
  const auto& results = cluster.get_node(2).fetched;
  ASSERT_EQ(results.size(), 2);
  EXPECT_NE(results[0].has_value(), results[1].has_value());
  get_storage(2).fetch_segment({RequestId{3}, name, id, /*accepts_incomplete=*/false}, cluster.now);
  cluster.run_for(15s);
  EXPECT_FALSE(results.at(2).has_value());
}

TEST_F(StoredSegmentTest, ListsALostSegmentWithAnIncompleteVersionOnce) {
  send_frames({0, 2});
  stop_session();
  start_session(1, 2);
  ASSERT_TRUE(get_storage(1).upload_segment({{}, 0, encode_segment({0, 1, 2})}, cluster.now));
  cluster.run_for(1s);
  cluster.kill_node(1);
  cluster.run_for(StorageConfig().replacement_delay + 10s);
  const SegmentsListed listing = cluster.request_listing(2, {.name = name});
  const size_t entry_count = listing.segments.value().size() + listing.missing_segments.size();
  EXPECT_EQ(entry_count, 1);
}

TEST_F(StoredSegmentTest, MarksNoLaterSegmentIfTheHolderOfAnUploadIsDown) {
  send_frames({0, 1, 2, 3, 5, 6, 7, 8, 9});
  stop_session();
  start_session(1, 2);
  ASSERT_TRUE(get_storage(1).upload_segment({{}, 1, encode_segment({3, 4, 5})}, cluster.now));
  cluster.run_for(1s);
  ASSERT_FALSE(cluster.list_segments(2, name).value().at(2).is_incomplete);
  cluster.kill_node(1);
  cluster.run_for(StorageConfig().replacement_delay + 10s);
  const auto segments = cluster.request_listing(2, {.name = name}).segments.value();
  const auto successor =
      std::ranges::find(segments, 2, [](const SegmentInfo& info) { return info.id.index; });
  ASSERT_NE(successor, segments.end());
  EXPECT_FALSE(successor->is_incomplete);
}

TEST_F(StoredSegmentTest, ReplaysIncompleteSegmentWhileAnotherHolderOfItsExtentIsDown) {
  send_frames({3, 4, 5, 6});
  stop_session();
  start_session(1, 2);
  ASSERT_TRUE(get_storage(1).upload_segment({{}, 0, encode_segment({0, 1, 2})}, cluster.now));
  cluster.run_for(1s);
  cluster.kill_node(1);
  cluster.run_for(5s);
  EXPECT_EQ(get_value_or_throw(cluster.fetch_segment(2, name, {name.get_id(), 1, 7, 2})),
            encode_segment({6}));
}

TEST_F(StoredSegmentTest, AwaitsNoUploadThatRetentionHasDeleted) {
  cluster.kill_node(1);
  cluster.get_node(1).config = StorageConfig{.retention_age = 5s};
  cluster.start_node(1);
  cluster.run_for(5s);
  send_frames({0, 1, 2, 3, 5, 6, 7, 8, 9});
  stop_session();
  start_session(1, 2);
  ASSERT_TRUE(get_storage(1).upload_segment({{}, 1, encode_segment({3, 4, 5})}, cluster.now));
  cluster.run_for(1s);
  get_storage(1).stop_recording({}, cluster.now);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.get_node(site).live_generation = 1;
  }
  cluster.kill_node(0);
  cluster.run_for(10s);
  cluster.start_node(0);
  const auto segments = cluster.list_segments(2, name).value();
  ASSERT_EQ(segments.at(2).id.index, 2);
  EXPECT_FALSE(segments.at(2).is_incomplete);
}

TEST_F(StoredSegmentTest, UploadsAtAnyEdgeReplaceIncompleteSegments) {
  send_frames({0, 2, 3});
  ASSERT_TRUE(get_storage(0).upload_segment({{}, 0, encode_segment({0, 1, 2})}, cluster.now));
  cluster.run_for(1s);
  stop_session();
  EXPECT_THAT(replay_frames(), ElementsAre(0, 1, 2, 3));
  start_session(1, 2);
  ASSERT_TRUE(get_storage(1).upload_segment({{}, 1, encode_segment({3, 4, 5})}, cluster.now));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.stored_ids.size(), 2);
  EXPECT_THAT(replay_frames(), ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST(OneRegionListingTest, MarksTheSuccessorsOfASegmentThatWaitsForAHungDisk) {
  StorageCluster cluster{{}, 1, 3};
  const StreamName name = make_stream_name("show");
  Storage& storage = *cluster.get_node(0).storage;
  EXPECT_FALSE(storage.start_recording({}, name, {1, 1}, {}));
  uint64_t frame_count = 0;
  const auto record_keyframe = [&] {
    storage.record_frame({.media = make_keyframe(2s * frame_count++, 50, 0)}, cluster.now);
    cluster.run_for(1s);
  };
  record_keyframe();
  record_keyframe();
  cluster.get_node(0).is_disk_stalled = true;
  record_keyframe();
  cluster.set_full(0, true);
  record_keyframe();
  EXPECT_THAT(list_waiting_flags(cluster, name), ElementsAre(false, true));

  cluster.run_for(10s);
  EXPECT_THAT(list_waiting_flags(cluster, name), ElementsAre(false, false, false));
}

TEST(OneRegionListingTest, MarksALaterBroadcastWhileASegmentWaitsForAHungDisk) {
  StorageCluster cluster{{}, 1, 3};
  const StreamName name = make_stream_name("show");
  cluster.get_node(0).is_disk_stalled = true;
  for (const size_t site : {0, 1}) {
    Storage& storage = *cluster.get_node(site).storage;
    EXPECT_FALSE(storage.start_recording({}, name, {site + 1, 1}, {}));
    storage.record_frame({.media = make_keyframe(0s, 50, 0)}, cluster.now);
    storage.record_frame({.media = make_keyframe(2s, 50, 0)}, cluster.now);
    cluster.run_for(1s);
  }
  EXPECT_THAT(list_waiting_flags(cluster, name), ElementsAre(true));

  cluster.run_for(10s);
  EXPECT_EQ(cluster.list_segments(2, name).value().size(), 2);
}

TEST(OneRegionListingTest, MarksAFinishedBroadcastOnlyIfItWasNotListedBeforeThePendingSegment) {
  for (const bool is_stored_later : {true, false}) {
    SCOPED_TRACE(is_stored_later);
    StorageCluster cluster{{}, 1, 3};
    const StreamName name = make_stream_name("show");
    cluster.get_node(0).is_disk_stalled = true;
    for (const size_t site : is_stored_later ? std::array{0, 1} : std::array{1, 0}) {
      Storage& storage = *cluster.get_node(site).storage;
      EXPECT_FALSE(storage.start_recording({}, name, {site + 1, 1}, {}));
      storage.record_frame({.media = make_keyframe(0s, 50, 0)}, cluster.now);
      storage.stop_recording({}, cluster.now);
      cluster.run_for(1s);
      ASSERT_TRUE(cluster.list_segments(2, name));
    }
    EXPECT_THAT(list_waiting_flags(cluster, name), ElementsAre(is_stored_later));
    const SegmentsListed listing = cluster.request_listing(2, {.name = name});
    const auto broadcast = std::ranges::find(listing.broadcasts, 2, &BroadcastInfo::generation);
    ASSERT_NE(broadcast, listing.broadcasts.end());
    EXPECT_EQ(broadcast->is_finished, !is_stored_later);

    cluster.run_for(10s);
    EXPECT_THAT(list_waiting_flags(cluster, name), ElementsAre(false, false));
    EXPECT_FALSE(is_recording_running(cluster, 2, name));
  }
}

TEST(OneRegionListingTest, StatesASegmentWhileItsOnlyStoreIsDown) {
  for (const size_t site_count : {2, 3}) {
    SCOPED_TRACE(site_count);
    StorageCluster cluster{{}, 1, site_count};
    const StreamName name = make_stream_name("show");
    for (const size_t site : {0, 1}) {
      Storage& storage = *cluster.get_node(site).storage;
      EXPECT_FALSE(storage.start_recording({}, name, {site + 1, 1}, {}));
      storage.record_frame({.media = make_keyframe(0s, 50, 0)}, cluster.now);
      storage.stop_recording({}, cluster.now);
      cluster.run_for(1s);
    }
    cluster.kill_node(0);
    cluster.run_for(60s);
    const SegmentsListed partial = cluster.request_listing(1, {.name = name});
    EXPECT_EQ(partial.segments.value().size(), 1);
    EXPECT_EQ(partial.missing_segments.size(), 1);

    cluster.start_node(0);
    cluster.run_for(5s);
    const SegmentsListed complete = cluster.request_listing(1, {.name = name});
    EXPECT_EQ(complete.segments.value().size(), 2);
    EXPECT_THAT(complete.missing_segments, IsEmpty());
  }
}

}  // namespace
}  // namespace zephyr
