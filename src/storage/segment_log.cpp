#include "storage/segment_log.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <deque>
#include <map>
#include <variant>

#include "base/batch_thread.h"
#include "storage/log_directory.h"
#include "storage/log_file.h"
#include "storage/log_index.h"
#include "storage/log_manifest.h"

namespace zephyr {
namespace {

using storage::get_file_number;
using storage::get_file_offset;
using storage::LogFile;
using storage::LogRemainder;
using storage::pack_location;

/// Bounds the delay of a write that is queued behind others.
constexpr uint64_t max_group_bytes = uint64_t{64} << 20;
/// One file is checked in each interval, in turn, and all of them after a failure.
constexpr Duration file_check_interval = 1s;
/// The disk counts as hung while one group commit, erasure or check has taken longer. By then the
/// senders have chosen other stores.
constexpr Duration max_operation_duration = 5s;

using SteadyTime = std::chrono::steady_clock::time_point;

/// A batch erases this many records, plus two for each of its changes. Each takes up to 4 ms.
constexpr size_t min_batch_erasure_count = 16;

class SegmentLog final : public SegmentDisk {
 public:
  SegmentLog(std::filesystem::path directory, const SegmentLogConfig& config,
             DamageReport& damage_report, PostCompletion post)
      : directory_(std::move(directory)),
        config_(config),
        damage_report_(damage_report),
        post_(std::move(post)),
        indexer_("segment-index", [this](std::vector<uint64_t>& batch) { update_indexes(batch); }),
        writer_("segment-write", [this](std::vector<Change>& batch) { apply_changes(batch); }),
        reader_("segment-read", [this](std::vector<Read>& batch) { apply_reads(batch); }) {
    create_private_directory(directory_);
    damage_report_.add_set_aside_files(directory_);
  }

  ~SegmentLog() override { is_closing_ = true; }

  void scan_segments(const Visitor& visitor, const RunVisitor& run_visitor) override {
    scan_erasures_.emplace();
    const storage::DirectoryScan scan =
        storage::scan_log_directory(directory_, config_, damage_report_, visitor, run_visitor);
    file_number_ = scan.last_file_number;
    std::set<uint64_t> outdated_groups = scan.unused_indexes;
    for (const auto& [number, file] : scan.files) {
      files_[number] = {file};
      if (const uint64_t group = get_group_start(number);
          group != get_group_start(file_number_) && !scan.used_indexes.contains(group)) {
        outdated_groups.insert(group);
      }
    }
    for (const uint64_t group : outdated_groups) {
      indexer_.submit_operation(group);
    }
    remove_empty_files();
    update_writability(check_free_space(0));
    // From here on the writer thread owns the file table.
    writer_.enable_idle_batches();
    if (auto erasures = std::exchange(scan_erasures_, std::nullopt); !erasures->empty()) {
      writer_.submit_operation(std::move(*erasures));
    }
  }

  void set_failure_callback(FailureCallback callback) override {
    failure_callback_ = std::move(callback);
  }

  void write_segment(SegmentRecord record, SharedBytes bytes, WriteCallback callback) override {
    writer_.submit_operation(Write{std::move(record), std::move(bytes), std::move(callback)});
  }

  void read_segment(DiskRange range, ReadCallback callback) override {
    reader_.submit_operation({range, std::move(callback)});
  }

  void report_corruption(DiskRange range) override {
    damage_report_.add_file(get_path(get_file_number(range.location)),
                            fmt::format("the record at offset {} is corrupt or unreadable",
                                        get_file_offset(range.location)));
  }

  void erase_segments(StreamId stream, std::vector<DiskRange> ranges) override {
    std::vector<Erasure> erasures;
    for (const DiskRange& range : ranges) {
      (scan_erasures_ ? *scan_erasures_ : erasures).emplace_back(RecordErasure{stream, range});
    }
    if (!erasures.empty()) {
      writer_.submit_operation(std::move(erasures));
    }
  }

  void sync_changes(StreamId stream, std::optional<DeletedGenerations> deleted_generations,
                    SyncCallback callback) override {
    writer_.submit_operation(
        std::vector<Erasure>{Sync{stream, deleted_generations, std::move(callback)}});
  }

  [[nodiscard]] bool is_hung() const override {
    return std::chrono::steady_clock::now() >
           std::min(operation_deadline_.load(), read_deadline_.load());
  }

  [[nodiscard]] bool is_writable() const override {
    const bool is_hung = std::chrono::steady_clock::now() > operation_deadline_.load();
    if (is_hung_.exchange(is_hung) != is_hung) {
      spdlog::log(is_hung ? spdlog::level::err : spdlog::level::info, "the disk of {} {}",
                  directory_.string(), is_hung ? "does not answer" : "answers again");
    }
    return is_writable_ && !is_hung;
  }

