// The session rules hold while the nodes' topology files have different cells.

#include "known_issue.h"
#include "session/session_fixture.h"

namespace zephyr {
namespace {

class CellChangeTest : public SessionFixture {
 protected:
  void restart_with_members(const std::vector<size_t>& nodes, uint32_t version,
                            const std::vector<size_t>& members) {
    for (const size_t node : nodes) {
      cluster_.stop_node(node);
      cluster_.reload_members(node, version, members);
      cluster_.restart_node(node);
    }
  }

  /// The file of `node` then has a cell of `members`.
  void restart_without_third_site(size_t node, const std::vector<size_t>& members = {registrar_a}) {
    cluster_.stop_node(node);
    std::erase_if(cluster_.get_topology(node).sites,
                  [](const SiteSpec& site) { return site.id == SiteId{registrar_c}; });
    restart_with_members({node}, 1, members);
  }

  void expect_version(double version) {
    for (const size_t node : all_nodes_) {
      EXPECT_EQ(cluster_.get_metric(node, "registrar_cell_version"), version) << "node " << node;
    }
  }

  /// A new broadcast at `edge` is accepted; the fixture checks its generation and the leases.
  void expect_takeover(size_t edge) {
    ticket_ = cluster_.obtain_ticket(edge, stream);
    establish_session(edge, 0);
  }

