#include "session/entry_table.h"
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

  Reply start_moderation(size_t node, bool stops_stream, std::optional<uint64_t> end_time_s,
                         std::string_view name = stream) {
    const auto reply = std::make_shared<Reply::element_type>();
    cluster_.get_sessions(node).moderate_stream(
        {StreamName::parse(name).value(), stops_stream, end_time_s},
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

  uint64_t read_ban_end(std::string_view name) {
    return await_reply(start_moderation(third_edge, false, {}, name)).value().ban_end_time_s;
  }

  /// Writes `ban` into the stored entry of `stream`.
  void restart_with_stored_ban(size_t registrar, const Ban& ban) {
    cluster_.run_for(100ms);
    cluster_.stop_node(registrar);
    MemoryKeyValueStore& disk = cluster_.get_disk(registrar);
    const auto [key, value] = *disk.get_snapshot().lower_bound(entry_key_prefix);
    session_proto::Entry entry = parse_message<session_proto::Entry>(value).value();
    write_ban(ban, entry);
    disk.apply_write({key, serialize_message(entry)});
    cluster_.restart_node(registrar);
    ASSERT_TRUE(cluster_.run_until_ready());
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

TEST_F(ModerationTest, StopOfALaterBroadcastIsNoStopOfAQueriedEpoch) {
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.isolate_node(first_edge);
  cluster_.run_for(12s);
  ticket_ = cluster_.obtain_ticket(second_edge, stream);
  establish_session(second_edge, 0);
  ASSERT_TRUE(stop_stream());
  cluster_.restore_links();
  cluster_.query_epoch(publisher);
  cluster_.run_for(1s);
  EXPECT_EQ(find_close_reason(publisher), CloseReason::superseded);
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

TEST_F(ModerationTest, UnansweredLiftingKeepsALaterBan) {
  cluster_.isolate_node(first_edge);
  const Reply lifting = start_moderation(first_edge, false, 0);
  cluster_.run_for(1500ms);
  ASSERT_TRUE(stop_stream(ban_end_s));
  ASSERT_EQ(find_ticket_refusal(), CloseReason::stopped);
  cluster_.restore_links();
  EXPECT_FALSE(await_reply(lifting));
  EXPECT_EQ(find_ticket_refusal(), CloseReason::stopped);
}

TEST_F(ModerationTest, LiftingKeepsALaterBanWhicheverMessageIsDelayed) {
  for (Duration pause_start = 0ms; pause_start < 70ms; pause_start += 5ms) {
    // Only one member has this reservation, so the lifting needs a second round.
    cluster_.disconnect_node(second_edge, {registrar_b, registrar_c});
    const PublisherId publisher = cluster_.request_ticket(second_edge, stream);
    cluster_.run_for(50ms);
    cluster_.close_publisher(publisher, /*ends_stream=*/false);
    cluster_.restore_links();
    cluster_.disconnect_node(third_edge, {registrar_a});
    const Reply lifting = start_moderation(first_edge, false, 0);
    cluster_.run_for(pause_start);
    cluster_.pause_node(first_edge, 1s);
    cluster_.run_for(300ms);
    ASSERT_TRUE(stop_stream(ban_end_s));
    cluster_.restore_links();
    std::ignore = await_reply(lifting);
    ASSERT_EQ(find_ticket_refusal(), CloseReason::stopped) << to_milliseconds(pause_start);
    ASSERT_TRUE(lift_ban());
    cluster_.run_for(1s);
  }
}

TEST_F(ModerationTest, UnansweredBanReplacesNoLaterRequest) {
  for (const uint64_t later_end_s : {uint64_t{0}, ban_end_s + 600}) {
    cluster_.isolate_node(first_edge);
    const Reply delayed = start_moderation(first_edge, true, ban_end_s);
    cluster_.run_for(1s);
    ASSERT_TRUE(later_end_s == 0 ? lift_ban() : stop_stream(later_end_s));
    cluster_.restore_links();
    EXPECT_FALSE(await_reply(delayed));
    EXPECT_EQ(read_ban_end(stream), later_end_s);
  }
}

TEST_F(ModerationTest, UnansweredStopKeepsALaterBroadcast) {
  cluster_.isolate_node(third_edge);
  const Reply stop = start_moderation(third_edge, true, std::nullopt);
  cluster_.run_for(1s);
  ticket_ = cluster_.obtain_ticket(first_edge, stream);
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.restore_links();
  EXPECT_FALSE(await_reply(stop));
  EXPECT_TRUE(keeps_lease_for(publisher, 2s));
}

TEST_F(ModerationTest, SecondRoundOfAStopFailsBesideALaterTicketOnlyIfItIsDelayed) {
  cluster_.set_path_delay(125ms);
  for (const Duration pause_duration : {0ms, 1500ms}) {
    cluster_.run_for(3s);
    // Only one member has this reservation, so the stop needs a second round.
    cluster_.disconnect_node(second_edge, {registrar_b, registrar_c});
    const PublisherId publisher = cluster_.request_ticket(second_edge, stream);
    cluster_.run_for(300ms);
    cluster_.close_publisher(publisher, /*ends_stream=*/false);
    cluster_.restore_links();
    cluster_.disconnect_node(third_edge, {registrar_c});
    const Reply stop = start_moderation(third_edge, true, std::nullopt);
    cluster_.run_for(200ms);
    cluster_.pause_node(third_edge, pause_duration);
    cluster_.run_for(pause_duration / 2);
    cluster_.request_ticket(first_edge, stream);
    EXPECT_EQ(await_reply(stop).has_value(), pause_duration == 0ms);
    cluster_.restore_links();
  }
}

TEST_F(ModerationTest, ReadCountsConflictsFromTheArrivalOfItsRequest) {
  const auto read_generation = [&](TimePoint arrival_time) {
    const auto reply = std::make_shared<Reply::element_type>();
    cluster_.get_sessions(third_edge)
        .moderate_stream(
            {.name = StreamName::parse(stream).value(),
             .stops_stream = false,
             .reads_generation = true,
             .request_arrival_time = arrival_time},
            [reply](const Result<ModerationResult>& result) { *reply = result; },
            cluster_.get_node_time(third_edge));
    return await_reply(reply);
  };
  establish_session(first_edge, 0);
  cluster_.run_for(1s);
  const TimePoint arrival_time = cluster_.get_node_time(third_edge);
  // Longer than `quorum_timeout`, which counts from the read.
  cluster_.run_for(6s);
  const ModerationResult result = read_generation(arrival_time).value();
  EXPECT_EQ(result.generation, 1);
  EXPECT_TRUE(result.is_generation_reported);
  ticket_ = cluster_.obtain_ticket(first_edge, stream);
  establish_session(first_edge, 0);
  EXPECT_FALSE(read_generation(arrival_time));
}

TEST_F(ModerationTest, ReadYieldsNoGenerationThatIsLaterThanItsArrival) {
  const auto start_read = [&] {
    const auto reply = std::make_shared<Reply::element_type>();
    cluster_.get_sessions(third_edge)
        .moderate_stream(
            {.name = StreamName::parse(stream).value(),
             .stops_stream = false,
             .reads_generation = true},
            [reply](const Result<ModerationResult>& result) { *reply = result; },
            cluster_.get_node_time(third_edge));
    return reply;
  };
  EXPECT_EQ(await_reply(start_read()).value().generation, 0);
  establish_session(first_edge, 0);
  EXPECT_EQ(await_reply(start_read()).value().generation, 1);
  cluster_.isolate_node(third_edge);
  const Reply delayed_read = start_read();
  const Reply delayed_ban_read = start_moderation(third_edge, false, {});
  cluster_.run_for(1s);
  ticket_ = cluster_.obtain_ticket(first_edge, stream);
  establish_session(first_edge, 0);
  cluster_.restore_links();
  EXPECT_FALSE(await_reply(delayed_read));
  EXPECT_TRUE(await_reply(delayed_ban_read));
  EXPECT_EQ(await_reply(start_read()).value().generation, 2);
}

TEST_F(ModerationTest, DelayedRequestsSucceedWithoutALaterConflictingOne) {
  const PublisherId publisher = establish_session(first_edge, 0);
  for (const std::optional<uint64_t> end_time_s : {std::optional<uint64_t>(), {ban_end_s}, {0}}) {
    cluster_.isolate_node(second_edge);
    const Reply delayed = start_moderation(second_edge, end_time_s != 0, end_time_s);
    cluster_.run_for(1s);
    // The backend repeats the request at another node.
    ASSERT_TRUE(await_reply(start_moderation(third_edge, end_time_s != 0, end_time_s)));
    cluster_.restore_links();
    EXPECT_TRUE(await_reply(delayed));
  }
  EXPECT_EQ(find_close_reason(publisher), CloseReason::stopped);
}

TEST_F(ModerationTest, BanStaysWithItsNameThroughACommitOfSeveralNames) {
  ASSERT_TRUE(stop_stream(ban_end_s));
  std::vector<std::string> names;
  for (int index = 0; index < 20; ++index) {
    cluster_.obtain_ticket(first_edge, names.emplace_back(fmt::format("home.user{}", index)));
  }
  // The recovery of an empty disk commits all names together.
  cluster_.stop_node(registrar_a);
  cluster_.get_disk(registrar_a).restore_snapshot({});
  for (int boot = 0; boot < 2; ++boot) {
    cluster_.restart_node(registrar_a);
    ASSERT_TRUE(cluster_.run_until_ready());
  }
  cluster_.stop_node(registrar_c);
  for (const std::string& name : names) {
    EXPECT_EQ(read_ban_end(name), 0) << name;
  }
  EXPECT_EQ(read_ban_end(stream), ban_end_s);
}

TEST_F(ModerationTest, LiftsABanThatRelease040CopiedFromAnotherName) {
  restart_with_stored_ban(registrar_a, {.generation = 50, .end_time_s = ban_end_s});
  cluster_.stop_node(registrar_c);
  ASSERT_EQ(find_ticket_refusal(), CloseReason::stopped);
  EXPECT_EQ(lift_ban().value().ban_end_time_s, 0);
  EXPECT_EQ(find_ticket_refusal(), std::nullopt);
}

TEST_F(ModerationTest, BanOverridesACopiedLiftingOfAMemberOutsideItsQuorum) {
  restart_with_stored_ban(registrar_a, {.generation = 50});
  cluster_.disconnect_node(third_edge, {registrar_a});
  ASSERT_TRUE(stop_stream(ban_end_s));
  cluster_.stop_node(registrar_c);
  EXPECT_EQ(find_ticket_refusal(), CloseReason::stopped);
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
