#include "topology/topology_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <sstream>

#include "base/file_io.h"
#include "net/socket_address.h"
#include "topology/cell_map.h"
#include "topology/short_digest.h"

namespace zephyr {
namespace {

constexpr int64_t format_version = 1;

/// Site and region names appear in paths, labels and stream name prefixes.
std::string read_identifier(TomlTable& table, std::string_view key) {
  constexpr size_t max_length = 32;
  std::string value = table.get_string(key);
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  };
  if (value.empty() || value.size() > max_length || !std::ranges::all_of(value, is_allowed)) {
    table.throw_key_error(key, fmt::format(R"(is "{}"; expected 1 to {} letters, digits, - or _)",
                                           absl::Utf8SafeCHexEscape(value), max_length));
  }
  return value;
}

/// Relays append paths to the URL, so trailing slashes are removed.
std::string read_client_url(TomlTable& table, std::string_view key, std::string_view scheme) {
  std::string url = table.find_string(key).value_or("");
  if (!url.empty() && !(url.starts_with(scheme) && url.contains("://"))) {
    spdlog::warn("{}",
                 table.format_key_error(
                     key, fmt::format("is unusable for clients; expected {0}://HOST or {0}s://HOST",
                                      scheme)));
  }
  url.erase(url.find_last_not_of('/') + 1);
  return url;
}

/// A mistake that affects only one node is a warning, because every relay reads the file.
NodeSpec read_node(TomlTable& table, std::set<std::string>& backbone_addresses) {
  NodeSpec node{
      table.get_string("backbone_address"), table.find_string("native_address").value_or(""),
      read_client_url(table, "rtmp_url", "rtmp"), read_client_url(table, "http_url", "http")};
  if (const Result<HostPort> address = parse_host_port(node.backbone_address); !address) {
    table.throw_key_error("backbone_address", "is unusable: " + address.error().message);
  }
  if (!backbone_addresses.insert(node.backbone_address).second) {
    spdlog::warn("{}",
                 table.format_key_error("backbone_address", "repeats that of an earlier node"));
  }
  if (!node.native_address.empty() && !parse_host_port(node.native_address)) {
    spdlog::warn("{}",
                 table.format_key_error("native_address",
                                        "is unusable for clients; expected [tls://]HOST:PORT"));
  }
  table.reject_unknown_keys();
  return node;
}

/// Both copies of a segment could be stored in what the operator meant as one region.
void warn_of_region_case(const TomlTable& table, const std::string& region,
                         const Topology& topology) {
  const auto first_site = std::ranges::find_if(topology.sites, [&](const SiteSpec& site) {
    return absl::EqualsIgnoreCase(site.region, region);
  });
  if (first_site != topology.sites.end() && first_site->region != region) {
    const std::string problem =
        fmt::format(R"(is "{}", a different region from "{}"; region names are case-sensitive)",
                    region, first_site->region);
    spdlog::warn("{}", table.format_key_error("region", problem));
  }
}

/// The cell of a removed region stays, so a file that derives from a running version may list it.
CellSpec read_cell(TomlTable& table, const Topology& topology, bool allows_removed_region) {
  CellSpec cell{
      .region = table.get_string("region"),
      .version = static_cast<uint32_t>(table.find_integer("version", 0, INT32_MAX).value_or(1))};
  if (!allows_removed_region &&
      std::ranges::count(topology.sites, cell.region, &SiteSpec::region) == 0) {
    table.throw_key_error("region", fmt::format(R"(is "{}", which no site has)", cell.region));
  }
  if (std::ranges::count(topology.cells, cell.region, &CellSpec::region) != 0) {
    table.throw_key_error("region", fmt::format(R"(repeats "{}")", cell.region));
  }
  for (const std::string& label : table.get_strings("members")) {
    const Result<NodeId> member = topology.parse_node(label);
    if (!member) {
      table.throw_key_error("members", "is invalid: " + member.error().message);
    }
    if (std::ranges::count(cell.members, member->site, &NodeId::site) != 0) {
      table.throw_key_error("members", fmt::format(R"(repeats the site of "{}")", label));
    }
    cell.members.push_back(*member);
  }
  if (cell.members.empty() || cell.members.size() > max_cell_size) {
    table.throw_key_error("members",
                          fmt::format(R"(has {} entries; expected 1 to {} nodes such as "sin/0")",
                                      cell.members.size(), max_cell_size));
  }
  table.reject_unknown_keys();
  return cell;
}

uint64_t read_deployment_id(TomlTable& root) {
  constexpr size_t digit_count = 16;
  const std::optional<std::string> text = root.find_string("deployment");
  if (text && (text->size() != digit_count || !std::ranges::all_of(*text, absl::ascii_isxdigit))) {
    root.throw_key_error("deployment", fmt::format(R"(is "{}"; expected {} hexadecimal digits)",
                                                   absl::Utf8SafeCHexEscape(*text), digit_count));
  }
  return text ? std::stoull(*text, nullptr, 16) : 0;
}

std::optional<SiteId> find_id_key(TomlTable& table) {
  return table.find_integer("id", 0, max_site_count - 1).transform([](int64_t id) {
    return static_cast<SiteId>(id);
  });
}

/// Returns the id of each of the `[[sites]]` tables, in case it has no `id` key.
std::vector<SiteId> assign_default_ids(std::vector<TomlTable>& tables, const SiteIds& known_ids) {
  std::vector<std::optional<SiteId>> fixed_ids;
  for (TomlTable& table : tables) {
    std::optional<SiteId>& id = fixed_ids.emplace_back(find_id_key(table));
    if (const auto known = known_ids.find(table.get_string("name")); known != known_ids.end()) {
      if (id && *id != known->second) {
        table.throw_key_error(
            "id",
            fmt::format(R"(is {}, but the deployment and its stored data know site "{}" by )"
                        "another id; set id = {}",
                        std::to_underlying(*id), known->first, std::to_underlying(known->second)));
      }
      id = known->second;
    }
  }
  const auto is_taken = [&](size_t id) {
    return std::ranges::count(fixed_ids, static_cast<SiteId>(id)) > 0;
  };
  std::set<SiteId> reserved_ids;
  for (const auto& [name, id] : known_ids) {
    reserved_ids.insert(id);
  }
  std::vector<SiteId> ids;
  for (size_t position = 0; position < tables.size(); ++position) {
    if (!fixed_ids[position]) {
      fixed_ids[position] = static_cast<SiteId>(
          std::ranges::min(std::views::iota(size_t{0}, size_t{max_site_count}), {}, [&](size_t id) {
            return std::tuple(is_taken(id), reserved_ids.contains(static_cast<SiteId>(id)),
                              id != position);
          }));
    }
    ids.push_back(*fixed_ids[position]);
  }
  return ids;
}

}  // namespace

