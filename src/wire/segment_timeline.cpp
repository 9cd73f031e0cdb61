#include "wire/segment_timeline.h"

#include <ranges>

#include "base/timeline_normalizer.h"
#include "media/audio_record.h"
#include "media/display_orientation.h"
#include "media/metadata_units.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

constexpr uint64_t media_info_version = 1;
/// The duration of a frame where no neighbor tells it.
constexpr Duration default_frame_duration = 20ms;
/// Below `max_decode_time_regression`, so that an overestimated end is not taken for a reset.
constexpr Duration max_frame_duration = 400ms;
/// Keeps sums of timestamps from overflowing.
constexpr Duration max_start_time{int64_t{1} << 52};
/// In place of the audio's keyframe position, which nothing reads. Every release stores that byte.
constexpr KeyframePosition mixed_audio_marker{3};

bool has_audio_format_change(std::span<const MediaFrame> frames) {
  const CodecConfiguration* previous = nullptr;
  for (const MediaFrame& frame : frames) {
    const CodecConfiguration* configuration = frame.configuration.get();
    if (frame.track != Track::audio || configuration == nullptr || configuration == previous ||
        configuration->audio_codec == Codec::none) {
      continue;
    }
    if (previous != nullptr && !has_same_audio_format(*previous, *configuration)) {
      return true;
    }
    previous = configuration;
  }
  return false;
}

/// Empty unless `track` has two frames.
std::optional<Duration> find_median_interval(std::span<const MediaFrame> frames, Track track) {
  std::optional<Duration> last_time;
  std::vector<Duration> intervals;
  for (const MediaFrame& frame : frames) {
    if (frame.track == track) {
      if (last_time) {
        intervals.push_back(frame.decode_time - *last_time);
      }
      last_time = frame.decode_time;
    }
  }
  if (intervals.empty()) {
    return std::nullopt;
  }
  const auto median = intervals.begin() + (std::ssize(intervals) - 1) / 2;
  std::ranges::nth_element(intervals, median);
  return *median;
}

/// Of the video frame that follows `frames`; `Duration::max()` if a pause precedes it. At a low
/// frame rate, B-frames alone give the last frame a composition offset of seconds.
Duration estimate_next_decode_time(std::span<const MediaFrame> frames) {
  // A pyramid of 16 B-frames.
  constexpr int max_reordered_frame_count = 18;
  Duration last_offset{};
  Duration end_time = Duration::min();
  for (const MediaFrame& frame : frames) {
    last_offset = frame.track == Track::video ? frame.composition_offset : last_offset;
    end_time = std::max(end_time, frame.decode_time + 1ms);
  }
  const Duration interval = find_median_interval(frames, Track::video).value_or(0s);
  return last_offset > max_reordered_frame_count * interval ? Duration::max() : end_time;
}

/// An encoder that reorders frames gives the first ones after a pause decode times from before it.
/// This moves them to the end of the pause, so that the frame that lasts is the one on the screen.
void delay_early_decode_times(std::vector<MediaFrame>& frames) {
  // A pyramid of B-frames delays the presentation by two frames, however long those last.
  const Duration max_reordering_delay =
      std::max<Duration>(1s, 3 * find_median_interval(frames, Track::video).value_or(0s));
  Duration next_presentation_time = Duration::max();
  Duration next_decode_time = estimate_next_decode_time(frames);
  for (MediaFrame& frame : std::views::reverse(frames)) {
    if (frame.track != Track::video) {
      continue;
    }
    const Duration presentation_time = frame.decode_time + frame.composition_offset;
    next_presentation_time = std::min(next_presentation_time, presentation_time);
    if (const Duration delay = next_presentation_time - frame.decode_time;
        delay > max_reordering_delay && delay <= max_recorded_pause) {
      frame.decode_time = std::min(next_presentation_time - 100ms, next_decode_time - 1ms);
      frame.composition_offset = presentation_time - frame.decode_time;
    }
    next_decode_time = frame.decode_time;
  }
}

/// Of what an initialization segment takes from `keyframe` beside its record; 0 for nothing.
uint32_t compute_display_checksum(const MediaFrame& keyframe) {
  const DisplayOrientation orientation = read_display_orientation(keyframe);
  const std::string_view color_info =
      find_color_info_line(*keyframe.configuration, keyframe.payload.get_span());
  return (color_info.empty() ? 0 : compute_crc32c(to_byte_span(color_info))) ^
         (orientation.quarter_turns << 1 | int{orientation.is_mirrored});
}

