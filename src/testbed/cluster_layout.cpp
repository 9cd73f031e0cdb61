#include "testbed/cluster_layout.h"

#include <absl/strings/str_split.h>

#include "client/transport.h"

namespace zephyr {
namespace {

/// `name` is `SITE` or `SITE/INDEX`.
std::vector<NodeId> list_named_nodes(const std::string& name, const Topology& topology) {
  if (name.contains('/')) {
    return {get_value_or_throw(topology.parse_node(name))};
  }
  const SiteSpec* site = topology.find_site(name);
  if (site == nullptr) {
    throw_error(R"(--hosts names unknown site "{}"; defined sites: {})", name,
                topology.format_site_names());
  }
  return site->list_nodes();
}

}  // namespace

std::string get_listen_host(const std::string& host) {
  return host.starts_with("127.") ? host : "0.0.0.0";
}

std::string NodeAddress::get_address(PortRole role) const {
  return fmt::format("{}:{}", host, get_port(role));
}

std::string NodeAddress::get_listen_address(PortRole role) const {
  return fmt::format("{}:{}", role == PortRole::admin ? "127.0.0.1" : get_listen_host(host),
                     get_port(role));
}

std::string NodeAddress::get_admin_url() const {
  return "http://" + get_listen_address(PortRole::admin);
}

std::vector<HostSpec> parse_host_list(const std::vector<std::string>& entries,
                                      const Scenario& scenario, size_t client_host_count) {
  if (client_host_count >= entries.size()) {
    throw_error("--client-hosts is {}, which leaves none of the {} --hosts for the relays",
                client_host_count, entries.size());
  }
  std::vector<HostSpec> hosts;
  std::vector<size_t> automatic_hosts;
  const Topology topology = scenario.make_topology();
  std::set<NodeId> assigned_nodes;
  for (const std::string& entry : entries) {
    const size_t separator = entry.find('=');
    HostSpec& host = hosts.emplace_back(entry.substr(0, separator));
    if (host.address.empty() || host.address.contains(':')) {
      throw_error(R"(--hosts entry "{}" is invalid; expected a host name or an IPv4 address, )"
                  "without a port",
                  entry);
    }
    if (hosts.size() <= client_host_count) {
      if (separator != std::string::npos) {
        throw_error(R"(--hosts entry "{}" is one of the {} --client-hosts; expected no "=")", entry,
                    client_host_count);
      }
      continue;
    }
    if (separator == std::string::npos) {
      automatic_hosts.push_back(hosts.size() - 1);
      continue;
    }
    const std::vector<std::string> names =
        absl::StrSplit(entry.substr(separator + 1), '+', absl::SkipEmpty());
    for (const std::string& name : names) {
      for (const NodeId node : list_named_nodes(name, topology)) {
        if (!assigned_nodes.insert(node).second) {
          throw_error(R"(--hosts names the repeated {} "{}")", name.contains('/') ? "node" : "site",
                      name);
        }
        host.nodes.insert(node);
      }
    }
  }
  std::vector<NodeId> nodes = scenario.list_nodes();
  std::erase_if(nodes, [&](NodeId node) { return assigned_nodes.contains(node); });
  if (automatic_hosts.empty() && !nodes.empty()) {
    throw_error(R"(--hosts assigns site "{}" to no host)", scenario.get_site(nodes[0].site).name);
  }
  if (nodes.size() < automatic_hosts.size()) {
    throw_error("--hosts has {} hosts without named sites, but only {} nodes remain for them",
                automatic_hosts.size(), nodes.size());
  }
  // Transit and the copies of a hot stream make a node's traffic grow with its site's link count.
  std::map<SiteId, size_t> link_counts;
  for (DirectionIndex direction = 0; direction < scenario.get_direction_count(); ++direction) {
    ++link_counts[scenario.get_source_site(direction)];
  }
  std::ranges::stable_sort(nodes, std::greater{},
                           [&](NodeId node) { return link_counts[node.site]; });
  const size_t host_count = automatic_hosts.size();
  for (size_t index = 0; index < nodes.size(); ++index) {
    // After the first round, the hosts with the least-connected nodes come first.
    const size_t position = index < host_count ? index : host_count - 1 - index % host_count;
    hosts[automatic_hosts[position]].nodes.insert(nodes[index]);
  }
  return hosts;
}

std::string HostOptions::format_address(const std::string& host, RunnerPort port) const {
  return fmt::format("{}:{}", host, base_port + std::to_underlying(port));
}

SocketAddress HostOptions::resolve_address(const std::string& host, RunnerPort port) const {
  return get_value_or_throw(SocketAddress::resolve(format_address(host, port)));
}

std::string ClusterLayout::get_native_address(NodeId node) const {
  return std::string(uses_tls ? tls_address_prefix : "") +
         nodes.at(node).get_address(PortRole::native);
}

bool ClusterLayout::has_client(NodeId first_edge, uint32_t client_id, bool has_profile,
                               const std::vector<SiteId>& group_sites) const {
  if (has_profile && last_mile_host_count > 0) {
    return local_last_mile_index == client_id % last_mile_host_count;
  }
  if (has_profile || client_host_count == 0) {
    return local_nodes.contains(first_edge);
  }
  // Each machine gets an equal part of each group, from few sites, so it needs few connections.
  const size_t site_position =
      (std::ranges::find(group_sites, first_edge.site) - group_sites.begin()) % group_sites.size();
  const size_t position =
      site_position * client_host_count + mix_bits(client_id) % client_host_count;
  return local_client_host_index == position / group_sites.size();
}

SiteSet ClusterLayout::get_local_sites() const {
  SiteSet sites;
  for (const NodeId node : local_nodes) {
    sites.insert(node.site);
  }
  return sites;
}

Topology ClusterLayout::make_topology(const Scenario& scenario) const {
  Topology topology = scenario.make_topology();
  for (const auto& [node, address] : nodes) {
    topology.sites[std::to_underlying(node.site)].nodes[node.index] = {
        address.get_address(PortRole::backbone), get_native_address(node),
        "rtmp://" + address.get_address(PortRole::rtmp),
        "http://" + address.get_address(PortRole::http)};
  }
  return topology;
}

ClusterLayout make_multi_host_layout(const Scenario& scenario, const HostOptions& options) {
  const std::vector<HostSpec> hosts =
      parse_host_list(options.entries, scenario, options.client_host_count);
  if (options.local_index >= hosts.size()) {
    throw_error("--host-index is {}; expected 0 to {}", options.local_index, hosts.size() - 1);
  }
  ClusterLayout layout{.local_nodes = hosts[options.local_index].nodes,
                       .client_host_count = options.client_host_count};
  if (options.local_index < options.client_host_count) {
    layout.local_client_host_index = options.local_index;
  }
  for (size_t index = options.client_host_count; index < hosts.size(); ++index) {
    if (index == options.local_index && hosts[index].nodes.empty()) {
      layout.local_last_mile_index = layout.last_mile_host_count;
    }
    layout.last_mile_host_count += hosts[index].nodes.empty() ? 1 : 0;
  }
  size_t port = options.base_port;
  for (const NodeId node : scenario.list_nodes()) {
    port += ports_per_node;
    if (port + ports_per_node > UINT16_MAX) {
      throw_error("--base-port {} leaves too few ports; each node needs {}", options.base_port,
                  ports_per_node);
    }
    const auto host = std::ranges::find_if(
        hosts, [&](const HostSpec& candidate) { return candidate.nodes.contains(node); });
    layout.nodes[node] = {host->address, static_cast<uint16_t>(port)};
  }
  return layout;
}

}  // namespace zephyr
