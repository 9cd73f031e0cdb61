// A nearly full registrar deletes unused names, and the session rules still hold for them.

#include <fmt/format.h>

#include "session/session_fixture.h"

namespace zephyr {
namespace {

constexpr size_t max_stream_count = 3;

class EntryDeletionTest : public SessionFixture {
 protected:
  EntryDeletionTest() : SessionFixture({.max_stream_count = max_stream_count}) {}

  void run_broadcast(std::string_view name) {
    const PublisherId publisher =
        cluster_.claim_stream(first_edge, name, cluster_.obtain_ticket(first_edge, name), 0);
    ASSERT_TRUE(cluster_.run_until_accepted(publisher));
    cluster_.close_publisher(publisher, /*ends_stream=*/true);
    cluster_.run_for(1s);
  }

  /// Fills the tables that have `stream`, and waits until its names are unused.
  void fill_tables() {
    for (size_t index = 1; index < max_stream_count; ++index) {
      run_broadcast(fmt::format("stream{}", name_count_++));
    }
    cluster_.run_for(60s);
  }

  void expect_rejection(uint32_t attempt) {
    const PublisherId publisher = start_claim(second_edge, attempt);
    EXPECT_FALSE(cluster_.run_until_accepted(publisher));
    EXPECT_EQ(find_close_reason(publisher), CloseReason::rejected);
  }

  void restart_registrars() {
    for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
      cluster_.restart_node(registrar);
    }
  }

  size_t name_count_ = 0;
};

TEST_F(EntryDeletionTest, EndedStreamsLeaveRoomForANewName) {
  const PublisherId publisher = establish_session(first_edge, 0);
  for (int round = 0; round < 3; ++round) {
    fill_tables();
  }
  EXPECT_TRUE(cluster_.has_lease(publisher));
  establish_session(second_edge, 1);
  cluster_.restart_node(registrar_a);
  EXPECT_LT(cluster_.get_metric(registrar_a, "registrar_entries"), max_stream_count);
}

TEST_F(EntryDeletionTest, RejectsASupersededTicketOfADeletedName) {
  establish_session(first_edge, 0);
  run_broadcast(stream);
  fill_tables();
  ASSERT_EQ(cluster_.get_state(registrar_a, stream), StreamState::unknown);
  expect_rejection(1);

  // Neither an unanswered claim that ends the broadcast nor a new ticket makes it known again.
  const PublisherId publisher = start_claim(second_edge, 2);
  cluster_.run_for(2ms);
  cluster_.close_publisher(publisher, /*ends_stream=*/true);
  cluster_.obtain_ticket(first_edge, stream);
  for (const size_t node : {0, 1, 2, 3, 4, 5}) {
    cluster_.restart_node(node);
  }
  ASSERT_TRUE(cluster_.run_until_ready());
  expect_rejection(3);
  run_broadcast(stream);
}

TEST_F(EntryDeletionTest, WaitsForAMemberThatMissedTheLastBroadcast) {
  establish_session(first_edge, 0);
  cluster_.isolate_node(registrar_c);
  run_broadcast(stream);
  fill_tables();
  EXPECT_EQ(cluster_.get_state(registrar_a, stream), StreamState::ended);
  cluster_.restore_links();
  cluster_.run_for(5s);
  ASSERT_EQ(cluster_.get_state(registrar_a, stream), StreamState::unknown);
  EXPECT_FALSE(cluster_.run_until_accepted(start_claim(second_edge, 1)));
}

TEST_F(EntryDeletionTest, RestoredMemberForgetsADeletedName) {
  establish_session(first_edge, 0);
  const MemoryKeyValueStore::Entries backup = cluster_.get_disk(registrar_c).get_snapshot();
  run_broadcast(stream);
  fill_tables();
  cluster_.stop_node(registrar_c);
  cluster_.get_disk(registrar_c).restore_snapshot(backup);
  cluster_.restart_node(registrar_c);
  ASSERT_TRUE(cluster_.run_until_ready());
  expect_rejection(1);
}

TEST_F(EntryDeletionTest, RestoredMemberForgetsADeletedNameWhenItsCellRestarts) {
  establish_session(first_edge, 0);
  const MemoryKeyValueStore::Entries backup = cluster_.get_disk(registrar_c).get_snapshot();
  run_broadcast(stream);
  fill_tables();
  ASSERT_EQ(cluster_.get_state(registrar_a, stream), StreamState::unknown);
  cluster_.stop_node(first_edge);
  cluster_.stop_node(registrar_c);
  cluster_.get_disk(registrar_c).restore_snapshot(backup);
  restart_registrars();
  ASSERT_TRUE(cluster_.run_until_ready());
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    EXPECT_EQ(cluster_.get_state(registrar, stream), StreamState::unknown);
  }
  expect_rejection(1);
}

