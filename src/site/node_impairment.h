#pragma once

#include <map>

#include "site/site_membership.h"

namespace zephyr {

/// A node with a lower `NodeImpairment::percent` is healthy.
inline constexpr int min_impairment_percent = 10;

inline bool is_lagging(const NodeHealth& health) {
  return health.lag_percent >= min_impairment_percent;
}

/// The channel from the local node to another node of its site.
struct InSitePath {
  /// 0 for a loss that retransmissions repair in time.
  uint8_t loss_percent = 0;
  Duration queue_delay{};
  Duration round_trip{};
};

/// How badly a node serves the streams that it owns.
struct NodeImpairment {
  /// The share of its input that comes late or is lost, 0 to 100.
  int percent = 0;
  int core_load_percent = 0;
};

/// The advertiser's view of each node of `reports`. `paths` lead to all but the advertiser.
/// `flapping_nodes` have just returned from a repeated outage.
std::map<NodeIndex, NodeImpairment> assess_impairments(
    const std::map<NodeIndex, NodeReport>& reports, const std::map<NodeIndex, InSitePath>& paths,
    const NodeSet& flapping_nodes);

}  // namespace zephyr
