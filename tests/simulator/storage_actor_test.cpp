// The control part beside a storage actor that lags.

#include "relay/core/storage_actor.h"

#include <gmock/gmock.h>

#include "known_issue.h"
#include "metric_sum.h"
#include "simulator/simulation.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

constexpr NodeId ingest_node{SiteId{0}, 0};
constexpr NodeId viewer_node{SiteId{1}, 0};
constexpr PublisherId publisher{1};
constexpr Duration recorded_frame_interval = 100ms;
constexpr size_t frame_bytes = 20'000;
constexpr uint64_t max_queued_bytes = 100 * frame_bytes;

class StorageActorTest : public testing::Test, public SimulationListener {
 protected:
  void start_session(const PublishOptions& options = {}, uint32_t attempt = 0) {
    simulation.run_until(4s);
    simulation.submit_command(viewer_node, SetViewerCount{name, 1});
    simulation.submit_command(ingest_node, RequestTicket{publisher, name});
    simulation.run_for(1s);
    simulation.submit_command(
        ingest_node,
        ClaimStream{publisher, name, get_events<TicketIssued>().at(0).ticket, attempt, options});
    simulation.run_for(1s);
    ASSERT_THAT(get_events<ClaimAccepted>(), SizeIs(1));
  }

  /// Sends up to `count` frames, and stops when the edge has closed the publisher.
  void send_frames(size_t count, bool has_segments = false) {
    for (; count > 0 && get_events<PublisherClosed>().empty(); --count, ++frame_count) {
      const bool is_first = frame_count % 20 == 0;
      PublishFrame frame{.publisher = publisher,
                         .sequence = {frame_count},
                         .ingest_time = simulation.get_node_time(ingest_node),
                         .media = {.is_keyframe = is_first,
                                   .decode_time = recorded_frame_interval * frame_count,
                                   .configuration = is_first ? configuration : nullptr,
                                   .payload = SharedBytes(Bytes(frame_bytes))}};
      if (has_segments) {
        frame.segment = {static_cast<uint32_t>(frame_count / 20), is_first, frame_count % 20 == 19};
      }
      simulation.submit_command(ingest_node, std::move(frame));
      simulation.run_for(recorded_frame_interval);
    }
  }

  /// Returns the number of frames in the recording, all of whose segments must be durable.
  size_t count_replayed_frames() {
    simulation.submit_command(viewer_node, ListSegments{RequestId{0}, name});
    simulation.run_for(2s);
    const auto segments = get_events<SegmentsListed>().back().segments.value();
    uint64_t request = 0;
    for (const SegmentInfo& segment : segments) {
      EXPECT_TRUE(segment.is_durable);
      simulation.submit_command(viewer_node, FetchSegment{RequestId{++request}, name, segment.id});
    }
    simulation.run_for(5s);
    size_t count = 0;
    for (const SegmentFetched& fetched : get_events<SegmentFetched>()) {
      count += parse_segment(fetched.bytes.value()).value().frames.size();
    }
    return count;
  }

  template <typename Event>
  [[nodiscard]] std::vector<Event> get_events() const {
    std::vector<Event> matches;
    for (const CoreEvent& event : events) {
      if (const auto* const match = std::get_if<Event>(&event)) {
        matches.push_back(*match);
      }
    }
    return matches;
  }

  [[nodiscard]] const NodeCore& get_core() const { return *simulation.find_core(ingest_node); }
  void handle_core_event(NodeId /*node*/, const CoreEvent& event) override {
    events.push_back(event);
  }

  const StreamName name = *StreamName::parse("show");
  const std::shared_ptr<const CodecConfiguration> configuration =
      std::make_shared<CodecConfiguration>(Codec::opaque);
  std::vector<CoreEvent> events;
  uint64_t frame_count = 0;
  const Scenario scenario = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/small.toml");
  Simulation simulation{
      {.node = {.storage = {.max_queued_bytes = max_queued_bytes}}}, scenario, 1, *this};
};

TEST_F(StorageActorTest, PausedActorsDelayNoFrameAndLoseNone) {
  start_session();
  for (const NodeId node : scenario.list_nodes()) {
    simulation.pause_storage(node, 6s);
  }
  send_frames(50);
  simulation.submit_command(ingest_node, ClosePublisher{publisher, true});
  simulation.run_for(500ms);
  EXPECT_THAT(get_events<FrameDelivered>(), SizeIs(50));
  EXPECT_TRUE(get_core().has_pending_segments());
  simulation.run_for(3s);
  EXPECT_FALSE(get_core().has_pending_segments());
  EXPECT_EQ(count_replayed_frames(), 50);
}

TEST_F(StorageActorTest, KnownIssueStarvedActorInterruptsNoLiveStream) {
  constexpr size_t sent_count = 3 * max_queued_bytes / frame_bytes / 2;
  start_session();
  simulation.pause_storage(ingest_node, sent_count * recorded_frame_interval);
  send_frames(sent_count);
  simulation.run_for(1s);
  expect_known_issue([&] { EXPECT_EQ(get_events<PublisherClosed>().size(), 0); });
}

