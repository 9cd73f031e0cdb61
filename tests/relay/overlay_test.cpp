// Streams across sites of several nodes, with every module of the core, in the simulator.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

/// Streams enter at `src`, cross `hub` and leave at `dst`; `alt` and `far` are slower transits.
/// `out` is too far away to hold a registrar.
constexpr std::string_view network = R"(
name = "overlay"
duration_s = 60
sites = [
  {name = "src", region = "r", latitude = 0, longitude = 0, nodes = 5},
  {name = "hub", region = "r", latitude = 0, longitude = 1, nodes = 3},
  {name = "dst", region = "r", latitude = 0, longitude = 2, nodes = 7},
  {name = "alt", region = "r", latitude = 1, longitude = 1},
  {name = "far", region = "r", latitude = 2, longitude = 1},
  {name = "out", region = "r", latitude = 60, longitude = 1, nodes = 2},
]
links = [
  {sites = ["src", "hub"], delay_ms = 70, jitter_ms = 2, loss_percent = 0.1, capacity_mbps = 1000},
  {sites = ["hub", "dst"], delay_ms = 20, jitter_ms = 1, loss_percent = 0.1, capacity_mbps = 1000},
  {sites = ["src", "alt"], delay_ms = 60, jitter_ms = 2, loss_percent = 0.1, capacity_mbps = 1000},
  {sites = ["alt", "dst"], delay_ms = 60, jitter_ms = 2, loss_percent = 0.1, capacity_mbps = 1000},
  {sites = ["src", "far"], delay_ms = 80, capacity_mbps = 1000},
  {sites = ["far", "dst"], delay_ms = 80, capacity_mbps = 1000},
  {sites = ["hub", "out"], delay_ms = 10, capacity_mbps = 1000},
  {sites = ["dst", "out"], delay_ms = 25, capacity_mbps = 1000},
]
)";

constexpr std::string_view long_tail = R"(
publishers = [{group = "s", count = 40, sites = ["src"], bitrate_kbps = 100, ramp_s = 0.2, record = false}]
viewers = [{group = "s", count = 120, sites = ["dst"], start_s = 0.5, ramp_s = 0.2}]
)";

class OverlayTest : public testing::Test {
 protected:
  void start_workload(std::string_view clients, Duration step_interval = 1ms) {
    workload.emplace(SimulationConfig{.step_interval = step_interval},
                     parse_scenario(fmt::format("{}{}", network, clients), "overlay"));
  }

  void apply_event(std::string_view json_text) {
    workload->apply_event(parse_json_event(json_text, workload->get_scenario()));
  }

  [[nodiscard]] SiteId get_site(std::string_view name) const {
    return *workload->get_scenario().find_site(name);
  }

  [[nodiscard]] uint64_t get_link_bytes(std::string_view from, std::string_view to) {
    return get_simulation().get_link(get_site(from), get_site(to)).get_counters().ip_bytes;
  }

  Simulation& get_simulation() { return workload->get_simulation(); }

  /// Reloads the running nodes of `topology` one at a time, as an operator would.
  void reload_nodes(const Topology& topology, Duration interval) {
    for (const NodeId node : workload->get_scenario().list_nodes()) {
      if (topology.find_node(node) != nullptr) {
        ASSERT_TRUE(get_simulation().reload_topology(node, topology));
        get_simulation().run_for(interval);
      }
    }
  }

  /// The whole topology, with its cell listed so that other sites can come and go.
  [[nodiscard]] Topology make_topology() const {
    Topology topology = workload->get_scenario().make_topology();
    std::ranges::copy(CellMap(topology).get_cells(), std::back_inserter(topology.cells));
    return topology;
  }

  std::optional<SimulatedWorkload> workload;
};

class NodeFaultTest : public OverlayTest,
                      public testing::WithParamInterface<std::tuple<std::string, int, bool>> {};

