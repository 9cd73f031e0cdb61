#include "site/capacity_share.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

constexpr double capacity_bps = 1e9;

double compute_share_of_equal_senders(int sender_count, double load_ratio) {
  CapacityShare share;
  for (int sender = 0; sender < sender_count; ++sender) {
    share.add_demand(load_ratio * capacity_bps / sender_count, sender == 0);
  }
  return share.compute_share_bps(capacity_bps);
}

TEST(CapacityShareTest, LetsOneOfManySendersBurstOnAnUnderusedLink) {
  EXPECT_GT(compute_share_of_equal_senders(40, 0.2), 3 * capacity_bps / 40);
}

TEST(CapacityShareTest, SharesAddUpToTheCapacityOfABusyLink) {
  for (const double load_ratio : {0.8, 0.97, 3.0}) {
    EXPECT_NEAR(40 * compute_share_of_equal_senders(40, load_ratio), capacity_bps, 1);
  }
}

TEST(CapacityShareTest, ExclusiveSharesAddUpToTheCapacityOfAnIdleLink) {
  CapacityShare share;
  for (int sender = 0; sender < 4; ++sender) {
    share.add_demand(0, sender == 0);
  }
  const ShareLimits limits = share.divide_limits(share.divide_limits({capacity_bps, capacity_bps}));
  EXPECT_NEAR(16 * limits.exclusive_bps, capacity_bps, 1);
  EXPECT_GT(16 * limits.burst_bps, 3 * capacity_bps);
}

TEST(CapacityShareTest, GivesASingleSenderExactlyTheCapacity) {
  EXPECT_NEAR(compute_share_of_equal_senders(1, 0.2), capacity_bps, 1);
}

}  // namespace
}  // namespace zephyr
