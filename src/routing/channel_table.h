#pragma once

#include <map>
#include <ranges>

#include "routing/link_state_database.h"
#include "routing/path_assessment.h"
#include "site/channel_report.h"
#include "site/node_impairment.h"

namespace zephyr {

/// The latest report of each of the local node's channels, and what they show together.
class ChannelTable {
 public:
  /// `database` must outlive the table.
  ChannelTable(SiteId local_site, const LinkStateDatabase& database)
      : local_site_(local_site), database_(database) {}

  /// Returns true if the channel has gone up or down.
  bool store_report(NodeId peer, const ChannelReport& report, TimePoint now);

  [[nodiscard]] const std::map<NodeId, ChannelReport>& get_channels() const { return channels_; }
  /// The entries of `get_channels` that lead to `site`.
  [[nodiscard]] auto list_channels(SiteId site) const {
    return std::ranges::subrange(channels_.lower_bound({site, 0}),
                                 channels_.lower_bound({site, max_nodes_per_site}));
  }

  /// Combines the channels to the live nodes of `neighbor`.
  [[nodiscard]] LinkSample sample_link(SiteId neighbor, double configured_capacity_bps) const;
  /// A channel to a live node of `neighbor` is down.
  [[nodiscard]] bool has_failed_channel(SiteId neighbor) const;
  /// A channel to `neighbor` is up and not suspect.
  [[nodiscard]] bool has_unsuspected_channel(SiteId neighbor) const;
  /// A channel to another site is suspect, or has just gone down.
  [[nodiscard]] bool has_failing_link(TimePoint now) const;
  [[nodiscard]] LinkObservations observe_links() const;
  /// `is_slow` is the site's verdict on the local node.
  [[nodiscard]] PathAssessor::Observations observe_paths(bool is_slow) const;
  /// The path to `node` of the local site, in the outgoing direction.
  [[nodiscard]] InSitePath observe_site_path(NodeIndex node) const;

 private:
  /// A node that its site's advertisement omits may not reach the nodes that it names.
  [[nodiscard]] bool is_live(NodeId peer) const;

  SiteId local_site_;
  const LinkStateDatabase& database_;
  std::map<NodeId, ChannelReport> channels_;
  /// For each restarted peer, the stamp of its site's advertisement that named the previous boot.
  std::map<NodeId, AdvertisementStamp> outdated_stamps_;
  /// When a suspect channel to another site last went down.
  TimePoint link_failure_time_ = TimePoint::min();
};

}  // namespace zephyr
