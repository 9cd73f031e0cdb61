#include "edge/slow_start.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

/// Returns the client count after `duration`, in which 1,000 clients try every 200 ms.
size_t admit_crowd(SlowStart& slow_start, size_t client_count, TimePoint start, Duration duration) {
  for (TimePoint now = start; now < start + duration; now += 200us) {
    client_count += slow_start.try_admit_client(client_count, now) ? 1 : 0;
  }
  return client_count;
}

TEST(SlowStartTest, LimitsGrowthOnlyShortlyAfterOverload) {
  const TimePoint start{1h};
  SlowStart slow_start;
  EXPECT_EQ(admit_crowd(slow_start, 200, start, 1s), 5200);
  slow_start.record_overload(start + 1s);
  EXPECT_NEAR(admit_crowd(slow_start, 200, start + 1s, 1s), 450, 50);
  EXPECT_GT(admit_crowd(slow_start, 0, start + 3s, 1s), 50);
  EXPECT_EQ(admit_crowd(slow_start, 200, start + 11s, 1s), 5200);
}

}  // namespace
}  // namespace zephyr
