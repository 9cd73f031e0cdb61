#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// A systematic Cauchy Reed-Solomon code over GF(256). The coefficient of a source symbol in a
// parity symbol depends on their two indexes alone, not on the size of the block.

namespace zephyr {

/// Source and parity symbols together.
inline constexpr size_t max_block_symbols = 256;

/// Fills each `parity[index]` with parity symbol `index`. All symbols have `symbol_size` bytes.
void encode_parity(std::span<uint8_t*> sources, std::span<uint8_t*> parity, size_t symbol_size);

/// Fills the `sources` at `missing_indexes` from the other sources and as many parity symbols,
/// whose indexes are `parity_indexes`.
void recover_sources(std::span<uint8_t*> sources, std::span<const uint8_t> missing_indexes,
                     std::span<uint8_t*> parity, std::span<const uint8_t> parity_indexes,
                     size_t symbol_size);

}  // namespace zephyr
