// The gaps, session changes and states that a `Subscription` reports.
#include "base/stop_epoch.h"
#include "edge/live_stream.h"

namespace zephyr {

void Subscription::skip_expired(const FramePosition& last, bool is_congested, OutputBatch& output) {
  if (has_reported_end(last.epoch)) {
    return;
  }
  if (!next_) {
    // The viewer's first frame was among the evicted ones, whose positions are no longer known.
    start_after_loss(last, is_congested ? GapReason::slow_viewer : GapReason::expired, output);
  }
  if (!try_enter_session(last, output)) {
    return;
  }
  if (is_congested) {
    withhold_video();
    lacks_configuration_ = true;
    skip_reason_ = GapReason::slow_viewer;
  }
  skip_until(last.sequence + 1, skip_reason_, output);
}

void Subscription::skip_gap(const Gap& gap, OutputBatch& output, TimePoint now) {
  if (has_reported_end(gap.epoch)) {
    return;
  }
  // A node that joins a running session takes the frames from before its join for lost.
  if (gap.reason != GapReason::overload && is_within_join(now - relay_frame_deadline)) {
    is_decoding_interrupted_ = gap.reason == GapReason::expired;
    return;
  }
  // A gap may have begun long before the join, so only its last frame is known to concern the
  // viewer.
  detect_late_join({gap.epoch, gap.first.value > 0 ? gap.last : gap.first}, now, output);
  if (!next_) {
    next_ = {gap.epoch, gap.first};
    // Its reference frames can precede the gap.
    if (accepts_decode_only_frames_) {
      start_after_loss(*next_, gap.reason, output);
    }
  }
  if (try_enter_session({gap.epoch, gap.last}, output)) {
    skip_until(gap.first, skip_reason_, output);
    skip_until(gap.last + 1, gap.reason, output);
    is_decoding_interrupted_ = gap.reason == GapReason::expired;
  }
}

void Subscription::skip_missing_frames(OutputBatch& output, TimePoint now) {
  const auto skip_to = [&](const FramePosition& end) {
    if (next_ && try_enter_session(end, output)) {
      skip_until(end.sequence, skip_reason_, output);
    }
  };
  const FlowMonitor& flow = stream_->get_flow();
  if (const auto& session = flow.get_closed_session();
      awaits_closed_session() && now >= session->expiry_time) {
    if (!next_) {
      start_after_loss(session->end, GapReason::expired, output);
    }
    skip_to(session->end);
  }
  if (const auto& silence = flow.get_silence(); silence && !has_reported_end(silence->end.epoch)) {
    detect_late_join(silence->end, silence->last_frame_time, output);
    skip_to(silence->end);
    // A request at the next picture would make that one a gap too, however long it lasts.
    if (accepts_decode_only_frames_ && next_ == silence->end && next_->sequence.value > 0 &&
        is_all_video_lost_ && awaited_frame_ != AwaitedFrame::none && !is_video_withheld_ &&
        !is_shed_) {
      stream_->request_reference_frames({.epoch = next_->epoch, .sequence = next_->sequence - 1},
                                        now);
    }
  }
}

void Subscription::skip_until(FrameSequence end, GapReason reason, OutputBatch& output,
                              bool is_disposable) {
  if (end <= next_->sequence) {
    return;
  }
  if (pending_gap_ && pending_gap_->reason != reason) {
    write_pending_gap(output);
  }
  if (!pending_gap_) {
    pending_gap_ = Gap{stream_->get_name().get_main_id(),
                       next_->epoch,
                       next_->sequence,
                       {},
                       reason,
                       is_disposable};
  }
  if (!uses_catch_up_) {
    // Such a viewer takes decode-only frames only as an unbroken chain from a keyframe.
    catch_up_.decoder = {};
  }
  is_shed_ |= reason == GapReason::overload;
  pending_gap_->is_disposable &= is_disposable;
  pending_gap_->last = end - 1;
  next_->sequence = end;
  // A keyframe costs every viewer bandwidth, so neither a slow viewer nor an overload asks for one.
  if (!is_disposable) {
    is_decoding_interrupted_ = reason == GapReason::expired || reason == GapReason::failover;
  }
}

void Subscription::write_pending_gap(OutputBatch& output) {
  if (pending_gap_) {
    report_missed_broadcasts(pending_gap_->epoch, output);
    encoder_.write_gap(*pending_gap_, output);
    catch_up_.decoder.add_gap(*pending_gap_);
    // A withheld frame ends the viewer's `idle` state, as a delivered one does.
    if (pending_gap_->reason == GapReason::slow_viewer && flow_state_ == FlowState::idle) {
      flow_state_ = FlowState::flowing;
    }
    stream_->get_statistics().gap_frames.add(
        static_cast<int64_t>(pending_gap_->last - pending_gap_->first) + 1);
    if (meter_) {
      meter_->record_gap(pending_gap_->reason, pending_gap_->last - pending_gap_->first + 1);
    }
    pending_gap_.reset();
  }
}

void Subscription::write_unknown_gap(const Epoch& epoch, GapReason reason, OutputBatch& output) {
  encoder_.write_unknown_gap({stream_->get_name().get_main_id(), epoch, reason}, output);
  covered_generation_ = std::max(covered_generation_, {epoch.generation});
  if (meter_) {
    meter_->record_gap(reason, 0);
  }
}

void Subscription::cover_generation(const Epoch& epoch, OutputBatch& output) {
  if (covered_generation_ && *covered_generation_ + 1 < epoch.generation) {
    write_unknown_gap(epoch, GapReason::expired, output);
  }
  covered_generation_ = epoch.generation;
}

void Subscription::update_join_generation(FlowState flow_state, TimePoint now) {
  const StreamStateChanged& state = stream_->get_state();
  const bool is_known = state.state != StreamState::unknown;
  if (prefetch_ == PrefetchMode::none && flow_state == FlowState::overdue) {
    // The viewer is owed a report even of the newest broadcast that the edge knows.
    if (state.state != StreamState::ended) {
      covered_generation_ = std::min(covered_generation_.value_or(UINT64_MAX),
                                     is_known ? state.epoch.generation - 1 : 0);
    }
  } else if (is_known &&
             (!covered_generation_ || prefetch_ != PrefetchMode::none || is_within_join(now))) {
    covered_generation_ = std::max(covered_generation_, {state.epoch.generation});
  }
}

bool Subscription::try_enter_session(const FramePosition& position, OutputBatch& output) {
  if (position < *next_) {
    return false;
  }
  if (position.epoch != next_->epoch) {
    finish_session(position.epoch, output);
    first_generation_ = std::min(first_generation_, next_->epoch.generation);
    if (position.epoch.generation > stream_->get_state().stop_generation) {
      write_stop_notice(output);
    }
    has_unknown_end_ = false;
    report_missed_broadcasts(position.epoch, output);
    next_ = {position.epoch, FrameSequence{}};
    awaited_frame_ = AwaitedFrame::session_start;
    is_resumed_session_ = false;
    is_all_video_lost_ = true;
    is_video_withheld_ = false;
  }
  return true;
}

bool Subscription::awaits_closed_session() const {
  const auto& session = stream_->get_flow().get_closed_session();
  if (!session || has_reported_end(session->end.epoch)) {
    return false;
  }
  if (next_) {
    return *next_ < session->end;
  }
  // The frames that have not arrived may have been published after a timely join.
  const FramePosition last{session->end.epoch, session->end.sequence - 1};
  const auto& silence = stream_->get_flow().get_silence();
  return session->end.sequence.value > 0 && prefetch_ == PrefetchMode::none &&
         !is_within_join(session->report_time) && stream_->get_newest_position() < last &&
         (!silence || silence->end < session->end);
}

void Subscription::finish_session(const Epoch& next_epoch, OutputBatch& output) {
  const FlowMonitor& flow = stream_->get_flow();
  const auto& session = flow.get_closed_session();
  const bool is_end_known = session && session->end.epoch == next_->epoch;
  const bool is_open = !has_reported_end(next_->epoch);
  if (is_end_known && is_open) {
    skip_until(session->end.sequence, skip_reason_, output);
  }
  write_pending_gap(output);
  const bool may_lack_last_frames = is_open && (!is_end_known || flow.is_interrupted(next_->epoch));
  // No edge numbers the frames that a publisher produces between two sessions of one broadcast.
  const bool is_resumed = next_epoch != next_->epoch &&
                          next_epoch.generation == next_->epoch.generation &&
                          next_epoch.start_nonce == next_->epoch.start_nonce;
  if ((may_lack_last_frames || is_resumed) && !std::exchange(has_unknown_end_, true)) {
    write_unknown_gap(next_->epoch, GapReason::failover, output);
    // That gap extends to `next_epoch`.
    covered_generation_ = std::max(covered_generation_, {next_epoch.generation - 1});
  }
}

bool Subscription::may_have_lost_session(const StreamStateChanged& state, bool was_overdue,
                                         TimePoint now) const {
  const FlowMonitor& flow = stream_->get_flow();
  const bool is_end_known =
      (flow.get_closed_session() && flow.get_closed_session()->end.epoch == state.epoch) ||
      (flow.get_silence() && flow.get_silence()->end.epoch == state.epoch);
  // A stop also ends a name that has no session.
  return !next_ && !is_end_known && prefetch_ == PrefetchMode::none && !is_within_join(now) &&
         !has_reported_end(state.epoch) && (was_overdue || !is_stop_epoch(state.epoch));
}

void Subscription::write_states(OutputBatch& output, TimePoint now) {
  if (const StreamStateChanged& state = stream_->get_state();
      state.state == StreamState::ended &&
      may_have_lost_session(state, flow_state_ == FlowState::overdue, now) &&
      !awaits_closed_session()) {
    write_unknown_gap(state.epoch, GapReason::expired, output);
    ended_epoch_ = state.epoch;
  }
  const FlowMonitor& flow = stream_->get_flow();
  // A resumed viewer proves that the stream has had a session, of which this edge has not heard.
  const FlowState flow_state = flow.get_state() == FlowState::idle && next_ && !flow.has_session()
                                   ? FlowState::overdue
                                   : flow.get_state();
  if (!next_) {
    update_join_generation(flow_state, now);
  }
  const bool may_follow_loss = flow_state == FlowState::idle && !next_ && awaits_closed_session();
  if (flow_state != flow_state_ && flow_state != FlowState::flowing && !may_follow_loss) {
    flow_state_ = flow_state;
    stream_->get_statistics().overdue_reports.add(flow_state == FlowState::overdue ? 1 : 0);
    encoder_.write_flow_state(flow_state, output);
    if (meter_ && flow_state == FlowState::overdue) {
      meter_->record_overdue_frames();
    }
  }
  // A viewer may leave at `ended`, so the state follows the last frame or its gap.
  if (state_version_ != stream_->get_state_version() && !awaits_closed_session()) {
    const StreamStateChanged& state = stream_->get_state();
    write_stop_notice(output);
    state_version_ = stream_->get_state_version();
    if (is_stop_epoch(state.epoch) && state.epoch.generation == reported_stop_generation_) {
      return;
    }
    if (state.state != StreamState::unknown) {
      first_generation_ = std::min(first_generation_, state.epoch.generation);
    }
    reported_stop_generation_ =
        is_stop_epoch(state.epoch) ? state.epoch.generation : reported_stop_generation_;
    if (state.state == StreamState::ended && next_ && next_->epoch <= state.epoch) {
      finish_session(state.epoch, output);
      // The viewer has no position in that broadcast, whose number of frames is unknown.
      if (covered_generation_ < state.epoch.generation && !is_stop_epoch(state.epoch)) {
        write_unknown_gap(state.epoch, GapReason::expired, output);
      }
    }
    write_stream_state(state.epoch, state.state, output);
  }
}

void Subscription::write_stop_notice(OutputBatch& output) {
  if (next_) {
    first_generation_ = std::min(first_generation_, next_->epoch.generation);
  }
  const Epoch stop_epoch{stream_->get_state().stop_generation, stop_start_nonce};
  if (stop_epoch.generation <= reported_stop_generation_ ||
      stop_epoch.generation < first_generation_) {
    return;
  }
  reported_stop_generation_ = stop_epoch.generation;
  if (next_ && next_->epoch < stop_epoch) {
    finish_session(stop_epoch, output);
  }
  write_stream_state(stop_epoch, StreamState::ended, output);
  // The current state follows again.
  state_version_ = 0;
}

void Subscription::write_stream_state(const Epoch& epoch, StreamState state, OutputBatch& output) {
  if (state == StreamState::ended) {
    report_missed_broadcasts(epoch, output);
  }
  encoder_.write_stream_state(epoch, state, output);
  if (state == StreamState::ended) {
    ended_epoch_ = epoch;
  } else if (ended_epoch_ >= epoch) {
    ended_epoch_.reset();
  }
  if (meter_ && state == StreamState::ended) {
    meter_->record_broadcast_end();
  }
}

}  // namespace zephyr
