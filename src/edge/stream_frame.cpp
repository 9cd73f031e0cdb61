#include "edge/stream_frame.h"

#include <algorithm>

#include "base/prefetch.h"

namespace zephyr {
namespace {

/// The least step of the continuous decode time between two sessions. It exceeds the usual
/// interleaving error of audio and video, so both tracks keep rising.
constexpr Duration min_session_time_step = 100ms;
constexpr Duration max_session_time_step = 1h;
/// A resumed session whose decode times exceed the elapsed time by more than this has jumped.
constexpr Duration max_resume_time_error = 1s;

}  // namespace

StreamFrame StreamFrame::convert_to_join_point() const {
  if (!join_point) {
    Frame copy = *frame;
    copy.media.is_audio_join_point = !copy.media.is_keyframe;
    copy.media.configuration = configuration;
    join_point = std::make_shared<const Frame>(std::move(copy));
  }
  return {join_point, continuous_decode_time, configuration};
}

void StreamFrameBuilder::adopt_timeline(const StreamFrameBuilder& other, const Epoch& epoch) {
  if (other.epoch_ > epoch_ && other.epoch_ <= epoch) {
    *this = other;
    configuration_ = nullptr;
  }
}

StreamFrame StreamFrameBuilder::build_frame(FramePtr frame) {
  const Duration decode_time = rebase_decode_time(*frame);
  const auto& configuration = frame->media.configuration;
  if (configuration && (!configuration_ || *configuration != *configuration_)) {
    configuration_ = configuration;
  }
  return {std::move(frame), decode_time, configuration_};
}

void StreamFrameBuilder::prefetch_configuration() const {
  if (configuration_) {
    prefetch_shared_object(*configuration_);
  }
}

bool StreamFrameBuilder::continues_timeline(const Frame& frame) const {
  const Duration time = frame.media.decode_time + decode_time_offset_;
  return frame.epoch.generation == epoch_->generation &&
         frame.epoch.start_nonce == epoch_->start_nonce &&
         time >
             last_decode_times_[std::to_underlying(frame.media.track)].value_or(max_decode_time_) &&
         time - max_decode_time_ <= frame.ingest_time - last_ingest_time_ + max_resume_time_error;
}

Duration StreamFrameBuilder::rebase_decode_time(const Frame& frame) {
  if (!epoch_) {
    decode_time_offset_ = std::max(-frame.media.decode_time, Duration::zero());
  } else if (frame.epoch != *epoch_) {
    if (!continues_timeline(frame)) {
      const auto step = std::chrono::floor<std::chrono::milliseconds>(std::clamp(
          frame.ingest_time - last_ingest_time_, min_session_time_step, max_session_time_step));
      decode_time_offset_ = max_decode_time_ + step - frame.media.decode_time;
    }
    configuration_ = nullptr;
    is_track_behind_.fill(true);
  }
  epoch_ = frame.epoch;
  last_ingest_time_ = frame.ingest_time;
  // The modulus keeps sums from overflowing, and is a multiple of FLV's 2^32 ms.
  constexpr Duration modulus = std::chrono::milliseconds(int64_t{1} << 48);
  Duration decode_time =
      std::max(frame.media.decode_time + decode_time_offset_, Duration::zero()) % modulus;
  // A track that starts far behind the session's first frame catches up in steps of 1 ms.
  std::optional<Duration>& last_time = last_decode_times_[std::to_underlying(frame.media.track)];
  bool& is_behind = is_track_behind_[std::to_underlying(frame.media.track)];
  is_behind = is_behind && last_time && decode_time < *last_time + 1ms;
  if (is_behind) {
    decode_time = *last_time + 1ms;
  }
  last_time = decode_time;
  max_decode_time_ = std::max(max_decode_time_, decode_time);
  return decode_time;
}

}  // namespace zephyr