  const std::vector<size_t> registrars_{registrar_a, registrar_b, registrar_c};
  const std::vector<size_t> edges_{first_edge, second_edge, third_edge};
  const std::vector<size_t> all_nodes_{0, 1, 2, 3, 4, 5};
};

TEST_F(CellChangeTest, NodesThatRestartWithARefusedCellUseTheRunningOne) {
  // Version 1 is that of the running cell, as when a default cell has changed with the sites.
  for (const uint32_t version : {2, 1}) {
    const PublisherId publisher = establish_session(registrar_a, 1);
    restart_with_members(edges_, version, edges_);
    EXPECT_TRUE(keeps_lease_for(publisher, 6s));
    expect_version(1);
    expect_takeover(second_edge);
  }
}

TEST_F(CellChangeTest, APartitionedNewCellAcceptsNoSession) {
  const PublisherId publisher = establish_session(registrar_a, 0);
  for (const size_t edge : edges_) {
    cluster_.disconnect_node(edge, registrars_);
  }
  restart_with_members(edges_, 2, edges_);
  cluster_.run_for(5s);
  EXPECT_FALSE(cluster_.run_until_accepted(start_claim(second_edge, 1)));
  cluster_.restore_links();
  EXPECT_TRUE(keeps_lease_for(publisher, 1s));
  expect_version(1);
}

TEST_F(CellChangeTest, AnAddedRegionAcceptsNoSessionBesideTheRunningCell) {
  constexpr std::string_view name = "away.phone";
  const Bytes ticket = cluster_.obtain_ticket(first_edge, name);
  ASSERT_TRUE(cluster_.run_until_accepted(cluster_.claim_stream(first_edge, name, ticket, 0)));
  for (const size_t node : all_nodes_) {
    cluster_.get_topology(node).cells.push_back({"away", 1, {{SiteId{third_edge}, 0}}});
  }
  cluster_.stop_node(third_edge);
  cluster_.get_disk(third_edge).restore_snapshot({});
  cluster_.restart_node(third_edge);
  cluster_.run_for(5s);
  EXPECT_FALSE(cluster_.run_until_accepted(cluster_.claim_stream(third_edge, name, ticket, 1)));

  restart_with_members(all_nodes_, 1, registrars_);
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_TRUE(cluster_.run_until_accepted(cluster_.claim_stream(third_edge, name, ticket, 2)));
}

TEST_F(CellChangeTest, ReportsTheQuorumOfEachCell) {
  for (const size_t node : all_nodes_) {
    cluster_.get_topology(node).cells.push_back({"away", 1, {{SiteId{first_edge}, 0}}});
  }
  restart_with_members(all_nodes_, 1, registrars_);
  cluster_.run_for(6s);
  EXPECT_EQ(cluster_.get_metric(second_edge, "registrar_quorum_reachable"), 2);
  cluster_.stop_node(first_edge);
  EXPECT_EQ(cluster_.get_metric(second_edge, "registrar_quorum_reachable"), 1);
  EXPECT_TRUE(cluster_.get_sessions(second_edge).can_reach_quorum());
}

TEST_F(CellChangeTest, AnEdgeThatMissedAChangeOfRegionsIsIsolated) {
  const std::vector<size_t> nodes{registrar_a, registrar_b, registrar_c, first_edge, second_edge};
  for (const size_t node : nodes) {
    cluster_.get_topology(node).cells.push_back({"away", 1, {{SiteId{first_edge}, 0}}});
  }
  restart_with_members(nodes, 1, registrars_);
  cluster_.run_for(6s);
  ASSERT_TRUE(cluster_.get_sessions(second_edge).can_reach_quorum());
  EXPECT_FALSE(cluster_.get_sessions(third_edge).can_reach_quorum());
  EXPECT_TRUE(cluster_.get_sessions(third_edge).is_isolated());
}

TEST_F(CellChangeTest, ANodeThatMissedAStopFollowsACellWithALowerVersion) {
  cluster_.isolate_node(registrar_c);
  restart_with_members({registrar_a, registrar_b, first_edge, second_edge, third_edge}, 0, edges_);
  ASSERT_TRUE(cluster_.run_until_ready());
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.restore_links();
  EXPECT_TRUE(keeps_lease_for(publisher, 5s));
  expect_version(0);
  expect_takeover(registrar_c);
}

TEST_F(CellChangeTest, FormerMembersThatRestartWithTheirOldFileAcceptNoSession) {
  restart_with_members(all_nodes_, 2, edges_);
  ASSERT_TRUE(cluster_.run_until_ready());
  establish_session(first_edge, 0);
  for (const size_t edge : edges_) {
    cluster_.disconnect_node(edge, registrars_);
  }
  restart_with_members(registrars_, 1, registrars_);
  cluster_.run_for(5s);
  EXPECT_FALSE(cluster_.run_until_accepted(start_claim(registrar_a, 1)));
}

TEST_F(CellChangeTest, ARestartAppliesASingleStep) {
  const PublisherId publisher = establish_session(first_edge, 0);
  restart_with_members({third_edge}, 2, {registrar_a, registrar_b, third_edge});
  EXPECT_TRUE(keeps_lease_for(publisher, 6s));
  expect_version(2);
}

TEST_F(CellChangeTest, ConsecutiveRestartsReplaceACellWhoseThirdSiteWasRemoved) {
  establish_session(first_edge, 0);
  cluster_.stop_node(registrar_c);
  restart_without_third_site(registrar_a);
  cluster_.run_for(10s);
  restart_without_third_site(registrar_b);
  ASSERT_TRUE(cluster_.run_until_ready());
  expect_takeover(second_edge);
  EXPECT_EQ(cluster_.get_cell(second_edge).members.size(), 1);
}

TEST_F(CellChangeTest, ConsecutiveRestartsReplaceARemovedMember) {
  establish_session(third_edge, 0);
  cluster_.stop_node(registrar_c);
  for (const size_t node : {registrar_a, registrar_b, first_edge}) {
    restart_without_third_site(node, {registrar_a, registrar_b, first_edge});
    cluster_.run_for(6s);
  }
  ASSERT_TRUE(cluster_.run_until_ready());
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, KnownIssueReplacesARemovedMemberByANodeThatRestartsFirst) {
  establish_session(third_edge, 0);
  cluster_.stop_node(registrar_c);
  for (const size_t node : {first_edge, registrar_a, registrar_b}) {
    restart_without_third_site(node, {registrar_a, registrar_b, first_edge});
    cluster_.run_for(6s);
  }
  const bool is_ready = cluster_.run_until_ready();
  expect_known_issue([&] { EXPECT_TRUE(is_ready); });
}

TEST_F(CellChangeTest, RestartWithoutARunningMembersSiteLeavesTheCellRunning) {
  const PublisherId publisher = establish_session(first_edge, 0);
  const Topology complete_topology = cluster_.get_topology(registrar_a);
  restart_without_third_site(registrar_a);
  EXPECT_TRUE(keeps_lease_for(publisher, 10s));
  EXPECT_EQ(cluster_.get_cell(registrar_b).members.size(), 3);
  cluster_.get_topology(registrar_a) = complete_topology;
  ASSERT_TRUE(cluster_.reload_members(registrar_a, 1, registrars_));
  EXPECT_TRUE(keeps_lease_for(publisher, 5s));
  EXPECT_TRUE(cluster_.run_until_ready());
}

TEST_F(CellChangeTest, AddsAMemberWhileAnotherIsDown) {
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.stop_node(registrar_c);
  ASSERT_TRUE(
      cluster_.reload_members(first_edge, 2, {registrar_a, registrar_b, registrar_c, third_edge}));
  cluster_.run_for(500ms);
  EXPECT_TRUE(keeps_lease_for(publisher, 6s));
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, RefusesAReloadThatLeavesNoQuorum) {
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.stop_node(registrar_c);
  EXPECT_FALSE(cluster_.reload_members(first_edge, 2, {registrar_a, third_edge, registrar_c}));
  cluster_.stop_node(third_edge);
  EXPECT_FALSE(
      cluster_.reload_members(first_edge, 2, {registrar_a, registrar_b, registrar_c, third_edge}));
  EXPECT_TRUE(cluster_.reload_members(first_edge, 2, {registrar_a, registrar_b, third_edge}));
  EXPECT_TRUE(keeps_lease_for(publisher, 3s));
}

TEST_F(CellChangeTest, ReplacesADeadMemberWithoutWhichAnotherCannotRecover) {
  cluster_.stop_node(registrar_c);
  cluster_.restart_node(registrar_b);
  cluster_.run_for(5s);
  ASSERT_TRUE(cluster_.reload_members(registrar_a, 2, {registrar_a, registrar_b, third_edge}));
  cluster_.run_for(5s);
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, RemovedMembersHandOverEntriesThatNoRemainingMemberHas) {
  restart_with_members(all_nodes_, 2, {registrar_a, registrar_b});
  cluster_.run_for(6s);
  cluster_.obtain_ticket(first_edge, stream);
  // The second step comes before the first one's new member has recovered.
  ASSERT_TRUE(cluster_.reload_members(first_edge, 3, {registrar_c, registrar_b}));
  cluster_.run_for(100ms);
  ASSERT_TRUE(cluster_.reload_members(first_edge, 4, {registrar_c, third_edge}));
  cluster_.run_for(5s);
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, HalvesOfACellDoNotEachStartASuccessor) {
  restart_with_members(all_nodes_, 2, {registrar_a, first_edge});
  ASSERT_TRUE(cluster_.run_until_ready());
  cluster_.run_for(3s);
  for (const size_t edge : edges_) {
    cluster_.disconnect_node(edge, registrars_);
  }
  restart_with_members(registrars_, 3, {registrar_a});
  restart_with_members(edges_, 4, {first_edge});
  cluster_.run_for(6s);
  const PublisherId first_publisher = start_claim(registrar_a, 0);
  const PublisherId second_publisher = start_claim(first_edge, 1);
  cluster_.run_for(1s);
  EXPECT_FALSE(cluster_.has_lease(first_publisher) && cluster_.has_lease(second_publisher));
  cluster_.restore_links();
  cluster_.run_for(6s);
  expect_version(4);
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, RestartIgnoresACellThatTwoReplacementsHaveSuperseded) {
  cluster_.stop_node(third_edge);
  cluster_.stop_node(registrar_a);
  ASSERT_TRUE(cluster_.reload_members(registrar_c, 2, {first_edge, registrar_b, registrar_c}));
  cluster_.run_for(6s);
  cluster_.stop_node(registrar_b);
  const std::vector<size_t> members{first_edge, second_edge, registrar_c};
  ASSERT_TRUE(cluster_.reload_members(registrar_c, 3, members));
  cluster_.run_for(6s);
  // A member with an empty disk has no evidence of its own against the edge's cell.
  cluster_.stop_node(second_edge);
  cluster_.get_disk(second_edge).restore_snapshot({});
  restart_with_members({third_edge, second_edge, first_edge, registrar_c}, 3, members);
  ASSERT_TRUE(cluster_.run_until_ready());
  expect_takeover(third_edge);
}

TEST_F(CellChangeTest, AddsANewSiteAsTheSecondMemberOnceItRuns) {
  restart_with_members(all_nodes_, 2, {registrar_a});
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.stop_node(third_edge);
  Topology topology = cluster_.get_topology(registrar_a);
  cluster_.get_topology(registrar_a).sites.pop_back();
  topology.cells[0] = {"home", 3, {{SiteId{registrar_a}, 0}, {SiteId{third_edge}, 0}}};
  ASSERT_TRUE(cluster_.get_sessions(registrar_a).reload_cells(topology, {}));
  cluster_.get_topology(registrar_a) = topology;
  EXPECT_TRUE(keeps_lease_for(publisher, 6s));
  restart_with_members({third_edge}, 3, {registrar_a, third_edge});
  cluster_.run_for(6s);
  expect_version(3);
  EXPECT_TRUE(cluster_.has_lease(publisher));
}

/// Some nodes run a release without the cell agreement.
class MixedReleaseTest : public CellChangeTest {
 protected:
  void roll_back_nodes(const std::vector<size_t>& nodes, uint32_t version,
                       const std::vector<size_t>& members) {
    for (const size_t node : nodes) {
      cluster_.stop_node(node);
      cluster_.reload_members(node, version, members);
      cluster_.start_older_release(node);
    }
  }

