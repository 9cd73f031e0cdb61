#pragma once

#include <random>

#include "base/ids.h"
#include "base/time.h"

namespace zephyr {

/// A SplitMix64 generator. Its 8 bytes of state allow one independent sequence per client and per
/// link.
class SplitMix64 {
 public:
  using result_type = uint64_t;

  explicit SplitMix64(uint64_t seed) : state_(mix_bits(seed)) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }

  /// Uniform in [`low`, `high`).
  double draw_real(double low, double high) {
    return std::uniform_real_distribution(low, high)(*this);
  }
  Duration draw_duration(Duration limit) { return from_seconds(draw_real(0, to_seconds(limit))); }

 private:
  uint64_t state_;
};

}  // namespace zephyr
