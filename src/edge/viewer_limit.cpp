#include "edge/viewer_limit.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace zephyr {
namespace {

constexpr double max_utilization_for_new_viewers = 0.85;
constexpr double max_utilization_for_resumed_viewers = 0.92;
/// Beyond this, feedback comes too late to spare parity and retransmissions, and clients probe and
/// open tunnels, so the overload sustains itself.
constexpr Duration max_datagram_delay = 120ms;
/// The setup of as many sessions as a worker can serve takes about this long.
constexpr Duration filling_time = 500ms;
constexpr double min_filling_growth = 1.1;
/// Bounds the growth of the limit.
constexpr double min_measured_utilization = 0.1;
/// That of the `LoopMonitor`.
constexpr double handshake_sample_weight = 0.25;

}  // namespace

ViewerLimit::Reservation::Reservation(std::shared_ptr<CostSums> sums, double cost)
    : sums_(std::move(sums)), cost_(cost) {
  sums_->reserved += cost_;
}

ViewerLimit::Reservation::~Reservation() {
  if (sums_) {
    sums_->reserved -= cost_;
    sums_->active -= is_active_ ? cost_ : 0;
  }
}

void ViewerLimit::record_sample(double utilization, Duration datagram_delay,
                                Duration sample_duration) {
  handshake_utilization_ +=
      handshake_sample_weight *
      (to_seconds(std::exchange(handshake_time_, {})) / to_seconds(sample_duration) -
       handshake_utilization_);
  is_exceeded_ =
      !is_filling() && datagram_delay_ > max_datagram_delay && datagram_delay >= datagram_delay_;
  datagram_delay_ = datagram_delay;
  active_costs_.push_back(
      std::max(sums_->active, std::min(std::ranges::min(reserved_costs_), sums_->reserved)));
  reserved_costs_.push_back(sums_->reserved);
  recent_utilizations_.push_back(std::max(utilization - handshake_utilization_, 0.0));
  mean_utilization_ = std::reduce(recent_utilizations_.begin(), recent_utilizations_.end()) /
                      static_cast<double>(recent_utilizations_.size());
  const auto sample_count = std::ssize(recent_utilizations_);
  const double measured_cost =
      std::reduce(active_costs_.begin(), active_costs_.begin() + sample_count) /
      static_cast<double>(sample_count);
  measurements_.push_back({mean_utilization_, measured_cost});
  // The utilization includes all other work, so its ratio to the cost is an upper bound.
  const double total = std::max(mean_utilization_, min_measured_utilization);
  cost_scale_ = measured_cost > total ? total / measured_cost : 1;
  // So is the rest, which in the latest measurements includes the viewers that have just joined.
  other_utilization_ = 1;
  for (const Measurement& measurement : measurements_) {
    other_utilization_ = std::clamp(measurement.utilization - cost_scale_ * measurement.cost, 0.0,
                                    other_utilization_);
  }
}

bool ViewerLimit::is_filling() const {
  return sums_->reserved > min_filling_growth * *(reserved_costs_.end() -
                                                  filling_time / LoopMonitor::sample_interval);
}

bool ViewerLimit::is_reached(bool is_resuming) const {
  return std::max(mean_utilization_, other_utilization_ + cost_scale_ * sums_->reserved) >=
         (is_resuming ? max_utilization_for_resumed_viewers : max_utilization_for_new_viewers);
}

}  // namespace zephyr
