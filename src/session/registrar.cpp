#include "session/registrar.h"

namespace zephyr {

Registrar::Registrar(SessionContext& context, KeyValueStore& store, GenerationFloor& floor,
                     NodeSurvey& survey, const CellSpec& cell, TimePoint now)
    : context_(context),
      floor_(floor),
      survey_(survey),
      orphans_(context.config.orphan_timeout),
      table_(context, store, cell.region, std::bind_front(&Registrar::handle_sync, this),
             [this, now](const RegistrarEntry& entry) {
               if (entry.record.state == StreamState::claimed ||
                   entry.record.state == StreamState::live) {
                 orphans_.add_orphan(entry.key, now);
               }
               add_stored_end(entry);
               if (entry.ban.generation > 0) {
                 ban_backup_.add_ban(entry.key);
               }
             }),
      leases_(context,
              {.handle_unblocked_stream = [this](EntryKey key) { answer_requests(key); },
               .handle_edge_removal = [this](const EdgeId& edge,
                                             TimePoint time) { remove_edge(edge, time); }}),
      deleter_(context, table_, floor, std::bind_front(&Registrar::is_unused, this),
               [this](EntryKey key) {
                 orphans_.remove_orphan(key);
                 ban_backup_.remove_ban(key);
               }) {
  // Release 0.4.0 stored bans with the wrong name, and so above that name's generations. The other
  // members must reserve higher ones, or such a ban would override later requests.
  floor.raise_floor(table_.get_highest_loaded_ban_generation());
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
  cleanup_position_.reset();
  ban_backup_.select_recipient(cell_, now);
  if (ban_restore_) {
    // Its sources answer no request that names the previous cell.
    ban_restore_.emplace(
        Recovery::create_ban_restore(context_, cell_, survey_.list_silent_nodes(), now));
  }
  is_merge_source_ = keeps_voting && !is_member_;
  if (!keeps_voting) {
    merge_.reset();
  } else if (is_member_ && needs_entry_merge(previous_cell, cell)) {
    merge_.emplace(context_, table_, cell, previous_cell, now);
  }
  replacement_merge_.reset();
  // A node with an old disk can skip several steps.
  if (is_single_step && cell.version == previous_cell.version + 1 && !has_same_members &&
      cell.members.size() == 3 && previous_cell.members.size() == 3 && is_member_) {
    session_proto::ReplacedMember replaced;
    replaced.set_node(pack_node_id(*std::ranges::find_if(
        previous_cell.members, [&](NodeId node) { return !is_cell_member(cell, node); })));
    replaced.set_previous_cell_version(previous_cell.version);
    replaced.set_cell_version(cell.version);
    table_.store_replaced_member(replaced);
  }
  if (is_member_ && keeps_voting && !merge_) {
    table_.set_merged_cell_version(cell.version);
    // With four members or more, a newcomer and one lost disk are no quorum.
    if (!has_same_members && cell.members.size() == 3 && previous_cell.members.size() == 3) {
      replacement_merge_.emplace(context_, table_, cell, previous_cell, now);
    }
  }
  if (is_member_ && !keeps_voting) {
    const bool has_missed_merge =
        table_.get_merged_cell_version().value_or(cell.version) != cell.version;
    recovery_.emplace(context_, cell_, silence_end_);
    // `CellPhase::rebuilding` is a declaration without a number.
    cold_start_.emplace(context_, floor_, survey_, cell_,
                        ColdStart::LocalDisk{
                            table_.get_disk_counter(), context_.has_lost_metadata, has_missed_merge,
                            table_.get_replacement_version() == cell.version,
                            table_.get_former_counter(), table_.find_replaced_member(cell.version)},
                        std::max<uint64_t>(context_.config.declared_incarnation,
                                           cell.phase == CellPhase::rebuilding ? 1 : 0));
    if (cell.phase == CellPhase::importing) {
      import_.emplace(context_, cell.region, silence_end_);
    }
    ++recovery_number_;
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

void Registrar::handle_message(NodeId source, const session_proto::Message& message,
                               const MessageArrival& arrival, TimePoint now) {
  time_s_ = context_.get_time_s(now);
  const bool is_outdated = message.cell().version() < cell_.version;
  if (message.has_heartbeat() && is_voting() && !awaits_witness(source)) {
    const EdgeId edge{source, BootId{message.heartbeat().edge_boot_id()}};
    // After a pause of this node, a queued heartbeat must not preserve the votes of an edge that
    // has stopped resending their releases.
    leases_.expire_leases_before(edge, message.heartbeat(), now);
    if (leases_.renew_lease(edge, message.heartbeat(), arrival)) {
      for (const session_proto::Request& request : message.heartbeat().requests()) {
        if (leases_.try_accept_request(edge, message.heartbeat(), request)) {
          handle_request(edge, request, now);
        }
      }
    }
  } else if (is_outdated) {
    session_proto::Message announcement;
    context_.send_message(source, cell_, announcement, now);
  } else if (message.has_ban_copy() || message.has_ban_receipt() ||
             message.state_request().is_ban_restore() ||
             message.state_reply().request().is_ban_restore()) {
    handle_ban_message(source, message, now);
  } else if (!message.state_request().importing_region().empty()) {
    send_moved_entries(source, message.state_request(), now);
  } else if (message.state_request().has_replaced_cell_version() ||
             message.state_reply().request().has_replaced_cell_version()) {
    handle_replaced_member_message(source, message, now);
  } else if (message.state_request().is_merge() || message.state_reply().request().is_merge()) {
    handle_merge_message(source, message, now);
  } else if (!is_member_ || !is_cell_member(cell_, source)) {
    return;
  } else if (message.has_state_request() && now >= silence_end_ && !merge_ &&
             (is_recovered() || is_cell_committed())) {
    send_state(source, message.state_request(), now);
  } else if (message.has_state_reply() && recovery_ && !cleanup_position_ &&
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

void Registrar::advance_time(TimePoint now) {
  if (is_member_) {
    time_s_ = context_.get_time_s(now);
  }
  if (ban_restore_) {
    ban_restore_->advance_time(now);
    if (ban_restore_->has_restored_bans()) {
      ban_restore_.reset();
    }
  }
  if (ban_receipt_ && table_.is_fully_synced()) {
    session_proto::Message message;
    message.set_ban_receipt(ban_receipt_->second);
    context_.send_message(ban_receipt_->first, cell_, message, now);
    ban_receipt_.reset();
  }
  if (recovery_) {
    advance_recovery(now);
  }
  advance_merges(now);
  if (next_readiness_check_ <= now) {
    next_readiness_check_ =
        leases_.have_edges_reclaimed(now) ? never : now + context_.config.heartbeat_interval;
  }
  if (is_voting()) {
    report_orphans(now);
    deleter_.advance_time(cell_, now);
    releases_.send_missed_entries(cell_, now);
    announcer_.advance_time(cell_, now);
    ban_backup_.send_copies(cell_, table_, now);
  }
  leases_.expire_leases(now);
  // Before the votes for their successors leave.
  report_revoked_votes();
  leases_.flush_renewals(cell_, now);
  table_.advance_time(now);
}

TimePoint Registrar::get_next_wakeup() const {
  TimePoint wakeup =
      std::min({table_.get_next_wakeup(), leases_.get_next_wakeup(), next_readiness_check_,
                ban_receipt_ && table_.is_fully_synced() ? immediately : never});
  if (ban_restore_) {
    wakeup = std::min(
        wakeup, ban_restore_->has_restored_bans() ? immediately : ban_restore_->get_next_wakeup());
  }
  if (cleanup_position_) {
    wakeup = std::min(wakeup, table_.is_fully_synced() ? next_cleanup_ : never);
  } else if (recovery_) {
    wakeup = std::min({wakeup, can_finish_recovery() ? immediately : recovery_->get_next_wakeup(),
                       import_ ? import_->get_next_wakeup() : never,
                       cold_start_ ? cold_start_->get_next_wakeup() : never});
  } else if (is_member_) {
    wakeup = std::min({wakeup, orphans_.get_next_wakeup(), deleter_.get_next_wakeup(),
                       releases_.get_next_wakeup(), announcer_.get_next_wakeup(),
                       ban_backup_.get_next_wakeup(), merge_ ? merge_->get_next_wakeup() : never,
                       replacement_merge_ ? replacement_merge_->get_next_wakeup() : never});
  }
  return wakeup;
}

}  // namespace zephyr
