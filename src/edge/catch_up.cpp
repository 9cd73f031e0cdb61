#include "edge/catch_up.h"

#include <algorithm>
#include <ranges>

#include "edge/live_stream.h"

namespace zephyr {
namespace {

bool is_picture(const Frame& frame, const Frame& keyframe) {
  return frame.media.track == keyframe.media.track && !frame.media.is_placeholder();
}

/// Returns the newest frame of `group` that can be a viewer's first: a picture or, while there is
/// no video, an audio frame.
const FramePtr& find_start_frame(std::span<const FramePtr> group) {
  return *std::ranges::find_if(std::views::reverse(group), [&](const FramePtr& frame) {
    return frame == group[0] || frame->media.is_audio_join_point || is_picture(*frame, *group[0]);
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
             ? std::min(rate.next_keyframe_time - ingest_time, CatchUp::max_queue_delay)
             : CatchUp::max_queue_delay;
}

FramePtr create_placeholder(Frame frame) {
  frame.media.payload = {};
  return std::make_shared<const Frame>(std::move(frame));
}

}  // namespace

CatchUp::Status CatchUp::write_fast_start(LiveStream& stream, TimePoint join_time, bool is_prefetch,
                                          const Output& output, uint64_t& start_index) {
  const TimePoint now = output.budget.get_time();
  const std::span<const FramePtr> group = stream.request_fast_start(now);
  if (group.empty() || group[0]->epoch < stream.get_state().epoch ||
      now - group.back()->ingest_time > DownlinkBudget::max_start_age ||
      (group[0]->ingest_time >= join_time && find_frame_entry(stream, *group[0]))) {
    return Status::unavailable;
  }
  // A viewer without a picture can also return to an earlier keyframe.
  std::span<const FramePtr> frames = find_missing_frames(group).value_or(group);
  const StreamRate rate = stream.get_rate_meter().compute_rate();
  DownlinkBudget watching_budget = output.budget;
  if (is_prefetch) {
    // The swipe will end the streams that compete now.
    watching_budget.set_competing_load({});
  }
  if (!watching_budget.can_catch_up(count_payload_bytes(frames), rate)) {
    return Status::unavailable;
  }
  const Duration queue_limit = compute_queue_limit(rate, now);
  const FramePtr& newest_picture = find_start_frame(group);
  for (; !frames.empty(); frames = frames.subspan(1)) {
    const Frame& frame = *frames.front();
    const DownlinkBudget budget = output.budget.assume_capacity();
    // A radio link needs long for the frames up to the newest, so the viewer starts before them.
    const bool may_start_early =
        !is_prefetch && frame.sequence < newest_picture->sequence && is_picture(frame, *group[0]) &&
        budget.get_estimate().min_round_trip >= DownlinkBudget::min_radio_round_trip;
    const bool is_start = may_start_early
                              ? budget.leaves_repair_time(frame)
                              : &frame == newest_picture.get() && budget.can_end_burst_with(frame);
    if (const auto index = is_start ? find_frame_entry(stream, frame) : std::nullopt) {
      start_index = *index;
      return Status::complete;
    }
    if (const Status status = write_frames(frames.first(1), queue_limit, output);
        status != Status::complete) {
      return status;
    }
  }
  return Status::waiting;
}

bool CatchUp::is_possible(const LiveStream& stream, const DownlinkBudget& budget) const {
  const auto frames = find_missing_frames(stream.get_group());
  if (!frames || frames->empty()) {
    return false;
  }
  const StreamRate rate = stream.get_rate_meter().compute_rate();
  // No live picture would follow on a path that is longer than the deadline.
  return rate.keyframe_age + budget.get_estimate().min_round_trip / 2 <
             DownlinkBudget::max_arrival_age &&
         (!budget.has_capacity() || budget.compute_spare_rate(rate) > 0) &&
         budget.can_catch_up(count_payload_bytes(*frames), rate);
}

CatchUp::Status CatchUp::write_frames_before(const LiveStream& stream, const Frame& picture,
                                             const Output& output) {
  const std::span<const FramePtr> missing_frames = find_missing_frames(stream.get_group()).value();
  const Frame& first = *missing_frames.front();
  if (first.epoch != picture.epoch || first.sequence > picture.sequence) {
    return Status::unavailable;
  }
  const std::span<const FramePtr> frames = missing_frames.first(
      std::min<size_t>(picture.sequence - first.sequence, missing_frames.size()));
  DownlinkBudget burst_budget = output.budget.assume_capacity();
  burst_budget.add_bytes(count_payload_bytes(frames));
  // Pacing would cost `picture`, which is in time even behind all of them.
  const Duration queue_limit =
      burst_budget.can_end_burst_with(picture)
          ? Duration::max()
          : compute_queue_limit(stream.get_rate_meter().compute_rate(), output.budget.get_time());
  const Status status = write_frames(frames, queue_limit, output);
  return status == Status::complete && !decoder.accepts_frame(picture) ? Status::unavailable
                                                                       : status;
}

CatchUp::Status CatchUp::write_video_chain(std::span<const FramePtr> group, const Output& output) {
  const std::span<const FramePtr> references = group.first(group.size() - 1);
  for (const FramePtr& frame : find_missing_frames(references).value_or(references)) {
    if (frame->media.track == Track::video &&
        write_frames({&frame, 1}, Duration::max(), output) == Status::blocked) {
      return Status::blocked;
    }
  }
  return Status::complete;
}

std::optional<std::span<const FramePtr>> CatchUp::find_missing_frames(
    std::span<const FramePtr> group) const {
  if (group.empty() || decoder.accepts_frame(*group[0])) {
    return group;
  }
  const Frame& keyframe = *group[0];
  return decoder.find_next_sequence(keyframe.epoch, keyframe.media.rendition)
      .transform([&](FrameSequence next) {
        return group.subspan(std::min<size_t>(next - keyframe.sequence, group.size()));
      });
}

CatchUp::Status CatchUp::write_frames(std::span<const FramePtr> frames, Duration queue_limit,
                                      const Output& output) {
  for (const FramePtr& frame : frames) {
    if (output.budget.assume_capacity().compute_queue_delay() >= queue_limit) {
      output.budget.record_paced_frames();
      return Status::paced;
    }
    if (output.batch.get_byte_count() >= output.max_byte_count) {
      return Status::blocked;
    }
    const StreamFrame entry{is_omitted(frame->media) ? create_placeholder(*frame) : frame};
    output.budget.add_bytes(entry.frame->media.payload.size());
    output.encoder.write_decode_only_frame(entry, output.batch);
    decoder.add_frame(*frame);
  }
  return Status::complete;
}

bool CatchUp::is_omitted(const MediaFrame& frame) const {
  return omits_disposable_frames_ && frame.is_disposable && frame.track == Track::video &&
         !frame.is_keyframe && !frame.configuration;
}

size_t CatchUp::count_payload_bytes(std::span<const FramePtr> frames) const {
  size_t byte_count = 0;
  for (const FramePtr& frame : frames) {
    byte_count += is_omitted(frame->media) ? 0 : frame->media.payload.size();
  }
  return byte_count;
}

}  // namespace zephyr
