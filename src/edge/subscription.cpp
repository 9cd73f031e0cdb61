#include "edge/subscription.h"

#include "base/late_join.h"
#include "base/prefetch.h"
#include "base/stop_epoch.h"
#include "edge/live_stream.h"
#include "edge/write_scheduler.h"

namespace zephyr {
namespace {

constexpr Duration max_first_frame_delay = max_join_delay - max_connect_delay;
/// Withheld video requests a keyframe once the scheduled one is this late: some publishers send
/// keyframes only on request.
constexpr Duration scheduled_keyframe_allowance = 1s;
/// The downlink of a lower rendition has little spare rate, so more missed video than this would
/// keep all frames near their deadline, and the next keyframe would make them late.
constexpr Duration max_slow_resume_backlog = 200ms;
/// For the pacing of a new session, whose rate is not measured yet.
constexpr Duration resume_margin = 10ms;
/// The subscriptions of a room. A swipe has two, and more than these are no player's.
constexpr size_t min_room_size = 3;
constexpr size_t max_room_size = 9;

/// Returns the lower rendition that a new stream of `target` will probably start in, or 0.
RenditionIndex select_anticipated_rendition(const WriteTarget& target,
                                            const DownlinkBudget& budget) {
  const bool is_room_on_phone =
      target.subscription_count >= min_room_size && target.subscription_count <= max_room_size &&
      budget.get_estimate().min_round_trip >= DownlinkBudget::min_radio_round_trip;
  return target.anticipated_rendition == 0 && is_room_on_phone ? max_rendition_count - 1
                                                               : target.anticipated_rendition;
}

}  // namespace

Subscription::Subscription(LiveStream& stream, WriteTarget& target, ViewerEncoder& encoder,
                           const SubscriptionOptions& options, TimePoint now)
    : stream_(&stream),
      target_(target),
      encoder_(encoder),
      join_time_(now),
      prefers_low_delay_(options.prefers_low_delay),
      accepts_decode_only_frames_(options.accepts_decode_only_frames),
      is_adaptive_(options.is_adaptive) {
  if (options.resume_rendition > 0) {
    stream_ = &stream.open_rendition(options.resume_rendition);
    switcher_ = std::make_unique<RenditionSwitcher>(*this);
    has_picture_ = true;
    video_start_time_ = now - max_slow_resume_backlog;
  }
  stream_->get_statistics().viewers.add();
  stream_->add_viewer(options.resume_after.has_value(), now);
  if (options.resume_after) {
    next_ = {options.resume_after->epoch, options.resume_after->sequence + 1};
    is_all_video_lost_ = options.lacks_first_keyframe;
    awaited_frame_ =
        options.lacks_first_keyframe ? AwaitedFrame::video_keyframe : AwaitedFrame::none;
    skip_reason_ = GapReason::failover;
    cursor_ = stream_->get_begin_index();
    // The stream has yet to reach this worker, so a gap is likely.
    if (stream_->get_end_index() == 0) {
      stream_->request_recovery_keyframe(now);
    }
  } else if (options.uses_fast_start || options.prefetch != PrefetchMode::none) {
    prefetch_ = options.prefetch;
    fast_start_ = std::make_unique<FastStart>(now);
    cursor_ = stream_->find_start_index(now).value_or(stream_->get_end_index());
    // The request becomes part of the stream's first watch.
    if (stream_->request_fast_start(now).empty()) {
      stream_->get_statistics().fast_start_misses.add();
    }
  } else {
    start_at_keyframe(now);
  }
  if (prefetch_ == PrefetchMode::none && !options.is_preview) {
    start_watching();
  }
  target_.add_ready_subscription(*this, now);
}

void Subscription::start_watching() {
  is_watching_ = true;
  stream_->change_watching_count(1);
}

void Subscription::start_at_keyframe(TimePoint now) {
  if (const auto start_index = stream_->find_start_index(now)) {
    cursor_ = *start_index;
  } else {
    cursor_ = stream_->get_end_index();
    stream_->request_keyframe(now);
  }
}

FastStart::Status Subscription::advance_fast_start(OutputBatch& output, size_t max_byte_count,
                                                   DownlinkBudget& budget) {
  if (!next_) {
    try_start_in_lower_rendition(budget);
  }
  if (prefetch_ == PrefetchMode::edge) {
    stream_->request_fast_start(budget.get_time());
    return FastStart::Status::waiting;
  }
  // A stream that arrives late is reported with a gap, which reference frames can follow.
  if (next_ || (!has_stream_arrived_ && stream_->get_newest_position() &&
                !is_within_join(stream_->get_rate_meter().get_last_frame_time()))) {
    fast_start_.reset();
    return FastStart::Status::unavailable;
  }
  const FastStart::Status status =
      switcher_ && switcher_->awaits_first_rendition(budget.get_time())
          ? FastStart::Status::waiting
          : fast_start_->write_frames(*stream_, encoder_, output, max_byte_count, budget);
  if (status == FastStart::Status::complete) {
    cursor_ = fast_start_->get_start_index();
    next_ = get_last_position(stream_->get_entry(cursor_));
    awaited_frame_ = AwaitedFrame::none;
    is_all_video_lost_ = false;
    has_picture_ = true;
  } else if (status != FastStart::Status::unavailable) {
    cursor_ = stream_->get_end_index();
    has_stream_arrived_ = true;
  }
  return status;
}

void Subscription::try_start_in_lower_rendition(const DownlinkBudget& budget) {
  const TimePoint now = budget.get_time();
  LiveStream* const candidate = switcher_ ? switcher_->get_candidate() : nullptr;
  if (candidate != nullptr && candidate->get_rendition() > stream_->get_rendition() &&
      !candidate->request_fast_start(now).empty()) {
    if (budget.has_capacity()) {
      target_.anticipated_rendition = candidate->get_rendition_count() - 1;
    }
    enter_candidate(candidate->find_start_index(now).value_or(candidate->get_end_index()), now);
  }
}

void Subscription::set_meter(std::unique_ptr<ViewMeter> meter) {
  meter_ = std::move(meter);
  if (prefetch_ == PrefetchMode::none) {
    meter_->start_view(join_time_);
  }
}

bool Subscription::try_end_prefetch(TimePoint now) {
  if (prefetch_ == PrefetchMode::none) {
    return false;
  }
  if (meter_) {
    meter_->start_view(now);
  }
  if (std::exchange(prefetch_, PrefetchMode::none) == PrefetchMode::edge) {
    join_time_ = now;
    fast_start_ = std::make_unique<FastStart>(now);
    cursor_ = stream_->find_start_index(now).value_or(stream_->get_end_index());
  }
  start_watching();
  wake_if_idle(now, now);
  return true;
}

void Subscription::update_load(DownlinkBudget& budget) {
  target_.load.add_load(std::exchange(load_, {}), -1);
  budget.set_competing_load(target_.load);
  budget.set_subscription_count(std::max<size_t>(target_.subscription_count, 1));
  if (target_.subscription_count > 1 && prefetch_ == PrefetchMode::none &&
      stream_->get_flow().get_state() == FlowState::flowing) {
    load_ = switcher_ ? switcher_->estimate_load(*stream_)
                      : DownlinkLoad{stream_->get_rate_meter().compute_rate().bytes_per_second};
    target_.load.add_load(load_, 1);
  }
}

bool Subscription::try_queue_reference_frames(const Frame& frame, TimePoint now) {
  if (!accepts_decode_only_frames_ || !is_all_video_lost_ || is_video_withheld_ ||
      frame.media.track != Track::video) {
    return false;
  }
  // An older frame could expire at the client behind the decode-only frames.
  for (uint64_t index = cursor_ + 1; index < stream_->get_end_index(); ++index) {
    const auto* entry = std::get_if<StreamFrame>(&stream_->get_entry(index));
    if (entry != nullptr && entry->frame->media.track == Track::video) {
      return false;
    }
  }
  const std::span<const FramePtr> frames = stream_->request_reference_frames(frame, now);
  if (frames.empty()) {
    return false;
  }
  std::ranges::copy_if(frames.first(frames.size() - 1), std::back_inserter(decode_only_frames_),
                       [](const FramePtr& entry) { return entry->media.track == Track::video; });
  awaited_frame_ = AwaitedFrame::none;
  return true;
}

Subscription::~Subscription() {
  target_.load.add_load(load_, -1);
  stream_->get_statistics().viewers.add(-1);
  if (is_watching_) {
    stream_->change_watching_count(-1);
  }
  stream_->remove_viewer();
}

void Subscription::request_keyframe(TimePoint now) {
  if (!is_video_withheld_ && prefetch_ == PrefetchMode::none) {
    stream_->request_recovery_keyframe(now);
  }
}

void Subscription::schedule_write(TimePoint ingest_time, TimePoint now) {
  prefetch_object(encoder_);
  is_idle_ = false;
  target_.add_ready_subscription(
      *this, prefers_low_delay_ || fast_start_
                 ? now
                 : target_.compute_write_time(*stream_, ingest_time, last_delivery_time_, now));
}

void Subscription::wake_if_idle(TimePoint ingest_time, TimePoint now) {
  if (is_idle_) {
    unlink();
    schedule_write(ingest_time, now);
  }
}

bool Subscription::write_pending(OutputBatch& output, size_t max_byte_count,
                                 DownlinkBudget& budget) {
  const TimePoint now = budget.get_time();
  if (!decode_only_frames_.empty() && !write_decode_only_frames(output, max_byte_count, budget)) {
    return false;
  }
  if (fast_start_ && is_adaptive_ && !switcher_ && !stream_->get_newest_position()) {
    if (const RenditionIndex rendition = select_anticipated_rendition(target_, budget);
        rendition > 0) {
      switcher_ = std::make_unique<RenditionSwitcher>(*this);
      switcher_->anticipate_rendition(stream_->open_rendition(rendition), now);
    }
  }
  if (stream_->get_rendition_count() > 1 && is_adaptive_ && !switcher_) {
    switcher_ = std::make_unique<RenditionSwitcher>(*this);
  }
  update_load(budget);
  if (switcher_) {
    // A lower bound of the rate counts only on a connection that has been too slow before.
    const bool limits_catch_up =
        fast_start_ && (budget.has_capacity() || target_.anticipated_rendition > 0);
    switcher_->update_candidate(*stream_, budget,
                                has_picture_ || (fast_start_ && fast_start_->has_sent_frames()),
                                limits_catch_up);
    fall_back_to_main_stream(now);
    // The other subscriptions must not count on the rate that a new candidate will take.
    update_load(budget);
  }
  if (fast_start_) {
    const FastStart::Status status = advance_fast_start(output, max_byte_count, budget);
    if (status == FastStart::Status::blocked) {
      return false;
    }
    if (status == FastStart::Status::waiting) {
      write_states(output);
      wait_for_stream();
      return true;
    }
  }
  if (cursor_ < stream_->get_begin_index()) {
    cursor_ = stream_->get_begin_index();
    if (budget.is_congested() || !is_within_join(now - relay_frame_deadline)) {
      skip_expired(*stream_->get_evicted_position(), budget.is_congested(), output);
    }
  }
  bool is_held = false;
  for (; cursor_ < stream_->get_end_index() && output.get_byte_count() < max_byte_count;
       ++cursor_) {
    if (switcher_ && !try_switch_rendition(budget)) {
      is_held = true;
      break;
    }
    const LiveStream::Entry& entry = stream_->get_entry(cursor_);
    if (const auto* frame = std::get_if<StreamFrame>(&entry)) {
      if (!write_frame(*frame, output, budget)) {
        break;
      }
    } else {
      skip_gap(std::get<Gap>(entry), output, now);
    }
  }
  const bool is_complete = cursor_ == stream_->get_end_index();
  if (is_complete) {
    skip_missing_frames(output, now);
  }
  write_pending_gap(output);
  if (std::exchange(is_decoding_interrupted_, false)) {
    request_keyframe(now);
  }
  if (!is_complete && !is_held) {
    return false;
  }
  if (is_complete) {
    write_states(output);
  }
  if ((!next_ || is_video_withheld_ || stream_->get_rendition() > 0) &&
      prefetch_ == PrefetchMode::none) {
    recover_video(output, budget);
  }
  wait_for_stream();
  return true;
}

void Subscription::wait_for_stream() {
  is_idle_ = true;
  stream_->add_idle_subscription(*this);
}

bool Subscription::try_switch_rendition(const DownlinkBudget& budget) {
  // Decode-only frames belong to the current rendition's next frame.
  if (switcher_->get_candidate() == nullptr || !decode_only_frames_.empty()) {
    return true;
  }
  const LiveStream::Entry& entry = stream_->get_entry(cursor_);
  const auto* frame = std::get_if<StreamFrame>(&entry);
  const FramePosition last = get_last_position(entry);
  const TimePoint now = budget.get_time();
  if (const auto index = !next_ && switcher_->awaits_first_rendition(now)
                             ? switcher_->get_candidate()->find_start_index(now)
                             : switcher_->find_keyframe(next_.value_or(last), last)) {
    enter_candidate(*index, now);
    return true;
  }
  return frame == nullptr || !switcher_->should_hold(*stream_, *frame->frame, budget);
}

void Subscription::fall_back_to_main_stream(TimePoint now) {
  if (switcher_->get_candidate() == nullptr || cursor_ < stream_->get_end_index()) {
    return;
  }
  if (const auto index = switcher_->find_fallback(*stream_, next_.value_or(FramePosition{}))) {
    enter_candidate(*index, now);
  }
}

void Subscription::enter_candidate(uint64_t index, TimePoint now) {
  const StreamStateChanged state = stream_->get_state();
  const bool is_state_written = state_version_ == stream_->get_state_version();
  stream_ = &switcher_->complete_switch(*stream_, now);
  cursor_ = index;
  switch_presentation_time_ = Duration::max();
  // Each rendition gets the same states, but not at the same time.
  const StreamStateChanged& new_state = stream_->get_state();
  const auto order =
      std::tie(new_state.epoch, new_state.state) <=> std::tie(state.epoch, state.state);
  state_version_ = order < 0 || (order == 0 && is_state_written) ? stream_->get_state_version() : 0;
  if (awaited_frame_ == AwaitedFrame::none) {
    awaited_frame_ = AwaitedFrame::video_keyframe;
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

void Subscription::write_states(OutputBatch& output) {
  const FlowMonitor& flow = stream_->get_flow();
  // A resumed viewer proves that the stream has had a session, of which this edge has not heard.
  const FlowState flow_state = flow.get_state() == FlowState::idle && next_ && !flow.has_session()
                                   ? FlowState::overdue
                                   : flow.get_state();
  if (flow_state != flow_state_ && flow_state != FlowState::flowing) {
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

bool Subscription::write_decode_only_frames(OutputBatch& output, size_t max_byte_count,
                                            DownlinkBudget& budget) {
  if (decode_only_cursor_ == decode_only_frames_.size()) {
    decode_only_frames_ = std::vector<FramePtr>();
    decode_only_cursor_ = 0;
    return true;
  }
  while (decode_only_cursor_ < decode_only_frames_.size() &&
         output.get_byte_count() < max_byte_count) {
    budget.add_bytes(decode_only_frames_[decode_only_cursor_]->media.payload.size());
    encoder_.write_decode_only_frame({decode_only_frames_[decode_only_cursor_++]}, output);
  }
  return decode_only_cursor_ == decode_only_frames_.size();
}

bool Subscription::write_frame(const StreamFrame& entry, OutputBatch& output,
                               DownlinkBudget& budget) {
  const TimePoint now = budget.get_time();
  const Frame& frame = *entry.frame;
  const FramePosition position{frame.epoch, frame.sequence};
  detect_late_join(position, frame.ingest_time, output);
  // A resumed viewer's backlog starts at a frame that is in time even by the client's pessimistic
  // clock. The transport would drop an older one together with all video up to the next keyframe.
  const bool is_expired =
      now - frame.ingest_time > relay_frame_deadline ||
      (skip_reason_ == GapReason::failover && frame.ingest_time < join_time_ &&
       budget.compute_slack(frame) < budget.get_estimate().min_round_trip / 2 + resume_margin);
  if (!next_) {
    // A keyframe from before the join may be too old for a downlink that delivers later ones.
    const bool is_stale =
        is_expired ||
        (frame.ingest_time < join_time_ &&
         (!budget.can_start_with(frame) || (switcher_ && switcher_->awaits_first_rendition(now))));
    if (!(frame.media.is_keyframe || frame.media.is_audio_join_point) ||
        (is_stale && !budget.is_congested() && is_within_join(frame.ingest_time))) {
      is_decoding_interrupted_ = true;
      return true;
    }
    if (is_expired && !frame.media.is_keyframe && accepts_decode_only_frames_) {
      start_after_loss(position, GapReason::expired, output);
    } else {
      next_ = position;
      is_all_video_lost_ = frame.media.is_keyframe;
    }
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
  if (awaited_frame_ != AwaitedFrame::none && !try_resume_track(entry) &&
      !try_queue_reference_frames(frame, now)) {
    stream_->get_statistics().withheld_video_frames.add(is_video_withheld_ ? 1 : 0);
    skip_until(frame.sequence + 1, is_video_withheld_ ? GapReason::slow_viewer : skip_reason_,
               output);
    return true;
  }
  if (decode_only_cursor_ < decode_only_frames_.size()) {
    write_pending_gap(output);
    is_decoding_interrupted_ = false;
    return false;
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

bool Subscription::is_leading_picture(const MediaFrame& frame) const {
  return switch_presentation_time_ && *switch_presentation_time_ != Duration::max() &&
         frame.track == Track::video && !frame.is_keyframe && !frame.is_placeholder() &&
         frame.decode_time + frame.composition_offset < *switch_presentation_time_;
}

void Subscription::deliver_frame(const StreamFrame& entry, OutputBatch& output,
                                 DownlinkBudget& budget) {
  const MediaFrame& media = entry.frame->media;
  write_pending_gap(output);
  if (switch_presentation_time_ && media.track == Track::video && !media.is_placeholder()) {
    switch_presentation_time_ = media.is_keyframe && switch_presentation_time_ == Duration::max()
                                    ? std::optional(media.decode_time + media.composition_offset)
                                    : std::nullopt;
  }
  is_all_video_lost_ &= media.track == Track::audio;
  if (media.is_keyframe) {
    is_decoding_interrupted_ = false;
    is_video_withheld_ = false;
    has_picture_ = true;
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

void Subscription::withhold_frame(const Frame& frame, OutputBatch& output,
                                  const DownlinkBudget& budget) {
  const bool is_audio = frame.media.track == Track::audio;
  const bool is_disposable = is_audio || (frame.media.is_disposable && !frame.media.is_keyframe);
  EdgeStatistics& statistics = stream_->get_statistics();
  (is_audio ? statistics.withheld_audio_frames : statistics.withheld_video_frames).add();
  lacks_configuration_ |= frame.media.configuration != nullptr;
  if (!is_disposable || !is_adaptive_) {
    // Without a queue, the cause is the frame's delay in the backbone, which a keyframe repairs.
    if (!budget.is_congested() && !frame.media.is_keyframe) {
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
  return frame.track == Track::audio && awaited_frame_ == AwaitedFrame::video_keyframe &&
         (entry.configuration || !lacks_configuration_);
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
    withhold_video();
    lacks_configuration_ = true;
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
    write_unknown_gap(position.epoch, reason, output);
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
    skip_to(session->end);
  }
  if (const auto& silence = flow.get_silence()) {
    detect_late_join(silence->end, silence->last_frame_time, output);
    skip_to(silence->end);
  }
}

bool Subscription::awaits_closed_session() const {
  const auto& session = stream_->get_flow().get_closed_session();
  return session && next_ && *next_ < session->end;
}

void Subscription::finish_session(const Epoch& next_epoch, OutputBatch& output) {
  const auto& session = stream_->get_flow().get_closed_session();
  const bool is_end_known = session && session->end.epoch == next_->epoch;
  if (is_end_known) {
    skip_until(session->end.sequence, skip_reason_, output);
  }
  write_pending_gap(output);
  // No edge numbers the frames that a publisher produces between two sessions of one broadcast.
  const bool is_resumed = next_epoch != next_->epoch &&
                          next_epoch.generation == next_->epoch.generation &&
                          next_epoch.start_nonce == next_->epoch.start_nonce;
  if ((!is_end_known || is_resumed) && !std::exchange(has_unknown_end_, true)) {
    write_unknown_gap(next_->epoch, GapReason::failover, output);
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
    next_ = {position.epoch, FrameSequence{}};
    awaited_frame_ = AwaitedFrame::session_start;
    is_all_video_lost_ = true;
    is_video_withheld_ = false;
  }
  return true;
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
  pending_gap_->is_disposable &= is_disposable;
  pending_gap_->last = end - 1;
  next_->sequence = end;
  // A keyframe costs every viewer bandwidth, so neither a slow viewer nor an overload asks for one.
  if (!is_disposable) {
    is_decoding_interrupted_ = reason == GapReason::expired || reason == GapReason::failover;
  }
}

void Subscription::write_unknown_gap(const Epoch& epoch, GapReason reason, OutputBatch& output) {
  encoder_.write_unknown_gap({stream_->get_name().get_main_id(), epoch, reason}, output);
  if (meter_) {
    meter_->record_gap(reason, 0);
  }
}

void Subscription::write_stream_state(const Epoch& epoch, StreamState state, OutputBatch& output) {
  encoder_.write_stream_state(epoch, state, output);
  if (meter_ && state == StreamState::ended) {
    meter_->record_broadcast_end();
  }
}

void Subscription::write_pending_gap(OutputBatch& output) {
  if (pending_gap_) {
    encoder_.write_gap(*pending_gap_, output);
    stream_->get_statistics().gap_frames.add(
        static_cast<int64_t>(pending_gap_->last - pending_gap_->first) + 1);
    if (meter_) {
      meter_->record_gap(pending_gap_->reason, pending_gap_->last - pending_gap_->first + 1);
    }
    pending_gap_.reset();
  }
}

}  // namespace zephyr
