#include "session/ban_backup.h"

namespace zephyr {

void BanBackup::add_ban(EntryKey key) {
  keys_.insert(key);
  if (recipient_) {
    unsent_keys_.insert(key);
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
      return Recipient{node, status->boot_id};
    }
  }
  return std::nullopt;
}

void BanBackup::select_recipient(const CellSpec& cell, TimePoint now) {
  const std::optional<Recipient> recipient = find_recipient(cell);
  if (std::exchange(recipient_, recipient) == recipient) {
    return;
  }
  unsent_keys_.merge(sent_keys_);
  sent_keys_.clear();
  if (recipient) {
    // After a boot, its disk may be empty.
    unsent_keys_ = keys_;
    return;
  }
  for (const EntryKey key : std::exchange(unsent_keys_, {})) {
    handle_copied_ban_(key, now);
  }
}

void BanBackup::handle_receipt(NodeId source, uint64_t nonce, TimePoint now) {
  if (recipient_ && recipient_->node == source && nonce == nonce_) {
    for (const EntryKey key : std::exchange(sent_keys_, {})) {
      handle_copied_ban_(key, now);
    }
  }
}

void BanBackup::send_copies(const CellSpec& cell, EntryTable& table, TimePoint now) {
  if (!recipient_ || get_next_wakeup() > now) {
    return;
  }
  if (sent_keys_.empty()) {
    nonce_ = context_.random();
    while (!unsent_keys_.empty() && sent_keys_.size() < context_.config.max_batch_size) {
      sent_keys_.insert(unsent_keys_.extract(unsent_keys_.begin()));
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
  const Duration delay = context_.view.find_path_delay(recipient_->node.site).value_or(0ms);
  retransmission_time_ = now + 2 * delay + context_.config.heartbeat_interval;
  context_.send_message(recipient_->node, cell, message, now);
}

TimePoint BanBackup::get_next_wakeup() const {
  if (!sent_keys_.empty()) {
    return retransmission_time_;
  }
  return unsent_keys_.empty() ? never : immediately;
}

}  // namespace zephyr
