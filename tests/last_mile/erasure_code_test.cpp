#include "last_mile/erasure_code.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "last_mile/packet_format.h"

namespace zephyr::last_mile {
namespace {

TEST(ErasureCodeTest, RecoversAnySourcesFromAsManyParitySymbols) {
  std::mt19937_64 random(1);
  for (size_t missing_count = 1; missing_count <= max_block_span; missing_count += 9) {
    std::vector<size_t> numbers(max_block_span);
    std::iota(numbers.begin(), numbers.end(), 0);
    std::ranges::shuffle(numbers, random);
    const std::vector positions(numbers.begin(), numbers.begin() + missing_count);
    std::ranges::shuffle(numbers, random);
    constexpr size_t symbol_size = 100;
    std::vector<Bytes> sources(missing_count);
    for (Bytes& source : sources) {
      source.resize(1 + random() % symbol_size);
      std::ranges::generate(source, std::ref(random));
    }
    std::vector<ParitySymbol> parity;
    for (size_t row = 0; row < missing_count; ++row) {
      parity.push_back({numbers[row], Bytes(symbol_size)});
      for (size_t column = 0; column < missing_count; ++column) {
        add_parity_term(parity[row].bytes, numbers[row], sources[column], positions[column]);
      }
    }
    solve_missing_sources(parity, positions);
    for (size_t row = 0; row < missing_count; ++row) {
      sources[row].resize(symbol_size);
      EXPECT_EQ(parity[row].bytes, sources[row]);
    }
  }
}

}  // namespace
}  // namespace zephyr::last_mile
