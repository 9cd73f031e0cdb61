#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "base/ids.h"

/// How the load of a run was divided among the nodes of each site.
namespace zephyr {

/// What one relay process has counted.
struct NodeTraffic {
  NodeId node;
  /// Media sent to the nodes of its own site, and of other sites.
  uint64_t in_site_bytes = 0;
  uint64_t link_bytes = 0;
  uint64_t ingested_bytes = 0;
  uint64_t client_bytes = 0;
};

/// `metrics` is the reply to `/metrics` of `node`, which is in the site `site_name`.
NodeTraffic parse_node_traffic(NodeId node, std::string_view site_name, std::string_view metrics);

/// The keys `in_site_copy_ratio` and `node_load_ratio` of docs/testing/report.md.
nlohmann::ordered_json describe_node_traffic(std::span<const NodeTraffic> traffic);

}  // namespace zephyr
