#pragma once

#include <algorithm>
#include <cstdint>

/// An incarnation is a range of generations, so every ticket and every epoch carries one.
/// Incarnation 0 has the generations below 2^42, which include the Unix times in milliseconds that
/// releases up to 0.3.1 issued. Each further incarnation has 2^32.
namespace zephyr {

inline constexpr int incarnation_shift = 32;
inline constexpr uint64_t first_incarnation_floor = uint64_t{1} << 42;

constexpr uint64_t get_incarnation(uint64_t generation) {
  return generation < first_incarnation_floor
             ? 0
             : 1 + ((generation - first_incarnation_floor) >> incarnation_shift);
}

/// Generations stay below 2^53, which JavaScript represents exactly.
inline constexpr uint64_t max_incarnation = get_incarnation((uint64_t{1} << 53) - 1);
/// Leaves about half of the incarnations to the cold starts that follow a declaration.
inline constexpr uint64_t max_declared_incarnation = 1'000'000;

/// Every generation of `incarnation` exceeds the result, and no earlier one does.
constexpr uint64_t get_incarnation_floor(uint64_t incarnation) {
  return incarnation == 0 ? 0 : first_incarnation_floor + ((incarnation - 1) << incarnation_shift);
}

/// A generation that rises by one incarnation per 2,048 s of the wall time `time_s`, from 2026 on.
/// A wrong clock leaves half of the incarnations that can be declared.
constexpr uint64_t get_clock_floor(uint64_t time_s) {
  constexpr uint64_t origin_s = 1'767'225'600;
  constexpr int shift = incarnation_shift - 11;
  constexpr uint64_t max_age_s = (max_declared_incarnation / 2) << (incarnation_shift - shift);
  return time_s <= origin_s
             ? 0
             : first_incarnation_floor + (std::min(time_s - origin_s, max_age_s) << shift);
}

/// The incarnation that follows that of `generation`, or the last one.
constexpr uint64_t get_next_incarnation(uint64_t generation) {
  const uint64_t incarnation = get_incarnation(generation);
  return incarnation < max_incarnation ? incarnation + 1 : max_incarnation;
}

}  // namespace zephyr
