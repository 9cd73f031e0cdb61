#pragma once

#include <map>

#include "routing/flap_damper.h"
#include "site/site_membership.h"

namespace zephyr {

/// Decides, on a site's advertiser, which live nodes lag too much to own streams. A node is slow
/// only in comparison with the rest of its site; journal/slow-nodes.md has the reasons.
class SlowNodeSelector {
 public:
  /// `advertised_nodes` are slow in the current advertisement, which may be a predecessor's.
  NodeSet select_slow_nodes(const std::map<NodeIndex, NodeReport>& reports,
                            const NodeSet& advertised_nodes, TimePoint now);

 private:
  struct Node {
    explicit Node(TimePoint now);

    FlapDamper damper;
    bool is_slow = false;
  };

  /// The nodes that have been slow. An entry outlives its node's absence from the reports.
  std::map<NodeIndex, Node> nodes_;
};

}  // namespace zephyr
