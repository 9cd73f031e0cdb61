#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace zephyr {

/// One feedback packet of a viewer.
struct TransportReport {
  using ReferenceTime = std::chrono::duration<int64_t, std::ratio<64, 1000>>;

  uint16_t base_sequence = 0;
  /// The low 24 bits of a `ReferenceTime` on the viewer's clock.
  uint32_t reference_time = 0;
  /// For each packet from `base_sequence` on, from the reference time; empty for a lost one.
  std::vector<std::optional<Duration>> arrival_offsets;
};

/// `body` follows the two SSRCs. Returns nothing if it is malformed, or if it has more than
/// `max_status_count` packets.
std::optional<TransportReport> parse_transport_report(ByteSpan body, size_t max_status_count);

/// Reports each packet's arrival time to a publisher, whose congestion controller sets the bitrate
/// from them (draft-holmer-rmcat-transport-wide-cc-extensions-01).
class TransportFeedback {
 public:
  /// Keeps a report within one datagram.
  static constexpr int64_t max_reported_packet_count = 300;

  /// Ignores a packet that was already reported as lost.
  void record_arrival(uint16_t sequence, TimePoint arrival_time);

  [[nodiscard]] size_t get_unreported_count() const { return arrival_times_.size(); }

  /// Returns the body of a feedback packet. Requires an unreported packet.
  Bytes create_report();

 private:
  std::map<int64_t, TimePoint> arrival_times_;
  std::optional<int64_t> next_sequence_;
  uint8_t report_count_ = 0;
};

}  // namespace zephyr
