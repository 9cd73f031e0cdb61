// The session rules hold while the configuration changes the members of a cell.

#include "session/configured_fixture.h"

namespace zephyr {
namespace {

using testing::HasSubstr;

class CellChangeTest : public ConfiguredFixture {
 protected:
  /// The file of `node` then has a cell of `members`.
  void restart_without_third_site(size_t node, const std::vector<size_t>& members = {registrar_a}) {
    remove_site(cluster_.get_topology(node), registrar_c);
    restart_with_members({node}, members);
  }

  /// Starts a session, and then supersedes its ticket, which stays in `ticket_`.
  void supersede_ticket() {
    establish_session(first_edge, 1);
    const Bytes ticket = cluster_.obtain_ticket(first_edge, stream);
    newest_publisher_ = cluster_.claim_stream(first_edge, stream, ticket, 1);
    ASSERT_TRUE(cluster_.run_until_accepted(newest_publisher_));
  }

  std::optional<CloseReason> claim_with_old_ticket() {
    const PublisherId publisher = start_claim(second_edge, 5);
    EXPECT_FALSE(cluster_.run_until_accepted(publisher));
    return find_close_reason(publisher);
  }

  PublisherId newest_publisher_{};
};

TEST_F(CellChangeTest, MovesEveryMemberWithoutALapse) {
  const PublisherId publisher = establish_session(registrar_a, 0);
  ASSERT_EQ(apply_topology(third_edge, build_topology(third_edge, edges_)), "");
  EXPECT_TRUE(keeps_lease_for(publisher, 12s));
  expect_members(edges_);
  EXPECT_EQ(cluster_.get_cell(registrar_a).version, 5);
  cluster_.stop_node(registrar_b);
  cluster_.stop_node(registrar_c);
  EXPECT_TRUE(keeps_lease_for(publisher, 2s));
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, MemberThatReturnsToItsCellDoesNotCountAsALostDisk) {
  // Each recovery raises the counter that the other nodes witness.
  cluster_.restart_node(registrar_b);
  ASSERT_TRUE(cluster_.run_until_ready());
  establish_session(first_edge, 1);
  for (const size_t member : {third_edge, registrar_b}) {
    const std::vector<size_t> members{registrar_a, member, registrar_c};
    ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, members)), "");
    cluster_.run_for(12s);
    expect_members(members);
  }
  erase_disk(registrar_a);
  for (const size_t node : all_nodes_) {
    cluster_.restart_node(node);
  }
  ASSERT_TRUE(cluster_.run_until_ready());
  establish_session(second_edge, 2);
}

TEST_F(CellChangeTest, MovesASoleMemberWithinTheFrameDeadline) {
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, {registrar_a})), "");
  cluster_.run_for(12s);
  const PublisherId publisher = establish_session(first_edge, 0);
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, {third_edge})), "");
  // The quorum of two needs the newcomer's first vote. The edge holds the frames until then.
  Duration lapse{};
  for (Duration time{}; time < 6s; time += 1ms) {
    cluster_.run_for(1ms);
    lapse += cluster_.has_lease(publisher) ? 0ms : 1ms;
  }
  EXPECT_LT(lapse, 200ms);
  expect_members({third_edge});
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, AddsASecondMemberOnlyAfterTheSilenceOfItsBoot) {
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, {registrar_a})), "");
  cluster_.run_for(12s);
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.stop_node(third_edge);
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, {third_edge})), "");
  cluster_.run_for(3s);
  cluster_.restart_node(third_edge);
  Duration lapse{};
  for (Duration time{}; time < 9s; time += 1ms) {
    cluster_.run_for(1ms);
    lapse += cluster_.has_lease(publisher) ? 0ms : 1ms;
  }
  EXPECT_LT(lapse, 200ms);
  expect_members({third_edge});
}

class LongLeaseTest : public ConfiguredFixture {
 protected:
  LongLeaseTest() : ConfiguredFixture({.lease_margin = 900ms}) {}
};

TEST_F(LongLeaseTest, ASuccessorVotesAloneOnlyAfterTheLeasesOfTheSoleMember) {
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, {registrar_a})), "");
  cluster_.run_for(12s);
  establish_session(first_edge, 0);
  ASSERT_EQ(apply_topology(second_edge, build_topology(second_edge, {third_edge})), "");
  cluster_.isolate_node(first_edge);
  ASSERT_TRUE(cluster_.run_until([&] {
    return cluster_.get_cell(second_edge).members == std::vector{get_node_id(third_edge)};
  }));
  establish_session(second_edge, 1);
}

