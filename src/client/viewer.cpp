#include "client/viewer.h"

#include "base/late_join.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr Duration keyframe_request_interval = 500ms;
/// A handover waits for the draining edge to deliver what the new one skipped until this long
/// before a held frame expires, and ends at once beyond `max_held_frame_count`.
constexpr Duration held_frame_margin = 3 * Client::tick_interval;
constexpr size_t max_held_frame_count = 64;
/// An edge that has just joined the stream may skip frames until its first keyframe, or for this
/// long.
constexpr Duration max_edge_join_duration = 600ms;
/// No frame is awaited from an unavailable edge that has delivered none for this long.
constexpr Duration max_draining_silence = 400ms;
/// Exceeds the longest round trip, in which a handshake or a ping gets its next answer.
constexpr Duration max_join_silence = 700ms;
constexpr Duration join_check_interval = 100ms;

GapReason parse_gap_reason(uint32_t value) {
  return value <= std::to_underlying(GapReason::failover) ? static_cast<GapReason>(value)
                                                          : GapReason::expired;
}

/// True if no frame of the session need follow `message`, and so reveal an earlier gap.
bool ends_frames(const proto::native::EdgeMessage& message) {
  return message.has_unknown_gap() ||
         (message.has_flow_status() &&
          message.flow_status().state() == std::to_underlying(FlowState::idle)) ||
         (message.has_stream_status() &&
          message.stream_status().state() == std::to_underlying(StreamState::ended));
}

}  // namespace

/// The subscription at one edge.
struct Viewer::Source final : ChannelListener {
  Source(Viewer& owner, const std::string& edge_address, TimePoint now)
      : viewer(owner), address(edge_address), channel(owner.client_, edge_address, *this, now) {}

  void handle_control(const proto::native::EdgeMessage& message, TimePoint now) override {
    has_answered = true;
    viewer.handle_control(*this, message, now);
  }

  Result<void> handle_data(const NativeMessage& message, TimePoint now) override {
    if (message.type == NativeMessageType::segment) {
      return ChannelListener::handle_data(message, now);
    }
    Result<Frame> frame = parse_delivered_frame(SharedBytes(nullptr, message.body));
    if (!frame) {
      return std::unexpected(frame.error());
    }
    const EdgeClock& clock = channel.get_clock();
    const TimePoint expiry_time =
        clock.get_earliest_local_time(frame->ingest_time) + viewer.config_.max_frame_age;
    frame->stream = viewer.name_.get_id();
    frame->ingest_time = clock.estimate_local_time(frame->ingest_time);
    if (message.type == NativeMessageType::decode_only_frame) {
      viewer.handle_decode_only_frame(*this, *frame, now);
    } else if (message.type == NativeMessageType::catch_up_frame) {
      viewer.handle_catch_up_frame(*this, *frame, now);
    } else {
      if (now > expiry_time && now <= expiry_time + clock.get_round_trip_time()) {
        channel.get_connection().refine_clock(now);
      }
      viewer.handle_frame(*this, {std::move(*frame), expiry_time}, now);
    }
    return {};
  }

  void handle_edge_failure(const Error& error, TimePoint now) override {
    viewer.handle_source_failure(*this, error, now);
  }

  void handle_edge_silence(TimePoint start_time, TimePoint now) override {
    if (this == viewer.source_.get() && is_delivering(start_time)) {
      viewer.start_standby(now);
    }
  }

  void handle_edge_unavailable(const std::string& alternate_address, TimePoint now) override {
    if (this == viewer.source_.get()) {
      viewer.handle_edge_unavailable(alternate_address, now);
    }
  }

  [[nodiscard]] bool is_delivering(TimePoint now) const {
    return last_frame_time > now - max_draining_silence;
  }

  Viewer& viewer;
  std::string address;
  EdgeChannel channel;
  /// During a handover: the time from which the edge no longer skips frames.
  TimePoint join_end_time = never;
  std::optional<TimePoint> last_frame_time;
  /// The edge has read the subscription, and times the join itself.
  bool has_answered = false;
  /// The edge fell silent, so a handover has started, which its next timely frame cancels.
  bool is_suspected = false;
  /// During a prefetch: the edge has left out a frame that its next one may need.
  bool is_prefetch_interrupted = false;
};

Viewer::Viewer(Client& client, StreamName name, EdgeList edges, ViewerListener& listener,
               ViewerConfig config)
    : client_(client),
      name_(std::move(name)),
      listener_(listener),
      config_(std::move(config)),
      selector_(client, std::move(edges), std::bind_front(&Viewer::subscribe_at_edge, this)),
      flow_(client, listener),
      sequencer_(name_.get_id(), listener, flow_, config_.uses_catch_up),
      handover_timer_(client, std::bind_front(&Viewer::complete_handover, this)),
      join_timer_(client, std::bind_front(&Viewer::check_join, this)) {}

