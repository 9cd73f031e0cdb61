#include "client/viewer.h"

#include "client/scripted_edges.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr auto decode_only = NativeMessageType::decode_only_frame;

struct ScriptedFrame {
  uint64_t sequence = 0;
  bool is_keyframe = false;
  uint64_t generation = 1;
  Duration age{};
  NativeMessageType type = NativeMessageType::frame;
  Track track = Track::video;
  RenditionIndex rendition = 0;
};

/// Records a frame as `GENERATION:SEQUENCE` and a gap as `GENERATION:FIRST-LAST`.
class ViewerTest : public ScriptedEdgeTest, private ViewerListener {
 protected:
  void start_viewer(std::vector<std::string> addresses, ViewerConfig config = {}) {
    viewer.emplace(client, name, make_edge_list(std::move(addresses)),
                   static_cast<ViewerListener&>(*this), std::move(config));
    viewer->start_watching(now);
    advance_time();
  }

  void start_prefetch(std::vector<std::string> addresses) {
    viewer.emplace(client, name, make_edge_list(std::move(addresses)),
                   static_cast<ViewerListener&>(*this));
    viewer->start_prefetch(PrefetchMode::frames, now);
    advance_time();
  }

  void send_frame(const std::string& address, const ScriptedFrame& script) {
    send_bytes(address, encode_frame(address, script));
  }

  Bytes encode_frame(const std::string& address, const ScriptedFrame& script) {
    Bytes body;
    append_delivered_frame_prefix(body,
                                  {.epoch = {script.generation},
                                   .sequence = {script.sequence},
                                   .ingest_time = now + ScriptedEdge::clock_offset - script.age,
                                   .media = {.track = script.track,
                                             .is_keyframe = script.is_keyframe,
                                             .rendition = script.rendition,
                                             .rendition_count = max_rendition_count}});
    body.push_back(static_cast<uint8_t>(script.sequence));
    Bytes bytes = to_bytes(encode_native_header(script.type, edges[address].channel, body.size()));
    bytes.insert(bytes.end(), body.begin(), body.end());
    return bytes;
  }

  void send_gap(const std::string& address, uint64_t first, uint64_t last,
                uint64_t generation = 1) {
    send_control(address, [&](auto& message) {
      to_proto(Epoch{generation}, message.mutable_gap()->mutable_epoch());
      message.mutable_gap()->set_first(first);
      message.mutable_gap()->set_last(last);
    });
  }

  void send_flow_state(const std::string& address, FlowState state) {
    send_control(address, [&](auto& message) {
      message.mutable_flow_status()->set_state(std::to_underlying(state));
    });
  }

  void start_handover() {
    start_viewer({"a", "b"});
    send_frame("a", {0, true});
    start_draining("a");
  }

  /// Leaves the viewer at edge `a` and frame 3 of session 2, of which it has had only audio.
  void lose_first_keyframe() {
    start_viewer({"a", "b"});
    send_frame("a", {0, true});
    send_frame("a", {.sequence = 1, .generation = 2, .track = Track::audio});
    send_gap("a", 2, 2, 2);
    EXPECT_THAT(std::exchange(events, {}), ElementsAre("1:0", "2:0-0", "2:1 undecodable", "2:2-2"));
  }

  std::optional<Viewer> viewer;
  bool overrides_decode_only_acceptance = true;
  std::vector<std::string> events;
  std::vector<FlowState> flow_states;
  Duration last_frame_age{};
  Duration frame_handling_duration{};

 private:
  void handle_frame(const Frame& frame, bool is_decodable, TimePoint time) override {
    EXPECT_THAT(to_bytes(frame.media.payload.get_span()), ElementsAre(frame.sequence.value));
    now += frame_handling_duration;
    last_frame_age = time - frame.ingest_time;
    events.push_back(fmt::format("{}:{}{}", frame.epoch.generation, frame.sequence.value,
                                 is_decodable ? "" : " undecodable"));
  }
  void handle_gap(const Gap& gap, TimePoint /*now*/) override {
    events.push_back(
        fmt::format("{}:{}-{}", gap.epoch.generation, gap.first.value, gap.last.value));
  }
  void handle_unknown_gap(const UnknownGap& gap, TimePoint /*now*/) override {
    events.push_back(fmt::format("{}:unknown", gap.epoch.generation));
  }
  void handle_flow_state(FlowState state, TimePoint /*now*/) override {
    flow_states.push_back(state);
  }
  [[nodiscard]] bool accepts_decode_only_frames() const override {
    return overrides_decode_only_acceptance || ViewerListener::accepts_decode_only_frames();
  }
  void handle_decode_only_frame(const Frame& frame, TimePoint /*now*/) override {
    events.push_back(fmt::format("decode {}", frame.sequence.value));
  }
  void handle_rejection(const Error& error) override { events.push_back(error.message); }
};

TEST_F(ViewerTest, DropsDuplicatesAndReportsHoles) {
  start_viewer({"a"});
  for (const ScriptedFrame& frame : {ScriptedFrame{5, true}, {5, true}, {4}, {8}, {7}, {9, true}}) {
    send_frame("a", frame);
  }
  EXPECT_THAT(events, ElementsAre("1:5", "1:6-7", "1:8 undecodable", "1:9"));
  advance_time();
  EXPECT_TRUE(edges["a"].requests.back().has_request_keyframe());
}

