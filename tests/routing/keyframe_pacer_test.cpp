#include <gtest/gtest.h>

#include "routing/router_network.h"

namespace zephyr {
namespace {

/// 100 streams of 4 Mbit/s cross one link. Returns the time until each has been admitted one
/// keyframe, which is charged as 1 Mbit.
Duration measure_admission_time(double capacity_mbps, double loss_ratio = 0) {
  RouterNetwork network({1, 1}, {{0, 1, 50ms, capacity_mbps}});
  network.get_direction(0, 1).loss_ratio = loss_ratio;
  network.add_streams(100, to_node(0), {to_site(1)}, 4e6);
  network.run_for(5s);
  const TimePoint start_time = network.now;
  for (const RouterNetwork::Stream& stream : network.streams) {
    while (!network.get_router(to_node(0)).try_admit_keyframe(stream.placement, network.now) &&
           network.now < start_time + 10s) {
      network.run_for(50ms);
    }
  }
  return network.now - start_time;
}

TEST(KeyframePacerTest, SpreadsKeyframesOverSpareCapacity) {
  // 140 Mbit/s are spare, of which 100 ms are available at once.
  EXPECT_NEAR(to_seconds(measure_admission_time(600)), 0.6, 0.1);
  EXPECT_NEAR(to_seconds(measure_admission_time(600, 0.05)), 0.6, 0.1);
}

TEST(KeyframePacerTest, FullLinkStillAdmitsKeyframes) {
  EXPECT_NEAR(to_seconds(measure_admission_time(430)), 2.2, 0.2);
  EXPECT_NEAR(to_seconds(measure_admission_time(430, 0.005)), 2.2, 0.2);
  EXPECT_NEAR(to_seconds(measure_admission_time(430, 0.05)), 2.2, 0.2);
}

TEST(KeyframePacerTest, DelaysNothingWithAmpleCapacity) {
  EXPECT_EQ(measure_admission_time(2000), 0ms);
  EXPECT_EQ(measure_admission_time(2000, 0.05), 0ms);
}

}  // namespace
}  // namespace zephyr
