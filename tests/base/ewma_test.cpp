#include "base/ewma.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(EwmaTest, MovesTowardsASampleByItsWeight) {
  Ewma average(8);
  average.add_sample(16, 0.25);
  EXPECT_EQ(average.get_mean(), 10);
}

TEST(EwmaTest, StepResponseDoesNotDependOnTheSampleInterval) {
  for (const Duration interval : {1ms, 20ms, 100ms}) {
    Ewma average;
    for (Duration elapsed{}; elapsed < 100ms; elapsed += interval) {
      average.add_sample(1, Ewma::compute_weight(interval, 100ms));
    }
    EXPECT_NEAR(average.get_mean(), 0.632, 0.001);
  }
}

}  // namespace
}  // namespace zephyr
