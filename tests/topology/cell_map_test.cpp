#include "topology/cell_map.h"

#include <gmock/gmock.h>

#include <map>

namespace zephyr {
namespace {

using testing::ElementsAre;
/// Sites on the equator, with ids in list order.
Topology make_topology(const std::vector<std::pair<std::string, double>>& regions_and_longitudes) {
  Topology topology;
  for (const auto& [region, longitude] : regions_and_longitudes) {
    const size_t id = topology.sites.size();
    topology.sites.push_back({static_cast<SiteId>(id), fmt::format("site{}", id), region, 0,
                              longitude, std::vector<NodeSpec>(2)});
  }
  return topology;
}

NodeId make_node(int site) {
  return {static_cast<SiteId>(site), 0};
}

std::vector<int> list_sites(const CellSpec& cell) {
  std::vector<int> sites;
  std::ranges::transform(cell.members, std::back_inserter(sites),
                         [](NodeId member) { return std::to_underlying(member.site); });
  return sites;
}

TEST(CellMapTest, DerivesCentralMembersAndBorrowsTheNearestSites) {
  const CellMap map(make_topology({{"east", 0},
                                   {"east", 40},
                                   {"east", 41},
                                   {"east", 42},
                                   {"east", 43},
                                   {"east", 44},
                                   {"west", -30}}));
  EXPECT_THAT(list_sites(map.get_cells()[0]), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(list_sites(map.get_cells()[1]), ElementsAre(0, 1, 6));
}

TEST(CellMapTest, UsesOneMemberBelowThreeSites) {
  const CellMap map(make_topology({{"east", 0}, {"west", -30}}));
  EXPECT_THAT(list_sites(map.get_cells()[0]), ElementsAre(0));
  EXPECT_THAT(list_sites(map.get_cells()[1]), ElementsAre(1));
}

TEST(CellMapTest, HomesPrefixedNamesAndSpreadsTheOthers) {
  const CellMap map(make_topology({{"east", 0}, {"east", 1}, {"west", -30}}));
  std::map<std::string, int> region_counts;
  std::map<NodeId, int> root_counts;
  for (int index = 0; index < 600; ++index) {
    EXPECT_EQ(map.get_home_cell(*StreamName::parse(fmt::format("west.{}", index))).region, "west");
    const StreamName name = *StreamName::parse(fmt::format("north.{}", index));
    ++region_counts[map.get_home_cell(name).region];
    ++root_counts[rank_cell_members(map.get_home_cell(name), name.get_id()).front()];
  }
  EXPECT_NEAR(region_counts["east"], 300, 50);
  EXPECT_NEAR(root_counts[make_node(0)], 200, 50);
}

TEST(CellMapTest, MembersKeepVotingOnlyThroughASingleStep) {
  const auto keeps_voting = [&](const std::vector<int>& sites, const std::vector<int>& next_sites) {
    CellSpec cell;
    CellSpec next;
    std::ranges::transform(sites, std::back_inserter(cell.members), make_node);
    std::ranges::transform(next_sites, std::back_inserter(next.members), make_node);
    return is_single_step(cell, next);
  };
  EXPECT_TRUE(keeps_voting({0, 1, 2}, {2, 1, 0}));
  EXPECT_TRUE(keeps_voting({0, 1, 2}, {0, 1, 3}));
  EXPECT_TRUE(keeps_voting({0, 1, 2}, {0, 1, 2, 3}));
  EXPECT_TRUE(keeps_voting({0, 1, 2, 3}, {0, 1, 2}));
  EXPECT_TRUE(keeps_voting({0, 1, 2}, {0, 1}));
  EXPECT_FALSE(keeps_voting({0, 1, 2}, {0}));
  EXPECT_FALSE(keeps_voting({0, 1, 2}, {0, 3}));
  EXPECT_FALSE(keeps_voting({0}, {1}));
}

TEST(CellMapTest, AnAddedRegionTakesOnlyTheNamesWithItsPrefix) {
  Topology topology = make_topology({{"east", 0}, {"west", 1}, {"west", 2}});
  const CellMap previous(topology);
  topology.sites.push_back({SiteId{3}, "site3", "arctic", 0, 3, {{}}});
  topology.cells = {{.region = "arctic", .members = {make_node(3)}, .is_hash_target = false}};
  const CellMap next(topology);
  EXPECT_EQ(next.get_region_digest(), previous.get_region_digest());
  EXPECT_EQ(next.get_cell_mask(next.get_cells()[0]), previous.get_cell_mask(next.get_cells()[0]));
  for (int index = 0; index < 100; ++index) {
    const StreamName name = get_value_or_throw(StreamName::parse(fmt::format("show{}", index)));
    EXPECT_EQ(next.get_home_cell(name).region, previous.get_home_cell(name).region);
  }
  EXPECT_EQ(next.get_home_cell(get_value_or_throw(StreamName::parse("arctic.1"))).region, "arctic");
}

}  // namespace
}  // namespace zephyr
