#include "edge/viewer_limit.h"

#include <algorithm>
#include <numeric>

namespace zephyr {
namespace {

constexpr double max_utilization_for_new_viewers = 0.85;
constexpr double max_utilization_for_resumed_viewers = 1;
/// Bounds the growth of the limit.
constexpr double min_measured_utilization = 0.1;

}  // namespace

ViewerLimit::Reservation ViewerLimit::reserve_connection(double cost) {
  *reserved_cost_ += cost;
  return {reserved_cost_.get(), [sum = reserved_cost_, cost](void* /*pointer*/) { *sum -= cost; }};
}

void ViewerLimit::record_sample(double utilization) {
  recent_costs_.push_back(*reserved_cost_);
  recent_utilizations_.push_back(utilization);
  measured_cost_ = std::ranges::min(recent_costs_);
  mean_utilization_ = std::reduce(recent_utilizations_.begin(), recent_utilizations_.end()) /
                      static_cast<double>(recent_utilizations_.size());
}

bool ViewerLimit::is_reached(bool is_resuming) const {
  // The utilization includes all other work, so its ratio to the cost is an upper bound.
  const double utilization = std::max(mean_utilization_, min_measured_utilization);
  const double scale = measured_cost_ > utilization ? utilization / measured_cost_ : 1;
  return mean_utilization_ + scale * (*reserved_cost_ - measured_cost_) >=
         (is_resuming ? max_utilization_for_resumed_viewers : max_utilization_for_new_viewers);
}

}  // namespace zephyr
