#include "site/slow_node_selector.h"

#include <algorithm>
#include <ranges>

#include "base/overload_thresholds.h"

namespace zephyr {
namespace {

/// A lag counts if it reaches both the percentage and the multiple of a reference lag.
struct LagThreshold {
  int percent = 0;
  double factor = 0;

  [[nodiscard]] bool is_reached(int lag_percent, int reference_percent) const {
    return lag_percent >= percent && lag_percent >= factor * reference_percent;
  }
};

constexpr LagThreshold lag_threshold{SlowNodeSelector::min_lag_percent, 3};
/// A slow node has no streams, so it lags less than it would as an owner.
constexpr LagThreshold exit_threshold{4, 1.5};

/// A saturated node recovers as soon as its streams have left, and a busy host lags in episodes,
/// so a node's return is damped.
constexpr FlapDamperConfig damper_config{
    .initial_hold_down = 30s, .max_hold_down = 480s, .decay_interval = 120s};

/// One node in this many may be slow, or one in a smaller site.
constexpr size_t nodes_per_slow_node = 4;
/// The remaining owners may reach a mean load of this multiple of the lag that the move avoids. In
/// a loaded site, a small lag may be the backlog of a failover, which a move would worsen.
constexpr int load_per_lag = 4;

/// A node that returns from two outages within the first time counts as lagging for the second.
constexpr Duration flap_window = 30s;
constexpr Duration flap_lag_duration = 1s;

struct OwnerSummary {
  int count = 0;
  int total_load_percent = 0;
  /// The lower median.
  int median_lag_percent = 0;
  int max_lag_percent = 0;
  NodeIndex most_lagging_node = 0;
};

OwnerSummary summarize_owners(const std::map<NodeIndex, NodeHealth>& reports,
                              const NodeSet& slow_nodes) {
  OwnerSummary summary;
  std::vector<std::pair<int, NodeIndex>> lags;
  for (const auto& [index, report] : reports) {
    if (!slow_nodes[index]) {
      ++summary.count;
      summary.total_load_percent += report.core_load_percent;
      lags.emplace_back(report.lag_percent, index);
    }
  }
  if (!lags.empty()) {
    std::ranges::sort(lags);
    summary.median_lag_percent = lags[(lags.size() - 1) / 2].first;
    std::tie(summary.max_lag_percent, summary.most_lagging_node) = lags.back();
  }
  return summary;
}

size_t compute_max_slow_count(size_t node_count) {
  return std::max<size_t>(node_count / nodes_per_slow_node, 1);
}

/// Returns the slow node with the least lag if the site may have no further one.
std::optional<NodeIndex> find_displaced_node(const std::map<NodeIndex, NodeHealth>& reports,
                                             const NodeSet& slow_nodes) {
  if (slow_nodes.count() < compute_max_slow_count(reports.size())) {
    return std::nullopt;
  }
  return std::ranges::min_element(reports, {},
                                  [&](const auto& entry) {
                                    return std::pair(!slow_nodes[entry.first],
                                                     entry.second.lag_percent);
                                  })
      ->first;
}

}  // namespace

SlowNodeSelector::Node::Node(TimePoint now) : damper(damper_config) {
  damper.record_health(true, now);
}

void SlowNodeSelector::update_presences(const std::map<NodeIndex, NodeReport>& reports,
                                        TimePoint now) {
  for (auto& [index, presence] : presences_) {
    presence.is_live &= reports.contains(index);
  }
  for (const auto& [index, report] : reports) {
    Presence& presence = presences_[index];
    if (presence.boot_id != report.status.boot_id) {
      presence = {.boot_id = report.status.boot_id};
    } else if (!std::exchange(presence.is_live, true)) {
      presence.is_flapping = now < std::exchange(presence.return_time, now) + flap_window;
    }
  }
}

std::map<NodeIndex, NodeHealth> SlowNodeSelector::assess_health(
    const std::map<NodeIndex, NodeReport>& reports,
    const std::map<NodeIndex, uint8_t>& path_loss_percents, TimePoint now) const {
  // The loss that all paths share is the advertiser's. One path does not tell which end is at
  // fault.
  const bool can_attribute_loss = path_loss_percents.size() > 1;
  const int shared_loss_percent =
      can_attribute_loss ? std::ranges::min(path_loss_percents | std::views::values) : 0;
  std::map<NodeIndex, NodeHealth> healths;
  for (const auto& [index, report] : reports) {
    const auto path_loss = path_loss_percents.find(index);
    int loss_percent = shared_loss_percent;
    if (path_loss != path_loss_percents.end()) {
      loss_percent = can_attribute_loss && shared_loss_percent == 0 ? path_loss->second : 0;
    }
    const Presence& presence = presences_.at(index);
    const bool is_flapping = presence.is_flapping && now < presence.return_time + flap_lag_duration;
    NodeHealth& health = healths[index] = report.health;
    health.lag_percent = is_flapping ? 100 : std::max<int>(health.lag_percent, loss_percent);
  }
  return healths;
}

NodeSet SlowNodeSelector::select_slow_nodes(const std::map<NodeIndex, NodeReport>& node_reports,
                                            const NodeSet& advertised_nodes, TimePoint now,
                                            const std::map<NodeIndex, uint8_t>& path_loss_percents,
                                            std::optional<NodeIndex> delayed_node) {
  update_presences(node_reports, now);
  std::map<NodeIndex, NodeHealth> reports = assess_health(node_reports, path_loss_percents, now);
  // No third node can relay around that path, so one node must own all streams.
  if (delayed_node && summarize_owners(reports, NodeSet().set(*delayed_node)).max_lag_percent <
                          lag_threshold.percent) {
    reports.at(*delayed_node).lag_percent = 100;
  }
  NodeSet slow_nodes;
  const auto mark_slow = [&](NodeIndex index) {
    Node& node = nodes_.try_emplace(index, now).first->second;
    if (!std::exchange(node.is_slow, true)) {
      node.damper.record_health(false, now);
    }
    slow_nodes.set(index);
  };
  for (const auto& [index, report] : reports) {
    const auto node = nodes_.find(index);
    if (advertised_nodes[index] || (node != nodes_.end() && node->second.is_slow)) {
      mark_slow(index);
    }
  }
  // A successor's own decisions add to the advertised ones, and the site may have lost nodes.
  while (slow_nodes.count() > compute_max_slow_count(reports.size())) {
    const NodeIndex index = *find_displaced_node(reports, slow_nodes);
    slow_nodes[index] = nodes_.at(index).is_slow = false;
  }

  const OwnerSummary owners = summarize_owners(reports, slow_nodes);
  const bool are_owners_healthy =
      owners.count > 0 && owners.median_lag_percent < lag_threshold.percent;
  for (auto& [index, node] : nodes_) {
    if (slow_nodes[index]) {
      const bool is_lagging =
          owners.count > 0 &&
          exit_threshold.is_reached(reports.at(index).lag_percent, owners.median_lag_percent);
      node.damper.record_health(!is_lagging, now);
      node.is_slow = is_lagging || (are_owners_healthy && node.damper.is_withheld(now));
      slow_nodes[index] = node.is_slow;
    }
  }

  const std::optional<NodeIndex> displaced_node = find_displaced_node(reports, slow_nodes);
  const double max_load_percent = std::min<double>(load_per_lag * owners.max_lag_percent,
                                                   100 * overload::recovered_utilization);
  if (are_owners_healthy && owners.total_load_percent <= max_load_percent * (owners.count - 1) &&
      lag_threshold.is_reached(owners.max_lag_percent, owners.median_lag_percent) &&
      (!displaced_node ||
       lag_threshold.is_reached(owners.max_lag_percent, reports.at(*displaced_node).lag_percent))) {
    mark_slow(owners.most_lagging_node);
    if (displaced_node) {
      slow_nodes[*displaced_node] = nodes_.at(*displaced_node).is_slow = false;
    }
  }
  return slow_nodes;
}

}  // namespace zephyr
