#include "relay/peer_resolver.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "relay/backbone_address.h"

namespace zephyr {
namespace {

/// Long enough for a link to come up over the address that is being tried.
constexpr Duration lookup_interval = 2s;

bool is_peer_connected(const NetworkView& view, NodeId peer) {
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
  batch_.reset();
  next_lookup_time_ = TimePoint::min();
}

bool PeerResolver::update_addresses(const NetworkView& view, TimePoint now) {
  if (!batch_) {
    if (now >= next_lookup_time_) {
      next_lookup_time_ = now + lookup_interval;
      start_lookups(view);
    }
    return false;
  }
  std::vector<Lookup> lookups;
  batch_->results.pop_all(lookups);
  bool has_changed = false;
  for (const Lookup& lookup : lookups) {
    has_changed |= apply_lookup(lookup, view.get_topology(), is_peer_connected(view, lookup.node));
  }
  batch_->pending_count -= lookups.size();
  if (batch_->pending_count == 0) {
    batch_.reset();
    next_lookup_time_ = now + lookup_interval;
  }
  return has_changed;
}

void PeerResolver::start_lookups(const NetworkView& view) {
  std::vector<Lookup> lookups;
  for (const auto& [node, peer] : peers_) {
    if (peer.is_stale || !peer.error.empty() || !is_peer_connected(view, node)) {
      lookups.push_back({node, peer.host_port});
    }
  }
  if (lookups.empty()) {
    return;
  }
  // A numeric address must not wait for the timeouts of a name server.
  std::ranges::partition(lookups,
                         [](const Lookup& lookup) { return has_numeric_host(lookup.host_port); });
  batch_ = std::make_shared<LookupBatch>();
  batch_->pending_count = lookups.size();
  std::thread([weak_batch = std::weak_ptr(batch_), lookups, listen_address = listen_address_] {
    for (const Lookup& lookup : lookups) {
      std::vector results{lookup};
      run_lookup(results.front(), listen_address);
      const std::shared_ptr<LookupBatch> batch = weak_batch.lock();
      if (!batch) {
        return;
      }
      batch->results.push_all(results);
    }
  }).detach();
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
