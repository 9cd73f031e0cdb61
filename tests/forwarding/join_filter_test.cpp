#include "forwarding/join_filter.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

constexpr TimePoint join_deadline{1000s};

TEST(JoinFilterTest, AdmitsOnlyLaterFrames) {
  JoinFilter filter(join_deadline);
  EXPECT_FALSE(filter.try_admit_packet(join_deadline));
  EXPECT_TRUE(filter.try_admit_packet(join_deadline + 66ms));
  EXPECT_TRUE(filter.try_admit_packet(join_deadline + 33ms));
  EXPECT_FALSE(filter.try_admit_packet(join_deadline - 33ms));
}

TEST(JoinFilterTest, SplitsNoFrameWhosePacketsDifferInTheirDeadlines) {
  for (Duration offset = -3ms; offset <= 3ms; offset += 100us) {
    for (const Duration difference : {-900us, 900us}) {
      JoinFilter filter(join_deadline);
      const bool is_admitted = filter.try_admit_packet(join_deadline + offset);
      EXPECT_EQ(filter.try_admit_packet(join_deadline + offset + difference), is_admitted);
    }
  }
}

}  // namespace
}  // namespace zephyr