TEST_F(EntryDeletionTest, InterruptedRecoveryStoresNoRestoredEpoch) {
  establish_session(first_edge, 0);
  const MemoryKeyValueStore::Entries backup = cluster_.get_disk(registrar_c).get_snapshot();
  run_broadcast(stream);
  fill_tables();
  cluster_.obtain_ticket(second_edge, stream);
  cluster_.stop_node(registrar_c);
  cluster_.get_disk(registrar_c).restore_snapshot(backup);
  cluster_.set_delay_function([](size_t source, size_t, const session_proto::Message& message) {
    return source == registrar_b && message.has_state_reply() ? std::nullopt
                                                              : std::optional<Duration>(10ms);
  });
  restart_registrars();
  cluster_.run_for(5s);
  ASSERT_FALSE(cluster_.get_sessions(registrar_a).is_recovered());
  cluster_.set_delay_function({});
  restart_registrars();
  ASSERT_TRUE(cluster_.run_until_ready());
  expect_rejection(1);
}

TEST_F(EntryDeletionTest, RefusedClaimConfirmsNoRestoredReservation) {
  cluster_.run_for(100ms);
  const MemoryKeyValueStore::Entries backup = cluster_.get_disk(registrar_c).get_snapshot();
  run_broadcast(stream);
  fill_tables();
  ASSERT_EQ(cluster_.get_state(registrar_a, stream), StreamState::unknown);
  expect_rejection(1);
  cluster_.stop_node(registrar_c);
  cluster_.get_disk(registrar_c).restore_snapshot(backup);
  cluster_.restart_node(registrar_b);
  cluster_.restart_node(registrar_c);
  ASSERT_TRUE(cluster_.run_until_ready());
  expect_rejection(2);
}

TEST_F(EntryDeletionTest, RunningBroadcastResumesAfterCellRestartWithOneEmptyDisk) {
  establish_session(first_edge, 0);
  fill_tables();
  ASSERT_GT(cluster_.get_metric(registrar_a, "session_deleted_entries_total"), 0);
  cluster_.stop_node(first_edge);
  cluster_.stop_node(registrar_c);
  cluster_.get_disk(registrar_c).restore_snapshot({});
  restart_registrars();
  ASSERT_TRUE(cluster_.run_until_ready());
  cluster_.stop_node(registrar_a);
  establish_session(second_edge, 1);
}

TEST_F(EntryDeletionTest, RemovedMemberHandsOverNoDeletedName) {
  establish_session(first_edge, 0);
  for (const size_t node : {0, 1, 2, 3, 4, 5}) {
    ASSERT_TRUE(cluster_.reload_members(node, 2, {registrar_a, registrar_b, third_edge}));
  }
  cluster_.run_for(6s);
  run_broadcast(stream);
  fill_tables();
  for (const size_t node : {0, 1, 2, 3, 4, 5}) {
    cluster_.restart_node(node);
  }
  ASSERT_TRUE(cluster_.run_until_ready());
  expect_rejection(1);
}

TEST_F(EntryDeletionTest, MemberThatMissedARunningBroadcastDoesNotBlockIt) {
  constexpr std::string_view name = "missed";
  cluster_.disconnect_node(second_edge, {registrar_c});
  const Bytes ticket = cluster_.obtain_ticket(second_edge, name);
  ASSERT_TRUE(cluster_.run_until_accepted(cluster_.claim_stream(second_edge, name, ticket, 0)));
  run_broadcast(stream);
  run_broadcast("other");
  cluster_.run_for(60s);
  ASSERT_GT(cluster_.get_metric(registrar_a, "session_deleted_entries_total"), 0);
  const PublisherId publisher = cluster_.claim_stream(third_edge, name, ticket, 1);
  ASSERT_TRUE(cluster_.run_until_accepted(publisher));
  EXPECT_TRUE(keeps_lease_for(publisher, 5s));
  cluster_.restart_node(registrar_c);
  ASSERT_TRUE(cluster_.run_until_ready());
  cluster_.stop_node(registrar_a);
  EXPECT_TRUE(keeps_lease_for(publisher, 5s));
}

}  // namespace
}  // namespace zephyr
