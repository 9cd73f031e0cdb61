#pragma once

#include <algorithm>

#include "base/time.h"

namespace zephyr {

/// A rate limit in the form of the generic cell rate algorithm (GCRA). Tokens are measured in the
/// time that their refill takes, so the only state is the time at which the bucket is full again:
/// the caller supplies the rate in each `cost`, and the bucket's size as `burst`.
class TokenBucket {
 public:
  /// Always succeeds; the debt may exceed the burst.
  void consume_tokens(Duration cost, TimePoint now) {
    refill_time_ = std::max(refill_time_, now) + cost;
  }

  /// Cancels any debt beyond `max_debt`.
  void limit_debt(Duration max_debt, TimePoint now) {
    refill_time_ = std::min(refill_time_, now + max_debt);
  }

  /// The time from `now` until the bucket is full.
  [[nodiscard]] Duration get_debt(TimePoint now) const { return std::max(refill_time_, now) - now; }

  /// When the debt has fallen to `burst`; `TimePoint::min()` for an unused bucket.
  [[nodiscard]] TimePoint get_ready_time(Duration burst) const {
    return std::max(refill_time_, TimePoint::min() + burst) - burst;
  }

 private:
  TimePoint refill_time_ = TimePoint::min();
};

}  // namespace zephyr
