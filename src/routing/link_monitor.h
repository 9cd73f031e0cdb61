#pragma once

#include <limits>

#include "base/ewma.h"
#include "routing/advertisement.h"
#include "routing/capacity_estimator.h"
#include "routing/shed_controller.h"
#include "site/flap_damper.h"
#include "site/node_report.h"

namespace zephyr {

/// Turns a site's measurements of one outgoing link into the values that it advertises. A value
/// changes only when the measurement has moved far enough to matter for a routing decision.
class LinkMonitor {
 public:
  /// `config` and `network_histogram` outlive the monitor.
  LinkMonitor(const RouterConfig& config, const PriorityHistogram& network_histogram);

  /// The streams that the link carries. If `histogram` is empty, because the nodes that send them
  /// run release 0.4.0, they are assumed to be like those of the network.
  void set_link_histogram(PriorityHistogram histogram) { link_histogram_ = std::move(histogram); }
  /// As of the last `update_link`.
  [[nodiscard]] double get_load_bps() const { return load_bps_.get_mean(); }

  const AdvertisedLink& update_link(const LinkSample& sample, double configured_capacity_bps,
                                    TimePoint now);
  /// The lowest configured capacity of any link of the network.
  void set_min_network_capacity(double capacity_bps) { min_network_capacity_bps_ = capacity_bps; }
  [[nodiscard]] uint64_t get_capacity_reduction_count() const {
    return capacity_.get_reduction_count();
  }

  /// The next recovery of the link has no hold-down.
  void reset_damping();

 private:
  void update_storage_backlog(double demand_bps, TimePoint now);
  void update_base_delay(Duration measured, TimePoint now);
  void update_measurements(const LinkSample& sample, TimePoint now);

  const RouterConfig& config_;
  const PriorityHistogram& network_histogram_;
  PriorityHistogram link_histogram_;
  AdvertisedLink link_;
  double min_network_capacity_bps_ = std::numeric_limits<double>::infinity();
  FlapDamper damper_;
  ShedController shed_controller_;
  CapacityEstimator capacity_;
  std::optional<TimePoint> last_update_;
  Ewma load_bps_;
  /// Since then, storage packets have filled the link.
  TimePoint base_delay_rise_start_ = never;
  TimePoint storage_saturation_start_ = never;
  TimePoint storage_backlog_end_ = TimePoint::min();
};

}  // namespace zephyr
