#pragma once

#include <deque>
#include <memory>

#include "storage/spool/frame_journal.h"
#include "storage/spool/loss_ledger.h"
#include "storage/storage_config.h"

namespace zephyr::storage {

/// Keeps segments that wait for a proof or a store. A segment leaves memory once the disk has
/// synced it. The disk gets one group of files at a time, so a slow one never gets a segment that
/// has been replaced or removed meanwhile. While the disk refuses a segment, the write is retried
/// and the ledger has it as at risk; beyond `StorageConfig::max_pending_bytes` of such segments,
/// its bytes are dropped. Until its removal, a segment delays the seal of its broadcast and the
/// positions of later segments.
class Spool {
 public:
  using SaveCallback = std::function<void(bool is_synced, TimePoint now)>;

  Spool(const StorageConfig& config, SpoolDisk& disk, TimerQueue& timers,
        BroadcastWriter& broadcasts, const DeletionFence& fence, TimePoint now);

  /// What earlier boots have left, in key order.
  [[nodiscard]] std::span<const SpoolFile> get_restored_files() const { return restored_files_; }

  /// Replaces the segment with `file.key`. `callback` gets the result of the first write, and may
  /// run before the function returns.
  void save_segment(const SpoolFile& file, SharedBytes bytes, TimePoint now,
                    SaveCallback callback = {});
  /// For a segment that its publisher keeps, and repeats until `handle_sync` has confirmed it.
  /// `handle_sync` also runs, at once, for a deleted segment.
  void write_recovered_segment(const SpoolFile& file, SharedBytes bytes,
                               std::function<void()> handle_sync);
  /// From now on the disk gets every write at once, and so finishes it before the process ends.
  void flush_writes();
  /// Fails if the bytes were dropped or are corrupt. `callback` runs after the function returns.
  void load_segment(const SpoolKey& key, SpoolDisk::ReadCallback callback, TimePoint now);

  /// These four ignore an unknown `key`. A recovered segment no longer has its key.
  void prove_segment(const SpoolKey& key, TimePoint now);
  void recover_segment(const SpoolKey& key, TimePoint now);
  void remove_segment(const SpoolKey& key, TimePoint now);
  /// Makes `recover_segment` remove the segment.
  void forbid_recovery(const SpoolKey& key);
  /// Removes the segment and records its loss.
  void abandon_segment(const SpoolKey& key, TimePoint now);
  /// Records the loss of a segment that has missing frames, and recovers its intact ones.
  void abandon_journaled_segment(const JournaledSegment& segment, TimePoint now);
  /// Removes those that the fence contains, from the journal too. `save_segment` ignores them.
  void remove_deleted_segments(StreamId stream, TimePoint now);

  [[nodiscard]] bool is_deleted(const StreamName& name, const SegmentId& id) const {
    return fence_.contains(name.get_text(), id);
  }
  /// Of each segment of `name`.
  [[nodiscard]] std::vector<uint64_t> list_generations(const StreamName& name) const;
  [[nodiscard]] bool contains(const SpoolKey& key) const { return entries_.contains(key); }
  [[nodiscard]] bool is_synced(const SpoolKey& key) const;
  /// The disk has refused the segment, and no later write has succeeded.
  [[nodiscard]] bool is_refused(const SpoolKey& key) const;
  [[nodiscard]] bool is_writing(const SpoolKey& key) const;
  /// The caller of `save_segment` must then hold back new frames.
  [[nodiscard]] bool is_full() const { return queued_bytes_ >= config_.max_pending_bytes; }
  /// A write of a segment or of the ledger is in progress.
  [[nodiscard]] bool is_writing() const {
    return !write_queue_.empty() || !written_entries_.empty() || ledger_.is_writing();
  }
  [[nodiscard]] const LossLedger& get_ledger() const { return ledger_; }
  [[nodiscard]] FrameJournal& get_journal() { return journal_; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  enum class Location : uint8_t { queued, writing, disk, memory, dropped, removed };

  struct Entry {
    SpoolFile file;
    LostSegment summary;
    Location location = Location::disk;
    /// Set while `location` is `queued`, `writing` or `memory`.
    SharedBytes bytes;
    bool has_failed_write = false;
    bool is_recoverable = true;
    /// False if another copy exists until the write has succeeded.
    bool is_retried = true;
    /// They await the next write.
    std::vector<SaveCallback> callbacks;
  };
  using EntryPtr = std::shared_ptr<Entry>;

  /// Null for an unknown `key`.
  [[nodiscard]] EntryPtr find_entry(const SpoolKey& key) const;
  [[nodiscard]] std::vector<SpoolFile> list_files(StreamId stream) const;
  /// Replaces the entry with the same key.
  void insert_entry(const EntryPtr& entry);
  void erase_entry(const SpoolKey& key, TimePoint now);
  void queue_write(const EntryPtr& entry, SaveCallback callback);
  /// Writes `bytes` once, as a part of a recovered recording.
  void queue_recovered_write(SpoolFile file, SharedBytes bytes, SaveCallback callback);
  void schedule_group();
  void write_group();
  void finish_write(const EntryPtr& entry, const Result<void>& result, TimePoint now);
  void handle_write_failure(const EntryPtr& entry, const Error& error, TimePoint now);
  /// Writes the entries of `failed_entries_`, until one fails.
  void retry_writes(TimePoint now);
  /// Updates the byte counts, and releases the bytes unless `location` has them.
  void set_location(Entry& entry, Location location);
  void record_risk(const Entry& entry, TimePoint now);

  const StorageConfig& config_;
  SpoolDisk& disk_;
  TimerQueue& timers_;
  BroadcastWriter& broadcasts_;
  const DeletionFence& fence_;
  const std::vector<SpoolFile> restored_files_;
  LossLedger ledger_;
  FrameJournal journal_{disk_, timers_, fence_};
  std::map<SpoolKey, EntryPtr> entries_;
  /// Those whose `location` has been `memory`.
  std::deque<EntryPtr> failed_entries_;
  bool is_retrying_ = false;
  /// Those whose `location` has been `queued`.
  std::deque<EntryPtr> write_queue_;
  /// Of the groups in progress, in order.
  std::deque<EntryPtr> written_entries_;
  bool is_group_scheduled_ = false;
  bool is_flushing_ = false;
  /// Of the entries whose `location` is `queued`, of the groups in progress, and of `memory`.
  uint64_t queued_bytes_ = 0;
  uint64_t group_bytes_ = 0;
  uint64_t refused_bytes_ = 0;
};

}  // namespace zephyr::storage
