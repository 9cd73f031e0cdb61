#pragma once

#include <set>
#include <string>

#include "topology/network_view.h"

namespace zephyr {

/// Whether the catalog can acknowledge segments, as far as one node's view shows it. With one
/// region none is acknowledged, so nothing is reported.
struct CatalogHealth {
  /// The cells with a shard of which no majority is reachable and votes.
  std::set<std::string> regions_without_quorum;
  /// No shard has that majority, or this node is a member that such a shard lacks. Shards of two
  /// members do not count: they lose it with either site, and the other has the only live edges.
  bool fails_health_check = false;
};

CatalogHealth assess_catalog_health(const NetworkView& view);

}  // namespace zephyr
