#include "edge/flow_monitor.h"

#include "base/late_join.h"

namespace zephyr {

void FlowMonitor::start_monitoring(TimePoint now) {
  deadline_ = now + max_join_delay;
}

void FlowMonitor::record_frame(const Frame& frame) {
  if (newest_epoch_ < frame.epoch) {
    newest_epoch_ = frame.epoch;
  }
  delivered_end_ = {frame.epoch, frame.sequence + 1};
  silence_.reset();
  proven_state_ = FlowState::flowing;
  deadline_ = frame.ingest_time + relay_frame_deadline;
}

void FlowMonitor::record_watermark(const ReceivedWatermark& received, TimePoint now) {
  const Watermark& watermark = received.watermark;
  const FramePosition end{watermark.epoch, watermark.end};
  newest_epoch_ = std::max(newest_epoch_, {watermark.epoch});
  if (watermark.state == SessionState::closed) {
    close_session({end, now, now});
    finished_epoch_ = std::max(finished_epoch_, {watermark.epoch});
    if (finished_epoch_ >= newest_epoch_) {
      deadline_ = now;
    }
  } else if (watermark.state == SessionState::interrupted) {
    interrupted_epoch_ = std::max(interrupted_epoch_, {watermark.epoch});
    // An ingest node that has stalled closes its sessions without reading their last frames.
    if (received.time <= deadline_) {
      close_session({end, now, now});
    }
  } else if (watermark.epoch == newest_epoch_) {
    const TimePoint deadline = received.time + relay_frame_deadline;
    // A retransmitted watermark can follow a later one.
    deadline_ = silence_ ? std::max(deadline_, deadline) : deadline;
    proven_state_ = FlowState::idle;
    has_new_end_ |= !silence_ || silence_->end != end;
    silence_ = {end, received.get_last_frame_time()};
  }
}

void FlowMonitor::record_stream_state(const StreamStateChanged& state, TimePoint now) {
  if (state.state >= StreamState::live && newest_epoch_ < state.epoch) {
    if (state_ == FlowState::idle && !may_lack_frames()) {
      proven_state_ = FlowState::idle;
      deadline_ = now + relay_frame_deadline;
    }
    newest_epoch_ = state.epoch;
  }
  is_state_current_ = state.is_current;
  if (state.is_interrupted) {
    interrupted_epoch_ = std::max(interrupted_epoch_, {state.epoch});
  }
  if (state.end_sequence.value > 0) {
    close_session({{state.epoch, state.end_sequence}, now + relay_frame_deadline, now});
  }
  if (state.end_sequence.value > 0 || state.state == StreamState::ended) {
    finished_epoch_ = std::max(finished_epoch_, {state.epoch});
  }
}

void FlowMonitor::close_session(const ClosedSession& session) {
  if (!closed_session_ || session.end > closed_session_->end) {
    closed_session_ = session;
    pending_expiry_time_ = session.expiry_time;
  } else if (session.end == closed_session_->end &&
             session.expiry_time < closed_session_->expiry_time) {
    pending_expiry_time_ = closed_session_->expiry_time = session.expiry_time;
  }
}

bool FlowMonitor::update_state(TimePoint now) {
  if (now >= pending_expiry_time_) {
    pending_expiry_time_ = never;
    has_new_end_ = true;
  }
  const FlowState previous_state = std::exchange(state_, proven_state_);
  next_wakeup_ = pending_expiry_time_;
  if (now < deadline_) {
    next_wakeup_ = std::min(next_wakeup_, deadline_);
  } else {
    state_ = may_lack_frames() ? FlowState::overdue : FlowState::idle;
  }
  return std::exchange(has_new_end_, false) || state_ != previous_state;
}

bool FlowMonitor::may_lack_frames() const {
  const bool awaits_last_frames = pending_expiry_time_ != never &&
                                  delivered_end_ != FramePosition{} && closed_session_ &&
                                  delivered_end_ < closed_session_->end;
  return newest_epoch_ > finished_epoch_ || awaits_last_frames || !is_state_current_;
}

}  // namespace zephyr