TEST_F(CellChangeTest, NodesThatRestartWithAnEditedFileProposeIt) {
  const PublisherId publisher = establish_session(registrar_a, 1);
  restart_with_members(edges_, edges_);
  EXPECT_TRUE(keeps_lease_for(publisher, 15s));
  expect_members(edges_);
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, APartitionedNewCellAcceptsNoSession) {
  const PublisherId publisher = establish_session(registrar_a, 0);
  separate_edges();
  restart_with_members(edges_, edges_);
  cluster_.run_for(5s);
  EXPECT_FALSE(cluster_.run_until_accepted(start_claim(second_edge, 1)));
  expect_members(registrars_);
  cluster_.restore_links();
  EXPECT_TRUE(keeps_lease_for(publisher, 15s));
  expect_members(edges_);
}

TEST_F(CellChangeTest, ANodeThatMissedEveryStepFollowsTheCell) {
  cluster_.isolate_node(registrar_c);
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, edges_)), "");
  cluster_.run_for(12s);
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.restore_links();
  EXPECT_TRUE(keeps_lease_for(publisher, 5s));
  expect_members(edges_);
  expect_takeover(registrar_c);
}

TEST_F(CellChangeTest, FormerMembersThatRestartWithTheirOldFileAcceptNoSession) {
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, edges_)), "");
  cluster_.run_for(12s);
  establish_session(first_edge, 0);
  separate_edges();
  restart_with_members(registrars_, registrars_);
  cluster_.run_for(5s);
  EXPECT_FALSE(cluster_.run_until_accepted(start_claim(registrar_a, 1)));
  expect_members(edges_);
}

TEST_F(CellChangeTest, ConsecutiveRestartsReplaceACellWhoseThirdSiteWasRemoved) {
  establish_session(first_edge, 0);
  cluster_.stop_node(registrar_c);
  restart_without_third_site(registrar_a);
  cluster_.run_for(10s);
  restart_without_third_site(registrar_b);
  ASSERT_TRUE(cluster_.run_until_ready());
  expect_takeover(second_edge);
  expect_members({registrar_a});
  EXPECT_EQ(get_document(third_edge).topology.sites.size(), 5);
}

class RemovedMemberTest : public CellChangeTest,
                          public testing::WithParamInterface<std::array<size_t, 3>> {};

TEST_P(RemovedMemberTest, ConsecutiveRestartsReplaceIt) {
  establish_session(third_edge, 0);
  cluster_.stop_node(registrar_c);
  for (const size_t node : GetParam()) {
    restart_without_third_site(node, {registrar_a, registrar_b, first_edge});
    cluster_.run_for(6s);
  }
  ASSERT_TRUE(cluster_.run_until_ready());
  expect_takeover(second_edge);
}

// In the second order, the successor restarts first.
INSTANTIATE_TEST_SUITE_P(RestartOrders, RemovedMemberTest,
                         testing::Values(std::array<size_t, 3>{0, 1, 3},
                                         std::array<size_t, 3>{3, 0, 1}));

