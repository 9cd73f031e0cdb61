#pragma once

#include <functional>
#include <set>

#include "base/message_sender.h"
#include "base/metrics.h"
#include "revocation/revocation_log.h"
#include "topology/network_view.h"

namespace zephyr {

struct RevocationConfig {
  /// A node refuses further requests, but accepts twice as many revocations from other nodes.
  size_t max_revocation_count = 1'000'000;
  /// Requests that wait for their confirmations.
  size_t max_request_count = 4096;
  /// Revocations, and origins, for each message.
  size_t max_batch_size = 2000;
  /// The operator has declared that the absent nodes will not return.
  bool is_loss_declared = false;
};

struct RevocationOutcome {
  /// It is on the disks of two sites; in a deployment of one site, of two nodes if there are two.
  bool is_durable = false;
  /// The sites with a node that has not confirmed it. That node gets it as soon as it can.
  std::vector<SiteId> pending_sites;
};

/// Spreads token revocations to every node. Sans-I/O; see docs/internals/control-api.md.
///
/// The lowest live node of a site is its leader, and the lowest leader is the root. A node pushes
/// what its neighbors in that tree lack, and sends nothing while they lack nothing. A node with
/// open requests also pushes to every leader, which confirms for the nodes of its site.
///
/// After a boot, a node has caught up once a neighbor that has caught up has *completed* it. If all
/// nodes boot, a node completes a neighbor once all its others have completed it, so that the
/// revocations of every disk meet at one node first. No timeout replaces that, since an absent node
/// may have the only remaining copy of a revocation.
class RevocationService {
 public:
  using Callback = std::function<void(const RevocationOutcome&)>;

  struct Host {
    const NetworkView& view;
    MessageSender& sender;
    KeyValueStore& store;
    std::function<WallTime(TimePoint)> get_wall_time;
    /// Called once `get_list` has the revocations of `keys`.
    std::function<void(std::vector<RevocationKey> keys)> handle_revocations;
  };

  RevocationService(const RevocationConfig& config, BootId boot_id, Host host, TimePoint now);

  /// Ignores the origin and the sequence number of `revocation`. Unless the result is an error,
  /// `callback` follows within 2 s.
  Result<void> revoke_tokens(Revocation revocation, Callback callback, TimePoint now);

  /// For any thread.
  [[nodiscard]] const RevocationList& get_list() const { return log_.get_list(); }
  /// The node may lack revocations, and reachable nodes may still be sending them.
  [[nodiscard]] bool is_catching_up() const { return is_incomplete() && !has_waited_for_peers_; }

  void handle_message(NodeId source, ByteSpan payload, TimePoint now);
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// A peer's highest confirmed sequence numbers of one origin.
  struct Confirmation {
    /// On its disk, and in force at its neighbors in its site.
    uint64_t settled_sequence = 0;
    uint64_t stored_sequence = 0;
    /// In force at every node of its site.
    uint64_t site_sequence = 0;
  };

  struct Peer {
    BootId boot_id{};
    /// Acknowledgements of updates up to this one are outdated.
    uint64_t acknowledged_id = 0;
    /// The origins of which the peer may lack revocations, with its sequence number if known.
    std::map<uint64_t, std::optional<uint64_t>> pending_origins;
    /// For the origins of open requests.
    std::map<uint64_t, Confirmation> confirmations;
    TimePoint send_time = TimePoint::min();
    TimePoint next_send_time = TimePoint::min();
    bool needs_completion = true;
    bool has_completed_local_node = false;
  };

  struct Request {
    uint64_t origin = 0;
    uint64_t sequence = 0;
    TimePoint deadline;
    Callback callback;
  };

  [[nodiscard]] bool is_incomplete() const { return !get_list().is_complete(); }
  [[nodiscard]] uint64_t get_time_s(TimePoint now) const;
  [[nodiscard]] std::set<NodeId> select_peers() const;
  void update_peers();
  /// Every node is alive, and every peer other than `excluded_node` has completed this one.
  [[nodiscard]] bool is_completed_by_peers(NodeId excluded_node) const;
  [[nodiscard]] bool can_complete_peer(NodeId node) const {
    return !is_incomplete() || is_completed_by_peers(node);
  }
  void finish_catching_up();
  /// The log had the revocations of `origin` up to `previous_sequence`, and now has more.
  void announce_origin(uint64_t origin, uint64_t previous_sequence, NodeId source);
  void send_update(NodeId destination, Peer& peer, TimePoint now);
  void handle_update(NodeId source, const revocation_proto::Update& update, TimePoint now);
  /// See `revocation_proto::Position::site_sequence`.
  [[nodiscard]] uint64_t get_site_sequence(uint64_t origin) const;
  [[nodiscard]] bool are_all_site_nodes_peers() const;
  /// Adds the keys of the new revocations to `keys`.
  void merge_range(const revocation_proto::Range& range, std::vector<RevocationKey>& keys);
  void handle_acknowledgement(Peer& peer, const revocation_proto::Acknowledgement& reply,
                              TimePoint now);
  void remove_expired_revocations(uint64_t peer_time_s, TimePoint now);
  /// Returns false if `request` waits for a node.
  bool try_complete_request(const Request& request, TimePoint now);

  RevocationConfig config_;
  Host host_;
  RevocationLog log_;
  uint64_t local_origin_;
  uint64_t local_sequence_ = 0;
  uint64_t last_update_id_;
  std::map<NodeId, Peer> peers_;
  /// The version of the view that `peers_` is for, and whether it is for open requests.
  std::optional<std::pair<uint64_t, bool>> peers_version_;
  std::deque<Request> requests_;
  /// By origin: the highest sequence number that a request in `requests_` has waited for.
  std::map<uint64_t, uint64_t> awaited_sequences_;
  TimePoint next_send_time_ = never;
  TimePoint last_advance_time_;
  /// The reachable nodes have sent what they have by this time. Set by the first `advance_time`,
  /// because loading the disk can take any time.
  std::optional<TimePoint> backlog_end_time_;
  bool has_waited_for_peers_ = false;
  bool are_all_nodes_live_ = false;
  uint64_t overflow_count_ = 0;
};

}  // namespace zephyr
