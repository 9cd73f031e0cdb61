#pragma once

#include <filesystem>

#include "base/bytes.h"

namespace zephyr {

/// The cluster secret's file name in a data directory or a testbed state directory.
inline constexpr std::string_view cluster_secret_file_name = "cluster.secret";

/// Returns the file's text without surrounding white space. Throws if it has under 32 characters.
Bytes read_secret_file(const std::filesystem::path& path);

/// Writes 256 random bits in hexadecimal, readable by the owner only, unless `path` exists.
void ensure_secret_file(const std::filesystem::path& path);

}  // namespace zephyr
