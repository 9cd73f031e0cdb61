#include "wire/replay_timeline.h"

#include <span>

#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr {
namespace {

/// An entry ends after this time even during a pause of the video.
constexpr Duration max_paused_duration = 60s;
/// An entry ends after this time even inside a group of pictures.
constexpr Duration max_joined_duration = 2 * max_paused_duration;
/// Separates sessions, whose composition offsets can differ.
constexpr Duration session_spacing = 100ms;
/// The timeline starts at the first stored timestamp, within these bounds.
constexpr Duration min_origin = 0s;
constexpr Duration max_origin = std::chrono::days(365);
/// Of a gap whose duration is unknown: the default duration of a stored segment.
constexpr Duration assumed_gap_duration = 2s;

bool is_same_session(const SegmentId& first, const SegmentId& second) {
  return first.generation == second.generation && first.start_nonce == second.start_nonce;
}

bool is_consecutive(const SegmentId& previous, const SegmentId& next) {
  return is_same_session(previous, next) && previous.index + 1 == next.index;
}

bool is_interruption(const TimelineSegment& previous, const TimelineSegment& next) {
  return !is_consecutive(previous.id, next.id) || previous.has_media_info != next.has_media_info;
}

/// Segments keep their distance, except after a new session, a jump, a reset or an encoder restart.
Duration select_offset(const TimelineState& state, const SegmentId& id, const MediaInfo& info) {
  const Duration start_time = info.get_start_time();
  const Duration end_time = std::max(state.placed_end_times.video, state.placed_end_times.audio);
  if (state.segment_count == 0) {
    return std::clamp(start_time, min_origin, max_origin) - start_time;
  }
  if (!state.last_described_id || !is_same_session(*state.last_described_id, id)) {
    return end_time + session_spacing - start_time;
  }
  const Duration max_regression =
      !state.open_segments.empty() && state.open_segments.back().has_media_info
          ? max_decode_time_regression
          : 0s;
  const auto is_reset = [&](Track track) {
    return info[track].has_frames() &&
           info[track].start_time + state.offset < state.placed_end_times[track] - max_regression;
  };
  // At a new video configuration, Chromium leaves a hole where the last picture should stay.
  const bool has_new_video = info.video.has_frames() && state.last_video_checksum &&
                             info.video.record_checksum != state.last_video_checksum;
  const Duration max_pause = has_new_video ? session_spacing : max_recorded_pause;
  const Duration time = start_time + state.offset;
  return time > end_time + max_pause || time < min_origin ||
                 std::ranges::any_of(all_tracks, is_reset)
             ? end_time - start_time
             : state.offset;
}

TimelineSegment place_segment(TimelineState& state, const SegmentInfo& segment) {
  TimelineSegment placed{segment.id, segment.size_bytes, segment.media_info.has_value()};
  if (segment.media_info) {
    placed.info = *segment.media_info;
    state.offset = select_offset(state, segment.id, placed.info);
    state.last_described_id = segment.id;
    if (placed.info.video.has_frames()) {
      state.last_video_checksum = placed.info.video.record_checksum;
    }
    for (const Track track : all_tracks) {
      TrackInfo& info = placed.info[track];
      info.start_time = info.has_frames() ? info.start_time + state.offset : 0s;
    }
  } else {
    const Duration duration = segment.duration > 0s ? segment.duration : assumed_gap_duration;
    placed.info.video = placed.info.audio = {
        std::max(state.placed_end_times.video, state.placed_end_times.audio),
        static_cast<uint32_t>(std::min<int64_t>(duration.count(), UINT32_MAX))};
  }
  for (const Track track : all_tracks) {
    if (placed.info[track].has_frames()) {
      state.placed_end_times[track] = placed.info[track].get_end_time();
    }
  }
  return placed;
}

/// The stored segments of one entry.
struct SegmentGroup {
  explicit SegmentGroup(std::span<const TimelineSegment> members) : segments(members) {
    for (const TimelineSegment& segment : segments) {
      size_bytes += segment.size_bytes;
      if (!start_times.video && segment.info.video.has_frames()) {
        starts_inside_group_of_pictures =
            segment.has_media_info &&
            segment.info.video.keyframe_position != KeyframePosition::first;
      }
      for (const Track track : all_tracks) {
        if (const TrackInfo& info = segment.info[track]; info.has_frames()) {
          start_times[track] = start_times[track].value_or(info.start_time);
          end_times[track] = info.get_end_time();
        }
      }
    }
  }

  [[nodiscard]] bool ends_before(const TimelineSegment& next) const {
    const Duration elapsed = next.info.get_start_time() - get_start_time();
    if (is_interruption(segments.back(), next) || !next.has_media_info ||
        elapsed >= (next.info.video.has_frames() ? max_joined_duration : max_paused_duration) ||
        segments.size() >= max_joined_segment_count ||
        size_bytes + next.size_bytes > max_segment_bytes) {
      return true;
    }
    if (!end_times.video) {
      return elapsed >= max_track_skew;
    }
    return next.info.video.keyframe_position == KeyframePosition::first &&
           next.info.video.start_time - *end_times.video < max_video_frame_interval;
  }

