// No ticket continues after its cell has lost a quorum of its disks: it may have been superseded.

#include <gmock/gmock.h>

#include <numeric>

#include "session/session_cluster.h"

namespace zephyr {
namespace {

struct CellLoss {
  size_t member_count = 0;
  size_t lost_count = 0;
};

class CellResetTest : public testing::TestWithParam<CellLoss> {
 protected:
  static constexpr size_t first_member = 0;
  static constexpr size_t first_edge = 3;
  static constexpr size_t second_edge = 4;
  static constexpr size_t third_edge = 5;
  static constexpr std::string_view stream = "home.phone";

  void SetUp() override { ASSERT_TRUE(cluster_.run_until_ready()); }
  void TearDown() override { EXPECT_THAT(cluster_.get_violations(), testing::IsEmpty()); }

  /// Returns the session, whose ticket is then the last of `tickets_`.
  PublisherId start_broadcast(size_t edge, std::string_view name = stream) {
    tickets_.push_back(cluster_.obtain_ticket(edge, name));
    const PublisherId publisher = cluster_.claim_stream(edge, name, tickets_.back(), 1);
    EXPECT_TRUE(cluster_.run_until_accepted(publisher));
    cluster_.run_for(1500ms);
    return publisher;
  }

  void lose_quorum() {
    for (size_t member = 0; member < GetParam().lost_count; ++member) {
      cluster_.stop_node(member);
      cluster_.get_disk(member).restore_snapshot({});
    }
    cluster_.restore_links();
    for (size_t member = 0; member < GetParam().lost_count; ++member) {
      cluster_.restart_node(member);
    }
  }

  /// Returns the reason for the refusal of `ticket`, or nothing if it resumes.
  std::optional<CloseReason> resume_broadcast(const Bytes& ticket) {
    EXPECT_TRUE(cluster_.run_until_ready());
    const PublisherId publisher = cluster_.claim_stream(third_edge, stream, ticket, ++attempt_);
    cluster_.run_for(6s);
    return cluster_.has_lease(publisher)
               ? std::nullopt
               : std::optional(cluster_.get_history(publisher).closure.value().reason);
  }

  /// Leaves a session at `first_edge` that has not learned of its successor at `edge`.
  PublisherId supersede_isolated_session(size_t edge) {
    start_broadcast(first_edge);
    cluster_.isolate_node(first_edge);
    return start_broadcast(edge);
  }

  SessionCluster cluster_{6, GetParam().member_count, {.max_page_bytes = 1}};
  std::vector<Bytes> tickets_;
  uint32_t attempt_ = 1;
};

TEST_P(CellResetTest, ClosesRunningSessionsWhichCanStartAnew) {
  const PublisherId publisher = start_broadcast(first_edge);
  lose_quorum();
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.get_history(publisher).is_gone; }));
  const PublisherClosed closure = cluster_.get_history(publisher).closure.value();
  EXPECT_EQ(closure.reason, CloseReason::rejected);
  EXPECT_EQ(closure.void_epoch, cluster_.get_history(publisher).epoch);
  EXPECT_TRUE(cluster_.has_lease(start_broadcast(first_edge)));
}

TEST_P(CellResetTest, RefusesALapsedSessionThatWasSupersededAtAnEdgeThatRestarts) {
  supersede_isolated_session(second_edge);
  cluster_.restart_node(second_edge);
  lose_quorum();
  EXPECT_NE(resume_broadcast(tickets_[0]), std::nullopt);
}

TEST_P(CellResetTest, RefusesATicketThatWasSupersededAtAnEdgeThatLosesItsDisk) {
  supersede_isolated_session(second_edge);
  cluster_.stop_node(second_edge);
  cluster_.get_disk(second_edge).restore_snapshot({});
  cluster_.restart_node(second_edge);
  lose_quorum();
  EXPECT_NE(resume_broadcast(tickets_[0]), std::nullopt);
}

TEST_P(CellResetTest, RefusesATicketThatTheLostMembersSupersededDuringAPartition) {
  start_broadcast(first_edge);
  std::vector<size_t> other_nodes(third_edge + 1 - GetParam().lost_count);
  std::iota(other_nodes.begin(), other_nodes.end(), GetParam().lost_count);
  for (size_t member = 0; member < GetParam().lost_count; ++member) {
    cluster_.disconnect_node(member, other_nodes);
  }
  start_broadcast(first_member);
  lose_quorum();
  EXPECT_NE(resume_broadcast(tickets_[0]), std::nullopt);
}

TEST_P(CellResetTest, RefusesABroadcastThatWasReleased) {
  cluster_.close_publisher(start_broadcast(first_edge), /*ends_stream=*/false);
  cluster_.run_for(100ms);
  lose_quorum();
  EXPECT_EQ(resume_broadcast(tickets_[0]), CloseReason::rejected);
}

INSTANTIATE_TEST_SUITE_P(Cells, CellResetTest,
                         testing::Values(CellLoss{1, 1}, CellLoss{3, 2}, CellLoss{3, 3}));

TEST(AcceptanceLogTest, BootErasesTheLogOfRelease040) {
  SessionCluster cluster(1, 1);
  const std::string key = "session/accepted/1/show";
  cluster.get_disk(0).apply_write({key, Bytes(8)});
  cluster.restart_node(0);
  ASSERT_TRUE(cluster.run_until_ready());
  EXPECT_FALSE(cluster.get_disk(0).get_snapshot().contains(key));
}

}  // namespace
}  // namespace zephyr
