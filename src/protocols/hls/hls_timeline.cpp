#include "protocols/hls/hls_timeline.h"

#include <ranges>

#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr {
namespace {

/// An HLS segment ends after this time even during a pause of the video.
constexpr Duration max_paused_duration = 60s;
/// An HLS segment ends after this time even inside a group of pictures.
constexpr Duration max_joined_duration = 2 * max_paused_duration;
/// With the joined segments, this stays below `max_hls_segment_bytes`.
constexpr size_t max_reference_bytes = size_t{24} << 20;
/// Separates sessions, whose composition offsets can differ.
constexpr Duration session_spacing = 100ms;
/// The timeline starts at the first stored timestamp, so that it does not move when retention
/// deletes the start of a running broadcast. These bounds apply to it.
constexpr Duration min_origin = 0s;
constexpr Duration max_origin = std::chrono::days(365);

/// A stored segment, with its times on the playlist's timeline.
struct PlacedSegment {
  SegmentId id;
  size_t size_bytes = 0;
  MediaInfo info;
};

/// The stored segments of one HLS segment.
class SegmentGroup {
 public:
  explicit SegmentGroup(const PlacedSegment& first) : segments_(&first, 0) { extend_group(); }

  /// Adds the segment that follows the last one in memory.
  void extend_group() {
    segments_ = {segments_.data(), segments_.size() + 1};
    size_bytes_ += segments_.back().size_bytes;
    for (const Track track : all_tracks) {
      if (const TrackInfo& info = segments_.back().info[track]; info.has_frames()) {
        start_times[track] = start_times[track].value_or(info.start_time);
        end_times[track] = info.get_end_time();
      }
    }
  }

  [[nodiscard]] bool ends_before(const PlacedSegment& next) const {
    const Duration elapsed = next.info.get_start_time() - get_start_time();
    if (!is_consecutive(segments_.back().id, next.id) ||
        elapsed >= (next.info.video.has_frames() ? max_joined_duration : max_paused_duration) ||
        segments_.size() == max_joined_segment_count ||
        size_bytes_ + next.size_bytes > max_segment_bytes) {
      return true;
    }
    if (!end_times.video) {
      return elapsed >= max_track_skew;
    }
    return next.info.video.keyframe_position == KeyframePosition::first &&
           next.info.video.start_time - *end_times.video < max_video_frame_interval;
  }

  [[nodiscard]] bool starts_inside_group_of_pictures() const {
    const auto first = std::ranges::find_if(
        segments_, [](const PlacedSegment& segment) { return segment.info.video.has_frames(); });
    return first != segments_.end() &&
           first->info.video.keyframe_position != KeyframePosition::first;
  }

  [[nodiscard]] Duration get_start_time() const { return segments_.front().info.get_start_time(); }
  [[nodiscard]] std::span<const PlacedSegment> get_segments() const { return segments_; }

  /// Empty for a track without frames.
  TrackMap<std::optional<Duration>> start_times;
  TrackMap<std::optional<Duration>> end_times;