TEST_P(NodeFaultTest, StallsTheViewersOfOtherNodesForAtMost400Ms) {
  const auto [site, index, is_pause] = GetParam();
  start_workload(long_tail);
  workload->run_until(2s);
  const std::string node = fmt::format(R"("site": "{}", "node": {})", site, index);
  apply_event(is_pause ? fmt::format(R"({{"type": "pause_node", {}, "duration_s": 1.5}})", node)
                       : fmt::format(R"({{"type": "kill_node", {}}})", node));
  workload->run_until(3500ms);
  if (!is_pause) {
    apply_event(fmt::format(R"({{"type": "restart_node", {}, "disk": "empty"}})", node));
  }
  workload->run_until(6500ms);
  RecordProperty("max_stall_ms", static_cast<int>(workload->get_max_stall() / 1ms));
  RecordProperty("missed_count", static_cast<int>(workload->get_counts().missed_count));
  EXPECT_LE(workload->get_max_stall(), 400ms);
  EXPECT_GE(workload->get_counts().get_on_time_ratio(), 0.999);
}

// Node 0 of a site is its advertiser and its registrar.
INSTANTIATE_TEST_SUITE_P(EachRole, NodeFaultTest,
                         testing::Combine(testing::Values("src", "hub", "dst"),
                                          testing::Values(0, 2), testing::Bool()));

struct HostStall {
  std::string name;
  std::string site;
  NodeIndex index = 0;
  Duration send_delay{};
  Duration receive_delay{};
  /// The delays rise over this time; then the loss starts.
  Duration ramp_duration = 10ms;
  double loss_ratio = 0;
};

std::ostream& operator<<(std::ostream& output, const HostStall& stall) {
  return output << stall.name;
}

class HostStallTest : public OverlayTest, public testing::WithParamInterface<HostStall> {};

TEST_P(HostStallTest, CostsTheViewersOfOtherNodesNoFrame) {
  const HostStall& stall = GetParam();
  start_workload(R"(
    publishers = [{group = "s", count = 150, sites = ["src"], bitrate_kbps = 100, ramp_s = 0.2, record = false}]
    viewers = [{group = "s", count = 600, sites = ["dst"], start_s = 0.5, ramp_s = 0.2}])");
  const NodeId node{get_site(stall.site), stall.index};
  workload->exclude_node(node);
  workload->run_until(3s);
  const int64_t step_count = stall.ramp_duration / 10ms;
  for (int64_t step = 1; step <= step_count; ++step) {
    get_simulation().set_node_delay(node, stall.send_delay * step / step_count,
                                    stall.receive_delay * step / step_count);
    get_simulation().run_for(10ms);
  }
  get_simulation().set_node_loss(node, stall.loss_ratio);
  workload->run_until(5500ms);
  EXPECT_LE(workload->get_max_stall(), 400ms);
  EXPECT_EQ(workload->get_counts().missed_count, 0);
}

INSTANTIATE_TEST_SUITE_P(
    EachRole, HostStallTest,
    testing::Values(HostStall{"SourceOwner", "src", 2, 300ms, 300ms, 600ms},
                    HostStall{"TransitOwner", "hub", 2, 250ms, 250ms, 500ms, 0.4},
                    HostStall{"TransitOwnerThatRejoins", "hub", 2, 0ms, 600ms},
                    HostStall{"DestinationOwner", "dst", 2, 600ms, 0ms, 1s},
                    HostStall{"NodeThatLosesItsSite", "dst", 2, 400ms, 400ms},
                    HostStall{"AdvertiserThatLosesItsSite", "dst", 0, 600ms, 0ms},
                    HostStall{"SlowAdvertiser", "dst", 0, 120ms, 120ms, 300ms, 0.4}));

TEST_F(OverlayTest, DelayStepOfAWholeLinkBypassesNoChannel) {
  start_workload(long_tail);
  workload->run_until(2s);
  apply_event(R"({"type": "set_link", "sites": ["hub", "dst"], "delay_ms": 150, "one_way": true})");
  workload->run_until(4s);
  EXPECT_EQ(workload->sum_metric("forwarding_queue_bypasses_total"), 0);
}

