#pragma once

#include <filesystem>
#include <map>

#include "storage/damage_report.h"

// An erased record is a hole, which a copy of the log file may fill with zeros. The file's erasure
// list tells those zeros from damage. Each entry is a record's offset and size, in 8 bytes each.
namespace zephyr::storage {

std::filesystem::path get_erasures_path(std::filesystem::path log_path);

/// Errors are ignored, because the hole marks the erasure too.
void append_erasure(const std::filesystem::path& log_path, uint64_t offset, uint64_t record_bytes);

/// Returns the record sizes by offset. They are unverified.
std::map<uint64_t, uint64_t> read_erasures(const std::filesystem::path& log_path,
                                           DamageReport& damage_report);

}  // namespace zephyr::storage