TEST_F(ViewerTest, TurnsLateFrameIntoGap) {
  start_viewer({"a"});
  send_frame("a", {.sequence = 0, .is_keyframe = true, .age = 490ms});
  EXPECT_EQ(last_frame_age, 490ms);
  send_frame("a", {.sequence = 1, .age = 491ms});
  EXPECT_THAT(events, ElementsAre("1:0", "1:1-1"));
}

TEST_F(ViewerTest, NeverReturnsToOlderSession) {
  start_viewer({"a"});
  send_frame("a", {0, true, 1});
  send_frame("a", {2, true, 2});
  send_frame("a", {1, false, 1});
  send_gap("a", 2, 9);
  send_frame("a", {3, false, 2});
  EXPECT_THAT(events, ElementsAre("1:0", "2:0-1", "2:2", "2:3"));
}

TEST_F(ViewerTest, StaysAtIdleEdgeThatAnswersPings) {
  start_viewer({"a", "b"});
  advance_time(5s);
  EXPECT_EQ(edges["b"].connection_count, 0);
}

TEST_F(ViewerTest, DoesNotPingBetweenCoalescedWrites) {
  start_viewer({"a"});
  advance_time(1s);
  edges["a"].ping_count = 0;
  for (uint64_t sequence = 0; sequence < 20; ++sequence) {
    send_frame("a", {sequence, true});
    advance_time(130ms);
  }
  EXPECT_EQ(edges["a"].ping_count, 0);
}

TEST_F(ViewerTest, ResumesAtNextEdgeAfterSilenceTimeout) {
  start_viewer({"a", "b"});
  send_frame("a", {7, true});
  edges["a"].is_paused = true;
  advance_time(100ms);
  EXPECT_TRUE(edges["b"].requests.empty());
  advance_time(170ms);
  ASSERT_EQ(edges["b"].requests.size(), 1);
  EXPECT_EQ(edges["b"].requests[0].subscribe().resume_sequence(), 7);
  send_frame("b", {7, true});
  send_frame("b", {8});
  EXPECT_THAT(events, ElementsAre("1:7", "1:8"));
}

TEST_F(ViewerTest, SamplesTheClockAgainIfItsUncertaintyCostsAFrame) {
  edges["a"].round_trip_time = 900ms;
  start_viewer({"a"});
  advance_time(300ms);
  edges["a"].round_trip_time = 60ms;
  for (uint64_t sequence = 0; sequence < 8; ++sequence) {
    send_frame("a", {.sequence = sequence, .is_keyframe = true, .age = 100ms});
    advance_time(30ms);
  }
  EXPECT_EQ(events.front(), "1:0-0");
  EXPECT_EQ(events.back(), "1:7");
}

class NearerEdgeTest : public ViewerTest {
 protected:
  void start_at_first_edge(Duration second_round_trip = 180ms) {
    edges["a"].round_trip_time = 30ms;
    edges["b"].round_trip_time = second_round_trip;
    start_viewer({"a", "b"});
    deliver_for(200ms);
  }

  /// Each edge with a subscription delivers every frame.
  void deliver_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; ++sequence_) {
      for (const std::string address : {"a", "b", "c"}) {
        if (is_subscribed_at(address)) {
          send_frame(address, {.sequence = sequence_ % 256,
                               .is_keyframe = true,
                               .generation = 1 + sequence_ / 256});
        }
      }
      advance_time(40ms);
    }
  }

  void lose_first_connection() {
    edges["a"].requests.clear();
    edges["a"].channel = {};
    reset_connection("a");
  }

  bool is_subscribed_at(const std::string& address) {
    const auto& requests = edges[address].requests;
    return !requests.empty() && !requests.back().has_close();
  }

 private:
  uint64_t sequence_ = 0;
};

TEST_F(NearerEdgeTest, ViewerReturnsWithoutAGapIfOnlyItsConnectionHasFailed) {
  start_at_first_edge();
  lose_first_connection();
  ASSERT_TRUE(is_subscribed_at("b"));
  deliver_for(1s);
  EXPECT_TRUE(is_subscribed_at("a"));
  EXPECT_FALSE(is_subscribed_at("b"));
  EXPECT_THAT(events, testing::Not(testing::Contains(HasSubstr("-"))));
}

TEST_F(NearerEdgeTest, ViewerDoesNotReturnAgainToAnEdgeThatRefusesIt) {
  start_at_first_edge();
  lose_first_connection();
  while (!is_subscribed_at("a") && now < TimePoint(20s)) {
    deliver_for(40ms);
  }
  send_closed("a", CloseReason::unavailable);
  advance_time(300ms);
  edges["a"].requests.clear();
  deliver_for(40ms);
  // This closes only the earlier of two subscriptions.
  std::erase_if(edges["b"].requests, [](const auto& request) { return request.has_close(); });
  deliver_for(10s);
  EXPECT_THAT(edges["a"].requests, IsEmpty());
}

TEST_F(NearerEdgeTest, ViewerStaysAtAnEdgeThatIsAlmostAsNear) {
  start_at_first_edge(60ms);
  lose_first_connection();
  deliver_for(5s);
  EXPECT_EQ(edges["a"].connection_count, 1);
}

TEST_F(NearerEdgeTest, ViewerDoesNotReturnToARestartedEdge) {
  start_at_first_edge();
  edges["a"].is_unreachable = true;
  lose_first_connection();
  deliver_for(1s);
  edges["a"].is_unreachable = false;
  deliver_for(5s);
  EXPECT_THAT(edges["a"].requests, IsEmpty());
}