TEST_F(StorageActorTest, SlowThreadStartsOneSegmentOfItsBacklogPerIteration) {
  constexpr size_t segment_bytes = 20 * frame_bytes;
  start_session();
  simulation.pause_storage(ingest_node, 20s);
  send_frames(81);
  StorageActor& actor = get_core().get_storage().get_actor();
  TimePoint now = simulation.get_node_time(ingest_node);
  double pending_bytes = 0;
  while (actor.get_next_wakeup() == TimePoint::min()) {
    actor.run_iteration([&] { return now += 1ms; });
    const double previous_bytes =
        std::exchange(pending_bytes, sum_metric(actor, "storage_pending_bytes"));
    ASSERT_LT(pending_bytes - previous_bytes, 2 * segment_bytes);
  }
  EXPECT_GE(pending_bytes, 4 * segment_bytes);
}

TEST_F(StorageActorTest, FullQueueClosesPublisherAndKeepsItsAdmittedFrames) {
  start_session();
  simulation.pause_storage(ingest_node, 20s);
  send_frames(150);
  ASSERT_THAT(get_events<PublisherClosed>(), SizeIs(1));
  EXPECT_EQ(get_events<PublisherClosed>()[0].reason, CloseReason::unavailable);
  EXPECT_LT(sum_metric(get_core(), "storage_queued_bytes"), max_queued_bytes + 3 * frame_bytes);

  simulation.submit_command(ingest_node, ListSegments{RequestId{0}, name});
  simulation.run_for(10ms);
  EXPECT_THAT(get_events<SegmentsListed>().at(0).segments.error().message, HasSubstr("is full"));
  simulation.run_for(15s);
  EXPECT_EQ(count_replayed_frames(), frame_count);
}

TEST_F(StorageActorTest, FullQueueClosesOnlyThePublisherThatFilledIt) {
  constexpr PublisherId flooder{2};
  const StreamName other_name = *StreamName::parse("other");
  start_session();
  simulation.submit_command(ingest_node, RequestTicket{flooder, other_name});
  simulation.run_for(1s);
  simulation.submit_command(
      ingest_node, ClaimStream{flooder, other_name, get_events<TicketIssued>().at(1).ticket});
  simulation.run_for(1s);
  simulation.pause_storage(ingest_node, 2s);
  for (uint64_t index = 0; index < max_queued_bytes / frame_bytes + 2; ++index) {
    simulation.submit_command(ingest_node,
                              PublishFrame{.publisher = flooder,
                                           .sequence = {index},
                                           .ingest_time = simulation.get_node_time(ingest_node),
                                           .media = {.is_keyframe = true,
                                                     .configuration = configuration,
                                                     .payload = SharedBytes(Bytes(frame_bytes))}});
  }
  simulation.run_for(100ms);
  ASSERT_THAT(get_events<PublisherClosed>(), SizeIs(1));
  EXPECT_EQ(get_events<PublisherClosed>()[0].publisher, flooder);
  events.clear();
  send_frames(40);
  EXPECT_EQ(frame_count, 40);
}

TEST_F(StorageActorTest, SendsNoEventAfterPublisherHasClosed) {
  start_session({.has_client_segments = true});
  send_frames(20, true);
  simulation.submit_command(ingest_node, UploadSegment{publisher, 7, SharedBytes(Bytes(99))});
  // The actor then produces the rejection before it reads the close.
  simulation.pause_storage(ingest_node, 1s);
  simulation.submit_command(ingest_node, ClosePublisher{publisher, true});
  const size_t acknowledged_count = get_events<SegmentAcknowledged>().size();
  simulation.run_for(4s);
  EXPECT_THAT(get_events<PublisherClosed>(), SizeIs(0));
  EXPECT_THAT(get_events<SegmentAcknowledged>(), SizeIs(acknowledged_count));
  EXPECT_EQ(count_replayed_frames(), 20);
}

TEST_F(StorageActorTest, ResumableBroadcastStillRunsAfterItsRegistrarsRestart) {
  start_session({}, /*attempt=*/1);
  send_frames(50);
  for (const NodeId node : scenario.list_nodes()) {
    simulation.restart_node(node);
  }
  simulation.run_for(5s);
  simulation.submit_command(viewer_node, ListSegments{RequestId{0}, name});
  simulation.run_for(2s);
  EXPECT_FALSE(get_events<SegmentsListed>().at(0).broadcasts.at(0).is_finished);
}

