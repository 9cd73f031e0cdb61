#include "forwarding/media_ingest.h"

#include <ranges>

#include "base/prefetch.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

/// The oldest frame leaves a history of this length even if it has not expired.
constexpr size_t max_history_frame_count = 256;
/// A notice costs a saturated node as much as a small frame.
constexpr Duration shed_notice_interval = 400ms;
/// No later frame reveals a loss at the end of a stream. This long after its last frame, a notice
/// states that every frame has expired. The repetitions outlast a stalled node on the path.
constexpr Duration expiry_notice_interval = frame_deadline;
constexpr int expiry_notice_count = 6;
/// Lets the timers of many streams share a wake-up.
constexpr Duration timer_resolution = 25ms;
/// The burst that the source repair budget allows.
constexpr double max_repair_budget_bytes = 4 << 20;

}  // namespace

MediaIngest::MediaIngest(const ForwardingConfig& config, Router& router, PacketForwarder& forwarder,
                         MediaEgress& egress)
    : config_(config),
      router_(router),
      forwarder_(forwarder),
      egress_(egress),
      local_node_(router.get_local_node()),
      repair_budget_bytes_(max_repair_budget_bytes) {}

void MediaIngest::send_frame(const FramePtr& frame, bool prefers_low_delay, TimePoint now) {
  Stream& stream = open_session(frame->stream, frame->epoch);
  Session& session = *stream.session;
  if (frame->epoch != session.epoch || frame->sequence < session.seen_end) {
    return;
  }
  ++frame_count_;
  session.prefers_low_delay = prefers_low_delay;
  session.seen_end = frame->sequence + 1;
  schedule_expiry_notices(stream, now);
  const TimePoint oldest_live_time = now - relay_frame_deadline;
  if (frame->ingest_time <= oldest_live_time) {
    ++expired_frame_count_;
    return;
  }
  stream.next_notice_time = now + expiry_notice_interval;
  if (frame->sequence > session.sent_end) {
    announce_gap(stream, session.sent_end, frame->sequence, now);
  }

  const auto first_live = std::ranges::find_if(session.history, [&](const FramePtr& entry) {
    return entry->ingest_time > oldest_live_time;
  });
  session.history.erase(session.history.begin(), first_live);
  if (session.history.size() == max_history_frame_count) {
    session.history.erase(session.history.begin());
  }
  session.history.push_back(frame);

  const size_t size = frame->media.payload.size();
  repair_budget_bytes_ = std::min(max_repair_budget_bytes,
                                  repair_budget_bytes_ + config_.source_repair_budget_ratio * size);
  router_.place_frame(stream.placement, stream.demand, size, now);
  if (stream.placement.shed_destinations != session.shed_sites ||
      now - session.shed_since >= shed_notice_interval) {
    announce_shed_frames(stream, now);
  }
  shed_frame_count_ += session.shed_sites.empty() ? 0 : 1;
  session.sent_end = session.seen_end;

  egress_.handle_local_frame(frame, now);
  send_frame_along(stream.placement.tree, session, *frame, now);
}

void MediaIngest::prefetch_ingest_streams(std::span<const StreamId> streams) const {
  absl::InlinedVector<const Stream*, prefetch_group_size> states;
  for (const StreamId stream : streams) {
    if (const auto position = streams_.find(stream); position != streams_.end()) {
      prefetch_object(*states.emplace_back(&position->second));
    }
  }
  absl::InlinedVector<std::span<const FramePtr>, prefetch_group_size> histories;
  for (const Stream* const state : states) {
    if (state->session && !state->session->history.empty()) {
      const std::span history = histories.emplace_back(state->session->history);
      prefetch_bytes(history.data(), history.size_bytes());
    }
  }
  // A frame usually releases the oldest one, and reads the ingest time of the second.
  for (const std::span history : histories) {
    for (const FramePtr& frame : history | std::views::take(2)) {
      prefetch_shared_object(*frame);
    }
  }
}

