#include "edge/subscription.h"

#include "base/prefetch.h"
#include "edge/live_stream.h"
#include "edge/write_scheduler.h"

namespace zephyr {
namespace {

/// The downlink of a lower rendition has little spare rate, so more missed video than this would
/// keep all frames near their deadline, and the next keyframe would make them late.
constexpr Duration max_slow_resume_backlog = 200ms;

constexpr size_t typical_encoder_bytes = 128;

}  // namespace

Subscription::Subscription(LiveStream& stream, WriteTarget& target, ViewerEncoder& encoder,
                           const SubscriptionOptions& options, TimePoint now)
    : stream_(&stream),
      target_(target),
      encoder_(encoder),
      join_time_(now),
      prefers_low_delay_(options.prefers_low_delay),
      accepts_decode_only_frames_(options.accepts_decode_only_frames || options.uses_catch_up),
      uses_catch_up_(options.uses_catch_up),
      is_adaptive_(options.is_adaptive),
      catch_up_(options.uses_catch_up) {
  if (options.resume_rendition > 0) {
    stream_ = &stream.open_rendition(options.resume_rendition);
    switcher_ = std::make_unique<RenditionSwitcher>(*this);
    has_picture_ = true;
    video_start_time_ = now - max_slow_resume_backlog;
  }
  stream_->get_statistics().viewers.add();
  stream_->add_viewer(options.resume_after.has_value(), now);
  if (uses_catch_up_) {
    stream_->keep_groups();
  }
  if (options.resume_after) {
    if (uses_catch_up_ && options.resume_decoder_sequence) {
      catch_up_.decoder = {options.resume_after->epoch, *options.resume_decoder_sequence,
                           options.resume_rendition};
    }
    next_ = {options.resume_after->epoch, options.resume_after->sequence + 1};
    covered_generation_ = next_->epoch.generation;
    is_resumed_session_ = true;
    is_all_video_lost_ = options.lacks_first_keyframe;
    awaited_frame_ =
        options.lacks_first_keyframe ? AwaitedFrame::video_keyframe : AwaitedFrame::none;
    skip_reason_ = GapReason::failover;
    cursor_ = stream_->get_begin_index();
    // The stream has yet to reach this worker, so a gap is likely.
    if (stream_->get_end_index() == 0) {
      if (uses_catch_up_) {
        stream_->request_group_speculatively(now);
      }
      stream_->request_recovery_keyframe(now);
    }
  } else if (options.uses_fast_start || options.prefetch != PrefetchMode::none) {
    prefetch_ = options.prefetch;
    begin_fast_start(now);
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

Subscription::~Subscription() {
  target_.load.add_load(load_, -1);
  stream_->get_statistics().viewers.add(-1);
  if (is_watching_) {
    stream_->change_watching_count(-1);
  }
  stream_->remove_viewer();
}

void Subscription::set_meter(std::unique_ptr<ViewMeter> meter) {
  meter_ = std::move(meter);
  if (prefetch_ == PrefetchMode::none) {
    meter_->start_view(join_time_);
  }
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
      *this, prefers_low_delay_ || is_fast_start_pending_
                 ? now
                 : target_.compute_write_time(*stream_, ingest_time, last_delivery_time_, now));
}

void Subscription::wake_if_idle(TimePoint ingest_time, TimePoint now) {
  if (is_idle_) {
    unlink();
    schedule_write(ingest_time, now);
  }
}

void Subscription::prefetch_writes(std::span<const Subscription* const> subscriptions) {
  for (const Subscription* subscription : subscriptions) {
    prefetch_object(*subscription->stream_);
    prefetch_bytes(&subscription->encoder_, typical_encoder_bytes);
  }
  for (const auto prefetch_stage :
       {&LiveStream::prefetch_pending_entries, &LiveStream::prefetch_pending_frames,
        &LiveStream::prefetch_pending_payloads}) {
    for (const Subscription* subscription : subscriptions) {
      (subscription->stream_->*prefetch_stage)(subscription->cursor_);
    }
  }
}

bool Subscription::write_pending(OutputBatch& output, size_t max_byte_count,
                                 DownlinkBudget& budget) {
  const TimePoint now = budget.get_time();
  const CatchUp::Output destination{encoder_, output, max_byte_count, budget};
  update_switcher(budget);
  if (is_fast_start_pending_) {
    const CatchUp::Status status = advance_fast_start(destination);
    if (status == CatchUp::Status::blocked) {
      return false;
    }
    if (status == CatchUp::Status::paced) {
      write_states(output, now);
      target_.add_paced_subscription(*this, now + CatchUp::pacing_interval);
      return true;
    }
    if (status == CatchUp::Status::waiting && !awaits_closed_session()) {
      write_states(output, now);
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
      if (!write_frame(*frame, destination)) {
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
  if (std::exchange(is_decoding_interrupted_, false) && !can_catch_up(budget)) {
    request_keyframe(now);
  }
  if (!is_complete && !is_held) {
    return false;
  }
  if (is_complete) {
    write_states(output, now);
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

}  // namespace zephyr
