#include "session/entry_deleter.h"

namespace zephyr {
namespace {

/// Bounds the work for one batch if few entries are unused.
constexpr size_t max_deletion_scan_count = 4096;

}  // namespace

void EntryDeleter::start_batch(const CellSpec& cell, TimePoint now) {
  const auto& entries = table_.get_entries();
  auto entry = entries.lower_bound(next_key_);
  for (size_t count = 0; entry != entries.end() && count < max_deletion_scan_count &&
                         batch_.size() < context_.config.max_batch_size;
       ++count, ++entry) {
    if (is_unused_(entry->second, now)) {
      batch_.push_back(entry->second);
    }
  }
  next_key_ = entry == entries.end() ? EntryKey{} : entry->first;
  batch_nonce_ = context_.random();
  pending_members_ = {cell.members.begin(), cell.members.end()};
  pending_members_.erase(context_.view.get_local_node());
}

void EntryDeleter::send_requests(const CellSpec& cell, TimePoint now) {
  session_proto::Message message;
  message.mutable_deletion_request()->set_nonce(batch_nonce_);
  for (const RegistrarEntry& entry : batch_) {
    to_proto(entry, message.mutable_deletion_request()->add_entries());
  }
  for (const NodeId member : pending_members_) {
    if (const std::optional<Duration> delay = context_.view.find_path_delay(member.site)) {
      next_attempt_ =
          std::max(next_attempt_, now + 2 * *delay + context_.config.heartbeat_interval);
      context_.send_message(member, cell, message, now);
    }
  }
}

void EntryDeleter::handle_reply(NodeId source, const session_proto::DeletionReply& reply) {
  if (reply.nonce() == batch_nonce_ && pending_members_.erase(source) > 0 &&
      pending_members_.empty()) {
    next_attempt_ = immediately;
  }
}

void EntryDeleter::delete_batch(TimePoint now) {
  for (const RegistrarEntry& confirmed : std::exchange(batch_, {})) {
    const RegistrarEntry* entry = table_.find_entry(confirmed.key);
    if (entry != nullptr && entry->record == confirmed.record &&
        entry->reserved_generation == confirmed.reserved_generation && is_unused_(*entry, now)) {
      table_.delete_entry(confirmed.key);
      handle_deletion_(confirmed.key);
      ++context_.counters.deleted_entries;
    }
  }
}

void EntryDeleter::advance_time(const CellSpec& cell, TimePoint now) {
  if (get_next_wakeup() > now) {
    return;
  }
  next_attempt_ = now + context_.config.heartbeat_interval;
  if (batch_.empty()) {
    start_batch(cell, now);
  }
  uint64_t generation = 0;
  for (const RegistrarEntry& entry : batch_) {
    generation = std::max(generation, entry.get_generation());
  }
  const bool is_generation_stored = floor_.try_store_deleted_generation(generation);
  if (!batch_.empty() && !pending_members_.empty()) {
    send_requests(cell, now);
  } else if (!batch_.empty() && is_generation_stored) {
    delete_batch(now);
    next_attempt_ = immediately;
  }
}

TimePoint EntryDeleter::get_next_wakeup() const {
  const size_t max_count = context_.config.max_stream_count;
  return table_.get_entries().size() >= max_count - max_count / 10 ? next_attempt_ : never;
}

}  // namespace zephyr
