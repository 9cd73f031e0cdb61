#include "link/parity_policy.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

Symbol make_full_symbol(uint8_t loss_count = 0) {
  return {.size = max_symbol_bytes, .loss_count = loss_count};
}

/// A link with a round trip of 260 ms that loses 20 ms of every 400 ms.
class LongBurstPolicyTest : public testing::Test {
 protected:
  LongBurstPolicyTest() {
    for (Duration time{}; time < 5s; time += 50us) {
      loss.record_datagram(time % 400ms >= 20ms, TimePoint(1h + time));
    }
    set_load(0.2);
  }

  void set_load(double load_ratio, bool is_overloaded = false) {
    const ChannelMeasurements measurements{
        .base_delay = 130ms, .offered_bps = load_ratio * 400e6, .capacity_bps = 400e6};
    policy.update_conditions(measurements, loss, {275ms, is_overloaded}, TimePoint(1h + 5s));
  }

  ChannelConfig config;
  ParityPolicy policy{config, TimePoint(1h)};
  LossEstimator loss;
};

TEST_F(LongBurstPolicyTest, SpacesSourcesUntilLinkIsFull) {
  set_load(0.65);
  const ProtectionRequest request = policy.request_protection(make_full_symbol(), 290ms).value();
  EXPECT_GT(request.spacing, 60ms);
  EXPECT_LT(request.max_block_duration + request.spacing, 290ms);
  set_load(0.75);
  EXPECT_FALSE(policy.request_protection(make_full_symbol(), 290ms));
  set_load(0.6, true);
  EXPECT_FALSE(policy.request_protection(make_full_symbol(), 290ms));
}

TEST_F(LongBurstPolicyTest, ProtectsRetransmissionOnlyWithSpareCapacity) {
  EXPECT_TRUE(policy.request_protection(make_full_symbol(1), 15ms));
  set_load(0.6);
  EXPECT_FALSE(policy.request_protection(make_full_symbol(1), 15ms));
}

/// A thin channel with a round trip of 180 ms that loses 4 of every 400 datagrams in a row.
class ShortBurstPolicyTest : public testing::Test {
 protected:
  ShortBurstPolicyTest() {
    record_bursts(4);
    measurements.base_delay = 90ms;
    measurements.capacity_bps = 25e6;
    set_load(0.2);
  }

  void record_bursts(int burst_length) {
    for (int index = 0; index < 40'000; ++index) {
      loss.record_datagram(index % 400 >= burst_length, now += 1ms);
    }
  }

  void set_load(double load_ratio) {
    measurements.offered_bps = load_ratio * measurements.capacity_bps;
  }

  /// The parity symbols of 50 blocks of 40 sources with `slack`.
  size_t count_parity(Duration slack, bool is_overloaded = false, uint8_t loss_count = 0) {
    size_t count = 0;
    for (int block_index = 0; block_index < 50; ++block_index) {
      policy.update_conditions(
          measurements, loss,
          {200ms, is_overloaded, /*has_overflow_loss=*/false, is_only_backlogged}, now);
      BlockSummary block{.symbol_size = max_symbol_bytes};
      for (uint64_t sequence = 0; sequence < 40; ++sequence) {
        if (loss_count > 0) {
          policy.request_protection(make_full_symbol(), relay_frame_deadline);
        }
        if (const auto request = policy.request_protection(make_full_symbol(loss_count), slack)) {
          block.source_sequences.push_back(sequence);
          block.inverse_residual_sum += 1 / request->residual_loss;
        }
      }
      if (!block.source_sequences.empty()) {
        count += policy.allocate_parity(block, {.sequence = 40}, now).count;
      }
      now += 80ms;
    }
    return count;
  }

  ChannelConfig config;
  ParityPolicy policy{config, TimePoint(1h)};
  ChannelMeasurements measurements;
  bool is_only_backlogged = false;
  LossEstimator loss;
  TimePoint now{1h};
};

TEST_F(ShortBurstPolicyTest, AddsParityOnlyIfRetransmissionMissesTargetTime) {
  EXPECT_GT(count_parity(415ms), 0);
  EXPECT_EQ(count_parity(435ms), 0);
}

TEST_F(ShortBurstPolicyTest, AddsMoreParityForDeadlineAndLessForRetransmission) {
  const size_t target_count = count_parity(300ms);
  EXPECT_GT(count_parity(190ms), target_count);
  EXPECT_LT(count_parity(300ms, false, 1), target_count / 2);
}

TEST_F(ShortBurstPolicyTest, ReducesParityAsLinkFills) {
  const size_t unlimited_count = count_parity(300ms);
  set_load(0.6);
  EXPECT_GT(count_parity(300ms), 0);
  EXPECT_LT(count_parity(300ms), unlimited_count / 2);
  set_load(0.7);
  EXPECT_EQ(count_parity(300ms), 0);
}

TEST_F(ShortBurstPolicyTest, AddsNoParityForTargetTimeDuringOverload) {
  EXPECT_GT(count_parity(300ms), 0);
  EXPECT_EQ(count_parity(300ms, true), 0);
}

TEST_F(ShortBurstPolicyTest, IgnoresLossThatOverloadAdds) {
  record_bursts(8);
  measurements = {.base_delay = 90ms, .offered_bps = 50e6, .capacity_bps = 250e6};
  const size_t normal_count = count_parity(150ms);
  const size_t overloaded_count = count_parity(150ms, true);
  EXPECT_GT(overloaded_count, 0);
  EXPECT_LT(overloaded_count, normal_count / 4);
  record_bursts(100);
  EXPECT_LE(count_parity(150ms, true), overloaded_count);
  EXPECT_EQ(policy.get_random_loss().burst_duration, 0us);
}

TEST_F(ShortBurstPolicyTest, StartsNoParityIfOverloadTakesTheSlack) {
  record_bursts(8);
  measurements = {.base_delay = 90ms, .offered_bps = 50e6, .capacity_bps = 250e6};
  EXPECT_EQ(count_parity(450ms), 0);
  EXPECT_EQ(count_parity(150ms, true), 0);
}

TEST_F(ShortBurstPolicyTest, ProtectsABacklogWithoutSlackIfTheOfferedLoadFits) {
  measurements.capacity_bps = 250e6;
  is_only_backlogged = true;
  set_load(0.75);
  EXPECT_EQ(count_parity(450ms, true), 0);
  const size_t parity_count = count_parity(150ms, true);
  EXPECT_GT(parity_count, 0.04 * 50 * 40);
  EXPECT_LE(parity_count, 0.08 * 50 * 40);
  set_load(0.95);
  EXPECT_EQ(count_parity(150ms, true), 0);
}

TEST_F(ShortBurstPolicyTest, DistributesSourcesOverAsManyBlocksAsTheyFill) {
  count_parity(300ms);
  const auto choose_block_count = [&](size_t source_count) {
    for (int index = 0; index < 100; ++index) {
      policy.record_group(source_count, 80ms, now += 80ms);
    }
    return policy.choose_block_count();
  };
  EXPECT_EQ(choose_block_count(40), 1);
  EXPECT_EQ(choose_block_count(5 * policy.get_max_source_count() / 2), 2);
  EXPECT_EQ(choose_block_count(10'000), 8);
}

}  // namespace
}  // namespace zephyr
