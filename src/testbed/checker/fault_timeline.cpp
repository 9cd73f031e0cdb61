#include "testbed/checker/fault_timeline.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <queue>

#include "topology/cell_map.h"

namespace zephyr {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();

/// Dijkstra's algorithm from every site, over the links that lose at most `max_loss_percent`.
std::vector<PathTree> compute_path_trees(const Scenario& scenario,
                                         const std::vector<LinkModel>& directions,
                                         const SiteSet& running_sites, double max_loss_percent) {
  const auto is_usable = [&](DirectionIndex direction) {
    return running_sites.contains(scenario.get_source_site(direction)) &&
           !directions[direction].is_failed() &&
           directions[direction].get_conditions().loss_percent <= max_loss_percent;
  };
  const size_t site_count = scenario.sites.size();
  std::vector<std::vector<DirectionIndex>> outgoing(site_count);
  for (DirectionIndex direction = 0; direction < directions.size(); ++direction) {
    if (is_usable(direction) && is_usable(direction ^ 1)) {
      outgoing[std::to_underlying(scenario.get_source_site(direction))].push_back(direction);
    }
  }
  std::vector<PathTree> trees(site_count);
  for (size_t root = 0; root < site_count; ++root) {
    PathTree& tree = trees[root];
    tree.delay_ms.assign(site_count, infinity);
    tree.last_hop.resize(site_count);
    tree.delay_ms[root] = 0;
    using Candidate = std::pair<double, size_t>;
    std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> queue;
    for (queue.emplace(0, root); !queue.empty();) {
      const auto [delay_ms, site] = queue.top();
      queue.pop();
      for (const DirectionIndex direction : outgoing[site]) {
        const size_t next = std::to_underlying(scenario.get_destination_site(direction));
        const double next_delay_ms = delay_ms + directions[direction].get_conditions().delay_ms;
        if (next_delay_ms < tree.delay_ms[next]) {
          tree.delay_ms[next] = next_delay_ms;
          tree.last_hop[next] = direction;
          queue.emplace(next_delay_ms, next);
        }
      }
    }
  }
  return trees;
}

/// `recovery_times` holds the end of each node's pause, or `Duration::max()` for a dead node.
void apply_node_event(const ScenarioEvent& event, std::map<NodeId, Duration>& recovery_times) {
  for (const NodeId node : event.nodes) {
    if (event.is_kill_event()) {
      recovery_times[node] = Duration::max();
    } else if (event.is_pause_event()) {
      recovery_times[node] = std::max(recovery_times[node], event.time + event.duration);
    } else if (event.is_graceful) {
      recovery_times.erase(node);
    } else if (event.is_restart_event()) {
      // Restarting a running node kills it first, which is a failure of its clients' edge.
      recovery_times[node] = event.time + (recovery_times[node] > event.time ? 0ms : 1ms);
    }
  }
}

}  // namespace

FaultPhase::FaultPhase(const Scenario& scenario, Duration begin,
                       const std::vector<LinkModel>& directions, std::set<NodeId> down_nodes)
    : begin_(begin), down_nodes_(std::move(down_nodes)) {
  SiteSet running_sites;
  for (const NodeId node : scenario.list_nodes()) {
    if (is_node_up(node)) {
      running_sites.insert(node.site);
    }
  }
  paths_ =
      compute_path_trees(scenario, directions, running_sites, scenario.max_healthy_loss_percent);
  lossy_paths_ = compute_path_trees(scenario, directions, running_sites, std::nextafter(100.0, 0));
}

bool FaultPhase::has_healthy_path(SiteId source, SiteId destination) const {
  return get_paths(source).delay_ms[std::to_underlying(destination)] <= max_healthy_delay_ms;
}

double FaultPhase::get_quorum_round_trip_ms(SiteId site, const CellSpec& cell) const {
  const size_t own_site = std::to_underlying(site);
  absl::InlinedVector<double, max_cell_size> round_trips_ms;
  for (const NodeId member : cell.members) {
    const size_t member_site = std::to_underlying(member.site);
    round_trips_ms.push_back(is_node_up(member) ? lossy_paths_[own_site].delay_ms[member_site] +
                                                      lossy_paths_[member_site].delay_ms[own_site]
                                                : infinity);
  }
  std::ranges::sort(round_trips_ms);
  return round_trips_ms[get_quorum_size(cell) - 1];
}

bool FaultPhase::reaches_quorum(SiteId site, const CellSpec& cell) const {
  return get_quorum_round_trip_ms(site, cell) < infinity;
}

FaultTimeline::FaultTimeline(const Scenario& scenario) {
  std::vector<LinkModel> directions;
  directions.reserve(scenario.get_direction_count());
  for (DirectionIndex direction = 0; direction < scenario.get_direction_count(); ++direction) {
    directions.emplace_back(scenario.links[direction / 2].conditions, 0);
  }
  std::map<NodeId, Duration> recovery_times;
  auto event = scenario.events.begin();
  for (Duration time = Duration::min(); time != Duration::max();) {
    for (; event != scenario.events.end() && event->time == time; ++event) {
      for (const DirectionIndex direction : event->directions) {
        apply_link_event(*event, directions[direction]);
      }
      apply_node_event(*event, recovery_times);
    }
    std::erase_if(recovery_times, [&](const auto& entry) { return entry.second <= time; });
    Duration next_time = event == scenario.events.end() ? Duration::max() : event->time;
    std::set<NodeId> down_nodes;
    for (const auto& [node, recovery_time] : recovery_times) {
      down_nodes.insert(node);
      next_time = std::min(next_time, recovery_time);
    }
    phases_.emplace_back(scenario, time, directions, std::move(down_nodes));
    time = next_time;
  }
}

const FaultPhase& FaultTimeline::get_phase(Duration time) const {
  return *std::prev(std::ranges::upper_bound(phases_, time, {}, &FaultPhase::get_begin));
}

}  // namespace zephyr