void MediaIngest::finish_sending(StreamId stream, const SessionEnd& end, TimePoint now) {
  if (end.end_sequence.value == 0) {
    return;
  }
  Stream& state = open_session(stream, end.epoch);
  if (Session& session = *state.session; session.epoch == end.epoch) {
    session.seen_end = std::max(session.seen_end, end.end_sequence);
    session.last_destinations = state.demand.destinations;
    session.is_final = end.is_final;
    announce_gap(state, session.sent_end, session.seen_end, now);
    schedule_expiry_notices(state, now);
  }
}

void MediaIngest::advance_time(TimePoint now) {
  while (!timers_.empty() && timers_.top().first <= now) {
    const StreamId id = timers_.top().second;
    timers_.pop();
    Stream& stream = streams_.at(id);
    if (stream.next_notice_time <= now) {
      announce_gap(stream, {}, stream.session->seen_end, now);
      stream.session->history.clear();
      stream.next_notice_time = now + expiry_notice_interval;
      --stream.remaining_notice_count;
    }
    if (stream.remaining_notice_count > 0) {
      timers_.emplace(stream.next_notice_time, id);
    } else if (!stream.is_sending()) {
      stream.session.reset();
      if (stream.demand.destinations.empty()) {
        streams_.erase(id);
      }
    }
  }
}

TimePoint MediaIngest::get_next_wakeup() const {
  return timers_.empty() ? never : get_next_multiple(timers_.top().first, timer_resolution);
}

void MediaIngest::set_destinations(StreamId stream, const SiteSet& sites, uint32_t audience,
                                   TimePoint now) {
  Stream& state = find_or_add_stream(stream);
  const SiteSet added_sites = sites - state.demand.destinations;
  state.demand.destinations = sites;
  state.demand.audience = audience;
  if (!state.session && sites.empty()) {
    streams_.erase(stream);
    return;
  }
  if (!state.is_sending() || added_sites.empty()) {
    return;
  }
  router_.place_frame(state.placement, state.demand, 0, now);
  for (const FramePtr& frame : state.session->history) {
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
  for (const FramePtr& frame : position->second.session->history) {
    if (can_arrive(*frame, local_node_.site, config_.history_slack, now)) {
      egress_.handle_local_frame(frame, now);
    }
  }
}

void MediaIngest::handle_repair_request(NodeId requester, ByteSpan payload, TimePoint now) {
  const auto request = parse_message<proto::media_repair::RepairRequest>(payload);
  if (!request) {
    ++refused_repair_count_;
    return;
  }
  const RouteSpan cached_path = router_.find_path(requester.site, 0);
  const RouteTree path = requester.site == local_node_.site
                             ? RouteTree{{.site = local_node_.site, .is_destination = true}}
                             : RouteTree(cached_path.begin(), cached_path.end());
  for (const proto::media_repair::MissingFrames& missing : request->ranges()) {
    const auto position = streams_.find(static_cast<StreamId>(missing.stream()));
    if (position == streams_.end() || !position->second.session) {
      continue;
    }
    const Session& session = *position->second.session;
    if (session.epoch != from_proto(missing.epoch()) ||
        session.shed_sites.contains(requester.site)) {
      continue;
    }
    for (const FramePtr& frame : session.history) {
      if (frame->sequence.value < missing.first() ||
          frame->sequence.value - missing.first() >= missing.count()) {
        continue;
      }
      if (repair_budget_bytes_ <= 0 || !can_arrive(*frame, requester.site, 0ms, now)) {
        ++refused_repair_count_;
        continue;
      }
      ++repaired_frame_count_;
      repair_budget_bytes_ -= frame->media.payload.size();
      send_frame_along(path, session, *frame, now);
    }
  }
}

bool MediaIngest::try_admit_keyframe(StreamId stream, TimePoint now) {
  const auto entry = streams_.find(stream);
  return entry == streams_.end() || router_.try_admit_keyframe(entry->second.placement, now);
}

RouteTree MediaIngest::get_stream_tree(StreamId stream) const {
  const auto position = streams_.find(stream);
  return position == streams_.end() ? RouteTree() : position->second.placement.tree;
}

void MediaIngest::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("ingest_streams", "Streams with a session or destinations at this node.",
                 streams_.size());
  sink.add_counter("ingest_frames_total", "Frames that entered the backbone.", frame_count_);
  sink.add_counter("ingest_expired_frames_total", "Frames that were already too old to send.",
                   expired_frame_count_);
  sink.add_counter("ingest_shed_frames_total", "Frames withheld from a site because of overload.",
                   shed_frame_count_);
  sink.add_counter("ingest_history_frames_total", "Recent frames sent to a new destination.",
                   history_frame_count_);
  sink.add_counter("ingest_repaired_frames_total", "Frames sent again on request.",
                   repaired_frame_count_);
  sink.add_counter("ingest_refused_repairs_total",
                   "Repairs refused as too late, over the budget or malformed.",
                   refused_repair_count_);
}

