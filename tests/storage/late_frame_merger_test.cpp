#include "storage/late_frame_merger.h"

#include <gmock/gmock.h>

namespace zephyr::storage {
namespace {

using testing::ElementsAre;

/// Every tenth frame is a keyframe.
MediaFrame create_frame(uint64_t sequence) {
  return {.is_keyframe = sequence % 10 == 0,
          .decode_time = static_cast<int64_t>(sequence) * 1ms,
          .payload = SharedBytes(Bytes(10'000))};
}

class LateFrameMergerTest : public testing::Test {
 protected:
  void add_live_frames(std::initializer_list<uint64_t> sequences) {
    for (const uint64_t sequence : sequences) {
      merger_.add_frame({.sequence = {sequence}, .media = create_frame(sequence)}, now_);
    }
  }

  void upload_frames(uint64_t first, uint64_t last) {
    std::vector<MediaFrame> frames;
    for (uint64_t sequence = first; sequence <= last; ++sequence) {
      frames.push_back(create_frame(sequence));
    }
    merger_.add_late_frames({first}, std::move(frames), now_);
  }

  const std::vector<int64_t>& finish_recording() {
    merger_.finish_session(now_);
    EXPECT_EQ(held_bytes_, 0);
    return recorded_sequences_;
  }

  void record_segment(uint32_t /*index*/, const SegmentBuilder& segment, TimePoint /*now*/) {
    for (const MediaFrame& frame : segment.get_frames()) {
      recorded_sequences_.push_back(frame.decode_time / 1ms);
    }
  }

  TimePoint now_{1h};
  StorageConfig config_;
  uint64_t held_bytes_ = 0;
  std::vector<int64_t> recorded_sequences_;
  LateFrameMerger merger_{
      std::make_unique<KeyframeSegmenter>(
          config_, 0, std::bind_front(&LateFrameMergerTest::record_segment, this)),
      held_bytes_, 55'000};
};

TEST_F(LateFrameMergerTest, RecordsEachFrameOnceInOrder) {
  add_live_frames({0, 2, 4});
  upload_frames(1, 5);
  add_live_frames({5, 6});
  upload_frames(3, 3);
  EXPECT_EQ(held_bytes_, 0);
  EXPECT_THAT(finish_recording(), ElementsAre(0, 1, 2, 3, 4, 5, 6));
}

TEST_F(LateFrameMergerTest, OmitsLateVideoWhoseReferenceNeverArrives) {
  add_live_frames({0});
  upload_frames(8, 11);
  EXPECT_THAT(finish_recording(), ElementsAre(0, 10, 11));
}

TEST_F(LateFrameMergerTest, StopsWaitingAfterMaxDelay) {
  add_live_frames({0, 10});
  now_ += max_late_frame_delay + 1ms;
  add_live_frames({11});
  upload_frames(1, 2);
  EXPECT_THAT(finish_recording(), ElementsAre(0, 10, 11));
}

TEST_F(LateFrameMergerTest, StopsWaitingAboveMemoryLimit) {
  add_live_frames({0, 10, 11, 12, 13, 14});
  EXPECT_GT(held_bytes_, 0);
  add_live_frames({15});
  EXPECT_EQ(held_bytes_, 0);
}

}  // namespace
}  // namespace zephyr::storage
