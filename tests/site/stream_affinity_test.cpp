#include "site/stream_affinity.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>
#include <set>

#include "site/ownership.h"

namespace zephyr {
namespace {

std::vector<NodeIndex> list_nodes(size_t count) {
  std::vector<NodeIndex> nodes(count);
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

TEST(StreamAffinityTest, RanksOwnerAndThenItsSuccessors) {
  StreamAffinity affinity;
  for (uint64_t stream = 0; stream < 100; ++stream) {
    std::vector<NodeIndex> nodes = list_nodes(12);
    for (const NodeIndex node : affinity.rank_nodes({}, nodes, 12, StreamId{stream}, 4)) {
      EXPECT_EQ(node, select_owner(nodes, 12, StreamId{stream}));
      std::erase(nodes, node);
    }
    EXPECT_EQ(nodes.size(), 8);
  }
}

struct ZipfAudience {
  size_t node_count = 0;
  size_t stream_count = 0;
  size_t viewer_count = 0;
};

class ZipfAffinityTest : public testing::TestWithParam<ZipfAudience> {};

TEST_P(ZipfAffinityTest, BalancesNodesWithFewCopies) {
  const auto [node_count, stream_count, viewer_count] = GetParam();
  const std::vector<NodeIndex> nodes = list_nodes(node_count);
  std::vector<double> weights;
  for (size_t rank = 1; rank <= stream_count; ++rank) {
    weights.push_back(1.0 / rank);
  }
  std::discrete_distribution<uint64_t> draw_rank(weights.begin(), weights.end());
  for (uint64_t seed = 0; seed < 5; ++seed) {
    std::mt19937_64 random(seed);
    // Each node answers a random part of the requests.
    std::vector<StreamAffinity> choosers(node_count);
    std::vector<size_t> loads(node_count);
    std::map<StreamId, std::set<NodeIndex>> copies;
    for (size_t viewer = 0; viewer < viewer_count; ++viewer) {
      const StreamId stream{mix_bits(seed << 32 | draw_rank(random))};
      const NodeIndex node =
          choosers[random() % node_count].rank_nodes({}, nodes, node_count, stream, 1).front();
      ++loads[node];
      copies[stream].insert({node, *select_owner(nodes, node_count, stream)});
    }
    size_t copy_count = 0;
    for (const auto& [stream, receivers] : copies) {
      copy_count += receivers.size() - 1;
    }
    EXPECT_LT(copy_count, 0.25 * copies.size()) << seed;
    EXPECT_LT(std::ranges::max(loads), 1.3 * viewer_count / node_count) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, ZipfAffinityTest,
                         testing::Values(ZipfAudience{12, 200, 2400},
                                         ZipfAudience{12, 3000, 12'000}, ZipfAudience{3, 100, 600},
                                         ZipfAudience{32, 20'000, 60'000}));

}  // namespace
}  // namespace zephyr
