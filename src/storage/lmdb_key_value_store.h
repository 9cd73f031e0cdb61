#pragma once

#include <mutex>

#include "base/batch_thread.h"
#include "storage/damage_report.h"
#include "storage/lmdb_process.h"
#include "storage/post_completion.h"

namespace zephyr {

/// A `KeyValueStore` in an LMDB database. Concurrent commits share one transaction and one sync. A
/// damaged database is set aside, and replaced by one that holds only `metadata_loss_key` and
/// `generation_floor_key`, whose value a mirror file keeps. A database with fewer commits than a
/// second mirror file counts has been restored or erased; it keeps its entries and gets those two.
class LmdbKeyValueStore final : public KeyValueStore {
 public:
  /// Creates `directory` if needed. Throws if it is unusable. `mirror_directory` must exist, and
  /// outlast a restore of `directory`. `damage_report` and `post` must stay usable until this
  /// object is destroyed. With `is_copy`, `metadata_loss_key` is synced before this returns.
  LmdbKeyValueStore(std::filesystem::path directory, std::filesystem::path mirror_directory,
                    DamageReport& damage_report, PostCompletion post, bool is_copy = false);

  void scan_prefix(std::string_view prefix, const Visitor& visitor) const override;
  void commit_writes(std::vector<KeyValueWrite> writes, CommitCallback callback) override;

 private:
  struct Commit {
    std::vector<KeyValueWrite> writes;
    CommitCallback callback;
  };
  using Operation = std::function<storage::DatabaseResult<>(storage::LmdbProcess& process)>;

  /// Starts the process if needed. If `operation` meets damage, repeats it on a new database.
  [[nodiscard]] Result<void> run_operation(const Operation& operation) const;
  [[nodiscard]] storage::DatabaseResult<> try_operation(const Operation& operation) const;
  [[nodiscard]] storage::DatabaseResult<> start_process() const;
  [[nodiscard]] std::vector<KeyValueWrite> create_loss_writes() const;
  void detect_restore();
  /// Adds the next commit count to `writes`, and mirrors it once they are synced.
  [[nodiscard]] Result<void> commit_with_count(std::vector<KeyValueWrite> writes);
  void commit_batch(std::vector<Commit>& batch);

  std::filesystem::path directory_;
  std::filesystem::path mirror_directory_;
  DamageReport& damage_report_;
  PostCompletion post_;
  mutable std::mutex mutex_;
  mutable std::unique_ptr<storage::LmdbProcess> process_;
  /// The damaged database has been set aside, and its replacement has no commit yet.
  mutable bool is_replacing_ = false;
  uint64_t commit_count_ = 0;
  BatchThread<Commit> thread_;
};

}  // namespace zephyr
