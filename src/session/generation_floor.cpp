#include "session/generation_floor.h"

#include <spdlog/spdlog.h>

#include "session/entry_table.h"

namespace zephyr {
namespace {

constexpr std::string_view state_key = "session/floor/1";
constexpr Duration request_interval = 500ms;

}  // namespace

GenerationFloor::GenerationFloor(SessionContext& context, KeyValueStore& store)
    : context_(context), store_(store) {
  store.scan_prefix(state_key, [this](std::string_view, ByteSpan value) {
    state_ = parse_message<session_proto::FloorState>(value).value_or(state_);
  });
  store.scan_prefix(metadata_loss_key,
                    [this](std::string_view, ByteSpan) { has_loss_key_ = true; });
  may_lack_entries_ = has_loss_key_ || !state_.registrars().empty();
  context_.generation_floor = state_.floor();
  context_.deleted_generation = stored_deleted_generation_ = state_.deleted_generation();
  scan_entries();
  start_survey();
}

void GenerationFloor::start_survey() {
  is_surveying_ = true;
  has_surveyed_self_ = false;
  next_poll_ = immediately;
  next_requests_.clear();
  for (const NodeId node : context_.view.get_topology().list_nodes()) {
    if (node != context_.view.get_local_node()) {
      next_requests_.try_emplace(node);
    }
  }
}

void GenerationFloor::scan_entries() {
  std::vector<std::string> loaded_prefixes;
  for (const CellSpec& cell : context_.cell_map.get_cells()) {
    loaded_prefixes.push_back(format_entry_key_prefix(cell.region));
  }
  const auto scan_entry = [&](std::string_view key, ByteSpan value) {
    may_lack_entries_ = true;
    const bool is_loaded = std::ranges::any_of(
        loaded_prefixes, [&](const std::string& prefix) { return key.starts_with(prefix); });
    if (const auto entry = is_loaded ? std::nullopt : parse_stored_entry(key, value)) {
      handover_.add_stored_entry({}, *entry);
      context_.generation_floor = std::max(context_.generation_floor, entry->get_generation());
    }
  };
  store_.scan_prefix(entry_key_prefix, scan_entry);
}

uint64_t GenerationFloor::get_highest_generation() const {
  return std::max({context_.generation_floor, context_.highest_generation,
                   context_.listener.get_highest_recorded_generation()});
}

void GenerationFloor::raise_floor(uint64_t floor, uint64_t deleted_generation) {
  if (floor > context_.generation_floor || deleted_generation > context_.deleted_generation) {
    context_.generation_floor = std::max({context_.generation_floor, floor, deleted_generation});
    context_.deleted_generation = std::max(context_.deleted_generation, deleted_generation);
    save_state();
  }
}

bool GenerationFloor::try_store_deleted_generation(uint64_t generation) {
  if (generation > context_.deleted_generation) {
    raise_floor(generation, generation);
  } else if (generation > stored_deleted_generation_) {
    save_state();
  }
  return generation <= stored_deleted_generation_;
}

void GenerationFloor::apply_survey() {
  const uint64_t clock_floor = context_.config.boot_wall_time_ms;
  if ((may_lack_entries_ || !has_all_answers()) && clock_floor > context_.generation_floor) {
    spdlog::info("new generations continue above {}, the wall clock in ms, because {}", clock_floor,
                 may_lack_entries_ ? "the cell has restarted, and its disks may lack entries"
                                   : "not every node has reported its highest generation");
    raise_floor(clock_floor);
  }
  // Once only, or else each ticket would raise the floor for the next.
  if (!std::exchange(has_surveyed_self_, true)) {
    surveyed_generation_ = std::max(surveyed_generation_, get_highest_generation());
  }
  raise_floor(surveyed_generation_);
}

void GenerationFloor::delete_earlier_generations() {
  may_lack_entries_ = true;
  apply_survey();
  raise_floor(context_.generation_floor, context_.generation_floor);
}

void GenerationFloor::finish_survey() {
  is_surveying_ = false;
  next_requests_.clear();
  record_registrars();
}

void GenerationFloor::handle_topology_change() {
  std::erase_if(next_requests_, [&](const auto& request) {
    const bool is_removed = context_.view.get_topology().find_node(request.first) == nullptr;
    may_lack_entries_ |= is_removed;
    return is_removed;
  });
  if (!is_surveying_) {
    record_registrars();
  }
}

void GenerationFloor::record_registrar_boots() {
  const uint64_t view_version = context_.view.get_version();
  if (std::exchange(recorded_view_version_, view_version) == view_version) {
    return;
  }
  const int previous_count = state_.registrar_boots_size();
  for (const CellSpec& cell : context_.cell_map.get_cells()) {
    for (const NodeId member : cell.members) {
      const std::optional<NodeStatus> status = context_.view.find_node_status(member);
      const std::string label = context_.view.get_topology().format_node(member);
      if (status && member != context_.view.get_local_node() &&
          std::ranges::count(state_.registrar_boots(), label,
                             &session_proto::RegistrarBoot::node) == 0) {
        session_proto::RegistrarBoot& boot = *state_.add_registrar_boots();
        boot.set_node(label);
        boot.set_boot_id(std::to_underlying(status->boot_id));
      }
    }
  }
  if (state_.registrar_boots_size() > previous_count) {
    save_state();
  }
}

bool GenerationFloor::is_receiving_entries() const {
  return std::ranges::any_of(next_requests_, [&](const auto& request) {
    return request.second.first_entry_index > 0 && context_.view.find_node_status(request.first);
  });
}

void GenerationFloor::record_registrars() {
  state_.clear_registrars();
  for (const CellSpec& cell : context_.cell_map.get_cells()) {
    for (const NodeId member : cell.members) {
      state_.add_registrars(context_.view.get_topology().format_node(member));
    }
  }
  save_state();
}

// After a failed commit, the next boot repeats the survey with the same evidence of loss.
void GenerationFloor::save_state() {
  state_.set_floor(context_.generation_floor);
  state_.set_deleted_generation(context_.deleted_generation);
  std::vector<KeyValueWrite> writes{{std::string(state_key), serialize_message(state_)}};
  if (!is_surveying_ && std::exchange(has_loss_key_, false)) {
    writes.push_back({std::string(metadata_loss_key), std::nullopt});
  }
  store_.commit_writes(std::move(writes), [this, generation = context_.deleted_generation](
                                              const Result<void>& result, TimePoint) {
    if (result) {
      stored_deleted_generation_ = generation;
    }
  });
}

void GenerationFloor::handle_message(NodeId source, const CellSpec& cell,
                                     const session_proto::Message& message, TimePoint now) {
  if (message.has_survey_request()) {
    send_reply(source, cell, message.survey_request(), now);
  } else {
    handle_reply(source, cell, message.survey_reply(), now);
  }
}

void GenerationFloor::send_reply(NodeId requester, const CellSpec& cell,
                                 const session_proto::SurveyRequest& request, TimePoint now) {
  session_proto::Message message;
  session_proto::SurveyReply& reply = *message.mutable_survey_reply();
  *reply.mutable_request() = request;
  reply.set_highest_generation(get_highest_generation());
  const std::string label = context_.view.get_topology().format_node(requester);
  reply.set_knows_other_boot(std::ranges::any_of(state_.registrar_boots(), [&](const auto& boot) {
    return boot.node() == label && boot.boot_id() != request.boot_id();
  }));
  handover_.write_page(requester, reply);
  context_.send_message(requester, cell, message, now);
}

void GenerationFloor::handle_reply(NodeId source, const CellSpec& cell,
                                   const session_proto::SurveyReply& reply, TimePoint now) {
  const auto request = next_requests_.find(source);
  if (request == next_requests_.end() || BootId{reply.request().boot_id()} != context_.boot_id ||
      reply.request().first_entry_index() != request->second.first_entry_index) {
    return;
  }
  surveyed_generation_ = std::max(surveyed_generation_, reply.highest_generation());
  may_lack_entries_ |= reply.knows_other_boot();
  handover_.merge_page(reply, now);
  if (reply.next_entry_index() != 0) {
    request->second.first_entry_index = reply.next_entry_index();
    send_request(source, cell, request->second, now);
    return;
  }
  next_requests_.erase(request);
  next_poll_ = has_all_answers() ? immediately : next_poll_;
}

void GenerationFloor::send_request(NodeId node, const CellSpec& cell, PendingRequest& request,
                                   TimePoint now) {
  request.send_time = now + request_interval;
  session_proto::Message message;
  message.mutable_survey_request()->set_boot_id(std::to_underlying(context_.boot_id));
  message.mutable_survey_request()->set_first_entry_index(request.first_entry_index);
  context_.send_message(node, cell, message, now);
}

void GenerationFloor::send_requests(const CellSpec& cell, TimePoint now) {
  if (next_poll_ > now) {
    return;
  }
  next_poll_ = now + context_.config.heartbeat_interval;
  for (auto& [node, request] : next_requests_) {
    if (request.send_time <= now && context_.view.find_node_status(node)) {
      send_request(node, cell, request, now);
    }
  }
}

}  // namespace zephyr
