// A `Registrar`'s transfers of whole tables: after a boot, a change of members or a move of names.

#include <spdlog/spdlog.h>

#include "session/registrar.h"

namespace zephyr {
namespace {

/// The entries that a recovery examines in one iteration, which takes a few milliseconds.
constexpr size_t recovery_batch_size = 2048;
/// Leaves most of the thread's time to the live streams.
constexpr Duration recovery_cleanup_interval = 10ms;

}  // namespace

bool Registrar::can_finish_recovery() const {
  if (!recovery_ || !cold_start_ || ban_restore_ || !table_.is_fully_synced()) {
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
      ban_restore_.emplace(Recovery::create_ban_restore(context_, cell_, {}, now));
    }
    announcer_.handle_network_change();
  }
}

void Registrar::handle_import_reply(NodeId source, const session_proto::Message& message,
                                    TimePoint now) {
  if (import_ && !cleanup_position_ &&
      import_->accept_reply(message.cell().region(), source, message.state_reply(), now)) {
    for (const session_proto::Entry& entry : message.state_reply().entries()) {
      merge_recovery_entry(source, /*is_source_recovered=*/true, entry, now);
    }
  }
}

void Registrar::handle_merge_message(NodeId source, const session_proto::Message& message,
                                     TimePoint now) {
  if (message.has_state_request()) {
    if (is_voting() || is_merge_source_ || (is_member_ && now >= silence_end_)) {
      send_state(source, message.state_request(), now);
    }
  } else if (std::optional<EntryMerge>& merge = merge_ ? merge_ : replacement_merge_;
             merge && merge->accept_reply(source, message.state_reply(), now)) {
    for (const session_proto::Entry& input : message.state_reply().entries()) {
      if (const RegistrarEntry* entry = merge_undeleted_entry(input, now)) {
        merge->await_sync(entry->key);
      }
    }
  }
}

void Registrar::handle_replaced_member_message(NodeId source, const session_proto::Message& message,
                                               TimePoint now) {
  if (message.has_state_request()) {
    if (!is_member_ && is_cell_committed()) {
      send_state(source, message.state_request(), now);
    }
  } else if (recovery_ && !cleanup_position_ && cold_start_ &&
             cold_start_->accept_reply(source, message.state_reply(), now)) {
    for (const session_proto::Entry& entry : message.state_reply().entries()) {
      merge_undeleted_entry(entry, now);
    }
  }
}

void Registrar::advance_merges(TimePoint now) {
  if (replacement_merge_ && replacement_merge_->try_finish(now)) {
    if (replacement_merge_->has_quorum()) {
      table_.store_replacement_version(cell_.version);
    }
    replacement_merge_.reset();
  }
  if (!merge_ || !merge_->try_finish(now)) {
    return;
  }
  if (merge_->has_quorum()) {
    merge_.reset();
    table_.set_merged_cell_version(cell_.version);
  } else {
    // Too few members vote, and only a cold start can tell whether they have kept their disks.
    set_membership(CellSpec(cell_), /*is_single_step=*/false, now);
  }
}

void Registrar::handle_ban_message(NodeId source, const session_proto::Message& message,
                                   TimePoint now) {
  if (message.has_ban_copy()) {
    merge_bans(message.ban_copy().entries());
    ban_receipt_.emplace(source, message.ban_copy().nonce());
  } else if (message.has_ban_receipt()) {
    ban_backup_.handle_receipt(source, message.ban_receipt(), now);
  } else if (message.has_state_request()) {
    send_state(source, message.state_request(), now);
  } else if (ban_restore_ && ban_restore_->accept_reply(source, message.state_reply(), now)) {
    merge_bans(message.state_reply().entries());
  }
}

