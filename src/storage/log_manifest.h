#pragma once

#include <filesystem>
#include <optional>
#include <set>

// The uptimes in a log file mean nothing in another data directory. A directory's manifest lists
// the salts of the files that were written there, in 8 bytes each.
namespace zephyr::storage {

/// Empty if `directory` has no manifest.
std::optional<std::set<uint64_t>> read_manifest(const std::filesystem::path& directory);

/// Errors are ignored, because a missing salt only delays the deletion of its file.
void append_to_manifest(const std::filesystem::path& directory, const std::set<uint64_t>& salts);

}  // namespace zephyr::storage
