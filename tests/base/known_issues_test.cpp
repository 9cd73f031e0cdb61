// Open bugs of the base module, as expected failures.

#include "base/timeline_normalizer.h"
#include "known_issue.h"

namespace zephyr {
namespace {

TEST(TimelineKnownIssueTest, RemovesJumpOfEncoderThatHasFallenBehind) {
  constexpr Duration frame_interval = 40ms;
  TimelineNormalizer normalizer;
  TimePoint now;
  const auto publish_frame = [&](Duration decode_time) {
    // At half speed, the encoder falls behind by 5 s in 5 s of media.
    now += 2 * frame_interval;
    MediaFrame frame{.track = Track::video, .decode_time = decode_time};
    normalizer.normalize_frame(frame, now);
    return frame.decode_time;
  };
  Duration last_output_time{};
  for (Duration decode_time{}; decode_time < 5s; decode_time += frame_interval) {
    last_output_time = publish_frame(decode_time);
  }
  const Duration step = publish_frame(10s) - last_output_time;
  expect_known_issue([&] { EXPECT_LT(to_milliseconds(step), 1000); });
}

}  // namespace
}  // namespace zephyr
