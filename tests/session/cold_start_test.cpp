// Cells that start without a running quorum, with intact, stale, empty and damaged disks.

#include "known_issue.h"
#include "session/incarnation.h"
#include "session/session_fixture.h"

namespace zephyr {
namespace {

const std::vector<size_t> every_node{0, 1, 2, 3, 4, 5};

class ColdStartTest : public SessionFixture {
 protected:
  /// Leaves `ticket_` superseded by `newest_ticket_`, which `registrar_c` and `backups_` lack.
  void SetUp() override {
    SessionFixture::SetUp();
    cluster_.close_publisher(establish_session(first_edge, 1), /*ends_stream=*/false);
    cluster_.run_for(2s);
    for (const size_t node : every_node) {
      backups_.push_back(cluster_.get_disk(node).get_snapshot());
    }
    cluster_.isolate_node(registrar_c);
    newest_ticket_ = cluster_.obtain_ticket(first_edge, stream);
    ASSERT_TRUE(
        cluster_.run_until_accepted(cluster_.claim_stream(first_edge, stream, newest_ticket_, 1)));
    cluster_.restart_node(first_edge);
    cluster_.run_for(2s);
    cluster_.restore_links();
  }

  /// The cluster verifies that the generation exceeds the earlier ones of `name`.
  uint64_t start_broadcast(size_t edge = second_edge, std::string_view name = stream) {
    const PublisherId publisher =
        cluster_.claim_stream(edge, name, cluster_.obtain_ticket(edge, name), 1);
    EXPECT_TRUE(cluster_.run_until_accepted(publisher));
    return cluster_.get_history(publisher).epoch.value_or(Epoch{}).generation;
  }

  void restart_nodes(const std::vector<size_t>& nodes) {
    for (const size_t node : nodes) {
      cluster_.restart_node(node);
    }
  }

  void replace_disk(size_t node, const MemoryKeyValueStore::Entries& entries) {
    cluster_.stop_node(node);
    cluster_.get_disk(node).restore_snapshot(entries);
  }

  /// Returns the reason for the refusal of `ticket`, or nothing if it resumes.
  std::optional<CloseReason> resume_broadcast(const Bytes& ticket) {
    const PublisherId publisher = cluster_.claim_stream(second_edge, stream, ticket, ++attempt_);
    cluster_.run_for(6s);
    return cluster_.has_lease(publisher) ? std::nullopt : find_close_reason(publisher);
  }

  void expect_reset() {
    ASSERT_TRUE(cluster_.run_until_ready());
    EXPECT_EQ(resume_broadcast(ticket_), CloseReason::rejected);
    EXPECT_EQ(resume_broadcast(newest_ticket_), CloseReason::rejected);
  }

