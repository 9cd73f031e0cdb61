// Publisher takeovers on the twelve-site topology, with every module of the core.

#include <gtest/gtest.h>

#include "known_issue.h"
#include "metric_sum.h"
#include "simulator/simulation.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

constexpr uint64_t stream_count = 12;
constexpr Duration takeover_frame_interval = 33ms;

class TakeoverTest : public testing::Test, public SimulationListener {
 protected:
  struct Session {
    NodeId node;
    bool is_accepted = false;
    FrameSequence next_sequence;
  };

  static StreamName get_name(PublisherId publisher) {
    return *StreamName::parse(
        fmt::format("southeast-asia.{}", std::to_underlying(publisher) % stream_count));
  }

  static SharedBytes create_payload(FrameSequence sequence) {
    Bytes payload;
    ByteWriter(payload).write_varint(sequence.value);
    payload.resize(100);
    return SharedBytes(std::move(payload));
  }

  static void add_sequences(const SharedBytes& segment, std::set<uint64_t>& sequences) {
    const std::vector<MediaFrame> frames = parse_segment(segment).value().frames;
    for (const MediaFrame& frame : frames) {
      sequences.insert(ByteReader(frame.payload.get_span()).read_varint());
    }
  }

  /// Of the first stream.
  std::set<uint64_t> list_recovered_sequences(NodeId edge) {
    std::set<uint64_t> sequences;
    for (const auto& [id, bytes] :
         simulation_.get_spool_disk(edge).get_snapshot().recovered_segments) {
      if (id.stream == get_name(PublisherId{0}).get_id()) {
        add_sequences(bytes, sequences);
      }
    }
    return sequences;
  }

  /// The distinct frames of the first session in its broadcast or in a recovered recording.
  uint64_t count_kept_frames(NodeId edge) {
    count_recorded_frames();
    std::set<uint64_t> sequences = list_recovered_sequences(edge);
    sequences.merge(std::exchange(fetched_sequences_, {}));
    return sequences.size();
  }

  NodeId get_node(std::string_view site) const { return {*scenario_.find_site(site), 0}; }

  /// Starts a session of every stream, with the stream's ticket if it has one.
  void start_sessions(std::string_view site) {
    for (uint64_t index = 0; index < stream_count; ++index) {
      const PublisherId publisher{sessions_.size()};
      sessions_[publisher].node = get_node(site);
      if (tickets_.contains(get_name(publisher).get_id())) {
        send_claim(publisher);
      } else {
        simulation_.submit_command(get_node(site), RequestTicket{publisher, get_name(publisher)});
      }
    }
  }

  void send_claim(PublisherId publisher) {
    const StreamName name = get_name(publisher);
    simulation_.submit_command(
        sessions_[publisher].node,
        ClaimStream{publisher, name, tickets_[name.get_id()],
                    static_cast<uint32_t>(std::to_underlying(publisher) / stream_count)});
  }

  void send_frames_for(Duration duration) {
    for (Duration time{}; time < duration; time += takeover_frame_interval) {
      for (auto& [publisher, session] : sessions_) {
        if (session.is_accepted) {
          media_.payload = create_payload(session.next_sequence);
          simulation_.submit_command(
              session.node,
              PublishFrame{publisher,
                           std::exchange(session.next_sequence, session.next_sequence + 1),
                           simulation_.get_node_time(session.node), media_});
        }
      }
      simulation_.run_for(takeover_frame_interval);
    }
  }

  void start_watched_sessions(std::string_view publisher_site, std::string_view viewer_site) {
    simulation_.run_until(4s);
    simulation_.submit_command(get_node(viewer_site), SetViewerCount{get_name(PublisherId{0}), 1});
    start_sessions(publisher_site);
    send_frames_for(2s);
  }