TEST_F(NearerEdgeTest, ViewerContinuesToTheNearestEdgeIfThatAnswersLast) {
  edges["a"].round_trip_time = 30ms;
  edges["b"].round_trip_time = 180ms;
  edges["c"].round_trip_time = 280ms;
  start_viewer({"a", "b", "c"});
  deliver_for(200ms);
  edges["a"].handshake_duration = 700ms;
  edges["b"].is_unreachable = true;
  lose_first_connection();
  advance_time(50ms);
  ASSERT_TRUE(is_subscribed_at("c"));
  edges["b"].is_unreachable = false;
  deliver_for(6s);
  EXPECT_FALSE(edges["b"].requests.empty());
  EXPECT_TRUE(is_subscribed_at("a"));
}

TEST_F(NearerEdgeTest, ProbesOfADeadEdgeEnd) {
  start_at_first_edge();
  edges["a"].is_unreachable = true;
  lose_first_connection();
  deliver_for(4s);
  const size_t connection_count = edges["a"].connection_count;
  deliver_for(4s);
  EXPECT_EQ(edges["a"].connection_count, connection_count);
  EXPECT_EQ(edges["b"].requests.size(), 1);
}

TEST_F(NearerEdgeTest, FlappingEdgeGetsItsViewerBackLaterEachTime) {
  start_at_first_edge();
  for (const Duration hold_down : {0s, 2s, 4s}) {
    lose_first_connection();
    deliver_for(hold_down);
    EXPECT_FALSE(is_subscribed_at("a"));
    deliver_for(1s);
    ASSERT_TRUE(is_subscribed_at("a"));
  }
}

class StandbyTest : public ViewerTest {
 protected:
  /// Edge `a` delivers frame 7, and then misses its keepalives.
  StandbyTest() {
    start_viewer({"a", "b", "c"});
    send_frame("a", {7, true});
    edges["a"].is_paused = true;
    advance_time(130ms);
    edges["a"].listener->handle_silence(now);
    advance_time(2 * Client::tick_interval);
  }

  void resume_first_edge() {
    edges["a"].is_paused = false;
    advance_time();
  }
};

TEST_F(StandbyTest, NextEdgeDeliversBeforeTheSilenceTimeout) {
  ASSERT_EQ(edges["b"].requests.size(), 1);
  EXPECT_EQ(edges["b"].requests[0].subscribe().resume_sequence(), 7);
  send_frame("b", {8});
  EXPECT_THAT(events, ElementsAre("1:7", "1:8"));
  advance_time(200ms);
  send_frame("b", {9});
  EXPECT_THAT(events, ElementsAre("1:7", "1:8", "1:9"));
  EXPECT_EQ(edges["b"].requests.size(), 1);
}

TEST_F(StandbyTest, ViewerStaysWithAnEdgeThatDeliversAgain) {
  send_frame("b", {8});
  resume_first_edge();
  send_frame("a", {8});
  send_frame("a", {9});
  advance_time();
  EXPECT_THAT(events, ElementsAre("1:7", "1:8", "1:9"));
  EXPECT_TRUE(edges["b"].requests.back().has_close());
  EXPECT_EQ(edges["a"].requests.size(), 1);
}

TEST_F(StandbyTest, ViewerLeavesAnEdgeThatReturnsWithoutAFrame) {
  resume_first_edge();
  send_frame("a", {9});
  send_frame("b", {8});
  advance_time();
  EXPECT_THAT(events, ElementsAre("1:7", "1:8"));
  EXPECT_TRUE(edges["a"].requests.back().has_close());
}

TEST_F(StandbyTest, ReportsTheNextEdgesGapWhenTheFirstEdgeReturnsWithALateFrame) {
  send_gap("b", 8, 8);
  resume_first_edge();
  send_frame("a", {.sequence = 8, .age = 600ms});
  EXPECT_THAT(events, ElementsAre("1:7", "1:8-8"));
}

TEST_F(StandbyTest, ForgetsTheGapOfACancelledStandby) {
  send_gap("b", 8, 9);
  resume_first_edge();
  send_frame("a", {8});
  send_flow_state("a", FlowState::idle);
  EXPECT_THAT(events, ElementsAre("1:7", "1:8"));
}

TEST_F(StandbyTest, RefusalLeadsToTheThirdEdgeBeforeTheSilenceTimeout) {
  send_closed("b", CloseReason::unavailable);
  ASSERT_EQ(edges["c"].requests.size(), 1);
  EXPECT_EQ(edges["c"].requests[0].subscribe().resume_sequence(), 7);
}

TEST_F(StandbyTest, RejectionDoesNotEndAViewerWhoseEdgeReturns) {
  send_closed("b", CloseReason::rejected);
  resume_first_edge();
  send_frame("a", {8});
  EXPECT_THAT(events, ElementsAre("1:7", "1:8"));
}

TEST_F(ViewerTest, LeavesAnEdgeWhoseStallsWithinASecondAddUpToTheTimeout) {
  start_viewer({"a", "b"});
  uint32_t sequence = 0;
  const auto stall_edge = [&](Duration duration) {
    send_frame("a", {sequence++, true});
    edges["a"].is_paused = true;
    advance_time(130ms);
    edges["a"].listener->handle_silence(now);
    advance_time(duration - 130ms);
    edges["a"].is_paused = false;
    advance_time();
  };
  stall_edge(200ms);
  advance_time(1s);
  stall_edge(200ms);
  EXPECT_TRUE(client.is_edge_healthy("a", now));
  stall_edge(200ms);
  EXPECT_FALSE(client.is_edge_healthy("a", now));
  send_frame("b", {sequence});
  EXPECT_THAT(events, ElementsAre("1:0", "1:1", "1:2", "1:3"));
}

