#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "base/byte_codec.h"
#include "base/ids.h"
#include "base/site_set.h"

/// Source routes: trees of sites that packets carry in their headers.
namespace zephyr {

inline constexpr uint8_t max_route_depth = 127;

struct RouteEntry {
  SiteId site{};
  /// One more than the parent's depth, at most `max_route_depth`.
  uint8_t depth = 0;
  /// False for a site that only forwards.
  bool is_destination = false;

  bool operator==(const RouteEntry&) const = default;
};

/// A tree in preorder; the first entry is the root. A path is a tree without branches.
using RouteTree = absl::InlinedVector<RouteEntry, 8>;
using RouteSpan = std::span<const RouteEntry>;

/// A link in one direction.
struct DirectedLink {
  SiteId from{};
  SiteId to{};

  auto operator<=>(const DirectedLink&) const = default;
};

/// Returns the entry at `index` and its descendants.
inline RouteSpan get_subtree(RouteSpan tree, size_t index) {
  size_t end = index + 1;
  while (end < tree.size() && tree[end].depth > tree[index].depth) {
    ++end;
  }
  return tree.subspan(index, end - index);
}

/// Calls `visitor(RouteSpan)` with the subtree of each child of the root.
template <typename Visitor>
void visit_children(RouteSpan tree, Visitor&& visitor) {
  for (size_t index = 1; index < tree.size();) {
    const RouteSpan subtree = get_subtree(tree, index);
    visitor(subtree);
    index += subtree.size();
  }
}

inline SiteSet collect_destinations(RouteSpan tree) {
  SiteSet destinations;
  for (const RouteEntry& entry : tree) {
    if (entry.is_destination) {
      destinations.insert(entry.site);
    }
  }
  return destinations;
}

/// Keeps the root and the branches that lead to those destinations that are in `sites`.
RouteTree prune_route(RouteSpan tree, const SiteSet& sites);

/// Writes a count and two bytes per entry. `tree` is not empty.
void write_route(ByteWriter& writer, RouteSpan tree);

/// Invalidates `reader` unless the entries form one tree in preorder.
RouteTree read_route(ByteReader& reader);

}  // namespace zephyr
