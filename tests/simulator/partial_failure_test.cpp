// What a node tells its clients and its peers when only a part of its site or its cell works.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/metrics_buffer.h"
#include "known_issue.h"
#include "simulator/simulated_publisher.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The cell is node 0 of the first three sites.
constexpr std::string_view one_region = R"(
name = "one-region"
duration_s = 60
sites = [
  {name = "a", region = "r", latitude = 0, longitude = 0},
  {name = "b", region = "r", latitude = 0, longitude = 1},
  {name = "c", region = "r", latitude = 0, longitude = 2, nodes = 2},
  {name = "d", region = "r", latitude = 60, longitude = 1, nodes = 6},
]
links = [
  {sites = ["a", "b"], delay_ms = 10, capacity_mbps = 1000},
  {sites = ["a", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["b", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["a", "d"], delay_ms = 110, capacity_mbps = 1000},
  {sites = ["b", "d"], delay_ms = 125, capacity_mbps = 1000},
]
)";

/// Every node is a member of three cells; that of `ra` lacks only `d`.
constexpr std::string_view four_regions = R"(
name = "four-regions"
duration_s = 60
sites = [
  {name = "a", region = "ra", latitude = 0, longitude = 0},
  {name = "b", region = "rb", latitude = 0, longitude = 20},
  {name = "c", region = "rc", latitude = 20, longitude = 0},
  {name = "d", region = "rd", latitude = 20, longitude = 20},
]
links = [
  {sites = ["a", "b"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["a", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["b", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["c", "d"], delay_ms = 5, capacity_mbps = 1000},
]
)";

/// Each cell has one member.
constexpr std::string_view two_sites = R"(
name = "two-sites"
duration_s = 60
sites = [
  {name = "a", region = "ra", latitude = 0, longitude = 0},
  {name = "b", region = "rb", latitude = 0, longitude = 20, nodes = 3},
]
links = [{sites = ["a", "b"], delay_ms = 20, capacity_mbps = 1000}]
)";

/// The cell is node 0 of the first three sites, and `e` is linked only to `d`.
constexpr std::string_view leaf_site = R"(
name = "leaf-site"
duration_s = 60
sites = [
  {name = "a", region = "r", latitude = 0, longitude = 0},
  {name = "b", region = "r", latitude = 0, longitude = 1},
  {name = "c", region = "r", latitude = 0, longitude = 2},
  {name = "d", region = "r", latitude = 60, longitude = 1, nodes = 3},
  {name = "e", region = "r", latitude = 70, longitude = 1},
]
links = [
  {sites = ["a", "b"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["a", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["b", "c"], delay_ms = 5, capacity_mbps = 1000},
  {sites = ["a", "d"], delay_ms = 20, capacity_mbps = 1000},
  {sites = ["d", "e"], delay_ms = 20, capacity_mbps = 1000},
]
)";

constexpr NodeId make_node(char site, int index = 0) {
  return {static_cast<SiteId>(site - 'a'), static_cast<NodeIndex>(index)};
}

class PartialFailureTest : public testing::Test, public SimulationListener {
 protected:
  explicit PartialFailureTest(std::string_view text = one_region)
      : scenario_(parse_scenario(text, "scenario")) {}

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    for (SimulatedPublisher& publisher : publishers_) {
      publisher.handle_core_event(event);
    }
    if (const auto* delivered = std::get_if<FrameDelivered>(&event)) {
      delivered_streams_.insert(delivered->frame->stream);
    } else if (std::holds_alternative<GapReported>(event)) {
      ++gap_count_;
    } else if (const auto* change = std::get_if<ConnectivityChanged>(&event);
               change != nullptr && change->is_isolated) {
      isolated_nodes_.insert(node);
    } else if (const auto* state = std::get_if<StreamStateChanged>(&event)) {
      current_flags_.push_back(state->is_current);
    }
  }

  [[nodiscard]] const NetworkView& get_view(NodeId node) const {
    return simulation_.find_core(node)->get_backbone().get_network_view();
  }

  [[nodiscard]] std::vector<NodeIndex> list_live_nodes(char site) const {
    const auto nodes = get_view(make_node('a')).get_live_nodes(make_node(site).site);
    return {nodes.begin(), nodes.end()};
  }

  [[nodiscard]] std::vector<NodeIndex> list_slow_nodes(char site) const {
    std::vector<NodeIndex> nodes = list_live_nodes(site);
    std::erase_if(nodes, [&](NodeIndex index) {
      return !get_view(make_node('a')).find_node_status(make_node(site, index))->is_slow;
    });
    return nodes;
  }

  void set_pair_failed(NodeId first, NodeId second, bool is_failed) {
    simulation_.set_path_failed(first, second, is_failed);
    simulation_.set_path_failed(second, first, is_failed);
  }

  void set_all_link_delays(Duration delay) {
    for (const NodeId source : scenario_.list_nodes()) {
      for (const NodeId destination : scenario_.list_nodes()) {
        simulation_.set_path_delay(source, destination,
                                   source.site == destination.site ? 0ms : delay);
      }
    }
  }

  [[nodiscard]] double count_advertisements(NodeId node) const {
    MetricsBuffer metrics;
    simulation_.collect_metrics(node, metrics);
    return metrics.sum_values("link_state_originated_total");
  }

  /// Each stream has a viewer at `viewer`.
  void add_streams(size_t stream_count, NodeId edge, NodeId viewer) {
    for (size_t index = publishers_.size(); stream_count > 0; --stream_count, ++index) {
      const StreamName name = *StreamName::parse("r.stream" + std::to_string(index));
      publishers_.emplace_back(name, PublisherId{index << 32}, std::vector{edge}, simulation_,
                               checker_, random_);
      simulation_.submit_command(viewer, SetViewerCount{name, 1});
    }
  }

  /// Returns the number of streams of which a viewer got a frame.
  size_t publish_frames_for(Duration duration) {
    delivered_streams_.clear();
    for (Duration time{}; time < duration; time += SimulatedPublisher::frame_interval) {
      std::ranges::for_each(publishers_, &SimulatedPublisher::send_frames);
      simulation_.run_for(SimulatedPublisher::frame_interval);
    }
    return delivered_streams_.size();
  }

  void expect_complete_delivery(Duration duration) {
    gap_count_ = 0;
    for (Duration time{}; time < duration; time += 500ms) {
      ASSERT_EQ(publish_frames_for(500ms), publishers_.size()) << to_seconds(time);
    }
    EXPECT_EQ(gap_count_, 0);
  }

  Scenario scenario_;
  Simulation simulation_{{.step_interval = 1ms}, scenario_, 1, *this};
  SafetyChecker checker_;
  RandomSource random_{1};
  std::deque<SimulatedPublisher> publishers_;
  std::set<StreamId> delivered_streams_;
  size_t gap_count_ = 0;
  /// The nodes that have told their clients to move.
  std::set<NodeId> isolated_nodes_;
  /// `is_current` of each `StreamStateChanged`.
  std::vector<bool> current_flags_;
};

TEST_F(PartialFailureTest, CutOffNodeOfALargeSiteIsUnhealthyAndItsReturnDisturbsNoOther) {
  simulation_.run_until(4s);
  for (int index = 0; index < 6; ++index) {
    const NodeId node = make_node('d', index);
    simulation_.set_node_isolated(node, true);
    simulation_.run_for(1500ms);
    EXPECT_FALSE(simulation_.find_core(node)->is_healthy());
    simulation_.run_for(2500ms);
    simulation_.set_node_isolated(node, false);
    simulation_.run_for(2500ms);
    EXPECT_TRUE(simulation_.find_core(node)->is_healthy());
    EXPECT_THAT(std::exchange(isolated_nodes_, {}), ElementsAre(node));
  }
}

TEST_F(PartialFailureTest, NodeWithoutLinksServesItsClientsButGetsNoNewOnes) {
  const NodeId node = make_node('c', 1);
  simulation_.set_accepting_clients(node, true);
  simulation_.run_until(4s);
  for (const bool is_failed : {true, false}) {
    set_pair_failed(node, make_node('a'), is_failed);
    set_pair_failed(node, make_node('b'), is_failed);
    simulation_.run_for(1s);
    EXPECT_EQ(get_view(make_node('a')).find_node_status(node)->is_accepting_clients, !is_failed);
  }
  EXPECT_THAT(isolated_nodes_, IsEmpty());
}

TEST_F(PartialFailureTest, SplitSiteSettlesOnTheHalfWithNodeZeroUntilThatDies) {
  simulation_.run_until(4s);
  set_pair_failed(make_node('c', 0), make_node('c', 1), true);
  simulation_.run_for(1500ms);
  const auto count_site_advertisements = [&] {
    return count_advertisements(make_node('c', 0)) + count_advertisements(make_node('c', 1));
  };
  const double start_count = count_site_advertisements();
  for (int step = 0; step < 400; ++step) {
    simulation_.run_for(100ms);
    ASSERT_THAT(list_live_nodes('c'), ElementsAre(0));
  }
  EXPECT_LT(count_site_advertisements() - start_count, 40);
  EXPECT_THAT(isolated_nodes_, ElementsAre(make_node('c', 1)));

  simulation_.kill_node(make_node('c', 0));
  simulation_.run_for(1s);
  EXPECT_THAT(list_live_nodes('c'), ElementsAre(1));
  EXPECT_TRUE(simulation_.find_core(make_node('c', 1))->is_healthy());
}

TEST_F(PartialFailureTest, NodeThatReachesBothEndsOfAFailedPairAdvertisesTheSite) {
  simulation_.run_until(4s);
  const NodeIndex advertiser = simulation_.find_core(make_node('d'))
                                   ->get_backbone()
                                   .get_router()
                                   .get_routes()
                                   .find_advertiser()
                                   .value();
  set_pair_failed(make_node('d', advertiser), make_node('d', (advertiser + 3) % 6), true);
  simulation_.run_for(1500ms);
  EXPECT_THAT(list_live_nodes('d'), testing::SizeIs(6));
  EXPECT_THAT(isolated_nodes_, IsEmpty());
}

TEST_F(PartialFailureTest, NodeThatReachesOnlyAnAdvertiserWithoutLinksForwardsItsStreams) {
  constexpr size_t stream_count = 24;
  add_streams(stream_count, make_node('d', 0), make_node('a'));
  ASSERT_EQ(publish_frames_for(8s), stream_count);
  for (const char site : {'a', 'b'}) {
    set_pair_failed(make_node('d', 0), make_node(site), true);
    set_pair_failed(make_node('d', 1), make_node(site), true);
  }
  for (int index = 2; index < 6; ++index) {
    set_pair_failed(make_node('d', 1), make_node('d', index), true);
  }
  // Covers a probe of each standby channel.
  publish_frames_for(10s);
  EXPECT_EQ(publish_frames_for(500ms), stream_count);
  EXPECT_THAT(list_live_nodes('d'), testing::SizeIs(6));
  EXPECT_THAT(isolated_nodes_, IsEmpty());
}

TEST_F(PartialFailureTest, StreamsAvoidADelayedPathInsideASite) {
  constexpr size_t stream_count = 24;
  add_streams(stream_count, make_node('a'), make_node('d', 2));
  ASSERT_EQ(publish_frames_for(8s), stream_count);
  // One of the two is not the advertiser.
  for (const int source_index : {0, 1}) {
    simulation_.set_path_delay(make_node('d', source_index), make_node('d', 2), 600ms);
    publish_frames_for(2s);
    for (int second = 0; second < 10; ++second) {
      ASSERT_EQ(publish_frames_for(1s), stream_count);
    }
    simulation_.set_path_delay(make_node('d', source_index), make_node('d', 2), 0ms);
  }
  EXPECT_THAT(isolated_nodes_, IsEmpty());
}

TEST_F(PartialFailureTest, RootReportsToAnIngestNodeThatItsTopologyLacks) {
  Topology previous = scenario_.make_topology();
  previous.sites[2].nodes.pop_back();
  simulation_.override_topology(make_node('b'), previous);
  constexpr size_t stream_count = 24;
  add_streams(stream_count, make_node('c', 1), make_node('a'));
  publish_frames_for(8s);
  EXPECT_EQ(publish_frames_for(1s), stream_count);
}

/// The parameter is the index of the node that lacks the last node of its site.
class MissedReloadTest : public PartialFailureTest, public testing::WithParamInterface<int> {
 protected:
  MissedReloadTest() : PartialFailureTest(leaf_site) {}
};

TEST_P(MissedReloadTest, AddedNodeOfTheOwnSiteStopsNoStream) {
  const NodeId added_node = make_node('d', 2);
  Topology previous = scenario_.make_topology();
  previous.sites[3].nodes.pop_back();
  simulation_.kill_node(added_node);
  simulation_.override_topology(make_node('d', GetParam()), previous);
  const std::array nodes{make_node('a'), make_node('d', 0), make_node('d', 1), make_node('e')};
  for (const NodeId edge : nodes) {
    for (const NodeId viewer : nodes) {
      add_streams(4, edge, viewer);
    }
  }
  publish_frames_for(6s);
  simulation_.restart_node(added_node);
  expect_complete_delivery(5s);
  for (const NodeId node : nodes) {
    add_streams(4, node, added_node);
    add_streams(4, added_node, node);
  }
  publish_frames_for(4s);
  expect_complete_delivery(25s);
  for (const NodeId node : scenario_.list_nodes()) {
    EXPECT_TRUE(simulation_.find_core(node)->is_healthy());
  }
}

INSTANTIATE_TEST_SUITE_P(Nodes, MissedReloadTest, testing::Values(0, 1));

TEST_F(PartialFailureTest, StreamsAvoidADelayedPathAcrossALink) {
  constexpr size_t stream_count = 24;
  add_streams(stream_count, make_node('d', 0), make_node('a'));
  ASSERT_EQ(publish_frames_for(8s), stream_count);
  simulation_.set_path_delay(make_node('d', 1), make_node('a'), 500ms);
  publish_frames_for(2s);
  for (int second = 0; second < 40; ++second) {
    ASSERT_EQ(publish_frames_for(1s), stream_count) << second;
  }
}

TEST_F(PartialFailureTest, StreamsAvoidANodeThatLosesDatagramsFromOtherSites) {
  add_streams(24, make_node('a'), make_node('d', 0));
  publish_frames_for(8s);
  for (const char site : {'a', 'b'}) {
    simulation_.set_path_loss(make_node(site), make_node('d', 1), 0.8);
  }
  publish_frames_for(3s);
  expect_complete_delivery(30s);
  EXPECT_THAT(isolated_nodes_, IsEmpty());
}

TEST_F(PartialFailureTest, StreamsAvoidANodeThatLosesDatagramsToOtherSites) {
  add_streams(24, make_node('d', 0), make_node('a'));
  publish_frames_for(8s);
  for (const char site : {'a', 'b'}) {
    simulation_.set_path_loss(make_node('d', 1), make_node(site), 0.8);
  }
  publish_frames_for(3s);
  expect_complete_delivery(30s);
  EXPECT_THAT(isolated_nodes_, IsEmpty());
}

TEST_F(PartialFailureTest, SiteOfTwoNodesWithADelayedPathUsesOneOfThem) {
  add_streams(12, make_node('a'), make_node('c', 0));
  publish_frames_for(8s);
  simulation_.set_path_delay(make_node('c', 1), make_node('c', 0), 600ms);
  publish_frames_for(3s);
  expect_complete_delivery(40s);
  EXPECT_THAT(isolated_nodes_, ElementsAre(make_node('c', 1)));
  EXPECT_FALSE(simulation_.find_core(make_node('c', 1))->is_healthy());

  simulation_.set_path_delay(make_node('c', 1), make_node('c', 0), 0ms);
  expect_complete_delivery(3s);
  EXPECT_TRUE(simulation_.find_core(make_node('c', 1))->is_healthy());
}

/// Site `c` has `node_count` nodes and a member of the cell, and is 80 ms from the other two sites.
template <int node_count>
class DistantSiteTest : public PartialFailureTest {
 protected:
  DistantSiteTest()
      : PartialFailureTest(fmt::format(R"(
name = "distant-site"
duration_s = 60
sites = [
  {{name = "a", region = "r", latitude = 0, longitude = 0}},
  {{name = "b", region = "r", latitude = 0, longitude = 1}},
  {{name = "c", region = "r", latitude = 0, longitude = 2, nodes = {}}},
]
links = [
  {{sites = ["a", "b"], delay_ms = 10, capacity_mbps = 1000}},
  {{sites = ["a", "c"], delay_ms = 80, capacity_mbps = 1000}},
  {{sites = ["b", "c"], delay_ms = 80, capacity_mbps = 1000}},
]
)",
                                       node_count)) {}

  void SetUp() override {
    add_streams(12, make_node('a'), make_node('c', 0));
    publish_frames_for(8s);
  }
};

using DistantTwoNodeSiteTest = DistantSiteTest<2>;
using DistantThreeNodeSiteTest = DistantSiteTest<3>;

TEST_F(DistantTwoNodeSiteTest, StreamsAvoidADelayedPath) {
  simulation_.set_path_delay(make_node('c', 1), make_node('c', 0), 600ms);
  publish_frames_for(3s);
  expect_complete_delivery(20s);
}

TEST_F(DistantThreeNodeSiteTest, StreamsAvoidANodeThatLosesDatagramsFromOtherSites) {
  for (const char site : {'a', 'b'}) {
    simulation_.set_path_loss(make_node(site), make_node('c', 1), 0.8);
  }
  publish_frames_for(3s);
  expect_complete_delivery(20s);
}

TEST_F(DistantThreeNodeSiteTest, LossyAdvertiserMakesNoOtherNodeSlow) {
  const NodeId advertiser = make_node('c', 0);
  for (const NodeId source : scenario_.list_nodes()) {
    simulation_.set_path_loss(source, advertiser, 0.7);
  }
  for (const int index : {1, 2}) {
    add_streams(12, make_node('a'), make_node('c', index));
  }
  for (int step = 0; step < 60; ++step) {
    publish_frames_for(250ms);
    ASSERT_LE(list_slow_nodes('c').size(), 1) << step;
  }
  EXPECT_THAT(list_live_nodes('c'), testing::IsSupersetOf({1, 2}));
  EXPECT_THAT(list_slow_nodes('c'), testing::IsSubsetOf({0}));
}

class QueueingNodeTest : public PartialFailureTest, public testing::WithParamInterface<NodeId> {};

TEST_P(QueueingNodeTest, AloneIsUnhealthyUntilItsQueueEnds) {
  const NodeId node = GetParam();
  add_streams(12, make_node('a'), {node.site, static_cast<NodeIndex>(1 - node.index)});
  publish_frames_for(8s);
  for (const bool is_send_queue : {true, false}) {
    simulation_.set_node_delay(node, is_send_queue ? 500ms : 0ms, is_send_queue ? 0ms : 500ms);
    publish_frames_for(5s);
    expect_complete_delivery(10s);
    for (const NodeId other : scenario_.list_nodes()) {
      EXPECT_EQ(simulation_.find_core(other)->is_healthy(), other != node) << is_send_queue;
    }
    simulation_.set_node_delay(node, 0ms);
    publish_frames_for(3s);
    EXPECT_TRUE(simulation_.find_core(node)->is_healthy());
  }
}

INSTANTIATE_TEST_SUITE_P(Nodes, QueueingNodeTest,
                         testing::Values(make_node('c', 0), make_node('c', 1), make_node('d', 0),
                                         make_node('d', 1)));

/// The parameter is a cell member whose inbound delay exceeds the lifetime of a message.
class DelayedRegistrarTest : public PartialFailureTest,
                             public testing::WithParamInterface<NodeId> {};

TEST_P(DelayedRegistrarTest, RunningStreamsBetweenOtherSitesContinue) {
  add_streams(12, make_node('a'), make_node('d'));
  publish_frames_for(8s);
  simulation_.set_node_delay(GetParam(), 0ms, 1200ms);
  expect_complete_delivery(40s);
}

TEST_P(DelayedRegistrarTest, NewStreamsBetweenOtherSitesStart) {
  simulation_.run_until(8s);
  simulation_.set_node_delay(GetParam(), 0ms, 1200ms);
  simulation_.run_for(15s);
  add_streams(12, make_node('a'), make_node('d'));
  publish_frames_for(5s);
  expect_complete_delivery(2s);
}

INSTANTIATE_TEST_SUITE_P(Nodes, DelayedRegistrarTest,
                         testing::Values(make_node('b'), make_node('c', 0)));

TEST_F(PartialFailureTest, AdvertiserOfTwoNodesWithALongInboundDelayIsUnhealthy) {
  add_streams(12, make_node('a'), make_node('c', 1));
  publish_frames_for(8s);
  simulation_.set_node_delay(make_node('c', 0), 0ms, 1500ms);
  publish_frames_for(10s);
  for (int round = 0; round < 6; ++round) {
    EXPECT_FALSE(simulation_.find_core(make_node('c', 0))->is_healthy()) << round;
    EXPECT_TRUE(simulation_.find_core(make_node('c', 1))->is_healthy()) << round;
    expect_complete_delivery(5s);
  }
}

TEST_F(PartialFailureTest, QueueOnEveryLinkMakesNoNodeUnhealthy) {
  add_streams(12, make_node('a'), make_node('d'));
  publish_frames_for(8s);
  set_all_link_delays(600ms);
  // The delay step first takes the links down for one round trip.
  publish_frames_for(2500ms);
  isolated_nodes_.clear();
  publish_frames_for(15s);
  EXPECT_THAT(isolated_nodes_, IsEmpty());
  for (const NodeId node : scenario_.list_nodes()) {
    EXPECT_TRUE(simulation_.find_core(node)->is_healthy());
  }
}

TEST_F(PartialFailureTest, GrowingQueueOnEveryLinkMakesNoNodeUnhealthy) {
  add_streams(12, make_node('a'), make_node('d'));
  publish_frames_for(8s);
  for (Duration delay = 10ms; delay <= 600ms; delay += 10ms) {
    set_all_link_delays(delay);
    publish_frames_for(50ms);
  }
  publish_frames_for(10s);
  EXPECT_THAT(isolated_nodes_, IsEmpty());
}

TEST_F(PartialFailureTest, LossyNodeIsBypassed) {
  add_streams(12, make_node('a'), make_node('d', 5));
  publish_frames_for(8s);
  // Node 0 is the advertiser.
  simulation_.set_node_loss(make_node('d', 0), 0.4);
  publish_frames_for(5s);
  EXPECT_THAT(list_slow_nodes('d'), ElementsAre(0));
}

TEST_F(PartialFailureTest, NodeIsBypassedAfterItsSecondOutage) {
  simulation_.run_until(4s);
  const auto interrupt_node = [&] {
    simulation_.set_node_isolated(make_node('d', 0), true);
    simulation_.run_for(1500ms);
    simulation_.set_node_isolated(make_node('d', 0), false);
    simulation_.run_for(2500ms);
    ASSERT_THAT(list_live_nodes('d'), testing::SizeIs(6));
  };
  interrupt_node();
  EXPECT_THAT(list_slow_nodes('d'), IsEmpty());
  interrupt_node();
  EXPECT_THAT(list_slow_nodes('d'), ElementsAre(0));
  simulation_.run_for(35s);
  EXPECT_THAT(list_slow_nodes('d'), IsEmpty());
}

// The node writes an advertisement before it notices its isolation, which can win when it returns.
TEST(SecondOutageTest, NodeIsBypassedWheneverItReturns) {
  struct SilentListener final : SimulationListener {
    void handle_core_event(NodeId /*node*/, const CoreEvent& /*event*/) override {}
  } listener;
  constexpr NodeId node = make_node('d', 0);
  constexpr uint64_t max_seed = 200;
  const Scenario scenario = parse_scenario(one_region, "scenario");
  bool is_bypassed = true;
  for (uint64_t seed = 1; seed <= max_seed && is_bypassed; ++seed) {
    Simulation simulation({.step_interval = 1ms}, scenario, seed, listener);
    simulation.run_until(4s);
    for (int outage = 0; outage < 2; ++outage) {
      simulation.set_node_isolated(node, true);
      simulation.run_for(1500ms + seed * 1ms);
      simulation.set_node_isolated(node, false);
      simulation.run_for(2500ms);
    }
    const NetworkView& view =
        simulation.find_core(make_node('a'))->get_backbone().get_network_view();
    const std::optional<NodeStatus> status = view.find_node_status(node);
    ASSERT_TRUE(status);
    is_bypassed = status->is_slow;
  }
  EXPECT_TRUE(is_bypassed);
}

TEST_F(PartialFailureTest, ReturnOfACutOffMajorityDisturbsNoOtherNode) {
  simulation_.run_until(4s);
  const auto set_majority_cut_off = [&](bool is_cut_off) {
    for (int index = 1; index < 6; ++index) {
      for (const NodeId peer : {make_node('a'), make_node('b'), make_node('d', 0)}) {
        set_pair_failed(make_node('d', index), peer, is_cut_off);
      }
    }
  };
  for (int trial = 0; trial < 6; ++trial) {
    set_majority_cut_off(true);
    simulation_.run_for(3s);
    // A new status is advertised at once, so the majority's sequence is the higher one.
    for (int step = 0; step < 20; ++step) {
      simulation_.set_accepting_clients(make_node('d', 1), step % 2 == 0);
      simulation_.run_for(20ms);
    }
    isolated_nodes_.clear();
    set_majority_cut_off(false);
    simulation_.run_for(4s);
    EXPECT_FALSE(isolated_nodes_.contains(make_node('d', 0))) << trial;
    EXPECT_THAT(list_live_nodes('d'), testing::SizeIs(6));
  }
}

TEST_F(PartialFailureTest, MinorityAdvertisesTheDeathOfTheOtherNodesPromptly) {
  simulation_.run_until(4s);
  for (int index = 0; index < 5; ++index) {
    simulation_.kill_node(make_node('d', index));
  }
  // An idle site takes up to 0.7 s to notice a failure, and its link has a round trip of 220 ms.
  simulation_.run_for(1500ms);
  EXPECT_THAT(list_live_nodes('d'), ElementsAre(5));
}

/// The parameters are the node count of site `d`, and the number of its first nodes that stop
/// receiving from all other nodes.
class InboundFailureTest : public PartialFailureTest,
                           public testing::WithParamInterface<std::pair<int, int>> {
 protected:
  InboundFailureTest() : PartialFailureTest(format_scenario(GetParam().first)) {}

  static std::string format_scenario(int node_count) {
    return boost::replace_first_copy(std::string(leaf_site), "nodes = 3",
                                     fmt::format("nodes = {}", node_count));
  }

  static bool has_inbound_failure(NodeId node) {
    return node.site == make_node('d').site && node.index < GetParam().second;
  }

  void cut_paths_from(NodeId source) {
    for (const NodeId destination : scenario_.list_nodes()) {
      simulation_.set_path_failed(source, destination,
                                  !has_inbound_failure(source) && has_inbound_failure(destination));
    }
  }

  /// Cuts the paths from `a` earlier by `lead_time`. Returns the nodes with working paths that have
  /// told their clients to move.
  std::set<NodeId> run_inbound_failure(Duration lead_time) {
    add_streams(8, make_node('a'), make_node('d', GetParam().first - 1));
    publish_frames_for(6s);
    cut_paths_from(make_node('a'));
    publish_frames_for(lead_time);
    for (const NodeId source : scenario_.list_nodes()) {
      cut_paths_from(source);
    }
    publish_frames_for(2s);
    EXPECT_EQ(publish_frames_for(500ms), 8);
    std::erase_if(isolated_nodes_, has_inbound_failure);
    return isolated_nodes_;
  }
};

TEST_P(InboundFailureTest, MovesNoClientsOfOtherNodesIfALinkFailsFirst) {
  EXPECT_THAT(run_inbound_failure(100ms), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(HalfOrMore, InboundFailureTest,
                         testing::Values(std::pair(2, 1), std::pair(3, 2), std::pair(6, 3)));

using MajorityInboundFailureTest = InboundFailureTest;

TEST_P(MajorityInboundFailureTest, KnownIssueMovesNoClientsOfOtherNodesBehindLongLinks) {
  set_all_link_delays(80ms);
  const std::set<NodeId> isolated_nodes = run_inbound_failure(0ms);
  expect_known_issue([&] { EXPECT_THAT(isolated_nodes, IsEmpty()); });
}

INSTANTIATE_TEST_SUITE_P(TwoOfThree, MajorityInboundFailureTest, testing::Values(std::pair(3, 2)));

/// Nodes 1, 3 and 7 of site `d` stop receiving from the other five.
class OneWaySplit final : public SimulationListener {
 public:
  explicit OneWaySplit(uint64_t seed)
      : simulation_({.step_interval = 1ms}, scenario_, seed, *this) {}

  /// Cuts the paths from nodes 0, 2 and 4 at `start_time`, and those from 5 and 6 after `lag`.
  /// Returns the nodes of the larger side that have told their clients to move.
  std::set<NodeId> run_split(Duration start_time, Duration lag) {
    simulation_.run_until(start_time);
    EXPECT_THAT(isolated_nodes_, IsEmpty());
    cut_paths_from({0, 2, 4});
    simulation_.run_for(lag);
    cut_paths_from({5, 6});
    simulation_.run_for(2s);
    for (const int index : smaller_side) {
      EXPECT_EQ(isolated_nodes_.erase(make_node('d', index)), 1);
    }
    return isolated_nodes_;
  }

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    if (const auto* change = std::get_if<ConnectivityChanged>(&event);
        change != nullptr && change->is_isolated) {
      isolated_nodes_.insert(node);
    }
  }

 private:
  static constexpr std::array smaller_side{1, 3, 7};

  void cut_paths_from(std::initializer_list<int> sources) {
    for (const int source : sources) {
      for (const int destination : smaller_side) {
        simulation_.set_path_failed(make_node('d', source), make_node('d', destination), true);
      }
    }
  }

  std::set<NodeId> isolated_nodes_;
  Scenario scenario_ = parse_scenario(
      boost::replace_first_copy(std::string(leaf_site), "nodes = 3", "nodes = 8"), "scenario");
  Simulation simulation_;
};

// The race depends on the phases of the channels' reports, which any change of the messages moves.
// About 1.5% of these schedules have it, so the test searches for one.
TEST(OneWaySplitTest, KnownIssueOneWaySplitExcludesNoNodeOfTheLargerSide) {
  constexpr uint64_t max_seed = 1000;
  std::set<NodeId> isolated_nodes;
  for (uint64_t seed = 1; seed <= max_seed && isolated_nodes.empty(); ++seed) {
    RandomSource random(seed);
    const Duration start_time = random.draw_duration(4s, 4400ms);
    isolated_nodes = OneWaySplit(seed).run_split(start_time, random.draw_duration(175ms, 275ms));
  }
  expect_known_issue([&] { EXPECT_THAT(isolated_nodes, IsEmpty()); });
}

TEST_F(PartialFailureTest, NodeThatAnOldAdvertisementOmitsRestartsItsDeadSite) {
  simulation_.run_until(4s);
  simulation_.kill_node(make_node('d', 0));
  simulation_.run_for(2s);
  for (int index = 1; index < 6; ++index) {
    simulation_.kill_node(make_node('d', index));
  }
  simulation_.run_for(2s);
  simulation_.restart_node(make_node('d', 0));
  simulation_.run_for(2500ms);
  EXPECT_THAT(list_live_nodes('d'), ElementsAre(0));
}

TEST_F(PartialFailureTest, FirstNodeOfADeadSiteRevivesNoOtherNode) {
  simulation_.run_until(4s);
  simulation_.kill_node(make_node('c', 0));
  simulation_.kill_node(make_node('c', 1));
  simulation_.run_for(10s);
  simulation_.restart_node(make_node('c', 1));
  simulation_.run_for(200ms);
  EXPECT_THAT(list_live_nodes('c'), ElementsAre(1));
}

struct OutdatedNode {
  std::string_view scenario;
  NodeId node;
  /// Its only link leads to the site of `node`.
  NodeId viewer;
};

class OutdatedRegionsTest : public PartialFailureTest, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr std::array<OutdatedNode, 2> cases{
      {{leaf_site, make_node('d', 1), make_node('e')},
       {four_regions, make_node('c'), make_node('d')}}};

  OutdatedRegionsTest() : PartialFailureTest(cases.at(GetParam()).scenario) {}
};

TEST_P(OutdatedRegionsTest, NodeStopsNoStreamOfOtherNodes) {
  constexpr size_t stream_count = 16;
  const NodeId node = cases.at(GetParam()).node;
  simulation_.run_until(4s);
  const Topology current_topology = get_view(node).get_topology();
  Topology outdated_topology = current_topology;
  outdated_topology.cells.clear();
  for (SiteSpec& site : outdated_topology.sites) {
    site.region = site.name < "d" ? "former" : "r";
  }
  const auto restart_node = [&](const Topology& topology) {
    simulation_.kill_node(node);
    EXPECT_TRUE(simulation_.reload_topology(node, topology));
    simulation_.restart_node(node, DiskState::empty);
    simulation_.run_for(4s);
    return get_view(make_node('a')).find_node_status(node).value();
  };
  const NodeStatus status = restart_node(outdated_topology);
  EXPECT_EQ(get_view(node).get_topology(), current_topology);
  EXPECT_TRUE(status.is_accepting_clients);
  EXPECT_FALSE(status.is_bypassed());
  add_streams(stream_count, make_node('a'), cases.at(GetParam()).viewer);
  EXPECT_EQ(publish_frames_for(2s), stream_count);
}

INSTANTIATE_TEST_SUITE_P(SiteSizes, OutdatedRegionsTest, testing::Values(0, 1));

class DeadSiteTest : public PartialFailureTest {
 protected:
  void SetUp() override {
    simulation_.run_until(4s);
    for (int index = 0; index < 6; ++index) {
      simulation_.kill_node(make_node('d', index));
    }
    simulation_.run_for(10s);
  }

  /// Restarts one node, and returns for how many milliseconds another one counts as live.
  int measure_revival_ms() {
    simulation_.restart_node(make_node('d', 1));
    int revival_ms = 0;
    for (int step = 0; step < 2000; ++step) {
      simulation_.run_for(1ms);
      revival_ms += list_live_nodes('d').size() > 1 ? 1 : 0;
    }
    EXPECT_THAT(list_live_nodes('d'), ElementsAre(1));
    return revival_ms;
  }
};

TEST_F(DeadSiteTest, FirstNodeNeverRevivesAnotherNode) {
  EXPECT_EQ(measure_revival_ms(), 0);
}

TEST_F(DeadSiteTest, FirstNodeRevivesNoOtherNodeAtARestartedNeighbor) {
  simulation_.restart_node(make_node('a'));
  simulation_.run_for(5s);
  EXPECT_EQ(measure_revival_ms(), 0);
}

TEST_F(PartialFailureTest, FirstNodeOfADeadSiteDoesNotWaitForADeadNeighbor) {
  simulation_.run_until(4s);
  for (const NodeId node : {make_node('b'), make_node('c', 0), make_node('c', 1)}) {
    simulation_.kill_node(node);
  }
  simulation_.run_for(10s);
  simulation_.restart_node(make_node('c', 1));
  simulation_.run_for(200ms);
  EXPECT_THAT(list_live_nodes('c'), ElementsAre(1));
}

TEST_F(PartialFailureTest, RegistrarThatCannotRecoverDoesNotCountTowardsAQuorum) {
  simulation_.run_until(4s);
  simulation_.submit_command(make_node('d'), SetViewerCount{*StreamName::parse("r.absent"), 1});
  simulation_.kill_node(make_node('b'));
  simulation_.restart_node(make_node('c'));
  simulation_.run_for(5s);
  EXPECT_FALSE(simulation_.find_core(make_node('a'))->is_healthy());
  EXPECT_TRUE(simulation_.find_core(make_node('d'))->get_sessions().is_isolated());
  ASSERT_THAT(current_flags_, ElementsAre(false));

  simulation_.restart_node(make_node('b'));
  simulation_.run_for(5s);
  EXPECT_TRUE(simulation_.find_core(make_node('a'))->is_healthy());
  EXPECT_TRUE(current_flags_.back());
}

TEST_F(PartialFailureTest, StreamStateIsKnownWhileAllRegistrarsAreLiveAndRecovering) {
  simulation_.run_until(4s);
  for (const char site : {'a', 'b', 'c'}) {
    simulation_.restart_node(make_node(site));
  }
  simulation_.run_for(1500ms);
  ASSERT_TRUE(simulation_.find_core(make_node('d'))->get_sessions().is_isolated());
  simulation_.submit_command(make_node('d'), SetViewerCount{*StreamName::parse("r.absent"), 1});
  simulation_.run_for(3s);
  EXPECT_THAT(current_flags_, testing::Not(testing::Contains(false)));
}

class SoleRegistrarTest : public PartialFailureTest {
 protected:
  SoleRegistrarTest() : PartialFailureTest(two_sites) {}
};

TEST_F(SoleRegistrarTest, IsUnhealthyWhileItsSiteExcludesIt) {
  const NodeId registrar = make_node('b', 0);
  simulation_.run_until(4s);
  for (const bool is_failed : {true, false}) {
    set_pair_failed(registrar, make_node('b', 1), is_failed);
    set_pair_failed(registrar, make_node('b', 2), is_failed);
    simulation_.run_for(3s);
    EXPECT_EQ(simulation_.find_core(registrar)->is_healthy(), !is_failed);
  }
  EXPECT_THAT(isolated_nodes_, ElementsAre(registrar));
}

TEST_F(SoleRegistrarTest, StaysHealthyAfterTheDeathOfTheOtherNodes) {
  simulation_.run_until(4s);
  for (const NodeId node : {make_node('b', 1), make_node('b', 2), make_node('a')}) {
    simulation_.kill_node(node);
  }
  simulation_.run_for(5s);
  EXPECT_TRUE(simulation_.find_core(make_node('b', 0))->is_healthy());
}

class LeafSiteTest : public PartialFailureTest {
 protected:
  LeafSiteTest() : PartialFailureTest(leaf_site) {}

  void expect_stable_nodes(const std::vector<NodeIndex>& expected_nodes) {
    simulation_.run_for(3s);
    isolated_nodes_.clear();
    for (int step = 0; step < 400; ++step) {
      simulation_.run_for(100ms);
      ASSERT_EQ(list_live_nodes('d'), expected_nodes) << step;
      ASSERT_TRUE(simulation_.find_core(make_node('e'))->is_healthy()) << step;
    }
    EXPECT_THAT(isolated_nodes_, IsEmpty());
  }
};

TEST_F(LeafSiteTest, SideOfASplitThatReachesOnlyTheLeafLoses) {
  simulation_.run_until(4s);
  for (const int index : {0, 1}) {
    set_pair_failed(make_node('d', index), make_node('d', 2), true);
    set_pair_failed(make_node('d', index), make_node('a'), true);
  }
  expect_stable_nodes({2});
}

TEST_F(PartialFailureTest, StreamReachesASiteThatTheTopologyFileOfItsIngestNodeLacks) {
  Topology previous = scenario_.make_topology();
  previous.sites.pop_back();
  previous.links.resize(3);
  simulation_.run_until(3s);
  simulation_.apply_topology(make_node('a'), previous);
  // The removed site drains for 2 s.
  simulation_.run_for(4s);
  ASSERT_TRUE(simulation_.reload_topology(make_node('c', 1), previous));
  ASSERT_EQ(get_view(make_node('c', 1)).get_topology().sites.size(), 3);
  // The ingest node misses the change, and nobody reloads it.
  simulation_.kill_node(make_node('c', 1));
  simulation_.apply_topology(make_node('a'), scenario_.make_topology());
  simulation_.run_for(2s);
  simulation_.restart_node(make_node('c', 1));
  add_streams(4, make_node('a'), make_node('d'));
  ASSERT_EQ(publish_frames_for(8s), 4);
  add_streams(4, make_node('c', 1), make_node('d'));
  EXPECT_EQ(publish_frames_for(5s), 8);
}

TEST_F(LeafSiteTest, LargerSideOfASplitWinsIfBothKeepTheirLinks) {
  simulation_.run_until(4s);
  for (const int index : {1, 2}) {
    set_pair_failed(make_node('d', index), make_node('d', 0), true);
  }
  expect_stable_nodes({1, 2});
}

class OverlappingCellTest : public PartialFailureTest {
 protected:
  OverlappingCellTest() : PartialFailureTest(four_regions) {}
};

TEST_F(OverlappingCellTest, CompleteCellHasARootWhileTheOthersCannotRecover) {
  simulation_.kill_node(make_node('d'));
  simulation_.run_until(5s);
  const CellMap cell_map(scenario_.make_topology());
  const NetworkView& view = get_view(make_node('b'));
  EXPECT_NE(cell_map.find_root(*StreamName::parse("ra.stream"), view), std::nullopt);
  EXPECT_EQ(cell_map.find_root(*StreamName::parse("rd.stream"), view), std::nullopt);
}

}  // namespace
}  // namespace zephyr