TEST_F(CellChangeTest, RemovesTheSiteOfARunningMemberOnlyAfterReplacingIt) {
  const PublisherId publisher = establish_session(first_edge, 0);
  Topology topology = build_topology(first_edge, {registrar_a, registrar_b, third_edge});
  remove_site(topology, registrar_c);
  cluster_.stop_node(third_edge);
  ASSERT_EQ(apply_topology(first_edge, topology), "");
  EXPECT_TRUE(keeps_lease_for(publisher, 5s));
  expect_members(registrars_);
  EXPECT_EQ(get_document(first_edge).topology.sites.size(), 6);
  cluster_.restart_node(third_edge);
  EXPECT_TRUE(keeps_lease_for(publisher, 6s));
  EXPECT_EQ(get_document(first_edge).topology.sites.size(), 5);
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, AddsAMemberWhileAnotherIsDown) {
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.stop_node(registrar_c);
  const std::vector<size_t> members{registrar_a, registrar_b, registrar_c, third_edge};
  ASSERT_TRUE(cluster_.reload_members(first_edge, 2, members));
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.get_cell(first_edge).version == 2; }));
  cluster_.run_for(500ms);
  EXPECT_TRUE(keeps_lease_for(publisher, 6s));
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, TakesNoStepThatLeavesNoQuorum) {
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.run_for(2s);
  cluster_.stop_node(registrar_c);
  ASSERT_TRUE(cluster_.reload_members(first_edge, 2, {registrar_a, third_edge, registrar_c}));
  EXPECT_TRUE(keeps_lease_for(publisher, 4s));
  cluster_.stop_node(third_edge);
  ASSERT_TRUE(
      cluster_.reload_members(first_edge, 2, {registrar_a, registrar_b, registrar_c, third_edge}));
  EXPECT_TRUE(keeps_lease_for(publisher, 4s));
  expect_members(registrars_);
  ASSERT_TRUE(cluster_.reload_members(first_edge, 2, {registrar_a, registrar_b, second_edge}));
  EXPECT_TRUE(keeps_lease_for(publisher, 4s));
  expect_members({registrar_a, registrar_b, second_edge});
}

TEST_F(CellChangeTest, ReplacesADeadMemberWithoutWhichAnotherCannotRecover) {
  cluster_.run_for(2s);
  cluster_.stop_node(registrar_c);
  cluster_.restart_node(registrar_b);
  cluster_.run_for(5s);
  ASSERT_TRUE(cluster_.reload_members(registrar_a, 2, {registrar_a, registrar_b, third_edge}));
  cluster_.run_for(5s);
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, TakesNoStepBeforeTheLastNewcomerHasRecovered) {
  supersede_ticket();
  bool is_transfer_blocked = true;
  cluster_.set_delay_function([&](size_t, size_t, const session_proto::Message& message) {
    return is_transfer_blocked && message.has_state_reply() ? std::nullopt : std::optional(10ms);
  });
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, edges_)), "");
  cluster_.run_for(10s);
  expect_members({registrar_a, registrar_b, registrar_c, first_edge});
  is_transfer_blocked = false;
  cluster_.run_for(10s);
  expect_members(edges_);
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::superseded);
}

TEST_F(CellChangeTest, ShrinkingKeepsAnEntryThatOnlyARemovedMemberShares) {
  cluster_.isolate_node(registrar_a);
  supersede_ticket();
  cluster_.run_for(20s);
  cluster_.restore_links();
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, {registrar_a})), "");
  cluster_.run_for(12s);
  expect_members({registrar_a});
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::superseded);
}

TEST_F(CellChangeTest, RemovesMembersOfOddCellsWithoutALapse) {
  const std::vector<size_t> five_members{0, 1, 2, 3, 4};
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, five_members)), "");
  cluster_.run_for(12s);
  const PublisherId publisher = establish_session(first_edge, 0);
  for (const std::vector<size_t>& members :
       {registrars_, {registrar_a, registrar_b}, {registrar_a}}) {
    start_apply(first_edge, build_topology(first_edge, members));
    EXPECT_TRUE(keeps_lease_for(publisher, 10s));
    expect_members(members);
  }
  expect_takeover(second_edge);
}

/// Replaces `registrar_b` by a node that never recovers, and rolls back `registrar_a`, which shares
/// the newest entry only with `registrar_b`.
class LostDiskDuringReplacementTest : public CellChangeTest {
 protected:
  void SetUp() override {
    CellChangeTest::SetUp();
    backup_ = cluster_.get_disk(registrar_a).get_snapshot();
    replaced_backup_ = cluster_.get_disk(registrar_b).get_snapshot();
    cluster_.set_delay_function([](size_t, size_t destination, const auto& message) {
      return destination == registrar_c || message.has_state_reply() ? std::nullopt
                                                                     : std::optional(10ms);
    });
    supersede_ticket();
  }

  void start_replacement() {
    ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, members_)), "");
    cluster_.run_for(3s);
  }

  void restart_with_stale_disk() {
    cluster_.stop_node(registrar_a);
    cluster_.get_disk(registrar_a).restore_snapshot(backup_);
    for (const size_t node : all_nodes_) {
      cluster_.restart_node(node);
    }
    cluster_.set_delay_function({});
    cluster_.run_for(5s);
  }

  const std::vector<size_t> members_{registrar_a, third_edge, registrar_c};
  MemoryKeyValueStore::Entries backup_;
  MemoryKeyValueStore::Entries replaced_backup_;
};

