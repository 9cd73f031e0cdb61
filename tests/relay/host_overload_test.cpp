// The networks of some hosts fall short of their nodes' traffic, in the simulator.

#include <gtest/gtest.h>

#include "known_issue.h"
#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

constexpr std::string_view large_site_scenario = R"(
duration_s = 20
sites = [{name = "src", region = "r", latitude = 0, longitude = 0, nodes = 6},
         {name = "dst", region = "r", latitude = 0, longitude = 1, nodes = 16}]
links = [{sites = ["src", "dst"], delay_ms = 20, capacity_mbps = 1000}]
publishers = [{group = "s", count = 400, sites = ["src"], bitrate_kbps = 40, fps = 10, ramp_s = 0.5, record = false}]
viewers = [{group = "s", count = 400, sites = ["dst"], start_s = 0.5, ramp_s = 0.5}]
)";

class HostOverloadTest : public testing::Test {
 protected:
  static constexpr SiteId large_site{1};

  HostOverloadTest() { workload_.run_until(3s); }

  /// Runs for `duration`, and returns the increase of the metric `name` per second.
  double measure_rate(std::string_view name, Duration duration) {
    const double initial_value = workload_.sum_metric(name);
    simulation_.run_for(duration);
    return (workload_.sum_metric(name) - initial_value) / to_seconds(duration);
  }

  std::array<HostNetwork, 16> hosts_;
  SimulatedWorkload workload_{{.step_interval = 4ms},
                              parse_scenario(large_site_scenario, "large-site")};
  Simulation& simulation_ = workload_.get_simulation();
};

// One run's ratio is 1.63 to 2.03, depending on its seed, so the limit applies to the mean.
TEST(DelayedOwnerTest, OwnersBehindAQueueAddNoCopyForEachNodeOfTheirSite) {
  constexpr uint64_t seed_count = 8;
  constexpr SiteId large_site{1};
  double ratio_sum = 0;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    Scenario scenario = parse_scenario(large_site_scenario, "large-site");
    scenario.seed = seed;
    SimulatedWorkload workload({.step_interval = 4ms}, std::move(scenario));
    Simulation& simulation = workload.get_simulation();
    const auto measure_packet_rate = [&] {
      const double initial_count = workload.sum_metric("forwarding_sent_packets_total");
      simulation.run_for(1s);
      return workload.sum_metric("forwarding_sent_packets_total") - initial_count;
    };
    workload.run_until(3s);
    const double normal_rate = measure_packet_rate();
    for (const NodeIndex index : {3, 8, 13}) {
      simulation.set_node_delay({large_site, index}, 150ms);
      simulation.set_node_loss({large_site, index}, 0.2);
    }
    ratio_sum += measure_packet_rate() / normal_rate;
  }
  // With a copy for each node, the ratio is 2.3.
  EXPECT_LT(ratio_sum / seed_count, 1.9);
}

TEST_F(HostOverloadTest, SlowNodeOpensNoThinChannels) {
  const double initial_count = workload_.sum_metric("channels");
  simulation_.set_node_delay({large_site, 8}, 100ms);
  simulation_.run_for(4s);
  ASSERT_GT(workload_.sum_metric("site_slow_nodes"), 0);
  EXPECT_EQ(workload_.sum_metric("channels"), initial_count);
}

TEST_F(HostOverloadTest, PausedHostNetworkCausesFewRetransmissions) {
  const double normal_bytes = measure_rate("channel_sent_bytes_total", 1s);
  NodeIndex index = 0;
  for (HostNetwork& host : hosts_) {
    host.busy_end_s = to_seconds(simulation_.get_time() + 400ms);
    simulation_.set_host_network({large_site, index++}, host);
  }
  // Channels that retransmit while they are suspect send seven times the normal traffic.
  EXPECT_LT(measure_rate("channel_retransmitted_bytes_total", 400ms), 1.5 * normal_bytes);
}

constexpr std::string_view recording_scenario = R"(
duration_s = 30
sites = [{name = "a", region = "x", latitude = 0, longitude = 0, nodes = 3},
         {name = "b", region = "x", latitude = 0, longitude = 1, nodes = 3},
         {name = "c", region = "y", latitude = 0, longitude = 2, nodes = 3},
         {name = "d", region = "y", latitude = 0, longitude = 3, nodes = 3}]
