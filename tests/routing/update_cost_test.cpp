#include <gmock/gmock.h>

#include "routing/link_monitor.h"
#include "routing/link_state_view.h"
#include "routing/origination_schedule.h"
#include "routing/router_network.h"

namespace zephyr {
namespace {

/// A triangle of sites, and site 3 behind site 2.
RouterNetwork create_triangle_with_leaf() {
  return RouterNetwork({1, 2, 1, 1}, {{0, 1}, {1, 2}, {0, 2}, {2, 3}});
}

TEST(UpdateCostTest, OnlyNodesAndReachabilityRaiseTheMembershipVersion) {
  RouterNetwork network = create_triangle_with_leaf();
  const Router& observer = network.get_router(to_node(0));
  const std::shared_ptr<const Topology> topology = observer.share_topology();
  const uint64_t version = observer.get_version();
  uint64_t membership_version = observer.get_membership_version();
  const auto has_new_membership = [&] {
    network.run_for(1s);
    return std::exchange(membership_version, observer.get_membership_version()) !=
           observer.get_membership_version();
  };
  network.set_link_failed(1, 2, true);
  EXPECT_FALSE(has_new_membership());
  EXPECT_GT(observer.get_version(), version);
  network.set_link_failed(2, 3, true);
  EXPECT_TRUE(has_new_membership());
  EXPECT_THAT(observer.get_live_nodes(to_site(3)), testing::IsEmpty());
  network.get_router(to_node(1, 1)).set_local_status({.is_store_writable = true}, network.now);
  EXPECT_TRUE(has_new_membership());
  network.kill_node(to_node(1, 1));
  EXPECT_TRUE(has_new_membership());
  EXPECT_EQ(observer.share_topology(), topology);
}

TEST(UpdateCostTest, AnEdgeLoadLeavesTheGraphAndItsCachesAsTheyAre) {
  RouterNetwork network = create_triangle_with_leaf();
  const Router& observer = network.get_router(to_node(0));
  const uint64_t version = observer.get_routes().get_graph().get_version();
  network.get_router(to_node(3)).set_local_status({.edge_load_percent = 20}, network.now);
  network.run_for(1s);
  EXPECT_EQ(observer.find_node_status(to_node(3))->edge_load_percent, 20);
  EXPECT_EQ(observer.get_routes().get_graph().get_version(), version);
}

TEST(UpdateCostTest, AnOutageOfAllLinksWithholdsNoneButThatOfOneSiteWithholdsItsLinks) {
  RouterNetwork network({1, 1, 1, 1}, {{0, 1}, {1, 2}, {2, 3}, {3, 0}});
  const auto count_withheld_after_outage = [&](const std::vector<TestLink>& links) {
    for (const bool is_failed : {true, false}) {
      for (const TestLink& link : links) {
        network.set_link_failed(link.first, link.second, is_failed);
      }
      network.run_for(1s);
    }
    return std::ranges::count_if(network.get_router(to_node(0)).take_snapshot().links,
                                 &LinkSnapshot::is_withheld);
  };
  EXPECT_EQ(count_withheld_after_outage({{0, 1}, {1, 2}, {2, 3}, {3, 0}}), 0);
  EXPECT_EQ(count_withheld_after_outage({{1, 2}, {2, 3}}), 4);
}

TEST(UpdateCostTest, ABaseDelayRisesOnlyAfterItHasLasted) {
  const RouterConfig config;
  const PriorityHistogram histogram;
  LinkMonitor monitor(config, histogram);
  TimePoint now{1h};
  const auto measure_base_delay = [&](Duration round_trip, Duration duration) {
    Duration base_delay{};
    for (const TimePoint end_time = now + duration; now < end_time; now += 50ms) {
      base_delay =
          monitor.update_link({.is_up = true, .min_round_trip = round_trip}, 1e9, now).base_delay;
    }
    return base_delay;
  };
  EXPECT_EQ(measure_base_delay(100ms, 50ms), 50ms);
  EXPECT_EQ(measure_base_delay(40ms, 50ms), 20ms);
  EXPECT_EQ(measure_base_delay(200ms, 4s), 20ms);
  EXPECT_EQ(measure_base_delay(40ms, 50ms), 20ms);
  EXPECT_EQ(measure_base_delay(200ms, 4s), 20ms);
  EXPECT_EQ(measure_base_delay(200ms, 2s), 100ms);
}

class LargeNetworkTest : public testing::Test, MessageSender {
 protected:
  LargeNetworkTest() {
    Topology topology;
    topology.sites.resize(90, {.nodes = std::vector<NodeSpec>(4)});
    view.set_topology(topology);
    schedule.set_site_count(topology.sites.size());
    previous.nodes[0] = {};
    previous.links[SiteId{1}] = {.is_up = true, .delay = 10ms, .capacity_bps = 1e9};
    schedule.record_origination(now);
  }

