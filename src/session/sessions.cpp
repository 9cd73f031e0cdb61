#include "session/sessions.h"

#include <spdlog/spdlog.h>

#include <cassert>

#include "session/cell_table.h"
#include "session/claimant.h"
#include "session/incarnation.h"
#include "session/older_release_cells.h"
#include "session/registrar.h"

namespace zephyr {
namespace {

/// The registrars of a cell that boots as a whole recover within this time after their silence.
constexpr Duration boot_recovery_time = 1s;

/// Release 0.4.0 logged the sessions that its edge had accepted.
void erase_acceptance_log(KeyValueStore& store) {
  std::vector<KeyValueWrite> writes;
  store.scan_prefix("session/accepted/1/", [&](std::string_view key, ByteSpan) {
    writes.push_back({std::string(key), std::nullopt});
  });
  if (!writes.empty()) {
    // If this fails, the next boot repeats it.
    store.commit_writes(std::move(writes), [](const Result<void>&, TimePoint) {});
  }
}

/// A cell's sole member is its own quorum even while no other node talks to it. A delayed node
/// still votes and grants claims, but its clients should move too.
bool can_serve_clients(const NetworkView& view) {
  return !view.is_excluded() && !view.is_delayed() && !view.get_topology().is_provisional();
}

/// Both members of `cell` run, and one has the entries, as after the addition of the other.
bool is_second_member_recovering(const CellSpec& cell, const CellMap& cells,
                                 const NetworkView& view) {
  return cell.members.size() == 2 &&
         std::ranges::all_of(
             cell.members,
             [&](NodeId member) { return view.find_node_status(member).has_value(); }) &&
         std::ranges::any_of(cell.members, [&](NodeId member) {
           return cells.is_member_recovered(cell, member, view);
         });
}

}  // namespace

Sessions::Sessions(const SessionConfig& config, BootId boot_id, ByteSpan cluster_secret,
                   const NetworkView& view, MessageSender& sender, KeyValueStore& store,
                   SessionListener& listener, TimePoint now)
    : store_(store),
      topology_(view.get_topology()),
      cell_map_(topology_),
      context_(std::make_unique<SessionContext>(
          SessionContext{config, boot_id, view, sender, listener, cell_map_})),
      claimant_(std::make_unique<Claimant>(*context_, cluster_secret)),
      floor_(std::make_unique<GenerationFloor>(*context_, store)),
      witness_(std::make_unique<DiskWitness>(*context_, store)),
      survey_(std::make_unique<NodeSurvey>(*context_, store, *floor_, *witness_)),
      cell_table_(std::make_unique<CellTable>(
          *context_, cell_map_, std::bind_front(&Sessions::handle_cell_change, this))),
      older_release_(std::make_unique<OlderReleaseCells>(*context_, store, now)),
      last_advance_(now),
      first_isolation_check_(now + config.boot_silence),
      boot_recovery_end_(first_isolation_check_ + boot_recovery_time) {
  store.scan_prefix(metadata_loss_key, [this](std::string_view, ByteSpan value) {
    context_->has_lost_metadata = true;
    context_->config.is_disk_restored |= !value.empty();
  });
  if (config.is_disk_restored && !std::exchange(context_->has_lost_metadata, true)) {
    // The next boot does not recognize the copy, and may precede the recovery.
    store.commit_writes({{std::string(metadata_loss_key), Bytes{1}}},
                        [](const Result<void>&, TimePoint) {});
  }
  erase_acceptance_log(store);
  for (const CellSpec& cell : cell_map_.get_cells()) {
    registrars_.push_back(
        std::make_unique<Registrar>(*context_, store, *floor_, *survey_, cell, now));
  }
}

Sessions::~Sessions() = default;

void Sessions::request_ticket(const RequestTicket& command, TimePoint now) {
  claimant_->request_ticket(command, now);
}

void Sessions::claim_stream(const ClaimStream& command, TimePoint now) {
  claimant_->claim_stream(command, now);
}

void Sessions::close_publisher(const ClosePublisher& command, TimePoint now) {
  claimant_->close_publisher(command, now);
}

void Sessions::finish_start_copy(PublisherId publisher, TimePoint now) {
  claimant_->finish_start_copy(publisher, now);
}

void Sessions::query_epoch(PublisherId publisher, const StreamName& name, const Epoch& epoch,
                           TimePoint now) {
  claimant_->query_epoch(publisher, name, epoch, now);
}

void Sessions::moderate_stream(const ModerateStream& command, ModerationCallback callback,
                               TimePoint now) {
  claimant_->moderate_stream(command, std::move(callback), now);
}

std::optional<Epoch> Sessions::find_copied_start(PublisherId publisher) const {
  return claimant_->find_copied_start(publisher);
}

uint64_t Sessions::get_start_time_s(PublisherId publisher) const {
  return claimant_->get_start_time_s(publisher);
}

std::optional<Epoch> Sessions::find_leased_epoch(PublisherId publisher, TimePoint now) const {
  return claimant_->find_leased_epoch(publisher, now);
}

void Sessions::prefetch_publisher(PublisherId publisher) const {
  claimant_->prefetch_publisher(publisher);
}

std::optional<StreamRecord> Sessions::find_record(const StreamName& name) const {
  // The former home of a name keeps an earlier record.
  std::optional<StreamRecord> record;
  const StreamName main_name = name.derive_rendition_name(0);
  for (const auto& registrar : registrars_) {
    record = std::max(record, registrar->find_record(main_name));
  }
  return record;
}

uint64_t Sessions::get_unpacked_entry_count() const {
  uint64_t count = 0;
  for (const auto& registrar : registrars_) {
    count += registrar->get_unpacked_entry_count();
  }
  return count;
}

bool Sessions::is_recovered() const {
  return std::ranges::all_of(registrars_, &Registrar::is_recovered);
}

bool Sessions::is_merging() const {
  return std::ranges::any_of(registrars_, &Registrar::is_merging);
}

uint64_t Sessions::get_recovered_cell_mask() const {
  uint64_t recovered_mask = 0;
  uint64_t recovering_mask = 0;
  for (const auto& registrar : registrars_) {
    if (registrar->is_member()) {
      (registrar->is_recovered() ? recovered_mask : recovering_mask) |=
          cell_map_.get_cell_mask(registrar->get_cell());
    }
  }
  return recovered_mask & ~recovering_mask;
}

bool Sessions::is_ready() const {
  return std::ranges::all_of(registrars_, &Registrar::is_ready);
}

Registrar* Sessions::find_registrar(std::string_view region) {
  const auto found = std::ranges::find_if(
      registrars_, [&](const auto& registrar) { return registrar->get_cell().region == region; });
  return found == registrars_.end() ? nullptr : found->get();
}

void Sessions::handle_cell_change(const CellSpec& cell, bool is_single_step, TimePoint now) {
  Registrar* registrar = find_registrar(cell.region);
  if (registrar != nullptr) {
    registrar->set_membership(cell, is_single_step, now);
  } else {
    registrar = registrars_
                    .emplace_back(std::make_unique<Registrar>(*context_, store_, *floor_, *survey_,
                                                              cell, now))
                    .get();
  }
  claimant_->set_membership(cell, is_single_step);
  // If no quorum of the remaining members has recovered, only removed ones may have an entry.
  if (!is_single_step || !registrar->is_recovered()) {
    survey_->start_survey();
  }
  has_cell_change_ = true;
}

void Sessions::set_cells(const Topology& topology, TimePoint now) {
  cell_table_->merge_topology(topology, now);
}

std::optional<std::vector<CellSpec>> Sessions::take_older_release_cells() {
  return older_release_->take_cells();
}

void Sessions::handle_message(NodeId source, ByteSpan payload, TimePoint now) {
  auto message = parse_message<session_proto::Message>(payload);
  const TimePoint receive_time = context_->config.get_receive_time(now);
  if (!message || !message->has_bundle()) {
    dispatch_message(source, std::move(message), {receive_time}, now);
    return;
  }
  context_->bundler.handle_bundle(
      source, message->bundle(), receive_time,
      [&](NodeId item_source, ByteSpan item_payload, Duration hold_time) {
        // The aggregator's clock may be faster than the local one.
        const Duration local_hold_time = std::chrono::floor<Duration>(
            hold_time / std::max(context_->config.lease_wait_factor, 1.0));
        dispatch_message(item_source, parse_message<session_proto::Message>(item_payload),
                         {receive_time - local_hold_time, /*is_bundled=*/true}, now);
      });
}

void Sessions::dispatch_message(NodeId source, std::optional<session_proto::Message> message,
                                const MessageArrival& arrival, TimePoint now) {
  if (message && message->has_provisional_cell()) {
    *message->mutable_cell() = message->provisional_cell();
  }
  const bool is_supported = message && message->protocol_version() == session_protocol_version;
  if (is_supported && message->has_cell_report()) {
    older_release_->handle_report(source, message->cell_report(), now);
    return;
  }
  if (!is_supported || !cell_table_->merge_message(*message, now)) {
    if (std::has_single_bit(++context_->counters.invalid_messages)) {
      spdlog::warn("ignoring a session message from {}: {}", topology_.format_node(source),
                   is_supported ? "its topology has different registrar cells"
                                : "it is malformed or has another protocol version");
    }
    return;
  }
  floor_->raise_floor(message->generation_floor(), message->deleted_generation());
  Registrar* registrar = find_registrar(message->cell().region());
  floor_->raise_void_generation(message->cell().region(), message->void_generation());
  if (message->has_disk_announcement()) {
    witness_->handle_announcement(source, message->cell().region(), message->disk_announcement());
  } else if (message->has_survey_request() || message->has_survey_reply()) {
    survey_->handle_message(source, registrar->get_cell(), *message, now);
    if (message->has_survey_reply()) {
      for (const auto& local_registrar : registrars_) {
        local_registrar->handle_survey_reply(now);
      }
    }
  } else if (message->has_acceptance_copy()) {
    session_proto::Message reply;
    reply.set_acceptance_receipt(message->acceptance_copy().position());
    context_->send_message(source, registrar->get_cell(), reply, now);
  } else if (Registrar* importer =
                 find_registrar(message->state_reply().request().importing_region())) {
    importer->handle_import_reply(source, *message, now);
  } else if (message->has_renewal()) {
    claimant_->handle_renewal(message->cell().region(), source, message->renewal(), now);
  } else {
    registrar->handle_message(source, *message, arrival, now);
  }
}

void Sessions::handle_network_change(TimePoint now) {
  if (topology_ != context_->view.get_topology()) {
    topology_ = context_->view.get_topology();
    survey_->handle_topology_change();
  }
  for (const auto& registrar : registrars_) {
    registrar->handle_network_change(now);
  }
  if (first_isolation_check_ == boot_recovery_end_ && can_reach_quorum()) {
    first_isolation_check_ = never;
  }
  // Such a cell lacks its quorum at every edge, and only briefly, so a move would gain nothing.
  const bool awaits_second_member =
      !is_isolated_ && can_serve_clients(context_->view) &&
      std::ranges::any_of(registrars_, [&](const auto& registrar) {
        return is_second_member_recovering(registrar->get_cell(), cell_map_, context_->view);
      });
  if (first_isolation_check_ == never && !awaits_second_member) {
    update_isolation(now);
  }
}

bool Sessions::can_reach_quorum() const {
  return std::ranges::any_of(registrars_, [&](const auto& registrar) {
    return can_reach_cell_quorum(registrar->get_cell());
  });
}

bool Sessions::can_reach_cell_quorum(const CellSpec& cell) const {
  return can_serve_clients(context_->view) && cell_map_.has_quorum(cell, context_->view);
}

void Sessions::update_isolation(TimePoint now) {
  const bool is_isolated = !can_reach_quorum();
  if (std::exchange(is_isolated_, is_isolated) != is_isolated) {
    context_->listener.handle_isolation_change(is_isolated, now);
  }
}

void Sessions::advance_time(TimePoint now) {
  // The links come up only after the disks have been loaded, which can take minutes.
  if (!std::exchange(has_started_, true)) {
    first_isolation_check_ = now + context_->config.boot_silence;
    boot_recovery_end_ = first_isolation_check_ + boot_recovery_time;
  }
  last_advance_ = now;
  older_release_->advance_time(now);
  if (first_isolation_check_ <= now) {
    const bool awaits_recovery = now < boot_recovery_end_ && !can_reach_quorum() &&
                                 std::ranges::any_of(
                                     registrars_,
                                     [&](const auto& registrar) {
                                       return context_->can_reach_quorum(registrar->get_cell());
                                     });
    first_isolation_check_ = awaits_recovery ? boot_recovery_end_ : never;
    if (!awaits_recovery) {
      update_isolation(now);
    }
  }
  claimant_->advance_time(now);
  for (const auto& registrar : registrars_) {
    registrar->advance_time(now);
  }
  if (survey_->is_running()) {
    advance_survey(now);
  }
  finish_boot();
  floor_->advance_time(now);
  witness_->advance_time(now);
  context_->bundler.advance_time(now);
}

void Sessions::finish_boot() {
  if ((!context_->has_lost_metadata && context_->config.declared_incarnation == 0) ||
      topology_.is_provisional() || !is_recovered()) {
    return;
  }
  if (std::exchange(context_->has_lost_metadata, false)) {
    // If this fails, the next boot assumes another loss.
    store_.commit_writes({{std::string(metadata_loss_key), std::nullopt}},
                         [](const Result<void>&, TimePoint) {});
  }
  if (std::exchange(context_->config.declared_incarnation, 0) != 0) {
    context_->config.remove_declaration();
  }
}

// The requests start at the boot, so that the answers are there when the registrars have recovered.
void Sessions::advance_survey(TimePoint now) {
  const bool is_needed =
      std::ranges::any_of(registrars_, &Registrar::needs_survey) && !survey_->has_all_answers();
  if (!is_needed && is_recovered()) {
    survey_->finish_survey();
  } else {
    survey_->send_requests((*std::ranges::find_if(registrars_, &Registrar::is_member))->get_cell(),
                           now);
  }
}

TimePoint Sessions::get_next_wakeup() const {
  TimePoint wakeup =
      std::min({first_isolation_check_, claimant_->get_next_wakeup(), floor_->get_next_wakeup(),
                witness_->get_next_wakeup(), survey_->get_next_wakeup(),
                older_release_->get_next_wakeup(), context_->bundler.get_next_wakeup()});
  for (const auto& registrar : registrars_) {
    wakeup = std::min(wakeup, registrar->get_next_wakeup());
  }
  return std::max(wakeup, last_advance_);
}

void Sessions::collect_metrics(MetricsSink& sink) const {
  const SessionCounters& counters = context_->counters;
  const auto add_counter = [&](std::string_view name, std::string_view help, uint64_t value,
                               const MetricLabels& labels = {}) {
    sink.add_counter(name, help, static_cast<double>(value), labels);
  };
  add_counter("session_tickets_total", "Tickets issued.", counters.issued_tickets);
  add_counter("session_accepted_claims_total", "Claims accepted.", counters.accepted_claims);
  for (const auto& [reason, count] : {std::pair{"superseded", counters.superseded_publishers},
                                      {"unavailable", counters.unavailable_publishers},
                                      {"rejected", counters.rejected_publishers},
                                      {"stopped", counters.stopped_publishers}}) {
    add_counter("session_closed_publishers_total", "Publishers closed by the session protocol.",
                count, {{"reason", reason}});
  }
  add_counter("session_failed_lease_checks_total", "Lease checks that found the leases lapsed.",
              counters.failed_lease_checks);
  add_counter("session_retransmitted_requests_total", "Requests resent to a registrar.",
              counters.retransmitted_requests);
  add_counter("session_revocations_total", "Votes revoked.", counters.revocations);
  add_counter("session_expired_revocations_total", "Revocations that waited for a lease to expire.",
              counters.expired_revocations);
  add_counter("session_ended_orphans_total", "Sessions ended by a quorum for lack of a holder.",
              counters.ended_orphans);
  add_counter("session_deleted_entries_total", "Unused names deleted from a nearly full table.",
              counters.deleted_entries);
  add_counter("session_overflows_total", "Requests refused or dropped by a full table.",
              counters.overflows);
  add_counter("session_failed_commits_total", "Failed writes of registrar entries.",
              counters.failed_commits);
  add_counter("session_invalid_entries_total", "Stored or received entries that were skipped.",
              counters.invalid_entries);
  add_counter("session_invalid_messages_total", "Malformed or contradictory messages.",
              counters.invalid_messages);
  sink.add_gauge("session_requests", "Ticket requests, claims and releases of this edge.",
                 static_cast<double>(claimant_->get_request_count()));
  sink.add_gauge("session_generation_floor", "Every new generation exceeds this value.",
                 static_cast<double>(context_->generation_floor));
  sink.add_gauge("session_incarnation", "Rises when a cell starts without a running quorum.",
                 static_cast<double>(get_incarnation(context_->generation_floor)));
  sink.add_gauge("session_isolated", "1 while the node reaches a quorum of no cell.",
                 is_isolated_ ? 1 : 0);
  sink.add_gauge("registrar_recovered", "1 once every local registrar votes.",
                 is_recovered() ? 1 : 0);
  for (const auto& registrar : registrars_) {
    const MetricLabels labels{{"region", registrar->get_cell().region}};
    sink.add_gauge("registrar_entries", "Stream names that the local registrar stores.",
                   static_cast<double>(registrar->get_entry_count()), labels);
    sink.add_gauge("registrar_quorum_reachable", "1 while the node reaches a quorum of the cell.",
                   can_reach_cell_quorum(registrar->get_cell()) ? 1 : 0, labels);
    sink.add_gauge("registrar_quorum_lost",
                   "1 while the cell waits for silent nodes or `zephyr recover`.",
                   registrar->is_blocked() ? 1 : 0, labels);
    sink.add_gauge("registrar_cell_version", "Version of the membership in use.",
                   registrar->get_cell().version, labels);
  }
}

}  // namespace zephyr
