#include "site/priority_histogram.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(PriorityHistogramTest, ConvertsBetweenLevelAndKeptShare) {
  PriorityHistogram histogram;
  histogram.add_load(0.2, 300e6);
  histogram.add_load(10.1, 100e6);
  EXPECT_NEAR(histogram.compute_kept_share(0.25), 0.625, 0.01);
  EXPECT_NEAR(histogram.compute_kept_share(10), 0.25, 0.01);
  for (const PriorityHistogram& tested : {histogram, PriorityHistogram{}}) {
    for (double level = 0; level < 20; level += 0.3) {
      EXPECT_NEAR(tested.find_shed_level(tested.compute_kept_share(level)), level, 1e-3);
    }
    EXPECT_EQ(tested.find_shed_level(1.5), 0);
    EXPECT_EQ(tested.find_shed_level(0), max_shed_level);
  }
}

TEST(PriorityHistogramTest, EncodesOnlyBucketsUpToLastLoad) {
  PriorityHistogram histogram;
  histogram.add_load(1.2, 5e6);
  PriorityHistogram::Encoding encoding;
  histogram.encode(&encoding);
  EXPECT_EQ(PriorityHistogram::decode(encoding), histogram);
  histogram.add_load(9, 100);
  encoding.Clear();
  histogram.encode(&encoding);
  EXPECT_EQ(encoding.size(), 3);
}

TEST(PriorityHistogramTest, IgnoresBucketsBeyondHighestLevel) {
  PriorityHistogram::Encoding encoding;
  encoding.Resize(10'000, UINT32_MAX);
  const PriorityHistogram histogram = PriorityHistogram::decode(encoding);
  encoding.Clear();
  histogram.encode(&encoding);
  EXPECT_EQ(encoding.size(), max_shed_level / priority_spread);
}

}  // namespace
}  // namespace zephyr
