#pragma once

#include <map>

#include "storage/segment_disk.h"

namespace zephyr {

/// A `SegmentDisk` for tests and the simulator, with the same controls as `MemoryKeyValueStore`.
class MemorySegmentDisk final : public SegmentDisk {
 public:
  struct Entry {
    SegmentRecord record;
    SharedBytes bytes;
  };
  using Entries = std::map<DiskLocation, Entry>;

  void scan_segments(const Visitor& visitor, const RunVisitor& run_visitor) override;
  void set_failure_callback(FailureCallback callback) override {
    failure_callback_ = std::move(callback);
  }
  void write_segment(SegmentRecord record, SharedBytes bytes, WriteCallback callback) override;
  void read_segment(DiskRange range, ReadCallback callback) override;
  void report_corruption(DiskRange /*range*/) override {}
  void erase_segments(StreamId stream, std::vector<DiskRange> ranges) override;
  void sync_changes(StreamId stream, std::optional<DeletedGenerations> deleted_generations,
                    SyncCallback callback) override;
  [[nodiscard]] bool is_hung() const override { return is_hung_; }
  [[nodiscard]] bool is_writable() const override { return !is_full_ && !is_hung_; }

  [[nodiscard]] bool has_pending_operations() const { return !pending_.empty(); }

  /// Finishes the pending operations and runs their callbacks.
  void complete_operations(TimePoint now);

  /// Drops the pending operations and their callbacks. Call it when the simulated process ends.
  void simulate_crash() { pending_.clear(); }

  /// While full, every write fails.
  void set_full(bool is_full) { is_full_ = is_full; }

  /// Only reports the state. The caller withholds `complete_operations`.
  void set_hung(bool is_hung) { is_hung_ = is_hung; }

  /// Loses every segment while the process runs, and reports the failure.
  void simulate_media_failure();

  /// Flips one bit of the stored copy. Returns false if the disk has no copy of `id`.
  bool corrupt_segment(const SegmentId& id);

  /// True if the disk has a copy of `id` whose checksum is valid.
  [[nodiscard]] bool has_intact_segment(const SegmentId& id) const;

  /// The durable state. Restoring an earlier value simulates a stale disk; `{}` an empty one.
  [[nodiscard]] const Entries& get_snapshot() const { return entries_; }
  void restore_snapshot(Entries entries) {
    entries_ = std::move(entries);
    next_location_ = entries_.empty() ? 0 : std::to_underlying(entries_.rbegin()->first) + 1;
  }

 private:
  Entries entries_;
  FailureCallback failure_callback_;
  std::vector<std::function<void(TimePoint)>> pending_;
  uint64_t next_location_ = 0;
  bool is_full_ = false;
  bool is_hung_ = false;
};

}  // namespace zephyr
