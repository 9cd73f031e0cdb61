// A viewer's node fetches a new session's expired keyframe over lossy links, in the simulator.

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace zephyr {
namespace {

constexpr std::string_view fetch_network = R"(
name = "fetch"
duration_s = 60
sites = [
  {name = "src", region = "a", latitude = 0, longitude = 0, nodes = 2},
  {name = "hub", region = "b", latitude = 0, longitude = 1, nodes = 2},
  {name = "dst", region = "c", latitude = 0, longitude = 2, nodes = 6},
]
links = [
  {sites = ["src", "hub"], delay_ms = 70, jitter_ms = 2, loss_percent = 2, capacity_mbps = 100},
  {sites = ["hub", "dst"], delay_ms = 30, jitter_ms = 1, loss_percent = 2, capacity_mbps = 100},
]
)";

/// About 3 Mbit/s.
constexpr Duration frame_interval = 33ms;
constexpr size_t keyframe_bytes = 90'000;
constexpr size_t delta_frame_bytes = 11'000;

class ReferenceFrameFetchTest : public testing::TestWithParam<std::pair<std::string, NodeIndex>>,
                                public SimulationListener {
 protected:
  void handle_core_event(NodeId /*node*/, const CoreEvent& event) override {
    if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      simulation.submit_command(ingest_node, ClaimStream{publisher, name, issued->ticket});
    } else if (holds_alternative<ClaimAccepted>(event)) {
      publish_frame();
    } else if (const auto* delivered = std::get_if<FrameDelivered>(&event)) {
      last_delivered_frame = delivered->frame;
    } else if (holds_alternative<GapReported>(event)) {
      ++gap_count;
    } else if (const auto* fetched = std::get_if<ReferenceFramesFetched>(&event)) {
      fetched_frames = fetched->frames;
      EXPECT_EQ(fetched_frames.back(), last_delivered_frame);
    }
  }

  void publish_frame() {
    simulation.submit_command(ingest_node,
                              PublishFrame{publisher,
                                           {frame_count},
                                           simulation.get_node_time(ingest_node),
                                           {.is_keyframe = frame_count == 0,
                                            .payload = SharedBytes(make_payload(frame_count))}});
    ++frame_count;
    simulation.schedule_action(simulation.get_time() + frame_interval, [this] { publish_frame(); });
  }

  static Bytes make_payload(uint64_t sequence) {
    Bytes payload(sequence == 0 ? keyframe_bytes : delta_frame_bytes,
                  static_cast<uint8_t>(sequence));
    return payload;
  }

  static constexpr PublisherId publisher{1};
  const StreamName name = *StreamName::parse("stream");
  const Scenario scenario = parse_scenario(fetch_network, "fetch");
  const NodeId ingest_node{*scenario.find_site("src"), 0};
  Simulation simulation{{}, scenario, 1, *this};
  uint64_t frame_count = 0;
  int gap_count = 0;
  FramePtr last_delivered_frame;
  std::vector<FramePtr> fetched_frames;
};

TEST_P(ReferenceFrameFetchTest, CompletesWithinReconnectBound) {
  const NodeId viewer_node{*scenario.find_site(GetParam().first), GetParam().second};
  simulation.run_until(5s);
  simulation.submit_command(ingest_node, RequestTicket{publisher, name});
  while (frame_count < 20) {
    simulation.run_for(10ms);
    ASSERT_LT(simulation.get_time(), 10s);
  }
  const Duration subscribe_time = simulation.get_time();
  simulation.submit_command(viewer_node, SetViewerCount{name, 1, true});
  while (fetched_frames.empty()) {
    simulation.submit_command(viewer_node, FetchReferenceFrames{name, true});
    simulation.run_for(10ms);
    ASSERT_LT(simulation.get_time() - subscribe_time, 1s);
  }
  for (size_t index = 0; index < fetched_frames.size(); ++index) {
    const Frame& frame = *fetched_frames[index];
    EXPECT_EQ(frame.sequence.value, index);
    EXPECT_EQ(frame.media.is_keyframe, index == 0);
    EXPECT_EQ(to_bytes(frame.media.payload.get_span()), make_payload(index));
    EXPECT_NEAR(to_seconds(frame.ingest_time - fetched_frames[0]->ingest_time),
                to_seconds(frame_interval) * index, 0.02);
  }
}

