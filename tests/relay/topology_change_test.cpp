// Each kind of change, applied at one node while streams run, costs no frame.

#include <gtest/gtest.h>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

/// The streams cross `hub`; `alt` is a slower transit. The sites of region `south` come last.
constexpr std::string_view changing_network = R"(
name = "changes"
duration_s = 60
sites = [
  {name = "src", region = "west", latitude = 0, longitude = 0, nodes = 2},
  {name = "alt", region = "west", latitude = 0, longitude = 5},
  {name = "dst", region = "east", latitude = 0, longitude = 20, nodes = 2},
  {name = "hub", region = "east", latitude = 60, longitude = 10},
  {name = "s1", region = "south", latitude = -60, longitude = 10},
  {name = "s2", region = "south", latitude = -60, longitude = 11},
  {name = "s3", region = "south", latitude = -60, longitude = 12},
]
links = [
  {sites = ["src", "hub"], delay_ms = 10, capacity_mbps = 1000},
  {sites = ["hub", "dst"], delay_ms = 10, capacity_mbps = 1000},
  {sites = ["src", "alt"], delay_ms = 30, capacity_mbps = 1000},
  {sites = ["alt", "dst"], delay_ms = 30, capacity_mbps = 1000},
  {sites = ["s1", "src"], delay_ms = 40, capacity_mbps = 1000},
  {sites = ["s3", "dst"], delay_ms = 40, capacity_mbps = 1000},
  {sites = ["s1", "s2"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["s2", "s3"], delay_ms = 5, capacity_mbps = 1000},
]
publishers = [{group = "s", count = 12, sites = ["src"], bitrate_kbps = 100, ramp_s = 0.2, record = false}]
viewers = [{group = "s", count = 48, sites = ["dst"], start_s = 0.5, ramp_s = 0.2}]
)";

class TopologyChangeTest : public testing::Test {
 protected:
  void start_workload(const Topology& initial) {
    workload_.emplace(SimulationConfig{.step_interval = 2ms, .initial_topology = initial},
                      scenario_);
    workload_->run_until(3s);
  }

  [[nodiscard]] NodeId get_node(const std::string& label) const {
    return topology_.parse_node(label).value();
  }

  [[nodiscard]] Topology build_topology_without_south() const {
    Topology topology = topology_;
    topology.sites.resize(4);
    topology.links.resize(4);
    return topology;
  }

  const Configuration& get_document(const std::string& label = "dst") {
    const NodeCore& core = *workload_->get_simulation().find_core(get_node(label));
    return *core.get_configuration().get_local().find_configuration();
  }

  void apply_topology(const Topology& topology, Duration duration) {
    workload_->get_simulation().apply_topology(get_node("alt"), topology);
    workload_->get_simulation().run_for(duration);
  }

  void expect_complete_change() {
    EXPECT_TRUE(has_same_content(get_document().topology, get_document().target));
    EXPECT_TRUE(get_document().recovering_members.empty());
  }

  /// Whether the link carries more than one stream for a second.
  bool carries_streams(const std::string& from, const std::string& to) {
    constexpr uint64_t stream_bytes = 100'000 / 8;
    Simulation& simulation = workload_->get_simulation();
    const LinkModel& link = simulation.get_link(get_node(from).site, get_node(to).site);
    const uint64_t initial_bytes = link.get_counters().ip_bytes;
    simulation.run_for(1s);
    return link.get_counters().ip_bytes - initial_bytes > 4 * stream_bytes;
  }

  void TearDown() override {
    EXPECT_GT(workload_.value().get_counts().on_time_count, 5000);
    EXPECT_EQ(workload_.value().get_counts().missed_count, 0);
    EXPECT_LE(workload_.value().get_max_stall(), 400ms);
  }

  Scenario scenario_ = parse_scenario(changing_network, "changes");
  const Topology topology_ = scenario_.make_topology();
  std::optional<SimulatedWorkload> workload_;
};

TEST_F(TopologyChangeTest, AddsARegion) {
  start_workload(build_topology_without_south());
  apply_topology(topology_, 1s);
  for (const char* label : {"s2", "s1", "s3"}) {
    ASSERT_TRUE(workload_->get_simulation().reload_topology(get_node(label), topology_));
    workload_->get_simulation().restart_node(get_node(label));
  }
  workload_->get_simulation().run_for(15s);
  expect_complete_change();
  EXPECT_EQ(get_document("s2").topology, get_document().topology);
  EXPECT_TRUE(workload_->get_simulation().find_core(get_node("s2"))->is_healthy());
}

