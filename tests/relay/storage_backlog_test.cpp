// A backlog of segments between two sites of many nodes, in the simulator.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

/// Live media and recordings each take a third of the link to `dst`.
Scenario create_scenario(int node_count, int stream_count) {
  return parse_scenario(fmt::format(R"(
name = "storage-backlog"
duration_s = 120
sites = [
  {{name = "src", region = "first", latitude = 0, longitude = 0, nodes = {0}}},
  {{name = "b", region = "first", latitude = 0, longitude = 1}},
  {{name = "c", region = "first", latitude = 1, longitude = 0}},
  {{name = "dst", region = "second", latitude = 60, longitude = 0, nodes = {0}}},
]
links = [
  {{sites = ["src", "b"], delay_ms = 5, capacity_mbps = 1000}},
  {{sites = ["src", "c"], delay_ms = 5, capacity_mbps = 1000}},
  {{sites = ["src", "dst"], delay_ms = 100, capacity_mbps = {1}}},
]
publishers = [{{group = "s", count = {2}, sites = ["src"], bitrate_kbps = 500, ramp_s = 2, record = true}}]
viewers = [{{group = "s", count = 200, sites = ["dst"], zipf_exponent = 0, start_s = 2, ramp_s = 0.2}}]
)",
                                    node_count, 50 * stream_count / 32, stream_count),
                        "storage-backlog");
}

class StorageBacklogTest : public testing::Test {
 protected:
  void start_workload(const Scenario& scenario) {
    workload.emplace(SimulationConfig{.step_interval = 2ms}, scenario);
    workload->set_event_observer([this](const CoreEvent& event) {
      acknowledged_count += std::holds_alternative<SegmentAcknowledged>(event) ? 1 : 0;
    });
    workload->run_until(6s);
  }

  /// Cuts off the only other region for 15 s. Returns the unacknowledged segments per stream 59 s
  /// later; the outage has added 7.5.
  double measure_remaining_backlog(int node_count, int stream_count) {
    start_workload(create_scenario(node_count, stream_count));
    for (const bool is_failed : {true, false}) {
      workload->get_simulation().get_link(source, destination).set_failed(is_failed);
      workload->get_simulation().get_link(destination, source).set_failed(is_failed);
      workload->run_until(is_failed ? 21s : 80s);
    }
    constexpr int segments_per_stream = 39;
    return segments_per_stream - static_cast<double>(acknowledged_count) / stream_count;
  }

  static constexpr SiteId source{0};
  static constexpr SiteId destination{3};
  std::optional<SimulatedWorkload> workload;
  int acknowledged_count = 0;
};

TEST_F(StorageBacklogTest, TwoHungStoresDelayNoOtherStoreOfTheirSite) {
  Scenario scenario = create_scenario(8, 32);
  scenario.sites[0].node_count = 1;
  scenario.links.back().conditions.capacity_mbps = 1000;
  start_workload(scenario);
  for (const NodeIndex index : {6, 7}) {
    workload->get_simulation().pause_storage({destination, index}, 30s);
  }
  workload->run_until(8s);
  acknowledged_count = 0;
  workload->run_until(12s);
  // The other six stores get about 48 of the 64 segments.
  EXPECT_GT(acknowledged_count, 38);
  workload->run_until(28s);
  EXPECT_GT(acknowledged_count, 280);
}

TEST_F(StorageBacklogTest, DrainsBetweenSitesOfEightNodes) {
  EXPECT_LT(measure_remaining_backlog(8, 32), 5);
}

TEST_F(StorageBacklogTest, DrainsWithOneMegabitPerNode) {
  EXPECT_LT(measure_remaining_backlog(16, 16), 5);
}

}  // namespace
}  // namespace zephyr
