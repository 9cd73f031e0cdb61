#include "relay/core/worker_fan_out.h"

#include <algorithm>
#include <ranges>

namespace zephyr {

uint32_t WorkerFanOut::set_viewer_count(const StreamName& name, WorkerIndex worker,
                                        uint32_t viewer_count, bool has_resumed_viewer,
                                        TimePoint now) {
  Stream* const existing_stream = streams_.find_by_name(name);
  if (viewer_count == 0 && existing_stream == nullptr) {
    return 0;
  }
  Stream& stream = existing_stream != nullptr ? *existing_stream : streams_.add_value(Stream{name});
  auto* position = std::ranges::find(stream.workers, worker, &WorkerViewers::worker);
  const bool is_new_worker = position == stream.workers.end();
  if (!is_new_worker) {
    stream.workers.erase(position);
  }
  if (viewer_count > 0) {
    stream.workers.push_back({worker, viewer_count});
  }
  if (viewer_count > 0 && is_new_worker) {
    if (stream.state) {
      sink_.post_event(worker, *stream.state);
    }
    const std::span<const FramePtr> recent = stream.recent_frames.get_frames(now);
    auto first = has_resumed_viewer ? recent.begin() : recent.end();
    for (auto frame = recent.begin(); frame != recent.end() && !has_resumed_viewer; ++frame) {
      first = (*frame)->media.is_keyframe ? frame : first;
    }
    for (const FramePtr& frame : std::ranges::subrange(first, recent.end())) {
      sink_.post_event(worker, FrameDelivered{frame});
    }
  }
  uint32_t total = 0;
  for (const WorkerViewers& viewers : stream.workers) {
    total += viewers.viewer_count;
  }
  return total;
}

void WorkerFanOut::prefetch_streams(std::span<const StreamId> ids) const {
  for (const Stream* stream : streams_.prefetch_values(ids)) {
    stream->recent_frames.prefetch_end();
  }
}

// A stop can overtake the last frames, which viewers must not get once they have learned of it.
WorkerFanOut::Stream* WorkerFanOut::find_session_stream(StreamId id, const Epoch& epoch) {
  Stream* const stream = streams_.find_by_session(id, epoch);
  return stream != nullptr && epoch.generation < stream->first_generation ? nullptr : stream;
}

void WorkerFanOut::deliver_frame(const FramePtr& frame, TimePoint now) {
  Stream* const stream = find_session_stream(frame->stream, frame->epoch);
  if (stream == nullptr) {
    return;
  }
  ++stream->statistics.frame_count;
  (stream->workers.empty() ? lingering_bytes_ : watched_bytes_) += frame->media.payload.size();
  stream->statistics.frame_age = now - frame->ingest_time;
  stream->recent_frames.append_frame(frame, now);
  post_to_workers(*stream, FrameDelivered{frame});
}

void WorkerFanOut::deliver_gap(const Gap& gap) {
  if (Stream* const stream = find_session_stream(gap.stream, gap.epoch)) {
    DeliveryStatistics& statistics = stream->statistics;
    (gap.reason == GapReason::overload ? statistics.shed_frame_count
                                       : statistics.expired_frame_count) +=
        gap.last - gap.first + 1;
    stream->recent_frames.clear();
    post_to_workers(*stream, GapReported{gap});
  }
}

void WorkerFanOut::deliver_watermark(const ReceivedWatermark& received) {
  if (const Stream* stream = find_session_stream(received.stream, received.watermark.epoch)) {
    post_to_workers(*stream, WatermarkReached{received});
  }
}

void WorkerFanOut::deliver_reference_frames(std::vector<FramePtr> frames, bool is_keyframe_only) {
  if (const Stream* stream = find_session_stream(frames.front()->stream, frames.front()->epoch)) {
    post_to_workers(*stream, ReferenceFramesFetched{std::move(frames), is_keyframe_only});
  }
}

void WorkerFanOut::deliver_state(const StreamName& name, const StreamRecord& record) {
  if (Stream* const stream = streams_.find_by_name(name)) {
    StreamStateChanged state{name.get_id(), record.epoch, record.state, record.end_sequence};
    state.is_current = stream->state.value_or(state).is_current;
    state.stop_generation = record.stop_generation;
    state.is_interrupted = record.is_interrupted;
    stream->state = state;
    if (state.stop_generation > 0) {
      stream->first_generation = state.stop_generation + 1;
      stream->recent_frames.erase_frames_if([&](const FramePtr& frame) {
        return frame->epoch.generation < stream->first_generation;
      });
    }
    post_to_workers(*stream, state);
  }
}

void WorkerFanOut::set_state_current(const StreamName& name, bool is_current) {
  if (Stream* const stream = streams_.find_by_name(name)) {
    if (!stream->state) {
      // Workers find the name by the tag of the epoch, even if the state is unknown.
      stream->state = {name.get_id(), {.connection_id = create_connection_id(name, 0, 0)}};
    }
    stream->state->is_current = is_current;
    post_to_workers(*stream, *stream->state);
  }
}

std::optional<DeliveryStatistics> WorkerFanOut::find_statistics(const StreamName& name) const {
  const Stream* const stream = streams_.find_by_name(name);
  return stream == nullptr ? std::nullopt : std::optional(stream->statistics);
}

void WorkerFanOut::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("egress_watched_bytes_total", "Payload received for this node's viewers.",
                   watched_bytes_);
  sink.add_counter("egress_lingering_bytes_total",
                   "Payload received while a watch outlived its last viewer.", lingering_bytes_);
}

void WorkerFanOut::post_to_workers(const Stream& stream, const CoreEvent& event) {
  for (const WorkerViewers& viewers : stream.workers) {
    sink_.post_event(viewers.worker, event);
  }
}

}  // namespace zephyr
