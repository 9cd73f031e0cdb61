#include "forwarding/shard_outbox.h"

#include <bit>

namespace zephyr {
namespace {

/// Only packets may be lost; every other message counts as control traffic.
TrafficClass get_traffic_class(const ShardMessage& message) {
  if (const auto* const outgoing = std::get_if<LanePacket>(&message)) {
    return outgoing->packet.traffic_class;
  }
  if (const auto* const incoming = std::get_if<EgressPacket>(&message)) {
    return incoming->packet.traffic_class;
  }
  if (std::holds_alternative<CodingRequest>(message) ||
      std::holds_alternative<CodedSource>(message)) {
    return TrafficClass::media;
  }
  if (std::holds_alternative<CodedParity>(message)) {
    return TrafficClass::storage;
  }
  // The neighbor retransmits the content of a dropped datagram.
  return std::holds_alternative<MisdirectedDatagram>(message) ? TrafficClass::media
                                                              : TrafficClass::control;
}

/// For `ControlMessage` and `StoragePortMessage`.
template <typename Message>
TrafficClass get_traffic_class(const Message& message) {
  const auto* const packet = std::get_if<Packet>(&message);
  return packet != nullptr ? packet->traffic_class : TrafficClass::control;
}

/// Returns the number of frames replaced.
size_t replace_frames_with_gaps(std::span<ControlMessage> messages) {
  size_t count = 0;
  for (ControlMessage& message : messages) {
    auto* const event = std::get_if<MediaEvent>(&message);
    if (const auto* const frame = std::get_if<FramePtr>(event)) {
      *event = make_frame_gap(**frame, GapReason::overload);
      ++count;
    }
  }
  return count;
}

}  // namespace

void ShardOutbox::flush_messages() {
  for (; pending_shards_ != 0; pending_shards_ &= pending_shards_ - 1) {
    const auto shard = static_cast<ShardIndex>(std::countr_zero(pending_shards_));
    if (deliver_batch(shard_batches_[shard], exchange_.shard_mailboxes[shard])) {
      exchange_.host.wake_shard(shard);
    }
  }
  if (!storage_batch_.messages.empty() &&
      deliver_batch(storage_batch_, exchange_.storage_mailbox)) {
    exchange_.host.wake_storage();
  }
  if (control_batch_.messages.empty()) {
    return;
  }
  if (exchange_.control_mailbox.get_size() >= max_mailbox_size_) {
    dropped_count_ += replace_frames_with_gaps(control_batch_.messages);
  }
  if (deliver_batch(control_batch_, exchange_.control_mailbox)) {
    exchange_.host.wake_control();
  }
}

template <typename Message>
bool ShardOutbox::deliver_batch(Batch<Message>& batch, Mailbox<Message>& mailbox) {
  if (const size_t size = mailbox.get_size(); size >= max_mailbox_size_ / 2) {
    const TrafficClass first_dropped_class =
        size >= max_mailbox_size_ ? TrafficClass::media : TrafficClass::storage;
    dropped_count_ += std::erase_if(batch.messages, [&](const Message& message) {
      return get_traffic_class(message) >= first_dropped_class;
    });
  }
  return mailbox.push_all(batch.messages, std::exchange(batch.is_urgent, false));
}

void ShardOutbox::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("shard_dropped_messages_total",
                   "Packets and frames dropped at the full mailbox of another thread.",
                   dropped_count_);
}

}  // namespace zephyr
