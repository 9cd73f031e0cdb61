#pragma once

#include <map>
#include <optional>

#include "directory/watch_entry.h"
#include "directory/watch_tree.h"
#include "topology/cell_map.h"

namespace zephyr {

struct ParentChoice {
  EntryAddress address;
  /// The sustained interval between reports to this parent.
  Duration report_interval{};
  bool is_root_site = false;
};

/// Decides where an entry reports to, from the current network view.
class ParentSelector {
 public:
  explicit ParentSelector(const NetworkView& view);

  void handle_network_change();

  /// Empty at the ingest and standby levels, and while the parent is unknown or unreachable.
  std::optional<ParentChoice> select_parent(const WatchEntry& entry);
  /// The highest-ranked live registrar outside the sites of `root` and of its ingest node.
  [[nodiscard]] std::optional<NodeId> select_standby(const WatchEntry& root) const;

  /// The two highest-ranked live registrars of the stream; fewer if fewer are live.
  [[nodiscard]] std::vector<NodeId> select_two_registrars(const StreamName& name) const;
  /// Also true while so many live members are recovering that no node has a quorum.
  [[nodiscard]] bool has_home_quorum(const StreamName& name) const {
    return !cell_map_.may_have_unreachable_quorum(cell_map_.get_home_cell(name), view_);
  }
  [[nodiscard]] bool has_sole_registrar(const StreamName& name) const {
    return cell_map_.get_home_cell(name).members.size() == 1;
  }
  [[nodiscard]] bool is_root_site(const StreamName& name) const;

 private:
  const WatchTree& get_tree(SiteId root);
  std::optional<ParentChoice> select_site_parent(const StreamName& name);
  [[nodiscard]] std::optional<ParentChoice> choose_node(std::optional<NodeId> node,
                                                        WatchLevel level,
                                                        Duration remote_interval) const;

  const NetworkView& view_;
  std::shared_ptr<const Topology> topology_;
  CellMap cell_map_;
  /// Most network changes concern nodes, and leave the graph and its trees as they are.
  SiteGraph graph_;
  bool may_graph_have_changed_ = true;
  /// By root site; computed on demand.
  std::map<SiteId, WatchTree> trees_;
};

}  // namespace zephyr
