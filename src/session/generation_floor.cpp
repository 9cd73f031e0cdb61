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
  const Topology& topology = context.view.get_topology();
  has_lost_entries_ =
      has_loss_key_ || std::ranges::any_of(state_.registrars(), [&](const std::string& label) {
        return !topology.parse_node(label).has_value();
      });
  context_.generation_floor = state_.floor();
  // Entries that are older than the first state come from a store without checksums.
  scan_entries(state_.registrars().empty());
  for (const NodeId node : topology.list_nodes()) {
    if (node != context.view.get_local_node()) {
      next_requests_.emplace(node, immediately);
    }
  }
}

void GenerationFloor::scan_entries(bool verifies_entries) {
  std::vector<std::string> loaded_prefixes;
  for (const CellSpec& cell : context_.cell_map.get_cells()) {
    loaded_prefixes.push_back(format_entry_key_prefix(cell.region));
  }
  const auto scan_entry = [&](std::string_view key, ByteSpan value) {
    const bool is_loaded = std::ranges::any_of(
        loaded_prefixes, [&](const std::string& prefix) { return key.starts_with(prefix); });
    if (is_loaded && !verifies_entries) {
      return;
    }
    const auto entry = parse_stored_entry(key, value);
    has_lost_entries_ |= verifies_entries && !entry && key.starts_with(entry_key_prefix);
    if (entry && !is_loaded) {
      context_.generation_floor = std::max(context_.generation_floor, entry->get_generation());
    }
  };
  store_.scan_prefix(verifies_entries ? "" : entry_key_prefix, scan_entry);
}

uint64_t GenerationFloor::get_highest_generation() const {
  return std::max({context_.generation_floor, context_.highest_generation,
                   context_.listener.get_highest_recorded_generation()});
}

void GenerationFloor::raise_floor(uint64_t floor) {
  if (floor > context_.generation_floor) {
    context_.generation_floor = floor;
    save_state();
  }
}

void GenerationFloor::apply_survey() {
  const uint64_t clock_floor = context_.config.boot_wall_time_ms;
  if ((has_lost_entries_ || !has_all_answers()) && clock_floor > context_.generation_floor) {
    spdlog::info("new generations continue above {}, the wall clock in ms, because {}", clock_floor,
                 has_lost_entries_ ? "registrar entries have been lost"
                                   : "not every node has reported its highest generation");
    raise_floor(clock_floor);
  }
  // Once only, or else each ticket would raise the floor for the next.
  if (!std::exchange(has_surveyed_self_, true)) {
    surveyed_generation_ = std::max(surveyed_generation_, get_highest_generation());
  }
  raise_floor(surveyed_generation_);
}

void GenerationFloor::finish_survey() {
  is_surveying_ = false;
  next_requests_.clear();
  record_registrars();
}

void GenerationFloor::handle_topology_change() {
  std::erase_if(next_requests_, [&](const auto& request) {
    const bool is_removed = context_.view.get_topology().find_node(request.first) == nullptr;
    has_lost_entries_ |= is_removed;
    return is_removed;
  });
  if (!is_surveying_) {
    record_registrars();
  }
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
  std::vector<KeyValueWrite> writes{{std::string(state_key), serialize_message(state_)}};
  if (!is_surveying_ && std::exchange(has_loss_key_, false)) {
    writes.push_back({std::string(metadata_loss_key), std::nullopt});
  }
  store_.commit_writes(std::move(writes), [](const Result<void>&, TimePoint) {});
}

void GenerationFloor::handle_message(NodeId source, const CellSpec& cell,
                                     const session_proto::Message& message, TimePoint now) {
  if (message.has_survey_request()) {
    session_proto::Message reply;
    *reply.mutable_survey_reply()->mutable_request() = message.survey_request();
    reply.mutable_survey_reply()->set_highest_generation(get_highest_generation());
    context_.send_message(source, cell, reply, now);
  } else if (BootId{message.survey_reply().request().boot_id()} == context_.boot_id &&
             next_requests_.erase(source) != 0) {
    surveyed_generation_ =
        std::max(surveyed_generation_, message.survey_reply().highest_generation());
    next_poll_ = has_all_answers() ? immediately : next_poll_;
  }
}

void GenerationFloor::send_requests(const CellSpec& cell, TimePoint now) {
  if (next_poll_ > now) {
    return;
  }
  next_poll_ = now + context_.config.heartbeat_interval;
  session_proto::Message message;
  message.mutable_survey_request()->set_boot_id(std::to_underlying(context_.boot_id));
  for (auto& [node, next_request] : next_requests_) {
    if (next_request <= now && context_.view.find_node_status(node)) {
      next_request = now + request_interval;
      context_.send_message(node, cell, message, now);
    }
  }
}

}  // namespace zephyr
