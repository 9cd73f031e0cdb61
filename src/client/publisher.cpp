#include "client/publisher.h"

#include <bit>
#include <ranges>

#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr size_t max_retired_session_count = 3;
/// One chunk per tick is 26 Mbit/s.
constexpr size_t max_backfill_chunk_bytes = size_t{32} << 10;
constexpr size_t min_backfill_chunk_bytes = 1200;
/// See `PublisherState`. The first exceeds the usual keyframe interval.
constexpr Duration degraded_hold_time = 3s;
constexpr Duration min_reported_stall = 500ms;
constexpr Duration min_keyframe_request_interval = 1s;
/// A handover starts this long before the end of a drain at the latest, which covers a claim.
constexpr Duration drain_end_margin = 500ms;
/// The longest usual keyframe interval.
constexpr Duration max_keyframe_wait = 10s;
/// This long after the claim, held frames go to the old session, unless it is superseded.
constexpr Duration max_hold_duration = 400ms;
/// With `max_hold_duration`, this leaves the held frames within their deadline.
constexpr Duration max_claim_delay = 200ms;

/// Identifies a dropped frame; the `MessageTraits::tag`.
struct FrameTag {
  uint64_t segment_index : 32;
  uint64_t has_segment : 1;
  uint64_t starts_segment : 1;
  uint64_t has_configuration : 1;
  uint64_t keyframe_count : 29;
};
constexpr uint32_t keyframe_count_modulus = 1 << 29;

MediaFrame remove_lower_renditions(MediaFrame frame) {
  frame.lower_renditions.reset();
  return frame;
}

}  // namespace

/// One attempt at one edge.
struct Publisher::Session final : ChannelListener {
  Session(Publisher& owner, Attempt number, const std::string& address, TimePoint now)
      : publisher(owner),
        attempt(number),
        edge_address(address),
        channel(owner.client_, address, *this, now) {}

  void handle_control(const proto::native::EdgeMessage& message, TimePoint now) override {
    publisher.handle_control(*this, message, now);
  }
  void handle_frame_drop(const MessageTraits& traits, TimePoint now) override {
    publisher.handle_frame_drop(*this, traits, now);
  }
  void handle_edge_failure(const Error& error, TimePoint now) override {
    publisher.handle_session_failure(*this, error, now);
  }
  void handle_edge_unavailable(const std::string& alternate_address, TimePoint now) override {
    publisher.handle_edge_unavailable(*this, alternate_address, now);
  }

  [[nodiscard]] SegmentId get_segment_id(uint32_t index) const {
    return {publisher.name_.get_id(), epoch->generation, epoch->start_nonce, index};
  }

  [[nodiscard]] Uplink& get_uplink(TimePoint now) {
    return channel.get_connection().get_uplink(now);
  }

  Publisher& publisher;
  Attempt attempt;
  std::string edge_address;
  EdgeChannel channel;
  /// Set once accepted.
  std::optional<Epoch> epoch;
  bool supports_dropped_frames = false;
  bool accepts_renditions = false;
  bool confirms_stored_segments = false;
  /// Frames keep their positions after a drop, because the edge stores incomplete segments.
  bool marks_every_frame = false;
  bool is_abandoned = false;
  bool has_sent_end = false;
  bool has_sent_video = false;
  /// Set while the edge is draining: when the handover starts even without a keyframe.
  std::optional<TimePoint> handover_time;
  TimePoint drain_start_time = never;

  /// The open segment, if this session has carried every frame of it.
  std::optional<uint32_t> live_segment;
  TimePoint last_frame_time;
  std::optional<Upload> upload;

  /// The uplink drops all video until the next keyframe.
  bool is_video_suspended = false;
  TimePoint next_keyframe_request_time = TimePoint::min();
};

