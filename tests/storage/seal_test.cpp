#include "known_issue.h"
#include "storage/catalog/segment_order.h"
#include "storage/catalog/test_records.h"
#include "storage/listing_fixture.h"
#include "wire/replay_order.h"

// The registrars say whether a broadcast runs. Only a seal or a successor closes its positions.
namespace zephyr {
namespace {

using testing::ElementsAre;

class SealTest : public ListingTest {
 protected:
  void set_cell_isolated(bool is_isolated) {
    for (const size_t site : member_sites) {
      cluster.set_isolated(site, is_isolated);
    }
  }

  void set_live_generation(std::optional<uint64_t> generation) {
    for (const size_t site : member_sites) {
      cluster.get_node(site).live_generation = generation;
    }
  }

  void start_resumable_session(size_t site, uint32_t attempt = 1) {
    ASSERT_TRUE(cluster.get_node(site).storage->start_recording(
        get_publisher(), name, {.generation = 1, .start_nonce = 7, .attempt = attempt},
        {.has_client_segments = true}));
  }

  void stop_session(size_t site, bool ends_stream = false) {
    cluster.get_node(site).storage->stop_recording(get_publisher(), cluster.now, ends_stream);
  }

  void emulate_older_release(const std::vector<size_t>& older_sites) {
    // Release f418d12 answers a catalog request with a bare status, and lists neither checksums nor
    // pending ids.
    cluster.edit_envelope = [this, older_sites](proto::storage::Envelope& envelope) {
      const auto is_sender = [&](size_t site) {
        return BootId{envelope.boot_id()} == cluster.get_node(site).boot_id;
      };
      if (std::ranges::any_of(older_sites, is_sender) && envelope.response().has_catalog()) {
        envelope.mutable_response()->Clear();
      } else if (std::ranges::any_of(older_sites, is_sender)) {
        for (auto& segment : *envelope.mutable_response()->mutable_segments()) {
          segment.clear_checksum();
        }
        envelope.mutable_response()->clear_pending_ids();
      }
    };
    for (const size_t site : member_sites) {
      restart_node(site);
    }
    cluster.run_for(3s);
  }

  /// Lists the segments 0 and 2, uploads segment 1, and returns the next listing's timeline.
  std::vector<TimelineEntry> fill_hole_after_listing(size_t edge_site = 1) {
    const auto upload_and_list = [&](size_t site, uint32_t index) {
      cluster.upload_segment(site, name, index, 100);
      stop_session(site);
      cluster.run_for(10s);
      return cluster.request_listing(edge_site, {.name = name}).timeline;
    };
    upload_and_list(0, 0);
    const std::vector<TimelineEntry> timeline = upload_and_list(1, 2);
    EXPECT_TRUE(!timeline.empty() && timeline.back().info.id.index == 2);
    return upload_and_list(2, 1);
  }

  /// Returns the site of the holder, which is down.
  size_t end_broadcast_without_holder() {
    const size_t holder_site = cluster.find_holders(record_segment(0, 0)).back();
    cluster.kill_node(holder_site);
    stop_session(0);
    cluster.run_for(10s);
    return holder_site;
  }

  bool is_broadcast_running(bool allows_partial = false) {
    const SegmentsListed listing =
        cluster.request_listing(1, {.name = name, .allows_partial = allows_partial});
    EXPECT_FALSE(listing.segments.value().empty());
    return !listing.is_finished;
  }

  /// Without a quorum, an edge says neither that the broadcast runs nor that it has ended.
  void expect_failure_until_the_cell_returns(Duration duration) {
    for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time;) {
      expect_failed_listing(1);
      cluster.run_for(10s);
    }
    set_cell_isolated(false);
    cluster.run_for(1s);
  }

