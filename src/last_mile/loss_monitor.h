#pragma once

#include <cstdint>

#include "base/clock.h"

namespace zephyr::last_mile {

/// Totals of both directions of a session.
struct LossCounters {
  int64_t packet_count = 0;
  /// Falls when a reordered packet arrives.
  int64_t lost_packet_count = 0;
  uint64_t dropped_message_count = 0;
};

/// Decides when a client tries a tunnel although UDP still answers, as it does behind a rate limit.
class LossMonitor {
 public:
  /// Returns true if heavy packet loss has cost messages in two consecutive intervals.
  bool update_counters(const LossCounters& counters, TimePoint now);
  /// A tunnel that ends early was no better than UDP, so the next attempt backs off.
  void record_tunnel_end(TimePoint start_time, TimePoint now);

 private:
  static constexpr Duration min_backoff = 2s;

  LossCounters start_counters_;
  TimePoint interval_end_time_ = TimePoint::min();
  TimePoint next_attempt_time_ = TimePoint::min();
  Duration backoff_ = min_backoff;
  bool had_harmful_loss_ = false;
};

}  // namespace zephyr::last_mile