Publisher::Publisher(Client& client, StreamName name, EdgeList edges, PublisherListener& listener,
                     PublisherConfig config)
    : client_(client),
      name_(std::move(name)),
      listener_(listener),
      config_(std::move(config)),
      selector_(client, std::move(edges), std::bind_front(&Publisher::start_session, this)),
      accept_timer_(client,
                    [this](TimePoint now) {
                      handle_session_failure(*current_,
                                             {fmt::format("not accepted within {:.0f} ms",
                                                          to_milliseconds(config_.accept_timeout))},
                                             now);
                    }),
      backfill_timer_(client, std::bind_front(&Publisher::advance_backfill, this)),
      handover_timer_(client, std::bind_front(&Publisher::start_handover, this)),
      claim_timer_(client, std::bind_front(&Publisher::send_delayed_claim, this)),
      hold_timer_(client, std::bind_front(&Publisher::handle_hold_timeout, this)),
      timeline_timer_(
          client, [this](TimePoint now) { release_timeline_frames(now, TimelineRelease::due); }),
      backlog_(config_.segments),
      policy_({config_.max_bitrate_bps, config_.uplink_allowance, config_.max_send_backlog}) {}

Publisher::~Publisher() = default;

void Publisher::start_broadcast(TimePoint now) {
  selector_.connect_best_edge(now);
}

void Publisher::switch_edge(EdgeList edges, HandoverMode mode, TimePoint now) {
  if (is_finished_) {
    return;
  }
  // One network change has several notifications, and another claim would use the same connection.
  const bool is_repeated =
      mode == HandoverMode::keep_sending &&
      is_claiming_at((*edges)[client_.find_healthy_edge(edges, 0, now).value_or(0)]);
  if (!is_repeated) {
    retire_current_session(mode);
  }
  selector_.set_edges(std::move(edges));
  selector_.connect_best_edge(now);
}

void Publisher::end_broadcast(TimePoint now) {
  release_timeline_frames(now, TimelineRelease::all);
  release_held_frames(now);
  is_ending_ = true;
  upload_position_ = {};
  backlog_.close_segment();
  advance_backfill(now);
}

bool Publisher::is_claiming_at(const std::string& address) const {
  return current_ != nullptr && !current_->epoch && current_->edge_address == address &&
         !current_->channel.get_connection().is_suspected();
}

void Publisher::start_session(const std::string& address, TimePoint now) {
  if (is_claiming_at(address)) {
    return;
  }
  retire_current_session(HandoverMode::close);
  current_ =
      sessions_.emplace_back(std::make_unique<Session>(*this, ++last_attempt_, address, now)).get();
  accept_timer_.set_expiry(now + config_.accept_timeout);
  listener_.handle_attempt_start(current_->attempt, address, now);
  update_state(now);
  claim_timer_.cancel_expiry();
  if (const Duration delay = compute_claim_delay(now); delay >= Client::tick_interval) {
    claim_timer_.set_expiry(now + delay);
    hold_timer_.set_expiry(*hold_start_time_ + delay + max_hold_duration);
    return;
  }
  if (!ticket_.empty()) {
    send_claim(*current_);
    return;
  }
  proto::native::ClientMessage message;
  message.mutable_request_ticket()->set_stream(name_.get_text());
  message.mutable_request_ticket()->set_token(config_.token);
  current_->channel.send_control(message);
}

Duration Publisher::compute_claim_delay(TimePoint now) const {
  Session* const previous = find_sending_session();
  if (!hold_start_time_ || previous == nullptr) {
    return {};
  }
  const Duration lead = previous->get_uplink(now).estimate_path(now).queue_delay +
                        (previous->channel.get_clock().get_round_trip_time() -
                         current_->channel.get_clock().get_round_trip_time()) /
                            2;
  return *hold_start_time_ + std::min(lead, max_claim_delay) - now;
}

void Publisher::send_delayed_claim(TimePoint /*now*/) {
  if (current_ != nullptr) {
    current_->channel.renew_id();
    send_claim(*current_);
  }
}

void Publisher::send_claim(Session& session) {
  proto::native::ClientMessage message;
  proto::native::Claim& claim = *message.mutable_claim();
  claim.set_stream(name_.get_text());
  claim.set_token(config_.token);
  claim.set_ticket(ticket_);
  claim.set_attempt(session.attempt);
  claim.set_record(config_.record);
  claim.set_accepts_keyframe_requests(config_.accepts_keyframe_requests);
  claim.set_prefers_low_delay(config_.prefers_low_delay);
  claim.set_accepts_stored_segments(true);
  claim.set_has_timeline(true);
  session.channel.send_control(message);
}

