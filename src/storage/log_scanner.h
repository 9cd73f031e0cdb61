#pragma once

#include <filesystem>
#include <map>

#include "storage/damage_report.h"
#include "storage/log_fragments.h"
#include "storage/segment_disk.h"

namespace zephyr::storage {

/// Whether a log file holds anything besides its records.
enum class LogRemainder : uint8_t {
  none,
  /// Damaged bytes that belong to no known record.
  damaged,
  /// Blocks that a later boot may be able to read.
  unreadable,
};

/// The parts of a log file whose records have been erased, by their start; each value is the end.
struct ErasedRanges {
  std::map<uint64_t, uint64_t> ends;

  [[nodiscard]] bool contains(uint64_t offset) const {
    const auto next = ends.upper_bound(offset);
    return next != ends.begin() && offset < std::prev(next)->second;
  }
};

struct LogScan {
  /// With their offsets, ascending. A record whose header is damaged may have an empty name.
  std::vector<std::pair<SegmentRecord, uint64_t>> records;
  LogRemainder remainder = LogRemainder::none;
  /// Empty if the file header is damaged.
  std::optional<uint64_t> salt;
  std::vector<LogFragment> fragments;
};

/// Lists a log file's records from its summary. Without a valid summary it verifies and syncs the
/// whole file, salvages the intact segments behind damaged headers, and writes the summary of an
/// undamaged file. Never modifies the log file. Throws only for another format version.
/// `manifest_salt` replaces the salt of a damaged file header.
LogScan scan_log_file(const std::filesystem::path& path, std::optional<uint64_t> manifest_salt,
                      DamageReport& damage_report);

/// Lists all that a log file which has been set aside holds besides its header.
std::vector<LogFragment> scan_set_aside_file(const std::filesystem::path& path,
                                             DamageReport& damage_report);

/// For a file whose records are known from a `LogIndex`. Returns nothing unless it has an intact
/// header with `salt`, and `min_bytes` in whole blocks; it then needs `scan_log_file`.
std::optional<ErasedRanges> check_indexed_file(const std::filesystem::path& path, uint64_t salt,
                                               uint64_t min_bytes, DamageReport& damage_report);

}  // namespace zephyr::storage
