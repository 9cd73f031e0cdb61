// How a `Subscription` finds its first frame: at a keyframe, by a fast start or after a prefetch.
#include "base/late_join.h"
#include "edge/live_stream.h"
#include "edge/write_scheduler.h"

namespace zephyr {
namespace {

constexpr Duration max_first_frame_delay = max_join_delay - max_connect_delay;

}  // namespace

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

void Subscription::begin_fast_start(TimePoint now) {
  join_time_ = now;
  is_fast_start_pending_ = true;
  cursor_ = stream_->find_start_index(now).value_or(stream_->get_end_index());
}

CatchUp::Status Subscription::advance_fast_start(const CatchUp::Output& output) {
  const DownlinkBudget& budget = output.budget;
  if (!next_) {
    try_start_in_lower_rendition(budget);
  }
  if (prefetch_ == PrefetchMode::edge) {
    stream_->request_fast_start(budget.get_time());
    return CatchUp::Status::waiting;
  }
  if (const auto& position = stream_->get_newest_position();
      position && has_reported_end(position->epoch)) {
    return CatchUp::Status::unavailable;
  }
  // A stream that arrives late is reported with a gap, which reference frames can follow.
  if (next_ || (!has_stream_arrived_ && stream_->get_newest_position() &&
                !is_within_join(stream_->get_rate_meter().get_last_frame_time()))) {
    is_fast_start_pending_ = false;
    return CatchUp::Status::unavailable;
  }
  if (const auto& position = stream_->get_newest_position()) {
    report_missed_broadcasts(position->epoch, output.batch);
  }
  const CatchUp::Status status =
      switcher_ && switcher_->awaits_first_rendition(budget.get_time())
          ? CatchUp::Status::waiting
          : catch_up_.write_fast_start(*stream_, join_time_, prefetch_ != PrefetchMode::none,
                                       output, cursor_);
  if (status == CatchUp::Status::complete) {
    next_ = get_last_position(stream_->get_entry(cursor_));
    awaited_frame_ = AwaitedFrame::none;
    is_all_video_lost_ = false;
    has_picture_ = true;
  } else if (status != CatchUp::Status::unavailable) {
    cursor_ = stream_->get_end_index();
    has_stream_arrived_ = true;
  }
  return status;
}

bool Subscription::try_end_prefetch(TimePoint now) {
  if (prefetch_ == PrefetchMode::none) {
    return false;
  }
  if (meter_) {
    meter_->start_view(now);
  }
  if (std::exchange(prefetch_, PrefetchMode::none) == PrefetchMode::edge) {
    begin_fast_start(now);
  }
  start_watching();
  wake_if_idle(now, now);
  return true;
}

bool Subscription::try_start_at_frame(const Frame& frame, bool is_expired, OutputBatch& output,
                                      const DownlinkBudget& budget) {
  const FramePosition position{frame.epoch, frame.sequence};
  // A keyframe from before the join may be too old for a downlink that delivers later ones.
  const bool is_stale =
      is_expired || (frame.ingest_time < join_time_ &&
                     (!budget.can_start_with(frame) ||
                      (switcher_ && switcher_->awaits_first_rendition(budget.get_time()))));
  if (!(frame.media.is_keyframe || frame.media.is_audio_join_point) ||
      (is_stale && !budget.is_congested() && is_within_join(frame.ingest_time))) {
    is_decoding_interrupted_ = true;
    return false;
  }
  if (is_expired && !frame.media.is_keyframe && accepts_decode_only_frames_) {
    start_after_loss(position, GapReason::expired, output);
  } else {
    next_ = position;
    is_all_video_lost_ = frame.media.is_keyframe;
  }
  return true;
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

}  // namespace zephyr
