#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "base/session_tag.h"
#include "storage/storage_cluster.h"

namespace zephyr {
namespace {

using testing::HasSubstr;

/// The stream's cell is sites 6 to 8; publishing at site 0 stores at site 0 and in region r1.
class ReplicationTest : public testing::Test {
 protected:
  /// Makes later uploads at `site` belong to the broadcast's second attempt.
  void resume_session(size_t site) {
    ASSERT_TRUE(cluster.get_node(site).storage->start_recording(
        static_cast<PublisherId>(name.get_id()), name, {1, 7, 2}, {.has_client_segments = true}));
  }

  StorageCluster cluster;
  StreamName name = make_stream_name("r2.show");
};

TEST_F(ReplicationTest, AcknowledgesTwoCopiesInDifferentRegionsAndReplaysFromEverySite) {
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(200ms);
  ASSERT_TRUE(cluster.acknowledged_ids.contains(id));
  cluster.run_for(60s);
  EXPECT_EQ(cluster.find_holders(id).size(), 2);
  EXPECT_EQ(cluster.count_regions(id), 2);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    EXPECT_TRUE(cluster.check_replay(site, name));
  }
  EXPECT_TRUE(cluster.list_segments(4, name)->at(0).is_durable);
}

TEST_F(ReplicationTest, WithholdsAcknowledgementUntilSecondCopyIsSynced) {
  const auto stall_disks = [&](bool is_stalled) {
    for (size_t site = 3; site < 6; ++site) {
      cluster.get_node(site).is_disk_stalled = is_stalled;
    }
  };
  stall_disks(true);
  cluster.upload_segment(0, name, 0);
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.acknowledged_ids.empty());
  EXPECT_FALSE(cluster.list_segments(1, name)->at(0).is_durable);
  stall_disks(false);
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.acknowledged_ids.size(), 1);
}

TEST_F(ReplicationTest, WithholdsAcknowledgementUntilIndexQuorumHasSynced) {
  cluster.get_node(6).is_disk_stalled = true;
  cluster.get_node(7).metadata.set_full(true);
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.count_regions(id), 2);
  EXPECT_TRUE(cluster.acknowledged_ids.empty());
  cluster.get_node(7).metadata.set_full(false);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.acknowledged_ids.size(), 1);
}

TEST_F(ReplicationTest, WithholdsAcknowledgementWhileAllOtherRegionsAreFull) {
  for (size_t site = 3; site < 9; ++site) {
    cluster.set_full(site, true);
  }
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(20s);
  EXPECT_TRUE(cluster.acknowledged_ids.empty());
  cluster.set_full(8, false);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.acknowledged_ids.size(), 1);
  EXPECT_THAT(cluster.find_holders(id), testing::ElementsAre(0, 8));
}

TEST_F(ReplicationTest, DoesNotCountCopyThatWasLostBeforeAcknowledgement) {
  cluster.get_node(0).is_disk_stalled = true;
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(500ms);
  cluster.wipe_node(cluster.find_holders(id).at(0));
  cluster.get_node(0).is_disk_stalled = false;
  cluster.run_for(200ms);
  EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
  EXPECT_EQ(cluster.count_regions(id), 2);
}

TEST_F(ReplicationTest, ChoosesAnotherStoreWhenLocalDiskIsFull) {
  cluster.set_full(0, true);
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(300ms);
  EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
  EXPECT_EQ(cluster.count_regions(id), 2);
}

TEST_F(ReplicationTest, FailsOverFromDeadStoreAndFromStalledDisk) {
  const SegmentId first = cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  const SegmentId second = cluster.upload_segment(0, name, 1);
  cluster.kill_node(cluster.find_holders(first).back());
  cluster.run_for(500ms);
  EXPECT_TRUE(cluster.acknowledged_ids.contains(second));
  cluster.get_node(cluster.find_holders(second).back()).is_disk_stalled = true;
  const SegmentId third = cluster.upload_segment(0, name, 2);
  cluster.run_for(6s);
  EXPECT_TRUE(cluster.acknowledged_ids.contains(third));
  EXPECT_TRUE(cluster.check_replay(8, name));
}