  [[nodiscard]] PublisherId get_publisher() const {
    return static_cast<PublisherId>(name.get_id());
  }
};

TEST_F(SealTest, StatesTheStartAndTheEndOfABroadcast) {
  const Duration start_time = cluster.now.time_since_epoch();
  record_segment(0, 0);
  cluster.run_for(9s);
  stop_session(0);
  cluster.run_for(1s);
  const std::vector<BroadcastInfo> broadcasts =
      cluster.request_listing(1, {.name = name}).broadcasts;
  ASSERT_EQ(broadcasts.size(), 1);
  EXPECT_THAT(start_time - broadcasts[0].start_time,
              testing::AllOf(testing::Ge(0s), testing::Le(2s)));
  EXPECT_EQ(broadcasts[0].end_time, start_time + 10s + 5ms);
  EXPECT_TRUE(broadcasts[0].is_finished);
}

TEST_F(SealTest, BroadcastRunsUnlessAQuorumDeniesIt) {
  start_resumable_session(0);
  record_segment(0, 0);
  stop_session(0);
  cluster.get_node(6).live_generation = 1;
  cluster.get_node(8).live_generation = 1;
  EXPECT_TRUE(is_broadcast_running());
  cluster.kill_node(8);
  EXPECT_TRUE(is_broadcast_running());
  cluster.get_node(8).live_generation.reset();
  cluster.start_node(8);
  EXPECT_FALSE(is_broadcast_running());
}

TEST_F(SealTest, SessionWithoutASegmentKeepsTheRecordingOpen) {
  record_segment(0, 0);
  stop_session(0);
  set_live_generation(2);
  const SegmentsListed listing = cluster.request_listing(1, {.name = name});
  EXPECT_FALSE(listing.is_finished);
  EXPECT_TRUE(listing.broadcasts.at(0).is_finished);
}

TEST_F(SealTest, RecoveryCommitsTheCopiesOfADeadIngestNodeBeforeItSeals) {
  const SegmentId first_id = record_segment(0, 0);
  cluster.filter = [](size_t source, size_t destination) {
    return source == 0 && destination >= member_sites[0] ? std::nullopt
                                                         : std::optional<Duration>(0s);
  };
  const SegmentId last_id = cluster.upload_segment(0, name, 1, 100);
  cluster.run_for(500ms);
  cluster.kill_node(0);
  const SegmentsListed listing = cluster.request_listing(1, {.name = name});
  EXPECT_TRUE(listing.is_finished);
  ASSERT_EQ(listing.timeline.size(), 2);
  EXPECT_EQ(listing.timeline[0].info.id, first_id);
  EXPECT_EQ(listing.timeline[1].info.id, last_id);
  EXPECT_FALSE(listing.timeline[1].is_late);
  EXPECT_TRUE(cluster.fetch_segment(1, name, last_id));
}

TEST_F(SealTest, SkippedIndexesBecomeGapsOnceNoUploadCanFillThem) {
  set_live_generation(1);
  start_resumable_session(0);
  for (const uint32_t index : {1, 2, 5, 1000}) {
    record_segment(0, index);
  }
  for (const bool is_session_open : {true, false}) {
    if (!is_session_open) {
      cluster.kill_node(0);
    }
    cluster.run_for(60s);
    const SegmentsListed listing = cluster.request_listing(1, {.name = name});
    EXPECT_THAT(listing.timeline, testing::IsEmpty());
    EXPECT_THAT(listing.missing_segments, testing::IsEmpty());
  }
  set_live_generation(std::nullopt);
  SegmentsListed listing = cluster.request_listing(1, {.name = name});
  EXPECT_THAT(listing.timeline, testing::IsEmpty()) << "the publisher can still resume";
  sort_recording(listing);
  const auto has_index = [](uint32_t index) { return testing::Field(&SegmentId::index, index); };
  EXPECT_THAT(listing.missing_segments,
              ElementsAre(has_index(0), has_index(3), has_index(4), has_index(6)));
  EXPECT_EQ(std::ranges::count(listing.timeline, SegmentState::lost, &TimelineEntry::state), 4);
  EXPECT_EQ(listing.timeline.size(), 8);
  EXPECT_TRUE(listing.is_finished);
}

std::vector<std::pair<uint32_t, bool>> list_late_flags(const std::vector<TimelineEntry>& entries) {
  std::vector<std::pair<uint32_t, bool>> flags;
  flags.reserve(entries.size());
  for (const TimelineEntry& entry : entries) {
    flags.emplace_back(entry.info.id.index, entry.is_late);
  }
  return flags;
}

TEST_F(SealTest, ListingDuringAnOutageOfThePublisherDecidesNothing) {
  start_resumable_session(0);
  record_segment(0, 0);
  record_segment(0, 2);
  stop_session(0);
  SegmentsListed listing = cluster.request_listing(1, {.name = name});
  EXPECT_TRUE(listing.is_finished);
  EXPECT_THAT(listing.missing_segments, testing::SizeIs(1));
  set_live_generation(1);
  EXPECT_TRUE(is_broadcast_running());
  start_resumable_session(2, /*attempt=*/2);
  for (const uint32_t index : {4, 1, 3}) {
    record_segment(2, index);
    listing = cluster.request_listing(1, {.name = name});
    EXPECT_FALSE(listing.is_finished);
  }
  EXPECT_THAT(list_late_flags(listing.timeline),
              ElementsAre(std::pair(0, false), std::pair(1, false), std::pair(2, false),
                          std::pair(3, false), std::pair(4, false)));
  EXPECT_THAT(listing.missing_segments, testing::IsEmpty());
}

TEST_F(SealTest, CopyWhoseCommitFailsIsNoGap) {
  record_segment(0, 0);
  bool has_second_entry = false;
  cluster.edit_envelope = [&](proto::storage::Envelope& envelope) {
    const auto& promises = envelope.request().catalog().merge().promises();
    has_second_entry = !promises.empty() && promises[0].id().index() == 1;
  };
  record_segment(0, 2);
  cluster.filter = [&](size_t, size_t) {
    return has_second_entry ? std::nullopt : std::optional<Duration>(0ms);
  };
  // The stores get the segment, and its ingest node fails before the commit.
  const auto filter = std::exchange(cluster.filter, nullptr);
  const SegmentId id = cluster.upload_segment(0, name, 1, 100);
  while (cluster.find_holders(id).empty()) {
    cluster.run_for(1ms);
  }
  cluster.filter = filter;
  restart_node(0);
  set_live_generation(2);
  const SegmentsListed listing = cluster.request_listing(1, {.name = name});
  EXPECT_THAT(list_late_flags(listing.timeline), ElementsAre(std::pair(0, false)));
  EXPECT_THAT(listing.missing_segments, testing::IsEmpty());
}

TEST_F(SealTest, UploadAtAnotherEdgeFillsACommittedGapInPlace) {
  set_live_generation(1);
  restart_node(0, {.max_pending_bytes = 1});
  start_resumable_session(0);
  record_segment(0, 0);
  cluster.set_full(0, true);
  cluster.upload_segment(0, name, 1, 100);
  cluster.run_for(40s);
  ASSERT_EQ(cluster.request_listing(1, {.name = name}).missing_segments.size(), 1);
  cluster.kill_node(0);
  EXPECT_EQ(cluster.request_listing(1, {.name = name}).timeline.size(), 1);
  start_resumable_session(2, /*attempt=*/2);
  EXPECT_EQ(cluster.request_listing(1, {.name = name}).timeline.size(), 1);
  record_segment(2, 1);
  const SegmentsListed listing = cluster.request_listing(1, {.name = name});
  ASSERT_EQ(listing.timeline.size(), 2);
  EXPECT_EQ(listing.timeline[1].state, SegmentState::complete);
}

TEST_F(SealTest, SegmentAfterTheSealIsAppendedAsLate) {
  record_segment(0, 0);
  record_segment(0, 2);
  stop_session(0);
  cluster.run_for(1s);
  ASSERT_FALSE(is_broadcast_running());
  start_resumable_session(2, /*attempt=*/2);
  record_segment(2, 1);
  const SegmentsListed listing = cluster.request_listing(4, {.name = name});
  std::vector<std::pair<uint32_t, bool>> entries;
  entries.reserve(listing.timeline.size());
  for (const TimelineEntry& entry : listing.timeline) {
    entries.emplace_back(entry.info.id.index, entry.is_late);
  }
  EXPECT_THAT(entries, ElementsAre(std::pair(0, false), std::pair(1, false), std::pair(2, false),
                                   std::pair(1, true)));
  EXPECT_EQ(listing.timeline.at(1).state, SegmentState::lost);
  EXPECT_TRUE(listing.is_finished);
  EXPECT_TRUE(cluster.check_replay(4, name));
}

TEST_F(SealTest, KeepsBroadcastRunningDuringLongPartition) {
  record_segment(6, 0);
  set_cell_isolated(true);
  expect_failure_until_the_cell_returns(40s);
  EXPECT_TRUE(is_broadcast_running());
  set_cell_isolated(true);
  stop_session(6);
  expect_failure_until_the_cell_returns(10s);
  EXPECT_FALSE(is_broadcast_running());
}

TEST_F(SealTest, KeepsBroadcastRunningThatCanResumeBeyondAPartition) {
  set_live_generation(1);
  start_resumable_session(0);
  record_segment(0, 0);
  set_cell_isolated(true);
  cluster.run_for(1s);
  stop_session(0);
  expect_failure_until_the_cell_returns(40s);
  EXPECT_TRUE(is_broadcast_running());
}

TEST_F(SealTest, LossOfTheCellReopensNoBroadcastThatHasJustEnded) {
  start_resumable_session(6);
  cluster.upload_segment(6, name, 0);
  stop_session(6, /*ends_stream=*/true);
  cluster.run_for(1s);
  for (const size_t site : member_sites) {
    cluster.kill_node(site);
  }
  cluster.run_for(40s);
  EXPECT_FALSE(is_broadcast_running(/*allows_partial=*/true));
}

TEST_F(SealTest, PartialListingEndsNoBroadcastWhoseIngestNodeIsTheSecondLostMember) {
  lose_sites(std::array<size_t, 1>{7});
  record_segment(6, 0);
  lose_sites(std::array<size_t, 1>{6});
  expect_failed_listing(1);
  EXPECT_TRUE(is_broadcast_running(/*allows_partial=*/true));
  cluster.start_node(6);
  cluster.start_node(7);
  EXPECT_FALSE(is_broadcast_running());
}

TEST_F(SealTest, PartialListingEndsABroadcastWhosePublisherEndsItAfterTheLossOfTheCell) {
  start_resumable_session(0);
  record_segment(0, 0);
  lose_catalog();
  EXPECT_TRUE(is_broadcast_running(/*allows_partial=*/true));
  stop_session(0, /*ends_stream=*/true);
  cluster.run_for(5s);
  EXPECT_FALSE(is_broadcast_running(/*allows_partial=*/true));
  cluster.kill_node(0);
  EXPECT_FALSE(is_broadcast_running(/*allows_partial=*/true));
}

TEST_F(SealTest, PartialListingEndsABroadcastWhoseLastSegmentAwaitsTheLostCell) {
  record_segment(0, 0);
  lose_catalog();
  cluster.upload_segment(0, name, 1, 100);
  stop_session(0);
  cluster.run_for(StorageConfig().replacement_delay + 1s);
  EXPECT_FALSE(is_broadcast_running(/*allows_partial=*/true));
  EXPECT_EQ(cluster.list_segments(1, name).value().size(), 2);
}

TEST_F(SealTest, PartialListingEndsABroadcastWhoseHeldFramesAwaitTheLostCell) {
  Storage& storage = *cluster.get_node(0).storage;
  ASSERT_TRUE(storage.start_recording({}, name, {1, 1}, {}));
  for (const Duration time : {0s, 2s}) {
    storage.record_frame({.media = make_keyframe(time, 50, 0)}, cluster.now);
  }
  cluster.run_for(1s);
  lose_catalog();
  storage.hold_frame({.media = make_keyframe(4s, 50, 0)}, cluster.now, cluster.now);
  storage.stop_recording({}, cluster.now, /*ends_stream=*/false, /*has_held_frames=*/true);
  cluster.run_for(StorageConfig().replacement_delay - 5s);
  EXPECT_TRUE(is_broadcast_running(/*allows_partial=*/true));
  cluster.run_for(10s);
  EXPECT_FALSE(is_broadcast_running(/*allows_partial=*/true));
  cluster.kill_node(0);
  EXPECT_FALSE(is_broadcast_running(/*allows_partial=*/true));
}

TEST_F(SealTest, PartialListingEndsNoBroadcastThatCanResumeAfterItsHeldFrames) {
  start_resumable_session(0);
  record_segment(0, 0);
  lose_catalog();
  cluster.get_node(0).storage->stop_recording(get_publisher(), cluster.now, /*ends_stream=*/false,
                                              /*has_held_frames=*/true);
  cluster.run_for(60s);
  EXPECT_TRUE(is_broadcast_running(/*allows_partial=*/true));
}

TEST_F(SealTest, RunningBroadcastOutlastsRestartOfBothHoldersWithoutAQuorum) {
  set_live_generation(1);
  const std::vector<size_t> holder_sites = cluster.find_holders(record_segment(0, 0));
  set_cell_isolated(true);
  for (const size_t site : holder_sites) {
    restart_node(site);
  }
  expect_failure_until_the_cell_returns(200s);
  EXPECT_TRUE(is_broadcast_running());
}

TEST_F(SealTest, RestartWithoutQuorumReopensNoBroadcastThatHasJustEnded) {
  const std::vector<size_t> holder_sites = cluster.find_holders(record_segment(0, 0));
  stop_session(0);
  cluster.run_for(100ms);
  set_cell_isolated(true);
  for (const size_t site : holder_sites) {
    restart_node(site);
  }
  cluster.run_for(40s);
  EXPECT_FALSE(is_broadcast_running(/*allows_partial=*/true));
}

TEST_F(SealTest, RestartOfEveryStoreReopensNoBroadcastWhoseEndOneMissed) {
  const size_t holder_site = end_broadcast_without_holder();
  ASSERT_FALSE(is_broadcast_running());
  restart_node(0);
  cluster.run_for(10s);
  set_cell_isolated(true);
  cluster.start_node(holder_site);
  cluster.run_for(100s);
  EXPECT_FALSE(is_broadcast_running(/*allows_partial=*/true));
  expect_failure_until_the_cell_returns(10s);
  EXPECT_FALSE(is_broadcast_running());
}

TEST_F(SealTest, LossOfTheCellBeforeTheSealEndsNoBroadcast) {
  start_resumable_session(6);
  record_segment(6, 0);
  stop_session(6);
  cluster.run_for(500ms);
  set_cell_isolated(true);
  cluster.run_for(40s);
  EXPECT_TRUE(is_broadcast_running(/*allows_partial=*/true));
  expect_failure_until_the_cell_returns(10s);
  EXPECT_FALSE(is_broadcast_running());
}

TEST_F(SealTest, BroadcastThatAnOlderReleaseNeverEndsHidesNoLaterOne) {
  emulate_older_release({5});
  record_segment(5, 0);
  Storage& storage = *cluster.get_node(0).storage;
  ASSERT_TRUE(storage.start_recording({}, name, {2, 1}, {}));
  storage.record_frame({.media = make_keyframe(0s, 50, 0)}, cluster.now);
  storage.stop_recording({}, cluster.now);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.request_listing(1, {.name = name}).timeline.size(), 2);
}

