#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>

#include "base/batch_queue.h"
#include "link/channel_measurements.h"
#include "relay/backbone_socket.h"
#include "topology/network_view.h"

namespace zephyr {

/// Keeps the backbone address of each peer. A peer whose lookup failed, or that is not connected,
/// is looked up again periodically, and then moves on to its host's next address. A failed lookup
/// never removes an address. Call every function from the control thread.
class PeerResolver {
 public:
  /// The state of the channel to a peer; empty if none is open.
  using ChannelStateFunction = absl::FunctionRef<std::optional<ChannelState>(NodeId)>;

  /// Host names are resolved by `update_addresses`. `listen_address` is that of the backbone
  /// socket.
  PeerResolver(const Topology& topology, NodeId local_node, const SocketAddress& listen_address);

  void set_topology(const Topology& topology);
  /// Starts and collects lookups without blocking. Returns true if `get_addresses` has changed.
  bool update_addresses(const NetworkView& view, ChannelStateFunction find_channel_state,
                        TimePoint now);

  [[nodiscard]] PeerAddresses get_addresses() const;
  /// Why the last lookup gave no address that this host can send to, by peer.
  [[nodiscard]] std::map<NodeId, std::string> list_errors() const;

 private:
  struct Peer {
    /// The topology's `backbone_address`.
    std::string host_port;
    std::optional<SocketAddress> address;
    std::string error;
    /// The topology was loaded after the last lookup.
    bool is_stale = true;
  };

  struct Lookup {
    NodeId node;
    std::string host_port;
    /// Those that this host can send to, unless `error` is set.
    std::vector<SocketAddress> addresses;
    std::string error;
  };

  /// Shared with a detached thread, because a stop must not wait for a silent name server.
  struct LookupBatch {
    BatchQueue<Lookup> results;
    /// Used by the control thread only.
    size_t pending_count = 0;
  };

  /// Peers whose lookups run one after the other. The names of a site tend to time out together, so
  /// each site has its own groups.
  struct LookupGroup {
    std::vector<NodeId> nodes;
    /// Null between two rounds.
    std::shared_ptr<LookupBatch> batch;
    TimePoint next_lookup_time = TimePoint::min();
  };

  static void run_lookup(Lookup& lookup, const SocketAddress& listen_address);
  /// Returns null if there are no `lookups`.
  [[nodiscard]] std::shared_ptr<LookupBatch> start_lookups(std::vector<Lookup> lookups) const;
  /// Returns true if the peer's address changed.
  bool apply_lookup(const Lookup& lookup, const Topology& topology, bool is_connected);

  NodeId local_node_;
  SocketAddress listen_address_;
  std::map<NodeId, Peer> peers_;
  std::map<std::pair<SiteId, size_t>, LookupGroup> groups_;
};

}  // namespace zephyr
