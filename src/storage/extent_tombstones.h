#pragma once

#include <absl/container/btree_set.h>

#include "storage/storage_context.h"

namespace zephyr::storage {

/// The extents that local retention has deleted, and which the index may still expect. Listings
/// need them to tell a deletion from a loss. They are on disk until the index has been told.
/// Their ids then stay for another `retention_age`, for an index that is restored from a backup.
class ExtentTombstones {
 public:
  struct Tombstone {
    StreamName name;
    Duration newest_uptime{};
    TimePoint removal_time = never;
  };

  explicit ExtentTombstones(StorageContext& context);

  void add_tombstone(const ExtentId& id, const Tombstone& tombstone);
  /// Call it when the deletion needs no further report. Ignores an unknown `id`.
  void release_tombstone(const ExtentId& id, TimePoint now);

  [[nodiscard]] const absl::btree_map<ExtentId, Tombstone>& get_entries() const { return entries_; }

  /// With the uptime of each release.
  [[nodiscard]] const absl::btree_map<ExtentId, Duration>& get_released_ids() const {
    return released_ids_;
  }

 private:
  /// Also erases the oldest released ids.
  void commit_release(const ExtentId& id, TimePoint now);
  void commit_entry(const ExtentId& id, std::optional<Bytes> value);

  StorageContext& context_;
  absl::btree_map<ExtentId, Tombstone> entries_;
  absl::btree_map<ExtentId, Duration> released_ids_;
  absl::btree_set<std::pair<Duration, ExtentId>> released_ids_by_age_;
};

}  // namespace zephyr::storage