  void send_message(NodeId /*destination*/, Service /*service*/, Bytes /*payload*/,
                    const SendOptions& /*options*/, TimePoint /*now*/) override {}

  /// Records `change` every 5 ms for `duration`.
  int count_updates(DatabaseChange change, Duration duration) {
    int count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 5ms) {
      view.record_change(change);
      if (view.get_update_time() <= now) {
        view.update_advertisements(now);
        ++count;
      }
    }
    return count;
  }

  Duration get_origination_delay(const std::function<void(Advertisement&)>& apply_change) {
    Advertisement next = previous;
    apply_change(next);
    return schedule.get_origination_time(&previous, next) - now;
  }

  RouterConfig config;
  LinkStateDatabase database{config, {}, *this, never};
  LinkStateView view{config, database};
  OriginationSchedule schedule{config};
  Advertisement previous;
  TimePoint now{1h};
};

TEST_F(LargeNetworkTest, RoutineChangesUpdateTheViewLessOftenThanSignificantOnes) {
  count_updates(DatabaseChange::routine, 1s);
  EXPECT_LE(count_updates(DatabaseChange::routine, 10s), 14);
  EXPECT_GE(count_updates(DatabaseChange::measurements, 10s), 110);
}

TEST_F(LargeNetworkTest, AShortageSpacesUpdatesButDelaysNoFirstFailure) {
  EXPECT_GE(count_updates(DatabaseChange::structure, 100ms), 20);
  now += 10s;
  view.set_shortage(1);
  EXPECT_LE(count_updates(DatabaseChange::measurements, 10s), 28);
  EXPECT_EQ(count_updates(DatabaseChange::structure, 5ms), 1);
  EXPECT_EQ(count_updates(DatabaseChange::structure, 200ms), 2);
}

TEST_F(LargeNetworkTest, AnEdgeLoadIsAdvertisedPromptlyOnceItHalvesTheSpareCapacity) {
  EXPECT_EQ(get_origination_delay([](auto& next) { next.nodes[0].edge_load_percent = 30; }), 9s);
  EXPECT_EQ(get_origination_delay([](auto& next) { next.nodes[0].edge_load_percent = 50; }), 100ms);
}

TEST_F(LargeNetworkTest, AShortagePostponesDelaysButNoFailureStatusOrLinkLoad) {
  const auto raise_delay = [](Advertisement& next) { next.links[SiteId{1}].delay = 40ms; };
  EXPECT_EQ(get_origination_delay(raise_delay), 100ms);
  schedule.set_shortage(1);
  EXPECT_GE(get_origination_delay(raise_delay), 2s);
  EXPECT_EQ(get_origination_delay([](auto& next) { next.links[SiteId{1}].is_up = false; }), 10ms);
  EXPECT_EQ(get_origination_delay([](auto& next) { next.nodes[0].is_slow = true; }), 10ms);
  EXPECT_EQ(get_origination_delay([](auto& next) { next.links[SiteId{1}].load_bps = 5e8; }), 100ms);
}

}  // namespace
}  // namespace zephyr
