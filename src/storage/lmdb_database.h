#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "base/file_descriptor.h"
#include "base/key_value_store.h"
#include "storage/damage_report.h"

struct MDB_env;
struct MDB_txn;

namespace zephyr::storage {

inline constexpr std::string_view lmdb_file_name = "data.mdb";

struct DatabaseError {
  std::string message;
  /// False if the cause is outside the file, such as a full disk.
  bool is_damage = true;
};

template <typename Value = void>
using DatabaseResult = std::expected<Value, DatabaseError>;

/// Reports the file that repeats the commit count of the database in `directory` if it is damaged.
void check_commit_count_file(const std::filesystem::path& directory, DamageReport& damage_report);

/// An LMDB database with the integrity checks that LMDB lacks. One entry holds a checksum of all
/// the others and the number of commits. A second file repeats that number, which reveals a
/// database that damage has emptied or rolled back. A version 1 database has neither, and gains
/// them at its next commit. Every function blocks, and may crash on a damaged file.
class LmdbDatabase {
 public:
  /// Opens or creates the database in `directory`, once no other process uses it.
  DatabaseResult<> open_database(const std::filesystem::path& directory);
  /// Reads every entry.
  DatabaseResult<> verify_database();

  DatabaseResult<> scan_prefix(std::string_view prefix, const KeyValueStore::Visitor& visitor);
  DatabaseResult<> commit_writes(std::span<const KeyValueWrite> writes);

 private:
  struct Integrity {
    uint64_t commit_count = 0;
    /// The sum of the entries' hashes.
    uint64_t checksum = 0;
  };
  using Transaction = std::unique_ptr<MDB_txn, void (*)(MDB_txn*)>;

  [[nodiscard]] Transaction begin_transaction(unsigned int flags) const;
  [[nodiscard]] std::optional<ByteSpan> find_value(MDB_txn* transaction,
                                                   std::string_view key) const;
  void visit_entries(MDB_txn* transaction, std::string_view prefix,
                     const KeyValueStore::Visitor& visitor) const;
  void apply_write(MDB_txn* transaction, const KeyValueWrite& write) const;
  /// Returns 0 if the file is missing or damaged.
  [[nodiscard]] uint64_t read_commit_count() const;
  void write_commit_count() const;

  FileDescriptor commit_count_file_;
  /// Only release 0.2.0 creates it, even if it commits nothing.
  std::filesystem::path lock_file_;
  std::shared_ptr<MDB_env> environment_;
  unsigned int database_ = 0;
  Integrity integrity_;
  /// A release up to 0.3.0 has used the database since the last commit of a later one.
  /// `older_release_key` then reads as present, and the next commit stores it.
  bool was_used_by_older_release_ = false;
};

}  // namespace zephyr::storage
