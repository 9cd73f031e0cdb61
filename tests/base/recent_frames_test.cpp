#include "base/recent_frames.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

class RecentFramesTest : public testing::Test {
 protected:
  void append_frames(int count, Duration interval, size_t payload_bytes, bool is_keyframe = false) {
    for (int index = 0; index < count; ++index) {
      now_ += interval;
      const auto frame = std::make_shared<const Frame>(Frame{
          .sequence = {appended_frames_.size()},
          .ingest_time = now_,
          .media = {.is_keyframe = is_keyframe, .payload = SharedBytes(Bytes(payload_bytes))}});
      appended_frames_.push_back(frame);
      frames_.append_frame(frame, now_);
    }
  }

  [[nodiscard]] ptrdiff_t count_held_frames() const {
    return std::ranges::count(appended_frames_, false, &std::weak_ptr<const Frame>::expired);
  }

  RecentFrames frames_;
  std::vector<std::weak_ptr<const Frame>> appended_frames_;
  TimePoint now_;
};

TEST_F(RecentFramesTest, OmitsExpiredFramesAndReleasesThemAtAKeyframe) {
  append_frames(19, 100ms, 750);
  ASSERT_EQ(frames_.get_frames(now_).size(), 5U);
  EXPECT_EQ(frames_.get_frames(now_).front()->sequence.value, 14U);
  EXPECT_TRUE(frames_.get_frames(now_ + relay_frame_deadline).empty());
  EXPECT_EQ(count_held_frames(), 19);
  append_frames(1, 100ms, 750, /*is_keyframe=*/true);
  EXPECT_EQ(count_held_frames(), 5);
  // The rest of the previous group must not outlast the deadline by a whole group.
  append_frames(5, 100ms, 750);
  EXPECT_EQ(count_held_frames(), 5);
}

TEST_F(RecentFramesTest, ReleasesLargeFramesAsTheyExpire) {
  append_frames(19, 100ms, RecentFrames::release_interval_bytes);
  EXPECT_EQ(count_held_frames(), 5);
}

TEST_F(RecentFramesTest, ReleasesTheFramesOfASlowStreamWithoutKeyframes) {
  append_frames(60, 1s, 0);
  EXPECT_LE(count_held_frames(), 3);
}

TEST_F(RecentFramesTest, LimitsTheNumberOfEmptyFramesInABurst) {
  append_frames(5000, 0ms, 0);
  ASSERT_EQ(frames_.get_frames(now_).size(), RecentFrames::max_frame_count);
  EXPECT_EQ(frames_.get_frames(now_).back()->sequence.value, 4999U);
  EXPECT_LT(count_held_frames(), 3 * RecentFrames::max_frame_count);
}

}  // namespace
}  // namespace zephyr