  const MemoryKeyValueStore::Entries damaged_disk_{{std::string(metadata_loss_key), {}}};
  std::vector<MemoryKeyValueStore::Entries> backups_;
  Bytes newest_ticket_;
  uint32_t attempt_ = 1;
};

TEST(IncarnationTest, OrdersGenerationsAfterWallClocksAndBelowTwoToThe53) {
  constexpr uint64_t year_2100_ms = 4'102'444'800'000;
  EXPECT_EQ(get_next_incarnation(year_2100_ms), 1);
  EXPECT_GT(get_incarnation_floor(1), year_2100_ms);
  EXPECT_EQ(get_incarnation(get_incarnation_floor(7)), 7);
  EXPECT_EQ(get_incarnation(get_incarnation_floor(7) - 1), 6);
  EXPECT_EQ(get_next_incarnation(UINT64_MAX), max_incarnation);
  EXPECT_EQ(get_incarnation_floor(max_incarnation) + (uint64_t{1} << 32), uint64_t{1} << 53);
}

TEST_F(ColdStartTest, KeepsTheIncarnationIfOneMemberRecoversFromTheOthers) {
  cluster_.stop_node(third_edge);
  replace_disk(registrar_a, damaged_disk_);
  cluster_.restart_node(registrar_a);
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(start_broadcast(), 3);
  EXPECT_EQ(start_broadcast(second_edge, "other"), 1);
}

TEST_F(ColdStartTest, KeepsTheTicketsOfIntactDisksWhileANodeIsDown) {
  cluster_.stop_node(third_edge);
  for (uint64_t incarnation = 1; incarnation <= 2; ++incarnation) {
    restart_nodes({registrar_a, registrar_b, registrar_c});
    ASSERT_TRUE(cluster_.run_until_ready());
    EXPECT_EQ(resume_broadcast(ticket_), CloseReason::superseded);
    EXPECT_EQ(resume_broadcast(newest_ticket_), std::nullopt);
    EXPECT_EQ(start_broadcast(second_edge, "other"), get_incarnation_floor(incarnation) + 1);
  }
}

TEST_F(ColdStartTest, KeepsTheTicketsIfEachMemberHasRecoveredFromAnEarlierLoss) {
  // This witness keeps the counters of the first disks.
  cluster_.stop_node(third_edge);
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    replace_disk(registrar, {});
    cluster_.restart_node(registrar);
    ASSERT_TRUE(cluster_.run_until_ready());
    cluster_.run_for(100ms);
  }
  restart_nodes(every_node);
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(resume_broadcast(newest_ticket_), std::nullopt);
}

TEST_F(ColdStartTest, IgnoresADeclarationWhileTheCellHasARunningQuorum) {
  cluster_.restart_node(registrar_a, 9);
  ASSERT_TRUE(cluster_.run_until_ready());
  restart_nodes({registrar_b, registrar_c});
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(resume_broadcast(newest_ticket_), std::nullopt);
}

TEST_F(ColdStartTest, RepeatsNoGenerationAfterAnUndeclaredRestoreOfEveryNode) {
  for (const size_t node : every_node) {
    replace_disk(node, backups_[node]);
  }
  restart_nodes(every_node);
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(resume_broadcast(newest_ticket_), CloseReason::rejected);
  EXPECT_EQ(start_broadcast(), get_incarnation_floor(1) + 1);
}

// These inputs equal those of a restart with intact disks; see journal/incarnations.md.
TEST(LoneRelayTest, KnownIssueRefusesTheSupersededTicketAfterABlockSnapshot) {
  constexpr std::string_view stream = "show";
  SessionCluster cluster(1, 1);
  ASSERT_TRUE(cluster.run_until_ready());
  const Bytes ticket = cluster.obtain_ticket(0, stream);
  const MemoryKeyValueStore::Entries snapshot = cluster.get_disk(0).get_snapshot();
  ASSERT_TRUE(cluster.run_until_accepted(
      cluster.claim_stream(0, stream, cluster.obtain_ticket(0, stream), 1)));
  cluster.stop_node(0);
  cluster.get_disk(0).restore_snapshot(snapshot);
  cluster.restart_node(0);
  const bool is_accepted = cluster.run_until_accepted(cluster.claim_stream(0, stream, ticket, 1));
  expect_known_issue([&] { EXPECT_FALSE(is_accepted); });
}

TEST_F(ColdStartTest, RefusesEveryTicketAfterADeclaredRestoreOfEveryNode) {
  for (const size_t node : every_node) {
    replace_disk(node, backups_[node]);
  }
  restart_nodes(every_node);
  cluster_.restart_node(registrar_b, 5);
  expect_reset();
  EXPECT_EQ(start_broadcast(), get_incarnation_floor(5) + 1);
}

TEST_F(ColdStartTest, RefusesEveryTicketAfterEveryDiskHasBeenErased) {
  for (const size_t node : every_node) {
    replace_disk(node, {});
  }
  restart_nodes(every_node);
  expect_reset();
}

TEST_F(ColdStartTest, TakesTheCopyOfAnotherMembersDiskForEmpty) {
  for (const size_t registrar : {registrar_b, registrar_c}) {
    replace_disk(registrar, cluster_.get_disk(registrar_a).get_snapshot());
  }
  restart_nodes({registrar_b, registrar_c});
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(resume_broadcast(newest_ticket_), CloseReason::rejected);
}

TEST_F(ColdStartTest, ContinuesWithoutAMemberOnceTheLossIsDeclared) {
  cluster_.stop_node(registrar_b);
  replace_disk(registrar_a, {});
  cluster_.restart_node(registrar_a);
  ASSERT_FALSE(cluster_.run_until_ready());
  cluster_.restart_node(registrar_a, 1);
  expect_reset();
  EXPECT_EQ(start_broadcast(), get_incarnation_floor(1) + 1);
}

TEST_F(ColdStartTest, FollowsTheDeclarationOfAMemberThatHasSentItsRecoveredState) {
  cluster_.stop_node(registrar_c);
  cluster_.restart_node(registrar_b);
  ASSERT_FALSE(cluster_.run_until_ready());
  cluster_.restart_node(registrar_a, 5);
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(start_broadcast(), get_incarnation_floor(5) + 1);
}

TEST_F(ColdStartTest, GenerationRisesWhileNoReachableNodeKnowsThePreviousOne) {
  const auto lose_quorum_and_declare = [&](uint64_t incarnation) {
    for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
      replace_disk(registrar, damaged_disk_);
    }
    restart_nodes({registrar_a, registrar_b, registrar_c});
    ASSERT_FALSE(cluster_.run_until_ready());
    EXPECT_EQ(cluster_.get_metric(registrar_a, "registrar_quorum_lost"), 1);
    cluster_.restart_node(registrar_c, incarnation);
    ASSERT_TRUE(cluster_.run_until_ready());
  };
  cluster_.stop_node(second_edge);
  cluster_.stop_node(third_edge);
  lose_quorum_and_declare(1);
  start_broadcast(first_edge);
  const uint64_t earlier_generation = start_broadcast(first_edge);

  cluster_.stop_node(first_edge);
  lose_quorum_and_declare(2);
  cluster_.restart_node(second_edge);
  EXPECT_GT(start_broadcast(second_edge), earlier_generation);
}

