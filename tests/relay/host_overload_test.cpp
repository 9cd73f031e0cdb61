// The networks of some hosts fall short of their nodes' traffic, in the simulator.

#include <gtest/gtest.h>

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

TEST_F(HostOverloadTest, OwnersBehindAQueueAddNoCopyForEachNodeOfTheirSite) {
  constexpr std::string_view metric = "forwarding_sent_packets_total";
  const double normal_rate = measure_rate(metric, 1s);
  for (const NodeIndex index : {3, 8, 13}) {
    simulation_.set_node_delay({large_site, index}, 150ms);
    simulation_.set_node_loss({large_site, index}, 0.2);
  }
  // With a copy for each node, the ratio is 2.3.
  EXPECT_LT(measure_rate(metric, 1s), 1.9 * normal_rate);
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

}  // namespace
}  // namespace zephyr
