#include "edge/virtual_worker.h"

namespace zephyr {
namespace {

TEST(StreamTableTest, CoalescesViewerCountsAndForgetsUnwatchedStreams) {
  VirtualWorker worker;
  worker.add_viewer();
  worker.add_viewer();
  worker.commands.clear();
  worker.viewers.clear();
  worker.advance_time({});
  ASSERT_EQ(worker.commands.size(), 2);
  EXPECT_EQ(std::get<SetViewerCount>(worker.commands[0]).viewer_count, 0);
  EXPECT_EQ(std::get<ChangeWatchingCount>(worker.commands[1]).change, -2);
  EXPECT_EQ(worker.table.find_stream(worker.name), nullptr);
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

}  // namespace
}  // namespace zephyr