TEST_P(ReferenceFrameFetchTest, ArrivesWithTheFirstLiveFramesOfAColdJoin) {
  const NodeId viewer_node{*scenario.find_site(GetParam().first), GetParam().second};
  simulation.run_until(5s);
  simulation.submit_command(ingest_node, RequestTicket{publisher, name});
  simulation.run_for(2s);
  simulation.submit_command(viewer_node, SetViewerCount{name, 1});
  simulation.submit_command(viewer_node, FetchReferenceFrames{name});
  while (!last_delivered_frame) {
    simulation.run_for(1ms);
    ASSERT_LT(simulation.get_time(), 8s);
  }
  // A request that the watch had not carried would follow after this interval.
  simulation.run_for(ReferenceFrameCache::request_interval - 10ms);
  ASSERT_FALSE(fetched_frames.empty());
  EXPECT_EQ(fetched_frames.front()->sequence.value, 0);
}

TEST_P(ReferenceFrameFetchTest, SpeculativeRequestIsAnsweredOnlyFarFromTheIngestNode) {
  const NodeId viewer_node{*scenario.find_site(GetParam().first), GetParam().second};
  simulation.run_until(5s);
  simulation.submit_command(ingest_node, RequestTicket{publisher, name});
  simulation.run_for(2s);
  simulation.submit_command(viewer_node, SetViewerCount{name, 1, true});
  simulation.run_for(1s);
  simulation.submit_command(viewer_node,
                            FetchReferenceFrames{.name = name, .is_speculative = true});
  simulation.run_for(1s);
  EXPECT_EQ(fetched_frames.empty(), viewer_node.site == ingest_node.site);
}

TEST_P(ReferenceFrameFetchTest, JoinJustAfterTheEndOfAWatchHasNoGap) {
  const NodeId viewer_node{*scenario.find_site(GetParam().first), GetParam().second};
  simulation.run_until(5s);
  simulation.submit_command(ingest_node, RequestTicket{publisher, name});
  simulation.run_for(1s);
  for (const Duration pause : {240ms, 280ms, 320ms}) {
    simulation.submit_command(viewer_node, SetViewerCount{name, 1});
    simulation.submit_command(viewer_node, FetchReferenceFrames{name});
    simulation.run_for(2500ms);
    simulation.submit_command(viewer_node, SetViewerCount{name, 0});
    simulation.run_for(pause);
  }
  EXPECT_EQ(gap_count, 0);
}

class StillPictureFetchTest : public ReferenceFrameFetchTest {
 protected:
  void handle_core_event(NodeId node, const CoreEvent& event) override {
    if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      ticket = issued->ticket;
    } else if (!holds_alternative<ClaimAccepted>(event)) {
      ReferenceFrameFetchTest::handle_core_event(node, event);
    }
  }

  void publish_picture(NodeId node, uint32_t attempt, uint64_t sequence, Duration age) {
    simulation.submit_command(
        node, PublishFrame{PublisherId{attempt},
                           {sequence},
                           simulation.get_node_time(node) - age,
                           {.is_keyframe = sequence == 0, .payload = SharedBytes(Bytes(100))}});
    simulation.run_for(1s);
  }

  Bytes ticket;
};

TEST_P(StillPictureFetchTest, FetchesTheRepeatedGroupOfTheNextSessionBeforeItsFirstLivePicture) {
  const NodeId viewer_node{*scenario.find_site(GetParam().first), GetParam().second};
  const NodeId next_ingest_node{*scenario.find_site("hub"), 1};
  simulation.run_until(5s);
  simulation.submit_command(viewer_node, SetViewerCount{name, 1});
  simulation.submit_command(ingest_node, RequestTicket{publisher, name});
  simulation.run_for(1s);
  simulation.submit_command(ingest_node, ClaimStream{publisher, name, ticket, 1});
  simulation.run_for(1s);
  publish_picture(ingest_node, 1, 0, 0s);
  ASSERT_NE(last_delivered_frame, nullptr);
  simulation.submit_command(next_ingest_node, ClaimStream{PublisherId{2}, name, ticket, 2});
  simulation.run_for(1500ms);
  publish_picture(next_ingest_node, 2, 0, 1s);
  simulation.submit_command(viewer_node, FetchReferenceFrames{name, true});
  simulation.run_for(1s);
  publish_picture(next_ingest_node, 2, 1, 0s);
  ASSERT_EQ(fetched_frames.size(), 2);
  EXPECT_EQ(fetched_frames.front()->epoch.attempt, 2);
}

INSTANTIATE_TEST_SUITE_P(ViewerNodes, StillPictureFetchTest, testing::Values(std::pair{"dst", 5}));

INSTANTIATE_TEST_SUITE_P(ViewerNodes, ReferenceFrameFetchTest,
                         testing::Values(std::pair{"src", 0}, std::pair{"src", 1},
                                         std::pair{"hub", 0}, std::pair{"dst", 0},
                                         std::pair{"dst", 5}));

}  // namespace
}  // namespace zephyr
