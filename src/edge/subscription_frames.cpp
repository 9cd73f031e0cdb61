// Which frames a `Subscription` delivers, and how its video resumes after a gap.
#include "edge/live_stream.h"
#include "edge/write_scheduler.h"

namespace zephyr {
namespace {

/// Withheld video requests a keyframe once the scheduled one is this late: some publishers send
/// keyframes only on request.
constexpr Duration scheduled_keyframe_allowance = 1s;
/// For the pacing of a new session, whose rate is not measured yet.
constexpr Duration resume_margin = 10ms;

}  // namespace

bool Subscription::write_frame(const StreamFrame& entry, const CatchUp::Output& destination) {
  OutputBatch& output = destination.batch;
  DownlinkBudget& budget = destination.budget;
  const TimePoint now = budget.get_time();
  const Frame& frame = *entry.frame;
  const FramePosition position{frame.epoch, frame.sequence};
  if (has_reported_end(frame.epoch)) {
    return true;
  }
  detect_late_join(position, frame.ingest_time, output);
  // A resumed viewer's backlog starts at a frame that is in time even by the client's pessimistic
  // clock. The transport would drop an older one together with all video up to the next keyframe.
  const bool is_expired =
      now - frame.ingest_time > relay_frame_deadline ||
      (skip_reason_ == GapReason::failover && frame.ingest_time < join_time_ &&
       budget.compute_slack(frame) < budget.get_estimate().min_round_trip / 2 + resume_margin);
  if (!next_ && !try_start_at_frame(frame, is_expired, output, budget)) {
    return true;
  }
  if (is_expired) {
    skip_expired(position, budget.is_congested(), output);
    return true;
  }
  if (!try_enter_session(position, output)) {
    return true;
  }
  skip_until(frame.sequence, skip_reason_, output);
  if (frame.ingest_time < video_start_time_ && frame.media.track == Track::video) {
    awaited_frame_ = AwaitedFrame::video_keyframe;
    lacks_configuration_ |= frame.media.configuration != nullptr;
    skip_until(frame.sequence + 1, GapReason::failover, output);
    return true;
  }
  const CatchUp::Status status = write_reference_frames(frame, destination);
  if (status == CatchUp::Status::blocked) {
    is_decoding_interrupted_ = false;
    return false;
  }
  if (status == CatchUp::Status::complete) {
    awaited_frame_ = AwaitedFrame::none;
    is_decoding_interrupted_ = false;
    has_picture_ = true;
  } else if (status == CatchUp::Status::paced ||
             (awaited_frame_ != AwaitedFrame::none && !try_resume_track(entry))) {
    stream_->get_statistics().withheld_video_frames.add(is_video_withheld_ ? 1 : 0);
    skip_until(frame.sequence + 1, is_video_withheld_ ? GapReason::slow_viewer : skip_reason_,
               output);
    return true;
  }
  if (is_leading_picture(frame.media)) {
    skip_until(frame.sequence + 1, GapReason::slow_viewer, output, /*is_disposable=*/true);
  } else if (is_admitted(frame, budget)) {
    deliver_frame(entry, output, budget);
  } else {
    withhold_frame(frame, output, budget);
  }
  return true;
}

CatchUp::Status Subscription::write_reference_frames(const Frame& frame,
                                                     const CatchUp::Output& output) {
  if (frame.media.track != Track::video || frame.media.is_keyframe) {
    return CatchUp::Status::unavailable;
  }
  if (!uses_catch_up_) {
    return repair_first_keyframe(frame, output);
  }
  if (pending_gap_ && pending_gap_->is_disposable) {
    write_pending_gap(output.batch);
  }
  if (catch_up_.decoder.accepts_frame(frame)) {
    return CatchUp::Status::complete;
  }
  if (can_catch_up(output.budget)) {
    write_pending_gap(output.batch);
    return catch_up_.write_frames_before(*stream_, frame, output);
  }
  if (stream_->get_group().empty() && is_all_video_lost_ && !is_video_withheld_) {
    stream_->request_reference_frames(frame, output.budget.get_time());
  } else if (stream_->get_group().empty() && !is_shed_) {
    stream_->request_recovery_group(output.budget.get_time());
  }
  return CatchUp::Status::unavailable;
}

CatchUp::Status Subscription::repair_first_keyframe(const Frame& frame,
                                                    const CatchUp::Output& output) {
  if (!accepts_decode_only_frames_ || !is_all_video_lost_ || is_video_withheld_ ||
      awaited_frame_ == AwaitedFrame::none) {
    return CatchUp::Status::unavailable;
  }
  // An older frame could expire at the client behind the decode-only frames.
  for (uint64_t index = cursor_ + 1;
       index < stream_->get_end_index() && !catch_up_.decoder.has_keyframe(); ++index) {
    const auto* entry = std::get_if<StreamFrame>(&stream_->get_entry(index));
    if (entry != nullptr && entry->frame->media.track == Track::video) {
      return CatchUp::Status::unavailable;
    }
  }
  const std::span<const FramePtr> group =
      stream_->request_reference_frames(frame, output.budget.get_time());
  if (group.empty()) {
    return CatchUp::Status::unavailable;
  }
  write_pending_gap(output.batch);
  return catch_up_.write_video_chain(group, output);
}

bool Subscription::can_catch_up(const DownlinkBudget& budget) const {
  return uses_catch_up_ && catch_up_.is_possible(*stream_, budget);
}

bool Subscription::try_resume_track(const StreamFrame& entry) {
  const MediaFrame& frame = entry.frame->media;
  if (frame.is_keyframe) {
    awaited_frame_ = AwaitedFrame::none;
    return true;
  }
  if (frame.is_audio_join_point || (frame.track == Track::audio && frame.configuration &&
                                    awaited_frame_ == AwaitedFrame::session_start)) {
    awaited_frame_ = AwaitedFrame::video_keyframe;
  }
  // If the worker has seen no configuration, none of the withheld frames has changed it.
  return frame.track == Track::audio && awaited_frame_ == AwaitedFrame::video_keyframe &&
         (entry.configuration || !lacks_configuration_ || is_resumed_session_);
}

bool Subscription::is_admitted(const Frame& frame, const DownlinkBudget& budget) const {
  if (!budget.admits_frame(frame)) {
    return false;
  }
  if (!budget.has_capacity() || frame.media.track == Track::audio || frame.media.is_placeholder()) {
    return true;
  }
  const StreamRate rate = stream_->get_rate_meter().compute_rate();
  if (prefetch_ != PrefetchMode::none && budget.compute_spare_rate(rate) < 0) {
    return false;
  }
  return budget.admits_video(frame, is_adaptive_ && frame.media.is_disposable, rate,
                             switcher_ ? switcher_->estimate_next_rate(*stream_) : rate);
}

void Subscription::deliver_frame(const StreamFrame& entry, OutputBatch& output,
                                 DownlinkBudget& budget) {
  const MediaFrame& media = entry.frame->media;
  write_pending_gap(output);
  report_missed_broadcasts(entry.frame->epoch, output);
  if (switch_presentation_time_ && media.track == Track::video && !media.is_placeholder()) {
    switch_presentation_time_ = media.is_keyframe && switch_presentation_time_ == Duration::max()
                                    ? std::optional(media.decode_time + media.composition_offset)
                                    : std::nullopt;
  }
  is_all_video_lost_ &= media.track == Track::audio;
  if (media.is_keyframe) {
    is_decoding_interrupted_ = false;
    is_shed_ = false;
    has_picture_ = true;
  }
  is_video_withheld_ &= media.track == Track::audio && !media.is_keyframe;
  if (uses_catch_up_ && catch_up_.decoder.accepts_frame(*entry.frame)) {
    catch_up_.decoder.add_frame(*entry.frame);
  }
  skip_reason_ = GapReason::expired;
  next_->sequence = entry.frame->sequence + 1;
  has_unknown_end_ = false;
  flow_state_ = FlowState::flowing;
  if (lacks_configuration_ && media.track == Track::audio && entry.configuration) {
    lacks_configuration_ = false;
    encoder_.write_frame(entry.convert_to_join_point(), output);
  } else {
    lacks_configuration_ = lacks_configuration_ && !media.configuration;
    encoder_.write_frame(entry, output);
  }
  budget.add_bytes(media.payload.size());
  last_delivery_time_ = budget.get_time();
  stream_->get_statistics().delivered_frames.add();
  if (meter_) {
    meter_->record_frame(*entry.frame, budget.get_time());
  }
}

void Subscription::withhold_frame(const Frame& frame, OutputBatch& output,
                                  const DownlinkBudget& budget) {
  const bool is_audio = frame.media.track == Track::audio;
  const bool is_disposable = is_audio || (frame.media.is_disposable && !frame.media.is_keyframe);
  EdgeStatistics& statistics = stream_->get_statistics();
  (is_audio ? statistics.withheld_audio_frames : statistics.withheld_video_frames).add();
  lacks_configuration_ |= frame.media.configuration != nullptr;
  if (!is_disposable || !is_adaptive_) {
    // Without a queue, the cause is the frame's delay in the backbone, which a keyframe repairs.
    if (!budget.is_congested() && !frame.media.is_keyframe && !can_catch_up(budget)) {
      request_keyframe(budget.get_time());
    }
    withhold_video();
  }
  skip_until(frame.sequence + 1, GapReason::slow_viewer, output, is_disposable && is_adaptive_);
}

void Subscription::withhold_video() {
  awaited_frame_ = AwaitedFrame::video_keyframe;
  is_video_withheld_ = true;
}

void Subscription::record_dropped_frame(const FramePosition& position) {
  if (uses_catch_up_) {
    catch_up_.decoder.remove_frame(position.epoch, position.sequence);
    if (catch_up_.decoder.find_next_sequence(position.epoch, stream_->get_rendition()) ==
        position.sequence) {
      withhold_video();
    }
  }
}

void Subscription::recover_video(OutputBatch& output, DownlinkBudget& budget) {
  if (stream_->get_flow().get_state() != FlowState::flowing) {
    return;
  }
  const StreamRate rate = stream_->get_rate_meter().compute_rate();
  // A downlink that carries the stream again has only stalled. A slower one would lose the frames
  // after each requested keyframe, at a cost to all viewers of the stream.
  const bool has_recovered = !budget.has_capacity() || budget.can_sustain(rate, 1);
  if (is_video_withheld_ && budget.can_deliver_keyframe(rate) && !budget.is_congested() &&
      !can_catch_up(budget) &&
      (has_recovered || rate.next_keyframe_time == never ||
       budget.get_time() - scheduled_keyframe_allowance > rate.next_keyframe_time)) {
    stream_->request_recovery_keyframe(budget.get_time());
  }
  const size_t byte_count = next_
                                ? target_.prober.take_probe_bytes(budget, rate, !is_video_withheld_)
                                : target_.prober.take_join_probe_bytes(budget, rate);
  if (byte_count > 0) {
    encoder_.write_padding(byte_count, output);
    budget.add_bytes(byte_count);
    stream_->get_statistics().padding_bytes.add(static_cast<int64_t>(byte_count));
  }
}

}  // namespace zephyr