TEST_F(SealTest, OlderReleaseRewritesNoPosition) {
  emulate_older_release({5});
  record_segment(0, 0);
  const SegmentId served_id = record_segment(0, 2);
  stop_session(0);
  ASSERT_EQ(cluster.request_listing(1, {.name = name}).timeline.back().info.id, served_id);
  start_resumable_session(2, /*attempt=*/2);
  record_segment(2, 1);
  stop_session(2);
  const SegmentsListed listing = cluster.request_listing(1, {.name = name});
  ASSERT_EQ(listing.segments.value().size(), 3);
  EXPECT_EQ(listing.timeline.at(1).state, SegmentState::lost);
}

TEST_F(SealTest, OlderMajorityOfTheShardRewritesNoPosition) {
  emulate_older_release({7, 8});
  const std::vector<TimelineEntry> timeline = fill_hole_after_listing();
  ASSERT_GE(timeline.size(), 3);
  EXPECT_TRUE(timeline.back().is_late);
  cluster.edit_envelope = nullptr;
  for (const size_t site : {7, 8}) {
    cluster.wipe_node(site);
    cluster.run_for(5s);
  }
  cluster.kill_node(6);
  EXPECT_TRUE(cluster.request_listing(1, {.name = name}).timeline.back().is_late);
}

