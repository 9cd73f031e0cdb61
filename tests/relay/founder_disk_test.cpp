// A founder loses its disk after the deployment has grown, or gets an old one.

#include <gmock/gmock.h>

#include "known_issue.h"
#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

constexpr std::string_view grown_network = R"(
name = "grown"
duration_s = 60
sites = [
  {name = "a", region = "east", latitude = 0, longitude = 0},
  {name = "b", region = "east", latitude = 0, longitude = 1},
  {name = "c", region = "east", latitude = 0, longitude = 2},
]
links = [
  {sites = ["a", "b"], delay_ms = 100, capacity_mbps = 1000},
  {sites = ["a", "c"], delay_ms = 100, capacity_mbps = 1000},
  {sites = ["b", "c"], delay_ms = 10, capacity_mbps = 1000},
]
)";

class FounderDiskTest : public testing::Test {
 protected:
  static constexpr NodeId founder{SiteId{0}, 0};

  void found_deployment(size_t site_count) {
    Topology& initial = initial_topology_ = scenario_.make_topology();
    initial.sites.resize(site_count);
    initial.links.resize(site_count - 1);
    initial.cells = {{.region = "east", .members = {founder}}};
    workload_.emplace(SimulationConfig{.step_interval = 2ms, .initial_topology = initial},
                      scenario_);
    Simulation& simulation = get_simulation();
    simulation.run_for(5s);
    backup_ = simulation.get_metadata_store(founder).get_snapshot();
  }

  [[nodiscard]] Topology create_grown_topology() const {
    Topology topology = scenario_.make_topology();
    topology.cells = {{.region = "east", .members = topology.list_nodes()}};
    return topology;
  }

  /// Founds the deployment with `site_count` sites, and then makes all three sites its cell. Only
  /// the file of a sole site is replaced.
  void grow_deployment(size_t site_count) {
    found_deployment(site_count);
    Simulation& simulation = get_simulation();
    const Topology topology = create_grown_topology();
    if (site_count == 1) {
      ASSERT_TRUE(simulation.reload_topology(founder, topology));
    } else {
      simulation.apply_topology(founder, topology);
    }
    for (const NodeId node : topology.list_nodes()) {
      if (!initial_topology_.find_node(node)) {
        ASSERT_TRUE(simulation.reload_topology(node, topology));
        simulation.restart_node(node);
      }
    }
    simulation.run_for(20s);
    ASSERT_TRUE(has_joined());
  }

  void reinstall_first_file() {
    get_simulation().kill_node(founder);
    ASSERT_TRUE(get_simulation().reload_topology(founder, initial_topology_));
  }

  /// As the daemon does with a copy of the file, unlike with a snapshot of the block device.
  void mark_backup_as_copy() {
    Bytes& state = backup_.at(std::string(configuration_file_name));
    LocalConfiguration local = get_value_or_throw(LocalConfiguration::decode_state(state));
    local.mark_restored();
    state = local.encode_state({});
  }

  void restore_backup() {
    get_simulation().kill_node(founder);
    get_simulation().get_metadata_store(founder).restore_snapshot(backup_);
    get_simulation().restart_node(founder);
  }

  Simulation& get_simulation() { return workload_.value().get_simulation(); }
  const NodeCore& get_core() { return *get_simulation().find_core(founder); }
  size_t get_member_count() {
    return get_core().get_backbone().get_network_view().get_topology().cells[0].members.size();
  }
  bool has_joined() { return get_core().is_healthy() && get_member_count() == 3; }

  /// Whether the founder becomes the quorum of its first cell within 10 s.
  bool runs_first_cell() {
    for (Duration time{}; time < 10s; time += 10ms) {
      get_simulation().run_for(10ms);
      if (get_core().is_healthy() && get_member_count() == 1) {
        return true;
      }
    }
    return false;
  }

  const Scenario scenario_ = parse_scenario(grown_network, "grown");
  std::optional<SimulatedWorkload> workload_;
  Topology initial_topology_;
  MemoryKeyValueStore::Entries backup_;
};

TEST_F(FounderDiskTest, EmptyDiskGetsTheDocumentFromPeersThatTheFileLacks) {
  ASSERT_NO_FATAL_FAILURE(grow_deployment(1));
  reinstall_first_file();
  get_simulation().restart_node(founder, DiskState::empty);
  EXPECT_FALSE(runs_first_cell());
  EXPECT_TRUE(has_joined());
}

TEST_F(FounderDiskTest, CatalogOfAnEmptyDiskDoesNotVoteBeforeTheNodeHasADocument) {
  ASSERT_NO_FATAL_FAILURE(grow_deployment(1));
  reinstall_first_file();
  get_simulation().set_node_isolated(founder, true);
  get_simulation().restart_node(founder, DiskState::empty);
  get_simulation().run_for(500ms);
  ASSERT_EQ(get_core().get_configuration().get_local().find_configuration(), nullptr);
  EXPECT_EQ(workload_.value().get_metric(founder, "storage_catalog_recovered"), 0);
  get_simulation().set_node_isolated(founder, false);
  get_simulation().run_for(10s);
  EXPECT_EQ(workload_.value().get_metric(founder, "storage_catalog_recovered"), 1);
}

