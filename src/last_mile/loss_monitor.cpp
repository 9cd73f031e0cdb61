#include "last_mile/loss_monitor.h"

#include <algorithm>
#include <utility>

#include "last_mile/capacity_estimator.h"

namespace zephyr::last_mile {
namespace {

/// The loss of an outage, or of a start above the link's rate, shows within one such interval.
constexpr Duration min_interval = 1s;
constexpr int64_t min_interval_packet_count = 20;
constexpr Duration min_useful_tunnel_duration = 5s;
constexpr Duration max_backoff = 5min;
constexpr int backoff_factor = 4;

}  // namespace

bool LossMonitor::update_counters(const LossCounters& counters, TimePoint now) {
  const int64_t packet_count = counters.packet_count - start_counters_.packet_count;
  if (now < interval_end_time_ || packet_count < min_interval_packet_count) {
    return false;
  }
  interval_end_time_ = now + min_interval;
  const LossCounters start = std::exchange(start_counters_, counters);
  const bool has_harmful_loss =
      counters.dropped_message_count > start.dropped_message_count &&
      static_cast<double>(counters.lost_packet_count - start.lost_packet_count) >
          CapacityEstimator::heavy_loss_ratio * static_cast<double>(packet_count);
  return std::exchange(had_harmful_loss_, has_harmful_loss) && has_harmful_loss &&
         now >= next_attempt_time_;
}

void LossMonitor::record_tunnel_end(TimePoint start_time, TimePoint now) {
  if (now - start_time >= min_useful_tunnel_duration) {
    backoff_ = min_backoff;
  }
  next_attempt_time_ = now + backoff_;
  backoff_ = std::min(backoff_ * backoff_factor, max_backoff);
}

}  // namespace zephyr::last_mile
