#include "client/send_policy.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

constexpr TimePoint last_keyframe_time(100s);

SendPolicy create_policy(Duration keyframe_interval) {
  SendPolicy policy({.max_bitrate_bps = 2'000'000});
  for (int index = -20; index <= 0; ++index) {
    policy.record_frame({.is_keyframe = true, .payload = SharedBytes(Bytes(20'000))},
                        last_keyframe_time + index * keyframe_interval);
  }
  return policy;
}

TEST(SendPolicyTest, PausesBackfillForAtMostAQuarterOfTheKeyframeInterval) {
  for (const auto& [interval, expected_pause] :
       {std::pair(32ms, 8ms), {100ms, 25ms}, {400ms, 100ms}, {2000ms, 100ms}}) {
    SCOPED_TRACE(interval.count());
    const SendPolicy policy = create_policy(interval);
    const TimePoint pause_time = last_keyframe_time + interval - expected_pause;
    EXPECT_FALSE(policy.is_backfill_paused(pause_time - 1ms));
    EXPECT_TRUE(policy.is_backfill_paused(pause_time));
  }
}

TEST(SendPolicyTest, ProbesAfterAKeyframeAtEveryKeyframeInterval) {
  PathEstimate path;
  path.bits_per_second = 1000;
  for (const Duration interval : {32ms, 100ms, 350ms, 2000ms}) {
    SCOPED_TRACE(interval.count());
    SendPolicy policy = create_policy(interval);
    EXPECT_TRUE(policy.schedule_probe(path, true, last_keyframe_time));
    EXPECT_FALSE(
        create_policy(interval).schedule_probe(path, true, last_keyframe_time + interval * 9 / 10));
  }
}

}  // namespace
}  // namespace zephyr
