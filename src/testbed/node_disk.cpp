#include "testbed/node_disk.h"

#include <fmt/core.h>

#include "configuration/local_configuration.h"
#include "topology/site_id_file.h"

namespace zephyr {
namespace {

namespace fs = std::filesystem;

/// A file that changes during every attempt is left as the last attempt copied it, like a file
/// that a crash interrupted.
void copy_live_file(const fs::path& source, const fs::path& copy, const fs::path& previous_copy) {
  constexpr int max_attempts = 3;
  fs::file_time_type write_time = fs::last_write_time(source);
  if (fs::exists(previous_copy) && fs::last_write_time(previous_copy) == write_time &&
      fs::file_size(previous_copy) == fs::file_size(source)) {
    fs::create_hard_link(previous_copy, copy);
    return;
  }
  for (int attempt = 0; attempt < max_attempts; ++attempt) {
    write_time = fs::last_write_time(source);
    fs::copy_file(source, copy, fs::copy_options::overwrite_existing);
    if (fs::last_write_time(source) == write_time) {
      break;
    }
  }
  fs::last_write_time(copy, write_time);
}

fs::path copy_live_directory(const fs::path& source, const fs::path& copy,
                             const fs::path& previous_copy) {
  fs::create_directories(copy);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(source)) {
    const fs::path name = entry.path().lexically_relative(source);
    try {
      if (entry.is_directory()) {
        fs::create_directory(copy / name);
      } else if (entry.is_regular_file()) {
        copy_live_file(entry.path(), copy / name, previous_copy / name);
      }
    } catch (const fs::filesystem_error& error) {
      // The relay may delete a file at any time.
      if (error.code() != std::errc::no_such_file_or_directory) {
        throw;
      }
    }
  }
  return copy;
}

void create_data_directory(const fs::path& directory) {
  fs::create_directories(directory);
  fs::permissions(directory, fs::perms::owner_all);
}

template <typename T>
bool is_ready(const std::future<T>& future) {
  return future.valid() && future.wait_for(0s) == std::future_status::ready;
}

}  // namespace

NodeDisk::NodeDisk(const fs::path& node_directory)
    : data_directory_(node_directory / "data"),
      snapshot_directory_(node_directory / "snapshots"),
      discarded_directory_(node_directory / "discarded") {
  fs::remove_all(snapshot_directory_);
  fs::remove_all(discarded_directory_);
  create_data_directory(data_directory_);
  // An earlier cluster in this directory may have had another scenario.
  fs::remove(data_directory_ / site_id_file_name);
  fs::remove(data_directory_ / configuration_file_name);
}

void NodeDisk::update_snapshots(TimePoint now) {
  if (is_ready(pending_copy_)) {
    snapshots_.push_back({pending_copy_.get(), now});
  }
  while (snapshots_.size() > 1 && snapshots_[1].completion_time + min_stale_age <= now) {
    discard_directory(snapshots_.front().directory);
    snapshots_.pop_front();
  }
  if (!pending_copy_.valid() && now >= next_snapshot_time_) {
    next_snapshot_time_ = now + snapshot_interval;
    pending_copy_ =
        std::async(std::launch::async, copy_live_directory, data_directory_,
                   snapshot_directory_ / std::to_string(next_name_++),
                   snapshots_.empty() ? snapshot_directory_ / "none" : snapshots_.back().directory);
  }
}

std::string NodeDisk::replace_data(DiskState disk, TimePoint death_time) {
  if (disk == DiskState::kept) {
    return "its disk";
  }
  if (pending_copy_.valid()) {
    discard_directory(pending_copy_.get());
  }
  discard_directory(data_directory_);
  while (!snapshots_.empty() && snapshots_.back().completion_time + min_stale_age > death_time) {
    discard_directory(snapshots_.back().directory);
    snapshots_.pop_back();
  }
  std::string description = "an empty disk";
  if (disk == DiskState::stale && !snapshots_.empty()) {
    fs::rename(snapshots_.back().directory, data_directory_);
    description = fmt::format("its disk from {:.1f} s before it stopped",
                              to_seconds(death_time - snapshots_.back().completion_time));
    snapshots_.pop_back();
  }
  // The remaining copies may share files with the restored one, which the relay modifies.
  for (const Snapshot& snapshot : std::exchange(snapshots_, {})) {
    discard_directory(snapshot.directory);
  }
  create_data_directory(data_directory_);
  return description;
}

void NodeDisk::discard_directory(const fs::path& directory) {
  std::erase_if(pending_removals_, is_ready<void>);
  const fs::path target = discarded_directory_ / std::to_string(next_name_++);
  fs::create_directories(discarded_directory_);
  fs::rename(directory, target);
  pending_removals_.push_back(std::async(std::launch::async, [target] { fs::remove_all(target); }));
}

}  // namespace zephyr
