#include "routing/advertisement.h"

#include <algorithm>

#include "base/site_set.h"
#include "site/node_report.h"

namespace zephyr {
namespace {

/// Compares two maps by key, and their values with `is_equivalent`.
template <typename Map, typename Predicate>
bool is_equivalent_map(const Map& first, const Map& second, Predicate is_equivalent) {
  return std::ranges::equal(first, second, [&](const auto& left, const auto& right) {
    return left.first == right.first && is_equivalent(left.second, right.second);
  });
}

/// Of the spare capacity: the fuller a link, the more placement depends on its exact load.
constexpr double significant_load_change = 0.1;
constexpr double significant_loss_change = 0.03;
constexpr Duration significant_delay_change = 10ms;

bool has_similar_load(const AdvertisedLink& first, const AdvertisedLink& second) {
  const double spare_bps = first.capacity_bps - std::max(first.load_bps, second.load_bps);
  return first.shed_level == second.shed_level && first.capacity_bps == second.capacity_bps &&
         first.has_storage_backlog == second.has_storage_backlog &&
         std::abs(first.load_bps - second.load_bps) <=
             significant_load_change * std::max(spare_bps, 0.0);
}

bool has_similar_cost(const AdvertisedLink& first, const AdvertisedLink& second) {
  return first.is_withheld == second.is_withheld &&
         (first.burst_duration > 0ms) == (second.burst_duration > 0ms) &&
         std::abs(first.loss_ratio - second.loss_ratio) <= significant_loss_change &&
         std::chrono::abs(first.delay - second.delay) <= significant_delay_change &&
         std::chrono::abs(first.base_delay - second.base_delay) <= significant_delay_change;
}

/// Edge selection draws nodes in proportion to their spare capacity.
bool has_similar_edge_load(const NodeStatus& first, const NodeStatus& second) {
  const auto [lower, higher] = std::minmax(first.edge_load_percent, second.edge_load_percent);
  return lower == higher || 100 - lower < 2 * (100 - higher);
}

}  // namespace

Advertisement& AdvertisementMap::get_or_insert(SiteId site) {
  std::unique_ptr<Advertisement>& advertisement = advertisements_[std::to_underlying(site)];
  if (advertisement == nullptr) {
    advertisement = std::make_unique<Advertisement>(site);
    sites_.insert(site);
  }
  return *advertisement;
}

const SiteSet& get_all_sites() {
  static const SiteSet sites = SiteSet::decode(Bytes(sizeof(SiteSet), 0xff));
  return sites;
}

bool has_working_link(const Advertisement& advertisement) {
  return std::ranges::any_of(advertisement.links,
                             [](const auto& link) { return link.second.is_up; });
}

const AdvertisedLink* find_advertised_link(const AdvertisementMap& advertisements, SiteId from,
                                           SiteId to) {
  const Advertisement* advertisement = advertisements.find_advertisement(from);
  if (advertisement == nullptr) {
    return nullptr;
  }
  const auto link = advertisement->links.find(to);
  return link != advertisement->links.end() && link->second.is_up ? &link->second : nullptr;
}

std::vector<WorkingLink> collect_working_links(const AdvertisementMap& advertisements) {
  std::vector<WorkingLink> links;
  for (const SiteId site : advertisements.get_sites()) {
    for (const auto& [neighbor, link] : advertisements.find_advertisement(site)->links) {
      if (neighbor < site || !link.is_up) {
        continue;
      }
      if (const AdvertisedLink* reverse = find_advertised_link(advertisements, neighbor, site)) {
        links.push_back({site, neighbor, (link.base_delay + reverse->base_delay) / 2});
      }
    }
  }
  return links;
}

bool has_liveness_difference(const Advertisement& first, const Advertisement& second) {
  return first.configured_node_count != second.configured_node_count ||
         !is_equivalent_map(first.nodes, second.nodes,
                            [](const NodeStatus& left, const NodeStatus& right) {
                              return left.boot_id == right.boot_id;
                            });
}

bool has_membership_difference(const Advertisement& first, const Advertisement& second) {
  return first.configured_node_count != second.configured_node_count ||
         !is_equivalent_map(first.nodes, second.nodes,
                            [](const NodeStatus& left, const NodeStatus& right) {
                              return !has_structural_difference(left, right);
                            });
}

bool has_structural_difference(const Advertisement& first, const Advertisement& second) {
  return has_membership_difference(first, second) ||
         !is_equivalent_map(first.links, second.links,
                            [](const AdvertisedLink& left, const AdvertisedLink& right) {
                              return left.is_up == right.is_up &&
                                     left.base_delay == right.base_delay;
                            });
}

bool has_reachability_difference(const Advertisement& first, const Advertisement& second) {
  return has_liveness_difference(first, second) ||
         !is_equivalent_map(first.links, second.links,
                            [](const AdvertisedLink& left, const AdvertisedLink& right) {
                              return left.is_up == right.is_up;
                            });
}

bool has_link_state_difference(const Advertisement& first, const Advertisement& second) {
  return !is_equivalent_map(first.links, second.links,
                            [](const AdvertisedLink& left, const AdvertisedLink& right) {
                              return left.is_up == right.is_up && left.is_lossy == right.is_lossy;
                            });
}

bool is_single_link_flap(const Advertisement& previous, const Advertisement& next) {
  const auto collect_unused_links = [](const Advertisement& advertisement) {
    SiteSet neighbors;
    for (const auto& [neighbor, link] : advertisement.links) {
      if (!link.is_up || link.is_lossy || link.is_withheld) {
        neighbors.insert(neighbor);
      }
    }
    return neighbors;
  };
  const SiteSet neighbors = collect_unused_links(next);
  return next.links.size() > 1 && neighbors.size() == 1 &&
         neighbors == collect_unused_links(previous);
}

bool is_urgent_change(const Advertisement& previous, const Advertisement& next) {
  return has_membership_difference(previous, next) || has_link_state_difference(previous, next);
}

bool is_significant_cost_change(const Advertisement& previous, const Advertisement& next) {
  return !is_equivalent_map(previous.links, next.links, has_similar_cost);
}

bool is_significant_load_change(const Advertisement& previous, const Advertisement& next) {
  return !is_equivalent_map(previous.links, next.links, has_similar_load) ||
         !is_equivalent_map(previous.nodes, next.nodes,
                            [](const NodeStatus& left, const NodeStatus& right) {
                              return left.shed_level == right.shed_level;
                            });
}

bool is_significant_edge_load_change(const Advertisement& previous, const Advertisement& next) {
  return !is_equivalent_map(previous.nodes, next.nodes, has_similar_edge_load);
}

void to_proto(SiteId site, const AdvertisementStamp& stamp, proto::link_state::Stamp* output) {
  output->set_site(std::to_underlying(site));
  output->set_sequence(stamp.sequence);
  output->set_boot_id(std::to_underlying(stamp.boot_id));
}

AdvertisementStamp from_proto(const proto::link_state::Stamp& stamp) {
  return {stamp.sequence(), BootId{stamp.boot_id()}};
}

void to_proto(const Advertisement& advertisement, proto::link_state::Advertisement* output) {
  to_proto(advertisement.site, advertisement.stamp, output->mutable_stamp());
  output->set_configured_node_count(advertisement.configured_node_count);
  advertisement.priority_histogram.encode(output->mutable_load_by_priority_kbps());
  for (const auto& [index, status] : advertisement.nodes) {
    proto::link_state::Node* node = output->add_nodes();
    node->set_index(index);
    to_proto(status, node->mutable_status());
  }
  for (const auto& [neighbor, state] : advertisement.links) {
    proto::link_state::Link* link = output->add_links();
    link->set_neighbor(std::to_underlying(neighbor));
    link->set_is_up(state.is_up);
    link->set_is_withheld(state.is_withheld);
    link->set_is_lossy(state.is_lossy);
    link->set_delay_us(state.delay.count());
    link->set_base_delay_us(state.base_delay.count());
    link->set_jitter_us(state.jitter.count());
    link->set_loss_ratio(state.loss_ratio);
    link->set_burst_duration_us(state.burst_duration.count());
    link->set_burst_loss_ratio(state.burst_loss_ratio);
    link->set_load_bps(state.load_bps);
    link->set_capacity_bps(state.capacity_bps);
    link->set_shed_level(state.shed_level);
    link->set_has_storage_backlog(state.has_storage_backlog);
  }
}

std::optional<Advertisement> from_proto(const proto::link_state::Advertisement& advertisement) {
  if (advertisement.stamp().site() > max_site_count || advertisement.stamp().sequence() == 0 ||
      advertisement.nodes().empty() || advertisement.configured_node_count() > max_nodes_per_site) {
    return std::nullopt;
  }
  Advertisement result{
      .site = static_cast<SiteId>(advertisement.stamp().site()),
      .stamp = from_proto(advertisement.stamp()),
      .configured_node_count = advertisement.configured_node_count(),
      .priority_histogram = PriorityHistogram::decode(advertisement.load_by_priority_kbps())};
  result.nodes.reserve(advertisement.nodes_size());
  result.links.reserve(advertisement.links_size());
  for (const proto::link_state::Node& node : advertisement.nodes()) {
    if (node.index() >= max_nodes_per_site) {
      return std::nullopt;
    }
    result.nodes[node.index()] = from_proto(node.status());
  }
  for (const proto::link_state::Link& link : advertisement.links()) {
    const std::array measurements{link.loss_ratio(), link.load_bps(), link.capacity_bps(),
                                  link.shed_level(), link.burst_loss_ratio()};
    if (link.neighbor() > max_site_count || link.loss_ratio() > 1 ||
        !std::ranges::all_of(measurements, is_valid_measurement)) {
      return std::nullopt;
    }
    result.links[static_cast<SiteId>(link.neighbor())] = {
        .is_up = link.is_up(),
        .is_withheld = link.is_withheld(),
        .is_lossy = link.is_lossy(),
        .delay = Duration{link.delay_us()},
        .base_delay = Duration{link.base_delay_us()},
        .jitter = Duration{link.jitter_us()},
        .loss_ratio = link.loss_ratio(),
        .burst_duration = Duration{link.burst_duration_us()},
        .burst_loss_ratio = link.burst_loss_ratio(),
        .load_bps = link.load_bps(),
        .capacity_bps = link.capacity_bps(),
        .shed_level = link.shed_level(),
        .has_storage_backlog = link.has_storage_backlog()};
  }
  return result;
}

}  // namespace zephyr
