#include "forwarding/probe_mode_selector.h"

namespace zephyr {

bool ProbeModeSelector::update_modes(bool is_dormant) {
  const bool was_dormant = std::exchange(is_dormant_, is_dormant);
  const std::optional<NodeIndex> advertiser = routes_->find_advertiser();
  const std::pair inputs{routes_->get_version(), advertiser};
  if (std::exchange(standby_inputs_, inputs) == inputs) {
    return is_dormant_ != was_dormant;
  }
  standby_nodes_.reset();
  const NodeId local_node = routes_->get_local_node();
  if (advertiser && advertiser != local_node.index) {
    for (const NodeIndex index : routes_->get_live_nodes(local_node.site)) {
      standby_nodes_[index] = index != advertiser;
    }
  }
  return true;
}

ProbeMode ProbeModeSelector::get_mode(NodeId neighbor) const {
  if (neighbor.site == routes_->get_local_node().site && standby_nodes_[neighbor.index]) {
    return ProbeMode::standby;
  }
  return is_dormant_ ? ProbeMode::dormant : ProbeMode::active;
}

bool ProbeModeSelector::should_align_reports(NodeId neighbor) const {
  if (!is_dormant_) {
    return false;
  }
  const SiteId site = routes_->get_local_node().site;
  return neighbor.site == site ? neighbor.index == routes_->find_advertiser()
                               : 2 * routes_->get_live_nodes(neighbor.site).size() <
                                     routes_->get_live_nodes(site).size();
}

}  // namespace zephyr