  /// Of the first session of the first stream, whose segments must have consecutive indexes.
  uint64_t count_recorded_frames() {
    const StreamName name = get_name(PublisherId{0});
    simulation_.submit_command(get_node("cgk"), ListSegments{RequestId{0}, name});
    simulation_.run_for(1s);
    uint32_t index = 0;
    for (const SegmentInfo& segment : listed_segments_) {
      if (segment.id.index == index) {
        simulation_.submit_command(get_node("cgk"),
                                   FetchSegment{RequestId{++index}, name, segment.id});
      }
    }
    simulation_.run_for(1s);
    return std::exchange(fetched_frame_count_, 0);
  }

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    if (const auto* listed = std::get_if<SegmentsListed>(&event)) {
      listed_segments_ = listed->segments.value();
      listed_timeline_ = listed->timeline;
      is_listing_finished_ = listed->is_finished;
    } else if (const auto* fetched = std::get_if<SegmentFetched>(&event)) {
      fetched_frame_count_ += parse_segment(fetched->bytes.value()).value().frames.size();
      add_sequences(*fetched->bytes, fetched_sequences_);
    } else if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      tickets_[get_name(issued->publisher).get_id()] = issued->ticket;
      send_claim(issued->publisher);
    } else if (const auto* accepted = std::get_if<ClaimAccepted>(&event)) {
      sessions_[accepted->publisher].is_accepted = true;
    } else if (const auto* state = std::get_if<StreamStateChanged>(&event)) {
      end_sequences_[node] = state->end_sequence;
    } else if (const auto* reported = std::get_if<GapReported>(&event)) {
      if (reported->gap.epoch.attempt == 0) {
        first_session_gap_end_ = reported->gap.last + 1;
      }
      ++gap_count_;
    } else if (const auto* reached = std::get_if<WatermarkReached>(&event)) {
      watermark_count_ += reached->received.watermark.end.value > 0 ? 1 : 0;
    } else if (const auto* delivered = std::get_if<FrameDelivered>(&event)) {
      configuration_count_ += delivered->frame->media.configuration ? 1 : 0;
      if (delivered->frame->epoch.attempt == 1) {
        first_frames_.try_emplace({node, delivered->frame->stream}, delivered->frame->sequence);
      }
    }
  }

  Scenario scenario_ = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/publisher-switch.toml");
  Simulation simulation_{{.step_interval = 1ms}, scenario_, 1, *this};
  std::map<PublisherId, Session> sessions_;
  std::map<StreamId, Bytes> tickets_;
  MediaFrame media_{.payload = SharedBytes(Bytes(100))};
  std::vector<SegmentInfo> listed_segments_;
  std::vector<TimelineEntry> listed_timeline_;
  bool is_listing_finished_ = false;
  uint64_t fetched_frame_count_ = 0;
  std::set<uint64_t> fetched_sequences_;
  size_t configuration_count_ = 0;
  size_t gap_count_ = 0;
  /// Of sessions that have sent a frame.
  size_t watermark_count_ = 0;
  FrameSequence first_session_gap_end_;
  std::map<NodeId, FrameSequence> end_sequences_;
  /// For each viewer, the first frame that it received of the second session.
  std::map<std::pair<NodeId, StreamId>, FrameSequence> first_frames_;
};

/// The parameter is the site of the first sessions; cgk is the root of some of the streams.
class RootFailureTest : public TakeoverTest, public testing::WithParamInterface<const char*> {};

TEST_P(RootFailureTest, LosesNoFrameOfTheNextSession) {
  simulation_.run_until(4s);
  for (const NodeId node : scenario_.list_nodes()) {
    for (uint64_t index = 0; index < stream_count; ++index) {
      simulation_.submit_command(node, SetViewerCount{get_name(PublisherId{index}), 1});
    }
  }
  start_sessions(GetParam());
  send_frames_for(8s);
  simulation_.kill_node(get_node("cgk"));
  start_sessions("bkk");
  send_frames_for(2s);
  EXPECT_EQ(first_frames_.size(), stream_count * (scenario_.sites.size() - 1));
  for (const auto& [viewer, sequence] : first_frames_) {
    EXPECT_EQ(sequence.value, 0) << "at " << scenario_.get_site(viewer.first.site).name;
  }
}

INSTANTIATE_TEST_SUITE_P(Sites, RootFailureTest, testing::Values("sin", "cgk"));

TEST_F(TakeoverTest, LosesNoFrameWhenTheLeasesLapseBriefly) {
  const NodeId edge = get_node("sin");
  start_watched_sessions("sin", "sin");
  simulation_.pause_node(get_node("cgk"), 450ms);
  simulation_.pause_node(get_node("bkk"), 450ms);
  send_frames_for(2s);
  EXPECT_GT(sum_metric(*simulation_.find_core(edge), "session_failed_lease_checks_total"), 0);
  EXPECT_EQ(gap_count_, 0);
}

