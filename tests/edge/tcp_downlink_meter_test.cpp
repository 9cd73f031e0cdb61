#include "edge/tcp_downlink_meter.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(TcpDownlinkMeterTest, MeasuresCapacityBehindWriteThatFollowsBlockedWrite) {
  TcpDownlinkMeter meter;
  const TimePoint start_time(1h);
  meter.record_write(10'000, start_time);
  meter.record_write(80'000, start_time);
  for (const uint64_t index : {1, 2}) {
    meter.record_sample({.delivered_bytes = 15'000 * index,
                         .window_packets = 18,
                         .min_round_trip = 40ms,
                         .smoothed_round_trip = 160ms},
                        start_time + index * 150ms);
  }
  EXPECT_FALSE(meter.get_estimate().is_lower_bound);
  EXPECT_GT(meter.get_estimate().bytes_per_second, 50'000);
}

}  // namespace
}  // namespace zephyr