TrackInfo compute_track_info(std::span<const MediaFrame> frames, Track track) {
  TrackInfo info;
  std::optional<Duration> last_time;
  uint32_t display_checksum = 0;
  for (const MediaFrame& frame : frames) {
    if (frame.track != track) {
      continue;
    }
    if (frame.is_keyframe && frame.configuration &&
        info.keyframe_position == KeyframePosition::none) {
      info.keyframe_position = last_time ? KeyframePosition::later : KeyframePosition::first;
      display_checksum = track == Track::video ? compute_display_checksum(frame) : 0;
    }
    if (!last_time) {
      info.start_time = frame.decode_time;
    }
    last_time = frame.decode_time;
  }
  if (!last_time) {
    return info;
  }
  const Duration frame_duration =
      std::clamp<Duration>(find_median_interval(frames, track).value_or(default_frame_duration),
                           1ms, max_frame_duration);
  info.duration_us = static_cast<uint32_t>(
      std::min<int64_t>((*last_time - info.start_time + frame_duration).count(), UINT32_MAX));
  if (const MediaFrame* middle = find_middle_frame(frames, track)) {
    const CodecConfiguration& configuration = *middle->configuration;
    const bool is_video = track == Track::video;
    info.codec = is_video ? configuration.video_codec : configuration.audio_codec;
    info.record_checksum = static_cast<uint16_t>(
        compute_crc32c(is_video ? configuration.video_record : configuration.audio_record) ^
        display_checksum);
  }
  return info;
}

}  // namespace

std::vector<MediaFrame> normalize_segment_frames(std::vector<MediaFrame> frames) {
  TimelineNormalizer timeline(max_recorded_pause);
  std::shared_ptr<const CodecConfiguration> configuration;
  for (MediaFrame& frame : frames) {
    timeline.normalize_frame(frame, TimePoint());
    if (frame.configuration) {
      configuration = frame.configuration;
    } else {
      frame.configuration = configuration;
    }
  }
  delay_early_decode_times(frames);
  return frames;
}

const MediaFrame* find_middle_frame(std::span<const MediaFrame> frames, Track track) {
  std::vector<const MediaFrame*> candidates;
  for (const MediaFrame& frame : frames) {
    if (frame.track == track && frame.configuration) {
      candidates.push_back(&frame);
    }
  }
  return candidates.empty() ? nullptr : candidates[candidates.size() / 2];
}

MediaInfo compute_media_info(std::vector<MediaFrame> frames) {
  frames = normalize_segment_frames(std::move(frames));
  MediaInfo info{
      {compute_track_info(frames, Track::video), compute_track_info(frames, Track::audio)}};
  if (has_audio_format_change(frames)) {
    info.audio.keyframe_position = mixed_audio_marker;
  }
  return info;
}

bool has_mixed_audio(const MediaInfo& info) {
  return info.audio.keyframe_position == mixed_audio_marker;
}

Duration correct_segment_duration(Duration header_duration, const MediaInfo& info) {
  constexpr Duration tolerance = 500ms;
  return std::chrono::abs(info.get_duration() - header_duration) > tolerance ? info.get_duration()
                                                                             : header_duration;
}

void write_media_info(ByteWriter& writer, const MediaInfo& info) {
  writer.write_uint<1>(media_info_version);
  for (const Track track : all_tracks) {
    writer.write_uint<8>(info[track].start_time.count());
    writer.write_uint<4>(info[track].duration_us);
    writer.write_uint<2>(info[track].record_checksum);
    writer.write_uint<1>(std::to_underlying(info[track].codec));
    writer.write_uint<1>(std::to_underlying(info[track].keyframe_position));
  }
}

bool is_valid_media_info(const MediaInfo& info) {
  return info.get_duration() > 0s && std::ranges::all_of(all_tracks, [&](Track track) {
           return info[track].start_time > -max_start_time &&
                  info[track].start_time < max_start_time;
         });
}

std::optional<MediaInfo> parse_media_info(ByteSpan bytes) {
  ByteReader reader(bytes);
  const bool has_version = reader.read_uint<1>() == media_info_version;
  MediaInfo info;
  for (const Track track : all_tracks) {
    info[track] = {Duration(reader.read_uint<8>()), static_cast<uint32_t>(reader.read_uint<4>()),
                   static_cast<uint16_t>(reader.read_uint<2>()),
                   static_cast<Codec>(reader.read_uint<1>()),
                   static_cast<KeyframePosition>(reader.read_uint<1>())};
  }
  return has_version && reader.is_valid() && is_valid_media_info(info) ? std::optional(info)
                                                                       : std::nullopt;
}

}  // namespace zephyr
