#pragma once

#include <array>
#include <atomic>

#include "base/clock.h"
#include "media_clip.h"

namespace zephyr {

/// Only frames that are sent in this interval count. Shared by all threads.
struct MeasuredInterval {
  std::atomic<TimePoint> start_time = never;
  std::atomic<TimePoint> end_time = never;

  [[nodiscard]] bool contains(TimePoint time) const {
    return time >= start_time.load() && time < end_time.load();
  }
};

/// Verifies the bytes, order and delay of the frames that one thread's viewers receive.
class FrameChecker {
 public:
  static constexpr Duration histogram_step = 100us;
  static constexpr size_t histogram_size = 2s / histogram_step;

  /// One viewer's least acceptable `FrameStamp::track_sequence`, for audio and for video.
  using Position = std::array<uint32_t, 2>;

  FrameChecker(const MediaClip& clip, const MeasuredInterval& interval)
      : clip_(clip), interval_(interval) {}

  /// `bytes` is the body of an FLV tag without its first `omitted_size` bytes. A frame that
  /// `is_decode_only` has no deadline, and counts only if it is corrupt.
  void check_frame(Position& position, bool is_video, ByteSpan bytes, size_t omitted_size = 0,
                   bool is_decode_only = false) {
    if (bytes.size() <= FrameStamp::size) {
      ++corrupt_count;
      return;
    }
    const FrameStamp stamp = FrameStamp::read_from(bytes);
    if (stamp.tag_index >= clip_.frames.size() ||
        stamp.track_sequence <
            std::exchange(position[is_video ? 1 : 0], stamp.track_sequence + 1) ||
        to_string_view(bytes.first(bytes.size() - FrameStamp::size)) !=
            to_string_view(clip_.frames[stamp.tag_index].body.subspan(omitted_size))) {
      ++corrupt_count;
    } else if (!is_decode_only && interval_.contains(stamp.send_time)) {
      byte_count += bytes.size();
      const size_t bucket = (clock_.get_time() - stamp.send_time) / histogram_step;
      ++delay_histogram[std::min(bucket, histogram_size - 1)];
    }
  }

  [[nodiscard]] const MeasuredInterval& get_interval() const { return interval_; }

  std::vector<uint64_t> delay_histogram = std::vector<uint64_t>(histogram_size);
  uint64_t byte_count = 0;
  /// Frames with wrong bytes, duplicates, and frames out of order.
  uint64_t corrupt_count = 0;

 private:
  const MediaClip& clip_;
  const MeasuredInterval& interval_;
  Clock clock_;
};

}  // namespace zephyr