TEST_F(OverlayTest, MinorityAdvertisesItsSiteAfterTheOtherNodesHaveDied) {
  start_workload(long_tail);
  workload->run_until(2s);
  for (int index = 0; index < 5; ++index) {
    apply_event(fmt::format(R"({{"type": "kill_node", "site": "dst", "node": {}}})", index));
  }
  workload->run_until(5500ms);
  const Backbone& backbone = get_simulation().find_core({get_site("src"), 0})->get_backbone();
  EXPECT_EQ(backbone.get_network_view().get_live_nodes(get_site("dst")).size(), 2);
  EXPECT_LE(workload->get_max_stall(), 1s);
}

TEST_F(OverlayTest, OwnerFailureAtTheSourceLosesNoFrameThatItsLinkHadDropped) {
  start_workload(long_tail);
  apply_event(R"({"type": "set_link", "sites": ["src", "hub"], "loss_percent": 0})");
  workload->run_until(2s);
  // An earlier, real failure must not count against the limit on replays.
  apply_event(R"({"type": "pause_node", "site": "src", "node": 2, "duration_s": 1})");
  workload->run_until(5s);
  apply_event(R"({"type": "fail_link", "sites": ["src", "hub"], "one_way": true})");
  workload->run_until(5020ms);
  apply_event(R"({"type": "restore_link", "sites": ["src", "hub"]})");
  workload->run_until(5080ms);
  apply_event(R"({"type": "kill_node", "site": "src", "node": 2})");
  workload->run_until(6s);
  EXPECT_EQ(workload->get_counts().missed_count, 0);
}

TEST_F(OverlayTest, OwnerFailureAtASiteWithOneLinkLosesNoFrame) {
  start_workload(R"(
    publishers = [{group = "s", count = 200, sites = ["src"], bitrate_kbps = 50, ramp_s = 0.2, record = false}]
    viewers = [{group = "s", count = 600, sites = ["dst"], start_s = 0.5, ramp_s = 0.2}])",
                 8ms);
  apply_event(R"({"type": "partition", "sides": [["dst"], ["alt", "far", "out"]]})");
  workload->run_until(3s);
  const uint64_t missed_count = workload->get_counts().missed_count;
  apply_event(R"({"type": "kill_node", "site": "dst", "node": 2})");
  workload->run_until(4s);
  EXPECT_EQ(workload->get_counts().missed_count, missed_count);
}

class SlowNodeTest : public OverlayTest, public testing::WithParamInterface<NodeIndex> {};

TEST_P(SlowNodeTest, LosesItsTransitUntilItHasRecovered) {
  start_workload(long_tail);
  const NodeId slow_node{get_site("hub"), GetParam()};
  for (Duration time = 2s; time < 7s; time += 250ms) {
    get_simulation().schedule_action(SimulatedWorkload::start_delay + time,
                                     [&] { get_simulation().pause_node(slow_node, 130ms); });
  }
  const auto count_forwarded_packets = [&](Duration start) {
    // Without the node's own messages, which take up to two paths.
    const auto get_total = [&] {
      return workload->get_metric(slow_node, "forwarding_sent_packets_total") -
             2 * workload->get_metric(slow_node, "messages_sent_total");
    };
    workload->run_until(start);
    const double initial_count = get_total();
    workload->run_until(start + 1s);
    return get_total() - initial_count;
  };
  const double healthy_count = count_forwarded_packets(1s);
  EXPECT_LT(count_forwarded_packets(4s), 0.1 * healthy_count);
  EXPECT_LT(count_forwarded_packets(12s), 0.1 * healthy_count);
  EXPECT_GT(count_forwarded_packets(48s), 0.7 * healthy_count);
  EXPECT_EQ(workload->get_counts().missed_count, 0);
}

TEST_P(SlowNodeTest, TellsItsClientsToMoveWhileItKeepsLagging) {
  start_workload(long_tail);
  const NodeId slow_node{get_site("hub"), GetParam()};
  for (Duration time = 2s; time < 7s; time += 250ms) {
    get_simulation().schedule_action(SimulatedWorkload::start_delay + time,
                                     [&] { get_simulation().pause_node(slow_node, 130ms); });
  }
  const std::pair<Duration, bool> expected_health[] = {
      {2450ms, true}, {3300ms, false}, {5900ms, false}, {8500ms, true}};
  for (const auto& [time, is_healthy] : expected_health) {
    workload->run_until(time);
    EXPECT_EQ(get_simulation().find_core(slow_node)->is_healthy(), is_healthy) << to_seconds(time);
    EXPECT_TRUE(get_simulation().find_core({slow_node.site, 1})->is_healthy());
  }
}

