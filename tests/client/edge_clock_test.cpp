#include "client/edge_clock.h"

#include <gtest/gtest.h>

#include <random>

namespace zephyr {
namespace {

TEST(EdgeClockTest, NeverUnderstatesAgeUnderQueueingAndDrift) {
  std::mt19937 random(1);
  std::uniform_int_distribution<int64_t> delay_us(5'000, 80'000);
  for (const int64_t drift_ppm : {-400, 0, 400}) {
    const auto to_edge_time = [&](TimePoint time) {
      return time + 1h + time.time_since_epoch() * drift_ppm / 1'000'000;
    };
    EdgeClock clock;
    for (TimePoint time{}; time < TimePoint{300s}; time += 1s) {
      const TimePoint arrival_time = time + Duration(delay_us(random));
      const TimePoint receive_time = arrival_time + Duration(delay_us(random));
      clock.add_sample({time, to_edge_time(arrival_time), receive_time});
      ASSERT_LE(clock.get_earliest_local_time(to_edge_time(receive_time)), receive_time);
    }
    // Single samples have round trips of 85 ms on average; the bounds combine the best halves.
    EXPECT_LT(clock.get_round_trip_time(), 45ms);
  }
}

TEST(EdgeClockTest, RecoversFromClockStep) {
  EdgeClock clock;
  clock.add_sample({TimePoint{0ms}, TimePoint{5ms}, TimePoint{10ms}});
  clock.add_sample({TimePoint{1000ms}, TimePoint{9005ms}, TimePoint{1010ms}});
  EXPECT_EQ(clock.estimate_local_time(TimePoint{9005ms}), TimePoint{1005ms});
}

}  // namespace
}  // namespace zephyr
