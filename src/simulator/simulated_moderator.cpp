#include "simulator/simulated_moderator.h"

#include <spdlog/spdlog.h>

#include "base/session_tag.h"
#include "base/stop_epoch.h"

namespace zephyr {

void SimulatedModerator::send_random_request(const StreamName& name) {
  const uint64_t time_s = simulation_.get_time() / 1s;
  switch (random_.draw_index(6)) {
    case 0:
      return moderate_stream({name});
    case 1:
      return moderate_stream({name, true, time_s + 1 + random_.draw_index(5)});
    case 2:
      return moderate_stream({name, true, time_s + 3600});
    case 3:
      return moderate_stream({name, false, 0});
    case 4:
      return moderate_stream({name, false});
    default:
      return revoke_token();
  }
}

void SimulatedModerator::moderate_stream(const ModerateStream& command) {
  const NodeId node = random_.draw_element(nodes_);
  if (simulation_.find_core(node) == nullptr) {
    return;
  }
  BanState& ban = bans_.try_emplace(command.name.get_text(), command.name).first->second;
  const bool is_alone = ban.writers.empty();
  if (command.ban_end_time_s) {
    ban.writers.insert(node);
    ban.end_time_s.reset();
    ++ban.version;
  }
  const auto check_result = [=, this, &ban,
                             version = ban.version](const Result<ModerationResult>& result) {
    spdlog::info("{:.3f} s: {} with stop {} and ban end {}: {}", to_seconds(simulation_.get_time()),
                 command.name.get_text(), command.stops_stream,
                 command.ban_end_time_s ? std::to_string(*command.ban_end_time_s) : "unchanged",
                 result ? "confirmed" : result.error().message);
    if (command.ban_end_time_s) {
      ban.writers.erase(ban.writers.find(node));
    }
    if (!result) {
      return;
    }
    ++confirmed_count_;
    for (RenditionIndex rendition = 0; command.stops_stream && rendition < 2; ++rendition) {
      checker_.record_stop(get_rendition_id(command.name.get_id(), rendition),
                           {result->generation, stop_start_nonce});
    }
    if (is_alone && version == ban.version) {
      ban.end_time_s = command.ban_end_time_s ? command.ban_end_time_s : ban.end_time_s;
      if (ban.end_time_s && ban.end_time_s != result->ban_end_time_s) {
        throw_error("ban: a quorum says that the ban of {} ends at {} s; expected {} s",
                    command.name.get_text(), result->ban_end_time_s, *ban.end_time_s);
      }
    }
  };
  simulation_.run_core_task(node, [command, check_result](NodeCore& core, TimePoint now) {
    core.moderate_stream(command, check_result, now);
  });
}

void SimulatedModerator::revoke_token() {
  const RevocationKey key = compute_token_key(std::to_string(simulation_.get_time().count()));
  const auto record_outcome = [this, key](const RevocationOutcome& outcome) {
    if (outcome.is_durable) {
      durable_keys_.push_back(key);
      ++confirmed_count_;
    }
  };
  simulation_.run_core_task(random_.draw_element(nodes_), [=](NodeCore& core, TimePoint now) {
    get_value_or_throw(core.get_revocations().revoke_tokens({key}, record_outcome, now));
  });
}

std::optional<std::string> SimulatedModerator::settle_requests() {
  std::optional<std::string> problem;
  for (const auto& [name, ban] : bans_) {
    if (ban.end_time_s != 0) {
      problem = fmt::format("the ban of {} is not lifted", name);
      if (ban.writers.empty()) {
        moderate_stream({ban.name, false, 0});
      }
    }
  }
  for (const NodeId node : nodes_) {
    const RevocationList& list = simulation_.find_core(node)->get_revocations().get_list();
    for (const RevocationKey& key : durable_keys_) {
      if (!list.is_revoked({{key}})) {
        problem = fmt::format("node {:x} lacks a confirmed revocation", pack_node_id(node));
      }
    }
  }
  return problem;
}

void SimulatedModerator::handle_core_event(const CoreEvent& event) const {
  const auto* accepted = std::get_if<ClaimAccepted>(&event);
  for (const auto& [name, ban] : bans_) {
    if (accepted != nullptr && !has_tag_of_other_name(accepted->epoch, ban.name) &&
        simulation_.get_time() < 1s * static_cast<int64_t>(ban.end_time_s.value_or(0))) {
      throw_error("ban: generation {} of {} was accepted during its ban",
                  accepted->epoch.generation, name);
    }
  }
}

void SimulatedModerator::handle_node_exit(NodeId node) {
  for (auto& [name, ban] : bans_) {
    ban.writers.erase(node);
  }
}

}  // namespace zephyr
