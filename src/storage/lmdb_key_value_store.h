#pragma once

#include <mutex>

#include "base/batch_thread.h"
#include "storage/damage_report.h"
#include "storage/lmdb_process.h"
#include "storage/post_completion.h"

namespace zephyr {

/// A `KeyValueStore` in an LMDB database. Concurrent commits share one transaction and one sync. A
/// damaged database is set aside, and replaced by one that holds only `metadata_loss_key` and
/// `generation_floor_key`, whose value a second file keeps.
class LmdbKeyValueStore final : public KeyValueStore {
 public:
  /// Creates `directory` if needed. Throws if it is unusable. `damage_report` and `post` must stay
  /// usable until this object is destroyed.
  LmdbKeyValueStore(std::filesystem::path directory, DamageReport& damage_report,
                    PostCompletion post);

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
  void commit_batch(std::vector<Commit>& batch);

  std::filesystem::path directory_;
  DamageReport& damage_report_;
  PostCompletion post_;
  mutable std::mutex mutex_;
  mutable std::unique_ptr<storage::LmdbProcess> process_;
  /// The damaged database has been set aside, and its replacement has no commit yet.
  mutable bool is_replacing_ = false;
  BatchThread<Commit> thread_;
};

}  // namespace zephyr