void Publisher::handle_control(Session& session, const proto::native::EdgeMessage& message,
                               TimePoint now) {
  if (message.has_ticket() && ticket_.empty()) {
    ticket_ = message.ticket().ticket();
    send_claim(session);
  } else if (message.has_accepted()) {
    handle_accepted(session, message.accepted(), now);
  } else if (message.has_keyframe_requested() && !session.is_abandoned) {
    if (policy_.permits_keyframe_request(status_.uplink, now)) {
      listener_.handle_keyframe_request();
    }
  } else if (message.has_segment_acknowledged() && session.epoch) {
    const uint32_t index = message.segment_acknowledged().index();
    release_segment(index, now);
    listener_.handle_segment_acknowledged(session.attempt, session.get_segment_id(index), now);
    if (is_ending_) {
      advance_backfill(now);
    }
  } else if (message.has_segment_stored()) {
    if (release_segment(message.segment_stored().index(), now)) {
      listener_.handle_upload_progress();
    }
  } else if (message.has_closed()) {
    const uint32_t reason = message.closed().reason();
    const std::string& detail = message.closed().detail();
    if (&session != current_ || session.has_sent_end ||
        reason == std::to_underlying(CloseReason::unavailable)) {
      selector_.add_alternate_edge(message.closed().alternate_address());
      handle_session_failure(session, {detail}, now);
    } else {
      const bool is_superseded = reason == std::to_underlying(CloseReason::superseded);
      finish_broadcast(make_error("publisher of {} was {}: {}", name_.get_text(),
                                  is_superseded ? "superseded" : "rejected", detail));
    }
  }
}

bool Publisher::release_segment(uint32_t index, TimePoint now) {
  if (backlog_.find_segment(index) == nullptr) {
    return false;
  }
  next_repetition_time_ = TimePoint::min();
  upload_position_ = {};
  backfill_timer_.set_expiry(now);
  backlog_.remove_segment(index);
  return true;
}

void Publisher::handle_accepted(Session& session, const proto::native::Accepted& accepted,
                                TimePoint now) {
  session.epoch = from_proto(accepted.epoch());
  session.supports_dropped_frames = accepted.supports_dropped_frames();
  session.accepts_renditions = accepted.accepts_renditions();
  was_accepted_ = true;
  is_configuration_due_ = true;
  session.confirms_stored_segments = accepted.confirms_stored_segments();
  // Segments are kept across an edge that does not record.
  is_recording_ |= accepted.is_recording() || session.confirms_stored_segments;
  if (!is_recording_) {
    backlog_.skip_edge_segments(session.attempt);
  } else if (session.confirms_stored_segments) {
    // The edge stores live frames only of the segments that start in its session.
    backlog_.close_segment();
  }
  listener_.handle_accept(*session.epoch, accepted.is_recording(), now);
  update_state(now);
  if (&session == current_) {
    accept_timer_.cancel_expiry();
    selector_.record_success();
  }
  if (&session == find_sending_session()) {
    backlog_.reset_upload_times();
    // On the next tick, so that the session's first keyframe does not wait behind backfill.
    backfill_timer_.set_expiry(now + Client::tick_interval);
    release_held_frames(now);
  }
}

void Publisher::handle_session_failure(Session& session, const Error& error, TimePoint now) {
  const bool is_current = &session == current_;
  if (session.has_sent_end) {
    finish_broadcast({});
    return;
  }
  remove_session(session, error);
  update_state(now);
  if (is_current) {
    selector_.connect_next_edge(now);
  }
}

void Publisher::handle_edge_unavailable(Session& session, const std::string& alternate_address,
                                        TimePoint now) {
  if (&session != current_ || session.has_sent_end) {
    return;
  }
  selector_.add_alternate_edge(alternate_address);
  const Duration keyframe_wait =
      std::clamp(session.channel.get_connection().get_remaining_drain_time(), Duration::zero(),
                 max_keyframe_wait) -
      drain_end_margin;
  session.drain_start_time = std::min(session.drain_start_time, now);
  session.handover_time = std::min(session.handover_time.value_or(never), now + keyframe_wait);
  if (config_.changes_edge_at_keyframe && session.has_sent_video && now < session.handover_time) {
    selector_.prepare_next_edge(now);
    handover_timer_.set_expiry(*session.handover_time);
  } else {
    start_handover(now);
  }
}

