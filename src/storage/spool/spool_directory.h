#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "base/metrics.h"
#include "storage/post_completion.h"
#include "storage/spool/journal_directory.h"
#include "storage/spool/recovered_directory.h"
#include "storage/spool/spool_disk.h"

namespace zephyr {

struct SpoolDirectoryConfig {
  /// Segments are refused below this much free space.
  uint64_t min_free_bytes = 0;
  RecoveredDirectory::Limits recovered_limits;
};

/// The `SpoolDisk` of a real node: `spool/` and `recovered/` in its data directory, and one thread.
/// An unusable directory fails the operations, and does not prevent the start.
class SpoolDirectory final : public SpoolDisk {
 public:
  /// `post` must stay usable until the destruction, which finishes the queued operations.
  SpoolDirectory(const std::filesystem::path& data_directory, const SpoolDirectoryConfig& config,
                 DamageReport& damage_report, PostCompletion post);

  [[nodiscard]] std::vector<SpoolFile> list_files() override { return std::move(restored_files_); }
  [[nodiscard]] LedgerSlots read_ledger() override { return std::move(restored_ledger_); }
  [[nodiscard]] JournaledSegments read_journal() override { return std::move(restored_journal_); }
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

  /// From any thread.
  [[nodiscard]] RecoveredDirectory::Status get_recovered_status() const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  void restore_files();
  void queue_operation(std::function<void()> operation);
  void run_thread(const std::stop_token& stop_token);
  /// Applies the limits of the recovered recordings, and measures the free space.
  void update_status(Duration elapsed);
  [[nodiscard]] Result<std::filesystem::path> prepare_path(const SpoolFile& file);
  [[nodiscard]] Result<void> check_free_space(size_t size_bytes) const;
  std::vector<Result<void>> store_files(const std::vector<FileContent>& files);
  void unlink_removed_files();
  /// Syncs `unsynced_directories_`, and runs the operations that await them.
  Result<void> sync_directories();
  Result<void> move_file(const SpoolFile& file);
  Result<void> store_ledger(size_t slot_index, ByteSpan bytes);

  const std::filesystem::path directory_;
  const uint64_t min_free_bytes_;
  const PostCompletion post_;
  std::vector<SpoolFile> restored_files_;
  LedgerSlots restored_ledger_;
  JournaledSegments restored_journal_;

  /// After the constructor, only `thread_` uses these six.
  JournalDirectory journal_;
  RecoveredDirectory recovered_;
  std::map<SpoolKey, std::filesystem::path> paths_;
  std::vector<std::filesystem::path> removed_paths_;
  /// All operations of a batch share one sync of each.
  std::set<std::filesystem::path> unsynced_directories_;
  std::vector<std::function<void(const Result<void>&)>> sync_waiters_;

  mutable std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<std::function<void()>> operations_;
  RecoveredDirectory::Status recovered_status_;
  /// Of the file system of `segments/`.
  uint64_t segment_free_bytes_ = 0;
  std::jthread thread_;
};

/// Fails for a file above `max_segment_bytes`.
Result<SharedBytes> read_spool_file(const std::filesystem::path& path);

}  // namespace zephyr
