#include "routing/node_assessment.h"

#include <algorithm>

#include "base/overload_thresholds.h"
#include "site/node_impairment.h"

namespace zephyr {
namespace {

/// Exceeds the takeover delay of every node; see `AdvertiserElection`.
constexpr Duration exclusion_period = 250ms;
/// A shorter queue ends before the clients have moved. Within this time the neighbors'
/// advertisements also show whether their other links have it too.
constexpr Duration queue_confirmation_period = 2s;
/// A stall of all links delays both directions, so a one-way queue needs no such advertisement.
constexpr Duration one_way_confirmation_period = 250ms;

std::optional<Restriction> find_delay(const NodeObservations& node) {
  // The clients of a busy node would take its lag to the next one. The site's verdict `is_slow`
  // takes several stalls, so it needs no further confirmation.
  if (node.is_slow && node.health.has_recent_lag && is_lagging(node.health) &&
      node.health.core_load_percent < 100 * overload::recovered_utilization) {
    return Restriction{NodeFault::stalled_host};
  }
  // The queue on a single link may be the neighbor's.
  const Duration period =
      node.links.one_way_queue_count > 1 ? one_way_confirmation_period : queue_confirmation_period;
  if (node.is_slow && node.advertiser_round_trip > max_gateway_excess_delay) {
    return Restriction{NodeFault::site_queue, period};
  }
  // A queue becomes part of a channel's base delay after some minutes.
  if (const std::optional<Duration>& delay = node.links.untimely_queue_delay;
      delay && (node.is_delayed || *delay > max_responsive_queue_delay)) {
    return Restriction{NodeFault::link_queue, period};
  }
  return std::nullopt;
}

/// If the node's own network may have failed, its advertisement would arrive late and replace that
/// of the majority.
std::optional<Restriction> find_network_suspicion(const NodeObservations& node) {
  if (!node.is_omitted && node.has_configured_link && !node.reaches_site_majority &&
      !node.can_reach_gateway && !node.links.has_unsuspected_channel) {
    return Restriction{NodeFault::cut_off};
  }
  if (const std::optional<Duration>& round_trip = node.links.responsive_round_trip;
      node.majority_loss_age &&
      (!round_trip || *node.majority_loss_age < *round_trip + link_failure_margin)) {
    return Restriction{NodeFault::unconfirmed_minority};
  }
  if (node.ambiguous_departure_age && *node.ambiguous_departure_age < link_failure_margin) {
    return Restriction{NodeFault::unconfirmed_departure};
  }
  return std::nullopt;
}

}  // namespace

NodeAssessment assess_node(const NodeObservations& observations) {
  using enum NodeCapability;
  NodeAssessment assessment;
  const std::optional<Restriction> delay = find_delay(observations);
  assessment[std::to_underlying(keep_clients)] = delay;
  // Every packet of such a node passes a gateway, which can serve new clients more directly.
  assessment[std::to_underlying(accept_clients)] =
      observations.have_all_links_failed && observations.can_reach_gateway
          ? Restriction{NodeFault::failed_links}
          : delay;
  if (observations.is_omitted) {
    assessment[std::to_underlying(belong_to_site)] = {NodeFault::omitted, exclusion_period};
  }
  assessment[std::to_underlying(flood_advertisement)] = find_network_suspicion(observations);
  return assessment;
}

void NodeCapabilities::apply_assessment(const NodeAssessment& assessment, TimePoint now) {
  assessment_time_ = now;
  for (size_t index = 0; index < node_capability_count; ++index) {
    const std::optional<Restriction>& restriction = assessment[index];
    losses_[index] =
        restriction ? Loss{restriction->fault,
                           std::min(losses_[index].time, now + restriction->confirmation_period)}
                    : Loss{};
  }
}

std::optional<NodeFault> NodeCapabilities::find_fault(NodeCapability capability) const {
  const Loss& loss = losses_[std::to_underlying(capability)];
  return loss.time <= assessment_time_ ? std::optional(loss.fault) : std::nullopt;
}

bool NodeCapabilities::has_fault(NodeFault fault) const {
  return std::ranges::any_of(losses_, [&](const Loss& loss) {
    return loss.fault == fault && loss.time <= assessment_time_;
  });
}

TimePoint NodeCapabilities::get_next_wakeup() const {
  TimePoint wakeup = never;
  for (const Loss& loss : losses_) {
    wakeup = loss.time > assessment_time_ ? std::min(wakeup, loss.time) : wakeup;
  }
  return wakeup;
}

}  // namespace zephyr
