#include "edge/subscription.h"

#include "base/late_join.h"
#include "base/prefetch.h"
#include "edge/live_stream.h"
#include "edge/write_scheduler.h"

namespace zephyr {
namespace {

constexpr Duration max_first_frame_delay = max_join_delay - max_connect_delay;

}  // namespace

Subscription::Subscription(LiveStream& stream, WriteTarget& target, ViewerEncoder& encoder,
                           const SubscriptionOptions& options, TimePoint now)
    : stream_(stream),
      target_(target),
      encoder_(encoder),
      join_time_(now),
      prefers_low_delay_(options.prefers_low_delay),
      accepts_decode_only_frames_(options.accepts_decode_only_frames) {
  stream_.add_viewer(options.resume_after.has_value(), now);
  if (options.resume_after) {
    next_ = {options.resume_after->epoch, options.resume_after->sequence + 1};
    awaited_frame_ =
        options.lacks_first_keyframe ? AwaitedFrame::video_keyframe : AwaitedFrame::none;
    skip_reason_ = GapReason::failover;
    cursor_ = stream_.get_begin_index();
    // The stream has yet to reach this worker, so a gap is likely.
    if (stream_.get_end_index() == 0) {
      stream_.request_recovery_keyframe(now);
    }
  } else if (options.uses_fast_start && try_fast_start(now)) {
    awaited_frame_ = AwaitedFrame::none;
  } else if (const auto start_index = stream_.find_start_index(now)) {
    cursor_ = *start_index;
  } else {
    cursor_ = stream_.get_end_index();
    stream_.request_keyframe(now);
  }
  target_.add_ready_subscription(*this, now);
}

bool Subscription::try_fast_start(TimePoint now) {
  decode_only_frames_ = stream_.request_fast_start(now);
  if (decode_only_frames_.empty()) {
    return false;
  }
  next_ = {decode_only_frames_.back()->epoch, decode_only_frames_.back()->sequence};
  cursor_ = stream_.get_end_index() - 1;
  decode_only_frames_.pop_back();
  return true;
}

bool Subscription::try_queue_reference_frames(const Frame& frame, TimePoint now) {
  if (!accepts_decode_only_frames_ || awaited_frame_ == AwaitedFrame::keyframe ||
      frame.media.track != Track::video) {
    return false;
  }
  // An older frame could expire at the client behind the decode-only frames.
  for (uint64_t index = cursor_ + 1; index < stream_.get_end_index(); ++index) {
    const auto* entry = std::get_if<StreamFrame>(&stream_.get_entry(index));
    if (entry != nullptr && entry->frame->media.track == Track::video) {
      return false;
    }
  }
  const std::span<const FramePtr> frames = stream_.request_reference_frames(frame, now);
  if (frames.empty()) {
    return false;
  }
  std::ranges::copy_if(frames.first(frames.size() - 1), std::back_inserter(decode_only_frames_),
                       [](const FramePtr& entry) { return entry->media.track == Track::video; });
  awaited_frame_ = AwaitedFrame::none;
  return true;
}

Subscription::~Subscription() {
  stream_.remove_viewer();
}

void Subscription::request_keyframe(TimePoint now) {
  stream_.request_recovery_keyframe(now);
}

void Subscription::schedule_write(TimePoint ingest_time, TimePoint now) {
  prefetch_object(encoder_);
  target_.add_ready_subscription(
      *this,
      prefers_low_delay_ ? now : target_.get_scheduler().compute_flush_time(ingest_time, now));
}

bool Subscription::write_pending(OutputBatch& output, size_t max_byte_count, bool is_congested,
                                 TimePoint now) {
  if (!decode_only_frames_.empty() && !write_decode_only_frames(output, max_byte_count)) {
    return false;
  }
  if (cursor_ < stream_.get_begin_index()) {
    cursor_ = stream_.get_begin_index();
    if (is_congested || !is_within_join(now - relay_frame_deadline)) {
      skip_expired(*stream_.get_evicted_position(), is_congested, output);
    }
  }
  const uint64_t end_index = stream_.get_end_index();
  for (; cursor_ < end_index && output.get_byte_count() < max_byte_count; ++cursor_) {
    const LiveStream::Entry& entry = stream_.get_entry(cursor_);
    if (const auto* frame = std::get_if<StreamFrame>(&entry)) {
      if (!write_frame(*frame, output, is_congested, now)) {
        break;
      }
    } else {
      skip_gap(std::get<Gap>(entry), output, now);
    }
  }
  if (cursor_ == end_index) {
    skip_missing_frames(output, now);
  }
  write_pending_gap(output);
  if (std::exchange(is_decoding_interrupted_, false)) {
    stream_.request_recovery_keyframe(now);
  }
  if (cursor_ < end_index) {
    return false;
  }
  write_states(output);
  stream_.add_idle_subscription(*this);
  return true;
}

void Subscription::write_states(OutputBatch& output) {
  const FlowMonitor& flow = stream_.get_flow();
  // A resumed viewer proves that the stream has had a session, of which this edge has not heard.
  const FlowState flow_state = flow.get_state() == FlowState::idle && next_ && !flow.has_session()
                                   ? FlowState::overdue
                                   : flow.get_state();
  if (flow_state != flow_state_ && flow_state != FlowState::flowing) {
    flow_state_ = flow_state;
    stream_.get_statistics().overdue_reports.add(flow_state == FlowState::overdue ? 1 : 0);
    encoder_.write_flow_state(flow_state, output);
  }
  // A viewer may leave at `ended`, so the state follows the last frame or its gap.
  if (state_version_ != stream_.get_state_version() && !awaits_closed_session()) {
    state_version_ = stream_.get_state_version();
    const StreamStateChanged& state = stream_.get_state();
    if (state.state == StreamState::ended && next_ && next_->epoch <= state.epoch) {
      finish_session(output);
    }
    encoder_.write_stream_state(state.epoch, state.state, output);
  }
}

bool Subscription::write_decode_only_frames(OutputBatch& output, size_t max_byte_count) {
  if (decode_only_cursor_ == decode_only_frames_.size()) {
    decode_only_frames_ = std::vector<FramePtr>();
    decode_only_cursor_ = 0;
    return true;
  }
  while (decode_only_cursor_ < decode_only_frames_.size() &&
         output.get_byte_count() < max_byte_count) {
    encoder_.write_decode_only_frame({decode_only_frames_[decode_only_cursor_++]}, output);
  }
  return decode_only_cursor_ == decode_only_frames_.size();
}

bool Subscription::write_frame(const StreamFrame& entry, OutputBatch& output, bool is_congested,
                               TimePoint now) {
  const Frame& frame = *entry.frame;
  const FramePosition position{frame.epoch, frame.sequence};
  detect_late_join(position, frame.ingest_time, output);
  const bool is_expired = now - frame.ingest_time > relay_frame_deadline;
  if (!next_) {
    if (!(frame.media.is_keyframe || frame.media.is_audio_join_point) ||
        (is_expired && !is_congested && is_within_join(frame.ingest_time))) {
      is_decoding_interrupted_ = true;
      return true;
    }
    next_ = position;
  }
  if (is_expired) {
    skip_expired(position, is_congested, output);
    return true;
  }
  if (!try_enter_session(position, output)) {
    return true;
  }
  if (awaited_frame_ != AwaitedFrame::none && !try_resume_track(frame.media) &&
      !try_queue_reference_frames(frame, now)) {
    skip_until(frame.sequence + 1, skip_reason_, output);
    return true;
  }
  skip_until(frame.sequence, skip_reason_, output);
  write_pending_gap(output);
  if (decode_only_cursor_ < decode_only_frames_.size()) {
    is_decoding_interrupted_ = false;
    return false;
  }
  if (frame.media.is_keyframe) {
    is_decoding_interrupted_ = false;
  }
  skip_reason_ = GapReason::expired;
  next_->sequence = frame.sequence + 1;
  has_unknown_end_ = false;
  flow_state_ = FlowState::flowing;
  encoder_.write_frame(entry, output);
  stream_.get_statistics().delivered_frames.add();
  return true;
}

bool Subscription::try_resume_track(const MediaFrame& frame) {
  if (frame.is_keyframe) {
    awaited_frame_ = AwaitedFrame::none;
    return true;
  }
  if (frame.is_audio_join_point || (frame.track == Track::audio && frame.configuration &&
                                    awaited_frame_ == AwaitedFrame::session_start)) {
    awaited_frame_ = AwaitedFrame::video_keyframe;
  }
  return frame.track == Track::audio && awaited_frame_ == AwaitedFrame::video_keyframe;
}

void Subscription::skip_expired(const FramePosition& last, bool is_congested, OutputBatch& output) {
  if (!next_) {
    // The viewer's first frame was among the evicted ones, whose positions are no longer known.
    start_after_loss(last, is_congested ? GapReason::slow_viewer : GapReason::expired, output);
  }
  if (!try_enter_session(last, output)) {
    return;
  }
  if (is_congested) {
    // Frames that the viewer cannot decode would only prolong the congestion.
    awaited_frame_ = AwaitedFrame::keyframe;
    skip_reason_ = GapReason::slow_viewer;
  }
  skip_until(last.sequence + 1, skip_reason_, output);
}

bool Subscription::is_within_join(TimePoint ingest_time) const {
  return !next_ && ingest_time - join_time_ <= max_first_frame_delay;
}

void Subscription::detect_late_join(const FramePosition& position, TimePoint ingest_time,
                                    OutputBatch& output) {
  if (next_ || std::exchange(has_stream_arrived_, true)) {
    return;
  }
  if (!is_within_join(ingest_time) && position.sequence.value > 0) {
    start_after_loss(position, GapReason::expired, output);
  }
}

void Subscription::start_after_loss(const FramePosition& position, GapReason reason,
                                    OutputBatch& output) {
  next_ = position;
  if (position.sequence.value > 0) {
    encoder_.write_unknown_gap({stream_.get_name().get_id(), position.epoch, reason}, output);
  }
}

void Subscription::skip_gap(const Gap& gap, OutputBatch& output, TimePoint now) {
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
  const FlowMonitor& flow = stream_.get_flow();
  if (const auto& session = flow.get_closed_session();
      awaits_closed_session() && now >= session->expiry_time) {
    skip_to(session->end);
  }
  if (const auto& silence = flow.get_silence()) {
    detect_late_join(silence->end, silence->last_frame_time, output);
    skip_to(silence->end);
  }
}

bool Subscription::awaits_closed_session() const {
  const auto& session = stream_.get_flow().get_closed_session();
  return session && next_ && *next_ < session->end;
}

void Subscription::finish_session(OutputBatch& output) {
  const auto& session = stream_.get_flow().get_closed_session();
  const bool is_end_known = session && session->end.epoch == next_->epoch;
  if (is_end_known) {
    skip_until(session->end.sequence, skip_reason_, output);
  }
  write_pending_gap(output);
  if (!is_end_known && !std::exchange(has_unknown_end_, true)) {
    encoder_.write_unknown_gap({stream_.get_name().get_id(), next_->epoch, GapReason::failover},
                               output);
  }
}

bool Subscription::try_enter_session(const FramePosition& position, OutputBatch& output) {
  if (position < *next_) {
    return false;
  }
  if (position.epoch != next_->epoch) {
    finish_session(output);
    has_unknown_end_ = false;
    next_ = {position.epoch, FrameSequence{}};
    awaited_frame_ = AwaitedFrame::session_start;
  }
  return true;
}

void Subscription::skip_until(FrameSequence end, GapReason reason, OutputBatch& output) {
  if (end <= next_->sequence) {
    return;
  }
  if (pending_gap_ && pending_gap_->reason != reason) {
    write_pending_gap(output);
  }
  if (!pending_gap_) {
    pending_gap_ = Gap{stream_.get_name().get_id(), next_->epoch, next_->sequence, {}, reason};
  }
  pending_gap_->last = end - 1;
  next_->sequence = end;
  // A keyframe costs every viewer bandwidth, so neither a slow viewer nor an overload asks for one.
  is_decoding_interrupted_ = reason == GapReason::expired || reason == GapReason::failover;
}

void Subscription::write_pending_gap(OutputBatch& output) {
  if (pending_gap_) {
    encoder_.write_gap(*pending_gap_, output);
    stream_.get_statistics().gap_frames.add(
        static_cast<int64_t>(pending_gap_->last - pending_gap_->first) + 1);
    pending_gap_.reset();
  }
}

}  // namespace zephyr
