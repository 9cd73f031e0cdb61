#include "session/registrar_channel.h"

namespace zephyr {
namespace {

/// Bundling stops for `bundling_hold_down` once less of a lease is left. It starts only while twice
/// as much is left, since the difference covers the wait at an aggregator.
constexpr Duration min_lease_slack = 50ms;
constexpr Duration bundling_hold_down = 2s;

}  // namespace

void RegistrarChannel::enqueue_request(uint64_t request_id) {
  in_flight_requests_.erase(request_id);
  unsent_requests_.insert(request_id);
}

void RegistrarChannel::remove_request(uint64_t request_id) {
  in_flight_requests_.erase(request_id);
  unsent_requests_.erase(request_id);
}

bool RegistrarChannel::try_switch_grant(const session_proto::Renewal& renewal,
                                        uint64_t next_request_id) {
  if (TimePoint(Duration(renewal.heartbeat_time_us())) < answered_heartbeat_time_) {
    return false;
  }
  grant_ = renewal.grant();
  lease_expiry_ = TimePoint::min();
  applied_revocation_count_ = 0;
  first_new_request_id_ = next_request_id;
  return true;
}

void RegistrarChannel::apply_renewal(const session_proto::Renewal& renewal,
                                     RevocationHandler handle_revocation) {
  uint64_t index = renewal.first_revocation_index();
  applied_revocation_count_ = std::max(applied_revocation_count_, index);
  index += renewal.revocation_offset();
  for (const session_proto::Refusal& revocation : renewal.revocations()) {
    if (index++ == applied_revocation_count_) {
      handle_revocation(revocation);
      ++applied_revocation_count_;
      needs_acknowledgement_ = true;
    }
  }
  if (applied_revocation_count_ >= renewal.revocation_count()) {
    lease_expiry_ = std::max(lease_expiry_, TimePoint(Duration(renewal.lease_expiry_us())));
  }
  answered_heartbeat_time_ =
      std::max(answered_heartbeat_time_, TimePoint(Duration(renewal.heartbeat_time_us())));
  const Duration previous_limit = std::exchange(lease_limit_, compute_lease());
  // The heartbeats in flight ask for leases that may end before their renewals arrive.
  needs_acknowledgement_ |=
      lease_limit_ - context_->config.get_round_trip_tolerance() > previous_limit;
  schedule_retransmissions();
}

void RegistrarChannel::check_lease_slack(TimePoint now) {
  const Duration interval = context_->config.heartbeat_interval;
  const bool is_bundling = now >= bundling_resume_time_ && lease_expiry_ > now - interval;
  if (lease_expiry_ < now + (is_bundling ? 1 : 2) * min_lease_slack) {
    bundling_resume_time_ =
        std::max(bundling_resume_time_, now + (is_bundling ? bundling_hold_down : 2 * interval));
  }
}

// Driven by renewals instead of a timer, so that a dead registrar receives only heartbeats.
void RegistrarChannel::schedule_retransmissions() {
  if (answered_heartbeat_time_ < next_retransmission_scan_) {
    return;
  }
  next_retransmission_scan_ = answered_heartbeat_time_ + context_->config.heartbeat_interval / 2;
  for (auto request = in_flight_requests_.begin(); request != in_flight_requests_.end();) {
    if (request->second + context_->config.retransmission_delay <= answered_heartbeat_time_) {
      unsent_requests_.insert(request->first);
      request = in_flight_requests_.erase(request);
      ++context_->counters.retransmitted_requests;
    } else {
      ++request;
    }
  }
}

void RegistrarChannel::flush_heartbeats(const CellSpec& cell, bool is_heartbeat_due,
                                        RequestWriter write_request, TimePoint now) {
  check_lease_slack(now);
  const bool can_bundle =
      !needs_acknowledgement_ && !has_sendable_request() && now >= bundling_resume_time_;
  bool needs_renewal = std::exchange(needs_acknowledgement_, false) || is_heartbeat_due;
  while (needs_renewal || has_sendable_request()) {
    session_proto::Message message;
    session_proto::Heartbeat& heartbeat = *message.mutable_heartbeat();
    heartbeat.set_edge_boot_id(std::to_underlying(context_->boot_id));
    heartbeat.set_sequence(++sequence_);
    heartbeat.set_send_time_us(now.time_since_epoch().count());
    heartbeat.set_lease_us(std::min(compute_lease(), lease_limit_).count());
    *heartbeat.mutable_grant() = grant_;
    heartbeat.set_applied_revocation_count(applied_revocation_count_);
    heartbeat.set_has_reclaimed(has_reclaimed());
    heartbeat.set_defers_renewal(!std::exchange(needs_renewal, false) && lease_expiry_ > now);
    while (has_sendable_request() &&
           std::cmp_less(heartbeat.requests_size(), context_->config.max_batch_size)) {
      // Newest first: under overload the oldest requests are those whose clients time out next, and
      // releases, which nobody waits for, are older than the claims that caused them.
      const uint64_t request_id =
          unsent_requests_.extract(std::prev(unsent_requests_.end())).value();
      in_flight_requests_.emplace(request_id, now);
      write_request(request_id, *heartbeat.add_requests());
    }
    if (can_bundle) {
      context_->send_bundled_message(registrar_, cell, message, now);
    } else {
      context_->send_message(registrar_, cell, message, now);
    }
  }
}

bool RegistrarChannel::has_sendable_request() const {
  return !unsent_requests_.empty() &&
         in_flight_requests_.size() < context_->config.max_in_flight_count;
}

bool RegistrarChannel::has_reclaimed() const {
  return (unsent_requests_.empty() || *unsent_requests_.begin() >= first_new_request_id_) &&
         (in_flight_requests_.empty() ||
          in_flight_requests_.begin()->first >= first_new_request_id_);
}

Duration RegistrarChannel::compute_lease() const {
  const SessionConfig& config = context_->config;
  const Duration delay = context_->view.find_path_delay(registrar_.site).value_or(config.max_lease);
  return std::min(2 * delay + config.lease_margin, config.max_lease);
}

}  // namespace zephyr
