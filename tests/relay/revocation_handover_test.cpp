// The nodes that a change removes stay until their successors have copied the revocations.

#include <gtest/gtest.h>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

/// The list takes longer to cross the link than the other steps of a replacement.
constexpr std::string_view slow_network = R"(
name = "slow"
duration_s = 120
sites = [
  {name = "old", region = "east", latitude = 0, longitude = 0},
  {name = "new", region = "east", latitude = 0, longitude = 20},
]
links = [{sites = ["old", "new"], delay_ms = 100, capacity_mbps = 1000}]
)";

TEST(RevocationHandoverTest, ReplacedSiteStaysUntilItsSuccessorHasEveryRevocation) {
  constexpr NodeId old_node{SiteId{0}, 0};
  constexpr NodeId new_node{SiteId{1}, 0};
  constexpr size_t revocation_count = 1000;
  const Scenario scenario = parse_scenario(slow_network, "slow");
  Topology topology = scenario.make_topology();
  topology.cells = {{.region = "east", .members = {old_node}}};
  SimulationConfig config{.step_interval = 2ms, .initial_topology = topology};
  config.node.revocation.max_batch_size = 10;
  SimulatedWorkload workload(config, scenario);
  Simulation& simulation = workload.get_simulation();
  workload.run_until(1s);
  simulation.kill_node(new_node);
  simulation.run_core_task(old_node, [](NodeCore& core, TimePoint now) {
    for (size_t index = 0; index < revocation_count; ++index) {
      ASSERT_TRUE(core.get_revocations().revoke_tokens(
          {compute_token_key(std::to_string(index))}, [](const RevocationOutcome&) {}, now));
    }
  });
  simulation.run_for(3s);
  simulation.restart_node(new_node, DiskState::empty);
  simulation.run_for(4s);

  topology.sites.erase(topology.sites.begin());
  topology.links.clear();
  topology.cells[0].members = {new_node};
  simulation.apply_topology(new_node, topology);
  const NodeCore& core = *simulation.find_core(new_node);
  while (core.get_backbone().get_network_view().get_topology().find_node(old_node) != nullptr) {
    ASSERT_LT(simulation.get_time(), 60s);
    simulation.run_for(100ms);
  }
  EXPECT_EQ(core.get_revocations().get_list().get_size(), revocation_count);
}

}  // namespace
}  // namespace zephyr
