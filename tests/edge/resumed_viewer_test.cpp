// A viewer that resumes at a worker which does not have its stream yet.

#include "edge/virtual_worker.h"

namespace zephyr {
namespace {

TEST(ResumedViewerTest, GetsAudioAfterACongestedStart) {
  const auto list_events = [](bool is_congested) {
    VirtualWorker worker;
    RecordingViewer& viewer = worker.add_viewer({.resume_after = {{{1}, {9}}}});
    viewer.is_congested = is_congested;
    worker.deliver_frame(1, 10, {}, 480ms);
    worker.deliver_frame(1, 11, {.track = Track::audio});
    return viewer.events;
  };
  ASSERT_THAT(list_events(false), testing::Contains("1:11"));
  EXPECT_THAT(list_events(true), testing::Contains("1:11"));
}

// A request that waits for the first live frame costs a second round trip to the publisher's site.
TEST(ResumedViewerTest, RequestsReferenceFramesWithItsFirstWatch) {
  VirtualWorker worker;
  worker.add_viewer({.resume_after = {{{1}, {9}}}, .uses_catch_up = true});
  EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), 1);
  // The core may have ignored each earlier request.
  worker.deliver_state(1, StreamState::live);
  EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), 2);
  worker.deliver_frame(1, 20);
  EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), 3);
}

}  // namespace
}  // namespace zephyr
