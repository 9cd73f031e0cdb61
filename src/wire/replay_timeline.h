#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/edge_messages.h"

/// Places the stored segments of a stream on one continuous timeline, and joins them into entries
/// that start with a keyframe. The state holds the sequence numbers of every format that a
/// player can get. The catalog keeps the state at its trim point; see `replay_cursor.h`.
namespace zephyr {

/// An entry joins at most this many stored segments.
inline constexpr size_t max_joined_segment_count = 32;
/// Of an entry's references. With the joined segments, this stays below `max_hls_segment_bytes`.
inline constexpr size_t max_reference_bytes = size_t{24} << 20;
/// ffmpeg takes a decode time step of 10 s for a discontinuity, and shifts the track.
inline constexpr Duration max_video_frame_interval = 9s;
/// A track that starts within this time of the other is interleaved, not late.
inline constexpr Duration max_track_skew = 500ms;
/// A playlist cuts its entries at one of these. The first exceeds `max_video_frame_interval`, so
/// that every slice has a video frame.
inline constexpr std::array<std::chrono::seconds, 5> target_durations = {10s, 20s, 40s, 80s, 240s};

/// One value for each of `target_durations`.
using SequenceNumbers = std::array<uint64_t, target_durations.size()>;

/// The audio codecs that a playlist carries. It has silence in place of the others.
enum class AudioSelection : uint8_t { all, aac_and_opus, aac, mp3, opus, none };
inline constexpr size_t audio_selection_count = std::to_underlying(AudioSelection::none) + 1;

bool is_selected_codec(AudioSelection selection, Codec codec);

/// True if HLS carries `codec` as `track`.
bool is_hls_codec(Track track, Codec codec);

/// True if a segment with `info` can be the `TrackSource` of `track`.
bool is_track_source(Track track, const MediaInfo& info);

/// Returns the number of slices of an entry of `duration`. All but the first last `target`, and the
/// first, rounded to seconds, does not exceed it (RFC 8216, 4.3.3.1).
int64_t count_slices(Duration duration, std::chrono::seconds target);

/// A stored segment that supplies a track's configuration, and the frame that fills a pause.
struct TrackSource {
  SegmentId id;
  Codec codec = Codec::none;
  uint16_t record_checksum = 0;

  [[nodiscard]] bool has_same_configuration(const TrackSource& other) const {
    return codec == other.codec && record_checksum == other.record_checksum;
  }

  bool operator==(const TrackSource&) const = default;
};

/// An earlier stored segment of the same session, and its timeline position.
struct ReferenceSegment {
  SegmentId id;
  Duration start_time{};

  bool operator==(const ReferenceSegment&) const = default;
};

struct JoinedEntry {
  SegmentId first_id;
  /// The number of stored segments that precede `first_id` on the timeline.
  uint64_t first_position = 0;
  /// Of each stored segment. Empty for the one segment of an entry without `MediaInfo`.
  std::vector<Duration> segment_start_times;
  /// The intervals of consecutive entries adjoin on each track, also on one without frames.
  TrackMap<Duration> start_times;
  TrackMap<Duration> end_times;
  /// In whole milliseconds, without drift in the sum.
  Duration duration{};
  /// Decides the number of slices. It has the spacing to a next part even if `duration` lacks it.
  Duration numbered_duration{};
  /// The entry's own source, or else the last one before it.
  TrackMap<std::optional<TrackSource>> sources;
  /// The stored segments of the group of pictures that the video resumes after a long pause.
  std::vector<ReferenceSegment> references;
  /// Of the first slice.
  SequenceNumbers sequence_numbers{};
  /// Rises after an interruption, and with a new configuration of a track.
  uint64_t discontinuity_number = 0;
  /// The video starts inside a group of pictures of the previous entry.
  bool continues_video = false;
  /// An interruption is a new session, or a segment that is absent or has no `MediaInfo`.
  bool follows_interruption = false;
  bool precedes_interruption = false;
  /// The entry ends as a recording does, without the spacing that precedes a next part.
  bool is_final = false;
  /// No segment follows yet. Only such an entry can change.
  bool is_open = false;

  bool operator==(const JoinedEntry&) const = default;
};

/// A stored segment, with its times on the timeline.
struct TimelineSegment {
  SegmentId id;
  uint32_t size_bytes = 0;
  /// If false, `info` has only the interval, on both tracks.
  bool has_media_info = false;
  MediaInfo info;
};

/// All that the timeline retains of the segments so far. Its size is bounded.
struct TimelineState {
  /// The stored segments of the last entry.
  std::vector<TimelineSegment> open_segments;
  /// Includes `open_segments`.
  uint64_t segment_count = 0;
  /// Of `open_segments`.
  bool is_late = false;

  /// The last segment with `MediaInfo`, and what was added to its times.
  std::optional<SegmentId> last_described_id;
  Duration offset{};
  TrackMap<Duration> placed_end_times;
  std::optional<uint16_t> last_video_checksum;

  /// The remaining members exclude `open_segments`. `start_times` is empty until an entry ends.
  std::optional<TrackMap<Duration>> start_times;
  TrackMap<Duration> frames_end_times;
  bool has_previous_video = false;
  bool follows_interruption = false;
  std::optional<TrackSource> video_source;
  /// By `AudioSelection`.
  std::array<std::optional<TrackSource>, audio_selection_count> audio_sources;
  std::array<uint64_t, audio_selection_count> discontinuity_numbers{};
  /// Since the last keyframe. Empty if that is missing or beyond the limits.
  std::vector<ReferenceSegment> references;
  uint64_t reference_bytes = 0;
  SequenceNumbers sequence_numbers{};
  /// Of the entries since the broadcast of `open_segments` has followed another.
  Duration broadcast_duration{};
};

/// A part starts with a broadcast, or with a run of late segments. False if `state` has no open
/// segment.
bool starts_next_part(const TimelineState& state, const TimelineEntry& segment);

/// Closes the entry of `state.open_segments`, which is not empty, as any next part does.
JoinedEntry close_part(TimelineState& state, AudioSelection selection = AudioSelection::all);

/// Returns the entry that `segment` completes by starting the next one. `selection` affects only
/// its audio source and discontinuity number, and not `state`.
std::optional<JoinedEntry> append_to_timeline(TimelineState& state, const TimelineEntry& segment,
                                              AudioSelection selection = AudioSelection::all);

/// Returns the entry of `state.open_segments`, which is not empty, as the end of the recording.
JoinedEntry finish_timeline(TimelineState state, AudioSelection selection = AudioSelection::all);

}  // namespace zephyr
