#include "client/publisher.h"

#include "client/scripted_edges.h"
#include "wire/media_codec.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;

class PublisherTest : public ScriptedEdgeTest, private PublisherListener {
 protected:
  static constexpr Duration frame_interval = 100ms;
  static constexpr size_t frames_per_segment = 20;

  void start_publisher(std::vector<std::string> addresses, PublisherConfig config = {}) {
    publisher.emplace(client, name, make_edge_list(std::move(addresses)),
                      static_cast<PublisherListener&>(*this), std::move(config));
    publisher->start_broadcast(now);
    advance_time();
  }

  void start_live_publisher(PublisherConfig config = {},
                            std::vector<std::string> addresses = {"a", "b"}) {
    start_publisher(std::move(addresses), std::move(config));
    send_control("a", [](auto& message) { message.mutable_ticket()->set_ticket("ticket"); });
    advance_time();
    accept_claim("a");
  }

  void accept_claim(const std::string& address) {
    const proto::native::Claim& claim = edges[address].requests.back().claim();
    EXPECT_EQ(claim.ticket(), "ticket");
    send_control(address, [&](auto& message) {
      to_proto(Epoch{1, 7, claim.attempt()}, message.mutable_accepted()->mutable_epoch());
      message.mutable_accepted()->set_is_recording(is_recording);
      message.mutable_accepted()->set_confirms_stored_segments(confirms_stored_segments);
    });
  }

  void start_one_region_publisher() {
    is_recording = false;
    confirms_stored_segments = true;
    start_live_publisher();
  }

  void confirm_stored_segment(const std::string& address, uint32_t index) {
    send_control(address,
                 [&](auto& message) { message.mutable_segment_stored()->set_index(index); });
    advance_time(frame_interval);
  }

  void acknowledge_segment(const std::string& address, uint32_t index) {
    send_control(address,
                 [&](auto& message) { message.mutable_segment_acknowledged()->set_index(index); });
    advance_time();
  }

  void send_frames(size_t count) {
    for (; count > 0; --count) {
      const MediaFrame& frame = sent_frames.emplace_back(MediaFrame{
          .is_keyframe = sent_frames.size() % frames_per_segment == 0,
          .decode_time = frame_interval * std::ssize(sent_frames),
          .payload = SharedBytes(Bytes(3000, static_cast<uint8_t>(sent_frames.size())))});
      ASSERT_TRUE(publisher->send_frame(frame, now));
      advance_time(frame_interval);
    }
  }

  void send_configured_keyframe() {
    ASSERT_TRUE(publisher->send_frame({.is_keyframe = true, .configuration = configuration}, now));
  }

  void send_audio_frames(size_t count) {
    for (; count > 0; --count) {
      ASSERT_TRUE(
          publisher->send_frame({.track = Track::audio, .payload = SharedBytes(Bytes(100))}, now));
      advance_time(20ms);
    }
  }

  Bytes encode_expected_segment(uint32_t index) {
    SegmentBuilder builder;
    for (size_t offset = 0; offset < frames_per_segment; ++offset) {
      EXPECT_TRUE(builder.try_add_frame(sent_frames.at(index * frames_per_segment + offset)));
    }
    return to_bytes(builder.encode_segment({name.get_id(), 1, 7, index}).get_span());
  }

  std::optional<Publisher> publisher;
  std::vector<MediaFrame> sent_frames;
  std::optional<Result<void>> result;
  std::vector<uint32_t> discarded_indexes;
  size_t keyframe_request_count = 0;
  size_t upload_progress_count = 0;
  size_t acknowledgement_count = 0;
  bool is_recording = true;
  bool confirms_stored_segments = false;
  const std::shared_ptr<const CodecConfiguration> configuration =
      std::make_shared<const CodecConfiguration>(Codec::h264, Bytes{1}, Codec::aac, Bytes{2});

 private:
  void handle_accept(const Epoch& /*epoch*/, bool /*is_recording*/, TimePoint /*now*/) override {}
  void handle_keyframe_request() override { ++keyframe_request_count; }
  void handle_segment_acknowledged(Attempt, const SegmentId&, TimePoint /*now*/) override {
    ++acknowledgement_count;
  }
  void handle_upload_progress() override { ++upload_progress_count; }
  void handle_finish(const Result<void>& outcome) override { result = outcome; }
  void handle_segment_discarded(uint32_t index) override { discarded_indexes.push_back(index); }
};

TEST_F(PublisherTest, SendsNothingBeforeAcceptance) {
  start_publisher({"a"});
  send_frames(3);
  EXPECT_THAT(edges["a"].frames, IsEmpty());
}

TEST_F(PublisherTest, BoundsIngestTimeOnEdgeClock) {
  start_live_publisher({.uplink_allowance = 30ms});
  const TimePoint send_time = now;
  send_frames(1);
  EXPECT_EQ(edges["a"].frames.at(0).latest_ingest_time,
            send_time + ScriptedEdge::clock_offset + 30ms);
}

class VoidTicketTest : public PublisherTest {
 protected:
  /// Leaves segment 1 and the open segment 2 unacknowledged.
  void SetUp() override {
    start_live_publisher();
    send_frames(3 * frames_per_segment);
    acknowledge_segment("a", 0);
  }