TEST_F(TopologyChangeTest, RemovesARegion) {
  start_workload(topology_);
  apply_topology(build_topology_without_south(), 15s);
  expect_complete_change();
  EXPECT_EQ(get_document().topology.sites.size(), 4);
  for (const char* label : {"s1", "s2", "s3"}) {
    workload_->get_simulation().kill_node(get_node(label));
  }
  workload_->get_simulation().run_for(2s);
  EXPECT_EQ(workload_->get_metric(get_node("src"), "registrar_quorum_reachable"), 3);
}

TEST_F(TopologyChangeTest, RefusesToRemoveRunningStoresOfTwoRegions) {
  start_workload(topology_);
  Topology topology = build_topology_without_south();
  topology.sites.pop_back();
  topology.links.erase(topology.links.begin(), topology.links.begin() + 2);
  const Result<void> result =
      workload_->get_simulation().reload_topology(get_node("alt"), topology);
  ASSERT_FALSE(result);
  EXPECT_TRUE(result.error().message.contains("regions east, south"));
  workload_->get_simulation().run_for(5s);
  EXPECT_EQ(get_document().topology.version, 1);
}

TEST_F(TopologyChangeTest, MovesEveryCell) {
  start_workload(topology_);
  Topology topology = get_document().target;
  for (CellSpec& cell : topology.cells) {
    cell.members = {get_node("src/1"), get_node("dst/1"), get_node("s2")};
  }
  apply_topology(topology, 15s);
  expect_complete_change();
  EXPECT_TRUE(has_same_content(get_document().topology, topology));
}

TEST_F(TopologyChangeTest, FailsNoListingWhileEveryCellMoves) {
  for (PublisherGroup& group : scenario_.publishers) {
    group.record = true;
  }
  start_workload(topology_);
  Simulation& simulation = workload_->get_simulation();
  simulation.run_for(5s);
  size_t listing_count = 0;
  workload_->set_event_observer([&](const CoreEvent& event) {
    if (const auto* listing = std::get_if<SegmentsListed>(&event)) {
      ++listing_count;
      EXPECT_EQ(listing->segments ? listing->unavailability.value_or(Error()).message
                                  : listing->segments.error().message,
                "");
    }
  });
  Topology topology = get_document().target;
  for (CellSpec& cell : topology.cells) {
    cell.members = {get_node("src/1"), get_node("dst/1"), get_node("s2")};
  }
  apply_topology(topology, 0s);
  const std::vector<NodeId> nodes = topology_.list_nodes();
  constexpr uint32_t request_count = 750;
  for (uint32_t index = 0; index < request_count; ++index) {
    simulation.submit_command(
        nodes[index % nodes.size()],
        ListSegments{RequestId{index}, workload_->get_stream_name(index % 11)});
    simulation.run_for(20ms);
  }
  simulation.run_for(10s);
  expect_complete_change();
  EXPECT_EQ(listing_count, request_count);
}

TEST_F(TopologyChangeTest, DrainsRemovesAndRestoresALink) {
  start_workload(topology_);
  ASSERT_TRUE(carries_streams("src", "hub"));
  Topology topology = topology_;
  topology.links.front().is_drained = true;
  apply_topology(topology, 3s);
  EXPECT_FALSE(carries_streams("src", "hub"));
  topology.links.erase(topology.links.begin());
  apply_topology(topology, 1s);
  apply_topology(topology_, 15s);
  EXPECT_TRUE(carries_streams("src", "hub"));
}

TEST_F(TopologyChangeTest, DrainsASiteAndReversesIt) {
  start_workload(topology_);
  const NetworkView& view =
      workload_->get_simulation().find_core(get_node("src"))->get_backbone().get_network_view();
  Topology topology = topology_;
  topology.sites[std::to_underlying(get_node("hub").site)].is_drained = true;
  apply_topology(topology, 3s);
  EXPECT_FALSE(carries_streams("src", "hub"));
  EXPECT_FALSE(view.find_node_status(get_node("hub")).value().is_accepting_clients);
  apply_topology(topology_, 15s);
  EXPECT_TRUE(carries_streams("src", "hub"));
  EXPECT_TRUE(view.find_node_status(get_node("hub")).value().is_accepting_clients);
}

TEST_F(TopologyChangeTest, RemovesARunningSiteThatCarriesTheStreams) {
  start_workload(build_topology_without_south());
  Topology topology = build_topology_without_south();
  topology.sites.pop_back();
  topology.links.erase(topology.links.begin(), topology.links.begin() + 2);
  apply_topology(topology, 10s);
  expect_complete_change();
  EXPECT_EQ(get_document().topology.sites.size(), 3);
  EXPECT_TRUE(carries_streams("src", "alt"));
}

}  // namespace
}  // namespace zephyr