  void expect_cell(const CellSpec& expected) {
    for (const size_t node : all_nodes_) {
      const Topology& topology = cluster_.get_topology(node);
      EXPECT_EQ(format_cell(cluster_.get_cell(node), topology), format_cell(expected, topology))
          << "node " << node;
    }
  }
};

TEST_F(MixedReleaseTest, SecondUpgradeDiscardsTheCellStoredBeforeARollback) {
  for (const uint32_t version : {3, 2, 0}) {
    SCOPED_TRACE(testing::Message() << "version " << version);
    restart_with_members(all_nodes_, 2, {registrar_a});
    ASSERT_TRUE(cluster_.run_until_ready());
    cluster_.run_for(2s);
    cluster_.stop_node(registrar_b);  // It keeps the stored cell, and never runs 0.3.0.
    roll_back_nodes({registrar_a, registrar_c, first_edge, second_edge, third_edge}, version,
                    edges_);
    const CellSpec expected = cluster_.get_cell(first_edge);
    // A node without stored cells is upgraded first, and passes the running cell on.
    cluster_.get_disk(third_edge).restore_snapshot({});
    for (const size_t node : {third_edge, registrar_a, registrar_b}) {
      restart_with_members({node}, version, edges_);
      cluster_.run_for(4s);
    }
    expect_cell(expected);
  }
}

TEST_F(MixedReleaseTest, FollowsAHigherVersionFromAnOlderReleaseInALaterTerm) {
  restart_with_members(all_nodes_, 2, edges_);
  ASSERT_TRUE(cluster_.run_until_ready());
  roll_back_nodes({registrar_a}, 3, {registrar_a, second_edge, third_edge});
  const CellSpec expected = cluster_.get_cell(registrar_a);
  cluster_.announce_cell(registrar_a, second_edge);
  cluster_.run_for(1s);
  expect_cell(expected);
}

TEST_F(MixedReleaseTest, UpgradedEdgeRefusesAnInvalidReload) {
  roll_back_nodes({0, 1, 2, 4, 5}, 0, registrars_);
  const CellSpec expected = cluster_.get_cell(registrar_a);
  cluster_.get_disk(first_edge).restore_snapshot({});
  restart_with_members({first_edge}, 0, registrars_);
  for (const Duration delay : {100ms, 5000ms}) {
    cluster_.run_for(delay);
    EXPECT_FALSE(cluster_.reload_members(first_edge, 2, edges_));
  }
  cluster_.run_for(5s);
  expect_cell(expected);

  // The edge has learned that its cell is in use, so it passes a valid step on.
  ASSERT_TRUE(cluster_.reload_members(first_edge, 2, {registrar_a, registrar_b, second_edge}));
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.get_cell(registrar_a).version, 2);
}

TEST_F(MixedReleaseTest, UpgradedNodeThatRestartsWithAnInvalidCellUsesTheRunningOne) {
  for (const size_t node : {registrar_a, first_edge}) {
    roll_back_nodes(all_nodes_, 1, registrars_);
    const CellSpec expected = cluster_.get_cell(registrar_b);
    restart_with_members({node}, 2, edges_);
    cluster_.run_for(5s);
    expect_cell(expected);
  }
}

TEST_F(MixedReleaseTest, FormerCellExpiresWithMembersOfAnOlderRelease) {
  roll_back_nodes({registrar_b, registrar_c}, 1, registrars_);
  const std::vector<size_t> members{registrar_a, registrar_b, third_edge};
  ASSERT_TRUE(cluster_.reload_members(registrar_a, 2, members));
  cluster_.run_for(5s);
  // After a restart of the whole cell, the older member needs the state of both others.
  std::set<size_t> replying_nodes;
  restart_with_members({registrar_a, third_edge}, 2, members);
  cluster_.set_delay_function([&](size_t source, size_t, const session_proto::Message& message) {
    if (message.has_state_reply()) {
      replying_nodes.insert(source);
    }
    return 10ms;
  });
  cluster_.run_for(6s);
  EXPECT_THAT(replying_nodes, testing::ElementsAre(registrar_a, third_edge));
}

TEST_F(MixedReleaseTest, KeptDefaultCellYieldsToANodeThatWasRolledBack) {
  restart_with_members(all_nodes_, 0, {registrar_a});
  establish_session(first_edge, 0);
  for (const size_t node : all_nodes_) {
    ASSERT_TRUE(cluster_.reload_members(node, 0, registrars_));
  }
  cluster_.run_for(1s);
  ASSERT_EQ(cluster_.get_cell(registrar_a).members.size(), 1);
  cluster_.start_older_release(registrar_b);
  const CellSpec expected = cluster_.get_cell(registrar_b);
  cluster_.announce_cell(registrar_b, registrar_c);
  cluster_.run_for(1s);
  expect_cell(expected);
}

TEST_F(MixedReleaseTest, KnownIssueOlderNodeThatRestartsWithARefusedCellDoesNotSpreadIt) {
  roll_back_nodes({registrar_a, registrar_b}, 1, registrars_);
  ASSERT_FALSE(cluster_.reload_members(first_edge, 2, {registrar_a, first_edge, second_edge}));
  roll_back_nodes({registrar_c}, 2, {registrar_a, first_edge, second_edge});
  cluster_.announce_cell(registrar_c, first_edge);
  cluster_.run_for(1s);
  expect_known_issue([&] { EXPECT_EQ(cluster_.get_cell(first_edge).version, 1); });
}

/// A reload has kept the default cell, although the file has `third_edge` for `registrar_c`.
class KeptCellTest : public MixedReleaseTest {
 protected:
  void SetUp() override {
    MixedReleaseTest::SetUp();
    restart_with_members(all_nodes_, 0, registrars_);
    publisher_ = establish_session(first_edge, 0);
    for (const size_t node : all_nodes_) {
      ASSERT_TRUE(cluster_.reload_members(node, 0, {registrar_a, registrar_b, third_edge}));
    }
    cluster_.run_for(1s);
  }

