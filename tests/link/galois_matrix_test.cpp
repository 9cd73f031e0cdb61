#include "link/galois_matrix.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <random>

#include "base/bytes.h"

namespace zephyr {
namespace {

// Neighbors with different processors must compute the same parity.
TEST(GaloisMatrixTest, BothImplementationsEqualScalarProductAndWriteOnlyTheSymbol) {
  std::mt19937 random(1);
  const auto draw_bytes = [&](size_t count) {
    Bytes bytes(count);
    std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random()); });
    return bytes;
  };
  for (size_t symbol_size = 1; symbol_size < 300; ++symbol_size) {
    const size_t input_count = 1 + random() % 20;
    const size_t output_count = 1 + random() % 30;
    const size_t stride = symbol_size + 128;
    Bytes matrix = draw_bytes(input_count * output_count);
    Bytes input_bytes = draw_bytes(input_count * stride);
    Bytes expected(output_count * stride, 0xee);
    for (size_t row = 0; row < output_count; ++row) {
      for (size_t offset = 0; offset < symbol_size; ++offset) {
        uint8_t& sum = expected[row * stride + offset] = 0;
        for (size_t column = 0; column < input_count; ++column) {
          sum ^= gf_mul(matrix[row * input_count + column], input_bytes[column * stride + offset]);
        }
      }
    }
    const auto split_symbols = [&](Bytes& bytes) {
      std::vector<uint8_t*> symbols;
      for (size_t offset = 0; offset < bytes.size(); offset += stride) {
        symbols.push_back(&bytes[offset]);
      }
      return symbols;
    };
    for (const auto multiply : {multiply_symbols, multiply_symbols_by_tables}) {
      Bytes output_bytes(expected.size(), 0xee);
      std::vector<uint8_t*> inputs = split_symbols(input_bytes);
      std::vector<uint8_t*> outputs = split_symbols(output_bytes);
      multiply(matrix, inputs, outputs, symbol_size);
      ASSERT_EQ(output_bytes, expected) << "symbol size " << symbol_size;
    }
  }
}

}  // namespace
}  // namespace zephyr
