#pragma once

#include <memory>
#include <optional>

#include "base/arithmetic.h"
#include "storage/segment_disk.h"

/// The layout of a record in the segment log: a fixed-size header, the segment, and zero padding up
/// to a block boundary.
namespace zephyr::storage {

/// The alignment that `O_DIRECT` needs; also the unit in which erased records are freed.
inline constexpr size_t log_block_bytes = 4096;
inline constexpr size_t log_header_bytes = 256;

/// The size of the record of a segment of `segment_bytes`.
constexpr size_t get_log_record_size(size_t segment_bytes) {
  return divide_rounding_up(log_header_bytes + segment_bytes, log_block_bytes) * log_block_bytes;
}

/// The header's checksum covers `salt`, which is secret and differs for each location. Hence a
/// publisher cannot craft a payload that a scan after a torn write takes for a record.
Bytes encode_log_header(const SegmentRecord& record, uint64_t salt);
std::optional<SegmentRecord> parse_log_header(ByteSpan header, uint64_t salt);

}  // namespace zephyr::storage