TEST_F(LostDiskDuringReplacementTest, KeepsTheNewestTicketIfTheReplacedMemberReturns) {
  const Bytes newest_ticket = cluster_.obtain_ticket(first_edge, stream);
  cluster_.stop_node(registrar_b);
  start_replacement();
  expect_members(members_);
  restart_with_stale_disk();
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::superseded);
  ticket_ = newest_ticket;
  establish_session(second_edge, 1);
}

TEST_F(LostDiskDuringReplacementTest, ResetsTheCellIfTheReplacedMemberIsRolledBackToo) {
  cluster_.stop_node(registrar_b);
  start_replacement();
  expect_members(members_);
  cluster_.get_disk(registrar_b).restore_snapshot(replaced_backup_);
  restart_with_stale_disk();
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::rejected);
  expect_takeover(second_edge);
}

TEST_F(LostDiskDuringReplacementTest, CountsTheSuccessorOfAnErasedMemberAsALostDisk) {
  cluster_.stop_node(registrar_b);
  start_replacement();
  expect_members(members_);
  erase_disk(registrar_b);
  restart_with_stale_disk();
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::rejected);
  expect_takeover(second_edge);
}

TEST_F(LostDiskDuringReplacementTest, KeepsTheNewestTicketIfTheReplacedMemberRuns) {
  const Bytes newest_ticket = cluster_.obtain_ticket(first_edge, stream);
  start_replacement();
  restart_with_stale_disk();
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::superseded);
  ticket_ = newest_ticket;
  establish_session(second_edge, 1);
  cluster_.run_for(5s);
  expect_members(members_);
}

class MergedReplacementTest : public LostDiskDuringReplacementTest {
 protected:
  void expect_valid_ticket_after_restart(const std::vector<size_t>& restarted_nodes) {
    const Bytes newest_ticket = cluster_.obtain_ticket(first_edge, stream);
    cluster_.stop_node(registrar_b);
    // `registrar_c` can get the newest entry only by a merge, and the newcomer not at all.
    cluster_.restart_node(first_edge);
    cluster_.set_delay_function([](size_t, size_t destination, const auto& message) {
      const bool is_lost = destination == registrar_c
                               ? message.has_orphans() || message.has_updates()
                               : message.has_state_reply();
      return is_lost ? std::nullopt : std::optional(10ms);
    });
    cluster_.run_for(3s);
    start_replacement();
    expect_members(members_);
    erase_disk(registrar_a);
    for (const size_t node : restarted_nodes) {
      cluster_.restart_node(node);
    }
    cluster_.set_delay_function([](size_t, size_t destination, const auto& message) {
      return destination == third_edge && message.has_state_reply() ? std::nullopt
                                                                    : std::optional(10ms);
    });
    cluster_.run_for(5s);
    EXPECT_EQ(claim_with_old_ticket(), CloseReason::superseded);
    ticket_ = newest_ticket;
    establish_session(second_edge, 1);
  }
};

TEST_F(MergedReplacementTest, KeepsTheTicketsOnceTheOtherMemberHasMergedTheEntries) {
  expect_valid_ticket_after_restart({registrar_a});
}

TEST_F(MergedReplacementTest, KeepsTheTicketsIfThatMemberRestartsToo) {
  expect_valid_ticket_after_restart({registrar_a, registrar_c});
}

TEST_F(CellChangeTest, GrowsFirstIfTheReplacedMemberIsOnlyRestarting) {
  const uint64_t first_version = cluster_.get_cell(first_edge).version;
  cluster_.run_for(3s);
  cluster_.stop_node(registrar_b);
  const std::vector<size_t> members{registrar_a, third_edge, registrar_c};
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, members)), "");
  cluster_.run_for(500ms);
  cluster_.restart_node(registrar_b);
  ASSERT_TRUE(
      cluster_.run_until([&] { return cluster_.get_cell(first_edge).version > first_version; }));
  EXPECT_EQ(cluster_.get_cell(first_edge).members.size(), 4);
  cluster_.run_for(8s);
  expect_members(members);
}

