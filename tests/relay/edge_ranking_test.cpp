#include "relay/edge_ranking.h"

#include <gtest/gtest.h>

#include <map>

#include "testbed/scenario.h"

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

TEST_F(EdgeRankingTest, RanksASiteAtThePublisherLimitAfterEquallyNearOnes) {
  candidates[3].is_at_publisher_limit = true;
  for (int client = 0; client < 100; ++client) {
    ASSERT_EQ(rank_near_singapore(2)[1]->site_name, "kul");
  }
}

TEST_F(EdgeRankingTest, ListsEverySiteBeforeRepeatingOne) {
  const auto edges = rank_near_singapore(10);
  ASSERT_EQ(edges.size(), 5);
  EXPECT_EQ(edges[2]->site_name, "bkk");
  EXPECT_EQ(edges[3]->site_name, "fra");
  EXPECT_EQ(edges[4]->site_name, "sin");
}

TEST_F(EdgeRankingTest, SpreadsTheClientsOfAFailedSiteOverEquallyNearOnesBySpareCapacity) {
  candidates = {{"sin", {SiteId{0}, 0}, {}, 1.35, 103.8, 10},
                {"cgk", {SiteId{1}, 0}, {}, -6.2, 106.9, 75},
                {"sgn", {SiteId{2}, 0}, {}, 10.8, 106.7, 25}};
  int nearer_count = 0;
  for (int client = 0; client < 10'000; ++client) {
    nearer_count += rank_near_singapore(2)[1]->site_name == "cgk" ? 1 : 0;
  }
  EXPECT_NEAR(nearer_count, 2500, 200);
}

TEST_F(EdgeRankingTest, SendsFartherWhatTheNearestSiteCannotTakeFromAFailedOne) {
  candidates = {{"sin", {SiteId{0}, 0}, {}, 1.35, 103.8, 80},
                {"cgk", {SiteId{1}, 0}, {}, -6.2, 106.9, 80},
                {"hkg", {SiteId{2}, 0}, {}, 22.3, 114.2, 0},
                {"fra", {SiteId{3}, 0}, {}, 50.1, 8.7, 0}};
  std::map<std::string, int> counts;
  for (int client = 0; client < 10'000; ++client) {
    ++counts[rank_near_singapore(4)[1]->site_name];
  }
  EXPECT_NEAR(counts["cgk"], 2500, 200);
  EXPECT_EQ(counts["cgk"] + counts["hkg"], 10'000);
}

/// All pairs' round trips over the scenario's links, which the ranking does not see.
std::vector<std::vector<double>> compute_round_trips_ms(const Scenario& scenario) {
  const size_t count = scenario.sites.size();
  std::vector round_trips(count, std::vector(count, HUGE_VAL));
  for (const ScenarioLink& link : scenario.links) {
    const size_t first = std::to_underlying(link.first);
    const size_t second = std::to_underlying(link.second);
    round_trips[first][second] = round_trips[second][first] = 2 * link.conditions.delay_ms;
  }
  for (size_t via = 0; via < count; ++via) {
    round_trips[via][via] = 0;
    for (std::vector<double>& row : round_trips) {
      for (size_t to = 0; to < count; ++to) {
        row[to] = std::min(row[to], row[via] + round_trips[via][to]);
      }
    }
  }
  return round_trips;
}

TEST_F(EdgeRankingTest, OffersMostClientsAnEdgeWithin20MsOfTheirBest) {
  const Scenario scenario = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/scale-1000.toml");
  const auto round_trips_ms = compute_round_trips_ms(scenario);
  int client_count = 0;
  int near_count = 0;
  for (int round = 0; round < 20; ++round) {
    candidates.clear();
    std::vector<bool> is_healthy(scenario.sites.size());
    std::generate(is_healthy.begin(), is_healthy.end(), [&] { return random() % 10 != 0; });
    for (const NodeId node : scenario.list_nodes()) {
      const ScenarioSite& site = scenario.get_site(node.site);
      if (is_healthy[std::to_underlying(node.site)]) {
        candidates.push_back({site.name,
                              node,
                              {},
                              site.latitude,
                              site.longitude,
                              static_cast<uint8_t>(random() % 90)});
      }
    }
    for (size_t client = 0; client < scenario.sites.size(); ++client) {
      const auto get_round_trip_ms = [&](const EdgeCandidate& edge) {
        return round_trips_ms[client][std::to_underlying(edge.node.site)];
      };
      const ScenarioSite& site = scenario.sites[client];
      const EdgeCandidate& offer =
          *rank_edges(candidates, site.latitude, site.longitude, 1, random).front();
      const double best_ms = get_round_trip_ms(std::ranges::min(candidates, {}, get_round_trip_ms));
      ++client_count;
      near_count += get_round_trip_ms(offer) <= best_ms + 20 ? 1 : 0;
    }
  }
  RecordProperty("near_permille", 1000 * near_count / client_count);
  EXPECT_GE(near_count, 0.95 * client_count);
}

}  // namespace
}  // namespace zephyr
