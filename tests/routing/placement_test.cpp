#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <random>

#include "routing/router_network.h"
#include "routing/tree_builder.h"

namespace zephyr {
namespace {

/// A direct link from 0 to 1, and a longer path through site 2.
RouterNetwork make_triangle(double direct_mbps = 1000, double alternate_mbps = 1000) {
  return {{1, 1, 1},
          {{0, 1, 50ms, direct_mbps}, {0, 2, 40ms, alternate_mbps}, {2, 1, 40ms, alternate_mbps}}};
}

std::string get_first_tree(const RouterNetwork& network) {
  return format_tree(network.streams[0].placement.tree);
}

/// Sites 5 to 7 send 700 Mbit/s through 0 to 1. The alternates through 2, 3 and 4 have 1,100.
void run_herd(RouterNetwork& network) {
  for (int step = 0; step < 20; ++step) {
    for (const int site : {0, 5, 6, 7}) {
      network.add_streams(25, to_node(site), {to_site(1)}, 350e3);
    }
    network.run_for(100ms);
  }
  network.run_for(3s);
  network.take_peak_utilization();
  network.set_link_failed(0, 1, true);
  network.run_for(10s);
}

RouterNetwork make_herd_network(PlacementPolicy policy) {
  return {{2, 2, 1, 1, 1, 1, 1, 1},
          {{0, 1, 70ms, 1000},
           {0, 2, 40ms, 250},
           {2, 1, 50ms},
           {0, 3, 50ms},
           {3, 1, 50ms, 450},
           {0, 4, 60ms, 400},
           {4, 1, 60ms},
           {5, 0, 10ms},
           {6, 0, 40ms},
           {7, 0, 90ms}},
          {.placement_policy = policy}};
}

TEST(PlacementTest, TreeCrossesEachLinkOnceAndFollowsItsDestinations) {
  RouterNetwork network({1, 1, 1, 1}, {{0, 1}, {1, 2}, {1, 3}, {0, 3, 50ms}});
  network.add_streams(1, to_node(0), {to_site(0), to_site(2), to_site(3)}, 1e6);
  network.run_for(100ms);
  EXPECT_EQ(get_first_tree(network), "0*(1(2* 3*))");
  network.streams[0].demand.destinations = {to_site(1), to_site(2), to_site(200)};
  network.run_for(100ms);
  EXPECT_EQ(get_first_tree(network), "0(1*(2*))");
  EXPECT_EQ(network.get_mean_path_changes(), 0);
}

TEST(PlacementTest, SplitsStreamsThatStartTogetherBySpareCapacity) {
  RouterNetwork network = make_triangle(50, 1000);
  network.add_streams(15, to_node(0), {to_site(1)}, 2e6);
  network.run_for(3s);
  network.take_peak_utilization();
  network.add_streams(60, to_node(0), {to_site(1)}, 2e6);
  network.run_for(3s);
  EXPECT_LT(network.take_peak_utilization(), 1);
}

TEST(PlacementTest, SplitsStreamsThatGainADestinationAtAllNodesOfASite) {
  RouterNetwork network({4, 1, 1}, {{0, 1, 50ms, 80}, {0, 2, 40ms}, {2, 1, 40ms}});
  network.add_streams(15, to_node(0), {to_site(1)}, 2e6);
  for (int index = 0; index < 4; ++index) {
    network.add_streams(18, to_node(0, index), {to_site(0)}, 2e6);
  }
  network.run_for(5s);
  network.take_peak_utilization();
  for (RouterNetwork::Stream& stream : network.streams) {
    stream.demand.destinations.insert(to_site(1));
  }
  // Their history and requested keyframes, which this network omits, need the rest of the link.
  network.run_for(400ms);
  EXPECT_LT(network.take_peak_utilization(), 0.8);
  network.run_for(2600ms);
  EXPECT_LT(network.take_peak_utilization(), 1);
}

TEST(PlacementTest, MovesOneOfFewStreamsBeforeTheirLinkSheds) {
  int shed_run_count = 0;
  for (int run = 0; run < 100; ++run) {
    RouterNetwork network = make_triangle(20);
    // The random numbers of a stream depend on its start time.
    network.run_for(run * 100ms);
    network.add_streams(2, to_node(0), {to_site(1)}, 6e6);
    network.run_for(5s);
    network.get_direction(0, 1).bottleneck_bps = 10e6;
    bool is_shed = false;
    for (int step = 0; step < 30; ++step) {
      network.run_for(100ms);
      for (const RouterNetwork::Stream& stream : network.streams) {
        is_shed |= !stream.placement.shed_destinations.empty();
      }
    }
    shed_run_count += is_shed ? 1 : 0;
  }
  EXPECT_EQ(shed_run_count, 0);
}

TEST(PlacementTest, LeavesAFailedLinkAtOnceAndReturnsGradually) {
  RouterNetwork network = make_triangle();
  network.add_streams(1000, to_node(0), {to_site(1)}, 100e3);
  network.run_for(1s);
  network.set_link_failed(0, 1, true);
  network.run_for(320ms);
  EXPECT_NEAR(network.get_direction(0, 1).load_bps, 0, 1);
  network.set_link_failed(0, 1, false);
  network.run_for(1900ms);
  EXPECT_NEAR(network.get_direction(0, 1).load_bps, 0, 1);
  network.run_for(5200ms);
  EXPECT_NEAR(network.get_direction(0, 1).load_bps, 50e6, 7e6);
  network.run_for(6s);
  EXPECT_NEAR(network.get_direction(0, 1).load_bps, 100e6, 1);
  EXPECT_EQ(network.get_router(to_node(0)).take_snapshot().stream_count_by_path_changes,
            (std::map<uint32_t, uint64_t>{{2, 1000}}));
}

TEST(PlacementTest, LeavesLossyAndSlowLinksButIgnoresNoise) {
  for (const bool is_lossy : {true, false}) {
    RouterNetwork network = make_triangle();
    network.add_streams(1, to_node(0), {to_site(1)}, 3e6);
    network.get_direction(0, 1).loss_ratio = 0.02;
    network.get_direction(0, 1).delay = 60ms;
    network.run_for(15s);
    EXPECT_EQ(get_first_tree(network), "0(1*)");
    if (is_lossy) {
      network.get_direction(0, 1).loss_ratio = 0.2;
    } else {
      network.get_direction(0, 1).delay = 450ms;
    }
    network.run_for(250ms);
    EXPECT_EQ(get_first_tree(network), "0(2(1*))");
  }
}

TEST(PlacementTest, TakesSlowerPathOnlyForClearlyLowerLoss) {
  RouterNetwork network({1, 1, 1}, {{0, 1, 120ms}, {0, 2, 10ms}, {2, 1, 120ms}});
  network.add_streams(1, to_node(0), {to_site(1)}, 3e6);
  network.run_for(1s);
  network.get_direction(0, 1).loss_ratio = 0.06;
  network.get_direction(2, 1).loss_ratio = 0.04;
  network.run_for(15s);
  EXPECT_EQ(get_first_tree(network), "0(1*)");
  network.get_direction(2, 1).loss_ratio = 0.02;
  network.run_for(15s);
  EXPECT_EQ(get_first_tree(network), "0(2(1*))");
}

TEST(PlacementTest, KeepsALossyLinkWhenTheAlternateMissesTheDeadline) {
  RouterNetwork network({1, 1, 1}, {{0, 1, 100ms}, {0, 2, 250ms}, {2, 1, 250ms}});
  network.add_streams(1, to_node(0), {to_site(1)}, 3e6);
  network.get_direction(0, 1).loss_ratio = 0.4;
  network.run_for(15s);
  EXPECT_EQ(get_first_tree(network), "0(1*)");
  EXPECT_EQ(network.get_mean_path_changes(), 0);
}

TEST(PlacementTest, FlappingLinkCostsFewPathChanges) {
  RouterNetwork network = make_triangle();
  network.add_streams(200, to_node(0), {to_site(1)}, 1e6);
  for (int flap = 0; flap < 10; ++flap) {
    network.run_for(3s);
    network.set_link_failed(0, 1, true);
    network.run_for(1s);
    network.set_link_failed(0, 1, false);
  }
  EXPECT_LT(network.get_mean_path_changes(), 1.4);
}

TEST(PlacementTest, SplitsAHerdWithoutOverload) {
  RouterNetwork network = make_herd_network(PlacementPolicy::full);
  run_herd(network);
  EXPECT_LT(network.take_peak_utilization(), 0.9);
  EXPECT_NEAR(network.get_mean_path_changes(), 1, 0.3);
}

TEST(PlacementTest, SimplerPoliciesOverloadAndOscillate) {
  for (const PlacementPolicy policy :
       {PlacementPolicy::shortest_path, PlacementPolicy::hysteresis}) {
    RouterNetwork network = make_herd_network(policy);
    run_herd(network);
    EXPECT_GT(network.take_peak_utilization(), 2);
    EXPECT_GT(network.get_mean_path_changes(), 1.9);
  }
}

TEST(PlacementTest, HerdDoesNotDisplaceResidentStreams) {
  RouterNetwork network = make_triangle(1000, 500);
  network.add_streams(300, to_node(2), {to_site(1)}, 1e6);
  network.add_streams(140, to_node(0), {to_site(1)}, 1e6);
  network.run_for(3s);
  network.set_link_failed(0, 1, true);
  network.run_for(10s);
  EXPECT_TRUE(network.get_router(to_node(2)).take_snapshot().stream_count_by_path_changes.empty());
}

TEST(PlacementTest, MovesOnlyTheExcessAfterASilentCapacityDrop) {
  RouterNetwork network = make_triangle();
  network.add_streams(600, to_node(0), {to_site(1)}, 1e6);
  network.run_for(3s);
  network.get_direction(0, 1).bottleneck_bps = 300e6;
  network.run_for(1500ms);
  EXPECT_LT(network.get_direction(0, 1).load_bps, 300e6);
  EXPECT_GT(network.get_direction(0, 1).load_bps, 200e6);
  network.get_direction(0, 1).bottleneck_bps.reset();
  network.run_for(45s);
  EXPECT_NEAR(network.get_direction(0, 1).load_bps, 600e6, 1);
}

/// The triangle, with the ingest site 3 far enough that its moves follow the reports of a queue.
RouterNetwork make_triangle_with_distant_ingest(double alternate_mbps) {
  return {
      {1, 1, 1, 1},
      {{0, 1, 50ms}, {0, 2, 40ms, alternate_mbps}, {2, 1, 40ms, alternate_mbps}, {3, 0, 150ms}}};
}

TEST(PlacementTest, LeavesALinkThatHasLostMostOfItsCapacity) {
  RouterNetwork network = make_triangle_with_distant_ingest(1000);
  network.add_streams(200, to_node(3), {to_site(1)}, 1e6);
  network.run_for(3s);
  network.get_direction(0, 1).bottleneck_bps = 100e6;
  network.run_for(1500ms);
  EXPECT_EQ(network.get_direction(0, 1).load_bps, 0);
  network.run_for(15s);
  EXPECT_EQ(network.get_direction(0, 1).load_bps, 0);
}

TEST(PlacementTest, UsesTheRestOfALinksCapacityOnceTheAlternateIsFull) {
  RouterNetwork network = make_triangle_with_distant_ingest(300);
  network.add_streams(200, to_node(3), {to_site(1)}, 1e6);
  network.run_for(3s);
  network.get_direction(0, 1).bottleneck_bps = 100e6;
  network.run_for(5s);
  network.add_streams(130, to_node(3), {to_site(1)}, 1e6);
  network.run_for(10s);
  const double mean_path_changes = network.get_mean_path_changes();
  network.run_for(20s);
  EXPECT_LT(network.get_mean_path_changes(), mean_path_changes + 0.05);
  EXPECT_GT(network.get_direction(0, 1).load_bps, 30e6);
  EXPECT_LT(network.get_direction(0, 1).load_bps, 100e6);
  for (const RouterNetwork::Stream& stream : network.streams) {
    EXPECT_TRUE(stream.placement.shed_destinations.empty());
  }
}

/// 230 streams fill the first two of three paths from site 0 to site 4, and half of the last.
/// Returns the highest utilization while the links through `delayed_sites` have a queue.
double measure_peak_during_queues(Duration last_link_delay, const std::vector<int>& delayed_sites) {
  RouterNetwork network({1, 1, 1, 1, 1}, {{0, 1, 20ms, 100},
                                          {1, 4, 20ms, 100},
                                          {0, 2, 30ms, 100},
                                          {2, 4, 30ms, 100},
                                          {0, 3, last_link_delay, 100},
                                          {3, 4, last_link_delay, 100}});
  for (int index = 0; index < 23; ++index) {
    network.add_streams(10, to_node(0), {to_site(4)}, 1e6);
    network.run_for(300ms);
  }
  network.run_for(15s);
  network.take_peak_utilization();
  for (const int site : delayed_sites) {
    network.get_direction(0, site).delay += 90ms;
    network.get_direction(site, 4).delay += 90ms;
  }
  network.run_for(800ms);
  return network.take_peak_utilization();
}

TEST(PlacementTest, StreamsOfSeveralQueuedLinksDoNotOverloadTheirAlternate) {
  EXPECT_LT(measure_peak_during_queues(40ms, {1, 2}), 1);
}

TEST(PlacementTest, LateStreamsDoNotOverloadTheBestPathDuringADelayOfAllLinks) {
  EXPECT_LT(measure_peak_during_queues(150ms, {1, 2, 3}), 1);
}

TEST(PlacementTest, ShedsSmallAudiencesOfAllSourcesFirstAndRestoresThem) {
  RouterNetwork network({1, 1, 1, 1}, {{0, 1, 50ms, 500}, {2, 0}, {3, 0}});
  network.add_streams(300, to_node(3), {to_site(1)}, 1e6, 1000);
  network.add_streams(400, to_node(2), {to_site(0), to_site(1)}, 1e6, 2);
  network.run_for(900ms);
  EXPECT_GT(network.get_utilization(0, 1), 1.3);
  network.run_for(5s);
  for (int step = 0; step < 50; ++step) {
    network.run_for(100ms);
    ASSERT_LE(network.get_utilization(0, 1), 1);
    ASSERT_GE(network.get_utilization(0, 1), 0.75);
  }
  for (const RouterNetwork::Stream& stream : network.streams) {
    EXPECT_TRUE(stream.placement.shed_destinations.empty() ||
                (stream.demand.audience == 2 && format_tree(stream.placement.tree) == "2(0*)"));
  }
  for (int index = 0; index < 300; ++index) {
    network.streams[index].demand.destinations = {};
  }
  network.run_for(6s);
  EXPECT_NEAR(network.get_direction(0, 1).load_bps, 400e6, 1);
}

TEST(PlacementTest, ShedsOnlySmallAudiencesOwnedBySaturatedNode) {
  RouterNetwork network({1, 2, 1, 1}, {{0, 1}, {1, 2}, {0, 3}});
  network.add_streams(40, to_node(0), {to_site(2), to_site(3)}, 1e6, 1000);
  network.add_streams(40, to_node(0), {to_site(2), to_site(3)}, 1e6, 1);
  Router& ingest_router = network.get_router(to_node(0));
  const uint64_t view_version = ingest_router.get_version();
  for (const float level : {1.0F, 0.0F}) {
    network.get_router(to_node(1, 1)).set_local_status({.shed_level = level}, network.now);
    network.run_for(500ms);
    for (const RouterNetwork::Stream& stream : network.streams) {
      const bool is_shed =
          level > 0 && stream.demand.audience == 1 &&
          ingest_router.find_stream_owner(to_site(1), stream.demand.stream) == to_node(1, 1);
      EXPECT_EQ(format_tree(stream.placement.tree), is_shed ? "0(3*)" : "0(1(2*) 3*)");
    }
  }
  EXPECT_EQ(ingest_router.get_version(), view_version);
}

TEST(PlacementTest, TreesStayValidUnderRandomFailures) {
  EXPECT_TRUE(rc::check([](uint64_t seed) {
    std::mt19937_64 random(seed);
    constexpr int site_count = 8;
    std::vector<TestLink> links;
    for (int site = 0; site < site_count; ++site) {
      for (const int step : {1, 3}) {
        links.push_back(
            {site, (site + step) % site_count, 5ms + 1ms * (random() % 90), 20.0 + random() % 100});
      }
    }
    RouterNetwork network(std::vector(site_count, 1), links);
    for (int index = 0; index < 20; ++index) {
      network.add_streams(4, to_node(random() % site_count),
                          SiteSet::decode(Bytes{static_cast<uint8_t>(random())}), 2e6);
    }
    for (int round = 0; round < 6; ++round) {
      const TestLink& link = links[random() % links.size()];
      network.set_link_failed(link.first, link.second, random() % 4 != 0);
      network.get_direction(link.first, link.second).loss_ratio = random() % 2 * 0.2;
      network.run_for(1s);
      for (const RouterNetwork::Stream& stream : network.streams) {
        const RouteSpan tree = stream.placement.tree;
        SiteSet sites{stream.ingest.site};
        visit_tree_edges(tree, [&](SiteId parent, size_t index) {
          RC_ASSERT(!sites.contains(tree[index].site));
          RC_ASSERT(tree[index].is_destination || get_subtree(tree, index).size() > 1);
          RC_ASSERT(
              !network
                   .get_direction(std::to_underlying(parent), std::to_underlying(tree[index].site))
                   .is_failed);
          sites.insert(tree[index].site);
          return true;
        });
        const SiteSet covered = collect_destinations(tree) | stream.placement.shed_destinations;
        for (const SiteId site : stream.demand.destinations) {
          RC_ASSERT(covered.contains(site) ==
                    network.get_router(stream.ingest).find_path_delay(site).has_value());
        }
      }
    }
  }));
}

}  // namespace
}  // namespace zephyr
