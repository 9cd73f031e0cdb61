#include "link/storage_throttle.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(StorageThrottleTest, SendsAtItsMinimumDuringAQueueAndEndsSoonAfterIt) {
  constexpr double capacity_bps = 1e9;
  constexpr size_t packet_bytes = 1250;
  TimePoint now{1h};
  StorageThrottle throttle(now);
  const auto measure_rate_bps = [&](bool is_queued, Duration duration) {
    size_t bytes = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      throttle.update_rate(is_queued, capacity_bps, now);
      for (int count = 0; count < 100 && throttle.can_send(); ++count) {
        throttle.record_bytes(packet_bytes);
        bytes += packet_bytes;
      }
      EXPECT_TRUE(throttle.can_send() || throttle.get_next_send_time() > now);
    }
    return 8 * static_cast<double>(bytes) / to_seconds(duration);
  };
  EXPECT_DOUBLE_EQ(measure_rate_bps(false, 100ms), capacity_bps);
  EXPECT_NEAR(measure_rate_bps(true, 1s), 1e6, 5e4);
  EXPECT_LT(measure_rate_bps(false, 300ms), 3e6);
  measure_rate_bps(false, 1300ms);
  EXPECT_DOUBLE_EQ(measure_rate_bps(false, 100ms), capacity_bps);
}

}  // namespace
}  // namespace zephyr
