#pragma once

#include <absl/container/btree_set.h>

#include "storage/catalog/catalog_codec.h"
#include "storage/storage_context.h"

namespace zephyr::storage {

/// Two names can have the same `StreamId`. An empty name holds the entries of an extent index,
/// which has no names, until a record with that id adopts them.
struct RecordKey {
  StreamId stream{};
  std::string name;

  auto operator<=>(const RecordKey&) const = default;
};

inline RecordKey get_record_key(const StreamName& name) {
  return {name.get_id(), name.get_text()};
}

struct RecordPage {
  CatalogRecord record;
  /// Empty on the last page.
  std::optional<SegmentId> next;
};

/// Copies the points of `record`, and about `max_value_count` values from `first` to `end`.
RecordPage read_record_page(const CatalogRecord& record, const SegmentId& first,
                            const std::optional<SegmentId>& end, size_t max_value_count);

/// A member's records, in memory and written through to the metadata store.
class CatalogTable {
 public:
  using SyncCallback = std::function<void(bool is_synced, TimePoint now)>;

  struct Row {
    /// The age of an entry is relative to the uptime; see `get_age_offset`.
    CatalogRecord record;
    /// The metadata keys whose last write has failed.
    absl::btree_set<std::string> dirty_keys;
    /// For each pending commit, the callbacks that wait for it.
    std::vector<std::vector<SyncCallback>> commits;

    [[nodiscard]] bool is_synced() const { return dirty_keys.empty() && commits.empty(); }
  };

  explicit CatalogTable(StorageContext& context);

  /// Merges `delta` in memory and starts its commit, of which `further_writes` are a part.
  void merge_record(const RecordKey& key, CatalogRecord delta, TimePoint now,
                    std::vector<KeyValueWrite> further_writes = {});
  /// Reports whether the disk has all earlier merges into the record. `callback` may run before the
  /// function returns.
  void wait_for_sync(const RecordKey& key, SyncCallback callback, TimePoint now);
  /// Returns null without a record. Adopts the nameless entries with the same stream id.
  const Row* find_row(const RecordKey& key, TimePoint now);
  void erase_row(const RecordKey& key);

  [[nodiscard]] const std::map<RecordKey, Row>& get_rows() const { return rows_; }
  /// Add it to the age of an entry in a row.
  [[nodiscard]] Duration get_age_offset(TimePoint now) const {
    return context_.uptime.get_uptime(now);
  }
  [[nodiscard]] size_t get_entry_count() const { return entry_count_; }
  /// Of commits, since the boot.
  [[nodiscard]] uint64_t get_failure_count() const { return failure_count_; }

 private:
  /// Returns the writes that erase the row.
  std::vector<KeyValueWrite> remove_row(const RecordKey& key);

  StorageContext& context_;
  std::map<RecordKey, Row> rows_;
  size_t entry_count_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace zephyr::storage
