// Which broadcasts continue after their cell has lost a quorum of its disks.

#include <gmock/gmock.h>

#include "known_issue.h"
#include "session/session_cluster.h"

namespace zephyr {
namespace {

struct CellLoss {
  size_t member_count = 0;
  size_t lost_count = 0;
};

class SurvivorTest : public testing::TestWithParam<CellLoss> {
 protected:
  static constexpr size_t first_member = 0;
  static constexpr size_t first_edge = 3;
  static constexpr size_t second_edge = 4;
  static constexpr size_t third_edge = 5;
  static constexpr std::string_view stream = "home.phone";
  static constexpr Duration resume_window = 60s;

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

  void lose_quorum(Duration outage = 0s) {
    for (size_t member = 0; member < GetParam().lost_count; ++member) {
      cluster_.stop_node(member);
      cluster_.get_disk(member).restore_snapshot({});
    }
    cluster_.restore_links();
    cluster_.run_for(outage);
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

  SessionCluster cluster_{
      6,
      GetParam().member_count,
      {.resume_window = resume_window, .max_request_count = 8, .max_page_bytes = 1}};
  std::vector<Bytes> tickets_;
  uint32_t attempt_ = 1;
};

TEST_P(SurvivorTest, RunningSessionsContinueWithoutAReconnect) {
  const std::array publishers{start_broadcast(first_edge), start_broadcast(first_edge, "other")};
  cluster_.run_for(3 * resume_window);
  lose_quorum();
  cluster_.run_for(30s);
  for (const PublisherId publisher : publishers) {
    EXPECT_TRUE(cluster_.has_lease(publisher));
  }
  start_broadcast(second_edge);
  EXPECT_EQ(cluster_.get_history(publishers[0]).closure.value().reason, CloseReason::superseded);
}

TEST_P(SurvivorTest, ResumesOnlyTheNewestTicketAfterAnOutage) {
  supersede_isolated_session(second_edge);
  lose_quorum(30s);
  EXPECT_NE(resume_broadcast(tickets_[0]), std::nullopt);
  EXPECT_EQ(resume_broadcast(tickets_[1]), std::nullopt);
  for (size_t member = 0; member < GetParam().member_count; ++member) {
    EXPECT_EQ(cluster_.get_sessions(member).find_record(*StreamName::parse(stream))->epoch.attempt,
              attempt_);
    cluster_.restart_node(member);
  }
  EXPECT_EQ(resume_broadcast(tickets_[1]), std::nullopt);
}

TEST_P(SurvivorTest, ResumesTheBroadcastOfALostMembersOwnEdge) {
  start_broadcast(first_member);
  lose_quorum(30s);
  EXPECT_EQ(resume_broadcast(tickets_[0]), std::nullopt);
}

TEST_P(SurvivorTest, RefusesALapsedSessionThatWasSupersededAtAnEdgeThatRestarts) {
  supersede_isolated_session(second_edge);
  cluster_.restart_node(second_edge);
  lose_quorum();
  EXPECT_NE(resume_broadcast(tickets_[0]), std::nullopt);
}

TEST_P(SurvivorTest, RefusesALapsedSessionThatWasSupersededAtALostMember) {
  cluster_.close_publisher(supersede_isolated_session(first_member), /*ends_stream=*/true);
  cluster_.run_for(100ms);
  lose_quorum();
  EXPECT_NE(resume_broadcast(tickets_[0]), std::nullopt);
}

TEST_P(SurvivorTest, RefusesALapsedSessionWhoseSuccessorHasLeftTheLogs) {
  cluster_.close_publisher(supersede_isolated_session(second_edge), /*ends_stream=*/true);
  cluster_.run_for(2 * resume_window + 1s);
  EXPECT_EQ(cluster_.get_metric(second_edge, "session_logged_acceptances"), 0);
  lose_quorum();
  EXPECT_NE(resume_broadcast(tickets_[0]), std::nullopt);
}

TEST_P(SurvivorTest, RefusesALapsedSessionWhoseSuccessorAnOverflowHasErased) {
  cluster_.close_publisher(supersede_isolated_session(second_edge), /*ends_stream=*/true);
  for (int index = 0; index < 8; ++index) {
    cluster_.close_publisher(start_broadcast(second_edge, std::to_string(index)), true);
  }
  lose_quorum();
  EXPECT_NE(resume_broadcast(tickets_[0]), std::nullopt);
}

TEST_P(SurvivorTest, RefusesABroadcastThatWasReleasedOrIsOlderThanTheWindow) {
  cluster_.close_publisher(start_broadcast(first_edge), /*ends_stream=*/false);
  cluster_.run_for(100ms);
  lose_quorum();
  EXPECT_EQ(resume_broadcast(tickets_[0]), CloseReason::rejected);
  start_broadcast(first_edge);
  lose_quorum(resume_window);
  EXPECT_EQ(resume_broadcast(tickets_[1]), CloseReason::rejected);
}

TEST_P(SurvivorTest, ResetsWithoutSurvivorsIfALogDoesNotArrive) {
  start_broadcast(first_edge);
  cluster_.set_delay_function([](size_t source, size_t, const session_proto::Message& message) {
    return source == second_edge && message.has_acceptance_page() ? std::nullopt
                                                                  : std::optional(10ms);
  });
  lose_quorum();
  EXPECT_EQ(resume_broadcast(tickets_[0]), CloseReason::rejected);
}

INSTANTIATE_TEST_SUITE_P(Cells, SurvivorTest,
                         testing::Values(CellLoss{1, 1}, CellLoss{3, 2}, CellLoss{3, 3}));

/// The only edge that has logged the successor loses its disk with the cell.
class LostSuccessorLogTest : public SurvivorTest {
 protected:
  void TearDown() override {}
};

TEST_P(LostSuccessorLogTest, KnownIssueRefusesTheSupersededTicket) {
  supersede_isolated_session(second_edge);
  cluster_.stop_node(second_edge);
  cluster_.get_disk(second_edge).restore_snapshot({});
  cluster_.restart_node(second_edge);
  lose_quorum();
  const std::optional<CloseReason> refusal = resume_broadcast(tickets_[0]);
  expect_known_issue([&] { EXPECT_NE(refusal, std::nullopt); });
  // The successor's reconnect ends the superseded publisher again.
  EXPECT_EQ(resume_broadcast(tickets_[1]), std::nullopt);
  EXPECT_EQ(resume_broadcast(tickets_[0]), CloseReason::superseded);
}

INSTANTIATE_TEST_SUITE_P(Cells, LostSuccessorLogTest,
                         testing::Values(CellLoss{1, 1}, CellLoss{3, 3}));

}  // namespace
}  // namespace zephyr
