#pragma once

#include "client/client.h"
#include "client/viewer_listener.h"

namespace zephyr {

/// Tells a listener each change of a stream's `FlowState`. It keeps the deadline itself, because an
/// edge that is stalled, congested or lost reports nothing.
class FlowReporter {
 public:
  FlowReporter(Client& client, ViewerListener& listener)
      : listener_(listener), timer_(client, std::bind_front(&FlowReporter::check_deadline, this)) {}

  void record_start(TimePoint now);
  /// The edge does not answer during the join, so it cannot report the first deadline.
  void record_late_subscription() { timer_.set_expiry(deadline_); }
  /// Call it before the listener gets a frame of `ingest_time`.
  void record_delivery(TimePoint ingest_time, TimePoint now);
  /// The current edge has sent a `FlowStatus`.
  void record_edge_state(FlowState state, TimePoint now);
  /// The current edge has sent or withheld a frame, which ends the `idle` state.
  void record_edge_frame();
  void record_edge_failure(TimePoint now);
  void stop_timer() { timer_.cancel_expiry(); }

 private:
  void check_deadline(TimePoint now);
  void set_state(FlowState state, TimePoint now);

  ViewerListener& listener_;
  /// A frame does not move the timer, which is renewed when it expires.
  ClientTimer timer_;
  TimePoint deadline_ = TimePoint::min();
  FlowState state_ = FlowState::idle;
  bool is_edge_idle_ = false;
};

}  // namespace zephyr
