#pragma once

#include "forwarding/route_view.h"
#include "link/channel_config.h"

namespace zephyr {

/// Decides how often the local node needs reports on an idle channel.
class ProbeModeSelector {
 public:
  /// `routes` must outlive the selector.
  explicit ProbeModeSelector(const RouteView& routes) : routes_(routes) {}

  /// Returns true if a result of `get_mode` may have changed.
  bool update_modes(bool is_dormant);
  [[nodiscard]] ProbeMode get_mode(NodeId neighbor) const;
  /// `neighbor` monitors many nodes of this site: it is the advertiser, or in a much smaller site.
  [[nodiscard]] bool should_align_reports(NodeId neighbor) const;

 private:
  const RouteView& routes_;
  bool is_dormant_ = false;
  /// The nodes of the site that the advertiser monitors for this one.
  NodeSet standby_nodes_;
  /// The view version and the advertiser from which that set was derived.
  std::pair<uint64_t, std::optional<NodeIndex>> standby_inputs_;
};

}  // namespace zephyr
