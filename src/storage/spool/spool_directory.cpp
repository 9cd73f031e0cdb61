#include "storage/spool/spool_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <fstream>

#include "storage/file_system.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view ledger_file_name = "loss-ledger";
constexpr std::string_view journal_directory_name = "journal";
/// A segment is written under a name with this prefix and then renamed.
constexpr std::string_view incoming_file_prefix = "incoming";
/// The file system commits concurrent syncs together, in one transaction and one cache flush.
/// Freeing the blocks of a replaced or removed file can wait for the device too.
constexpr size_t max_concurrent_sync_count = 64;
constexpr Duration spool_status_interval = 1s;

Result<void> write_and_sync(const FileDescriptor& file, const fs::path& path, ByteSpan bytes,
                            size_t offset) {
  if (const Result<void> result = write_at_offset(file, path, bytes, offset); !result) {
    return result;
  }
  return fdatasync(file.get_value()) == 0 ? Result<void>() : make_file_error("sync", path);
}

/// The caller syncs the directory of `path`.
Result<void> replace_file(const fs::path& path, const fs::path& incoming_path, ByteSpan bytes) {
  const FileDescriptor file(
      open(incoming_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  Result<void> result = file.is_open() ? write_and_sync(file, incoming_path, bytes, 0)
                                       : make_file_error("create", incoming_path);
  if (result && rename(incoming_path.c_str(), path.c_str()) != 0) {
    result = make_file_error("rename", incoming_path);
  }
  if (!result) {
    unlink(incoming_path.c_str());
  }
  return result;
}

/// Returns the result of `operation` for each index below `count`.
std::vector<Result<void>> run_concurrently(size_t count,
                                           const std::function<Result<void>(size_t)>& operation) {
  std::vector<Result<void>> results(count);
  std::atomic<size_t> next_index = 0;
  const auto run_operations = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) {
      results[index] = operation(index);
    }
  };
  std::vector<std::jthread> threads;
  try {
    while (threads.size() + 1 < std::min(count, max_concurrent_sync_count) && next_index < count) {
      threads.emplace_back(run_operations);
    }
  } catch (const std::system_error& error) {
    spdlog::debug("the spool syncs with {} threads: {}", threads.size() + 1, error.what());
  }
  run_operations();
  threads.clear();
  return results;
}

}  // namespace

Result<SharedBytes> read_spool_file(const fs::path& path) {
  std::error_code error;
  const uintmax_t size_bytes = fs::file_size(path, error);
  if (error || size_bytes > max_segment_bytes) {
    return make_error("cannot read {}: {}", path.string(),
                      error ? error.message() : "it exceeds the size of a segment");
  }
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    // The file exists, and a lack of descriptors or of permission says nothing about its content.
    return std::unexpected(
        Error{make_file_error("open", path).error().message, /*is_temporary=*/true});
  }
  Bytes bytes(size_bytes);
  if (!file.read(reinterpret_cast<char*>(bytes.data()), static_cast<std::streamsize>(size_bytes))) {
    return make_file_error("read", path);
  }
  return SharedBytes(std::move(bytes));
}

SpoolDirectory::SpoolDirectory(const fs::path& data_directory, const SpoolDirectoryConfig& config,
                               DamageReport& damage_report, PostCompletion post)
    : directory_(data_directory / "spool"),
      min_free_bytes_(config.min_free_bytes),
      post_(std::move(post)),
      journal_(directory_ / journal_directory_name),
      recovered_(data_directory / recovered_directory_name, config.recovered_limits) {
  try {
    create_private_directory(directory_);
    restore_files();
    if (const Result<SharedBytes> ledger = read_spool_file(directory_ / ledger_file_name)) {
      for (size_t index = 0; index < restored_ledger_.size(); ++index) {
        restored_ledger_[index] = to_bytes(
            ledger->get_span().subspan(std::min(index * ledger_slot_bytes, ledger->size())));
      }
    }
    restored_journal_ = journal_.restore_segments(damage_report);
  } catch (const std::runtime_error& error) {
    spdlog::error("the spool is unusable: {}", error.what());
  }
  update_status({});
  // Preallocates the ledger.
  operations_.emplace_back([this] { std::ignore = store_ledger(0, {}); });
  thread_ = std::jthread(std::bind_front(&SpoolDirectory::run_thread, this));
}

void SpoolDirectory::restore_files() {
  std::map<SpoolKey, SpoolFile> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
    const std::string name = entry.path().filename().string();
    if (const Result<SpoolFile> file = parse_spool_file_name(name)) {
      // A crash can leave an outdated held file beside the proven one.
      const auto [known, is_new] = files.try_emplace(file->key, *file);
      if (!is_new) {
        known->second.state = SpoolState::held;
        unlink((directory_ / format_spool_file_name(known->second)).c_str());
        known->second.state = SpoolState::proven;
      }
    } else if (name.starts_with(incoming_file_prefix)) {
      unlink(entry.path().c_str());
    } else if (name != ledger_file_name && !name.starts_with(journal_directory_name)) {
      spdlog::warn("ignoring a file in {}: {}", directory_.string(), file.error().message);
    }
  }
  for (const auto& [key, file] : files) {
    restored_files_.push_back(file);
    paths_[key] = directory_ / format_spool_file_name(file);
  }
}