TEST_F(TakeoverTest, SendsHeldFramesWithoutWaitingForTheNextFrame) {
  const NodeId edge = get_node("sin");
  start_watched_sessions("sin", "sin");
  simulation_.pause_node(get_node("cgk"), 650ms);
  simulation_.pause_node(get_node("bkk"), 650ms);
  send_frames_for(600ms);
  const auto count_missing_frames = [&] {
    return sessions_[PublisherId{0}].next_sequence.value -
           sum_metric(simulation_, "egress_frames_total", edge);
  };
  EXPECT_GT(count_missing_frames(), 0);
  simulation_.run_for(1s);
  EXPECT_EQ(count_missing_frames(), 0);
}

TEST_F(TakeoverTest, RepeatsTheConfigurationOnlyOnTheFirstAudioFrames) {
  start_watched_sessions("sin", "fra");
  media_.configuration = std::make_shared<CodecConfiguration>();
  send_frames_for(takeover_frame_interval);
  media_ = {.track = Track::audio};
  send_frames_for(4s);
  EXPECT_EQ(configuration_count_, 1 + 20);
}

TEST_F(TakeoverTest, NamesNoFrameThatAStalledIngestNodeNeverRead) {
  start_watched_sessions("sin", "fra");
  simulation_.pause_node(get_node("sin"), 5s);
  send_frames_for(1500ms);
  start_sessions("bkk");
  send_frames_for(5s);
  EXPECT_FALSE(first_frames_.empty());
  EXPECT_EQ(first_session_gap_end_.value, 0);
  // Without one, the edge ends the session with an unknown gap.
  EXPECT_EQ(watermark_count_, 0);
}

TEST_F(TakeoverTest, ReportsTheLastFramesOfASessionThatClosesWithoutLeases) {
  start_watched_sessions("sin", "sin");
  simulation_.set_node_isolated(get_node("sin"), true);
  send_frames_for(2s);
  EXPECT_EQ(watermark_count_, 0) << "a session with held frames is not idle";
  simulation_.submit_command(get_node("sin"), ClosePublisher{PublisherId{0}});
  simulation_.run_for(3s);
  EXPECT_EQ(first_session_gap_end_.value, sessions_[PublisherId{0}].next_sequence.value);
}

TEST_F(TakeoverTest, RecordsHeldFramesOfASessionThatNeverResumes) {
  const NodeId edge = get_node("sin");
  start_watched_sessions("sin", "sin");
  simulation_.set_node_isolated(edge, true);
  send_frames_for(2s);
  simulation_.run_for(40s);
  simulation_.set_node_isolated(edge, false);
  simulation_.run_for(10s);
  EXPECT_EQ(sum_metric(*simulation_.find_core(edge), "unleased_frames_total"), 0);
  EXPECT_EQ(count_recorded_frames(), sessions_[PublisherId{0}].next_sequence.value);
}

TEST_F(TakeoverTest, RecordsOnlyTheHeldFramesThatPrecedeATakeover) {
  const NodeId edge = get_node("sin");
  start_watched_sessions("sin", "sin");
  simulation_.set_node_isolated(edge, true);
  send_frames_for(2s);
  const uint64_t min_count = sessions_[PublisherId{0}].next_sequence.value;
  // Exceeds the tolerance for clock rates, which is 5% of the time from the takeover to the query.
  send_frames_for(1s);
  start_sessions("bkk");
  const uint64_t max_count = sessions_[PublisherId{0}].next_sequence.value;
  send_frames_for(5s);
  ASSERT_TRUE(sessions_[PublisherId{stream_count}].is_accepted);
  simulation_.set_node_isolated(edge, false);
  simulation_.run_for(10s);
  const uint64_t count = count_recorded_frames();
  EXPECT_GE(count, min_count);
  EXPECT_LE(count, max_count);
  EXPECT_GT(*list_recovered_sequences(edge).rbegin(), max_count);
}

TEST_F(TakeoverTest, KeepsHeldFramesAfterTwoTakeovers) {
  const NodeId edge = get_node("sin");
  start_watched_sessions("sin", "sin");
  simulation_.set_node_isolated(edge, true);
  send_frames_for(2s);
  for (const std::string_view site : {"bkk", "cgk"}) {
    simulation_.run_for(2s);
    start_sessions(site);
  }
  simulation_.run_for(2s);
  simulation_.set_node_isolated(edge, false);
  simulation_.run_for(10s);
  EXPECT_EQ(count_kept_frames(edge), sessions_[PublisherId{0}].next_sequence.value);
  EXPECT_TRUE(simulation_.get_spool_disk(edge).get_snapshot().files.empty());
}

