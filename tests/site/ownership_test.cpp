#include "site/ownership.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>

namespace zephyr {
namespace {

TEST(OwnershipTest, SpreadsStreamsEvenlyAndMovesOnlyThoseOfALostNode) {
  const std::vector<NodeIndex> all_nodes{0, 1, 2, 3};
  const std::vector<NodeIndex> surviving_nodes{0, 1, 3};
  std::array<int, 4> stream_counts{};
  for (uint64_t stream = 0; stream < 8000; ++stream) {
    const NodeIndex owner = *select_owner(all_nodes, 4, StreamId{stream});
    ++stream_counts.at(owner);
    if (owner != 2) {
      EXPECT_EQ(select_owner(surviving_nodes, 4, StreamId{stream}), owner);
    }
  }
  for (const int count : stream_counts) {
    EXPECT_NEAR(count, 2000, 150);
  }
  EXPECT_EQ(select_owner({}, 4, StreamId{1}), std::nullopt);
}

TEST(OwnershipTest, MonitoredPeersAreSymmetricAndRedundant) {
  for (const auto& [first_size, second_size] : {std::pair(1, 5), {3, 2}, {11, 11}, {7, 100}}) {
    const Topology topology{
        .sites = {{.id = SiteId{0}, .nodes = std::vector<NodeSpec>(first_size)},
                  {.id = SiteId{4}, .nodes = std::vector<NodeSpec>(second_size)},
                  {.id = SiteId{5}, .nodes = std::vector<NodeSpec>(2)}},
        .links = {{SiteId{0}, SiteId{4}, 100}}};
    for (int index = 0; index < second_size; ++index) {
      const NodeId node{SiteId{4}, static_cast<NodeIndex>(index)};
      const std::vector<NodeId> peers = select_monitored_peers(topology, node);
      const auto partner_count = std::ranges::count(peers, SiteId{0}, &NodeId::site);
      EXPECT_GE(partner_count, std::min(first_size, 2));
      EXPECT_LE(partner_count, 3);
      EXPECT_EQ(std::ranges::count(peers, SiteId{4}, &NodeId::site), second_size - 1);
      EXPECT_EQ(std::ranges::count(peers, SiteId{5}, &NodeId::site), 0);
      for (const NodeId peer : peers) {
        EXPECT_TRUE(std::ranges::binary_search(select_monitored_peers(topology, peer), node));
      }
    }
  }
}

TEST(OwnershipTest, OwnersOfAStreamInLinkedSitesMonitorEachOther) {
  for (const auto& [first_size, second_size] : {std::pair(6, 47), {40, 47}, {11, 11}, {100, 1}}) {
    const Topology topology{
        .sites = {{.id = SiteId{0}, .nodes = std::vector<NodeSpec>(first_size)},
                  {.id = SiteId{1}, .nodes = std::vector<NodeSpec>(second_size)}},
        .links = {{SiteId{0}, SiteId{1}, 100}}};
    const auto find_owner = [&](SiteId site, uint64_t stream) {
      std::vector<NodeIndex> nodes(topology.find_site(site)->nodes.size());
      std::iota(nodes.begin(), nodes.end(), 0);
      return NodeId{site, *select_owner(nodes, nodes.size(), StreamId{stream})};
    };
    for (uint64_t stream = 0; stream < 2000; ++stream) {
      ASSERT_TRUE(std::ranges::binary_search(
          select_monitored_peers(topology, find_owner(SiteId{0}, stream)),
          find_owner(SiteId{1}, stream)));
    }
  }
}

}  // namespace
}  // namespace zephyr
