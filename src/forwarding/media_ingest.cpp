#include "forwarding/media_ingest.h"

#include "base/prefetch_group.h"
#include "forwarding/link_shedding.h"
#include "routing/keyframe_pacer.h"
#include "routing/stream_placer.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

/// Requested keyframes add at most this share to the node's load while its host's network has a
/// queue. The frames that such a queue makes late cause requests, whose keyframes would sustain it.
constexpr double host_queue_keyframe_share = 0.05;

/// Between the watermarks of a silent session. Several fit into the deadline after which an edge
/// takes the silence for a loss, so one of them may be lost.
constexpr Duration idle_watermark_interval = 100ms;
/// The first of them also waits for the last interval between frames, up to this total, so that a
/// steady stream of over 4 frames per second needs none.
constexpr Duration max_first_watermark_delay = 250ms;
/// Between the watermarks of frames that are shed or too old, and of a finished session. A
/// watermark costs a saturated node as much as a small frame.
constexpr Duration watermark_interval = 400ms;
/// A stream that is no longer shed resumes at a keyframe, since earlier frames would
/// cost as much and be undecodable. Some publishers send one only when a viewer requests it.
constexpr Duration max_keyframe_wait = 2s;
/// The repetitions of a finished session's watermark outlast a stalled node on the path.
constexpr int end_watermark_count = 8;

}  // namespace

MediaIngest::MediaIngest(const ForwardingConfig& config, Router& router, PacketForwarder& forwarder,
                         EgressClient& egress)
    : config_(config),
      router_(router),
      forwarder_(forwarder),
      egress_(egress),
      local_node_(router.get_local_node()) {}

void MediaIngest::start_sending(StreamId stream, const Epoch& epoch, TimePoint now) {
  // A finished session with a higher epoch belongs to another name with the same id.
  if (Stream& state = find_or_add_stream(stream);
      state.session && !state.is_sending() && state.session->epoch > epoch) {
    state.session.reset();
  }
  open_session(stream, epoch, now);
}

void MediaIngest::record_held_frame(StreamId stream, const Epoch& epoch) {
  if (const auto position = streams_.find(stream); position != streams_.end()) {
    if (std::optional<Session>& session = position->second.session;
        session && session->epoch == epoch) {
      session->has_held_frame = true;
    }
  }
}

void MediaIngest::skip_frames(StreamId stream, const Epoch& epoch, FrameSequence end,
                              TimePoint now) {
  if (Session& session = *open_session(stream, epoch, now).session; session.epoch == epoch) {
    session.seen_end = std::max(session.seen_end, end);
    session.last_input_time = now;
  }
}

void MediaIngest::send_frame(const FramePtr& frame, bool prefers_low_delay, TimePoint now) {
  Stream& stream = open_session(frame->stream, frame->epoch, now);
  Session& session = *stream.session;
  if (frame->epoch != session.epoch || frame->sequence < session.seen_end) {
    return;
  }
  ++frame_count_;
  byte_count_ += frame->media.payload.size();
  session.prefers_low_delay = prefers_low_delay;
  session.audience_rank = rank_audience(stream.demand.audience);
  session.seen_end = frame->sequence + 1;
  session.has_held_frame = false;
  const Duration input_interval = now - std::exchange(session.last_input_time, now);
  const TimePoint oldest_live_time = now - relay_frame_deadline;
  const bool is_expired = frame->ingest_time <= oldest_live_time;
  if (!is_expired && frame->sequence > session.sent_end) {
    announce_progress(stream, frame->sequence, SessionState::sending, now);
  }
  session.last_ingest_time = std::min(frame->ingest_time, now);
  if (is_expired) {
    ++expired_frame_count_;
    return;
  }
  stream.watermark_deadline.set_time(
      now + std::min(input_interval + idle_watermark_interval, max_first_watermark_delay));

  session.history.append_frame(frame, now);

  const size_t size = frame->media.payload.size();
  router_.place_frame(stream.placement, stream.demand, size, now);
  const SiteSet shed_sites = select_shed_sites(stream, frame->media, now);
  if (shed_sites != session.shed_sites) {
    announce_shed_frames(stream, now);
    session.shed_sites = shed_sites;
    session.shed_first = session.sent_end;
  } else if (now - session.shed_since >= watermark_interval) {
    announce_shed_frames(stream, now);
  }
  shed_frame_count_ += session.shed_sites.empty() ? 0 : 1;
  session.sent_end = session.seen_end;

  egress_.handle_local_frame(frame);
  if (shed_sites == stream.placement.shed_destinations) {
    send_frame_along(stream.placement.tree, session, *frame, now);
  } else {
    send_frame_along(prune_route(stream.placement.tree, stream.demand.destinations - shed_sites),
                     session, *frame, now);
  }
}