  void send_void_ticket(const std::string& address) {
    EXPECT_TRUE(edges[address].requests.back().claim().uploads_with_void_ticket());
    send_control(address, [&](auto& message) {
      to_proto(Epoch{1, 7, 1}, message.mutable_void_ticket()->mutable_epoch());
      message.mutable_void_ticket()->set_detail("scripted cause");
    });
    EXPECT_EQ(publisher->get_status().state, PublisherState::recovering);
    send_frames(frames_per_segment);
  }
};

TEST_F(VoidTicketTest, UploadsTheBacklogAcrossEdgesAndThenFails) {
  send_void_ticket("a");
  EXPECT_EQ(edges["a"].frames.size(), 3 * frames_per_segment);
  ASSERT_THAT(edges["a"].segments, ElementsAre(Key(1), Key(2)));
  EXPECT_EQ(edges["a"].segments[1], encode_expected_segment(1));
  confirm_stored_segment("a", 1);
  reset_connection("a");
  send_void_ticket("b");
  ASSERT_THAT(edges["b"].segments, ElementsAre(Key(2)));
  EXPECT_EQ(edges["b"].segments[2], encode_expected_segment(2));
  EXPECT_FALSE(result);
  confirm_stored_segment("b", 2);
  EXPECT_THAT(result.value().error().message, testing::EndsWith("rejected: scripted cause"));
}

TEST_F(VoidTicketTest, StatesTheLossIfNoEdgeStoresTheBacklog) {
  send_void_ticket("a");
  advance_time(12s);
  EXPECT_THAT(result.value().error().message, HasSubstr("2 segments could not be uploaded"));
}

TEST_F(PublisherTest, FailoverKeepsTicketAndBackfillsOnlyUnacknowledgedSegments) {
  start_live_publisher();
  send_frames(2 * frames_per_segment + 5);
  acknowledge_segment("a", 0);
  reset_connection("a");
  EXPECT_EQ(edges["b"].requests.at(0).claim().attempt(), 2);
  EXPECT_TRUE(edges["b"].requests.at(0).claim().has_closed_earlier_attempts());
  accept_claim("b");
  send_frames(frames_per_segment);
  ASSERT_THAT(edges["b"].segments, ElementsAre(Key(1), Key(2)));
  EXPECT_EQ(edges["b"].segments[1], encode_expected_segment(1));
  EXPECT_EQ(edges["b"].segments[2], encode_expected_segment(2));
  // Backfill is never sent as live frames, and the edge is given no partial segment.
  ASSERT_EQ(edges["b"].frames.size(), frames_per_segment);
  EXPECT_FALSE(edges["b"].frames.front().segment);
  EXPECT_EQ(edges["b"].frames.back().segment.value().index, 3);
}

TEST_F(PublisherTest, PassesTheOtherNodesOfASilentSiteWithin100Ms) {
  start_live_publisher({}, {"a", "a1", "a2", "b", "c"});
  edges["a"].is_paused = edges["a1"].is_paused = edges["a2"].is_paused = true;
  advance_time(client.get_config().connection.silence_timeout + 100ms);
  ASSERT_EQ(edges["b"].requests.size(), 1);
  accept_claim("b");
  send_frames(frames_per_segment);
  EXPECT_EQ(edges["b"].frames.size(), frames_per_segment);
  EXPECT_THAT(edges["c"].requests, IsEmpty());
}

/// A publisher with a round trip of 150 ms, whose edge has just sent regular heartbeats.
class DistantPublisherTest : public PublisherTest {
 protected:
  static constexpr Duration round_trip = 150ms;

  void SetUp() override {
    edges["a"].round_trip_time = edges["b"].handshake_duration = round_trip;
    start_live_publisher();
    send_frames(5);
    for (int count = 0; count < 3; ++count) {
      send_audio_frames(3);
      send_control("a", [](auto& message) { message.mutable_edge_status(); }, connection_channel);
    }
    edges["a"].is_paused = true;
  }

  double measure_claim_delay_ms() {
    const TimePoint start_time = now;
    while (edges["b"].requests.empty() && now < start_time + 1s) {
      advance_time();
    }
    return to_milliseconds(now - start_time);
  }
};

TEST_F(DistantPublisherTest, ClaimsOneRoundTripAfterTheHeartbeatsAreOverdue) {
  EXPECT_THAT(measure_claim_delay_ms(), testing::AllOf(testing::Ge(300), testing::Le(320)));
}

TEST_F(DistantPublisherTest, AnotherMessageAfterTheLastHeartbeatDelaysNoClaim) {
  send_control("a", [](auto& message) { message.mutable_keyframe_requested(); });
  EXPECT_LE(measure_claim_delay_ms(), 320);
}

TEST_F(DistantPublisherTest, DatagramAfterTheLastHeartbeatDelaysNoClaim) {
  edges["a"].listener->handle_activity(now);
  EXPECT_LE(measure_claim_delay_ms(), 320);
}

TEST_F(DistantPublisherTest, PaddingLeavesTheInitialWindowOpenForTheClaim) {
  measure_claim_delay_ms();
  EXPECT_THAT(edges["b"].read_bytes, testing::AllOf(testing::Gt(9000), testing::Lt(9 * 1200)));
}

TEST_F(DistantPublisherTest, KeepsAnEdgeThatPausesFor200Ms) {
  advance_time(200ms + 60ms);
  edges["a"].is_paused = false;
  advance_time(1s);
  EXPECT_THAT(edges["b"].requests, IsEmpty());
}

