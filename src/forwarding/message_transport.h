#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <vector>

#include "forwarding/fragment_buffer.h"
#include "forwarding/packet_forwarder.h"
#include "forwarding/recent_id_set.h"

namespace zephyr {

/// Fragments, routes, reassembles and de-duplicates node-to-node messages.
class MessageTransport {
 public:
  /// The references must outlive the transport. `id_flag` is 0 or `storage_port_id_flag`.
  MessageTransport(const ForwardingContext& context, BootId boot_id, DetourPlanner& planner,
                   PacketForwarder& forwarder, uint64_t id_flag = 0);

  /// See `MessageSender::send_message`.
  void send_message(NodeId destination, Service service, Bytes payload, const SendOptions& options,
                    TimePoint now);

  void handle_packet(const Packet& packet, TimePoint now);

  [[nodiscard]] bool has_messages() const { return !messages_.empty(); }
  std::vector<ReceivedMessage> take_messages() { return std::exchange(messages_, {}); }

  void collect_metrics(MetricsSink& sink) const;

 private:
  struct PartialMessage {
    FragmentBuffer buffer;
    size_t size_bytes = 0;
  };

  /// Discards the oldest partial messages while they are expired or the byte limit is exceeded.
  void evict_partial_messages(TimePoint now);
  void complete_message(const BodyPrefix& prefix, const SharedBytes& content);

  ForwardingConfig config_;
  NodeId local_node_;
  DetourPlanner& planner_;
  StorageBacklogs storage_backlogs_;
  PacketForwarder& forwarder_;
  uint64_t id_flag_;
  /// Message ids are this counter, hashed; it starts at a value derived from the node and its boot.
  uint64_t next_message_number_;
  std::vector<ReceivedMessage> messages_;

  absl::flat_hash_map<uint64_t, PartialMessage> partial_messages_;
  /// Deadline and id, in order of the first fragment's arrival.
  std::deque<std::pair<TimePoint, uint64_t>> partial_deadlines_;
  size_t partial_bytes_ = 0;

  RecentIdSet completed_ids_;

  uint64_t sent_count_ = 0;
  uint64_t received_count_ = 0;
  uint64_t incomplete_count_ = 0;
  uint64_t malformed_count_ = 0;
};

}  // namespace zephyr
