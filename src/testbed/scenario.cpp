#include "testbed/scenario.h"

#include <algorithm>
#include <cassert>

namespace zephyr {

std::optional<SiteId> Scenario::find_site(std::string_view site_name) const {
  const auto site = std::ranges::find(sites, site_name, &ScenarioSite::name);
  if (site == sites.end()) {
    return std::nullopt;
  }
  return static_cast<SiteId>(site - sites.begin());
}

SiteSet Scenario::get_all_sites() const {
  SiteSet all_sites;
  for (size_t index = 0; index < sites.size(); ++index) {
    all_sites.insert(static_cast<SiteId>(index));
  }
  return all_sites;
}

std::vector<NodeId> Scenario::list_nodes() const {
  std::vector<NodeId> nodes;
  for (const SiteId site : get_all_sites()) {
    for (uint32_t index = 0; index < get_site(site).node_count; ++index) {
      nodes.push_back({site, static_cast<NodeIndex>(index)});
    }
  }
  return nodes;
}

StreamIndex Scenario::get_stream_count() const {
  return publishers.empty() ? 0 : publishers.back().first_stream + publishers.back().count;
}

const PublisherGroup& Scenario::get_stream_group(StreamIndex stream) const {
  assert(stream < get_stream_count());
  return *std::prev(
      std::ranges::upper_bound(publishers, stream, {}, &PublisherGroup::first_stream));
}

size_t Scenario::count_last_mile_clients() const {
  size_t client_count = 0;
  for (const PublisherGroup& group : publishers) {
    client_count += group.profile_index ? group.count : 0;
  }
  for (const ViewerGroup& group : viewers) {
    client_count += group.profile_index ? group.count : 0;
  }
  return client_count;
}

Topology Scenario::make_topology() const {
  Topology topology;
  for (const SiteId id : get_all_sites()) {
    const ScenarioSite& site = get_site(id);
    topology.sites.push_back({id, site.name, site.region, site.latitude, site.longitude,
                              std::vector<NodeSpec>(site.node_count)});
  }
  for (const ScenarioLink& link : links) {
    topology.links.push_back({link.first, link.second, link.conditions.capacity_mbps});
  }
  return topology;
}

void apply_link_event(const ScenarioEvent& event, LinkModel& model) {
  if (event.type == EventType::set_link) {
    LinkConditions conditions = model.get_conditions();
    for (const LinkSetting& setting : event.link_settings) {
      conditions.*setting.field = setting.value;
    }
    model.set_conditions(conditions);
  } else {
    model.set_failed(event.type == EventType::fail_link || event.type == EventType::partition);
  }
}

}  // namespace zephyr