TEST_F(ReplicationTest, AcknowledgesIdenticalUploadAgainAndRefusesDifferentBytes) {
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  cluster.acknowledged_ids.clear();
  cluster.upload_segment(0, name, 0, 150'000, /*seed=*/5);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.acknowledged_ids.empty());
  EXPECT_EQ(cluster.get_metric(0, "storage_conflicting_segments_total"), 1);
  cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
  EXPECT_TRUE(cluster.check_replay(5, name));
}

TEST_F(ReplicationTest, ResumedSessionStoresNoOtherBytesUnderAcknowledgedId) {
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  const std::vector<size_t> holders = cluster.find_holders(id);
  for (size_t site = 1; site < cluster.get_site_count(); ++site) {
    resume_session(site);
    cluster.upload_segment(site, name, 0, 150'000, /*seed=*/5);
    for (int step = 0; step < 100; ++step) {
      cluster.run_for(10ms);
      ASSERT_EQ(cluster.find_holders(id), holders) << site;
    }
    EXPECT_EQ(cluster.get_metric(site, "storage_conflicting_segments_total"), 1);
  }
  EXPECT_EQ(cluster.outcomes[SegmentOutcome::acknowledged].size(), 1);
  cluster.upload_segment(8, name, 0);
  cluster.upload_segment(8, name, 1);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.outcomes[SegmentOutcome::acknowledged].size(), 3);
}

TEST_F(ReplicationTest, DiscardsOtherBytesThatAnIsolatedNodeStoredUnderAcknowledgedId) {
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  // A first attempt is stored without a comparison.
  cluster.set_isolated(1, true);
  cluster.upload_segment(1, name, 0, 150'000, /*seed=*/5);
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_node(1).disk.has_intact_segment(id));
  cluster.set_isolated(1, false);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.outcomes[SegmentOutcome::acknowledged].size(), 1);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    EXPECT_TRUE(cluster.check_replay(site, name)) << site;
  }
}

TEST_F(ReplicationTest, IsolatedNodeReplaysNoOtherBytesUnderAcknowledgedId) {
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  const SharedBytes expected = cluster.fetch_segment(0, name, id).value();
  resume_session(1);
  cluster.set_isolated(1, true);
  cluster.upload_segment(1, name, 0, 150'000, /*seed=*/5);
  cluster.run_for(5s);
  const bool has_other_bytes = cluster.fetch_segment(1, name, id).value_or(expected) != expected;
  EXPECT_FALSE(has_other_bytes);
  const SegmentId next_id = cluster.upload_segment(1, name, 1);
  cluster.run_for(5s);
  cluster.set_isolated(1, false);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_metric(1, "storage_conflicting_segments_total"), 1);
  EXPECT_TRUE(cluster.acknowledged_ids.contains(next_id));
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    EXPECT_TRUE(cluster.check_replay(site, name));
  }
}

TEST_F(ReplicationTest, StoresNoOtherBytesWhileHoldersOfAcknowledgedIdAreAwaited) {
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  const std::vector<size_t> holders = cluster.find_holders(id);
  for (const size_t site : holders) {
    cluster.set_isolated(site, true);
  }
  resume_session(1);
  cluster.upload_segment(1, name, 0, 150'000, /*seed=*/5);
  cluster.run_for(20s);
  cluster.set_isolated(0, false);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.find_holders(id), holders);
}

TEST_F(ReplicationTest, StoresNoOtherBytesUnderAcknowledgedIdBeyondPendingLimit) {
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.kill_node(1);
  cluster.get_node(1).config = {.max_pending_bytes = 1000};
  cluster.start_node(1);
  cluster.run_for(1s);
  resume_session(1);
  cluster.upload_segment(1, name, 0, 150'000, /*seed=*/5);
  const SegmentId next_id = cluster.upload_segment(1, name, 1);
  for (int step = 0; step < 300; ++step) {
    cluster.run_for(10ms);
    ASSERT_FALSE(cluster.get_node(1).disk.has_intact_segment(id));
  }
  EXPECT_TRUE(cluster.acknowledged_ids.contains(next_id));
}

TEST_F(ReplicationTest, MovesQueuedSegmentsFromSlowStoreToAnother) {
  const SegmentId first_id = cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  StorageCluster::Node& slow_node = cluster.get_node(cluster.find_holders(first_id).back());
  // Each sync takes 2 s.
  for (uint32_t index = 1; index <= 400; ++index) {
    cluster.upload_segment(0, name, index, 60'000);
    slow_node.is_disk_stalled = index % 20 != 0;
    cluster.run_for(5ms);
    slow_node.is_disk_stalled = true;
    cluster.run_for(95ms);
    ASSERT_GE(cluster.acknowledged_ids.size() + 100, index) << "a backlog of over 10 s";
  }
}

TEST_F(ReplicationTest, LimitsLogMessagesAboutConflicts) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1000);
  spdlog::default_logger()->sinks().push_back(sink);
  for (uint64_t seed = 0; seed <= 1000; ++seed) {
    cluster.upload_segment(0, name, 0, 100, seed);
  }
  spdlog::default_logger()->sinks().pop_back();
  EXPECT_GT(cluster.get_metric(0, "storage_conflicting_segments_total"), 900);
  // The uploads may span two windows of the limit.
  EXPECT_LE(sink->last_raw().size(), 2 * 51);
}

