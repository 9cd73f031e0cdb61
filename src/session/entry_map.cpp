#include "session/entry_map.h"

namespace zephyr {

EntryMap::Iterator::Iterator(const EntryMap& map, PackedEntries::const_iterator position)
    : map_(&map), position_(position) {
  if (position != map.packed_.end()) {
    const auto& [key, packed] = *position;
    const auto unpacked = map.unpacked_.find(key);
    ++map.unpacked_count_;
    value_ = {key, unpacked == map.unpacked_.end() ? packed.unpack_entry(key) : unpacked->second};
  }
}

RegistrarEntry& EntryMap::unpack_entry(const PackedEntries::value_type& packed) {
  const auto [entry, is_new] = unpacked_.try_emplace(packed.first);
  if (is_new) {
    ++unpacked_count_;
    entry->second = packed.second.unpack_entry(packed.first);
  }
  return entry->second;
}

RegistrarEntry* EntryMap::find_entry(EntryKey key) {
  const auto packed = packed_.find(key);
  return packed == packed_.end() ? nullptr : &unpack_entry(*packed);
}

RegistrarEntry* EntryMap::find_entry(const StreamName& name) {
  for (auto packed = packed_.lower_bound({name.get_id()});
       packed != packed_.end() && packed->first.stream == name.get_id(); ++packed) {
    if (RegistrarEntry& entry = unpack_entry(*packed); entry.name == name) {
      return &entry;
    }
  }
  return nullptr;
}

RegistrarEntry& EntryMap::add_entry(const StreamName& name) {
  EntryKey key{name.get_id()};
  while (!packed_.try_emplace(key).second) {
    ++key.collision_index;
  }
  return unpacked_[key] = {.name = name, .key = key};
}

void EntryMap::store_entry(const RegistrarEntry& entry) {
  packed_[entry.key] = PackedEntry(entry);
  if (const auto unpacked = unpacked_.find(entry.key); unpacked != unpacked_.end()) {
    unpacked->second = entry;
  }
}

void EntryMap::erase_entry(EntryKey key) {
  packed_.erase(key);
  unpacked_.erase(key);
}

void EntryMap::pack_entries() {
  for (const auto& [key, entry] : unpacked_) {
    packed_.at(key) = PackedEntry(entry);
  }
  unpacked_.clear();
}

}  // namespace zephyr
