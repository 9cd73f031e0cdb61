#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "storage/spool/spool_file.h"

namespace zephyr {

/// Below the data directory.
inline constexpr std::string_view recovered_directory_name = "recovered";

/// A directory with one file per segment.
struct RecoveredRecording {
  /// `STREAM@GENERATION-NONCE`, the name of its directory.
  std::string id;
  /// In playback order.
  std::vector<std::filesystem::path> segment_paths;
  uint64_t size_bytes = 0;
  /// Of the last write of a segment.
  std::filesystem::file_time_type write_time = std::filesystem::file_time_type::min();
};

/// In id order; empty if `directory` does not exist. Throws if it is unreadable.
std::vector<RecoveredRecording> list_recovered_recordings(const std::filesystem::path& directory);

/// Applies the size bound and the retention to the recovered recordings of a running relay. Ages
/// are in uptime, so that no clock step or downtime deletes a recording. Its functions block.
class RecoveredDirectory {
 public:
  struct Limits {
    /// Above this size the oldest recordings are deleted. 0 sets no limit, in both fields.
    uint64_t max_bytes = 0;
    Duration retention_age{};
  };

  struct Status {
    uint64_t recording_count = 0;
    uint64_t size_bytes = 0;
    /// Deleted by either limit, since the boot.
    uint64_t deleted_count = 0;
  };

  RecoveredDirectory(std::filesystem::path directory, const Limits& limits);

  /// Creates the directory of the recording of `file`, and returns the path for `file`. The caller
  /// syncs that directory and its parent.
  Result<std::filesystem::path> prepare_path(const SpoolFile& file);
  /// Adds `elapsed` to the ages, notices new files and deleted recordings, and applies the limits.
  Status update_recordings(Duration elapsed);
  /// The name and the generation of each recording, as of the last update or write.
  [[nodiscard]] std::vector<std::pair<StreamName, uint64_t>> list_broadcasts() const;
  /// Deletes the recordings of `name` in the inclusive range of generations. The caller syncs the
  /// directory.
  Result<void> delete_recordings(const StreamName& name, uint64_t first_generation,
                                 uint64_t last_generation);

 private:
  struct Recording {
    /// Empty after a change of its files.
    std::optional<uint64_t> size_bytes;
    Duration age{};
    Duration saved_age{};
  };

  void synchronize_recordings();

  const std::filesystem::path directory_;
  const Limits limits_;
  std::map<std::string, Recording> recordings_;
  uint64_t deleted_count_ = 0;
};

}  // namespace zephyr
