#include "site/lag_monitor.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

/// Reads a datagram that arrived in each millisecond of the pause.
void record_pause(LagMonitor& monitor, TimePoint start, Duration duration) {
  DatagramWaits waits;
  for (Duration offset{}; offset < duration; offset += 1ms) {
    waits.record_datagram(start + offset, start + duration);
  }
  monitor.record_waits(waits);
}

TEST(LagMonitorTest, MeasuresTheShareOfLongWaitsAndForgetsIt) {
  TimePoint now;
  LagMonitor monitor(now);
  for (; now < TimePoint(20s); now += 400ms) {
    record_pause(monitor, now, 100ms);
    record_pause(monitor, now + 200ms, 25ms);
  }
  EXPECT_NEAR(monitor.get_health(now).lag_percent, 25, 2);
  EXPECT_EQ(monitor.get_health(now + 20s).lag_percent, 0);
}

TEST(LagMonitorTest, LimitsTheWeightOfOnePause) {
  LagMonitor monitor(TimePoint{});
  record_pause(monitor, TimePoint{}, 10s);
  EXPECT_EQ(monitor.get_health(TimePoint(10s)).lag_percent, 7);
}

}  // namespace
}  // namespace zephyr