TEST_F(ReplicationTest, BurstOfOneSessionDoesNotDelayAnotherSession) {
  constexpr uint32_t burst_count = 2000;
  for (uint32_t index = 0; index < burst_count; ++index) {
    cluster.upload_segment(0, name, index, 1);
  }
  const SegmentId id = cluster.upload_segment(0, make_stream_name("r2.other"), 0, 1);
  while (!cluster.get_node(0).disk.has_intact_segment(id)) {
    cluster.run_for(5ms);
  }
  EXPECT_LT(cluster.get_node(0).disk.get_snapshot().size(), burst_count / 4);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.acknowledged_ids.size(), burst_count + 1);
}

TEST_F(ReplicationTest, StoresEverySegmentOfBurstWhileIndexHasNoQuorum) {
  cluster.kill_node(6);
  cluster.kill_node(7);
  for (uint32_t index = 0; index < 300; ++index) {
    cluster.upload_segment(0, name, index, 1);
  }
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_metric(0, "storage_stored_segments"), 300);
}

TEST_F(ReplicationTest, RejectsUploadOfAnotherIdOrWithWrongChecksum) {
  Storage& storage = *cluster.get_node(0).storage;
  ASSERT_TRUE(storage.start_recording({}, name, {2, 9}, {}));
  const SharedBytes foreign = make_segment({name.get_id(), 1, 9, 0}, 100);
  EXPECT_THAT(storage.upload_segment({{}, 0, foreign}, cluster.now).error().message,
              HasSubstr("expected 2-0000000000000009-0"));
  EXPECT_THAT(
      storage.upload_segment({{}, 0, foreign.get_slice(0, 90)}, cluster.now).error().message,
      HasSubstr("CRC32C"));
}

TEST_F(ReplicationTest, FlushesEdgeChosenSegmentsOfEachAttemptUnderDistinctIds) {
  for (uint32_t attempt = 0; attempt < 2; ++attempt) {
    Storage& storage = *cluster.get_node(attempt).storage;
    ASSERT_TRUE(storage.start_recording({}, name, {1, 1, attempt}, {}));
    for (uint64_t index = 0; index < 3; ++index) {
      storage.record_frame({.sequence = {index}, .media = make_keyframe(1s * index, 50, attempt)},
                           cluster.now);
    }
    storage.stop_recording({}, cluster.now);
  }
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.acknowledged_ids.empty()) << "no event may follow stop_recording";
  EXPECT_EQ(cluster.list_segments(5, name)->size(), 4);
}

TEST_F(ReplicationTest, RecordsEdgeChosenSegmentsOfAnyAttemptInOrder) {
  const std::array<uint32_t, 5> attempts{1, 2047, 2048, 2049, UINT32_MAX};
  Storage& storage = *cluster.get_node(0).storage;
  for (size_t index = 0; index < attempts.size(); ++index) {
    ASSERT_TRUE(storage.start_recording({}, name, {1, 1, attempts.at(index)}, {}));
    storage.record_frame({.media = make_keyframe(0s, 100 * index, 0)}, cluster.now);
    storage.stop_recording({}, cluster.now);
  }
  cluster.run_for(1s);
  const std::vector<SegmentInfo> segments = cluster.list_segments(5, name).value();
  EXPECT_EQ(segments.size(), attempts.size());
  EXPECT_TRUE(std::ranges::is_sorted(segments, {}, &SegmentInfo::size_bytes));
}

TEST_F(ReplicationTest, StoresSegmentsThatEndTogether) {
  constexpr uint32_t publisher_count = 40;
  constexpr size_t payload_bytes = 500'000;
  Storage& storage = *cluster.get_node(0).storage;
  for (uint32_t attempt = 0; attempt < publisher_count; ++attempt) {
    ASSERT_TRUE(storage.start_recording({}, name, {1, 1, attempt}, {}));
    storage.record_frame({.media = make_keyframe(0s, payload_bytes, attempt)}, cluster.now);
    storage.stop_recording({}, cluster.now);
  }
  cluster.run_for(1s);
  EXPECT_EQ(cluster.list_segments(5, name)->size(), publisher_count);
}

