#pragma once

#include <filesystem>

#include "base/bytes.h"

namespace zephyr {

/// The file from which a relay takes its first token key.
struct TokenKeySource {
  std::filesystem::path file;
  /// The key is derived from the file's secret.
  bool is_cluster_secret = false;
};

/// Writes the path of `source`, and never the key, into a relay's data directory. A failure is
/// logged, since only `zephyr token` depends on it.
void record_token_key_source(const std::filesystem::path& data_directory,
                             const TokenKeySource& source);

/// Returns the signing key for a relay's data directory, or for a directory of `zephyr init` or
/// `zephyr up`. Throws an error that names the remedy.
Bytes find_token_key(const std::filesystem::path& directory);

}  // namespace zephyr
