#include "simulator/simulated_publisher.h"

namespace zephyr {
namespace {

/// Short segments put many acknowledgements near each fault.
constexpr uint64_t frames_per_segment = 10;
/// A keyframe spans several datagrams.
constexpr size_t keyframe_filler_bytes = 3000;
constexpr size_t delta_filler_bytes = 40;
/// An unacknowledged segment is uploaded again after this time.
constexpr Duration acknowledgement_timeout = 3s;

}  // namespace

SimulatedPublisher::SimulatedPublisher(StreamName name, PublisherId first_id,
                                       std::vector<NodeId> nodes, Simulation& simulation,
                                       SafetyChecker& checker, RandomSource& random)
    : name_(std::move(name)),
      nodes_(std::move(nodes)),
      simulation_(simulation),
      checker_(checker),
      random_(random),
      current_id_(first_id) {}

void SimulatedPublisher::send_frames() {
  if (!has_ended_ && !sessions_.contains(current_id_)) {
    open_session(false);
  }
  for (auto& [id, session] : sessions_) {
    if (session.epoch && session.is_sending) {
      send_frame(id, session);
    }
    if (session.epoch && id == current_id_) {
      upload_segments(session);
    }
  }
}

void SimulatedPublisher::switch_session() {
  if (const auto session = sessions_.find(current_id_); session != sessions_.end()) {
    if (random_.draw_chance(20)) {
      close_session(current_id_, random_.draw_chance(30));
    } else {
      session->second.is_sending = random_.draw_chance(85);
    }
  }
  open_session(random_.draw_chance(20));
}

void SimulatedPublisher::end_stream() {
  has_ended_ = true;
  while (!sessions_.empty()) {
    close_session(sessions_.begin()->first, true);
  }
}

void SimulatedPublisher::open_session(bool is_new_start) {
  current_id_ = PublisherId{std::to_underlying(current_id_) + 1};
  const NodeId node = random_.draw_element(nodes_);
  if (simulation_.find_core(node) == nullptr) {
    return;
  }
  if (is_new_start || !start_ || !start_->is_native || start_->ticket.empty()) {
    start_ = std::make_shared<Start>(Start{.is_native = random_.draw_chance(75)});
  }
  sessions_[current_id_] = {.node = node, .start = start_};
  if (start_->ticket.empty()) {
    simulation_.submit_command(node, RequestTicket{current_id_, name_});
  } else {
    send_claim(current_id_);
  }
}

void SimulatedPublisher::send_claim(PublisherId id) {
  Start& start = *sessions_.at(id).start;
  const ClaimStream claim{
      id, name_, start.ticket, start.next_attempt++, {.has_client_segments = start.is_native}};
  // A delayed claim can arrive after a later attempt.
  const Duration delay = random_.draw_chance(20) ? random_.draw_duration(10ms, 3s) : 0s;
  simulation_.schedule_action(simulation_.get_time() + delay, [this, claim] {
    if (const auto session = sessions_.find(claim.publisher); session != sessions_.end()) {
      simulation_.submit_command(session->second.node, claim);
    }
  });
}

void SimulatedPublisher::send_frame(PublisherId id, Session& session) {
  const FrameSequence sequence = std::exchange(session.next_sequence, session.next_sequence + 1);
  const bool is_first = sequence.value % frames_per_segment == 0;
  const bool is_last = session.next_sequence.value % frames_per_segment == 0;
  PublishFrame frame{.publisher = id,
                     .sequence = sequence,
                     .ingest_time = simulation_.get_node_time(session.node),
                     .media = {.is_keyframe = is_first,
                               .decode_time = frame_interval * sequence.value,
                               .payload = checker_.create_payload(
                                   name_.get_id(), *session.epoch, sequence,
                                   is_first ? keyframe_filler_bytes : delta_filler_bytes,
                                   simulation_.get_time())}};
  if (is_first) {
    frame.media.configuration =
        std::make_shared<CodecConfiguration>(CodecConfiguration{.video_codec = Codec::opaque});
  }
  MediaFrame lower_frame = frame.media;
  lower_frame.payload =
      checker_.create_payload(get_rendition_id(name_.get_id(), 1), *session.epoch, sequence,
                              delta_filler_bytes / 2, simulation_.get_time());
  if (Start& start = *session.start; start.is_native) {
    if (is_first) {
      session.segment_index = start.next_segment_index++;
      session.segment = {};
    }
    frame.segment = {session.segment_index, is_first, is_last};
    std::ignore = session.segment.try_add_frame(frame.media);
    if (is_last) {
      const SegmentId segment_id{name_.get_id(), session.epoch->generation,
                                 session.epoch->start_nonce, session.segment_index};
      const Duration time = simulation_.get_time();
      start.unacknowledged_segments[segment_id.index] = {
          session.segment.encode_segment(segment_id), time,
          id == current_id_ ? std::optional(time + acknowledgement_timeout) : std::nullopt};
    }
  }
  frame.media.lower_renditions = std::make_shared<std::vector<MediaFrame>>(1, lower_frame);
  simulation_.submit_command(session.node, std::move(frame));
}

void SimulatedPublisher::close_session(PublisherId id, bool ends_stream) {
  simulation_.submit_command(sessions_.extract(id).mapped().node, ClosePublisher{id, ends_stream});
}

void SimulatedPublisher::upload_segments(const Session& session) {
  for (auto& [index, segment] : session.start->unacknowledged_segments) {
    if (segment.upload_time && *segment.upload_time <= simulation_.get_time()) {
      segment.upload_time = simulation_.get_time() + acknowledgement_timeout;
      simulation_.submit_command(session.node, UploadSegment{current_id_, index, segment.bytes});
    }
  }
}

void SimulatedPublisher::handle_core_event(const CoreEvent& event) {
  std::visit(
      [this](const auto& alternative) {
        if constexpr (requires(Session& session) { handle_session_event(alternative, session); }) {
          if (const auto found = sessions_.find(alternative.publisher); found != sessions_.end()) {
            handle_session_event(alternative, found->second);
          }
        }
      },
      event);
}

void SimulatedPublisher::handle_session_event(const TicketIssued& event, Session& session) {
  session.start->ticket = event.ticket;
  send_claim(event.publisher);
}

void SimulatedPublisher::handle_session_event(const ClaimAccepted& event, Session& session) {
  checker_.check_acceptance(name_.get_id(), event.epoch);
  checker_.check_acceptance(get_rendition_id(name_.get_id(), 1), event.epoch);
  session.epoch = event.epoch;
  for (auto& [index, segment] : session.start->unacknowledged_segments) {
    if (segment.upload_time) {
      segment.upload_time = simulation_.get_time();
    }
  }
}

void SimulatedPublisher::handle_session_event(const PublisherClosed& event, Session& /*session*/) {
  if (event.reason == CloseReason::rejected) {
    throw_error("liveness: a valid publisher was rejected: {}", event.detail);
  }
  if (event.publisher == current_id_ && event.reason != CloseReason::unavailable) {
    start_.reset();
  }
  sessions_.erase(event.publisher);
}

void SimulatedPublisher::handle_session_event(const SegmentAcknowledged& event, Session& session) {
  const auto segment = session.start->unacknowledged_segments.extract(event.id.index);
  if (event.is_durable) {
    checker_.check_acknowledgement(event.id, segment ? segment.mapped().bytes : SharedBytes(),
                                   simulation_.get_time());
  } else if (segment && !checker_.get_listing_checker(name_.get_id())
                             .may_have_expired(segment.mapped().end_time, simulation_.get_time())) {
    throw_error("retention: segment {} was released before its retention age",
                format_segment_id(event.id));
  }
}

void SimulatedPublisher::handle_node_exit(NodeId node) {
  std::erase_if(sessions_, [&](const auto& session) { return session.second.node == node; });
}

std::optional<Epoch> SimulatedPublisher::find_current_epoch() const {
  const auto session = sessions_.find(current_id_);
  return session == sessions_.end() ? std::nullopt : session->second.epoch;
}

bool SimulatedPublisher::is_acknowledged_until(Duration time) const {
  return !start_ || std::ranges::all_of(start_->unacknowledged_segments, [&](const auto& segment) {
    return !segment.second.upload_time || segment.second.end_time >= time;
  });
}

}  // namespace zephyr