TEST_F(ViewerTest, StartsNoStandbyWhileTheAccessLinkStalls) {
  start_viewer({"a", "b"});
  send_frame("a", {7, true});
  edges["a"].is_paused = edges["b"].is_paused = true;
  advance_time(600ms);
  edges["a"].is_paused = edges["b"].is_paused = false;
  advance_time(1s);
  EXPECT_EQ(edges["b"].connection_count, 1);
  EXPECT_THAT(edges["b"].requests, IsEmpty());
}

TEST_F(ViewerTest, RefusedViewerBacksOffAndSendsNoPingsMeanwhile) {
  start_viewer({"a"});
  ScriptedEdge& edge = edges["a"];
  std::vector<Duration> delays;
  while (delays.size() < 8) {
    const TimePoint refusal_time = now;
    edge.ping_count = 0;
    send_closed("a", CloseReason::unavailable);
    for (const ChannelId channel = edge.channel;
         edge.channel == channel && now < refusal_time + 5s;) {
      advance_time();
    }
    delays.push_back(now - refusal_time);
  }
  EXPECT_LE(delays.front(), client.get_config().retry_delay + Client::tick_interval);
  EXPECT_GE(delays.back(), client.get_config().max_refusal_delay / 2);
  EXPECT_LE(delays.back(), client.get_config().max_refusal_delay + Client::tick_interval);
  EXPECT_LE(edge.ping_count, 1);
  EXPECT_EQ(edge.connection_count, 1);
}

TEST_F(ViewerTest, DoesNotBlameEdgeWhileReadingIsPaused) {
  start_viewer({"a", "b"});
  client.set_reading_paused(true, now);
  edges["a"].is_paused = true;
  advance_time(5s);
  EXPECT_EQ(edges["b"].connection_count, 0);
}

TEST_F(ViewerTest, RetriesOnlyEdgeAfterDelay) {
  start_viewer({"a"});
  reset_connection("a");
  EXPECT_EQ(edges["a"].connection_count, 1);
  advance_time(client.get_config().retry_delay);
  EXPECT_EQ(edges["a"].connection_count, 2);
}

TEST_F(ViewerTest, FailsOverOnMalformedMessage) {
  start_viewer({"a", "b"});
  send_bytes("a", Bytes(20, 0xff));
  EXPECT_EQ(edges["b"].connection_count, 1);
}

TEST_F(ViewerTest, FollowsRedirectOfFullEdge) {
  start_viewer({"a", "b"});
  send_closed("a", CloseReason::unavailable, "c");
  EXPECT_EQ(edges["b"].connection_count, 0);
  send_frame("c", {0, true});
  EXPECT_THAT(events, ElementsAre("1:0"));
}

TEST_F(ViewerTest, IgnoresRedirectFromTlsToPlainTcp) {
  start_viewer({"tls://a"});
  send_closed("tls://a", CloseReason::unavailable, "b");
  advance_time(1s);
  EXPECT_EQ(edges["b"].connection_count, 0);
}

TEST_F(ViewerTest, StopsAfterRejection) {
  start_viewer({"a", "b"}, {.token = "expired"});
  EXPECT_EQ(edges["a"].requests[0].subscribe().token(), "expired");
  send_closed("a", CloseReason::rejected);
  advance_time(1s);
  EXPECT_THAT(events, ElementsAre(HasSubstr("rejected: scripted cause")));
  EXPECT_EQ(edges["b"].connection_count, 0);
}

TEST_F(ViewerTest, HandoverTakesSkippedFramesFromDrainingEdge) {
  start_handover();
  send_gap("b", 1, 2);
  send_frame("b", {3});
  send_frame("b", {4, true});
  send_frame("a", {1});
  send_frame("a", {2});
  EXPECT_THAT(events, ElementsAre("1:0", "1:1", "1:2", "1:3", "1:4"));
  advance_time();
  EXPECT_TRUE(edges["a"].requests.back().has_close());
}

TEST_F(ViewerTest, HandoverReportsGapWhenDrainingEdgeStalls) {
  start_handover();
  send_frame("b", {3, true});
  advance_time(400ms);
  EXPECT_THAT(events, ElementsAre("1:0", "1:1-2", "1:3"));
}

TEST_F(ViewerTest, HandoverReleasesHeldFrameBeforeItExpires) {
  start_handover();
  send_frame("b", {.sequence = 3, .is_keyframe = true, .age = 420ms});
  advance_time(100ms);
  EXPECT_THAT(events, ElementsAre("1:0", "1:1-2", "1:3"));
}

TEST_F(ViewerTest, HandoverWaitsForRetransmissionToDrainingEdge) {
  start_handover();
  send_frame("b", {2});
  advance_time(250ms);
  send_frame("a", {1});
  EXPECT_THAT(events, ElementsAre("1:0", "1:1", "1:2"));
}

TEST_F(ViewerTest, HandoverCoversFramesThatJoiningEdgeSkips) {
  start_handover();
  send_frame("b", {1});
  send_gap("b", 2, 2);
  send_frame("b", {3});
  send_frame("a", {1});
  send_frame("a", {2});
  EXPECT_THAT(events, ElementsAre("1:0", "1:1", "1:2", "1:3"));
  advance_time(600ms);
  send_frame("b", {4});
  advance_time();
  EXPECT_TRUE(edges["a"].requests.back().has_close());
}