SiteSet MediaIngest::select_shed_sites(Stream& stream, const MediaFrame& frame, TimePoint now) {
  Session& session = *stream.session;
  const SiteSet& shed_sites = stream.placement.shed_destinations;
  session.keyframe_wait_sites |= shed_sites;
  if (session.keyframe_wait_sites == shed_sites || frame.is_keyframe || frame.is_audio_join_point ||
      now - session.keyframe_wait_start >= max_keyframe_wait) {
    session.keyframe_wait_sites = shed_sites;
    session.keyframe_wait_start = now;
  }
  return session.keyframe_wait_sites & stream.demand.destinations;
}

void MediaIngest::prefetch_ingest_streams(std::span<const StreamId> streams) const {
  const PrefetchGroup<const Stream*> states = find_group_values(streams_, streams);
  for (const Stream* const state : states) {
    prefetch_object(*state);
  }
  for (const Stream* const state : states) {
    state->watermark_deadline.prefetch_time();
    if (state->session) {
      state->session->history.prefetch_end();
    }
  }
}

void MediaIngest::finish_sending(StreamId stream, const SessionEnd& end, TimePoint now) {
  Stream& state = open_session(stream, end.epoch, now);
  if (Session& session = *state.session; session.epoch == end.epoch) {
    session.seen_end = std::max(session.seen_end, end.end_sequence);
    session.last_destinations = state.demand.destinations;
    // An idle watermark names the ingested frames without stating that they are the last.
    session.end_state = end.has_unknown_end ? SessionState::idle
                        : end.is_final      ? SessionState::closed
                                            : SessionState::interrupted;
    session.remaining_watermark_count = end_watermark_count;
    announce_progress(state, session.seen_end, session.end_state, now);
    state.watermark_deadline.set_time(now + watermark_interval);
  }
}

void MediaIngest::advance_time(TimePoint now) {
  watermark_deadlines_.handle_due_deadlines(now, [&](Stream& stream) {
    handle_watermark_timer(stream, now);
    if (!stream.session && stream.demand.destinations.empty()) {
      streams_.erase(streams_.find(stream.demand.stream));
    }
  });
}

void MediaIngest::handle_watermark_timer(Stream& stream, TimePoint now) {
  Session& session = *stream.session;
  if (now - session.last_ingest_time > relay_frame_deadline) {
    session.history.clear();
  }
  if (!stream.is_sending()) {
    announce_progress(stream, session.seen_end, session.end_state, now);
    if (--session.remaining_watermark_count > 0) {
      stream.watermark_deadline.set_time(now + watermark_interval);
    } else {
      stream.session.reset();
    }
    return;
  }
  const bool is_silent = now - session.last_input_time >= idle_watermark_interval;
  if (is_silent && !session.has_held_frame && !is_input_delayed_) {
    announce_progress(stream, session.seen_end, SessionState::idle, now);
  } else if (session.sent_end < session.seen_end) {
    announce_progress(stream, session.seen_end, SessionState::sending, now);
  }
  // At common times, the watermarks of all silent streams share datagrams.
  stream.watermark_deadline.set_time(is_silent ? get_next_multiple(now, idle_watermark_interval)
                                               : now + watermark_interval);
}

TimePoint MediaIngest::get_next_wakeup() const {
  return watermark_deadlines_.get_next_wakeup();
}

void MediaIngest::set_destinations(StreamId stream, const SiteSet& sites, uint32_t audience,
                                   TimePoint now, const SiteSet& fetching_sites) {
  Stream& state = find_or_add_stream(stream);
  if (state.removal_time < now - relay_frame_deadline) {
    state.removed_sites = {};
  }
  // A site that returns at once has started at the frames that were still on their way to it.
  const SiteSet added_sites =
      sites - state.demand.destinations - (fetching_sites - state.removed_sites);
  if (const SiteSet removed_sites = state.demand.destinations - sites; !removed_sites.empty()) {
    state.removed_sites |= removed_sites;
    state.removal_time = now;
  }
  state.demand.destinations = sites;
  state.demand.audience = audience;
  if (!state.session && sites.empty()) {
    streams_.erase(stream);
    return;
  }
  if (!state.is_sending() || state.session->seen_end.value == 0 || added_sites.empty()) {
    return;
  }
  router_.place_frame(state.placement, state.demand, 0, now);
  for (const FramePtr& frame : state.session->history.get_frames(now)) {
    SiteSet reachable_sites;
    for (const SiteId site : added_sites) {
      if (can_arrive(*frame, site, config_.history_slack, now)) {
        reachable_sites.insert(site);
      }
    }
    if (!reachable_sites.empty()) {
      ++history_frame_count_;
      send_frame_along(prune_route(state.placement.tree, reachable_sites), *state.session, *frame,
                       now);
    }
  }
}

