#include "base/timeline_normalizer.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

/// A smaller fall is jitter: the track's times are clamped until they have caught up.
constexpr Duration max_backward_step = 500ms;
/// How far one track may be sent ahead of the other; the limit of ffmpeg's interleaving.
constexpr Duration max_track_skew = 10s;
constexpr Duration max_lead = 10s;
/// The resolution of FLV.
constexpr Duration min_frame_interval = 1ms;
/// A longer interval is a pause, and does not predict the next one.
constexpr Duration max_frame_interval = 250ms;

}  // namespace

void TimelineNormalizer::normalize_frame(MediaFrame& frame, TimePoint arrival_time) {
  const Duration input_time = frame.decode_time;
  if (!last_arrival_time_) {
    last_arrival_time_ = arrival_time;
    newest_time_ = clock_time_ = input_time;
  }
  const Duration elapsed = std::max(arrival_time - *last_arrival_time_, Duration::zero());
  *last_arrival_time_ += elapsed;
  clock_time_ += elapsed;
  if (elapsed > max_frame_interval) {
    resumption_ = {*last_arrival_time_, newest_time_ + elapsed};
  }

  std::optional<TrackState>& track = tracks_[std::to_underlying(frame.track)];
  const std::optional<TrackState>& other = tracks_[1 - std::to_underlying(frame.track)];
  if (track) {
    const Duration offset =
        select_offset(*track, (other ? other : track)->offset, input_time, elapsed);
    if (std::exchange(track->offset, offset) != offset) {
      track->step_origin.reset();
    } else if (input_time > track->input_time + max_backward_step) {
      track->step_origin = {track->input_time, *last_arrival_time_};
    }
    frame.decode_time = input_time + track->offset;
    if (frame.decode_time <= track->output_time) {
      frame.decode_time = track->output_time + min_frame_interval;
    } else if (frame.decode_time - track->output_time <= max_frame_interval) {
      track->frame_interval = frame.decode_time - track->output_time;
    }
  } else {
    const Duration offset = other ? other->offset : Duration::zero();
    track = {.offset = is_within_track_skew(input_time + offset)
                           ? offset
                           : compute_new_offset(input_time, elapsed)};
    frame.decode_time = input_time + track->offset;
  }

  newest_time_ = std::max(newest_time_, frame.decode_time);
  track->input_time = input_time;
  track->output_time = frame.decode_time;
  track->lag = newest_time_ - frame.decode_time;
  if (frame.decode_time > clock_time_) {
    lead_ = std::min(lead_ + frame.decode_time - clock_time_, max_lead);
    clock_time_ = frame.decode_time;
  }
}

Duration TimelineNormalizer::select_offset(const TrackState& track, Duration other_offset,
                                           Duration input_time, Duration elapsed) const {
  const Duration max_time = get_max_time();
  const Duration own_time = input_time + track.offset;
  const bool is_continuous = (input_time >= track.input_time - max_backward_step ||
                              reverts_forward_step(track, input_time)) &&
                             own_time <= max_time;

  // The tracks cross a jump one after the other, and a paused track may show no sign of it.
  const Duration shared_time = input_time + other_offset;
  const Duration expected_time = newest_time_ - track.lag;
  if (std::chrono::abs(shared_time - expected_time) < std::chrono::abs(own_time - expected_time) &&
      (is_continuous ? shared_time <= max_time : is_within_track_skew(shared_time))) {
    return other_offset;
  }
  return is_continuous ? track.offset
                       : compute_new_offset(input_time, std::max(elapsed, track.frame_interval));
}

bool TimelineNormalizer::reverts_forward_step(const TrackState& track, Duration input_time) const {
  if (!track.step_origin) {
    return false;
  }
  const auto [origin_time, arrival_time] = *track.step_origin;
  const Duration elapsed = *last_arrival_time_ - arrival_time;
  return elapsed <= max_backward_step && input_time >= origin_time &&
         input_time <= origin_time + elapsed + max_backward_step;
}

bool TimelineNormalizer::is_within_track_skew(Duration time) const {
  return time >= newest_time_ - max_track_skew &&
         time <= clock_time_ + std::max(max_track_skew, lead_ + max_forward_step_);
}

Duration TimelineNormalizer::compute_new_offset(Duration input_time, Duration step) const {
  Duration time = newest_time_ + std::max(step, min_frame_interval);
  // In MPEG-TS, a restarted encoder's first packet completes the last frame before its silence.
  if (resumption_ && *last_arrival_time_ - resumption_->first <= max_frame_interval) {
    time = std::max(time, resumption_->second);
  }
  // Whole milliseconds keep the intervals that FLV rounds.
  return std::chrono::ceil<std::chrono::milliseconds>(time - input_time);
}

}  // namespace zephyr
