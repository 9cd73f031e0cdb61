#include "relay/core/worker_fan_out.h"

#include <algorithm>
#include <ranges>

#include "base/prefetch.h"

namespace zephyr {

uint32_t WorkerFanOut::set_viewer_count(StreamId stream_id, WorkerIndex worker,
                                        uint32_t viewer_count, bool has_resumed_viewer,
                                        TimePoint now) {
  if (viewer_count == 0 && !streams_.contains(stream_id)) {
    return 0;
  }
  Stream& stream = streams_[stream_id];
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
    stream.discard_expired_frames(now);
    const std::deque<FramePtr>& recent = stream.recent_frames;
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

void WorkerFanOut::prefetch_stream(StreamId stream) const {
  if (const auto position = streams_.find(stream); position != streams_.end()) {
    prefetch_object(position->second);
  }
}

void WorkerFanOut::deliver_frame(const FramePtr& frame, TimePoint now) {
  const auto position = streams_.find(frame->stream);
  if (position == streams_.end()) {
    return;
  }
  ++position->second.statistics.frame_count;
  position->second.statistics.frame_age = now - frame->ingest_time;
  position->second.recent_frames.push_back(frame);
  position->second.discard_expired_frames(now);
  post_to_workers(position->second, FrameDelivered{frame});
}

void WorkerFanOut::deliver_gap(const Gap& gap) {
  if (const auto position = streams_.find(gap.stream); position != streams_.end()) {
    DeliveryStatistics& statistics = position->second.statistics;
    (gap.reason == GapReason::overload ? statistics.shed_frame_count
                                       : statistics.expired_frame_count) +=
        gap.last - gap.first + 1;
    position->second.recent_frames.clear();
    post_to_workers(position->second, GapReported{gap});
  }
}

void WorkerFanOut::deliver_watermark(const ReceivedWatermark& received) {
  if (const auto position = streams_.find(received.stream); position != streams_.end()) {
    post_to_workers(position->second, WatermarkReached{received});
  }
}

void WorkerFanOut::deliver_reference_frames(std::vector<FramePtr> frames) {
  if (const auto position = streams_.find(frames.front()->stream); position != streams_.end()) {
    post_to_workers(position->second, ReferenceFramesFetched{std::move(frames)});
  }
}

void WorkerFanOut::deliver_state(StreamStateChanged state) {
  if (const auto position = streams_.find(state.stream); position != streams_.end()) {
    state.is_current = position->second.state.value_or(state).is_current;
    position->second.state = state;
    post_to_workers(position->second, state);
  }
}

void WorkerFanOut::set_state_current(StreamId stream, bool is_current) {
  if (const auto position = streams_.find(stream); position != streams_.end()) {
    StreamStateChanged state = position->second.state.value_or(StreamStateChanged{stream});
    state.is_current = is_current;
    position->second.state = state;
    post_to_workers(position->second, state);
  }
}

std::optional<DeliveryStatistics> WorkerFanOut::find_statistics(StreamId stream) const {
  const auto position = streams_.find(stream);
  return position == streams_.end() ? std::nullopt : std::optional(position->second.statistics);
}

void WorkerFanOut::Stream::discard_expired_frames(TimePoint now) {
  while (!recent_frames.empty() &&
         (recent_frames.size() > max_recent_frame_count ||
          now - recent_frames.front()->ingest_time >= relay_frame_deadline)) {
    recent_frames.pop_front();
  }
}

void WorkerFanOut::post_to_workers(const Stream& stream, const CoreEvent& event) {
  for (const WorkerViewers& viewers : stream.workers) {
    sink_.post_event(viewers.worker, event);
  }
}

}  // namespace zephyr