TEST_F(ReplicationTest, StoresTheOpenSegmentOfAPublisherThatCanNoLongerUploadIt) {
  uint64_t generation = 0;
  // After a failover, a session starts inside a segment.
  for (const uint32_t attempt : {1, 2}) {
    for (const bool ends_stream : {true, false}) {
      Storage& storage = *cluster.get_node(0).storage;
      storage.start_recording({}, name, {++generation, 7, attempt}, {.has_client_segments = true});
      storage.record_frame(
          {.media = make_keyframe(0s, 100, 0), .segment = SegmentPosition{0, attempt == 1}},
          cluster.now);
      storage.stop_recording({}, cluster.now, ends_stream);
      cluster.run_for(1s);
      const SegmentId id{name.get_id(), generation, 7, find_incomplete_index(0).value()};
      EXPECT_EQ(cluster.count_regions(id), ends_stream ? 2 : 0) << attempt;
    }
  }
  const SegmentsListed listing = cluster.request_listing(5, {.name = name});
  ASSERT_EQ(listing.segments.value().size(), 2);
  EXPECT_TRUE(listing.segments->front().is_incomplete);
  EXPECT_EQ(listing.timeline.at(0).state, SegmentState::truncated);
}

TEST_F(ReplicationTest, BroadcastStartsAtItsAcceptanceAlthoughItsEdgeFailsBeforeTheFirstSegment) {
  const Duration start_time = cluster.now.time_since_epoch();
  Storage& storage = *cluster.get_node(0).storage;
  storage.start_recording({}, name, {1, 7}, {});
  storage.record_frame({.media = make_keyframe(0s, 100, 0)}, cluster.now);
  cluster.run_for(1s);
  cluster.kill_node(0);
  cluster.run_for(20s);
  cluster.start_node(0);
  cluster.run_for(5s);
  const SegmentsListed listing = cluster.request_listing(5, {.name = name});
  ASSERT_EQ(listing.segments.value().size(), 1);
  EXPECT_LT(std::chrono::abs(listing.broadcasts.at(0).start_time - start_time), 100ms);
}

TEST_F(ReplicationTest, ResumedBroadcastThatMayHaveStartedUnderAnEarlierReleaseHasNoStartTime) {
  Storage& storage = *cluster.get_node(0).storage;
  for (const uint64_t generation : {1, 2}) {
    const PublisherId publisher{generation};
    const uint64_t start_nonce = create_start_nonce(7, /*has_long_tags=*/generation == 2);
    storage.start_recording(publisher, name, {generation, start_nonce, /*attempt=*/2}, {});
    storage.record_frame({.publisher = publisher, .media = make_keyframe(0s, 100, 0)}, cluster.now);
    storage.stop_recording(publisher, cluster.now, /*ends_stream=*/true);
    cluster.run_for(5s);
  }
  const SegmentsListed listing = cluster.request_listing(5, {.name = name});
  ASSERT_EQ(listing.segments.value().size(), 2);
  EXPECT_EQ(listing.broadcasts.at(0).start_time, 0s);
  EXPECT_GT(listing.broadcasts.at(1).start_time, 0s);
}

TEST_F(ReplicationTest, PacesChunksOfSegment) {
  cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  std::map<TimePoint, int> message_counts;
  cluster.filter = [&, previous_bytes = cluster.sent_bytes](size_t source, size_t) mutable {
    // Excludes the requests that mark the segment in the index.
    const bool is_chunk =
        cluster.sent_bytes - std::exchange(previous_bytes, cluster.sent_bytes) > 1000;
    message_counts[cluster.now] += source == 0 && is_chunk ? 1 : 0;
    return 0ms;
  };
  const SegmentId id = cluster.upload_segment(0, name, 1, 750'000);
  cluster.run_for(300ms);
  EXPECT_TRUE(cluster.acknowledged_ids.contains(id));
  EXPECT_THAT(message_counts, testing::Each(testing::Pair(testing::_, testing::Le(2))));
}

TEST_F(ReplicationTest, ToleratesLostAndDuplicatedMessages) {
  cluster.loss_ratio = 0.15;
  cluster.duplicate_ratio = 0.2;
  for (uint32_t index = 0; index < 20; ++index) {
    cluster.upload_segment(0, name, index, 600'000);
  }
  cluster.run_for(30s);
  EXPECT_EQ(cluster.acknowledged_ids.size(), 20);
  EXPECT_TRUE(cluster.check_replay(8, name));
}

TEST_F(ReplicationTest, CountsMalformedMessages) {
  cluster.get_node(0).storage->handle_message({}, Bytes{3, 0xff, 0xff, 0xff}, cluster.now);
  cluster.get_node(0).storage->handle_message({}, {}, cluster.now);
  EXPECT_EQ(cluster.get_metric(0, "storage_invalid_messages_total"), 2);
}

}  // namespace
}  // namespace zephyr
