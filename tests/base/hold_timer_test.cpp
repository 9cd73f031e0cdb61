#include "base/hold_timer.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(HoldTimerTest, ElapsesOnceAfterAnUninterruptedDelay) {
  HoldTimer timer(100ms);
  const TimePoint start(1s);
  EXPECT_FALSE(timer.record_sample(true, start));
  EXPECT_FALSE(timer.record_sample(false, start + 50ms));
  EXPECT_FALSE(timer.record_sample(true, start + 100ms));
  EXPECT_FALSE(timer.record_sample(true, start + 199ms));
  EXPECT_TRUE(timer.record_sample(true, start + 200ms));
  EXPECT_FALSE(timer.record_sample(true, start + 250ms));
  EXPECT_TRUE(timer.record_sample(true, start + 350ms));
}

}  // namespace
}  // namespace zephyr
