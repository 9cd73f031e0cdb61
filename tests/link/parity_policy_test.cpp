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

/// A thin channel with a round trip of 180 ms that loses 4 of every 400 datagrams in a row.
class TargetPolicyTest : public testing::Test {
 protected:
  TargetPolicyTest() {
    for (int index = 0; index < 40'000; ++index) {
      loss.record_datagram(index % 400 >= 4, TimePoint(1h + index * 1ms));
    }
    measurements.round_trip_time = 180ms;
    measurements.base_delay = 90ms;
    measurements.capacity_bps = 20e6;
    set_load(0.2);
  }

  void set_load(double load_ratio) {
    measurements.offered_bps = measurements.sent_bps = load_ratio * measurements.capacity_bps;
    measurements.spare_capacity_bps = measurements.capacity_bps - measurements.sent_bps;
  }

  /// The parity symbols of 50 blocks of 40 sources with `slack`.
  size_t count_parity(Duration slack, bool is_stressed = false) {
    ParityPolicy policy(config);
    policy.update_conditions(measurements, loss, is_stressed);
    size_t count = 0;
    for (TimePoint now(1h); now < TimePoint(1h + 4s); now += 80ms) {
      policy.record_media(40 * get_wire_size(max_plaintext_bytes), now);
      if (const auto request = policy.choose_protection({}, slack)) {
        const BlockSummary block{
            .protection = request->protection, .source_count = 40, .symbol_size = max_symbol_bytes};
        count += policy.allocate_parity(block, now).count;
      }
    }
    return count;
  }

  ChannelConfig config;
  ChannelMeasurements measurements;
  LossEstimator loss;
};

TEST_F(TargetPolicyTest, AddsParityOnlyIfRetransmissionMissesTargetTime) {
  EXPECT_GT(count_parity(390ms), 0);
  EXPECT_EQ(count_parity(410ms), 0);
}

TEST_F(TargetPolicyTest, ReducesParityAsLinkFills) {
  const size_t unlimited_count = count_parity(300ms);
  set_load(0.6);
  EXPECT_GT(count_parity(300ms), 0);
  EXPECT_LT(count_parity(300ms), unlimited_count / 2);
  set_load(0.7);
  EXPECT_EQ(count_parity(300ms), 0);
}

TEST_F(TargetPolicyTest, AddsNoParityOnLateHostOrBehindQueue) {
  EXPECT_EQ(count_parity(300ms, true), 0);
  measurements.queue_delay = 80ms;
  EXPECT_EQ(count_parity(300ms), 0);
}

}  // namespace
}  // namespace zephyr
