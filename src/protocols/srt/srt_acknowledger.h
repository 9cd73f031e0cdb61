#pragma once

#include <array>

#include "base/time.h"
#include "protocols/srt/srt_packet.h"

namespace zephyr {

/// Creates one connection's acknowledgements (draft-sharabayko-srt, section 3.2.4), and measures
/// what they report. The caller times its retransmissions by the round trip, and encoders adapt
/// their bitrate to it and to the capacity. Sans-I/O.
class SrtAcknowledger {
 public:
  /// `initial_sequence` needs no acknowledgement.
  SrtAcknowledger(int64_t initial_sequence, TimePoint now)
      : last_sequence_(initial_sequence), window_start_time_(now) {}

  void record_data_packet(int64_t sequence, size_t size, TimePoint arrival_time);
  /// The caller has answered the acknowledgement `number`.
  void handle_reply(uint32_t number, TimePoint arrival_time);

  /// Acknowledges the packets before `next_sequence`. Empty if the caller has confirmed that, or
  /// can still do so.
  std::optional<SrtControlPacket> create_acknowledgement(int64_t next_sequence, TimePoint now);

  [[nodiscard]] Duration get_retransmission_timeout() const {
    return round_trip_time_ + 4 * round_trip_variation_;
  }

 private:
  struct SentAcknowledgement {
    uint32_t number = 0;
    TimePoint time;
  };

  [[nodiscard]] uint64_t estimate_capacity_packets_per_second() const;

  int64_t last_sequence_;
  uint32_t last_number_ = 0;
  bool is_confirmed_ = true;
  /// A ring by number, which covers 2.5 s.
  std::array<SentAcknowledgement, 256> sent_acknowledgements_;
  /// The protocol prescribes the initial values.
  Duration round_trip_time_ = 100ms;
  Duration round_trip_variation_ = 50ms;
  bool has_round_trip_sample_ = false;

  TimePoint window_start_time_;
  uint64_t window_packet_count_ = 0;
  uint64_t window_byte_count_ = 0;
  uint64_t packets_per_second_ = 0;
  uint64_t bytes_per_second_ = 0;

  /// The sequence number and arrival time of the last data packet.
  std::optional<std::pair<int64_t, TimePoint>> last_arrival_;
  /// A ring of the intervals within the latest packet pairs.
  std::array<Duration, 16> pair_intervals_{};
  size_t pair_count_ = 0;
};

}  // namespace zephyr