Viewer::~Viewer() = default;

void Viewer::start_prefetch(PrefetchMode mode, TimePoint now) {
  if (mode != PrefetchMode::none && !std::exchange(is_started_, true)) {
    prefetch_ = mode;
    config_.uses_fast_start = true;
    flow_.record_start(now);
    selector_.connect_best_edge(now);
  }
}

void Viewer::start_watching(TimePoint now) {
  if (prefetch_ != PrefetchMode::none) {
    end_prefetch(now);
  } else if (!std::exchange(is_started_, true)) {
    start_join(now);
    selector_.connect_best_edge(now);
  }
}

void Viewer::start_join(TimePoint now) {
  flow_.record_start(now);
  join_time_ = now;
  join_timer_.set_expiry(now + max_join_silence);
}

void Viewer::check_join(TimePoint now) {
  // A failed source has started the timer of `flow_`, and the next subscription is late.
  if (!source_ || sequencer_.get_position()) {
    return;
  }
  const EdgeConnection::Health health = client_.get_edge_health(source_->address);
  const TimePoint progress_time = std::max({join_time_, health.last_tcp_handshake_time,
                                            health.last_connect_time, health.last_receive_time});
  if (now >= progress_time + max_join_silence) {
    if (!source_->has_answered) {
      sequencer_.record_late_subscription();
    }
    flow_.record_late_subscription();
  } else if (now < join_time_ + 2 * max_join_delay) {
    join_timer_.set_expiry(now + join_check_interval);
  }
}

void Viewer::end_prefetch(TimePoint now) {
  prefetch_ = PrefetchMode::none;
  start_join(now);
  sequencer_.restart_join(now);
  if (source_ && source_->is_prefetch_interrupted) {
    // The edge keeps the stream if the new subscription precedes the end of the old one.
    const std::unique_ptr<Source> interrupted_source = std::move(source_);
    sequencer_.cancel_decode_only_frames();
    subscribe_at_edge(interrupted_source->address, now);
  } else if (source_) {
    request_keyframe(now);
  }
}

void Viewer::subscribe_at_edge(const std::string& address, TimePoint now) {
  source_ = std::make_unique<Source>(*this, address, now);
  proto::native::ClientMessage message;
  proto::native::Subscribe& subscribe = *message.mutable_subscribe();
  subscribe.set_stream(name_.get_text());
  subscribe.set_token(config_.token);
  subscribe.set_grant(grant_);
  subscribe.set_prefers_low_delay(config_.prefers_low_delay);
  subscribe.set_accepts_decode_only_frames(listener_.accepts_decode_only_frames());
  subscribe.set_uses_catch_up(config_.uses_catch_up);
  subscribe.set_is_adaptive(config_.is_adaptive);
  sequencer_.record_subscription(now);
  if (const auto& position = sequencer_.get_position()) {
    to_proto(position->epoch, subscribe.mutable_resume_epoch());
    subscribe.set_resume_sequence((position->sequence - 1).value);
    subscribe.set_resume_rendition(sequencer_.get_rendition());
    if (const auto sequence = sequencer_.find_decoder_sequence();
        sequence && config_.uses_catch_up) {
      subscribe.set_resume_decoder_sequence(sequence->value);
    }
    subscribe.set_lacks_first_keyframe(subscribe.accepts_decode_only_frames() &&
                                       sequencer_.lacks_first_keyframe());
  } else {
    subscribe.set_uses_fast_start(config_.uses_fast_start);
    subscribe.set_prefetch(std::to_underlying(prefetch_));
  }
  source_->channel.send_control(message);
  listener_.handle_edge_change(address, now);
}

