#include "routing/shed_controller.h"

#include <gtest/gtest.h>

#include <random>

namespace zephyr {
namespace {

/// Returns the highest level in 5 s, in which every fifth sample has `peak_utilization`.
double measure_max_level(double base_utilization, double peak_utilization) {
  const RouterConfig config;
  ShedController controller(config);
  double max_level = 0;
  for (int index = 0; index < 50; ++index) {
    controller.record_demand({index % 5 == 0 ? peak_utilization : base_utilization, 0.8}, {},
                             TimePoint(1h + index * 100ms));
    max_level = std::max(max_level, controller.get_level());
  }
  return max_level;
}

TEST(ShedControllerTest, ShedsOnlyIfMeanLoadExceedsCapacity) {
  EXPECT_EQ(measure_max_level(0.85, 1.2), 0);
  EXPECT_GT(measure_max_level(0.95, 1.4), 0);
}

TEST(ShedControllerTest, FirstStepShedsTheExcessWhateverTheAudiences) {
  const RouterConfig config;
  for (const uint32_t audience : {1, 3, 1000}) {
    PriorityHistogram histogram;
    std::vector<double> priorities;
    for (uint64_t index = 0; index < 2000; ++index) {
      priorities.push_back(compute_shed_priority(StreamId{index}, audience << (index % 2 * 4)));
      histogram.add_load(priorities.back(), 1e6);
    }
    ShedController controller(config);
    for (TimePoint now{1h}; controller.get_level() == 0; now += 50ms) {
      controller.record_demand({.demand_ratio = 2, .target_ratio = 0.8}, histogram, now);
    }
    // The priorities of 3 viewers fill two buckets unevenly.
    EXPECT_NEAR(
        std::ranges::count_if(priorities,
                              [&](double priority) { return priority >= controller.get_level(); }),
        800, audience == 3 ? 160 : 60)
        << audience;
  }
}

/// A resource whose demand is `fixed_demand` plus `stream_demand` times the share that flows.
class ShedRecoveryTest : public testing::Test {
 protected:
  static constexpr Duration step = 50ms;

  void run_for(Duration duration, double fixed_demand, double stream_demand) {
    for (const TimePoint end_time = now + duration; now < end_time; now += step) {
      const double kept_share = histogram.compute_kept_share(controller->get_level());
      // Restored streams resume at their keyframes, which are 2 s apart.
      flowing_share = std::min(kept_share, flowing_share + kept_share * to_seconds(step) / 2);
      controller->record_demand({fixed_demand + stream_demand * flowing_share, 0.9}, histogram,
                                now);
    }
  }

  RouterConfig config;
  PriorityHistogram histogram;
  std::optional<ShedController> controller{config};
  TimePoint now{1h};
  double flowing_share = 1;
};

TEST_F(ShedRecoveryTest, RestoresEveryStreamAfterAnyOverload) {
  for (uint32_t seed = 1; seed <= 100; ++seed) {
    std::mt19937 random(seed);
    const auto draw_number = [&](double min, double max) {
      return std::uniform_real_distribution(min, max)(random);
    };
    controller.emplace(config);
    histogram = {};
    for (uint32_t index = 0; index < seed % 4 * 100; ++index) {
      histogram.add_load(compute_shed_priority(StreamId{index}, 1U << (index % (seed % 20 + 1))),
                         1e6);
    }
    const double fixed_demand = draw_number(0, 1.5);
    const double stream_demand = std::pow(10, draw_number(0, 3));
    for (int index = 0; index < 200; ++index) {
      run_for(from_seconds(draw_number(0.1, 1)), fixed_demand * draw_number(0.5, 1.5),
              stream_demand);
    }
    run_for(6s, seed % 2 == 0 ? 0 : draw_number(0, 0.2), draw_number(0, 0.2));
    ASSERT_EQ(controller->get_level(), 0) << "seed " << seed;
  }
}

TEST_F(ShedRecoveryTest, RestoresEveryStreamOfABusyNode) {
  run_for(60s, 1.2, 1);
  run_for(20s, 0.6, 0.15);
  EXPECT_EQ(controller->get_level(), 0);
}

TEST_F(ShedRecoveryTest, HoldsTheLevelOfALastingOverload) {
  for (const double stream_demand : {5.0, 50.0}) {
    run_for(20s, 0.05, stream_demand);
    int overload_count = 0;
    constexpr int step_count = 120s / step;
    for (int index = 0; index < step_count; ++index) {
      run_for(step, 0.05, stream_demand);
      overload_count += 0.05 + stream_demand * flowing_share > 1.05 ? 1 : 0;
    }
    EXPECT_LT(overload_count, step_count / 100) << stream_demand;
  }
}

}  // namespace
}  // namespace zephyr
