#include "storage/segmenter.h"

#include "media/display_orientation.h"

namespace zephyr::storage {
namespace {

/// Keyframes at the nominal interval still cut when timestamps are rounded or slightly early.
constexpr Duration boundary_tolerance = 100ms;

}  // namespace

void ClientSegmenter::add_frame(const PublishFrame& frame, TimePoint now) {
  const auto& position = frame.segment;
  has_missing_frame_ |= std::exchange(next_sequence_, frame.sequence + 1) != frame.sequence;
  if (frame.media.configuration) {
    configuration_ = frame.media.configuration;
  }
  if (!position ||
      (!incomplete_sink_ && !position->is_first_frame && open_index_ != position->index)) {
    close_segment(false, now);
    return;
  }
  MediaFrame media = frame.media;
  if (position->is_first_frame || open_index_ != position->index) {
    close_segment(position->is_first_frame && open_index_ == position->index - 1, now);
    open_index_ = position->index;
    has_missing_frame_ = !position->is_first_frame;
    if (has_missing_frame_) {
      media.configuration = configuration_;
    }
  }
  has_missing_frame_ |= !builder_.try_add_frame(media);
  if (position->is_last_frame) {
    close_segment(true, now);
  }
}

void ClientSegmenter::finish_session(TimePoint now) {
  close_segment(false, now);
}

void ClientSegmenter::close_segment(bool has_last_frame, TimePoint now) {
  if (!open_index_) {
    return;
  }
  if (has_last_frame && !has_missing_frame_) {
    sink_(*open_index_, builder_, now);
  } else {
    ++discarded_count_;
    if (incomplete_sink_) {
      incomplete_sink_(*open_index_, builder_, now);
    }
  }
  open_index_.reset();
  builder_ = {};
}

void KeyframeSegmenter::add_frame(const PublishFrame& frame, TimePoint now) {
  if (!builder_.get_frames().empty() && is_boundary(frame.media)) {
    finish_session(now);
  }
  if (frame.media.configuration) {
    configuration_ = frame.media.configuration;
  }
  if (!builder_.get_frames().empty() && builder_.try_add_frame(frame.media)) {
    return;
  }
  finish_session(now);
  MediaFrame first_frame = frame.media;
  first_frame.configuration = configuration_;
  // A frame is at most a quarter of the segment limit, so it fits an empty builder.
  std::ignore = builder_.try_add_frame(first_frame);
}

void KeyframeSegmenter::finish_session(TimePoint now) {
  if (!builder_.get_frames().empty()) {
    sink_(next_index_++, std::exchange(builder_, {}), now);
  }
}

bool KeyframeSegmenter::is_boundary(const MediaFrame& frame) const {
  const Duration elapsed = builder_.get_elapsed_time(frame);
  const bool has_new_configuration =
      frame.configuration && (!configuration_ || *frame.configuration != *configuration_);
  const MediaFrame& first_frame = builder_.get_frames().front();
  // A replay states the orientation in its initialization segment, like the configuration.
  const bool has_new_orientation =
      frame.is_keyframe && frame.track == Track::video && frame.configuration &&
      first_frame.track == Track::video && first_frame.configuration &&
      read_display_orientation(frame) != read_display_orientation(first_frame);
  // A segment that starts inside a group of pictures ends with it, so that a replay can start at
  // the next one.
  return std::chrono::abs(elapsed) >= config_.max_segment_duration ||
         (frame.is_keyframe &&
          (elapsed >= config_.target_segment_duration - boundary_tolerance ||
           has_new_configuration || has_new_orientation || !first_frame.is_keyframe));
}

}  // namespace zephyr::storage
