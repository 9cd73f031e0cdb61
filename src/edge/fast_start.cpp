#include "edge/fast_start.h"

#include <algorithm>
#include <ranges>

#include "edge/live_stream.h"

namespace zephyr {
namespace {

/// Returns the newest frame of `group` that can be a viewer's first: a picture or, while there is
/// no video, an audio frame.
const FramePtr& find_start_frame(std::span<const FramePtr> group) {
  return *std::ranges::find_if(std::views::reverse(group), [&](const FramePtr& frame) {
    const MediaFrame& media = frame->media;
    return frame == group[0] || media.is_audio_join_point ||
           (media.track == group[0]->media.track && !media.is_placeholder());
  });
}

std::optional<uint64_t> find_frame_entry(const LiveStream& stream, const Frame& frame) {
  const FramePosition position{frame.epoch, frame.sequence};
  const uint64_t index = stream.find_entry_index(position);
  return index < stream.get_end_index() && get_last_position(stream.get_entry(index)) == position
             ? std::optional(index)
             : std::nullopt;
}

/// The queue ends before the next keyframe is expected at the edge.
Duration compute_queue_limit(const StreamRate& rate, TimePoint now) {
  const TimePoint ingest_time = now - rate.keyframe_age;
  return rate.next_keyframe_time > ingest_time
             ? std::min(rate.next_keyframe_time - ingest_time, FastStart::max_queue_delay)
             : FastStart::max_queue_delay;
}

size_t count_payload_bytes(std::span<const FramePtr> frames) {
  size_t byte_count = 0;
  for (const FramePtr& frame : frames) {
    byte_count += frame->media.payload.size();
  }
  return byte_count;
}

}  // namespace

FastStart::Status FastStart::write_frames(LiveStream& stream, ViewerEncoder& encoder,
                                          OutputBatch& output, size_t max_byte_count,
                                          DownlinkBudget& budget) {
  const std::span<const FramePtr> group = stream.request_fast_start(budget.get_time());
  if (group.empty() || group[0]->epoch < stream.get_state().epoch ||
      budget.get_time() - group.back()->ingest_time > DownlinkBudget::max_start_age ||
      (group[0]->ingest_time >= join_time_ && find_frame_entry(stream, *group[0]))) {
    return Status::unavailable;
  }
  if (!keyframe_ || std::tie(keyframe_->stream, keyframe_->epoch, keyframe_->sequence) !=
                        std::tie(group[0]->stream, group[0]->epoch, group[0]->sequence)) {
    keyframe_ = group[0];
    sent_count_ = 0;
  }
  const std::span<const FramePtr> unsent_frames =
      group.subspan(std::min(sent_count_, group.size()));
  const StreamRate rate = stream.get_rate_meter().compute_rate();
  if (!budget.can_catch_up(count_payload_bytes(unsent_frames), rate)) {
    return Status::unavailable;
  }
  const FramePtr& start_frame = find_start_frame(group);
  for (const FramePtr& frame : unsent_frames) {
    const DownlinkBudget assumed_budget = budget.assume_capacity();
    if (frame == start_frame && assumed_budget.can_end_burst_with(*frame)) {
      if (const std::optional<uint64_t> index = find_frame_entry(stream, *frame)) {
        start_index_ = *index;
        return Status::complete;
      }
    }
    if (assumed_budget.compute_queue_delay() >= compute_queue_limit(rate, budget.get_time())) {
      budget.record_paced_frames();
      return Status::waiting;
    }
    if (output.get_byte_count() >= max_byte_count) {
      return Status::blocked;
    }
    budget.add_bytes(frame->media.payload.size());
    encoder.write_decode_only_frame({frame}, output);
    ++sent_count_;
  }
  return Status::waiting;
}

}  // namespace zephyr
