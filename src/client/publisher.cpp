// The attempts of a `Publisher`: their claims, acceptance and failure.

#include "client/publisher.h"

#include <ranges>

#include "client/publisher_session.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr size_t max_retired_session_count = 3;
/// See `PublisherState`. The first exceeds the usual keyframe interval.
constexpr Duration degraded_hold_time = 3s;
constexpr Duration min_reported_stall = 500ms;

}  // namespace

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
      recovery_timer_(client, std::bind_front(&Publisher::finish_recovery, this)),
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
  if (try_delay_claim(now)) {
    return;
  }
  if (!ticket_.empty()) {
    send_claim(*current_);
    current_->channel.get_connection().widen_tcp_window(now);
    return;
  }
  proto::native::ClientMessage message;
  message.mutable_request_ticket()->set_stream(name_.get_text());
  message.mutable_request_ticket()->set_token(config_.token);
  current_->channel.send_control(message);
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
  claim.set_accepts_metadata(true);
  claim.set_uploads_with_void_ticket(true);
  claim.set_has_closed_earlier_attempts(sessions_.front().get() == &session);
  session.channel.send_control(message);
}

void Publisher::handle_control(Session& session, const proto::native::EdgeMessage& message,
                               TimePoint now) {
  if (message.has_ticket() && ticket_.empty()) {
    ticket_ = message.ticket().ticket();
    send_claim(session);
  } else if (message.has_accepted()) {
    handle_accepted(session, message.accepted(), now);
  } else if (message.has_void_ticket()) {
    handle_void_ticket(session, message.void_ticket(), now);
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
  } else if (message.has_metadata()) {
    const proto::native::Metadata& item = message.metadata();
    if (!metadata_.add_admitted_item({item.name(), item.data(), item.id()})) {
      ++status_.dropped_metadata_count;
    }
  } else if (message.has_segment_stored()) {
    if (release_segment(message.segment_stored().index(), now)) {
      report_upload_progress(now);
    }
  } else if (message.has_closed()) {
    const uint32_t reason = message.closed().reason();
    const std::string& detail = message.closed().detail();
    // A later attempt that has failed may still have superseded `session`.
    if (&session != current_ || session.attempt != last_attempt_ || session.has_sent_end ||
        reason == std::to_underlying(CloseReason::unavailable)) {
      selector_.add_alternate_edge(message.closed().alternate_address());
      handle_session_failure(session, {detail}, now);
    } else if (void_ticket_detail_) {
      finish_recovery(now);
    } else {
      const bool is_superseded = reason == std::to_underlying(CloseReason::superseded);
      const bool is_stopped = reason == std::to_underlying(CloseReason::stopped);
      finish_broadcast(make_error("publisher of {} was {}: {}", name_.get_text(),
                                  is_superseded ? "superseded"
                                  : is_stopped  ? "stopped"
                                                : "rejected",
                                  detail));
    }
  }
}

void Publisher::handle_accepted(Session& session, const proto::native::Accepted& accepted,
                                TimePoint now) {
  session.epoch = from_proto(accepted.epoch());
  was_accepted_ = true;
  is_configuration_due_ = true;
  session.confirms_stored_segments = accepted.confirms_stored_segments();
  session.takes_segments = accepted.is_recording() || session.confirms_stored_segments;
  // Segments are kept across an edge that does not record.
  is_recording_ |= session.takes_segments;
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
    selector_.start_return_probes(now);
  }
  if (&session == find_sending_session()) {
    backlog_.reset_upload_times();
    // On the next tick, so that the session's first keyframe does not wait behind backfill.
    backfill_timer_.set_expiry(now + Client::tick_interval);
    // Held frames start with a keyframe. An edge of release 0.3.0 would record a repetition.
    if (held_frames_.empty() && !is_ending_ && accepted.has_confirms_stored_segments()) {
      repeat_group(session, now);
    }
    release_held_frames(now);
  }
}

void Publisher::handle_session_failure(Session& session, const Error& error, TimePoint now) {
  const bool is_current = &session == current_;
  if (session.has_sent_end) {
    const size_t lost_count = backlog_.get_segment_count();
    finish_broadcast(lost_count == 0
                         ? Result<void>()
                         : make_error("{} segments are not recorded, because no edge records {}",
                                      lost_count, name_.get_text()));
    return;
  }
  const bool was_claiming = !session.epoch;
  remove_session(session, error);
  update_state(now);
  if (is_current && !(was_claiming && try_cancel_return(now))) {
    selector_.connect_next_edge(now);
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
  record_last_contact(*current_);
  std::exchange(current_, nullptr)->is_abandoned = mode == HandoverMode::abandon;
  accept_timer_.cancel_expiry();
  if (sessions_.size() > max_retired_session_count) {
    const size_t index = sessions_.front().get() == find_sending_session() ? 1 : 0;
    remove_session(*sessions_[index], {"too many newer sessions"});
  }
}

void Publisher::record_last_contact(Session& session) {
  if (&session == find_sending_session()) {
    last_contact_time_ = session.channel.get_connection().get_last_receive_time();
  }
}

void Publisher::remove_session(Session& session, const Error& cause) {
  record_last_contact(session);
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
  recovery_timer_.cancel_expiry();
  timeline_ = {};
  listener_.handle_finish(result);
}

void Publisher::update_state(TimePoint now) {
  PublisherState state = PublisherState::live;
  if (void_ticket_detail_) {
    state = PublisherState::recovering;
  } else if (Session* const session = find_sending_session(); session == nullptr) {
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

}  // namespace zephyr
