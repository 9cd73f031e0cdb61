#include "edge/stream_rate_meter.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

/// The rate covers one to two windows.
constexpr Duration window_duration = 1s;
/// Keeps a stream's first frames from giving an excessive rate.
constexpr Duration min_covered_duration = 100ms;
/// Until further frames have arrived, a keyframe is taken for this much of its stream.
constexpr Duration keyframe_duration = 250ms;
constexpr int keyframe_age_divisor = 4;

}  // namespace

void StreamRateMeter::record_frame(const Frame& frame, TimePoint now) {
  if (window_.start == never || frame.ingest_time - last_frame_time_ > window_duration) {
    previous_window_ = {};
    window_ = {frame.ingest_time};
  } else if (frame.ingest_time - window_.start >= window_duration) {
    previous_window_ = std::exchange(window_, {last_frame_time_});
  }
  last_frame_time_ = frame.ingest_time;
  if (frame.media.is_keyframe && frame.media.track == Track::video) {
    record_keyframe(frame, now);
  } else {
    window_.byte_count += frame.media.payload.size();
  }
}

void StreamRateMeter::record_group(std::span<const FramePtr> frames, TimePoint now) {
  if (keyframe_time_ != never) {
    return;
  }
  *this = {};
  const Duration age = now - frames.back()->ingest_time;
  for (const FramePtr& frame : frames) {
    record_frame(*frame, frame->ingest_time + age);
  }
}

void StreamRateMeter::record_keyframe(const Frame& frame, TimePoint now) {
  const Duration age = now - frame.ingest_time;
  if (keyframe_time_ == never) {
    keyframe_age_ = age;
  } else {
    keyframe_age_ += (age - keyframe_age_) / keyframe_age_divisor;
    previous_keyframe_interval_ =
        std::exchange(keyframe_interval_, frame.ingest_time - keyframe_time_);
  }
  keyframe_time_ = frame.ingest_time;
  keyframe_bytes_ = frame.media.payload.size();
}

StreamRate StreamRateMeter::compute_rate() const {
  if (window_.start == never) {
    return {};
  }
  const Duration covered_duration = std::max(
      last_frame_time_ - std::min(previous_window_.start, window_.start), min_covered_duration);
  StreamRate rate{
      .bytes_per_second = static_cast<double>(previous_window_.byte_count + window_.byte_count) /
                          to_seconds(covered_duration),
      .keyframe_bytes = static_cast<double>(keyframe_bytes_),
      .keyframe_age = keyframe_age_};
  if (keyframe_time_ != never) {
    const Duration interval =
        std::max({keyframe_interval_, previous_keyframe_interval_, Duration(1)});
    rate.bytes_per_second += rate.keyframe_bytes / to_seconds(interval);
    if (!is_settled() && last_frame_time_ - window_.start < min_covered_duration) {
      rate.bytes_per_second =
          std::max(rate.bytes_per_second, rate.keyframe_bytes / to_seconds(keyframe_duration));
    }
    rate.next_keyframe_time = keyframe_time_ + interval;
  }
  return rate;
}

}  // namespace zephyr
