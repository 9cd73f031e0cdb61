// Each test builds the schedule in which one simplification of the protocol breaks safety.
// check_mutations.py applies each simplification to the sources and verifies that its test fails.

#include "session/session_fixture.h"

namespace zephyr {
namespace {

class UnsafeShortcutTest : public SessionFixture {
 protected:
  // A cut-off edge keeps trying, so that no timeout hides a violation.
  UnsafeShortcutTest() : SessionFixture({.quorum_timeout = 1h, .orphan_timeout = 1h}) {}

  /// The first edge holds attempt 0 and reaches only C. Attempt 1 is accepted by A and B. Then A
  /// restarts with a disk that lacks attempt 1, reaches the first edge, and cannot reach B.
  PublisherId roll_back_registrar() {
    const PublisherId old_publisher = establish_session(first_edge, 0);
    const auto stale_disk = cluster_.get_disk(registrar_a).get_snapshot();
    cluster_.disconnect_node(first_edge, {registrar_a, registrar_b});
    cluster_.disconnect_node(second_edge, {registrar_c});
    establish_session(second_edge, 1);
    cluster_.stop_node(registrar_a);
    cluster_.get_disk(registrar_a).restore_snapshot(stale_disk);
    cluster_.restore_links();
    cluster_.isolate_node(second_edge);
    cluster_.isolate_node(registrar_b);
    cluster_.restart_node(registrar_a);
    return old_publisher;
  }

  void expect_superseded_after_healing(PublisherId old_publisher) {
    cluster_.run_for(5s);
    EXPECT_FALSE(cluster_.get_sessions(registrar_a).is_recovered());
    cluster_.restore_links();
    ASSERT_TRUE(cluster_.run_until_ready());
    EXPECT_EQ(find_close_reason(old_publisher), CloseReason::superseded);
  }
};

TEST_F(UnsafeShortcutTest, WaitsForTheLeaseOfAnUnreachableHolder) {
  establish_session(first_edge, 0);
  cluster_.isolate_node(first_edge);
  EXPECT_TRUE(cluster_.run_until_accepted(start_claim(second_edge, 1), 600ms));
}

TEST_F(UnsafeShortcutTest, WaitsForEveryEarlierHolder) {
  establish_session(first_edge, 0);
  cluster_.isolate_node(first_edge);
  const PublisherId predecessor = start_claim(second_edge, 1);
  cluster_.run_for(50ms);
  EXPECT_TRUE(cluster_.run_until_accepted(start_claim(third_edge, 2), 600ms));
  EXPECT_EQ(find_close_reason(predecessor), CloseReason::superseded);
}

TEST_F(UnsafeShortcutTest, WaitsForAnotherBroadcastDespiteClosedAttempts) {
  establish_session(first_edge, 0);
  cluster_.isolate_node(first_edge);
  const Bytes ticket = cluster_.obtain_ticket(second_edge, stream);
  cluster_.claim_after_closing(second_edge, stream, ticket, 1);
  cluster_.run_for(50ms);
  EXPECT_TRUE(cluster_.run_until_accepted(
      cluster_.claim_after_closing(third_edge, stream, ticket, 2), 600ms));
}

TEST_F(UnsafeShortcutTest, OnlyItsOwnClientSkipsTheLeaseOfAClosedAttempt) {
  const PublisherId closed_attempt = establish_session(first_edge, 0);
  cluster_.isolate_node(first_edge);
  ASSERT_TRUE(cluster_.run_until_accepted(
      cluster_.claim_after_closing(second_edge, stream, ticket_, 1), 40ms));
  ticket_ = cluster_.obtain_ticket(third_edge, stream);
  ASSERT_TRUE(cluster_.has_lease(closed_attempt));
  EXPECT_TRUE(cluster_.run_until_accepted(start_claim(third_edge, 0), 600ms));
}

TEST_F(UnsafeShortcutTest, CarriesRevocationsInEveryRenewal) {
  const PublisherId old_publisher = establish_session(first_edge, 0);
  const TimePoint loss_end = cluster_.get_time() + 150ms;
  cluster_.set_delay_function([&](size_t, size_t destination, const auto&) {
    const bool is_lost = destination == first_edge && cluster_.get_time() < loss_end;
    return is_lost ? std::nullopt : std::optional<Duration>(10ms);
  });
  establish_session(second_edge, 1);
  EXPECT_EQ(find_close_reason(old_publisher), CloseReason::superseded);
}

TEST_F(UnsafeShortcutTest, TimesTheLeaseFromTheHeartbeat) {
  establish_session(first_edge, 0);
  cluster_.set_delay_function(
      [&](size_t, size_t destination, const session_proto::Message& message) {
        const bool is_delayed = destination == first_edge;
        return message.renewal().revocations().empty()
                   ? std::optional<Duration>(is_delayed ? 400ms : 10ms)
                   : std::nullopt;
      });
  cluster_.run_for(200ms);
  establish_session(second_edge, 1);
}

TEST_F(UnsafeShortcutTest, DoesNotTrustItsDisk) {
  const PublisherId old_publisher = roll_back_registrar();
  cluster_.disconnect_node(registrar_a, {registrar_c});
  expect_superseded_after_healing(old_publisher);
}

TEST_F(UnsafeShortcutTest, DoesNotCountItsDiskInTheRecoveryQuorum) {
  expect_superseded_after_healing(roll_back_registrar());
}

TEST_F(UnsafeShortcutTest, StaysSilentAfterBoot) {
  cluster_.disconnect_node(first_edge, {registrar_c});
  establish_session(first_edge, 0);
  cluster_.isolate_node(first_edge);
  cluster_.restart_node(registrar_a);
  cluster_.disconnect_node(second_edge, {registrar_b});
  establish_session(second_edge, 1);
}

TEST_F(UnsafeShortcutTest, CatchesUpOnlyAfterTheSilence) {
  // A votes, loses its disk, and only then does the claim reach B and complete the quorum.
  cluster_.disconnect_node(second_edge, {registrar_c});
  cluster_.set_delay_function([&](size_t source, size_t destination, const auto&) {
    return Duration(source == second_edge && destination == registrar_b ? 250ms : 10ms);
  });
  const PublisherId new_publisher = start_claim(second_edge, 1);
  cluster_.run_for(50ms);
  cluster_.get_disk(registrar_a).restore_snapshot({});
  cluster_.restart_node(registrar_a);
  ASSERT_TRUE(cluster_.run_until_accepted(new_publisher, 300ms));
  cluster_.isolate_node(second_edge);
  ASSERT_TRUE(cluster_.run_until_ready());

  cluster_.isolate_node(registrar_b);
  const PublisherId delayed_publisher = start_claim(first_edge, 0);
  cluster_.run_for(1s);
  EXPECT_EQ(find_close_reason(delayed_publisher), CloseReason::superseded);
}

TEST_F(UnsafeShortcutTest, DiscardsVotesWhenARegistrarReboots) {
  cluster_.disconnect_node(first_edge, {registrar_c});
  const PublisherId old_publisher = establish_session(first_edge, 0);
  cluster_.restart_node(registrar_a);
  ASSERT_TRUE(cluster_.run_until_ready());
  ASSERT_TRUE(cluster_.has_lease(old_publisher));
  cluster_.disconnect_node(second_edge, {registrar_b});
  establish_session(second_edge, 1);
  EXPECT_EQ(find_close_reason(old_publisher), CloseReason::superseded);
}

TEST_F(UnsafeShortcutTest, AllowsForClockDrift) {
  cluster_.set_delay_function([](size_t, size_t, const auto&) { return Duration(0); });
  cluster_.set_clock_rate(first_edge, 0.977);
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    cluster_.set_clock_rate(registrar, 1.023);
  }
  establish_session(first_edge, 0);
  cluster_.isolate_node(first_edge);
  establish_session(second_edge, 1);
}

TEST_F(UnsafeShortcutTest, TimesTheLeaseFromAClockReadingAfterTheHeartbeat) {
  const PublisherId publisher = establish_session(first_edge, 0);
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    cluster_.pause_node_within_step(registrar, 1s);
  }
  cluster_.run_for(2s);
  ASSERT_TRUE(cluster_.has_lease(publisher));
  cluster_.isolate_node(first_edge);
  establish_session(second_edge, 1);
}

