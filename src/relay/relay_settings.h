#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/toml_table.h"

namespace zephyr {

/// A comparable value for each dotted key of a configuration. It is derived from the document, not
/// from the readers, so it covers every key.
using Settings = std::map<std::string, std::string>;

/// A key that ends in `_file` or `_files` is represented by the digest of the files' content.
Settings collect_settings(const toml::table& document);

/// The keys that were added, removed or changed, in ascending order.
std::vector<std::string> list_changed_keys(const Settings& previous, const Settings& next);

/// A path in a file starts at that file's directory, and one in `--set` at the working directory.
std::filesystem::path resolve_setting_path(const toml::node& node, const std::string& value);

}  // namespace zephyr
