#pragma once

#include <random>

#include "base/time.h"

namespace zephyr {

/// The seeded choices of a fault campaign.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : engine_(seed) {}

  /// Uniform in `[0, count)`.
  size_t draw_index(size_t count) { return engine_() % count; }
  /// True with probability `percent` / 100.
  bool draw_chance(size_t percent) { return draw_index(100) < percent; }
  double draw_real(double minimum, double maximum) {
    return std::uniform_real_distribution(minimum, maximum)(engine_);
  }
  /// Log-uniform, so that short faults, which race with the protocols, are as likely as long ones.
  Duration draw_duration(Duration minimum, Duration maximum) {
    return from_seconds(
        std::exp(draw_real(std::log(to_seconds(minimum)), std::log(to_seconds(maximum)))));
  }
  template <typename Range>
  auto draw_element(const Range& range) {
    return range[draw_index(std::size(range))];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace zephyr
