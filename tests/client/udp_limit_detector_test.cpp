#include "client/udp_limit_detector.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

class UdpLimitDetectorTest : public testing::Test {
 protected:
  /// Each 10 ms, one of `packet_stride` packets arrives. Each burst gets `echo_count` echoes.
  void run_for(Duration duration, uint32_t packet_stride, size_t echo_count) {
    for (const TimePoint end = now + duration; now < end; now += 10ms) {
      detector.record_packet(packet_number += packet_stride);
      if (detector.advance_time(40ms, now)) {
        ++burst_count;
        for (size_t index = 0; index < echo_count; ++index) {
          detector.record_echo();
        }
      }
    }
  }

  UdpLimitDetector detector;
  TimePoint now{1s};
  /// It wraps around during each test.
  uint32_t packet_number = UINT32_MAX - 20;
  size_t burst_count = 0;
};

TEST_F(UdpLimitDetectorTest, SendsNoBurstUnlessMostPacketsAreLost) {
  run_for(5s, 2, 0);
  EXPECT_EQ(burst_count, 0);
}

TEST_F(UdpLimitDetectorTest, StaysOnSlowLinkThatPassesSmallProbes) {
  run_for(5s, 8, UdpLimitDetector::burst_probe_count);
  EXPECT_GT(burst_count, 0);
  EXPECT_FALSE(detector.is_limited());
}

TEST_F(UdpLimitDetectorTest, LeavesLimitedPathAndReturnsWithinOneSecondOfItsRecovery) {
  run_for(1s, 8, 5);
  EXPECT_TRUE(detector.is_limited());
  run_for(5s, 1, 30);
  EXPECT_TRUE(detector.is_limited());
  run_for(1s, 1, 43);
  EXPECT_FALSE(detector.is_limited());
}

TEST_F(UdpLimitDetectorTest, DetectsLimitOfTheUplink) {
  run_for(100ms, 1, 5);
  detector.record_uplink(100, 80);
  run_for(1s, 1, 5);
  EXPECT_TRUE(detector.is_limited());
}

}  // namespace
}  // namespace zephyr