 private:
  struct FileState : storage::LogFileContent {
    /// The results of the last check. Only a change to false is a failure, because the segments
    /// behind a damaged header stay usable. An erased record is not valid.
    bool is_header_valid = true;
    bool is_last_record_valid = true;
    /// The file failed its last check, and that has been reported.
    bool has_failed = false;
    bool has_unsynced_erasure = false;
  };

  struct Write {
    SegmentRecord record;
    SharedBytes bytes;
    WriteCallback callback;
  };
  struct RecordErasure {
    StreamId stream{};
    DiskRange range;
  };
  struct Sync {
    StreamId stream{};
    std::optional<DeletedGenerations> deleted_generations;
    SyncCallback callback;
  };
  using Erasure = std::variant<RecordErasure, Sync>;
  using Change = std::variant<Write, std::vector<Erasure>>;

  struct Read {
    DiskRange range;
    ReadCallback callback;
  };

  [[nodiscard]] std::filesystem::path get_path(uint64_t file_number) const {
    return storage::get_log_path(directory_, file_number);
  }

  [[nodiscard]] uint64_t get_group_start(uint64_t file_number) const {
    return file_number - file_number % config_.files_per_index;
  }

  /// Each of `group_starts` is the first file number of a group that gets no further file.
  void update_indexes(const std::vector<uint64_t>& group_starts) {
    for (const uint64_t first_number : group_starts) {
      if (is_closing_) {
        return;
      }
      std::vector<std::pair<uint64_t, std::filesystem::path>> paths;
      for (uint64_t number = first_number; number < first_number + config_.files_per_index;
           ++number) {
        paths.emplace_back(number, get_path(number));
      }
      storage::update_log_index(storage::get_index_path(directory_, first_number), paths);
    }
  }

  void extend_operation_deadline() {
    operation_deadline_ = std::chrono::steady_clock::now() + max_operation_duration;
  }

  void apply_changes(std::vector<Change>& batch) {
    extend_operation_deadline();
    std::vector<Write> group;
    uint64_t group_bytes = 0;
    for (Change& change : batch) {
      if (auto* write = std::get_if<Write>(&change)) {
        group_bytes += write->bytes.size();
        group.push_back(std::move(*write));
      }
      if (group_bytes >= max_group_bytes || (&change == &batch.back() && !group.empty())) {
        commit_group(std::exchange(group, {}), std::exchange(group_bytes, 0));
      }
    }
    for (const Change& change : batch) {
      if (const auto* erasures = std::get_if<std::vector<Erasure>>(&change)) {
        erasures_.insert(erasures_.end(), erasures->begin(), erasures->end());
      }
    }
    apply_erasures(min_batch_erasure_count + 2 * batch.size());
    if (batch.empty() && !is_writable_) {
      update_writability(append_group({}, 0));
    }
    if (const auto now = std::chrono::steady_clock::now(); now >= next_check_time_) {
      next_check_time_ = now + file_check_interval;
      if (is_writable_) {
        update_writability(check_free_space(0));
      }
      check_next_file();
      retry_erasures();
      damage_report_.remove_deleted_files();
    }
    operation_deadline_ = SteadyTime::max();
  }

  void check_next_file() {
    if (files_.empty()) {
      return;
    }
    auto file = files_.upper_bound(checked_file_number_);
    file = file == files_.end() ? files_.begin() : file;
    checked_file_number_ = file->first;
    // The copy lets `report_failed_files` see the same change.
    if (FileState state = file->second; check_file(file->first, state)) {
      file->second = state;
      file->second.has_failed = false;
    } else if (file->second.has_failed) {
      // The store may have restored its segments while the file was readable between two checks.
      report_failed_files({file, std::next(file)});
    } else {
      report_failed_files(files_);
    }
  }

