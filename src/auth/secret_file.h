#pragma once

#include <filesystem>

#include "base/bytes.h"

/// The key files of docs/guides/configuration.md. The readers throw an error that names the file,
/// and never quotes it, unless it holds exactly one secret of 32 bytes or more.
namespace zephyr {

/// The cluster secret's file name in a data directory or a testbed state directory.
inline constexpr std::string_view cluster_secret_file_name = "cluster.secret";

inline constexpr size_t min_secret_size = 32;

/// Returns the secret without its decoration: byte order mark, encoding, comments and quotes.
Bytes read_secret_file(const std::filesystem::path& path);

/// The same for an HTTP header: joins the lines of wrapped Base64, and refuses control characters.
Bytes read_admin_token_file(const std::filesystem::path& path);

/// Refuses a decorated file. Version 0.2.0 took the decoration for part of the secret, so to
/// ignore it would change the secret of an upgraded deployment.
Bytes read_cluster_secret_file(const std::filesystem::path& path);

/// Returns the secret, followed for a decorated file by the key that version 0.2.0 reads from it,
/// so that tokens stay valid during an upgrade.
std::vector<Bytes> read_token_key_file(const std::filesystem::path& path);

/// Writes 256 random bits in hexadecimal, readable by the owner only, unless `path` exists.
void ensure_secret_file(const std::filesystem::path& path);

}  // namespace zephyr
