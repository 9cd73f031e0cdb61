#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <ranges>
#include <set>
#include <utility>

#include "last_mile/outgoing_message.h"
#include "last_mile/packet_format.h"
#include "last_mile/ring_queue.h"

namespace zephyr::last_mile {

struct QueuedMessage {
  OutgoingMessage content;
  uint64_t index = 0;
  /// Of `content`.
  uint32_t size = 0;
  bool is_drop_notice = false;
  /// A drop notice supersedes the message, so its symbols need no repair.
  bool is_dropped = false;
};

/// The queues of a `SendQueue`. A late notice replaces a message that is already in symbols.
enum class MessageSource : uint8_t { live, bulk, late_notices };

/// Determines the bytes of a symbol: it has a chunk of each of `chunk_count` consecutive messages.
struct SymbolContent {
  /// The low 32 bits of the first message's number in `source`.
  uint32_t first_number = 0;
  /// Into the first message.
  uint32_t offset = 0;
  uint8_t chunk_count = 0;
  MessageSource source = MessageSource::live;
  /// The zeros that follow the chunks.
  uint16_t padding_bytes = 0;

  [[nodiscard]] Lane get_lane() const {
    return source == MessageSource::bulk ? Lane::bulk : Lane::live;
  }
};

/// Returns the message that replaces a dropped one; it may be empty. It must not call the sender.
using DropHandler = std::function<Bytes(const OutgoingMessage& dropped)>;

/// Holds each message until it is delivered and its symbols are released. Cuts the messages into
/// symbols in their order, and replaces those that are dropped by notices. A call that adds or
/// drops a message invalidates the references to messages.
class SendQueue {
 public:
  explicit SendQueue(DropHandler handle_drop) : handle_drop_(std::move(handle_drop)) {}

  void add_message(OutgoingMessage&& message);

  /// Drops the live message `index`, and the video that depends on it, unless it is finished.
  void drop_message(uint64_t index);
  /// Drops the unsent messages at the front whose deadline precedes `arrival_time`.
  void drop_expired_messages(TimePoint arrival_time);

  /// The message of `lane` that the next symbol starts with, or null.
  [[nodiscard]] QueuedMessage* find_next_message(Lane lane) {
    Queue& queue = get_queue(select_source(lane));
    return queue.has_unsent_message() ? &queue.messages[queue.cursor] : nullptr;
  }
  /// The bytes of that message that are in symbols.
  [[nodiscard]] size_t get_next_offset(Lane lane) const {
    return get_queue(select_source(lane)).offset;
  }
  /// Writes the next symbol of `lane`, which has a next message. The symbol has `max_symbol_bytes`
  /// unless it ends its source.
  void cut_symbol(Lane lane, SymbolContent& content, PacketWriter& writer);
  /// Writes the same bytes again.
  void write_symbol(const SymbolContent& content, PacketWriter& writer) const;
  /// Call it once for each symbol, in their order, and then `discard_finished_messages`.
  void release_symbol(const SymbolContent& content) {
    Queue& queue = get_queue(content.source);
    --queue.symbol_count;
    queue.first_referenced_number = content.first_number + content.chunk_count - 1;
  }
  void discard_finished_messages();

  /// The messages of a symbol that is not released.
  [[nodiscard]] auto get_messages(const SymbolContent& content) const {
    return std::views::iota(0U, uint32_t{content.chunk_count}) |
           std::views::transform([this, &content](uint32_t index) -> const QueuedMessage& {
             return get_queue(content.source).messages[content.first_number + index];
           });
  }
  /// True if `message` of `lane` was delivered or dropped, and so needs no repair.
  [[nodiscard]] bool is_finished(const QueuedMessage& message, Lane lane) const {
    return message.is_dropped || (lane == Lane::live && message.index < delivered_count_);
  }

  /// Finishes the live messages whose index is below `count`.
  void set_delivered_count(uint64_t count);

  /// Starts loading the live messages, and the slots of `new_message_count` further ones.
  void prefetch_messages(size_t new_message_count) const;

  [[nodiscard]] size_t get_unsent_bytes(Lane lane) const {
    return unsent_bytes_[std::to_underlying(lane)];
  }
  /// These two count the messages of `Lane::live`.
  [[nodiscard]] uint64_t get_delivered_count() const { return delivered_count_; }
  [[nodiscard]] uint64_t get_added_count() const {
    return get_queue(MessageSource::live).messages.get_end();
  }
  /// The undelivered live messages, and the unsent bulk messages.
  [[nodiscard]] size_t get_message_count() const {
    const Queue& bulk = get_queue(MessageSource::bulk);
    return get_added_count() - delivered_count_ + bulk.messages.get_end() - bulk.cursor;
  }

 private:
  struct Queue {
    [[nodiscard]] bool has_unsent_message() const { return cursor < messages.get_end(); }

    /// By index, except for the late notices.
    RingQueue<QueuedMessage> messages;
    /// The first message that is not wholly in symbols, and its bytes that are.
    uint64_t cursor = 0;
    uint32_t offset = 0;
    /// The symbols that are not released. They refer to no message before the number that follows.
    uint32_t symbol_count = 0;
    uint32_t first_referenced_number = 0;
  };

  [[nodiscard]] Queue& get_queue(MessageSource source) {
    return queues_[std::to_underlying(source)];
  }
  [[nodiscard]] const Queue& get_queue(MessageSource source) const {
    return queues_[std::to_underlying(source)];
  }
  [[nodiscard]] MessageSource select_source(Lane lane) const {
    if (lane == Lane::bulk) {
      return MessageSource::bulk;
    }
    return get_queue(MessageSource::late_notices).has_unsent_message() ? MessageSource::late_notices
                                                                       : MessageSource::live;
  }
  void replace_by_notice(uint64_t index);
  /// Extends `video_index_` to the end of the live messages.
  void update_video_index();
  void remove_from_video_index(const QueuedMessage& message);

  std::array<Queue, 3> queues_;
  uint64_t delivered_count_ = 0;
  /// No unsent message below this index can expire.
  uint64_t expiry_cursor_ = 0;
  std::array<size_t, 2> unsent_bytes_{};
  uint64_t video_index_end_ = 0;
  /// Their video is dropped up to their next keyframe.
  absl::flat_hash_set<uint32_t> interrupted_channels_;
  /// The channel and index of each unfinished video message below `video_index_end_`. Only a drop
  /// extends it, so it costs nothing while every message is on time.
  std::set<std::pair<uint32_t, uint64_t>> video_index_;
  DropHandler handle_drop_;
};

}  // namespace zephyr::last_mile
