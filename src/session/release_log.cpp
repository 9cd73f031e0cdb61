#include "session/release_log.h"

namespace zephyr {

void ReleaseLog::add_release(EntryKey key, TimePoint now) {
  releases_.push_back({key, now});
  const auto is_first_missed = [&](const auto& item) {
    return item.second.next_index <= first_index_;
  };
  // Recent releases stay, because a member's absence is detected with a delay.
  while (releases_.size() > context_.config.max_request_count ||
         (releases_.front().time + context_.config.release_timeout < now &&
          std::ranges::none_of(missed_ranges_, is_first_missed))) {
    releases_.pop_front();
    ++first_index_;
  }
}

void ReleaseLog::update_peers(const CellSpec& cell, TimePoint now) {
  std::erase_if(missed_ranges_,
                [&](const auto& item) { return !is_cell_member(cell, item.first); });
  for (const NodeId member : cell.members) {
    const auto range = missed_ranges_.find(member);
    if (member != context_.view.get_local_node() && !context_.view.find_node_status(member)) {
      missed_ranges_.try_emplace(member, MissedRange{first_index_}).first->second.end_index.reset();
    } else if (range != missed_ranges_.end() && !range->second.end_index) {
      range->second.end_index = first_index_ + releases_.size();
      next_batch_ = std::min(next_batch_, now);
    }
  }
}

void ReleaseLog::send_missed_entries(const CellSpec& cell, TimePoint now) {
  if (next_batch_ > now) {
    return;
  }
  next_batch_ = never;
  for (auto& [member, range] : missed_ranges_) {
    const uint64_t end_index = range.end_index.value_or(0);
    session_proto::Message message;
    range.next_index = std::max(range.next_index, first_index_);
    for (size_t count = 0; range.next_index < end_index && count < context_.config.max_batch_size;
         ++count, ++range.next_index) {
      if (const RegistrarEntry* entry =
              table_.find_entry(releases_[range.next_index - first_index_].key)) {
        to_proto(*entry, message.mutable_updates()->add_entries());
      }
    }
    if (message.has_updates()) {
      context_.send_message(member, cell, message, now);
    }
    if (range.next_index < end_index) {
      next_batch_ = now + context_.config.heartbeat_interval;
    }
  }
  std::erase_if(missed_ranges_, [](const auto& item) {
    return item.second.next_index >= item.second.end_index.value_or(UINT64_MAX);
  });
}

}  // namespace zephyr
