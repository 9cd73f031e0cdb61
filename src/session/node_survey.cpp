#include "session/node_survey.h"

#include <ranges>

#include "session/entry_table.h"

namespace zephyr {
namespace {

constexpr Duration survey_interval = 500ms;

}  // namespace

NodeSurvey::NodeSurvey(SessionContext& context, KeyValueStore& store, const GenerationFloor& floor,
                       const DiskWitness& witness)
    : context_(context), floor_(floor), witness_(witness) {
  scan_entries(store);
  start_survey();
}

void NodeSurvey::start_survey() {
  is_running_ = true;
  has_answer_ = false;
  next_poll_ = immediately;
  highest_generation_ = context_.generation_floor;
  witnessed_counters_.clear();
  session_proto::SurveyReply local_reply;
  witness_.write_records(context_.view.get_local_node(), local_reply);
  merge_reply(local_reply);
  pending_requests_.clear();
  surveyed_nodes_ = {context_.view.get_local_node()};
  handle_topology_change();
}

void NodeSurvey::finish_survey() {
  is_running_ = false;
  pending_requests_.clear();
}

void NodeSurvey::scan_entries(const KeyValueStore& store) {
  std::vector<std::string> loaded_prefixes;
  for (const CellSpec& cell : context_.cell_map.get_cells()) {
    loaded_prefixes.push_back(format_entry_key_prefix(cell.region));
  }
  const auto scan_entry = [&](std::string_view key, ByteSpan value) {
    const bool is_loaded = std::ranges::any_of(
        loaded_prefixes, [&](const std::string& prefix) { return key.starts_with(prefix); });
    if (const auto entry = is_loaded ? std::nullopt : parse_stored_entry(key, value)) {
      context_.highest_generation = std::max(context_.highest_generation, entry->get_generation());
    }
  };
  store.scan_prefix(entry_key_prefix, scan_entry);
}

std::vector<NodeId> NodeSurvey::list_silent_nodes() const {
  const auto nodes = std::views::keys(pending_requests_);
  return {nodes.begin(), nodes.end()};
}

bool NodeSurvey::awaits_reachable_node() const {
  return std::ranges::any_of(pending_requests_, [&](const auto& request) {
    return (request.second.send_count - 1) * survey_interval < context_.config.boot_silence &&
           (!are_links_up_ || context_.view.find_node_status(request.first));
  });
}

uint64_t NodeSurvey::get_highest_generation() const {
  return std::max({highest_generation_, context_.highest_generation,
                   context_.listener.get_highest_recorded_generation()});
}

uint64_t NodeSurvey::get_witnessed_counter(const std::string& region, NodeId member,
                                           BootId boot_id) const {
  uint64_t highest_counter = 0;
  if (const auto boots = witnessed_counters_.find({region, member});
      boots != witnessed_counters_.end()) {
    for (const auto& [boot, counter] : boots->second) {
      highest_counter = std::max(highest_counter, boot == boot_id ? 0 : counter);
    }
  }
  return highest_counter;
}

void NodeSurvey::handle_topology_change() {
  const auto is_removed = [&](NodeId node) {
    return context_.view.get_topology().find_node(node) == nullptr;
  };
  std::erase_if(pending_requests_, [&](const auto& request) { return is_removed(request.first); });
  std::erase_if(surveyed_nodes_, is_removed);
  if (!is_running_) {
    return;
  }
  // The boot's topology can be an old file, or a backup, none of whose other nodes is left.
  for (const NodeId node : context_.view.get_topology().list_nodes()) {
    if (surveyed_nodes_.insert(node).second) {
      pending_requests_.try_emplace(node);
    }
  }
}

void NodeSurvey::handle_message(NodeId source, const CellSpec& cell,
                                const session_proto::Message& message, TimePoint now) {
  if (message.has_survey_reply()) {
    handle_reply(source, message.survey_reply());
    return;
  }
  session_proto::Message output;
  session_proto::SurveyReply& reply = *output.mutable_survey_reply();
  *reply.mutable_request() = message.survey_request();
  reply.set_highest_generation(floor_.get_highest_generation());
  witness_.write_records(source, reply);
  context_.send_message(source, cell, output, now);
}

void NodeSurvey::merge_reply(const session_proto::SurveyReply& reply) {
  highest_generation_ = std::max(highest_generation_, reply.highest_generation());
  for (const session_proto::DiskRecord& record : reply.disk_records()) {
    uint64_t& counter = witnessed_counters_[{record.region(), unpack_node_id(record.node())}]
                                           [BootId{record.counter().boot_id()}];
    counter = std::max(counter, record.counter().value());
  }
}

void NodeSurvey::handle_reply(NodeId source, const session_proto::SurveyReply& reply) {
  if (BootId{reply.request().boot_id()} == context_.boot_id &&
      pending_requests_.erase(source) > 0) {
    merge_reply(reply);
    has_answer_ = true;
    next_poll_ = has_all_answers() ? immediately : next_poll_;
  }
}

void NodeSurvey::send_requests(const CellSpec& cell, TimePoint now) {
  if (next_poll_ > now) {
    return;
  }
  next_poll_ = now + context_.config.heartbeat_interval;
  first_poll_ = std::min(first_poll_, now);
  are_links_up_ = now >= first_poll_ + context_.config.boot_silence;
  for (auto& [node, request] : pending_requests_) {
    if (request.next_send_time <= now && context_.view.find_node_status(node)) {
      request.next_send_time = now + survey_interval;
      ++request.send_count;
      session_proto::Message message;
      message.mutable_survey_request()->set_boot_id(std::to_underlying(context_.boot_id));
      context_.send_message(node, cell, message, now);
    }
  }
}

}  // namespace zephyr
