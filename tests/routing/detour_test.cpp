#include <gtest/gtest.h>

#include "routing/router_network.h"
#include "site/ownership.h"

namespace zephyr {
namespace {

/// 0-1-2 is the best path. Site 3 leads around the link 0-1, and site 4 around site 1.
RouterNetwork make_network() {
  return {{1, 1, 1, 1, 1},
          {{0, 1, 20ms},
           {1, 2, 20ms},
           {0, 3, 20ms, 300},
           {3, 1, 20ms},
           {0, 4, 90ms, 900},
           {4, 2, 20ms}}};
}

constexpr std::array first_link{DirectedLink{to_site(0), to_site(1)}};

TEST(DetourTest, ReachesSitesBeyondTheNeighborAroundIt) {
  RouterNetwork network = make_network();
  Router& router = network.get_router(to_node(0));
  EXPECT_EQ(format_tree(router.get_planner().find_detour({to_site(2)}, first_link, 1, 400ms)),
            "0(4(2*))");
  EXPECT_EQ(
      format_tree(router.get_planner().find_detour({to_site(1), to_site(2)}, first_link, 1, 400ms)),
      "0(3(1*) 4(2*))");
  EXPECT_EQ(format_tree(router.get_planner().find_detour({to_site(2)}, {}, 1, 400ms)), "0(1(2*))");
}

TEST(DetourTest, PassesThroughTheNeighborIfOnlyThatFitsTheTimeLeft) {
  RouterNetwork network = make_network();
  EXPECT_EQ(format_tree(network.get_router(to_node(0))
                            .get_planner()
                            .find_detour({to_site(2)}, first_link, 1, 80ms)),
            "0(3(1(2*)))");
}

TEST(DetourTest, IsEmptyWithoutAnAlternate) {
  RouterNetwork network({1, 1}, {{0, 1}});
  EXPECT_TRUE(network.get_router(to_node(0))
                  .get_planner()
                  .find_detour({to_site(1)}, first_link, 1, 1s)
                  .empty());
  EXPECT_TRUE(network.get_router(to_node(0)).get_planner().find_path(to_site(1), 1).empty());
}

TEST(DetourTest, SplitsHeavyTrafficBySpareCapacity) {
  RouterNetwork network = make_network();
  EXPECT_TRUE(network.get_router(to_node(0)).get_planner().has_detour_capacity(to_site(1)));
  network.add_streams(600, to_node(0), {to_site(1)}, 1e6);
  network.run_for(2s);
  EXPECT_FALSE(network.get_router(to_node(0)).get_planner().has_detour_capacity(to_site(1)));
  int count_through_site_3 = 0;
  for (uint64_t flow = 0; flow < 4000; ++flow) {
    const RouteSpan tree = network.get_router(to_node(0))
                               .get_planner()
                               .find_detour({to_site(1)}, first_link, flow, 400ms);
    count_through_site_3 += tree[1].site == to_site(3) ? 1 : 0;
  }
  EXPECT_NEAR(count_through_site_3, 1000, 100);
}

TEST(DetourTest, SpreadsEachPathOverAllOwners) {
  RouterNetwork network = make_network();
  network.add_streams(600, to_node(0), {to_site(1)}, 1e6);
  network.run_for(2s);
  constexpr std::array<NodeIndex, 4> nodes{0, 1, 2, 3};
  std::array<int, nodes.size()> counts_through_site_3{};
  for (uint64_t flow = 0; flow < 4000; ++flow) {
    const RouteSpan tree = network.get_router(to_node(0))
                               .get_planner()
                               .find_detour({to_site(1)}, first_link, flow, 400ms);
    counts_through_site_3.at(select_owner(nodes, nodes.size(), StreamId{flow}).value()) +=
        tree[1].site == to_site(3) ? 1 : 0;
  }
  for (const int count : counts_through_site_3) {
    EXPECT_NEAR(count, 250, 50);
  }
}

TEST(DetourTest, SecondMessagePathAvoidsTheFirstHopSite) {
  RouterNetwork network = make_network();
  EXPECT_EQ(format_tree(network.get_router(to_node(0)).get_planner().find_path(to_site(2), 0)),
            "0(1(2*))");
  EXPECT_EQ(format_tree(network.get_router(to_node(0)).get_planner().find_path(to_site(2), 1)),
            "0(4(2*))");
}

}  // namespace
}  // namespace zephyr