class MergeTest : public CellChangeTest {
 protected:
  /// Removes `registrar_c` while `registrar_a` lacks the newest entry and gets no state.
  void start_blocked_merge(const std::vector<size_t>& members) {
    cluster_.set_delay_function([](size_t, size_t destination, const auto&) {
      return destination == registrar_a ? std::nullopt : std::optional(10ms);
    });
    supersede_ticket();
    cluster_.restart_node(first_edge);
    cluster_.set_delay_function([](size_t, size_t destination, const auto& message) {
      return destination == registrar_a && message.has_state_reply() ? std::nullopt
                                                                     : std::optional(10ms);
    });
    ASSERT_EQ(apply_topology(second_edge, build_topology(second_edge, members)), "");
    cluster_.run_for(6s);
    ASSERT_TRUE(cluster_.get_sessions(registrar_a).is_merging());
  }
};

TEST_F(MergeTest, TakesNoFurtherStepUntilTheEntriesAreMerged) {
  ASSERT_NO_FATAL_FAILURE(start_blocked_merge({registrar_a}));
  EXPECT_EQ(cluster_.get_cell(registrar_a).members.size(), 2);
  cluster_.set_delay_function({});
  cluster_.run_for(3s);
  expect_members({registrar_a});
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::superseded);
}

TEST_F(MergeTest, TakesFromTheRemovedMemberWhatAnotherLosesWithItsDisk) {
  ASSERT_NO_FATAL_FAILURE(start_blocked_merge({registrar_a, registrar_b}));
  erase_disk(registrar_b);
  cluster_.restart_node(registrar_b);
  cluster_.set_delay_function({});
  cluster_.run_for(5s);
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::superseded);
}

TEST_F(MergeTest, RefusesASupersededTicketAfterALostDiskAndARestartOfTheMergingMember) {
  ASSERT_NO_FATAL_FAILURE(start_blocked_merge({registrar_a, registrar_b}));
  erase_disk(registrar_b);
  cluster_.restart_node(registrar_b);
  cluster_.restart_node(registrar_a);
  cluster_.set_delay_function({});
  cluster_.run_for(5s);
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::rejected);
  expect_takeover(second_edge);
}

TEST_F(MergeTest, RefusesASupersededTicketAfterALostDiskAndTheStopOfTheRemovedMember) {
  ASSERT_NO_FATAL_FAILURE(start_blocked_merge({registrar_a, registrar_b}));
  erase_disk(registrar_b);
  cluster_.restart_node(registrar_b);
  cluster_.stop_node(registrar_c);
  cluster_.set_delay_function({});
  cluster_.run_for(5s);
  EXPECT_TRUE(claim_with_old_ticket());
  cluster_.restart_node(registrar_c);
  cluster_.run_for(5s);
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::rejected);
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, HalvesOfACellDoNotEachStartASuccessor) {
  ASSERT_EQ(apply_topology(first_edge, build_topology(first_edge, {registrar_a, first_edge})), "");
  cluster_.run_for(10s);
  separate_edges();
  start_apply(registrar_a, build_topology(registrar_a, {registrar_a}));
  start_apply(first_edge, build_topology(first_edge, {first_edge}));
  cluster_.run_for(6s);
  const PublisherId first_publisher = start_claim(registrar_a, 0);
  const PublisherId second_publisher = start_claim(first_edge, 1);
  cluster_.run_for(1s);
  EXPECT_FALSE(cluster_.has_lease(first_publisher) && cluster_.has_lease(second_publisher));
  cluster_.restore_links();
  cluster_.run_for(6s);
  expect_members({registrar_a});
  expect_takeover(second_edge);
}

TEST_F(CellChangeTest, RestartIgnoresACellThatTwoReplacementsHaveSuperseded) {
  cluster_.run_for(2s);
  cluster_.stop_node(third_edge);
  cluster_.stop_node(registrar_a);
  const std::vector<size_t> members{first_edge, second_edge, registrar_c};
  ASSERT_TRUE(cluster_.reload_members(registrar_c, 3, members));
  cluster_.run_for(10s);
  cluster_.stop_node(registrar_b);
  // A member with an empty disk has no evidence of its own against the edge's cell.
  erase_disk(second_edge);
  for (const size_t node : {third_edge, second_edge, first_edge, registrar_c}) {
    cluster_.restart_node(node);
  }
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.get_cell(second_edge).version == 4; }));
  ASSERT_TRUE(cluster_.run_until_ready());
  expect_takeover(third_edge);
}