links = [{sites = ["a", "b"], delay_ms = 10, capacity_mbps = 1000},
         {sites = ["b", "c"], delay_ms = 30, capacity_mbps = 1000},
         {sites = ["c", "d"], delay_ms = 10, capacity_mbps = 1000},
         {sites = ["d", "a"], delay_ms = 30, capacity_mbps = 1000}]
publishers = [{group = "thin", count = 200, bitrate_kbps = 40, fps = 10, ramp_s = 0.5, record = false},
              {group = "recorded", count = 4, bitrate_kbps = 1000, ramp_s = 2}]
viewers = [{group = "thin", count = 600, start_s = 0.5, ramp_s = 0.5}]
)";

Scenario create_recording_scenario(uint64_t seed, uint32_t node_count) {
  Scenario scenario = parse_scenario(recording_scenario, "recording");
  for (ScenarioSite& site : scenario.sites) {
    site.node_count = node_count;
  }
  scenario.seed = seed;
  return scenario;
}

struct SaturatedHosts {
  explicit SaturatedHosts(uint64_t seed = 1, uint32_t node_count = 3)
      : scenario(create_recording_scenario(seed, node_count)) {
    workload.run_until(end_time);
    for (const NodeId node : scenario.list_nodes()) {
      workload.get_simulation().set_host_network(node, host);
    }
    normal_rate = measure_frame_rate(2s);
    normal_load_bps = 8.0 * host.offered_bytes / 2;
    host.max_wait = 1s;
  }

  /// Runs for `duration`, and returns the timely frames per second.
  double measure_frame_rate(Duration duration) {
    const uint64_t initial_count = workload.get_counts().on_time_count;
    workload.run_until(end_time += duration);
    return (workload.get_counts().on_time_count - initial_count) / to_seconds(duration);
  }

  /// The hosts have a capacity of 0.6 times `load_bps` for 3 s, and of 1.4 times afterwards.
  void saturate_hosts(double load_bps) {
    host.capacity_bps = 0.6 * load_bps;
    measure_frame_rate(3s);
    host.capacity_bps = 1.4 * load_bps;
  }

  HostNetwork host;
  Scenario scenario;
  SimulatedWorkload workload{{.step_interval = 4ms}, scenario};
  Duration end_time = 5s;
  double normal_rate = 0;
  double normal_load_bps = 0;
};

class SaturatedHostTest : public testing::Test, public SaturatedHosts {};

TEST_F(SaturatedHostTest, RecoversWithoutLoweringTheCapacitiesOfLinks) {
  // Fixed, so that a change that sends fewer bytes does not also lower the hosts' capacity.
  constexpr double reference_load_bps = 59e6;
  saturate_hosts(reference_load_bps);
  measure_frame_rate(5s);
  EXPECT_GT(measure_frame_rate(4s), 0.97 * normal_rate);
  EXPECT_EQ(workload.sum_metric("routing_capacity_reductions_total"), 0);
}

TEST(SaturatedHostSeedsTest, KnownIssueSitesOfOneNodeKeepTheirClients) {
  int move_count = 0;
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    SaturatedHosts hosts(seed, /*node_count=*/1);
    hosts.workload.set_event_observer([&](const CoreEvent& event) {
      const auto* change = std::get_if<ConnectivityChanged>(&event);
      move_count += change != nullptr && change->is_isolated ? 1 : 0;
    });
    hosts.saturate_hosts(hosts.normal_load_bps);
  }
  expect_known_issue([&] { EXPECT_EQ(move_count, 0); });
}

// The first seconds depend on when the backlog of segments leaves, so all seeds must recover.
TEST(SaturatedHostSeedsTest, KnownIssueRecoversWithinTwoSeconds) {
  double min_early_ratio = 1;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SaturatedHosts hosts(seed);
    hosts.saturate_hosts(hosts.normal_load_bps);
    hosts.measure_frame_rate(2s);
    min_early_ratio = std::min(min_early_ratio, hosts.measure_frame_rate(2s) / hosts.normal_rate);
    // Unlimited keyframe requests sustain the saturation for 9 s.
    EXPECT_GT(hosts.measure_frame_rate(4s), 0.97 * hosts.normal_rate) << "seed " << seed;
    EXPECT_EQ(hosts.workload.sum_metric("routing_capacity_reductions_total"), 0) << "seed " << seed;
  }
  expect_known_issue([&] { EXPECT_GT(min_early_ratio, 0.97); });
}

}  // namespace
}  // namespace zephyr
