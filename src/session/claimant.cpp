#include "session/claimant.h"

#include <cassert>

#include "base/prefetch.h"
#include "base/session_tag.h"

namespace zephyr {
namespace {

/// After a collision, a ticket request skips up to this many generations. The random choice keeps
/// simultaneous requests from colliding again.
constexpr uint64_t max_generation_skip = 64;
/// Bounds one iteration when every request of an unreachable cell times out together.
constexpr size_t max_step_deadline_count = 1024;

bool is_void_ticket_refusal(session_proto::RefusalReason reason) {
  return reason == session_proto::REFUSAL_DELETED_NAME ||
         reason == session_proto::REFUSAL_UNRESERVED_TICKET ||
         reason == session_proto::REFUSAL_VOID_TICKET;
}

std::pair<CloseReason, const char*> describe_refusal(session_proto::RefusalReason reason) {
  if (is_void_ticket_refusal(reason)) {
    return {CloseReason::rejected,
            "the registrars no longer know the ticket; start a new broadcast"};
  }
  switch (reason) {
    case session_proto::REFUSAL_SUPERSEDED:
      return {CloseReason::superseded, "a newer session has claimed the stream"};
    case session_proto::REFUSAL_STOPPED:
      return {CloseReason::stopped, "a moderator has stopped the broadcast"};
    case session_proto::REFUSAL_ENDED:
      return {CloseReason::unavailable, "the registrars ended the session after its leases lapsed"};
    case session_proto::REFUSAL_NAME_COLLISION:
      return {
          CloseReason::rejected,
          "a registrar of release 0.3.1 has another name with the same id; choose another name"};
    case session_proto::REFUSAL_TABLE_FULL:
      return {CloseReason::unavailable, "a registrar has reached max_stream_count"};
    case session_proto::REFUSAL_WRONG_CELL:
      return {CloseReason::unavailable, "the name is moving to the cell of a new region"};
    case session_proto::REFUSAL_NOT_RESUMABLE:
    case session_proto::REFUSAL_UNKNOWN_BROADCAST:
      return {CloseReason::rejected, "the token has expired, and the broadcast is not running"};
    default:
      return {CloseReason::unavailable, "a registrar refused the request"};
  }
}

Digest derive_ticket_key(ByteSpan cluster_secret) {
  return derive_key(cluster_secret, "ticket");
}

}  // namespace

Claimant::Claimant(SessionContext& context, ByteSpan cluster_secret)
    : context_(context),
      ticket_key_(derive_ticket_key(cluster_secret)),
      secondary_ticket_key_(context.config.secondary_secret.transform(derive_ticket_key)) {
  for (const CellSpec& spec : context.cell_map.get_cells()) {
    set_membership(spec, /*is_single_step=*/false);
  }
}

void Claimant::request_ticket(const RequestTicket& command, TimePoint now) {
  if (Request* request = try_add_request(command.publisher, command.name, now)) {
    request->epoch.start_nonce =
        create_start_nonce(context_.random(), !context_.has_older_release());
    set_target_level(*request, 0);
  }
}

void Claimant::claim_stream(const ClaimStream& command, TimePoint now) {
  Result<Ticket> ticket = verify_ticket(command.ticket, command.name, ticket_key_);
  if (!ticket && secondary_ticket_key_) {
    ticket = verify_ticket(command.ticket, command.name, *secondary_ticket_key_);
  }
  if (!ticket) {
    close_publisher({.publisher = command.publisher}, now);
    report_closure({command.publisher, CloseReason::rejected, ticket.error().message}, now);
  } else if (Request* request = try_add_request(command.publisher, command.name, now)) {
    request->stage = Stage::claiming;
    request->is_resume_only = command.is_resume_only;
    request->has_closed_earlier_attempts = command.options.has_closed_earlier_attempts;
    request->has_unconfirmed_end = command.options.has_unconfirmed_end;
    request->start_time_s = context_.get_time_s(now);
    request->epoch = {ticket->generation, ticket->start_nonce, command.attempt,
                      create_connection_id(command.name, ticket->start_nonce, context_.random())};
    set_target_level(*request, session_proto::PHASE_CLAIMED);
  }
}

void Claimant::close_publisher(const ClosePublisher& command, TimePoint now) {
  if (const auto publisher = publishers_.find(command.publisher); publisher != publishers_.end()) {
    release_request(*publisher->second, command.ends_stream, now);
  }
}

void Claimant::finish_start_copy(PublisherId publisher, TimePoint now) {
  if (const auto found = publishers_.find(publisher);
      found != publishers_.end() && std::exchange(found->second->awaits_start_copy, false)) {
    set_deadline(*found->second, now + context_.config.quorum_timeout);
    try_decide_request(*found->second, now);
  }
}

std::optional<Epoch> Claimant::find_copied_start(PublisherId publisher) const {
  const auto found = publishers_.find(publisher);
  return found != publishers_.end() && found->second->awaits_start_copy
             ? std::optional(found->second->epoch)
             : std::nullopt;
}

void Claimant::query_epoch(PublisherId publisher, const StreamName& name, const Epoch& epoch,
                           TimePoint now) {
  if (Request* request = try_add_request(publisher, name, now)) {
    request->stage = Stage::querying;
    request->epoch = epoch;
    set_target_level(*request, session_proto::PHASE_CLAIMED);
    set_deadline(*request, never);
  }
}

std::optional<Epoch> Claimant::find_leased_epoch(PublisherId publisher, TimePoint now) const {
  const auto found = publishers_.find(publisher);
  if (found == publishers_.end() || found->second->stage != Stage::accepted) {
    return std::nullopt;
  }
  const Request& request = *found->second;
  if (now >= request.cached_lease_expiry) {
    request.cached_lease_expiry = std::max(
        request.cached_lease_expiry, compute_quorum_expiry(request, session_proto::PHASE_CLAIMED));
  }
  if (now >= request.cached_lease_expiry) {
    ++context_.counters.failed_lease_checks;
    return std::nullopt;
  }
  return request.epoch;
}

void Claimant::prefetch_publisher(PublisherId publisher) const {
  if (const auto found = publishers_.find(publisher); found != publishers_.end()) {
    prefetch_object(*found->second);
  }
}

Claimant::Request* Claimant::try_add_request(PublisherId publisher, const StreamName& name,
                                             TimePoint now) {
  if (publishers_.contains(publisher)) {
    close_publisher({.publisher = publisher}, now);
    report_closure({publisher, CloseReason::rejected, "the publisher already has a request"}, now);
    return nullptr;
  }
  if (requests_.size() >= context_.config.max_request_count) {
    ++context_.counters.overflows;
    report_closure({publisher, CloseReason::unavailable,
                    fmt::format("the edge has reached max_request_count ({})", requests_.size())},
                   now);
    return nullptr;
  }
  Request& request = add_request(publisher, name, now);
  publishers_.emplace(publisher, &request);
  return &request;
}

Claimant::Request& Claimant::add_request(PublisherId publisher, const StreamName& name,
                                         TimePoint now) {
  Cell& cell = cells_.at(context_.cell_map.get_home_cell(name).region);
  const uint64_t id = next_request_id_++;
  Request& request =
      requests_[id] = {.id = id, .publisher = publisher, .name = name, .cell = &cell};
  cell.request_ids.insert(id);
  cell.undecided_request_ids.insert(id);
  cell.next_heartbeat =
      std::min(cell.next_heartbeat, context_.bundler.get_next_heartbeat_time(now));
  set_deadline(request, now + context_.config.quorum_timeout);
  return request;
}

void Claimant::erase_request(Request& request) {
  const uint64_t id = request.id;
  for (RegistrarChannel& channel : request.cell->channels) {
    channel.remove_request(id);
  }
  request.cell->request_ids.erase(id);
  request.cell->undecided_request_ids.erase(id);
  deadlines_.cancel_timer(request.deadline, id);
  requests_.erase(id);
}

void Claimant::set_target_level(Request& request, uint64_t level) {
  request.target_level = level;
  for (size_t index = 0; index < request.cell->channels.size(); ++index) {
    if (!request.is_confirmed_by(index)) {
      request.cell->channels[index].enqueue_request(request.id);
    }
  }
  request.cell->needs_flush = true;
}

void Claimant::set_deadline(Request& request, TimePoint deadline) {
  deadlines_.move_timer(request.deadline, deadline, request.id);
}

void Claimant::write_request(uint64_t request_id, session_proto::Request& output, TimePoint now) {
  Request& request = requests_.at(request_id);
  request.was_sent = true;
  output.set_id(request_id);
  output.set_stream_name(request.name.get_text());
  write_ban(request.ban, output);
  if (request.stage == Stage::reserving) {
    output.mutable_reservation()->set_is_for_moderation(request.moderation != nullptr);
    output.mutable_reservation()->set_is_read_only(request.moderation &&
                                                   request.moderation->command.is_read_only());
    output.mutable_reservation()->set_start_nonce(request.epoch.start_nonce);
    output.mutable_reservation()->set_minimum_generation(request.target_level);
    if (request.moderation && request.moderation->command.ban_end_time_s) {
      output.mutable_reservation()->set_ban_end_time_s(*request.moderation->command.ban_end_time_s);
    }
  } else {
    to_proto(request.epoch, output.mutable_claim()->mutable_epoch());
    output.mutable_claim()->set_phase(static_cast<session_proto::Phase>(request.target_level));
    output.mutable_claim()->set_end_sequence(request.end_sequence.value);
    output.mutable_claim()->set_was_accepted(request.was_accepted);
    output.mutable_claim()->set_has_unconfirmed_end(
        request.has_unconfirmed_end && request.target_level == session_proto::PHASE_ENDED);
    output.mutable_claim()->set_is_resume_only(request.is_resume_only &&
                                               request.stage == Stage::claiming);
    output.mutable_claim()->set_has_other_vote(output.claim().is_resume_only() &&
                                               std::ranges::max(request.levels) > 0);
    output.mutable_claim()->set_requires_reservation(request.stage == Stage::claiming &&
                                                     !request.moderation &&
                                                     std::ranges::max(request.levels) == 0);
    output.mutable_claim()->set_has_closed_earlier_attempts(request.has_closed_earlier_attempts);
    if (request.stage == Stage::querying) {
      output.mutable_claim()->set_query_time_us(now.time_since_epoch().count());
    }
  }
}

void Claimant::set_membership(const CellSpec& spec, bool is_single_step) {
  assert(!spec.members.empty() && spec.members.size() <= max_cell_size);
  Cell& cell = cells_[spec.region];
  // The leases that a quorum has already granted bridge the recovery of a new member.
  for (const uint64_t id : cell.request_ids) {
    if (Request& request = requests_.at(id); request.stage == Stage::accepted) {
      request.cached_lease_expiry =
          std::max(request.cached_lease_expiry,
                   compute_quorum_expiry(request, session_proto::PHASE_CLAIMED));
    }
  }
  std::vector<RegistrarChannel> channels;
  std::vector<std::optional<size_t>> old_indexes;
  for (const NodeId member : spec.members) {
    const auto old = std::ranges::find(cell.channels, member, &RegistrarChannel::get_registrar);
    const bool is_retained = old != cell.channels.end();
    channels.push_back(is_retained ? *old : RegistrarChannel(context_, member));
    old_indexes.push_back(is_retained ? std::optional<size_t>(old - cell.channels.begin())
                                      : std::nullopt);
  }
  cell.spec = spec;
  cell.channels = std::move(channels);
  for (const uint64_t id : cell.request_ids) {
    Request& request = requests_.at(id);
    request.abstaining_members.reset();
    request.banning_members.reset();
    request.members_without_ticket.reset();
    const auto old_levels = std::exchange(request.levels, {});
    for (size_t index = 0; index < old_indexes.size(); ++index) {
      request.levels[index] =
          is_single_step && old_indexes[index] ? old_levels[*old_indexes[index]] : 0;
    }
    set_target_level(request, request.target_level);
  }
}

TimePoint Claimant::compute_quorum_expiry(const Request& request, uint64_t level) {
  const Cell& cell = *request.cell;
  std::array<TimePoint, max_cell_size> expiries;
  for (size_t index = 0; index < max_cell_size; ++index) {
    expiries[index] =
        request.levels[index] >= level ? cell.channels[index].get_lease_expiry() : TimePoint::min();
  }
  std::ranges::sort(expiries, std::greater{});
  return expiries[get_quorum_size(cell.spec) - 1];
}

void Claimant::handle_renewal(const std::string& region, NodeId source,
                              const session_proto::Renewal& renewal, TimePoint now) {
  Cell& cell = cells_.at(region);
  const auto channel = std::ranges::find(cell.channels, source, &RegistrarChannel::get_registrar);
  if (channel == cell.channels.end() || BootId{renewal.edge_boot_id()} != context_.boot_id) {
    return;
  }
  const size_t member_index = channel - cell.channels.begin();
  if (!channel->has_grant(renewal.grant())) {
    if (!channel->try_switch_grant(renewal, next_request_id_)) {
      return;
    }
    for (const uint64_t id : cell.request_ids) {
      if (std::exchange(requests_.at(id).levels[member_index], 0) != 0 ||
          requests_.at(id).members_without_ticket[member_index]) {
        channel->enqueue_request(id);
      }
    }
  }
  cell.needs_flush = true;

  const bool had_lease = channel->get_lease_expiry() > now;
  channel->check_lease_slack(now);
  channel->apply_renewal(renewal, [&](const auto& revocation) {
    handle_refusal(cell, member_index, revocation, /*is_revocation=*/true, now);
  });
  for (const session_proto::Refusal& refusal : renewal.refusals()) {
    handle_refusal(cell, member_index, refusal, /*is_revocation=*/false, now);
  }
  for (const session_proto::Answer& answer : renewal.answers()) {
    handle_answer(cell, member_index, answer, now);
  }
  if (!had_lease && channel->get_lease_expiry() > now) {
    // Deciding a request removes it from the set.
    for (const uint64_t id : absl::btree_set<uint64_t>(cell.undecided_request_ids)) {
      try_decide_request(requests_.at(id), now);
    }
  }
}

void Claimant::handle_answer(Cell& cell, size_t member_index, const session_proto::Answer& answer,
                             TimePoint now) {
  const auto found = requests_.find(answer.request_id());
  if (found == requests_.end() || found->second.cell != &cell) {
    return;
  }
  Request& request = found->second;
  if (!check_moderation_order(request, cell.channels[member_index], answer, now) ||
      !merge_answer_ban(request, answer)) {
    return;
  }
  request.banning_members.reset(member_index);
  request.is_superseded_by_stop |= answer.is_superseded_by_stop();
  if (answer.start_time_s() > 0) {
    request.start_time_s = std::min(request.start_time_s, answer.start_time_s());
  }
  request.levels[member_index] = std::max(request.levels[member_index], answer.level());
  request.members_without_ticket.reset(member_index);
  if (answer.has_superseded_time_us()) {
    request.superseded_time =
        std::min(request.superseded_time, TimePoint(Duration(answer.superseded_time_us())));
  }
  const Duration uncontended_duration = std::chrono::floor<Duration>(
      Duration(answer.uncontended_us()) / std::max(context_.config.lease_wait_factor, 1.0));
  request.last_contention_time =
      std::max(request.last_contention_time,
               answer.has_uncontended_us() ? now - uncontended_duration : never);
  if (request.is_confirmed_by(member_index)) {
    cell.channels[member_index].remove_request(request.id);
  }
  if (request.stage == Stage::releasing) {
    const auto levels = std::span(request.levels).first(cell.channels.size());
    if (std::ranges::min(levels) >= request.target_level) {
      erase_request(request);
    }
  } else if (request.stage != Stage::accepted) {
    retry_abstaining_members(request);
    try_decide_request(request, now);
  }
}

void Claimant::try_decide_request(Request& request, TimePoint now) {
  if (try_close_banned_publisher(request, now) || compute_quorum_expiry(request, 1) <= now) {
    return;
  }
  if (request.moderation) {
    advance_moderation(request, now);
    return;
  }
  if (request.stage == Stage::querying) {
    // The quorum that accepts a higher epoch shares a member with this one.
    release_request(request, false, now);
    context_.listener.handle_epoch_confirmed(request.publisher, request.superseded_time,
                                             request.is_superseded_by_stop, now);
    return;
  }
  if (request.stage == Stage::claiming) {
    if (await_start_copy(request, now)) {
      return;
    }
    request.stage = Stage::accepted;
    request.cached_lease_expiry = compute_quorum_expiry(request, session_proto::PHASE_CLAIMED);
    request.cell->undecided_request_ids.erase(request.id);
    set_target_level(request, session_proto::PHASE_LIVE);
    ++context_.counters.accepted_claims;
    context_.listener.handle_claim_accepted(request.publisher, request.epoch, now);
    return;
  }
  advance_reservation(request, now);
}

bool Claimant::await_start_copy(Request& request, TimePoint now) {
  // RTMP, SRT and WHIP have attempt 0, and native clients count from 1. A failover must not wait.
  if (!request.was_accepted && request.cell->channels.size() == 1 && request.epoch.attempt <= 1 &&
      context_.listener.try_copy_start(request.publisher, request.name, request.epoch)) {
    request.was_accepted = request.awaits_start_copy = true;
    set_deadline(request, now + context_.config.start_copy_timeout);
  }
  return request.awaits_start_copy;
}

// A ticket needs the same generation from a quorum, so that no other ticket has it and every later
// one is higher. When the first answers agree, no second round trip is needed.
void Claimant::advance_reservation(Request& request, TimePoint now) {
  const Cell& cell = *request.cell;
  const auto has_quorum = [&](uint64_t generation) {
    size_t member_count = 0;
    for (size_t index = 0; index < cell.channels.size(); ++index) {
      if (request.levels[index] == generation && cell.channels[index].get_lease_expiry() > now) {
        ++member_count;
      }
    }
    return generation > 0 && member_count >= get_quorum_size(cell.spec);
  };
  const uint64_t highest_generation = std::ranges::max(request.levels);
  if (const auto* generation = std::ranges::find_if(request.levels, has_quorum);
      generation != request.levels.end()) {
    TicketIssued event{
        request.publisher,
        encode_ticket({*generation, request.epoch.start_nonce}, request.name, ticket_key_),
        request.last_contention_time};
    release_request(request, false, now);
    ++context_.counters.issued_tickets;
    context_.listener.handle_ticket_issued(std::move(event), now);
  } else if (request.target_level == 0) {
    set_target_level(request, highest_generation);
  } else if (compute_quorum_expiry(request, request.target_level) > now) {
    set_target_level(request, highest_generation + 1 + context_.random() % max_generation_skip);
  }
}

void Claimant::retry_abstaining_members(Request& request) {
  if (std::ranges::max(request.levels) == 0) {
    return;
  }
  for (size_t index = 0; index < request.cell->channels.size(); ++index) {
    if (request.abstaining_members[index]) {
      request.cell->channels[index].enqueue_request(request.id);
    }
  }
  request.abstaining_members.reset();
}

void Claimant::handle_refusal(Cell& cell, size_t member_index,
                              const session_proto::Refusal& refusal, bool is_revocation,
                              TimePoint now) {
  const auto found = requests_.find(refusal.request_id());
  if (found != requests_.end() && refusal.reason() == session_proto::REFUSAL_BANNED) {
    handle_ban_refusal(found->second, member_index, from_proto(refusal.ban()), now);
    return;
  }
  if (found != requests_.end() && found->second.awaits_start_copy) {
    if (refusal.reason() != session_proto::REFUSAL_STOPPED) {
      context_.listener.handle_claim_revoked(found->second.publisher);
    }
    // The start will be an event, so the publisher is accepted before it is closed.
    finish_start_copy(found->second.publisher, now);
  }
  if (found != requests_.end() && found->second.moderation) {
    retry_moderation(found->second, refusal, describe_refusal(refusal.reason()).second, now);
  } else if (found != requests_.end() && found->second.stage != Stage::releasing) {
    if (refusal.reason() == session_proto::REFUSAL_UNKNOWN_BROADCAST ||
        refusal.reason() == session_proto::REFUSAL_UNRESERVED_TICKET) {
      found->second.abstaining_members.set(member_index);
      retry_abstaining_members(found->second);
      // A quorum knows every ticket that has been issued, and every accepted broadcast.
      if (found->second.abstaining_members.count() < get_recovery_quorum_size(cell.spec)) {
        return;
      }
    }
    // The member may have missed that the broadcast resumed after its end.
    const bool has_ended = refusal.reason() == session_proto::REFUSAL_NOT_RESUMABLE;
    if (has_ended && found->second.stage == Stage::accepted) {
      // The refusal precedes the queued request of the accepted session, which is unconditional.
      return;
    }
    if ((has_ended || refusal.reason() == session_proto::REFUSAL_DELETED_NAME) &&
        found->second.members_without_ticket.set(member_index).count() <
            get_recovery_quorum_size(cell.spec)) {
      cell.channels[member_index].remove_request(refusal.request_id());
      return;
    }
    const auto [reason, detail] = describe_refusal(refusal.reason());
    const PublisherId publisher = found->second.publisher;
    // An expired token permits no upload without a running broadcast.
    const bool permits_uploads =
        is_void_ticket_refusal(refusal.reason()) &&
        (found->second.stage == Stage::accepted ||
         (found->second.stage == Stage::claiming && !found->second.is_resume_only));
    const auto void_epoch = permits_uploads ? std::optional(found->second.epoch) : std::nullopt;
    release_request(found->second, false, now);
    report_closure({publisher, reason, detail, void_epoch}, now);
  }
  // The heartbeat that acknowledges the revocation says whether the vote has led to an acceptance.
  if (const auto request = requests_.find(refusal.request_id());
      is_revocation && request != requests_.end() && request->second.cell == &cell &&
      request->second.levels[member_index] < session_proto::PHASE_LIVE) {
    cell.channels[member_index].enqueue_request(refusal.request_id());
    return;
  }
  // This registrar holds nothing for the request any more, so it needs no release.
  session_proto::Answer answer;
  answer.set_request_id(refusal.request_id());
  answer.set_level(session_proto::PHASE_RELEASED);
  handle_answer(cell, member_index, answer, now);
}

void Claimant::handle_deadline(Request& request, TimePoint now) {
  if (request.awaits_start_copy) {
    finish_start_copy(request.publisher, now);
    return;
  }
  if (request.stage == Stage::releasing) {
    // The heartbeats of the publisher's epoch query keep a registrar from forgetting its vote.
    if (publishers_.contains(request.publisher)) {
      set_deadline(request, now + context_.config.release_timeout);
    } else {
      erase_request(request);
    }
    return;
  }
  if (request.stage == Stage::accepted) {
    request.cached_lease_expiry = std::max(
        request.cached_lease_expiry, compute_quorum_expiry(request, session_proto::PHASE_CLAIMED));
    const TimePoint deadline = request.cached_lease_expiry + context_.config.quorum_timeout;
    if (deadline > now) {
      set_deadline(request, deadline);
      return;
    }
    if (now < request.cached_lease_expiry + context_.config.reclaim_timeout &&
        context_.can_reach_quorum(request.cell->spec)) {
      set_deadline(request, now + context_.config.quorum_timeout);
      return;
    }
  }
  PublisherClosed event{
      request.publisher, CloseReason::unavailable,
      fmt::format("no quorum of the registrars of region \"{}\" answered for {} s",
                  request.cell->spec.region, to_seconds(context_.config.quorum_timeout))};
  if (request.moderation) {
    finish_moderation(request, make_error("{}", event.detail), now);
    return;
  }
  release_request(request, false, now);
  report_closure(std::move(event), now);
}

void Claimant::release_request(Request& request, bool ends_stream, TimePoint now) {
  publishers_.erase(request.publisher);
  request.awaits_start_copy = false;
  if (request.stage == Stage::reserving || !request.was_sent) {
    erase_request(request);
    return;
  }
  if (request.stage == Stage::accepted) {
    request.end_sequence = context_.listener.get_end_sequence(request.publisher, now);
    request.was_accepted = true;
  } else if (request.is_resume_only) {
    // Registrars merge any ended epoch, and none has confirmed that this one may run.
    ends_stream = false;
  }
  request.stage = Stage::releasing;
  request.cell->undecided_request_ids.erase(request.id);
  set_target_level(request,
                   ends_stream ? session_proto::PHASE_ENDED : session_proto::PHASE_RELEASED);
  set_deadline(request, now + context_.config.release_timeout);
}

void Claimant::report_closure(PublisherClosed event, TimePoint now) {
  SessionCounters& counters = context_.counters;
  counters.superseded_publishers += event.reason == CloseReason::superseded ? 1 : 0;
  counters.unavailable_publishers += event.reason == CloseReason::unavailable ? 1 : 0;
  counters.rejected_publishers += event.reason == CloseReason::rejected ? 1 : 0;
  counters.stopped_publishers += event.reason == CloseReason::stopped ? 1 : 0;
  context_.listener.handle_publisher_closed(std::move(event), now);
}

void Claimant::flush_heartbeats(Cell& cell, bool is_heartbeat_due, TimePoint now) {
  for (RegistrarChannel& channel : cell.channels) {
    channel.flush_heartbeats(
        cell.spec, is_heartbeat_due,
        [this, now](uint64_t id, session_proto::Request& output) {
          write_request(id, output, now);
        },
        now);
  }
}

void Claimant::advance_time(TimePoint now) {
  for (size_t count = 0; count < max_step_deadline_count && deadlines_.get_next_wakeup() <= now;
       ++count) {
    handle_deadline(requests_.at(deadlines_.get_timers().begin()->key), now);
  }
  for (auto& [region, cell] : cells_) {
    if (cell.request_ids.empty()) {
      cell.next_heartbeat = never;
    }
    const bool is_heartbeat_due = cell.next_heartbeat <= now;
    if (is_heartbeat_due) {
      cell.next_heartbeat = context_.bundler.get_next_heartbeat_time(now);
    }
    if (std::exchange(cell.needs_flush, false) || is_heartbeat_due) {
      flush_heartbeats(cell, is_heartbeat_due, now);
    }
  }
}

TimePoint Claimant::get_next_wakeup() const {
  TimePoint wakeup = deadlines_.get_next_wakeup();
  for (const auto& [region, cell] : cells_) {
    wakeup = std::min(wakeup, cell.needs_flush ? immediately : cell.next_heartbeat);
  }
  return wakeup;
}

}  // namespace zephyr