TEST_F(PublisherTest, UploadsAgainAfterAcknowledgementTimeout) {
  start_live_publisher({.acknowledgement_timeout = 1s});
  send_frames(frames_per_segment + 9);
  EXPECT_THAT(edges["a"].segments, IsEmpty());
  send_frames(2);
  EXPECT_THAT(edges["a"].segments, ElementsAre(Key(0)));
}

TEST_F(PublisherTest, TriesNextEdgeAfterAcceptTimeout) {
  start_publisher({"a", "b"}, {.accept_timeout = 1s});
  advance_time(1s);
  EXPECT_TRUE(edges["b"].requests.at(0).has_request_ticket());
}

TEST_F(PublisherTest, KeepsSendingToDrainingEdgeUntilSuperseded) {
  start_live_publisher();
  start_draining("a");
  send_frames(2);
  EXPECT_FALSE(edges["b"].requests.back().claim().has_closed_earlier_attempts());
  accept_claim("b");
  send_closed("a", CloseReason::superseded);
  send_frames(3);
  EXPECT_EQ(edges["a"].frames.size(), 2);
  EXPECT_EQ(edges["b"].frames.size(), 3);
  EXPECT_FALSE(result);
}

TEST_F(PublisherTest, AbandonedSessionSendsNothing) {
  start_live_publisher();
  publisher->switch_edge(make_edge_list({"c"}), HandoverMode::abandon, now);
  send_frames(2);
  EXPECT_THAT(edges["a"].frames, IsEmpty());
  EXPECT_TRUE(edges["a"].requests.back().has_claim());
  EXPECT_EQ(edges["c"].requests.at(0).claim().attempt(), 2);
}

TEST_F(PublisherTest, NeverReclaimsAfterAnotherPublisherTakesOver) {
  start_live_publisher();
  send_closed("a", CloseReason::superseded);
  advance_time(5s);
  EXPECT_THAT(result.value().error().message, HasSubstr("superseded"));
  EXPECT_EQ(edges["b"].connection_count, 0);
}

TEST_F(PublisherTest, FollowsRedirectOfFullEdge) {
  start_publisher({"a"});
  send_closed("a", CloseReason::unavailable, "c");
  EXPECT_TRUE(edges["c"].requests.at(0).has_request_ticket());
}

TEST_F(PublisherTest, EndsStreamOnlyAfterLastAcknowledgement) {
  start_live_publisher();
  send_frames(5);
  publisher->end_broadcast(now);
  advance_time(1s);
  EXPECT_THAT(edges["a"].segments, ElementsAre(Key(0)));
  EXPECT_FALSE(edges["a"].requests.back().has_close());
  acknowledge_segment("a", 0);
  EXPECT_TRUE(edges["a"].requests.back().close().ends_stream());
  send_closed("a", CloseReason::unavailable);
  EXPECT_TRUE(result.value());
}

TEST_F(PublisherTest, FirstAudioFrameOfResumedSessionHasRenditionCount) {
  start_live_publisher();
  ASSERT_TRUE(publisher->send_frame(
      {.is_keyframe = true, .lower_renditions = std::make_shared<const std::vector<MediaFrame>>(2)},
      now));
  publisher->switch_edge(make_edge_list({"b"}), HandoverMode::keep_sending, now);
  advance_time();
  accept_claim("b");
  send_audio_frames(1);
  const auto& lower_frames = edges["b"].frames.at(0).media.lower_renditions;
  ASSERT_TRUE(lower_frames);
  EXPECT_EQ(lower_frames->size(), 2);
}

