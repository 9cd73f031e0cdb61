#pragma once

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

/// The incarnation that follows that of `generation`, or the last one.
constexpr uint64_t get_next_incarnation(uint64_t generation) {
  const uint64_t incarnation = get_incarnation(generation);
  return incarnation < max_incarnation ? incarnation + 1 : max_incarnation;
}

}  // namespace zephyr
