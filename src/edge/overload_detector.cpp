#include "edge/overload_detector.h"

#include <algorithm>

namespace zephyr {
namespace {

/// A worker is saturated once it has been this busy for a second with no coalescing left to add,
/// and until its utilization falls below the second value.
constexpr double saturated_utilization = 0.9;
constexpr double recovered_utilization = 0.8;
constexpr int min_busy_sample_count = 1s / OverloadDetector::sample_interval;

/// Bounds the growth of the viewer limit.
constexpr double min_utilization = 0.1;

}  // namespace

void OverloadDetector::record_sample(double utilization, bool can_reduce_cost,
                                     size_t viewer_count) {
  const bool is_busy = utilization > saturated_utilization && !can_reduce_cost;
  busy_sample_count_ = is_busy ? busy_sample_count_ + 1 : 0;
  is_saturated_ = is_saturated_ ? utilization > recovered_utilization
                                : busy_sample_count_ >= min_busy_sample_count;

  recent_viewer_counts_.push_back(viewer_count);
  const auto measured_count = static_cast<double>(std::ranges::min(recent_viewer_counts_));
  const double capacity =
      measured_count * saturated_utilization / std::max(utilization, min_utilization);
  viewer_limit_ = std::max(initial_viewer_limit, static_cast<size_t>(capacity));
}

}  // namespace zephyr
