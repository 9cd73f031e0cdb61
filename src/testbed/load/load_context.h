#pragma once

#include <absl/container/flat_hash_map.h>

#include "auth/publish_token.h"
#include "client/client.h"
#include "testbed/load/load_generator.h"
#include "testbed/load/workload.h"

namespace zephyr {

/// The immutable data that the threads of a load generator share.
class LoadContext {
 public:
  LoadContext(const Scenario& run_scenario, const ClusterLayout& layout, LoadOptions load_options);

  [[nodiscard]] StreamName make_stream_name(StreamIndex stream) const;
  [[nodiscard]] std::string make_token(TokenScope scope, const StreamName& name) const;

  /// The addresses for a client of the stream `name` whose plan has `first_edge`.
  [[nodiscard]] EdgeList select_edges(NodeId first_edge, const StreamName& name,
                                      StreamAffinity& affinity) const;
  [[nodiscard]] NodeId get_node(const std::string& address) const { return nodes_.at(address); }
  [[nodiscard]] Duration to_run_time(TimePoint time) const { return time - options.start_time; }

  const Scenario& scenario;
  const LoadOptions options;
  const Workload workload;
  /// False if the clients with a profile are behind a real last mile.
  const bool shapes_last_mile;

 private:
  absl::flat_hash_map<NodeId, EdgeList> edge_lists_;
  absl::flat_hash_map<std::string, NodeId> nodes_;
  absl::flat_hash_map<NodeId, std::string> addresses_;
};

}  // namespace zephyr