void Viewer::handle_control(Source& source, const proto::native::EdgeMessage& message,
                            TimePoint now) {
  if (prefetch_ != PrefetchMode::none && (message.has_gap() || message.has_unknown_gap())) {
    source.is_prefetch_interrupted = true;
    return;
  }
  if (message.has_gap() && &source == source_.get() &&
      parse_gap_reason(message.gap().reason()) == GapReason::slow_viewer) {
    flow_.record_edge_frame();
  }
  if (message.has_gap() && source.is_suspected) {
    // The stall has cost frames, which the next edge may have.
    complete_handover(now);
    return;
  }
  if (&source == source_.get() && draining_source_ &&
      (message.has_gap() ? !draining_source_->is_delivering(now)
                         : ends_frames(message) && (held_gap_ || !held_frames_.empty()))) {
    complete_handover(now);
  }
  if (message.has_gap()) {
    const proto::native::GapReport& report = message.gap();
    const Gap gap{name_.get_id(),  from_proto(report.epoch()),        {report.first()},
                  {report.last()}, parse_gap_reason(report.reason()), report.is_disposable()};
    // During a handover, the draining edge may still deliver what the new edge lacks.
    if (draining_source_ && &source == source_.get()) {
      held_gap_ = gap;
    } else {
      handle_gap(gap, now);
    }
  } else if (message.has_unknown_gap()) {
    sequencer_.add_unknown_gap(from_proto(message.unknown_gap().epoch()),
                               parse_gap_reason(message.unknown_gap().reason()), now);
  } else if (message.has_flow_status() && &source == source_.get()) {
    const bool is_idle = message.flow_status().state() == std::to_underlying(FlowState::idle);
    if (!is_idle && draining_source_ && draining_source_->is_delivering(now)) {
      // The frames are overdue only at the next edge, so the timer of `flow_` decides.
      flow_.record_edge_frame();
    } else {
      flow_.record_edge_state(is_idle ? FlowState::idle : FlowState::overdue, now);
    }
  } else if (message.has_stream_status()) {
    const proto::native::StreamStatus& status = message.stream_status();
    if (status.state() == std::to_underlying(StreamState::ended) &&
        prefetch_ == PrefetchMode::none) {
      sequencer_.record_broadcast_end(from_proto(status.epoch()), now);
    }
    if (status.state() <= std::to_underlying(StreamState::ended)) {
      listener_.handle_stream_state(from_proto(status.epoch()),
                                    static_cast<StreamState>(status.state()));
    }
  } else if (message.has_play_grant()) {
    grant_ = message.play_grant().grant();
  } else if (is_rejection(message) && draining_source_ && draining_source_->is_suspected &&
             &source == source_.get()) {
    cancel_standby(now);
  } else if (is_rejection(message)) {
    complete_handover(now);
    source_.reset();
    selector_.cancel_retry();
    flow_.stop_timer();
    listener_.handle_rejection({fmt::format("viewer of {} was rejected: {}", name_.get_text(),
                                            message.closed().detail())});
  } else if (message.has_closed()) {
    selector_.add_alternate_edge(message.closed().alternate_address());
    handle_source_failure(source, {message.closed().detail()}, now, /*is_refusal=*/true);
  }
}

void Viewer::handle_gap(const Gap& gap, TimePoint now) {
  sequencer_.add_gap(gap.epoch, gap.first, gap.last, gap.reason, gap.is_disposable, now);
}

void Viewer::handle_frame(Source& source, ReceivedFrame received, TimePoint now) {
  if (prefetch_ != PrefetchMode::none) {
    source.is_prefetch_interrupted = !sequencer_.needs_decode_only_frame(received.frame);
    sequencer_.add_decode_only_frame(received.frame, now);
    return;
  }
  if (source.is_suspected) {
    if (now > received.expiry_time || sequencer_.would_skip_frames(received.frame)) {
      complete_handover(now);
      return;
    }
    cancel_standby(now);
  }
  const bool is_first_frame = !std::exchange(source.last_frame_time, now);
  if (&source == source_.get()) {
    flow_.record_edge_frame();
    // The downlink of a lower rendition cannot carry the frames of two edges.
    if (draining_source_ && sequencer_.get_rendition() > 0) {
      complete_handover(now);
    }
  }
  if (!draining_source_) {
    selector_.record_success();
    selector_.start_return_probes(now);
    sequencer_.add_frame(received, is_first_frame ? GapReason::failover : GapReason::expired, now);
    // The audio continues during a catch-up.
    if (!sequencer_.is_decodable() &&
        (!config_.uses_catch_up || received.frame.media.track == Track::video)) {
      request_keyframe(now);
    }
    if (selector_.has_nearer_edge(now)) {
      start_handover({fmt::format("edge {}: a nearer edge answers again", source.address)}, now);
    }
    return;
  }
  if (&source == draining_source_.get()) {
    sequencer_.add_frame(received, GapReason::expired, now);
  } else {
    source.join_end_time =
        std::min(source.join_end_time,
                 received.frame.media.is_keyframe ? now : now + max_edge_join_duration);
    SharedBytes& payload = received.frame.media.payload;
    payload = SharedBytes(to_bytes(payload.get_span()));
    held_frames_.push_back(std::move(received));
    held_gap_.reset();
  }
  if (!held_frames_.empty()) {
    advance_handover(now);
  }
}

