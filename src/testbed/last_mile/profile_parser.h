#pragma once

#include "base/toml_table.h"
#include "testbed/last_mile/last_mile_model.h"

/// Readers for last-mile profiles. They throw errors that name the file, the line and the key.
namespace zephyr {

/// Reads the name in `key` and returns an index into `profiles`; nothing for an absent key.
std::optional<size_t> find_profile_index(TomlTable& table, std::string_view key,
                                         const std::vector<LastMileProfile>& profiles);

/// Reads every key of a profile except `name`, and rejects unknown keys. The key `base` names one
/// of `profiles`.
LastMileProfile read_profile(TomlTable& table, const std::vector<LastMileProfile>& profiles);

}  // namespace zephyr
