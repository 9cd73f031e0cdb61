#pragma once

#include <optional>

#include "base/time.h"

namespace zephyr {

/// Decides whether the network limits the rate of a session's UDP packets so far that TCP is the
/// better path. Keepalives and single probes pass such a limit, so heavy loss is followed by a
/// burst of small probes. A slow link or a past outage lets those through, and a limit does not.
/// Sans-I/O.
class UdpLimitDetector {
 public:
  static constexpr size_t burst_probe_count = 48;

  /// `number` is that of a session packet from the edge.
  void record_packet(uint32_t number);
  /// The totals of the session's packets toward the edge.
  void record_uplink(uint64_t sent_count, uint64_t lost_count);
  void record_echo() { ++echo_count_; }

  /// Returns true if the caller must send `burst_probe_count` probes now.
  bool advance_time(Duration round_trip, TimePoint now);

  [[nodiscard]] TimePoint get_next_wakeup() const;
  [[nodiscard]] bool is_limited() const { return is_limited_; }

 private:
  struct Counts {
    uint64_t sent = 0;
    uint64_t lost = 0;
  };

  [[nodiscard]] static bool has_heavy_loss(const Counts& start, const Counts& end);

  std::optional<uint32_t> highest_number_;
  Counts downlink_;
  Counts uplink_;
  Counts downlink_at_start_;
  Counts uplink_at_start_;
  TimePoint interval_end_time_;
  /// Set while the echoes of a burst are counted.
  TimePoint burst_end_time_ = never;
  size_t echo_count_ = 0;
  bool is_limited_ = false;
};

}  // namespace zephyr
