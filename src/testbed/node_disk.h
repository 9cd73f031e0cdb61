#pragma once

#include <deque>
#include <filesystem>
#include <future>

#include "testbed/scenario.h"

namespace zephyr {

/// A node's data directory, with the earlier copies of it that `disk = "stale"` restores. Copying
/// and deleting happen in the background, so that they do not delay scheduled events.
class NodeDisk {
 public:
  /// A stale disk is a copy from before this much of the end of the node's life.
  static constexpr Duration min_stale_age = 10s;
  static constexpr Duration snapshot_interval = 5s;

  /// Uses `data`, `snapshots` and `discarded` under `node_directory`, and empties the last two.
  explicit NodeDisk(const std::filesystem::path& node_directory);

  [[nodiscard]] const std::filesystem::path& get_data_directory() const { return data_directory_; }

  /// Call periodically while the node lives. Starts a copy every `snapshot_interval`; files that
  /// have not changed are hard links to the previous copy.
  void update_snapshots(TimePoint now);

  /// Prepares the data directory of a dead node for a restart. A stale disk is empty if no copy
  /// was complete `min_stale_age` before `death_time`. Returns a description of the result.
  std::string replace_data(DiskState disk, TimePoint death_time);

 private:
  struct Snapshot {
    std::filesystem::path directory;
    TimePoint completion_time;
  };

  void discard_directory(const std::filesystem::path& directory);

  std::filesystem::path data_directory_;
  std::filesystem::path snapshot_directory_;
  std::filesystem::path discarded_directory_;
  uint64_t next_name_ = 0;
  TimePoint next_snapshot_time_ = TimePoint::min();
  /// Oldest first.
  std::deque<Snapshot> snapshots_;
  std::future<std::filesystem::path> pending_copy_;
  std::deque<std::future<void>> pending_removals_;
};

}  // namespace zephyr