TEST_F(SealTest, SegmentsThatOnlyOlderStoresHaveGetPositions) {
  emulate_older_release({0, 1, 2, 3, 4, 5, 7, 8});
  // Nodes of that release commit nothing.
  bool is_merge = false;
  cluster.edit_envelope = [&, edit = cluster.edit_envelope](proto::storage::Envelope& envelope) {
    edit(envelope);
    is_merge = envelope.request().catalog().has_merge();
  };
  cluster.filter = [&](size_t source, size_t) {
    return is_merge && source != 6 ? std::nullopt : std::optional<Duration>(0ms);
  };
  const std::vector<TimelineEntry> timeline = fill_hole_after_listing(/*edge_site=*/6);
  ASSERT_GE(timeline.size(), 3);
  EXPECT_TRUE(timeline.back().is_late);
}

// No member can store a position; see journal/committed-positions.md.
TEST_F(SealTest, KnownIssueShardWithoutAnUpgradedMemberRewritesNoPosition) {
  emulate_older_release({6, 7, 8});
  const std::vector<TimelineEntry> timeline = fill_hole_after_listing();
  ASSERT_GE(timeline.size(), 3);
  expect_known_issue([&] { EXPECT_TRUE(timeline.back().is_late); });
}

TEST_F(SealTest, SealFollowsTheRepairCopies) {
  const std::vector<size_t> holder_sites = cluster.find_holders(record_segment(0, 0));
  stop_session(0);
  cluster.run_for(1s);
  lose_catalog();
  lose_sites(holder_sites);
  EXPECT_FALSE(is_recording_running(cluster, 2, name));
}

