#include "edge/subscription.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <numeric>

#include "edge/live_stream.h"
#include "edge/write_scheduler.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Records a frame as `GENERATION:SEQUENCE` and a gap as `GENERATION:FIRST-LAST REASON`.
class RecordingViewer final : public WriteTarget, public ViewerEncoder {
 public:
  using WriteTarget::WriteTarget;

  void flush(TimePoint now) override {
    if (!is_blocked) {
      flush_time = now;
      OutputBatch output;
      collect_output(output, SIZE_MAX, std::exchange(is_congested, false), now);
    }
  }

  void unblock(TimePoint now) {
    is_blocked = false;
    is_congested = true;
    flush(now);
  }

  void write_frame(const StreamFrame& entry, OutputBatch& /*output*/) override {
    const Frame& frame = *entry.frame;
    EXPECT_LE(flush_time - frame.ingest_time, relay_frame_deadline);
    events.push_back(fmt::format("{}:{}", frame.epoch.generation, frame.sequence.value));
    frames.push_back(entry);
    covered_sequences.push_back(frame.sequence.value);
  }

  void write_decode_only_frame(const StreamFrame& entry, OutputBatch& /*output*/) override {
    events.push_back(fmt::format("decode {}", entry.frame->sequence.value));
  }

  void write_gap(const Gap& gap, OutputBatch& /*output*/) override {
    constexpr const char* reasons[] = {"expired", "overload", "slow", "failover"};
    events.push_back(fmt::format("{}:{}-{} {}", gap.epoch.generation, gap.first.value,
                                 gap.last.value, reasons[std::to_underlying(gap.reason)]));
    for (uint64_t sequence = gap.first.value; sequence <= gap.last.value; ++sequence) {
      covered_sequences.push_back(sequence);
    }
  }

  void write_stream_state(const Epoch& /*epoch*/, StreamState state,
                          OutputBatch& /*output*/) override {
    events.emplace_back(state == StreamState::ended ? "ended" : "not ended");
  }

  bool is_blocked = false;
  bool is_congested = false;
  TimePoint flush_time;
  std::vector<std::string> events;
  std::vector<StreamFrame> frames;
  std::vector<uint64_t> covered_sequences;
  std::unique_ptr<Subscription> subscription;
};

/// A worker's stream table and write scheduler in virtual time.
struct VirtualWorker {
  explicit VirtualWorker(std::optional<Duration> write_delay = std::nullopt)
      : scheduler(EdgeConfig{.write_delay = write_delay}) {}

  RecordingViewer& add_viewer(const SubscriptionOptions& options = {}) {
    RecordingViewer& viewer = *viewers.emplace_back(std::make_unique<RecordingViewer>(scheduler));
    viewer.subscription =
        std::make_unique<Subscription>(**table.open_stream(name), viewer, viewer, options, now);
    advance_time({});
    return viewer;
  }

  void deliver_frame(uint64_t generation, uint64_t sequence, MediaFrame media = {},
                     Duration age = {}) {
    get_stream().append_frame(
        std::make_shared<Frame>(
            Frame{name.get_id(), {generation}, {sequence}, now - age, std::move(media)}),
        now);
    advance_time({});
  }

  void deliver_gap(uint64_t generation, uint64_t first, uint64_t last, GapReason reason) {
    get_stream().append_gap({name.get_id(), {generation}, {first}, {last}, reason}, now);
    advance_time({});
  }

  void advance_time(Duration duration) {
    const TimePoint end_time = now + duration;
    while (scheduler.get_next_wakeup() <= end_time) {
      now = std::max(now, scheduler.get_next_wakeup());
      scheduler.flush_next(now);
    }
    now = end_time;
    table.report_changes();
  }

  [[nodiscard]] LiveStream& get_stream() const { return *table.find_stream(name.get_id()); }

  [[nodiscard]] size_t count_keyframe_requests() const {
    return std::ranges::count_if(commands, [](const EdgeCommand& command) {
      return holds_alternative<RequestKeyframe>(command);
    });
  }

  StreamName name = *StreamName::parse("stream");
  TimePoint now{1000s};
  EdgeStatistics statistics;
  std::vector<EdgeCommand> commands;
  StreamTable table{statistics,
                    [this](EdgeCommand command) { commands.push_back(std::move(command)); }};
  WriteScheduler scheduler;
  std::vector<std::unique_ptr<RecordingViewer>> viewers;
};

