#include "topology/catalog_placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace zephyr {
namespace {

constexpr size_t site_count = 4;

Topology create_sites(const std::vector<size_t>& node_counts) {
  Topology topology;
  for (const size_t node_count : node_counts) {
    topology.sites.push_back({.id = static_cast<SiteId>(topology.sites.size()),
                              .nodes = std::vector<NodeSpec>(node_count)});
  }
  return topology;
}

std::set<NodeId> find_members(const Topology& topology, const CellSpec& cell, size_t sixteenth) {
  const auto shards = place_catalog_shards(topology, cell);
  const std::vector<NodeId>& members = shards.at(sixteenth * shards.size() / 16);
  return {members.begin(), members.end()};
}

size_t count_missing(const std::set<NodeId>& nodes, const std::set<NodeId>& others) {
  return std::ranges::count_if(nodes, [&](NodeId node) { return !others.contains(node); });
}

TEST(CatalogPlacementTest, OnlyLargeSitesSpreadTheirReplicas) {
  const CellSpec cell{.members = {{SiteId{0}, 2}, {SiteId{1}, 0}, {SiteId{2}, 0}}};
  EXPECT_EQ(place_catalog_shards(create_sites({7, 7, 1}), cell), std::vector(1, cell.members));
  const auto shards = place_catalog_shards(create_sites({7, 15, 128}), cell);
  ASSERT_EQ(shards.size(), 16);
  EXPECT_EQ(shards[15], (std::vector<NodeId>{{SiteId{0}, 2}, {SiteId{1}, 7}, {SiteId{2}, 15}}));
}

TEST(CatalogPlacementTest, OneMemberOrOneSiteChangesAtMostOneMemberOfEachShard) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<size_t> node_counts(site_count);
    std::ranges::generate(node_counts, [&] { return 3 + random() % 16; });
    std::set<NodeId> nodes;
    while (nodes.size() < 4) {
      nodes.insert(
          {static_cast<SiteId>(random() % site_count), static_cast<NodeIndex>(random() % 3)});
    }
    const Topology topology = create_sites(node_counts);
    const CellSpec cell{.members = {nodes.begin(), nodes.end()}};
    CellSpec next_cell = cell;
    if (round % 2 == 0) {
      node_counts[random() % site_count] = 3 + random() % 16;
    } else {
      next_cell.members.erase(next_cell.members.begin() +
                              static_cast<int>(random() % nodes.size()));
    }
    for (size_t sixteenth = 0; sixteenth < 16; ++sixteenth) {
      const std::set<NodeId> members = find_members(topology, cell, sixteenth);
      const std::set<NodeId> next = find_members(create_sites(node_counts), next_cell, sixteenth);
      ASSERT_EQ(members.size(), cell.members.size()) << round;
      ASSERT_LE(count_missing(members, next), 1) << round;
      ASSERT_LE(count_missing(next, members), round % 2 == 0 ? 1 : 0) << round;
    }
  }
}

}  // namespace
}  // namespace zephyr
