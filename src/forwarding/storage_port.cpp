#include "forwarding/storage_port.h"

namespace zephyr {

StoragePort::StoragePort(const BackboneConfig& config, BootId boot_id, ShardExchange& exchange)
    : context_(config, exchange),
      transport_(context_, boot_id, context_.routes.get_planner(), forwarder_,
                 storage_port_id_flag) {}

void StoragePort::poll_mailbox() {
  context_.exchange.storage_mailbox.pop_all(messages_);
  context_.routes.update_snapshot();
  for (const StoragePortMessage& message : messages_) {
    if (const auto* const change = std::get_if<LaneStatusChange>(&message)) {
      context_.neighbors.apply_change(*change);
    } else if (const auto* const settings = std::get_if<NeighborSettings>(&message)) {
      context_.neighbors.apply_settings(*settings);
    }
  }
}

std::vector<ReceivedMessage> StoragePort::reassemble_messages(TimePoint now) {
  for (const StoragePortMessage& message : messages_) {
    if (const auto* const packet = std::get_if<Packet>(&message)) {
      transport_.handle_packet(*packet, now);
    }
  }
  messages_.clear();
  std::vector<ReceivedMessage> storage_messages;
  for (ReceivedMessage& message : transport_.take_messages()) {
    if (message.service == Service::storage) {
      storage_messages.push_back(std::move(message));
    } else {
      context_.outbox.post_to_control(std::move(message));
    }
  }
  return storage_messages;
}

void StoragePort::collect_metrics(MetricsSink& sink) const {
  context_.outbox.collect_metrics(sink);
  forwarder_.collect_metrics(sink);
  transport_.collect_metrics(sink);
}

}  // namespace zephyr
