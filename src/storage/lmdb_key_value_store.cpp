#include "storage/lmdb_key_value_store.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/byte_codec.h"
#include "storage/commit_mirror.h"
#include "storage/file_system.h"
#include "storage/mirror_file.h"

namespace zephyr {

using storage::DatabaseResult;
using storage::LmdbProcess;

namespace {

/// Holds the value of `generation_floor_key`.
constexpr std::string_view floor_mirror_name = "generation-floor";
constexpr std::string_view commit_count_key = "metadata/2/commits";
/// Holds the value of `commit_count_key`, or an earlier one.
constexpr std::string_view commit_count_mirror_name = "metadata-commits";

uint64_t parse_commit_count(ByteSpan value) {
  return ByteReader(value).read_uint<8>();
}

/// A failure that also occurs with a new database, such as a limit on the address space or a file
/// system without `mmap`, is no damage.
bool can_open_new_database(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  std::filesystem::create_directory(directory, error);
  const bool has_opened =
      LmdbProcess::start_process(directory, /*is_replacement=*/false).has_value();
  std::filesystem::remove_all(directory, error);
  return has_opened;
}

}  // namespace

LmdbKeyValueStore::LmdbKeyValueStore(std::filesystem::path directory,
                                     std::filesystem::path mirror_directory,
                                     DamageReport& damage_report, PostCompletion post, bool is_copy)
    : directory_(std::move(directory)),
      mirror_directory_(std::move(mirror_directory)),
      damage_report_(damage_report),
      post_(std::move(post)),
      thread_("metadata", [this](std::vector<Commit>& batch) { commit_batch(batch); }) {
  create_private_directory(directory_);
  damage_report_.add_set_aside_files(directory_);
  storage::check_commit_count_file(directory_, damage_report_);
  detect_restore();
  if (is_copy) {
    spdlog::warn("{} is a copy, which may lack later commits", mirror_directory_.string());
    // A value that is not empty says that nothing outside the database is newer either.
    get_value_or_throw(commit_with_count({{std::string(metadata_loss_key), Bytes{1}}}));
  }
  if (const std::filesystem::path path = mirror_directory_ / floor_mirror_name;
      !storage::read_mirror_file(path, damage_report_)) {
    scan_prefix(generation_floor_key, [&](std::string_view, ByteSpan value) {
      std::ignore = storage::write_mirror_file(path, value);
    });
  }
}

void LmdbKeyValueStore::detect_restore() {
  scan_prefix(commit_count_key, [this](std::string_view, ByteSpan value) {
    commit_count_ = parse_commit_count(value);
  });
  const uint64_t mirrored_count =
      storage::CommitMirror(mirror_directory_ / commit_count_mirror_name)
          .read_count(damage_report_);
  if (commit_count_ < mirrored_count) {
    spdlog::warn(
        "the metadata database in {} has {} of at least {} commits; it has been restored or "
        "replaced",
        directory_.string(), commit_count_, mirrored_count);
    commit_count_ = mirrored_count;
    get_value_or_throw(commit_with_count(create_loss_writes()));
  }
}

std::vector<KeyValueWrite> LmdbKeyValueStore::create_loss_writes() const {
  std::vector<KeyValueWrite> writes{{std::string(metadata_loss_key), Bytes()}};
  if (auto floor =
          storage::read_mirror_file(mirror_directory_ / floor_mirror_name, damage_report_)) {
    writes.push_back({std::string(generation_floor_key), std::move(floor)});
  }
  return writes;
}

void LmdbKeyValueStore::scan_prefix(std::string_view prefix, const Visitor& visitor) const {
  std::string last_key;
  const auto visit_once = [&](std::string_view key, ByteSpan value) {
    if (key > last_key) {
      last_key = key;
      visitor(key, value);
    }
  };
  get_value_or_throw(
      run_operation([&](LmdbProcess& process) { return process.scan_prefix(prefix, visit_once); }));
}

void LmdbKeyValueStore::commit_writes(std::vector<KeyValueWrite> writes, CommitCallback callback) {
  thread_.submit_operation({std::move(writes), std::move(callback)});
}

Result<void> LmdbKeyValueStore::run_operation(const Operation& operation) const {
  const std::lock_guard lock(mutex_);
  DatabaseResult<> result = try_operation(operation);
  // The process may have ended for another reason; a new one verifies the file.
  if (!result && result.error().is_damage) {
    result = try_operation(operation);
  }
  if (!result && result.error().is_damage && !is_replacing_ &&
      can_open_new_database(directory_ / "probe") &&
      damage_report_.try_set_aside_file(directory_ / storage::lmdb_file_name,
                                        result.error().message)) {
    is_replacing_ = true;
    result = try_operation(operation);
  }
  if (!result) {
    return make_error("cannot use the metadata database in {}: {}", directory_.string(),
                      result.error().message);
  }
  return {};
}

DatabaseResult<> LmdbKeyValueStore::try_operation(const Operation& operation) const {
  DatabaseResult<> result = process_ ? DatabaseResult<>() : start_process();
  if (result) {
    result = operation(*process_);
  }
  if (!result && result.error().is_damage) {
    process_.reset();
  }
  return result;
}

DatabaseResult<> LmdbKeyValueStore::start_process() const {
  if (is_replacing_) {
    // Left by an attempt that a full disk interrupted.
    unlink((directory_ / storage::lmdb_file_name).c_str());
  }
  auto process = LmdbProcess::start_process(directory_, is_replacing_);
  if (!process) {
    return std::unexpected(process.error());
  }
  if (const auto synced = sync_directory(directory_); !synced) {
    return std::unexpected(storage::DatabaseError{synced.error().message, false});
  }
  // After a crash before this commit, the old commit count marks the replacement as damaged.
  if (is_replacing_) {
    if (auto result = (*process)->commit_writes(create_loss_writes()); !result) {
      return result;
    }
    is_replacing_ = false;
  }
  process_ = std::move(*process);
  return {};
}

Result<void> LmdbKeyValueStore::commit_with_count(std::vector<KeyValueWrite> writes) {
  Bytes count;
  ByteWriter(count).write_uint<8>(++commit_count_);
  writes.push_back({std::string(commit_count_key), count});
  Result<void> result =
      run_operation([&](LmdbProcess& process) { return process.commit_writes(writes); });
  if (result) {
    storage::CommitMirror(mirror_directory_ / commit_count_mirror_name).write_count(commit_count_);
  }
  return result;
}

void LmdbKeyValueStore::commit_batch(std::vector<Commit>& batch) {
  std::vector<KeyValueWrite> writes;
  for (Commit& commit : batch) {
    std::ranges::move(std::exchange(commit.writes, {}), std::back_inserter(writes));
  }
  const auto newest_first = std::views::reverse(writes);
  const auto floor = std::ranges::find(newest_first, generation_floor_key, &KeyValueWrite::key);
  Result<void> result;
  if (floor != newest_first.end()) {
    result = storage::write_mirror_file(mirror_directory_ / floor_mirror_name,
                                        floor->value.value_or(Bytes()));
  }
  if (result) {
    result = commit_with_count(std::move(writes));
  }
  post_([result, commits = std::move(batch)](TimePoint now) {
    for (const Commit& commit : commits) {
      commit.callback(result, now);
    }
  });
}

}  // namespace zephyr
