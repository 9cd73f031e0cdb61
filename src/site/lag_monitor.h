#pragma once

#include <cstdint>

#include "site/node_health.h"

namespace zephyr {

/// How long some datagrams waited to be read.
struct DatagramWaits {
  /// Half the default suspect timeout, and several batch intervals.
  static constexpr Duration max_normal_wait = 30ms;

  void record_datagram(TimePoint arrival_time, TimePoint now) {
    total_wait += now - arrival_time;
    ++datagram_count;
    if (now - arrival_time > max_normal_wait) {
      lag_start = std::min(lag_start, arrival_time);
      lag_end = now;
    }
  }

  [[nodiscard]] bool has_lag() const { return lag_start != never; }

  Duration total_wait{};
  int64_t datagram_count = 0;
  /// The span of the waits above `max_normal_wait`.
  TimePoint lag_start = never;
  TimePoint lag_end;
};

/// Measures the share of the last seconds in which datagrams waited long for a thread, whether that
/// was descheduled, paused or saturated, or waited in the host's network.
class LagMonitor {
 public:
  explicit LagMonitor(TimePoint now) : update_time_(now) {}

  void record_waits(const DatagramWaits& waits) {
    usage_.total_wait += waits.total_wait;
    usage_.datagram_count += waits.datagram_count;
    if (waits.has_lag() && waits.lag_end > update_time_) {
      record_lag(waits.lag_start, waits.lag_end);
    }
  }

  /// Call it periodically with the typical round trip to the other nodes of the site.
  void record_site_round_trip(Duration round_trip_time, TimePoint now);
  void set_core_load(uint8_t load_percent) { usage_.load_percent = load_percent; }

  [[nodiscard]] NodeHealth get_health(TimePoint now) const;
  [[nodiscard]] const CoreUsage& get_usage() const { return usage_; }

 private:
  void record_lag(TimePoint start_time, TimePoint now);
  [[nodiscard]] double get_lag_ratio(TimePoint now) const;

  CoreUsage usage_;
  double lag_ratio_ = 0;
  TimePoint update_time_;
};

}  // namespace zephyr