const MediaFrame keyframe{.is_keyframe = true};

TEST(SubscriptionTest, StartsAtKeyframeWithoutReportingEarlierFrames) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 5);
  worker.deliver_frame(1, 6, keyframe);
  worker.deliver_frame(1, 7);
  EXPECT_THAT(viewer.events, ElementsAre("1:6", "1:7"));
}

TEST(SubscriptionTest, ReportsFramesPublishedDuringLateJoin) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.advance_time(4s);
  worker.deliver_frame(1, 9000);
  worker.deliver_frame(1, 9001, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:5000-9000 expired", "1:9001"));
}

TEST(SubscriptionTest, ExtendsFirstGapOfLateJoin) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.advance_time(4s);
  worker.deliver_gap(1, 120, 121, GapReason::expired);
  EXPECT_THAT(viewer.events, ElementsAre("1:0-121 expired"));
}

TEST(SubscriptionTest, OmitsGapBeforeFirstFrameOfTimelyJoin) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.advance_time(200ms);
  worker.deliver_gap(1, 668, 681, GapReason::expired);
  worker.deliver_frame(1, 682, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:682"));
}

TEST(SubscriptionTest, OmitsLossesBetweenTimelyJoinAndFirstKeyframe) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 33, keyframe, 480ms);
  worker.deliver_frame(1, 34);
  worker.advance_time(900ms);
  worker.deliver_gap(1, 35, 39, GapReason::expired);
  worker.deliver_frame(1, 40, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:40"));
}

TEST(SubscriptionTest, ReportsLossDuringLongWaitForKeyframe) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 34);
  worker.advance_time(1300ms);
  worker.deliver_gap(1, 35, 39, GapReason::expired);
  EXPECT_THAT(viewer.events, ElementsAre("1:35-39 expired"));
}

TEST(SubscriptionTest, RequestsNoKeyframeForLostEndOfPreviousSession) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(1s);
  worker.commands.clear();
  worker.deliver_gap(1, 1, 30, GapReason::failover);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1-30 failover"));
  EXPECT_EQ(worker.count_keyframe_requests(), 0);
}

TEST(SubscriptionTest, ResumeRequestsKeyframeBeforeStreamArrives) {
  VirtualWorker worker;
  worker.add_viewer({.resume_after = FramePosition{{1}, {5}}});
  EXPECT_EQ(worker.count_keyframe_requests(), 1);
}

TEST(SubscriptionTest, LongWaitForKeyframeIsNoLateJoin) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 5);
  worker.advance_time(4s);
  worker.deliver_frame(1, 6, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:6"));
}

TEST(SubscriptionTest, FastStartSendsExpiredFramesAsDecodeOnly) {
  VirtualWorker worker;
  worker.add_viewer({.uses_fast_start = true});
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_frame(1, 1);
  worker.advance_time(1s);
  worker.deliver_frame(1, 2);
  worker.commands.clear();
  const RecordingViewer& viewer = worker.add_viewer({.uses_fast_start = true});
  worker.deliver_frame(1, 3);
  EXPECT_THAT(viewer.events, ElementsAre("decode 0", "decode 1", "1:2", "1:3"));
  EXPECT_EQ(worker.count_keyframe_requests(), 0);
  EXPECT_THAT(worker.add_viewer().events, IsEmpty());
}

TEST(SubscriptionTest, FastStartNeedsCompleteAndCurrentGroupOfPictures) {
  VirtualWorker worker;
  worker.add_viewer({.uses_fast_start = true});
  const auto expect_no_start = [&] {
    EXPECT_THAT(worker.add_viewer({.uses_fast_start = true}).events, IsEmpty());
  };
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(1s);
  expect_no_start();
  worker.deliver_frame(1, 2);
  expect_no_start();
  worker.deliver_frame(1, 3, keyframe);
  worker.advance_time(1s);
  worker.deliver_frame(1, 4,
                       {.payload = SharedBytes(Bytes(GroupOfPictures::max_payload_bytes + 1))});
  expect_no_start();
}

