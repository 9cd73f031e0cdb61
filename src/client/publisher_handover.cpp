// A `Publisher`'s move from a draining edge, and the frames that wait for it.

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

}  // namespace zephyr
