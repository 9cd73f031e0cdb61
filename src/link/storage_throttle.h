#pragma once

#include <optional>
#include <utility>

#include "link/pacer.h"

namespace zephyr {

/// Holds storage packets in their channel while a host's network has a queue. The pacing rate is
/// that of the link, which a host may not have, and its queue knows no traffic classes.
class StorageThrottle {
 public:
  /// A round trip passes the queue twice.
  static constexpr Duration max_excess_delay = 60ms;

  explicit StorageThrottle(TimePoint now) : pacer_(now), update_time_(now) {}

  /// After a queue, the limit grows until it reaches `capacity_bps`.
  void update_rate(bool is_queued, double capacity_bps, TimePoint now) {
    const Duration elapsed = now - std::exchange(update_time_, now);
    if (is_queued) {
      rate_bps_ = min_rate_bps;
    } else if (rate_bps_) {
      const double rate_bps =
          *rate_bps_ * std::exp2(to_seconds(elapsed) / to_seconds(doubling_interval));
      rate_bps_ = rate_bps < capacity_bps ? std::optional(rate_bps) : std::nullopt;
    }
    if (rate_bps_) {
      pacer_.refill_tokens(*rate_bps_, now);
    }
  }

  void record_bytes(size_t bytes) { pacer_.consume_tokens(rate_bps_ ? bytes : 0); }

  [[nodiscard]] bool can_send() const { return !rate_bps_ || pacer_.can_send(); }
  /// Requires `!can_send()`.
  [[nodiscard]] TimePoint get_next_send_time() const { return pacer_.get_next_send_time(); }

 private:
  /// Carries a chunk of a segment within the retry interval of its call.
  static constexpr double min_rate_bps = 1e6;
  /// Reaches 1 Gbit/s 1.5 s after a queue.
  static constexpr Duration doubling_interval = 150ms;

  Pacer pacer_;
  TimePoint update_time_;
  std::optional<double> rate_bps_;
};

}  // namespace zephyr
