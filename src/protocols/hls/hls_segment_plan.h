#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "wire/replay_timeline.h"

namespace zephyr {

/// The interval of the playlist's timeline that one track of an HLS segment must cover.
struct TrackPlan {
  Duration start_time{};
  Duration end_time{};
  /// The stored segment that supplies the track's configuration, and the frame that fills a pause.
  SegmentId source;

  bool operator==(const TrackPlan&) const = default;
};

/// A part of an HLS segment, in decode times since its start.
struct HlsSlice {
  Duration start_offset{};
  /// Empty in the last slice.
  std::optional<Duration> end_offset;

  bool operator==(const HlsSlice&) const = default;
};

/// How to build one HLS segment from consecutive stored segments. The segment's URL carries it, so
/// any edge can serve the segment without a listing.
struct HlsSegmentPlan {
  SegmentId first_id;
  /// The timeline position of each stored segment. If empty, the one segment `first_id` keeps its
  /// timestamps and tracks, unless `is_filler` is set.
  std::vector<Duration> start_times;
  TrackMap<std::optional<TrackPlan>> tracks;
  /// The video starts inside a group of pictures of the previous HLS segment.
  bool continues_video = false;
  /// The stored segments of the group of pictures that the video resumes after a long pause.
  std::vector<ReferenceSegment> references;
  /// A listing must supply `references`. The URL cannot name them, since a trim would change it.
  bool has_late_references = false;
  /// An interruption precedes or follows the segment. Both tracks then start or end at one time,
  /// and the video is presented from or until exactly that time.
  bool has_aligned_start = false;
  bool has_aligned_end = false;
  /// No segment follows, so the audio must last until the video is presented.
  bool is_final = false;
  /// The joined segments that were listed as incomplete. Every other one must be complete.
  std::vector<SegmentId> incomplete_ids;
  /// Set if the segment exceeds the playlist's target duration.
  std::optional<HlsSlice> slice;
  /// The playlist has no media here, even if the stored segment arrives later.
  bool is_gap = false;
  /// No segment is joined, so the tracks have only their sources.
  bool is_filler = false;

  /// True for a segment that the plan cannot do without, unlike a reference or another source.
  [[nodiscard]] bool is_joined_segment(const SegmentId& id) const;
  /// An incomplete segment has the same codec configurations, so it can be any source.
  [[nodiscard]] bool accepts_incomplete(const SegmentId& id) const {
    return !is_joined_segment(id) || std::ranges::count(incomplete_ids, id) > 0;
  }
  /// Returns the joined segments in order, then the references and the sources.
  [[nodiscard]] std::vector<SegmentId> list_segment_ids() const;

  bool operator==(const HlsSegmentPlan&) const = default;
};

/// Appends the URL query of `plan`, from its `?`, to `url`. The query can be empty.
void append_plan_query(const HlsSegmentPlan& plan, std::string& url);

/// Reads the output of `append_plan_query` from the query of `target`.
Result<HlsSegmentPlan> parse_segment_plan(const SegmentId& first_id, std::string_view target);

}  // namespace zephyr
