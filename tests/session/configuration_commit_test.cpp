// One version of the configuration has one content, whichever nodes propose, crash or lose disks.

#include "session/configured_fixture.h"

namespace zephyr {
namespace {

using testing::HasSubstr;

class ConfigurationCommitTest : public ConfiguredFixture {
 protected:
  void SetUp() override {
    ConfiguredFixture::SetUp();
    // The voters recover.
    cluster_.run_for(2s);
  }

  Topology build_capacity_change(size_t node, double capacity_mbps) {
    Topology topology = get_document(node).target;
    topology.links[0].capacity_mbps = capacity_mbps;
    return topology;
  }

  double get_capacity(size_t node) { return get_document(node).topology.links[0].capacity_mbps; }

  bool reload_capacity(size_t node, double capacity_mbps) {
    cluster_.get_topology(node).links[0].capacity_mbps = capacity_mbps;
    return cluster_.reload_members(node, 1, registrars_);
  }
};

TEST_F(ConfigurationCommitTest, CommitsOnlyOneOfTwoConcurrentChanges) {
  const auto first = start_apply(first_edge, build_capacity_change(first_edge, 1));
  const auto second = start_apply(third_edge, build_capacity_change(third_edge, 2));
  cluster_.run_for(2s);
  EXPECT_EQ(first->value(), 2);
  EXPECT_THAT(second->value().error().message,
              HasSubstr("derives from version 1, and version 2 has changed the topology"));
  for (const size_t node : all_nodes_) {
    EXPECT_EQ(get_capacity(node), 1);
  }
}

TEST_F(ConfigurationCommitTest, SessionsAndRestartsDoNotNeedTheVoters) {
  for (const size_t node : {registrar_c, first_edge, second_edge}) {
    cluster_.stop_node(node);
  }
  EXPECT_THAT(apply_topology(registrar_a, build_capacity_change(registrar_a, 1)),
              HasSubstr("no quorum of the voters site0/0, site1/0, site2/0 (down)"));
  cluster_.restart_node(third_edge);
  expect_takeover(third_edge);
}

TEST_F(ConfigurationCommitTest, AVoterWithAnOldDiskDoesNotCompleteASecondQuorum) {
  const MemoryKeyValueStore::Entries backup = cluster_.get_disk(registrar_c).get_snapshot();
  separate_edges();
  ASSERT_EQ(apply_topology(registrar_a, build_capacity_change(registrar_a, 1)), "");
  cluster_.stop_node(registrar_c);
  cluster_.get_disk(registrar_c).restore_snapshot(backup);
  // Its pushes of version 2 that are in flight must not reach the edges.
  cluster_.run_for(20ms);
  cluster_.restore_links();
  for (const size_t node : {registrar_a, registrar_b}) {
    cluster_.disconnect_node(node, {registrar_c, first_edge, second_edge, third_edge});
  }
  cluster_.restart_node(registrar_c);
  EXPECT_THAT(apply_topology(first_edge, build_capacity_change(first_edge, 2)),
              HasSubstr("no quorum"));
  cluster_.restore_links();
  cluster_.run_for(2s);
  EXPECT_EQ(get_capacity(first_edge), 1);
}

TEST_F(ConfigurationCommitTest, ANewProposerCompletesWhatAMajorityHasAccepted) {
  start_apply(registrar_a, build_capacity_change(registrar_a, 1));
  // The submission, the promises and the requests to accept take 10 ms each way.
  cluster_.run_for(48ms);
  ASSERT_EQ(get_document(registrar_a).topology.version, 1);
  cluster_.stop_node(registrar_a);
  EXPECT_THAT(apply_topology(first_edge, build_capacity_change(first_edge, 2)),
              HasSubstr("is stale"));
  EXPECT_EQ(get_capacity(first_edge), 1);
}

TEST_F(ConfigurationCommitTest, ANodeWithAFullDiskFollowsAndStoresLater) {
  cluster_.get_disk(registrar_a).set_full(true);
  ASSERT_EQ(apply_topology(first_edge, build_capacity_change(first_edge, 1)), "");
  EXPECT_EQ(get_capacity(registrar_a), 1);
  EXPECT_EQ(cluster_.get_configuration(registrar_a).get_stored_version(), 1);
  cluster_.get_disk(registrar_a).set_full(false);
  cluster_.run_for(2s);
  EXPECT_EQ(cluster_.get_configuration(registrar_a).get_stored_version(), 2);
}

TEST_F(ConfigurationCommitTest, AnUnchangedOldFileRevertsNothing) {
  ASSERT_TRUE(reload_capacity(first_edge, 1));
  cluster_.run_for(1s);
  EXPECT_TRUE(reload_capacity(second_edge, 100));
  cluster_.restart_node(registrar_a);
  erase_disk(registrar_b);
  cluster_.restart_node(registrar_b);
  cluster_.run_for(10s);
  EXPECT_EQ(get_capacity(registrar_b), 1);
  EXPECT_TRUE(cluster_.get_configuration(registrar_b).get_local().has_outdated_file());
}

TEST_F(ConfigurationCommitTest, ARefusedFileIsNotCommittedOnceANodeStops) {
  Topology topology = get_document(registrar_a).target;
  topology.sites[third_edge].region = "other";
  ASSERT_EQ(apply_topology(registrar_a, topology), "");
  cluster_.run_for(8s);
  const uint64_t version = get_document(registrar_a).target.version;
  // The file removes nodes of two regions, which is refused while one of them runs.
  cluster_.get_topology(registrar_a) = get_document(registrar_a).target;
  restart_with_members({registrar_a}, registrars_);
  cluster_.run_for(3s);
  cluster_.stop_node(second_edge);
  cluster_.get_topology(registrar_a).cells.resize(1);
  remove_site(cluster_.get_topology(registrar_a), second_edge);
  remove_site(cluster_.get_topology(registrar_a), third_edge);
  restart_with_members({registrar_a}, registrars_);
  cluster_.run_for(5s);
  cluster_.stop_node(third_edge);
  cluster_.run_for(5s);
  EXPECT_EQ(get_document(registrar_a).target.version, version);
  ASSERT_TRUE(cluster_.reload_members(registrar_a, 1, registrars_));
  cluster_.run_for(5s);
  EXPECT_GT(get_document(registrar_a).target.version, version);
}

TEST_F(ConfigurationCommitTest, AForcedChangeNeedsNoStoppedVoterThatItMovesToAnotherHost) {
  Topology topology = get_document(registrar_a).target;
  for (const size_t node : {registrar_c, first_edge, second_edge}) {
    cluster_.stop_node(node);
    topology.sites[node].nodes[0].backbone_address = fmt::format("host{}.test:7400", node);
  }
  cluster_.run_for(3s);
  EXPECT_THAT(apply_topology(registrar_a, topology), testing::HasSubstr("no quorum"));
  EXPECT_EQ(apply_topology(registrar_a, topology, /*is_forced=*/true), "");
}

TEST_F(ConfigurationCommitTest, RefusesAnEditOfAFileThatHasMissedAChange) {
  ASSERT_TRUE(reload_capacity(first_edge, 1));
  cluster_.run_for(1s);
  EXPECT_FALSE(reload_capacity(second_edge, 2));
  EXPECT_TRUE(reload_capacity(second_edge, 1));
  EXPECT_TRUE(reload_capacity(second_edge, 2));
  cluster_.run_for(1s);
  EXPECT_EQ(get_capacity(registrar_a), 2);
}

TEST_F(ConfigurationCommitTest, TheFileOfInitFoundsWithAMajorityOfItsVoters) {
  for (const size_t node : all_nodes_) {
    erase_disk(node);
  }
  cluster_.restart_node(registrar_a);
  cluster_.restart_node(registrar_b);
  cluster_.run_for(5s);
  EXPECT_EQ(cluster_.get_configuration(registrar_a).get_stored_version(), 0);
  cluster_.restart_node(registrar_c);
  cluster_.run_for(2s);
  EXPECT_EQ(cluster_.get_configuration(registrar_a).get_stored_version(), 1);
}

}  // namespace
}  // namespace zephyr
