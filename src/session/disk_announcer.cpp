#include "session/disk_announcer.h"

namespace zephyr {
namespace {

/// A busy registrar then sends 160 messages per second, and reaches 1,000 nodes in about 6 s.
constexpr size_t max_batch_node_count = 16;

}  // namespace

void DiskAnnouncer::handle_network_change() {
  // The last message to a node that has left may be lost.
  std::erase_if(sent_counters_,
                [&](const auto& sent) { return !context_.view.find_node_status(sent.first); });
  complete_counter_ = 0;
}

bool DiskAnnouncer::try_send_counter(NodeId node, const CellSpec& cell, TimePoint now) {
  const std::optional<NodeStatus> status = context_.view.find_node_status(node);
  if (!status || node == context_.view.get_local_node() || is_record_needed_(node)) {
    return false;
  }
  const std::pair current{status->boot_id, table_.get_voting_counter()};
  if (std::exchange(sent_counters_[node], current) == current) {
    return false;
  }
  session_proto::Message message;
  message.mutable_disk_announcement()->set_boot_id(std::to_underlying(context_.boot_id));
  message.mutable_disk_announcement()->set_value(table_.get_voting_counter());
  context_.send_message(node, cell, message, now);
  return true;
}

void DiskAnnouncer::advance_time(const CellSpec& cell, TimePoint now) {
  if (get_next_wakeup() > now) {
    return;
  }
  next_batch_ = now + context_.config.heartbeat_interval;
  for (const NodeId member : cell.members) {
    try_send_counter(member, cell, now);
  }
  const std::vector<NodeId> nodes = context_.view.get_topology().list_nodes();
  size_t sent_count = 0;
  for (size_t step = 0; step < nodes.size() && sent_count < max_batch_node_count; ++step) {
    sent_count += try_send_counter(nodes[next_node_index_++ % nodes.size()], cell, now) ? 1 : 0;
  }
  if (sent_count < max_batch_node_count) {
    complete_counter_ = table_.get_voting_counter();
  }
}

}  // namespace zephyr
