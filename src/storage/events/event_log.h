#pragma once

#include "storage/catalog/sorted_store.h"
#include "storage/events/event_types.h"
#include "wire/common_codec.h"

namespace zephyr::storage {

using EventPositions = google::protobuf::RepeatedPtrField<event_pb::Position>;

/// Null if `positions` has none of `node`.
const event_pb::Position* find_position(const EventPositions& positions, NodeId node);

/// One transaction's access to a log of consecutively numbered events, and to its indexes.
class EventLog {
 public:
  enum class Table : char {
    head = 'h',
    events = 'e',
    /// By event id.
    ids = 'i',
    /// By stream name: the event that has opened its running broadcast, or ended its last one.
    open_broadcasts = 'o',
    ended_broadcasts = 'c',
    /// By the id of the outstanding event.
    pending_recordings = 'r',
    /// By stream name and epoch: the facts of `EventService::copy_start`, until they are logged.
    copied_starts = 's',
  };

  struct Identity {
    std::string name;
    NodeId node;
    /// Differs for each boot, and after each loss of the database.
    uint64_t run_id = 0;
    Duration uptime{};
  };

  /// Leaves room in a message for a batch of facts.
  static constexpr size_t max_page_bytes = size_t{120} << 10;
  static constexpr size_t max_page_event_count = 1000;

  EventLog(WriteBuffer& buffer, Identity identity);
  /// Call it at the end of the transaction.
  void save_head();

  [[nodiscard]] event_pb::Head& get_head() { return head_; }
  [[nodiscard]] NodeId get_node() const { return identity_.node; }
  [[nodiscard]] Duration get_uptime() const { return identity_.uptime; }
  [[nodiscard]] uint64_t count_events() const {
    return head_.last_sequence() - head_.trimmed_sequence();
  }

  void append_event(event_pb::Event event);
  /// Returns the last number up to which the log still has the events that it had at `position`.
  /// Empty if the position is of another log, or of a run that a restore has lost.
  [[nodiscard]] std::optional<uint64_t> resolve_position(const event_pb::Position& position) const;
  /// Reads the events after the number `sequence`.
  event_pb::Page read_page(uint64_t sequence, size_t limit);
  /// Erases at most `max_page_event_count` events from the front, while `is_obsolete` holds for an
  /// event and its number. Returns them.
  std::vector<event_pb::Event> trim_events(
      absl::FunctionRef<bool(const event_pb::Event& event, uint64_t sequence)> is_obsolete);

  template <typename Message>
  std::optional<Message> find_value(Table table, std::string_view key) {
    const std::optional<Bytes> value = buffer_.find_value(format_key(table, key));
    return value ? parse_message<Message>(*value) : std::nullopt;
  }
  /// Visits the values from the key `first` on, while `visit` returns true.
  template <typename Message>
  void scan_values(Table table, std::string_view first,
                   absl::FunctionRef<bool(std::string_view key, Message& value)> visit) {
    const size_t prefix_size = format_key(table, "").size();
    buffer_.scan_range(format_key(table, first),
                       format_key(static_cast<Table>(std::to_underlying(table) + 1), ""),
                       [&](std::string_view key, ByteSpan bytes) {
                         std::optional<Message> value = parse_message<Message>(bytes);
                         return !value || visit(key.substr(prefix_size), *value);
                       });
  }
  void write_value(Table table, std::string_view key, const google::protobuf::MessageLite& value) {
    buffer_.write_value(format_key(table, key), serialize_message(value));
  }
  void erase_value(Table table, std::string_view key) {
    buffer_.write_value(format_key(table, key), std::nullopt);
  }

 private:
  [[nodiscard]] std::string format_key(Table table, std::string_view key) const;

  WriteBuffer& buffer_;
  Identity identity_;
  event_pb::Head head_;
  Bytes stored_head_;
};

}  // namespace zephyr::storage