/// The parameter says whether another session starts while the edge is down.
class KilledEdgeTest : public TakeoverTest, public testing::WithParamInterface<bool> {};

TEST_P(KilledEdgeTest, KeepsItsHeldFramesAndReplaysOnlyProvenOnes) {
  const NodeId edge = get_node("sin");
  start_watched_sessions("sin", "sin");
  simulation_.set_node_isolated(edge, true);
  send_frames_for(2s);
  const uint64_t sent_count = sessions_[PublisherId{0}].next_sequence.value;
  simulation_.run_for(1s);
  simulation_.kill_node(edge);
  if (GetParam()) {
    start_sessions("bkk");
  }
  simulation_.run_for(5s);
  simulation_.set_node_isolated(edge, false);
  simulation_.restart_node(edge);
  simulation_.run_for(20s);
  EXPECT_EQ(count_recorded_frames() == sent_count, !GetParam());
  EXPECT_EQ(list_recovered_sequences(edge).empty(), !GetParam());
  EXPECT_EQ(count_kept_frames(edge), sent_count);
  EXPECT_TRUE(simulation_.get_spool_disk(edge).get_snapshot().files.empty());
}

INSTANTIATE_TEST_SUITE_P(Takeovers, KilledEdgeTest, testing::Bool());

TEST_F(TakeoverTest, RecordsEveryHeldFrameWhenTheLeasesResume) {
  const NodeId edge = get_node("sin");
  start_watched_sessions("sin", "sin");
  simulation_.set_node_isolated(edge, true);
  send_frames_for(3s);
  EXPECT_FALSE(simulation_.get_spool_disk(edge).get_snapshot().files.empty());
  simulation_.set_node_isolated(edge, false);
  send_frames_for(5s);
  simulation_.submit_command(edge, ClosePublisher{PublisherId{0}, true});
  simulation_.run_for(10s);
  EXPECT_EQ(count_recorded_frames(), sessions_[PublisherId{0}].next_sequence.value);
  EXPECT_TRUE(list_recovered_sequences(edge).empty());
}

TEST_F(TakeoverTest, RecoversFramesThatWaitForATicketOnlyWithoutAnAcceptance) {
  simulation_.run_until(4s);
  const NodeId isolated_edge = get_node("sin");
  simulation_.set_node_isolated(isolated_edge, true);
  for (const std::string_view site : {"sin", "bkk"}) {
    const PublisherId publisher{sessions_.size()};
    start_sessions(site);
    for (uint64_t sequence = 0; sequence < 10; ++sequence) {
      simulation_.submit_command(
          get_node(site), KeepUnclaimedFrame{publisher, {.payload = create_payload({sequence})}});
    }
  }
  simulation_.run_for(10s);
  EXPECT_EQ(list_recovered_sequences(isolated_edge).size(), 10);
  EXPECT_TRUE(sessions_[PublisherId{stream_count}].is_accepted);
  EXPECT_TRUE(list_recovered_sequences(get_node("bkk")).empty());
  EXPECT_TRUE(simulation_.get_spool_disk(get_node("bkk")).get_snapshot().files.empty());
}

/// The parameter says whether the edge is absent until its broadcast is sealed.
class ReturningEdgeTest : public TakeoverTest, public testing::WithParamInterface<bool> {};

