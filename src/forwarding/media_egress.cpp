#include "forwarding/media_egress.h"

#include "base/prefetch_group.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

/// This long after a change of the view, a new receiver may be one that a previous owner served.
constexpr Duration owner_handover_time = 1s;

/// Local repair and link queues have delivered what they can by this age.
constexpr Duration min_repair_age = 200ms;
/// Feedback delay and scheduling, beyond the round trip of a retransmission.
constexpr Duration retransmission_margin = 30ms;
/// Keeps a request below `max_message_bytes`.
constexpr int max_ranges_per_request = 2048;

}  // namespace

void MediaEgress::set_site_receivers(StreamId stream, std::span<const NodeIndex> nodes,
                                     TimePoint now) {
  NodeList other_nodes;
  std::ranges::remove_copy(nodes, std::back_inserter(other_nodes), local_node_.index);
  replicas_.set_receivers(stream, other_nodes);
  if (other_nodes.empty()) {
    if (Stream* const state = find_stream(stream)) {
      state->site_receivers.clear();
      update_stream_state(stream, *state);
    }
    return;
  }
  Stream& state = open_stream(stream, now);
  const auto previous_receivers = std::exchange(state.site_receivers, {});
  for (const NodeIndex index : other_nodes) {
    if (const auto previous = previous_receivers.find(index);
        previous != previous_receivers.end()) {
      state.site_receivers.insert(*previous);
    } else {
      state.site_receivers.emplace(index, create_join_filter(state));
    }
  }
  update_stream_state(stream, state);
}

void MediaEgress::start_receiving(StreamId stream, const StreamName& name, TimePoint now) {
  Stream& state = open_stream(stream, now);
  if (state.viewer_name ||
      (state.orderer && has_tag_of_other_name(state.orderer->get_epoch(), name))) {
    if (!overflow_egress_) {
      overflow_egress_ = std::make_unique<MediaEgress>(context_, forwarder_);
    }
    overflow_egress_->start_receiving(stream, name, now);
    return;
  }
  state.viewer_name = std::make_unique<StreamName>(name);
  state.session_filter = {};
  update_stream_state(stream, state);
}

void MediaEgress::stop_receiving(StreamId stream, const StreamName& name) {
  if (Stream* const state = find_stream(stream);
      state != nullptr && state->viewer_name && *state->viewer_name == name) {
    state->viewer_name.reset();
    update_stream_state(stream, *state);
  } else if (overflow_egress_) {
    overflow_egress_->stop_receiving(stream, name);
  }
}

void MediaEgress::end_join(StreamId stream) {
  if (const Stream* const state = find_stream(stream); state != nullptr && state->orderer) {
    state->orderer->end_join();
  }
}

void MediaEgress::add_graft(StreamId stream, SiteId child, TimePoint now) {
  Stream& state = open_stream(stream, now);
  state.graft_children.try_emplace(child, state.newest_deadline);
  update_stream_state(stream, state);
}

void MediaEgress::remove_graft(StreamId stream, SiteId child) {
  if (Stream* const state = find_stream(stream)) {
    state->graft_children.erase(child);
    update_stream_state(stream, *state);
  }
}

void MediaEgress::prefetch_streams(std::span<const StreamId> streams) const {
  const PrefetchGroup<const Stream*> states = find_group_values(streams_, streams);
  for (const Stream* const state : states) {
    prefetch_object(*state);
  }
  for (const Stream* const state : states) {
    prefetch_bytes(state->orderer.get(), sizeof(FrameOrderer));
  }
}

void MediaEgress::handle_packet(const Packet& packet, const Arrival& arrival, TimePoint now) {
  const bool is_in_overflow = overflow_egress_ && overflow_egress_->has_stream(packet.get_stream());
  if (is_in_overflow) {
    overflow_egress_->handle_packet(packet, arrival, now);
  }
  Stream* const stream = find_stream(packet.get_stream());
  if (arrival.is_for_site) {
    feed_site_receivers(stream, packet, arrival);
  }
  if (stream == nullptr || stream->is_draining) {
    unsubscribed_count_ += is_in_overflow ? 0 : 1;
    unsubscribed_bytes_ += is_in_overflow ? 0 : packet.body.size();
    if (stream != nullptr) {
      stream->newest_deadline = std::max(stream->newest_deadline, packet.deadline);
    }
    return;
  }
  stream->is_site_owner = arrival.is_for_site;
  if (stream->orderer && stream->orderer_filter.try_admit_packet(packet.deadline)) {
    order_packet(*stream, packet, arrival, now);
  } else if (packet.prefix.type == BodyType::frame_fragment) {
    record_fragment(*stream, packet, now);
  }
}

