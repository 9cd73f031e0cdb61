#pragma once

#include <algorithm>
#include <map>
#include <vector>

namespace zephyr {

/// Adds each of `values` to the sum with the same index or key; a missing sum starts at zero.
template <typename T>
void add_elements(std::vector<T>& sums, const std::vector<T>& values) {
  sums.resize(std::max(sums.size(), values.size()));
  for (size_t index = 0; index < values.size(); ++index) {
    sums[index] += values[index];
  }
}

template <typename Key, typename T>
void add_elements(std::map<Key, T>& sums, const std::map<Key, T>& values) {
  for (const auto& [key, value] : values) {
    sums[key] += value;
  }
}

}  // namespace zephyr