INSTANTIATE_TEST_SUITE_P(AdvertiserOrNot, SlowNodeTest, testing::Values(0, 2));

TEST_F(OverlayTest, BypassesOnlyTheNodeWhoseHostQueuesDatagrams) {
  start_workload(long_tail);
  workload->run_until(2s);
  const NodeId slow_node{get_site("dst"), 3};
  for (Duration delay = 10ms; delay <= 150ms; delay += 10ms) {
    get_simulation().set_node_delay(slow_node, delay);
    get_simulation().run_for(20ms);
  }
  const NetworkView& view =
      get_simulation().find_core({get_site("hub"), 0})->get_backbone().get_network_view();
  for (const Duration time : {2900ms, 6000ms}) {
    workload->run_until(time);
    EXPECT_TRUE(view.find_node_status(slow_node).value().is_slow);
    EXPECT_EQ(workload->get_metric({slow_node.site, 0}, "site_slow_nodes"), 1);
  }
}

TEST_F(OverlayTest, TakesNoQueueAtAFirstHandshakeForAClockOffset) {
  start_workload("");
  const NodeId late_node{get_site("alt"), 0};
  get_simulation().set_node_isolated(late_node, true);
  get_simulation().run_until(2s);
  get_simulation().set_node_delay({get_site("dst"), 3}, 0ms, 400ms);
  get_simulation().set_node_isolated(late_node, false);
  get_simulation().run_until(6s);
  // Both of its links take 60 ms. A clock offset would hide half of the queue.
  EXPECT_GT(workload->get_metric(late_node, "channel_delay_seconds") -
                0.06 * workload->get_metric(late_node, "channels"),
            0.38);
}

TEST_F(OverlayTest, ProbesSlowlyWhileEveryNeighborIsOverdue) {
  start_workload("");
  const NodeId node{get_site("dst"), 0};
  const auto measure_report_bytes = [&] {
    const double bytes = workload->get_metric(node, "channel_report_bytes_total");
    get_simulation().run_for(200ms);
    return workload->get_metric(node, "channel_report_bytes_total") - bytes;
  };
  get_simulation().run_until(1500ms);
  const double normal_bytes = measure_report_bytes();
  get_simulation().set_node_delay(node, 200ms);
  EXPECT_LT(measure_report_bytes(), 3.5 * normal_bytes);
}

TEST_F(OverlayTest, LosesNoFrameOnceNetworkStallOfHostHasEnded) {
  start_workload(R"(
publishers = [{group = "s", count = 40, sites = ["src"], bitrate_kbps = 1000, ramp_s = 0.2, record = false}]
viewers = [{group = "s", count = 240, sites = ["dst"], zipf_exponent = 0, start_s = 0.5, ramp_s = 0.2}]
)");
  workload->run_until(3s);
  const NodeId stalled_node{get_site("dst"), 3};
  for (Duration delay = 10ms; delay <= 700ms; delay += 10ms) {
    get_simulation().set_node_delay(stalled_node, delay);
    get_simulation().run_for(10ms);
  }
  for (Duration delay = 700ms; delay >= 0ms; delay -= 10ms) {
    get_simulation().set_node_delay(stalled_node, delay);
    get_simulation().run_for(12ms);
  }
  workload->run_until(5500ms);
  const uint64_t missed_count = workload->get_counts().missed_count;
  workload->run_until(9s);
  EXPECT_GT(workload->sum_metric("forwarding_queue_bypasses_total"), 0);
  EXPECT_EQ(workload->get_counts().missed_count, missed_count);
}

TEST_F(OverlayTest, SiteDetectsItsPartitionWithin500Ms) {
  start_workload(long_tail);
  workload->run_until(2s);
  apply_event(R"({"type": "partition", "sides": [["dst"], ["hub", "alt", "far", "out"]]})");
  workload->run_until(2500ms);
  EXPECT_EQ(workload->get_metric({get_site("dst"), 3}, "routing_reachable_sites"), 1);
}

