#include "site/slow_node_selector.h"

#include <algorithm>
#include <ranges>

#include "base/overload_thresholds.h"

namespace zephyr {
namespace {

/// An impairment counts if it reaches both the percentage and the multiple of a reference.
struct ImpairmentThreshold {
  int percent = 0;
  double factor = 0;

  [[nodiscard]] bool is_reached(int impairment_percent, int reference_percent) const {
    return impairment_percent >= percent && impairment_percent >= factor * reference_percent;
  }
};

constexpr ImpairmentThreshold entry_threshold{min_impairment_percent, 3};
/// A slow node has no streams, so it lags less than it would as an owner.
constexpr ImpairmentThreshold exit_threshold{4, 1.5};

/// A saturated node recovers as soon as its streams have left, and a busy host lags in episodes,
/// so a node's return is damped.
constexpr FlapDamperConfig damper_config{
    .initial_hold_down = 30s, .max_hold_down = 480s, .decay_interval = 120s};

/// One node in this many may be slow, or one in a smaller site. The second limit is for nodes that
/// all lag now: the first also bounds hold-downs, and losses that may be the advertiser's.
constexpr size_t nodes_per_slow_node = 4;
constexpr size_t nodes_per_lagging_node = 2;
/// The remaining owners may reach a mean load of this multiple of the impairment that the move
/// avoids. In a loaded site, a small lag may be the backlog of a failover, which a move would
/// worsen.
constexpr int load_per_impairment = 4;

/// A node that returns from two outages within the first time is fully impaired for the second.
constexpr Duration flap_window = 30s;
constexpr Duration flap_duration = 1s;

struct OwnerSummary {
  int count = 0;
  int total_load_percent = 0;
  /// The lower median.
  int median_percent = 0;
  int max_percent = 0;
  NodeIndex worst_node = 0;
};

OwnerSummary summarize_owners(const std::map<NodeIndex, NodeImpairment>& impairments,
                              const NodeSet& slow_nodes) {
  OwnerSummary summary;
  std::vector<std::pair<int, NodeIndex>> percents;
  for (const auto& [index, impairment] : impairments) {
    if (!slow_nodes[index]) {
      ++summary.count;
      summary.total_load_percent += impairment.core_load_percent;
      percents.emplace_back(impairment.percent, index);
    }
  }
  if (!percents.empty()) {
    std::ranges::sort(percents);
    summary.median_percent = percents[(percents.size() - 1) / 2].first;
    std::tie(summary.max_percent, summary.worst_node) = percents.back();
  }
  return summary;
}

size_t compute_max_slow_count(size_t node_count, size_t nodes_per_member) {
  return std::max<size_t>(node_count / nodes_per_member, 1);
}

/// Returns the slow node with the least impairment if the site may have no further one.
std::optional<NodeIndex> find_displaced_node(const std::map<NodeIndex, NodeImpairment>& impairments,
                                             const NodeSet& slow_nodes) {
  if (slow_nodes.count() < compute_max_slow_count(impairments.size(), nodes_per_slow_node)) {
    return std::nullopt;
  }
  return std::ranges::min_element(impairments, {},
                                  [&](const auto& entry) {
                                    return std::pair(!slow_nodes[entry.first],
                                                     entry.second.percent);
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

void SlowNodeSelector::record_local_outage(NodeIndex local_node) {
  std::erase_if(presences_, [&](const auto& entry) { return entry.first != local_node; });
  presences_[local_node].is_live = false;
}

NodeSet SlowNodeSelector::select_slow_nodes(const std::map<NodeIndex, NodeReport>& reports,
                                            const NodeSet& advertised_nodes, TimePoint now,
                                            const std::map<NodeIndex, InSitePath>& paths) {
  update_presences(reports, now);
  NodeSet flapping_nodes;
  for (const auto& [index, presence] : presences_) {
    flapping_nodes[index] = presence.is_flapping && now < presence.return_time + flap_duration;
  }
  const std::map<NodeIndex, NodeImpairment> impairments =
      assess_impairments(reports, paths, flapping_nodes);
  NodeSet slow_nodes;
  const auto mark_slow = [&](NodeIndex index) {
    Node& node = nodes_.try_emplace(index, now).first->second;
    if (!std::exchange(node.is_slow, true)) {
      node.damper.record_health(false, now);
    }
    slow_nodes.set(index);
  };
  for (const auto& [index, impairment] : impairments) {
    const auto node = nodes_.find(index);
    if (advertised_nodes[index] || (node != nodes_.end() && node->second.is_slow)) {
      mark_slow(index);
    }
  }
  // A successor's own decisions add to the advertised ones, and the site may have lost nodes.
  const size_t max_slow_count = compute_max_slow_count(impairments.size(), nodes_per_lagging_node);
  while (slow_nodes.count() > max_slow_count) {
    const NodeIndex index = *find_displaced_node(impairments, slow_nodes);
    slow_nodes[index] = nodes_.at(index).is_slow = false;
  }

  const OwnerSummary owners = summarize_owners(impairments, slow_nodes);
  const bool are_owners_healthy =
      owners.count > 0 && owners.median_percent < entry_threshold.percent;
  for (auto& [index, node] : nodes_) {
    if (slow_nodes[index]) {
      const bool is_impaired =
          owners.count > 0 &&
          exit_threshold.is_reached(impairments.at(index).percent, owners.median_percent);
      node.damper.record_health(!is_impaired, now);
      node.is_slow = is_impaired || (are_owners_healthy && node.damper.is_withheld(now));
      slow_nodes[index] = node.is_slow;
    }
  }

  const std::optional<NodeIndex> displaced_node = find_displaced_node(impairments, slow_nodes);
  const double max_load_percent = std::min<double>(load_per_impairment * owners.max_percent,
                                                   100 * overload::recovered_utilization);
  if (are_owners_healthy && owners.total_load_percent <= max_load_percent * (owners.count - 1) &&
      entry_threshold.is_reached(owners.max_percent, owners.median_percent)) {
    if (displaced_node &&
        entry_threshold.is_reached(owners.max_percent, impairments.at(*displaced_node).percent)) {
      slow_nodes[*displaced_node] = nodes_.at(*displaced_node).is_slow = false;
      mark_slow(owners.worst_node);
    } else if (!displaced_node || (slow_nodes.count() < max_slow_count &&
                                   is_lagging(reports.at(owners.worst_node).health))) {
      mark_slow(owners.worst_node);
    }
  }
  return slow_nodes;
}

}  // namespace zephyr
