#pragma once

#include <sys/types.h>

#include "storage/lmdb_database.h"

namespace zephyr::storage {

/// Runs an `LmdbDatabase` in a child process. LMDB trusts its memory-mapped file, so damage makes
/// it crash; here that is an error result. After an error of damage the object is unusable. Every
/// function blocks. The child ends with this object, or with the thread that constructed it.
class LmdbProcess {
 public:
  /// Verifies the database in `directory`, or skips that for one that `is_replacement`.
  static DatabaseResult<std::unique_ptr<LmdbProcess>> start_process(
      const std::filesystem::path& directory, bool is_replacement);

  LmdbProcess(pid_t process_id, FileDescriptor socket)
      : process_id_(process_id), socket_(std::move(socket)) {}
  LmdbProcess(const LmdbProcess&) = delete;
  LmdbProcess& operator=(const LmdbProcess&) = delete;
  ~LmdbProcess();

  DatabaseResult<> scan_prefix(std::string_view prefix, const KeyValueStore::Visitor& visitor);
  DatabaseResult<> commit_writes(std::span<const KeyValueWrite> writes);

 private:
  /// Passes the entries that precede the result to `visitor`.
  DatabaseResult<> receive_result(const KeyValueStore::Visitor& visitor);

  pid_t process_id_;
  FileDescriptor socket_;
};

}  // namespace zephyr::storage
