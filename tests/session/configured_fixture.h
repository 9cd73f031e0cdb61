#pragma once

#include "session/session_fixture.h"

namespace zephyr {

/// The nodes share a configuration, whose first voters are nodes 0 to 4.
class ConfiguredFixture : public SessionFixture {
 protected:
  explicit ConfiguredFixture(const SessionConfig& config = {})
      : SessionFixture(config, /*has_configuration=*/true) {}

  static NodeId get_node_id(size_t node) { return {static_cast<SiteId>(node), 0}; }

  static void remove_site(Topology& topology, size_t node) {
    const SiteId site = get_node_id(node).site;
    std::erase_if(topology.sites, [&](const SiteSpec& spec) { return spec.id == site; });
    std::erase_if(topology.links,
                  [&](const LinkSpec& link) { return link.first == site || link.second == site; });
  }

  const Configuration& get_document(size_t node) {
    return *cluster_.get_configuration(node).get_local().find_configuration();
  }

  /// The target of `node`, with other members in the cell "home".
  Topology build_topology(size_t node, const std::vector<size_t>& members) {
    Topology topology = get_document(node).target;
    topology.cells[0].members.clear();
    std::ranges::transform(members, std::back_inserter(topology.cells[0].members), get_node_id);
    return topology;
  }

  /// The result holds the outcome once there is one.
  std::shared_ptr<std::optional<Result<uint64_t>>> start_apply(size_t node, Topology topology,
                                                               bool is_forced = false) {
    auto outcome = std::make_shared<std::optional<Result<uint64_t>>>();
    cluster_.get_configuration(node).apply_file(
        {.name = "next.toml", .topology = std::move(topology)}, is_forced,
        [outcome](const Result<uint64_t>& version) { *outcome = version; },
        cluster_.get_node_time(node));
    return outcome;
  }

  /// Returns the error, or an empty string once `topology` is committed.
  std::string apply_topology(size_t node, Topology topology, bool is_forced = false) {
    const auto outcome = start_apply(node, std::move(topology), is_forced);
    cluster_.run_until([&] { return outcome->has_value(); });
    return outcome->value() ? "" : outcome->value().error().message;
  }

  void restart_with_members(const std::vector<size_t>& nodes, const std::vector<size_t>& members) {
    for (const size_t node : nodes) {
      cluster_.stop_node(node);
      cluster_.reload_members(node, 1, members);
      cluster_.restart_node(node);
    }
  }

  void erase_disk(size_t node) {
    cluster_.stop_node(node);
    cluster_.get_disk(node).restore_snapshot({});
  }

  void separate_edges() {
    for (const size_t edge : edges_) {
      cluster_.disconnect_node(edge, registrars_);
    }
  }

  /// Every running node uses a cell of `members`.
  void expect_members(const std::vector<size_t>& members) {
    std::vector<NodeId> expected;
    std::ranges::transform(members, std::back_inserter(expected), get_node_id);
    for (const size_t node : all_nodes_) {
      if (cluster_.is_running(node)) {
        EXPECT_THAT(cluster_.get_cell(node).members, testing::UnorderedElementsAreArray(expected))
            << "node " << node;
      }
    }
  }

  /// A new broadcast at `edge` is accepted; the cluster checks its generation and the leases.
  void expect_takeover(size_t edge) {
    ticket_ = cluster_.obtain_ticket(edge, stream);
    establish_session(edge, 0);
  }

  const std::vector<size_t> registrars_{registrar_a, registrar_b, registrar_c};
  const std::vector<size_t> edges_{first_edge, second_edge, third_edge};
  const std::vector<size_t> all_nodes_{0, 1, 2, 3, 4, 5};
};

}  // namespace zephyr
