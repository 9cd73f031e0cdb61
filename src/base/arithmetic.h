#pragma once

#include <cstddef>

namespace zephyr {

constexpr size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace zephyr
