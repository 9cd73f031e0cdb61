#include "testbed/counter_series.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace zephyr {
namespace {

using testing::DoubleNear;
using testing::Each;
using testing::ElementsAre;

TEST(CounterSeriesTest, PunctualSamplesGiveTheirDifferences) {
  CounterSeries series;
  series.add_sample(0s, 10);
  series.add_sample(1s, 12);
  series.add_sample(2s, 17);
  EXPECT_THAT(series.list_increases(3), ElementsAre(2, 5, 0));
}

TEST(CounterSeriesTest, LateSamplesDoNotChangeConstantRate) {
  constexpr double core_count = 32;
  CounterSeries series;
  // The samples of seconds 2 to 4 are taken together, and the last one 3 s after the end.
  for (const Duration time : {0ms, 1'000ms, 4'500ms, 4'500ms, 4'600ms, 5'000ms, 9'000ms}) {
    series.add_sample(time, core_count * to_seconds(time));
  }
  const std::vector<double> increases = series.list_increases(6);
  EXPECT_EQ(increases.size(), 6U);
  EXPECT_THAT(increases, Each(DoubleNear(core_count, 1e-9)));
}

TEST(CounterSeriesTest, IgnoresIncreaseBeforeLateFirstSample) {
  CounterSeries series;
  series.add_sample(1'500ms, 100);
  series.add_sample(2'500ms, 104);
  series.add_sample(3s, 105);
  EXPECT_THAT(series.list_increases(3), ElementsAre(0, 2, 3));
}

}  // namespace
}  // namespace zephyr