void MediaEgress::feed_site_receivers(Stream* stream, const Packet& packet,
                                      const Arrival& arrival) {
  const auto lacks_packet = [&](NodeIndex index) {
    const NodeId node{local_node_.site, index};
    return node != local_node_ && node != arrival.previous_hop && node != packet.prefix.source;
  };
  NodeList receivers;
  if (stream != nullptr) {
    for (auto& [index, filter] : stream->site_receivers) {
      if (lacks_packet(index) && filter.try_admit_packet(packet.deadline)) {
        receivers.push_back(index);
      }
    }
  }
  if (arrival.replaces_owner) {
    for (const NodeIndex index : replicas_.get_replica(packet.get_stream())) {
      if (lacks_packet(index) && (stream == nullptr || !stream->site_receivers.contains(index))) {
        receivers.push_back(index);
      }
    }
  }
  if (!receivers.empty()) {
    forwarder_.send_to_site_nodes(receivers, packet);
  }
}

bool MediaEgress::has_stream(StreamId stream) const {
  return streams_.contains(stream) || (overflow_egress_ && overflow_egress_->has_stream(stream));
}

// A watermark does not count: it takes its own path, and may come from the previous ingest node.
void MediaEgress::record_fragment(Stream& stream, const Packet& packet, TimePoint now) {
  const Duration age = now - (packet.deadline - relay_frame_deadline);
  const Duration previous_age = stream.source ? stream.source->arrival_age : age;
  record_source(
      packet.get_stream(), stream,
      {packet.prefix.source, now, std::min(age, previous_age + (age - previous_age) / 16)});
  stream.newest_deadline = std::max(stream.newest_deadline, packet.deadline);
}

void MediaEgress::handle_local_frame(const FramePtr& frame, TimePoint now) {
  if (overflow_egress_) {
    overflow_egress_->handle_local_frame(frame, now);
  }
  if (Stream* const stream = find_stream(frame->stream);
      stream != nullptr && stream->orderer && stream->accepts_session(frame->epoch)) {
    if (stream->source) {
      record_source(frame->stream, *stream, {local_node_, now});
    }
    stream->orderer->add_frame(frame, now);
    schedule_wakeup(frame->stream, *stream);
  }
}

void MediaEgress::handle_local_watermark(StreamId stream, const Watermark& watermark,
                                         TimePoint now) {
  if (overflow_egress_) {
    overflow_egress_->handle_local_watermark(stream, watermark, now);
  }
  if (Stream* const state = find_stream(stream);
      state != nullptr && state->orderer && state->accepts_session(watermark.epoch)) {
    state->orderer->add_watermark(watermark, now, now);
    schedule_wakeup(stream, *state);
  }
}

void MediaEgress::record_source(StreamId id, Stream& stream, const StreamSource& source) {
  if (std::exchange(stream.idle_ingest_node, std::nullopt) ||
      source.arrival_time >= stream.next_source_report_time ||
      source.ingest_node != stream.source->ingest_node) {
    stream.next_source_report_time = source.arrival_time + source_report_interval;
    context_.outbox.post_to_control(StreamSourceChange{id, source}, Urgency::deferred);
  }
  stream.source = source;
}

void MediaEgress::post_events() {
  for (MediaEvent& event : events_) {
    const Stream* const stream = find_stream(get_event_stream(event));
    if (stream == nullptr || !stream->viewer_name) {
      continue;
    }
    if (const auto* const gap = std::get_if<Gap>(&event)) {
      gap_frame_count_ += gap->last - gap->first + 1;
    } else if (std::holds_alternative<FramePtr>(event)) {
      ++delivered_frame_count_;
    }
    context_.outbox.post_to_control(std::move(event));
  }
  events_.clear();
}

void MediaEgress::update_view(TimePoint now) {
  if (std::exchange(view_version_, context_.routes->get_version()) !=
      context_.routes->get_version()) {
    view_change_time_ = now;
    replicas_.update_successors();
  } else if (view_change_time_ < now - owner_handover_time) {
    view_change_time_.reset();
  }
}

