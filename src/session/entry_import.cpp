#include "session/entry_import.h"

#include <ranges>

namespace zephyr {

EntryImport::EntryImport(SessionContext& context, std::string region, TimePoint start_time)
    : context_(context), region_(std::move(region)), start_time_(start_time) {
  update_sources(start_time);
}

void EntryImport::update_sources(TimePoint start_time) {
  for (const CellSpec& cell : context_.cell_map.get_cells()) {
    const auto transfer = transfers_.find(cell.region);
    if (transfer != transfers_.end() && transfer->second.get_cell() != cell &&
        !transfer->second.has_recovered_quorum()) {
      transfers_.erase(transfer);
    }
    if (cell.is_hash_target) {
      transfers_.try_emplace(cell.region, context_, cell, start_time, region_);
    }
  }
}

bool EntryImport::accept_reply(const std::string& source_region, NodeId source,
                               const session_proto::StateReply& reply, TimePoint now) {
  const auto transfer = transfers_.find(source_region);
  return transfer != transfers_.end() && transfer->second.accept_reply(source, reply, now);
}

bool EntryImport::is_complete() const {
  return std::ranges::all_of(transfers_ | std::views::values, &Recovery::has_recovered_quorum);
}

void EntryImport::advance_time(TimePoint now) {
  update_sources(std::max(start_time_, now));
  for (Recovery& transfer : transfers_ | std::views::values) {
    transfer.advance_time(now);
  }
}

TimePoint EntryImport::get_next_wakeup() const {
  TimePoint wakeup = never;
  for (const Recovery& transfer : transfers_ | std::views::values) {
    wakeup = std::min(wakeup, transfer.get_next_wakeup());
  }
  return wakeup;
}

}  // namespace zephyr
