#include "testbed/load/workload.h"

#include <algorithm>
#include <numeric>

#include "site/ownership.h"

namespace zephyr {
namespace {

constexpr uint32_t ranked_node_count_in_first_site = 3;
constexpr size_t ranked_other_site_count = 4;

}  // namespace

Workload::Workload(const Scenario& scenario) : scenario_(scenario) {
  for (StreamIndex stream = 0; stream < scenario.get_stream_count(); ++stream) {
    const PublisherGroup& group = scenario.get_stream_group(stream);
    PublisherPlan& plan = publishers_.emplace_back();
    plan.stream = stream;
    plan.random = make_random(ClientKind::publisher, stream);
    plan.edge = draw_edge(group.sites, plan.random);
    plan.bitrate_kbps = plan.random.draw_real(group.min_bitrate_kbps, group.max_bitrate_kbps);
    plan.start_time = group.start + plan.random.draw_duration(group.ramp);
    plan.stop_time = group.stop;
    if (group.stop_ramp > Duration::zero()) {
      plan.stop_time -= plan.random.draw_duration(group.stop_ramp);
    }
  }
  for (const Battle& battle : scenario.battles) {
    publishers_[battle.first_stream].is_battle_host = true;
    publishers_[battle.second_stream].is_battle_host = true;
  }
  for (const ScenarioEvent& event : scenario.events) {
    if (event.type == EventType::switch_publisher) {
      plan_switches(event);
    }
  }
  for (const ViewerGroup& group : scenario.viewers) {
    std::vector<double>& cumulative = cumulative_popularity_.emplace_back();
    double total = 0;
    for (uint32_t rank = 1; rank <= scenario.publishers[group.group_index].count; ++rank) {
      cumulative.push_back(total += std::pow(rank, -group.zipf_exponent));
    }
  }
}

SplitMix64 Workload::make_random(ClientKind kind, uint32_t index) const {
  return SplitMix64(mix_bits(scenario_.seed) ^ (uint64_t{index} << 8 | std::to_underlying(kind)));
}

NodeId Workload::draw_edge(const std::vector<SiteId>& sites, SplitMix64& random) const {
  const SiteId site = sites[random() % sites.size()];
  return {site, static_cast<NodeIndex>(random() % scenario_.get_site(site).node_count)};
}

void Workload::plan_switches(const ScenarioEvent& event) {
  const PublisherGroup& group = scenario_.publishers[event.group_index];
  for (uint32_t offset = 0; offset < std::min(event.count, group.count); ++offset) {
    PublisherPlan& plan = publishers_[group.first_stream + offset];
    std::vector<SiteId> other_sites = event.sites;
    std::erase(other_sites, (plan.switches.empty() ? plan.edge : plan.switches.back().edge).site);
    const Duration time = event.time + plan.random.draw_duration(event.spread);
    plan.switches.push_back(
        {time, draw_edge(other_sites.empty() ? event.sites : other_sites, plan.random),
         event.old_session});
  }
}

std::vector<ViewerPlan> Workload::plan_viewers(
    const std::function<bool(NodeId)>& is_selected) const {
  std::vector<ViewerPlan> plans;
  const auto add_plan = [&](ViewerPlan plan, StreamIndex stream) {
    if (is_selected(plan.edge) && plan.start_time < scenario_.duration) {
      plan.stream = stream;
      plans.push_back(std::move(plan));
    }
  };
  uint32_t next_viewer_id = 0;
  const auto draw_viewer = [&](const auto& group, ViewerRole role) {
    ViewerPlan plan{.viewer_id = next_viewer_id++, .role = role};
    plan.random = make_random(ClientKind::viewer, plan.viewer_id);
    plan.edge = draw_edge(group.sites, plan.random);
    plan.start_time = group.start + plan.random.draw_duration(group.ramp);
    return plan;
  };

  std::vector<uint32_t> viewer_counts(scenario_.publishers.size());
  for (size_t index = 0; index < scenario_.viewers.size(); ++index) {
    const ViewerGroup& group = scenario_.viewers[index];
    for (uint32_t count = 0; count < group.count; ++count) {
      ViewerPlan plan = draw_viewer(group, ViewerRole::audience);
      plan.viewer_group_index = index;
      plan.read_pauses = list_read_pauses(group.group_index, viewer_counts[group.group_index]++);
      StreamIndex stream = draw_stream(index, plan.random);
      if (group.is_remote_round_robin) {
        const PublisherGroup& publishers = scenario_.publishers[group.group_index];
        stream = publishers.first_stream + count % publishers.count;
        while (plan.edge.site == publishers_[stream].edge.site) {
          plan.edge = draw_edge(group.sites, plan.random);
        }
      }
      if (group.first_group_index) {
        const PublisherGroup& publishers = scenario_.publishers[*group.first_group_index];
        stream = publishers.first_stream + count % publishers.count;
      }
      add_plan(std::move(plan), stream);
    }
  }
  for (const Battle& battle : scenario_.battles) {
    for (uint32_t count = 0; count < battle.viewer_count; ++count) {
      const ViewerPlan plan = draw_viewer(battle, ViewerRole::battle_audience);
      add_plan(plan, battle.first_stream);
      add_plan(plan, battle.second_stream);
    }
    for (const auto& [own_stream, other_stream] :
         {std::pair(battle.first_stream, battle.second_stream),
          std::pair(battle.second_stream, battle.first_stream)}) {
      add_plan({.viewer_id = next_viewer_id++,
                .role = ViewerRole::battle_host,
                .edge = publishers_[own_stream].edge,
                .start_time = battle.start},
               other_stream);
    }
  }
  return plans;
}

std::vector<TimeRange> Workload::list_read_pauses(size_t group_index, uint32_t ordinal) const {
  std::vector<TimeRange> pauses;
  for (const ScenarioEvent& event : scenario_.events) {
    if (event.type != EventType::stall_viewers || event.group_index != group_index ||
        ordinal >= event.count) {
      continue;
    }
    if (pauses.empty() || pauses.back().end < event.time) {
      pauses.push_back({event.time, event.time});
    }
    pauses.back().end = std::max(pauses.back().end, event.time + event.duration);
  }
  return pauses;
}

StreamIndex Workload::draw_stream(size_t viewer_group_index, SplitMix64& random) const {
  const std::vector<double>& cumulative = cumulative_popularity_[viewer_group_index];
  const auto rank = std::ranges::lower_bound(cumulative, random.draw_real(0, cumulative.back())) -
                    cumulative.begin();
  return scenario_.publishers[scenario_.viewers[viewer_group_index].group_index].first_stream +
         rank;
}

std::string Workload::format_stream_name(StreamIndex stream) const {
  const PublisherGroup& group = scenario_.get_stream_group(stream);
  return fmt::format("{}.{}-{}", scenario_.get_site(publishers_[stream].edge.site).region,
                     group.name, stream - group.first_stream);
}

std::vector<StreamHistory> Workload::list_streams() const {
  std::vector<StreamHistory> streams;
  streams.reserve(publishers_.size());
  for (const PublisherPlan& plan : publishers_) {
    streams.push_back(
        {format_stream_name(plan.stream), plan.edge.site, plan.start_time, plan.stop_time});
  }
  return streams;
}

std::vector<NodeId> Workload::rank_edges(NodeId first_edge) const {
  std::vector<NodeId> edges;
  const auto add_edge = [&](SiteId site, uint32_t index) {
    edges.push_back({site, static_cast<NodeIndex>(index % scenario_.get_site(site).node_count)});
  };
  const ScenarioSite& origin = scenario_.get_site(first_edge.site);
  for (uint32_t offset = 0; offset < std::min(origin.node_count, ranked_node_count_in_first_site);
       ++offset) {
    add_edge(first_edge.site, first_edge.index + offset);
  }
  std::vector<std::pair<double, SiteId>> distances_km;
  for (const SiteId id : scenario_.get_all_sites() - SiteSet{first_edge.site}) {
    const ScenarioSite& site = scenario_.get_site(id);
    distances_km.emplace_back(
        compute_distance_km(origin.latitude, origin.longitude, site.latitude, site.longitude), id);
  }
  std::ranges::sort(distances_km);
  distances_km.resize(
      scenario_.has_site_failover ? std::min(distances_km.size(), ranked_other_site_count) : 0);
  for (const auto& [distance_km, site] : distances_km) {
    add_edge(site, first_edge.index);
  }
  return edges;
}

std::vector<NodeId> Workload::rank_stream_edges(NodeId first_edge, StreamId stream,
                                                StreamAffinity& affinity) const {
  std::vector<NodeId> edges = rank_edges(first_edge);
  for (auto edge = edges.begin(); edge != edges.end();) {
    std::vector<NodeIndex> nodes(scenario_.get_site(edge->site).node_count);
    std::iota(nodes.begin(), nodes.end(), 0);
    if (edge->site != first_edge.site) {
      edge++->index = *select_owner(nodes, nodes.size(), stream);
      continue;
    }
    for (const NodeIndex index : affinity.rank_nodes(edge->site, nodes, nodes.size(), stream,
                                                     ranked_node_count_in_first_site)) {
      edge++->index = index;
    }
  }
  return edges;
}

}  // namespace zephyr
