#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>

#include "session/entry_key.h"
#include "session/session_context.h"

namespace zephyr {

/// One boot of an edge.
struct EdgeId {
  NodeId node;
  BootId boot_id{};

  auto operator<=>(const EdgeId&) const = default;
};

/// A registrar's leases to edges, their revocations, and the renewals that carry every reply.
class LeaseTable {
 public:
  struct Callbacks {
    /// Every revoked holder of the stream has acknowledged or has outlived its lease.
    std::function<void(EntryKey key)> handle_unblocked_stream;
    /// The edge's grant has been discarded; its lease expired `edge_timeout` ago.
    std::function<void(const EdgeId& edge, TimePoint now)> handle_edge_removal;
  };

  LeaseTable(SessionContext& context, Callbacks callbacks)
      : context_(context), callbacks_(std::move(callbacks)) {}

  /// As `expire_leases`, but also applies `edge_timeout` on the clock of `edge`: a heartbeat that
  /// was queued during a local pause yields a local expiry long after the lease has ended there.
  void expire_leases_before(const EdgeId& edge, const session_proto::Heartbeat& heartbeat,
                            TimePoint now);

  /// Extends the edge's lease and applies its acknowledgement. Returns false if the heartbeat is a
  /// copy of the previous one or the table is full; its requests are then ignored.
  bool renew_lease(const EdgeId& edge, const session_proto::Heartbeat& heartbeat,
                   const MessageArrival& arrival);

  /// Returns false for a claim that its own release may have overtaken; the edge resends it if it
  /// is still needed. `edge` is in the table.
  bool try_accept_request(const EdgeId& edge, const session_proto::Heartbeat& heartbeat,
                          const session_proto::Request& request);

  /// In these three functions, `edge` is in the table.
  session_proto::Answer& add_answer(const EdgeId& edge, uint64_t request_id, uint64_t level);
  session_proto::Refusal& add_refusal(const EdgeId& edge, uint64_t request_id,
                                      session_proto::RefusalReason reason);
  /// Blocks `key` until the edge acknowledges or the lease that it holds now expires.
  void revoke_vote(const EdgeId& edge, uint64_t request_id, EntryKey key, const Epoch& epoch,
                   session_proto::RefusalReason reason);

  [[nodiscard]] bool is_blocked(EntryKey key) const { return blockers_.contains(key); }
  /// A lower bound of the epochs that block `key`; empty if none does.
  [[nodiscard]] std::optional<Epoch> find_lowest_revoked_epoch(EntryKey key) const;

  /// Every edge with a current lease has had its earlier requests answered under its grant.
  [[nodiscard]] bool have_edges_reclaimed(TimePoint now) const;

  void expire_leases(TimePoint now);
  void flush_renewals(const CellSpec& cell, TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return changed_edges_.empty() ? next_expiry_ : immediately;
  }

 private:
  struct Revocation {
    session_proto::Refusal refusal;
    EntryKey key;
    TimePoint deadline;
  };

  /// The revocations of one stream that are neither acknowledged nor expired.
  struct Blockers {
    /// Of the first revocation since `count` was 0. A stream's holders have rising epochs.
    Epoch lowest_epoch;
    uint32_t count = 0;
  };

  struct ClockAnchor {
    TimePoint arrival_time;
    int64_t send_time_us = 0;
    Duration requested_lease{};
  };

  struct Lease {
    session_proto::Grant grant;
    /// On the local clock; includes the drift allowance.
    TimePoint expiry = TimePoint::min();
    /// On the edge's clock.
    int64_t heartbeat_time_us = std::numeric_limits<int64_t>::min();
    int64_t edge_expiry_us = std::numeric_limits<int64_t>::min();
    /// The heartbeat that bounds the edge's clock most tightly.
    std::optional<ClockAnchor> anchor;
    uint64_t last_sequence = 0;
    /// The send time and sequence of the newest heartbeat with a release. The sequence alone
    /// restarts when a member rejoins its cell.
    std::pair<int64_t, uint64_t> release_position{std::numeric_limits<int64_t>::min(), 0};
    uint64_t max_released_request_id = 0;
    bool has_reclaimed = false;
    /// The next renewal must not wait for a bundle.
    bool is_renewal_urgent = false;
    /// Unacknowledged, in deadline order; at most one per vote.
    std::deque<Revocation> revocations;
    uint64_t first_revocation_index = 0;
    /// The number of leading `revocations` whose deadline has passed.
    size_t expired_revocation_count = 0;
    /// After the last revocation that has been sent.
    uint64_t sent_revocation_index = 0;
    /// The `heartbeat_time_us` from which more than one batch of `revocations` is sent again.
    int64_t retransmission_time_us = std::numeric_limits<int64_t>::min();
    std::deque<session_proto::Answer> answers;
    std::deque<session_proto::Refusal> refusals;
  };

  /// A local time by which the edge's clock has reached `edge_time_us`.
  [[nodiscard]] TimePoint convert_edge_time(const ClockAnchor& anchor, int64_t edge_time_us) const;
  /// The lease to grant for `heartbeat`. Updates `lease.anchor`.
  Duration compute_duration(Lease& lease, const session_proto::Heartbeat& heartbeat,
                            TimePoint arrival_time) const;
  /// Schedules an urgent renewal.
  Lease& get_changed_lease(const EdgeId& edge);
  void acknowledge_revocations(Lease& lease, uint64_t applied_count);
  void remove_blocker(EntryKey key);
  /// The positions in `lease.revocations` that the next flush sends.
  std::pair<size_t, size_t> select_revocations(const EdgeId& edge, Lease& lease) const;
  /// Sends one batch of the revocations from `offset` on.
  void send_renewal(const CellSpec& cell, const EdgeId& edge, Lease& lease, size_t offset,
                    TimePoint now);

  SessionContext& context_;
  Callbacks callbacks_;
  std::map<EdgeId, Lease> leases_;
  /// The edges that get a renewal with the next flush.
  absl::btree_set<EdgeId> changed_edges_;
  absl::flat_hash_map<EntryKey, Blockers> blockers_;
  TimePoint next_expiry_ = never;
};

}  // namespace zephyr