TEST_F(StorageActorTest, BroadcastWithoutTicketEndsWithTheBootOfItsIngestNode) {
  start_session();
  send_frames(50);
  for (const std::vector<NodeId>& nodes : {std::vector{ingest_node}, scenario.list_nodes()}) {
    for (const NodeId node : nodes) {
      simulation.restart_node(node);
    }
    simulation.run_for(4s);
    simulation.submit_command(viewer_node, ListSegments{RequestId{nodes.size()}, name});
    simulation.run_for(1s);
    const SegmentsListed listing = get_events<SegmentsListed>().back();
    ASSERT_EQ(listing.request, RequestId{nodes.size()});
    EXPECT_THAT(listing.segments.value(), testing::Not(SizeIs(0)));
    EXPECT_TRUE(listing.is_finished) << nodes.size();
  }
}

TEST_F(StorageActorTest, BroadcastWithoutTicketRunsWhileItsPausedIngestNodeCanResume) {
  start_session();
  send_frames(50);
  simulation.pause_node(ingest_node, 60s);
  for (const Duration delay : {4s, 20s}) {
    simulation.run_for(delay);
    const RequestId request{static_cast<uint64_t>(delay.count())};
    simulation.submit_command(viewer_node, ListSegments{request, name});
    simulation.run_for(1s);
    const SegmentsListed listing = get_events<SegmentsListed>().back();
    ASSERT_EQ(listing.request, request);
    EXPECT_THAT(listing.segments.value(), testing::Not(SizeIs(0)));
    EXPECT_EQ(listing.is_finished, delay != 4s);
  }
}

TEST_F(StorageActorTest, ListingTellsOfLaterBroadcastThatHasNoSegmentYet) {
  start_session();
  send_frames(50);
  simulation.submit_command(viewer_node, RequestTicket{PublisherId{2}, name});
  simulation.run_for(1s);
  simulation.submit_command(
      viewer_node,
      ClaimStream{
          PublisherId{2}, name, get_events<TicketIssued>().at(1).ticket, 0, {.record = false}});
  simulation.run_for(3s);
  simulation.submit_command(viewer_node, ListSegments{RequestId{0}, name});
  simulation.run_for(2s);
  const SegmentsListed listing = get_events<SegmentsListed>().at(0);
  EXPECT_FALSE(listing.is_finished);
  EXPECT_TRUE(listing.broadcasts.at(0).is_finished);
}

TEST_F(StorageActorTest, CancelledRequestGetsNoAnswer) {
  start_session();
  simulation.submit_command(viewer_node, ListSegments{RequestId{1}, name});
  simulation.submit_command(viewer_node, ListSegments{RequestId{2}, name});
  simulation.submit_command(viewer_node, CancelRequest{RequestId{1}});
  simulation.run_for(2s);
  ASSERT_THAT(get_events<SegmentsListed>(), SizeIs(1));
  EXPECT_EQ(get_events<SegmentsListed>().front().request, RequestId{2});
}

TEST_F(StorageActorTest, InvalidUploadClosesPublisher) {
  start_session({.has_client_segments = true});
  simulation.submit_command(ingest_node, UploadSegment{publisher, 7, SharedBytes(Bytes(99))});
  simulation.run_for(10ms);
  ASSERT_THAT(get_events<PublisherClosed>(), SizeIs(1));
  EXPECT_EQ(get_events<PublisherClosed>()[0].reason, CloseReason::rejected);
  EXPECT_FALSE(get_core().has_publishers());
}

TEST_F(StorageActorTest, UploadWithTooManyFramesClosesPublisher) {
  start_session({.has_client_segments = true});
  SegmentBuilder builder;
  ASSERT_TRUE(builder.try_add_frame({}));
  Bytes bytes = to_bytes(builder.encode_segment({}).get_span());
  bytes.resize(bytes.size() - 4);
  bytes[34] = 1;  // Adds 65,536 to the declared frame count.
  ByteWriter(bytes).write_uint<4>(compute_crc32c(bytes));
  simulation.submit_command(ingest_node, UploadSegment{publisher, 0, SharedBytes(bytes)});
  simulation.run_for(10ms);
  ASSERT_THAT(get_events<PublisherClosed>(), SizeIs(1));
  EXPECT_THAT(get_events<PublisherClosed>()[0].detail,
              HasSubstr("65537 frames; the limit is 65536"));
}

TEST_F(StorageActorTest, UnrecordedPublisherQueuesNothing) {
  start_session({.record = false});
  simulation.pause_storage(ingest_node, 20s);
  send_frames(150);
  EXPECT_EQ(frame_count, 150);
  EXPECT_FALSE(get_core().has_pending_segments());
}

TEST_F(StorageActorTest, BulkPacketsBypassTheControlPart) {
  start_session();
  send_frames(61);
  simulation.run_for(1s);
  double message_count = 0;
  for (const NodeId node : scenario.list_nodes()) {
    message_count += sum_metric(simulation.find_core(node)->get_storage().get_actor(),
                                "messages_received_total");
  }
  EXPECT_GE(message_count, 60 * frame_bytes / (64 << 10));
  EXPECT_GT(get_core().get_storage().get_highest_generation(), 0);
}

}  // namespace
}  // namespace zephyr
