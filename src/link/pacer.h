#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "wire/datagram.h"

namespace zephyr {

/// A token bucket in bytes. Its balance may become negative by one datagram.
class Pacer {
 public:
  explicit Pacer(TimePoint now) : refill_time_(now) {}

  void refill_tokens(double rate_bps, TimePoint now) {
    bytes_per_second_ = rate_bps / 8;
    const double max_tokens =
        std::max(bytes_per_second_ * to_seconds(max_burst), 2.0 * max_datagram_bytes);
    tokens_ = std::min(tokens_ + bytes_per_second_ * to_seconds(now - refill_time_), max_tokens);
    refill_time_ = now;
  }

  void consume_tokens(size_t bytes) { tokens_ -= static_cast<double>(bytes); }
  void refund_tokens(size_t bytes) { tokens_ += static_cast<double>(bytes); }
  /// Nothing leaves for `duration` after the last refill.
  void pause_sending(Duration duration) {
    tokens_ = std::min(tokens_, 0.0) - bytes_per_second_ * to_seconds(duration);
  }

  [[nodiscard]] bool can_send() const { return tokens_ >= 0; }

  [[nodiscard]] TimePoint get_next_send_time() const {
    return can_send() ? refill_time_
                      : refill_time_ + from_seconds(-tokens_ / bytes_per_second_) + batch_interval;
  }

 private:
  /// Absorbs late wake-ups, and is well below the buffer of a link.
  static constexpr Duration max_burst = 10ms;
  /// A saturated channel sends one batch per interval instead of single datagrams.
  static constexpr Duration batch_interval = 500us;

  double bytes_per_second_ = 0;
  double tokens_ = 0;
  TimePoint refill_time_;
};

}  // namespace zephyr
