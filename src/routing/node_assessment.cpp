#include "routing/node_assessment.h"

#include <algorithm>

#include "site/node_impairment.h"

namespace zephyr {
namespace {

/// Exceeds the takeover delay of every node; see `AdvertiserElection`.
constexpr Duration exclusion_period = 250ms;
/// A shorter fault of the links ends before the clients have moved.
constexpr Duration local_fault_confirmation_period = 200ms;
/// Within this time the neighbors' advertisements show whether their other links have it too.
constexpr Duration fault_confirmation_period = 2s;

/// Finds why frames pass this node late, if they would pass another one in time.
std::optional<Restriction> find_delay(const NodeObservations& node) {
  // The site's verdict `is_slow` compares its nodes and takes several stalls, so it needs no
  // confirmation. It outlasts its cause, and a busy node's clients would take its lag along.
  if (node.is_slow && node.health.has_recent_lag && is_lagging(node.health) &&
      !node.health.is_busy) {
    return Restriction{NodeFault::stalled_host};
  }
  if (const std::optional<LinkFault>& fault = node.link_fault) {
    return Restriction{fault->cause, fault->is_local ? local_fault_confirmation_period
                                                     : fault_confirmation_period};
  }
  // Either end may be at fault, and the site's first verdict may name the wrong one.
  if (node.is_slow && node.advertiser_round_trip > max_gateway_excess_delay) {
    return Restriction{NodeFault::stalled_host, fault_confirmation_period};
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
    Loss& loss = losses_[index];
    if (!restriction) {
      loss = {};
      continue;
    }
    loss.fault = restriction->fault;
    loss.start_time = std::min(loss.start_time, now);
    loss.time = std::min(loss.time, loss.start_time + restriction->confirmation_period);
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
