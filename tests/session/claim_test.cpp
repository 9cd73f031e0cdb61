#include "base/session_tag.h"
#include "session/session_fixture.h"

namespace zephyr {
namespace {

using testing::HasSubstr;
using ClaimTest = SessionFixture;

TEST_F(ClaimTest, LeaseResumesWithinOneRoundTripOfALongerPath) {
  constexpr Duration delay = 300ms;
  const PublisherId publisher = establish_session(first_edge, 0);
  // The messages in flight on the old path are lost.
  cluster_.set_delay_function([](size_t, size_t, const auto&) { return std::nullopt; });
  cluster_.run_for(50ms);
  cluster_.set_delay_function({});
  cluster_.set_path_delay(delay);
  cluster_.run_for(2 * delay + SessionConfig().heartbeat_interval);
  EXPECT_TRUE(keeps_lease_for(publisher, 3s));
}

TEST_F(ClaimTest, LongerLeaseOfADelayedHeartbeatDelaysNoTakeover) {
  establish_session(first_edge, 0);
  // The edge stops receiving, and its heartbeats take a detour before they stop too.
  cluster_.set_delay_function([](size_t source, size_t destination, const auto&) {
    return destination == first_edge ? std::nullopt
                                     : std::optional(source == first_edge ? 200ms : 10ms);
  });
  cluster_.run_for(400ms);
  EXPECT_TRUE(cluster_.run_until_accepted(start_claim(second_edge, 1), 360ms));
}

TEST_F(ClaimTest, IssuesATicketAndAcceptsAClaimInOneRoundTripEach) {
  const TimePoint start = cluster_.get_time();
  ticket_ = cluster_.obtain_ticket(first_edge, "unprefixed");
  EXPECT_LT(cluster_.get_time() - start, 30ms);
  const PublisherId publisher = cluster_.claim_stream(second_edge, "unprefixed", ticket_, 7);
  EXPECT_FALSE(cluster_.has_lease(publisher));
  ASSERT_TRUE(cluster_.run_until_accepted(publisher, 30ms));
  EXPECT_EQ(cluster_.get_history(publisher).epoch->generation, 1);
  EXPECT_EQ(cluster_.get_history(publisher).epoch->attempt, 7);
  EXPECT_EQ(cluster_.get_state(registrar_a, "unprefixed"), StreamState::claimed);
  EXPECT_TRUE(keeps_lease_for(publisher, 30s));
  EXPECT_EQ(cluster_.get_state(registrar_a, "unprefixed"), StreamState::live);
  EXPECT_EQ(cluster_.get_state(first_edge, "unprefixed"), StreamState::unknown);
}

TEST_F(ClaimTest, TakesOverFromALiveHolderInTwoRoundTrips) {
  for (const size_t edge : {first_edge, second_edge}) {
    const PublisherId old_publisher = establish_session(first_edge, 2 * edge);
    EXPECT_TRUE(cluster_.run_until_accepted(start_claim(edge, 2 * edge + 1), 50ms));
    EXPECT_EQ(find_close_reason(old_publisher), CloseReason::superseded);
  }
}

TEST_F(ClaimTest, TakesOverFromAReleasedSessionWithoutWaiting) {
  cluster_.close_publisher(establish_session(first_edge, 0), false);
  cluster_.run_for(20ms);
  cluster_.isolate_node(first_edge);
  EXPECT_TRUE(cluster_.run_until_accepted(start_claim(second_edge, 1), 30ms));
}

TEST_F(ClaimTest, ClosesAPausedHolderWhenItResumes) {
  const PublisherId old_publisher = establish_session(first_edge, 0);
  cluster_.pause_node(first_edge, 3s);
  const PublisherId new_publisher = establish_session(second_edge, 1);
  EXPECT_TRUE(keeps_lease_for(new_publisher, 4s));
  EXPECT_EQ(find_close_reason(old_publisher), CloseReason::superseded);
}

TEST_F(ClaimTest, TakesOverWhenOnlyTheHoldersHeartbeatsGetThrough) {
  establish_session(first_edge, 0);
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    cluster_.set_link(registrar, first_edge, false);
  }
  EXPECT_TRUE(cluster_.run_until_accepted(start_claim(second_edge, 1), 600ms));
}

TEST_F(ClaimTest, RefusesADelayedAttempt) {
  const PublisherId current_publisher = establish_session(second_edge, 2);
  const PublisherId delayed_publisher = start_claim(first_edge, 1);
  EXPECT_TRUE(keeps_lease_for(current_publisher, 1s));
  EXPECT_EQ(find_close_reason(delayed_publisher), CloseReason::superseded);
}

TEST_F(ClaimTest, RejectsAnAlteredOrForeignTicket) {
  Bytes altered_ticket = ticket_;
  ++altered_ticket[8];
  for (const PublisherId publisher : {cluster_.claim_stream(first_edge, stream, altered_ticket, 0),
                                      cluster_.claim_stream(first_edge, stream, {}, 0),
                                      cluster_.claim_stream(first_edge, "other", ticket_, 0)}) {
    ASSERT_EQ(find_close_reason(publisher), CloseReason::rejected);
    EXPECT_THAT(cluster_.get_history(publisher).closure->detail, HasSubstr("ticket"));
  }
}

TEST_F(ClaimTest, KeepsNamesWithTheSameIdApart) {
  // The SHA-256 digests of both names start with c8815fff1f45e92e.
  const std::array<std::string_view, 2> names{"e2cd405791ee6d82", "ffd3356230bef6c1"};
  const Bytes superseded_ticket = cluster_.obtain_ticket(first_edge, names[1]);
  std::vector<PublisherId> publishers;
  for (const auto& [edge, name] : {std::pair{first_edge, names[0]}, {second_edge, names[1]}}) {
    publishers.push_back(cluster_.claim_stream(edge, name, cluster_.obtain_ticket(edge, name), 1));
    ASSERT_TRUE(cluster_.run_until_accepted(publishers.back()));
  }
  cluster_.close_publisher(publishers[0], /*ends_stream=*/true);
  EXPECT_TRUE(keeps_lease_for(publishers[1], 1s));
  const auto expect_states = [&] {
    ASSERT_TRUE(cluster_.run_until_ready());
    cluster_.run_for(1s);
    EXPECT_EQ(cluster_.get_state(registrar_a, names[0]), StreamState::ended);
    EXPECT_EQ(cluster_.get_state(registrar_a, names[1]), StreamState::live);
    EXPECT_EQ(cluster_.get_metric(registrar_a, "session_invalid_entries_total"), 0);
  };
  cluster_.stop_node(registrar_a);
  cluster_.get_disk(registrar_a).restore_snapshot({});
  cluster_.restart_node(registrar_a);
  expect_states();
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    cluster_.restart_node(registrar);
  }
  expect_states();
  const PublisherId late = cluster_.claim_stream(third_edge, names[1], superseded_ticket, 1);
  EXPECT_TRUE(keeps_lease_for(publishers[1], 1s));
  EXPECT_EQ(find_close_reason(late), CloseReason::superseded);
}

