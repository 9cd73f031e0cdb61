#pragma once

#include <vector>

#include "base/bytes.h"

/// A Cauchy Reed-Solomon code over GF(256) for symbols of unequal lengths. The backbone's code is
/// built on ISA-L, which a phone does not have.
namespace zephyr::last_mile {

/// Adds the term of `source`, at `position` in its block, to the parity symbol `parity_index`.
/// Adding it again removes it. Bytes of `source` beyond the size of `parity` are ignored.
void add_parity_term(MutableByteSpan parity, size_t parity_index, ByteSpan source, size_t position);

struct ParitySymbol {
  size_t index = 0;
  Bytes bytes;
};

/// Replaces the bytes of `parity[n]` by those of the source at `missing_positions[n]`. Both have
/// the same count. The symbols have distinct indexes, equal sizes, and no terms of other sources.
void solve_missing_sources(std::span<ParitySymbol> parity,
                           std::span<const size_t> missing_positions);

}  // namespace zephyr::last_mile
