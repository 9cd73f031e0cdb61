#include "known_issue.h"
#include "session/session_fixture.h"

namespace zephyr {
namespace {

class ModerationTest : public SessionFixture {
 protected:
  using Reply = std::shared_ptr<std::optional<Result<ModerationResult>>>;

  static constexpr uint64_t ban_end_s = 2000;

  ModerationTest() : SessionFixture({.get_wall_time = [](TimePoint) { return wall_time; }}) {
    wall_time = WallTime(1000s);
  }

  Reply start_moderation(size_t node, bool stops_stream, std::optional<uint64_t> end_time_s) {
    const auto reply = std::make_shared<Reply::element_type>();
    cluster_.get_sessions(node).moderate_stream(
        {StreamName::parse(stream).value(), stops_stream, end_time_s},
        [reply](const Result<ModerationResult>& result) { *reply = result; },
        cluster_.get_node_time(node));
    return reply;
  }

  Result<ModerationResult> await_reply(const Reply& reply) {
    EXPECT_TRUE(cluster_.run_until([&] { return reply->has_value(); }));
    return reply->value();
  }

  Result<ModerationResult> stop_stream(std::optional<uint64_t> end_time_s = std::nullopt) {
    return await_reply(start_moderation(third_edge, true, end_time_s));
  }
  Result<ModerationResult> lift_ban() {
    return await_reply(start_moderation(third_edge, false, 0));
  }

  /// Returns nothing if the request gets a ticket.
  std::optional<CloseReason> find_ticket_refusal() {
    const PublisherId publisher = cluster_.request_ticket(second_edge, stream);
    EXPECT_TRUE(cluster_.run_until([&] {
      return find_close_reason(publisher) || !cluster_.get_history(publisher).ticket.empty();
    }));
    return find_close_reason(publisher);
  }

  std::optional<CloseReason> find_claim_refusal(uint32_t attempt) {
    const PublisherId publisher = start_claim(second_edge, attempt);
    cluster_.run_for(1s);
    return find_close_reason(publisher);
  }

