#include "protocols/hls/hls_segment_builder.h"

#include <ranges>

#include "media/audio_format.h"
#include "media/audio_record.h"
#include "media/opus_format.h"
#include "media/recovery_point.h"
#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr {
namespace {

/// Players bridge a shorter gap.
constexpr Duration min_filled_gap = 100ms;
/// Bounds the work that a URL can cause. No ordinary segment is this long.
constexpr Duration max_filled_duration = 10min;
/// Decoders need several frames before they output one, so a keyframe is repeated this often, but
/// less often where that exceeds `max_filler_bytes_per_second`.
constexpr Duration min_filler_interval = 200ms;
constexpr double max_filler_bytes_per_second = 256 << 10;
/// A longer pause before a keyframe is filled.
constexpr Duration max_held_duration = 2 * max_video_frame_interval;
/// Frames that are further apart than this are not alike enough to stand in for each other.
constexpr Duration max_moved_span = 1s;
constexpr Duration min_frame_interval = 1ms;
/// Divides all `target_durations`, and is below `max_video_frame_interval`.
constexpr Duration slice_step = 5s;

Codec get_codec(const MediaFrame& frame) {
  if (!frame.configuration) {
    return Codec::none;
  }
  return frame.track == Track::video ? frame.configuration->video_codec
                                     : frame.configuration->audio_codec;
}

Duration get_presentation_time(const MediaFrame& frame) {
  return frame.decode_time + frame.composition_offset;
}

void set_times(MediaFrame& frame, Duration decode_time, Duration presentation_time) {
  frame.decode_time = decode_time;
  frame.composition_offset = presentation_time - decode_time;
}

/// Appends the frames of the track of `source`, with `stored` moved to `start_time`.
void append_frames(const std::vector<MediaFrame>& stored, Duration start_time,
                   const MediaFrame& source, std::vector<MediaFrame>& frames) {
  const Duration offset =
      start_time - std::ranges::min_element(stored, {}, &MediaFrame::decode_time)->decode_time;
  for (const MediaFrame& frame : stored) {
    if (frame.track == source.track && !frame.payload.empty()) {
      auto configuration = frame.configuration ? frame.configuration
                           : frames.empty()    ? source.configuration
                                               : frames.back().configuration;
      frames.push_back(frame);
      frames.back().decode_time += offset;
      frames.back().configuration = std::move(configuration);
    }
  }
}

/// Returns the frames of the track of `source` on the playlist's timeline.
std::vector<MediaFrame> collect_frames(const HlsSegmentPlan& plan, const StoredFrames& segments,
                                       const MediaFrame& source) {
  std::vector<MediaFrame> frames;
  SegmentId id = plan.first_id;
  for (const Duration start_time : plan.start_times) {
    append_frames(segments.at(id), start_time, source, frames);
    ++id.index;
  }
  return frames;
}

/// Returns the video of `plan.references` from its last keyframe; nothing if there is none in the
/// codec of `source`.
std::vector<MediaFrame> collect_references(const HlsSegmentPlan& plan, const StoredFrames& segments,
                                           const MediaFrame& source) {
  std::vector<MediaFrame> frames;
  for (const ReferenceSegment& reference : plan.references) {
    append_frames(segments.at(reference.id), reference.start_time, source, frames);
  }
  const auto keyframe =
      std::ranges::find(std::views::reverse(frames), true, &MediaFrame::is_keyframe);
  if (keyframe == frames.rend() || get_codec(*keyframe) != get_codec(source)) {
    return {};
  }
  return {std::prev(keyframe.base()), frames.end()};
}

/// Inserts `references`, `min_frame_interval` apart, at the time of the first of `frames`. The
/// first frames are late by the inserted time, and catch up at twice their rate.
void prepend_references(std::vector<MediaFrame> references, std::vector<MediaFrame>& frames) {
  // The reordering depth of H.264 and HEVC is at most 16; no composition offset becomes negative.
  constexpr int max_reordered_frame_count = 16;
  const Duration start_time = frames.front().decode_time;
  const Duration inserted_time =
      min_frame_interval * (std::ssize(references) + max_reordered_frame_count);
  const auto move_time = [&](Duration time) {
    return std::max(time, start_time + inserted_time + (time - start_time) / 2);
  };
  for (MediaFrame& frame : frames) {
    set_times(frame, move_time(frame.decode_time), move_time(get_presentation_time(frame)));
  }
  std::vector<Duration> sorted_times(references.size());
  std::ranges::transform(references, sorted_times.begin(), get_presentation_time);
  std::ranges::sort(sorted_times);
  Duration decode_time = start_time;
  for (MediaFrame& frame : references) {
    const Duration time = get_presentation_time(frame);
    const auto rank = std::ranges::lower_bound(sorted_times, time) - sorted_times.begin();
    // An encoder with B-frames outputs the first frames after a pause with earlier decode times.
    set_times(frame, decode_time,
              time >= start_time
                  ? move_time(time)
                  : start_time + min_frame_interval * (rank + max_reordered_frame_count));
    decode_time += min_frame_interval;
  }
  frames.insert(frames.begin(), references.begin(), references.end());
}

/// Frames can be decoded before a pause and presented after it. If the pause continues beyond
/// `end_time`, this presents them before it, or a player would extend the segment to their times.
void advance_late_presentation_times(std::vector<MediaFrame>& frames, Duration end_time) {
  const auto is_late = [&](const MediaFrame& frame) {
    return get_presentation_time(frame) > end_time && frame.composition_offset > max_held_duration;
  };
  Duration first_late_time = Duration::max();
  Duration last_time = frames.back().decode_time;
  for (const MediaFrame& frame : frames) {
    if (is_late(frame)) {
      first_late_time = std::min(first_late_time, get_presentation_time(frame));
    } else {
      last_time = std::max(last_time, get_presentation_time(frame));
    }
  }
  for (MediaFrame& frame : frames) {
    if (is_late(frame)) {
      frame.composition_offset -= first_late_time - last_time - min_frame_interval;
    }
  }
}

/// Makes the decode times rise within the interval of `plan`.
void clamp_decode_times(std::vector<MediaFrame>& frames, const TrackPlan& plan) {
  Duration bound = plan.start_time;
  for (MediaFrame& frame : frames) {
    frame.decode_time = std::max(frame.decode_time, bound);
    bound = frame.decode_time + min_frame_interval;
  }
  bound = plan.end_time;
  for (MediaFrame& frame : std::views::reverse(frames)) {
    bound = frame.decode_time = std::min(frame.decode_time, bound - min_frame_interval);
  }
}

/// Appends silence in the format of `model` for the interval from `start_time` to `end_time`.
void append_silence(std::vector<MediaFrame>& output, MediaFrame model, Duration start_time,
                    Duration end_time) {
  const AudioFormat format = parse_audio_format(model);
  model.payload = SharedBytes(format.silent_frame);
  model.composition_offset = 0s;
  const Duration last_time = end_time - format.compute_duration(1) / 2;
  for (int64_t index = 0; !model.payload.empty(); ++index) {
    model.decode_time = start_time + format.compute_duration(index);
    if (model.decode_time > last_time) {
      break;
    }
    output.push_back(model);
  }
}

std::vector<MediaFrame> fill_audio_pauses(const std::vector<MediaFrame>& frames,
                                          const MediaFrame& source, const TrackPlan& plan) {
  std::vector<MediaFrame> output;
  const auto fill_until = [&](Duration time) {
    if (output.empty()) {
      append_silence(output, source, plan.start_time, time);
    } else if (const MediaFrame& last = output.back(); time - last.decode_time > min_filled_gap) {
      const Duration duration = get_codec(last) == Codec::opus
                                    ? get_opus_packet_duration(last.payload.get_span())
                                    : parse_audio_format(last).compute_duration(1);
      append_silence(output, last, last.decode_time + std::max(duration, min_frame_interval), time);
    }
  };
  for (const MediaFrame& frame : frames) {
    fill_until(frame.decode_time);
    output.push_back(frame);
  }
  fill_until(plan.end_time);
  return output;
}

/// A repeated keyframe resets the decoder, so it can only precede another keyframe.
std::vector<MediaFrame> fill_video_pauses(const std::vector<MediaFrame>& frames,
                                          MediaFrame keyframe, const TrackPlan& plan) {
  std::vector<MediaFrame> output;
  Duration last_presentation_time = plan.start_time;
  const auto fill_until = [&](Duration time) {
    const Duration interval = std::clamp(
        from_seconds(static_cast<double>(keyframe.payload.size()) / max_filler_bytes_per_second),
        min_filler_interval, max_video_frame_interval);
    if (!output.empty() && time - last_presentation_time <= max_held_duration) {
      return;
    }
    keyframe.composition_offset = 0s;
    keyframe.decode_time =
        output.empty() ? plan.start_time : last_presentation_time + max_video_frame_interval / 2;
    for (; keyframe.decode_time + min_filled_gap < time; keyframe.decode_time += interval) {
      output.push_back(keyframe);
    }
  };
  for (const MediaFrame& frame : frames) {
    if (frame.is_keyframe) {
      fill_until(frame.decode_time);
      keyframe = frame;
    }
    output.push_back(frame);
    last_presentation_time =
        std::max(last_presentation_time,
                 frame.decode_time + std::max<Duration>(frame.composition_offset, 0s));
  }
  fill_until(plan.end_time);
  return output;
}

/// Returns the time that the offsets of `plan.slice` refer to, if `plan` has a track.
std::optional<Duration> find_slice_origin(const HlsSegmentPlan& plan) {
  std::optional<Duration> origin;
  for (const Track track : all_tracks) {
    if (const auto& track_plan = plan.tracks[track]) {
      origin = std::min(origin.value_or(Duration::max()), track_plan->start_time);
    }
  }
  return origin;
}

/// Divides each pause that exceeds `max_video_frame_interval` among the last frames before it, so
/// the picture freezes a frame earlier and advances once in each part. Later frames keep their
/// times.
void divide_video_pauses(std::vector<MediaFrame>& frames, Duration end_time) {
  for (size_t next = 1; next <= frames.size(); ++next) {
    const Duration resume_time = next < frames.size() ? frames[next].decode_time : end_time;
    const Duration pause = resume_time - frames[next - 1].decode_time;
    const auto step_count = static_cast<size_t>((pause - 1us) / max_video_frame_interval);
    if (step_count == 0 || step_count >= next ||
        frames[next - 1].decode_time - frames[next - 1 - step_count].decode_time > max_moved_span) {
      continue;
    }
    std::vector<Duration> step_times;
    for (size_t index = next - step_count; index < next; ++index) {
      step_times.push_back(frames[index].decode_time);
    }
    // One rising function moves both timestamps, which keeps the order of reordered frames.
    const auto move_time = [&](Duration time) {
      const auto count = std::ranges::upper_bound(step_times, time) - step_times.begin();
      return time - step_times.back() < pause / std::ssize(step_times) / 2
                 ? time + pause * count / (std::ssize(step_times) + 1)
                 : time;
    };
    for (MediaFrame& frame : std::span(frames).first(next)) {
      set_times(frame, move_time(frame.decode_time), move_time(get_presentation_time(frame)));
    }
  }
}

/// hls.js shifts the playlist if the video of a segment starts late, or is presented beyond its
/// end. So the last frames before a pause move to the slice boundaries in it, and to the times
/// halfway between, and are presented at once. `boundary` is any one of those times.
void anchor_video_at_slice_boundaries(std::vector<MediaFrame>& frames, Duration boundary,
                                      Duration end_time) {
  for (size_t next = 1; next <= frames.size(); ++next) {
    const Duration last_time = frames[next - 1].decode_time;
    const Duration resume_time = next < frames.size() ? frames[next].decode_time : end_time;
    const Duration first_time =
        last_time + slice_step - ((last_time - boundary) % slice_step + slice_step) % slice_step;
    const Duration span = resume_time - max_track_skew - first_time;
    const auto step_count = static_cast<size_t>(1 + span / slice_step);
    if (span <= 0s || step_count >= next ||
        last_time - frames[next - 1 - step_count].decode_time > max_moved_span) {
      continue;
    }
    Duration time = first_time;
    for (MediaFrame& frame : std::span(frames).subspan(next - step_count, step_count)) {
      set_times(frame, time, time);
      time += slice_step;
    }
    time = first_time;
    for (MediaFrame& frame : std::views::reverse(std::span(frames).first(next - step_count))) {
      if (get_presentation_time(frame) >= first_time) {
        time = std::max(time - min_frame_interval, frame.decode_time);
        set_times(frame, frame.decode_time, time);
      }
    }
  }
}

/// At a discontinuity, hls.js joins the next decode time to the last presentation time of either
/// track, and Chromium freezes for 3 s at a hole in the video. So this presents a first keyframe
/// that is at most `max_track_skew` late at `start_time`.
void align_first_frame(std::vector<MediaFrame>& frames, Duration start_time) {
  if (!frames.empty() && frames.front().decode_time - start_time <= max_track_skew) {
    set_times(frames.front(), start_time,
              std::min(start_time, get_presentation_time(frames.front())));
  }
}

/// Makes the presentation of `track` end at its `end_time`; see `align_first_frame`. A frame is
/// presented for as long as its decode time lasts.
void align_last_frames(HlsTrack& track) {
  std::vector<MediaFrame*> frames;
  frames.reserve(track.frames.size());
  for (MediaFrame& frame : track.frames) {
    frames.push_back(&frame);
  }
  std::ranges::stable_sort(frames, {},
                           [](const MediaFrame* frame) { return get_presentation_time(*frame); });
  Duration bound = track.end_time;
  for (MediaFrame* frame : std::views::reverse(frames)) {
    const Duration duration = frame == &track.frames.back()
                                  ? min_frame_interval
                                  : frame[1].decode_time - frame->decode_time;
    bound = std::min(
        {get_presentation_time(*frame), bound - min_frame_interval, track.end_time - duration});
    frame->composition_offset = bound - frame->decode_time;
  }
  if (!frames.empty()) {
    track.end_time -= std::max<Duration>(track.frames.back().composition_offset, 0s);
  }
}

/// hls.js ends a playlist only once its last segment is buffered in both tracks. If the composition
/// offset puts all of `video` beyond `audio_plan`, this extends that plan to the first picture.
void extend_audio_to_video(const HlsTrack& video, TrackPlan& audio_plan) {
  constexpr Duration min_overlap = 10ms;
  if (video.frames.empty()) {
    return;
  }
  const Duration time =
      get_presentation_time(std::ranges::min(video.frames, {}, get_presentation_time)) +
      min_overlap;
  if (audio_plan.end_time < time) {
    audio_plan.end_time = time + min_filled_gap;
  }
}

/// Lets a browser seek in video with intra refresh.
void mark_recovery_points(std::vector<MediaFrame>& frames) {
  for (MediaFrame& frame : frames) {
    if (Bytes payload = encode_recovery_prefix(frame, *frame.configuration); !payload.empty()) {
      ByteWriter(payload).write_bytes(frame.payload.get_span());
      frame.payload = SharedBytes(std::move(payload));
    }
  }
}

/// Removes the AAC frames that a decoder cannot read with the channel layout of `source`. Mono and
/// stereo are interchangeable.
void remove_incompatible_layouts(std::vector<MediaFrame>& frames, const MediaFrame& source) {
  const auto count_channels = [](const MediaFrame& frame) {
    return std::max<uint8_t>(parse_audio_format(frame).channel_count, 2);
  };
  const uint8_t source_channel_count = count_channels(source);
  std::shared_ptr<const CodecConfiguration> compared_configuration;
  bool is_incompatible = false;
  std::erase_if(frames, [&](const MediaFrame& frame) {
    if (frame.configuration != compared_configuration) {
      compared_configuration = frame.configuration;
      is_incompatible =
          get_codec(frame) == Codec::aac && count_channels(frame) != source_channel_count;
    }
    return is_incompatible;
  });
}

HlsTrack build_track(const HlsSegmentPlan& plan, const TrackPlan& track_plan,
                     const StoredFrames& segments, const MediaFrame& source,
                     bool has_fixed_audio_configuration, bool has_fixed_channel_layout) {
  const bool is_video = source.track == Track::video;
  std::vector<MediaFrame> frames = collect_frames(plan, segments, source);
  // Consecutive frames share their configuration, so each record is compared once.
  std::shared_ptr<const CodecConfiguration> compared_configuration;
  bool has_other_record = false;
  std::erase_if(frames, [&](const MediaFrame& frame) {
    if (get_codec(frame) != get_codec(source)) {
      return true;
    }
    if (!is_video && has_fixed_audio_configuration &&
        frame.configuration != compared_configuration) {
      compared_configuration = frame.configuration;
      has_other_record = !has_same_audio_format(*frame.configuration, *source.configuration);
    }
    return has_other_record;
  });
  if (has_fixed_channel_layout && get_codec(source) == Codec::aac) {
    remove_incompatible_layouts(frames, source);
  }
  if (is_video && !frames.empty()) {
    if (auto references = collect_references(plan, segments, source); !references.empty()) {
      prepend_references(std::move(references), frames);
    }
    advance_late_presentation_times(frames, track_plan.end_time);
  }
  if (is_video && !plan.continues_video) {
    frames.erase(frames.begin(), std::ranges::find(frames, true, &MediaFrame::is_keyframe));
  }
  mark_recovery_points(frames);
  clamp_decode_times(frames, track_plan);
  if (is_video && plan.has_aligned_start) {
    align_first_frame(frames, track_plan.start_time);
  }
  if (track_plan.end_time - track_plan.start_time > max_filled_duration) {
    return {std::move(frames), track_plan.end_time};
  }
  if (is_video) {
    frames = fill_video_pauses(frames, source, track_plan);
    if (const auto& slice = plan.slice) {
      anchor_video_at_slice_boundaries(
          frames, find_slice_origin(plan).value() + slice->end_offset.value_or(slice->start_offset),
          track_plan.end_time);
    }
    divide_video_pauses(frames, track_plan.end_time);
  } else {
    frames = fill_audio_pauses(frames, source, track_plan);
  }
  HlsTrack track{std::move(frames), track_plan.end_time};
  if (is_video && plan.has_aligned_end) {
    align_last_frames(track);
  }
  return track;
}

/// Removes the frames that other slices have.
void cut_slice(const HlsSlice& slice, Duration origin, TrackMap<HlsTrack>& tracks) {
  for (const Track track : all_tracks) {
    std::vector<MediaFrame>& frames = tracks[track].frames;
    const auto find_frame = [&](Duration offset) {
      return std::ranges::find_if(
          frames, [&](const MediaFrame& frame) { return frame.decode_time - origin >= offset; });
    };
    if (const auto end = find_frame(slice.end_offset.value_or(Duration::max()));
        end != frames.end()) {
      tracks[track].end_time = end->decode_time;
      frames.erase(end, frames.end());
    }
    frames.erase(frames.begin(), find_frame(slice.start_offset));
  }
}

/// Returns an upper bound of the record bytes that a muxer reads or copies: those of both tracks,
/// at each video keyframe and each new configuration.
size_t count_repeated_record_bytes(const TrackMap<HlsTrack>& tracks) {
  size_t repetition_count = 0;
  size_t record_bytes = 0;
  for (const Track track : all_tracks) {
    const CodecConfiguration* previous = nullptr;
    size_t max_record_bytes = 0;
    for (const MediaFrame& frame : tracks[track].frames) {
      const CodecConfiguration* configuration = frame.configuration.get();
      if (std::exchange(previous, configuration) != configuration ||
          (track == Track::video && frame.is_keyframe)) {
        ++repetition_count;
        max_record_bytes =
            std::max(max_record_bytes, track == Track::video ? configuration->video_record.size()
                                                             : configuration->audio_record.size());
      }
    }
    record_bytes += max_record_bytes;
  }
  return repetition_count * record_bytes;
}

}  // namespace

