#include <gmock/gmock.h>

#include "known_issue.h"
#include "storage/storage_cluster.h"

namespace zephyr {
namespace {

/// The stream's cell is sites 6 to 8.
class PlaylistStateStoreTest : public testing::Test {
 protected:
  void start_exchange(size_t site, const PlaylistState& proposal, const std::string& key = "pin") {
    cluster.get_node(site).playlist_states.clear();
    cluster.get_node(site).storage->exchange_playlist_state({{}, name, key, proposal}, cluster.now);
  }

  std::string get_value(size_t site) {
    EXPECT_EQ(cluster.get_node(site).playlist_states.size(), 1);
    return cluster.get_node(site).playlist_states.at(0).value;
  }

  std::string exchange_state(size_t site, const PlaylistState& proposal = {}) {
    start_exchange(site, proposal);
    cluster.run_for(2s);
    return get_value(site);
  }

  StorageCluster cluster;
  StreamName name = make_stream_name("r2.show");
};

TEST_F(PlaylistStateStoreTest, ConcurrentProposalsGetOneState) {
  cluster.loss_ratio = 0.02;
  cluster.duplicate_ratio = 0.1;
  for (uint64_t version = 1; version <= 20; ++version) {
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      start_exchange(site, {version, 0, fmt::format("{} at {}", version, site)});
    }
    cluster.run_for(5s);
    ASSERT_THAT(get_value(0), testing::StartsWith(fmt::format("{} at", version)));
    for (size_t site = 1; site < cluster.get_site_count(); ++site) {
      ASSERT_EQ(get_value(site), get_value(0));
    }
  }
}

TEST_F(PlaylistStateStoreTest, MemberThatMissedAStateDoesNotReplaceIt) {
  for (const size_t member : {6, 7, 8}) {
    cluster.set_isolated(member, true);
    exchange_state(member, {member, 0, "isolated"});
    EXPECT_EQ(exchange_state(0, {member, 0, "first"}), "first");
    cluster.set_isolated(member, false);
    EXPECT_EQ(exchange_state(member, {member, 0, "second"}), "first");
  }
}

TEST_F(PlaylistStateStoreTest, SkipsSilentFirstMember) {
  cluster.filter = [](size_t source, size_t) {
    return source == 6 ? std::nullopt : std::optional<Duration>(0s);
  };
  EXPECT_EQ(exchange_state(0, {1, 0, "first"}), "first");
  EXPECT_EQ(exchange_state(1), "first");
}

TEST_F(PlaylistStateStoreTest, KeepsLastStateWithoutQuorum) {
  exchange_state(0, {1, 0, "first"});
  cluster.set_isolated(0, true);
  EXPECT_EQ(exchange_state(0, {2, 0, "second"}), "first");
  cluster.set_isolated(0, false);
  EXPECT_EQ(exchange_state(0, {2, 0, "second"}), "second");
}

TEST_F(PlaylistStateStoreTest, StateWithGapOutlastsRestartOfEveryNode) {
  exchange_state(0, {1, 1, "first"});
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
    cluster.start_node(site);
  }
  EXPECT_EQ(exchange_state(1), "first");
  EXPECT_TRUE(cluster.get_node(1).playlist_states.at(0).is_restored);
}

TEST_F(PlaylistStateStoreTest, StateOnDiskFollowsLaterVersions) {
  for (uint64_t version = 1; version <= 40; ++version) {
    exchange_state(0, {version, 1, std::to_string(version)});
  }
  EXPECT_FALSE(cluster.get_node(0).playlist_states.at(0).is_restored);
  cluster.set_isolated(0, true);
  cluster.kill_node(0);
  cluster.start_node(0);
  EXPECT_EQ(exchange_state(0), "32");
  EXPECT_TRUE(cluster.get_node(0).playlist_states.at(0).is_restored);
  cluster.set_isolated(0, false);
  EXPECT_EQ(exchange_state(0), "40");
  EXPECT_FALSE(cluster.get_node(0).playlist_states.at(0).is_restored);
}

TEST_F(PlaylistStateStoreTest, RevalidationMarksStateThatTheCellHasLost) {
  exchange_state(0, {1, 0, "first"});
  exchange_state(1, {2, 0, "second"});
  EXPECT_EQ(exchange_state(0, {.is_restored = true}), "second");
  EXPECT_FALSE(cluster.get_node(0).playlist_states.at(0).is_restored);
  exchange_state(1, {3, 0, "third"});
  for (const size_t member : {6, 7, 8}) {
    cluster.kill_node(member);
    cluster.start_node(member);
  }
  EXPECT_EQ(exchange_state(0, {.is_restored = true}), "second");
  EXPECT_TRUE(cluster.get_node(0).playlist_states.at(0).is_restored);
}

TEST_F(PlaylistStateStoreTest, ErasesUnchangedStateWithoutGap) {
  exchange_state(0, {1, 0, "first"});
  cluster.run_for(10min);
  start_exchange(0, {1, 0, "other"}, "other pin");
  cluster.run_for(1s);
  EXPECT_EQ(exchange_state(0), "");
}

TEST_F(PlaylistStateStoreTest, KnownIssueEdgeWithoutQuorumContinuesPlaylistOfAnotherEdge) {
  exchange_state(0, {1, 1, "first"});
  cluster.set_isolated(1, true);
  const std::string value = exchange_state(1, {1, 0, "second"});
  expect_known_issue([&] { EXPECT_EQ(value, "first"); });
}

}  // namespace
}  // namespace zephyr