void MediaEgress::advance_time(TimePoint now) {
  if (overflow_egress_) {
    overflow_egress_->advance_time(now);
  }
  while (const auto timer = timers_.pop_due_timer(now)) {
    const auto [time, id] = *timer;
    Stream* const stream = find_stream(id);
    if (stream == nullptr || stream->wakeup != time) {
      continue;
    }
    stream->wakeup = never;
    if (stream->is_draining) {
      drain_stream(id, *stream, now);
    } else if (stream->orderer) {
      stream->orderer->advance_time(now);
      if (const std::optional<Duration> repair_age = find_repair_age(*stream)) {
        request_repair(id, *stream, now - *repair_age);
      }
      schedule_wakeup(id, *stream);
    }
  }
  for (const auto& [ingest_node, request] : std::exchange(repair_requests_, {})) {
    context_.outbox.post_to_control(
        OutgoingMessage{ingest_node,
                        Service::media_repair,
                        serialize_message(request),
                        {.lifetime = relay_frame_deadline / 2, .use_two_paths = true}});
  }
  replicas_.advance_time(now);
  post_events();
}

TimePoint MediaEgress::get_next_wakeup() const {
  return std::min({timers_.get_next_wakeup(), replicas_.get_next_wakeup(),
                   overflow_egress_ ? overflow_egress_->get_next_wakeup() : never});
}

void MediaEgress::collect_metrics(MetricsSink& sink) const {
  if (overflow_egress_) {
    overflow_egress_->collect_metrics(sink);
  }
  sink.add_gauge("egress_streams", "Streams with viewers, site receivers or grafts at this node.",
                 streams_.size());
  sink.add_counter("egress_frames_total", "Frames passed to the edge.", delivered_frame_count_);
  sink.add_counter("egress_gap_frames_total", "Frames reported to the edge as gaps.",
                   gap_frame_count_);
  sink.add_counter("egress_unsubscribed_bytes_total", "Media that arrived after its watch ended.",
                   unsubscribed_bytes_);
  sink.add_counter("egress_requested_frames_total", "Frames requested from their ingest node.",
                   requested_frame_count_);
  for (const auto& [reason, count] : {std::pair{"duplicate", duplicate_count_},
                                      {"unsubscribed", unsubscribed_count_},
                                      {"malformed", malformed_count_}}) {
    sink.add_counter("egress_dropped_packets_total", "Media packets discarded at a destination.",
                     count, {{"reason", reason}});
  }
}

MediaEgress::Stream* MediaEgress::find_stream(StreamId stream) {
  const auto position = streams_.find(stream);
  return position == streams_.end() ? nullptr : &position->second;
}

MediaEgress::Stream& MediaEgress::open_stream(StreamId id, TimePoint now) {
  Stream& stream = streams_[id];
  // The frames of the ended watch may stop before those of the new one begin. The ingest node
  // can fill such a hole in time only from this moment on.
  if (std::exchange(stream.is_draining, false)) {
    stream.newest_deadline = now + relay_frame_deadline;
  }
  return stream;
}

JoinFilter MediaEgress::create_join_filter(const Stream& stream) const {
  return view_change_time_ ? JoinFilter{} : JoinFilter{stream.newest_deadline};
}

void MediaEgress::update_stream_state(StreamId id, Stream& stream) {
  if (stream.viewer_name || !stream.graft_children.empty()) {
    if (!stream.orderer) {
      stream.orderer = std::make_unique<FrameOrderer>(id, events_);
      stream.orderer_filter = create_join_filter(stream);
    }
    return;
  }
  // A later orderer starts anew, and must not follow the pending events of this one.
  if (stream.orderer) {
    std::erase_if(events_, [&](const MediaEvent& event) { return get_event_stream(event) == id; });
    stream.orderer.reset();
  }
  if (!stream.site_receivers.empty() || stream.is_draining) {
    return;
  }
  if (stream.source || stream.idle_ingest_node) {
    context_.outbox.post_to_control(StreamSourceChange{id}, Urgency::deferred);
  }
  if (!stream.is_site_owner) {
    streams_.erase(id);
    return;
  }
  stream = {.newest_deadline = stream.newest_deadline, .is_site_owner = true, .is_draining = true};
  drain_stream(id, stream, TimePoint::min());
}

void MediaEgress::drain_stream(StreamId id, Stream& stream, TimePoint now) {
  if (now >= stream.newest_deadline) {
    streams_.erase(id);
  } else {
    stream.wakeup = stream.newest_deadline;
    timers_.add_timer(stream.wakeup, id);
  }
}