  [[nodiscard]] std::optional<TrackSource> find_source(
      Track track, AudioSelection selection = AudioSelection::all) const {
    for (const TimelineSegment& segment : segments) {
      if (is_track_source(track, segment.info) &&
          (track == Track::video || is_selected_codec(selection, segment.info.audio.codec))) {
        const TrackInfo& info = segment.info[track];
        return TrackSource{segment.id, info.codec, info.record_checksum};
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] Duration get_start_time() const { return segments.front().info.get_start_time(); }

  std::span<const TimelineSegment> segments;
  size_t size_bytes = 0;
  bool starts_inside_group_of_pictures = false;
  /// Empty for a track without frames.
  TrackMap<std::optional<Duration>> start_times;
  TrackMap<std::optional<Duration>> end_times;
};

Duration select_first_start_time(Track track, const SegmentGroup& group) {
  const Duration time = group.start_times[track].value_or(group.get_start_time());
  return time - group.get_start_time() <= max_track_skew ? time : group.get_start_time();
}

Duration select_last_end_time(const SegmentGroup& group, Duration frames_end_time) {
  const Duration time =
      std::max(group.end_times.video.value_or(0s), group.end_times.audio.value_or(0s));
  return time - frames_end_time > max_track_skew ? time : frames_end_time;
}

/// Returns where `track` passes to the entry that `next` starts.
Duration select_boundary(Track track, const TimelineSegment& next, Duration frames_end_time,
                         bool is_interrupted) {
  const Duration time = std::max(next.info.get_start_time(), frames_end_time);
  if (is_interrupted) {
    return time;
  }
  // The previous picture stays until the video resumes.
  const bool holds_picture = track == Track::video;
  if (const TrackInfo& info = next.info[track];
      info.has_frames() &&
      info.start_time - time <= (holds_picture ? max_video_frame_interval : max_track_skew)) {
    return info.start_time;
  }
  return time - frames_end_time <= max_track_skew ? frames_end_time : time;
}

/// A keyframe is repeated during a long pause, which resets the decoder. Video that resumes inside
/// its group of pictures therefore gets the stored segments of that group as references.
void assign_references(TimelineState& state, const SegmentGroup& group, JoinedEntry& entry) {
  std::vector<ReferenceSegment>& references = state.references;
  if (entry.follows_interruption) {
    references.clear();
  } else if (group.starts_inside_group_of_pictures) {
    entry.continues_video =
        state.has_previous_video &&
        group.start_times.video.value() - state.frames_end_times.video < max_video_frame_interval;
    if (!entry.continues_video) {
      entry.references = references;
    }
  }
  for (const TimelineSegment& segment : group.segments) {
    if (segment.info.video.keyframe_position != KeyframePosition::none) {
      references.clear();
      state.reference_bytes = 0;
    } else if (references.empty() || !segment.info.video.has_frames()) {
      continue;
    }
    references.push_back({segment.id, segment.info.get_start_time()});
    state.reference_bytes += segment.size_bytes;
    if (references.size() > max_joined_segment_count ||
        state.reference_bytes > max_reference_bytes) {
      references.clear();
    }
  }
  state.has_previous_video = group.end_times.video.has_value();
}

/// Returns true if `next` has another configuration than `source`, which it then replaces.
bool update_source(std::optional<TrackSource>& source, const std::optional<TrackSource>& next) {
  const bool is_changed = source && next && !source->has_same_configuration(*next);
  source = next ? next : source;
  return is_changed;
}

/// hls.js can leave a hole at a discontinuity, so a playlist has none for audio that it omits.
void assign_sources(TimelineState& state, const SegmentGroup& group, AudioSelection selection,
                    JoinedEntry& entry) {
  const bool has_new_video = update_source(state.video_source, group.find_source(Track::video));
  for (size_t index = 0; index < audio_selection_count; ++index) {
    const bool has_new_audio =
        update_source(state.audio_sources[index],
                      group.find_source(Track::audio, static_cast<AudioSelection>(index)));
    state.discontinuity_numbers[index] +=
        entry.follows_interruption || has_new_video || has_new_audio ? 1 : 0;
  }
  entry.sources = {state.video_source, state.audio_sources[std::to_underlying(selection)]};
  entry.discontinuity_number = state.discontinuity_numbers[std::to_underlying(selection)];
}

void assign_intervals(TimelineState& state, const SegmentGroup& group, const TimelineSegment* next,
                      JoinedEntry& entry) {
  for (const Track track : all_tracks) {
    entry.start_times[track] =
        state.start_times ? (*state.start_times)[track] : select_first_start_time(track, group);
    Duration& frames_end_time = state.frames_end_times[track];
    frames_end_time = group.end_times[track].value_or(frames_end_time);
    entry.end_times[track] =
        std::max(entry.start_times[track] + 1ms,
                 next == nullptr
                     ? select_last_end_time(group, frames_end_time)
                     : select_boundary(track, *next, frames_end_time, entry.precedes_interruption));
  }
  state.start_times = entry.end_times;
  // Players align the earliest frame of a segment with its position in the playlist.
  const auto [first_end, last_end] = std::minmax(entry.end_times.video, entry.end_times.audio);
  using std::chrono::milliseconds;
  entry.duration =
      std::chrono::floor<milliseconds>(next == nullptr ? last_end : first_end) -
      std::chrono::floor<milliseconds>(std::min(entry.start_times.video, entry.start_times.audio));
}

/// Ends the entry of `group`, the open segments of `state`, before `next`, which can be null.
JoinedEntry close_entry(TimelineState& state, const SegmentGroup& group,
                        const TimelineSegment* next, AudioSelection selection) {
  JoinedEntry entry{
      .first_id = group.segments.front().id,
      .first_position = state.segment_count - group.segments.size(),
      .sequence_numbers = state.sequence_numbers,
      .follows_interruption = state.follows_interruption,
      .precedes_interruption = next != nullptr && is_interruption(group.segments.back(), *next),
      .is_final = next == nullptr};
  for (const TimelineSegment& segment : group.segments) {
    if (segment.has_media_info) {
      entry.segment_start_times.push_back(segment.info.get_start_time());
    }
  }
  assign_references(state, group, entry);
  assign_sources(state, group, selection, entry);
  assign_intervals(state, group, next, entry);
  entry.numbered_duration = entry.duration;
  state.broadcast_duration += entry.duration;
  for (size_t index = 0; index < target_durations.size(); ++index) {
    state.sequence_numbers[index] += count_slices(entry.duration, target_durations[index]);
  }
  state.follows_interruption = entry.precedes_interruption;
  state.open_segments.clear();
  return entry;
}

}  // namespace

bool is_selected_codec(AudioSelection selection, Codec codec) {
  switch (selection) {
    case AudioSelection::all:
      return true;
    case AudioSelection::aac_and_opus:
      return codec != Codec::mp3;
    case AudioSelection::aac:
      return codec == Codec::aac;
    case AudioSelection::mp3:
      return codec == Codec::mp3;
    case AudioSelection::opus:
      return codec == Codec::opus;
    case AudioSelection::none:
      break;
  }
  return false;
}

bool is_hls_codec(Track track, Codec codec) {
  return track == Track::video ? codec == Codec::h264 || codec == Codec::hevc || codec == Codec::av1
                               : codec == Codec::aac || codec == Codec::opus || codec == Codec::mp3;
}

bool is_track_source(Track track, const MediaInfo& info) {
  return is_hls_codec(track, info[track].codec) &&
         (track == Track::audio || info.video.keyframe_position != KeyframePosition::none);
}

int64_t count_slices(Duration duration, std::chrono::seconds target) {
  return 1 + std::max<Duration>(duration - 500ms, 0s) / target;
}

bool starts_next_part(const TimelineState& state, const TimelineEntry& segment) {
  if (state.open_segments.empty()) {
    return false;
  }
  const SegmentId& previous_id = state.open_segments.back().id;
  return previous_id.generation != segment.info.id.generation ||
         (segment.is_late && !(state.is_late && is_consecutive(previous_id, segment.info.id)));
}

JoinedEntry close_part(TimelineState& state, AudioSelection selection) {
  const Duration end_time = std::max(state.placed_end_times.video, state.placed_end_times.audio);
  // Its index 0 is consecutive to no segment.
  TimelineSegment next;
  next.info.video = next.info.audio = {
      end_time + (state.open_segments.back().has_media_info ? session_spacing : 0s), 1};
  state.last_described_id.reset();
  return close_entry(state, SegmentGroup(state.open_segments), &next, selection);
}

std::optional<JoinedEntry> append_to_timeline(TimelineState& state, const TimelineEntry& segment,
                                              AudioSelection selection) {
  std::optional<JoinedEntry> entry;
  if (starts_next_part(state, segment)) {
    entry = close_part(state, selection);
    if (entry->first_id.generation != segment.info.id.generation) {
      state.broadcast_duration = 0s;
    }
  }
  state.is_late = segment.is_late;
  const TimelineSegment placed = place_segment(state, segment.info);
  if (!state.open_segments.empty()) {
    if (const SegmentGroup group(state.open_segments); group.ends_before(placed)) {
      entry = close_entry(state, group, &placed, selection);
    }
  }
  state.open_segments.push_back(placed);
  ++state.segment_count;
  return entry;
}

JoinedEntry finish_timeline(TimelineState state, AudioSelection selection) {
  TimelineState continued_state = state;
  JoinedEntry entry = close_entry(state, SegmentGroup(state.open_segments), nullptr, selection);
  entry.numbered_duration = close_part(continued_state, selection).duration;
  entry.is_open = true;
  return entry;
}

}  // namespace zephyr
