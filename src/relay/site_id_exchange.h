#pragma once

#include <functional>

#include "base/digest.h"
#include "base/topology_file.h"
#include "wire/datagram.h"

namespace zephyr {

/// Tells a node without stored site ids those of its deployment. Once a site has been removed from
/// a topology without `id` keys, the ids no longer follow from the file. The datagrams identify
/// sites by name, and are authenticated with the cluster secret and the set of site names.
/// Sans-I/O.
///
///     query: 0xF0, nonce (8 bytes), the sender's label such as "sin/0", HMAC
///     reply: 0xF1, the query's nonce, one id for each site in the order of their names, HMAC
class SiteIdExchange {
 public:
  struct Config {
    NodeId local_node;
    Bytes cluster_secret;
    uint64_t nonce = 0;
    /// The ids were stored or learned, not derived from positions in the file.
    bool is_confirmed = false;
    /// Called when the ids are confirmed, and when the confirmed ids change.
    std::function<void(const SiteIds&)> store_ids;
    /// Called if the deployment has other ids. The node must start again with them.
    std::function<void(const SiteIds&)> adopt_ids;
  };

  /// `sink` outlives the exchange.
  SiteIdExchange(Config config, const Topology& topology, DatagramSink& sink);

  /// A relay without the exchange ignores these datagrams, as of an unknown version.
  [[nodiscard]] static bool is_exchange_datagram(ByteSpan datagram) {
    return !datagram.empty() && (datagram[0] == query_type || datagram[0] == reply_type);
  }

  void handle_datagram(ByteSpan datagram);
  void set_topology(const Topology& topology);
  /// Call it periodically. Until the ids are confirmed, it asks the next few peers. A node that
  /// `is_healthy` has reached a quorum under its ids, which confirms them too.
  void poll_peers(bool is_healthy);

 private:
  static constexpr uint8_t query_type = 0xF0;
  static constexpr uint8_t reply_type = 0xF1;

  void handle_query(uint64_t nonce, std::string_view sender_label);
  void handle_reply(ByteSpan id_bytes);
  void confirm_ids();
  void send_datagram(NodeId destination, uint8_t type, uint64_t nonce, ByteSpan payload);

  Config config_;
  DatagramSink& sink_;
  Topology topology_;
  SiteIds ids_;
  Digest key_{};
  std::vector<NodeId> peers_;
  size_t next_peer_index_ = 0;
};

}  // namespace zephyr
