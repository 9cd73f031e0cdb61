// No sequence of topology changes removes the last copy of a segment, unless it is forced.

#include <gmock/gmock.h>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

using testing::HasSubstr;

/// `ingest` and `remote` have the two copies of each segment; the other sites are the cells.
constexpr std::string_view store_network = R"(
name = "stores"
duration_s = 120
sites = [
  {name = "a", region = "east", latitude = 0, longitude = 0},
  {name = "b", region = "east", latitude = 0, longitude = 1},
  {name = "c", region = "east", latitude = 0, longitude = 2},
  {name = "remote", region = "west", latitude = 0, longitude = 20},
  {name = "ingest", region = "east", latitude = 0, longitude = 3},
]
links = [
  {sites = ["a", "b"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["a", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["b", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["a", "remote"], delay_ms = 30, capacity_mbps = 1000},
  {sites = ["a", "ingest"], delay_ms = 5, capacity_mbps = 1000},
]
publishers = [{group = "s", count = 2, sites = ["ingest"], bitrate_kbps = 100, ramp_s = 0.2}]
)";

class StoreRemovalTest : public testing::Test {
 protected:
  static constexpr NodeId operator_node{SiteId{0}, 0};
  static constexpr NodeId remote_node{SiteId{3}, 0};
  static constexpr NodeId ingest_node{SiteId{4}, 0};

  explicit StoreRemovalTest(SimulationConfig config = {}, std::string_view network = store_network)
      : scenario_(parse_scenario(network, "stores")),
        workload_(complete_config(std::move(config)), scenario_) {
    workload_.run_until(25s);
  }

  [[nodiscard]] SimulationConfig complete_config(SimulationConfig config) const {
    config.step_interval = 2ms;
    config.initial_topology = create_topology(scenario_);
    return config;
  }

  static Topology create_topology(const Scenario& scenario) {
    Topology topology = scenario.make_topology();
    const std::vector<NodeId> members{operator_node, {SiteId{1}, 0}, {SiteId{2}, 0}};
    topology.cells = {{.region = "east", .members = members},
                      {.region = "west", .members = members}};
    return topology;
  }

  /// Applies the topology of the first `site_count` sites. Returns the error message, or "" as soon
  /// as the change is committed.
  std::string shrink_topology(size_t site_count, bool is_forced = false) {
    Topology topology = create_topology(scenario_);
    topology.sites.resize(site_count);
    topology.links.resize(site_count);
    std::optional<std::string> message;
    simulation_.apply_topology(
        applying_node_, topology, is_forced,
        [&](const Result<uint64_t>& result) { message = result ? "" : result.error().message; });
    while (!message) {
      simulation_.run_for(2ms);
    }
    return *message;
  }

  NodeId applying_node_ = operator_node;
  const Scenario scenario_;
  SimulatedWorkload workload_;
  Simulation& simulation_ = workload_.get_simulation();
};

TEST_F(StoreRemovalTest, AcceptsTheRemovalOfTheSecondHolderOnlyAfterRepair) {
  ASSERT_EQ(shrink_topology(4), "");
  EXPECT_THAT(shrink_topology(3), HasSubstr("can have both copies of a segment"));
  const NetworkView& view = simulation_.find_core(operator_node)->get_backbone().get_network_view();
  const Duration drain_deadline = simulation_.get_time() + 3s;
  while (view.get_topology().find_node(ingest_node) != nullptr) {
    ASSERT_LT(simulation_.get_time(), drain_deadline);
    simulation_.run_for(2ms);
  }
  EXPECT_THAT(shrink_topology(3), HasSubstr("remote/0 has not yet applied version 3"));
  simulation_.kill_node(ingest_node);
  const Duration deadline = simulation_.get_time() + 60s;
  std::set<std::string> messages;
  while (simulation_.get_time() < deadline && !messages.contains("")) {
    simulation_.run_for(10ms);
    const double single_count = workload_.get_metric(remote_node, "storage_single_region_segments");
    const std::string message = shrink_topology(3);
    ASSERT_TRUE(!message.empty() || single_count == 0);
    messages.insert(message);
  }
  EXPECT_THAT(messages, testing::Contains(HasSubstr("remote/0 has segments without a copy")));
  EXPECT_TRUE(messages.contains(""));
  EXPECT_GE(workload_.get_metric(remote_node, "storage_repaired_segments_total"), 20);
}

TEST_F(StoreRemovalTest, RemovesAStoppedLastHolderOnlyWithForce) {
  ASSERT_EQ(shrink_topology(4), "");
  simulation_.kill_node(ingest_node);
  simulation_.kill_node(remote_node);
  simulation_.run_for(2s);
  EXPECT_THAT(shrink_topology(3), HasSubstr("some segments have no reachable copy"));
  EXPECT_EQ(shrink_topology(3, /*is_forced=*/true), "");
}

TEST_F(StoreRemovalTest, RefusesToRemoveBothStoppedHoldersButAcceptsOne) {
  simulation_.kill_node(ingest_node);
  simulation_.kill_node(remote_node);
  simulation_.run_for(2s);
  EXPECT_THAT(shrink_topology(3), HasSubstr("some segments have no reachable copy"));
  simulation_.restart_node(remote_node);
  simulation_.run_for(5s);
  EXPECT_EQ(shrink_topology(4), "");
}

TEST_F(StoreRemovalTest, RemovedNodeStoresTheOpenSegmentsOfItsPublishersBeforeItLeaves) {
  size_t closed_count = 0;
  workload_.set_event_observer([&](const CoreEvent& event) {
    closed_count += std::holds_alternative<PublisherClosed>(event) ? 1 : 0;
  });
  ASSERT_EQ(shrink_topology(4), "");
  const NetworkView& view = simulation_.find_core(operator_node)->get_backbone().get_network_view();
  for (const Duration deadline = simulation_.get_time() + 10s;
       view.get_topology().find_node(ingest_node) != nullptr; simulation_.run_for(2ms)) {
    ASSERT_LT(simulation_.get_time(), deadline);
  }
  EXPECT_EQ(closed_count, 2);
  EXPECT_FALSE(simulation_.find_core(ingest_node)->has_publishers());
  EXPECT_FALSE(simulation_.find_core(ingest_node)->has_pending_segments());
}

/// The parameter is the index of the node of site `a` that applies the change. Only 0 is a voter.
class SlowDiskStoreRemovalTest : public StoreRemovalTest,
                                 public testing::WithParamInterface<NodeIndex> {
 protected:
  SlowDiskStoreRemovalTest()
      : StoreRemovalTest({.min_disk_latency = 100ms, .max_disk_latency = 100ms},
                         std::string(store_network)
                             .insert(store_network.find("region"),
                                     fmt::format("nodes = {}, ", GetParam() + 1))) {
    applying_node_.index = GetParam();
  }
};

INSTANTIATE_TEST_SUITE_P(ApplyingNodes, SlowDiskStoreRemovalTest, testing::Values(0, 1));

TEST_P(SlowDiskStoreRemovalTest, RefusesToRemoveStoppedHoldersWhileTheirSegmentsAreCounted) {
  simulation_.kill_node(ingest_node);
  simulation_.kill_node(remote_node);
  std::set<std::string> messages;
  for (const Duration end = simulation_.get_time() + 3s; simulation_.get_time() < end;) {
    simulation_.run_for(10ms);
    messages.insert(shrink_topology(3));
    ASSERT_FALSE(messages.contains(""));
  }
  EXPECT_THAT(messages, testing::Contains(HasSubstr("the catalog is still counting")));
  EXPECT_THAT(messages, testing::Contains(HasSubstr("some segments have no reachable copy")));
}

}  // namespace
}  // namespace zephyr
