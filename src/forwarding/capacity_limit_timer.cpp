#include "forwarding/capacity_limit_timer.h"

namespace zephyr {
namespace {

/// A capacity limit below this share of a link cannot relieve the link. Unless the site advertises
/// a bottleneck within the timeout, its cause was a stall of one host.
constexpr double max_unconfirmed_limit_share = 0.05;
constexpr Duration limit_confirmation_timeout = 250ms;
/// An advertised capacity below this share of the configured one is a bottleneck.
constexpr double degraded_capacity_share = 0.98;

bool has_unconfirmed_limit(const Channel& channel, const RouteSnapshot& routes) {
  const ChannelMeasurements measurements = channel.get_measurements();
  if (!measurements.is_capacity_degraded) {
    return false;
  }
  const SiteId site = channel.get_neighbor().site;
  const SiteId local_site = routes.get_local_node().site;
  const LinkSpec* const link = routes.get_topology().find_link(local_site, site);
  const GraphEdge* const edge = routes.get_graph().find_edge(local_site, site);
  const double advertised_bps = edge != nullptr ? edge->state.capacity_bps : 0;
  return link == nullptr ||
         (advertised_bps > degraded_capacity_share * link->capacity_mbps * 1e6 &&
          measurements.capacity_bps < max_unconfirmed_limit_share * advertised_bps);
}

}  // namespace

void CapacityLimitTimer::expire_unconfirmed_limit(Channel& channel, const RouteSnapshot& routes,
                                                  TimePoint now) {
  if (channel.get_counters().capacity_reductions == 0 || !has_unconfirmed_limit(channel, routes)) {
    start_time_ = never;
    return;
  }
  start_time_ = std::min(start_time_, now);
  if (now - start_time_ >= limit_confirmation_timeout) {
    channel.discard_capacity_limit();
  }
}

}  // namespace zephyr
