#pragma once

#include <optional>

#include "base/time.h"

namespace zephyr {

struct FlapDamperConfig {
  Duration initial_hold_down = 2s;
  Duration max_hold_down = 60s;
  /// Each period of this length in service without a failure halves the next hold-down.
  Duration decay_interval = 30s;
};

/// Withholds a link after each recovery, for a hold-down that doubles with each failure.
class FlapDamper {
 public:
  explicit FlapDamper(FlapDamperConfig config) : config_(config) {}

  /// Records the link's current health. The first recovery after start-up has no hold-down.
  void record_health(bool is_healthy, TimePoint now);

  [[nodiscard]] bool is_withheld(TimePoint now) const;

 private:
  FlapDamperConfig config_;
  /// Empty while the link is unhealthy.
  std::optional<TimePoint> recovery_time_;
  Duration hold_down_{};
};

}  // namespace zephyr