TEST_F(FounderDiskTest, BackupGetsTheDocumentFromPeersThatItLacks) {
  ASSERT_NO_FATAL_FAILURE(grow_deployment(1));
  reinstall_first_file();
  restore_backup();
  EXPECT_FALSE(runs_first_cell());
  EXPECT_TRUE(has_joined());
}

TEST_F(FounderDiskTest, IsolatedSoleVoterWithAnEmptyDiskWaitsForASecondSite) {
  ASSERT_NO_FATAL_FAILURE(grow_deployment(2));
  get_simulation().set_node_isolated(founder, true);
  get_simulation().restart_node(founder, DiskState::empty);
  EXPECT_FALSE(runs_first_cell());
  get_simulation().set_node_isolated(founder, false);
  get_simulation().run_for(10s);
  EXPECT_TRUE(has_joined());
}

TEST_F(FounderDiskTest, IsolatedSoleFounderWithAnEmptyDiskAndTheCurrentFileWaits) {
  ASSERT_NO_FATAL_FAILURE(grow_deployment(1));
  get_simulation().kill_node(founder);
  Topology topology = scenario_.make_topology();
  topology.cells = {{.region = "east", .members = {founder}}};
  ASSERT_TRUE(get_simulation().reload_topology(founder, topology));
  get_simulation().set_node_isolated(founder, true);
  get_simulation().restart_node(founder, DiskState::empty);
  EXPECT_FALSE(runs_first_cell());
}

TEST_F(FounderDiskTest, RefusesToChangeTheCellsWhileTheFounderHasAFileOfOneSite) {
  found_deployment(1);
  Topology topology = create_grown_topology();
  topology.cells = initial_topology_.cells;
  get_simulation().apply_topology(founder, topology);
  const NodeId newcomer{SiteId{1}, 0};
  ASSERT_TRUE(get_simulation().reload_topology(newcomer, topology));
  get_simulation().restart_node(newcomer);
  get_simulation().run_for(10s);
  for (const NodeId node : {founder, newcomer}) {
    std::string error;
    get_simulation().apply_topology(
        node, create_grown_topology(), /*is_forced=*/false,
        [&](const Result<uint64_t>& version) { error = version ? "" : version.error().message; });
    get_simulation().run_for(10s);
    EXPECT_THAT(error, testing::HasSubstr("file of a/0 has only its own site"));
  }
  EXPECT_EQ(get_member_count(), 1);
}

TEST_F(FounderDiskTest, IsolatedSoleFounderWithAnEmptyDiskWaits) {
  ASSERT_NO_FATAL_FAILURE(grow_deployment(1));
  get_simulation().set_node_isolated(founder, true);
  get_simulation().restart_node(founder, DiskState::empty);
  EXPECT_FALSE(runs_first_cell());
  EXPECT_FALSE(get_core().is_healthy());
  get_simulation().set_node_isolated(founder, false);
  get_simulation().run_for(10s);
  EXPECT_TRUE(has_joined());
}

class FounderBackupTest : public FounderDiskTest, public testing::WithParamInterface<size_t> {};

TEST_P(FounderBackupTest, IsolatedCopyOfAFormerSoleMemberWaits) {
  ASSERT_NO_FATAL_FAILURE(grow_deployment(GetParam()));
  get_simulation().set_node_isolated(founder, true);
  mark_backup_as_copy();
  restore_backup();
  EXPECT_FALSE(runs_first_cell());
  get_simulation().restart_node(founder);
  EXPECT_FALSE(runs_first_cell());
  get_simulation().set_node_isolated(founder, false);
  get_simulation().run_for(10s);
  EXPECT_TRUE(has_joined());
}

INSTANTIATE_TEST_SUITE_P(FoundingSiteCounts, FounderBackupTest, testing::Values(1, 2));

TEST_F(FounderDiskTest, CopyOfTheCurrentVersionRunsOnceItReachesAPeer) {
  found_deployment(2);
  mark_backup_as_copy();
  restore_backup();
  EXPECT_TRUE(runs_first_cell());
}

TEST_F(FounderDiskTest, IsolatedBlockSnapshotOfAFormerSoleMemberWaits) {
  ASSERT_NO_FATAL_FAILURE(grow_deployment(2));
  get_simulation().set_node_isolated(founder, true);
  restore_backup();
  EXPECT_FALSE(runs_first_cell());
  get_simulation().set_node_isolated(founder, false);
  get_simulation().run_for(10s);
  EXPECT_TRUE(has_joined());
}

// These inputs equal those of a lone relay's first boot; see journal/configuration.md.
TEST_F(FounderDiskTest, KnownIssueIsolatedHostWithTheFileOfALoneRelayWaits) {
  ASSERT_NO_FATAL_FAILURE(grow_deployment(1));
  reinstall_first_file();
  get_simulation().set_node_isolated(founder, true);
  get_simulation().restart_node(founder, DiskState::empty);
  const bool has_run_first_cell = runs_first_cell();
  expect_known_issue([&] { EXPECT_FALSE(has_run_first_cell); });
  get_simulation().set_node_isolated(founder, false);
  get_simulation().run_for(10s);
  EXPECT_TRUE(has_joined());
}

}  // namespace
}  // namespace zephyr
