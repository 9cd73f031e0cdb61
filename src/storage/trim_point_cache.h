#pragma once

#include <absl/container/btree_map.h>

#include "base/key_value_store.h"
#include "storage/deletion/deletions.h"

namespace zephyr::storage {

/// The committed deletions for which a store has erased copies, on disk, for the streams that
/// were trimmed last. The store states them with its inventories and listings. So a reader whose
/// catalog record is older, because of a race or a restored backup, takes no deletion for a loss.
class TrimPointCache {
 public:
  struct NamedEntry {
    StreamName name;
    uint64_t serial_number = 0;
    Deletions deletions;
  };

  /// The name follows `key_prefix`. A value has the serial number, the trim point and the deleted
  /// generations.
  TrimPointCache(KeyValueStore& metadata, size_t max_stream_count,
                 std::string key_prefix = "storage/1/trim_point/");

  /// Keeps the earlier ones.
  void record_deletions(const StreamName& name, const Deletions& deletions);
  /// The least recently trimmed streams beyond `max_stream_count`; at most `max_count`. See
  /// `DeletionSpiller`.
  [[nodiscard]] std::vector<NamedEntry> list_excess_entries(size_t max_count) const;
  /// Keeps those of `entries` that have been recorded again since they were listed.
  void erase_entries(std::span<const NamedEntry> entries);
  /// Null for an unknown `name`.
  [[nodiscard]] const Deletions* find_deletions(const std::string& name) const;
  [[nodiscard]] uint64_t get_highest_generation() const { return highest_generation_; }
  /// The names that have deletions, by their ids.
  [[nodiscard]] const absl::btree_set<std::pair<StreamId, std::string>>& get_streams() const {
    return streams_;
  }

 private:
  struct Entry {
    uint64_t serial_number = 0;
    Deletions deletions;
  };

  KeyValueStore& metadata_;
  const size_t max_stream_count_;
  const std::string key_prefix_;
  absl::btree_map<std::string, Entry> entries_;
  absl::btree_set<std::pair<StreamId, std::string>> streams_;
  /// By serial number.
  absl::btree_map<uint64_t, std::string> names_;
  uint64_t highest_generation_ = 0;
};

}  // namespace zephyr::storage
