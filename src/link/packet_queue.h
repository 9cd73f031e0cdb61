#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "link/channel_counters.h"
#include "link/symbol.h"

namespace zephyr {

/// Holds packets until their first transmission, and cuts them into symbols in priority order:
/// control, media by earliest due time, media that has missed its due time or is parity across
/// paths, storage.
class PacketQueue {
 public:
  PacketQueue(size_t max_bytes_per_class, ChannelCounters& counters)
      : max_bytes_per_class_(max_bytes_per_class), counters_(counters) {}

  /// Returns false if the queue of the packet's class is full.
  bool push_packet(OutgoingPacket packet, TimePoint now);

  /// Returns the next symbol, for a datagram that reaches the neighbor at `arrival_time` or later.
  /// Drops the packets that expire before then.
  std::optional<Symbol> pop_symbol(TimePoint arrival_time);

  /// Limits the size of the following symbols.
  void set_symbol_capacity(size_t capacity, TimePoint now);
  [[nodiscard]] size_t get_symbol_capacity() const { return symbol_capacity_; }

  /// Queues a copy of each packet of `symbol`, which exceeds the capacity, unless one was queued.
  void requeue_packets(const Symbol& symbol, TimePoint now);

  /// Drops expired packets from the front of each queue, while nothing can be transmitted.
  void drop_expired_packets(TimePoint arrival_time);

  /// Queues every pending packet again, for a new session. Its symbols start from id 0.
  void requeue_pending_packets();

  /// Restarts the retention of the packets of `symbol`, which the neighbor gets late.
  void renew_retention(const Symbol& symbol, TimePoint now);

  /// Adds the media packets of `symbol` to the result of `take_second_path_packets`.
  void request_second_path(const Symbol& symbol);

  /// See the functions of `Channel`.
  std::vector<OutgoingPacket> copy_pending_packets(TimePoint now);
  std::vector<RetainedPacket> take_retained_packets(TimePoint now);
  std::vector<OutgoingPacket> take_second_path_packets() {
    return std::exchange(second_path_packets_, {});
  }

  /// Bytes that await their first transmission.
  [[nodiscard]] size_t get_queued_bytes(TrafficClass traffic_class) const {
    return queued_bytes_[std::to_underlying(traffic_class)];
  }
  [[nodiscard]] bool is_empty() const {
    return queued_bytes_[0] + queued_bytes_[1] + queued_bytes_[2] == 0;
  }

 private:
  struct MediaEntry {
    TimePoint due_time;
    uint64_t arrival_index = 0;
    PendingPacketPtr pending;

    /// Orders a max-heap by urgency.
    bool operator<(const MediaEntry& other) const {
      return std::tie(due_time, arrival_index) > std::tie(other.due_time, other.arrival_index);
    }
  };

  struct RetentionEntry {
    TimePoint start_time;
    TimePoint end_time;
    PendingPacketPtr pending;
  };

  void retain_packet(const PendingPacketPtr& pending, TimePoint now);
  void requeue_packet(PendingPacket& pending, TimePoint now);
  void enqueue_packet(PendingPacketPtr pending);
  PendingPacketPtr dequeue_packet(TimePoint arrival_time);
  PendingPacketPtr pop_media_heap();
  void prefetch_next_symbol() const;
  void demote_late_media(TimePoint arrival_time);
  /// If the first storage packet is late, drops those with under half the slack of the last one.
  void shorten_storage_queue(TimePoint arrival_time);
  /// If `pending` has expired, removes its last `unsent_bytes` from the totals.
  bool discard_if_expired(const PendingPacket& pending, size_t unsent_bytes, TimePoint time);

  size_t max_bytes_per_class_;
  ChannelCounters& counters_;
  /// Every pending packet, oldest first.
  boost::intrusive::list<PendingPacket, boost::intrusive::constant_time_size<false>> pending_;
  std::deque<PendingPacketPtr> control_;
  std::vector<MediaEntry> media_heap_;
  std::deque<PendingPacketPtr> late_media_;
  std::deque<PendingPacketPtr> storage_;
  /// Oldest first. No entry outlives its packet's deadline by more than one retention.
  std::deque<RetentionEntry> retained_;
  std::vector<OutgoingPacket> second_path_packets_;
  std::array<size_t, 3> queued_bytes_{};
  /// The packet that the previous symbol left unfinished. Its parts use consecutive symbols.
  PendingPacketPtr current_;
  size_t current_offset_ = 0;
  size_t symbol_capacity_ = max_symbol_bytes;
  uint64_t media_count_ = 0;
  uint32_t next_symbol_id_ = 0;
};

}  // namespace zephyr
