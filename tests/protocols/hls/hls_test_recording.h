#pragma once

#include "protocols/hls/hls_segment_builder.h"
#include "timeline_builder.h"
#include "wire/segment_timeline.h"

namespace zephyr {

inline constexpr Duration frame_interval = 40ms;

/// Cuts frames of H.264 and AAC into stored segments, at keyframes and after 6 s.
class Recording {
 public:
  void add_frames(Duration duration, bool has_video, bool has_audio, int keyframe_interval = 50) {
    for (const Duration end_time = time + duration; time < end_time; time += frame_interval) {
      const bool is_keyframe = has_video && video_frame_count % keyframe_interval == 0;
      if (is_keyframe || (!open_frames_.empty() &&
                          std::chrono::abs(time - open_frames_.front().decode_time) >= 6s)) {
        close_segment();
      }
      if (has_video) {
        add_frame({.is_keyframe = is_keyframe}, {0, 0, 0, 1, 0x65}, video_frame_count++);
      }
      if (has_audio) {
        add_frame({.track = Track::audio}, {1}, audio_frame_count++);
      }
    }
  }

  void start_session() {
    close_segment();
    next_id_ = {.generation = next_id_.generation + 1};
    time = 0s;
  }

  void close_segment() {
    if (!open_frames_.empty()) {
      segments.push_back({.id = next_id_, .media_info = compute_media_info(open_frames_)});
      frames[next_id_] = normalize_segment_frames(std::exchange(open_frames_, {}));
      ++next_id_.index;
    }
  }

  [[nodiscard]] std::vector<TimelineEntry> get_timeline() const {
    std::vector<TimelineEntry> timeline = create_timeline(segments);
    for (TimelineEntry& entry : timeline) {
      entry.is_late = entry.position >= first_late_position;
    }
    return timeline;
  }

  Duration time{};
  int video_frame_count = 0;
  int audio_frame_count = 0;
  uint64_t first_late_position = UINT64_MAX;
  std::vector<SegmentInfo> segments;
  StoredFrames frames;

 private:
  void add_frame(MediaFrame frame, Bytes payload, int number) {
    static const auto configuration = std::make_shared<const CodecConfiguration>(
        CodecConfiguration{Codec::h264, {}, Codec::aac, {0x11, 0x90}});
    ByteWriter(payload).write_uint<4>(number);
    frame.decode_time = time;
    frame.configuration = configuration;
    frame.payload = SharedBytes(std::move(payload));
    open_frames_.push_back(std::move(frame));
  }

  SegmentId next_id_;
  std::vector<MediaFrame> open_frames_;
};

}  // namespace zephyr
