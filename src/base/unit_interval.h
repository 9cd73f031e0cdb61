#pragma once

#include <cstddef>

#include "base/ids.h"

namespace zephyr {

/// Maps `hash` to a number in [0, 1).
inline double to_unit_interval(uint64_t hash) {
  return static_cast<double>(mix_bits(hash) >> 11) * 0x1p-53;
}

}  // namespace zephyr
