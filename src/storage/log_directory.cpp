#include "storage/log_directory.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>

#include <deque>
#include <future>

#include "storage/log_file.h"
#include "storage/log_index.h"
#include "storage/log_manifest.h"

namespace zephyr::storage {
namespace {

/// Files or indexes that start-up reads at once, to overlap the latency of the disk.
constexpr size_t max_parallel_scans = 8;

/// Runs `read` for `numbers` on other threads, and passes the results to `consume` in order.
void read_in_parallel(const std::vector<uint64_t>& numbers, const auto& read, const auto& consume) {
  std::deque<std::future<decltype(read(0))>> results;
  auto next = numbers.begin();
  for (const uint64_t number : numbers) {
    for (; next != numbers.end() && results.size() < max_parallel_scans; ++next) {
      results.push_back(std::async(std::launch::async, read, *next));
    }
    consume(number, results.front().get());
    results.pop_front();
  }
}

class DirectoryScanner {
 public:
  DirectoryScanner(const std::filesystem::path& directory, const SegmentLogConfig& config,
                   DamageReport& damage_report, const SegmentDisk::Visitor& visitor,
                   const SegmentDisk::RunVisitor& run_visitor)
      : directory_(directory),
        config_(config),
        damage_report_(damage_report),
        visitor_(visitor),
        run_visitor_(run_visitor) {}

  DirectoryScan scan_directory() && {
    list_files();
    std::map<uint64_t, LogScan> last_scans = scan_last_files();
    read_in_parallel(index_numbers_, std::bind_front(&DirectoryScanner::read_index, this),
                     std::bind_front(&DirectoryScanner::visit_index, this));
    std::erase_if(unread_numbers_,
                  [this](uint64_t number) { return result_.files.contains(number); });
    read_in_parallel({unread_numbers_.begin(), unread_numbers_.end()},
                     std::bind_front(&DirectoryScanner::scan_file, this),
                     std::bind_front(&DirectoryScanner::visit_file, this));
    for (auto& [number, scan] : last_scans) {
      visit_file(number, std::move(scan));
    }
    append_to_manifest(directory_, adopted_salts_);
    visit_nameless_records();
    return std::move(result_);
  }

 private:
  struct IndexScan {
    /// The files that match the index, and their records.
    std::map<uint64_t, LogFileContent> files;
    std::vector<SegmentRun> runs;
  };

  void list_files() {
    std::vector<uint64_t> summary_numbers;
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      const std::string name = entry.path().filename();
      if (uint64_t number = 0; !absl::SimpleAtoi(name.substr(0, name.find('.')), &number)) {
        continue;
      } else if (name.ends_with(".summary")) {
        summary_numbers.push_back(number);
      } else if (name.ends_with(owner_list_extension)) {
        if (std::error_code error; is_file_absent(directory_ / entry.path().stem())) {
          std::filesystem::remove(entry.path(), error);
        }
      } else if (entry.path() == get_log_path(directory_, number)) {
        unread_numbers_.insert(number);
        result_.last_file_number = std::max(result_.last_file_number, number);
      } else if (entry.path() == get_index_path(directory_, number) &&
                 number % config_.files_per_index == 0) {
        index_numbers_.push_back(number);
      }
    }
    // The relay removes a summary before its log file.
    for (const uint64_t number : summary_numbers) {
      if (!unread_numbers_.contains(number)) {
        damage_report_.add_file(get_log_path(directory_, number), "the file is missing");
        LogFile::remove_file(get_log_path(directory_, number));
      }
    }
    std::ranges::sort(index_numbers_);
    if (manifest_ && !manifest_->empty()) {
      result_.last_file_number = std::max(result_.last_file_number, manifest_->rbegin()->first);
    }
  }

  /// Up to one that has a record of known age, which sets `last_file_uptime_`.
  std::map<uint64_t, LogScan> scan_last_files() {
    std::map<uint64_t, LogScan> scans;
    while (!unread_numbers_.empty() && last_file_uptime_ == Duration::min()) {
      const uint64_t number = unread_numbers_.extract(std::prev(unread_numbers_.end())).value();
      for (const auto& [record, offset] : (scans[number] = scan_file(number)).records) {
        if (record.recorded_uptime != unknown_uptime) {
          last_file_uptime_ = std::max(last_file_uptime_, record.recorded_uptime);
        }
      }
    }
    return scans;
  }

  [[nodiscard]] std::optional<uint64_t> find_salt(uint64_t number) const {
    return manifest_ && manifest_->contains(number) ? std::optional(manifest_->at(number))
                                                    : std::nullopt;
  }

  [[nodiscard]] bool is_unlisted(uint64_t number, const LogScan& scan) const {
    return scan.salt && scan.salt != find_salt(number);
  }

  /// The file is from another data directory, whose uptimes mean nothing here.
  [[nodiscard]] bool is_foreign(uint64_t number, const LogScan& scan) const {
    return is_unlisted(number, scan) && manifest_ && !config_.was_used_by_older_release;
  }

