#include "simulator/simulated_viewers.h"

#include "wire/segment_format.h"

namespace zephyr {

void SimulatedViewers::set_subscribed(NodeId node, const StreamName& name, bool is_subscribed) {
  if (simulation_.find_core(node) == nullptr || simulation_.is_paused(node)) {
    return;
  }
  if (!is_subscribed) {
    viewers_.erase({node, name.get_id()});
  } else if (viewers_.try_emplace({node, name.get_id()}).second) {
    checker_.reset_viewer(node, name.get_id());
  }
  simulation_.submit_command(node, SetViewerCount{name, is_subscribed ? 1U : 0U});
}

std::optional<NodeId> SimulatedViewers::find_stalled_viewer(StreamId stream,
                                                            const Epoch& epoch) const {
  for (const auto& [key, viewer] : viewers_) {
    if (key.second == stream &&
        (viewer.epoch != epoch || viewer.frame_time + frame_deadline < simulation_.get_time())) {
      return key.first;
    }
  }
  return std::nullopt;
}

void SimulatedViewers::start_replay(NodeId node, const StreamName& name, size_t fetch_percent,
                                    bool is_required) {
  if (simulation_.find_core(node) != nullptr) {
    const RequestId id = add_request({.node = node,
                                      .name = name,
                                      .fetch_percent = fetch_percent,
                                      .is_required = is_required,
                                      .start_time = simulation_.get_time()});
    simulation_.submit_command(node, ListSegments{id, name});
  }
}

void SimulatedViewers::start_listing(NodeId node, const StreamName& name) {
  if (simulation_.find_core(node) != nullptr) {
    const RequestId id = add_request({.node = node,
                                      .name = name,
                                      .may_be_incomplete = true,
                                      .start_time = simulation_.get_time()});
    simulation_.submit_command(node, ListSegments{id, name});
  }
}

bool SimulatedViewers::is_promised(const SegmentId& id) {
  return checker_.get_acknowledgements().contains(id) &&
         !checker_.get_listing_checker(id.stream).may_be_deleted(id, simulation_.get_time());
}

void SimulatedViewers::allow_incomplete_listings() {
  for (auto& [id, request] : requests_) {
    request.may_be_incomplete = true;
  }
}

RequestId SimulatedViewers::add_request(const Request& request) {
  return requests_.emplace(RequestId{next_request_id_++}, request).first->first;
}

void SimulatedViewers::handle_core_event(NodeId node, const CoreEvent& event) {
  if (const auto* delivered = std::get_if<FrameDelivered>(&event)) {
    const Frame& frame = *delivered->frame;
    if (const auto viewer = viewers_.find({node, frame.stream}); viewer != viewers_.end()) {
      viewer->second = {frame.epoch, simulation_.get_time()};
      checker_.check_frame(node, frame, simulation_.get_time());
    }
  } else if (const auto* reported = std::get_if<GapReported>(&event)) {
    if (viewers_.contains({node, reported->gap.stream})) {
      checker_.check_gap(node, reported->gap);
    }
  } else if (const auto* reached = std::get_if<WatermarkReached>(&event)) {
    if (viewers_.contains({node, reached->received.stream})) {
      const Duration age = simulation_.get_node_time(node) - reached->received.time;
      checker_.check_watermark(node, reached->received, simulation_.get_time() - age);
    }
  } else if (const auto* listed = std::get_if<SegmentsListed>(&event)) {
    handle_listing(*listed);
  } else if (const auto* fetched = std::get_if<SegmentFetched>(&event)) {
    handle_fetch(*fetched);
  }
}

void SimulatedViewers::handle_listing(const SegmentsListed& event) {
  Request request = requests_.at(event.request);
  requests_.erase(event.request);
  if (!event.segments) {
    if (request.is_required) {
      throw_error("durability: {}", event.segments.error().message);
    }
    return;
  }
  if (event.is_partial) {
    throw_error("durability: a listing is partial, although its request did not allow that");
  }
  checker_.get_listing_checker(request.name.get_id())
      .check_listing(event, request.start_time, simulation_.get_time(), request.may_be_incomplete);
  for (const SegmentId& id : event.missing_segments) {
    if (request.is_required && is_promised(id)) {
      throw_error("durability: no store lists segment {}", format_segment_id(id));
    }
  }
  const size_t fetch_count = event.segments->size() * request.fetch_percent / 100;
  for (const SegmentInfo& segment : std::span(*event.segments).last(fetch_count)) {
    request.segment = segment.id;
    simulation_.submit_command(request.node,
                               FetchSegment{add_request(request), request.name, segment.id});
  }
}

void SimulatedViewers::handle_fetch(const SegmentFetched& event) {
  const Request request = requests_.at(event.request);
  requests_.erase(event.request);
  if (event.bytes) {
    checker_.check_segment(request.segment, *event.bytes);
  } else if (request.is_required && is_promised(request.segment)) {
    throw_error("durability: {}", event.bytes.error().message);
  }
}

void SimulatedViewers::handle_node_exit(NodeId node) {
  std::erase_if(viewers_, [&](const auto& viewer) { return viewer.first.first == node; });
  std::erase_if(requests_, [&](const auto& request) { return request.second.node == node; });
}

}  // namespace zephyr