  PublisherId publisher_{};
};

TEST_F(KeptCellTest, StaysWhileAMemberOfTheConfiguredCellIsDown) {
  cluster_.stop_node(third_edge);
  cluster_.start_older_release(second_edge);
  cluster_.announce_cell(second_edge, registrar_a);
  EXPECT_TRUE(keeps_lease_for(publisher_, 6s));
  expect_takeover(registrar_c);

  cluster_.restart_node(third_edge);
  cluster_.run_for(1s);
  cluster_.announce_cell(second_edge, registrar_a);
  cluster_.run_for(5s);
  expect_cell(cluster_.get_cell(second_edge));
  expect_takeover(first_edge);
}

TEST_F(KeptCellTest, StaysWhileAnOlderMemberOfTheConfiguredCellUsesIt) {
  roll_back_nodes({registrar_b}, 0, registrars_);
  cluster_.start_older_release(third_edge);
  cluster_.announce_cell(third_edge, registrar_a);
  EXPECT_TRUE(keeps_lease_for(publisher_, 6s));

  roll_back_nodes({registrar_b}, 0, {registrar_a, registrar_b, third_edge});
  cluster_.announce_cell(registrar_b, registrar_a);
  cluster_.run_for(1s);
  expect_cell(cluster_.get_cell(third_edge));
}

TEST_F(KeptCellTest, EndsIfOlderNodesMayHaveAQuorumOfTheConfiguredCell) {
  for (const size_t registrar : registrars_) {
    ASSERT_TRUE(cluster_.reload_members(registrar, 0, edges_));
  }
  roll_back_nodes(edges_, 0, edges_);
  cluster_.stop_node(third_edge);
  cluster_.announce_cell(second_edge, registrar_a);
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.get_cell(registrar_b), cluster_.get_cell(second_edge));
}

