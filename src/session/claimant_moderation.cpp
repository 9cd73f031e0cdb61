#include <cassert>
#include <ranges>

#include "base/session_tag.h"
#include "base/stop_epoch.h"
#include "session/claimant.h"

// The requests that stop a stream or change its ban, and the effect of a ban on a ticket request.
namespace zephyr {
namespace {

/// No publisher has this id.
constexpr PublisherId moderation_publisher_id{UINT64_MAX};
/// An attempt fails only if a ticket overtakes a ban, or the name is moving.
constexpr size_t max_moderation_attempt_count = 16;

}  // namespace

void Claimant::moderate_stream(const ModerateStream& command, ModerationCallback callback,
                               TimePoint now) {
  assert(command.stops_stream || command.ban_end_time_s.value_or(0) == 0);
  const CellSpec& cell = context_.cell_map.get_home_cell(command.name);
  const auto older_member_count = std::ranges::count_if(cell.members, [&](NodeId member) {
    return context_.view.find_protocol_version(member) == ProtocolVersion::release_0_3_1;
  });
  if (requests_.size() >= context_.config.max_request_count) {
    ++context_.counters.overflows;
    callback(make_error("the node has reached max_request_count ({})", requests_.size()));
  } else if (command.ban_end_time_s &&
             std::cmp_greater_equal(older_member_count, get_recovery_quorum_size(cell))) {
    callback(make_error("a ban needs release 0.4 on a majority of the registrars of region \"{}\"",
                        cell.region));
  } else {
    send_moderation(std::make_shared<Moderation>(command, std::move(callback), now),
                    /*generation=*/0, now);
  }
}

void Claimant::send_moderation(const std::shared_ptr<Moderation>& moderation, uint64_t generation,
                               TimePoint now) {
  const ModerateStream& command = moderation->command;
  Request& request = add_request(moderation_publisher_id, command.name, now);
  request.moderation = moderation;
  set_deadline(request, moderation->arrival_time + context_.config.quorum_timeout);
  request.epoch = {generation, context_.random()};
  if (generation > 0 && command.ban_end_time_s) {
    request.ban = {generation, *command.ban_end_time_s};
  }
  if (generation > 0 && command.stops_stream) {
    request.stage = Stage::claiming;
    request.epoch = {generation, stop_start_nonce, 0,
                     create_connection_id(command.name, stop_start_nonce, context_.random())};
    set_target_level(request, session_proto::PHASE_CLAIMED);
  } else {
    set_target_level(request, generation);
  }
}

bool Claimant::merge_answer_ban(Request& request, const session_proto::Answer& answer) {
  const Ban ban = from_proto(answer.ban());
  if (request.moderation) {
    request.moderation->ban = std::max(request.moderation->ban, ban);
    if (answer.has_conflict_age_us()) {
      request.moderation->epoch_generation =
          std::max(request.moderation->epoch_generation.value_or(0), answer.epoch_generation());
    }
    // A registrar of release 0.3.1 answers without storing the ban.
    return ban >= request.ban;
  }
  if (request.stage == Stage::reserving && ban > request.ban) {
    request.ban = ban;
    request.banning_members.reset();
  }
  return true;
}

bool Claimant::check_moderation_order(Request& request, const RegistrarChannel& channel,
                                      const session_proto::Answer& answer, TimePoint now) {
  // Once a quorum has reserved the generation, every later request has a higher one.
  if (!request.moderation || request.epoch.generation > 0 || !answer.has_conflict_age_us()) {
    return true;
  }
  const ModerateStream& command = request.moderation->command;
  if (command.is_read_only() && !command.reads_generation) {
    return true;
  }
  const Duration age(answer.conflict_age_us());
  const double rate_factor = std::max(context_.config.lease_wait_factor, 1.0);
  const TimePoint arrival_time =
      command.request_arrival_time.value_or(request.moderation->arrival_time);
  const auto get_round_trip_time = [&](const RegistrarChannel& member) -> Duration {
    return 2 * context_.view.find_path_delay(member.get_registrar().site).value_or(0ms);
  };
  // An undelayed first answer arrives within this time, and reflects only simultaneous requests.
  Duration tolerance = get_round_trip_time(channel) + context_.config.heartbeat_interval;
  // The second round of a stop starts once a quorum has answered the first. Each reconnect of an
  // encoder causes such a round, and is also its conflict.
  if (request.target_level != 0 && command.stops_stream && !command.ban_end_time_s) {
    tolerance +=
        std::ranges::max(request.cell->channels | std::views::transform(get_round_trip_time));
  }
  if (now - age / rate_factor <= arrival_time + tolerance) {
    return true;
  }
  // Otherwise `answer` may have been delayed, and the answer to the retransmission decides.
  if (channel.get_answered_heartbeat_time() - age * rate_factor > arrival_time) {
    finish_moderation(request,
                      make_error("the request was delayed, and could affect a later {}",
                                 command.ban_end_time_s ? "change of the ban" : "broadcast"),
                      now);
  }
  return false;
}

void Claimant::advance_moderation(Request& request, TimePoint now) {
  const std::shared_ptr<Moderation> moderation = request.moderation;
  if (request.epoch.generation > 0 || moderation->command.is_read_only()) {
    ModerationResult result{request.epoch.generation, moderation->ban.end_time_s};
    if (moderation->command.reads_generation) {
      result.generation = moderation->epoch_generation.value_or(0);
      result.is_generation_reported = moderation->epoch_generation.has_value();
    }
    finish_moderation(request, result, now);
    return;
  }
  // With the reservation at a quorum, every later request overrides this one even if it fails.
  const uint64_t generation =
      request.target_level != 0
          ? request.target_level
          : std::max(std::ranges::max(request.levels), moderation->known_generation + 1);
  if (compute_quorum_expiry(request, generation) > now) {
    erase_request(request);
    send_moderation(moderation, generation, now);
  } else if (request.target_level == 0) {
    set_target_level(request, generation);
  }
}

void Claimant::retry_moderation(Request& request, const session_proto::Refusal& refusal,
                                std::string_view detail, TimePoint now) {
  if (++request.moderation->attempt_count >= max_moderation_attempt_count) {
    finish_moderation(request, make_error("{}", detail), now);
    return;
  }
  const std::shared_ptr<Moderation> moderation = std::move(request.moderation);
  moderation->known_generation = std::max(moderation->known_generation, refusal.generation());
  release_request(request, /*ends_stream=*/false, now);
  send_moderation(moderation, /*generation=*/0, now);
}

void Claimant::finish_moderation(Request& request, const Result<ModerationResult>& result,
                                 TimePoint now) {
  const std::shared_ptr<Moderation> moderation = std::move(request.moderation);
  const bool is_stopped = result && moderation->command.stops_stream;
  // The release of a stop is repeated until the other members have it too.
  release_request(request, /*ends_stream=*/is_stopped, now);
  moderation->callback(result);
}

// The request stays in flight, so that its retransmission brings a newer ban to the member.
void Claimant::handle_ban_refusal(Request& request, size_t member_index, const Ban& ban,
                                  TimePoint now) {
  if (ban > request.ban) {
    request.ban = ban;
    request.banning_members.reset();
  }
  request.banning_members.set(member_index, ban == request.ban);
  try_close_banned_publisher(request, now);
}

bool Claimant::try_close_banned_publisher(Request& request, TimePoint now) {
  size_t reply_count = 0;
  for (size_t index = 0; index < request.cell->channels.size(); ++index) {
    reply_count += request.banning_members[index] || request.levels[index] > 0 ? 1 : 0;
  }
  if (request.banning_members.none() || reply_count < get_quorum_size(request.cell->spec)) {
    return false;
  }
  const uint64_t end_time_s = request.ban.end_time_s;
  PublisherClosed event{request.publisher, CloseReason::stopped,
                        fmt::format("a moderator has banned the stream for another {} s",
                                    end_time_s - std::min(end_time_s, context_.get_time_s(now)))};
  release_request(request, /*ends_stream=*/false, now);
  report_closure(std::move(event), now);
  return true;
}

}  // namespace zephyr