void MediaIngest::send_history_locally(StreamId stream, TimePoint now) {
  const auto position = streams_.find(stream);
  if (position == streams_.end() || !position->second.is_sending()) {
    return;
  }
  for (const FramePtr& frame : position->second.session->history.get_frames(now)) {
    if (can_arrive(*frame, local_node_.site, config_.history_slack, now)) {
      egress_.handle_local_frame(frame);
    }
  }
}

void MediaIngest::handle_repair_request(NodeId requester,
                                        const proto::media_repair::RepairRequest& request,
                                        TimePoint now) {
  const RouteSpan cached_path = router_.get_planner().find_path(requester.site, 0);
  const RouteTree path = requester.site == local_node_.site
                             ? RouteTree{{.site = local_node_.site, .is_destination = true}}
                             : RouteTree(cached_path.begin(), cached_path.end());
  // Frames are late behind a full link because they are queued, and copies would lengthen the
  // queue.
  const NetworkGraph& graph = router_.get_routes().get_graph();
  bool is_path_full = false;
  visit_tree_edges(path, [&](SiteId parent, size_t index) {
    is_path_full |= graph.find_edge(parent, path[index].site)->get_utilization() > 1;
    return true;
  });
  for (const proto::media_repair::MissingFrames& missing : request.ranges()) {
    const auto position = streams_.find(static_cast<StreamId>(missing.stream()));
    if (position == streams_.end() || !position->second.session) {
      continue;
    }
    const Session& session = *position->second.session;
    if (session.epoch != from_proto(missing.epoch()) ||
        session.shed_sites.contains(requester.site)) {
      continue;
    }
    for (const FramePtr& frame : session.history.get_frames(now)) {
      if (frame->sequence.value < missing.first() ||
          frame->sequence.value - missing.first() >= missing.count()) {
        continue;
      }
      if (is_path_full || !can_arrive(*frame, requester.site, 0ms, now) ||
          !forwarder_.try_charge_spare_copy(frame->media.payload.size(), now)) {
        ++refused_repair_count_;
        continue;
      }
      ++repaired_frame_count_;
      send_frame_along(path, session, *frame, now);
    }
  }
}

bool MediaIngest::try_admit_keyframe(StreamId stream, bool has_host_queue, TimePoint now) {
  const auto entry = streams_.find(stream);
  if (entry == streams_.end()) {
    return true;
  }
  const Placement& placement = entry->second.placement;
  if ((has_host_queue && host_keyframe_budget_.get_debt(now) > 0us) ||
      !router_.try_admit_keyframe(placement, now)) {
    return false;
  }
  if (has_host_queue) {
    const double rate_bps = StreamPlacer::get_rate_bps(placement.state);
    const double node_bps = std::max({router_.get_node_histogram().get_total_bps(), rate_bps, 1.0});
    host_keyframe_budget_.consume_tokens(
        from_seconds(to_seconds(keyframe_media_duration) * rate_bps /
                     (host_queue_keyframe_share * node_bps)),
        now);
  }
  return true;
}

RouteTree MediaIngest::get_stream_tree(StreamId stream) const {
  const auto position = streams_.find(stream);
  return position == streams_.end() ? RouteTree() : position->second.placement.tree;
}

void MediaIngest::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("ingest_streams", "Streams with a session or destinations at this node.",
                 streams_.size());
  sink.add_counter("ingest_frames_total", "Frames that entered the backbone.", frame_count_);
  sink.add_counter("ingest_bytes_total", "Payload that entered the backbone.", byte_count_);
  sink.add_counter("ingest_expired_frames_total", "Frames that were already too old to send.",
                   expired_frame_count_);
  sink.add_counter("ingest_shed_frames_total", "Frames withheld from a site because of overload.",
                   shed_frame_count_);
  sink.add_counter("ingest_watermarks_total", "Watermarks sent to one or more sites.",
                   watermark_count_);
  sink.add_counter("ingest_history_frames_total", "Recent frames sent to a new destination.",
                   history_frame_count_);
  sink.add_counter("ingest_repaired_frames_total", "Frames sent again on request.",
                   repaired_frame_count_);
  sink.add_counter("ingest_refused_repairs_total",
                   "Repairs refused as too late, over the budget, for a full link or malformed.",
                   refused_repair_count_);
}

