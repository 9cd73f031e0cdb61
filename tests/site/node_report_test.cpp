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

TEST(NodeReportTest, OneNodeWithMostOfTheLoadShowsNoQueueBesideActiveNodes) {
  std::vector<LinkSample> samples(3, {.is_up = true, .load_bps = 1e6, .sent_bps = 1e6});
  samples[0] = {.is_up = true, .load_bps = 9e6, .sent_bps = 9e6, .is_queued = true};
  EXPECT_FALSE(combine_samples(samples).is_queued);
  samples[1] = samples[2] = {.is_up = true, .load_bps = 20e3, .sent_bps = 20e3};
  EXPECT_TRUE(combine_samples(samples).is_queued);
}

TEST(NodeReportTest, LinkHasLongBurstsOnlyIfMostOfItsLoadHas) {
  std::vector<LinkSample> samples(5, {.is_up = true, .load_bps = 50e6});
  samples[0].burst_duration = samples[1].burst_duration = 30ms;
  EXPECT_EQ(combine_samples(samples).burst_duration, 0ms);
  samples[2].burst_duration = 20ms;
  EXPECT_EQ(combine_samples(samples).burst_duration, 30ms);
}

}  // namespace
}  // namespace zephyr