TEST(SessionTagTest, OnlyShortTagsMatchAnotherNameInAMillionSessions) {
  const StreamName name = *StreamName::parse("e2cd405791ee6d82");
  const StreamName other_name = *StreamName::parse("ffd3356230bef6c1");
  for (const bool has_long_tags : {false, true}) {
    std::mt19937_64 random(1);
    int match_count = 0;
    for (int session = 0; session < 1'000'000 && match_count == 0; ++session) {
      Epoch epoch{.start_nonce = create_start_nonce(random(), has_long_tags)};
      epoch.connection_id = create_connection_id(name, epoch.start_nonce, random());
      ASSERT_TRUE(session > 100 || !has_tag_of_other_name(epoch, name));
      match_count += has_tag_of_other_name(epoch, other_name) ? 0 : 1;
    }
    EXPECT_EQ(match_count, has_long_tags ? 0 : 1);
  }
}

TEST_F(ClaimTest, EndsStreamWhoseClaimArrivesAfterItsRelease) {
  const Bytes other_ticket = cluster_.obtain_ticket(first_edge, "home.other");
  const PublisherId other = cluster_.claim_stream(first_edge, "home.other", other_ticket, 0);
  ASSERT_TRUE(cluster_.run_until_accepted(other));
  uint32_t attempt = 0;
  for (const auto phase : {session_proto::PHASE_LIVE, session_proto::PHASE_CLAIMED}) {
    cluster_.set_delay_function([phase](size_t, size_t, const session_proto::Message& message) {
      const auto has_phase = [&](const auto& request) { return request.claim().phase() == phase; };
      return std::ranges::any_of(message.heartbeat().requests(), has_phase) ? 120ms : 10ms;
    });
    const PublisherId publisher = start_claim(first_edge, ++attempt);
    cluster_.run_for(50ms);
    cluster_.close_publisher(publisher, /*ends_stream=*/false);
    cluster_.run_for(13s);
    EXPECT_EQ(cluster_.get_state(registrar_a, stream), StreamState::ended) << phase;
  }
  EXPECT_TRUE(cluster_.has_lease(other));
}