TEST_F(ViewerTest, HandoverReportsNewEdgesGapOnceDrainingEdgeIsSilent) {
  start_handover();
  advance_time(400ms);
  send_gap("b", 1, 12);
  EXPECT_THAT(events, ElementsAre("1:0", "1:1-12"));
}

TEST_F(ViewerTest, HandoverReportsTheLastGapBeforeThePublishersPause) {
  start_handover();
  send_gap("b", 1, 2);
  send_frame("a", {1});
  send_flow_state("b", FlowState::idle);
  EXPECT_THAT(events, ElementsAre("1:0", "1:1", "1:2-2"));
}

TEST_F(ViewerTest, HandoverReleasesItsFramesAndLastGapBeforeTheEnd) {
  start_handover();
  send_frame("b", {2, true});
  send_gap("b", 3, 3);
  send_control("b", [](auto& message) {
    to_proto(Epoch{1}, message.mutable_stream_status()->mutable_epoch());
    message.mutable_stream_status()->set_state(std::to_underlying(StreamState::ended));
  });
  EXPECT_THAT(events, ElementsAre("1:0", "1:1-1", "1:2", "1:3-3"));
}

class SiteFailureTest : public ViewerTest, public testing::WithParamInterface<int> {};

TEST_P(SiteFailureTest, PassesAnyNumberOfSilentEdgesWithin100Ms) {
  std::vector<std::string> addresses;
  while (std::ssize(addresses) < GetParam()) {
    addresses.push_back(fmt::format("a{}", addresses.size()));
  }
  addresses.emplace_back("b");
  start_viewer(addresses);
  send_frame("a0", {7, true});
  for (const std::string& address : addresses) {
    edges[address].is_paused = address != "b";
  }
  advance_time(client.get_config().connection.silence_timeout + 100ms);
  ASSERT_EQ(edges["b"].requests.size(), 1);
  EXPECT_EQ(edges["b"].requests[0].subscribe().resume_sequence(), 7);
  EXPECT_LE(client.get_statistics().opened_connection_count, 10);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, SiteFailureTest, testing::Values(2, 3, 4, 100));

TEST_F(ViewerTest, ProbesNoOtherEdgeIfTheNextOneReplies) {
  start_viewer({"a", "b", "c"});
  reset_connection("a");
  advance_time(1s);
  EXPECT_EQ(edges["c"].connection_count, 0);
}

TEST_F(ViewerTest, HandoverSurvivesFailureOfEitherEdge) {
  start_viewer({"a", "b", "c"});
  send_frame("a", {0, true});
  start_draining("a");
  reset_connection("b");
  send_frame("a", {1});
  send_frame("c", {3, true});
  reset_connection("a");
  EXPECT_THAT(events, ElementsAre("1:0", "1:1", "1:2-2", "1:3"));
}

TEST_F(ViewerTest, LeavesDrainingEdgeOnlyForAnAlternative) {
  start_viewer({"a"});
  start_draining("a");
  EXPECT_EQ(edges["a"].requests.size(), 1);
  start_draining("a", "b");
  EXPECT_EQ(edges["b"].requests.size(), 1);
}

TEST_F(ViewerTest, FastStartMakesFirstDeltaFrameDecodable) {
  start_viewer({"a"}, {.uses_fast_start = true});
  EXPECT_TRUE(edges["a"].requests[0].subscribe().uses_fast_start());
  send_frame("a", {4, true, 1, 2s, decode_only});
  send_frame("a", {5, false, 1, 1s, decode_only});
  send_frame("a", {6});
  send_frame("a", {7, true, 1, 0s, decode_only});
  EXPECT_THAT(events, ElementsAre("decode 4", "decode 5", "1:6"));
}

TEST_F(ViewerTest, PrefetchedFramesAreDecodeOnlyUntilTheViewerWatches) {
  start_prefetch({"a"});
  EXPECT_EQ(edges["a"].requests[0].subscribe().prefetch(), 2);
  send_frame("a", {4, true, 1, 2s, decode_only});
  send_frame("a", {5});
  EXPECT_EQ(edges["a"].requests.size(), 1);
  viewer->start_watching(now);
  viewer->start_watching(now);
  advance_time();
  send_frame("a", {6});
  EXPECT_THAT(events, ElementsAre("decode 4", "decode 5", "1:6"));
  ASSERT_EQ(edges["a"].requests.size(), 2);
  EXPECT_TRUE(edges["a"].requests[1].has_request_keyframe());
}

TEST_F(ViewerTest, InterruptedPrefetchBecomesANewFastStart) {
  start_prefetch({"a"});
  send_frame("a", {4, true});
  send_gap("a", 5, 5);
  send_frame("a", {6});
  viewer->start_watching(now);
  advance_time();
  ASSERT_EQ(edges["a"].requests.size(), 3);
  EXPECT_TRUE(edges["a"].requests[1].subscribe().uses_fast_start());
  EXPECT_EQ(edges["a"].requests[1].subscribe().prefetch(), 0);
  EXPECT_TRUE(edges["a"].requests[2].has_close());
  EXPECT_THAT(events, ElementsAre("decode 4"));
}

TEST_F(ViewerTest, PrefetchContinuesAtTheNextEdge) {
  start_prefetch({"a", "b"});
  send_frame("a", {4, true});
  start_draining("a");
  EXPECT_EQ(edges["b"].requests.at(0).subscribe().prefetch(), 2);
  EXPECT_FALSE(edges["b"].requests.at(0).subscribe().has_resume_epoch());
}