bool Publisher::awaits_next_edge(TimePoint now) const {
  const Duration interval = policy_.get_keyframe_interval();
  return !selector_.has_next_edge_answered(current_->drain_start_time, now) && interval > 0s &&
         now + interval < current_->handover_time;
}

void Publisher::start_handover(TimePoint now) {
  if (current_ != nullptr && current_->handover_time && !current_->has_sent_end &&
      selector_.has_healthy_alternative(now)) {
    retire_current_session(HandoverMode::keep_sending);
    selector_.connect_next_edge(now);
  }
}

void Publisher::handle_hold_timeout(TimePoint now) {
  // Only the next session can carry the frames, which include any keyframe that starts it.
  if (const TimePoint deadline = *hold_start_time_ + config_.accept_timeout;
      find_sending_session() == nullptr && now < deadline) {
    hold_timer_.set_expiry(deadline);
  } else {
    release_held_frames(now);
  }
}

void Publisher::release_held_frames(TimePoint now) {
  hold_timer_.cancel_expiry();
  hold_start_time_.reset();
  for (InputFrame& input : std::exchange(held_frames_, {})) {
    process_frame(std::move(input), now);
  }
}

void Publisher::retire_current_session(HandoverMode mode) {
  if (current_ == nullptr) {
    return;
  }
  // A session that has no ticket yet must not fetch one that differs from its successor's.
  if (mode == HandoverMode::close || ticket_.empty()) {
    remove_session(*current_, {"replaced by a session at another edge"});
    return;
  }
  std::exchange(current_, nullptr)->is_abandoned = mode == HandoverMode::abandon;
  accept_timer_.cancel_expiry();
  if (sessions_.size() > max_retired_session_count) {
    const size_t index = sessions_.front().get() == find_sending_session() ? 1 : 0;
    remove_session(*sessions_[index], {"too many newer sessions"});
  }
}

void Publisher::remove_session(Session& session, const Error& cause) {
  if (&session == current_) {
    current_ = nullptr;
    accept_timer_.cancel_expiry();
  }
  listener_.handle_attempt_end(session.attempt, cause);
  std::erase_if(sessions_, [&](const auto& entry) { return entry.get() == &session; });
}

void Publisher::finish_broadcast(const Result<void>& result) {
  is_finished_ = true;
  status_.state = PublisherState::finished;
  current_ = nullptr;
  sessions_.clear();
  selector_.cancel_retry();
  accept_timer_.cancel_expiry();
  backfill_timer_.cancel_expiry();
  hold_timer_.cancel_expiry();
  timeline_ = {};
  listener_.handle_finish(result);
}

Result<void> Publisher::send_frame(MediaFrame frame, TimePoint now, bool is_last_frame) {
  if (Result<void> result = check_frame(frame); !result || is_ending_ || is_finished_) {
    return result;
  }
  if (config_.has_timeline) {
    submit_frame({std::move(frame), now, is_last_frame}, now);
    return {};
  }
  timeline_.add_frame({std::move(frame), now});
  release_timeline_frames(now, is_last_frame ? TimelineRelease::last_frame : TimelineRelease::due);
  return {};
}

Result<void> Publisher::check_frame(MediaFrame frame) const {
  const size_t size_bytes = frame.count_payload_bytes();
  if (size_bytes > max_frame_payload_bytes) {
    return make_error("frame payload has {} bytes; the limit is {}", size_bytes,
                      max_frame_payload_bytes);
  }
  if (frame.lower_renditions && frame.lower_renditions->size() >= max_rendition_count) {
    return make_error("frame has {} lower renditions; the limit is {}",
                      frame.lower_renditions->size(), max_rendition_count - 1);
  }
  // Once the timeline has started, it removes a jump beyond the limit.
  frame.decode_time = timeline_.get_newest_time().value_or(frame.decode_time);
  return check_published_headers(frame);
}

void Publisher::release_timeline_frames(TimePoint now, TimelineRelease release) {
  const TimePoint release_time = release == TimelineRelease::due ? now : never;
  std::optional<TimelineFrame> frame = timeline_.take_frame(release_time);
  while (frame) {
    std::optional<TimelineFrame> next_frame = timeline_.take_frame(release_time);
    submit_frame({std::move(frame->media), frame->arrival_time,
                  release == TimelineRelease::last_frame && !next_frame},
                 now);
    frame = std::move(next_frame);
  }
  if (const std::optional<TimePoint> time = timeline_.get_release_time()) {
    timeline_timer_.set_expiry(*time);
  }
}