/// The edges start for the first time, cut off from the registrars, as the file's default cell.
class NewCellTest : public CellChangeTest {
 protected:
  void SetUp() override {
    CellChangeTest::SetUp();
    for (const size_t node : all_nodes_) {
      cluster_.stop_node(node);
      cluster_.get_disk(node).restore_snapshot({});
    }
    restart_with_members(all_nodes_, 0, registrars_);
    ticket_ = cluster_.obtain_ticket(registrar_a, stream);
    old_publisher_ = establish_session(registrar_a, 0);
    for (const size_t edge : edges_) {
      cluster_.stop_node(edge);
      cluster_.get_disk(edge).restore_snapshot({});
      cluster_.disconnect_node(edge, registrars_);
    }
    restart_with_members(edges_, 0, edges_);
    cluster_.run_for(5s);
    cluster_.obtain_ticket(first_edge, stream);
    ticket_ = cluster_.obtain_ticket(first_edge, stream);
    new_publisher_ = start_claim(first_edge, 1);
    cluster_.run_for(1s);
  }

  /// Two leases at once are what the tests examine.
  void TearDown() override {}

  PublisherId old_publisher_{};
  PublisherId new_publisher_{};
};

TEST_F(NewCellTest, KnownIssueAcceptsNoSessionBeforeItReachesAnOlderNode) {
  ASSERT_TRUE(cluster_.has_lease(old_publisher_));
  expect_known_issue([&] { EXPECT_FALSE(cluster_.has_lease(new_publisher_)); });
}

