#pragma once

#include <map>

#include "base/message_sender.h"
#include "storage/extent.h"
#include "storage/timer_queue.h"

namespace zephyr::storage {

/// Joins the fragments of the storage messages that exceed `max_message_bytes`. A message with a
/// lost fragment is discarded, and its call repeats it.
class FragmentAssembler {
 public:
  /// Leaves room for the envelope.
  static constexpr size_t max_fragment_bytes = max_message_bytes - 64;
  static constexpr size_t max_fragment_count = 16;

  explicit FragmentAssembler(TimerQueue& timers) : timers_(timers) {}

  /// Returns the message once `bytes` complete it.
  std::optional<Bytes> add_fragment(NodeId source, const pb::Fragment& fragment, ByteSpan bytes,
                                    TimePoint now);
  /// The fragments that were invalid or exceeded the buffer.
  [[nodiscard]] uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  /// The source, and `pb::Fragment::message_id`.
  using MessageKey = std::pair<NodeId, uint64_t>;

  struct Message {
    /// By index; empty until it has arrived.
    std::vector<Bytes> fragments;
    TimerQueue::TimerId expiry_timer;
  };

  void erase_message(const MessageKey& key);

  TimerQueue& timers_;
  std::map<MessageKey, Message> messages_;
  /// Of `messages_`, including the fragments that have not arrived.
  size_t fragment_count_ = 0;
  uint64_t dropped_count_ = 0;
};

}  // namespace zephyr::storage
