#pragma once

#include <map>

#include "storage/spool/spool_disk.h"

namespace zephyr {

/// A `SpoolDisk` for tests and the simulator, with the same controls as `MemorySegmentDisk`.
class MemorySpoolDisk final : public SpoolDisk {
 public:
  struct Entry {
    SpoolFile file;
    SharedBytes bytes;
  };
  struct Snapshot {
    std::map<SpoolKey, Entry> files;
    std::map<SegmentId, SharedBytes> recovered_segments;
    std::map<StreamId, StreamName> recovered_names;
    LedgerSlots ledger;
    JournaledSegments journal;
  };

  [[nodiscard]] std::vector<SpoolFile> list_files() override;
  [[nodiscard]] LedgerSlots read_ledger() override { return state_.ledger; }
  [[nodiscard]] JournaledSegments read_journal() override { return state_.journal; }
  void write_files(std::vector<FileContent> files, GroupCallback callback) override;
  void read_file(const SpoolKey& key, ReadCallback callback) override;
  void change_state(const SpoolFile& file) override;
  void remove_file(const SpoolKey& key) override;
  void list_recovered(RecoveredCallback callback) override;
  void erase_broadcasts(const StreamName& name, uint64_t first_generation, uint64_t last_generation,
                        WriteCallback callback) override;
  void append_journal(std::vector<JournalFrames> records, WriteCallback callback) override;
  void release_journaled_segment(const SegmentId& id) override;
  void write_ledger(size_t slot_index, Bytes bytes, WriteCallback callback) override;

  [[nodiscard]] bool has_pending_operations() const { return !pending_.empty(); }
  /// Finishes the pending operations and runs their callbacks.
  void complete_operations(TimePoint now);
  /// Drops the pending operations and their callbacks. Call it when the simulated process ends.
  void simulate_crash() { pending_.clear(); }
  /// While full, `write_files` and `append_journal` fail.
  void set_full(bool is_full) { is_full_ = is_full; }
  /// While set, `read_file` fails with a temporary error.
  void set_unreadable(bool is_unreadable) { is_unreadable_ = is_unreadable; }

  [[nodiscard]] const Snapshot& get_snapshot() const { return state_; }
  void restore_snapshot(Snapshot snapshot) { state_ = std::move(snapshot); }

 private:
  void store_file(const SpoolFile& file, const SharedBytes& bytes);

  Snapshot state_;
  std::vector<std::function<void(TimePoint)>> pending_;
  bool is_full_ = false;
  bool is_unreadable_ = false;
};

}  // namespace zephyr
