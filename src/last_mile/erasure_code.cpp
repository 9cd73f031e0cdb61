#include "last_mile/erasure_code.h"

#include <array>

#include "last_mile/packet_format.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace zephyr::last_mile {
namespace {

constexpr unsigned field_polynomial = 0x11d;

/// The products of one factor with each value of a byte's low and high 4 bits.
struct NibbleProducts {
  std::array<uint8_t, 16> low{};
  std::array<uint8_t, 16> high{};

  [[nodiscard]] constexpr uint8_t multiply_byte(uint8_t value) const {
    return low[value & 15] ^ high[value >> 4];
  }
};

constexpr uint8_t multiply_bitwise(unsigned left, unsigned right) {
  unsigned product = 0;
  for (; right != 0; right >>= 1) {
    product ^= (right & 1) != 0 ? left : 0;
    left = left << 1 ^ ((left & 0x80) != 0 ? field_polynomial : 0);
  }
  return product;
}

constexpr auto products = [] {
  std::array<NibbleProducts, 256> tables;
  for (unsigned factor = 0; factor < tables.size(); ++factor) {
    for (unsigned nibble = 0; nibble < 16; ++nibble) {
      tables[factor].low[nibble] = multiply_bitwise(factor, nibble);
      tables[factor].high[nibble] = multiply_bitwise(factor, nibble << 4);
    }
  }
  return tables;
}();

constexpr auto inverses = [] {
  std::array<uint8_t, 255> powers{1};
  for (size_t exponent = 1; exponent < powers.size(); ++exponent) {
    powers[exponent] = multiply_bitwise(powers[exponent - 1], 2);
  }
  std::array<uint8_t, 256> table{};
  for (size_t exponent = 0; exponent < powers.size(); ++exponent) {
    table[powers[exponent]] = powers[(powers.size() - exponent) % powers.size()];
  }
  return table;
}();

#if defined(__x86_64__)
/// Returns the number of bytes processed. An edge encodes for thousands of viewers.
[[gnu::target("avx2")]] size_t add_product_avx2(uint8_t* sum, const uint8_t* source, size_t size,
                                                const NibbleProducts& factor) {
  const __m256i low =
      _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&factor.low)));
  const __m256i high =
      _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&factor.high)));
  const __m256i mask = _mm256_set1_epi8(15);
  size_t offset = 0;
  for (; offset + sizeof(__m256i) <= size; offset += sizeof(__m256i)) {
    const __m256i input = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(source + offset));
    auto* output = reinterpret_cast<__m256i*>(sum + offset);
    _mm256_storeu_si256(output, _mm256_loadu_si256(output) ^
                                    _mm256_shuffle_epi8(low, input & mask) ^
                                    _mm256_shuffle_epi8(high, _mm256_srli_epi16(input, 4) & mask));
  }
  return offset;
}
#endif

void add_product(MutableByteSpan sum, ByteSpan source, uint8_t factor) {
  const size_t size = std::min(sum.size(), source.size());
  size_t offset = 0;
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) {
    offset = add_product_avx2(sum.data(), source.data(), size, products[factor]);
  }
#endif
  for (; offset < size; ++offset) {
    sum[offset] ^= products[factor].multiply_byte(source[offset]);
  }
}

uint8_t get_coefficient(size_t parity_index, size_t position) {
  return inverses[(max_block_span + parity_index) ^ position];
}

}  // namespace

void add_parity_term(MutableByteSpan parity, size_t parity_index, ByteSpan source,
                     size_t position) {
  add_product(parity, source, get_coefficient(parity_index, position));
}

void solve_missing_sources(std::span<ParitySymbol> parity,
                           std::span<const size_t> missing_positions) {
  // Gauss-Jordan elimination on rows of a symbol followed by its coefficients. Every leading minor
  // of a Cauchy matrix is invertible, so no pivot is zero.
  const size_t symbol_size = parity.front().bytes.size();
  for (ParitySymbol& row : parity) {
    for (const size_t position : missing_positions) {
      row.bytes.push_back(get_coefficient(row.index, position));
    }
  }
  for (size_t column = 0; column < parity.size(); ++column) {
    Bytes& pivot_row = parity[column].bytes;
    Bytes normalized(pivot_row.size());
    add_product(normalized, pivot_row, inverses[pivot_row[symbol_size + column]]);
    for (ParitySymbol& row : parity) {
      add_product(row.bytes, normalized, row.bytes[symbol_size + column]);
    }
    pivot_row = std::move(normalized);
  }
  for (ParitySymbol& row : parity) {
    row.bytes.resize(symbol_size);
  }
}

}  // namespace zephyr::last_mile
