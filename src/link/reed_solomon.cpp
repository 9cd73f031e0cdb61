#include "link/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cassert>
#include <vector>

#include "base/bytes.h"
#include "link/galois_matrix.h"

namespace zephyr {
namespace {

uint8_t get_coefficient(size_t parity_index, size_t source_index) {
  assert(parity_index + source_index + 2 <= max_block_symbols);
  return gf_inv(static_cast<uint8_t>((max_block_symbols - 1 - parity_index) ^ source_index));
}

}  // namespace

void encode_parity(std::span<uint8_t*> sources, std::span<uint8_t*> parity, size_t symbol_size) {
  Bytes matrix;
  matrix.reserve(sources.size() * parity.size());
  for (size_t row = 0; row < parity.size(); ++row) {
    for (size_t column = 0; column < sources.size(); ++column) {
      matrix.push_back(get_coefficient(row, column));
    }
  }
  multiply_symbols(matrix, sources, parity, symbol_size);
}

// With M the coefficients of the missing sources and K those of the known ones,
// missing = inverse(M) * (parity + K * known). Only the small matrix M is inverted.
void recover_sources(std::span<uint8_t*> sources, std::span<const uint8_t> missing_indexes,
                     std::span<uint8_t*> parity, std::span<const uint8_t> parity_indexes,
                     size_t symbol_size) {
  const size_t missing_count = missing_indexes.size();
  assert(parity.size() == missing_count && parity_indexes.size() == missing_count);

  // Each parity symbol takes the position of one missing source among the inputs.
  std::vector<uint8_t*> inputs(sources.begin(), sources.end());
  std::vector<uint8_t*> outputs;
  std::vector<uint8_t*> syndromes;
  const auto syndrome_bytes =
      std::make_unique_for_overwrite<uint8_t[]>(missing_count * symbol_size);
  Bytes syndrome_matrix;
  Bytes missing_matrix;
  for (size_t row = 0; row < missing_count; ++row) {
    inputs[missing_indexes[row]] = parity[row];
    outputs.push_back(sources[missing_indexes[row]]);
    syndromes.push_back(&syndrome_bytes[row * symbol_size]);
    for (size_t column = 0; column < sources.size(); ++column) {
      syndrome_matrix.push_back(get_coefficient(parity_indexes[row], column));
    }
    for (size_t column = 0; column < missing_count; ++column) {
      uint8_t& coefficient = syndrome_matrix[row * sources.size() + missing_indexes[column]];
      missing_matrix.push_back(coefficient);
      coefficient = row == column ? 1 : 0;
    }
  }
  multiply_symbols(syndrome_matrix, inputs, syndromes, symbol_size);

  Bytes inverse(missing_matrix.size());
  const int status =
      gf_invert_matrix(missing_matrix.data(), inverse.data(), static_cast<int>(missing_count));
  assert(status == 0);  // Every square submatrix of a Cauchy matrix is invertible.
  multiply_symbols(inverse, syndromes, outputs, symbol_size);
}

}  // namespace zephyr