TEST_F(ClaimTest, AnswersClaimThatTheReleaseOfAnEarlierRequestHasOvertaken) {
  const PublisherId earlier = establish_session(first_edge, 0);
  cluster_.set_delay_function([](size_t, size_t, const session_proto::Message&) { return 50ms; });
  const PublisherId publisher = start_claim(first_edge, 1);
  cluster_.run_for(5ms);
  cluster_.set_delay_function(nullptr);
  cluster_.close_publisher(earlier, /*ends_stream=*/false);
  EXPECT_TRUE(cluster_.run_until_accepted(publisher, 100ms));
}

TEST_F(ClaimTest, EndsStreamThatWasReleasedDuringALongPauseOfTheRegistrars) {
  const Bytes other_ticket = cluster_.obtain_ticket(first_edge, "home.other");
  establish_session(first_edge, 0);
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    cluster_.pause_node(registrar, 25s);
  }
  // Only the first heartbeats wait in the sockets of the registrars; the release is lost.
  cluster_.run_for(500ms);
  cluster_.isolate_node(first_edge);
  cluster_.run_for(25s);
  cluster_.restore_links();
  const PublisherId other = cluster_.claim_stream(first_edge, "home.other", other_ticket, 0);
  cluster_.run_for(12s);
  EXPECT_TRUE(cluster_.has_lease(other));
  EXPECT_EQ(cluster_.get_state(registrar_a, stream), StreamState::ended);
}

TEST_F(ClaimTest, EndsStreamWhoseClaimWasQueuedDuringALongPauseOfTheRegistrars) {
  const Bytes other_ticket = cluster_.obtain_ticket(first_edge, "home.other");
  start_claim(first_edge, 0);
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    cluster_.pause_node(registrar, 25s);
  }
  // The claim waits in the sockets of the registrars; the release is lost.
  cluster_.run_for(500ms);
  cluster_.isolate_node(first_edge);
  cluster_.run_for(25s);
  ASSERT_EQ(cluster_.get_state(registrar_a, stream), StreamState::claimed);
  cluster_.restore_links();
  const PublisherId other = cluster_.claim_stream(first_edge, "home.other", other_ticket, 0);
  EXPECT_TRUE(cluster_.run_until_accepted(other, 100ms));
  cluster_.run_for(12s);
  EXPECT_TRUE(cluster_.has_lease(other));
  EXPECT_EQ(cluster_.get_state(registrar_a, stream), StreamState::ended);
}

TEST_F(ClaimTest, TagsEpochWithItsName) {
  const Epoch epoch = cluster_.get_history(establish_session(first_edge, 0)).epoch.value();
  EXPECT_FALSE(has_tag_of_other_name(epoch, StreamName::parse(stream).value()));
  EXPECT_TRUE(has_tag_of_other_name(epoch, StreamName::parse("other").value()));
}

