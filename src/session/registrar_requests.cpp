// A `Registrar`'s answers to edges: reservations, votes, stops and revocations.

#include <ranges>

#include "base/stop_epoch.h"
#include "session/registrar.h"

namespace zephyr {
namespace {

/// A start that precedes the last one on a disk by this much is taken for logged.
constexpr uint64_t max_logging_delay_s = 60;
/// Below the retention of the event log, which must still have the id of a start that it has
/// logged.
constexpr uint64_t max_repeated_start_age_s = uint64_t{24} * 3600;

}  // namespace

session_proto::RefusalReason Registrar::get_supersession_reason(const Epoch& higher_epoch) {
  return is_stop_epoch(higher_epoch) ? session_proto::REFUSAL_STOPPED
                                     : session_proto::REFUSAL_SUPERSEDED;
}

void Registrar::handle_request(const EdgeId& edge, const session_proto::Request& request,
                               TimePoint now) {
  const Result<StreamName> name = StreamName::parse(request.stream_name());
  if (!name || !(request.has_reservation() || request.has_claim())) {
    ++context_.counters.invalid_messages;
    return;
  }
  if (context_.cell_map.get_home_cell(*name).region != cell_.region) {
    leases_.add_refusal(edge, request.id(), session_proto::REFUSAL_WRONG_CELL);
    return;
  }
  if (get_entry_count() >= context_.config.max_stream_count && !table_.find_entry(*name)) {
    ++context_.counters.overflows;
    leases_.add_refusal(edge, request.id(), session_proto::REFUSAL_TABLE_FULL);
    return;
  }
  RegistrarEntry& entry = table_.find_or_add_entry(*name);
  if (request.has_reservation() && request.reservation().start_nonce() != entry.last_start_nonce) {
    entry.contention_time = entry.last_request_time;
  }
  entry.last_request_time = now;
  merge_ban(entry, from_proto(request.ban()));
  if (request.has_reservation()) {
    handle_reservation({edge, request.id(), request.reservation().is_for_moderation()}, entry,
                       request.reservation(), request.has_ban(), now);
  } else if (const Epoch epoch = from_proto(request.claim().epoch());
             is_stop_epoch(epoch) && request.claim().phase() < session_proto::PHASE_RELEASED) {
    handle_stop({edge, request.id()}, entry, epoch, request.has_ban(), now);
  } else if (request.claim().has_query_time_us()) {
    handle_epoch_query({edge, request.id()}, entry, request.claim(), now);
  } else {
    handle_claim({edge, request.id()}, entry, request.claim(), now);
  }
}

void Registrar::handle_reservation(const Requester& requester, RegistrarEntry& entry,
                                   const session_proto::Reservation& reservation, bool has_ban,
                                   TimePoint now) {
  // The edge repeats the request, and the other members may be a quorum.
  if (reservations_.size() >= context_.config.max_request_count ||
      (!requester.is_for_moderation && context_.listener.is_event_backlog_full())) {
    ++context_.counters.overflows;
    return;
  }
  // A publisher that retries during its ban must neither cost commits nor hold back a stop.
  if (is_banned(entry) && !requester.is_for_moderation) {
    write_ban(entry.ban, leases_.add_refusal(requester.edge, requester.request_id,
                                             session_proto::REFUSAL_BANNED));
    return;
  }
  PendingReservation pending{reserve_generation(entry, reservation)};
  if (!requester.is_for_moderation) {
    entry.ticket_time = now;
  } else {
    pending.lifts_ban = has_ban;
    pending.epoch_generation = reservation.is_read_only() ? entry.record.epoch.generation : 0;
    // A ban also applies to later tickets. The requests before the recovery are unknown.
    pending.conflict_time = std::max(
        recovery_end_, reservation.has_ban_end_time_s()
                           ? ban_requests_.add_request(entry.key, reservation.ban_end_time_s(), now)
                           : entry.ticket_time);
  }
  // The repetition of a moderation that waits for the disk has no need for a higher generation.
  const auto [known, is_new] = reservations_.try_emplace({entry.key, requester}, pending);
  if (!is_new && (!requester.is_for_moderation ||
                  known->second.generation < reservation.minimum_generation())) {
    known->second = pending;
  }
  answer_reservations(entry.key, now);
}

uint64_t Registrar::reserve_generation(RegistrarEntry& entry,
                                       const session_proto::Reservation& reservation) {
  const uint64_t minimum = reservation.minimum_generation();
  const bool is_repeated = entry.last_start_nonce == reservation.start_nonce();
  if (reservation.is_read_only() || (is_repeated && minimum <= entry.reserved_generation)) {
    return std::max<uint64_t>(entry.reserved_generation, 1);
  }
  // A stop is no broadcast, so it may share its generation.
  if (reservation.is_for_moderation() && minimum > 0 && minimum <= entry.reserved_generation) {
    return minimum;
  }
  // A second round may have been delayed beyond the deletion of its entry.
  const bool is_free = entry.get_generation() == 0 ? minimum > context_.deleted_generation
                                                   : minimum > entry.get_generation();
  entry.reserved_generation = is_free ? minimum : get_highest_generation(entry) + 1;
  entry.last_start_nonce = reservation.start_nonce();
  table_.mark_changed(entry);
  return entry.reserved_generation;
}

void Registrar::handle_stop(const Requester& requester, RegistrarEntry& entry, const Epoch& epoch,
                            bool sets_ban, TimePoint now) {
  // A ticket that was issued before the ban arrived would outlive a stop with a lower generation.
  const uint64_t ticket_generation =
      std::max(entry.ticket_generation,
               is_stop_epoch(entry.record.epoch) ? 0 : entry.record.epoch.generation);
  if (may_be_forgotten(entry, epoch) || (sets_ban && epoch.generation < ticket_generation)) {
    leases_.add_refusal(requester.edge, requester.request_id, session_proto::REFUSAL_SUPERSEDED)
        .set_generation(get_highest_generation(entry));
    return;
  }
  merge_record(entry, {epoch, StreamState::ended, requester.edge.node}, now);
  if (stops_.size() >= context_.config.max_request_count) {
    ++context_.counters.overflows;
    return;
  }
  stops_.emplace(entry.key, requester);
  answer_requests(entry.key);
}

void Registrar::handle_epoch_query(const Requester& requester, RegistrarEntry& entry,
                                   const session_proto::Claim& query, TimePoint now) {
  const Epoch epoch = from_proto(query.epoch());
  if (epoch >= entry.record.epoch && !may_be_forgotten(entry, epoch)) {
    leases_.add_answer(requester.edge, requester.request_id, query.phase());
  } else if (epoch == entry.previous_epoch && entry.epoch_change_time > recovery_end_ &&
             epoch.generation > context_.get_void_generation(cell_.region)) {
    // The time of a change during the recovery could be later than a vote of an earlier boot.
    const Duration age = std::chrono::ceil<Duration>((now - entry.epoch_change_time) *
                                                     context_.config.lease_wait_factor);
    session_proto::Answer& answer =
        leases_.add_answer(requester.edge, requester.request_id, query.phase());
    answer.set_superseded_time_us(query.query_time_us() - age.count());
    answer.set_is_superseded_by_stop(entry.is_previous_epoch_stopped);
  } else {
    // Also after a stop: the edge cannot tell which of its frames preceded that.
    leases_.add_refusal(requester.edge, requester.request_id, session_proto::REFUSAL_SUPERSEDED);
  }
}

void Registrar::handle_claim(const Requester& requester, RegistrarEntry& entry,
                             const session_proto::Claim& claim, TimePoint now) {
  const EntryKey key = entry.key;
  const Epoch epoch = from_proto(claim.epoch());
  const NodeId ingest_node = requester.edge.node;
  if (epoch == entry.record.epoch) {
    // The edge repeats its report, so no start needs to be presumed.
    orphans_.take_lost_report(key);
  }
  // Release 0.3.1 sets only `end_sequence`.
  if (claim.phase() == session_proto::PHASE_LIVE || claim.was_accepted() ||
      claim.end_sequence() > 0) {
    report_acceptance(entry, epoch, ingest_node, StreamState::live);
  }
  if (claim.phase() > session_proto::PHASE_CLAIMED) {
    revoked_votes_.erase({key, requester});
  }
  if (claim.phase() >= session_proto::PHASE_RELEASED) {
    const bool has_ended = claim.phase() == session_proto::PHASE_ENDED;
    const auto holder = holders_.find(key);
    if (holder != holders_.end() && holder->second.requester == requester) {
      holders_.erase(holder);
      orphans_.add_orphan(key, now);
    }
    if (has_ended && epoch == entry.record.epoch) {
      orphans_.remove_orphan(key);
    }
    const FrameSequence end_sequence{claim.end_sequence()};
    if ((has_ended || end_sequence.value > 0) && !may_be_forgotten(entry, epoch)) {
      // This member may have missed the claim.
      if (has_ended && epoch > entry.record.epoch) {
        context_.listener.handle_broadcast_fact(entry.name, {epoch, StreamState::ended});
      }
      merge_record(
          entry,
          {epoch, has_ended ? StreamState::ended : StreamState::live, ingest_node, end_sequence,
           /*stop_generation=*/0, /*is_interrupted=*/!has_ended || claim.has_unconfirmed_end()},
          now);
    }
    if (has_ended && claim.was_accepted()) {
      merge_acceptance(entry, epoch, session_proto::ACCEPTANCE_ENDED);
    }
    if (!claim.was_accepted() && epoch == entry.record.epoch &&
        entry.record.state == StreamState::claimed) {
      merge_acceptance(entry, epoch, session_proto::ACCEPTANCE_NONE);
      // The edge repeats the release, so a restart before the commit presumes no start either.
      if (!table_.is_synced(key)) {
        return;
      }
    }
    leases_.add_answer(requester.edge, requester.request_id, claim.phase());
    return;
  }
  if (epoch < entry.record.epoch) {
    leases_.add_refusal(requester.edge, requester.request_id,
                        get_supersession_reason(entry.record.epoch));
    return;
  }
  const bool knows_broadcast = is_same_broadcast(epoch, entry.record.epoch);
  if (may_be_forgotten(entry, epoch)) {
    leases_.add_refusal(requester.edge, requester.request_id, session_proto::REFUSAL_DELETED_NAME);
    return;
  }
  if (claim.is_resume_only() && !knows_broadcast && !claim.has_other_vote()) {
    leases_.add_refusal(requester.edge, requester.request_id,
                        session_proto::REFUSAL_UNKNOWN_BROADCAST);
    return;
  }
  // A quorum has reserved the generation, unless the ticket is from disks that no node remembers.
  if (claim.requires_reservation() && epoch.generation > entry.get_generation()) {
    leases_.add_refusal(requester.edge, requester.request_id,
                        session_proto::REFUSAL_UNRESERVED_TICKET);
    return;
  }
  if (claim.is_resume_only() && knows_broadcast && entry.record.state == StreamState::ended) {
    leases_.add_refusal(requester.edge, requester.request_id, session_proto::REFUSAL_NOT_RESUMABLE);
    return;
  }
  if (epoch == entry.record.epoch && entry.record.state == StreamState::ended) {
    leases_.add_refusal(requester.edge, requester.request_id, session_proto::REFUSAL_ENDED);
    return;
  }
  const bool is_live = claim.phase() == session_proto::PHASE_LIVE;
  merge_record(entry, {epoch, is_live ? StreamState::live : StreamState::claimed, ingest_node},
               now);
  if (entry.start_time_s == 0) {
    entry.start_time_s = time_s_;
  }
  const auto [holder, is_new_holder] = holders_.try_emplace(
      key, SessionHolder{requester, epoch, claim.has_closed_earlier_attempts()});
  holder->second.phase = std::max(holder->second.phase, claim.phase());
  orphans_.remove_orphan(key);
  if (is_new_holder) {
    context_.listener.handle_session_holder(entry.name, entry.record, requester.edge.boot_id);
  }
  answer_requests(key);
}

void Registrar::report_acceptance(const RegistrarEntry& entry, const Epoch& epoch,
                                  NodeId ingest_node, StreamState state) {
  if (epoch != entry.record.epoch || entry.record.state != StreamState::live) {
    context_.listener.handle_broadcast_fact(
        entry.name, {epoch, state, ingest_node, {}, entry.record.stop_generation});
  }
  if (epoch <= entry.record.epoch && entry.record.state == StreamState::ended) {
    context_.listener.handle_broadcast_fact(entry.name, entry.record);
  }
}

void Registrar::add_stored_end(const RegistrarEntry& entry) {
  if (entry.acceptance == session_proto::ACCEPTANCE_ENDED) {
    last_stored_ends_.emplace(entry.start_time_s, entry.key);
    while (last_stored_ends_.begin()->first + max_logging_delay_s <
           last_stored_ends_.rbegin()->first) {
      last_stored_ends_.erase(last_stored_ends_.begin());
    }
  }
}

void Registrar::report_stored_ends() {
  for (const auto& [start_time_s, key] : last_stored_ends_) {
    if (const RegistrarEntry* entry = table_.find_entry(key);
        entry != nullptr && entry->acceptance == session_proto::ACCEPTANCE_ENDED &&
        time_s_ < start_time_s + max_repeated_start_age_s) {
      report_acceptance(*entry, entry->record.epoch, entry->record.ingest_node,
                        StreamState::claimed);
    }
  }
}

void Registrar::report_revoked_votes() {
  for (auto vote = revoked_votes_.begin(); vote != revoked_votes_.end();) {
    const EntryKey key = vote->first.first;
    if (leases_.is_blocked(key)) {
      ++vote;
      continue;
    }
    if (const RegistrarEntry* entry = table_.find_entry(key)) {
      report_acceptance(*entry, vote->second, vote->first.second.edge.node, StreamState::claimed);
    }
    vote = revoked_votes_.erase(vote);
  }
}

void Registrar::handle_sync(EntryKey key, TimePoint now) {
  answer_reservations(key, now);
  answer_requests(key);
}

void Registrar::answer_reservations(EntryKey key, TimePoint now) {
  if (!table_.is_synced(key)) {
    return;
  }
  auto reservation = reservations_.lower_bound(std::pair{key, Requester{}});
  while (reservation != reservations_.end() && reservation->first.first == key) {
    RegistrarEntry& entry = *table_.find_entry(key);
    const Requester requester = reservation->first.second;
    const PendingReservation pending = reservation->second;
    if (pending.lifts_ban && ban_backup_.is_pending(key)) {
      ++reservation;
      continue;
    }
    reservation = reservations_.erase(reservation);
    // The edge repeats the request, and is then refused.
    if (is_banned(entry) && !requester.is_for_moderation) {
      continue;
    }
    if (!requester.is_for_moderation) {
      entry.ticket_generation = std::max(entry.ticket_generation, pending.generation);
    }
    // Earlier requests are forgotten at a boot, and with the entry of an unused name.
    const Duration uncontended_duration =
        std::min(entry.last_request_time - std::max(entry.contention_time, recovery_end_),
                 context_.config.unused_name_timeout);
    session_proto::Answer& answer =
        leases_.add_answer(requester.edge, requester.request_id, pending.generation);
    answer.set_uncontended_us(uncontended_duration.count());
    if (pending.conflict_time) {
      answer.set_conflict_age_us((now - *pending.conflict_time).count());
      answer.set_epoch_generation(pending.epoch_generation);
    }
    write_ban(entry.ban, answer);
  }
}

void Registrar::answer_requests(EntryKey key) {
  if (!table_.is_synced(key)) {
    return;
  }
  for (auto stop = stops_.lower_bound(std::pair{key, Requester{}});
       stop != stops_.end() && stop->first == key && !leases_.is_blocked(key) &&
       !ban_backup_.is_pending(key);
       stop = stops_.erase(stop)) {
    write_ban(table_.find_entry(key)->ban,
              leases_.add_answer(stop->second.edge, stop->second.request_id,
                                 session_proto::PHASE_CLAIMED));
  }
  const auto found = holders_.find(key);
  if (found != holders_.end() && !awaits_revocation(key, found->second)) {
    SessionHolder& holder = found->second;
    holder.has_vote = true;
    const RegistrarEntry& entry = *table_.find_entry(key);
    session_proto::Answer& answer =
        leases_.add_answer(holder.requester.edge, holder.requester.request_id, holder.phase);
    answer.set_start_time_s(entry.start_time_s);
  }
}

bool Registrar::awaits_revocation(EntryKey key, const SessionHolder& holder) const {
  const std::optional<Epoch> lowest_epoch = leases_.find_lowest_revoked_epoch(key);
  return lowest_epoch &&
         !(holder.has_closed_earlier_attempts && is_same_broadcast(*lowest_epoch, holder.epoch));
}

void Registrar::revoke_holder(EntryKey key, session_proto::RefusalReason reason) {
  if (const auto holder = holders_.extract(key)) {
    const auto& [edge, request_id, is_for_moderation] = holder.mapped().requester;
    if (holder.mapped().awaits_report()) {
      revoked_votes_[{key, holder.mapped().requester}] = holder.mapped().epoch;
    }
    if (holder.mapped().has_vote) {
      leases_.revoke_vote(edge, request_id, key, holder.mapped().epoch, reason);
    } else {
      leases_.add_refusal(edge, request_id, reason);
    }
  }
}

void Registrar::revoke_void_tickets(TimePoint now) {
  const auto keys = std::views::keys(holders_);
  for (const EntryKey key : absl::btree_set<EntryKey>(keys.begin(), keys.end())) {
    if (const RegistrarEntry& entry = *table_.find_entry(key);
        may_be_forgotten(entry, entry.record.epoch)) {
      revoke_holder(key, session_proto::REFUSAL_VOID_TICKET);
      orphans_.add_orphan(key, now);
    }
  }
}

void Registrar::remove_edge(const EdgeId& edge, TimePoint now) {
  absl::erase_if(reservations_, [&](const auto& item) { return item.first.second.edge == edge; });
  absl::erase_if(stops_, [&](const auto& item) { return item.second.edge == edge; });
  for (auto holder = holders_.begin(); holder != holders_.end();) {
    if (holder->second.requester.edge == edge) {
      if (holder->second.awaits_report()) {
        report_acceptance(*table_.find_entry(holder->first), holder->second.epoch, edge.node,
                          StreamState::claimed);
      }
      // The session has had no holder since the end of the edge's lease.
      orphans_.add_orphan(holder->first, now - context_.config.edge_timeout);
      holders_.erase(holder++);
    } else {
      ++holder;
    }
  }
}

}  // namespace zephyr
