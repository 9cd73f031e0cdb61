#include "client/flow_reporter.h"

#include "base/late_join.h"

namespace zephyr {
namespace {

/// The rest of the deadline when an `idle` edge proves to have failed.
constexpr Duration failover_allowance = frame_deadline / 2;

}  // namespace

void FlowReporter::record_start(TimePoint now) {
  deadline_ = now + max_join_delay;
}

void FlowReporter::record_delivery(TimePoint ingest_time, TimePoint now) {
  deadline_ = ingest_time + frame_deadline;
  if (state_ != FlowState::flowing) {
    timer_.set_expiry(deadline_);
    set_state(FlowState::flowing, now);
  }
}

void FlowReporter::record_edge_state(FlowState state, TimePoint now) {
  is_edge_idle_ = state == FlowState::idle;
  set_state(state, now);
}

void FlowReporter::record_edge_frame() {
  if (std::exchange(is_edge_idle_, false) || state_ == FlowState::idle) {
    timer_.set_expiry(deadline_);
  }
}

void FlowReporter::record_edge_failure(TimePoint now) {
  if (std::exchange(is_edge_idle_, false)) {
    deadline_ = std::max(deadline_, now + failover_allowance);
  }
  timer_.set_expiry(deadline_);
}

void FlowReporter::check_deadline(TimePoint now) {
  if (now < deadline_) {
    timer_.set_expiry(deadline_);
  } else {
    set_state(is_edge_idle_ ? FlowState::idle : FlowState::overdue, now);
  }
}

void FlowReporter::set_state(FlowState state, TimePoint now) {
  if (std::exchange(state_, state) != state) {
    listener_.handle_flow_state(state, now);
  }
}

}  // namespace zephyr
