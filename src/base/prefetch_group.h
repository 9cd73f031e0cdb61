#pragma once

#include <absl/container/inlined_vector.h>

#include "base/prefetch.h"

namespace zephyr {

/// The objects of one stage of prefetches. The next stage reads them.
template <typename Item>
using PrefetchGroup = absl::InlinedVector<Item, prefetch_group_size>;

/// Returns the values of `keys` in `map`, an Abseil hash map, and omits absent keys. The cache
/// misses of the lookups overlap.
template <typename Map>
PrefetchGroup<const typename Map::mapped_type*> find_group_values(
    const Map& map, std::span<const typename Map::key_type> keys) {
  for (const auto& key : keys) {
    map.prefetch(key);
  }
  PrefetchGroup<const typename Map::mapped_type*> values;
  for (const auto& key : keys) {
    if (const auto entry = map.find(key); entry != map.end()) {
      values.push_back(&entry->second);
    }
  }
  return values;
}

}  // namespace zephyr