 private:
  std::span<const PlacedSegment> segments_;
  size_t size_bytes_ = 0;
};

bool is_same_session(const SegmentId& first, const SegmentId& second) {
  return first.generation == second.generation && first.start_nonce == second.start_nonce;
}

/// Segments keep their distance, except after a new session, a jump, a reset or an encoder restart.
std::vector<PlacedSegment> place_segments(std::span<const SegmentInfo> segments) {
  std::vector<PlacedSegment> placed;
  placed.reserve(segments.size());
  TrackMap<Duration> end_times;
  Duration offset{};
  TrackInfo last_video;
  for (const SegmentInfo& segment : segments) {
    MediaInfo info = segment.media_info.value();
    const Duration start_time = info.get_start_time();
    const Duration end_time = std::max(end_times.video, end_times.audio);
    const auto is_reset = [&](Track track) {
      return info[track].has_frames() &&
             info[track].start_time + offset < end_times[track] - max_decode_time_regression;
    };
    // At a new video configuration, Chromium leaves a hole where the last picture should stay.
    const bool has_new_video = info.video.has_frames() && last_video.has_frames() &&
                               info.video.record_checksum != last_video.record_checksum;
    const Duration max_pause = has_new_video ? session_spacing : max_recorded_pause;
    last_video = info.video.has_frames() ? info.video : last_video;
    if (placed.empty()) {
      offset = std::clamp(start_time, min_origin, max_origin) - start_time;
    } else if (!is_same_session(placed.back().id, segment.id)) {
      offset = end_time + session_spacing - start_time;
    } else if (start_time + offset > end_time + max_pause || start_time + offset < min_origin ||
               std::ranges::any_of(all_tracks, is_reset)) {
      offset = end_time - start_time;
    }
    for (const Track track : all_tracks) {
      if (info[track].has_frames()) {
        info[track].start_time += offset;
        end_times[track] = info[track].get_end_time();
      }
    }
    placed.push_back({segment.id, segment.size_bytes, info});
  }
  return placed;
}

/// Restores the positions that the segments had before retention deleted earlier ones.
void move_to_anchor(const HlsPlaylistPin& pin, std::span<PlacedSegment> segments) {
  const auto anchor = std::ranges::lower_bound(segments, pin.anchor_id, {}, &PlacedSegment::id);
  if (anchor == segments.end()) {
    return;
  }
  const Duration offset = std::max(pin.anchor_time - anchor->info.get_start_time(),
                                   min_origin - segments.front().info.get_start_time());
  for (PlacedSegment& segment : segments) {
    for (const Track track : all_tracks) {
      segment.info[track].start_time += offset;
    }
  }
}

std::vector<SegmentGroup> group_segments(std::span<const PlacedSegment> segments) {
  std::vector<SegmentGroup> groups;
  groups.reserve(segments.size());
  for (const PlacedSegment& segment : segments) {
    if (groups.empty() || groups.back().ends_before(segment)) {
      groups.emplace_back(segment);
    } else {
      groups.back().extend_group();
    }
  }
  return groups;
}

/// Returns the first of `segments` that can be a `TrackPlan::source`, or null.
const PlacedSegment* find_source(std::span<const PlacedSegment> segments, Track track) {
  const auto source = std::ranges::find_if(segments, [track](const PlacedSegment& segment) {
    return is_hls_codec(track, segment.info[track].codec) &&
           (track == Track::audio ||
            segment.info.video.keyframe_position != KeyframePosition::none);
  });
  return source == segments.end() ? nullptr : &*source;
}

Duration select_first_start_time(Track track, const SegmentGroup& group) {
  const Duration time = group.start_times[track].value_or(group.get_start_time());
  return time - group.get_start_time() <= max_track_skew ? time : group.get_start_time();
}

/// Returns where `track` passes from the previous HLS segment to `group`. It reads only the group's
/// first stored segment, so that the previous HLS segment is final as soon as that one exists.
Duration select_start_time(Track track, const SegmentGroup& group, Duration frames_end_time,
                           bool follows_interruption) {
  const Duration time = std::max(group.get_start_time(), frames_end_time);
  if (follows_interruption) {
    return time;
  }
  // The previous picture stays until the video resumes.
  const bool holds_picture = track == Track::video;
  if (const TrackInfo& info = group.get_segments().front().info[track];
      info.has_frames() &&
      info.start_time - time <= (holds_picture ? max_video_frame_interval : max_track_skew)) {
    return info.start_time;
  }
  return time - frames_end_time <= max_track_skew ? frames_end_time : time;
}

/// Divides the timeline of `track` among the entries, without an overlap.
void plan_track(Track track, const PlacedSegment* source, std::span<const SegmentGroup> groups,
                std::span<HlsPlaylistEntry> entries) {
  Duration frames_end_time{};
  TrackPlan* previous = nullptr;
  for (size_t index = 0; index < groups.size(); ++index) {
    const SegmentGroup& group = groups[index];
    HlsPlaylistEntry& entry = entries[index];
    Duration start_time =
        index == 0 ? select_first_start_time(track, group)
                   : select_start_time(track, group, frames_end_time, entry.follows_interruption);
    if (previous != nullptr) {
      previous->end_time = std::max(start_time, previous->start_time + 1ms);
      start_time = std::max(start_time, previous->end_time);
    }
    if (const PlacedSegment* own_source = find_source(group.get_segments(), track)) {
      source = own_source;
    }
    frames_end_time = group.end_times[track].value_or(frames_end_time);
    const Duration group_end_time =
        std::max(group.end_times.video.value_or(0s), group.end_times.audio.value_or(0s));
    const Duration end_time =
        group_end_time - frames_end_time > max_track_skew ? group_end_time : frames_end_time;
    previous = &entry.plan.tracks[track].emplace(
        TrackPlan{start_time, std::max(end_time, start_time + 1ms), source->id});
    entry.source_tracks[track] = source->info[track];
  }
}

/// A keyframe is repeated during a long pause, which resets the decoder. Video that resumes inside
/// its group of pictures therefore gets the stored segments of that group as references.
void assign_references(std::span<const SegmentGroup> groups, std::span<HlsPlaylistEntry> entries) {
  // Empty if the last keyframe is missing or beyond the limits.
  std::vector<ReferenceSegment> references;
  size_t size_bytes = 0;
  for (size_t index = 0; index < groups.size(); ++index) {
    HlsSegmentPlan& plan = entries[index].plan;
    if (entries[index].follows_interruption) {
      references.clear();
    }
    if (!plan.continues_video && groups[index].starts_inside_group_of_pictures()) {
      plan.references = references;
    }
    for (const PlacedSegment& segment : groups[index].get_segments()) {
      if (segment.info.video.keyframe_position != KeyframePosition::none) {
        references.clear();
        size_bytes = 0;
      } else if (references.empty() || !segment.info.video.has_frames()) {
        continue;
      }
      references.push_back({segment.id, segment.info.get_start_time()});
      size_bytes += segment.size_bytes;
      if (references.size() > max_joined_segment_count || size_bytes > max_reference_bytes) {
        references.clear();
      }
    }
  }
}

/// Players align the earliest frame of a segment with its position in the playlist.
void assign_durations(std::span<HlsPlaylistEntry> entries) {
  // Positions are rounded, not durations, so that the playlist's sum does not drift.
  const auto round_time = [](Duration time) -> Duration { return time - time % 1ms; };
  Duration end_time{};
  for (const Track track : all_tracks) {
    if (const auto& plan = entries.back().plan.tracks[track]) {
      end_time = std::max(end_time, round_time(plan->end_time));
    }
  }
  for (HlsPlaylistEntry& entry : std::views::reverse(entries)) {
    Duration start_time = end_time;
    for (const Track track : all_tracks) {
      if (const auto& plan = entry.plan.tracks[track]) {
        start_time = std::min(start_time, round_time(plan->start_time));
      }
    }
    entry.duration = std::exchange(end_time, start_time) - start_time;
  }
}

}  // namespace

