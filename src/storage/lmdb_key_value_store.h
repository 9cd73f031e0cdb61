#pragma once

#include <filesystem>
#include <memory>

#include "base/batch_thread.h"
#include "base/key_value_store.h"
#include "storage/post_completion.h"

struct MDB_env;

namespace zephyr {

/// A `KeyValueStore` in an LMDB database. Concurrent commits share one transaction and one sync.
class LmdbKeyValueStore final : public KeyValueStore {
 public:
  /// Creates `directory` if needed. Throws if the database cannot be opened. `post` must stay
  /// callable until this object is destroyed.
  LmdbKeyValueStore(const std::filesystem::path& directory, PostCompletion post);

  void scan_prefix(std::string_view prefix, const Visitor& visitor) const override;
  void commit_writes(std::vector<KeyValueWrite> writes, CommitCallback callback) override;

 private:
  struct Commit {
    std::vector<KeyValueWrite> writes;
    CommitCallback callback;
  };

  /// Returns an LMDB error code.
  int write_transaction(const std::vector<Commit>& batch);
  void commit_batch(std::vector<Commit>& batch);

  std::filesystem::path directory_;
  PostCompletion post_;
  std::shared_ptr<MDB_env> environment_;
  unsigned int database_ = 0;
  BatchThread<Commit> thread_;
};

}  // namespace zephyr