  [[nodiscard]] LogScan scan_file(uint64_t number) const {
    LogScan scan =
        scan_log_file(get_log_path(directory_, number), find_salt(number), damage_report_);
    if (is_foreign(number, scan)) {
      for (auto& [record, offset] : scan.records) {
        record.recorded_uptime = unknown_uptime;
      }
    }
    return scan;
  }

  [[nodiscard]] IndexScan read_index(uint64_t first_number) const {
    const std::filesystem::path path = get_index_path(directory_, first_number);
    const std::optional<LogIndex> index = LogIndex::read_index(path);
    if (!index) {
      damage_report_.add_file(path, "the summaries of its log files are read instead");
      return {};
    }
    // By the file number's distance from `first_number`. Empty for a file that needs its own scan.
    std::vector<std::optional<std::pair<ErasedRanges, LogFileContent>>> files(
        config_.files_per_index);
    for (const auto& [number, salt, end_offset] : index->get_files()) {
      if (number - first_number < files.size() && unread_numbers_.contains(number) &&
          salt == find_salt(number)) {
        if (auto ranges = check_indexed_file(get_log_path(directory_, number), salt, end_offset,
                                             damage_report_)) {
          files[number - first_number].emplace(std::move(*ranges), LogFileContent{.salt = salt});
        }
      }
    }
    IndexScan scan;
    scan.runs = index->read_runs([&](const DiskRange& range) {
      const uint64_t position = get_file_number(range.location) - first_number;
      const uint64_t offset = get_file_offset(range.location);
      auto* const file =
          position < files.size() && files[position] ? &files[position].value() : nullptr;
      if (file == nullptr || file->first.contains(offset)) {
        return false;
      }
      file->second.add_record(offset, range.size_bytes, /*is_suspect=*/false);
      return true;
    });
    for (uint64_t position = 0; position < files.size(); ++position) {
      if (const auto& file = files[position]) {
        scan.files[first_number + position] = file->second;
      }
    }
    return scan;
  }

  void visit_index(uint64_t first_number, IndexScan scan) {
    (scan.files.empty() ? result_.unused_indexes : result_.used_indexes).insert(first_number);
    result_.files.merge(scan.files);
    for (SegmentRun& run : scan.runs) {
      run.record.last_file_uptime = last_file_uptime_;
      names_.try_emplace(run.record.id.stream, run.record.name);
      visit_run(run, visitor_, run_visitor_);
    }
  }

  void visit_file(uint64_t number, LogScan scan) {
    LogFileContent& content = result_.files[number] = {
        .remainder = scan.remainder, .salt = scan.salt, .fragments = scan.fragments};
    if (is_unlisted(number, scan) && !is_foreign(number, scan)) {
      adopted_salts_[number] = scan.salt.value();
    }
    for (auto& [record, offset] : scan.records) {
      record.last_file_uptime = last_file_uptime_;
      content.add_record(offset, record.size_bytes, record.is_suspect);
      if (record.name.get_text().empty()) {
        nameless_records_.emplace_back(std::move(record), pack_location(number, offset));
      } else {
        names_.try_emplace(record.id.stream, record.name);
        visitor_(record, pack_location(number, offset));
      }
    }
  }

  /// A salvaged record is named after another of its stream, or left to be set aside.
  void visit_nameless_records() {
    for (auto& [record, location] : nameless_records_) {
      if (const auto name = names_.find(record.id.stream); name != names_.end()) {
        record.name = name->second;
        visitor_(record, location);
      } else {
        LogFileContent& content = result_.files.at(get_file_number(location));
        --content.record_count;
        content.fragments.push_back(create_record_fragment(record, get_file_offset(location)));
        content.remainder = std::max(content.remainder, LogRemainder::damaged);
      }
    }
  }

  const std::filesystem::path& directory_;
  const SegmentLogConfig& config_;
  DamageReport& damage_report_;
  const SegmentDisk::Visitor& visitor_;
  const SegmentDisk::RunVisitor& run_visitor_;
  const std::optional<Manifest> manifest_ = read_manifest(directory_, damage_report_);
  std::vector<uint64_t> index_numbers_;
  /// The log files whose records are still unknown.
  std::set<uint64_t> unread_numbers_;
  Duration last_file_uptime_ = Duration::min();
  Manifest adopted_salts_;
  absl::flat_hash_map<StreamId, StreamName> names_;
  std::vector<std::pair<SegmentRecord, DiskLocation>> nameless_records_;
  DirectoryScan result_;
};

}  // namespace

std::filesystem::path get_log_path(const std::filesystem::path& directory, uint64_t file_number) {
  return directory / fmt::format("{:010}.log", file_number);
}

std::filesystem::path get_index_path(const std::filesystem::path& directory,
                                     uint64_t first_number) {
  return get_log_path(directory, first_number).replace_extension(".index");
}

DirectoryScan scan_log_directory(const std::filesystem::path& directory,
                                 const SegmentLogConfig& config, DamageReport& damage_report,
                                 const SegmentDisk::Visitor& visitor,
                                 const SegmentDisk::RunVisitor& run_visitor) {
  return DirectoryScanner(directory, config, damage_report, visitor, run_visitor).scan_directory();
}

}  // namespace zephyr::storage
