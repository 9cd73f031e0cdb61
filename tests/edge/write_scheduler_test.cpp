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

/// A UDP session on a downlink without delay.
struct SessionViewer final : WriteTarget, ViewerEncoder {
  SessionViewer(VirtualWorker& owner, double bytes_per_second)
      : WriteTarget(owner.scheduler, /*is_session=*/true),
        worker(owner),
        downlink{.bytes_per_second = bytes_per_second},
        subscription(worker.table.open_stream(worker.name), *this, *this, {}, worker.now) {
    worker.advance_time({});
  }

  void flush_output(TimePoint now) override {
    OutputBatch output;
    collect_output(output, SIZE_MAX, downlink, now);
  }
  void write_frame(const StreamFrame& /*frame*/, OutputBatch& /*output*/) override {
    write_times.push_back(worker.now - start_time);
  }
  void write_gap(const Gap& /*gap*/, OutputBatch& /*output*/) override {}

  VirtualWorker& worker;
  TimePoint start_time = worker.now;
  DownlinkEstimate downlink;
  std::vector<Duration> write_times;
  Subscription subscription;
};

TEST(WriteSchedulerTest, WritesToSessionAtIntervalsAndAtOnceAfterJoinOrStall) {
  VirtualWorker worker;
  worker.scheduler.record_session_count(1000);
  const SessionViewer viewer(worker, 1e8);
  for (uint64_t sequence = 0; sequence < 4; ++sequence) {
    worker.deliver_frame(1, sequence, sequence == 0 ? keyframe : MediaFrame{});
    worker.advance_time(40ms);
  }
  worker.advance_time(200ms);
  worker.deliver_frame(1, 4);
  EXPECT_THAT(viewer.write_times, ElementsAre(0ms, 100ms, 100ms, 200ms, 360ms));
}

TEST(WriteSchedulerTest, GivesSessionHalfOfTheSlackThatItsKeyframesLeave) {
  VirtualWorker worker;
  worker.scheduler.record_session_count(1000);
  const SessionViewer fast_viewer(worker, 1e6);
  const SessionViewer slow_viewer(worker, 4e5);
  worker.deliver_frame(1, 0, {.is_keyframe = true, .payload = SharedBytes(Bytes(100'000))}, 200ms);
  worker.deliver_frame(1, 1, {}, 200ms);
  worker.advance_time(100ms);
  EXPECT_THAT(fast_viewer.write_times, ElementsAre(0ms, 50ms));
  EXPECT_THAT(slow_viewer.write_times, ElementsAre(0ms, 0ms));
}

TEST(WriteSchedulerTest, AdaptsSessionIntervalToViewerCountUnlessDelayIsFixed) {
  WriteScheduler adaptive({});
  WriteScheduler fixed({.write_delay = 7ms});
  const auto get_interval = [&](size_t viewer_count) {
    adaptive.record_session_count(viewer_count);
    fixed.record_session_count(viewer_count);
    EXPECT_EQ(fixed.get_session_interval(), 7ms);
    return adaptive.get_session_interval();
  };
  EXPECT_EQ(get_interval(40), 0ms);
  EXPECT_EQ(get_interval(150), 50ms);
  EXPECT_EQ(get_interval(100'000), EdgeConfig().max_write_delay);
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