TEST_F(CellChangeTest, ResumesTheNewestTicketAfterAnEditDuringAStop) {
  establish_session(first_edge, 1);
  restart_with_members(all_nodes_, edges_);
  cluster_.run_for(15s);
  expect_members(edges_);
  establish_session(second_edge, 2);
}

TEST_F(CellChangeTest, RefusesASupersededTicketWhileEveryFormerMemberIsDown) {
  supersede_ticket();
  for (const size_t registrar : registrars_) {
    cluster_.stop_node(registrar);
  }
  restart_with_members(edges_, edges_);
  EXPECT_FALSE(cluster_.run_until_accepted(start_claim(second_edge, 2), 30s));
  restart_with_members(registrars_, edges_);
  cluster_.run_for(15s);
  expect_members(edges_);
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::superseded);
}

// The down voter may be the only one that knows a decision; see journal/configuration.md.
TEST_F(CellChangeTest, MovesACellAfterAStopOnlyWithEveryVoterThatStays) {
  supersede_ticket();
  cluster_.stop_node(registrar_c);
  restart_with_members({registrar_a, registrar_b, first_edge, second_edge, third_edge}, edges_);
  cluster_.run_for(20s);
  expect_members(registrars_);
  EXPECT_THAT(apply_topology(first_edge, build_topology(first_edge, edges_)),
              HasSubstr("needs all of them, except those that it removes"));

  // The remedy is a change that also removes the voter.
  Topology topology = build_topology(first_edge, edges_);
  remove_site(topology, registrar_c);
  ASSERT_EQ(apply_topology(first_edge, topology), "");
  cluster_.run_for(20s);
  expect_members(edges_);
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::superseded);
}

class RemovedQuorumTest : public CellChangeTest, public testing::WithParamInterface<size_t> {};

TEST_P(RemovedQuorumTest, NeedsForceAndThenRefusesASupersededTicket) {
  cluster_.stop_node(registrar_c);
  supersede_ticket();
  Topology topology = build_topology(first_edge, edges_);
  for (size_t node = 0; node < GetParam(); ++node) {
    remove_site(topology, node);
  }
  EXPECT_THAT(apply_topology(first_edge, topology, true), HasSubstr("site0/0 is running"));
  cluster_.restart_node(registrar_c);
  for (size_t node = 0; node < GetParam(); ++node) {
    cluster_.stop_node(node);
  }
  EXPECT_THAT(apply_topology(first_edge, topology), HasSubstr("--force"));
  ASSERT_EQ(apply_topology(first_edge, topology, true), "");
  cluster_.run_for(6s);
  EXPECT_EQ(claim_with_old_ticket(), CloseReason::rejected);
  // The removed quorum may have accepted a later session.
  EXPECT_FALSE(cluster_.has_lease(newest_publisher_));
  ticket_ = cluster_.obtain_ticket(first_edge, stream);
  establish_session(first_edge, 1);
  cluster_.stop_node(first_edge);
  establish_session(second_edge, 2);
}

INSTANTIATE_TEST_SUITE_P(RemovedMemberCounts, RemovedQuorumTest, testing::Values(2, 3));

TEST_F(CellChangeTest, ChangesTwoSitesWithoutTheSecondOnlyIfForcedToRemoveIt) {
  const Topology six_sites = build_topology(registrar_a, {registrar_a});
  Topology two_sites = six_sites;
  for (const size_t node : {registrar_c, first_edge, second_edge, third_edge}) {
    remove_site(two_sites, node);
  }
  ASSERT_EQ(apply_topology(registrar_a, two_sites), "");
  cluster_.run_for(12s);
  ASSERT_EQ(get_document(registrar_a).topology.sites.size(), 2);
  cluster_.stop_node(registrar_b);
  Topology replacement = six_sites;
  for (const size_t node : {registrar_b, first_edge, second_edge, third_edge}) {
    remove_site(replacement, node);
  }
  EXPECT_THAT(apply_topology(registrar_a, replacement), HasSubstr("site1/0 is not running"));
  EXPECT_THAT(apply_topology(registrar_a, six_sites, true), HasSubstr("site1/0 is not running"));
  EXPECT_EQ(apply_topology(registrar_a, replacement, true), "");
}

