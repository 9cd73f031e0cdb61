#include "relay/core/worker_fan_out.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WorkerFanOutTest : public testing::Test, private CoreEventSink {
 protected:
  const StreamName name_ = *StreamName::parse("show");

  WorkerFanOutTest() { fan_out_.set_viewer_count(name_, 0, 1, false, now_); }

  /// Delivers a frame every 100 ms; only `keyframe_sequence` is a keyframe.
  void deliver_frames(uint32_t frame_count, uint32_t keyframe_sequence) {
    for (uint32_t sequence = 0; sequence < frame_count; ++sequence) {
      now_ += 100ms;
      Frame frame{.stream = name_.get_id(), .sequence = {sequence}, .ingest_time = now_};
      frame.media.is_keyframe = sequence == keyframe_sequence;
      fan_out_.deliver_frame(std::make_shared<const Frame>(std::move(frame)), now_);
    }
  }

  /// Returns the frames that `worker` gets for its first viewer.
  std::vector<uint64_t> add_worker(WorkerIndex worker, bool has_resumed_viewer) {
    fan_out_.set_viewer_count(name_, worker, 1, has_resumed_viewer, now_);
    return sequences_[worker];
  }

  TimePoint now_;
  WorkerFanOut fan_out_{*this};

 private:
  void post_event(WorkerIndex worker, CoreEvent event) override {
    sequences_[worker].push_back(std::get<FrameDelivered>(event).frame->sequence.value);
  }
  void broadcast_event(const CoreEvent& /*event*/) override {}

  std::map<WorkerIndex, std::vector<uint64_t>> sequences_;
};

TEST_F(WorkerFanOutTest, ResumedViewerGetsEveryFrameWithinTheDeadline) {
  deliver_frames(10, 0);
  fan_out_.set_viewer_count(name_, 0, 0, false, now_);
  EXPECT_THAT(add_worker(1, true), ElementsAre(5, 6, 7, 8, 9));
  now_ += 200ms;
  EXPECT_THAT(add_worker(2, true), ElementsAre(7, 8, 9));
}

TEST_F(WorkerFanOutTest, ResumedViewerGetsTheFramesBeforeAKeyframe) {
  deliver_frames(10, 8);
  EXPECT_THAT(add_worker(1, true), ElementsAre(5, 6, 7, 8, 9));
}

TEST_F(WorkerFanOutTest, NewViewerStartsAtAKeyframeWithinTheDeadline) {
  deliver_frames(10, 8);
  EXPECT_THAT(add_worker(1, false), ElementsAre(8, 9));
  now_ += 400ms;
  EXPECT_THAT(add_worker(2, false), IsEmpty());
}

}  // namespace
}  // namespace zephyr