TEST_F(SealTest, StoreForgetsTheSealOfADeletedBroadcast) {
  const auto count_seals = [&] {
    return std::ranges::count_if(
        cluster.get_node(0).metadata.get_snapshot(),
        [](const auto& entry) { return entry.first.starts_with("storage/1/seal/"); });
  };
  record_segment(0, 0);
  stop_session(0);
  cluster.run_for(1s);
  ASSERT_EQ(count_seals(), 1);
  cluster.get_node(1).storage->delete_recordings({name, 0, 1, [](const auto&) {}}, cluster.now);
  cluster.run_for(5s);
  EXPECT_EQ(count_seals(), 0);
}

TEST_F(SealTest, StaleRegistrarsReopenNoBroadcast) {
  end_broadcast_without_holder();
  set_live_generation(1);
  EXPECT_FALSE(is_broadcast_running());
}

TEST_F(SealTest, ListsAsDurableTheEntriesThatOneVoterHasMissed) {
  start_resumable_session(0);
  cluster.set_isolated(6, true);
  record_segment(0, 0);
  // The hole withholds the position of this segment.
  record_segment(0, 2);
  set_live_generation(1);
  cluster.set_isolated(6, false);
  cluster.kill_node(8);
  const SegmentsListed listing = cluster.request_listing(1, {.name = name});
  ASSERT_EQ(listing.timeline.size(), 1);
  EXPECT_TRUE(listing.segments.value().at(0).is_durable);
  cluster.run_for(100ms);
  EXPECT_TRUE(cluster.request_listing(1, {.name = name}).segments.value().at(1).is_durable);
}

