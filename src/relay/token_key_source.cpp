#include "relay/token_key_source.h"

#include <spdlog/spdlog.h>

#include "auth/publish_token.h"
#include "auth/secret_file.h"
#include "base/file_io.h"

namespace zephyr {
namespace {

using std::filesystem::path;

/// The file holds one of the prefixes, a path and a newline.
constexpr std::string_view source_file_name = "token-key-source";
constexpr std::string_view key_prefix = "v1 key ";
constexpr std::string_view secret_prefix = "v1 secret ";

Bytes read_recorded_key(const path& source_file) {
  const std::string text = read_file(source_file);
  const bool is_secret = text.starts_with(secret_prefix);
  if (!(is_secret || text.starts_with(key_prefix)) || !text.ends_with('\n')) {
    throw_error("{} is malformed; reload the relay to rewrite it, or use --key-file",
                source_file.string());
  }
  const size_t start = (is_secret ? secret_prefix : key_prefix).size();
  // A relative path lets the directory move together with the key inside it.
  const Bytes content =
      read_secret_file(source_file.parent_path() / text.substr(start, text.size() - start - 1));
  return is_secret ? derive_token_key(content) : content;
}

}  // namespace

void record_token_key_source(const path& data_directory, const TokenKeySource& source) {
  try {
    const path file = std::filesystem::absolute(source.file);
    const bool is_inside = std::filesystem::equivalent(file.parent_path(), data_directory);
    write_file_atomically(
        data_directory / source_file_name,
        fmt::format("{}{}\n", source.is_cluster_secret ? secret_prefix : key_prefix,
                    (is_inside ? file.filename() : file).string()),
        std::filesystem::perms{0600});
  } catch (const std::exception& error) {
    spdlog::warn("`zephyr token --state-dir` may not find the token key: {}", error.what());
  }
}

Bytes find_token_key(const path& directory) {
  if (exists(directory / source_file_name)) {
    return read_recorded_key(directory / source_file_name);
  }
  if (exists(directory / token_key_file_name)) {
    return read_secret_file(directory / token_key_file_name);
  }
  if (!exists(directory / cluster_secret_file_name)) {
    throw_error(
        "{} has no token key; expected a directory of `zephyr init` or `zephyr up`, or the "
        "data directory of a relay that has started. --key-file takes a key directly",
        directory.string());
  }
  return read_token_key(directory);
}

}  // namespace zephyr
