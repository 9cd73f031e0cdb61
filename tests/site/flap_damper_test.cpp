#include "site/flap_damper.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

/// Fails the link for 1 s, and advances `now` to the end of the hold-down that follows.
Duration measure_hold_down(FlapDamper& damper, TimePoint& now) {
  damper.record_health(false, now);
  now += 1s;
  damper.record_health(true, now);
  const TimePoint recovery_time = now;
  while (damper.is_withheld(now)) {
    now += 100ms;
  }
  return now - recovery_time;
}

TEST(FlapDamperTest, DoublesHoldDownUpToTheLimitAndForgetsOldFailures) {
  FlapDamper damper({});
  TimePoint now;
  damper.record_health(false, now);
  damper.record_health(true, now);
  EXPECT_FALSE(damper.is_withheld(now));
  for (const Duration expected : {2s, 4s, 8s, 16s, 32s, 60s, 60s}) {
    EXPECT_EQ(measure_hold_down(damper, now), expected);
  }
  now += 10min;
  EXPECT_EQ(measure_hold_down(damper, now), 2s);
}

}  // namespace
}  // namespace zephyr
