// A `Publisher`'s move from an edge that still works, and the frames that wait for it.

#include "client/publisher_session.h"

namespace zephyr {
namespace {

/// A handover starts this long before the end of a drain at the latest, which covers a claim.
constexpr Duration drain_end_margin = 500ms;
/// The longest usual keyframe interval.
constexpr Duration max_keyframe_wait = 10s;
/// This long after the claim, held frames go to the old session, unless it is superseded.
constexpr Duration max_hold_duration = 400ms;
/// With `max_hold_duration`, this leaves the held frames within their deadline.
constexpr Duration max_claim_delay = 200ms;

}  // namespace

bool Publisher::try_delay_claim(TimePoint now) {
  claim_timer_.cancel_expiry();
  const Duration delay = compute_claim_delay(now);
  if (delay < Client::tick_interval) {
    return false;
  }
  claim_timer_.set_expiry(now + delay);
  hold_timer_.set_expiry(*hold_start_time_ + delay + max_hold_duration);
  return true;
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

void Publisher::handle_edge_unavailable(Session& session, const std::string& alternate_address,
                                        TimePoint now) {
  if (&session != current_ || session.has_sent_end) {
    return;
  }
  selector_.add_alternate_edge(alternate_address);
  session.is_edge_unavailable = true;
  schedule_handover(std::clamp(session.channel.get_connection().get_remaining_drain_time(),
                               Duration::zero(), max_keyframe_wait) -
                        drain_end_margin,
                    now);
}

void Publisher::schedule_handover(Duration keyframe_wait, TimePoint now) {
  Session& session = *current_;
  session.handover_schedule_time = std::min(session.handover_schedule_time, now);
  session.handover_time = std::min(session.handover_time.value_or(never), now + keyframe_wait);
  if (config_.changes_edge_at_keyframe && !is_ending_ && now < session.handover_time) {
    selector_.prepare_next_edge(now);
    handover_timer_.set_expiry(*session.handover_time);
  } else {
    start_handover(now);
  }
}

bool Publisher::is_handover_point(const MediaFrame& frame, TimePoint now) const {
  const bool has_answered = selector_.has_next_edge_answered(current_->handover_schedule_time, now);
  if (get_message_kind(frame) != MessageKind::keyframe) {
    return has_answered && policy_.has_no_video();
  }
  const Duration interval = policy_.get_keyframe_interval();
  return has_answered || interval == 0s || now + interval >= current_->handover_time;
}

bool Publisher::can_hand_over(TimePoint now) const {
  return current_ != nullptr && current_->handover_time && !current_->has_sent_end &&
         (current_->is_edge_unavailable ? selector_.has_healthy_alternative(now)
                                        : selector_.has_nearer_edge(now));
}

void Publisher::request_handover_keyframe(TimePoint now) {
  if (config_.accepts_keyframe_requests &&
      selector_.has_next_edge_answered(current_->handover_schedule_time, now) &&
      !std::exchange(current_->has_requested_handover_keyframe, true)) {
    listener_.handle_keyframe_request();
  }
}

void Publisher::start_handover(TimePoint now) {
  if (can_hand_over(now)) {
    retire_current_session(HandoverMode::keep_sending);
    selector_.connect_next_edge(now);
  }
}

bool Publisher::try_cancel_return(TimePoint now) {
  Session* const session = find_sending_session();
  if (!selector_.is_returning() || session == nullptr || session->is_edge_unavailable) {
    return false;
  }
  current_ = session;
  session->handover_time.reset();
  session->handover_schedule_time = never;
  session->has_requested_handover_keyframe = false;
  selector_.cancel_return(session->edge_address);
  listener_.handle_return_cancel(session->edge_address);
  release_held_frames(now);
  return true;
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

void Publisher::submit_frame(InputFrame input, TimePoint now) {
  if (config_.changes_edge_at_keyframe && !hold_start_time_) {
    if (current_ != nullptr && !current_->handover_time && selector_.has_nearer_edge(now)) {
      schedule_handover(max_keyframe_wait, now);
    }
    if (can_hand_over(now) && is_handover_point(input.media, now)) {
      hold_start_time_ = now;
      hold_timer_.set_expiry(now + max_hold_duration);
      start_handover(now);
    } else if (can_hand_over(now)) {
      request_handover_keyframe(now);
    }
  }
  if (hold_start_time_) {
    held_frames_.push_back(std::move(input));
  } else {
    process_frame(std::move(input), now);
  }
}

}  // namespace zephyr