void Publisher::submit_frame(InputFrame input, TimePoint now) {
  const bool starts_handover = config_.changes_edge_at_keyframe && current_ != nullptr &&
                               current_->handover_time && !hold_start_time_ &&
                               get_message_kind(input.media) == MessageKind::keyframe &&
                               selector_.has_healthy_alternative(now) && !awaits_next_edge(now);
  if (starts_handover) {
    hold_start_time_ = now;
    hold_timer_.set_expiry(now + max_hold_duration);
    start_handover(now);
  }
  if (hold_start_time_) {
    held_frames_.push_back(std::move(input));
  } else {
    process_frame(std::move(input), now);
  }
}

void Publisher::process_frame(InputFrame input, TimePoint now) {
  MediaFrame& frame = input.media;
  // Before the backlog, because a segment's live frames must equal its upload.
  attach_configuration(frame);
  attach_rendition_count(frame);
  Session* const sending_session = find_sending_session();
  std::optional<SegmentPosition> position;
  if (is_recording_) {
    // A session that missed part of the open segment starts a new one as early as possible.
    const bool needs_cut = sending_session != nullptr && !sending_session->live_segment;
    MediaFrame recorded_frame = remove_lower_renditions(frame);
    position = backlog_.add_frame(recorded_frame, needs_cut);
    frame.configuration = recorded_frame.configuration;
  } else if (was_accepted_) {
    backlog_.observe_frame(frame);
  }
  if (position && input.is_last) {
    position->is_last_frame = true;
    backlog_.close_segment();
  }
  policy_.record_frame(frame, now);
  if (get_message_kind(frame) == MessageKind::keyframe) {
    keyframe_count_ = (keyframe_count_ + 1) % keyframe_count_modulus;
  }
  if (was_accepted_) {
    TrackCounters& counters = frame.track == Track::audio ? status_.audio : status_.video;
    ++counters.frame_count;
    counters.dropped_frame_count += sending_session == nullptr ? 1 : 0;
  }
  for (const auto& session : sessions_) {
    if (session->epoch && !session->is_abandoned) {
      send_live_frame(*session, input, position, now);
    }
  }
  if (position && (position->is_first_frame || position->is_last_frame)) {
    while (const std::optional<uint32_t> index = backlog_.evict_segment()) {
      listener_.handle_segment_discarded(*index);
    }
    backfill_timer_.set_expiry(now);
  }
  if (sending_session != nullptr) {
    adapt_to_uplink(*sending_session, now);
  }
  update_state(now);
}

void Publisher::attach_configuration(MediaFrame& frame) {
  if (frame.configuration) {
    is_configuration_due_ |= !configuration_ || *configuration_ != *frame.configuration;
    configuration_ = frame.configuration;
  }
  if (frame.track == Track::audio && std::exchange(is_configuration_due_, false)) {
    frame.configuration = configuration_;
  }
}

void Publisher::attach_rendition_count(MediaFrame& frame) {
  if (frame.track == Track::video) {
    lower_rendition_count_ = frame.lower_renditions ? frame.lower_renditions->size() : 0;
  } else if (lower_rendition_count_ > 0) {
    frame.lower_renditions =
        std::make_shared<const std::vector<MediaFrame>>(lower_rendition_count_);
  }
}

void Publisher::send_live_frame(Session& session, const InputFrame& input,
                                std::optional<SegmentPosition> position, TimePoint now) {
  const MediaFrame& frame = input.media;
  session.has_sent_video |= frame.track == Track::video;
  if (position && position->is_first_frame) {
    complete_live_segment(session, now);
    session.live_segment = position->index;
    session.marks_every_frame = session.confirms_stored_segments;
  }
  if (position && session.confirms_stored_segments) {
    position->first_unstored_index = backlog_.get_first_index();
  }
  const MessageKind kind = get_message_kind(frame);
  session.is_video_suspended = session.is_video_suspended && kind != MessageKind::keyframe;
  Uplink& uplink = session.get_uplink(now);
  MessageTraits traits = policy_.create_traits(kind, uplink.estimate_path(now), now);
  traits.channel = std::to_underlying(session.channel.get_id());
  traits.tag =
      std::bit_cast<uint64_t>(FrameTag{.segment_index = position ? position->index : 0,
                                       .has_segment = position.has_value(),
                                       .starts_segment = position && position->is_first_frame,
                                       .has_configuration = frame.configuration != nullptr,
                                       .keyframe_count = keyframe_count_});
  PublishedFrame content{
      session.channel.get_clock().estimate_arrival_time(input.time) + config_.uplink_allowance,
      session.live_segment || session.marks_every_frame ? position : std::nullopt,
      session.accepts_renditions ? frame : remove_lower_renditions(frame)};
  uplink.send_frame({std::move(content), traits, session.supports_dropped_frames}, now);
  session.last_frame_time = now;
  listener_.handle_frame_sent(session.attempt);
  if (position && position->is_last_frame) {
    complete_live_segment(session, now);
  }
}

