#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "base/bytes.h"
#include "link/block_loss_model.h"
#include "link/parity_decoder.h"
#include "link/parity_policy.h"
#include "link/reed_solomon.h"
#include "testbed/emulator/link_model.h"

namespace zephyr {
namespace {

TEST(ReedSolomonTest, RecoversAnyLossesUpToTheParityCount) {
  EXPECT_TRUE(rc::check([](uint32_t seed) {
    std::mt19937 random(seed);
    const size_t source_count = 1 + random() % 255;
    const size_t parity_count = 1 + random() % (max_block_symbols - source_count);
    const size_t symbol_size = 1 + random() % 200;
    std::vector<Bytes> symbols(source_count + parity_count, Bytes(symbol_size));
    std::vector<uint8_t*> pointers;
    for (Bytes& symbol : symbols) {
      std::ranges::generate(symbol, std::ref(random));
      pointers.push_back(symbol.data());
    }
    const auto sources = std::span(pointers).first(source_count);
    encode_parity(sources, std::span(pointers).subspan(source_count), symbol_size);
    const std::vector<Bytes> expected = symbols;

    const size_t missing_count = 1 + random() % std::min(source_count, parity_count);
    const auto choose_indexes = [&](size_t range) {
      Bytes indexes(range);
      std::iota(indexes.begin(), indexes.end(), 0);
      std::ranges::shuffle(indexes, random);
      indexes.resize(missing_count);
      return indexes;
    };
    const Bytes missing_indexes = choose_indexes(source_count);
    const Bytes parity_indexes = choose_indexes(parity_count);
    std::vector<uint8_t*> parity;
    for (size_t index = 0; index < missing_count; ++index) {
      std::ranges::fill(symbols[missing_indexes[index]], 0);
      parity.push_back(pointers[source_count + parity_indexes[index]]);
    }
    recover_sources(sources, missing_indexes, parity, parity_indexes, symbol_size);
    RC_ASSERT(symbols == expected);
  }));
}

/// The symbols of a block are `distance` datagrams apart.
double measure_residual_loss(const LossModel& model, size_t source_count, size_t parity_count,
                             size_t distance) {
  LinkModel link({.loss_percent = model.loss_ratio * 100, .loss_burst_packets = model.burst_length},
                 1);
  const size_t block_count = 3'000'000 / (source_count + parity_count) / distance;
  TimePoint now;
  double unrecovered_count = 0;
  for (size_t block = 0; block < block_count; ++block) {
    size_t lost_count = 0;
    size_t lost_source_count = 0;
    for (size_t index = 0; index < (source_count + parity_count) * distance; ++index) {
      now += 1ms;
      if (!link.transmit_packet(100, now) && index % distance == 0) {
        ++lost_count;
        lost_source_count += index / distance < source_count ? 1 : 0;
      }
    }
    unrecovered_count += lost_count > parity_count ? static_cast<double>(lost_source_count) : 0;
  }
  return unrecovered_count / static_cast<double>(block_count * source_count);
}

TEST(ParityDecoderTest, HoldsNoSymbolsOfBlocksThatArrivedWithoutLoss) {
  ChannelCounters counters;
  ParityDecoder decoder(counters);
  const Bytes symbol(100);
  // Together these blocks have more symbols than the decoder can hold.
  for (uint32_t block_id = 1; block_id <= 1000; ++block_id) {
    for (uint8_t index = 0; index < 100; ++index) {
      ASSERT_TRUE(decoder.add_symbol({block_id, index}, symbol, TimePoint(), [](ByteSpan) {}));
    }
    ASSERT_TRUE(decoder.add_symbol({block_id, 0, 100}, symbol, TimePoint(), [](ByteSpan) {}));
  }
  EXPECT_EQ(counters.overflowed_symbols, 0);
}

TEST(BlockLossModelTest, PredictsMeasuredResidualLoss) {
  for (const LossModel loss : {LossModel{0.05, 1}, {0.2, 1}, {0.02, 4}, {0.1, 2}}) {
    for (const auto& [source_count, distance] : {std::pair{10UZ, 1UZ}, {100UZ, 1UZ}, {30UZ, 3UZ}}) {
      std::vector<uint64_t> sequences(source_count);
      for (size_t index = 0; index < source_count; ++index) {
        sequences[index] = index * distance;
      }
      BlockLossModel model(loss, sequences);
      EXPECT_NEAR(model.compute_residual_loss(), loss.loss_ratio, 1e-6);
      while (model.compute_residual_loss() > 3e-3) {
        model.add_parity(distance);
      }
      EXPECT_NEAR(measure_residual_loss(loss, source_count, model.get_parity_count(), distance) /
                      model.compute_residual_loss(),
                  1, 0.2)
          << loss.loss_ratio << " loss, " << source_count << " sources";
    }
  }
}

struct BlockAllocation {
  size_t parity_count = 0;
  /// The upper estimate that the parity is sized for.
  LossModel estimated_loss;
};

/// For one block on a link that has measured `loss` and has ample parity budget.
BlockAllocation allocate_block_parity(const LossModel& loss, size_t source_count,
                                      double residual_loss) {
  LinkModel link({.loss_percent = loss.loss_ratio * 100, .loss_burst_packets = loss.burst_length},
                 2);
  LossEstimator estimator;
  TimePoint now{1h};
  for (int count = 0; count < 200'000; ++count) {
    now += 100us;
    estimator.record_datagram(link.transmit_packet(100, now).has_value(), now);
  }
  const ChannelConfig config;
  ParityPolicy policy(config, now);
  policy.update_conditions({.base_delay = 150ms, .offered_bps = 100e6, .capacity_bps = 1e9},
                           estimator, {.retransmission_delay = 320ms}, now);
  for (int count = 0; count < 1000; ++count) {
    policy.request_protection({.size = max_symbol_bytes}, 250ms);
  }
  BlockSummary block{.source_sequences = std::vector<uint64_t>(source_count),
                     .symbol_size = max_symbol_bytes,
                     .inverse_residual_sum = static_cast<double>(source_count) / residual_loss};
  std::iota(block.source_sequences.begin(), block.source_sequences.end(), 0);
  return {policy.allocate_parity(block, {.sequence = source_count}, now).count,
          policy.get_random_loss()};
}

TEST(ParitySizingTest, MeetsTheTargetWithoutMuchExcess) {
  constexpr double target = 1e-3;
  for (const LossModel loss : {LossModel{0.05, 1}, {0.2, 1}, {0.02, 4}, {0.1, 2}}) {
    for (const size_t source_count : {10, 100}) {
      const auto [parity_count, estimated_loss] = allocate_block_parity(loss, source_count, target);
      SCOPED_TRACE(testing::Message() << loss.loss_ratio << " loss, " << source_count
                                      << " sources, " << parity_count << " parity symbols");
      EXPECT_LT(measure_residual_loss(loss, source_count, parity_count, 1), target);
      EXPECT_LT(measure_residual_loss(estimated_loss, source_count, parity_count, 1), 1.3 * target);
      EXPECT_GT(measure_residual_loss(estimated_loss, source_count, parity_count * 2 / 3, 1),
                target);
    }
  }
}

TEST(BlockLossModelTest, HandlesTheExtremes) {
  const std::vector<uint64_t> sequences{0, 1, 1'000'000};
  EXPECT_EQ(BlockLossModel({0, 1}, sequences).compute_residual_loss(), 0);
  BlockLossModel model({0.6, 1e9}, sequences);
  model.add_parity(1);
  EXPECT_NEAR(model.compute_residual_loss(), 0.6, 1e-3);
}

}  // namespace
}  // namespace zephyr
