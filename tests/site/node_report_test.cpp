#include "site/node_report.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(NodeReportTest, LinkIsQueuedOnlyIfMostOfItsLoadIs) {
  std::vector<LinkSample> samples(5, {.is_up = true, .load_bps = 50e6});
  samples[0].is_queued = samples[1].is_queued = true;
  EXPECT_FALSE(combine_samples(samples).is_queued);
  samples[2].is_queued = true;
  EXPECT_TRUE(combine_samples(samples).is_queued);
}

}  // namespace
}  // namespace zephyr