TEST_F(PublisherTest, ReportsSegmentsThatOverflowBacklog) {
  start_live_publisher({.segments = {.max_bytes = 150'000}});
  send_frames(4 * frames_per_segment + 1);
  EXPECT_THAT(discarded_indexes, ElementsAre(0, 1));
}

TEST_F(PublisherTest, StartsEverySegmentWithConfigurationWhileVideoIsPaused) {
  start_live_publisher({.segments = {.max_segment_duration = 1s}});
  const auto configuration = std::make_shared<const CodecConfiguration>(Codec::opaque);
  ASSERT_TRUE(publisher->send_frame({.is_keyframe = true, .configuration = configuration}, now));
  for (int index = 0; index < 35; ++index) {
    ASSERT_TRUE(
        publisher->send_frame({.track = Track::audio, .decode_time = frame_interval * index}, now));
    advance_time(frame_interval);
  }
  size_t segment_count = 0;
  for (const PublishedFrame& frame : edges["a"].frames) {
    if (frame.segment.value().is_first_frame) {
      ++segment_count;
      EXPECT_THAT(frame.media.configuration, testing::Pointee(*configuration));
    }
  }
  EXPECT_EQ(segment_count, 4);
  reset_connection("a");
  accept_claim("b");
  advance_time(1s);
  const Segment uploaded = parse_segment(SharedBytes(edges["b"].segments.at(2))).value();
  EXPECT_THAT(uploaded.frames.at(0).configuration, testing::Pointee(*configuration));
}

TEST_F(PublisherTest, NumbersSegmentsAfterThoseThatAnEdgeHasCut) {
  start_publisher({"a", "b"});
  send_control("a", [](auto& message) { message.mutable_ticket()->set_ticket("ticket"); });
  advance_time();
  send_control("a", [](auto& message) {
    to_proto(Epoch{1, 7, 1}, message.mutable_accepted()->mutable_epoch());
  });
  send_frames(frames_per_segment);
  reset_connection("a");
  accept_claim("b");
  send_frames(1);
  EXPECT_EQ(edges["b"].frames.at(0).segment.value().index, 2 * indexes_per_attempt);
}

TEST_F(PublisherTest, RefusesOversizedFrame) {
  start_live_publisher();
  const auto outcome =
      publisher->send_frame({.payload = SharedBytes(Bytes(max_frame_payload_bytes + 1))}, now);
  EXPECT_THAT(outcome.error().message, HasSubstr("the limit is 8388608"));
}

TEST_F(PublisherTest, RefusesHeaderThatAnEdgeRejects) {
  start_live_publisher();
  constexpr Duration unix_time = 1'800'000'000s;
  const auto oversized_configuration = std::make_shared<const CodecConfiguration>(
      CodecConfiguration{Codec::opaque, Bytes(max_codec_record_bytes + 1)});
  for (const MediaFrame& frame :
       std::vector<MediaFrame>{{.decode_time = unix_time},
                               {.decode_time = -unix_time},
                               {.composition_offset = unix_time},
                               {.configuration = oversized_configuration}}) {
    ASSERT_FALSE(publisher->send_frame(frame, now));
    ASSERT_FALSE(publisher->send_frame(
        {.lower_renditions = std::make_shared<const std::vector<MediaFrame>>(1, frame)}, now));
  }
  // Refused frames do not start the timeline, and a later jump is removed.
  EXPECT_TRUE(publisher->send_frame({.track = Track::audio}, now));
  EXPECT_TRUE(publisher->send_frame({.track = Track::audio, .decode_time = unix_time}, now));
}

class ReorderedJumpTest : public PublisherTest {
 protected:
  /// The last frame is presented after a jump of 10 s.
  void SetUp() override {
    start_live_publisher();
    send_frames(2);
    ASSERT_TRUE(publisher->send_frame({.decode_time = 200ms, .composition_offset = 10'200ms}, now));
    advance_time(frame_interval);
    ASSERT_EQ(edges["a"].frames.size(), 2);
  }
};

TEST_F(ReorderedJumpTest, RemovesJumpFromPresentationTimes) {
  ASSERT_TRUE(publisher->send_frame({.decode_time = 10'300ms}, now, /*is_last_frame=*/true));
  advance_time();
  ASSERT_EQ(edges["a"].frames.size(), 4);
  EXPECT_EQ(edges["a"].frames[2].media.composition_offset, 200ms);
  EXPECT_FALSE(edges["a"].frames[2].segment.value().is_last_frame);
  EXPECT_EQ(edges["a"].frames[3].media.decode_time, 300ms);
  EXPECT_TRUE(edges["a"].frames[3].segment.value().is_last_frame);
}

TEST_F(ReorderedJumpTest, SendsHeldFrameDuringAPause) {
  advance_time(PublisherTimeline::max_hold_time);
  EXPECT_EQ(edges["a"].frames.at(2).media.composition_offset, 10'200ms);
}

TEST_F(ReorderedJumpTest, SendsHeldFrameAtTheEndOfTheBroadcast) {
  publisher->end_broadcast(now);
  advance_time();
  EXPECT_EQ(edges["a"].frames.size(), 3);
}

TEST_F(PublisherTest, FirstAudioFrameOfEachSessionCarriesConfiguration) {
  start_live_publisher();
  send_configured_keyframe();
  send_audio_frames(2);
  reset_connection("a");
  accept_claim("b");
  send_audio_frames(2);
  ASSERT_TRUE(edges["a"].frames.at(1).media.configuration);
  ASSERT_TRUE(edges["b"].frames.at(0).media.configuration);
  EXPECT_EQ(*edges["b"].frames.at(0).media.configuration, *configuration);
  EXPECT_FALSE(edges["b"].frames.at(1).media.configuration);
}

TEST_F(PublisherTest, RepeatsConfigurationOfDroppedFrames) {
  start_live_publisher();
  edges["a"].is_paused = edges["b"].is_paused = true;
  // This frame closes the window, so the following ones expire in the uplink's queue.
  ASSERT_TRUE(publisher->send_frame({.payload = SharedBytes(Bytes(200'000))}, now));
  send_configured_keyframe();
  send_audio_frames(50);
  edges["a"].is_paused = edges["b"].is_paused = false;
  send_audio_frames(10);
  ASSERT_GT(publisher->get_status().audio.dropped_frame_count, 0);
  EXPECT_TRUE(std::ranges::any_of(edges["a"].frames, [](const PublishedFrame& frame) {
    return frame.media.track == Track::audio && frame.media.configuration;
  }));
}

TEST_F(PublisherTest, RepeatedSwitchesKeepAcceptedSession) {
  start_live_publisher();
  for (int count = 0; count < 10; ++count) {
    publisher->switch_edge(make_edge_list({count % 2 == 0 ? "b" : "c"}), HandoverMode::keep_sending,
                           now);
    send_frames(1);
  }
  EXPECT_EQ(edges["a"].frames.size(), 10);
}

TEST_F(PublisherTest, RepeatedSwitchesToOneEdgeMakeOneClaim) {
  start_live_publisher();
  for (int count = 0; count < 4; ++count) {
    publisher->switch_edge(make_edge_list({"b"}), HandoverMode::keep_sending, now);
    advance_time();
  }
  EXPECT_EQ(edges["b"].requests.size(), 1);
}

TEST_F(PublisherTest, EndsOnAcceptedSessionAfterSwitchToUnreachableEdge) {
  start_live_publisher();
  edges["c"].is_paused = true;
  publisher->switch_edge(make_edge_list({"c"}), HandoverMode::keep_sending, now);
  send_frames(5);
  publisher->end_broadcast(now);
  advance_time(1s);
  ASSERT_THAT(edges["a"].segments, ElementsAre(Key(0)));
  acknowledge_segment("a", 0);
  advance_time(3s);
  EXPECT_TRUE(edges["a"].requests.back().close().ends_stream());
  send_closed("a", CloseReason::unavailable);
  EXPECT_TRUE(result.value());
}

TEST_F(PublisherTest, EndsUnrecordedStreamAtNextEdgeDuringFailover) {
  is_recording = false;
  start_live_publisher();
  reset_connection("a");
  publisher->end_broadcast(now);
  advance_time(200ms);
  ASSERT_FALSE(result);
  accept_claim("b");
  advance_time(20ms);
  EXPECT_TRUE(edges["b"].requests.back().close().ends_stream());
}

TEST_F(PublisherTest, FailsIfUnrecordedBroadcastEndsWithoutEdge) {
  is_recording = false;
  start_live_publisher({}, {"a"});
  edges["a"].is_paused = true;
  reset_connection("a");
  send_frames(5);
  publisher->end_broadcast(now);
  advance_time(4s);
  ASSERT_FALSE(result.value());
  EXPECT_THAT(result->error().message, HasSubstr("no edge was connected"));
}

TEST_F(PublisherTest, RepeatsOneSegmentPerTimeoutUntilAcknowledgementsResume) {
  start_live_publisher();
  send_frames(10 * frames_per_segment);
  publisher->end_broadcast(now);
  advance_time(9s);
  edges["a"].segments.clear();
  advance_time(16s);
  ASSERT_EQ(edges["a"].segments.size(), 2);
  for (int count = 0; count < 10; ++count) {
    ASSERT_FALSE(edges["a"].segments.empty());
    acknowledge_segment("a", edges["a"].segments.extract(edges["a"].segments.begin()).key());
    advance_time(1s);
  }
  EXPECT_TRUE(edges["a"].requests.back().close().ends_stream());
}

TEST_F(PublisherTest, ReportsProgressOfSlowUploadButNotOfItsRepetition) {
  start_live_publisher();
  send_frames(frames_per_segment);
  edges["a"].max_read_bytes = 50;
  publisher->end_broadcast(now);
  advance_time(1s);
  const size_t early_count = upload_progress_count;
  advance_time(8s);
  ASSERT_THAT(std::exchange(edges["a"].segments, {}), ElementsAre(Key(0)));
  EXPECT_GT(std::exchange(upload_progress_count, 0), early_count);
  advance_time(20s);
  ASSERT_THAT(edges["a"].segments, ElementsAre(Key(0)));
  EXPECT_EQ(upload_progress_count, 0);
}

class NetworkOutageTest : public PublisherTest, public testing::WithParamInterface<int> {};

TEST_P(NetworkOutageTest, ReturnsToNearestEdge) {
  edges["a"].handshake_duration = 20ms;
  edges["b"].handshake_duration = 180ms;
  edges["c"].handshake_duration = 300ms;
  const auto set_unreachable = [&](bool is_unreachable) {
    for (auto& [address, edge] : edges) {
      edge.is_unreachable = is_unreachable;
    }
  };
  set_unreachable(true);
  start_publisher({"a", "b", "c"});
  advance_time(GetParam() * 1ms);
  set_unreachable(false);
  advance_time(1s);
  ASSERT_FALSE(edges["a"].requests.empty());
  EXPECT_TRUE(edges["a"].requests.back().has_request_ticket());
}

INSTANTIATE_TEST_SUITE_P(DurationsInMs, NetworkOutageTest, testing::Values(300, 500, 700, 4100));

TEST_F(PublisherTest, LeavesDrainingEdgeAtKeyframeWithoutLosingFrames) {
  start_live_publisher({.changes_edge_at_keyframe = true});
  send_frames(5);
  start_draining("a", "", 3s);
  send_frames(frames_per_segment - 5);
  EXPECT_THAT(edges["b"].requests, IsEmpty());
  send_frames(2);
  send_closed("a", CloseReason::superseded);
  accept_claim("b");
  send_frames(1);
  EXPECT_EQ(edges["a"].frames.size(), frames_per_segment);
  ASSERT_EQ(edges["b"].frames.size(), 3);
  EXPECT_TRUE(edges["b"].frames.front().media.is_keyframe);
  EXPECT_EQ(edges["b"].segments[0], encode_expected_segment(0));
}

TEST_F(PublisherTest, RequestsTheKeyframeAtWhichItLeavesADrainingEdge) {
  start_live_publisher();
  send_frames(5);
  start_draining("a", "", 3s);
  send_frames(2);
  EXPECT_EQ(keyframe_request_count, 1);
  EXPECT_THAT(edges["b"].requests, IsEmpty());
  send_configured_keyframe();
  send_audio_frames(2);
  send_closed("a", CloseReason::superseded);
  accept_claim("b");
  advance_time();
  EXPECT_EQ(edges["a"].frames.size(), 7);
  ASSERT_EQ(edges["b"].frames.size(), 3);
  EXPECT_TRUE(edges["b"].frames.front().media.is_keyframe);
}

TEST_F(PublisherTest, HoldsAudioWithoutVideoWhileItLeavesADrainingEdge) {
  start_live_publisher();
  send_audio_frames(5);
  start_draining("a", "", 3s);
  send_audio_frames(4);
  send_closed("a", CloseReason::superseded);
  accept_claim("b");
  advance_time();
  EXPECT_EQ(edges["a"].frames.size(), 5);
  EXPECT_EQ(edges["b"].frames.size(), 4);
}

TEST_F(PublisherTest, RepeatsItsGroupOfPicturesAsExpiredFramesAfterAFailure) {
  start_live_publisher({.accepts_keyframe_requests = false});
  send_frames(frames_per_segment + 2);
  send_audio_frames(1);
  reset_connection("a");
  send_frames(1);
  accept_claim("b");
  const TimePoint edge_time = now + ScriptedEdge::clock_offset;
  send_frames(1);
  const std::vector<PublishedFrame>& frames = edges["b"].frames;
  ASSERT_EQ(frames.size(), 4);
  for (size_t index = 0; index < frames.size(); ++index) {
    EXPECT_EQ(frames[index].media.decode_time, sent_frames[frames_per_segment + index].decode_time);
    EXPECT_EQ(frames[index].latest_ingest_time <= edge_time - frame_deadline, index < 3);
    EXPECT_FALSE(frames[index].segment);
  }
}

TEST_F(PublisherTest, RepeatsNoGroupThatWouldStallTheAudioForASecond) {
  edges["b"].round_trip_time = 120ms;
  start_live_publisher({.accepts_keyframe_requests = false});
  send_frames(10);
  reset_connection("a");
  send_frames(5);
  accept_claim("b");
  advance_time(1s);
  EXPECT_THAT(edges["b"].frames, IsEmpty());
}

TEST_F(PublisherTest, DroppedRepetitionCountsAsNoDroppedFrame) {
  start_live_publisher({.accepts_keyframe_requests = false});
  send_frames(frames_per_segment - 1);
  reset_connection("a");
  edges["b"].max_read_bytes = 100;
  accept_claim("b");
  advance_time(5s);
  EXPECT_LT(edges["b"].frames.size(), frames_per_segment - 1);
  EXPECT_EQ(publisher->get_status().video.dropped_frame_count, 0);
}

TEST_F(PublisherTest, ReturnsAtAKeyframeToANearerEdgeThatAnswersAgain) {
  edges["a"].round_trip_time = 30ms;
  edges["b"].round_trip_time = 180ms;
  start_live_publisher({.accepts_keyframe_requests = false});
  send_frames(frames_per_segment);
  reset_connection("a");
  accept_claim("b");
  edges["a"].requests.clear();
  edges["a"].frames.clear();
  send_frames(frames_per_segment);
  EXPECT_THAT(edges["a"].requests, IsEmpty());
  send_frames(2);
  ASSERT_FALSE(edges["a"].requests.empty());
  accept_claim("a");
  advance_time();
  ASSERT_EQ(edges["a"].frames.size(), 2);
  EXPECT_TRUE(edges["a"].frames.front().media.is_keyframe);
}

/// A publisher at "b" whose return to the nearer "a" has been refused.
class RefusedReturnTest : public PublisherTest {
 protected:
  void SetUp() override {
    edges["a"].round_trip_time = 30ms;
    edges["b"].round_trip_time = 180ms;
    start_live_publisher({.accepts_keyframe_requests = false});
    send_frames(frames_per_segment);
    reset_connection("a");
    accept_claim("b");
    edges["a"].requests.clear();
    edges["a"].channel = {};
    send_frames(frames_per_segment);
    edges["b"].frames.clear();
    send_frames(2);
    ASSERT_FALSE(edges["a"].requests.empty());
    send_closed("a", CloseReason::unavailable);
    edges["a"].requests.clear();
  }
};

TEST_F(RefusedReturnTest, KeepsItsSessionAndEveryFrame) {
  EXPECT_EQ(edges["b"].frames.size(), 2);
  send_frames(10 * frames_per_segment);
  EXPECT_EQ(edges["b"].frames.size(), 2 + 10 * frames_per_segment);
  EXPECT_EQ(edges["b"].requests.size(), 1);
  EXPECT_FALSE(std::ranges::any_of(edges["a"].requests, &proto::native::ClientMessage::has_claim));
}

TEST_F(RefusedReturnTest, ClaimsAgainIfTheRefusedAttemptHasSupersededItsSession) {
  send_closed("b", CloseReason::superseded);
  EXPECT_FALSE(result);
  EXPECT_EQ(edges["a"].requests.back().claim().attempt(), 4);
}

TEST_F(PublisherTest, RepeatsTheGroupOfAStillPicture) {
  start_live_publisher({.accepts_keyframe_requests = false});
  send_frames(3);
  advance_time(2s);
  reset_connection("a");
  accept_claim("b");
  advance_time();
  EXPECT_EQ(edges["b"].frames.size(), 3);
}

TEST_F(PublisherTest, StaysIfTheNearerEdgeFailsBeforeTheKeyframe) {
  edges["a"].round_trip_time = 30ms;
  edges["b"].round_trip_time = 180ms;
  start_live_publisher({.accepts_keyframe_requests = false});
  send_frames(1);
  reset_connection("a");
  accept_claim("b");
  send_frames(10);
  edges["a"].is_unreachable = true;
  send_frames(4 * frames_per_segment);
  EXPECT_EQ(std::ranges::count_if(edges["b"].requests, &proto::native::ClientMessage::has_claim),
            1);
}

TEST_F(PublisherTest, LeavesDrainingEdgeAtALaterKeyframeWhileTheNextEdgeIsConnecting) {
  start_live_publisher({.changes_edge_at_keyframe = true});
  edges["b"].handshake_duration = 350ms;
  send_frames(3 * frames_per_segment - 1);
  start_draining("a", "", 3s);
  send_frames(frames_per_segment + 1);
  EXPECT_THAT(edges["b"].requests, IsEmpty());
  send_frames(2);
  send_closed("a", CloseReason::superseded);
  accept_claim("b");
  send_frames(1);
  EXPECT_EQ(edges["a"].frames.size(), 4 * frames_per_segment);
  ASSERT_EQ(edges["b"].frames.size(), 3);
  EXPECT_TRUE(edges["b"].frames.front().media.is_keyframe);
}

TEST_F(PublisherTest, LeavesDrainingEdgeBeforeItsEndWithoutKeyframe) {
  start_live_publisher({.changes_edge_at_keyframe = true});
  send_frames(1);
  start_draining("a", "", 1s);
  send_frames(6);
  EXPECT_TRUE(edges["b"].requests.at(0).has_claim());
  EXPECT_EQ(edges["a"].frames.size(), 7);
}

TEST_F(PublisherTest, LeavesIsolatedEdgeWithoutWaitingForKeyframe) {
  start_live_publisher({.changes_edge_at_keyframe = true});
  send_frames(1);
  start_draining("a");
  EXPECT_TRUE(edges["b"].requests.at(0).has_claim());
}

TEST_F(PublisherTest, SendsHeldFramesToDrainingEdgeIfClaimIsSlow) {
  start_live_publisher({.changes_edge_at_keyframe = true});
  send_frames(frames_per_segment - 1);
  start_draining("a", "", 3s);
  send_frames(7);
  EXPECT_EQ(edges["a"].frames.size(), sent_frames.size());
}

TEST_F(PublisherTest, HoldsFramesUntilSlowAcceptanceOnceDrainingEdgeIsSuperseded) {
  start_live_publisher({.changes_edge_at_keyframe = true});
  send_frames(frames_per_segment - 1);
  start_draining("a", "", 3s);
  send_frames(3);
  send_closed("a", CloseReason::superseded);
  send_frames(4);
  accept_claim("b");
  send_frames(1);
  ASSERT_EQ(edges["b"].frames.size(), 7);
  EXPECT_TRUE(edges["b"].frames.front().media.is_keyframe);
}

TEST_F(PublisherTest, HoldsNoFrameBeyondAcceptTimeout) {
  start_live_publisher({.changes_edge_at_keyframe = true, .accept_timeout = 1s});
  send_frames(frames_per_segment - 1);
  start_draining("a", "", 3s);
  send_frames(3);
  send_closed("a", CloseReason::superseded);
  send_frames(12);
  EXPECT_EQ(publisher->get_status().video.frame_count, sent_frames.size());
}

TEST_F(PublisherTest, OneRegionGetsEverySegmentAfterRapidSwitches) {
  start_one_region_publisher();
  send_frames(frames_per_segment + 5);
  for (const std::string address : {"b", "c", "d"}) {
    publisher->switch_edge(make_edge_list({address}), HandoverMode::keep_sending, now);
    send_frames(5);
  }
  accept_claim("d");
  publisher->end_broadcast(now);
  advance_time(1s);
  EXPECT_EQ(edges["d"].segments[0], encode_expected_segment(0));
  EXPECT_EQ(edges["d"].segments[1], encode_expected_segment(1));
}

TEST_F(PublisherTest, OneRegionGetsTheFramesSentToSupersededSessions) {
  start_one_region_publisher();
  send_frames(5);
  start_draining("a");
  send_frames(5);
  send_closed("a", CloseReason::superseded);
  send_frames(frames_per_segment - 10);
  accept_claim("b");
  send_frames(5);
  EXPECT_EQ(edges["b"].segments[0], encode_expected_segment(0));
  publisher->switch_edge(make_edge_list({"c"}), HandoverMode::keep_sending, now);
  send_frames(5);
  send_closed("b", CloseReason::superseded);
  send_frames(frames_per_segment - 10);
  accept_claim("c");
  send_frames(5);
  EXPECT_EQ(edges["c"].segments[1], encode_expected_segment(1));
}

TEST_F(PublisherTest, OneRegionSessionStartsASegmentAtItsFirstFrame) {
  start_one_region_publisher();
  send_frames(5);
  reset_connection("a");
  accept_claim("b");
  send_frames(1);
  EXPECT_TRUE(edges["b"].frames.at(0).segment.value().is_first_frame);
}

TEST_F(PublisherTest, OneRegionFramesNameTheFirstUnstoredSegment) {
  start_one_region_publisher();
  send_frames(2 * frames_per_segment + 1);
  confirm_stored_segment("a", 1);
  send_frames(1);
  EXPECT_EQ(edges["a"].frames.back().segment.value().first_unstored_index, 0);
  confirm_stored_segment("a", 0);
  send_frames(1);
  EXPECT_EQ(edges["a"].frames.back().segment.value().first_unstored_index, 2);
}

TEST_F(PublisherTest, OneRegionRecordsTheFirstFrameAfterAnEdgeThatDoesNotRecord) {
  is_recording = false;
  start_live_publisher();
  send_configured_keyframe();
  send_frames(5);
  confirms_stored_segments = true;
  reset_connection("a");
  accept_claim("b");
  send_frames(1);
  const PublishedFrame& frame = edges["b"].frames.at(0);
  ASSERT_TRUE(frame.segment);
  EXPECT_EQ(frame.segment.value().index, 2 * indexes_per_attempt);
  EXPECT_THAT(frame.media.configuration, testing::Pointee(*configuration));
}

TEST_F(PublisherTest, EndsAtAnEdgeThatRecordsTheRemainingSegments) {
  start_live_publisher({}, {"a", "b", "c", "d"});
  send_frames(frames_per_segment);
  is_recording = false;
  edges["a"].is_unreachable = true;
  advance_time(100ms);
  accept_claim("b");
  publisher->end_broadcast(now);
  advance_time(100ms);
  ASSERT_THAT(edges["c"].requests, testing::Not(IsEmpty()));
  accept_claim("c");
  advance_time(100ms);
  is_recording = true;
  accept_claim("d");
  advance_time(1s);
  EXPECT_THAT(edges["b"].segments, IsEmpty());
  EXPECT_EQ(edges["d"].segments[0], encode_expected_segment(0));
  acknowledge_segment("d", 0);
  send_closed("d", CloseReason::unavailable);
  EXPECT_TRUE(result.value());
}

TEST_F(PublisherTest, EndsWithAnErrorIfNoEdgeRecordsTheRemainingSegments) {
  start_live_publisher({}, {"a"});
  send_frames(frames_per_segment);
  is_recording = false;
  reset_connection("a");
  advance_time(500ms);
  accept_claim("a");
  publisher->end_broadcast(now);
  advance_time(100ms);
  ASSERT_TRUE(edges["a"].requests.back().close().ends_stream());
  send_closed("a", CloseReason::unavailable);
  EXPECT_THAT(result.value().error().message, HasSubstr("1 segments are not recorded"));
}

TEST_F(PublisherTest, RefusesMetadataThatNoFrameWillCarry) {
  const MetadataItem item{"score", "1"};
  start_live_publisher();
  EXPECT_TRUE(publisher->send_metadata(item, now));
  const auto audio_only =
      std::make_shared<const CodecConfiguration>(Codec::none, Bytes(), Codec::aac, Bytes{2});
  ASSERT_TRUE(publisher->send_frame({.track = Track::audio, .configuration = audio_only}, now));
  advance_time(500ms);
  EXPECT_FALSE(publisher->send_metadata(item, now));
  ASSERT_TRUE(publisher->send_frame(
      {.is_keyframe = true,
       .configuration = std::make_shared<const CodecConfiguration>(Codec::av1)},
      now));
  advance_time(500ms);
  EXPECT_TRUE(publisher->send_metadata(item, now));
  publisher->end_broadcast(now);
  EXPECT_FALSE(publisher->send_metadata(item, now));
}

TEST_F(PublisherTest, OneRegionBroadcastEndsOnceEverySegmentIsStored) {
  start_one_region_publisher();
  send_frames(frames_per_segment + 5);
  confirm_stored_segment("a", 0);
  reset_connection("a");
  send_frames(frames_per_segment - 5);
  accept_claim("b");
  publisher->end_broadcast(now);
  advance_time(1s);
  ASSERT_THAT(edges["b"].segments, ElementsAre(Key(1)));
  EXPECT_EQ(edges["b"].segments[1], encode_expected_segment(1));
  EXPECT_FALSE(edges["b"].requests.back().has_close());
  confirm_stored_segment("b", 1);
  EXPECT_TRUE(edges["b"].requests.back().close().ends_stream());
  EXPECT_EQ(acknowledgement_count, 0);
}

TEST_F(PublisherTest, ClaimDoesNotOvertakeFramesToDistantDrainingEdge) {
  edges["a"].round_trip_time = 300ms;
  start_live_publisher({.changes_edge_at_keyframe = true});
  send_frames(frames_per_segment - 1);
  start_draining("a", "", 3s);
  send_frames(2);
  EXPECT_THAT(edges["b"].requests, IsEmpty());
  send_frames(1);
  EXPECT_TRUE(edges["b"].requests.at(0).has_claim());
}

TEST_F(PublisherTest, DelayedClaimHasHigherChannelIdThanChannelsOpenedDuringDelay) {
  edges["a"].round_trip_time = 300ms;
  start_live_publisher({.changes_edge_at_keyframe = true});
  send_frames(frames_per_segment - 1);
  start_draining("a", "", 3s);
  send_frames(2);
  const ChannelId other_channel = [&] {
    struct Listener final : ChannelListener {
      void handle_control(const proto::native::EdgeMessage& /*message*/,
                          TimePoint /*now*/) override {}
      void handle_edge_failure(const Error& /*error*/, TimePoint /*now*/) override {}
    } listener;
    return EdgeChannel(client, "b", listener, now).get_id();
  }();
  send_frames(1);
  ASSERT_GT(edges["b"].channel, other_channel);
  accept_claim("b");
  send_frames(1);
  EXPECT_EQ(edges["b"].frames.size(), 3);
}

}  // namespace
}  // namespace zephyr
