#pragma once

#include <filesystem>
#include <string>

#include "base/toml_table.h"
#include "base/topology.h"

/// The topology file of docs/configuration.md. Its readers throw errors that name file and line.
namespace zephyr {

Topology read_topology_file(const std::filesystem::path& path);
std::string format_topology(const Topology& topology);

/// Reads the keys that topology and scenario files share from a `[[sites]]` table: `name`,
/// `region`, `latitude`, `longitude` and `id`. `topology` holds the earlier sites.
SiteSpec read_site_keys(TomlTable& table, const Topology& topology);

/// Reads `sites` and `capacity_mbps` from a `[[links]]` table. `topology` holds the earlier links.
LinkSpec read_link_keys(TomlTable& table, const Topology& topology);

/// Looks up `name`, a value of `key` in `table`.
const SiteSpec& resolve_site_name(const TomlTable& table, std::string_view key,
                                  std::string_view name, const Topology& topology);

}  // namespace zephyr