TEST_F(ViewerTest, IncompleteFastStartIsUndecodable) {
  start_viewer({"a"}, {.uses_fast_start = true});
  send_frame("a", {4, true, 1, 2s, decode_only});
  send_frame("a", {6});
  EXPECT_THAT(events, ElementsAre("decode 4", "1:6 undecodable"));
}

TEST_F(ViewerTest, DecodeOnlyFramesReplaceLostFirstKeyframe) {
  lose_first_keyframe();
  EXPECT_TRUE(edges["a"].requests[0].subscribe().accepts_decode_only_frames());
  send_frame("a", {0, true, 1, 2s, decode_only});
  send_frame("a", {0, true, 2, 1s, decode_only});
  send_frame("a", {2, false, 2, 1s, decode_only});
  send_frame("a", {3, false, 2});
  EXPECT_THAT(events, ElementsAre("decode 0", "decode 2", "2:3"));
  start_draining("a");
  EXPECT_FALSE(edges["b"].requests.at(0).subscribe().lacks_first_keyframe());
}

TEST_F(ViewerTest, DefaultListenerRequestsNoDecodeOnlyFrames) {
  overrides_decode_only_acceptance = false;
  lose_first_keyframe();
  start_draining("a");
  EXPECT_FALSE(edges["b"].requests.at(0).subscribe().accepts_decode_only_frames());
  EXPECT_FALSE(edges["b"].requests.at(0).subscribe().lacks_first_keyframe());
}

TEST_F(ViewerTest, GapAfterDecodeOnlyFramesLeavesVideoUndecodable) {
  lose_first_keyframe();
  send_frame("a", {0, true, 2, 1s, decode_only});
  send_frame("a", {2, false, 2, 1s, decode_only});
  send_frame("a", {3, false, 2, 491ms});
  send_frame("a", {4, false, 2});
  EXPECT_THAT(events, ElementsAre("decode 0", "decode 2", "2:3-3", "2:4 undecodable"));
}

TEST_F(ViewerTest, EdgeFailureAmongDecodeOnlyFramesLeavesVideoUndecodable) {
  lose_first_keyframe();
  send_frame("a", {0, true, 2, 1s, decode_only});
  reset_connection("a");
  EXPECT_TRUE(edges["b"].requests.at(0).subscribe().lacks_first_keyframe());
  send_frame("b", {3, false, 2});
  EXPECT_THAT(events, ElementsAre("decode 0", "2:3 undecodable"));
}

TEST_F(ViewerTest, HandoverAmongDecodeOnlyFramesLeavesVideoUndecodable) {
  lose_first_keyframe();
  send_frame("a", {0, true, 2, 1s, decode_only});
  start_draining("a");
  send_frame("b", {3, false, 2});
  EXPECT_THAT(events, ElementsAre("decode 0", "2:3 undecodable"));
}

TEST_F(ViewerTest, DecodeOnlyFramesOfNewSessionCompleteHandover) {
  start_handover();
  send_gap("b", 0, 1, 2);
  send_frame("b", {0, true, 2, 1s, decode_only});
  send_frame("a", {2, false, 2});
  send_frame("b", {1, false, 2, 1s, decode_only});
  send_frame("b", {2, false, 2});
  EXPECT_THAT(events, ElementsAre("1:0", "2:0-0", "decode 0", "2:1-1", "decode 1", "2:2"));
}

TEST_F(ViewerTest, LiveFrameInGapOfDrainingEdgeContinuesDecodeOnlyFrames) {
  lose_first_keyframe();
  start_draining("a");
  send_gap("a", 3, 3, 2);
  send_frame("b", {0, true, 2, 1s, decode_only});
  send_frame("b", {2, false, 2, 1s, decode_only});
  send_frame("b", {3, false, 2});
  send_frame("b", {4, false, 2});
  EXPECT_THAT(events, ElementsAre("2:3-3", "decode 0", "decode 2", "decode 3", "2:4"));
}

TEST_F(ViewerTest, IgnoresDecodeOnlyFramesOfSessionThatDrainingEdgeDelivers) {
  start_handover();
  send_frame("a", {0, true, 2});
  send_frame("b", {0, true, 2, 0s, decode_only});
  send_frame("b", {1, false, 2, 0s, decode_only});
  send_frame("b", {2, false, 2});
  send_frame("a", {1, false, 2});
  EXPECT_THAT(events, ElementsAre("1:0", "2:0", "2:1", "2:2"));
}

class CatchUpViewerTest : public ViewerTest {
 protected:
  void SetUp() override {
    start_viewer({"a", "b"}, {.uses_catch_up = true});
    send_frame("a", {0, true});
    events.clear();
  }

  void send_catch_up_frame(const std::string& address, ScriptedFrame script) {
    script.type = NativeMessageType::catch_up_frame;
    script.age = 1s;
    send_frame(address, script);
  }
};

TEST_F(CatchUpViewerTest, LateFrameIsDecodeOnlyAndKeepsThePicture) {
  send_frame("a", {.sequence = 1, .age = 491ms});
  send_frame("a", {2});
  advance_time();
  EXPECT_THAT(events, ElementsAre("1:1-1", "decode 1", "1:2"));
  EXPECT_EQ(edges["a"].requests.size(), 1);
}