TEST_F(UnsafeShortcutTest, ReservesTheGenerationOfATicketAtAQuorum) {
  // Requests that reach only A leave its counter ahead of the others.
  cluster_.disconnect_node(third_edge, {registrar_b, registrar_c});
  for (int count = 0; count < 3; ++count) {
    cluster_.request_ticket(third_edge, stream);
    cluster_.run_for(50ms);
  }
  cluster_.disconnect_node(first_edge, {registrar_c});
  const Bytes abandoned_ticket = cluster_.obtain_ticket(first_edge, stream);
  cluster_.disconnect_node(second_edge, {registrar_a});
  ticket_ = cluster_.obtain_ticket(second_edge, stream);
  const PublisherId current_publisher = establish_session(second_edge, 0);

  const PublisherId abandoned = cluster_.claim_stream(first_edge, stream, abandoned_ticket, 0);
  EXPECT_TRUE(keeps_lease_for(current_publisher, 1s));
  EXPECT_EQ(find_close_reason(abandoned), CloseReason::superseded);
}

TEST_F(UnsafeShortcutTest, ReplacesARegistrarOnlyAfterOldLeasesExpire) {
  // The first edge and C never learn that the third edge's node replaces C. The first edge holds a
  // lease from A and C, and the second edge asks B and the new member.
  cluster_.disconnect_node(first_edge, {registrar_b});
  establish_session(first_edge, 0);
  cluster_.reload_members(third_edge, 2, {registrar_a, registrar_b, third_edge});
  cluster_.isolate_node(third_edge);
  cluster_.run_for(3s);
  cluster_.restore_links();
  cluster_.disconnect_node(first_edge, {registrar_a, registrar_b});
  cluster_.reload_members(second_edge, 2, {registrar_a, registrar_b, third_edge});
  cluster_.disconnect_node(second_edge, {registrar_a});
  establish_session(second_edge, 1);
}

}  // namespace
}  // namespace zephyr