class TwoSiteSealTest : public testing::Test {
 protected:
  TwoSiteSealTest() { cluster.upload_segment(0, name, 0, 100); }

  bool is_broadcast_running() {
    const SegmentsListed listing = cluster.request_listing(1, {.name = name});
    EXPECT_EQ(listing.timeline.size(), 1);
    return !listing.is_finished;
  }

  StorageCluster cluster{{}, /*region_count=*/2, /*sites_per_region=*/1};
  StreamName name = make_stream_name("r0.show");
};

TEST_F(TwoSiteSealTest, ListsAsDurableOnlyTheEntriesOfBothMembers) {
  const auto list_durability = [&] {
    std::vector<bool> values;
    const auto segments = cluster.list_segments(0, name);
    for (const SegmentInfo& segment : segments.value()) {
      values.push_back(segment.is_durable);
    }
    return values;
  };
  cluster.run_for(1s);
  // The store at site 1 gets the copy, and the member at site 1 gets no entry.
  cluster.edit_envelope = [](proto::storage::Envelope& envelope) {
    if (envelope.request().catalog().has_merge()) {
      envelope.mutable_request()->mutable_catalog()->clear_members();
    }
  };
  const SegmentId id = cluster.upload_segment(0, name, 1, 100);
  cluster.run_for(5s);
  ASSERT_EQ(cluster.count_regions(id), 2);
  ASSERT_FALSE(cluster.acknowledged_ids.contains(id));
  EXPECT_THAT(list_durability(), ElementsAre(true, false));
  cluster.edit_envelope = nullptr;
  cluster.run_for(5s);
  EXPECT_THAT(list_durability(), ElementsAre(true, true));
}

