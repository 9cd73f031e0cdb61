#include "routing/slow_node_selector.h"

#include <algorithm>

namespace zephyr {
namespace {

/// A lag counts if it reaches both the percentage and the multiple of the site's median.
struct LagThreshold {
  int percent = 0;
  double median_factor = 0;

  [[nodiscard]] bool is_reached(int lag_percent, int median_percent) const {
    return lag_percent >= percent && lag_percent >= median_factor * median_percent;
  }
};

constexpr LagThreshold enter_threshold{10, 3};
constexpr LagThreshold exit_threshold{4, 1.5};

/// A saturated node recovers as soon as its streams have left, and a busy host lags in episodes,
/// so a node's return is damped.
constexpr FlapDamperConfig damper_config{
    .initial_hold_down = 30s, .max_hold_down = 480s, .decay_interval = 120s};

/// One node in this many may be slow, or one in a smaller site.
constexpr size_t nodes_per_slow_node = 4;
/// At that limit, a node displaces a slow one if its lag is this many times as high.
constexpr int displacement_factor = 2;
/// The mean core load that the remaining owners may reach.
constexpr int max_owner_load_percent = 80;
/// Above this load a lag must last: it may be the backlog of a failover, which a move would worsen.
constexpr int light_owner_load_percent = 40;
constexpr Duration confirmation_delay = 3s;

struct OwnerSummary {
  int count = 0;
  int total_load_percent = 0;
  /// The lower median.
  int median_lag_percent = 0;
  int max_lag_percent = 0;
  NodeIndex most_lagging_node = 0;
};

OwnerSummary summarize_owners(const std::map<NodeIndex, NodeReport>& reports,
                              const NodeSet& slow_nodes) {
  OwnerSummary summary;
  std::vector<std::pair<int, NodeIndex>> lags;
  for (const auto& [index, report] : reports) {
    if (!slow_nodes[index]) {
      ++summary.count;
      summary.total_load_percent += report.health.core_load_percent;
      lags.emplace_back(report.health.lag_percent, index);
    }
  }
  if (!lags.empty()) {
    std::ranges::sort(lags);
    summary.median_lag_percent = lags[(lags.size() - 1) / 2].first;
    std::tie(summary.max_lag_percent, summary.most_lagging_node) = lags.back();
  }
  return summary;
}

/// Returns the slow node with the least lag if the site may have no further one.
std::optional<NodeIndex> find_displaced_node(const std::map<NodeIndex, NodeReport>& reports,
                                             const NodeSet& slow_nodes) {
  if (slow_nodes.count() < std::max<size_t>(reports.size() / nodes_per_slow_node, 1)) {
    return std::nullopt;
  }
  return std::ranges::min_element(reports, {},
                                  [&](const auto& entry) {
                                    return std::pair(!slow_nodes[entry.first],
                                                     entry.second.health.lag_percent);
                                  })
      ->first;
}

}  // namespace

SlowNodeSelector::Node::Node(TimePoint now) : damper(damper_config) {
  damper.record_health(true, now);
}

NodeSet SlowNodeSelector::select_slow_nodes(const std::map<NodeIndex, NodeReport>& reports,
                                            const NodeSet& advertised_nodes, TimePoint now) {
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

  const OwnerSummary owners = summarize_owners(reports, slow_nodes);
  const bool are_owners_healthy =
      owners.count > 0 && owners.median_lag_percent < enter_threshold.percent;
  for (auto& [index, node] : nodes_) {
    if (slow_nodes[index]) {
      const bool is_lagging =
          owners.count > 0 && exit_threshold.is_reached(reports.at(index).health.lag_percent,
                                                        owners.median_lag_percent);
      node.damper.record_health(!is_lagging, now);
      node.is_slow = is_lagging || (are_owners_healthy && node.damper.is_withheld(now));
      slow_nodes[index] = node.is_slow;
    }
  }

  const std::optional<NodeIndex> displaced_node = find_displaced_node(reports, slow_nodes);
  const auto is_load_below = [&](int percent) {
    return owners.total_load_percent <= percent * (owners.count - 1);
  };
  const bool has_candidate =
      are_owners_healthy && is_load_below(max_owner_load_percent) &&
      enter_threshold.is_reached(owners.max_lag_percent, owners.median_lag_percent) &&
      (!displaced_node || owners.max_lag_percent >
                              displacement_factor * reports.at(*displaced_node).health.lag_percent);
  candidate_time_ = has_candidate ? std::min(candidate_time_, now) : never;
  if (has_candidate &&
      (is_load_below(light_owner_load_percent) || now - candidate_time_ >= confirmation_delay)) {
    mark_slow(owners.most_lagging_node);
    candidate_time_ = never;
    if (displaced_node) {
      slow_nodes[*displaced_node] = nodes_.at(*displaced_node).is_slow = false;
    }
  }
  return slow_nodes;
}

}  // namespace zephyr