void Publisher::handle_frame_drop(Session& session, const MessageTraits& traits, TimePoint now) {
  const auto tag = std::bit_cast<FrameTag>(traits.tag);
  const auto index = static_cast<uint32_t>(tag.segment_index);
  if (tag.has_segment && session.live_segment == index) {
    session.live_segment.reset();
  }
  is_configuration_due_ |= tag.has_configuration && traits.kind == MessageKind::audio;
  if (tag.has_segment && &session == find_sending_session()) {
    backlog_.reset_upload_time(index);
    // The edge completes a segment at the first frame of the next one.
    if (tag.starts_segment) {
      backlog_.reset_upload_time(index - 1);
    }
    backfill_timer_.set_expiry(now);
  }
  if ((traits.kind == MessageKind::keyframe || traits.kind == MessageKind::reference_video) &&
      tag.keyframe_count == keyframe_count_) {
    session.is_video_suspended = true;
  }
  if (&session == find_sending_session()) {
    ++(traits.kind == MessageKind::audio ? status_.audio : status_.video).dropped_frame_count;
    last_drop_time_ = now;
    update_state(now);
  }
}

void Publisher::adapt_to_uplink(Session& session, TimePoint now) {
  Uplink& uplink = session.get_uplink(now);
  const PathEstimate& path = status_.uplink = uplink.estimate_path(now);
  UplinkAllocator& allocator = session.channel.get_connection().get_uplink_allocator();
  allocator.record_demand(session.channel.get_id(),
                          {config_.max_bitrate_bps, policy_.get_source_bitrate_bps(), now});
  const double share = allocator.compute_share(
      session.channel.get_id(), BitrateController::target_utilization * path.bits_per_second, now);
  PathEstimate allocated_path = path;
  allocated_path.bits_per_second *= share;
  if (const std::optional<uint64_t> target_bps = policy_.update_target(allocated_path, now)) {
    listener_.handle_target_bitrate(*target_bps);
  }
  if (const auto probe_bps =
          policy_.schedule_probe(allocated_path, session.is_video_suspended, now)) {
    uplink.probe_rate(*probe_bps / share, now);
  }
  if (session.is_video_suspended && now >= session.next_keyframe_request_time &&
      !session.channel.get_connection().is_suspected() && policy_.has_room_for_keyframe(path) &&
      policy_.permits_keyframe_request(path, now)) {
    session.next_keyframe_request_time = now + min_keyframe_request_interval;
    listener_.handle_keyframe_request();
  }
}

void Publisher::update_state(TimePoint now) {
  PublisherState state = PublisherState::live;
  if (Session* const session = find_sending_session(); session == nullptr) {
    state = PublisherState::connecting;
  } else if (const EdgeConnection& connection = session->channel.get_connection();
             connection.is_suspected() &&
             now - connection.get_last_receive_time() >= min_reported_stall) {
    state = PublisherState::stalled;
  } else if (last_drop_time_ > now - degraded_hold_time) {
    state = PublisherState::degraded;
  }
  if (std::exchange(status_.state, state) != state) {
    listener_.handle_state_change(get_status());
  }
}

PublisherStatus Publisher::get_status() const {
  PublisherStatus status = status_;
  status.source_bitrate_bps = policy_.get_source_bitrate_bps();
  status.unacknowledged_segment_count = backlog_.get_segment_count();
  return status;
}

