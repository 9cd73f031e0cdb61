// One of two sites lists recordings alone, so it must not miss a change of the sites.

#include <gmock/gmock.h>

#include "configuration/change_planner.h"
#include "known_issue.h"
#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

constexpr std::string_view replaced_site_network = R"(
name = "two-sites"
duration_s = 120
sites = [
  {name = "a", region = "east", latitude = 0, longitude = 0},
  {name = "b", region = "west", latitude = 0, longitude = 20},
  {name = "c", region = "south", latitude = -20, longitude = 0},
]
links = [
  {sites = ["a", "b"], delay_ms = 30, capacity_mbps = 1000},
  {sites = ["a", "c"], delay_ms = 30, capacity_mbps = 1000},
]
publishers = [{group = "s", count = 1, sites = ["a"], bitrate_kbps = 100}]
)";

class TwoSiteChangeTest : public testing::Test {
 protected:
  static constexpr NodeId first_node{SiteId{0}, 0};
  static constexpr NodeId second_node{SiteId{1}, 0};

  TwoSiteChangeTest() { workload_.run_until(6s); }

  /// Has site `a` and the site `other_index`.
  [[nodiscard]] Topology create_topology(size_t other_index) const {
    Topology topology = scenario_.make_topology();
    topology.sites = {topology.sites[0], topology.sites[other_index]};
    topology.links = {topology.links[other_index - 1]};
    topology.cells = {{.region = "east", .members = {first_node}},
                      {.region = "west", .members = {first_node}}};
    return topology;
  }

  const Configuration& get_document() {
    return *simulation_.find_core(first_node)->get_configuration().get_local().find_configuration();
  }

  const Scenario scenario_ = parse_scenario(replaced_site_network, "two-sites");
  SimulatedWorkload workload_{{.step_interval = 2ms, .initial_topology = create_topology(1)},
                              scenario_};
  Simulation& simulation_ = workload_.get_simulation();
};

TEST_F(TwoSiteChangeTest, WaitsForASiteThatWasCutOffJustBefore) {
  simulation_.set_node_isolated(second_node, true);
  simulation_.apply_topology(first_node, create_topology(2));
  simulation_.run_for(10s);
  EXPECT_THAT(
      describe_pending_steps(get_document(),
                             simulation_.find_core(first_node)->get_backbone().get_network_view()),
      testing::ElementsAre(testing::HasSubstr("waits until b/0 has received it")));
  EXPECT_EQ(get_document().topology.sites, create_topology(1).sites);
  simulation_.set_node_isolated(second_node, false);
  simulation_.run_for(10s);
  EXPECT_EQ(get_document().topology.sites, create_topology(2).sites);
  EXPECT_FALSE(get_document().topology.is_site_change_announced);
}

TEST_F(TwoSiteChangeTest, ForceEndsTheWaitForALostSite) {
  simulation_.kill_node(second_node);
  simulation_.apply_topology(first_node, create_topology(2));
  simulation_.run_for(10s);
  ASSERT_TRUE(get_document().topology.is_site_change_announced);
  simulation_.apply_topology(first_node, create_topology(2), /*is_forced=*/true);
  simulation_.run_for(2s);
  EXPECT_EQ(get_document().topology.sites, create_topology(2).sites);
  EXPECT_FALSE(get_document().topology.is_site_change_announced);
}

class ThirdSiteAdditionTest : public TwoSiteChangeTest {
 protected:
  static constexpr NodeId third_node{SiteId{2}, 0};

  /// Adds site `c`, whose node does not start. Both cells are to get all three sites.
  void SetUp() override {
    workload_.set_event_observer([this](const CoreEvent& event) {
      if (const auto* change = std::get_if<ConnectivityChanged>(&event)) {
        isolation_count_ += change->is_isolated ? 1 : 0;
      } else if (const auto* listed = std::get_if<SegmentsListed>(&event)) {
        listed_count_ = listed->segments ? listed->segments->size() : 0;
      }
    });
    topology_.sites[2].region = "west";
    topology_.cells.clear();
    simulation_.apply_topology(first_node, topology_);
    simulation_.run_for(5s);
    ASSERT_EQ(get_document().topology.sites.size(), 3);
  }

  void start_third_node() {
    ASSERT_TRUE(simulation_.reload_topology(third_node, topology_));
    simulation_.restart_node(third_node);
  }

  /// Returns 0 if the listing fails.
  size_t count_listed_segments(NodeId node) {
    listed_count_ = 0;
    simulation_.submit_command(node, ListSegments{RequestId{1}, workload_.get_stream_name(0)});
    simulation_.run_for(6s);
    return listed_count_;
  }

  Topology topology_ = scenario_.make_topology();
  size_t isolation_count_ = 0;
  size_t listed_count_ = 0;
};