TEST_F(ClaimTest, UnacceptedResumeOnlyClaimEndsNoBroadcast) {
  const PublisherId running_publisher = establish_session(first_edge, 0);
  const Bytes unused_ticket = cluster_.obtain_ticket(second_edge, stream);
  const PublisherId publisher =
      cluster_.claim_stream(second_edge, stream, unused_ticket, 1, /*is_resume_only=*/true);
  // The claim is sent, and the close precedes its refusal.
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    cluster_.pause_node(registrar, 50ms);
  }
  cluster_.run_for(40ms);
  cluster_.close_publisher(publisher, /*ends_stream=*/true);
  EXPECT_TRUE(keeps_lease_for(running_publisher, 3s));
  EXPECT_EQ(cluster_.get_state(registrar_a, stream), StreamState::live);
}

TEST_F(ClaimTest, ReturningRegistrarLearnsOfAnEndThatTheEdgeNoLongerRepeats) {
  const PublisherId publisher = establish_session(first_edge, 1);
  // The release is lost before the other members detect the absence.
  cluster_.disconnect_node(first_edge, {registrar_c});
  cluster_.close_publisher(publisher, /*ends_stream=*/true);
  cluster_.run_for(1s);
  cluster_.isolate_node(registrar_c);
  cluster_.pause_node(registrar_c, 20s);
  cluster_.run_for(20s);
  cluster_.restore_links();
  cluster_.run_for(100ms);
  EXPECT_EQ(cluster_.get_state(registrar_c, stream), StreamState::ended);
}

TEST_F(ClaimTest, ResumesTheSameEpochAfterALapse) {
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.isolate_node(first_edge);
  EXPECT_TRUE(cluster_.get_sessions(first_edge).is_isolated());
  EXPECT_FALSE(keeps_lease_for(publisher, 600ms));
  cluster_.run_for(3s);
  cluster_.restore_links();
  EXPECT_FALSE(cluster_.get_sessions(first_edge).is_isolated());
  cluster_.run_for(150ms);
  EXPECT_TRUE(keeps_lease_for(publisher, 20s));
}

TEST_F(ClaimTest, ClosesPublishersAsUnavailableWithoutAQuorum) {
  const PublisherId accepted = establish_session(first_edge, 0);
  cluster_.disconnect_node(first_edge, {registrar_a, registrar_b});
  const PublisherId waiting = cluster_.request_ticket(first_edge, "other");
  cluster_.run_for(6s);
  EXPECT_EQ(find_close_reason(accepted), CloseReason::unavailable);
  EXPECT_EQ(find_close_reason(waiting), CloseReason::unavailable);
}

TEST_F(ClaimTest, EndsTheStreamAndThenSendsNothing) {
  cluster_.close_publisher(establish_session(first_edge, 0), true);
  cluster_.run_for(50ms);
  EXPECT_EQ(cluster_.get_state(registrar_c, stream), StreamState::ended);
  EXPECT_EQ(cluster_.get_metric(first_edge, "session_requests"), 0);
  // The registrars announce their disk counters once per interval.
  cluster_.run_for(SessionConfig().heartbeat_interval);
  const uint64_t message_count = cluster_.get_message_count();
  cluster_.run_for(30s);
  EXPECT_EQ(cluster_.get_message_count(), message_count);
  EXPECT_EQ(cluster_.get_sessions(registrar_a).get_next_wakeup(), never);
}

TEST_F(ClaimTest, EndsTheSessionOfADeadEdgeByQuorum) {
  establish_session(first_edge, 0);
  cluster_.stop_node(first_edge);
  cluster_.run_for(10s);
  EXPECT_EQ(cluster_.get_state(registrar_a, stream), StreamState::live);
  cluster_.run_for(2s);
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    EXPECT_EQ(cluster_.get_state(registrar, stream), StreamState::ended);
  }
  establish_session(second_edge, 1);
  EXPECT_EQ(cluster_.get_state(registrar_a, stream), StreamState::live);
}