TEST_F(CellChangeTest, ReportsTheQuorumOfEachCell) {
  Topology topology = get_document(first_edge).target;
  topology.sites[first_edge].region = "away";
  topology.cells.push_back({"away", 1, {get_node_id(first_edge)}});
  ASSERT_EQ(apply_topology(first_edge, topology), "");
  cluster_.run_for(6s);
  EXPECT_EQ(cluster_.get_metric(second_edge, "registrar_quorum_reachable"), 2);
  cluster_.stop_node(first_edge);
  EXPECT_EQ(cluster_.get_metric(second_edge, "registrar_quorum_reachable"), 1);
  EXPECT_TRUE(cluster_.get_sessions(second_edge).can_reach_quorum());
}

/// The edges start for the first time, cut off from the registrars, as the cell of their file.
class NewCellTest : public CellChangeTest {
 protected:
  void SetUp() override {
    CellChangeTest::SetUp();
    old_publisher_ = establish_session(registrar_a, 0);
    for (const size_t edge : edges_) {
      erase_disk(edge);
    }
    separate_edges();
    restart_with_members(edges_, edges_);
    cluster_.run_for(5s);
    new_publisher_ = start_claim(first_edge, 1);
    cluster_.run_for(1s);
  }

  PublisherId old_publisher_{};
  PublisherId new_publisher_{};
};

TEST_F(NewCellTest, AcceptsNoSessionBeforeItReachesAnOlderNode) {
  ASSERT_TRUE(cluster_.has_lease(old_publisher_));
  EXPECT_FALSE(cluster_.has_lease(new_publisher_));
  const PublisherId request = cluster_.request_ticket(second_edge, stream);
  cluster_.run_for(30s);
  EXPECT_EQ(find_close_reason(request), CloseReason::unavailable);
  EXPECT_EQ(find_close_reason(new_publisher_), CloseReason::unavailable);
}

TEST_F(NewCellTest, JoinsOnceItReachesTheRunningCell) {
  cluster_.restore_links();
  cluster_.run_for(2s);
  expect_members(registrars_);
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
    SessionCluster cluster(node_count, 3, {}, /*has_configuration=*/true);
    ASSERT_TRUE(cluster.run_until_ready());
    std::vector<PublisherId> ticket_requests{cluster.request_ticket(0, stream)};
    cluster.run_for(1s);
    std::vector<size_t> nodes{0, 1, 2, 3, 4, 5};
    std::vector<size_t> members{0, 1, 2};
    const auto apply_members = [&](size_t node) {
      TopologyFile file{.topology = cluster.get_topology(node)};
      file.topology.cells[0].members.clear();
      for (const size_t member : members) {
        file.topology.cells[0].members.push_back({static_cast<SiteId>(member), 0});
      }
      cluster.get_configuration(node).apply_file(
          file, /*is_forced=*/false, [](const auto&) {}, cluster.get_node_time(node));
    };
    for (uint32_t step = 0; step < 40; ++step) {
      const uint64_t action = random() % 8;
      if (action == 0) {
        std::ranges::shuffle(nodes, random);
        members = nodes;
        members.resize(1 + random() % 3);
      } else if (const size_t node = random() % node_count;
                 action <= 2 && std::ranges::count(members, node) == 0) {
        (action == 1 ? members.emplace_back() : members[random() % members.size()]) = node;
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
          cluster.reload_members(node, 1, members);
        }
        if (random() % 100 < restart_percent) {
          cluster.restart_node(node);
        }
      }
      apply_members(random() % node_count);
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
    }
    cluster.run_for(1s);
    for (const size_t node : nodes) {
      cluster.restart_node(node);
      cluster.run_for(1ms * (random() % 3000));
    }
    cluster.run_for(5s);
    apply_members(0);
    ASSERT_TRUE(cluster.run_until(
        [&] {
          return std::ranges::is_permutation(
              cluster.get_cell(0).members, members, {},
              [](NodeId member) { return size_t{std::to_underlying(member.site)}; });
        },
        30s));
    cluster.run_for(100ms);
    ASSERT_TRUE(cluster.run_until_ready());
    EXPECT_TRUE(cluster.run_until_accepted(
        cluster.claim_stream(0, stream, cluster.obtain_ticket(0, stream), 0)));
    ASSERT_THAT(cluster.get_violations(), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace zephyr