void Viewer::handle_decode_only_frame(const Source& source, const Frame& frame, TimePoint now) {
  if (&source == source_.get() && sequencer_.needs_decode_only_frame(frame)) {
    // No frame of another edge may come between these frames and the one that they precede, which
    // also reveals any gap.
    held_gap_.reset();
    complete_handover(now);
    sequencer_.add_decode_only_frame(frame, now);
  }
}

void Viewer::handle_catch_up_frame(const Source& source, const Frame& frame, TimePoint now) {
  if (!sequencer_.get_position()) {
    handle_decode_only_frame(source, frame, now);
    return;
  }
  if (!sequencer_.needs_catch_up_frame(frame)) {
    return;
  }
  if (draining_source_ &&
      FrameSequencer::Position{frame.epoch, frame.sequence} >= sequencer_.get_position()) {
    // The other edge may still deliver this frame in time, unless it is the silent one.
    if (&source != source_.get() ||
        (!draining_source_->is_suspected && draining_source_->is_delivering(now))) {
      return;
    }
    complete_handover(now);
  }
  sequencer_.add_catch_up_frame(frame, now);
}

void Viewer::advance_handover(TimePoint now) {
  auto held = held_frames_.begin();
  for (; held != held_frames_.end() && !sequencer_.would_skip_frames(held->frame); ++held) {
    sequencer_.add_frame(*held, GapReason::failover, now);
  }
  held_frames_.erase(held_frames_.begin(), held);
  handover_timer_.cancel_expiry();
  if (held_frames_.size() > max_held_frame_count ||
      (held_frames_.empty() && now >= source_->join_end_time)) {
    complete_handover(now);
  } else if (!held_frames_.empty()) {
    handover_timer_.set_expiry(std::min(held_frames_.front().expiry_time - held_frame_margin,
                                        *draining_source_->last_frame_time + max_draining_silence));
  }
}

void Viewer::handle_source_failure(Source& source, const Error& error, TimePoint now,
                                   bool is_refusal) {
  if (&source == draining_source_.get()) {
    complete_handover(now);
    return;
  }
  source_.reset();
  sequencer_.cancel_decode_only_frames();
  held_frames_.clear();
  held_gap_.reset();
  handover_timer_.cancel_expiry();
  flow_.record_edge_failure(now);
  listener_.handle_edge_error(error);
  if (is_refusal) {
    selector_.connect_after_refusal(now);
  } else {
    selector_.connect_next_edge(now);
  }
}

void Viewer::start_standby(TimePoint now) {
  if (!draining_source_ && selector_.has_healthy_alternative(now)) {
    source_->is_suspected = true;
    start_handover({fmt::format("edge {}: silent while another edge replies", source_->address)},
                   now);
  }
}

void Viewer::cancel_standby(TimePoint now) {
  source_ = std::move(draining_source_);
  source_->is_suspected = false;
  held_frames_.clear();
  held_gap_.reset();
  handover_timer_.cancel_expiry();
  sequencer_.cancel_decode_only_frames();
  selector_.return_to_edge(source_->address);
  listener_.handle_edge_change(source_->address, now);
}

void Viewer::start_handover(const Error& error, TimePoint now) {
  draining_source_ = std::move(source_);
  sequencer_.cancel_decode_only_frames();
  listener_.handle_edge_error(error);
  selector_.connect_next_edge(now);
}

void Viewer::handle_edge_unavailable(const std::string& alternate_address, TimePoint now) {
  selector_.add_alternate_edge(alternate_address);
  if (!selector_.has_healthy_alternative(now)) {
    return;
  }
  const Error error{"the edge is isolated or draining"};
  if (!draining_source_ && source_->is_delivering(now)) {
    start_handover(error, now);
  } else {
    handle_source_failure(*source_, error, now);
  }
}

void Viewer::complete_handover(TimePoint now) {
  draining_source_.reset();
  handover_timer_.cancel_expiry();
  for (const ReceivedFrame& received : std::exchange(held_frames_, {})) {
    sequencer_.add_frame(received, GapReason::failover, now);
  }
  if (const std::optional<Gap> gap = std::exchange(held_gap_, std::nullopt)) {
    handle_gap(*gap, now);
  }
}

void Viewer::request_keyframe(TimePoint now) {
  if (now >= next_keyframe_request_time_) {
    next_keyframe_request_time_ = now + keyframe_request_interval;
    proto::native::ClientMessage message;
    message.mutable_request_keyframe();
    source_->channel.send_control(message);
  }
}

}  // namespace zephyr
