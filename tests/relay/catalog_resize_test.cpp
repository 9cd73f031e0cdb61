// The catalog of large sites is spread over their nodes, and moves without an interruption.

#include <gmock/gmock.h>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

/// `a`, `b` and `c` hold the catalog, and `ingest` and `remote` the segments.
constexpr std::string_view large_sites = R"(
name = "large"
duration_s = 120
sites = [
  {name = "a", region = "east", latitude = 0, longitude = 0, nodes = 8},
  {name = "b", region = "east", latitude = 0, longitude = 1, nodes = 8},
  {name = "c", region = "east", latitude = 0, longitude = 2, nodes = 8},
  {name = "remote", region = "west", latitude = 0, longitude = 20},
  {name = "ingest", region = "east", latitude = 0, longitude = 30},
]
links = [
  {sites = ["a", "b"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["a", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["b", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["b", "remote"], delay_ms = 30, capacity_mbps = 1000},
  {sites = ["b", "ingest"], delay_ms = 5, capacity_mbps = 1000},
]
publishers = [{group = "s", count = 24, sites = ["ingest"], bitrate_kbps = 50, ramp_s = 0.2}]
)";

class CatalogResizeTest : public testing::Test {
 protected:
  static constexpr NodeId ingest_node{SiteId{4}, 0};

  [[nodiscard]] Topology create_topology(size_t node_count) const {
    Topology topology = scenario_.make_topology();
    const std::vector<NodeId> members{{SiteId{0}, 0}, {SiteId{1}, 0}, {SiteId{2}, 0}};
    topology.cells = {{.region = "east", .members = members},
                      {.region = "west", .members = members}};
    for (size_t site = 0; site < members.size(); ++site) {
      topology.sites[site].nodes.resize(node_count);
    }
    return topology;
  }

  void start_workload(size_t node_count) {
    workload_.emplace(
        SimulationConfig{.step_interval = 5ms, .initial_topology = create_topology(node_count)},
        scenario_);
    workload_->set_event_observer([this](const CoreEvent& event) {
      if (const auto* listed = std::get_if<SegmentsListed>(&event)) {
        ASSERT_TRUE(listed->segments) << listed->segments.error().message;
        size_t& count = segment_counts_[listed->request];
        EXPECT_GE(listed->segments->size(), std::exchange(count, listed->segments->size()));
        ++listing_count_;
      }
    });
    workload_->run_until(7s);
  }

  /// Lists every stream each second. No listing may fail or shrink, and all must grow.
  void list_streams_for(std::chrono::seconds duration) {
    listing_count_ = 0;
    std::map<RequestId, size_t> earlier_counts = segment_counts_;
    for (auto time = 0s; time < duration; ++time) {
      for (uint32_t stream = 0; stream < stream_count; ++stream) {
        get_simulation().submit_command(
            ingest_node, ListSegments{RequestId{stream}, workload_->get_stream_name(stream)});
      }
      get_simulation().run_for(1s);
    }
    EXPECT_EQ(listing_count_, stream_count * duration.count());
    for (const auto& [request, count] : segment_counts_) {
      EXPECT_GE(count, earlier_counts[request] + duration / 2s - 1);
    }
  }

  /// Of the running nodes of site `c`.
  size_t count_nodes_with_entries() {
    return std::ranges::count_if(scenario_.make_topology().sites[2].list_nodes(), [&](NodeId node) {
      return workload_->get_metric(node, "storage_catalog_entries") > 0;
    });
  }

  void expect_complete_change(bool removes_nodes = false) {
    const Configuration& document = *get_simulation()
                                         .find_core(ingest_node)
                                         ->get_configuration()
                                         .get_local()
                                         .find_configuration();
    EXPECT_TRUE(has_same_content(document.topology, document.target));
    // The change itself, and two steps for each site, and the end of the drain.
    EXPECT_EQ(document.topology.version, removes_nodes ? 9 : 8);
  }

  /// Shrinks site `a`, and kills the site `failed_index` once `a/0` has begun to take the shards.
  void fail_site_during_move(size_t failed_index) {
    start_workload(8);
    list_streams_for(2s);
    Topology topology = create_topology(8);
    topology.sites[0].nodes.pop_back();
    get_simulation().apply_topology(ingest_node, topology);
    const NetworkView& view =
        get_simulation().find_core({SiteId{0}, 0})->get_backbone().get_network_view();
    while (view.get_topology().version < 3) {
      ASSERT_LT(get_simulation().get_time(), 20s);
      get_simulation().run_for(1ms);
    }
    for (const NodeId node : scenario_.make_topology().sites[failed_index].list_nodes()) {
      get_simulation().kill_node(node);
    }
    get_simulation().run_for(4s);
  }

  Simulation& get_simulation() { return workload_->get_simulation(); }

  static constexpr uint32_t stream_count = 24;
  const Scenario scenario_ = parse_scenario(large_sites, "large");
  std::optional<SimulatedWorkload> workload_;
  std::map<RequestId, size_t> segment_counts_;
  size_t listing_count_ = 0;
};

TEST_F(CatalogResizeTest, ShardWithoutAQuorumFailsTheHealthCheckOfItsRestartedMemberOnly) {
  start_workload(8);
  const NodeId absent_member{SiteId{0}, 3};
  const NodeId restarted_member{SiteId{1}, 3};
  get_simulation().kill_node(absent_member);
  get_simulation().run_for(2s);
  EXPECT_TRUE(get_simulation().find_core(ingest_node)->has_every_quorum());
  get_simulation().restart_node(restarted_member);
  get_simulation().run_for(6s);
  for (const NodeId node : scenario_.list_nodes()) {
    if (const NodeCore* core = get_simulation().find_core(node)) {
      EXPECT_EQ(core->is_healthy(), node != restarted_member);
      EXPECT_FALSE(core->has_every_quorum());
    }
  }
  get_simulation().restart_node(absent_member);
  get_simulation().run_for(6s);
  EXPECT_TRUE(get_simulation().find_core(restarted_member)->is_healthy());
  EXPECT_TRUE(get_simulation().find_core(ingest_node)->has_every_quorum());
}

TEST_F(CatalogResizeTest, NoNodeIsHealthyWhileNoShardHasAQuorum) {
  // The catalog of such a cell is at `b`, and at the two nearest sites.
  Topology topology = create_topology(1);
  for (CellSpec& cell : topology.cells) {
    cell.members = {{SiteId{1}, 0}};
  }
  workload_.emplace(SimulationConfig{.step_interval = 5ms, .initial_topology = topology},
                    scenario_);
  workload_->run_until(7s);
  ASSERT_TRUE(get_simulation().find_core(ingest_node)->is_healthy());
  get_simulation().kill_node({SiteId{0}, 0});
  get_simulation().kill_node({SiteId{2}, 0});
  get_simulation().run_for(2s);
  EXPECT_TRUE(get_simulation().find_core(ingest_node)->get_sessions().can_reach_quorum());
  EXPECT_FALSE(get_simulation().find_core(ingest_node)->is_healthy());
}

TEST_F(CatalogResizeTest, ShardsSurviveTheLossOfASite) {
  start_workload(8);
  list_streams_for(2s);
  EXPECT_GE(count_nodes_with_entries(), 6);
  for (const NodeId node : scenario_.make_topology().sites[0].list_nodes()) {
    get_simulation().kill_node(node);
  }
  // Until then, each listing waits for the absent registrar.
  get_simulation().run_for(3s);
  list_streams_for(6s);
}

TEST_F(CatalogResizeTest, MovingShardsSurviveTheLossOfAnotherSite) {
  fail_site_during_move(2);
  list_streams_for(6s);
  EXPECT_TRUE(get_simulation().find_core(ingest_node)->has_every_quorum());
}

TEST_F(CatalogResizeTest, MovingShardsSurviveTheLossOfTheirOwnSite) {
  fail_site_during_move(0);
  list_streams_for(6s);
  EXPECT_TRUE(get_simulation().find_core(ingest_node)->has_every_quorum());
}

TEST_F(CatalogResizeTest, ThreeSitesGrowAtOnce) {
  start_workload(1);
  list_streams_for(2s);
  const Topology topology = create_topology(8);
  get_simulation().apply_topology(ingest_node, topology);
  list_streams_for(2s);
  EXPECT_EQ(count_nodes_with_entries(), 1);
  for (const NodeId node : topology.list_nodes()) {
    if (node.index > 0) {
      ASSERT_TRUE(get_simulation().reload_topology(node, topology));
      get_simulation().restart_node(node);
    }
  }
  list_streams_for(12s);
  expect_complete_change();
  EXPECT_GE(count_nodes_with_entries(), 6);
}

TEST_F(CatalogResizeTest, ThreeSitesShrinkAtOnce) {
  start_workload(8);
  list_streams_for(2s);
  get_simulation().apply_topology(ingest_node, create_topology(1));
  list_streams_for(8s);
  expect_complete_change(/*removes_nodes=*/true);
  const auto count_entries = [&](uint8_t site) {
    return workload_->get_metric({SiteId{site}, 0}, "storage_catalog_entries");
  };
  for (const uint8_t site : {0, 1, 2}) {
    EXPECT_GE(count_entries(site), stream_count * 7);
  }
}

}  // namespace
}  // namespace zephyr
