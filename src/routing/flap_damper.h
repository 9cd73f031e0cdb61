#pragma once

#include <optional>

#include "routing/router_config.h"

namespace zephyr {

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
