#pragma once

#include <filesystem>

#include "topology/topology_file.h"

/// The site ids that a node's stored data and its peers use, kept in its data directory.
namespace zephyr {

inline constexpr std::string_view site_id_file_name = "site-ids.toml";

struct SiteIdRecord {
  /// With the sites that have left the topology, whose ids stay reserved.
  SiteIds ids;
  /// The ids come from positions in the topology file, and some site has never been reached under
  /// them. That site may belong to an older deployment with other ids.
  bool is_provisional = true;

  bool operator==(const SiteIdRecord&) const = default;
};

/// Returns no ids if the file is missing or damaged, and logs the latter.
SiteIdRecord read_site_id_file(const std::filesystem::path& data_directory);
/// Throws an error that names the file.
void write_site_id_file(const std::filesystem::path& data_directory, const SiteIdRecord& record);

}  // namespace zephyr