TEST_F(NewCellTest, YieldsOnceItReachesTheRunningCell) {
  for (const size_t registrar : registrars_) {
    ASSERT_TRUE(cluster_.reload_members(registrar, 0, edges_));
  }
  cluster_.restore_links();
  cluster_.run_for(2s);
  EXPECT_EQ(cluster_.get_cell(first_edge), cluster_.get_cell(registrar_a));
  EXPECT_EQ(find_close_reason(old_publisher_), CloseReason::superseded);
  EXPECT_TRUE(cluster_.has_lease(new_publisher_));
}

TEST(RandomCellChangeTest, KeepsTheRulesForAnySequenceOfFilesReloadsAndRestarts) {
  constexpr size_t node_count = 6;
  constexpr std::string_view stream = "home.phone";
  constexpr uint64_t seed_count = 20;
  const uint64_t batch =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = batch * seed_count; seed < (batch + 1) * seed_count; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    std::mt19937_64 random(seed);
    SessionCluster cluster(node_count, 3);
    ASSERT_TRUE(cluster.run_until_ready());
    std::vector<PublisherId> ticket_requests{cluster.request_ticket(0, stream)};
    cluster.run_for(1s);
    std::vector<size_t> nodes{0, 1, 2, 3, 4, 5};
    std::vector<size_t> members{0, 1, 2};
    uint32_t version = 1;
    for (uint32_t step = 0; step < 40; ++step) {
      const uint64_t action = random() % 8;
      if (action == 0) {
        std::ranges::shuffle(nodes, random);
        members = nodes;
        members.resize(1 + random() % 3);
        version = random() % 4;
      } else if (const size_t node = random() % node_count;
                 action <= 2 && std::ranges::count(members, node) == 0) {
        (action == 1 ? members.emplace_back() : members[random() % members.size()]) = node;
        ++version;
      } else if (action == 3) {
        std::ranges::shuffle(nodes, random);
        for (size_t index = 0; index < 3; ++index) {
          cluster.disconnect_node(nodes[index], {nodes[3], nodes[4], nodes[5]});
        }
      } else if (action <= 5) {
        cluster.restore_links();
      }
      const uint64_t restart_percent = random() % 3 == 0 ? random() % 150 : 0;
      for (size_t node = 0; node < node_count; ++node) {
        if (random() % 4 != 0) {
          cluster.reload_members(node, version, members);
        }
        if (random() % 100 < restart_percent) {
          cluster.restart_node(node);
        }
      }
      cluster.run_for(random() % 2 == 0 ? 4s : 1ms * (random() % 100));
      const Bytes ticket =
          cluster.get_history(ticket_requests[step - random() % std::min(step + 1, 3U)]).ticket;
      if (!ticket.empty()) {
        cluster.claim_stream(random() % node_count, stream, ticket, step);
      }
      ticket_requests.push_back(cluster.request_ticket(random() % node_count, stream));
      cluster.run_for(1ms * (random() % 200));
    }

    cluster.restore_links();
    for (size_t node = 0; node < node_count; ++node) {
      cluster.stop_node(node);
      cluster.reload_members(node, version, members);
    }
    cluster.run_for(1s);
    for (const size_t node : nodes) {
      cluster.restart_node(node);
      cluster.run_for(1ms * (random() % 3000));
    }
    ASSERT_TRUE(cluster.run_until_ready());
    EXPECT_TRUE(cluster.run_until_accepted(
        cluster.claim_stream(0, stream, cluster.obtain_ticket(0, stream), 0)));
    EXPECT_EQ(cluster.get_metric(0, "registrar_cell_version"), version);
    ASSERT_THAT(cluster.get_violations(), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace zephyr
