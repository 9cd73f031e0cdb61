#pragma once

#include <absl/container/flat_hash_set.h>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <functional>
#include <set>
#include <utility>

#include "last_mile/outgoing_message.h"
#include "last_mile/packet_format.h"
#include "last_mile/ring_queue.h"

namespace zephyr::last_mile {

struct QueuedMessage : boost::intrusive_ref_counter<QueuedMessage, boost::thread_unsafe_counter> {
  QueuedMessage(OutgoingMessage&& message, uint64_t message_index, bool is_notice)
      : lane(message.traits.kind == MessageKind::bulk ? Lane::bulk : Lane::live),
        is_drop_notice(is_notice),
        index(message_index),
        content(std::move(message)) {}

  Lane lane;
  bool is_drop_notice;
  /// The message was delivered or replaced by a drop notice, so its chunks need no repair.
  bool is_finished = false;
  uint64_t index;
  /// The bytes that are in symbols.
  size_t sent_bytes = 0;
  OutgoingMessage content;
};

using MessagePtr = boost::intrusive_ptr<QueuedMessage>;

struct Chunk {
  MessagePtr message;
  uint32_t offset = 0;
  uint32_t length = 0;
};

void write_chunk(PacketWriter& writer, const Chunk& chunk);

/// Returns the message that replaces a dropped one; it may be empty. It must not call the sender.
using DropHandler = std::function<Bytes(const OutgoingMessage& dropped)>;

/// The messages that the receiver has not delivered yet. Cuts them into symbols in their order,
/// and replaces those that are dropped by notices.
class SendQueue {
 public:
  explicit SendQueue(DropHandler handle_drop) : handle_drop_(std::move(handle_drop)) {}

  void add_message(OutgoingMessage&& message);

  /// Also drops the video that depends on `message`. Does nothing if it is finished.
  void drop_message(QueuedMessage& message);
  /// Drops the unsent messages at the front whose deadline precedes `arrival_time`.
  void drop_expired_messages(TimePoint arrival_time);

  /// The message of `lane` that the next symbol starts with, or null.
  [[nodiscard]] QueuedMessage* find_next_message(Lane lane) const;
  /// Appends the chunks of the next symbol to `chunks`, and writes them. Requires a next message.
  void cut_symbol(Lane lane, RingQueue<Chunk>& chunks, PacketWriter& writer);

  /// Finishes the live messages whose index is below `count`.
  void set_delivered_count(uint64_t count);

  [[nodiscard]] size_t get_unsent_bytes(Lane lane) const {
    return unsent_bytes_[std::to_underlying(lane)];
  }
  /// These two count the messages of `Lane::live`.
  [[nodiscard]] uint64_t get_delivered_count() const { return live_.get_begin(); }
  [[nodiscard]] uint64_t get_added_count() const { return live_.get_end(); }
  [[nodiscard]] size_t get_message_count() const { return live_.size() + bulk_.size(); }

 private:
  [[nodiscard]] const MessagePtr* find_next_entry(Lane lane) const;
  void replace_by_notice(uint64_t index);
  /// Extends `video_index_` to the end of `live_`.
  void update_video_index();
  void remove_from_video_index(const QueuedMessage& message);

  DropHandler handle_drop_;
  /// By index.
  RingQueue<MessagePtr> live_;
  /// The first index that is not wholly in symbols.
  uint64_t live_cursor_ = 0;
  /// No unsent message below this index can expire.
  uint64_t expiry_cursor_ = 0;
  /// The unsent notices for messages below `live_cursor_`.
  std::vector<MessagePtr> late_notices_;
  /// The channel and index of each video message of `live_` below `video_index_end_`. Only a drop
  /// extends it, so it costs nothing while every message is on time.
  std::set<std::pair<uint32_t, uint64_t>> video_index_;
  uint64_t video_index_end_ = 0;
  /// Unsent.
  RingQueue<MessagePtr> bulk_;
  /// Their video is dropped up to their next keyframe.
  absl::flat_hash_set<uint32_t> interrupted_channels_;
  std::array<size_t, 2> unsent_bytes_{};
};

}  // namespace zephyr::last_mile
