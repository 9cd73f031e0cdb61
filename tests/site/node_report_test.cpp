#include "site/node_report.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(NodeReportTest, LinkIsBottleneckedOnlyIfMostOfItsLoadIs) {
  std::vector<LinkSample> samples(5, {.is_up = true, .load_bps = 50e6});
  samples[0].is_bottlenecked = samples[1].is_bottlenecked = true;
  EXPECT_FALSE(combine_samples(samples).is_bottlenecked);
  samples[2].is_bottlenecked = true;
  EXPECT_TRUE(combine_samples(samples).is_bottlenecked);
}

}  // namespace
}  // namespace zephyr
