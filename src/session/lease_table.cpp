#include "session/lease_table.h"

namespace zephyr {
namespace {

/// Two boots of every possible node.
constexpr size_t max_lease_count = 2 * max_site_count * max_nodes_per_site;
/// Bounds one flush to an edge, to about 300 kB of revocations.
constexpr size_t max_revocation_batch_count = 64;

session_proto::Refusal make_refusal(uint64_t request_id, session_proto::RefusalReason reason) {
  session_proto::Refusal refusal;
  refusal.set_request_id(request_id);
  refusal.set_reason(reason);
  return refusal;
}

template <typename Item>
void move_batch(std::deque<Item>& queue, size_t max_count,
                google::protobuf::RepeatedPtrField<Item>& output) {
  for (; !queue.empty() && std::cmp_less(output.size(), max_count); queue.pop_front()) {
    output.Add(std::move(queue.front()));
  }
}

}  // namespace

void LeaseTable::expire_leases_before(const EdgeId& edge, const session_proto::Heartbeat& heartbeat,
                                      TimePoint now) {
  const Duration edge_timeout = context_.config.edge_timeout;
  if (const auto found = leases_.find(edge);
      found != leases_.end() &&
      found->second.edge_expiry_us + edge_timeout.count() <= heartbeat.send_time_us()) {
    Lease& lease = found->second;
    lease.expiry = now - edge_timeout;
    for (Revocation& revocation : lease.revocations) {
      revocation.deadline = now;
    }
    next_expiry_ = now;
  }
  expire_leases(now);
}

TimePoint LeaseTable::convert_edge_time(const ClockAnchor& anchor, int64_t edge_time_us) const {
  const Duration interval(std::max<int64_t>(edge_time_us - anchor.send_time_us, 0));
  return anchor.arrival_time +
         std::chrono::ceil<Duration>(interval * context_.config.lease_wait_factor);
}

Duration LeaseTable::compute_duration(Lease& lease, const session_proto::Heartbeat& heartbeat,
                                      TimePoint arrival_time) const {
  const SessionConfig& config = context_.config;
  Duration duration(heartbeat.lease_us());
  // An older heartbeat has taken the second path, and says nothing about the first.
  if (heartbeat.send_time_us() >= lease.heartbeat_time_us) {
    if (!lease.anchor ||
        arrival_time <= convert_edge_time(*lease.anchor, heartbeat.send_time_us())) {
      lease.anchor = {arrival_time, heartbeat.send_time_us(), duration};
    } else {
      const Duration added_delay = arrival_time - lease.anchor->arrival_time -
                                   Duration(heartbeat.send_time_us() - lease.anchor->send_time_us);
      // The edge asks for a longer lease only after a renewal over the longer path, and the
      // requested one would end before its renewal arrives.
      duration = std::max(duration, lease.anchor->requested_lease + 2 * added_delay -
                                        config.get_round_trip_tolerance());
    }
  }
  return std::min(duration, config.max_lease);
}

bool LeaseTable::renew_lease(const EdgeId& edge, const session_proto::Heartbeat& heartbeat,
                             const MessageArrival& arrival) {
  if (!leases_.contains(edge)) {
    if (leases_.size() >= max_lease_count) {
      ++context_.counters.overflows;
      return false;
    }
    session_proto::Grant& grant = leases_[edge].grant;
    grant.set_registrar_boot_id(std::to_underlying(context_.boot_id));
    grant.set_number(++context_.grant_count);
  } else if (leases_.at(edge).last_sequence == heartbeat.sequence()) {
    return false;
  }
  Lease& lease = leases_.at(edge);
  const SessionConfig& config = context_.config;
  const Duration duration = compute_duration(lease, heartbeat, arrival.time);
  if (!heartbeat.defers_renewal()) {
    changed_edges_.insert(edge);
    // An extended lease has no slack for the wait at an aggregator.
    lease.is_renewal_urgent |= !arrival.is_bundled || duration > Duration(heartbeat.lease_us());
  }
  lease.last_sequence = heartbeat.sequence();
  lease.heartbeat_time_us = std::max(lease.heartbeat_time_us, heartbeat.send_time_us());
  lease.edge_expiry_us =
      std::max(lease.edge_expiry_us, heartbeat.send_time_us() + duration.count());
  lease.expiry =
      std::max(lease.expiry, convert_edge_time(lease.anchor.value(), lease.edge_expiry_us));
  next_expiry_ = std::min(next_expiry_, lease.expiry + config.edge_timeout);
  if (is_same_grant(lease.grant, heartbeat.grant())) {
    lease.has_reclaimed |= heartbeat.has_reclaimed();
    acknowledge_revocations(lease, heartbeat.applied_revocation_count());
  }
  return true;
}

bool LeaseTable::try_accept_request(const EdgeId& edge, const session_proto::Heartbeat& heartbeat,
                                    const session_proto::Request& request) {
  Lease& lease = leases_.at(edge);
  const std::pair position(heartbeat.send_time_us(), heartbeat.sequence());
  if (request.claim().phase() >= session_proto::PHASE_RELEASED) {
    lease.release_position = std::max(lease.release_position, position);
    lease.max_released_request_id = std::max(lease.max_released_request_id, request.id());
    return true;
  }
  return !request.has_claim() || position >= lease.release_position ||
         request.id() > lease.max_released_request_id;
}

LeaseTable::Lease& LeaseTable::get_changed_lease(const EdgeId& edge) {
  changed_edges_.insert(edge);
  Lease& lease = leases_.at(edge);
  lease.is_renewal_urgent = true;
  return lease;
}

session_proto::Answer& LeaseTable::add_answer(const EdgeId& edge, uint64_t request_id,
                                              uint64_t level) {
  session_proto::Answer& answer = get_changed_lease(edge).answers.emplace_back();
  answer.set_request_id(request_id);
  answer.set_level(level);
  return answer;
}

session_proto::Refusal& LeaseTable::add_refusal(const EdgeId& edge, uint64_t request_id,
                                                session_proto::RefusalReason reason) {
  return get_changed_lease(edge).refusals.emplace_back(make_refusal(request_id, reason));
}

void LeaseTable::revoke_vote(const EdgeId& edge, uint64_t request_id, EntryKey key,
                             const Epoch& epoch, session_proto::RefusalReason reason) {
  Lease& lease = get_changed_lease(edge);
  // Later renewals do not move the deadline, because they carry this revocation.
  lease.revocations.push_back({make_refusal(request_id, reason), key, lease.expiry});
  ++blockers_.try_emplace(key, Blockers{epoch}).first->second.count;
  next_expiry_ = std::min(next_expiry_, lease.expiry);
  ++context_.counters.revocations;
}

std::optional<Epoch> LeaseTable::find_lowest_revoked_epoch(EntryKey key) const {
  const auto found = blockers_.find(key);
  return found == blockers_.end() ? std::nullopt : std::optional(found->second.lowest_epoch);
}

void LeaseTable::acknowledge_revocations(Lease& lease, uint64_t applied_count) {
  while (!lease.revocations.empty() && lease.first_revocation_index < applied_count) {
    const EntryKey key = lease.revocations.front().key;
    lease.revocations.pop_front();
    ++lease.first_revocation_index;
    if (lease.expired_revocation_count > 0) {
      --lease.expired_revocation_count;
    } else {
      remove_blocker(key);
    }
  }
}

void LeaseTable::remove_blocker(EntryKey key) {
  if (--blockers_.at(key).count == 0) {
    blockers_.erase(key);
    callbacks_.handle_unblocked_stream(key);
  }
}

bool LeaseTable::have_edges_reclaimed(TimePoint now) const {
  return std::ranges::all_of(leases_, [&](const auto& item) {
    return item.second.has_reclaimed || item.second.expiry <= now;
  });
}

void LeaseTable::expire_leases(TimePoint now) {
  if (next_expiry_ > now) {
    return;
  }
  next_expiry_ = never;
  for (auto item = leases_.begin(); item != leases_.end();) {
    Lease& lease = item->second;
    while (lease.expired_revocation_count < lease.revocations.size()) {
      const Revocation& revocation = lease.revocations[lease.expired_revocation_count];
      if (revocation.deadline > now) {
        next_expiry_ = std::min(next_expiry_, revocation.deadline);
        break;
      }
      ++lease.expired_revocation_count;
      ++context_.counters.expired_revocations;
      remove_blocker(revocation.key);
    }
    const TimePoint removal_time = lease.expiry + context_.config.edge_timeout;
    if (removal_time <= now) {
      callbacks_.handle_edge_removal(item->first, now);
      changed_edges_.erase(item->first);
      item = leases_.erase(item);
    } else {
      next_expiry_ = std::min(next_expiry_, removal_time);
      ++item;
    }
  }
}

std::pair<size_t, size_t> LeaseTable::select_revocations(const EdgeId& edge, Lease& lease) const {
  const SessionConfig& config = context_.config;
  const size_t batch_count =
      context_.view.supports_protocol_version(edge.node, ProtocolVersion::release_0_5)
          ? max_revocation_batch_count
          : 1;
  const size_t end = std::min(lease.revocations.size(), batch_count * config.max_batch_size);
  const uint64_t sent_index =
      std::exchange(lease.sent_revocation_index, lease.first_revocation_index + end);
  // The edge extends the lease of all its sessions only once it has every revocation, so new ones
  // wait for no acknowledgement. More than one batch is repeated once per heartbeat interval.
  if (end <= config.max_batch_size || lease.heartbeat_time_us >= lease.retransmission_time_us) {
    lease.retransmission_time_us = lease.heartbeat_time_us + config.heartbeat_interval.count();
    return {0, end};
  }
  return {sent_index - std::min(sent_index, lease.first_revocation_index), end};
}

void LeaseTable::flush_renewals(const CellSpec& cell, TimePoint now) {
  const size_t batch_size = context_.config.max_batch_size;
  for (const EdgeId& edge : std::exchange(changed_edges_, {})) {
    Lease& lease = leases_.at(edge);
    auto [offset, end] = select_revocations(edge, lease);
    for (; offset + batch_size < end; offset += batch_size) {
      send_renewal(cell, edge, lease, offset, now);
    }
    do {
      send_renewal(cell, edge, lease, offset, now);
    } while (!lease.answers.empty() || !lease.refusals.empty());
    lease.is_renewal_urgent = false;
  }
}

void LeaseTable::send_renewal(const CellSpec& cell, const EdgeId& edge, Lease& lease, size_t offset,
                              TimePoint now) {
  const size_t batch_size = context_.config.max_batch_size;
  session_proto::Message message;
  session_proto::Renewal& renewal = *message.mutable_renewal();
  renewal.set_edge_boot_id(std::to_underlying(edge.boot_id));
  *renewal.mutable_grant() = lease.grant;
  renewal.set_heartbeat_time_us(lease.heartbeat_time_us);
  renewal.set_lease_expiry_us(lease.edge_expiry_us);
  renewal.set_revocation_count(lease.first_revocation_index + lease.revocations.size());
  renewal.set_first_revocation_index(lease.first_revocation_index);
  renewal.set_revocation_offset(offset);
  for (size_t index = offset; index < std::min(lease.revocations.size(), offset + batch_size);
       ++index) {
    *renewal.add_revocations() = lease.revocations[index].refusal;
  }
  move_batch(lease.answers, batch_size, *renewal.mutable_answers());
  move_batch(lease.refusals, batch_size, *renewal.mutable_refusals());
  if (lease.is_renewal_urgent || !lease.revocations.empty()) {
    context_.send_message(edge.node, cell, message, now);
  } else {
    context_.send_bundled_message(edge.node, cell, message, now);
  }
}

}  // namespace zephyr