  /// Returns false if the file is unreadable, or if its header or its last record has become
  /// invalid, as after a truncation that a later write has filled with zeros.
  [[nodiscard]] bool check_file(uint64_t number, FileState& state) {
    if (state.record_count == 0 || state.last_record_offset == 0) {
      return true;
    }
    extend_operation_deadline();
    const std::filesystem::path path = get_path(number);
    // The first block is never a hole, so reading it reaches the device.
    const auto header = LogFile::read_file_bytes(path, 0, storage::log_header_bytes);
    const auto record =
        LogFile::read_file_bytes(path, state.last_record_offset, storage::log_header_bytes);
    if (!header || !record) {
      return true;
    }
    if (header->empty() || record->empty()) {
      return false;
    }
    std::error_code error;
    const bool is_header_valid = storage::parse_file_header(header->get_span()).is_intact;
    const bool is_last_record_valid =
        std::filesystem::file_size(path, error) >=
            state.last_record_offset + state.last_record_size_bytes &&
        (!state.salt ||
         storage::parse_log_header(record->get_span(), *state.salt + state.last_record_offset));
    const bool was_header_valid = std::exchange(state.is_header_valid, is_header_valid);
    const bool was_last_record_valid =
        std::exchange(state.is_last_record_valid, is_last_record_valid);
    return (is_header_valid || !was_header_valid) &&
           (is_last_record_valid || !was_last_record_valid);
  }

  void report_failed_files(std::ranges::subrange<std::map<uint64_t, FileState>::iterator> files) {
    std::vector<LocationInterval> intervals;
    for (auto& [number, state] : files) {
      if (!check_file(number, state)) {
        state.has_failed = true;
        intervals.push_back({pack_location(number, 0), pack_location(number + 1, 0)});
        if (number == file_number_) {
          file_.reset();
        }
      }
    }
    if (failure_callback_ && !intervals.empty()) {
      post_([callback = failure_callback_, intervals = std::move(intervals)](TimePoint now) {
        callback(intervals, now);
      });
    }
  }

  void commit_group(std::vector<Write> group, uint64_t group_bytes) {
    auto locations = append_group(group, group_bytes);
    extend_operation_deadline();
    update_writability(locations);
    post_([writes = std::move(group), locations = std::move(locations)](TimePoint now) {
      for (size_t index = 0; index < writes.size(); ++index) {
        writes[index].callback(locations ? Result<DiskLocation>((*locations)[index])
                                         : std::unexpected(locations.error()),
                               now);
      }
    });
  }

  /// Writes the records with one sync.
  Result<std::vector<DiskLocation>> append_group(const std::vector<Write>& group,
                                                 uint64_t group_bytes) {
    Result<void> result = check_free_space(group_bytes);
    if (file_ && !file_->is_unchanged()) {
      file_.reset();
    }
    if (result && (!file_ || file_->get_size() >= config_.max_file_bytes)) {
      result = start_file();
    }
    if (!result) {
      return std::unexpected(result.error());
    }
    const uint64_t synced_bytes = file_->get_size();
    std::vector<DiskLocation> locations;
    for (const Write& write : group) {
      const auto offset = file_->append_record(write.record, write.bytes.get_span());
      if (!offset) {
        result = std::unexpected(offset.error());
        break;
      }
      locations.push_back(pack_location(file_number_, *offset));
    }
    if (result = result ? file_->sync_records() : result; !result) {
      // If this fails too, the scrubber and every read still verify the abandoned records.
      std::ignore = file_->truncate_file(synced_bytes);
      file_.reset();
      return std::unexpected(result.error());
    }
    if (!group.empty()) {
      FileState& state = files_[file_number_];
      state.record_count += group.size();
      state.last_record_offset = get_file_offset(locations.back());
      state.last_record_size_bytes = storage::log_header_bytes + group.back().bytes.size();
      state.is_last_record_valid = true;
    }
    return locations;
  }

  Result<void> start_file() {
    if (file_) {
      file_->finish_summary();
    }
    file_.reset();
    remove_empty_files();
    const uint64_t previous_group = get_group_start(file_number_);
    // A file that has appeared since the scan is not empty, and must not enter `files_`.
    for (std::error_code error; std::filesystem::exists(get_path(++file_number_), error);) {
    }
    if (get_group_start(file_number_) != previous_group) {
      indexer_.submit_operation(previous_group);
    }
    files_[file_number_] = {};
    auto file = LogFile::create_file(get_path(file_number_), write_buffers_);
    if (!file) {
      return std::unexpected(file.error());
    }
    files_[file_number_].salt = file->get_salt();
    storage::append_to_manifest(directory_, {{file_number_, file->get_salt()}});
    file_ = std::move(*file);
    return {};
  }

  [[nodiscard]] Result<void> check_free_space(uint64_t needed_bytes) const {
    std::error_code error;
    const uint64_t free_bytes = std::filesystem::space(directory_, error).available;
    if (error) {
      return make_error("cannot read the free space of {}: {}", directory_.string(),
                        error.message());
    }
    // The margin keeps a nearly full disk from flapping between the two states.
    const uint64_t margin_bytes = is_writable_ ? 0 : max_group_bytes;
    if (free_bytes < config_.min_free_bytes + needed_bytes + margin_bytes) {
      return make_error("{} has {} free bytes, and min_free_bytes is {}", directory_.string(),
                        free_bytes, config_.min_free_bytes);
    }
    return {};
  }