Publisher::Session* Publisher::find_sending_session() const {
  for (const auto& session : std::views::reverse(sessions_)) {
    if (session->epoch && !session->is_abandoned) {
      return session.get();
    }
  }
  return nullptr;
}

void Publisher::complete_live_segment(Session& session, TimePoint now) {
  const std::optional<uint32_t> index = std::exchange(session.live_segment, std::nullopt);
  if (SegmentBacklog::Entry* entry = index ? backlog_.find_segment(*index) : nullptr) {
    if (&session == find_sending_session()) {
      entry->upload_time = now + config_.acknowledgement_timeout;
    }
    listener_.handle_segment_sent(session.attempt, session.get_segment_id(*index), entry->frames,
                                  session.last_frame_time);
  }
}

void Publisher::advance_backfill(TimePoint now) {
  if (is_ending_ && !is_finished_ && backlog_.get_segment_count() == 0) {
    end_stream(now);
  } else if (Session* const session = find_sending_session()) {
    send_backfill_chunk(*session, now);
    const bool has_work = session->upload || (is_ending_ && backlog_.get_segment_count() == 0);
    backfill_timer_.set_expiry(
        std::max(now + Duration(1), has_work ? now : get_next_upload_time()));
  }
}

void Publisher::end_stream(TimePoint now) {
  end_deadline_ = std::min(end_deadline_, now + config_.accept_timeout);
  Session* const session = find_sending_session();
  if (!was_accepted_ || (session == nullptr && now >= end_deadline_)) {
    finish_broadcast(!was_accepted_ || is_recording_
                         ? Result<void>()
                         : make_error("the broadcast of {} ended while no edge was connected",
                                      name_.get_text()));
    return;
  }
  // A pending claim may yet supersede `session`, and would then restart the broadcast.
  const bool has_pending_claim = current_ != nullptr && current_ != session && now < end_deadline_;
  if (session == nullptr || has_pending_claim ||
      session->get_uplink(now).has_queued_frames(session->channel.get_id())) {
    backfill_timer_.set_expiry(now + Duration(1));
  } else if (!std::exchange(session->has_sent_end, true)) {
    if (current_ != session) {
      retire_current_session(HandoverMode::close);
    }
    selector_.cancel_retry();
    proto::native::ClientMessage message;
    message.mutable_close()->set_ends_stream(true);
    session->channel.send_control(message);
  }
}

TimePoint Publisher::get_next_upload_time() const {
  const TimePoint time = backlog_.get_next_upload_time();
  return time == TimePoint::min() ? time : std::max(time, next_repetition_time_);
}

void Publisher::send_backfill_chunk(Session& session, TimePoint now) {
  std::optional<Upload>& upload = session.upload;
  if (policy_.is_backfill_paused(now) || (!upload && now < get_next_upload_time())) {
    return;
  }
  if (!upload) {
    const TimePoint due_time = backlog_.get_next_upload_time();
    if (due_time != TimePoint::min()) {
      next_repetition_time_ = now + config_.acknowledgement_timeout;
    }
    const uint32_t index = *backlog_.find_due_segment(due_time);
    upload = Upload{
        index, backlog_.find_segment(index)->frames.encode_segment(session.get_segment_id(index))};
  }
  const size_t allowance = session.get_uplink(now).request_backfill_allowance(now);
  if (allowance < min_backfill_chunk_bytes) {
    return;
  }
  const size_t size = std::min({allowance, max_backfill_chunk_bytes, upload->remaining.size()});
  const SegmentChunk chunk{upload->index, size == upload->remaining.size(),
                           upload->remaining.get_span().first(size)};
  append_segment_chunk(session.channel.get_stream().prepare_output(), session.channel.get_id(),
                       chunk);
  upload->remaining = upload->remaining.get_slice(size);
  upload->sent_bytes += size;
  if (const std::pair position(upload->index, upload->sent_bytes); position > upload_position_) {
    upload_position_ = position;
    listener_.handle_upload_progress();
  }
  if (chunk.is_last) {
    upload.reset();
    if (SegmentBacklog::Entry* entry = backlog_.find_segment(chunk.index)) {
      entry->upload_time = now + config_.acknowledgement_timeout;
      listener_.handle_segment_sent(session.attempt, session.get_segment_id(chunk.index),
                                    entry->frames, now);
    }
  }
}

}  // namespace zephyr
