#include "topology/topology.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numbers>

namespace zephyr {

std::vector<NodeId> SiteSpec::list_nodes() const {
  std::vector<NodeId> node_ids(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    node_ids[index] = {id, static_cast<NodeIndex>(index)};
  }
  return node_ids;
}

bool Topology::is_leaving(NodeId node) const {
  return std::ranges::count(leaving_nodes, node) != 0;
}

std::string_view Topology::resolve_region(const std::string& name) const {
  const auto region = renamed_regions.find(name);
  return region == renamed_regions.end() ? name : region->second;
}

const SiteSpec* Topology::find_site(SiteId id) const {
  // Ids are usually assigned in order, from 0 or 1.
  for (const size_t index : {size_t{std::to_underlying(id)}, std::to_underlying(id) - size_t{1}}) {
    if (index < sites.size() && sites[index].id == id) {
      return &sites[index];
    }
  }
  const auto site = std::ranges::find(sites, id, &SiteSpec::id);
  return site == sites.end() ? nullptr : &*site;
}

const SiteSpec* Topology::find_site(std::string_view name) const {
  const auto site = std::ranges::find(sites, name, &SiteSpec::name);
  return site == sites.end() ? nullptr : &*site;
}

const NodeSpec* Topology::find_node(NodeId node) const {
  const SiteSpec* site = find_site(node.site);
  return site != nullptr && node.index < site->nodes.size() ? &site->nodes[node.index] : nullptr;
}

const LinkSpec* Topology::find_link(SiteId first, SiteId second) const {
  const auto link = std::ranges::find_if(links, [&](const LinkSpec& candidate) {
    return std::minmax(candidate.first, candidate.second) == std::minmax(first, second);
  });
  return link == links.end() ? nullptr : &*link;
}

std::vector<NodeId> Topology::list_nodes() const {
  std::vector<NodeId> nodes;
  for (const SiteSpec& site : sites) {
    for (size_t index = 0; index < site.nodes.size(); ++index) {
      nodes.push_back({site.id, static_cast<NodeIndex>(index)});
    }
  }
  return nodes;
}

std::string Topology::format_node(NodeId node) const {
  const SiteSpec* site = find_site(node.site);
  return site != nullptr ? fmt::format("{}/{}", site->name, node.index)
                         : fmt::format("#{}/{}", std::to_underlying(node.site), node.index);
}

Result<NodeId> Topology::parse_node(std::string_view label) const {
  const size_t separator = label.find('/');
  const SiteSpec* site = find_site(label.substr(0, separator));
  if (site == nullptr) {
    return make_error(R"(node "{}" names an unknown site; defined sites: {})", label,
                      format_site_names());
  }
  uint32_t index = 0;
  if (separator != std::string_view::npos &&
      (!absl::SimpleAtoi(std::string(label.substr(separator + 1)), &index) ||
       index >= site->nodes.size())) {
    return make_error(R"(node "{}" does not exist; expected {}/0 to {}/{})", label, site->name,
                      site->name, site->nodes.size() - 1);
  }
  return NodeId{site->id, static_cast<NodeIndex>(index)};
}

std::string Topology::format_site_names() const {
  return absl::StrJoin(sites, ", ",
                       [](std::string* text, const SiteSpec& site) { text->append(site.name); });
}

double compute_distance_km(double first_latitude, double first_longitude, double second_latitude,
                           double second_longitude) {
  constexpr double earth_radius_km = 6371;
  constexpr double radians = std::numbers::pi / 180;
  const double cosine = std::sin(first_latitude * radians) * std::sin(second_latitude * radians) +
                        std::cos(first_latitude * radians) * std::cos(second_latitude * radians) *
                            std::cos((first_longitude - second_longitude) * radians);
  return earth_radius_km * std::acos(std::clamp(cosine, -1.0, 1.0));
}

}  // namespace zephyr