TEST_P(ReturningEdgeTest, FinishedBroadcastGainsALatePartOnlyAfterItsSeal) {
  const NodeId edge = get_node("sin");
  media_.is_keyframe = true;
  start_watched_sessions("sin", "sin");
  media_.decode_time = 2s;
  send_frames_for(1s);
  simulation_.set_node_isolated(edge, true);
  send_frames_for(2s);
  simulation_.run_for(GetParam() ? 50s : 20s);
  const uint64_t finished_count = count_recorded_frames();
  ASSERT_TRUE(is_listing_finished_ && !listed_segments_.empty());
  const std::vector<TimelineEntry> sealed_timeline = listed_timeline_;
  simulation_.set_node_isolated(edge, false);
  simulation_.run_for(10s);
  EXPECT_GT(count_recorded_frames(), finished_count);
  EXPECT_TRUE(is_listing_finished_);
  ASSERT_GT(listed_timeline_.size(), sealed_timeline.size());
  for (size_t index = 0; index < listed_timeline_.size(); ++index) {
    const TimelineEntry& entry = listed_timeline_[index];
    EXPECT_EQ(entry.is_late, GetParam() && index >= sealed_timeline.size());
    if (index < sealed_timeline.size()) {
      EXPECT_EQ(entry.info.id, sealed_timeline.at(index).info.id);
      EXPECT_EQ(entry.info.size_bytes, sealed_timeline.at(index).info.size_bytes);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Absences, ReturningEdgeTest, testing::Bool());

/// The parameter says whether the publisher leaves during the lapse.
class LongLapseTest : public TakeoverTest, public testing::WithParamInterface<bool> {};

TEST_P(LongLapseTest, AdmitsEveryHeldFrameWhenTheLeasesResume) {
  const NodeId edge = get_node("sin");
  start_watched_sessions("sin", "sin");
  simulation_.set_node_isolated(edge, true);
  send_frames_for(1s);
  if (GetParam()) {
    simulation_.submit_command(edge, ClosePublisher{PublisherId{0}, true});
  } else {
    // 100 frames of 24 Mbit/s, and as many audio frames as 6 s have.
    const SharedBytes large_payload(Bytes(100'000));
    Session& session = sessions_[PublisherId{0}];
    for (int index = 0; index < 400; ++index) {
      simulation_.submit_command(
          edge, PublishFrame{PublisherId{0},
                             std::exchange(session.next_sequence, session.next_sequence + 1),
                             simulation_.get_node_time(edge),
                             index < 100 ? MediaFrame{.payload = large_payload} : media_});
    }
  }
  simulation_.run_for(2500ms);
  simulation_.set_node_isolated(edge, false);
  simulation_.run_for(10s);
  EXPECT_GT(sum_metric(*simulation_.find_core(edge), "session_failed_lease_checks_total"), 0);
  EXPECT_EQ(sum_metric(*simulation_.find_core(edge), "unleased_frames_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Publishers, LongLapseTest, testing::Bool());

TEST_F(TakeoverTest, WaitsForNoLongerLeaseIfTheOldSiteStopsReceiving) {
  start_watched_sessions("cgk", "bkk");
  send_frames_for(1s);
  const SiteId old_site = get_node("cgk").site;
  for (DirectionIndex direction = 0; direction < scenario_.get_direction_count(); ++direction) {
    if (scenario_.get_destination_site(direction) == old_site) {
      simulation_.get_link(scenario_.get_source_site(direction), old_site).set_failed(true);
    }
  }
  send_frames_for(430ms);
  start_sessions("bkk");
  simulation_.run_for(500ms);
  EXPECT_TRUE(sessions_[PublisherId{stream_count}].is_accepted);
}

/// The parameter is `ClosePublisher::ends_stream`.
class SessionEndTest : public TakeoverTest, public testing::WithParamInterface<bool> {};

TEST_P(SessionEndTest, TellsTheEndSequenceToAnIsolatedEdgeAndToALaterOne) {
  constexpr uint64_t lost_frame_count = 3;
  start_watched_sessions("sin", "fra");
  simulation_.set_node_isolated(get_node("fra"), true);
  send_frames_for(500ms);
  simulation_.submit_command(get_node("sin"),
                             ClosePublisher{PublisherId{0}, GetParam(), lost_frame_count});
  simulation_.run_for(100ms);
  const uint64_t expected_end = sessions_[PublisherId{0}].next_sequence.value + lost_frame_count;

  simulation_.submit_command(get_node("bkk"), SetViewerCount{get_name(PublisherId{0}), 1, true});
  simulation_.run_for(1s);
  EXPECT_EQ(end_sequences_[get_node("bkk")].value, expected_end);

  simulation_.run_for(12s);
  simulation_.set_node_isolated(get_node("fra"), false);
  simulation_.run_for(8s);
  EXPECT_EQ(end_sequences_[get_node("fra")].value, expected_end);
}

INSTANTIATE_TEST_SUITE_P(EndsStream, SessionEndTest, testing::Bool());

}  // namespace
}  // namespace zephyr