  template <typename Value>
  void update_writability(const Result<Value>& result) {
    if (is_writable_.exchange(result.has_value()) != result.has_value()) {
      if (result) {
        spdlog::info("the segment log in {} accepts writes again", directory_.string());
      } else {
        spdlog::error("the segment log refuses writes: {}", result.error().message);
      }
      // Wakes the storage thread, which reports the new state.
      post_([](TimePoint) {});
    }
  }

  /// Leaves the rest to the next batch, so that writes do not wait for a long recording's deletion.
  void apply_erasures(size_t max_count) {
    if (erasures_.empty()) {
      return;
    }
    std::vector<Sync> syncs;
    for (; !erasures_.empty() && max_count > 0; --max_count, erasures_.pop_front()) {
      if (const auto* record = std::get_if<RecordErasure>(&erasures_.front())) {
        erase_record(*record);
      } else {
        syncs.push_back(std::get<Sync>(std::move(erasures_.front())));
      }
    }
    remove_empty_files();
    std::vector<Result<void>> results;
    results.reserve(syncs.size());
    for (const Sync& sync : syncs) {
      const Result<void> erased = repeat_erasures(sync.stream);
      results.push_back(erased && sync.deleted_generations
                            ? erase_fragments(sync.stream, *sync.deleted_generations)
                            : erased);
    }
    const Result<void> synced = syncs.empty() ? Result<void>() : sync_erasures();
    for (size_t index = 0; index < syncs.size(); ++index) {
      post_(std::bind_front(std::move(syncs[index].callback), synced ? results[index] : synced));
    }
    if (!erasures_.empty()) {
      writer_.submit_operation(std::vector<Erasure>());
    }
  }

  void erase_record(const RecordErasure& erasure) {
    const DiskLocation location = erasure.range.location;
    FileState& state = files_.at(get_file_number(location));
    --state.record_count;
    state.is_last_record_valid &= get_file_offset(location) != state.last_record_offset;
    if (const Result<void> result = erase_range(erasure.range); !result) {
      std::vector<DiskRange>& ranges = failed_erasures_[erasure.stream];
      ranges.push_back(erasure.range);
      if (ranges.size() == 1) {
        spdlog::warn("an erased segment stays on the disk until a retry succeeds: {}",
                     result.error().message);
      }
    }
  }

  Result<void> erase_range(const DiskRange& range) {
    const uint64_t number = get_file_number(range.location);
    const auto state = files_.find(number);
    // The file has been removed or set aside since a failed erasure.
    if (state == files_.end()) {
      return {};
    }
    extend_operation_deadline();
    auto file = LogFile::open_file_for_erasure(get_path(number));
    const Result<void> result =
        file ? file->erase_record(get_file_offset(range.location), range.size_bytes)
             : std::unexpected(file.error());
    state->second.has_unsynced_erasure |= result.has_value();
    return result || is_file_absent(get_path(number)) ? Result<void>() : result;
  }

  /// Repeats the failed erasures of `stream`, until one fails again.
  Result<void> repeat_erasures(StreamId stream) {
    const auto failed = failed_erasures_.find(stream);
    if (failed == failed_erasures_.end()) {
      return {};
    }
    for (std::vector<DiskRange>& ranges = failed->second; !ranges.empty(); ranges.pop_back()) {
      if (Result<void> result = erase_range(ranges.back()); !result) {
        return result;
      }
    }
    failed_erasures_.erase(failed);
    return {};
  }

  /// Repeats the failed erasures of one stream, in turn.
  void retry_erasures() {
    if (failed_erasures_.empty() || !erasures_.empty()) {
      return;
    }
    auto failed = failed_erasures_.upper_bound(retried_stream_);
    failed = failed == failed_erasures_.end() ? failed_erasures_.begin() : failed;
    retried_stream_ = failed->first;
    std::ignore = repeat_erasures(retried_stream_);
  }

  Result<void> erase_fragments(StreamId stream, DeletedGenerations generations) {
    Result<void> result;
    const auto erase_in_file = [&](const std::filesystem::path& path,
                                   std::vector<storage::LogFragment>& fragments) {
      extend_operation_deadline();
      const Result<void> erased =
          storage::erase_log_fragments(path, stream, generations, fragments);
      result = result ? erased : result;
    };
    for (auto& [number, state] : files_) {
      if (!state.fragments.empty()) {
        erase_in_file(get_path(number), state.fragments);
      }
    }
    for (const auto& [path, description] : damage_report_.get_descriptions()) {
      if (path.parent_path() == directory_ && path.stem().stem().extension() == ".log") {
        auto [entry, is_new] = set_aside_fragments_.try_emplace(path);
        if (is_new || std::ranges::any_of(entry->second, &storage::LogFragment::is_unreadable)) {
          entry->second = storage::scan_set_aside_file(path, damage_report_);
        }
        erase_in_file(path, entry->second);
      }
    }
    return result;
  }

