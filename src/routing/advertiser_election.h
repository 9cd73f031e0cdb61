#pragma once

#include <optional>

#include "routing/link_state_database.h"
#include "routing/router_config.h"
#include "site/site_membership.h"

namespace zephyr {

/// Decides which node advertises the local site, also while some of its nodes cannot reach each
/// other. The result is one advertiser with a channel to every live node; a node that this
/// advertiser does not reach is excluded. It ignores provisional advertisements, which differ
/// between the nodes. docs/internals/sites.md has the rules.
class AdvertiserElection {
 public:
  /// The references must outlive the election.
  AdvertiserElection(const RouterConfig& config, NodeId local_node, BootId boot_id,
                     const SiteMembership& membership, const LinkStateDatabase& database);

  /// Returns the node that should advertise the site; empty while `is_omitted`. The membership
  /// must hold the local report.
  std::optional<NodeIndex> elect_advertiser(TimePoint now);
  void set_site_count(size_t site_count) { site_count_ = site_count; }
  /// For a node that has left the site.
  void reset_timers();

  /// The site's advertisement omits the local node, which has no channel to its writer and does
  /// not replace it.
  [[nodiscard]] bool is_omitted() const { return is_omitted_; }
  /// The next time after `now` at which a result changes without new input.
  [[nodiscard]] TimePoint get_next_wakeup(TimePoint now) const;

 private:
  /// The local node is omitted from `current`, and has no channel to its writer.
  [[nodiscard]] bool should_replace(const Advertisement& current, TimePoint now) const;
  /// The local node reaches every node of `current`, and one that its writer does not reach.
  [[nodiscard]] bool reaches_more_nodes(const Advertisement& current) const;
  /// Links that both ends advertise as up join the local site to one that a reporting node reaches.
  [[nodiscard]] bool is_confirmed_by_neighbors(const Advertisement& current) const;
  /// Over half of the other sites are `neighbors`, or reachable from them without the local site.
  [[nodiscard]] bool reaches_most_sites(const SiteSet& neighbors) const;
  /// Adds the sites that working links join to `sites` without passing the local site.
  [[nodiscard]] SiteSet collect_connected_sites(SiteSet sites) const;
  [[nodiscard]] bool has_report(NodeIndex node, const NodeStatus& status) const;

  const RouterConfig& config_;
  NodeId local_node_;
  BootId boot_id_;
  const SiteMembership& membership_;
  const LinkStateDatabase& database_;
  size_t site_count_ = 1;
  /// Of the site's newest flooded advertisement, and when it was first seen.
  std::optional<AdvertisementStamp> stamp_;
  TimePoint stamp_time_;
  TimePoint takeover_time_ = never;
  bool is_omitted_ = false;
};

}  // namespace zephyr
