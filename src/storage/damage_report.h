#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

#include "base/metrics.h"

namespace zephyr {

/// The damaged data files that this boot has found, for the log, the status and the metrics.
/// Thread-safe.
class DamageReport {
 public:
  using Descriptions = std::map<std::filesystem::path, std::string>;

  /// Logs the first description of each `file`.
  void add_file(const std::filesystem::path& file, const std::string& description);

  /// Renames `file` to an unused name with the extension `.damaged`, and reports that name instead.
  /// Returns that name, unless the rename fails.
  std::optional<std::filesystem::path> try_set_aside_file(const std::filesystem::path& file,
                                                          const std::string& description);

  /// Adds the files that earlier boots have set aside in `directory`.
  void add_set_aside_files(const std::filesystem::path& directory);

  /// Ends the report of each set-aside file that no longer exists. Blocks on the file system.
  void remove_deleted_files();

  [[nodiscard]] Descriptions get_descriptions() const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  mutable std::mutex mutex_;
  Descriptions descriptions_;
};

}  // namespace zephyr