TEST(SoleMemberTest, ResetsItsCellWhenALateWitnessShowsARollback) {
  constexpr size_t registrar = 0;
  constexpr size_t witness = 1;
  constexpr size_t absent_node = 2;
  SessionCluster cluster(3, 1);
  ASSERT_TRUE(cluster.run_until_ready());
  const Bytes ticket = cluster.obtain_ticket(registrar, "show");
  const MemoryKeyValueStore::Entries backup = cluster.get_disk(registrar).get_snapshot();
  // This node answers first, and has not witnessed the later commit.
  cluster.stop_node(absent_node);
  cluster.obtain_ticket(registrar, "show");
  cluster.run_for(2s);
  cluster.stop_node(witness);
  cluster.stop_node(registrar);
  cluster.get_disk(registrar).restore_snapshot(backup);
  cluster.restart_node(registrar);
  cluster.restart_node(absent_node);
  const PublisherId early_publisher = cluster.claim_stream(registrar, "show", ticket, 1);
  ASSERT_TRUE(cluster.run_until_accepted(early_publisher));

  cluster.restart_node(witness);
  EXPECT_FALSE(cluster.run_until_accepted(cluster.claim_stream(witness, "show", ticket, 2)));
  EXPECT_EQ(cluster.get_history(early_publisher).closure.value().reason, CloseReason::rejected);
  EXPECT_TRUE(cluster.run_until_accepted(
      cluster.claim_stream(witness, "show", cluster.obtain_ticket(witness, "show"), 1)));
  EXPECT_THAT(cluster.get_violations(), testing::IsEmpty());
}

TEST(SoleMemberTest, WaitsForAnotherNodeAfterEveryBoot) {
  constexpr size_t registrar = 0;
  SessionCluster cluster(2, 1);
  ASSERT_TRUE(cluster.run_until_ready());
  const Bytes ticket = cluster.obtain_ticket(registrar, "show");
  cluster.isolate_node(registrar);
  cluster.restart_node(registrar);
  EXPECT_FALSE(cluster.run_until_ready());
  EXPECT_EQ(cluster.get_metric(registrar, "registrar_quorum_lost"), 1);
  cluster.restore_links();
  EXPECT_TRUE(cluster.run_until_accepted(cluster.claim_stream(registrar, "show", ticket, 1)));
  EXPECT_EQ(cluster.get_metric(registrar, "registrar_quorum_lost"), 0);

  cluster.isolate_node(registrar);
  cluster.restart_node(registrar, /*declared_incarnation=*/5);
  EXPECT_TRUE(cluster.run_until_ready());
}

TEST(SoleMemberTest, WaitsForItsWitnessAfterASlowBoot) {
  SessionCluster cluster(3, 1);
  ASSERT_TRUE(cluster.run_until_ready());
  cluster.disconnect_node(0, {1});
  cluster.restart_node(0);
  cluster.pause_node(0, 60s);
  cluster.run_for(61s);
  EXPECT_FALSE(cluster.get_sessions(0).is_recovered());
  cluster.restore_links();
  EXPECT_TRUE(cluster.run_until_ready());
}

enum class DiskLoss : uint8_t { stale, empty, damaged };

/// `registrar_a` and `registrar_b` lose their disks. `registrar_c` keeps running, or does the same.
class LostQuorumTest : public ColdStartTest,
                       public testing::WithParamInterface<std::tuple<DiskLoss, size_t>> {
 protected:
  void lose_quorum() {
    const auto [loss, member_count] = GetParam();
    for (size_t member = 0; member < member_count; ++member) {
      replace_disk(member, loss == DiskLoss::stale   ? backups_[member]
                           : loss == DiskLoss::empty ? MemoryKeyValueStore::Entries()
                                                     : damaged_disk_);
    }
    for (size_t member = 0; member < member_count; ++member) {
      cluster_.restart_node(member);
    }
  }
};

TEST_P(LostQuorumTest, ResetsTheCellOnceEveryNodeHasAnswered) {
  cluster_.stop_node(third_edge);
  lose_quorum();
  ASSERT_FALSE(cluster_.run_until_ready());
  // A further boot must find the same loss.
  restart_nodes({registrar_a, registrar_b});
  ASSERT_FALSE(cluster_.run_until_ready());
  EXPECT_EQ(resume_broadcast(ticket_), CloseReason::unavailable);
  cluster_.restart_node(third_edge);
  expect_reset();
  EXPECT_EQ(start_broadcast(), get_incarnation_floor(1) + 1);
}

TEST_P(LostQuorumTest, ResetOutlastsTheMembersThatMadeIt) {
  lose_quorum();
  ASSERT_TRUE(cluster_.run_until_ready());
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    replace_disk(registrar, backups_[registrar]);
    cluster_.restart_node(registrar);
    ASSERT_TRUE(cluster_.run_until_ready());
    cluster_.run_for(100ms);
  }
  restart_nodes(every_node);
  expect_reset();
  EXPECT_EQ(start_broadcast(), get_incarnation_floor(2) + 1);
}

INSTANTIATE_TEST_SUITE_P(EachLoss, LostQuorumTest,
                         testing::Combine(testing::Values(DiskLoss::stale, DiskLoss::empty,
                                                          DiskLoss::damaged),
                                          testing::Values(2, 3)));

}  // namespace
}  // namespace zephyr
