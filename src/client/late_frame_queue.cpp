#include "client/late_frame_queue.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

/// An uplink reports a drop within this time; it exceeds `ConnectionConfig::access_stall_timeout`.
constexpr Duration max_drop_delay = 5s;
/// About 1 s of media, so that the edge gets the first frames of a long run before they expire.
constexpr size_t max_upload_frame_count = 64;

}  // namespace

uint32_t LateFrameQueue::add_frame(MediaFrame frame, TimePoint now) {
  while (!entries_.empty() &&
         now - entries_.front().time >
             (entries_.front().is_dropped ? max_late_frame_delay : max_drop_delay)) {
    remove_oldest_frame();
  }
  entries_.push_back({std::move(frame), now});
  return static_cast<uint32_t>(first_sequence_.value + entries_.size() - 1);
}

void LateFrameQueue::record_drop(uint32_t sequence_bits) {
  const uint32_t index = sequence_bits - static_cast<uint32_t>(first_sequence_.value);
  if (index < entries_.size() && !std::exchange(entries_[index].is_dropped, true)) {
    ++dropped_count_;
  }
}

SharedBytes LateFrameQueue::take_upload(StreamId stream) {
  const size_t first = std::ranges::find_if(entries_, &Entry::is_dropped) - entries_.begin();
  size_t end = std::min(entries_.size(), first + max_upload_frame_count);
  while (!entries_[end - 1].is_dropped) {
    --end;
  }
  SegmentBuilder builder;
  for (size_t index = first; index < end && builder.try_add_frame(entries_[index].frame); ++index) {
    dropped_count_ -= std::exchange(entries_[index].is_dropped, false) ? 1 : 0;
  }
  return builder.encode_segment(create_late_frames_id(stream, first_sequence_ + first));
}

void LateFrameQueue::remove_oldest_frame() {
  dropped_count_ -= entries_.front().is_dropped ? 1 : 0;
  entries_.pop_front();
  first_sequence_ = first_sequence_ + 1;
}

}  // namespace zephyr
