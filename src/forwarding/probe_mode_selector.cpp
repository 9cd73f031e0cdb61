#include "forwarding/probe_mode_selector.h"

namespace zephyr {
namespace {

constexpr Duration dormancy_delay = 3s;

}  // namespace

bool ProbeModeSelector::update_modes(TimePoint now) {
  const bool was_dormant = std::exchange(is_dormant_, now - last_traffic_time_ > dormancy_delay);
  const std::optional<NodeIndex> advertiser = router_.find_advertiser();
  const std::pair inputs{router_.get_version(), advertiser};
  if (std::exchange(standby_inputs_, inputs) == inputs) {
    return is_dormant_ != was_dormant;
  }
  standby_nodes_.reset();
  const NodeId local_node = router_.get_local_node();
  if (advertiser && advertiser != local_node.index) {
    for (const NodeIndex index : router_.get_live_nodes(local_node.site)) {
      standby_nodes_[index] = index != advertiser;
    }
  }
  return true;
}

ProbeMode ProbeModeSelector::get_mode(NodeId neighbor) const {
  if (neighbor.site == router_.get_local_node().site && standby_nodes_[neighbor.index]) {
    return ProbeMode::standby;
  }
  return is_dormant_ ? ProbeMode::dormant : ProbeMode::active;
}

bool ProbeModeSelector::should_align_reports(NodeId neighbor) const {
  if (!is_dormant_) {
    return false;
  }
  const SiteId site = router_.get_local_node().site;
  return neighbor.site == site ? neighbor.index == router_.find_advertiser()
                               : 2 * router_.get_live_nodes(neighbor.site).size() <
                                     router_.get_live_nodes(site).size();
}

}  // namespace zephyr
