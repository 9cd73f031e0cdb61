#pragma once

#include "link/channel_config.h"
#include "routing/router.h"
#include "site/site_membership.h"

namespace zephyr {

/// Decides how often the local node needs reports on an idle channel.
class ProbeModeSelector {
 public:
  /// `router` must outlive the selector.
  ProbeModeSelector(const Router& router, TimePoint now)
      : router_(router), last_traffic_time_(now) {}

  void record_traffic(TimePoint now) { last_traffic_time_ = now; }
  /// Returns true if a result of `get_mode` may have changed.
  bool update_modes(TimePoint now);
  [[nodiscard]] ProbeMode get_mode(NodeId neighbor) const;
  /// `neighbor` monitors many nodes of this site: it is the advertiser, or in a much smaller site.
  [[nodiscard]] bool should_align_reports(NodeId neighbor) const;

 private:
  const Router& router_;
  TimePoint last_traffic_time_;
  bool is_dormant_ = false;
  /// The nodes of the site that the advertiser monitors for this one.
  NodeSet standby_nodes_;
  /// The view version and the advertiser from which that set was derived.
  std::pair<uint64_t, std::optional<NodeIndex>> standby_inputs_;
};

}  // namespace zephyr
