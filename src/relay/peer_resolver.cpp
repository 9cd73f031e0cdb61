#include "relay/peer_resolver.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "relay/backbone_address.h"
#include "topology/peer_nodes.h"

namespace zephyr {
namespace {

/// Long enough for a link to come up over the address that is being tried.
constexpr Duration lookup_interval = 2s;

/// Bounds the threads that wait for a name server.
constexpr size_t name_groups_per_site = 8;

/// For a peer to which no channel is open.
bool is_peer_reachable(const NetworkView& view, NodeId peer) {
  const SiteId local_site = view.get_local_node().site;
  return view.find_node_status(peer) &&
         (peer.site == local_site || view.find_base_link_delay(local_site, peer.site));
}

}  // namespace

PeerResolver::PeerResolver(const Topology& topology, NodeId local_node,
                           const SocketAddress& listen_address)
    : local_node_(local_node), listen_address_(listen_address) {
  set_topology(topology);
  for (const auto& [node, peer] : peers_) {
    if (has_numeric_host(peer.host_port)) {
      Lookup lookup{node, peer.host_port};
      run_lookup(lookup, listen_address_);
      apply_lookup(lookup, topology, /*is_connected=*/false);
    }
  }
}

void PeerResolver::set_topology(const Topology& topology) {
  std::map<NodeId, Peer> previous_peers = std::exchange(peers_, {});
  for (const NodeId node : list_peer_nodes(topology, local_node_)) {
    const Peer& previous = previous_peers[node];
    peers_[node] = {topology.find_node(node)->backbone_address, previous.address, previous.error};
  }
  groups_.clear();
  for (const auto& [node, peer] : peers_) {
    // A numeric address must not wait for the timeouts of a name server.
    const size_t index =
        has_numeric_host(peer.host_port) ? name_groups_per_site : node.index % name_groups_per_site;
    groups_[{node.site, index}].nodes.push_back(node);
  }
}

bool PeerResolver::update_addresses(const NetworkView& view,
                                    ChannelStateFunction find_channel_state, TimePoint now) {
  const auto is_connected = [&](NodeId node) {
    const std::optional<ChannelState> state = find_channel_state(node);
    return state ? state != ChannelState::down : is_peer_reachable(view, node);
  };
  bool has_changed = false;
  for (auto& [key, group] : groups_) {
    std::vector<Lookup> lookups;
    if (group.batch) {
      group.batch->results.pop_all(lookups);
      for (const Lookup& lookup : lookups) {
        has_changed |= apply_lookup(lookup, view.get_topology(), is_connected(lookup.node));
      }
      group.batch->pending_count -= lookups.size();
      if (group.batch->pending_count == 0) {
        group.batch.reset();
        group.next_lookup_time = now + lookup_interval;
      }
    } else if (now >= group.next_lookup_time) {
      group.next_lookup_time = now + lookup_interval;
      for (const NodeId node : group.nodes) {
        const Peer& peer = peers_.at(node);
        if (peer.is_stale || !peer.error.empty() || !is_connected(node)) {
          lookups.push_back({node, peer.host_port});
        }
      }
      group.batch = start_lookups(std::move(lookups));
    }
  }
  return has_changed;
}

std::shared_ptr<PeerResolver::LookupBatch> PeerResolver::start_lookups(
    std::vector<Lookup> lookups) const {
  if (lookups.empty()) {
    return nullptr;
  }
  auto batch = std::make_shared<LookupBatch>();
  batch->pending_count = lookups.size();
  const auto run_lookups = [weak_batch = std::weak_ptr(batch), lookups,
                            listen_address = listen_address_] {
    for (const Lookup& lookup : lookups) {
      std::vector results{lookup};
      run_lookup(results.front(), listen_address);
      const std::shared_ptr<LookupBatch> current_batch = weak_batch.lock();
      if (!current_batch) {
        return;
      }
      current_batch->results.push_all(results);
    }
  };
  if (has_numeric_host(lookups.front().host_port)) {
    run_lookups();
    return batch;
  }
  try {
    std::thread(run_lookups).detach();
  } catch (const std::system_error& error) {
    for (Lookup& lookup : lookups) {
      lookup.error = fmt::format("cannot start a thread for the lookup: {}", error.what());
    }
    batch->results.push_all(lookups);
  }
  return batch;
}

void PeerResolver::run_lookup(Lookup& lookup, const SocketAddress& listen_address) {
  const Result<std::vector<SocketAddress>> addresses = SocketAddress::resolve_all(lookup.host_port);
  if (!addresses) {
    lookup.error = addresses.error().message;
    return;
  }
  std::vector<std::string> errors;
  for (const SocketAddress& address : *addresses) {
    if (const Result<void> route = check_route(listen_address, address); !route) {
      errors.push_back(route.error().message);
    } else if (std::ranges::count(lookup.addresses, address) == 0) {
      lookup.addresses.push_back(address);
    }
  }
  if (lookup.addresses.empty()) {
    lookup.addresses = *addresses;
    lookup.error = fmt::to_string(fmt::join(errors, "; "));
  }
}

bool PeerResolver::apply_lookup(const Lookup& lookup, const Topology& topology, bool is_connected) {
  Peer& peer = peers_.at(lookup.node);
  const std::optional<SocketAddress> previous_address = peer.address;
  // An address without a route is better than none, because the route can appear at any time.
  if (!lookup.addresses.empty() && (lookup.error.empty() || !peer.address)) {
    auto address = std::find(lookup.addresses.begin(), lookup.addresses.end(), peer.address);
    if (address != lookup.addresses.end() && !is_connected) {
      ++address;
    }
    peer.address = address != lookup.addresses.end() ? *address : lookup.addresses.front();
  }
  if (lookup.error != peer.error && lookup.error.empty()) {
    spdlog::info("the address of {} is {}", topology.format_node(lookup.node),
                 peer.address->to_string());
  } else if (lookup.error != peer.error) {
    spdlog::error("the address of {} is unusable: {}; retrying{}",
                  topology.format_node(lookup.node), lookup.error,
                  previous_address ? ", and keeping " + previous_address->to_string() : "");
  }
  peer.error = lookup.error;
  peer.is_stale = false;
  return peer.address != previous_address;
}

PeerAddresses PeerResolver::get_addresses() const {
  PeerAddresses addresses;
  for (const auto& [node, peer] : peers_) {
    if (peer.address) {
      addresses.emplace(node, *peer.address);
    }
  }
  return addresses;
}

std::map<NodeId, std::string> PeerResolver::list_errors() const {
  std::map<NodeId, std::string> errors;
  for (const auto& [node, peer] : peers_) {
    if (!peer.error.empty()) {
      errors.emplace(node, peer.error);
    }
  }
  return errors;
}

}  // namespace zephyr