TEST_F(CatchUpViewerTest, AudioContinuesAndIsNotRepeated) {
  send_gap("a", 1, 1);
  send_frame("a", {.sequence = 2, .track = Track::audio});
  send_catch_up_frame("a", {1});
  send_gap("a", 3, 3);
  send_catch_up_frame("a", {.sequence = 2, .track = Track::audio});
  send_catch_up_frame("a", {3});
  send_frame("a", {4});
  advance_time();
  EXPECT_THAT(events,
              ElementsAre("1:1-1", "1:2 undecodable", "decode 1", "1:3-3", "decode 3", "1:4"));
  EXPECT_EQ(edges["a"].requests.size(), 1);
}

TEST_F(CatchUpViewerTest, IgnoresFramesThatDoNotContinueTheDecoder) {
  send_frame("a", {1});
  send_gap("a", 2, 3);
  send_catch_up_frame("a", {0, true});
  send_catch_up_frame("a", {1});
  send_catch_up_frame("a", {3});
  send_catch_up_frame("a", {.sequence = 2, .rendition = 1});
  send_catch_up_frame("a", {2});
  send_frame("a", {4});
  EXPECT_THAT(events, ElementsAre("1:1", "1:2-3", "decode 2", "1:4 undecodable"));
}

TEST_F(CatchUpViewerTest, NextEdgeContinuesAnIncompleteCatchUp) {
  send_gap("a", 1, 2);
  send_catch_up_frame("a", {1});
  reset_connection("a");
  EXPECT_EQ(edges["b"].requests.at(0).subscribe().resume_sequence(), 2);
  EXPECT_EQ(edges["b"].requests.at(0).subscribe().resume_decoder_sequence(), 2);
  send_catch_up_frame("b", {2});
  send_frame("b", {3});
  EXPECT_THAT(events, ElementsAre("1:1-2", "decode 1", "decode 2", "1:3"));
}

TEST_F(CatchUpViewerTest, TakesNoFrameThatTheDrainingEdgeMayStillDeliver) {
  start_draining("a");
  send_gap("b", 1, 1);
  send_catch_up_frame("b", {1});
  send_frame("b", {2});
  send_frame("a", {1});
  EXPECT_THAT(events, ElementsAre("1:1", "1:2"));
}

TEST_F(CatchUpViewerTest, TakesTheVideoChainOfAnEdgeWithoutCatchUp) {
  send_gap("a", 0, 2, 2);
  send_frame("a", {0, true, 2, 1s, decode_only});
  send_frame("a", {2, false, 2, 1s, decode_only});
  send_frame("a", {3, false, 2});
  EXPECT_THAT(events, ElementsAre("2:0-2", "decode 0", "decode 2", "2:3"));
}

TEST_F(ViewerTest, DestructionUnsubscribesAndLaterClosesConnection) {
  start_viewer({"a"});
  viewer.reset();
  send_frame("a", {0, true});
  advance_time(3s);
  EXPECT_THAT(events, IsEmpty());
  EXPECT_TRUE(edges["a"].requests.back().has_close());
  EXPECT_EQ(edges["a"].listener, nullptr);
}

TEST_F(ViewerTest, ReportsFramesMissedInFailoverBeforeFirstFrame) {
  start_viewer({"a", "b"});
  advance_time(2s);
  start_draining("a");
  send_frame("b", {60, true});
  EXPECT_THAT(events, ElementsAre("1:unknown", "1:60"));
}

TEST_F(ViewerTest, ReportsOneUnknownGapOfTheCurrentSessionFromTwoEdges) {
  const auto send_unknown_gap = [&](const std::string& address) {
    send_control(address, [](auto& message) {
      to_proto(Epoch{1}, message.mutable_unknown_gap()->mutable_epoch());
    });
  };
  start_handover();
  send_unknown_gap("a");
  send_unknown_gap("b");
  send_frame("a", {0, true, 2});
  send_unknown_gap("b");
  EXPECT_THAT(events, ElementsAre("1:0", "1:unknown", "2:0"));
}

TEST_F(ViewerTest, ReportsAMissedBroadcastAfterTheUnknownEndOfAnEarlierOne) {
  start_viewer({"a"});
  send_frame("a", {0, true});
  for (const uint64_t generation : {1, 3, 3}) {
    send_control("a", [&](auto& message) {
      to_proto(Epoch{generation}, message.mutable_unknown_gap()->mutable_epoch());
    });
  }
  EXPECT_THAT(events, ElementsAre("1:0", "1:unknown", "3:unknown"));
}

TEST_F(ViewerTest, ReportsOverdueFramesWithoutItsEdge) {
  start_viewer({"a"});
  send_frame("a", {.is_keyframe = true, .age = 100ms});
  edges["a"].is_paused = true;
  advance_time(390ms);
  EXPECT_THAT(flow_states, ElementsAre(FlowState::flowing));
  advance_time(20ms);
  EXPECT_THAT(flow_states, ElementsAre(FlowState::flowing, FlowState::overdue));
}

TEST_F(ViewerTest, SubscribesAtTheProbedEdgeIfALossHasPrecededTheSilence) {
  edges["a"].round_trip_time = edges["b"].handshake_duration = 150ms;
  start_viewer({"a", "b"});
  advance_time(1s);
  send_frame("a", {0, true});
  advance_time(150ms);
  edges["a"].is_paused = true;
  advance_time(130ms);
  edges["a"].listener->handle_silence(now);
  advance_time(170ms);
  EXPECT_EQ(edges["b"].requests.size(), 1);
}

TEST_F(ViewerTest, NextEdgeReportsNoOverdueFramesWhileThePreviousOneDelivers) {
  start_handover();
  send_flow_state("b", FlowState::overdue);
  send_frame("a", {1});
  advance_time(frame_deadline - 20ms);
  EXPECT_THAT(flow_states, ElementsAre(FlowState::flowing));
  advance_time(40ms);
  EXPECT_THAT(flow_states, ElementsAre(FlowState::flowing, FlowState::overdue));
}