Result<StoredFrames> parse_stored_segments(const StoredSegments& segments) {
  StoredFrames frames;
  size_t remaining_frame_count = max_hls_frame_count;
  for (const auto& [id, bytes] : segments) {
    Result<Segment> segment = parse_segment(bytes, remaining_frame_count);
    if (!segment) {
      return make_error("cannot convert segment {} for HLS: {}; use `zephyr replay`",
                        format_segment_id(id), segment.error().message);
    }
    remaining_frame_count -= segment->frames.size();
    frames[id] = normalize_segment_frames(std::move(segment->frames));
  }
  return frames;
}

Result<MediaFrame> find_source_frame(std::span<const MediaFrame> frames, Track track) {
  const MediaFrame* source = find_middle_frame(frames, track);
  if (source != nullptr && track == Track::video) {
    const auto keyframe = std::ranges::find_if(frames, [&](const MediaFrame& frame) {
      return frame.track == track && frame.is_keyframe && get_codec(frame) == get_codec(*source);
    });
    source = keyframe == frames.end() ? nullptr : &*keyframe;
  }
  if (source == nullptr || !is_hls_codec(track, get_codec(*source))) {
    return make_error("the segment has no {} that HLS can carry; use `zephyr replay`",
                      get_track_name(track));
  }
  return *source;
}

