#include "link/parity_policy.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

/// A link with a round trip of 260 ms that loses 20 ms of every 400 ms.
class LongBurstPolicyTest : public testing::Test {
 protected:
  LongBurstPolicyTest() {
    for (Duration time{}; time < 5s; time += 50us) {
      loss.record_datagram(time % 400ms >= 20ms, TimePoint(1h + time));
    }
  }

  std::optional<Protection> choose_protection(double load_ratio, Duration queue_delay,
                                              Duration slack) {
    ChannelMeasurements measurements;
    measurements.round_trip_time = 260ms;
    measurements.base_delay = 130ms;
    measurements.capacity_bps = 400e6;
    measurements.offered_bps = load_ratio * measurements.capacity_bps;
    measurements.sent_bps = 1.4 * measurements.offered_bps;
    measurements.spare_capacity_bps = measurements.capacity_bps - measurements.sent_bps;
    measurements.queue_delay = queue_delay;
    policy.update_conditions(measurements, loss, false);
    const auto request = policy.choose_protection({}, slack);
    return request ? std::optional(request->protection) : std::nullopt;
  }

  ChannelConfig config;
  ParityPolicy policy{config};
  LossEstimator loss;
};

TEST_F(LongBurstPolicyTest, InterleavesOnBusyLinkUntilQueueIsLong) {
  EXPECT_EQ(choose_protection(0.7, 0ms, 290ms), Protection::interleaved);
  EXPECT_EQ(choose_protection(0.6, 30ms, 260ms), Protection::interleaved);
  EXPECT_EQ(choose_protection(0.6, 80ms, 210ms), std::nullopt);
}

TEST_F(LongBurstPolicyTest, ProtectsRetransmissionOnlyWithSpareCapacity) {
  EXPECT_EQ(choose_protection(0.2, 0ms, 15ms), Protection::full);
  EXPECT_EQ(choose_protection(0.6, 0ms, 15ms), std::nullopt);
}

}  // namespace
}  // namespace zephyr
