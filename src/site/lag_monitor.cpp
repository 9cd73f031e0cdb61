#include "site/lag_monitor.h"

#include <algorithm>
#include <cmath>

namespace zephyr {
namespace {

constexpr Duration time_constant = 4s;
/// One pause of any length adds at most 7.5%, which makes no node slow.
constexpr Duration max_sample = 300ms;

}  // namespace

void LagMonitor::record_site_round_trip(Duration round_trip_time, TimePoint now) {
  if (round_trip_time > 2 * DatagramWaits::max_normal_wait && now > update_time_) {
    record_lag(now - round_trip_time, now);
  }
}

NodeHealth LagMonitor::get_health(TimePoint now) const {
  return {static_cast<uint8_t>(100 * std::min(get_lag_ratio(now), 1.0)), usage_.load_percent};
}

void LagMonitor::record_lag(TimePoint start_time, TimePoint now) {
  const Duration sample = std::min(now - std::max(start_time, update_time_), max_sample);
  lag_ratio_ = get_lag_ratio(now) + to_seconds(sample) / to_seconds(time_constant);
  update_time_ = now;
}

double LagMonitor::get_lag_ratio(TimePoint now) const {
  return lag_ratio_ * std::exp(-to_seconds(now - update_time_) / to_seconds(time_constant));
}

}  // namespace zephyr
