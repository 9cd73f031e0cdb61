#pragma once

#include "base/metrics.h"
#include "forwarding/shard_exchange.h"

namespace zephyr {

enum class Urgency : uint8_t {
  /// Wakes the receiver.
  prompt,
  /// Waits until the receiver runs for another reason.
  deferred,
};

/// Collects what one shard, or the control part, sends within a node, and passes it on in batches.
class ShardOutbox {
 public:
  /// A mailbox with `max_mailbox_size` messages takes no media, and one with half as many no
  /// storage packets.
  ShardOutbox(ShardExchange& exchange, size_t max_mailbox_size)
      : exchange_(exchange),
        max_mailbox_size_(max_mailbox_size),
        shard_batches_(exchange.shard_mailboxes.size()) {}

  template <typename Message>
  void post_to_shard(ShardIndex shard, Message&& message, Urgency urgency = Urgency::prompt) {
    shard_batches_[shard].add_message(std::forward<Message>(message), urgency);
    pending_shards_ |= uint32_t{1} << shard;
  }

  template <typename Message>
  void post_to_lane(LaneId lane, Message&& message, Urgency urgency = Urgency::prompt) {
    post_to_shard(select_lane_shard(lane, get_shard_count()), std::forward<Message>(message),
                  urgency);
  }

  template <typename Message>
  void post_to_stream(StreamId stream, Message&& message) {
    post_to_shard(select_stream_shard(stream, get_shard_count()), std::forward<Message>(message));
  }

  template <typename Message>
  void post_to_control(Message&& message, Urgency urgency = Urgency::prompt) {
    control_batch_.add_message(std::forward<Message>(message), urgency);
  }

  template <typename Message>
  void post_to_storage(Message&& message, Urgency urgency = Urgency::prompt) {
    storage_batch_.add_message(std::forward<Message>(message), urgency);
  }

  template <typename Message>
  void post_to_all_shards(const Message& message) {
    for (size_t shard = 0; shard < get_shard_count(); ++shard) {
      post_to_shard(shard, message);
    }
  }

  void flush_messages();

  [[nodiscard]] bool is_empty() const {
    return pending_shards_ == 0 && control_batch_.messages.empty() &&
           storage_batch_.messages.empty();
  }
  [[nodiscard]] size_t get_shard_count() const { return shard_batches_.size(); }
  void collect_metrics(MetricsSink& sink) const;

 private:
  template <typename Message>
  struct Batch {
    template <typename Content>
    void add_message(Content&& content, Urgency urgency) {
      messages.emplace_back(std::forward<Content>(content));
      is_urgent |= urgency == Urgency::prompt;
    }

    std::vector<Message> messages;
    bool is_urgent = false;
  };

  /// Returns true if the receiver needs a notification.
  template <typename Message>
  bool deliver_batch(Batch<Message>& batch, Mailbox<Message>& mailbox);

  ShardExchange& exchange_;
  size_t max_mailbox_size_;
  std::vector<Batch<ShardMessage>> shard_batches_;
  /// A bit for each of `shard_batches_` that has messages.
  uint32_t pending_shards_ = 0;
  Batch<ControlMessage> control_batch_;
  Batch<StoragePortMessage> storage_batch_;
  uint64_t dropped_count_ = 0;
};

}  // namespace zephyr