TEST(SubscriptionTest, JoinsAtRecentKeyframeAndOtherwiseRequestsOne) {
  VirtualWorker worker;
  worker.add_viewer();
  worker.advance_time(1s);
  worker.commands.clear();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_frame(1, 1);
  worker.advance_time(400ms);
  EXPECT_THAT(worker.add_viewer().events, ElementsAre("1:0", "1:1"));
  EXPECT_EQ(worker.count_keyframe_requests(), 0);

  worker.advance_time(70ms);
  EXPECT_THAT(worker.add_viewer().events, IsEmpty());
  EXPECT_THAT(worker.add_viewer().events, IsEmpty());
  EXPECT_EQ(worker.count_keyframe_requests(), 1);
}

TEST(SubscriptionTest, ReportsLateFrameAsGapAndContinues) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(1s);
  worker.deliver_frame(1, 1, {}, 476ms);
  worker.deliver_frame(1, 2, {}, 475ms);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1-1 expired", "1:2"));
  EXPECT_EQ(worker.count_keyframe_requests(), 2);
}

TEST(SubscriptionTest, ReportsCoreGapsAndSequenceHoles) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_gap(1, 1, 3, GapReason::overload);
  worker.deliver_frame(1, 6);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1-3 overload", "1:4-5 expired", "1:6"));
}

TEST(SubscriptionTest, ReportsFramesSkippedAfterLossOfFirstKeyframe) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.advance_time(2s);
  worker.deliver_gap(1, 0, 0, GapReason::expired);
  worker.deliver_frame(1, 1);
  worker.deliver_frame(1, 2, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:0-0 expired", "1:1-1 expired", "1:2"));
}

TEST(SubscriptionTest, SlowViewerSkipsToKeyframeAndLeavesOthersAlone) {
  VirtualWorker worker;
  RecordingViewer& slow_viewer = worker.add_viewer();
  const RecordingViewer& other_viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  slow_viewer.is_blocked = true;
  for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
    worker.advance_time(33ms);
    worker.deliver_frame(1, sequence);
  }
  slow_viewer.unblock(worker.now);
  worker.deliver_frame(1, 101, keyframe);
  EXPECT_THAT(slow_viewer.events, ElementsAre("1:0", "1:1-100 slow", "1:101"));
  EXPECT_EQ(other_viewer.frames.size(), 102);
  EXPECT_LE(worker.get_stream().get_end_index() - worker.get_stream().get_begin_index(), 16);
  EXPECT_EQ(worker.count_keyframe_requests(), 1);
}

TEST(SubscriptionTest, BriefCongestionLosesNothing) {
  VirtualWorker worker;
  RecordingViewer& viewer = worker.add_viewer();
  viewer.is_blocked = true;
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_frame(1, 1);
  worker.advance_time(400ms);
  viewer.unblock(worker.now);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1"));
}

TEST(SubscriptionTest, ReportsEvictedTailOfEndedStream) {
  VirtualWorker worker;
  RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  viewer.is_blocked = true;
  worker.deliver_frame(1, 1);
  worker.deliver_frame(1, 2);
  worker.get_stream().set_state({1}, StreamState::ended, worker.now);
  worker.advance_time(5s);
  worker.table.evict_expired_entries(worker.now);
  viewer.unblock(worker.now);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1-2 slow", "ended"));
}

TEST(SubscriptionTest, FollowsNewSessionFromItsKeyframeAndIgnoresOldOne) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_frame(2, 0);
  worker.deliver_frame(2, 1, keyframe);
  worker.deliver_frame(1, 1, keyframe);
  worker.deliver_frame(2, 1, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "2:0-0 expired", "2:1"));
}

TEST(SubscriptionTest, RebasesBothTracksOfNewSessionByOneOffset) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, {.is_keyframe = true, .decode_time = 9000ms});
  worker.advance_time(700ms);
  worker.deliver_frame(2, 0, {.is_keyframe = true, .decode_time = 20ms});
  worker.deliver_frame(2, 1, {.track = Track::audio, .decode_time = 5ms});
  ASSERT_EQ(viewer.frames.size(), 3);
  EXPECT_EQ(viewer.frames[0].continuous_decode_time, 9000ms);
  EXPECT_EQ(viewer.frames[1].continuous_decode_time, 9700ms);
  EXPECT_EQ(viewer.frames[2].continuous_decode_time, 9685ms);
}