  Result<void> sync_erasures() {
    for (auto& [number, state] : files_) {
      if (state.has_unsynced_erasure) {
        extend_operation_deadline();
        auto file = LogFile::open_file_for_erasure(get_path(number));
        if (Result<void> result = file ? file->sync_file() : std::unexpected(file.error());
            !result && !state.has_failed) {
          return result;
        }
        state.has_unsynced_erasure = false;
      }
    }
    return sync_directory(directory_);
  }

  void remove_empty_files() {
    std::set<uint64_t> groups;
    std::erase_if(files_, [&](const auto& entry) {
      const auto& [number, state] = entry;
      if (state.record_count != 0 || (file_ && number == file_number_) ||
          state.remainder == LogRemainder::unreadable) {
        return false;
      }
      if (state.remainder == LogRemainder::damaged) {
        const auto set_aside_path =
            damage_report_.try_set_aside_file(get_path(number), "no usable record remains");
        if (!set_aside_path) {
          return false;
        }
        storage::write_owner_list(*set_aside_path, state.fragments);
      }
      groups.insert(get_group_start(number));
      return LogFile::remove_file(get_path(number));
    });
    for (const uint64_t group : groups) {
      if (const auto next = files_.lower_bound(group);
          next == files_.end() || get_group_start(next->first) != group) {
        indexer_.submit_operation(group);
      }
    }
  }

  void apply_reads(std::vector<Read>& batch) {
    for (Read& read : batch) {
      read_deadline_ = std::chrono::steady_clock::now() + max_operation_duration;
      post_([callback = std::move(read.callback), bytes = read_range(read.range)](TimePoint now) {
        callback(bytes, now);
      });
    }
    read_deadline_ = SteadyTime::max();
  }

  [[nodiscard]] Result<SharedBytes> read_range(const DiskRange& range) const {
    auto bytes = LogFile::read_file_bytes(get_path(get_file_number(range.location)),
                                          get_file_offset(range.location),
                                          storage::log_header_bytes + range.size_bytes);
    return !bytes || bytes->empty() ? bytes
                                    : bytes->get_slice(storage::log_header_bytes, range.size_bytes);
  }

  const std::filesystem::path directory_;
  const SegmentLogConfig config_;
  DamageReport& damage_report_;
  const PostCompletion post_;
  FailureCallback failure_callback_;
  /// Set during `scan_segments`: what its visitor has erased.
  std::optional<std::vector<Erasure>> scan_erasures_;
  std::atomic<bool> is_writable_ = true;
  /// Of the writer thread's current operation.
  std::atomic<SteadyTime> operation_deadline_ = SteadyTime::max();
  std::atomic<SteadyTime> read_deadline_ = SteadyTime::max();
  /// The last logged state.
  mutable std::atomic<bool> is_hung_ = false;

  // Owned by the writer thread once `scan_segments` has read the directory.
  std::map<uint64_t, FileState> files_;
  std::deque<Erasure> erasures_;
  /// The records that are still on the disk after a failed erasure.
  std::map<StreamId, std::vector<DiskRange>> failed_erasures_;
  /// The stream whose failed erasures were repeated last.
  StreamId retried_stream_{};
  /// Of the log files that have been set aside, as far as a deletion has read them.
  std::map<std::filesystem::path, std::vector<storage::LogFragment>> set_aside_fragments_;
  uint64_t file_number_ = 0;
  std::shared_ptr<uint8_t[]> write_buffers_ = LogFile::allocate_buffers();
  /// Each boot appends to a new file.
  std::optional<LogFile> file_;
  uint64_t checked_file_number_ = 0;
  SteadyTime next_check_time_;

  /// The next boot writes the indexes that are still missing.
  std::atomic<bool> is_closing_ = false;
  BatchThread<uint64_t> indexer_;
  BatchThread<Change> writer_;
  BatchThread<Read> reader_;
};

}  // namespace

std::unique_ptr<SegmentDisk> open_segment_log(const std::filesystem::path& directory,
                                              const SegmentLogConfig& config,
                                              DamageReport& damage_report, PostCompletion post) {
  return std::make_unique<SegmentLog>(directory, config, damage_report, std::move(post));
}

}  // namespace zephyr
