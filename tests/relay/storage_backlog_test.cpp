// A backlog of segments between two sites of many nodes, in the simulator.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "known_issue.h"
#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

/// Cuts off the only other region for 15 s. Returns the unacknowledged segments per stream 59 s
/// later; the outage has added 7.5.
double measure_remaining_backlog(int node_count, int stream_count) {
  // Live media and recordings each take a third of the link to `dst`.
  SimulatedWorkload workload(
      {.step_interval = 2ms},
      parse_scenario(fmt::format(R"(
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
                     "storage-backlog"));
  int acknowledged_count = 0;
  workload.set_event_observer([&](const CoreEvent& event) {
    acknowledged_count += std::holds_alternative<SegmentAcknowledged>(event) ? 1 : 0;
  });
  const auto set_link_failed = [&](bool is_failed) {
    const SiteId source = *workload.get_scenario().find_site("src");
    const SiteId destination = *workload.get_scenario().find_site("dst");
    workload.get_simulation().get_link(source, destination).set_failed(is_failed);
    workload.get_simulation().get_link(destination, source).set_failed(is_failed);
  };
  workload.run_until(6s);
  set_link_failed(true);
  workload.run_until(21s);
  set_link_failed(false);
  workload.run_until(80s);
  constexpr int segments_per_stream = 39;
  return segments_per_stream - static_cast<double>(acknowledged_count) / stream_count;
}

TEST(StorageBacklogTest, DrainsBetweenSitesOfEightNodes) {
  EXPECT_LT(measure_remaining_backlog(8, 32), 5);
}

TEST(StorageBacklogTest, KnownIssueDrainsWithOneMegabitPerNode) {
  const double backlog = measure_remaining_backlog(16, 16);
  expect_known_issue([&] { EXPECT_LT(backlog, 5); });
}

}  // namespace
}  // namespace zephyr