void SpoolDirectory::queue_operation(std::function<void()> operation) {
  const std::scoped_lock lock(mutex_);
  operations_.push_back(std::move(operation));
  condition_.notify_one();
}

void SpoolDirectory::run_thread(const std::stop_token& stop_token) {
  using std::chrono::steady_clock;
  pthread_setname_np(pthread_self(), "spool");
  steady_clock::time_point update_time = steady_clock::now();
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait_until(lock, stop_token, update_time + spool_status_interval,
                          [this] { return !operations_.empty(); });
    auto operations = std::exchange(operations_, {});
    lock.unlock();
    if (operations.empty() && stop_token.stop_requested()) {
      return;
    }
    for (std::function<void()>& operation : operations) {
      std::exchange(operation, {})();
    }
    if (const Result<void> result = sync_directories(); !result) {
      spdlog::error("a power failure can undo changes of the spool: {}", result.error().message);
    }
    if (const auto now = steady_clock::now(); now >= update_time + spool_status_interval) {
      update_status(std::chrono::floor<Duration>(now - std::exchange(update_time, now)));
    }
  }
}

void SpoolDirectory::update_status(Duration elapsed) {
  const RecoveredDirectory::Status status = recovered_.update_recordings(elapsed);
  std::error_code error;
  const fs::space_info space = fs::space(directory_.parent_path() / "segments", error);
  const std::scoped_lock lock(mutex_);
  recovered_status_ = status;
  segment_free_bytes_ = error ? 0 : space.available;
}

RecoveredDirectory::Status SpoolDirectory::get_recovered_status() const {
  const std::scoped_lock lock(mutex_);
  return recovered_status_;
}

void SpoolDirectory::collect_metrics(MetricsSink& sink) const {
  const std::scoped_lock lock(mutex_);
  const RecoveredDirectory::Status& status = recovered_status_;
  sink.add_gauge("storage_disk_free_bytes", "Free space of the file system of the segment log.",
                 segment_free_bytes_);
  sink.add_gauge("storage_recovered_recordings",
                 "Recordings of media that no accepted session is proven to have sent.",
                 status.recording_count);
  sink.add_gauge("storage_recovered_bytes", "Size of the recovered recordings.", status.size_bytes);
  sink.add_counter("storage_deleted_recovered_recordings_total",
                   "Recovered recordings that the size bound or the retention has deleted.",
                   status.deleted_count);
}

Result<fs::path> SpoolDirectory::prepare_path(const SpoolFile& file) {
  if (file.state != SpoolState::recovered) {
    return directory_ / format_spool_file_name(file);
  }
  Result<fs::path> path = recovered_.prepare_path(file);
  if (path) {
    unsynced_directories_.insert({path->parent_path(), path->parent_path().parent_path()});
  }
  return path;
}

Result<void> SpoolDirectory::check_free_space(size_t size_bytes) const {
  std::error_code error;
  const fs::space_info space = fs::space(directory_, error);
  if (!error && space.available < min_free_bytes_ + size_bytes) {
    return make_error("{} has {} free bytes, and the spool leaves {}", directory_.string(),
                      space.available, min_free_bytes_);
  }
  return {};
}

std::vector<Result<void>> SpoolDirectory::store_files(const std::vector<FileContent>& files) {
  // One of `files` can have the path of a removed one.
  unlink_removed_files();
  std::vector<Result<fs::path>> paths;
  paths.reserve(files.size());
  for (size_t reserved_bytes = 0; const auto& [file, bytes] : files) {
    const Result<void> space = check_free_space(reserved_bytes + bytes.size());
    paths.push_back(space ? prepare_path(file) : std::unexpected(space.error()));
    reserved_bytes += space ? bytes.size() : 0;
  }
  std::vector<Result<void>> results = run_concurrently(files.size(), [&](size_t index) {
    return paths[index]
               ? replace_file(*paths[index],
                              directory_ / fmt::format("{}-{}", incoming_file_prefix, index),
                              files[index].bytes.get_span())
               : std::unexpected(paths[index].error());
  });
  unsynced_directories_.insert(directory_);
  const Result<void> sync_result = sync_directories();
  for (size_t index = 0; index < files.size(); ++index) {
    const SpoolFile& file = files[index].file;
    if (!results[index] || file.state == SpoolState::recovered) {
      continue;
    }
    if (fs::path previous = std::exchange(paths_[file.key], *paths[index]);
        !previous.empty() && previous != *paths[index]) {
      removed_paths_.push_back(std::move(previous));
    }
  }
  unlink_removed_files();
  for (Result<void>& result : results) {
    result = result ? sync_result : result;
  }
  return results;
}

