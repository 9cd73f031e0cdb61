#pragma once

#include "base/clock.h"
#include "base/view_record.h"

namespace zephyr {

/// Measures one subscription. Without a loss, a frame costs a few stores.
class ViewMeter {
 public:
  /// A *stall* is a time without pictures of at least this length, in which the viewer was told of
  /// a gap or of overdue frames. So a silent publisher causes none.
  static constexpr Duration min_stall_duration = 200ms;

  /// `record` has the name, the transport and the user. The destructor appends the result to
  /// `records` if the view has started. The references outlive this object.
  ViewMeter(ViewRecord record, std::vector<ViewRecord>& records, const Clock& clock)
      : record_(std::move(record)), records_(records), clock_(clock) {}
  ~ViewMeter();
  ViewMeter(const ViewMeter&) = delete;

  /// The frames and gaps of a prefetch, which precede it, do not count.
  void start_view(TimePoint now);

  void record_frame(const Frame& frame, TimePoint now) {
    ++record_.frame_count;
    record_.epoch = frame.epoch;
    first_frame_time_ = std::min(first_frame_time_, now);
    has_video_ |= frame.media.track == Track::video;
    if (frame.media.track == Track::video || !has_video_) {
      if (stall_cause_) {
        finish_stall(now);
      }
      last_picture_time_ = now;
    }
  }
  /// `frame_count` is 0 if it is unknown.
  void record_gap(GapReason reason, uint64_t frame_count);
  void record_overdue_frames() { stall_cause_ = stall_cause_.value_or(GapReason::expired); }
  /// The time until the next broadcast is no stall.
  void record_broadcast_end();

 private:
  void finish_stall(TimePoint now);

  ViewRecord record_;
  TimePoint first_frame_time_ = never;
  /// Of the last audio frame while the view has had no video; `never` before the first frame.
  TimePoint last_picture_time_ = never;
  std::optional<GapReason> stall_cause_;
  bool has_video_ = false;
  bool has_started_ = false;
  std::vector<ViewRecord>& records_;
  const Clock& clock_;
};

}  // namespace zephyr
