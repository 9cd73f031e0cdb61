#include <gtest/gtest.h>

#include "forwarding/test_overlay.h"

namespace zephyr {
namespace {

constexpr uint64_t stream_count = 8;

/// Site 0 reaches site 3 through site 1 or, more slowly, through site 2.
std::vector<TestLink> make_diamond_links(double loss_percent = 0) {
  return {{0, 1, {.delay_ms = 20}},
          {1, 3, {.delay_ms = 20, .loss_percent = loss_percent}},
          {0, 2, {.delay_ms = 40}},
          {2, 3, {.delay_ms = 40}}};
}

void start_streams(TestOverlay& overlay, NodeId ingest_node, const std::vector<NodeId>& viewers) {
  for (uint64_t index = 0; index < stream_count; ++index) {
    overlay.start_stream(StreamId{index}, ingest_node, viewers);
  }
  overlay.run_for(1s);
}

/// Lets the streams continue, finishes them, and counts the frames that `viewer` did not get.
uint64_t count_lost_frames(TestOverlay& overlay, NodeId viewer) {
  overlay.run_for(1500ms);
  overlay.finish_streams();
  uint64_t lost_count = 0;
  for (uint64_t index = 0; index < stream_count; ++index) {
    const StreamLog& log = overlay.get_log(viewer, StreamId{index});
    EXPECT_EQ(log.next_sequence.value().value, overlay.get_sent_frame_count(StreamId{index}));
    lost_count += overlay.get_sent_frame_count(StreamId{index}) - log.sequences.size();
  }
  return lost_count;
}

TEST(LocalRepairTest, LosesNoFrameWhenTheFirstLinkFails) {
  TestOverlay overlay({1, 1, 1, 1}, make_diamond_links());
  start_streams(overlay, make_node(0), {make_node(1), make_node(3)});
  overlay.set_link_failed(0, 1, true);
  EXPECT_EQ(count_lost_frames(overlay, make_node(3)), 0);
  EXPECT_EQ(count_lost_frames(overlay, make_node(1)), 0);
  EXPECT_LT(overlay.get_log(make_node(3), StreamId{0}).max_stall, 250ms);
}

TEST(LocalRepairTest, LosesNoFrameWhenATransitLinkFailsInEitherDirection) {
  for (const auto& [from, to] : {std::pair{1, 3}, {3, 1}}) {
    TestOverlay overlay({1, 1, 1, 1}, make_diamond_links(),
                        {.forwarding = {.enable_source_repair = false}});
    start_streams(overlay, make_node(0), {make_node(3)});
    overlay.get_link(from, to).set_failed(true);
    EXPECT_EQ(count_lost_frames(overlay, make_node(3)), 0) << "failed from site " << from;
  }
}

TEST(LocalRepairTest, LosesNoFrameWhenBothEndsRemoveALinkAtOnce) {
  TestOverlay overlay({1, 1, 1, 1}, make_diamond_links(),
                      {.forwarding = {.enable_source_repair = false}});
  start_streams(overlay, make_node(0), {make_node(3)});
  Topology topology = overlay.get_backbone(make_node(0)).get_network_view().get_topology();
  topology.links.erase(topology.links.begin());
  for (const NodeId node : {make_node(0), make_node(1)}) {
    overlay.get_backbone(node).set_topology(topology, overlay.get_node_time(node));
  }
  EXPECT_EQ(count_lost_frames(overlay, make_node(3)), 0);
}

TEST(DrainTest, MovesTransitOffASiteWhoseOnlyNodeDrains) {
  TestOverlay overlay({1, 1, 1, 1}, make_diamond_links(),
                      {.forwarding = {.enable_local_repair = false}});
  const NodeId transit = make_node(1);
  start_streams(overlay, make_node(0), {transit, make_node(3)});
  overlay.get_backbone(transit).set_local_status({.is_draining = true},
                                                 overlay.get_node_time(transit));
  overlay.run_for(500ms);
  overlay.kill_node(transit);
  EXPECT_EQ(count_lost_frames(overlay, make_node(3)), 0);
  EXPECT_LT(overlay.get_log(make_node(3), StreamId{0}).max_stall, 100ms);
}

TEST(DrainTest, KeepsUsingADrainingSiteOnTheOnlyPath) {
  TestOverlay overlay({1, 1, 1}, {{0, 1, {.delay_ms = 20}}, {1, 2, {.delay_ms = 20}}});
  const NodeId transit = make_node(1);
  overlay.get_backbone(transit).set_local_status({.is_draining = true},
                                                 overlay.get_node_time(transit));
  start_streams(overlay, make_node(0), {make_node(2)});
  EXPECT_EQ(count_lost_frames(overlay, make_node(2)), 0);
}

TEST(LocalRepairTest, LinkFailureLosesFramesWithoutIt) {
  TestOverlay overlay(
      {1, 1, 1, 1}, make_diamond_links(),
      {.forwarding = {.enable_local_repair = false, .enable_source_repair = false}});
  start_streams(overlay, make_node(0), {make_node(3)});
  overlay.set_link_failed(1, 3, true);
  EXPECT_GE(count_lost_frames(overlay, make_node(3)), 5 * stream_count);
}

TEST(LocalRepairTest, LosesNoFrameWhenALinkBetweenMultiNodeSitesFails) {
  TestOverlay overlay({2, 3, 1, 2}, make_diamond_links());
  start_streams(overlay, make_node(0), {make_node(3, 1)});
  overlay.set_link_failed(0, 1, true);
  EXPECT_EQ(count_lost_frames(overlay, make_node(3, 1)), 0);
}

TEST(LocalRepairTest, DetoursOnceWhenALinkBecomesLossy) {
  for (const double bypass_ratio : {0.1, 1.0}) {
    TestOverlay overlay({1, 1, 1, 1}, make_diamond_links(),
                        {.forwarding = {.loss_bypass_ratio = bypass_ratio}});
    start_streams(overlay, make_node(0), {make_node(3)});
    overlay.get_link(1, 3).set_conditions({.delay_ms = 20, .loss_percent = 30});
    EXPECT_EQ(count_lost_frames(overlay, make_node(3)), 0);
    EXPECT_EQ(overlay.read_metric(make_node(1), "forwarding_local_repairs_total"),
              bypass_ratio < 1 ? 1 : 0);
  }
}

TEST(LocalRepairTest, UsesAnotherNodeWhenATransitNodeDies) {
  TestOverlay overlay({1, 3, 1}, {{0, 1, {.delay_ms = 20}}, {1, 2, {.delay_ms = 20}}});
  start_streams(overlay, make_node(0), {make_node(2)});
  overlay.kill_node(make_node(1, 1));
  EXPECT_EQ(count_lost_frames(overlay, make_node(2)), 0);
}

TEST(LocalRepairTest, BridgesTheDeathOfAStreamOwner) {
  TestOverlay overlay({1, 3}, {{0, 1, {.delay_ms = 20}}});
  const NodeId owner = overlay.get_backbone(make_node(0))
                           .get_network_view()
                           .find_stream_owner(make_node(1).site, test_stream)
                           .value();
  const NodeId viewer = make_node(1, (owner.index + 1) % 3);
  overlay.start_stream(test_stream, make_node(0), {viewer});
  overlay.run_for(1s);
  overlay.kill_node(owner);
  const NetworkView& view = overlay.get_backbone(viewer).get_network_view();
  while (view.find_stream_owner(viewer.site, test_stream) == owner) {
    overlay.run_for(1ms);
  }
  overlay.set_viewers(test_stream, {viewer});
  overlay.run_for(1s);
  overlay.finish_streams();
  EXPECT_EQ(overlay.get_log(viewer).sequences.size(), overlay.get_sent_frame_count());
  EXPECT_LT(overlay.get_log(viewer).max_stall, 400ms);
}

TEST(LocalRepairTest, LosesNoFrameWhileATransitNodeIsPaused) {
  for (const Duration duration : {100ms, 300ms, 1000ms}) {
    TestOverlay overlay({1, 1, 1, 1}, make_diamond_links());
    start_streams(overlay, make_node(0), {make_node(3)});
    overlay.pause_node(make_node(1), duration);
    EXPECT_EQ(count_lost_frames(overlay, make_node(3)), 0) << duration.count();
  }
}

TEST(LocalRepairTest, OpensNoChannelsAtTheNodesThatReplaceAPausedOwner) {
  constexpr int site_size = 12;
  TestOverlay overlay({1, site_size, site_size},
                      {{0, 1, {.delay_ms = 10}}, {1, 2, {.delay_ms = 10}}});
  const auto count_transit_channels = [&] {
    double count = 0;
    for (int index = 0; index < site_size; ++index) {
      count += overlay.read_metric(make_node(1, index), "channels");
    }
    return count;
  };
  for (uint64_t number = 1; number <= 100; ++number) {
    overlay.start_stream(StreamId{mix_bits(number)}, make_node(0), {make_node(2)}, 500);
  }
  overlay.run_for(1s);
  const double initial_count = count_transit_channels();
  // Long enough for a suspicion, and too short for a change of owners.
  overlay.pause_node(make_node(1, 5), 130ms);
  overlay.run_for(1s);
  EXPECT_GT(overlay.read_metric(make_node(0), "forwarding_local_repairs_total"), 0);
  EXPECT_EQ(count_transit_channels(), initial_count);
}

TEST(LocalRepairTest, PausedNodeOnTheOnlyPathCausesGapsButNoLateFrames) {
  TestOverlay overlay({1, 1, 1}, {{0, 1, {.delay_ms = 20}}, {1, 2, {.delay_ms = 20}}});
  start_streams(overlay, make_node(0), {make_node(2)});
  overlay.pause_node(make_node(1), 800ms);
  EXPECT_GT(count_lost_frames(overlay, make_node(2)), 0);
  EXPECT_LT(overlay.get_log(make_node(2), StreamId{0}).max_ingest_time_error, 5ms);
}

TEST(LocalRepairTest, LimitsTheCopiesThatRepeatedSuspicionsCause) {
  TestOverlay overlay({1, 1, 1, 1}, make_diamond_links());
  start_streams(overlay, make_node(0), {make_node(1)});
  for (int count = 0; count < 100; ++count) {
    overlay.pause_node(make_node(1), 150ms);
    overlay.run_for(155ms);
  }
  const double fragment_count = 2 * stream_count * overlay.get_sent_frame_count(StreamId{0});
  EXPECT_GT(overlay.read_metric(make_node(0), "forwarding_refused_replays_total"), 0);
  EXPECT_LT(overlay.read_metric(make_node(0), "forwarding_replayed_packets_total"),
            0.35 * fragment_count);
}

TEST(LocalRepairTest, StopsDetouringTowardADeadSite) {
  std::vector<TestLink> links = make_diamond_links();
  links.push_back({1, 2, {.delay_ms = 1}});
  links.push_back({0, 3, {.delay_ms = 10}});
  TestOverlay overlay({1, 1, 1, 1}, links);
  start_streams(overlay, make_node(0), {make_node(3)});
  overlay.kill_node(make_node(3));
  overlay.run_for(2s);

  double detour_count = 0;
  for (const int site : {0, 1, 2}) {
    detour_count += overlay.read_metric(make_node(site), "forwarding_detoured_packets_total");
  }
  // Two fragments per frame and two detours per fragment, until the link state withdraws the site.
  EXPECT_GT(detour_count, 0);
  EXPECT_LT(detour_count, 2 * 2 * stream_count * (500ms / TestOverlay::frame_interval));
}

/// The direct link has time for one retransmission. Outages that are too short for a suspicion hit
/// the first transmission of some frames, and one round trip later their retransmission.
uint64_t count_frames_lost_to_two_bursts(const ForwardingConfig& config) {
  TestOverlay overlay(
      {1, 1, 1}, {{0, 1, {.delay_ms = 125}}, {0, 2, {.delay_ms = 70}}, {2, 1, {.delay_ms = 70}}},
      {.forwarding = config, .channel = {.recovery_mode = RecoveryMode::arq}});
  start_streams(overlay, make_node(0), {make_node(1)});
  for (const auto& [outage, interval] : {std::pair{20ms, 235ms}, {35ms, 0ms}}) {
    overlay.get_link(0, 1).set_failed(true);
    overlay.run_for(outage);
    overlay.get_link(0, 1).set_failed(false);
    overlay.run_for(interval);
  }
  return count_lost_frames(overlay, make_node(1));
}

TEST(SecondPathTest, RecoversFramesWhoseLastRetransmissionIsLostInABurst) {
  EXPECT_EQ(count_frames_lost_to_two_bursts({.loss_bypass_ratio = 1}), 0);
  EXPECT_GT(count_frames_lost_to_two_bursts({.enable_second_path = false, .loss_bypass_ratio = 1}),
            0);
}

/// Site 1 acknowledges packets that its outgoing link has lost, and dies before it repairs them.
uint64_t count_frames_lost_inside_a_site(const ForwardingConfig& config) {
  TestOverlay overlay({1, 1, 1, 1}, make_diamond_links(), {.forwarding = config});
  start_streams(overlay, make_node(0), {make_node(3)});
  overlay.get_link(1, 3).set_failed(true);
  overlay.run_for(35ms);
  overlay.kill_node(make_node(1));
  return count_lost_frames(overlay, make_node(3));
}

TEST(SourceRepairTest, RecoversFramesThatDiedInsideATransitSite) {
  EXPECT_EQ(count_frames_lost_inside_a_site({.enable_retained_replay = false}), 0);
  EXPECT_GT(count_frames_lost_inside_a_site(
                {.enable_retained_replay = false, .enable_source_repair = false}),
            0);
}

TEST(LocalRepairTest, ReplaysAcknowledgedPacketsThatDiedInsideATransitSite) {
  EXPECT_EQ(count_frames_lost_inside_a_site({.enable_source_repair = false}), 0);
}

TEST(LocalRepairTest, ReplaysRecentlyAcknowledgedPacketsAheadOfTheDetoursBacklog) {
  TestOverlay overlay({1, 1, 1, 1}, {{0, 1, {.delay_ms = 80}},
                                     {1, 3, {.delay_ms = 10}},
                                     {0, 2, {.delay_ms = 60, .capacity_mbps = 60}},
                                     {2, 3, {.delay_ms = 60}}});
  start_streams(overlay, make_node(0), {make_node(3)});
  overlay.get_link(1, 3).set_failed(true);
  overlay.run_for(35ms);
  overlay.kill_node(make_node(1));
  EXPECT_EQ(count_lost_frames(overlay, make_node(3)), 0);
}

TEST(SourceRepairTest, LeavesOrdinaryLossToTheLinks) {
  TestOverlay overlay({1, 1, 1, 1}, make_diamond_links(1));
  start_streams(overlay, make_node(0), {make_node(3)});
  EXPECT_EQ(count_lost_frames(overlay, make_node(3)), 0);
  EXPECT_EQ(overlay.read_metric(make_node(3), "egress_requested_frames_total"), 0);
}

}  // namespace
}  // namespace zephyr
