#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <optional>

#include "storage/segment_run.h"

namespace zephyr::storage {

/// The summaries of a group of complete log files, as the runs that a store keeps in memory: about
/// a fifteenth of their size. Like a summary it never changes, so it also has the erased records.
class LogIndex {
 public:
  struct File {
    uint64_t number = 0;
    uint64_t salt = 0;
    /// Of the last record.
    uint64_t end_offset = 0;
  };

  /// Empty if the file is missing or damaged.
  static std::optional<LogIndex> read_index(const std::filesystem::path& path);

  [[nodiscard]] const std::vector<File>& get_files() const { return files_; }
  /// Omits the segments for which `is_present` returns false.
  [[nodiscard]] std::vector<SegmentRun> read_runs(
      absl::FunctionRef<bool(const DiskRange&)> is_present) const;

 private:
  std::vector<File> files_;
  SharedBytes runs_;
};

/// Writes the index of those of `log_paths`, by file number, that have a valid summary; without
/// any, removes it. Errors are ignored: they only cost time at the next start.
void update_log_index(const std::filesystem::path& path,
                      const std::vector<std::pair<uint64_t, std::filesystem::path>>& log_paths);

}  // namespace zephyr::storage
