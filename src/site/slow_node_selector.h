#pragma once

#include <map>

#include "site/flap_damper.h"
#include "site/node_impairment.h"

namespace zephyr {

/// Decides, on a site's advertiser, which live nodes are too impaired to own streams. A node is
/// slow only in comparison with the rest of its site; journal/slow-nodes.md has the reasons.
class SlowNodeSelector {
 public:
  /// `advertised_nodes` are slow in the current advertisement, which may be a predecessor's.
  /// `paths` lead from the advertiser to each other node.
  NodeSet select_slow_nodes(const std::map<NodeIndex, NodeReport>& reports,
                            const NodeSet& advertised_nodes, TimePoint now,
                            const std::map<NodeIndex, InSitePath>& paths = {});
  /// In place of `select_slow_nodes` on the other nodes, so that a successor knows earlier outages.
  void observe_nodes(const std::map<NodeIndex, NodeReport>& reports, TimePoint now) {
    nodes_.clear();
    update_presences(reports, now);
  }
  /// In place of both while `local_node` is cut off: the outage is its own, and not that of
  /// the nodes which it lacks.
  void record_local_outage(NodeIndex local_node);

 private:
  struct Node {
    explicit Node(TimePoint now);

    FlapDamper damper;
    bool is_slow = false;
  };

  struct Presence {
    BootId boot_id{};
    bool is_live = true;
    /// When the node last returned after an outage of this boot.
    TimePoint return_time = TimePoint::min();
    /// That outage was not the first in a short time.
    bool is_flapping = false;
  };

  void update_presences(const std::map<NodeIndex, NodeReport>& reports, TimePoint now);

  std::map<NodeIndex, Presence> presences_;
  /// The nodes that have been slow. An entry outlives its node's absence from the reports.
  std::map<NodeIndex, Node> nodes_;
};

}  // namespace zephyr
