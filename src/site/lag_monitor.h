#pragma once

#include <cstdint>

#include "site/node_health.h"

namespace zephyr {

/// Measures the share of the last seconds in which datagrams waited long for the core thread,
/// whether that was descheduled, paused or saturated, or waited in the host's network.
class LagMonitor {
 public:
  explicit LagMonitor(TimePoint now) : update_time_(now) {}

  void record_datagram(TimePoint arrival_time, TimePoint now) {
    usage_.total_wait += now - arrival_time;
    ++usage_.datagram_count;
    if (now - arrival_time > max_normal_wait && now > update_time_) {
      record_lag(arrival_time, now);
    }
  }

  /// Call it periodically with the typical round trip to the other nodes of the site.
  void record_site_round_trip(Duration round_trip_time, TimePoint now);
  void set_core_load(uint8_t load_percent) { usage_.load_percent = load_percent; }

  [[nodiscard]] NodeHealth get_health(TimePoint now) const;
  [[nodiscard]] const CoreUsage& get_usage() const { return usage_; }

 private:
  /// Half the default suspect timeout, and several batch intervals.
  static constexpr Duration max_normal_wait = 30ms;

  void record_lag(TimePoint start_time, TimePoint now);
  [[nodiscard]] double get_lag_ratio(TimePoint now) const;

  CoreUsage usage_;
  double lag_ratio_ = 0;
  TimePoint update_time_;
};

}  // namespace zephyr
