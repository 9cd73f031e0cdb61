#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "storage/segment_disk.h"

// A log file's summary is a copy of its record headers, which speeds up the scan. It holds the
// log file's salt, the CRC32C of the entries, their size as a varint, and the entries. Each entry
// is a record's offset in 8 bytes and its header. An unfinished summary has no salt, and the
// number of synced blocks instead of the CRC32C.
namespace zephyr::storage {

std::filesystem::path get_summary_path(std::filesystem::path log_path);

/// Returns the unverified salt, unless the summary is missing or unfinished.
std::optional<uint64_t> read_summary_salt(const std::filesystem::path& log_path);

/// Returns the entries, unless the summary is missing, unfinished, damaged or for another `salt`.
std::optional<Bytes> read_summary_entries(const std::filesystem::path& log_path, uint64_t salt);

/// Returns the records in the result of `read_summary_entries`, with their offsets.
std::vector<std::pair<SegmentRecord, uint64_t>> parse_summary_entries(ByteSpan entries);

/// Returns the records whose entries have a valid checksum for `salt`, with their offsets. The
/// summary may be unfinished or damaged, so the log file may have further records.
std::vector<std::pair<SegmentRecord, uint64_t>> read_verified_records(
    const std::filesystem::path& log_path, uint64_t salt);

/// Returns the end of each synced record by its offset, as far as an unfinished summary tells.
std::map<uint64_t, uint64_t> read_synced_ranges(const std::filesystem::path& log_path);

/// Writes a summary incrementally, in constant memory. After a write error or a power
/// failure it is missing or unfinished, which only costs time at the next start. Only damage makes
/// it invalid.
class LogSummaryWriter {
 public:
  explicit LogSummaryWriter(const std::filesystem::path& log_path)
      : path_(get_summary_path(log_path)) {}

  void add_entry(uint64_t offset, ByteSpan header);

  /// Call it after each sync of the log file, with its size.
  void record_synced_size(uint64_t size_bytes);

  /// Makes the summary valid. Call it after the log file's last sync.
  void finish_summary(uint64_t salt);

 private:
  void flush_entries();
  void write_bytes(int open_flags, ByteSpan bytes);

  std::filesystem::path path_;
  Bytes buffered_entries_;
  uint64_t flushed_bytes_ = 0;
  uint32_t flushed_crc_ = 0;
  bool is_created_ = false;
  bool has_failed_ = false;
};

}  // namespace zephyr::storage
