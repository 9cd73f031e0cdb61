#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/toml_table.h"
#include "topology/topology.h"

/// The topology file of docs/guides/configuration.md. Its readers throw errors that name file and
/// line.
namespace zephyr {

/// By site name.
using SiteIds = std::map<std::string, SiteId>;

struct TopologyFile {
  /// For error messages.
  std::string name;
  /// Has only the cells that the file lists.
  Topology topology;
  /// The key `deployment`, or 0.
  uint64_t deployment_id = 0;
  /// The key `version`: that of the configuration from which the file derives.
  std::optional<uint64_t> version;
  /// Of the keys and values, without comments and layout.
  uint64_t digest = 0;
};

/// A site keeps its id in `known_ids`, and its `id` key must not give another one. A new site
/// without that key gets its position in the file, or the lowest free id if a known site has that
/// one. The id of a known site that is not in the file is free only if no other id is.
TopologyFile parse_topology_file(std::string_view text, const std::string& name,
                                 const SiteIds& known_ids = {});
TopologyFile read_topology_file(const std::filesystem::path& path, const SiteIds& known_ids = {});

/// The line with the key `deployment`. It can precede a file that has none.
std::string format_deployment_key(uint64_t deployment_id);
std::string format_topology(const Topology& topology);

/// Reads the keys that topology and scenario files share from a `[[sites]]` table: `name`,
/// `region`, `latitude`, `longitude` and `id`. `topology` holds the earlier sites.
SiteSpec read_site_keys(TomlTable& table, const Topology& topology, SiteId default_id);

/// Reads `sites` and `capacity_mbps` from a `[[links]]` table. `topology` holds the earlier links.
LinkSpec read_link_keys(TomlTable& table, const Topology& topology);

/// Looks up `name`, a value of `key` in `table`.
const SiteSpec& resolve_site_name(const TomlTable& table, std::string_view key,
                                  std::string_view name, const Topology& topology);

}  // namespace zephyr
