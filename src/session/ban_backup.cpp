#include "session/ban_backup.h"

#include <spdlog/spdlog.h>

namespace zephyr {
namespace {

/// Beyond the round trip. A request of the control API, which has 5 s, outlasts one such timeout.
constexpr Duration ban_receipt_timeout = 1500ms;

}  // namespace

void BanBackup::add_ban(EntryKey key) {
  keys_.insert(key);
  if (recipient_) {
    unsent_keys_.insert(key);
    priority_keys_.insert(key);
  }
}

std::optional<BanBackup::Recipient> BanBackup::find_recipient(const CellSpec& cell) const {
  const NetworkView& view = context_.view;
  const NodeId local_node = view.get_local_node();
  if (cell.members != std::vector{local_node}) {
    return std::nullopt;
  }
  std::vector<NodeId> nodes = view.get_topology().list_nodes();
  std::ranges::stable_partition(nodes, [&](NodeId node) { return node.site != local_node.site; });
  for (const NodeId node : nodes) {
    if (const std::optional<NodeStatus> status = view.find_node_status(node);
        status && node != local_node &&
        view.supports_protocol_version(node, ProtocolVersion::release_0_5)) {
      const Recipient recipient{node, status->boot_id};
      if (std::ranges::count(timed_out_recipients_, recipient) == 0) {
        return recipient;
      }
    }
  }
  // They take turns, until one of them can write again.
  return timed_out_recipients_.empty() ? std::nullopt
                                       : std::optional(timed_out_recipients_.front());
}

void BanBackup::select_recipient(const CellSpec& cell, TimePoint now) {
  const bool was_awaited = recipient_ && !has_recipient_timed_out();
  std::erase_if(timed_out_recipients_, [&](const Recipient& recipient) {
    const std::optional<NodeStatus> status = context_.view.find_node_status(recipient.node);
    return !status || status->boot_id != recipient.boot_id;
  });
  set_recipient(find_recipient(cell), was_awaited, now);
}

void BanBackup::set_recipient(std::optional<Recipient> recipient, bool was_awaited, TimePoint now) {
  absl::btree_set<EntryKey> released_keys;
  const bool has_changed = std::exchange(recipient_, recipient) != recipient;
  if (was_awaited && (!recipient || has_recipient_timed_out())) {
    released_keys = unsent_keys_;
    released_keys.insert(sent_keys_.begin(), sent_keys_.end());
  }
  if (has_changed) {
    priority_keys_.merge(sent_keys_);
    sent_keys_.clear();
    if (recipient) {
      // After a boot, its disk may be empty.
      unsent_keys_ = keys_;
      unsent_keys_.insert(priority_keys_.begin(), priority_keys_.end());
    } else {
      unsent_keys_.clear();
      priority_keys_.clear();
    }
  }
  for (const EntryKey key : released_keys) {
    handle_copied_ban_(key, now);
  }
}

void BanBackup::handle_receipt_timeout(const CellSpec& cell, TimePoint now) {
  const bool was_awaited = std::erase(timed_out_recipients_, recipient_.value()) == 0;
  if (was_awaited) {
    spdlog::warn("node {} has not stored the copy of the bans of region \"{}\" within {} ms",
                 context_.view.get_topology().format_node(recipient_->node), cell.region,
                 receipt_wait_duration_ / 1ms);
  }
  timed_out_recipients_.push_back(*recipient_);
  receipt_wait_duration_ = {};
  set_recipient(find_recipient(cell), was_awaited, now);
}

void BanBackup::handle_receipt(NodeId source, uint64_t nonce, TimePoint now) {
  if (recipient_ && recipient_->node == source && nonce == nonce_) {
    std::erase(timed_out_recipients_, *recipient_);
    for (const EntryKey key : std::exchange(sent_keys_, {})) {
      handle_copied_ban_(key, now);
    }
  }
}

void BanBackup::send_copies(const CellSpec& cell, EntryTable& table, TimePoint now) {
  if (!recipient_ || get_next_wakeup() > now) {
    return;
  }
  const Duration round_trip =
      2 * context_.view.find_path_delay(recipient_->node.site).value_or(0ms);
  if (!sent_keys_.empty() && receipt_wait_duration_ >= round_trip + ban_receipt_timeout) {
    // The next call sends to the selected recipient.
    handle_receipt_timeout(cell, now);
    return;
  }
  if (sent_keys_.empty()) {
    nonce_ = context_.random();
    receipt_wait_duration_ = {};
    while (!unsent_keys_.empty() && sent_keys_.size() < context_.config.max_batch_size) {
      const EntryKey key = *(priority_keys_.empty() ? unsent_keys_ : priority_keys_).begin();
      priority_keys_.erase(key);
      unsent_keys_.erase(key);
      sent_keys_.insert(key);
    }
  }
  session_proto::Message message;
  session_proto::BanCopy& copy = *message.mutable_ban_copy();
  copy.set_nonce(nonce_);
  for (const EntryKey key : sent_keys_) {
    if (const RegistrarEntry* entry = table.find_entry(key)) {
      session_proto::Entry& output = *copy.add_entries();
      output.set_stream_name(entry->name.get_text());
      write_ban(entry->ban, output);
    }
  }
  const Duration interval = round_trip + context_.config.heartbeat_interval;
  retransmission_time_ = now + interval;
  receipt_wait_duration_ += interval;
  context_.send_message(recipient_->node, cell, message, now);
}

TimePoint BanBackup::get_next_wakeup() const {
  if (!sent_keys_.empty()) {
    return retransmission_time_;
  }
  return unsent_keys_.empty() ? never : immediately;
}

}  // namespace zephyr
