#pragma once

#include <memory>
#include <optional>

#include "base/arithmetic.h"
#include "storage/segment_disk.h"

/// The layout of a log file: a header block, then records. A record is a fixed-size header, the
/// segment, and zero padding up to a block boundary.
namespace zephyr::storage {

/// The alignment that `O_DIRECT` needs; also the unit in which erased records are freed.
inline constexpr size_t log_block_bytes = 4096;
inline constexpr size_t log_header_bytes = 256;

inline constexpr uint64_t log_version = 1;

/// A `DiskLocation` is a file number above this many bits of block index.
inline constexpr int block_index_bits = 28;

inline DiskLocation pack_location(uint64_t file_number, uint64_t offset) {
  return static_cast<DiskLocation>(file_number << block_index_bits | offset / log_block_bytes);
}

inline uint64_t get_file_number(DiskLocation location) {
  return std::to_underlying(location) >> block_index_bits;
}

inline uint64_t get_file_offset(DiskLocation location) {
  return std::to_underlying(location) % (uint64_t{1} << block_index_bits) * log_block_bytes;
}

struct LogFileHeader {
  uint64_t version = 0;
  uint64_t salt = 0;
  /// If false, the other fields may be wrong.
  bool is_intact = false;
};

Bytes encode_file_header(uint64_t salt);
LogFileHeader parse_file_header(ByteSpan bytes);

/// The size of the record of a segment of `segment_bytes`.
constexpr size_t get_log_record_size(size_t segment_bytes) {
  return divide_rounding_up(log_header_bytes + segment_bytes, log_block_bytes) * log_block_bytes;
}

/// The header's checksum covers `salt`, which is secret and differs for each location. Hence a
/// publisher cannot craft a payload that a scan after a torn write takes for a record.
Bytes encode_log_header(const SegmentRecord& record, uint64_t salt);
std::optional<SegmentRecord> parse_log_header(ByteSpan header, uint64_t salt);
/// Ignores the checksum, and leaves the name empty if it is invalid.
SegmentRecord parse_unverified_log_header(ByteSpan header);

/// Returns the name in a damaged record `header` if it is that of `stream`, or else an empty name.
StreamName salvage_stream_name(ByteSpan header, StreamId stream);

}  // namespace zephyr::storage