TEST_F(ClaimTest, KeepsTheEndSequenceThatOneRegistrarReceivedAcrossACellRestart) {
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.disconnect_node(first_edge, {registrar_a, registrar_b});
  cluster_.close_publisher(publisher, false);
  cluster_.run_for(20s);
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    cluster_.restart_node(registrar);
    const StreamRecord record =
        cluster_.get_sessions(registrar).find_record(*StreamName::parse(stream)).value();
    EXPECT_EQ(record.state, StreamState::ended);
    EXPECT_EQ(record.end_sequence, SessionCluster::end_sequence);
  }
}

TEST_F(ClaimTest, EndedRecordSaysWhetherThePublisherHasEndedTheSession) {
  for (const bool ends_stream : {false, true}) {
    ticket_ = cluster_.obtain_ticket(first_edge, stream);
    cluster_.close_publisher(establish_session(first_edge, 0), ends_stream);
    cluster_.run_for(20s);
    cluster_.restart_node(registrar_a);
    const StreamRecord record =
        cluster_.get_sessions(registrar_a).find_record(*StreamName::parse(stream)).value();
    EXPECT_EQ(record.state, StreamState::ended);
    EXPECT_EQ(record.is_interrupted, !ends_stream);
    ASSERT_TRUE(cluster_.run_until_ready());
  }
}

TEST_F(ClaimTest, UnconfirmedEndCountsAsAnInterruption) {
  const PublisherId publisher = cluster_.claim_stream(
      first_edge, stream, ticket_, 0, /*is_resume_only=*/false, {.has_unconfirmed_end = true});
  ASSERT_TRUE(cluster_.run_until_accepted(publisher));
  cluster_.close_publisher(publisher, /*ends_stream=*/true);
  cluster_.run_for(1s);
  const StreamRecord record =
      cluster_.get_sessions(registrar_a).find_record(*StreamName::parse(stream)).value();
  EXPECT_EQ(record.state, StreamState::ended);
  EXPECT_TRUE(record.is_interrupted);
}

TEST_F(ClaimTest, KeepsASessionThatOnlyOneRegistrarHasLost) {
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.disconnect_node(first_edge, {registrar_c});
  EXPECT_TRUE(keeps_lease_for(publisher, 40s));
  EXPECT_EQ(cluster_.get_state(registrar_c, stream), StreamState::live);
  cluster_.restore_links();
  cluster_.run_for(300ms);
  cluster_.stop_node(registrar_a);
  EXPECT_TRUE(keeps_lease_for(publisher, 2s));
}

TEST_F(ClaimTest, WithholdsVotesButKeepsLeasesWhileDisksAreFull) {
  const PublisherId live_publisher = establish_session(first_edge, 0);
  const Bytes ticket = cluster_.obtain_ticket(second_edge, "other");
  cluster_.get_disk(registrar_a).set_full(true);
  cluster_.get_disk(registrar_b).set_full(true);
  const PublisherId publisher = cluster_.claim_stream(second_edge, "other", ticket, 0);
  EXPECT_TRUE(keeps_lease_for(live_publisher, 2s));
  EXPECT_FALSE(cluster_.get_history(publisher).epoch);
  cluster_.get_disk(registrar_a).set_full(false);
  EXPECT_TRUE(cluster_.run_until_accepted(publisher, 300ms));
}

TEST_F(ClaimTest, CountsMalformedMessages) {
  cluster_.get_sessions(registrar_a).handle_message({}, to_byte_span("\xff\xff"), {});
  cluster_.get_sessions(registrar_a).handle_message({}, {}, {});
  EXPECT_EQ(cluster_.get_metric(registrar_a, "session_invalid_messages_total"), 2);
}

class SmallLimitTest : public SessionFixture {
 protected:
  SmallLimitTest()
      : SessionFixture({.max_request_count = 30,
                        .max_in_flight_count = 8,
                        .max_batch_size = 2,
                        .max_stream_count = 21}) {}
};

