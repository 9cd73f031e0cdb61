#pragma once

#include <algorithm>
#include <array>

#include "base/frame.h"

namespace zephyr {

enum class KeyframePosition : uint8_t { none, first, later };

/// One track of a recorded segment. Compact, because a store keeps it for every segment.
struct TrackInfo {
  /// The first decode time.
  Duration start_time{};
  /// To the estimated end of the last frame, without timestamp jumps; 0 if there is no frame.
  uint32_t duration_us = 0;
  /// Of the decoder configuration record.
  uint16_t record_checksum = 0;
  /// `none` if the track has no frame, or the segment has no configuration for them.
  Codec codec = Codec::none;
  /// Of the first keyframe among the frames of the track.
  KeyframePosition keyframe_position = KeyframePosition::none;

  [[nodiscard]] bool has_frames() const { return duration_us > 0; }
  [[nodiscard]] Duration get_end_time() const { return start_time + Duration(duration_us); }

  bool operator==(const TrackInfo&) const = default;
};

inline constexpr std::array all_tracks = {Track::video, Track::audio};

/// A value for each track.
template <typename Value>
struct TrackMap {
  Value video{};
  Value audio{};

  Value& operator[](Track track) { return track == Track::video ? video : audio; }
  const Value& operator[](Track track) const { return track == Track::video ? video : audio; }

  bool operator==(const TrackMap&) const = default;
};

/// What a playlist needs to know of a segment without reading it. At least one track has frames.
struct MediaInfo : TrackMap<TrackInfo> {
  [[nodiscard]] Duration get_start_time() const {
    return std::min(video.has_frames() ? video.start_time : Duration::max(),
                    audio.has_frames() ? audio.start_time : Duration::max());
  }
  /// The duration of the longer track.
  [[nodiscard]] Duration get_duration() const {
    return Duration(std::max(video.duration_us, audio.duration_us));
  }
};

}  // namespace zephyr
