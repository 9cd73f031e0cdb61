#pragma once

#include "base/ids.h"

namespace zephyr {

/// Identifies one name's entry in one registrar's `EntryTable`. Messages carry the name instead.
struct EntryKey {
  StreamId stream{};
  /// Differs among the table's names with the id `stream`.
  uint32_t collision_index = 0;

  auto operator<=>(const EntryKey&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const EntryKey& key) {
    return Hash::combine(std::move(hash), key.stream, key.collision_index);
  }
};

}  // namespace zephyr
