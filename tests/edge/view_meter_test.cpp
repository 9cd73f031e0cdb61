#include "edge/view_meter.h"

#include "edge/virtual_worker.h"

namespace zephyr {
namespace {

class ViewMeterTest : public testing::Test {
 protected:
  RecordingViewer& add_viewer(const SubscriptionOptions& options = {}) {
    RecordingViewer& viewer = worker_.add_viewer(options);
    viewer.subscription->set_meter(
        std::make_unique<ViewMeter>(ViewRecord{worker_.name}, records_, clock_));
    return viewer;
  }

  const ViewRecord::Loss& get_loss(GapReason reason) {
    return records_.at(0).losses.at(std::to_underlying(reason));
  }

  const Clock clock_;
  std::vector<ViewRecord> records_;
  VirtualWorker worker_{0ms};
};

TEST_F(ViewMeterTest, AttributesAStallToItsGap) {
  RecordingViewer& viewer = add_viewer();
  worker_.advance_time(30ms);
  worker_.deliver_frame(1, 0, keyframe);
  const TimePoint stall_time = worker_.now;
  worker_.advance_time(900ms);
  worker_.deliver_gap(1, 1, 20, GapReason::overload);
  worker_.deliver_frame(1, 21, keyframe);
  worker_.advance_time(80ms);
  worker_.deliver_gap(1, 22, 22, GapReason::expired);
  worker_.deliver_frame(1, 23, keyframe);
  viewer.subscription.reset();
  EXPECT_EQ(records_.at(0).join_delay, 30ms);
  EXPECT_EQ(records_.at(0).frame_count, 3);
  EXPECT_EQ(records_.at(0).longest_stall_time, stall_time);
  EXPECT_EQ(get_loss(GapReason::overload).frame_count, 20);
  EXPECT_EQ(get_loss(GapReason::overload).stall_duration, 900ms);
  EXPECT_EQ(get_loss(GapReason::expired).gap_count, 1);
  EXPECT_EQ(get_loss(GapReason::expired).stall_count, 0);
}

TEST_F(ViewMeterTest, SilentPublisherCausesNoStall) {
  RecordingViewer& viewer = add_viewer();
  worker_.deliver_frame(1, 0, keyframe);
  for (int step = 1; step <= 10; ++step) {
    worker_.advance_time(100ms);
    worker_.deliver_watermark(1, 1, SessionState::idle, step * 100ms);
  }
  worker_.deliver_frame(1, 1);
  viewer.subscription.reset();
  EXPECT_EQ(records_.at(0).frame_count, 2);
  EXPECT_EQ(records_.at(0).longest_stall, 0ms);
}

TEST_F(ViewMeterTest, PrefetchIsAViewOnlyFromItsEnd) {
  add_viewer({.prefetch = PrefetchMode::edge}).subscription.reset();
  EXPECT_TRUE(records_.empty());
  RecordingViewer& viewer = add_viewer({.prefetch = PrefetchMode::edge});
  worker_.advance_time(1s);
  viewer.subscription->try_end_prefetch(worker_.now);
  viewer.subscription.reset();
  EXPECT_EQ(records_.at(0).start_time, worker_.now);
  EXPECT_EQ(records_.at(0).join_delay, std::nullopt);
}

}  // namespace
}  // namespace zephyr