MediaIngest::Stream& MediaIngest::open_session(StreamId stream, const Epoch& epoch, TimePoint now) {
  Stream& state = find_or_add_stream(stream);
  if (!state.session || epoch > state.session->epoch) {
    state.session = Session{.epoch = epoch, .last_ingest_time = now, .last_input_time = now};
    state.watermark_deadline.set_time(now + max_first_watermark_delay);
  }
  return state;
}

MediaIngest::Stream& MediaIngest::find_or_add_stream(StreamId stream) {
  return streams_.try_emplace(stream, stream, watermark_deadlines_).first->second;
}

void MediaIngest::send_frame_along(RouteSpan tree, const Session& session, const Frame& frame,
                                   TimePoint now) {
  const bool reaches_other_node =
      tree.size() > 1 || (tree.size() == 1 && tree.front().is_destination &&
                          router_.get_live_nodes(local_node_.site).size() > 1);
  if (!reaches_other_node) {
    return;
  }
  Packet packet{.deadline = frame.ingest_time + relay_frame_deadline,
                .prefix = {.type = BodyType::frame_fragment,
                           .prefers_parity = session.prefers_low_delay,
                           .source = local_node_,
                           .flow_id = std::to_underlying(frame.stream)},
                .audience_rank = session.audience_rank};
  for (SharedBytes& body : build_frame_bodies(packet.prefix, frame, config_.max_fragment_bytes)) {
    packet.body = std::move(body);
    forwarder_.send_along_route(tree, packet, now);
  }
}

void MediaIngest::announce_progress(Stream& stream, FrameSequence end, SessionState state,
                                    TimePoint now) {
  Session& session = *stream.session;
  announce_shed_frames(stream, now);
  const Watermark watermark{.epoch = session.epoch,
                            .first_skipped = session.sent_end,
                            .end = end,
                            .state = state,
                            .silence = now - session.last_ingest_time};
  session.sent_end = session.shed_first = end;
  egress_.handle_local_watermark(stream.demand.stream, watermark);
  send_watermark(stream.demand.stream,
                 session.last_destinations.value_or(stream.demand.destinations), watermark, now);
}

void MediaIngest::announce_shed_frames(Stream& stream, TimePoint now) {
  Session& session = *stream.session;
  session.shed_since = now;
  if (session.sent_end > session.shed_first) {
    send_watermark(stream.demand.stream, session.shed_sites,
                   {.epoch = session.epoch,
                    .first_skipped = session.shed_first,
                    .end = session.sent_end,
                    .skip_reason = GapReason::overload,
                    .silence = now - session.last_ingest_time},
                   now);
  }
}

void MediaIngest::send_watermark(StreamId stream, const SiteSet& sites, const Watermark& watermark,
                                 TimePoint now) {
  if (sites.empty()) {
    return;
  }
  ++watermark_count_;
  const BodyPrefix prefix{
      .type = BodyType::watermark, .source = local_node_, .flow_id = std::to_underlying(stream)};
  // A watermark must pass the overloaded links that media does not, so it is control traffic.
  const Packet packet{TrafficClass::control, now + relay_frame_deadline, prefix,
                      build_watermark_body(prefix, watermark)};
  const RouteSpan remote_tree = router_.get_planner().find_detour(
      sites - SiteSet{local_node_.site}, {}, prefix.flow_id, relay_frame_deadline);
  RouteTree tree(remote_tree.begin(), remote_tree.end());
  if (tree.empty()) {
    tree.push_back({.site = local_node_.site});
  }
  tree.front().is_destination = sites.contains(local_node_.site);
  forwarder_.send_along_route(tree, packet, now);
}

bool MediaIngest::can_arrive(const Frame& frame, SiteId site, Duration slack, TimePoint now) const {
  const std::optional<Duration> delay = router_.find_path_delay(site);
  return delay && now + *delay + slack <= frame.ingest_time + relay_frame_deadline;
}

}  // namespace zephyr