TEST_F(ViewerTest, ReportsAJoinThatWaitsForAPausedEdge) {
  edges["a"].is_paused = true;
  start_viewer({"a"});
  advance_time(1s);
  EXPECT_THAT(flow_states, ElementsAre(FlowState::overdue));
  advance_time(1s);
  edges["a"].is_paused = false;
  advance_time();
  send_frame("a", {50, true});
  EXPECT_THAT(events, ElementsAre(HasSubstr("unknown"), "1:50"));
}

TEST_F(ViewerTest, ReportsABroadcastThatHasEndedDuringItsSearchForAnEdge) {
  const auto send_end = [&](const std::string& address, uint64_t generation) {
    send_control(address, [&](auto& message) {
      to_proto(Epoch{generation}, message.mutable_stream_status()->mutable_epoch());
      message.mutable_stream_status()->set_state(std::to_underlying(StreamState::ended));
    });
  };
  start_viewer({"a", "b", "c"});
  send_end("a", 1);
  advance_time(2s);
  reset_connection("a");
  send_end("b", 1);
  EXPECT_THAT(events, IsEmpty());
  reset_connection("b");
  send_end("c", 2);
  EXPECT_THAT(events, ElementsAre(HasSubstr("unknown")));
}

TEST_F(ViewerTest, StallAfterTheEdgeHasReadTheSubscriptionIsNoLateJoin) {
  edges["b"].is_paused = true;
  for (const Duration stall : {400ms, 900ms}) {
    start_viewer({"a", "b"});
    send_control("a", [](auto& message) { message.mutable_stream_status(); });
    advance_time(500ms);
    edges["a"].is_paused = true;
    advance_time(stall);
    edges["a"].is_paused = false;
    advance_time(500ms);
    EXPECT_EQ(std::exchange(flow_states, {}).empty(), stall == 400ms);
    send_frame("a", {50, true});
    EXPECT_THAT(std::exchange(events, {}), ElementsAre("1:50"));
    flow_states.clear();
  }
}

TEST_F(ViewerTest, LeavesTheStateOfAJoinToAnEdgeThatAnswers) {
  start_viewer({"a"});
  advance_time(2s);
  EXPECT_THAT(flow_states, IsEmpty());
  send_frame("a", {50, true});
  EXPECT_THAT(events, ElementsAre("1:50"));
}

TEST_F(ViewerTest, StaysIdleUntilItsEdgeFails) {
  start_viewer({"a", "b"});
  send_frame("a", {0, true});
  send_flow_state("a", FlowState::idle);
  advance_time(5s);
  EXPECT_THAT(std::exchange(flow_states, {}), ElementsAre(FlowState::flowing, FlowState::idle));
  reset_connection("a");
  advance_time(300ms);
  send_flow_state("b", FlowState::idle);
  EXPECT_THAT(flow_states, ElementsAre(FlowState::overdue, FlowState::idle));
  EXPECT_THAT(events, ElementsAre("1:0"));
}

TEST_F(ViewerTest, ViewerWhoseFramesAreAllWithheldIsOverdue) {
  for (const bool was_edge_idle : {false, true}) {
    start_viewer({"a"});
    if (was_edge_idle) {
      send_flow_state("a", FlowState::idle);
    }
    send_control("a", [](auto& message) {
      to_proto(Epoch{1}, message.mutable_gap()->mutable_epoch());
      message.mutable_gap()->set_reason(std::to_underlying(GapReason::slow_viewer));
    });
    advance_time(1100ms);
    EXPECT_THAT(std::exchange(flow_states, {}), ElementsAre(FlowState::overdue));
  }
}

TEST_F(ViewerTest, LateFrameEndsTheIdleState) {
  start_viewer({"a"});
  send_frame("a", {0, true});
  send_flow_state("a", FlowState::idle);
  advance_time(5s);
  send_frame("a", {.sequence = 1, .age = 1s});
  advance_time(20ms);
  EXPECT_EQ(flow_states.back(), FlowState::overdue);
}

TEST_F(ViewerTest, ChecksDeadlineAfterListenerHasBlocked) {
  start_viewer({"a"});
  frame_handling_duration = 300ms;
  Bytes bytes;
  for (uint64_t sequence = 0; sequence < 3; ++sequence) {
    std::ranges::copy(encode_frame("a", {sequence, true}), std::back_inserter(bytes));
  }
  send_bytes("a", bytes);
  EXPECT_THAT(events, ElementsAre("1:0", "1:1", "1:2-2"));
}

TEST_F(ViewerTest, ResumesWithItsRendition) {
  start_viewer({"a", "b"});
  send_frame("a", {.is_keyframe = true, .rendition = 2});
  reset_connection("a");
  EXPECT_EQ(edges["b"].requests.at(0).subscribe().resume_rendition(), 2);
}

TEST_F(ViewerTest, HandoverInLowerRenditionEndsAtFirstFrameOfNewEdge) {
  start_viewer({"a", "b"});
  send_frame("a", {.is_keyframe = true, .rendition = 2});
  start_draining("a");
  send_frame("b", {.sequence = 1, .rendition = 2});
  advance_time();
  EXPECT_TRUE(edges["a"].requests.back().has_close());
  EXPECT_THAT(events, ElementsAre("1:0", "1:1"));
}

}  // namespace
}  // namespace zephyr