void SpoolDirectory::unlink_removed_files() {
  run_concurrently(removed_paths_.size(), [this](size_t index) {
    unlink(removed_paths_[index].c_str());
    return Result<void>();
  });
  removed_paths_.clear();
}

Result<void> SpoolDirectory::sync_directories() {
  unlink_removed_files();
  const std::vector<fs::path> paths(unsynced_directories_.begin(), unsynced_directories_.end());
  unsynced_directories_.clear();
  const std::vector<Result<void>> results = run_concurrently(paths.size(), [&](size_t index) {
    // A deletion, or the operator, can have removed a recovered recording.
    std::error_code error;
    return fs::exists(paths[index], error) || error ? sync_directory(paths[index]) : Result<void>();
  });
  const auto failure = std::ranges::find(results, false, &Result<void>::has_value);
  const Result<void> result = failure == results.end() ? Result<void>() : *failure;
  for (const auto& waiter : std::exchange(sync_waiters_, {})) {
    waiter(result);
  }
  return result;
}

Result<void> SpoolDirectory::move_file(const SpoolFile& file) {
  const auto entry = paths_.find(file.key);
  if (entry == paths_.end()) {
    return {};
  }
  const Result<fs::path> path = prepare_path(file);
  if (!path) {
    return std::unexpected(path.error());
  }
  if (rename(entry->second.c_str(), path->c_str()) != 0) {
    return make_file_error("rename", entry->second);
  }
  entry->second = *path;
  if (file.state == SpoolState::recovered) {
    paths_.erase(entry);
  }
  return {};
}

Result<void> SpoolDirectory::store_ledger(size_t slot_index, ByteSpan bytes) {
  const fs::path path = directory_ / ledger_file_name;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return make_file_error("open", path);
  }
  // Where this fails, the write can still succeed.
  std::ignore = posix_fallocate(file.get_value(), 0, 2 * ledger_slot_bytes);
  const Result<void> result = write_and_sync(file, path, bytes, slot_index * ledger_slot_bytes);
  return result ? sync_directory(directory_) : result;
}

void SpoolDirectory::write_files(std::vector<FileContent> files, GroupCallback callback) {
  queue_operation([this, files = std::move(files), callback = std::move(callback)]() mutable {
    post_(std::bind_front(std::move(callback), store_files(files)));
  });
}

void SpoolDirectory::read_file(const SpoolKey& key, ReadCallback callback) {
  queue_operation([this, key, callback = std::move(callback)]() mutable {
    const auto entry = paths_.find(key);
    post_(std::bind_front(std::move(callback), entry != paths_.end()
                                                   ? read_spool_file(entry->second)
                                                   : make_error("the spool has no such file")));
  });
}

void SpoolDirectory::change_state(const SpoolFile& file) {
  queue_operation([this, file] {
    if (const Result<void> result = move_file(file); !result) {
      spdlog::error("a spool file keeps its state until the next start: {}",
                    result.error().message);
    }
  });
}

void SpoolDirectory::remove_file(const SpoolKey& key) {
  queue_operation([this, key] {
    if (const auto entry = paths_.extract(key)) {
      removed_paths_.push_back(entry.mapped());
    }
  });
}

void SpoolDirectory::list_recovered(RecoveredCallback callback) {
  queue_operation([this, callback = std::move(callback)]() mutable {
    post_(std::bind_front(std::move(callback), recovered_.list_broadcasts()));
  });
}

void SpoolDirectory::erase_broadcasts(const StreamName& name, uint64_t first_generation,
                                      uint64_t last_generation, WriteCallback callback) {
  queue_operation([=, this, callback = std::move(callback)]() mutable {
    Result<void> result = recovered_.delete_recordings(name, first_generation, last_generation);
    result = result ? journal_.erase_frames(name, first_generation, last_generation) : result;
    unsynced_directories_.insert({directory_, directory_ / journal_directory_name,
                                  directory_.parent_path() / recovered_directory_name});
    sync_waiters_.emplace_back(
        [this, result, callback = std::move(callback)](const Result<void>& sync_result) {
          post_(std::bind_front(callback, result ? sync_result : result));
        });
  });
}

void SpoolDirectory::append_journal(std::vector<JournalFrames> records, WriteCallback callback) {
  queue_operation([this, records = std::move(records), callback = std::move(callback)]() mutable {
    const Result<void> space = check_free_space(0);
    post_(std::bind_front(std::move(callback), space ? journal_.append_frames(records) : space));
  });
}

void SpoolDirectory::release_journaled_segment(const SegmentId& id) {
  queue_operation([this, id] { journal_.release_segment(id); });
}

void SpoolDirectory::write_ledger(size_t slot_index, Bytes bytes, WriteCallback callback) {
  queue_operation(
      [this, slot_index, bytes = std::move(bytes), callback = std::move(callback)]() mutable {
        post_(std::bind_front(std::move(callback), store_ledger(slot_index, bytes)));
      });
}

}  // namespace zephyr
