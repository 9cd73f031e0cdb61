#include "edge/viewer_limit.h"

#include <algorithm>

#include "base/overload_thresholds.h"

namespace zephyr {
namespace {

/// Bounds the growth of the limit.
constexpr double min_utilization = 0.1;

}  // namespace

void ViewerLimit::record_sample(double utilization, size_t viewer_count) {
  recent_viewer_counts_.push_back(viewer_count);
  const auto measured_count = static_cast<double>(std::ranges::min(recent_viewer_counts_));
  const double capacity =
      measured_count * overload::saturated_utilization / std::max(utilization, min_utilization);
  limit_ = std::max(initial_limit, static_cast<size_t>(capacity));
}

}  // namespace zephyr
