#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.h"
#include "storage/damage_report.h"

namespace zephyr::storage {

/// Two files that reveal the rollback of a database. `PATH` repeats its commit count. Each commit
/// also creates `PATH.identity` anew, with that count and with the new file's own identity. A
/// restore that rolls the database back therefore either keeps a higher count, or writes an
/// identity into a file that has another one, whether it replaces files or overwrites them.
///
/// Neither file is synced, and no function reports a failed write, so the count is a lower bound.
class CommitMirror {
 public:
  explicit CommitMirror(std::filesystem::path path) : path_(std::move(path)) {}

  /// Returns 0 if both files are absent or damaged.
  [[nodiscard]] uint64_t read_count(DamageReport& damage_report) const;
  /// The database must have synced `count` commits.
  void write_count(uint64_t count) const;
  void remove_files() const;

  /// Whether the files come from a backup. Without a current identity, as after release 0.4.0 or a
  /// power failure, the times of `PATH` decide. They cannot tell `chmod` from a restore in place,
  /// so the latter is only detected if `is_mode_constant`. A restore in place without the times
  /// shows in `write_once_path`, a file that each start of the database creates and never changes.
  [[nodiscard]] bool is_copied(bool is_mode_constant, DamageReport& damage_report,
                               const std::filesystem::path& write_once_path = {}) const;
  /// The present files no longer count as copies.
  void renew_identity(DamageReport& damage_report) const;

 private:
  struct Identity {
    uint64_t count = 0;
    Bytes file_identity;
  };

  [[nodiscard]] uint64_t read_count_file(DamageReport& damage_report) const;
  [[nodiscard]] std::optional<Identity> read_identity(DamageReport& damage_report) const;
  void write_identity(uint64_t count) const;

  std::filesystem::path path_;
  std::filesystem::path identity_path_ = path_.string() + ".identity";
};

}  // namespace zephyr::storage
