#pragma once

#include "routing/network_graph.h"
#include "routing/placement.h"

namespace zephyr {

/// Returns the destinations of `tree` behind a link or node whose shed level exceeds the stream's
/// priority. Every link of `tree` must be in `graph`.
SiteSet find_shed_destinations(const NetworkGraph& graph, const NetworkView& view, RouteSpan tree,
                               const StreamDemand& demand);

}  // namespace zephyr