MediaIngest::Stream& MediaIngest::open_session(StreamId stream, const Epoch& epoch) {
  Stream& state = find_or_add_stream(stream);
  if (!state.session || epoch > state.session->epoch) {
    state.session = Session{.epoch = epoch};
  }
  return state;
}

void MediaIngest::schedule_expiry_notices(Stream& stream, TimePoint now) {
  if (std::exchange(stream.remaining_notice_count, expiry_notice_count) == 0) {
    stream.next_notice_time = now + expiry_notice_interval;
    timers_.emplace(stream.next_notice_time, stream.demand.stream);
  }
}

MediaIngest::Stream& MediaIngest::find_or_add_stream(StreamId stream) {
  Stream& state = streams_[stream];
  state.demand.stream = stream;
  return state;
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
                           .flow_id = std::to_underlying(frame.stream)}};
  for (SharedBytes& body : build_frame_bodies(packet.prefix, frame, config_.max_fragment_bytes)) {
    packet.body = std::move(body);
    forwarder_.send_along_route(tree, packet, now);
  }
}

void MediaIngest::announce_gap(Stream& stream, FrameSequence first, FrameSequence end,
                               TimePoint now) {
  announce_shed_frames(stream, now);
  Session& session = *stream.session;
  const GapNotice notice{session.epoch, first, end - first, GapReason::expired, session.is_final};
  session.sent_end = session.shed_first = end;
  egress_.handle_local_gap(stream.demand.stream, notice, now);
  send_gap_notice(stream.demand.stream,
                  session.last_destinations.value_or(stream.demand.destinations), notice, now);
}

void MediaIngest::announce_shed_frames(Stream& stream, TimePoint now) {
  Session& session = *stream.session;
  if (session.sent_end > session.shed_first) {
    send_gap_notice(stream.demand.stream, session.shed_sites,
                    {session.epoch, session.shed_first, session.sent_end - session.shed_first,
                     GapReason::overload},
                    now);
  }
  session.shed_sites = stream.placement.shed_destinations;
  session.shed_first = session.sent_end;
  session.shed_since = now;
}

void MediaIngest::send_gap_notice(StreamId stream, const SiteSet& sites, const GapNotice& notice,
                                  TimePoint now) {
  if (sites.empty()) {
    return;
  }
  const BodyPrefix prefix{
      .type = BodyType::gap_notice, .source = local_node_, .flow_id = std::to_underlying(stream)};
  // A notice must pass the overloaded links that media does not, so it is control traffic.
  const Packet packet{TrafficClass::control, now + relay_frame_deadline, prefix,
                      build_gap_notice_body(prefix, notice)};
  const RouteSpan remote_tree = router_.find_detour(sites - SiteSet{local_node_.site}, {},
                                                    prefix.flow_id, relay_frame_deadline);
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
