#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace zephyr {

/// Sets each of `outputs` to a linear combination of `inputs` over GF(256) with the polynomial
/// 0x11d. `matrix` has one row per output and one column per input.
void multiply_symbols(std::span<uint8_t> matrix, std::span<uint8_t*> inputs,
                      std::span<uint8_t*> outputs, size_t symbol_size);

/// The same with ISA-L, which `multiply_symbols` uses on a processor without GFNI and AVX-512.
void multiply_symbols_by_tables(std::span<uint8_t> matrix, std::span<uint8_t*> inputs,
                                std::span<uint8_t*> outputs, size_t symbol_size);

}  // namespace zephyr
