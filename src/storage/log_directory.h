#pragma once

#include <set>

#include "storage/log_record.h"
#include "storage/log_scanner.h"
#include "storage/segment_log.h"

/// The names of a segment log's files, and their scan at start-up.
namespace zephyr::storage {

std::filesystem::path get_log_path(const std::filesystem::path& directory, uint64_t file_number);
/// Of the `LogIndex` whose group starts with `first_number`.
std::filesystem::path get_index_path(const std::filesystem::path& directory, uint64_t first_number);

struct LogFileContent {
  uint64_t record_count = 0;
  LogRemainder remainder = LogRemainder::none;
  /// The offset of the last record that was intact at the scan or has been synced since; or 0.
  uint64_t last_record_offset = 0;
  uint64_t last_record_size_bytes = 0;
  /// Empty if the file header was damaged at the scan.
  std::optional<uint64_t> salt;
  std::vector<LogFragment> fragments;

  void add_record(uint64_t offset, uint32_t segment_bytes, bool is_suspect) {
    ++record_count;
    if (!is_suspect && offset > last_record_offset) {
      last_record_offset = offset;
      last_record_size_bytes = log_header_bytes + segment_bytes;
    }
  }
};

struct DirectoryScan {
  /// By number.
  std::map<uint64_t, LogFileContent> files;
  /// The highest that the directory has had.
  uint64_t last_file_number = 0;
  /// The first numbers of the indexes that have replaced a summary, and of the others.
  std::set<uint64_t> used_indexes;
  std::set<uint64_t> unused_indexes;
};

/// See `SegmentDisk::scan_segments`. Holds the records of only a few files or indexes at a time.
DirectoryScan scan_log_directory(const std::filesystem::path& directory,
                                 const SegmentLogConfig& config, DamageReport& damage_report,
                                 const SegmentDisk::Visitor& visitor,
                                 const SegmentDisk::RunVisitor& run_visitor);

}  // namespace zephyr::storage
