#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "link/channel_counters.h"
#include "link/symbol.h"

namespace zephyr {

/// Holds packets until their first transmission, and cuts them into symbols in priority order:
/// control, media by earliest due time, media that has missed its due time or is parity across
/// paths, expedited storage, storage. During an overload, media is ordered by `shed_priority`, so
/// the streams that fit the capacity wait for no other one.
class PacketQueue {
 public:
  PacketQueue(size_t max_bytes_per_class, ChannelCounters& counters)
      : max_bytes_per_class_(max_bytes_per_class), counters_(counters) {}

  /// Returns false if the queue of the packet's class is full.
  bool push_packet(OutgoingPacket packet, TimePoint now);

  /// Returns the next symbol, for a datagram that reaches the neighbor at `arrival_time` or later.
  /// Drops the packets that expire before then.
  std::optional<Symbol> pop_symbol(TimePoint arrival_time);

  /// Starts or ends an overload.
  void set_overloaded(bool is_overloaded);
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_; }
  /// During an overload, the `shed_priority` of the next media packet; otherwise 0.
  [[nodiscard]] float get_next_shed_priority() const {
    return media_heap_.empty() ? 0 : media_heap_.front().shed_priority;
  }
  /// Whether the next media packet is an original that is due before `due_time`.
  [[nodiscard]] bool has_urgent_original(TimePoint due_time) const {
    return !media_heap_.empty() && media_heap_.front().due_time < due_time &&
           !media_heap_.front().pending->packet.is_replay;
  }
  /// During an overload, sheds the media that is due before `due_time` and has a lower priority
  /// than all that has been sent since the previous call, and the media beyond half the queue's
  /// limit. `lost_symbols` await their retransmission, and are shed by the first rule too.
  void shed_starved_media(TimePoint due_time, std::deque<Symbol>& lost_symbols);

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
  std::vector<OutgoingPacket> take_shed_packets() { return std::exchange(shed_packets_, {}); }

  /// Bytes that await their first transmission.
  [[nodiscard]] size_t get_queued_bytes(TrafficClass traffic_class) const {
    return queued_bytes_[std::to_underlying(traffic_class)];
  }
  [[nodiscard]] bool is_empty() const {
    return queued_bytes_[0] + queued_bytes_[1] + queued_bytes_[2] == 0;
  }

 private:
  struct MediaEntry {
    /// 0 outside an overload.
    float shed_priority = 0;
    TimePoint due_time;
    uint64_t arrival_index = 0;
    PendingPacketPtr pending;

    /// Orders a max-heap by urgency.
    bool operator<(const MediaEntry& other) const {
      return std::tie(other.shed_priority, due_time, arrival_index) >
             std::tie(shed_priority, other.due_time, other.arrival_index);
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
  void shed_queued_packet(PendingPacket& pending);
  void record_shed_packet(PendingPacket& pending);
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
  std::deque<PendingPacketPtr> expedited_storage_;
  std::deque<PendingPacketPtr> storage_;
  /// Oldest first. No entry outlives its packet's deadline by more than one retention.
  std::deque<RetentionEntry> retained_;
  std::vector<OutgoingPacket> second_path_packets_;
  std::vector<OutgoingPacket> shed_packets_;
  std::array<size_t, 3> queued_bytes_{};
  bool is_overloaded_ = false;
  /// The lowest of the media that has left the queue since `shed_starved_media`.
  float min_sent_priority_ = max_shed_priority;
  /// The packet that the previous symbol left unfinished. Its parts use consecutive symbols.
  PendingPacketPtr current_;
  size_t current_offset_ = 0;
  size_t symbol_capacity_ = max_symbol_bytes;
  uint64_t media_count_ = 0;
  uint32_t next_symbol_id_ = 0;
};

}  // namespace zephyr
