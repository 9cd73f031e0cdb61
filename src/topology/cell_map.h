#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/stream_name.h"
#include "topology/network_view.h"
#include "topology/topology.h"

namespace zephyr {

inline constexpr size_t max_cell_size = 7;

/// A majority of the members.
inline size_t get_quorum_size(const CellSpec& cell) {
  return cell.members.size() / 2 + 1;
}

/// The fewest members that intersect every quorum.
inline size_t get_recovery_quorum_size(const CellSpec& cell) {
  return cell.members.size() - get_quorum_size(cell) + 1;
}

bool is_cell_member(const CellSpec& cell, NodeId node);

/// Such as "version 2 and members sin/0, cgk/0".
std::string format_cell(const CellSpec& cell, const Topology& topology);

/// Whether the members that stay can keep voting: `next` adds, replaces or removes one member at
/// most. Only such a change keeps quorums intersecting.
bool is_single_step(const CellSpec& current, const CellSpec& next);

/// Whether the single step to `next` removes one of an odd number of members. What a quorum with
/// that member had is then at no quorum of `next`, until the others have merged their entries.
inline bool needs_entry_merge(const CellSpec& current, const CellSpec& next) {
  return next.members.size() < current.members.size() && current.members.size() % 2 == 1;
}

/// Orders the members by rendezvous hashing, highest rank first; identical on every node.
std::vector<NodeId> rank_cell_members(const CellSpec& cell, StreamId stream);
/// The same, but the members that `view` avoids for the directory come last.
std::vector<NodeId> rank_directory_members(const CellSpec& cell, StreamId stream,
                                           const NetworkView& view);

/// Maps stream names to registrar cells. A pure function of the topology, never of liveness.
/// Construction is quadratic in the sites of a region: rebuild only when the topology changes.
class CellMap {
 public:
  /// A region without an entry in `topology.cells` gets a derived cell of version 0: node 0 of the
  /// five sites nearest to the region's center, or of three if the region has fewer than five
  /// (borrowing the nearest other sites), or of one if the deployment has fewer than three.
  explicit CellMap(const Topology& topology);

  /// The hash targets by region name, and then the other cells in the order of their addition.
  [[nodiscard]] std::span<const CellSpec> get_cells() const { return cells_; }

  /// Replaces or adds the cell of `cell.region`.
  void set_cell(const CellSpec& cell);

  /// Identifies the set of hash targets.
  [[nodiscard]] uint64_t get_region_digest() const;

  /// `<region>.<id>` is homed in that region's cell; any other name in `get_hashed_cell`.
  [[nodiscard]] const CellSpec& get_home_cell(const StreamName& name) const;
  /// The hash target of `name`, which was its home before its region was added.
  [[nodiscard]] const CellSpec& get_hashed_cell(const StreamName& name) const;

  /// The bit of `cell` in `NodeStatus::recovered_cell_mask`. Cells beyond the 64th share bits.
  [[nodiscard]] uint64_t get_cell_mask(const CellSpec& cell) const;
  /// `member` is live in `view`, and its registrar of `cell` has recovered.
  [[nodiscard]] bool is_member_recovered(const CellSpec& cell, NodeId member,
                                         const NetworkView& view) const;
  /// A quorum of the members is live and recovered in `view`.
  [[nodiscard]] bool has_quorum(const CellSpec& cell, const NetworkView& view) const;
  /// `has_quorum` is false, but could be true with the members that `view` does not reach.
  [[nodiscard]] bool may_have_unreachable_quorum(const CellSpec& cell,
                                                 const NetworkView& view) const;

  /// The first of `rank_directory_members` for the home cell that is live and recovered in `view`.
  [[nodiscard]] std::optional<NodeId> find_root(const StreamName& name,
                                                const NetworkView& view) const;

 private:
  std::vector<CellSpec> cells_;
  /// Parallel to `cells_`.
  std::vector<uint64_t> region_hashes_;
};

}  // namespace zephyr
