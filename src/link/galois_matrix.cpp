#include "link/galois_matrix.h"

#include <immintrin.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

namespace zephyr {
namespace {

/// ISA-L expands each coefficient to a lookup table of this size.
constexpr size_t table_bytes_per_coefficient = 32;

/// A pass over the inputs keeps two vectors of this many outputs in registers.
constexpr size_t max_pass_row_count = 12;

/// By factor: the multiplication as a matrix of 8 x 8 bits, in the layout of `gf2p8affine`. The
/// instruction `gf2p8mul` has another polynomial.
constexpr std::array<uint64_t, 256> affine_matrices = [] {
  std::array<uint64_t, 256> matrices{};
  for (uint32_t factor = 0; factor < matrices.size(); ++factor) {
    uint32_t product = factor;
    for (int input_bit = 0; input_bit < 8; ++input_bit) {
      for (int output_bit = 0; output_bit < 8; ++output_bit) {
        matrices[factor] |= uint64_t{product >> output_bit & 1}
                            << (8 * (7 - output_bit) + input_bit);
      }
      product = product << 1 ^ (product >= 0x80 ? 0x11d : 0);
    }
  }
  return matrices;
}();

/// Selects the bytes of the vector at `offset` that precede `size`.
uint64_t create_byte_mask(size_t offset, size_t size) {
  const size_t count = size - std::min(offset, size);
  return count >= sizeof(__m512i) ? ~uint64_t{0} : (uint64_t{1} << count) - 1;
}

struct VectorPair {
  __m512i low;
  __m512i high;
};

template <size_t RowCount>
[[gnu::target("avx512bw,gfni")]] void multiply_rows(const uint8_t* matrix,
                                                    std::span<uint8_t*> inputs,
                                                    uint8_t* const* outputs, size_t symbol_size) {
  for (size_t offset = 0; offset < symbol_size; offset += sizeof(VectorPair)) {
    const size_t high_offset = std::min(offset + sizeof(__m512i), symbol_size);
    const uint64_t low_mask = create_byte_mask(offset, symbol_size);
    const uint64_t high_mask = create_byte_mask(high_offset, symbol_size);
    std::array<VectorPair, RowCount> sums{};
    for (size_t column = 0; column < inputs.size(); ++column) {
      const __m512i low = _mm512_maskz_loadu_epi8(low_mask, inputs[column] + offset);
      const __m512i high = _mm512_maskz_loadu_epi8(high_mask, inputs[column] + high_offset);
#pragma GCC unroll 12
      for (size_t row = 0; row < RowCount; ++row) {
        const __m512i factor = _mm512_set1_epi64(
            static_cast<int64_t>(affine_matrices[matrix[row * inputs.size() + column]]));
        sums[row].low ^= _mm512_gf2p8affine_epi64_epi8(low, factor, 0);
        sums[row].high ^= _mm512_gf2p8affine_epi64_epi8(high, factor, 0);
      }
    }
#pragma GCC unroll 12
    for (size_t row = 0; row < RowCount; ++row) {
      _mm512_mask_storeu_epi8(outputs[row] + offset, low_mask, sums[row].low);
      _mm512_mask_storeu_epi8(outputs[row] + high_offset, high_mask, sums[row].high);
    }
  }
}

/// By row count minus 1.
constexpr auto row_multipliers = []<size_t... Index>(std::index_sequence<Index...>) {
  return std::array{&multiply_rows<Index + 1>...};
}(std::make_index_sequence<max_pass_row_count>());

}  // namespace

void multiply_symbols(std::span<uint8_t> matrix, std::span<uint8_t*> inputs,
                      std::span<uint8_t*> outputs, size_t symbol_size) {
  if (!__builtin_cpu_supports("avx512bw") || !__builtin_cpu_supports("gfni")) {
    multiply_symbols_by_tables(matrix, inputs, outputs, symbol_size);
    return;
  }
  for (size_t row = 0; row < outputs.size(); row += max_pass_row_count) {
    row_multipliers[std::min(outputs.size() - row, max_pass_row_count) - 1](
        &matrix[row * inputs.size()], inputs, &outputs[row], symbol_size);
  }
}

void multiply_symbols_by_tables(std::span<uint8_t> matrix, std::span<uint8_t*> inputs,
                                std::span<uint8_t*> outputs, size_t symbol_size) {
  const auto tables =
      std::make_unique_for_overwrite<uint8_t[]>(matrix.size() * table_bytes_per_coefficient);
  const auto input_count = static_cast<int>(inputs.size());
  const auto output_count = static_cast<int>(outputs.size());
  ec_init_tables(input_count, output_count, matrix.data(), tables.get());
  ec_encode_data(static_cast<int>(symbol_size), input_count, output_count, tables.get(),
                 inputs.data(), outputs.data());
}

}  // namespace zephyr