Result<std::vector<MediaFrame>> find_source_frames(const HlsSegmentPlan& plan,
                                                   const StoredFrames& segments) {
  std::vector<MediaFrame> frames;
  for (const Track track : all_tracks) {
    if (const auto& track_plan = plan.tracks[track]) {
      Result<MediaFrame> frame = find_source_frame(segments.at(track_plan->source), track);
      if (!frame) {
        return std::unexpected(frame.error());
      }
      frames.push_back(std::move(*frame));
    }
  }
  return frames;
}

Result<TrackMap<HlsTrack>> build_hls_tracks(const HlsSegmentPlan& plan,
                                            const StoredFrames& segments,
                                            bool has_fixed_audio_configuration,
                                            bool has_fixed_channel_layout) {
  TrackMap<HlsTrack> tracks;
  if (plan.start_times.empty() && !plan.is_filler) {
    for (const MediaFrame& frame : segments.at(plan.first_id)) {
      if (is_hls_codec(frame.track, get_codec(frame))) {
        tracks[frame.track].frames.push_back(frame);
        tracks[frame.track].end_time = frame.decode_time + min_frame_interval;
      }
    }
  }
  for (const Track track : all_tracks) {
    if (std::optional<TrackPlan> track_plan = plan.tracks[track]) {
      static_assert(all_tracks.front() == Track::video);
      if (track == Track::audio && plan.is_final) {
        extend_audio_to_video(tracks.video, *track_plan);
      }
      const Result<MediaFrame> source = find_source_frame(segments.at(track_plan->source), track);
      if (!source) {
        return std::unexpected(source.error());
      }
      tracks[track] = build_track(plan, *track_plan, segments, *source,
                                  has_fixed_audio_configuration, has_fixed_channel_layout);
    }
  }
  if (plan.slice) {
    const std::optional<Duration> origin = find_slice_origin(plan);
    cut_slice(*plan.slice, origin ? *origin : segments.at(plan.first_id).front().decode_time,
              tracks);
  }
  if (count_repeated_record_bytes(tracks) > max_hls_segment_bytes) {
    return make_error(
        "the segment's repeated decoder configuration records exceed {} bytes; use `zephyr replay`",
        max_hls_segment_bytes);
  }
  return tracks;
}

}  // namespace zephyr
