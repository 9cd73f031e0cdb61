#include "routing/advertiser_election.h"

#include <algorithm>
#include <ranges>

#include "base/site_set.h"

namespace zephyr {
namespace {

/// Within this time the channel to a node that has died is suspect.
constexpr Duration takeover_delay = 100ms;
/// Times the node index, so that one of several qualified nodes takes over first.
constexpr Duration takeover_delay_per_index = 1ms;
/// Added to the refresh interval of advertisements for the time that flooding takes.
constexpr Duration refresh_margin = 5s;

/// The linked sites to which a node that reports to `membership` has a channel.
SiteSet collect_gateway_sites(const SiteMembership& membership) {
  SiteSet sites;
  for (const auto& [site, gateways] : membership.collect_gateways()) {
    if (gateways.any()) {
      sites.insert(site);
    }
  }
  return sites;
}

}  // namespace

AdvertiserElection::AdvertiserElection(const RouterConfig& config, NodeId local_node,
                                       BootId boot_id, const SiteMembership& membership,
                                       const LinkStateDatabase& database)
    : config_(config),
      local_node_(local_node),
      boot_id_(boot_id),
      membership_(membership),
      database_(database) {}

std::optional<NodeIndex> AdvertiserElection::elect_advertiser(TimePoint now) {
  const Advertisement* current = database_.find_flooded_advertisement(local_node_.site);
  const bool is_flooded = current != nullptr;
  if (is_flooded && std::exchange(stamp_, current->stamp) != current->stamp) {
    stamp_time_ = now;
  }
  const std::optional<BootId> incumbent =
      stamp_.transform([](const AdvertisementStamp& stamp) { return stamp.boot_id; });
  NodeSet avoided_nodes = collect_nodes(current, &NodeStatus::is_bypassed);
  const bool has_rival = is_flooded && !current->nodes.contains(local_node_.index) &&
                         std::ranges::none_of(membership_.get_reports(), [&](const auto& report) {
                           return report.second.status.boot_id == incumbent;
                         });
  const bool replaces_rival = has_rival && should_replace(*current, now);
  const bool can_take_over =
      replaces_rival || (is_flooded && incumbent != boot_id_ && !avoided_nodes[local_node_.index] &&
                         reaches_more_nodes(*current));
  takeover_time_ = can_take_over
                       ? std::min(takeover_time_, now + takeover_delay +
                                                      local_node_.index * takeover_delay_per_index)
                       : never;
  is_omitted_ = has_rival && !replaces_rival;
  if (is_omitted_) {
    return std::nullopt;
  }
  if (now >= takeover_time_) {
    return local_node_.index;
  }
  if (replaces_rival) {
    // The nodes of the rival's advertisement follow the rival.
    avoided_nodes = collect_nodes(current, [](const NodeStatus& /*status*/) { return true; });
  }
  return membership_.select_advertiser(incumbent, avoided_nodes);
}

void AdvertiserElection::reset_timers() {
  takeover_time_ = never;
  is_omitted_ = false;
}

TimePoint AdvertiserElection::get_next_wakeup(TimePoint now) const {
  return takeover_time_ > now ? takeover_time_ : never;
}

bool AdvertiserElection::should_replace(const Advertisement& current, TimePoint now) const {
  const bool shares_node = std::ranges::any_of(
      current.nodes, [&](const auto& node) { return has_report(node.first, node.second); });
  // The advertisement may be that of nodes which have all died since.
  if (!shares_node &&
      (now > stamp_time_ + config_.advertisement_refresh_interval + refresh_margin ||
       !is_confirmed_by_neighbors(current))) {
    return true;
  }
  const std::map<NodeIndex, NodeReport>& reports = membership_.get_reports();
  const SiteSet local_neighbors = collect_gateway_sites(membership_);
  SiteSet rival_neighbors;
  for (const auto& [neighbor, link] : current.links) {
    if (link.is_up) {
      rival_neighbors.insert(neighbor);
    }
  }
  const auto rank_side = [&](const SiteSet& neighbors, size_t node_count) {
    return std::tuple(reaches_most_sites(neighbors), !neighbors.empty(), node_count);
  };
  const auto order = rank_side(local_neighbors, membership_.count_responsive_nodes()) <=>
                     rank_side(rival_neighbors, current.nodes.size());
  // Of two equal halves, the one with node 0 has the site's default registrar.
  return order > 0 ||
         (order == 0 && !shares_node && reports.begin()->first < current.nodes.begin()->first);
}

bool AdvertiserElection::reaches_more_nodes(const Advertisement& current) const {
  return std::ranges::any_of(membership_.get_reports(),
                             [&](const auto& report) {
                               return report.second.is_omitted &&
                                      report.first != local_node_.index &&
                                      !current.nodes.contains(report.first) &&
                                      !membership_.is_channel_suspect(report.first);
                             }) &&
         std::ranges::all_of(current.nodes, [&](const auto& node) {
           return has_report(node.first, node.second) &&
                  !membership_.is_channel_suspect(node.first);
         });
}

bool AdvertiserElection::is_confirmed_by_neighbors(const Advertisement& current) const {
  SiteSet neighbors;
  for (const auto& [neighbor, link] : current.links) {
    if (link.is_up &&
        find_advertised_link(database_.get_advertisements(), neighbor, current.site) != nullptr) {
      neighbors.insert(neighbor);
    }
  }
  return !(collect_connected_sites(neighbors) & collect_gateway_sites(membership_)).empty();
}

bool AdvertiserElection::reaches_most_sites(const SiteSet& neighbors) const {
  return 2 * collect_connected_sites(neighbors).size() >= site_count_;
}

SiteSet AdvertiserElection::collect_connected_sites(SiteSet sites) const {
  for (std::vector<SiteId> pending_sites(sites.begin(), sites.end()); !pending_sites.empty();) {
    const Advertisement* advertisement = database_.find_advertisement(pending_sites.back());
    pending_sites.pop_back();
    if (advertisement == nullptr) {
      continue;
    }
    for (const auto& [neighbor, link] : advertisement->links) {
      if (link.is_up && neighbor != local_node_.site && !sites.contains(neighbor) &&
          find_advertised_link(database_.get_advertisements(), neighbor, advertisement->site) !=
              nullptr) {
        sites.insert(neighbor);
        pending_sites.push_back(neighbor);
      }
    }
  }
  return sites;
}

bool AdvertiserElection::has_report(NodeIndex node, const NodeStatus& status) const {
  const auto report = membership_.get_reports().find(node);
  return report != membership_.get_reports().end() &&
         report->second.status.boot_id == status.boot_id;
}

}  // namespace zephyr
