#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/time.h"
#include "protocols/srt/srt_packet.h"

namespace zephyr {

struct SrtMessage {
  Bytes payload;
  /// When the packet arrived. If it was repaired or reordered: when it would have, by its
  /// timestamp, and no later than any packet that follows it.
  TimePoint arrival_time;
  /// Packets before this one were never received.
  bool follows_loss = false;
};

/// Orders one caller's packets. A packet leaves as soon as all earlier ones have; only a missing
/// packet delays those behind it, for at most the latency. Sequence numbers have no wraps.
/// Sans-I/O.
class SrtReceiveBuffer {
 public:
  /// Both ends are included.
  struct SequenceRange {
    int64_t first = 0;
    int64_t last = 0;

    bool operator==(const SequenceRange&) const = default;
  };

  /// While more than `max_packet_count` packets wait, missing ones are abandoned at once.
  SrtReceiveBuffer(int64_t initial_sequence, Duration latency, size_t max_packet_count)
      : next_sequence_(initial_sequence), latency_(latency), max_packet_count_(max_packet_count) {}

  /// Ignores duplicates and abandoned packets. `now` is later than `arrival_time` if the packet has
  /// waited in the socket.
  void add_packet(int64_t sequence, SrtDataPacket packet, TimePoint arrival_time, TimePoint now);

  /// The sender has discarded the packets up to `last_sequence`.
  void abandon_packets(int64_t last_sequence);

  /// Returns the next message, if it is in order or the wait for its predecessors has ended.
  std::optional<SrtMessage> take_message(TimePoint now);

  /// Returns up to `max_range_count` missing ranges, in order, that are new or were last returned
  /// at `max_request_time` or earlier. Visits no other range and no received packet.
  std::vector<SequenceRange> take_due_requests(TimePoint max_request_time, size_t max_range_count,
                                               TimePoint now);

  /// Every earlier packet was taken or abandoned.
  [[nodiscard]] int64_t get_next_sequence() const { return next_sequence_; }
  /// Follows the newest received packet.
  [[nodiscard]] int64_t get_end_sequence() const {
    return entries_.empty() ? next_sequence_ : entries_.rbegin()->first + 1;
  }
  [[nodiscard]] uint64_t get_lost_packet_count() const { return lost_packet_count_; }

 private:
  /// When the packets directly before an entry were found to be missing, if any are.
  struct Detection {
    /// Of the first packet that arrived behind them.
    TimePoint arrival_time;
    TimePoint read_time;
    TimePoint last_request_time = TimePoint::min();
  };

  struct Entry {
    SrtDataPacket packet;
    Detection detection;
    /// A later packet had arrived first.
    bool is_reordered = false;
  };

  struct TakenPacket {
    TimePoint arrival_time;
    uint32_t timestamp_us = 0;
  };

  using EntryIterator = std::map<int64_t, Entry>::const_iterator;

  /// Returns the first of the missing packets directly before `entry`, or its own sequence number.
  [[nodiscard]] int64_t find_gap_start(EntryIterator entry) const;

  int64_t next_sequence_;
  Duration latency_;
  size_t max_packet_count_;
  std::map<int64_t, Entry> entries_;
  /// The `last_request_time` and the sequence number of each entry that follows missing packets.
  std::set<std::pair<TimePoint, int64_t>> gaps_;
  /// No packet before this one will be retransmitted.
  int64_t first_available_sequence_ = next_sequence_;
  std::optional<TakenPacket> last_packet_;
  uint64_t lost_packet_count_ = 0;
};

}  // namespace zephyr
