#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "session/registrar_entry.h"

namespace zephyr {

/// A registrar's entries in the order of their keys. It keeps every name that it has ever seen, so
/// an entry is unpacked only from its lookup until the next `pack_entries`.
class EntryMap {
  using PackedEntries = absl::btree_map<EntryKey, PackedEntry>;

 public:
  /// Holds a copy of its entry. Adding or erasing an entry invalidates it.
  class Iterator {
   public:
    using Value = std::pair<EntryKey, RegistrarEntry>;

    Iterator(const EntryMap& map, PackedEntries::const_iterator position);

    const Value& operator*() const { return value_; }
    const Value* operator->() const { return &value_; }
    Iterator& operator++() { return *this = {*map_, std::next(position_)}; }
    bool operator==(const Iterator& other) const { return position_ == other.position_; }

   private:
    const EntryMap* map_;
    PackedEntries::const_iterator position_;
    Value value_;
  };

  [[nodiscard]] Iterator begin() const { return {*this, packed_.begin()}; }
  [[nodiscard]] Iterator end() const { return {*this, packed_.end()}; }
  [[nodiscard]] Iterator lower_bound(EntryKey key) const {
    return {*this, packed_.lower_bound(key)};
  }
  [[nodiscard]] size_t size() const { return packed_.size(); }
  /// Counts the lookups and iterator steps that have unpacked an entry, which dominates their cost.
  [[nodiscard]] uint64_t get_unpacked_count() const { return unpacked_count_; }

  /// The results of these three are valid until the next `pack_entries`.
  [[nodiscard]] RegistrarEntry* find_entry(EntryKey key);
  [[nodiscard]] RegistrarEntry* find_entry(const StreamName& name);
  /// No entry has `name`.
  RegistrarEntry& add_entry(const StreamName& name);

  /// Adds or replaces the entry of `entry.key`, without unpacking it.
  void store_entry(const RegistrarEntry& entry);
  void erase_entry(EntryKey key);
  void pack_entries();

 private:
  RegistrarEntry& unpack_entry(const PackedEntries::value_type& packed);

  /// Has every key. The value is outdated or empty while `unpacked_` has the key.
  PackedEntries packed_;
  std::map<EntryKey, RegistrarEntry> unpacked_;
  mutable uint64_t unpacked_count_ = 0;
};

}  // namespace zephyr
