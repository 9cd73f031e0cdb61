#include "simulated_edge.h"

namespace zephyr {

SimulatedEdge::SimulatedEdge(Simulation& simulation, NodeId node)
    : simulation_(simulation),
      node_(node),
      streams_(statistics_, std::bind_front(&SimulatedEdge::submit_command, this)) {}

void SimulatedEdge::submit_command(EdgeCommand command) {
  if (const auto* count = std::get_if<SetViewerCount>(&command)) {
    if (count->viewer_count == 0) {
      joins_.erase(count->name.get_id());
    } else {
      joins_.try_emplace(count->name.get_id(), Join{get_time()});
    }
  } else if (const auto* fetch = std::get_if<FetchReferenceFrames>(&command)) {
    Join& join = joins_.at(fetch->name.get_id());
    join.is_fetching |= join.watch_time == get_time();
  }
  simulation_.submit_command(node_, std::move(command));
}

void SimulatedEdge::record_fetch_leg(const CoreEvent& event, Duration round_trip,
                                     FetchFigures& figures) {
  const auto* delivered = std::get_if<FrameDelivered>(&event);
  const auto* fetched = std::get_if<ReferenceFramesFetched>(&event);
  const auto entry =
      joins_.find((delivered != nullptr ? delivered->frame : fetched->frames[0])->stream);
  if (entry == joins_.end() || !entry->second.is_fetching || entry->second.is_complete) {
    return;
  }
  Join& join = entry->second;
  const TimePoint now = get_time();
  join.first_frame_time = std::min(join.first_frame_time, now);
  join.is_complete = fetched != nullptr || delivered->frame->media.is_keyframe;
  // Otherwise the node still had the stream, or its publisher had not started.
  if (join.is_complete && now - join.watch_time > 5ms &&
      (fetched != nullptr || delivered->frame->sequence.value > 0)) {
    figures.round_trip.add_sample(round_trip);
    figures.first_frame_excess.add_sample(join.first_frame_time - join.watch_time - round_trip);
    figures.group_delay.add_sample(now - join.first_frame_time);
    figures.total.add_sample(now - join.watch_time);
  }
}

void SimulatedEdge::handle_event(const CoreEvent& event) {
  const auto find_stream = [this](const auto& subject) {
    return streams_.find_stream(subject.stream, subject.epoch);
  };
  if (const auto* delivered = std::get_if<FrameDelivered>(&event)) {
    if (LiveStream* stream = find_stream(*delivered->frame)) {
      stream->append_frame(delivered->frame, get_time());
    }
  } else if (const auto* reported = std::get_if<GapReported>(&event)) {
    if (LiveStream* stream = find_stream(reported->gap)) {
      stream->append_gap(reported->gap, get_time());
    }
  } else if (const auto* reached = std::get_if<WatermarkReached>(&event)) {
    const ReceivedWatermark& received = reached->received;
    if (LiveStream* stream = streams_.find_stream(received.stream, received.watermark.epoch)) {
      stream->set_watermark(received, get_time());
    }
  } else if (const auto* fetched = std::get_if<ReferenceFramesFetched>(&event)) {
    if (LiveStream* stream = find_stream(*fetched->frames[0])) {
      stream->set_group_of_pictures(fetched->frames, get_time());
    }
  } else if (const auto* state = std::get_if<StreamStateChanged>(&event);
             state != nullptr && state->state != StreamState::unknown) {
    if (LiveStream* stream = find_stream(*state)) {
      stream->set_state(*state, get_time());
    }
  }
}

void SimulatedEdge::advance_time() {
  const TimePoint now = get_time();
  streams_.advance_time(now);
  while (scheduler_.flush_next(now)) {
  }
  streams_.report_changes();
}

}  // namespace zephyr
