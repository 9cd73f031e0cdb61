#include "topology/cell_map.h"

#include <gmock/gmock.h>

#include <map>

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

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

TEST(CellMapTest, AllowsOnlySingleVersionedMembershipChanges) {
  Topology topology = make_topology({{"east", 0}, {"east", 1}, {"east", 2}, {"east", 30}});
  const CellMap map(topology);
  const auto is_allowed = [&](uint32_t version, const std::vector<int>& sites) {
    Topology next = topology;
    next.cells = {{.region = "east", .version = version}};
    std::ranges::transform(sites, std::back_inserter(next.cells[0].members), make_node);
    return validate_cell_change(map.get_cells()[0], next.cells[0], next).has_value();
  };
  EXPECT_TRUE(is_allowed(1, {2, 1, 0}));
  EXPECT_TRUE(is_allowed(1, {0, 1, 3}));
  EXPECT_TRUE(is_allowed(1, {0, 1, 2, 3}));
  EXPECT_FALSE(is_allowed(0, {0, 1, 3}));
  EXPECT_FALSE(is_allowed(1, {0, 1}));
  EXPECT_FALSE(is_allowed(1, {0, 3}));

  topology.sites.push_back({SiteId{4}, "site4", "east", 0, 3, {{}}});
  EXPECT_THAT(validate_cell_change(map.get_cells()[0], CellMap(topology).get_cells()[0], topology)
                  .error()
                  .message,
              HasSubstr("members site0/0, site1/0, site2/0"));
  topology.sites.back().region = "west";
  EXPECT_THAT(map.validate_regions(CellMap(topology)).error().message, HasSubstr("set of regions"));
}

}  // namespace
}  // namespace zephyr