TEST_F(SmallLimitTest, RevokesMoreSessionsThanFitOneRenewal) {
  std::map<std::string, Bytes> tickets;
  for (int index = 0; index < 20; ++index) {
    const std::string name = fmt::format("stream{}", index);
    tickets[name] = cluster_.obtain_ticket(first_edge, name);
    ASSERT_TRUE(
        cluster_.run_until_accepted(cluster_.claim_stream(first_edge, name, tickets[name], 0)));
  }
  // Without acknowledgements, every renewal repeats the first two revocations.
  cluster_.set_delay_function([](size_t, size_t, const session_proto::Message& message) {
    return std::optional<Duration>(message.heartbeat().applied_revocation_count() > 0 ? 1h : 10ms);
  });
  std::vector<PublisherId> publishers;
  publishers.reserve(tickets.size());
  for (const auto& [name, ticket] : tickets) {
    publishers.push_back(cluster_.claim_stream(second_edge, name, ticket, 1));
  }
  for (const PublisherId publisher : publishers) {
    EXPECT_TRUE(cluster_.run_until_accepted(publisher, 1s));
  }
}

TEST_F(SmallLimitTest, ReportsFullTables) {
  std::vector<PublisherId> publishers;
  publishers.reserve(31);
  for (int index = 0; index < 31; ++index) {
    publishers.push_back(cluster_.request_ticket(first_edge, fmt::format("stream{}", index)));
  }
  cluster_.run_for(1s);
  // The newest requests are sent first.
  EXPECT_FALSE(cluster_.get_history(publishers[10]).ticket.empty());
  EXPECT_THAT(cluster_.get_history(publishers[9]).closure->detail, HasSubstr("max_stream_count"));
  EXPECT_THAT(cluster_.get_history(publishers[30]).closure->detail, HasSubstr("max_request_count"));
}

using ExpiredTokenFailoverTest = SessionFixture;

TEST_F(ExpiredTokenFailoverTest, FailsOverThroughARegistrarThatMissedTheBroadcast) {
  cluster_.isolate_node(registrar_c);
  ticket_ = cluster_.obtain_ticket(first_edge, stream);
  establish_session(first_edge, 0);
  cluster_.stop_node(first_edge);
  cluster_.stop_node(registrar_a);
  cluster_.restore_links();
  const PublisherId publisher =
      cluster_.claim_stream(second_edge, stream, ticket_, 1, /*is_resume_only=*/true);
  const bool is_accepted = cluster_.run_until_accepted(publisher, 2s);
  const std::optional<PublisherClosed>& closure = cluster_.get_history(publisher).closure;
  EXPECT_TRUE(is_accepted) << (closure ? closure->detail : "");
}

class StaleEndTest : public SessionFixture {
 protected:
  /// `registrar_a` has seen the broadcast end, and misses its resumption.
  void expect_failover(Duration refusal_delay) {
    cluster_.close_publisher(establish_session(first_edge, 0), /*ends_stream=*/false);
    cluster_.run_for(15s);
    cluster_.disconnect_node(second_edge, {registrar_a});
    cluster_.close_publisher(establish_session(second_edge, 1), /*ends_stream=*/false);
    cluster_.run_for(50ms);
    ASSERT_EQ(cluster_.get_state(registrar_a, stream), StreamState::ended);
    cluster_.pause_node(registrar_a, refusal_delay);
    const PublisherId publisher =
        cluster_.claim_stream(third_edge, stream, ticket_, 2, /*is_resume_only=*/true);
    ASSERT_TRUE(cluster_.run_until_accepted(publisher, 2s));
    ASSERT_TRUE(keeps_lease_for(publisher, 1s));
    cluster_.stop_node(registrar_b);
    EXPECT_TRUE(keeps_lease_for(publisher, 2s));
  }
};

TEST_F(StaleEndTest, OneRefusalDoesNotRejectFailover) {
  expect_failover(0ms);
}

TEST_F(StaleEndTest, LateRefusalDoesNotCloseSession) {
  expect_failover(100ms);
}

