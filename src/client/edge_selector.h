#pragma once

#include "client/client.h"

namespace zephyr {

/// Chooses the edge for each attempt of one publisher, viewer or replay reader: the best-ranked
/// healthy one at once or, when none is left, the next one in turn after `retry_delay`.
///
/// The next edges of the list may have failed together with the current one, as the nodes of a site
/// do. If the next edge is silent, or any edge's handshake is slow, the selector probes others and
/// moves to the first that replies. After every connection has failed, as without a network, each
/// retry probes at once, so the nearest edge wins when the network returns.
///
/// A failed connection does not prove a failed edge: the device may have changed its network. So
/// once the next attempt works, a live client returns to a nearer edge that answers again.
class EdgeSelector {
 public:
  static constexpr size_t max_edge_count = 32;

  /// Replaces the current attempt, if there is one.
  using ConnectCallback = std::function<void(const std::string& address, TimePoint now)>;

  EdgeSelector(Client& client, EdgeList edges, ConnectCallback connect);

  /// Calls `connect` for the best-ranked healthy edge, or for the best-ranked one if none is.
  void connect_best_edge(TimePoint now);

  /// Calls `connect`, now or after a delay, for an edge after the current one.
  void connect_next_edge(TimePoint now);
  /// The same after a refusal of a viewer. The delay grows with each one, so that the retries of a
  /// crowd leave a full edge the time for its viewers.
  void connect_after_refusal(TimePoint now);

  /// Abandons the current attempt for the earlier one at `address`, which still runs.
  void return_to_edge(const std::string& address);

  /// The same for a return to a nearer edge, which is not tried again.
  void cancel_return(const std::string& address);

  /// The current attempt works, so the next failure is retried without a delay.
  void record_success() { failure_count_ = refusal_count_ = 0; }
  /// Starts the probes for `has_nearer_edge` if the current attempt, which works, has followed a
  /// connection failure.
  void start_return_probes(TimePoint now);
  /// True if the edge that `connect_next_edge` would choose has a much shorter round trip, and has
  /// answered since the connection failure that led to the current one.
  [[nodiscard]] bool has_nearer_edge(TimePoint now) const;

  /// Ranks an edge that the current one suggested directly after it. Ignores an empty or known
  /// address, and a plain one from a TLS edge. A list of `max_edge_count` loses its last other
  /// entry.
  void add_alternate_edge(const std::string& address);

  /// Connects to the edge that `connect_next_edge` would choose, without starting an attempt.
  void prepare_next_edge(TimePoint now);
  /// That edge has sent something since `start_time`.
  [[nodiscard]] bool has_next_edge_answered(TimePoint start_time, TimePoint now) const;
  /// The best-ranked other healthy edge that has answered since `start_time`, or null.
  [[nodiscard]] const std::string* find_responsive_edge(TimePoint start_time, TimePoint now) const;

  void set_edges(EdgeList edges);
  void cancel_retry();

  [[nodiscard]] const EdgeList& get_edges() const { return edges_; }
  [[nodiscard]] bool is_returning() const { return is_returning_; }
  [[nodiscard]] bool has_healthy_alternative(TimePoint now) const;

 private:
  /// Returns true if the attempt waits for `retry_delay`.
  bool select_next_edge(Duration retry_delay, TimePoint now);
  /// `probe_time` is when the current edge was first asked for a reply.
  void start_attempt(TimePoint probe_time, TimePoint now);
  void retry_attempt(TimePoint now);
  void connect_current_edge(TimePoint now);
  /// Runs at each tick from `probe_delay` on, until the current edge or a probed one has replied.
  void check_replies(TimePoint now);
  void start_probes(TimePoint now);
  /// Repeats until one has answered, for `failure_hold_down` at most.
  void probe_nearer_edges(TimePoint now);
  [[nodiscard]] bool is_nearer(size_t index) const;

  Client& client_;
  EdgeList edges_;
  ConnectCallback connect_;
  ClientTimer retry_timer_;
  ClientTimer probe_timer_;
  ClientTimer return_timer_;
  /// Of the first `probe_nearer_edges` for the current attempt, or `never`.
  TimePoint return_probe_time_ = never;
  /// Precedes that probe. It doubles with each return, so a flapping edge loses its clients.
  Duration return_hold_down_{};
  TimePoint last_return_time_ = TimePoint::min();
  /// A connection has failed since the last success.
  bool has_lost_connection_ = false;
  /// The current attempt is a return to a nearer edge.
  bool is_returning_ = false;
  /// When the attempt started, and later when its probes did.
  TimePoint probe_time_;
  /// The attempt follows a failed connection, so a completed handshake does not end the probing.
  bool requires_reply_ = false;
  /// Into `edges_`, ascending.
  std::vector<size_t> probed_indexes_;
  size_t index_ = 0;
  size_t failure_count_ = 0;
  /// The consecutive refusals that were followed by a delay.
  size_t refusal_count_ = 0;
};

}  // namespace zephyr
