#include "edge/virtual_worker.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(WriteSchedulerTest, CoalescesFramesButNotBeyondTheirSlack) {
  VirtualWorker worker(100ms);
  const RecordingViewer& viewer = worker.add_viewer();
  const RecordingViewer& cohost = worker.add_viewer({.prefers_low_delay = true});
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(90ms);
  worker.deliver_frame(1, 1);
  EXPECT_THAT(viewer.events, IsEmpty());
  EXPECT_EQ(cohost.events.size(), 2);
  worker.advance_time(10ms);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1"));

  worker.deliver_frame(1, 2, {}, 420ms);
  EXPECT_EQ(viewer.events.back(), "1:2");
}

TEST(WriteSchedulerTest, CountsTimeInPublisherSocketTowardDelay) {
  WriteScheduler scheduler({.write_delay = 100ms});
  scheduler.set_read_interval(40ms);
  const TimePoint now(1h);
  EXPECT_EQ(scheduler.compute_flush_time(now - 40ms, now), now + 60ms);
  EXPECT_EQ(scheduler.compute_flush_time(now - 200ms, now), now + 100ms);
}

TEST(WriteSchedulerTest, StartsLargeAudienceEarlyButWithinQuarterOfDelay) {
  VirtualWorker worker(100ms);
  for (int index = 0; index < 5000; ++index) {
    worker.add_viewer();
  }
  const auto count_served_viewers = [&] {
    return std::ranges::count_if(worker.viewers,
                                 [](auto& viewer) { return !viewer->events.empty(); });
  };
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(73ms);
  EXPECT_EQ(count_served_viewers(), 0);
  worker.advance_time(17ms);
  EXPECT_GE(count_served_viewers(), 1000);
  worker.advance_time(10ms);
  EXPECT_EQ(count_served_viewers(), 5000);
}

TEST(WriteSchedulerTest, CoalescesOnlyWhileFrameRateIsHigh) {
  WriteScheduler scheduler({});
  scheduler.record_utilization(0.1, 20'000, 500);
  EXPECT_EQ(scheduler.get_delay(), 0ms);
  scheduler.record_utilization(0.1, 20'000, 2000);
  EXPECT_EQ(scheduler.get_delay(), 15ms);
  EXPECT_EQ(scheduler.get_batch_interval(), 3ms);
  for (int sample = 0; sample < 30; ++sample) {
    scheduler.record_utilization(0.1, 2000, 2000);
  }
  EXPECT_EQ(scheduler.get_delay(), 0ms);
  EXPECT_EQ(scheduler.get_batch_interval(), 0ms);
}

TEST(WriteSchedulerTest, AdaptsDelayToUtilizationUnlessItIsFixed) {
  WriteScheduler adaptive({});
  WriteScheduler fixed({.write_delay = 7ms});
  const auto run_at = [&](double utilization) {
    for (int sample = 0; sample < 100; ++sample) {
      adaptive.record_utilization(utilization);
      fixed.record_utilization(utilization);
    }
    EXPECT_EQ(fixed.get_delay(), 7ms);
    return adaptive.get_delay();
  };
  EXPECT_EQ(run_at(0.05), 0ms);
  EXPECT_EQ(run_at(0.95), EdgeConfig().max_write_delay);
  EXPECT_EQ(run_at(0.05), 0ms);
}

}  // namespace
}  // namespace zephyr