void MediaEgress::order_packet(Stream& stream, const Packet& packet, const Arrival& arrival,
                               TimePoint now) {
  const TimePoint ingest_time = std::min(now, packet.deadline - relay_frame_deadline);
  if (packet.prefix.type == BodyType::watermark) {
    if (const std::optional<Watermark> watermark = parse_watermark(packet.body)) {
      if (!stream.accepts_session(watermark->epoch)) {
        return;
      }
      // The fetches of a still picture need the ingest node. The age of this source admits no
      // graft.
      if (const NodeId node = packet.prefix.source;
          watermark->state == SessionState::idle &&
          watermark->epoch >= stream.orderer->get_epoch() &&
          (stream.idle_ingest_node ? stream.idle_ingest_node != node
                                   : !stream.source || stream.source->ingest_node != node)) {
        stream.idle_ingest_node = node;
        context_.outbox.post_to_control(
            StreamSourceChange{packet.get_stream(), StreamSource{node, now, relay_frame_deadline}},
            Urgency::deferred);
      }
      stream.orderer->add_watermark(*watermark, ingest_time, now);
    } else {
      ++malformed_count_;
    }
  } else if (std::optional<FrameFragment> fragment = parse_frame_fragment(packet.body)) {
    if (!stream.accepts_session(fragment->epoch)) {
      return;
    }
    record_fragment(stream, packet, now);
    if (stream.orderer->add_fragment(std::move(*fragment), ingest_time, now)) {
      forward_to_grafts(stream, packet, arrival.route, now);
    } else {
      ++duplicate_count_;
    }
  } else {
    ++malformed_count_;
  }
  // Replay is oldest first, so what is missing before a detoured packet died in the failed site.
  if (arrival.is_detoured && context_.config.forwarding.enable_source_repair && stream.source) {
    request_repair(packet.get_stream(), stream, ingest_time - 1ms);
  }
  schedule_wakeup(packet.get_stream(), stream);
}

void MediaEgress::forward_to_grafts(Stream& stream, const Packet& packet, RouteSpan route,
                                    TimePoint now) {
  SiteSet children;
  for (auto& [child, filter] : stream.graft_children) {
    if (filter.try_admit_packet(packet.deadline)) {
      children.insert(child);
    }
  }
  children -= collect_destinations(route);
  if (children.empty()) {
    return;
  }
  const RouteSpan tree = context_.routes.get_planner().find_detour(
      children, {}, packet.prefix.flow_id, packet.deadline - now);
  forwarder_.send_along_route(RouteTree(tree.begin(), tree.end()), packet, now);
}

void MediaEgress::schedule_wakeup(StreamId id, Stream& stream) {
  TimePoint wakeup = stream.orderer->get_next_wakeup();
  if (wakeup == never) {
    return;
  }
  const TimePoint missing_time = stream.orderer->find_oldest_missing_time();
  if (const std::optional<Duration> repair_age = find_repair_age(stream);
      repair_age && missing_time != never) {
    wakeup = std::min(wakeup, missing_time + *repair_age);
  }
  if (wakeup < stream.wakeup) {
    stream.wakeup = wakeup;
    timers_.add_timer(wakeup, id);
  }
}

std::optional<Duration> MediaEgress::find_repair_age(const Stream& stream) const {
  if (!context_.config.forwarding.enable_source_repair || !stream.source ||
      stream.source->ingest_node == local_node_) {
    return std::nullopt;
  }
  const std::optional<Duration> delay =
      context_.routes->find_path_delay(stream.source->ingest_node.site);
  if (!delay) {
    return std::nullopt;
  }
  // Waits until a hop-by-hop retransmission on any link of the path would have arrived.
  const Duration age = std::max(min_repair_age, 3 * *delay + retransmission_margin);
  return age + 2 * *delay <= FrameOrderer::max_hold_age ? std::optional(age) : std::nullopt;
}

void MediaEgress::request_repair(StreamId id, Stream& stream, TimePoint ingest_limit) {
  for (const FrameRange& range : stream.orderer->take_missing_ranges(ingest_limit)) {
    proto::media_repair::RepairRequest& request = repair_requests_[stream.source->ingest_node];
    if (request.ranges_size() == max_ranges_per_request) {
      return;
    }
    proto::media_repair::MissingFrames& missing = *request.add_ranges();
    missing.set_stream(std::to_underlying(id));
    to_proto(stream.orderer->get_epoch(), missing.mutable_epoch());
    missing.set_first(range.first.value);
    missing.set_count(range.count);
    requested_frame_count_ += range.count;
  }
}

}  // namespace zephyr
