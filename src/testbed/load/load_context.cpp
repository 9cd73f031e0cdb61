#include "testbed/load/load_context.h"

namespace zephyr {
namespace {

/// Covers the wait for the start time and `skew_clock` events.
constexpr Duration token_lifetime_margin = 24h;

}  // namespace

LoadContext::LoadContext(const Scenario& run_scenario, const ClusterLayout& layout,
                         LoadOptions load_options)
    : scenario(run_scenario),
      options(std::move(load_options)),
      workload(run_scenario),
      shapes_last_mile(layout.last_mile_host_count == 0) {
  for (const auto& [node, address] : layout.nodes) {
    nodes_.emplace(layout.get_native_address(node), node);
    addresses_.emplace(node, layout.get_native_address(node));
    std::vector<std::string> addresses;
    for (const NodeId edge : workload.rank_edges(node)) {
      addresses.push_back(layout.get_native_address(edge));
    }
    edge_lists_.emplace(node, make_edge_list(std::move(addresses)));
  }
}

EdgeList LoadContext::select_edges(NodeId first_edge, const StreamName& name,
                                   StreamAffinity& affinity) const {
  if (!scenario.has_stream_affinity || scenario.get_site(first_edge.site).node_count == 1) {
    return edge_lists_.at(first_edge);
  }
  std::vector<std::string> addresses;
  for (const NodeId edge : workload.rank_stream_edges(first_edge, name.get_id(), affinity)) {
    addresses.push_back(addresses_.at(edge));
  }
  return make_edge_list(std::move(addresses));
}

StreamName LoadContext::make_stream_name(StreamIndex stream) const {
  return get_value_or_throw(StreamName::parse(workload.format_stream_name(stream)));
}

std::string LoadContext::make_token(TokenScope scope, const StreamName& name) const {
  return create_token(options.token_key, scope, name,
                      WallTime::clock::now() + scenario.duration + token_lifetime_margin);
}

}  // namespace zephyr
