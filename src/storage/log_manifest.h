#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "storage/damage_report.h"

// The uptimes in a log file mean nothing in another data directory. A directory's manifest lists
// the numbers and salts of the files that were written there, in 8 bytes each, with the
// CRC32C of each pair.
namespace zephyr::storage {

/// The salts by file number. The last entry of a number applies.
using Manifest = std::map<uint64_t, uint64_t>;

/// Empty if `directory` has no manifest. Replaces a damaged one with its valid entries.
std::optional<Manifest> read_manifest(const std::filesystem::path& directory,
                                      DamageReport& damage_report);

/// Errors are ignored, because a missing salt only delays the deletion of its file.
void append_to_manifest(const std::filesystem::path& directory, const Manifest& salts);

}  // namespace zephyr::storage