TEST_F(OverlayTest, ClosesTheChannelsThatANodeFailureOpened) {
  start_workload(long_tail);
  // Without loss, only a closing channel can start a local repair.
  for (const std::string_view sites :
       {R"("src", "hub")", R"("hub", "dst")", R"("src", "alt")", R"("alt", "dst")"}) {
    apply_event(fmt::format(R"({{"type": "set_link", "sites": [{}], "loss_percent": 0}})", sites));
  }
  workload->run_until(2s);
  const double initial_count = workload->sum_metric("channels");
  apply_event(R"({"type": "pause_node", "site": "dst", "node": 2, "duration_s": 2})");
  workload->run_until(5s);
  EXPECT_GT(workload->sum_metric("channels"), initial_count);
  const double failure_count = workload->sum_metric("forwarding_local_repairs_total");
  workload->run_until(18s);
  EXPECT_LE(workload->sum_metric("channels"), initial_count);
  EXPECT_EQ(workload->sum_metric("forwarding_local_repairs_total"), failure_count);

  apply_event(R"({"type": "kill_node", "site": "dst", "node": 2})");
  workload->run_until(20s);
  EXPECT_EQ(workload->get_counts().missed_count, 0);
}

TEST_F(OverlayTest, LinkFailureBetweenLargeSitesLosesNoFrame) {
  start_workload(long_tail);
  workload->run_until(2s);
  apply_event(R"({"type": "fail_link", "sites": ["src", "hub"]})");
  workload->run_until(4s);
  EXPECT_GT(workload->get_counts().on_time_count, 10'000);
  EXPECT_EQ(workload->get_counts().missed_count, 0);
}

TEST_F(OverlayTest, HotStreamCrossesEachLinkOnce) {
  start_workload(R"(
    publishers = [{group = "s", sites = ["src"], bitrate_kbps = 8000, record = false}]
    viewers = [{group = "s", count = 2000, sites = ["hub", "dst", "out"], ramp_s = 1}])");
  workload->run_until(3s);
  const uint64_t home_bytes = get_link_bytes("src", "hub");
  const uint64_t transit_bytes = get_link_bytes("hub", "dst");
  const uint64_t unused_bytes = get_link_bytes("src", "alt");
  workload->run_until(5s);
  constexpr double stream_bytes = 2e6;
  EXPECT_NEAR(get_link_bytes("src", "hub") - home_bytes, 1.1 * stream_bytes, 0.15 * stream_bytes);
  EXPECT_NEAR(get_link_bytes("hub", "dst") - transit_bytes, 1.1 * stream_bytes,
              0.15 * stream_bytes);
  EXPECT_LT(get_link_bytes("src", "alt") - unused_bytes, 0.05 * stream_bytes);
  EXPECT_EQ(workload->get_counts().missed_count, 0);
  EXPECT_LE(workload->list_join_times().back(), 1s);
}

TEST_F(OverlayTest, AddsASiteALinkAndANodeWhileStreamsRun) {
  start_workload(R"(
    publishers = [{group = "s", count = 40, sites = ["src"], bitrate_kbps = 100, ramp_s = 0.2, record = false}]
    viewers = [{group = "s", count = 120, sites = ["dst"], start_s = 0.5, ramp_s = 0.2},
               {group = "s", count = 40, sites = ["out"], start_s = 7}])");
  const Topology topology = make_topology();
  Topology initial = topology;
  initial.sites.pop_back();
  initial.sites[std::to_underlying(get_site("dst"))].nodes.pop_back();
  std::erase_if(initial.links, [&](const LinkSpec& link) {
    return link.second == get_site("out") || link.second == get_site("hub");
  });
  const std::vector<NodeId> new_nodes{
      {get_site("dst"), 6}, {get_site("out"), 0}, {get_site("out"), 1}};
  for (const NodeId node : new_nodes) {
    get_simulation().kill_node(node);
  }
  reload_nodes(initial, 0ms);

  workload->run_until(2s);
  reload_nodes(topology, 100ms);
  for (const NodeId node : new_nodes) {
    get_simulation().restart_node(node);
  }
  workload->run_until(7s);
  const DeliveryCounts counts = workload->get_counts();
  EXPECT_GT(workload->get_metric(new_nodes[0], "egress_streams"), 0);
  workload->run_until(16s);
  EXPECT_GT(workload->get_metric(new_nodes[1], "egress_frames_total"), 1000);
  EXPECT_GT(counts.on_time_count, 15'000);
  EXPECT_EQ(workload->get_counts().missed_count, 0);
  EXPECT_LE(workload->get_max_stall(), 400ms);
  const uint64_t new_link_bytes = get_link_bytes("src", "hub");
  workload->run_until(17s);
  EXPECT_GT(get_link_bytes("src", "hub") - new_link_bytes, 400'000);
}

TEST_F(OverlayTest, RemovesASiteALinkAndANodeWhileStreamsRun) {
  start_workload(long_tail);
  Topology topology = make_topology();
  topology.sites.pop_back();
  topology.sites[std::to_underlying(get_site("dst"))].nodes.pop_back();
  std::erase_if(topology.links, [&](const LinkSpec& link) {
    return link.second == get_site("out") || link.second == get_site("hub");
  });
  workload->run_until(2s);
  apply_event(R"({"type": "kill_site", "site": "out"})");
  apply_event(R"({"type": "kill_node", "site": "dst", "node": 6})");
  workload->run_until(3s);
  reload_nodes(topology, 100ms);
  const uint64_t removed_link_bytes = get_link_bytes("src", "hub");
  workload->run_until(7s);
  EXPECT_EQ(get_link_bytes("src", "hub"), removed_link_bytes);
  EXPECT_LE(workload->get_max_stall(), 400ms);
  EXPECT_GE(workload->get_counts().get_on_time_ratio(), 0.999);
}

TEST_F(OverlayTest, IdleNodesProbeLessOftenAndStillDetectAFailure) {
  start_workload("");
  const NodeId observer{get_site("src"), 1};
  const auto measure_report_bytes = [&](Duration start) {
    get_simulation().run_until(start);
    const double bytes = workload->get_metric(observer, "channel_report_bytes_total");
    get_simulation().run_for(1s);
    return workload->get_metric(observer, "channel_report_bytes_total") - bytes;
  };
  const double active_bytes = measure_report_bytes(1s);
  EXPECT_LT(measure_report_bytes(8s), active_bytes / 3);
  const NodeId killed_node{get_site("dst"), 3};
  get_simulation().kill_node(killed_node);
  get_simulation().run_for(1s);
  EXPECT_FALSE(
      get_simulation().find_core(observer)->get_backbone().get_network_view().find_node_status(
          killed_node));
}

TEST_F(OverlayTest, OverloadShedsWholeStreamsAndTellsTheirViewers) {
  start_workload(R"(
    publishers = [{group = "hot", count = 40, sites = ["src"], bitrate_kbps = 200, fps = 10, ramp_s = 2, record = false},
                  {group = "cold", count = 300, sites = ["src"], bitrate_kbps = 200, fps = 10, ramp_s = 2, record = false}]
    viewers = [{group = "hot", count = 4000, sites = ["dst"]},
               {group = "cold", count = 300, sites = ["dst"]}])");
  Topology topology = make_topology();
  for (LinkSpec& link : topology.links) {
    link.capacity_mbps = 10;
  }
  reload_nodes(topology, 0ms);
  workload->run_until(10s);
  const DeliveryCounts before = workload->get_counts();
  workload->run_until(14s);
  const DeliveryCounts& after = workload->get_counts();
  const uint64_t missed_count = after.missed_count - before.missed_count;
  EXPECT_GT(after.on_time_count - before.on_time_count, 0.99 * 4000 * 10 * 4);
  EXPECT_GT(missed_count, 0);
  EXPECT_GE(after.shed_count - before.shed_count, 0.9 * missed_count);
}

}  // namespace
}  // namespace zephyr