TEST_F(ExpiredTokenFailoverTest, RejectsEndedBroadcastWhileOneRegistrarIsDown) {
  cluster_.close_publisher(establish_session(first_edge, 0), /*ends_stream=*/true);
  cluster_.run_for(50ms);
  cluster_.stop_node(registrar_a);
  const PublisherId publisher =
      cluster_.claim_stream(second_edge, stream, ticket_, 1, /*is_resume_only=*/true);
  cluster_.run_for(100ms);
  EXPECT_EQ(find_close_reason(publisher), CloseReason::rejected);
}

/// A session whose edge has closed it during a partition.
class EpochQueryTest : public SessionFixture {
 protected:
  void SetUp() override {
    SessionFixture::SetUp();
    publisher_ = establish_session(first_edge, 0);
    cluster_.isolate_node(first_edge);
    cluster_.run_for(12s);
  }

  std::optional<TimePoint> query_end_time() {
    cluster_.restore_links();
    cluster_.query_epoch(publisher_);
    cluster_.run_for(1s);
    return cluster_.get_history(publisher_).confirmed_end_time;
  }

  PublisherId publisher_{};
};

TEST_F(EpochQueryTest, DoesNotPostponeTheEndOfTheStream) {
  EXPECT_EQ(query_end_time(), never);
  cluster_.run_for(5s);
  EXPECT_EQ(cluster_.get_state(registrar_a, stream), StreamState::ended);
}

using EpochQueryReleaseTest = SessionFixture;

TEST_F(EpochQueryReleaseTest, ReleaseOutlastsItsTimeoutDuringTheQuery) {
  const PublisherId publisher = establish_session(first_edge, 0);
  cluster_.isolate_node(first_edge);
  cluster_.close_publisher(publisher, /*ends_stream=*/false);
  cluster_.query_epoch(publisher);
  cluster_.run_for(3 * SessionConfig().release_timeout);
  cluster_.restore_links();
  cluster_.run_for(1s);
  const StreamName name = cluster_.get_history(publisher).name;
  EXPECT_EQ(cluster_.get_sessions(registrar_a).find_record(name).value().end_sequence,
            SessionCluster::end_sequence);
  EXPECT_EQ(cluster_.get_metric(first_edge, "session_requests"), 0);
}

TEST_F(EpochQueryTest, EndsBeforeTheTakeoverAtAnEdgeWithAFastClock) {
  cluster_.set_clock_rate(first_edge, 1.04);
  establish_session(second_edge, 1);
  const TimePoint takeover_time = cluster_.get_node_time(first_edge);
  cluster_.run_for(20s);
  const TimePoint end_time = query_end_time().value();
  EXPECT_LT(end_time, takeover_time - 50ms);
  EXPECT_GT(end_time, takeover_time - 1s);
}

TEST_F(EpochQueryTest, IsRefusedByVotersThatHaveRestartedSinceTheTakeover) {
  cluster_.stop_node(registrar_c);
  establish_session(second_edge, 1);
  for (const size_t registrar : {registrar_c, registrar_a, registrar_b}) {
    cluster_.restart_node(registrar);
    ASSERT_TRUE(cluster_.run_until_ready());
  }
  EXPECT_EQ(query_end_time(), std::nullopt);
  EXPECT_EQ(find_close_reason(publisher_), CloseReason::superseded);
}

using TicketContentionTest = SessionFixture;

TEST_F(TicketContentionTest, BoundsTheTimeOfTheLastRequestOfAnotherStart) {
  cluster_.run_for(5s);
  const TimePoint request_time = cluster_.get_node_time(first_edge);
  cluster_.obtain_ticket(second_edge, stream);
  cluster_.run_for(2s);
  const PublisherId publisher = cluster_.request_ticket(first_edge, stream);
  cluster_.run_for(1s);
  const TimePoint contention_time = cluster_.get_history(publisher).last_contention_time;
  EXPECT_GE(contention_time, request_time);
  EXPECT_LT(contention_time, request_time + 200ms);
}

}  // namespace
}  // namespace zephyr
