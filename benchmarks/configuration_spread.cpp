// Usage: configuration_spread SCENARIO [SEED]
// Prints the simulated time from `zephyr topology apply` until every node has stored the change.

#include <spdlog/spdlog.h>

#include "simulator/simulation.h"

namespace zephyr {
namespace {

/// Every node has the advertisements of all sites by then.
constexpr Duration warm_up_time = 5s;
constexpr Duration spread_timeout = 20s;

class IgnoringListener final : public SimulationListener {
  void handle_core_event(NodeId /*node*/, const CoreEvent& /*event*/) override {}
};

/// The addresses give the document a realistic size.
Topology create_addressed_topology(const Scenario& scenario) {
  Topology topology = scenario.make_topology();
  for (SiteSpec& site : topology.sites) {
    for (size_t index = 0; index < site.nodes.size(); ++index) {
      const std::string host = fmt::format("{}{}.example.net", site.name, index);
      site.nodes[index] = {host + ":7400", host + ":7401", "rtmp://" + host, "https://" + host};
    }
  }
  return topology;
}

int measure_spread(const Scenario& scenario, uint64_t seed) {
  Topology topology = create_addressed_topology(scenario);
  IgnoringListener listener;
  Simulation simulation({.step_interval = 2ms, .initial_topology = topology}, scenario, seed,
                        listener);
  simulation.run_until(warm_up_time);
  const std::vector<NodeId> nodes = topology.list_nodes();
  const NodeId origin = nodes[mix_bits(seed) % nodes.size()];
  topology.links.front().is_drained = true;
  simulation.apply_topology(origin, topology);
  std::optional<Duration> first_time;
  while (simulation.get_time() < warm_up_time + spread_timeout) {
    simulation.run_for(10ms);
    const size_t count = std::ranges::count_if(nodes, [&](NodeId node) {
      return simulation.find_core(node)->get_configuration().get_stored_version() > 1;
    });
    const Duration time = simulation.get_time() - warm_up_time;
    if (count > 0 && !first_time) {
      first_time = time;
    }
    if (count == nodes.size()) {
      fmt::print(
          "{} bytes from {}: the first node after {} ms, all {} after {} ms\n",
          simulation.find_core(origin)->get_configuration().get_local().get_document().size(),
          topology.format_node(origin), to_milliseconds(first_time.value_or(time)), count,
          to_milliseconds(time));
      return 0;
    }
  }
  fmt::print("some node lacks the change after {} s\n", to_seconds(spread_timeout));
  return 1;
}

}  // namespace
}  // namespace zephyr

int main(int argc, char** argv) {
  if (argc < 2) {
    fmt::print(stderr, "usage: {} SCENARIO [SEED]\n", argv[0]);
    return 2;
  }
  spdlog::set_level(spdlog::level::err);
  return zephyr::measure_spread(zephyr::load_scenario(argv[1]),
                                argc > 2 ? std::stoull(argv[2]) : 1);
}
