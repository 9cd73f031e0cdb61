#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "base/bytes.h"
#include "link/parity_decoder.h"
#include "link/parity_sizing.h"
#include "link/reed_solomon.h"
#include "testbed/link_model.h"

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

double measure_residual_loss(const LossModel& model, size_t source_count, size_t parity_count) {
  LinkModel link({.loss_percent = model.loss_ratio * 100, .loss_burst_packets = model.burst_length},
                 1);
  constexpr size_t block_count = 40'000;
  TimePoint now;
  double unrecovered_count = 0;
  for (size_t block = 0; block < block_count; ++block) {
    size_t lost_count = 0;
    size_t lost_source_count = 0;
    for (size_t index = 0; index < source_count + parity_count; ++index) {
      now += 1ms;
      if (!link.transmit_packet(100, now)) {
        ++lost_count;
        lost_source_count += index < source_count ? 1 : 0;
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

TEST(ParitySizingTest, MeetsTheTargetWithoutMuchExcess) {
  constexpr double target = 1e-3;
  for (const LossModel model : {LossModel{0.05, 1}, {0.2, 1}, {0.02, 4}, {0.1, 2}}) {
    for (const size_t source_count : {10, 100}) {
      const size_t parity_count = compute_parity_count(model, source_count, target, 150);
      EXPECT_LT(measure_residual_loss(model, source_count, parity_count), 1.3 * target);
      EXPECT_GT(measure_residual_loss(model, source_count, parity_count * 2 / 3), target);
    }
  }
}

TEST(ParitySizingTest, HandlesTheExtremes) {
  EXPECT_EQ(compute_parity_count({0, 1}, 100, 1e-6, 50), 0);
  EXPECT_EQ(compute_parity_count({1, 1000}, 100, 1e-6, 50), 50);
  EXPECT_NEAR(sample_loss_model({0.01, 4}, 1).burst_length, 4, 1e-9);
  EXPECT_NEAR(sample_loss_model({0.01, 4}, 100).burst_length, 1 / 0.99, 1e-9);
}

}  // namespace
}  // namespace zephyr