TEST(SubscriptionTest, ResumesWithoutDuplicatesOrKeyframe) {
  VirtualWorker worker;
  worker.add_viewer();
  for (uint64_t sequence = 10; sequence <= 12; ++sequence) {
    worker.deliver_frame(2, sequence);
  }
  EXPECT_THAT(worker.add_viewer({FramePosition{{2}, {10}}}).events, ElementsAre("2:11", "2:12"));
  EXPECT_THAT(worker.add_viewer({FramePosition{{2}, {6}}}).events,
              ElementsAre("2:7-9 failover", "2:10", "2:11", "2:12"));
  EXPECT_THAT(worker.add_viewer({FramePosition{{3}, {0}}}).events, IsEmpty());
}

TEST(SubscriptionTest, CoversEverySequenceOnceUnderRandomLossAndCongestion) {
  EXPECT_TRUE(rc::check([] {
    VirtualWorker worker(Duration(*rc::gen::inRange(0, 200'000)));
    RecordingViewer& viewer = worker.add_viewer();
    worker.deliver_frame(1, 0, keyframe);
    uint64_t sequence = 1;
    for (const int action : *rc::gen::container<std::vector<int>>(rc::gen::inRange(0, 8))) {
      worker.advance_time(Duration(*rc::gen::inRange(0, 300'000)));
      if (action == 0) {
        viewer.is_blocked = true;
      } else if (action == 1) {
        viewer.unblock(worker.now);
      } else if (action == 2) {
        worker.deliver_gap(1, sequence, sequence + 1, GapReason::expired);
        sequence += 2;
      } else {
        worker.deliver_frame(1, sequence++, {.is_keyframe = action == 3},
                             Duration(*rc::gen::inRange(0, 600'000)));
      }
    }
    viewer.unblock(worker.now);
    std::vector<uint64_t> expected(sequence);
    std::iota(expected.begin(), expected.end(), 0);
    RC_ASSERT(viewer.covered_sequences == expected);
  }));
}

TEST(StreamTableTest, CoalescesViewerCountsAndForgetsUnwatchedStreams) {
  VirtualWorker worker;
  worker.add_viewer();
  worker.add_viewer();
  worker.commands.clear();
  worker.viewers.clear();
  worker.advance_time({});
  ASSERT_EQ(worker.commands.size(), 1);
  EXPECT_EQ(std::get<SetViewerCount>(worker.commands[0]).viewer_count, 0);
  EXPECT_EQ(worker.table.find_stream(worker.name.get_id()), nullptr);
  EXPECT_EQ(worker.statistics.streams.get(), 0);
  EXPECT_EQ(worker.statistics.viewers.get(), 0);
}

TEST(StreamTableTest, ReportsResumedViewerOnce) {
  VirtualWorker worker;
  worker.add_viewer({.resume_after = FramePosition{}});
  EXPECT_TRUE(std::get<SetViewerCount>(worker.commands.at(0)).has_resumed_viewer);
  worker.commands.clear();
  worker.add_viewer();
  EXPECT_FALSE(std::get<SetViewerCount>(worker.commands.at(0)).has_resumed_viewer);
}

TEST(StreamTableTest, LimitsKeyframeRequestsAfterGapsButNotForJoins) {
  constexpr int stream_count = 3000;
  VirtualWorker worker;
  const auto count_requests = [&](const auto& act_on_stream) {
    worker.commands.clear();
    for (int index = 0; index < stream_count; ++index) {
      worker.name = *StreamName::parse(fmt::format("stream-{}", index));
      act_on_stream();
    }
    worker.advance_time(1s);
    return worker.count_keyframe_requests();
  };
  EXPECT_EQ(count_requests([&] { worker.add_viewer(); }), stream_count);
  EXPECT_EQ(count_requests([&] { worker.deliver_gap(1, 0, 0, GapReason::expired); }), 1000);
  EXPECT_EQ(count_requests([&] { worker.deliver_gap(1, 1, 1, GapReason::expired); }), 100);
}

TEST(StreamTableTest, BoundsEntriesOfStreamThatDeliversOnlyGaps) {
  VirtualWorker worker;
  worker.add_viewer();
  for (uint64_t sequence = 0; sequence < 1000; ++sequence) {
    worker.deliver_gap(1, sequence, sequence, GapReason::overload);
  }
  EXPECT_LE(worker.get_stream().get_end_index() - worker.get_stream().get_begin_index(), 20);
}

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
