#include "storage/events/event_log.h"

#include "storage/catalog/record_store.h"

namespace zephyr::storage {
namespace {

/// A position in an older run starts over.
constexpr int max_log_run_count = 128;

std::string format_sequence_key(uint64_t sequence) {
  return fmt::format("{:016x}", sequence);
}

}  // namespace

const event_pb::Position* find_position(const EventPositions& positions, NodeId node) {
  const auto position = std::ranges::find(positions, pack_node_id(node), &event_pb::Position::node);
  return position == positions.end() ? nullptr : &*position;
}

EventLog::EventLog(WriteBuffer& buffer, Identity identity)
    : buffer_(buffer),
      identity_(std::move(identity)),
      head_(find_value<event_pb::Head>(Table::head, "").value_or(event_pb::Head())),
      stored_head_(serialize_message(head_)) {}

void EventLog::save_head() {
  if (serialize_message(head_) != stored_head_) {
    write_value(Table::head, "", head_);
  }
}

std::string EventLog::format_key(Table table, std::string_view key) const {
  return fmt::format("{}~events/{}/{}{}", catalog_key_prefix, identity_.name,
                     std::to_underlying(table), key);
}

void EventLog::append_event(event_pb::Event event) {
  if (head_.runs().empty() || head_.runs().rbegin()->id() != identity_.run_id) {
    if (head_.runs_size() == max_log_run_count) {
      head_.mutable_runs()->DeleteSubrange(0, 1);
    }
    event_pb::Head::Run& run = *head_.add_runs();
    run.set_id(identity_.run_id);
    run.set_start_sequence(head_.last_sequence());
  }
  head_.set_last_sequence(head_.last_sequence() + 1);
  event.set_age_s(event.age_s() - identity_.uptime / 1s);
  write_value(Table::events, format_sequence_key(head_.last_sequence()), event);
}

std::optional<uint64_t> EventLog::resolve_position(const event_pb::Position& position) const {
  if (position.node() != pack_node_id(identity_.node)) {
    return std::nullopt;
  }
  if (position.sequence() == 0) {
    return 0;
  }
  const auto run = std::ranges::find(head_.runs(), position.run_id(), &event_pb::Head::Run::id);
  if (run == head_.runs().end()) {
    return std::nullopt;
  }
  return std::min(position.sequence(), run + 1 == head_.runs().end() ? head_.last_sequence()
                                                                     : (run + 1)->start_sequence());
}

event_pb::Page EventLog::read_page(uint64_t sequence, size_t limit) {
  event_pb::Page page;
  page.set_has_expired_events(sequence < head_.trimmed_sequence() ||
                              (sequence == 0 && head_.lacks_expired_events()));
  sequence = std::max(sequence, head_.trimmed_sequence());
  const uint64_t end_sequence =
      std::min(head_.last_sequence(), sequence + std::min(limit, max_page_event_count));
  size_t size_bytes = 0;
  if (sequence < end_sequence) {
    scan_values<event_pb::Event>(Table::events, format_sequence_key(sequence + 1),
                                 [&](std::string_view, event_pb::Event& event) {
                                   event.set_age_s(event.age_s() + identity_.uptime / 1s);
                                   size_bytes += event.ByteSizeLong();
                                   *page.add_events() = std::move(event);
                                   return ++sequence < end_sequence && size_bytes < max_page_bytes;
                                 });
  }
  event_pb::Position& position = *page.mutable_position();
  position.set_node(pack_node_id(identity_.node));
  position.set_run_id(head_.runs().empty() ? 0 : head_.runs().rbegin()->id());
  position.set_sequence(sequence);
  if (sequence == head_.last_sequence()) {
    page.set_is_last(true);
    page.set_is_imported(head_.is_imported());
    *page.mutable_peer_positions() = head_.peer_positions();
  }
  return page;
}

std::vector<event_pb::Event> EventLog::trim_events(
    absl::FunctionRef<bool(const event_pb::Event& event, uint64_t sequence)> is_obsolete) {
  std::vector<event_pb::Event> events;
  const uint64_t first_sequence = head_.trimmed_sequence() + 1;
  scan_values<event_pb::Event>(Table::events, format_sequence_key(first_sequence),
                               [&](std::string_view, event_pb::Event& event) {
                                 event.set_age_s(event.age_s() + identity_.uptime / 1s);
                                 if (!is_obsolete(event, first_sequence + events.size())) {
                                   return false;
                                 }
                                 events.push_back(std::move(event));
                                 return events.size() < max_page_event_count;
                               });
  for (size_t index = 0; index < events.size(); ++index) {
    erase_value(Table::events, format_sequence_key(first_sequence + index));
    head_.set_trimmed_time_us(std::max(head_.trimmed_time_us(), events[index].time_us()));
  }
  head_.set_trimmed_sequence(head_.trimmed_sequence() + events.size());
  return events;
}

}  // namespace zephyr::storage
