#pragma once

#include <deque>
#include <optional>

#include "routing/network_graph.h"
#include "routing/node_assessment.h"
#include "site/channel_report.h"

namespace zephyr {

/// What the local node measures of one link of its site.
struct LocalLink {
  SiteId neighbor{};
  /// The channel with the shortest queue. Its loss ratios are those that no other node of the site
  /// can spare this one.
  ChannelReport channel;
};

/// Decides by the outcome whether a node's clients should use another site: frames between the node
/// and some site are late, or about to be, because of an impairment that most of its paths have and
/// those of a near site lack. A queue, loss and a lack of capacity all count as the time that they
/// add to a frame's path. docs/internals/sites.md has the rule.
class PathAssessor {
 public:
  struct Observations {
    std::vector<LocalLink> links;
    /// The loss that the node's packets have inside its site too.
    double host_loss_ratio = 0;
    bool is_only_node = false;
    /// See `NodeHealth::has_host_queue`.
    bool has_host_queue = false;
    /// The node has already lost `NodeCapability::keep_clients`.
    bool is_delayed = false;
  };

  /// `graph` outlives the assessor.
  explicit PathAssessor(const NetworkGraph& graph) : graph_(graph) {}

  /// Call it every 50 ms or sooner.
  std::optional<LinkFault> assess_paths(const Observations& observations, TimePoint now);

 private:
  /// Returns the fault that the current measurements show.
  std::optional<LinkFault> find_fault(const Observations& observations, TimePoint now);
  /// Returns how much `impairment` will have grown when clients that are told now have moved.
  Duration predict_growth(Duration impairment, TimePoint now);

  const NetworkGraph& graph_;
  /// Of the site's impairment; the first sample is the newest that precedes the trend's window.
  std::deque<std::pair<TimePoint, Duration>> impairment_samples_;
  /// The site's highest load in the outgoing and the incoming direction since the node is delayed.
  std::array<double, 2> peak_loads_bps_{};
  /// Until when a delayed node keeps the fault `NodeFault::link_loss` without new evidence.
  TimePoint loss_hold_end_ = TimePoint::min();
};

}  // namespace zephyr