const SiteSpec& resolve_site_name(const TomlTable& table, std::string_view key,
                                  std::string_view name, const Topology& topology) {
  const SiteSpec* site = topology.find_site(name);
  if (site == nullptr) {
    table.throw_key_error(key, fmt::format(R"(names unknown site "{}"; defined sites: {})",
                                           absl::Utf8SafeCHexEscape(std::string(name)),
                                           topology.format_site_names()));
  }
  return *site;
}

SiteSpec read_site_keys(TomlTable& table, const Topology& topology, SiteId default_id) {
  if (topology.sites.size() == max_site_count) {
    table.throw_key_error("name", fmt::format("exceeds the limit of {} sites", max_site_count));
  }
  SiteSpec site{.id = find_id_key(table).value_or(default_id),
                .name = read_identifier(table, "name"),
                .region = read_identifier(table, "region"),
                .latitude = table.get_number("latitude", -90, 90),
                .longitude = table.get_number("longitude", -180, 180)};
  if (topology.find_site(site.name) != nullptr) {
    table.throw_key_error("name", fmt::format(R"(repeats "{}")", site.name));
  }
  if (const SiteSpec* other = topology.find_site(site.id)) {
    table.throw_key_error("id", fmt::format(R"(is {}, the id of site "{}")",
                                            std::to_underlying(site.id), other->name));
  }
  warn_of_region_case(table, site.region, topology);
  return site;
}

LinkSpec read_link_keys(TomlTable& table, const Topology& topology) {
  constexpr double max_capacity_mbps = 1e8;
  const std::vector<std::string> names = table.get_strings("sites");
  if (names.size() != 2 || names[0] == names[1]) {
    table.throw_key_error("sites", "must name two different sites");
  }
  const LinkSpec link{resolve_site_name(table, "sites", names[0], topology).id,
                      resolve_site_name(table, "sites", names[1], topology).id,
                      table.get_number("capacity_mbps", 0.1, max_capacity_mbps)};
  if (topology.find_link(link.first, link.second) != nullptr) {
    table.throw_key_error("sites", fmt::format("repeats the link {}-{}", names[0], names[1]));
  }
  return link;
}

