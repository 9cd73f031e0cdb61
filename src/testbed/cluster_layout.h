#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "net/socket_address.h"
#include "testbed/scenario.h"

namespace zephyr {

/// Offsets in a node's block of consecutive ports.
enum class PortRole : uint8_t { backbone, native, rtmp, http, admin, srt };

/// Offsets from `HostOptions::base_port`, on each machine.
enum class RunnerPort : uint8_t { clock, echo, link_rates, histories };

inline constexpr uint16_t ports_per_node = 8;

/// Where a machine that others reach as `host` listens: all interfaces, unless `host` is loopback.
std::string get_listen_host(const std::string& host);

struct NodeAddress {
  /// What other nodes and clients connect to.
  std::string host;
  uint16_t first_port = 0;

  [[nodiscard]] uint16_t get_port(PortRole role) const {
    return first_port + std::to_underlying(role);
  }
  [[nodiscard]] std::string get_address(PortRole role) const;
  /// The admin API always listens on loopback.
  [[nodiscard]] std::string get_listen_address(PortRole role) const;
  [[nodiscard]] std::string get_admin_url() const;
};

/// One machine of a run.
struct HostSpec {
  std::string address;
  std::set<NodeId> nodes;
};

/// Parses entries of the form `ADDRESS`, `ADDRESS=SITE+SITE/INDEX`, or `ADDRESS=` for a machine
/// without nodes that is behind a real last mile. The nodes that no entry names
/// go in turn to the entries that name none, which spreads a busy site over many machines.
/// The first `client_host_count` entries get no nodes.
/// Throws unless each node gets one host and each other host a node.
std::vector<HostSpec> parse_host_list(const std::vector<std::string>& entries,
                                      const Scenario& scenario, size_t client_host_count = 0);

/// The machines of a cluster; all but `local_index` is equal on each of them.
struct HostOptions {
  /// See `parse_host_list`. Empty: the cluster is on this machine alone.
  std::vector<std::string> entries;
  size_t local_index = 0;
  uint16_t base_port = 8000;
  /// If above 0, the first so many entries run the clients without a profile, and no relay.
  size_t client_host_count = 0;

  /// `host:port`.
  [[nodiscard]] std::string format_address(const std::string& host, RunnerPort port) const;
  /// Throws if `host` is unknown.
  [[nodiscard]] SocketAddress resolve_address(const std::string& host, RunnerPort port) const;
};

/// Where the nodes of a scenario listen, and which of them this machine runs.
struct ClusterLayout {
  std::map<NodeId, NodeAddress> nodes;
  std::set<NodeId> local_nodes;
  /// Whether the native ports accept TLS instead of plain TCP.
  bool uses_tls = false;
  /// The machines behind a real last mile, which take the clients with a profile in turn, and the
  /// index of this machine among them.
  size_t last_mile_host_count = 0;
  std::optional<size_t> local_last_mile_index;
  /// The same for the machines that take the clients without a profile.
  size_t client_host_count = 0;
  std::optional<size_t> local_client_host_index;

  /// Whether this machine runs a client. `client_id` is its `viewer_id` or `StreamIndex`, and
  /// `group_sites` are the sites from which its first edge was drawn.
  [[nodiscard]] bool has_client(NodeId first_edge, uint32_t client_id, bool has_profile,
                                const std::vector<SiteId>& group_sites) const;

  /// `[tls://]host:port`.
  [[nodiscard]] std::string get_native_address(NodeId node) const;

  /// The sites with a node in `local_nodes`.
  [[nodiscard]] SiteSet get_local_sites() const;

  /// The scenario's topology with every node's real addresses.
  [[nodiscard]] Topology make_topology(const Scenario& scenario) const;
};

/// The same addresses on every machine. The first block from `base_port` is left to the runners.
ClusterLayout make_multi_host_layout(const Scenario& scenario, const HostOptions& options);

}  // namespace zephyr
