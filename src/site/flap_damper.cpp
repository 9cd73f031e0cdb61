#include "site/flap_damper.h"

#include <algorithm>

namespace zephyr {

void FlapDamper::record_health(bool is_healthy, TimePoint now) {
  if (is_healthy == recovery_time_.has_value()) {
    return;
  }
  if (is_healthy) {
    recovery_time_ = now;
    return;
  }
  const int64_t halving_count =
      std::clamp<int64_t>((now - *recovery_time_ - hold_down_) / config_.decay_interval, 0, 32);
  hold_down_ = std::clamp(2 * hold_down_ / (int64_t{1} << halving_count), config_.initial_hold_down,
                          config_.max_hold_down);
  recovery_time_.reset();
}

bool FlapDamper::is_withheld(TimePoint now) const {
  return recovery_time_ && now < *recovery_time_ + hold_down_;
}

}  // namespace zephyr
