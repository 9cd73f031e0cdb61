#include "forwarding/sliding_window_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <cassert>

#include "base/byte_codec.h"
#include "base/ids.h"

namespace zephyr {
namespace {

constexpr size_t length_bytes = 2;

/// ISA-L's lookup table for each factor.
using ProductTables = std::array<std::array<uint8_t, 32>, 256>;

const ProductTables& get_product_tables() {
  static const ProductTables tables = [] {
    ProductTables result;
    for (size_t factor = 0; factor < result.size(); ++factor) {
      gf_vect_mul_init(static_cast<uint8_t>(factor), result[factor].data());
    }
    return result;
  }();
  return tables;
}

/// Adds `factor` times `symbol` to `sum`, which grows to the size of `symbol`.
void add_product(Bytes& sum, uint8_t factor, ByteSpan symbol) {
  sum.resize(std::max(sum.size(), symbol.size()));
  uint8_t* output = sum.data();
  // ISA-L declares its inputs without const.
  ec_encode_data_update(static_cast<int>(symbol.size()), 1, 1, 0,
                        const_cast<uint8_t*>(get_product_tables()[factor].data()),
                        const_cast<uint8_t*>(symbol.data()), &output);
}

uint8_t compute_coefficient(uint16_t seed, uint64_t sequence) {
  return 1 + mix_bits(sequence << 16 | seed) % 255;
}

Bytes build_symbol(ByteSpan head, ByteSpan tail) {
  assert(head.size() + tail.size() <= UINT16_MAX);
  Bytes symbol;
  symbol.reserve(length_bytes + head.size() + tail.size());
  ByteWriter writer(symbol);
  writer.write_uint<length_bytes>(head.size() + tail.size());
  writer.write_bytes(head);
  writer.write_bytes(tail);
  return symbol;
}

}  // namespace

uint64_t SlidingWindowEncoder::add_source(ByteSpan head, ByteSpan tail) {
  assert(sources_.size() < max_window_symbols);
  sources_.push_back(build_symbol(head, tail));
  return first_sequence_ + sources_.size() - 1;
}

void SlidingWindowEncoder::remove_oldest_source() {
  sources_.pop_front();
  ++first_sequence_;
}

ParityWindow SlidingWindowEncoder::encode_parity(Bytes& output) {
  const ParityWindow window{first_sequence_, static_cast<uint8_t>(sources_.size()), next_seed_++};
  output.clear();
  for (uint64_t sequence = first_sequence_; const Bytes& source : sources_) {
    add_product(output, compute_coefficient(window.seed, sequence++), source);
  }
  return window;
}

void SlidingWindowDecoder::Equation::eliminate_pivot(const Equation& other) {
  const auto& [pivot, pivot_coefficient] = *other.coefficients.begin();
  const auto entry = coefficients.find(pivot);
  if (entry == coefficients.end()) {
    return;
  }
  const uint8_t factor = gf_mul(entry->second, gf_inv(pivot_coefficient));
  for (const auto& [sequence, coefficient] : other.coefficients) {
    uint8_t& sum = coefficients[sequence];
    sum ^= gf_mul(factor, coefficient);
    if (sum == 0) {
      coefficients.erase(sequence);
    }
  }
  add_product(symbol, factor, other.symbol);
}

bool SlidingWindowDecoder::add_source(uint64_t sequence, ByteSpan head, ByteSpan tail,
                                      TimePoint expiry_time, std::vector<Bytes>& recovered) {
  const auto [position, is_new] = sources_.try_emplace(sequence);
  if (!is_new) {
    return false;
  }
  const Source& source = position->second = {build_symbol(head, tail), expiry_time};
  auto lost_pivot = equations_.end();
  for (auto equation = equations_.begin(); equation != equations_.end(); ++equation) {
    if (const auto entry = equation->coefficients.find(sequence);
        entry != equation->coefficients.end()) {
      lost_pivot = entry == equation->coefficients.begin() ? equation : lost_pivot;
      add_product(equation->symbol, entry->second, source.symbol);
      equation->coefficients.erase(entry);
    }
  }
  if (lost_pivot != equations_.end()) {
    Equation equation = std::move(*lost_pivot);
    equations_.erase(lost_pivot);
    add_equation(std::move(equation));
  }
  extract_solved_sources(recovered);
  return true;
}

void SlidingWindowDecoder::add_parity(const ParityWindow& window, ByteSpan parity,
                                      TimePoint expiry_time, std::vector<Bytes>& recovered) {
  const uint64_t end_sequence = window.first_sequence + window.source_count;
  const auto first = sources_.lower_bound(window.first_sequence);
  const auto end = sources_.lower_bound(end_sequence);
  if (std::distance(first, end) == window.source_count || equations_.size() == max_equation_count) {
    return;
  }
  Equation equation{.symbol = to_bytes(parity), .expiry_time = expiry_time};
  auto source = first;
  for (uint64_t sequence = window.first_sequence; sequence < end_sequence; ++sequence) {
    const uint8_t coefficient = compute_coefficient(window.seed, sequence);
    if (source != end && source->first == sequence) {
      add_product(equation.symbol, coefficient, (source++)->second.symbol);
    } else {
      equation.coefficients.emplace(sequence, coefficient);
    }
  }
  add_equation(std::move(equation));
  extract_solved_sources(recovered);
}

void SlidingWindowDecoder::add_equation(Equation equation) {
  for (const Equation& other : equations_) {
    equation.eliminate_pivot(other);
  }
  if (equation.coefficients.empty()) {
    return;
  }
  for (Equation& other : equations_) {
    other.eliminate_pivot(equation);
  }
  equations_.push_back(std::move(equation));
}

void SlidingWindowDecoder::extract_solved_sources(std::vector<Bytes>& recovered) {
  std::erase_if(equations_, [&](const Equation& equation) {
    if (equation.coefficients.size() > 1) {
      return false;
    }
    const auto& [sequence, coefficient] = *equation.coefficients.begin();
    Bytes symbol;
    add_product(symbol, gf_inv(coefficient), equation.symbol);
    ByteReader reader(symbol);
    const ByteSpan content = reader.read_bytes(reader.read_uint<length_bytes>());
    if (reader.is_valid()) {
      recovered.push_back(to_bytes(content));
      symbol.resize(length_bytes + content.size());
      sources_[sequence] = {std::move(symbol), equation.expiry_time};
    }
    return true;
  });
}

void SlidingWindowDecoder::remove_expired_symbols(TimePoint now) {
  // In sequence order, so that a source which expires early does not look lost to later parity.
  sources_.erase(sources_.begin(), std::ranges::find_if(sources_, [now](const auto& entry) {
                   return entry.second.expiry_time >= now;
                 }));
  std::erase_if(equations_, [now](const Equation& equation) { return equation.expiry_time < now; });
}

}  // namespace zephyr