void Registrar::merge_recovery_entry(NodeId source, bool is_source_recovered,
                                     session_proto::Entry input, TimePoint now) {
  const StreamRecord record = from_proto(input.record());
  const bool has_epoch = record.state != StreamState::unknown;
  std::optional<StreamRecord> quorum_record;
  if (has_epoch && !is_source_recovered) {
    if (const Result<StreamName> name = StreamName::parse(input.stream_name())) {
      const bool has_local_epoch = find_record(*name).has_value();
      if (!has_local_epoch || table_.find_entry(*name)->confirming_recovery != recovery_number_) {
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
    if (quorum_record || (is_source_recovered && (has_epoch || confirms_reservation))) {
      entry->confirming_recovery = recovery_number_;
    } else if (is_source_recovered && input.has_ban()) {
      recovery_.value().confirm_ban(entry->key);
    }
  }
}

session_proto::StateReply& Registrar::start_state_reply(
    session_proto::Message& message, const session_proto::StateRequest& request) const {
  session_proto::StateReply& reply = *message.mutable_state_reply();
  *reply.mutable_request() = request;
  reply.set_boot_id(std::to_underlying(context_.boot_id));
  reply.set_is_recovered(is_recovered());
  reply.set_has_merged_former_cell(table_.get_replacement_version() == cell_.version);
  if (const auto member = table_.find_replaced_member(cell_.version)) {
    *reply.mutable_replaced_member() = *member;
  }
  if (recovery_ && cold_start_) {
    cold_start_->write_status(*reply.mutable_cold_start());
  } else if (request.has_replaced_cell_version() && !context_.has_lost_metadata &&
             table_.get_merged_cell_version() == request.replaced_cell_version()) {
    reply.mutable_cold_start()->set_former_counter(table_.get_former_counter());
  }
  return reply;
}

void Registrar::set_next_page(session_proto::StateReply& reply,
                              const EntryTable::Iterator& entry) const {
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
  constexpr size_t max_scanned_count = 8192;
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

void Registrar::advance_recovery(TimePoint now) {
  if (!cleanup_position_) {
    recovery_.value().refetch_restarted_peers(now);
    recovery_.value().advance_time(now);
    if (import_) {
      import_->advance_time(now);
    }
    cold_start_.value().fetch_replaced_member(*recovery_, now);
    if (is_cell_committed() && cold_start_.value().try_reset_cell(*recovery_, time_s_)) {
      recovery_.emplace(context_, cell_, now);
      if (cell_.members.size() == 1) {
        ban_restore_.emplace(
            Recovery::create_ban_restore(context_, cell_, survey_.list_silent_nodes(), now));
      }
    }
    if (!can_finish_recovery()) {
      return;
    }
    cleanup_position_.emplace();
  } else if (now < next_cleanup_ || !table_.is_fully_synced()) {
    return;
  }
  next_cleanup_ = now + recovery_cleanup_interval;
  if (recovery_.value().discard_pending_epochs(recovery_batch_size) &&
      delete_unconfirmed_epochs()) {
    finish_recovery(now);
  }
}

void Registrar::finish_recovery(TimePoint now) {
  if (!recovery_.value().has_recovered_quorum()) {
    cold_start_.value().open_incarnation(recovery_.value());
    // A vote is on the disks before the acceptance, but its event only some time after.
    orphans_.mark_reports_lost();
    report_stored_ends();
  }
  last_stored_ends_.clear();
  table_.start_counter(survey_.get_witnessed_counter(cell_.region, context_.view.get_local_node(),
                                                     context_.boot_id));
  table_.set_merged_cell_version(cell_.version);
  recovery_.reset();
  cleanup_position_.reset();
  import_.reset();
  if (cell_.members.size() > 1) {
    cold_start_.reset();
  }
  recovery_end_ = now;
  orphans_.restart_timeouts(now);
  // Every edge that holds a session sends a heartbeat within one lease.
  next_readiness_check_ = orphans_.is_empty() ? never : now + context_.config.max_lease;
  spdlog::info("the registrar of region \"{}\" has recovered with {} streams", cell_.region,
               get_entry_count());
}

// Forgetting an epoch is safe: `may_be_forgotten` then refuses every ticket up to its generation.
// Forgetting a ban is not, so that needs proof.
bool Registrar::delete_unconfirmed_epochs() {
  if (cell_.members.size() == 1 || context_.deleted_generation == 0) {
    return true;
  }
  std::vector<EntryKey> keys;
  const auto& entries = table_.get_entries();
  auto item = entries.lower_bound(cleanup_position_.value());
  for (size_t count = 0; item != entries.end() && count < recovery_batch_size; ++count, ++item) {
    const auto& [key, entry] = *item;
    if (entry.confirming_recovery != recovery_number_ &&
        entry.record.epoch.generation <= context_.deleted_generation && !holders_.contains(key)) {
      keys.push_back(key);
    }
  }
  const bool is_last_batch = item == entries.end();
  cleanup_position_ = item->first;
  for (const EntryKey key : keys) {
    orphans_.remove_orphan(key);
    RegistrarEntry& entry = *table_.find_entry(key);
    if (entry.reserved_generation <= context_.deleted_generation) {
      absl::erase_if(reservations_,
                     [&](const auto& request) { return request.first.first == key; });
      absl::erase_if(stops_, [&](const auto& request) { return request.first == key; });
      if (entry.ban.generation == 0 || recovery_.value().has_ban_ended(key)) {
        table_.delete_entry(key);
        continue;
      }
      entry.reserved_generation = entry.ticket_generation = 0;
    }
    entry.record = {};
    table_.mark_changed(entry);
  }
  return is_last_batch;
}

}  // namespace zephyr
