// Backbones with several shards, and so with several lanes to a busy neighbor.

#include <gtest/gtest.h>

#include "forwarding/test_overlay.h"

namespace zephyr {
namespace {

constexpr uint64_t lane_stream_count = 16;
/// The streams need 47 Mbit/s, and so four lanes.
constexpr BackboneConfig config{.shards = {.shard_count = 4, .max_lane_bps = 10e6}};

class LaneTest : public testing::Test {
 protected:
  /// Site 0 reaches site 3 through site 1 or, more slowly, through site 2.
  explicit LaneTest(double capacity_mbps = 1000)
      : overlay({1, 1, 1, 1},
                {{0, 1, {.delay_ms = 20, .loss_percent = 1, .capacity_mbps = capacity_mbps}},
                 {1, 3, {.delay_ms = 20, .loss_percent = 1, .capacity_mbps = capacity_mbps}},
                 {0, 2, {.delay_ms = 40, .capacity_mbps = capacity_mbps}},
                 {2, 3, {.delay_ms = 40, .capacity_mbps = capacity_mbps}}},
                config) {
    for (uint64_t index = 0; index < lane_stream_count; ++index) {
      overlay.start_stream(StreamId{index}, make_node(0), {make_node(3)});
    }
    overlay.run_for(2s);
  }

  void expect_every_frame() {
    overlay.run_for(1500ms);
    overlay.finish_streams();
    for (uint64_t index = 0; index < lane_stream_count; ++index) {
      const StreamLog& log = overlay.get_log(make_node(3), StreamId{index});
      EXPECT_EQ(log.sequences.size(), overlay.get_sent_frame_count(StreamId{index}));
      EXPECT_LT(log.max_stall, 300ms);
    }
  }

  TestOverlay overlay;
};

TEST_F(LaneTest, OpensLanesUnderLoadAlsoOnTheAlternateAndClosesThemAfterIt) {
  EXPECT_EQ(overlay.read_metric(make_node(1), "channels"), 8);
  EXPECT_EQ(overlay.read_metric(make_node(2), "channels"), 8);
  expect_every_frame();
  EXPECT_EQ(overlay.read_metric(make_node(0), "forwarding_local_repairs_total"), 0);

  overlay.run_for(20s);
  EXPECT_EQ(overlay.read_metric(make_node(1), "channels"), 2);
  EXPECT_EQ(overlay.read_metric(make_node(2), "channels"), 2);
}

TEST_F(LaneTest, LosesNoFrameWhenTheTransitNodeDies) {
  overlay.kill_node(make_node(1));
  expect_every_frame();
}

TEST_F(LaneTest, KeepsThePathWhenOneLaneFails) {
  for (const LaneIndex lane : {2, 0}) {
    overlay.fail_lane(lane);
    overlay.run_for(1s);
    const uint64_t alternate_bytes = overlay.get_link(0, 2).get_counters().ip_bytes;
    overlay.run_for(1s);
    EXPECT_LT(overlay.get_link(0, 2).get_counters().ip_bytes - alternate_bytes, 500'000);
  }
  expect_every_frame();
}

TEST_F(LaneTest, KeepsALinkUpWhoseFirstLaneFailsAtTheEndWithoutLoad) {
  overlay.fail_lane(0);
  overlay.run_for(5s);
  for (const int site : {0, 3}) {
    EXPECT_EQ(overlay.read_metric(make_node(site), "routing_link_up"), 2);
  }
  expect_every_frame();
}

class NarrowLaneTest : public LaneTest {
 protected:
  NarrowLaneTest() : LaneTest(70) {}
};

TEST_F(NarrowLaneTest, LanesShareTheCapacityOfTheirLink) {
  expect_every_frame();
  EXPECT_EQ(overlay.get_link(0, 1).get_counters().queue_drop_count, 0);
}

TEST(ShardTest, GivesAViewerThatReturnsAtOnceNoEventOfItsEarlierSubscription) {
  TestOverlay overlay({1, 1}, {{0, 1, {.delay_ms = 10}}}, config);
  overlay.start_stream(test_stream, make_node(0), {make_node(1)});
  overlay.run_for(500ms);
  Backbone& backbone = overlay.get_backbone(make_node(0));
  const TimePoint now = overlay.get_node_time(make_node(0));
  // The history's frames wait for the control part when the stream is stopped.
  backbone.start_receiving(test_stream, now);
  backbone.flush_packets(now);
  backbone.get_shard(select_stream_shard(test_stream, 4)).exchange_messages(now);
  backbone.stop_receiving(test_stream);
  backbone.start_receiving(test_stream, now);
  overlay.run_for(500ms);

  const std::vector<uint64_t>& sequences = overlay.get_log(make_node(0)).sequences;
  ASSERT_GT(sequences.size(), 15);
  EXPECT_EQ(sequences.back() - sequences.front() + 1, sequences.size());
}

}  // namespace
}  // namespace zephyr
