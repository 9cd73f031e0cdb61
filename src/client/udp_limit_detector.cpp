#include "client/udp_limit_detector.h"

#include <algorithm>

namespace zephyr {
namespace {

constexpr Duration udp_loss_interval = 500ms;
constexpr uint64_t min_udp_loss_packet_count = 20;
constexpr Duration burst_echo_margin = 100ms;
/// The two differ, so that a path with loss near one of them does not alternate.
constexpr size_t min_echo_count_to_stay = UdpLimitDetector::burst_probe_count / 2;
constexpr size_t min_echo_count_to_return = UdpLimitDetector::burst_probe_count * 3 / 4;

}  // namespace

void UdpLimitDetector::record_packet(uint32_t number) {
  const auto distance = static_cast<int32_t>(number - highest_number_.value_or(number - 1));
  if (distance > 0) {
    highest_number_ = number;
    downlink_.sent += distance;
    downlink_.lost += distance - 1;
  } else if (downlink_.lost > downlink_at_start_.lost) {
    --downlink_.lost;
  }
}

void UdpLimitDetector::record_uplink(uint64_t sent_count, uint64_t lost_count) {
  uplink_ = {sent_count, lost_count};
}

bool UdpLimitDetector::has_heavy_loss(const Counts& start, const Counts& end) {
  // Neither parity nor retransmissions repair the loss of every second packet in time.
  const uint64_t sent_count = end.sent - start.sent;
  return sent_count >= min_udp_loss_packet_count && 2 * (end.lost - start.lost) > sent_count;
}

bool UdpLimitDetector::advance_time(Duration round_trip, TimePoint now) {
  if (now >= burst_end_time_) {
    burst_end_time_ = never;
    is_limited_ = echo_count_ < (is_limited_ ? min_echo_count_to_return : min_echo_count_to_stay);
  }
  if (now < interval_end_time_ || burst_end_time_ != never) {
    return false;
  }
  const bool starts_burst = is_limited_ || has_heavy_loss(downlink_at_start_, downlink_) ||
                            has_heavy_loss(uplink_at_start_, uplink_);
  downlink_at_start_ = downlink_;
  uplink_at_start_ = uplink_;
  if (starts_burst) {
    echo_count_ = 0;
    burst_end_time_ = now + round_trip + burst_echo_margin;
  }
  interval_end_time_ = (starts_burst ? burst_end_time_ : now) + udp_loss_interval;
  return starts_burst;
}

TimePoint UdpLimitDetector::get_next_wakeup() const {
  return std::min(burst_end_time_, is_limited_ ? interval_end_time_ : never);
}

}  // namespace zephyr
