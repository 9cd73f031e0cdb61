#pragma once

#include <cstddef>

#include "base/token_bucket.h"

namespace zephyr {

/// Limits the admissions of a worker that has recently refused clients for lack of CPU time.
/// Refused clients keep trying every edge, so all of them would otherwise enter the first one that
/// recovers, before their cost shows in its load. Sans-I/O.
class SlowStart {
 public:
  void record_overload(TimePoint now) { end_time_ = now + duration; }

  /// `client_count` is the number of viewers and publishers that the worker has.
  bool try_admit_client(size_t client_count, TimePoint now) {
    if (now >= end_time_) {
      return true;
    }
    if (budget_.get_debt(now) > max_burst) {
      return false;
    }
    budget_.consume_tokens(growth_time_constant / (client_count + assumed_client_count), now);
    return true;
  }

 private:
  static constexpr Duration duration = 10s;
  /// A viewer costs nothing until its first keyframe, which is about this far away.
  static constexpr Duration growth_time_constant = 2s;
  /// Lets a worker without clients start.
  static constexpr size_t assumed_client_count = 100;
  /// The clients' interval between two attempts.
  static constexpr Duration max_burst = 200ms;

  TimePoint end_time_ = TimePoint::min();
  TokenBucket budget_;
};

}  // namespace zephyr
