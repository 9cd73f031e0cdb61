#pragma once

#include <functional>

#include "base/byte_codec.h"
#include "base/digest.h"
#include "relay/site_id_merge.h"
#include "wire/datagram.h"

namespace zephyr {

/// Keeps the stored site ids of a deployment's nodes equal, whichever topology files each has seen.
/// Links depend on the ids, so the datagrams identify nodes and sites by name, and are
/// authenticated with the cluster secret. Sans-I/O.
///
///     datagram: 0xF0, kind, nonce (8 bytes), the sender's label such as "sin/0", the digest of its
///               record, content, HMAC
///     query:    no content
///     notice:   no content; the sender's record has changed
///     reply:    the query's nonce; no content if the digests are equal, and otherwise the part's
///               index, the part count, whether the record is provisional, and for each site of the
///               part its name, its id and whether it is in the sender's topology
class SiteIdExchange {
 public:
  struct Config {
    NodeId local_node;
    Bytes cluster_secret;
    uint64_t nonce = 0;
    SiteIdRecord stored_record;
    /// Called when the record changes.
    std::function<void(const SiteIdRecord&)> store_ids;
    /// Called instead if the record gives the topology other ids. The node must start again.
    std::function<void(const SiteIdRecord&)> adopt_ids;
    /// Called when `get_conflicting_peers` changes.
    std::function<void()> report_conflicts;
  };

  struct NodeState {
    bool is_healthy = false;
    bool reaches_every_site = false;
  };

  /// `sink` outlives the exchange.
  SiteIdExchange(Config config, const Topology& topology, DatagramSink& sink);

  /// A relay without the exchange ignores these datagrams, as of an unknown version.
  [[nodiscard]] static bool is_exchange_datagram(ByteSpan datagram) {
    return !datagram.empty() && datagram[0] == datagram_type;
  }

  void handle_datagram(ByteSpan datagram);
  void set_topology(const Topology& topology);
  /// Call it every 100 ms. It asks the next peers for their ids, and stores those of new sites once
  /// the peers have had time to contradict them.
  void poll_peers(NodeState state);

  /// The stored ids and those of the topology, from which a reload assigns those of new sites.
  [[nodiscard]] SiteIds collect_known_ids() const;
  /// The peers whose stored ids contradict this node's. No link may be used with them.
  [[nodiscard]] const std::set<NodeId>& get_conflicting_peers() const { return conflicting_peers_; }

 private:
  static constexpr uint8_t datagram_type = 0xF0;

  enum class Kind : uint8_t { query, notice, reply };

  struct PartialReply {
    Digest digest{};
    NodeSiteIds site_ids;
    std::set<size_t> part_indexes;
  };

  void send_reply(NodeId destination, uint64_t nonce, const Digest& query_digest);
  void handle_reply_part(NodeId sender, const Digest& digest, ByteReader& reader);
  void merge_peer_ids(NodeId sender, const NodeSiteIds& peer);
  void store_topology_ids();
  void store_record(const SiteIdRecord& record);
  void clear_conflict(NodeId peer);
  void send_datagram(NodeId destination, Kind kind, uint64_t nonce, ByteSpan content = {});
  [[nodiscard]] bool has_stored_topology_ids() const;

  Config config_;
  DatagramSink& sink_;
  Digest key_;
  Topology topology_;
  SiteIds topology_ids_;
  SiteIdRecord record_;
  Digest record_digest_;
  std::vector<NodeId> peers_;
  size_t next_peer_index_;
  size_t poll_count_ = 0;
  /// Consecutive polls.
  size_t healthy_poll_count_ = 0;
  bool has_adopted_ids_ = false;
  std::map<NodeId, PartialReply> partial_replies_;
  std::set<NodeId> conflicting_peers_;
};

}  // namespace zephyr