TEST_F(TwoSiteSealTest, KeepsBroadcastRunningDuringLongCutOfItsSoleRegistrar) {
  cluster.run_for(1s);
  cluster.set_isolated(0, true);
  for (const Duration duration : {0s, 25s, 6s, 600s}) {
    cluster.run_for(duration);
    EXPECT_TRUE(is_broadcast_running());
  }
}

TEST_F(TwoSiteSealTest, SurvivorThatRestartsAloneAnswersOnlyPartialListings) {
  cluster.run_for(1s);
  cluster.kill_node(0);
  cluster.run_for(31s);
  cluster.kill_node(1);
  cluster.start_node(1);
  EXPECT_FALSE(cluster.list_segments(1, name));
  cluster.allows_partial = true;
  EXPECT_TRUE(is_recording_running(cluster, 1, name)) << "no seal is committed";
}

TEST_F(TwoSiteSealTest, PartitionRewritesNoPosition) {
  const auto list_indexes = [&](size_t site) {
    const SegmentsListed listing = cluster.request_listing(site, {.name = name});
    EXPECT_FALSE(listing.unavailability);
    std::vector<uint32_t> indexes;
    indexes.reserve(listing.timeline.size());
    for (const TimelineEntry& entry : listing.timeline) {
      indexes.push_back(entry.info.id.index);
    }
    return indexes;
  };
  cluster.run_for(1s);
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  cluster.run_for(1s);
  cluster.set_isolated(0, true);
  // Each side gets a late segment that the other lacks.
  for (const size_t site : {0, 1}) {
    ASSERT_TRUE(cluster.list_segments(site, name));
    cluster.upload_segment(site, name, 2 - site, 100);
    cluster.run_for(5s);
    EXPECT_EQ(cluster.list_segments(site, name).value().size(), 2);
  }
  EXPECT_THAT(list_indexes(0), ElementsAre(0, 2));
  EXPECT_THAT(list_indexes(1), ElementsAre(0));
  cluster.set_isolated(0, false);
  cluster.run_for(5s);
  // No reader has asked for these positions.
  cluster.kill_node(0);
  EXPECT_THAT(list_indexes(1), ElementsAre(0, 2, 1));
}

TEST_F(TwoSiteSealTest, KnownIssuePositionsOfAPartitionOutlastTheRegistrarsDisk) {
  cluster.run_for(1s);
  cluster.set_isolated(0, true);
  const SegmentId served_id = cluster.upload_segment(0, name, 1, 100);
  cluster.run_for(5s);
  ASSERT_EQ(cluster.request_listing(0, {.name = name}).timeline.back().info.id, served_id);
  ASSERT_FALSE(cluster.acknowledged_ids.contains(served_id));
  cluster.wipe_node(0);
  cluster.set_isolated(0, false);
  cluster.run_for(5s);
  const SegmentsListed listing = cluster.request_listing(0, {.name = name});
  ASSERT_FALSE(listing.timeline.empty());
  expect_known_issue([&] { EXPECT_EQ(listing.timeline.back().info.id, served_id); });
}

TEST_F(TwoSiteSealTest, SurvivorHasTheTimesOfABroadcastDuringAPartition) {
  const StreamName later_name = make_stream_name("r0.later");
  cluster.run_for(1s);
  cluster.set_isolated(0, true);
  cluster.run_for(2s);
  cluster.upload_segment(0, later_name, 0, 100);
  cluster.run_for(2s);
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(later_name.get_id()),
                                              cluster.now, /*ends_stream=*/true);
  cluster.run_for(10s);
  cluster.set_isolated(0, false);
  cluster.run_for(20s);
  cluster.kill_node(0);
  const std::vector<BroadcastInfo> broadcasts =
      cluster.request_listing(1, {.name = later_name}).broadcasts;
  ASSERT_EQ(broadcasts.size(), 1);
  EXPECT_NE(broadcasts[0].start_time, 0s);
  EXPECT_GT(broadcasts[0].end_time, broadcasts[0].start_time);
}

