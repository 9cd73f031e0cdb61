#include "storage/events/event_import.h"

#include "storage/events/broadcast_ledger.h"

namespace zephyr::storage {
namespace {

/// Bounds the duration of one transaction if few events move.
constexpr size_t max_filtered_page_count = 50;

bool has_key_prefix(EventLog& log, EventLog::Table table, const std::string& prefix) {
  bool has_prefix = false;
  log.scan_values<event_pb::Event>(table, prefix, [&](std::string_view key, event_pb::Event&) {
    has_prefix = key.starts_with(prefix);
    return false;
  });
  return has_prefix;
}

}  // namespace

event_pb::Page read_moved_events(EventLog& log, uint64_t sequence, const std::string& prefix) {
  if (!has_key_prefix(log, EventLog::Table::open_broadcasts, prefix) &&
      !has_key_prefix(log, EventLog::Table::ended_broadcasts, prefix)) {
    sequence = log.get_head().last_sequence();
  }
  event_pb::Page result;
  for (size_t count = 0; count < max_filtered_page_count && !result.is_last() &&
                         result.ByteSizeLong() < EventLog::max_page_bytes / 2;
       ++count) {
    event_pb::Page page = log.read_page(sequence, EventLog::max_page_event_count);
    for (event_pb::Event& event : *page.mutable_events()) {
      if (event.stream().starts_with(prefix)) {
        *result.add_events() = std::move(event);
      }
    }
    sequence = page.position().sequence();
    *result.mutable_position() = page.position();
    result.set_is_last(page.is_last());
  }
  return result;
}

EventImport::EventImport(StorageContext& context, const EventTable& table,
                         std::function<void(TimePoint)> handle_completion)
    : context_(context), table_(table), handle_completion_(std::move(handle_completion)) {}

const CellSpec* EventImport::find_cell(std::string_view region) const {
  const auto cells = context_.cells.get_cells();
  const auto cell = std::ranges::find(cells, region, &CellSpec::region);
  return cell == cells.end() ? nullptr : &*cell;
}

bool EventImport::is_complete() const {
  const CellSpec* cell = find_cell(table_.get_name());
  return cell == nullptr || cell->is_hash_target ||
         (is_complete_ && run_id_ == table_.get_run_id());
}

void EventImport::advance_import(bool has_facts, TimePoint now) {
  if (std::exchange(run_id_, table_.get_run_id()) != table_.get_run_id()) {
    is_complete_ = false;
    sources_.clear();
  }
  // The former cells can accept sessions until the registrars have imported the names.
  if (!is_complete() &&
      (has_facts || find_cell(table_.get_name())->phase != CellPhase::importing)) {
    update_completion(/*sets_flag=*/false, now);
  }
}

void EventImport::update_completion(bool sets_flag, TimePoint now) {
  table_.start_transaction(
      [sets_flag](EventLog& log) {
        log.get_head().set_is_imported(sets_flag || log.get_head().is_imported());
        return log.get_head().is_imported();
      },
      [this, run_id = run_id_](std::optional<bool> is_imported, TimePoint time) {
        if (!is_imported || run_id != table_.get_run_id() || is_complete_) {
          return;
        }
        is_complete_ = *is_imported;
        is_complete_ ? handle_completion_(time) : read_former_shards(time);
      },
      now);
}

void EventImport::read_former_shards(TimePoint now) {
  bool has_quorums = true;
  for (const auto& [region, members] : context_.catalog.get_shard_map().get_event_members()) {
    const auto complete_count = std::ranges::count_if(members, [&](NodeId node) {
      return sources_[{region, node}].state == SourceState::complete;
    });
    const CellSpec* cell = find_cell(region);
    if (cell == nullptr || !cell->is_hash_target ||
        std::cmp_greater_equal(complete_count, get_read_quorum_size(members.size()))) {
      continue;
    }
    has_quorums = false;
    for (const NodeId node : members) {
      if (sources_[{region, node}].state == SourceState::idle) {
        request_page({region, node}, now);
      }
    }
  }
  if (has_quorums) {
    update_completion(/*sets_flag=*/true, now);
  }
}

void EventImport::request_page(const SourceKey& key, TimePoint now) {
  Source& source = sources_.at(key);
  source.state = SourceState::reading;
  pb::Request request;
  request.mutable_events()->set_region(key.first);
  request.mutable_events()->set_importing_region(table_.get_name());
  *request.mutable_events()->mutable_position() = source.position;
  const auto handle_reply = [this, key, run_id = run_id_](const Reply& reply, TimePoint time) {
    const auto page = std::make_shared<const event_pb::Page>(reply.response.events().page());
    const auto continue_read = [this, key, run_id, page](std::optional<bool> result,
                                                         TimePoint end_time) {
      if (run_id != table_.get_run_id()) {
        return;
      }
      Source& current = sources_.at(key);
      if (!result || !page->has_position()) {
        current.state = SourceState::idle;
      } else if (page->is_last()) {
        current.state = SourceState::complete;
        read_former_shards(end_time);
      } else {
        current.position = page->position();
        request_page(key, end_time);
      }
    };
    if (run_id == table_.get_run_id()) {
      table_.start_transaction(
          [page](EventLog& log) {
            copy_events(log, *page);
            return true;
          },
          continue_read, time);
    }
  };
  context_.rpc.start_call(key.second, std::move(request), {}, {}, handle_reply, now);
}

}  // namespace zephyr::storage