bool is_consecutive(const SegmentId& previous, const SegmentId& next) {
  return is_same_session(previous, next) && previous.index + 1 == next.index;
}

std::vector<HlsPlaylistEntry> plan_hls_segments(std::span<const SegmentInfo> segments,
                                                const std::optional<HlsPlaylistPin>& pin,
                                                std::span<const Codec> omitted_audio_codecs) {
  std::vector<PlacedSegment> placed = place_segments(segments);
  for (PlacedSegment& segment : placed) {
    Codec& codec = segment.info.audio.codec;
    codec = std::ranges::count(omitted_audio_codecs, codec) > 0 ? Codec::none : codec;
  }
  if (pin) {
    move_to_anchor(*pin, placed);
  }
  TrackMap<const PlacedSegment*> sources;
  for (const Track track : all_tracks) {
    sources[track] = !pin || pin->has_track[track] ? find_source(placed, track) : nullptr;
  }
  if (sources.video == nullptr && sources.audio == nullptr) {
    return {};
  }
  const std::vector<SegmentGroup> groups = group_segments(placed);
  std::vector<HlsPlaylistEntry> entries(groups.size());
  for (size_t index = 0; index < groups.size(); ++index) {
    const SegmentGroup& group = groups[index];
    HlsPlaylistEntry& entry = entries[index];
    entry.plan.first_id = group.get_segments().front().id;
    for (const PlacedSegment& segment : group.get_segments()) {
      entry.plan.start_times.push_back(segment.info.get_start_time());
    }
    if (index > 0) {
      const SegmentGroup& previous = groups[index - 1];
      entry.follows_interruption =
          !is_consecutive(previous.get_segments().back().id, entry.plan.first_id);
      entry.plan.has_aligned_start = entry.follows_interruption;
      entries[index - 1].plan.has_aligned_end = entry.follows_interruption;
      entry.plan.continues_video =
          !entry.follows_interruption && previous.end_times.video &&
          group.starts_inside_group_of_pictures() &&
          group.start_times.video.value() - *previous.end_times.video < max_video_frame_interval;
    }
  }
  for (const Track track : all_tracks) {
    if (sources[track] != nullptr) {
      plan_track(track, sources[track], groups, entries);
    }
  }
  entries.back().plan.is_final = true;
  assign_references(groups, entries);
  assign_durations(entries);
  return entries;
}

}  // namespace zephyr
