#include "forwarding/copy_budget.h"

#include <cmath>

namespace zephyr {
namespace {

constexpr Duration total_time_constant = 4s;
constexpr Duration total_decay_interval = 100ms;
/// Copies add at most these shares to the originals, so one failure can replay 1 s of them. The
/// lower shares keep the copies of a lower class from using up the budget.
constexpr double max_control_copy_ratio = 0.3;
constexpr double max_media_copy_ratio = 0.25;
constexpr double max_storage_copy_ratio = 0.12;
/// A node that carries little traffic can still copy this much.
constexpr double free_copy_bytes = 1 << 20;

double get_max_copy_ratio(TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::control) {
    return max_control_copy_ratio;
  }
  return traffic_class == TrafficClass::media ? max_media_copy_ratio : max_storage_copy_ratio;
}

}  // namespace

void CopyBudget::record_originals(size_t bytes, TimePoint now) {
  const std::lock_guard lock(mutex_);
  decay_totals(now);
  original_bytes_ += static_cast<double>(bytes);
}

bool CopyBudget::try_charge_copy(size_t bytes, TrafficClass traffic_class, TimePoint now) {
  const std::lock_guard lock(mutex_);
  decay_totals(now);
  const double total_bytes = copied_bytes_ + static_cast<double>(bytes);
  if (total_bytes > get_max_copy_ratio(traffic_class) * original_bytes_ + free_copy_bytes) {
    return false;
  }
  copied_bytes_ = total_bytes;
  return true;
}

void CopyBudget::decay_totals(TimePoint now) {
  if (now < decay_time_ + total_decay_interval) {
    return;
  }
  if (decay_time_ != TimePoint::min()) {
    const double factor =
        std::exp(-to_seconds(now - decay_time_) / to_seconds(total_time_constant));
    original_bytes_ *= factor;
    copied_bytes_ *= factor;
  }
  decay_time_ = now;
}

}  // namespace zephyr