TEST_F(TwoSiteSealTest, SurvivorHasThePositionsOfAnUnwatchedBroadcast) {
  for (uint32_t index = 1; index < 300; ++index) {
    cluster.run_for(200ms);
    cluster.upload_segment(0, name, index, 100);
  }
  cluster.run_for(200ms);
  cluster.kill_node(0);
  const SegmentsListed listing = cluster.request_listing(1, {.name = name});
  EXPECT_FALSE(listing.unavailability);
  EXPECT_EQ(listing.timeline.size(), 300);
}

TEST(TwoSitePositionTest, SurvivorHasThePositionOfEachAcknowledgedSegment) {
  const StreamName name = make_stream_name("r0.show");
  for (const size_t ingest_site : {0, 1}) {
    for (const bool is_repaired : {false, true}) {
      for (const uint32_t segment_count : {1, 3}) {
        StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/1);
        cluster.set_full(1 - ingest_site, is_repaired);
        for (uint32_t index = 0; index < segment_count; ++index) {
          cluster.run_for(2s);
          cluster.upload_segment(ingest_site, name, index, 100);
        }
        cluster.run_for(is_repaired ? 2s : 0s);
        cluster.set_full(1 - ingest_site, false);
        for (const TimePoint deadline = cluster.now + 60s;
             cluster.acknowledged_ids.size() < segment_count; cluster.run_for(1ms)) {
          ASSERT_LT(cluster.now, deadline);
        }
        cluster.kill_node(0);
        const SegmentsListed listing = cluster.request_listing(1, {.name = name});
        EXPECT_FALSE(listing.unavailability);
        EXPECT_EQ(listing.timeline.size(), segment_count) << ingest_site << is_repaired;
      }
    }
  }
}

TEST(LongOrderTest, PositionsBeyondTheLimitOfRunsNeedThePartialOption) {
  StorageCluster cluster;
  const StreamName name = make_stream_name("r0.show");
  // Each entry follows a gap.
  for (uint32_t index = 0; index <= 3000; index += 2) {
    cluster.upload_segment(0, name, index, 100);
    cluster.run_for(5ms);
  }
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  cluster.run_for(5s);
  const SegmentsListed listing = cluster.request_listing(1, {.name = name});
  EXPECT_EQ(listing.segments.value().size(), 1501);
  EXPECT_TRUE(listing.is_order_provisional);
  EXPECT_THAT(listing.unavailability.value().message, testing::HasSubstr("over 3000 broadcasts"));
}

TEST(TrimOrderTest, CursorDoesNotDependOnWhetherTheEntriesHavePositions) {
  using namespace storage;
  const StreamId stream{1};
  CatalogRecord entries;
  for (uint32_t index = 0; index < 10; ++index) {
    const SegmentId id{stream, 1, 7, index};
    entries.entries[id] = make_typical_entry(id, {StorageCluster::get_node_id(0)});
  }
  CatalogRecord record;
  record.merge_record(entries);
  const SegmentId trim_point{stream, 1, 7, 6};
  const std::string unlisted_cursor = trim_order(record, trim_point).trim_cursor;
  record.order = extend_order(stream, record, {}).order;
  ASSERT_FALSE(record.order.runs.empty());
  EXPECT_EQ(unlisted_cursor, trim_order(record, trim_point).trim_cursor);
}

TEST(LongOrderTest, TwoSitesAcknowledgeBeyondTheLimitOfRuns) {
  StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("r0.show");
  for (uint32_t index = 0; index <= 3000; index += 2) {
    cluster.upload_segment(0, name, index, 100);
    cluster.run_for(5ms);
  }
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.request_listing(0, {.name = name}).is_order_provisional);
  const SegmentId id = cluster.upload_segment(0, name, 1, 100);
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.outcomes[SegmentOutcome::acknowledged].back(), id.index);
}

TEST_F(TwoSiteSealTest, LossOfTheSoleRegistrarReopensNoBroadcast) {
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  cluster.run_for(1s);
  cluster.kill_node(0);
  EXPECT_FALSE(is_broadcast_running());
}

}  // namespace
}  // namespace zephyr
