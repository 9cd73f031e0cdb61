#include "relay/admin/moderation_api.h"

#include <spdlog/spdlog.h>

#include "auth/publish_token.h"

namespace zephyr {
namespace {

using nlohmann::json;

/// Rounded up, so that no ban is too short and no revocation misses a token of this second.
uint64_t get_next_second(const Clock& clock) {
  return clock.get_wall_time().time_since_epoch() / 1s + 1;
}

/// The request gives `command` its name and its new ban.
void moderate_stream(NodeCore& core, const Clock& clock, ModerateStream command,
                     const AdminRequest& request, const AdminResponder& respond, TimePoint now) {
  command.name = request.get_stream_name();
  if (const uint64_t ban_s = request.find_field<uint64_t>("ban_s").value_or(0); ban_s > 0) {
    command.ban_end_time_s = get_next_second(clock) + ban_s;
  }
  const auto send_result = [=, &clock](const Result<ModerationResult>& result) {
    if (!result) {
      respond(make_error_response(
          503, result.error().message + "; the request may take effect, so repeat it"));
      return;
    }
    const bool is_banned = result->ban_end_time_s >= get_next_second(clock);
    json reply{{"stream", command.name.get_text()},
               {"banned_until", is_banned ? json(result->ban_end_time_s) : json()}};
    if (command.stops_stream) {
      reply["generation"] = result->generation;
    }
    if (command.stops_stream || command.ban_end_time_s) {
      spdlog::info("{}: {}", command.stops_stream ? "stopped a stream" : "lifted a ban",
                   reply.dump());
    }
    respond(make_json_response(reply));
  };
  core.moderate_stream(command, send_result, now);
}

std::expected<Revocation, AdminResponse> read_revocation(const AdminRequest& request,
                                                         const Clock& clock) {
  const auto user_id = request.find_field<std::string>("user_id");
  const auto token_id = request.find_field<std::string>("token_id");
  const auto issued_before_s = request.find_field<uint64_t>("issued_before");
  if (user_id.has_value() == token_id.has_value()) {
    return std::unexpected(make_field_error("user_id", "or token_id is required, but not both"));
  }
  if (token_id && issued_before_s) {
    return std::unexpected(make_field_error("issued_before", "is valid only with user_id"));
  }
  Revocation revocation;
  revocation.key = user_id ? compute_user_key(*user_id) : compute_token_key(token_id.value());
  if (user_id) {
    revocation.issued_before_s = issued_before_s.value_or(get_next_second(clock));
  }
  if (const auto expiry_s = request.find_field<uint64_t>("tokens_expire_at")) {
    // Open connections and their grants outlive a token that has expired.
    constexpr uint64_t day_s = 24h / 1s;
    const uint64_t last_grant_time_s = std::max(*expiry_s, get_next_second(clock));
    // Whole days, so that a repeated request finds the first one's revocation.
    revocation.expiry_s =
        (last_grant_time_s / day_s + 1) * day_s + max_revocable_grant_lifetime / 1s;
  }
  return revocation;
}

void revoke_tokens(NodeCore& core, const Clock& clock, const AdminRequest& request,
                   const AdminResponder& respond, TimePoint now) {
  const auto revocation = read_revocation(request, clock);
  if (!revocation) {
    respond(revocation.error());
    return;
  }
  const auto send_outcome = [=, &core](const RevocationOutcome& outcome) {
    if (!outcome.is_durable) {
      respond(make_error_response(503,
                                  "the revocation is in force at this node, but is not stored at "
                                  "two sites; repeat the request, at any node"));
      return;
    }
    json reply{{"pending_sites", json::array()}};
    for (const SiteId site : outcome.pending_sites) {
      reply["pending_sites"].push_back(
          core.get_backbone().get_network_view().get_topology().find_site(site)->name);
    }
    if (revocation->issued_before_s != Revocation::no_time_limit) {
      reply["issued_before"] = revocation->issued_before_s;
    }
    respond(make_json_response(reply));
  };
  if (const Result<void> result =
          core.get_revocations().revoke_tokens(*revocation, send_outcome, now);
      !result) {
    respond(make_error_response(409, result.error().message));
  }
}

}  // namespace

void set_moderation_handlers(AdminRouter& router, const AdminApi& api, NodeCore& core,
                             const Clock& clock) {
  for (const auto& [operation_id, command] :
       {std::pair{"stopStream", ModerateStream{.stops_stream = true}},
        {"liftBan", {.stops_stream = false, .ban_end_time_s = 0}},
        {"getBan", {.stops_stream = false}}}) {
    router.set_handler(operation_id,
                       api.create_core_handler(std::bind_front(moderate_stream, std::ref(core),
                                                               std::cref(clock), command)));
  }
  router.set_handler("revokeTokens", api.create_core_handler(std::bind_front(
                                         revoke_tokens, std::ref(core), std::cref(clock))));
}

}  // namespace zephyr