TopologyFile parse_topology_file(std::string_view text, const std::string& name,
                                 const SiteIds& known_ids) {
  const toml::table document = parse_toml_text(text, name);
  TomlTable root(document);
  root.find_integer("format_version", format_version, format_version);
  std::ostringstream canonical_text;
  canonical_text << document;
  TopologyFile file{.name = name,
                    .deployment_id = read_deployment_id(root),
                    .version = root.find_integer("version", 1, INT64_MAX),
                    .digest = compute_short_digest(to_byte_span(canonical_text.view()))};
  Topology& topology = file.topology;
  std::set<std::string> backbone_addresses;
  std::vector<TomlTable> site_tables = root.get_tables("sites");
  const std::vector<SiteId> default_ids = assign_default_ids(site_tables, known_ids);
  for (TomlTable& table : site_tables) {
    SiteSpec site = read_site_keys(table, topology, default_ids[topology.sites.size()]);
    for (TomlTable& node_table : table.get_tables("nodes")) {
      site.nodes.push_back(read_node(node_table, backbone_addresses));
    }
    if (site.nodes.empty() || site.nodes.size() > max_nodes_per_site) {
      table.throw_key_error("nodes", fmt::format("has {} entries; expected 1 to {} [[sites.nodes]]",
                                                 site.nodes.size(), max_nodes_per_site));
    }
    site.is_drained = table.find_bool("drained").value_or(false);
    table.reject_unknown_keys();
    topology.sites.push_back(std::move(site));
  }
  if (topology.sites.empty()) {
    root.throw_key_error("sites", "is missing; expected at least one [[sites]] table");
  }
  for (TomlTable& table : root.get_tables("links")) {
    topology.links.push_back(read_link_keys(table, topology));
    topology.links.back().is_drained = table.find_bool("drained").value_or(false);
    table.reject_unknown_keys();
  }
  for (TomlTable& table : root.get_tables("cells")) {
    topology.cells.push_back(read_cell(table, topology, file.version.has_value()));
  }
  root.reject_unknown_keys();
  return file;
}

TopologyFile read_topology_file(const std::filesystem::path& path, const SiteIds& known_ids) {
  return parse_topology_file(read_file(path), path.string(), known_ids);
}

std::string format_deployment_key(uint64_t deployment_id) {
  return fmt::format("deployment = \"{:016x}\"\n", deployment_id);
}

std::string format_topology(const Topology& topology) {
  toml::array sites;
  for (const SiteSpec& site : topology.sites) {
    toml::array nodes;
    for (const NodeSpec& node : site.nodes) {
      nodes.push_back(toml::table{{"backbone_address", node.backbone_address},
                                  {"native_address", node.native_address},
                                  {"rtmp_url", node.rtmp_url},
                                  {"http_url", node.http_url}});
    }
    sites.push_back(toml::table{{"id", int64_t{std::to_underlying(site.id)}},
                                {"name", site.name},
                                {"region", site.region},
                                {"latitude", site.latitude},
                                {"longitude", site.longitude},
                                {"nodes", std::move(nodes)}});
    if (site.is_drained) {
      sites.back().as_table()->insert("drained", true);
    }
  }
  toml::array links;
  for (const LinkSpec& link : topology.links) {
    links.push_back(toml::table{{"sites", toml::array{topology.find_site(link.first)->name,
                                                      topology.find_site(link.second)->name}},
                                {"capacity_mbps", link.capacity_mbps}});
    if (link.is_drained) {
      links.back().as_table()->insert("drained", true);
    }
  }
  toml::array cells;
  for (const CellSpec& cell : topology.cells) {
    toml::array members;
    for (const NodeId member : cell.members) {
      members.push_back(topology.format_node(member));
    }
    cells.push_back(toml::table{{"region", cell.region},
                                {"version", int64_t{cell.version}},
                                {"members", std::move(members)}});
  }
  std::ostringstream text;
  text << toml::table{{"format_version", format_version},
                      {"sites", std::move(sites)},
                      {"links", std::move(links)},
                      {"cells", std::move(cells)}}
       << '\n';
  return text.str();
}

}  // namespace zephyr
