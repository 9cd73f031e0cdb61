#include "relay/edge_ranking.h"

#include <gtest/gtest.h>

#include <map>

namespace zephyr {
namespace {

class EdgeRankingTest : public testing::Test {
 public:
  std::vector<const EdgeCandidate*> rank_near_singapore(size_t count) {
    return rank_edges(candidates, 1.3, 103.8, count, random);
  }

  std::mt19937_64 random{1};
  std::vector<EdgeCandidate> candidates{{"fra", {SiteId{0}, 0}, {}, 50.1, 8.7, 0},
                                        {"sin", {SiteId{1}, 0}, {}, 1.35, 103.8, 80},
                                        {"sin", {SiteId{1}, 1}, {}, 1.35, 103.8, 20},
                                        {"kul", {SiteId{2}, 0}, {}, 3.1, 101.7, 0},
                                        {"bkk", {SiteId{3}, 0}, {}, 13.8, 100.5, 0}};
};

TEST_F(EdgeRankingTest, SpreadsACrowdOverNearEdgesBySpareCapacity) {
  std::map<const EdgeCandidate*, int> counts;
  for (int client = 0; client < 10'000; ++client) {
    ++counts[rank_near_singapore(1).front()];
  }
  EXPECT_EQ(counts.size(), 3);
  EXPECT_NEAR(counts[&candidates[1]], 1000, 150);
  EXPECT_NEAR(counts[&candidates[2]], 4000, 200);
  EXPECT_NEAR(counts[&candidates[3]], 5000, 200);
}

TEST_F(EdgeRankingTest, ListsEverySiteBeforeRepeatingOne) {
  const auto edges = rank_near_singapore(10);
  ASSERT_EQ(edges.size(), 5);
  EXPECT_EQ(edges[2]->site_name, "bkk");
  EXPECT_EQ(edges[3]->site_name, "fra");
  EXPECT_EQ(edges[4]->site_name, "sin");
}

}  // namespace
}  // namespace zephyr
