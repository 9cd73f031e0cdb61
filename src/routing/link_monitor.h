#pragma once

#include <limits>

#include "base/ewma.h"
#include "routing/advertisement.h"
#include "routing/shed_controller.h"
#include "site/flap_damper.h"
#include "site/node_report.h"

namespace zephyr {

/// Turns a site's measurements of one outgoing link into the values that it advertises. A value
/// changes only when the measurement has moved far enough to matter for a routing decision.
class LinkMonitor {
 public:
  /// `config` and `histogram`, which is the network's, outlive the monitor.
  LinkMonitor(const RouterConfig& config, const PriorityHistogram& histogram);

  const AdvertisedLink& update_link(const LinkSample& sample, double configured_capacity_bps,
                                    TimePoint now);
  /// The lowest configured capacity of any link of the network.
  void set_min_network_capacity(double capacity_bps) { min_network_capacity_bps_ = capacity_bps; }

 private:
  void update_capacity(const LinkSample& sample, double configured_capacity_bps, Duration elapsed);
  double estimate_demand_ratio(Duration elapsed);
  void update_storage_backlog(double demand_bps, TimePoint now);
  void update_measurements(const LinkSample& sample);

  const RouterConfig& config_;
  const PriorityHistogram& histogram_;
  AdvertisedLink link_;
  double min_network_capacity_bps_ = std::numeric_limits<double>::infinity();
  FlapDamper damper_;
  ShedController shed_controller_;
  std::optional<TimePoint> last_update_;
  Ewma load_bps_;
  /// The time that the link needs for the load which has exceeded its capacity and not expired.
  double backlog_s_ = 0;
  /// Empty while the link is believed to have its configured capacity. It outlasts the estimates of
  /// the channels, which end one by one as streams move between them.
  std::optional<double> degraded_capacity_bps_;
  /// How long the link has delivered more than that.
  Duration excess_duration_{};
  /// Since then, storage packets have filled the link.
  TimePoint storage_saturation_start_ = never;
  TimePoint storage_backlog_end_ = TimePoint::min();
};

}  // namespace zephyr
