#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>

#include "base/time.h"

namespace zephyr {

/// Compares redundant bytes with the original bytes of the last seconds. Limiting their ratio keeps
/// repair from multiplying the traffic of an overloaded network.
class RepairBudget {
 public:
  /// `free_bytes` are available without any original traffic. Totals decay with `time_constant`.
  explicit RepairBudget(double free_bytes, Duration time_constant = 4s)
      : free_bytes_(free_bytes), time_constant_(time_constant) {}

  void record_original(size_t bytes) { original_bytes_ += static_cast<double>(bytes); }
  void record_repair(size_t bytes) { repair_bytes_ += static_cast<double>(bytes); }

  /// How many more redundant bytes keep the ratio at `max_ratio`; 0 if it is exceeded.
  [[nodiscard]] size_t get_available_bytes(double max_ratio) const {
    return static_cast<size_t>(
        std::max(max_ratio * original_bytes_ + free_bytes_ - repair_bytes_, 0.0));
  }

  /// Ages both totals. Cheap to call often.
  void advance_time(TimePoint now) {
    if (now >= decay_time_ + decay_interval) {
      const double factor =
          decay_time_ == TimePoint::min()
              ? 1
              : std::exp(-to_seconds(now - decay_time_) / to_seconds(time_constant_));
      original_bytes_ *= factor;
      repair_bytes_ *= factor;
      decay_time_ = now;
    }
  }

 private:
  static constexpr Duration decay_interval = 100ms;

  double free_bytes_;
  Duration time_constant_;
  double original_bytes_ = 0;
  double repair_bytes_ = 0;
  TimePoint decay_time_ = TimePoint::min();
};

}  // namespace zephyr
