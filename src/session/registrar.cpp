#include "session/registrar.h"

#include <spdlog/spdlog.h>

#include "base/stop_epoch.h"

namespace zephyr {
namespace {

session_proto::RefusalReason get_supersession_reason(const Epoch& higher_epoch) {
  return is_stop_epoch(higher_epoch) ? session_proto::REFUSAL_STOPPED
                                     : session_proto::REFUSAL_SUPERSEDED;
}

bool is_same_broadcast(const Epoch& left, const Epoch& right) {
  return left.generation == right.generation && left.start_nonce == right.start_nonce;
}

}  // namespace

Registrar::Registrar(SessionContext& context, KeyValueStore& store, GenerationFloor& floor,
                     NodeSurvey& survey, const CellSpec& cell, TimePoint now)
    : context_(context),
      floor_(floor),
      survey_(survey),
      table_(context, store, cell.region, [this](EntryKey key) { answer_requests(key); }),
      leases_(context,
              {.handle_unblocked_stream = [this](EntryKey key) { answer_requests(key); },
               .handle_edge_removal = [this](const EdgeId& edge,
                                             TimePoint time) { remove_edge(edge, time); }}),
      orphans_(context.config.orphan_timeout),
      deleter_(context, table_, floor, std::bind_front(&Registrar::is_unused, this),
               [this](EntryKey key) { orphans_.remove_orphan(key); }) {
  set_membership(cell, /*is_single_step=*/false, now);
}

void Registrar::set_membership(const CellSpec& cell, bool is_single_step, TimePoint now) {
  const bool has_same_members = std::ranges::is_permutation(cell.members, cell_.members);
  const bool keeps_voting = is_single_step && is_voting() && (!merge_ || has_same_members);
  const bool is_addition = is_single_step && cell.members.size() > cell_.members.size();
  const CellSpec previous_cell = std::exchange(cell_, cell);
  deleter_.cancel_batch();
  is_member_ = is_cell_member(cell, context_.view.get_local_node());
  const TimePoint previous_lease_end =
      std::exchange(former_lease_end_, now + context_.config.boot_silence);
  // Every quorum before an addition intersects every quorum after it.
  silence_end_ = is_addition ? previous_lease_end : former_lease_end_;
  import_.reset();
  survivors_.reset();
  is_merge_source_ = keeps_voting && !is_member_;
  if (!keeps_voting) {
    merge_.reset();
  } else if (is_member_ && needs_entry_merge(previous_cell, cell)) {
    merge_.emplace(context_, table_, cell, previous_cell, now);
  }
  if (is_member_ && !keeps_voting) {
    recovery_.emplace(context_, cell_, silence_end_);
    // `CellPhase::rebuilding` is a declaration without a number.
    cold_start_.emplace(context_, floor_, survey_, cell_,
                        ColdStart::LocalDisk{table_.get_disk_counter(), context_.has_lost_metadata},
                        std::max<uint64_t>(context_.config.declared_incarnation,
                                           cell.phase == CellPhase::rebuilding ? 1 : 0));
    if (cell.phase == CellPhase::importing) {
      import_.emplace(context_, cell.region, silence_end_);
    }
    table_.clear_confirmations();
  } else {
    recovery_.reset();
    cold_start_.reset();
  }
  if (!is_voting()) {
    table_.stop_counter();
  }
  if (!is_member_ && is_cell_committed()) {
    table_.erase_counter();
  }
}

bool Registrar::can_finish_recovery() const {
  if (!recovery_ || !cold_start_ || survivors_ || !table_.is_fully_synced()) {
    return false;
  }
  return recovery_->has_recovered_quorum()
             ? recovery_->is_complete() && is_cell_committed()
             : is_cell_committed() && (!import_ || import_->is_complete()) &&
                   cold_start_->is_complete(*recovery_);
}

void Registrar::handle_survey_reply(TimePoint now) {
  if (is_voting() && cold_start_) {
    if (cold_start_->try_reset_sole_member()) {
      revoke_void_tickets(now);
    }
    announcer_.handle_network_change();
  }
}

void Registrar::handle_import_reply(NodeId source, const session_proto::Message& message,
                                    TimePoint now) {
  if (import_ &&
      import_->accept_reply(message.cell().region(), source, message.state_reply(), now)) {
    for (const session_proto::Entry& entry : message.state_reply().entries()) {
      merge_recovery_entry(source, /*is_source_recovered=*/true, entry, now);
    }
  }
}

void Registrar::handle_message(NodeId source, const session_proto::Message& message,
                               TimePoint now) {
  time_s_ = context_.get_time_s(now);
  const bool is_outdated = message.cell().version() < cell_.version;
  if (message.has_heartbeat() && is_voting() && !awaits_witness(source)) {
    const EdgeId edge{source, BootId{message.heartbeat().edge_boot_id()}};
    // After a pause of this node, a queued heartbeat must not preserve the votes of an edge that
    // has stopped resending their releases.
    leases_.expire_leases_before(edge, message.heartbeat(), now);
    if (leases_.renew_lease(edge, message.heartbeat(), now)) {
      for (const session_proto::Request& request : message.heartbeat().requests()) {
        if (leases_.try_accept_request(edge, message.heartbeat(), request)) {
          handle_request(edge, request, now);
        }
      }
    }
  } else if (message.has_acceptance_page() && survivors_) {
    survivors_->handle_page(source, message.acceptance_page(), now);
  } else if (is_outdated) {
    session_proto::Message announcement;
    context_.send_message(source, cell_, announcement, now);
  } else if (!message.state_request().importing_region().empty()) {
    send_moved_entries(source, message.state_request(), now);
  } else if (message.state_request().is_merge() || message.state_reply().request().is_merge()) {
    handle_merge_message(source, message, now);
  } else if (!is_member_ || !is_cell_member(cell_, source)) {
    return;
  } else if (message.has_state_request() && now >= silence_end_ && !merge_ &&
             (is_recovered() || is_cell_committed())) {
    send_state(source, message.state_request(), now);
  } else if (message.has_state_reply() && recovery_ &&
             recovery_->accept_reply(source, message.state_reply(), now)) {
    for (const session_proto::Entry& entry : message.state_reply().entries()) {
      merge_recovery_entry(source, message.state_reply().is_recovered(), entry, now);
    }
  } else if (message.has_deletion_request() && is_voting()) {
    confirm_deletion(source, message.deletion_request(), now);
  } else if (message.has_deletion_reply()) {
    deleter_.handle_reply(source, message.deletion_reply());
  } else if (message.has_orphans() && is_voting()) {
    handle_orphans(source, message.orphans(), now);
  } else if (message.has_updates() && is_voting()) {
    for (const session_proto::Entry& entry : message.updates().entries()) {
      merge_undeleted_entry(entry, now);
    }
  }
}

void Registrar::handle_merge_message(NodeId source, const session_proto::Message& message,
                                     TimePoint now) {
  if (message.has_state_request()) {
    if (is_voting() || is_merge_source_ || (is_member_ && now >= silence_end_)) {
      send_state(source, message.state_request(), now);
    }
  } else if (merge_ && merge_->accept_reply(source, message.state_reply(), now)) {
    for (const session_proto::Entry& input : message.state_reply().entries()) {
      if (const RegistrarEntry* entry = merge_undeleted_entry(input, now)) {
        merge_->await_sync(entry->key);
      }
    }
  }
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
                       request.reservation());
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
                                   const session_proto::Reservation& reservation) {
  if (reservations_.size() >= context_.config.max_request_count) {
    ++context_.counters.overflows;
    return;
  }
  // A publisher that retries during its ban must neither cost commits nor hold back a stop.
  if (is_banned(entry) && !requester.is_for_moderation) {
    write_ban(entry.ban, leases_.add_refusal(requester.edge, requester.request_id,
                                             session_proto::REFUSAL_BANNED));
    return;
  }
  uint64_t generation = reservation.minimum_generation();
  // A second round may have been delayed beyond the deletion of its entry.
  if (generation > 0 && generation <= context_.deleted_generation && entry.get_generation() == 0) {
    generation = context_.generation_floor + 1;
  } else if (generation == 0 && entry.last_start_nonce != reservation.start_nonce() &&
             !reservation.is_read_only()) {
    generation = get_highest_generation(entry) + 1;
    entry.last_start_nonce = reservation.start_nonce();
  }
  const EntryKey key = entry.key;
  if (generation > entry.reserved_generation) {
    entry.reserved_generation = generation;
    table_.mark_changed(entry);
  }
  reservations_.emplace(key, requester);
  answer_requests(key);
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
    leases_.add_refusal(requester.edge, requester.request_id,
                        get_supersession_reason(entry.record.epoch));
  }
}

