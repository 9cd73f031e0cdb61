#include "routing/saturation_controller.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

/// A fluid model of a core thread that carries equal streams of one viewer.
class SaturationControllerTest : public testing::Test {
 protected:
  static constexpr Duration step = 50ms;
  static constexpr int stream_count = 1000;

  /// `demand` is the share of the thread that all streams together need.
  void run_for(Duration duration, double demand) {
    for (const TimePoint end_time = now + duration; now < end_time; now += step) {
      const double work = demand * get_served_ratio();
      backlog = std::clamp<Duration>(backlog + from_seconds((work - 1) * to_seconds(step)), 0ms,
                                     relay_frame_deadline);
      load += ((backlog > 0ms ? 1 : work) - load) * to_seconds(step);
      usage = {usage.total_wait + backlog, usage.datagram_count + 1,
               static_cast<uint8_t>(100 * load)};
      controller.advance_time(usage, now);
    }
  }

  [[nodiscard]] double get_served_ratio() const {
    double served_count = 0;
    for (uint64_t index = 0; index < stream_count; ++index) {
      served_count +=
          compute_shed_priority(StreamId{index}, 1) >= controller.get_shed_level() ? 1 : 0;
    }
    return served_count / stream_count;
  }

  SaturationController controller;
  CoreUsage usage;
  TimePoint now{1h};
  Duration backlog{};
  double load = 0;
};

TEST_F(SaturationControllerTest, ShedsUntilBacklogIsGoneAndRestoresLater) {
  run_for(10s, 1.4);
  for (int second = 0; second < 30; ++second) {
    run_for(1s, 1.4);
    ASSERT_LT(backlog, 100ms);
    ASSERT_TRUE(controller.is_saturated());
  }
  EXPECT_GT(get_served_ratio(), 0.55);
  run_for(15s, 0.6);
  EXPECT_EQ(controller.get_shed_level(), 0);
  EXPECT_FALSE(controller.is_saturated());
}

TEST_F(SaturationControllerTest, ShedsEnoughForTwiceItsCapacityWithinThreeSeconds) {
  run_for(5s, 0.6);
  run_for(3s, 2);
  EXPECT_LT(backlog, 100ms);
}

TEST_F(SaturationControllerTest, BusyThreadWithoutBacklogOnlyRefusesClients) {
  run_for(10s, 0.99);
  EXPECT_TRUE(controller.is_saturated());
  EXPECT_EQ(controller.get_shed_level(), 0);
}

TEST_F(SaturationControllerTest, IgnoresBurstOfOneFailover) {
  run_for(10s, 0.6);
  run_for(600ms, 1.5);
  for (Duration time{}; time < 3s; time += step) {
    run_for(step, 0.6);
    ASSERT_FALSE(controller.is_saturated());
  }
}

TEST_F(SaturationControllerTest, SeparateBurstsOnBusyThreadShedNothing) {
  for (int burst = 0; burst < 5; ++burst) {
    run_for(5s, 0.85);
    run_for(200ms, 2);
    ASSERT_EQ(controller.get_shed_level(), 0);
  }
}

}  // namespace
}  // namespace zephyr
