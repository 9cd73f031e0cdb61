#include "storage/lmdb_key_value_store.h"

#include <lmdb.h>

#include "storage/file_system.h"

namespace zephyr {
namespace {

/// Reserves address space only; the file grows with its contents.
constexpr size_t max_database_bytes = size_t{32} << 30;

using Transaction = std::unique_ptr<MDB_txn, decltype(&mdb_txn_abort)>;

MDB_val to_lmdb_value(ByteSpan bytes) {
  return {bytes.size(), const_cast<uint8_t*>(bytes.data())};
}

ByteSpan from_lmdb_value(const MDB_val& value) {
  return {static_cast<const uint8_t*>(value.mv_data), value.mv_size};
}

void check_lmdb_code(int code, const std::filesystem::path& directory) {
  if (code != MDB_SUCCESS) {
    throw_error(
        "cannot read the metadata database in {}: {}; if it is damaged, remove it, and the "
        "node recovers from its peers",
        directory.string(), mdb_strerror(code));
  }
}

Transaction begin_read_transaction(MDB_env* environment, const std::filesystem::path& directory) {
  MDB_txn* transaction = nullptr;
  check_lmdb_code(mdb_txn_begin(environment, nullptr, MDB_RDONLY, &transaction), directory);
  return {transaction, &mdb_txn_abort};
}

}  // namespace

LmdbKeyValueStore::LmdbKeyValueStore(const std::filesystem::path& directory, PostCompletion post)
    : directory_(directory),
      post_(std::move(post)),
      thread_("metadata", [this](std::vector<Commit>& batch) { commit_batch(batch); }) {
  create_synced_directory(directory);
  MDB_env* environment = nullptr;
  check_lmdb_code(mdb_env_create(&environment), directory);
  environment_.reset(environment, &mdb_env_close);
  check_lmdb_code(mdb_env_set_mapsize(environment, max_database_bytes), directory);
  check_lmdb_code(mdb_env_open(environment, directory.c_str(), MDB_NOTLS, 0600), directory);
  get_value_or_throw(sync_directory(directory));
  // The handle of the unnamed database stays valid after its transaction.
  const Transaction transaction = begin_read_transaction(environment, directory);
  check_lmdb_code(mdb_dbi_open(transaction.get(), nullptr, 0, &database_), directory);
}

void LmdbKeyValueStore::scan_prefix(std::string_view prefix, const Visitor& visitor) const {
  const Transaction transaction = begin_read_transaction(environment_.get(), directory_);
  MDB_cursor* cursor = nullptr;
  check_lmdb_code(mdb_cursor_open(transaction.get(), database_, &cursor), directory_);
  const std::unique_ptr<MDB_cursor, decltype(&mdb_cursor_close)> owner(cursor, &mdb_cursor_close);
  MDB_val key = to_lmdb_value(to_byte_span(prefix));
  MDB_val value{};
  int code = mdb_cursor_get(cursor, &key, &value, prefix.empty() ? MDB_FIRST : MDB_SET_RANGE);
  for (; code == MDB_SUCCESS; code = mdb_cursor_get(cursor, &key, &value, MDB_NEXT)) {
    const std::string_view key_text = to_string_view(from_lmdb_value(key));
    if (!key_text.starts_with(prefix)) {
      return;
    }
    visitor(key_text, from_lmdb_value(value));
  }
  if (code != MDB_NOTFOUND) {
    check_lmdb_code(code, directory_);
  }
}

void LmdbKeyValueStore::commit_writes(std::vector<KeyValueWrite> writes, CommitCallback callback) {
  thread_.submit_operation({std::move(writes), std::move(callback)});
}

int LmdbKeyValueStore::write_transaction(const std::vector<Commit>& batch) {
  MDB_txn* transaction = nullptr;
  if (const int code = mdb_txn_begin(environment_.get(), nullptr, 0, &transaction); code != 0) {
    return code;
  }
  for (const Commit& commit : batch) {
    for (const KeyValueWrite& write : commit.writes) {
      MDB_val key = to_lmdb_value(to_byte_span(write.key));
      MDB_val value = write.value ? to_lmdb_value(*write.value) : MDB_val{};
      const int code = write.value ? mdb_put(transaction, database_, &key, &value, 0)
                                   : mdb_del(transaction, database_, &key, nullptr);
      if (code != MDB_SUCCESS && code != MDB_NOTFOUND) {
        mdb_txn_abort(transaction);
        return code;
      }
    }
  }
  return mdb_txn_commit(transaction);
}

void LmdbKeyValueStore::commit_batch(std::vector<Commit>& batch) {
  Result<void> result;
  if (const int code = write_transaction(batch); code != MDB_SUCCESS) {
    result = make_error("cannot write the metadata database in {}: {}", directory_.string(),
                        mdb_strerror(code));
  }
  post_([result, commits = std::move(batch)](TimePoint now) {
    for (const Commit& commit : commits) {
      commit.callback(result, now);
    }
  });
}

}  // namespace zephyr