void Registrar::handle_claim(const Requester& requester, RegistrarEntry& entry,
                             const session_proto::Claim& claim, TimePoint now) {
  const EntryKey key = entry.key;
  const Epoch epoch = from_proto(claim.epoch());
  const NodeId ingest_node = requester.edge.node;
  if (claim.phase() == session_proto::PHASE_LIVE || claim.end_sequence() > 0) {
    report_acceptance(entry, epoch);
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
          {epoch, has_ended ? StreamState::ended : StreamState::live, ingest_node, end_sequence},
          now);
    }
    leases_.add_answer(requester.edge, requester.request_id, claim.phase());
    return;
  }
  if (epoch < entry.record.epoch) {
    leases_.add_refusal(requester.edge, requester.request_id,
                        get_supersession_reason(entry.record.epoch));
    return;
  }
  // Another member has learned that the broadcast survives, and has voted for it.
  if (claim.survived_void_generation() > entry.exemption.void_generation) {
    merge_exemption(entry, {claim.survived_void_generation(), epoch.generation});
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
  if (claim.requires_reservation() && epoch.generation > entry.get_generation() &&
      !is_exempt(entry, epoch)) {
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
  SessionHolder& holder =
      holders_
          .try_emplace(key, SessionHolder{requester, epoch, claim.has_closed_earlier_attempts()})
          .first->second;
  holder.phase = std::max(holder.phase, claim.phase());
  orphans_.remove_orphan(key);
  answer_requests(key);
}

void Registrar::report_acceptance(const RegistrarEntry& entry, const Epoch& epoch) {
  if (epoch != entry.record.epoch || entry.record.state != StreamState::live) {
    context_.listener.handle_broadcast_fact(
        entry.name, {epoch, StreamState::live, {}, {}, entry.record.stop_generation});
  }
  if (epoch <= entry.record.epoch && entry.record.state == StreamState::ended) {
    context_.listener.handle_broadcast_fact(entry.name, entry.record);
  }
}

void Registrar::answer_requests(EntryKey key) {
  if (!table_.is_synced(key)) {
    return;
  }
  auto reservation = reservations_.lower_bound(std::pair{key, Requester{}});
  while (reservation != reservations_.end() && reservation->first == key) {
    RegistrarEntry& entry = *table_.find_entry(key);
    const Requester requester = reservation->second;
    reservation = reservations_.erase(reservation);
    // The edge repeats the request, and is then refused.
    if (is_banned(entry) && !requester.is_for_moderation) {
      continue;
    }
    if (!requester.is_for_moderation) {
      entry.ticket_generation = entry.reserved_generation;
    }
    // Earlier requests are forgotten at a boot, and with the entry of an unused name.
    const Duration uncontended_duration =
        std::min(entry.last_request_time - std::max(entry.contention_time, recovery_end_),
                 context_.config.unused_name_timeout);
    session_proto::Answer& answer = leases_.add_answer(
        requester.edge, requester.request_id, std::max<uint64_t>(entry.reserved_generation, 1));
    answer.set_uncontended_us(uncontended_duration.count());
    write_ban(entry.ban, answer);
  }
  for (auto stop = stops_.lower_bound(std::pair{key, Requester{}});
       stop != stops_.end() && stop->first == key && !leases_.is_blocked(key);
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
    answer.set_survived_void_generation(
        is_exempt(entry, entry.record.epoch) ? entry.exemption.void_generation : 0);
    answer.set_start_time_s(entry.start_time_s);
  }
}

bool Registrar::awaits_revocation(EntryKey key, const SessionHolder& holder) const {
  const std::optional<Epoch> lowest_epoch = leases_.find_lowest_revoked_epoch(key);
  return lowest_epoch &&
         !(holder.has_closed_earlier_attempts && is_same_broadcast(*lowest_epoch, holder.epoch));
}

void Registrar::merge_ban(RegistrarEntry& entry, const Ban& ban) {
  if (ban > entry.ban) {
    entry.ban = ban;
    table_.mark_changed(entry);
  }
}

bool Registrar::is_banned(const RegistrarEntry& entry) const {
  return time_s_ < entry.ban.end_time_s;
}

void Registrar::merge_record(RegistrarEntry& entry, StreamRecord record, TimePoint now) {
  // A quorum can end a session before its release arrives.
  if (record.epoch == entry.record.epoch) {
    record.state = std::max(record.state, entry.record.state);
    record.end_sequence = std::max(record.end_sequence, entry.record.end_sequence);
  }
  record.stop_generation = std::max(get_stop_generation(record), entry.record.stop_generation);
  if (record <= entry.record) {
    if (std::exchange(entry.record.stop_generation, record.stop_generation) <
        record.stop_generation) {
      context_.listener.handle_record_change(entry.name, entry.record, now);
    }
    return;
  }
  const EntryKey key = entry.key;
  const bool is_new_epoch = record.epoch != entry.record.epoch;
  const bool stops_broadcast = is_stop_epoch(record.epoch) && !is_stop_epoch(entry.record.epoch) &&
                               entry.record.state != StreamState::unknown &&
                               entry.record.state != StreamState::ended;
  if (is_new_epoch && !is_stop_epoch(entry.record.epoch)) {
    entry.previous_epoch = entry.record.epoch;
    entry.epoch_change_time = now;
    entry.is_previous_epoch_stopped = is_stop_epoch(record.epoch);
  }
  if (!is_same_broadcast(record.epoch, entry.record.epoch)) {
    entry.start_time_s = 0;
  }
  // An entry that a recovery brings has ended long ago.
  if (record.state == StreamState::ended && entry.record.state != StreamState::ended &&
      entry.record.state != StreamState::unknown) {
    context_.listener.handle_broadcast_fact(entry.name, record);
  }
  entry.record = record;
  // The step from CLAIMED to LIVE is not stored: the holder repeats it after a reboot.
  if (is_new_epoch || record.state == StreamState::ended) {
    table_.mark_changed(entry);
    revoke_holder(
        key, is_new_epoch ? get_supersession_reason(record.epoch) : session_proto::REFUSAL_ENDED);
    if (record.state != StreamState::ended) {
      orphans_.add_orphan(key, now);
    } else if (((orphans_.remove_orphan(key) && !is_new_epoch) || stops_broadcast) && is_voting() &&
               context_.cell_map.get_home_cell(entry.name).region == cell_.region &&
               context_.cell_map.find_root(entry.name, context_.view) ==
                   context_.view.get_local_node()) {
      context_.listener.handle_orphan_end(entry.name,
                                          stops_broadcast ? entry.previous_epoch : record.epoch);
    }
  }
  if (is_voting() && (record.state == StreamState::ended || record.end_sequence.value > 0)) {
    releases_.add_release(key, now);
  }
  context_.listener.handle_record_change(entry.name, record, now);
}

void Registrar::merge_exemption(RegistrarEntry& entry, TicketExemption exemption) {
  if (exemption > entry.exemption) {
    entry.exemption = exemption;
    table_.mark_changed(entry);
  }
}

RegistrarEntry* Registrar::merge_entry(const session_proto::Entry& input, TimePoint now) {
  const Result<RegistrarEntry> remote = parse_entry(input);
  if (!remote) {
    ++context_.counters.invalid_entries;
    return nullptr;
  }
  RegistrarEntry* entry = &table_.find_or_add_entry(remote->name);
  if (remote->reserved_generation > entry->reserved_generation) {
    entry->reserved_generation = remote->reserved_generation;
    table_.mark_changed(*entry);
  }
  merge_exemption(*entry, remote->exemption);
  entry->ticket_generation = std::max(entry->ticket_generation, remote->ticket_generation);
  merge_ban(*entry, remote->ban);
  merge_record(*entry, remote->record, now);
  if (entry->start_time_s == 0 && is_same_broadcast(entry->record.epoch, remote->record.epoch)) {
    entry->start_time_s = remote->start_time_s;
  }
  return entry;
}

RegistrarEntry* Registrar::merge_undeleted_entry(session_proto::Entry input, TimePoint now) {
  const uint64_t deleted_generation = context_.deleted_generation;
  const Result<RegistrarEntry> remote = parse_entry(input);
  if (remote && deleted_generation > 0 && remote->record.epoch.generation <= deleted_generation) {
    const RegistrarEntry* entry = table_.find_entry(remote->name);
    // Otherwise the entry accepts an old ticket already, and merging can only supersede that.
    if (entry == nullptr || (entry->record.state == StreamState::unknown &&
                             (entry->reserved_generation == 0 ||
                              entry->reserved_generation > remote->get_generation()))) {
      if (remote->reserved_generation <= deleted_generation) {
        return nullptr;
      }
      input.clear_record();
    }
  }
  return merge_entry(input, now);
}

void Registrar::merge_recovery_entry(NodeId source, bool is_source_recovered,
                                     session_proto::Entry input, TimePoint now) {
  const StreamRecord record = from_proto(input.record());
  const bool has_epoch = record.state != StreamState::unknown;
  std::optional<StreamRecord> quorum_record;
  if (has_epoch && !is_source_recovered) {
    if (const Result<StreamName> name = StreamName::parse(input.stream_name())) {
      const bool has_local_epoch = find_record(*name).has_value();
      if (!has_local_epoch || !table_.find_entry(*name)->is_confirmed) {
        quorum_record = recovery_.value().add_epoch_holder(source, *name, record, has_local_epoch);
      }
      // Storing it would make this member count as another holder.
      if (!has_local_epoch && record.epoch.generation <= context_.deleted_generation) {
        input.clear_record();
      }
    }
  }
  if (RegistrarEntry* entry = merge_entry(input, now)) {
    if (quorum_record) {
      merge_record(*entry, *quorum_record, now);
    }
    // A refused claim leaves an entry with neither an epoch nor a reservation.
    const bool confirms_reservation =
        input.reserved_generation() > 0 && entry->record.state == StreamState::unknown;
    entry->is_confirmed |=
        quorum_record.has_value() || (is_source_recovered && (has_epoch || confirms_reservation));
  }
}

void Registrar::revoke_holder(EntryKey key, session_proto::RefusalReason reason) {
  if (const auto holder = holders_.extract(key)) {
    const auto& [edge, request_id, is_for_moderation] = holder.mapped().requester;
    if (holder.mapped().has_vote) {
      leases_.revoke_vote(edge, request_id, key, holder.mapped().epoch, reason);
    } else {
      leases_.add_refusal(edge, request_id, reason);
    }
  }
}

void Registrar::revoke_void_tickets(TimePoint now) {
  for (const auto& [key, entry] : table_.get_entries()) {
    if (holders_.contains(key) && may_be_forgotten(entry, entry.record.epoch)) {
      revoke_holder(key, session_proto::REFUSAL_VOID_TICKET);
      orphans_.add_orphan(key, now);
    }
  }
}

void Registrar::remove_edge(const EdgeId& edge, TimePoint now) {
  absl::erase_if(reservations_, [&](const auto& item) { return item.second.edge == edge; });
  absl::erase_if(stops_, [&](const auto& item) { return item.second.edge == edge; });
  for (auto holder = holders_.begin(); holder != holders_.end();) {
    if (holder->second.requester.edge == edge) {
      // The session has had no holder since the end of the edge's lease.
      orphans_.add_orphan(holder->first, now - context_.config.edge_timeout);
      holders_.erase(holder++);
    } else {
      ++holder;
    }
  }
}

session_proto::StateReply& Registrar::start_state_reply(
    session_proto::Message& message, const session_proto::StateRequest& request) const {
  session_proto::StateReply& reply = *message.mutable_state_reply();
  *reply.mutable_request() = request;
  reply.set_boot_id(std::to_underlying(context_.boot_id));
  reply.set_is_recovered(is_recovered());
  if (recovery_ && cold_start_) {
    cold_start_->write_status(*reply.mutable_cold_start());
  }
  return reply;
}

void Registrar::set_next_page(session_proto::StateReply& reply, EntryTable::Iterator entry) const {
  reply.set_is_last_page(entry == table_.get_entries().end());
  if (!reply.is_last_page()) {
    reply.set_next_stream(std::to_underlying(entry->first.stream));
  }
}

void Registrar::send_state(NodeId destination, const session_proto::StateRequest& request,
                           TimePoint now) {
  session_proto::Message message;
  session_proto::StateReply& reply = start_state_reply(message, request);
  const auto& entries = table_.get_entries();
  auto entry = entries.lower_bound({StreamId{request.first_stream()}});
  for (size_t size = 0; continues_page(entry, size < context_.config.max_page_bytes); ++entry) {
    session_proto::Entry* output = reply.add_entries();
    to_proto(entry->second, output);
    size += output->ByteSizeLong();
  }
  set_next_page(reply, entry);
  context_.send_message(destination, cell_, message, now);
}

bool Registrar::try_release_name(const RegistrarEntry& entry, TimePoint now) {
  const EntryKey key = entry.key;
  if (holders_.contains(key)) {
    revoke_holder(key, session_proto::REFUSAL_WRONG_CELL);
    orphans_.add_orphan(key, now);
  }
  return !leases_.is_blocked(key);
}

void Registrar::send_moved_entries(NodeId destination, const session_proto::StateRequest& request,
                                   TimePoint now) {
  // Bounds the work for one page if few entries move.
  constexpr size_t max_scanned_count = 20'000;
  // Until its cell map has the region, this member accepts requests for the names.
  if (!is_voting() || merge_ ||
      std::ranges::count(context_.cell_map.get_cells(), request.importing_region(),
                         &CellSpec::region) == 0) {
    return;
  }
  // The new cell takes the names with void tickets for deleted.
  const uint64_t void_generation = context_.get_void_generation(cell_.region);
  floor_.raise_floor(void_generation, void_generation);
  session_proto::Message message;
  session_proto::StateReply& reply = start_state_reply(message, request);
  bool is_released = true;
  const auto& entries = table_.get_entries();
  auto entry = entries.lower_bound({StreamId{request.first_stream()}});
  for (size_t count = 0, size = 0;
       continues_page(entry, count < max_scanned_count && size < context_.config.max_page_bytes);
       ++count, ++entry) {
    if (context_.cell_map.get_home_cell(entry->second.name).region != request.importing_region()) {
      continue;
    }
    is_released &= try_release_name(entry->second, now);
    if (entry->second.get_generation() > void_generation || is_banned(entry->second)) {
      session_proto::Entry* output = reply.add_entries();
      to_proto(entry->second, output);
      if (entry->second.record.epoch.generation <= void_generation) {
        output->clear_record();
      }
      size += output->ByteSizeLong();
    }
  }
  // Otherwise the importing member asks again.
  if (is_released) {
    set_next_page(reply, entry);
    context_.send_message(destination, cell_, message, now);
  }
}

void Registrar::advance_survivor_survey(TimePoint now) {
  survivors_.value().advance_time(now);
  if (!survivors_->is_complete()) {
    return;
  }
  const uint64_t void_generation = context_.get_void_generation(cell_.region);
  size_t survivor_count = 0;
  for (const auto& [name, record] : survivors_->list_survivors()) {
    // Another member may have finished its reset, and accepted a new ticket.
    if (record.epoch.generation <= void_generation) {
      RegistrarEntry& entry = table_.find_or_add_entry(name);
      merge_record(entry, record, now);
      merge_exemption(entry, {void_generation, record.epoch.generation});
      entry.is_confirmed = true;
      ++survivor_count;
    }
  }
  survivors_.reset();
  spdlog::warn("{} running broadcasts of region \"{}\" keep their tickets; the others start anew",
               survivor_count, cell_.region);
}

void Registrar::finish_recovery(TimePoint now) {
  if (!recovery_.value().has_recovered_quorum()) {
    cold_start_.value().open_incarnation(recovery_.value());
  }
  table_.start_counter(survey_.get_witnessed_counter(cell_.region, context_.view.get_local_node(),
                                                     context_.boot_id));
  if (cell_.members.size() > 1) {
    delete_unconfirmed_epochs();
  }
  recovery_.reset();
  import_.reset();
  if (cell_.members.size() > 1) {
    cold_start_.reset();
  }
  recovery_end_ = now;
  for (const auto& [key, entry] : table_.get_entries()) {
    const StreamState state = entry.record.state;
    if ((state == StreamState::claimed || state == StreamState::live) && !holders_.contains(key)) {
      orphans_.add_orphan(key, now);
    }
  }
  // Every edge that holds a session sends a heartbeat within one lease.
  next_readiness_check_ = orphans_.is_empty() ? never : now + context_.config.max_lease;
  spdlog::info("the registrar of region \"{}\" has recovered with {} streams", cell_.region,
               get_entry_count());
}

bool Registrar::is_unused(const RegistrarEntry& entry, TimePoint now) const {
  return !holders_.contains(entry.key) && !is_banned(entry) &&
         std::max(entry.last_request_time, recovery_end_) + context_.config.unused_name_timeout <=
             now &&
         table_.is_synced(entry.key) && !leases_.is_blocked(entry.key);
}

bool Registrar::is_exempt(const RegistrarEntry& entry, const Epoch& epoch) const {
  return epoch.generation >= entry.exemption.first_generation &&
         epoch.generation <= entry.exemption.void_generation &&
         entry.exemption.void_generation >= context_.get_void_generation(cell_.region);
}

bool Registrar::may_be_forgotten(const RegistrarEntry& entry, const Epoch& epoch) const {
  return (epoch.generation <= context_.get_void_generation(cell_.region) &&
          !is_exempt(entry, epoch)) ||
         (epoch.generation <= context_.deleted_generation &&
          entry.record.state == StreamState::unknown &&
          epoch.generation != entry.reserved_generation);
}

void Registrar::confirm_deletion(NodeId source, const session_proto::DeletionRequest& request,
                                 TimePoint now) {
  bool is_synced = true;
  for (const session_proto::Entry& entry : request.entries()) {
    if (const Result<StreamName> name = StreamName::parse(entry.stream_name())) {
      merge_undeleted_entry(entry, now);
      // An entry that is absent may still be on the disk.
      is_synced &= table_.is_id_synced(name->get_id());
    }
  }
  if (is_synced) {
    session_proto::Message message;
    message.mutable_deletion_reply()->set_nonce(request.nonce());
    context_.send_message(source, cell_, message, now);
  }
}

// Forgetting an epoch is safe: `may_be_forgotten` then refuses every ticket up to its generation.
void Registrar::delete_unconfirmed_epochs() {
  std::vector<EntryKey> keys;
  for (const auto& [key, entry] : table_.get_entries()) {
    if (!entry.is_confirmed && context_.deleted_generation > 0 &&
        entry.record.epoch.generation <= context_.deleted_generation && !holders_.contains(key)) {
      keys.push_back(key);
    }
  }
  for (const EntryKey key : keys) {
    orphans_.remove_orphan(key);
    RegistrarEntry& entry = *table_.find_entry(key);
    if (entry.reserved_generation <= context_.deleted_generation) {
      absl::erase_if(reservations_, [&](const auto& item) { return item.first == key; });
      absl::erase_if(stops_, [&](const auto& item) { return item.first == key; });
      table_.delete_entry(key);
    } else {
      entry.record = {};
      table_.mark_changed(entry);
    }
  }
}

void Registrar::handle_orphans(NodeId source, const session_proto::EntryList& orphans,
                               TimePoint now) {
  session_proto::Message message;
  for (const session_proto::Entry& input : orphans.entries()) {
    RegistrarEntry* entry = merge_undeleted_entry(input, now);
    if (entry != nullptr &&
        (entry->record > from_proto(input.record()) || try_end_orphan(*entry, source, now))) {
      to_proto(*entry, message.mutable_updates()->add_entries());
    }
  }
  send_to_peers(message, now);
}

bool Registrar::try_end_orphan(RegistrarEntry& entry, NodeId reporter, TimePoint now) {
  const EntryKey key = entry.key;
  orphans_.record_report(key, context_.view.get_local_node(), now);
  if (orphans_.record_report(key, reporter, now) < get_quorum_size(cell_)) {
    return false;
  }
  merge_record(entry, {entry.record.epoch, StreamState::ended, entry.record.ingest_node}, now);
  ++context_.counters.ended_orphans;
  return true;
}

void Registrar::report_orphans(TimePoint now) {
  session_proto::Message message;
  for (const EntryKey key : orphans_.collect_expired_orphans(now)) {
    RegistrarEntry& entry = *table_.find_entry(key);
    try_end_orphan(entry, context_.view.get_local_node(), now);
    to_proto(entry, message.mutable_orphans()->add_entries());
    if (std::cmp_equal(message.orphans().entries_size(), context_.config.max_batch_size)) {
      send_to_peers(message, now);
    }
  }
  send_to_peers(message, now);
}

void Registrar::send_to_peers(session_proto::Message& message, TimePoint now) {
  if (message.body_case() == session_proto::Message::BODY_NOT_SET) {
    return;
  }
  for (const NodeId member : cell_.members) {
    if (member != context_.view.get_local_node()) {
      context_.send_message(member, cell_, message, now);
    }
  }
  message.clear_body();
}

std::optional<StreamRecord> Registrar::find_record(const StreamName& name) const {
  const RegistrarEntry* entry = table_.find_entry(name);
  if (entry == nullptr || entry->record.state == StreamState::unknown) {
    return std::nullopt;
  }
  return entry->record;
}

void Registrar::advance_time(TimePoint now) {
  if (is_member_) {
    time_s_ = context_.get_time_s(now);
  }
  if (recovery_) {
    recovery_->advance_time(now);
    if (import_) {
      import_->advance_time(now);
    }
    if (is_cell_committed() && cold_start_.value().try_reset_cell(*recovery_)) {
      recovery_.emplace(context_, cell_, now);
      survivors_.emplace(context_, cell_, survey_.list_silent_nodes(), now);
    }
    if (survivors_) {
      advance_survivor_survey(now);
    }
    if (can_finish_recovery()) {
      finish_recovery(now);
    }
  }
  if (merge_ && merge_->try_finish(now)) {
    merge_.reset();
  }
  if (next_readiness_check_ <= now) {
    next_readiness_check_ =
        leases_.have_edges_reclaimed(now) ? never : now + context_.config.heartbeat_interval;
  }
  if (is_voting()) {
    report_orphans(now);
    deleter_.advance_time(cell_, now);
    releases_.send_missed_entries(cell_, now);
    announcer_.advance_time(cell_, now);
  }
  leases_.expire_leases(now);
  leases_.flush_renewals(cell_, now);
  table_.advance_time(now);
}

TimePoint Registrar::get_next_wakeup() const {
  TimePoint wakeup =
      std::min({table_.get_next_wakeup(), leases_.get_next_wakeup(), next_readiness_check_});
  if (recovery_) {
    wakeup = std::min({wakeup, can_finish_recovery() ? immediately : recovery_->get_next_wakeup(),
                       import_ ? import_->get_next_wakeup() : never,
                       survivors_ ? survivors_->get_next_wakeup() : never});
  } else if (is_member_) {
    wakeup = std::min({wakeup, orphans_.get_next_wakeup(), deleter_.get_next_wakeup(),
                       releases_.get_next_wakeup(), announcer_.get_next_wakeup(),
                       merge_ ? merge_->get_next_wakeup() : never});
  }
  return wakeup;
}

}  // namespace zephyr