TEST_F(ThirdSiteAdditionTest, IsolatesNoEdgeWhileEveryCellGainsItsSecondMember) {
  start_third_node();
  simulation_.run_for(10s);
  EXPECT_TRUE(has_same_content(get_document().topology, get_document().target));
  EXPECT_EQ(isolation_count_, 0);
}

TEST_F(ThirdSiteAdditionTest, OneSiteListsAloneUntilTheThirdHasJoined) {
  simulation_.kill_node(second_node);
  simulation_.run_for(2s);
  EXPECT_GE(count_listed_segments(first_node), 4);
  start_third_node();
  simulation_.run_for(5s);
  EXPECT_GE(count_listed_segments(first_node), 4);
  simulation_.restart_node(second_node);
  simulation_.run_for(10s);
  EXPECT_TRUE(has_same_content(get_document().topology, get_document().target));
}

TEST_F(ThirdSiteAdditionTest, OneSiteListsAloneIfTheOtherFailsAtTheAnnouncement) {
  start_third_node();
  while (!get_document().topology.is_site_change_announced) {
    ASSERT_LT(simulation_.get_time(), 30s);
    simulation_.run_for(1ms);
  }
  simulation_.kill_node(second_node);
  simulation_.run_for(3s);
  EXPECT_GE(count_listed_segments(first_node), 4);
}

TEST_F(ThirdSiteAdditionTest, KnownIssueListsIfASiteFailsWhileTheThirdCatchesUp) {
  start_third_node();
  while (get_document().topology.sites.at(2).is_outside_catalog) {
    ASSERT_LT(simulation_.get_time(), 30s);
    simulation_.run_for(1ms);
  }
  simulation_.kill_node(second_node);
  simulation_.run_for(5s);
  const size_t listed_count = count_listed_segments(first_node);
  expect_known_issue([&] { EXPECT_GE(listed_count, 4); });
}

TEST_F(ThirdSiteAdditionTest, CutOffSiteListsNothingOnceTheThirdHasJoined) {
  start_third_node();
  simulation_.run_for(10s);
  simulation_.set_node_isolated(second_node, true);
  EXPECT_GE(count_listed_segments(third_node), 4);
  EXPECT_EQ(count_listed_segments(second_node), 0);
}

TEST_F(ThirdSiteAdditionTest, RevertingTheAdditionRestoresTwoSites) {
  simulation_.apply_topology(first_node, create_topology(1));
  simulation_.run_for(10s);
  EXPECT_EQ(get_document().topology.sites, create_topology(1).sites);
  simulation_.kill_node(second_node);
  EXPECT_GE(count_listed_segments(first_node), 4);
}

/// Site `b` keeps running, although `--force` has declared that it never runs again.
class ForcedSiteReplacementTest : public TwoSiteChangeTest {
 protected:
  static constexpr NodeId third_node{SiteId{2}, 0};

  void SetUp() override {
    workload_.set_event_observer([this](const CoreEvent& event) {
      if (const auto* acknowledged = std::get_if<SegmentAcknowledged>(&event)) {
        acknowledged_ids_.push_back(acknowledged->id);
      } else if (const auto* listed = std::get_if<SegmentsListed>(&event)) {
        listing_ = *listed;
      }
    });
    simulation_.set_node_isolated(second_node, true);
    simulation_.run_for(3s);
    simulation_.apply_topology(first_node, create_topology(2), /*is_forced=*/true);
    simulation_.run_for(2s);
    ASSERT_TRUE(simulation_.reload_topology(third_node, create_topology(2)));
    simulation_.restart_node(third_node);
    acknowledged_ids_.clear();
    simulation_.run_for(20s);
    ASSERT_GT(acknowledged_ids_.size(), 3);
  }

  /// Returns nothing if the listing fails.
  std::optional<size_t> count_omitted_segments(NodeId node) {
    std::vector<SegmentId> ids = acknowledged_ids_;
    listing_.reset();
    simulation_.submit_command(node, ListSegments{RequestId{1}, workload_.get_stream_name(0)});
    simulation_.run_for(10s);
    if (!listing_.value().segments) {
      return std::nullopt;
    }
    for (const SegmentInfo& segment : *listing_.value().segments) {
      std::erase(ids, segment.id);
    }
    return ids.size();
  }

  std::vector<SegmentId> acknowledged_ids_;
  std::optional<SegmentsListed> listing_;
};

TEST_F(ForcedSiteReplacementTest, EachSiteOfTheNewTopologyListsEverySegment) {
  EXPECT_EQ(count_omitted_segments(first_node), 0);
  simulation_.kill_node(first_node);
  EXPECT_EQ(count_omitted_segments(third_node), 0);
}

TEST_F(ForcedSiteReplacementTest, KnownIssueRemovedSiteOmitsNoSegment) {
  const std::optional<size_t> omitted_count = count_omitted_segments(second_node);
  expect_known_issue([&] { EXPECT_EQ(omitted_count.value_or(0), 0); });
}

}  // namespace
}  // namespace zephyr
