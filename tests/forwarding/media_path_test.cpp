#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "forwarding/test_overlay.h"

namespace zephyr {
namespace {

using ::testing::IsEmpty;

/// Site 0 reaches sites 2 and 3 through site 1.
const std::vector<TestLink> star_links = {
    {0, 1, {.delay_ms = 40}}, {1, 2, {.delay_ms = 20}}, {1, 3, {.delay_ms = 30}}};

TEST(MediaPathTest, DeliversEveryFrameOverLossyLinksWithItsIngestTime) {
  const LinkConditions lossy{.delay_ms = 50, .jitter_ms = 2, .loss_percent = 2};
  TestOverlay overlay({1, 1, 1}, {{0, 1, lossy}, {1, 2, lossy}});
  overlay.start_stream(test_stream, make_node(0), {make_node(0), make_node(2)});
  overlay.run_for(5s);
  overlay.finish_streams();

  for (const NodeId viewer : {make_node(0), make_node(2)}) {
    EXPECT_EQ(overlay.get_log(viewer).sequences.size(), overlay.get_sent_frame_count());
    EXPECT_LT(overlay.get_log(viewer).max_ingest_time_error, 5ms);
  }
}

TEST(MediaPathTest, CrossesEachLinkOnceAndKeepsNoTransitState) {
  TestOverlay overlay({1, 1, 1, 1}, star_links);
  overlay.start_stream(test_stream, make_node(0), {make_node(2), make_node(3)});
  overlay.run_for(3s);
  EXPECT_EQ(overlay.get_backbone(make_node(1)).get_stream_state_count(), 0);
  overlay.finish_streams();

  EXPECT_EQ(overlay.get_log(make_node(2)).sequences.size(), overlay.get_sent_frame_count());
  EXPECT_EQ(overlay.get_log(make_node(3)).sequences.size(), overlay.get_sent_frame_count());
  EXPECT_LT(overlay.get_link(0, 1).get_counters().ip_bytes,
            1.2 * 12'000 * overlay.get_sent_frame_count());
}

TEST(MediaPathTest, ReleasesAllStreamState) {
  TestOverlay overlay({1, 1, 1, 1}, star_links);
  overlay.start_stream(test_stream, make_node(0), {make_node(2)});
  overlay.run_for(200ms);
  overlay.finish_streams();
  EXPECT_EQ(overlay.get_backbone(make_node(0)).get_stream_state_count(), 1);
  EXPECT_EQ(overlay.get_backbone(make_node(2)).get_stream_state_count(), 1);

  overlay.set_viewers(test_stream, {});
  overlay.get_backbone(make_node(2)).stop_receiving(test_stream);
  overlay.run_for(3s);
  EXPECT_EQ(overlay.get_backbone(make_node(0)).get_stream_state_count(), 0);
  EXPECT_EQ(overlay.get_backbone(make_node(2)).get_stream_state_count(), 0);
}

TEST(MediaPathTest, NewDestinationStartsAtRecentKeyframe) {
  TestOverlay overlay({1, 1, 1, 1}, star_links);
  overlay.start_stream(test_stream, make_node(0), {});
  overlay.run_for(250ms);
  overlay.set_viewers(test_stream, {make_node(0), make_node(2)});
  overlay.run_for(500ms);
  overlay.finish_streams();

  EXPECT_EQ(overlay.get_log(make_node(0)).sequences.size(), overlay.get_sent_frame_count());
  EXPECT_EQ(overlay.get_log(make_node(2)).sequences.size(), overlay.get_sent_frame_count());
}

TEST(MediaPathTest, CarriesFourMegabyteFrames) {
  TestOverlay overlay({1, 1}, {{0, 1, {.delay_ms = 10, .loss_percent = 1}}});
  overlay.start_stream(test_stream, make_node(0), {make_node(1)}, 4 << 20);
  overlay.run_for(TestOverlay::frame_interval);
  overlay.finish_streams();
  EXPECT_EQ(overlay.get_log(make_node(1)).sequences.size(), 1);
}

TEST(MediaPathTest, ReportsFramesLostAtTheEndOfASession) {
  TestOverlay overlay({1, 1}, {{0, 1, {.delay_ms = 10}}});
  overlay.start_stream(test_stream, make_node(0), {make_node(1)});
  overlay.run_for(500ms);
  Backbone& ingest = overlay.get_backbone(make_node(0));
  const TimePoint now = overlay.get_node_time(make_node(0));
  const uint64_t sequence = overlay.get_sent_frame_count();
  ingest.send_frame(make_test_frame(sequence, now - 1s), false, now);
  overlay.finish_streams();

  const StreamLog& log = overlay.get_log(make_node(1));
  ASSERT_EQ(log.gaps.size(), 1);
  EXPECT_EQ(log.gaps[0].first.value, sequence);
  EXPECT_EQ(log.gaps[0].last.value, sequence);
}

TEST(MediaPathTest, ReportsExpiredLastFramesOfAnOpenSession) {
  TestOverlay overlay({1, 1}, {{0, 1, {.delay_ms = 10}}});
  overlay.start_stream(test_stream, make_node(0), {make_node(0), make_node(1)});
  overlay.run_for(500ms);
  overlay.stop_frames(test_stream);
  const TimePoint now = overlay.get_node_time(make_node(0));
  const uint64_t sequence = overlay.get_sent_frame_count();
  overlay.get_backbone(make_node(0)).send_frame(make_test_frame(sequence, now - 1s), false, now);
  overlay.run_for(600ms);

  for (const NodeId viewer : {make_node(0), make_node(1)}) {
    const StreamLog& log = overlay.get_log(viewer);
    ASSERT_EQ(log.gaps.size(), 1);
    EXPECT_EQ(log.gaps[0].first.value, sequence);
    EXPECT_EQ(log.gaps[0].last.value, sequence);
  }
}

TEST(MediaPathTest, ReportsLastFramesOfASessionThatEndsDuringAnOutage) {
  TestOverlay overlay({1, 1}, {{0, 1, {.delay_ms = 10}}});
  overlay.start_stream(test_stream, make_node(0), {make_node(1)});
  overlay.run_for(500ms);
  overlay.set_link_failed(0, 1, true);
  overlay.run_for(100ms);
  overlay.finish_streams();
  overlay.set_viewers(test_stream, {});
  overlay.set_link_failed(0, 1, false);
  overlay.run_for(3s);

  const StreamLog& log = overlay.get_log(make_node(1));
  ASSERT_THAT(log.gaps, testing::Not(IsEmpty()));
  EXPECT_EQ(log.gaps.back().last.value + 1, overlay.get_sent_frame_count());
}

TEST(MediaPathTest, FansOutInALargeSiteFromOneCopyOnTheLink) {
  constexpr int node_count = 12;
  TestOverlay overlay({6, node_count}, {{0, 1, {.delay_ms = 10}}});
  std::vector<NodeId> viewers = {make_node(0, 1), make_node(0, 2)};
  for (int index = 0; index < node_count; ++index) {
    viewers.push_back(make_node(1, index));
  }
  const uint64_t idle_bytes = overlay.get_link(0, 1).get_counters().ip_bytes;
  overlay.start_stream(test_stream, make_node(0, 1), viewers, 50'000);
  overlay.run_for(1s);
  overlay.finish_streams();

  for (const NodeId viewer : viewers) {
    EXPECT_EQ(overlay.get_log(viewer).sequences.size(), overlay.get_sent_frame_count());
  }
  EXPECT_LT(overlay.get_link(0, 1).get_counters().ip_bytes - idle_bytes,
            1.3 * 50'000 * overlay.get_sent_frame_count());
}

TEST(MediaPathTest, GraftServesAChildUntilTheSourceDoes) {
  TestOverlay overlay({1, 1, 1, 1}, star_links);
  Backbone& parent = overlay.get_backbone(make_node(1));
  const NodeId child = make_node(2);
  overlay.start_stream(test_stream, make_node(0), {make_node(1)});
  EXPECT_FALSE(parent.try_add_graft(test_stream, child.site, overlay.get_node_time(make_node(1))));
  overlay.run_for(500ms);

  overlay.get_backbone(child).start_receiving(test_stream, overlay.get_node_time(child));
  ASSERT_TRUE(parent.try_add_graft(test_stream, child.site, overlay.get_node_time(make_node(1))));
  overlay.run_for(500ms);
  EXPECT_GE(overlay.get_log(child).sequences.size(), 13);

  overlay.set_viewers(test_stream, {make_node(1), child});
  overlay.run_for(500ms);
  parent.remove_graft(test_stream, child.site);
  overlay.run_for(500ms);
  overlay.finish_streams();
  EXPECT_THAT(overlay.get_log(child).gaps, IsEmpty());
  EXPECT_EQ(overlay.get_log(child).sequences.back() + 1, overlay.get_sent_frame_count());
}

TEST(MediaPathTest, GraftOmitsFramesOlderThanItsStart) {
  for (Duration phase = 0ms; phase < TestOverlay::frame_interval; phase += 8ms) {
    TestOverlay overlay(
        {1, 1, 1, 1}, {{0, 1, {.delay_ms = 5}}, {1, 2, {.delay_ms = 5}}, {1, 3, {.delay_ms = 5}}});
    const NodeId parent = make_node(1);
    const NodeId child = make_node(2);
    const auto add_graft = [&](NodeId node, SiteId site) {
      return overlay.get_backbone(node).try_add_graft(test_stream, site,
                                                      overlay.get_node_time(node));
    };
    overlay.start_stream(test_stream, make_node(0), {make_node(3)});
    overlay.run_for(1s);
    overlay.get_backbone(parent).set_site_receivers(test_stream, std::array{NodeIndex{1}});
    ASSERT_TRUE(add_graft(make_node(3), parent.site));
    overlay.run_for(100ms + phase);

    // The source sends its recent frames to the parent just after the parent has grafted the child.
    const uint64_t sent_count = overlay.get_sent_frame_count();
    overlay.get_backbone(child).start_receiving(test_stream, overlay.get_node_time(child));
    ASSERT_TRUE(add_graft(parent, child.site));
    overlay.get_backbone(make_node(0))
        .set_destinations(test_stream, {parent.site, make_node(3).site}, 1,
                          overlay.get_node_time(make_node(0)));
    overlay.run_for(500ms);
    EXPECT_GE(overlay.get_log(child).sequences.at(0) + 2, sent_count);
  }
}

TEST(MediaPathTest, NodeThatJoinsItsSitesStreamDoesNotStartAtARetransmission) {
  for (const bool is_owner_joining : {false, true}) {
    for (Duration join_delay = 240ms; join_delay < 340ms; join_delay += 10ms) {
      TestOverlay overlay({1, 2}, {{0, 1, {.delay_ms = 100}}});
      const NodeId owner = overlay.get_backbone(make_node(1))
                               .get_network_view()
                               .find_stream_owner(make_node(1).site, test_stream)
                               .value();
      const NodeId other_node = make_node(1, 1 - owner.index);
      const NodeId joining_node = is_owner_joining ? owner : other_node;
      overlay.start_stream(test_stream, make_node(0), {is_owner_joining ? other_node : owner});
      overlay.run_for(2s);
      overlay.set_link_failed(0, 1, true);
      overlay.run_for(TestOverlay::frame_interval);
      overlay.set_link_failed(0, 1, false);
      overlay.run_for(join_delay);
      overlay.set_viewers(test_stream, {owner, other_node});
      overlay.run_for(500ms);
      overlay.finish_streams();
      EXPECT_THAT(overlay.get_log(joining_node).gaps, IsEmpty()) << is_owner_joining;
      EXPECT_GE(overlay.get_log(joining_node).sequences.size(), 15);
    }
  }
}

TEST(MediaPathTest, SiteThatReturnsDoesNotStartAtAPacketOfItsPreviousWatch) {
  constexpr Duration link_delay = 100ms;
  const NodeId viewer = make_node(1);
  for (Duration absence = 20ms; absence <= 300ms; absence += 40ms) {
    TestOverlay overlay({1, 1}, {{0, 1, {.delay_ms = 100}}});
    overlay.start_stream(test_stream, make_node(0), {viewer});
    overlay.run_for(2s);
    // The retransmission of this frame arrives after the site has left.
    overlay.set_link_failed(0, 1, true);
    overlay.run_for(TestOverlay::frame_interval);
    overlay.set_link_failed(0, 1, false);
    overlay.run_for(link_delay);
    Backbone& backbone = overlay.get_backbone(viewer);
    backbone.stop_receiving(test_stream);
    backbone.set_site_receivers(test_stream, {});
    overlay.run_for(absence);
    overlay.set_viewers(test_stream, {});
    overlay.get_log(viewer) = {};
    backbone.start_receiving(test_stream, overlay.get_node_time(viewer));
    // A rate limit delays the new watch.
    overlay.run_for(4 * link_delay);
    overlay.set_viewers(test_stream, {viewer});
    overlay.run_for(500ms);
    overlay.finish_streams();
    EXPECT_THAT(overlay.get_log(viewer).gaps, IsEmpty()) << absence;
    EXPECT_GE(overlay.get_log(viewer).sequences.size(), 15) << absence;
  }
}

TEST(MediaPathTest, RefusesAGraftThatMissesTheDeadline) {
  TestOverlay overlay({1, 1, 1}, {{0, 1, {.delay_ms = 240}}, {1, 2, {.delay_ms = 220}}});
  overlay.start_stream(test_stream, make_node(0), {make_node(1)});
  overlay.run_for(1s);
  ASSERT_FALSE(overlay.get_log(make_node(1)).sequences.empty());
  EXPECT_FALSE(
      overlay.get_backbone(make_node(1))
          .try_add_graft(test_stream, make_node(2).site, overlay.get_node_time(make_node(1))));
}

TEST(MediaPathTest, ReportsShedStreamsAsOverloadGaps) {
  constexpr uint64_t stream_count = 10;
  TestOverlay overlay({1, 1}, {{0, 1, {.delay_ms = 10, .capacity_mbps = 20}}});
  for (uint64_t index = 0; index < stream_count; ++index) {
    overlay.start_stream(StreamId{index}, make_node(0), {make_node(1)});
  }
  overlay.run_for(6s);

  size_t shed_count = 0;
  for (uint64_t index = 0; index < stream_count; ++index) {
    const StreamLog& log = overlay.get_log(make_node(1), StreamId{index});
    shed_count += !log.gaps.empty() && log.gaps.back().reason == GapReason::overload ? 1 : 0;
    // Shed or not, the viewer has heard of every frame whose deadline has passed.
    EXPECT_GE(log.next_sequence.value().value + 1s / TestOverlay::frame_interval,
              overlay.get_sent_frame_count(StreamId{index}));
  }
  EXPECT_GE(shed_count, 3);
  EXPECT_LT(shed_count, stream_count);
}

TEST(MediaPathTest, StreamThatANodeHasShedReturnsAtAKeyframe) {
  TestOverlay overlay({1, 1, 1, 1}, star_links);
  overlay.start_stream(test_stream, make_node(0), {make_node(2)});
  for (const float shed_level : {0.0F, 10.0F, 0.0F}) {
    overlay.get_backbone(make_node(1))
        .set_local_status({.shed_level = shed_level}, overlay.get_node_time(make_node(1)));
    overlay.run_for(1300ms);
  }
  overlay.run_for(1s);

  const StreamLog& log = overlay.get_log(make_node(2));
  ASSERT_FALSE(log.gaps.empty());
  EXPECT_EQ(log.gaps.back().reason, GapReason::overload);
  // The second keyframe after the first.
  EXPECT_EQ(log.gaps.back().last.value + 1, 120);
  EXPECT_GT(log.sequences.back(), 120);
}

TEST(MediaPathTest, KeepsIngestTimeOnChannelThatOpensDuringOneWayQueue) {
  TestOverlay overlay({4, 4}, {{0, 1, {.delay_ms = 20}}});
  const double channel_count = overlay.read_metric(make_node(0), "channels");
  overlay.get_link(0, 1).set_conditions({.delay_ms = 160});
  constexpr uint64_t stream_count = 16;
  for (uint64_t index = 1; index <= stream_count; ++index) {
    overlay.start_stream(StreamId{mix_bits(index)}, make_node(0), {make_node(1)});
  }
  overlay.run_for(3s);
  EXPECT_GT(overlay.read_metric(make_node(0), "channels"), channel_count);
  for (uint64_t index = 1; index <= stream_count; ++index) {
    const StreamLog& log = overlay.get_log(make_node(1), StreamId{mix_bits(index)});
    EXPECT_GT(log.sequences.size(), 80);
    EXPECT_LT(log.max_ingest_time_error, 3ms);
  }
}

TEST(MediaPathTest, KeepsIngestTimeTenMinutesAfterChannelOpensDuringOneWayQueue) {
  TestOverlay overlay({4, 4}, {{0, 1, {.delay_ms = 20}}});
  const double channel_count = overlay.read_metric(make_node(0), "channels");
  overlay.get_link(0, 1).set_conditions({.delay_ms = 160});
  const RouteSnapshot& routes = overlay.get_backbone(make_node(0)).get_router().get_routes();
  uint64_t number = 1;
  while (routes.is_monitored(*routes.find_stream_owner(SiteId{1}, StreamId{mix_bits(number)}))) {
    ++number;
  }
  const StreamId stream{mix_bits(number)};
  overlay.start_stream(stream, make_node(0), {make_node(1)}, 100);
  overlay.run_for(700s);
  ASSERT_GT(overlay.read_metric(make_node(0), "channels"), channel_count);
  const StreamLog& log = overlay.get_log(make_node(1), stream);
  EXPECT_GT(log.sequences.size(), 20'000);
  EXPECT_LT(log.max_ingest_time_error, 6ms);
}

}  // namespace
}  // namespace zephyr
