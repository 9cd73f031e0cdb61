#pragma once

#include <filesystem>

#include "base/topology_file.h"

/// The site ids that a node's stored data and its peers use, kept in its data directory.
namespace zephyr {

inline constexpr std::string_view site_id_file_name = "site-ids.toml";

/// Returns no ids if the file is missing or damaged, and logs the latter.
SiteIds read_site_id_file(const std::filesystem::path& data_directory);
/// Throws an error that names the file.
void write_site_id_file(const std::filesystem::path& data_directory, const SiteIds& ids);

}  // namespace zephyr
