#pragma once

#include <filesystem>

#include "topology/topology_file.h"

namespace zephyr {

/// In the data directory of release 0.3.1.
inline constexpr std::string_view site_id_file_name = "site-ids.toml";

/// Returns the ids with those of the sites that have left. Returns none if the file is missing or
/// damaged, and logs the latter.
SiteIds read_site_id_file(const std::filesystem::path& data_directory);

}  // namespace zephyr
