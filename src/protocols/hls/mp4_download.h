#pragma once

#include "media/display_orientation.h"
#include "protocols/hls/hls_recording.h"
#include "protocols/hls/hls_segment_builder.h"

namespace zephyr {

/// A recording as one fragmented MP4 file whose times start at 0. Its parts are built one after
/// another, each from a few stored segments.
class Mp4Download {
 public:
  /// The plans of a download stay in memory until its end.
  static constexpr Duration max_duration = 12h;
  static constexpr size_t max_entry_count = 50'000;

  /// Consecutive entries of the playlist.
  struct Part {
    size_t first_index = 0;
    size_t end_index = 0;
    /// Ascending.
    std::vector<SegmentId> segment_ids;
  };

  /// Fails if one file cannot carry the entries of `recording`. Omits those with lost segments.
  static Result<Mp4Download> plan_download(const HlsRecording& recording);

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] size_t get_lost_entry_count() const { return lost_entry_count_; }
  [[nodiscard]] Duration get_duration() const { return duration_; }
  [[nodiscard]] bool is_last_part(const Part& part) const {
    return part.end_index == entries_.size();
  }

  /// `first_index` is 0, or the `end_index` of a part that is not the last.
  [[nodiscard]] Part select_part(size_t first_index) const;
  /// The first part starts with the file's header. `segments` has all of `part.segment_ids`.
  /// Fails if frames of the clip have another audio format, rotation or `ColorInfo` than that
  /// header.
  [[nodiscard]] Result<Bytes> mux_part(const Part& part, const StoredSegments& segments);
  /// True if `part` accepts the incomplete version of the segment `id`.
  [[nodiscard]] bool accepts_incomplete(const Part& part, const SegmentId& id) const;

 private:
  struct TimedSegment {
    SegmentId id;
    /// Comparable with `clip_`.
    Duration start_offset{};
  };

  struct Entry {
    HlsSegmentPlan plan;
    /// That of the first stored segment.
    Duration start_offset{};
    size_t size_bytes = 0;

    [[nodiscard]] TimedSegment get_segment(size_t index) const {
      SegmentId id = plan.first_id;
      id.index += index;
      return {id, start_offset + plan.start_times[index] - plan.start_times.front()};
    }
  };

  [[nodiscard]] std::span<const Entry> get_entries(const Part& part) const {
    return std::span(entries_).subspan(part.first_index, part.end_index - part.first_index);
  }

  [[nodiscard]] Result<void> check_format(const TimedSegment& segment,
                                          const StoredFrames& frames) const;

  std::vector<Entry> entries_;
  ClipRange clip_;
  /// Their `MediaInfo` shows a new configuration, which may be another format. The first part
  /// checks them, so that the response has a status that says so.
  std::vector<TimedSegment> probed_segments_;
  /// Of the header; the first part sets them.
  DisplayOrientation orientation_;
  std::string color_info_line_;
  std::shared_ptr<const CodecConfiguration> audio_configuration_;
  /// On the playlist's timeline.
  Duration start_time_{};
  Duration duration_{};
  size_t lost_entry_count_ = 0;
};

}  // namespace zephyr
