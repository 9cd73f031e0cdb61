// Streams continue while the nodes have different topologies for longer than a watch lives.

#include <gtest/gtest.h>

#include "relay/simulated_workload.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

/// A ring, in which the link from `g` to `a` turns the shortest paths of `e` and `f` around.
constexpr std::string_view ring_network = R"(
name = "ring"
duration_s = 60
sites = [
  {name = "a", region = "r", latitude = 0, longitude = 0},
  {name = "b", region = "r", latitude = 0, longitude = 1},
  {name = "c", region = "r", latitude = 0, longitude = 2},
  {name = "d", region = "r", latitude = 0, longitude = 3},
  {name = "e", region = "r", latitude = 0, longitude = 4},
  {name = "f", region = "r", latitude = 50, longitude = 2},
  {name = "g", region = "r", latitude = -50, longitude = 2},
]
links = [
  {sites = ["a", "b"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["b", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["a", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["c", "d"], delay_ms = 40, capacity_mbps = 1000},
  {sites = ["d", "e"], delay_ms = 20, capacity_mbps = 1000},
  {sites = ["e", "f"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["f", "g"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["g", "b"], delay_ms = 80, capacity_mbps = 1000},
  {sites = ["g", "a"], delay_ms = 5, capacity_mbps = 1000},
]
publishers = [{group = "s", count = 20, sites = ["a"], bitrate_kbps = 50, ramp_s = 0.2, record = false}]
viewers = [{group = "s", count = 80, sites = ["e", "f"], start_s = 0.5, ramp_s = 0.2}]
)";

class StaggeredReloadTest : public testing::Test {
 protected:
  [[nodiscard]] NodeId get_node(char site) const {
    return {workload_.get_scenario().find_site(std::string(1, site)).value(), 0};
  }

  /// `sites` has one character for each site.
  void override_sites(std::string_view sites, const Topology& topology) {
    for (const char site : sites) {
      workload_.get_simulation().override_topology(get_node(site), topology);
    }
  }

  void expect_every_frame() {
    workload_.run_until(30s);
    EXPECT_GT(workload_.get_counts().on_time_count, 10'000);
    EXPECT_EQ(workload_.get_counts().missed_count, 0);
    EXPECT_LE(workload_.get_max_stall(), 400ms);
  }

  SimulatedWorkload workload_{{.step_interval = 2ms}, parse_scenario(ring_network, "ring")};
  Topology topology_ = workload_.get_scenario().make_topology();
};

TEST_F(StaggeredReloadTest, AddsALinkThatOneNodeDoesNotKnow) {
  Topology initial = topology_;
  initial.links.pop_back();
  override_sites("abcdefg", initial);
  workload_.run_until(3s);
  override_sites("abcdeg", topology_);
  expect_every_frame();
}

TEST_F(StaggeredReloadTest, KeepsADefaultCellThatAnAddedSiteWouldChange) {
  const CellSpec cell = CellMap(topology_).get_cells().front();
  topology_.sites.push_back({SiteId{7}, "h", "r", 0, 2, {{}}});
  ASSERT_TRUE(is_cell_member(CellMap(topology_).get_cells().front(), {SiteId{7}, 0}));
  workload_.run_until(3s);
  ASSERT_TRUE(workload_.get_simulation().reload_topology(get_node('a'), topology_));
  expect_every_frame();
  const Topology& topology = workload_.get_simulation()
                                 .find_core(get_node('g'))
                                 ->get_backbone()
                                 .get_network_view()
                                 .get_topology();
  EXPECT_EQ(topology.sites, topology_.sites);
  EXPECT_EQ(topology.cells.front(), cell);
}

TEST_F(StaggeredReloadTest, AcknowledgesAtAnIngestNodeAndMembersThatMissedTheReload) {
  Scenario scenario = workload_.get_scenario();
  scenario.publishers.front().record = true;
  // Its extent is new after the reload, so its acknowledgements need the changed index.
  PublisherGroup late_group = scenario.publishers.front();
  late_group.name = "late";
  late_group.count = 1;
  late_group.start = 4s;
  scenario.publishers.push_back(late_group);
  constexpr StreamIndex late_stream = 20;
  // An acknowledgement needs a second region.
  scenario.sites[std::to_underlying(get_node('f').site)].region = "s";
  topology_ = scenario.make_topology();
  SimulatedWorkload workload({.step_interval = 2ms}, scenario);
  CellSpec cell = CellMap(topology_).get_cells().front();
  std::ranges::replace(cell.members, get_node('a'), get_node('g'));
  ++cell.version;
  topology_.cells = {cell};
  std::set<SegmentId> acknowledged_ids;
  std::optional<SegmentsListed> listing;
  std::optional<Result<SharedBytes>> fetched_bytes;
  workload.set_event_observer([&](const CoreEvent& event) {
    if (const auto* acknowledged = std::get_if<SegmentAcknowledged>(&event)) {
      acknowledged_ids.insert(acknowledged->id);
    } else if (const auto* listed = std::get_if<SegmentsListed>(&event)) {
      listing = *listed;
    } else if (const auto* fetched = std::get_if<SegmentFetched>(&event)) {
      fetched_bytes = fetched->bytes;
    }
  });
  workload.run_until(3s);
  for (const char site : {'b', 'c', 'd', 'g'}) {
    workload.get_simulation().override_topology(get_node(site), topology_);
  }
  workload.run_until(4s);
  constexpr std::string_view metric = "storage_durable_segments_total";
  const double previous_count = workload.get_metric(get_node('a'), metric);
  workload.run_until(9s);
  // Two segments of each stream.
  EXPECT_GE(workload.get_metric(get_node('a'), metric), previous_count + 40);

  Simulation& simulation = workload.get_simulation();
  for (const NodeId member : cell.members) {
    EXPECT_EQ(workload.get_metric(member, "storage_catalog_recovered"), 1);
  }
  uint64_t request_count = 0;
  for (const StreamIndex stream : {StreamIndex{0}, late_stream}) {
    const StreamName& name = workload.get_stream_name(stream);
    std::set<SegmentId> expected_ids = acknowledged_ids;
    std::erase_if(expected_ids, [&](const SegmentId& id) { return id.stream != name.get_id(); });
    ASSERT_GE(expected_ids.size(), 2);
    listing.reset();
    simulation.submit_command(get_node('a'), ListSegments{RequestId{++request_count}, name});
    simulation.run_for(1s);
    ASSERT_TRUE(listing && listing->segments);
    EXPECT_TRUE(listing->has_catalog_quorum);
    for (const SegmentId& id : expected_ids) {
      EXPECT_EQ(std::ranges::count(*listing->segments, id, &SegmentInfo::id), 1);
      fetched_bytes.reset();
      simulation.submit_command(get_node('a'), FetchSegment{RequestId{++request_count}, name, id});
      simulation.run_for(500ms);
      ASSERT_TRUE(fetched_bytes && *fetched_bytes);
      // Its checksum covers the whole segment.
      const Result<SegmentHeader> header = verify_segment((*fetched_bytes)->get_span());
      EXPECT_TRUE(header && header->id == id);
    }
  }
}

class RegistrarReloadTest : public StaggeredReloadTest,
                            public testing::WithParamInterface<const char*> {};

TEST_P(RegistrarReloadTest, ReplacesARegistrarAtSomeNodesOnly) {
  CellSpec cell = CellMap(topology_).get_cells().front();
  ASSERT_TRUE(is_cell_member(cell, get_node('c')));
  std::ranges::replace(cell.members, get_node('c'), get_node('g'));
  ++cell.version;
  topology_.cells = {cell};
  workload_.run_until(3s);
  for (const char site : std::string_view(GetParam())) {
    ASSERT_TRUE(workload_.get_simulation().reload_topology(get_node(site), topology_));
  }
  expect_every_frame();
  EXPECT_EQ(workload_.get_metric(get_node('e'), "registrar_cell_version"), cell.version);
}

INSTANTIATE_TEST_SUITE_P(ReloadedSites, RegistrarReloadTest, testing::Values("a", "f", "abd"));

}  // namespace
}  // namespace zephyr
