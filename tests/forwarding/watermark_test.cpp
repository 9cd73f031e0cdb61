#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "forwarding/test_overlay.h"

namespace zephyr {
namespace {

using ::testing::IsEmpty;

constexpr NodeId ingest_node = make_node(0);
constexpr NodeId egress_node = make_node(1);

class WatermarkTest : public testing::Test {
 protected:
  WatermarkTest() {
    overlay.start_stream(test_stream, ingest_node, {egress_node}, 1000);
    overlay.run_for(1s);
    overlay.stop_frames(test_stream);
  }

  const std::vector<ReceivedWatermark>& get_watermarks() {
    return overlay.get_log(egress_node).watermarks;
  }

  TestOverlay overlay{{1, 1}, {{0, 1, {.delay_ms = 100, .loss_percent = 2}}}};
  Backbone& ingest = overlay.get_backbone(ingest_node);
};

TEST_F(WatermarkTest, SendsNoneBetweenFramesAtFivePerSecond) {
  overlay.run_for(167ms);
  const double earlier_count = overlay.read_metric(ingest_node, "ingest_watermarks_total");
  for (uint64_t sequence = 0; sequence < 20; ++sequence) {
    const TimePoint now = overlay.get_node_time(ingest_node);
    ingest.set_destinations(StreamId{1}, {egress_node.site}, 1, now);
    ingest.send_frame(std::make_shared<Frame>(Frame{StreamId{1}, first_epoch, {sequence}, now}),
                      false, now);
    overlay.run_for(200ms);
  }
  // The silent stream sends 40, and the other one sends one after its first frame.
  EXPECT_LE(overlay.read_metric(ingest_node, "ingest_watermarks_total") - earlier_count, 42);
}

TEST_F(WatermarkTest, ProvesSilenceBeforeEachDeadline) {
  EXPECT_THAT(get_watermarks(), IsEmpty());
  overlay.run_for(300ms);
  for (int step = 0; step < 1000; ++step) {
    ASSERT_FALSE(get_watermarks().empty());
    const ReceivedWatermark& newest =
        std::ranges::max(get_watermarks(), {}, &ReceivedWatermark::time);
    EXPECT_LT(overlay.get_node_time(egress_node) - newest.time, relay_frame_deadline);
    EXPECT_EQ(newest.watermark.state, SessionState::idle);
    EXPECT_EQ(newest.watermark.end.value, overlay.get_sent_frame_count());
    overlay.run_for(10ms);
  }
  EXPECT_THAT(overlay.get_log(egress_node).gaps, IsEmpty());
}

TEST_F(WatermarkTest, ClaimsNoSilenceWhileInputIsDelayed) {
  ingest.set_input_delayed(true);
  overlay.run_for(1s);
  EXPECT_THAT(get_watermarks(), IsEmpty());
  ingest.set_input_delayed(false);
  overlay.run_for(500ms);
  EXPECT_FALSE(get_watermarks().empty());
}

TEST_F(WatermarkTest, ClaimsNoSilenceWhileAFrameIsHeld) {
  ingest.record_held_frame(test_stream, first_epoch);
  overlay.run_for(1s);
  EXPECT_THAT(get_watermarks(), IsEmpty());
}

TEST_F(WatermarkTest, ReportsSkippedFramesWithoutALaterFrame) {
  ingest.skip_frames(test_stream, first_epoch, {overlay.get_sent_frame_count() + 3},
                     overlay.get_node_time(ingest_node));
  overlay.run_for(500ms);
  const auto& gaps = overlay.get_log(egress_node).gaps;
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].first.value, overlay.get_sent_frame_count());
  EXPECT_EQ(gaps[0].last.value, overlay.get_sent_frame_count() + 2);
}

TEST_F(WatermarkTest, ProvesSilenceOfASessionWithoutFrames) {
  ingest.start_sending(test_stream, second_epoch, overlay.get_node_time(ingest_node));
  overlay.run_for(450ms);
  ASSERT_FALSE(get_watermarks().empty());
  EXPECT_EQ(get_watermarks().back().watermark.epoch, second_epoch);
  EXPECT_EQ(get_watermarks().back().watermark.end.value, 0);
}

}  // namespace
}  // namespace zephyr
