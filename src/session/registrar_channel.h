#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "session/session_context.h"

namespace zephyr {

/// An edge's state toward one registrar: the lease, and the requests that await an answer.
class RegistrarChannel {
 public:
  using RequestWriter = absl::FunctionRef<void(uint64_t request_id, session_proto::Request&)>;
  using RevocationHandler = absl::FunctionRef<void(const session_proto::Refusal&)>;

  RegistrarChannel(SessionContext& context, NodeId registrar)
      : context_(&context), registrar_(registrar) {}

  [[nodiscard]] NodeId get_registrar() const { return registrar_; }
  [[nodiscard]] TimePoint get_lease_expiry() const { return lease_expiry_; }
  [[nodiscard]] TimePoint get_answered_heartbeat_time() const { return answered_heartbeat_time_; }

  /// Sends the request with the next flush, and again until `remove_request`.
  void enqueue_request(uint64_t request_id);
  void remove_request(uint64_t request_id);

  [[nodiscard]] bool has_grant(const session_proto::Grant& grant) const {
    return is_same_grant(grant_, grant);
  }

  /// Drops the lease and switches to the grant of `renewal`, unless a newer heartbeat was answered
  /// under the current one. After a switch the caller discards this registrar's votes.
  bool try_switch_grant(const session_proto::Renewal& renewal, uint64_t next_request_id);

  /// Reports each new revocation, then extends the lease if no revocation is missing.
  void apply_renewal(const session_proto::Renewal& renewal, RevocationHandler handle_revocation);

  /// Suspends the bundling of heartbeats if too little of the lease is left at `now`. Call it
  /// before `apply_renewal`, when the least is left.
  void check_lease_slack(TimePoint now);

  /// Sends heartbeats if one is due, requests fit the window or revocations are unacknowledged.
  void flush_heartbeats(const CellSpec& cell, bool is_heartbeat_due, RequestWriter write_request,
                        TimePoint now);

 private:
  [[nodiscard]] bool has_sendable_request() const;
  [[nodiscard]] bool has_reclaimed() const;
  [[nodiscard]] Duration compute_lease() const;
  void schedule_retransmissions();

  SessionContext* context_;
  NodeId registrar_;
  session_proto::Grant grant_;
  TimePoint lease_expiry_ = TimePoint::min();
  /// `compute_lease` at the latest renewal. A node that has stopped receiving sees ever longer
  /// detours as its links fail, and a longer lease would only delay its publishers' takeovers.
  Duration lease_limit_ = Duration::max();
  /// The send time of the newest heartbeat that the registrar has answered.
  TimePoint answered_heartbeat_time_ = TimePoint::min();
  TimePoint next_retransmission_scan_ = TimePoint::min();
  /// Until this time heartbeats bypass the aggregators; see `MessageBundler`.
  TimePoint bundling_resume_time_ = TimePoint::min();
  uint64_t sequence_ = 0;
  uint64_t applied_revocation_count_ = 0;
  bool needs_acknowledgement_ = false;
  /// Requests with a lower id are older than `grant_`.
  uint64_t first_new_request_id_ = 0;
  absl::btree_set<uint64_t> unsent_requests_;
  /// Maps request ids to send times.
  absl::btree_map<uint64_t, TimePoint> in_flight_requests_;
};

}  // namespace zephyr
