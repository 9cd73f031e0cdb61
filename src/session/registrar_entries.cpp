// How a `Registrar` merges its entries, ends their orphaned sessions and lets them be deleted.

#include "base/stop_epoch.h"
#include "session/registrar.h"

namespace zephyr {

void Registrar::merge_ban(RegistrarEntry& entry, const Ban& ban) {
  if (ban > entry.ban) {
    entry.ban = ban;
    table_.mark_changed(entry);
    ban_backup_.add_ban(entry.key);
  }
}

void Registrar::merge_acceptance(RegistrarEntry& entry, const Epoch& epoch,
                                 session_proto::Acceptance acceptance) {
  if (epoch == entry.record.epoch && acceptance > entry.acceptance) {
    entry.acceptance = acceptance;
    table_.mark_changed(entry);
  }
}

void Registrar::merge_bans(
    const google::protobuf::RepeatedPtrField<session_proto::Entry>& entries) {
  for (const session_proto::Entry& input : entries) {
    if (const Result<StreamName> name = StreamName::parse(input.stream_name());
        name && input.has_ban()) {
      merge_ban(table_.find_or_add_entry(*name), from_proto(input.ban()));
    }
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
    record.is_interrupted |= entry.record.is_interrupted;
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
  const bool may_be_accepted = entry.acceptance != session_proto::ACCEPTANCE_NONE;
  if ((is_new_epoch || record.state == StreamState::ended) && orphans_.take_lost_report(key) &&
      may_be_accepted) {
    context_.listener.handle_broadcast_fact(entry.name, {entry.record.epoch,
                                                         StreamState::claimed,
                                                         entry.record.ingest_node,
                                                         {},
                                                         entry.record.stop_generation});
  }
  const bool stops_broadcast = is_stop_epoch(record.epoch) && !is_stop_epoch(entry.record.epoch) &&
                               entry.record.state != StreamState::unknown &&
                               entry.record.state != StreamState::ended;
  if (is_new_epoch && !is_stop_epoch(entry.record.epoch)) {
    entry.previous_epoch = entry.record.epoch;
    entry.epoch_change_time = now;
    entry.is_previous_epoch_stopped = is_stop_epoch(record.epoch);
  }
  if (is_new_epoch) {
    entry.acceptance = may_be_accepted && is_same_broadcast(record.epoch, entry.record.epoch)
                           ? session_proto::ACCEPTANCE_OF_EARLIER_ATTEMPT
                           : session_proto::ACCEPTANCE_UNKNOWN;
  }
  if (!is_same_broadcast(record.epoch, entry.record.epoch)) {
    entry.start_time_s = 0;
    if (record.epoch.generation > entry.reserved_generation && !is_stop_epoch(record.epoch)) {
      entry.ticket_time = now;
    }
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

RegistrarEntry* Registrar::merge_entry(const session_proto::Entry& input, TimePoint now) {
  const Result<RegistrarEntry> remote = parse_entry(input);
  if (!remote) {
    ++context_.counters.invalid_entries;
    return nullptr;
  }
  RegistrarEntry* entry = &table_.find_or_add_entry(remote->name);
  if (remote->reserved_generation > entry->reserved_generation) {
    entry->reserved_generation = remote->reserved_generation;
    entry->last_start_nonce = 0;
    table_.mark_changed(*entry);
  }
  entry->ticket_generation = std::max(entry->ticket_generation, remote->ticket_generation);
  merge_ban(*entry, remote->ban);
  // The first call precedes the presumption of a start, and the second covers a new epoch.
  merge_acceptance(*entry, remote->record.epoch, remote->acceptance);
  merge_record(*entry, remote->record, now);
  merge_acceptance(*entry, remote->record.epoch, remote->acceptance);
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
        // No member deletes an entry during its ban.
        if (!is_banned(*remote) && (entry == nullptr || remote->ban <= entry->ban)) {
          return nullptr;
        }
        input.clear_reserved_generation();
      }
      input.clear_record();
    }
  }
  return merge_entry(input, now);
}

bool Registrar::is_unused(const RegistrarEntry& entry, TimePoint now) const {
  return !holders_.contains(entry.key) && !is_banned(entry) &&
         std::max(entry.last_request_time, recovery_end_) + context_.config.unused_name_timeout <=
             now &&
         table_.is_synced(entry.key) && !leases_.is_blocked(entry.key);
}

bool Registrar::may_be_forgotten(const RegistrarEntry& entry, const Epoch& epoch) const {
  return epoch.generation <= context_.get_void_generation(cell_.region) ||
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

std::optional<StreamRecord> Registrar::find_record(const StreamName& name) const {
  const RegistrarEntry* entry = table_.find_entry(name);
  if (entry == nullptr || entry->record.state == StreamState::unknown) {
    return std::nullopt;
  }
  return entry->record;
}

}  // namespace zephyr
