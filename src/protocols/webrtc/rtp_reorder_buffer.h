#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocols/webrtc/rtp_packet.h"

namespace zephyr {

struct OrderedPacket {
  RtpHeader header;
  Bytes payload;
  TimePoint arrival_time;
  /// The packet before this one is lost.
  bool follows_loss = false;
};

/// Orders the packets of one source, and lists those to ask for again. Sans-I/O.
class RtpReorderBuffer {
 public:
  /// The buffer stops waiting for a packet that is this far behind the newest one.
  static constexpr int64_t max_sequence_span = 4096;
  static constexpr Duration request_interval = 60ms;
  /// Keeps a NACK within one datagram.
  static constexpr size_t max_request_count = 200;

  /// A packet waits `max_wait` at most for the ones before it.
  explicit RtpReorderBuffer(Duration max_wait) : max_wait_(max_wait) {}

  /// Ignores duplicates, and packets that were already declared lost.
  void insert_packet(const RtpHeader& header, ByteSpan payload, TimePoint arrival_time);

  /// Returns the next packet in sequence order if it need not wait any longer.
  std::optional<OrderedPacket> pop_packet(TimePoint now);

  /// Returns the missing sequence numbers that were not requested within `request_interval`.
  std::vector<uint16_t> collect_requests(TimePoint now);

  /// Returns the timestamps of the frames that have a waiting packet.
  [[nodiscard]] std::set<uint32_t> collect_timestamps() const;

  [[nodiscard]] bool has_packets() const { return !packets_.empty(); }

 private:
  Duration max_wait_;
  std::map<int64_t, OrderedPacket> packets_;
  /// The time of the next request for each missing packet.
  std::map<int64_t, TimePoint> request_times_;
  std::optional<int64_t> next_sequence_;
  int64_t end_sequence_ = 0;
};

}  // namespace zephyr
