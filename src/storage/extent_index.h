#pragma once

#include "storage/catalog_collector.h"
#include "storage/unreachable_segment_counter.h"

namespace zephyr::storage {

/// This node's replica of one cell's index from extents to holders. After every boot its disk may
/// be stale, so the replica merges its peers' entries before it votes.
class ExtentIndex : public std::enable_shared_from_this<ExtentIndex> {
 public:
  /// Loads the replica from the disk.
  ExtentIndex(StorageContext& context, const RepairReports& reports, CellSpec cell, TimePoint now);

  /// Starts the recovery and the expiry. Callbacks hold weak references, so the owner may drop the
  /// replica at any time.
  void start_replica(TimePoint now);

  /// Adopts a new membership. A recovered member of a cell of three or more keeps voting.
  void change_cell(CellSpec cell, TimePoint now);

  void handle_network_change(TimePoint now) { unreachable_segments_->handle_network_change(now); }
  void handle_register(const Caller& caller, const pb::RegisterExtent& request, TimePoint now);
  void handle_scan(const Caller& caller, const pb::ScanExtents& request,
                   std::optional<uint64_t> live_generation, TimePoint now) const;

  [[nodiscard]] const CellSpec& get_cell() const { return cell_; }
  [[nodiscard]] bool is_recovered() const { return is_recovered_; }
  [[nodiscard]] size_t get_entry_count() const { return entries_.size(); }
  [[nodiscard]] uint64_t get_overflow_count() const { return overflow_count_; }
  [[nodiscard]] uint64_t get_unreachable_count() const {
    return unreachable_segments_->get_count();
  }

 private:
  struct Entry {
    ExtentRecord record;
    Duration registered_uptime = Duration::min();
    /// Counts the changes of `record`; the disk has at least the first `synced_revision`.
    uint32_t revision = 0;
    uint32_t synced_revision = 0;
    /// Names the entry's second key; 0 until that key is written.
    uint64_t serial_number = 0;
    /// A holder or another member has sent the entry since this replica was loaded.
    bool is_merged = false;
    /// Since its last registration, another member has confirmed the overdue entry.
    bool is_confirmed = false;
  };

  enum class Change : uint8_t { none, marks, entry };

  /// Returns what changed enough to be written.
  Change merge_extent(Entry& entry, const pb::Extent& extent, TimePoint now) const;
  void merge_page(const pb::Response& page, TimePoint now);
  void schedule_recovery(TimePoint time);
  void run_recovery_round(TimePoint now);
  void expire_entries(ExtentId first, TimePoint now);
  /// No holder has registered the entry in time, and none has reported the extent's deletion.
  [[nodiscard]] bool is_overdue(const Entry& entry, TimePoint now) const;
  /// Merges the other members' entries of `stream`. Erases the overdue ones that a quorum lacks,
  /// whose expiry this member has missed.
  void check_overdue_entries(StreamId stream, TimePoint now);
  /// Erases the entries with these `ids`, also from the disk.
  void erase_entries(const std::vector<ExtentId>& ids);
  void scan_records(const ExtentId& first,
                    const UnreachableSegmentCounter::RecordVisitor& visit) const;
  void load_entries(TimePoint now);
  [[nodiscard]] KeyValueWrite encode_holders(const ExtentId& id, const Entry& entry) const;
  KeyValueWrite encode_marks(const ExtentId& id, Entry& entry);

  /// Wraps `function` so that it is skipped once this replica is destroyed.
  template <typename Function>
  auto guard_callback(Function function) {
    return [self = weak_from_this(), function = std::move(function)](const auto&... arguments) {
      if (!self.expired()) {
        function(arguments...);
      }
    };
  }

  StorageContext& context_;
  const RepairReports& reports_;
  CellSpec cell_;
  /// An entry is stored under two keys: its uptime and holders by id, and the other fields of its
  /// record by serial number. Every segment rewrites the second, so the growing extents are
  /// adjacent there and share database pages.
  std::string holders_key_prefix_;
  std::string marks_key_prefix_;
  uint64_t last_serial_number_ = 0;
  absl::btree_map<ExtentId, Entry> entries_;
  /// For retained entries, the holders whose catalogs have the extent as deleted.
  absl::btree_map<ExtentId, HolderSet> deleting_holders_;
  /// The erased entries whose home is another cell. Members that still have them must not restore
  /// them.
  absl::btree_set<ExtentId> moved_ids_;
  /// The streams for which `check_overdue_entries` is in progress.
  std::set<StreamId> checked_streams_;
  bool is_recovered_ = false;
  /// Set by a recovery without a quorum of recovered members, or from a member that is rebuilding.
  std::shared_ptr<CatalogCollector> collector_;
  std::shared_ptr<UnreachableSegmentCounter> unreachable_segments_;
  /// Rises with each scheduled recovery round; answers to earlier rounds are ignored.
  uint64_t recovery_round_ = 0;
  uint64_t overflow_count_ = 0;
};

}  // namespace zephyr::storage
