#pragma once

#include <cstddef>
#include <cstdint>

#include "base/ids.h"
#include "routing/router_config.h"

namespace zephyr {

/// The width of the priority interval of one audience size.
inline constexpr double priority_spread = 0.5;
/// Above the priority of any 32-bit audience.
inline constexpr double max_shed_level = 33;

/// Ranks a stream for shedding: the binary logarithm of its audience, plus a fixed fraction that
/// spreads streams of equal audience over an interval so that some of them can be shed.
double compute_shed_priority(StreamId stream, uint32_t audience);

/// Finds, by feedback, the shed level at which a link's load fits its capacity. The link's site
/// advertises the level, so all ingest nodes shed in one order without knowing each other's
/// streams.
class ShedController {
 public:
  void record_utilization(double utilization, const RouterConfig& config, TimePoint now);

  [[nodiscard]] double get_level() const { return level_; }

 private:
  double level_ = 0;
  TimePoint overload_start_ = never;
  /// The integral of the utilization above 1 since `overload_start_`.
  double backlog_s_ = 0;
  TimePoint sample_time_;
  TimePoint underload_start_ = never;
  TimePoint next_step_time_ = TimePoint::min();
  double last_step_ = 0;
  double last_utilization_ = 0;
};

}  // namespace zephyr
