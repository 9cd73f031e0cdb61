#pragma once

#include "base/edge_messages.h"

namespace zephyr {

/// Called from within the non-const functions of `Sessions`, and from the commit callbacks of its
/// `KeyValueStore`. An implementation may call only the const functions of `Sessions`.
class SessionListener {
 public:
  virtual ~SessionListener() = default;

  virtual void handle_ticket_issued(TicketIssued event, TimePoint now) = 0;

  /// A cell's sole member has voted for the first session of a broadcast. Returns true if the start
  /// is being copied to another site; the acceptance then waits for `Sessions::finish_start_copy`.
  virtual bool try_copy_start(PublisherId /*publisher*/, const StreamName& /*name*/,
                              const Epoch& /*epoch*/) {
    return false;
  }

  /// `publisher` is about to be accepted and closed at once, so it can publish no frame. Not called
  /// for a stop.
  virtual void handle_claim_revoked(PublisherId /*publisher*/) {}

  /// A quorum has voted, so no lower epoch can admit another frame.
  virtual void handle_claim_accepted(PublisherId publisher, const Epoch& epoch, TimePoint now) = 0;

  /// No higher epoch was accepted before both `end_time` and the call of `Sessions::query_epoch`.
  /// With `is_stopped`, the next epoch was a stop.
  virtual void handle_epoch_confirmed(PublisherId /*publisher*/, TimePoint /*end_time*/,
                                      bool /*is_stopped*/, TimePoint /*now*/) {}

  /// The sequence number after the last frame of a publisher whose claim is being released.
  [[nodiscard]] virtual FrameSequence get_end_sequence(PublisherId publisher,
                                                       TimePoint now) const = 0;

  /// Of all streams that this node stores segments of; 0 for none.
  [[nodiscard]] virtual uint64_t get_highest_recorded_generation() const = 0;

  /// The last event for the publisher. Never follows `Sessions::close_publisher`.
  virtual void handle_publisher_closed(PublisherClosed event, TimePoint now) = 0;

  /// A local registrar's record rose. A claim is reported on arrival, before the vote. Records
  /// loaded from the local disk are not reported.
  virtual void handle_record_change(const StreamName& name, const StreamRecord& record,
                                    TimePoint now) = 0;

  /// The boot `edge_boot_id` of the ingest node has claimed the session of `record` at a local
  /// registrar, for the first time or again. `record` may not have changed.
  virtual void handle_session_holder(const StreamName& /*name*/, const StreamRecord& /*record*/,
                                     BootId /*edge_boot_id*/) {}

  /// If `record` is live, its edge has told a local registrar that the session was accepted, which
  /// may have been superseded since. If it is claimed, the registrar has voted for the session and
  /// has lost the edge before such a report. If it has ended, so has every earlier session. Can be
  /// repeated.
  virtual void handle_broadcast_fact(const StreamName& /*name*/, const StreamRecord& /*record*/) {}

  /// If true, the facts of further broadcasts could be dropped, so no local registrar issues a
  /// ticket.
  [[nodiscard]] virtual bool is_event_backlog_full() const { return false; }

  /// The cell has ended a broadcast that had no session, or has stopped one.
  /// Called at the stream's root registrar.
  virtual void handle_orphan_end(const StreamName& /*name*/, const Epoch& /*epoch*/) {}

  /// The node is isolated while it reaches a quorum of no cell. It starts as not isolated.
  virtual void handle_isolation_change(bool is_isolated, TimePoint now) = 0;
};

}  // namespace zephyr
