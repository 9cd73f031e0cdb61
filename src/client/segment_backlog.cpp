#include "client/segment_backlog.h"

#include <cassert>

namespace zephyr {

void SegmentBacklog::observe_frame(const MediaFrame& frame) {
  has_started_ =
      has_started_ || frame.is_keyframe || (frame.track == Track::audio && frame.configuration);
  if (has_started_ && frame.configuration) {
    configuration_ = frame.configuration;
  }
}

std::optional<SegmentPosition> SegmentBacklog::add_frame(MediaFrame& frame, bool cuts_at_keyframe) {
  observe_frame(frame);
  if (!has_started_) {
    return std::nullopt;
  }
  if (!open_.get_frames().empty()) {
    const Duration elapsed = std::chrono::abs(open_.get_elapsed_time(frame));
    if (elapsed >= config_.max_segment_duration ||
        (frame.is_keyframe && (cuts_at_keyframe || !open_.get_frames().front().is_keyframe ||
                               elapsed >= config_.min_segment_duration))) {
      close_segment();
    }
  }
  if (open_.get_frames().empty() || !open_.try_add_frame(frame)) {
    close_segment();
    frame.configuration = configuration_;
    const bool is_added = open_.try_add_frame(frame);
    assert(is_added);
  }
  return SegmentPosition{.index = open_index_, .is_first_frame = open_.get_frames().size() == 1};
}

void SegmentBacklog::close_segment() {
  if (!open_.get_frames().empty()) {
    closed_bytes_ += open_.get_size_bound();
    closed_.emplace(open_index_++, Entry{std::exchange(open_, {})});
  }
}

void SegmentBacklog::skip_edge_segments(uint32_t attempt) {
  close_segment();
  // The last range has no successor, so its upper half serves as one.
  const uint64_t next_index = std::min<uint64_t>((uint64_t{attempt} + 1) * indexes_per_attempt,
                                                 UINT32_MAX - indexes_per_attempt / 2);
  open_index_ = std::max(open_index_, static_cast<uint32_t>(next_index));
}

std::optional<uint32_t> SegmentBacklog::evict_segment() {
  if (closed_bytes_ <= config_.max_bytes) {
    return std::nullopt;
  }
  const uint32_t index = closed_.begin()->first;
  remove_segment(index);
  return index;
}

void SegmentBacklog::remove_segment(uint32_t index) {
  if (const auto node = closed_.extract(index)) {
    closed_bytes_ -= node.mapped().frames.get_size_bound();
  }
}

void SegmentBacklog::reset_upload_times() {
  for (auto& [index, entry] : closed_) {
    entry.upload_time = TimePoint::min();
  }
}

void SegmentBacklog::reset_upload_time(uint32_t index) {
  if (Entry* entry = find_segment(index)) {
    entry->upload_time = TimePoint::min();
  }
}

SegmentBacklog::Entry* SegmentBacklog::find_segment(uint32_t index) {
  const auto entry = closed_.find(index);
  return entry == closed_.end() ? nullptr : &entry->second;
}

std::optional<uint32_t> SegmentBacklog::find_due_segment(TimePoint now) const {
  for (const auto& [index, entry] : closed_) {
    if (entry.upload_time <= now) {
      return index;
    }
  }
  return std::nullopt;
}

TimePoint SegmentBacklog::get_next_upload_time() const {
  TimePoint time = never;
  for (const auto& [index, entry] : closed_) {
    time = std::min(time, entry.upload_time);
  }
  return time;
}

}  // namespace zephyr