  static inline WallTime wall_time;
};

TEST_F(ModerationTest, StopClosesTheSessionAndVoidsItsTicket) {
  const PublisherId publisher = establish_session(first_edge, 0);
  ASSERT_TRUE(stop_stream());
  EXPECT_EQ(find_close_reason(publisher), CloseReason::stopped);
  EXPECT_EQ(find_claim_refusal(UINT32_MAX), CloseReason::stopped);
  EXPECT_EQ(cluster_.get_state(registrar_a, stream), StreamState::ended);
  ticket_ = cluster_.obtain_ticket(first_edge, stream);
  EXPECT_TRUE(keeps_lease_for(establish_session(first_edge, 0), 20s));
}

TEST_F(ModerationTest, RegistrarThatMissedAStopLearnsItDuringTheNextBroadcast) {
  establish_session(first_edge, 0);
  cluster_.disconnect_node(third_edge, {registrar_a});
  const uint64_t generation = stop_stream().value().generation;
  ticket_ = cluster_.obtain_ticket(first_edge, stream);
  establish_session(first_edge, 0);
  cluster_.restore_links();
  cluster_.run_for(2s);
  for (const size_t registrar : {registrar_a, registrar_b}) {
    const StreamRecord record =
        cluster_.get_sessions(registrar).find_record(StreamName::parse(stream).value()).value();
    EXPECT_GT(record.epoch.generation, generation);
    EXPECT_EQ(record.stop_generation, generation);
  }
}

TEST_F(ModerationTest, StopWaitsForTheLeaseOfAnIsolatedEdge) {
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.isolate_node(first_edge);
  ASSERT_TRUE(stop_stream());
  EXPECT_FALSE(cluster_.has_lease(publisher));
  cluster_.restore_links();
  EXPECT_FALSE(cluster_.run_until([&] { return cluster_.has_lease(publisher); }, 2s));
  EXPECT_EQ(find_close_reason(publisher), CloseReason::stopped);
}

TEST_F(ModerationTest, StopFailsWithoutAQuorum) {
  cluster_.disconnect_node(third_edge, {registrar_a, registrar_b});
  EXPECT_THAT(stop_stream(ban_end_s).error().message, testing::HasSubstr("no quorum"));
}

TEST_F(ModerationTest, BanLastsUntilItsEndThroughAStopWithoutABan) {
  EXPECT_EQ(stop_stream(ban_end_s).value().ban_end_time_s, ban_end_s);
  EXPECT_EQ(stop_stream().value().ban_end_time_s, ban_end_s);
  wall_time = WallTime(1s * (ban_end_s - 1));
  EXPECT_EQ(find_ticket_refusal(), CloseReason::stopped);
  wall_time += 1s;
  EXPECT_EQ(find_ticket_refusal(), std::nullopt);
}

TEST_F(ModerationTest, BanVoidsATicketThatOvertakesItsStop) {
  const Reply reply = start_moderation(third_edge, true, ban_end_s);
  cluster_.run_for(15ms);
  cluster_.pause_node(third_edge, 200ms);
  ticket_ = cluster_.obtain_ticket(second_edge, stream);
  ASSERT_TRUE(await_reply(reply));
  EXPECT_EQ(find_claim_refusal(0), CloseReason::stopped);
}

TEST_F(ModerationTest, MemberThatMissedTheBanDoesNotHideIt) {
  cluster_.isolate_node(registrar_c);
  ASSERT_TRUE(stop_stream(ban_end_s));
  cluster_.stop_node(third_edge);
  cluster_.restore_links();
  cluster_.stop_node(registrar_a);
  EXPECT_EQ(find_ticket_refusal(), CloseReason::stopped);
}

TEST_F(ModerationTest, MemberThatMissedTheLiftingDoesNotKeepTheBan) {
  ASSERT_TRUE(stop_stream(ban_end_s));
  cluster_.run_for(100ms);
  cluster_.isolate_node(registrar_c);
  ASSERT_TRUE(lift_ban());
  cluster_.restore_links();
  cluster_.stop_node(registrar_a);
  EXPECT_EQ(find_ticket_refusal(), std::nullopt);
}

TEST_F(ModerationTest, KnownIssueUnansweredLiftingKeepsALaterBan) {
  cluster_.isolate_node(first_edge);
  const Reply lifting = start_moderation(first_edge, false, 0);
  cluster_.run_for(1500ms);
  ASSERT_TRUE(stop_stream(ban_end_s));
  ASSERT_EQ(find_ticket_refusal(), CloseReason::stopped);
  cluster_.restore_links();
  ASSERT_TRUE(cluster_.run_until([&] { return lifting->has_value(); }));
  const std::optional<CloseReason> refusal = find_ticket_refusal();
  expect_known_issue([&] { EXPECT_EQ(refusal, CloseReason::stopped); });
}

TEST_F(ModerationTest, LiftingAndReadingLeaveTheSessionRunning) {
  const PublisherId publisher = establish_session(first_edge, 0);
  ASSERT_TRUE(lift_ban());
  EXPECT_EQ(await_reply(start_moderation(third_edge, false, {})).value().ban_end_time_s, 0);
  EXPECT_TRUE(keeps_lease_for(publisher, 2s));
}

TEST_F(ModerationTest, BanSurvivesAColdStartAndTheReplacementOfEveryMember) {
  ASSERT_TRUE(stop_stream(ban_end_s));
  for (size_t node = 0; node <= third_edge; ++node) {
    cluster_.restart_node(node);
  }
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(find_ticket_refusal(), CloseReason::stopped);
  for (const uint32_t step : {1, 2, 3}) {
    for (size_t node = 0; node <= third_edge; ++node) {
      cluster_.reload_members(node, 10 + step, {step, step + 1, step + 2});
    }
    cluster_.run_for(5s);
  }
  ASSERT_EQ(cluster_.get_cell(second_edge).members.front().site, SiteId{3});
  EXPECT_EQ(find_ticket_refusal(), CloseReason::stopped);
}

TEST_F(ModerationTest, SimultaneousBansAllSucceedAgainstAnIsolatedEdge) {
  establish_session(first_edge, 0);
  cluster_.isolate_node(first_edge);
  std::vector<Reply> replies;
  for (size_t index = 0; index < 40; ++index) {
    replies.push_back(start_moderation(index % 2 == 0 ? second_edge : third_edge, true, ban_end_s));
    cluster_.run_for(1ms * (index % 7));
  }
  for (const Reply& reply : replies) {
    EXPECT_TRUE(await_reply(reply));
  }
}

TEST_F(ModerationTest, StartTimeStaysThroughAReconnect) {
  establish_session(first_edge, 0);
  wall_time += 60s;
  const PublisherId resumed = establish_session(second_edge, 1);
  EXPECT_EQ(cluster_.get_sessions(second_edge).get_start_time_s(resumed), 1000);
  ticket_ = cluster_.obtain_ticket(first_edge, stream);
  const PublisherId restarted = establish_session(first_edge, 0);
  EXPECT_EQ(cluster_.get_sessions(first_edge).get_start_time_s(restarted), 1060);
}

}  // namespace
}  // namespace zephyr
