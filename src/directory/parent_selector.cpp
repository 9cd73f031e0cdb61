#include "directory/parent_selector.h"

#include "directory/watch_timing.h"

namespace zephyr {
namespace {

/// A site's children share a budget of one report per this interval, whatever their number, so a
/// stream costs any site at most 16 reports in 2 s, plus each child's burst.
constexpr Duration site_report_interval = 125ms;
constexpr Duration ingest_report_interval = 200ms;
constexpr Duration in_site_report_interval = 50ms;

/// Each of over six children has room for four reports in 2 s: a burst of two, an urgent one, and
/// one more.
Duration compute_child_report_interval(int child_count) {
  return child_count > 6 ? urgent_report_interval / 2
                         : site_report_interval * std::max(child_count, 1);
}

}  // namespace

ParentSelector::ParentSelector(const NetworkView& view)
    : view_(view), topology_(view.share_topology()), cell_map_(*topology_) {}

void ParentSelector::handle_network_change() {
  may_graph_have_changed_ = true;
  if (std::shared_ptr<const Topology> topology = view_.share_topology(); topology != topology_) {
    topology_ = std::move(topology);
    cell_map_ = CellMap(*topology_);
  }
}

std::optional<ParentChoice> ParentSelector::select_parent(const WatchEntry& entry) {
  switch (entry.level) {
    case WatchLevel::node:
      return choose_node(view_.find_stream_owner(view_.get_local_node().site, entry.name.get_id()),
                         WatchLevel::site, {});
    case WatchLevel::site:
      return select_site_parent(entry.name);
    case WatchLevel::root:
      if (is_running(entry.record.state)) {
        return choose_node(entry.record.ingest_node, WatchLevel::ingest, ingest_report_interval);
      }
      break;
    case WatchLevel::ingest:
    case WatchLevel::standby:
      break;
  }
  return std::nullopt;
}

std::optional<NodeId> ParentSelector::select_standby(const WatchEntry& root) const {
  for (const NodeId member :
       rank_directory_members(cell_map_.get_home_cell(root.name), root.name.get_main_id(), view_)) {
    if (member.site != view_.get_local_node().site && member.site != root.record.ingest_node.site &&
        view_.find_node_status(member)) {
      return member;
    }
  }
  return std::nullopt;
}

std::vector<NodeId> ParentSelector::select_two_registrars(const StreamName& name) const {
  std::vector<NodeId> registrars;
  for (const NodeId member :
       rank_directory_members(cell_map_.get_home_cell(name), name.get_main_id(), view_)) {
    if (registrars.size() < 2 && view_.find_node_status(member)) {
      registrars.push_back(member);
    }
  }
  return registrars;
}

bool ParentSelector::is_root_site(const StreamName& name) const {
  const std::optional<NodeId> root = cell_map_.find_root(name, view_);
  return root && root->site == view_.get_local_node().site;
}

const WatchTree& ParentSelector::get_tree(SiteId root) {
  if (std::exchange(may_graph_have_changed_, false)) {
    if (SiteGraph graph = build_site_graph(view_); graph != graph_) {
      graph_ = std::move(graph);
      trees_.clear();
    }
  }
  return trees_.try_emplace(root, graph_, root).first->second;
}

std::optional<ParentChoice> ParentSelector::select_site_parent(const StreamName& name) {
  const std::optional<NodeId> root = cell_map_.find_root(name, view_);
  const SiteId local_site = view_.get_local_node().site;
  if (!root || root->site == local_site) {
    return choose_node(root, WatchLevel::root, {});
  }
  const WatchTree& tree = get_tree(root->site);
  // A site that reaches the root only over one-way links is in no tree and reports directly. So
  // does one whose topology lacks its parent, or whose parent would report to another root.
  SiteId parent = tree.find_parent(local_site).value_or(root->site);
  const std::optional<NodeId> owner = view_.find_stream_owner(parent, name.get_id());
  if (view_.get_topology().find_site(parent) == nullptr ||
      (owner && view_.find_advertised_status(*owner).value_or(NodeStatus{}).has_other_regions)) {
    parent = root->site;
  }
  std::optional<ParentChoice> choice =
      choose_node(view_.find_stream_owner(parent, name.get_id()), WatchLevel::site,
                  compute_child_report_interval(tree.get_child_count(parent)));
  if (choice) {
    choice->is_root_site = parent == root->site;
  }
  return choice;
}

std::optional<ParentChoice> ParentSelector::choose_node(std::optional<NodeId> node,
                                                        WatchLevel level,
                                                        Duration remote_interval) const {
  const std::optional<NodeStatus> status =
      node ? view_.find_advertised_status(*node) : std::nullopt;
  if (!status) {
    return std::nullopt;
  }
  const bool is_local_site = node->site == view_.get_local_node().site;
  return ParentChoice{{*node, level, status->boot_id},
                      is_local_site ? in_site_report_interval : remote_interval};
}

}  // namespace zephyr
