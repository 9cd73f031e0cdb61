#include "session/entry_table.h"
#include "session/session_fixture.h"

namespace zephyr {
namespace {

class RecoveryTest : public SessionFixture {
 protected:
  RecoveryTest() : SessionFixture({.max_page_bytes = 200}) {}
};

TEST(FirstBootTest, IsReadyOneRoundTripAfterTheSilence) {
  for (const size_t member_count : {1, 3, 5}) {
    SessionCluster cluster(5, member_count);
    ASSERT_TRUE(cluster.run_until_ready());
    EXPECT_GE(cluster.get_time().time_since_epoch(), 2s);
    EXPECT_LE(cluster.get_time().time_since_epoch(), 2030ms);
  }
}

TEST(FirstBootTest, RecoversFromAQuorumOfFiveWhileOneMemberIsDown) {
  SessionCluster cluster(5, 5);
  ASSERT_TRUE(cluster.run_until_ready());
  cluster.stop_node(4);
  cluster.restart_node(0);
  EXPECT_TRUE(cluster.run_until_ready());
  cluster.stop_node(3);
  cluster.restart_node(0);
  EXPECT_FALSE(cluster.run_until_ready());
}

TEST_F(RecoveryTest, KeepsEveryLeaseDuringARollingRestart) {
  const PublisherId publisher = establish_session(first_edge, 0);
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c, registrar_a}) {
    cluster_.get_disk(registrar).restore_snapshot({});
    cluster_.restart_node(registrar);
    ASSERT_TRUE(cluster_.run_until([&] {
      return cluster_.get_sessions(registrar).is_ready() || !cluster_.has_lease(publisher);
    }));
    ASSERT_TRUE(cluster_.has_lease(publisher));
  }
}

TEST_F(RecoveryTest, ResumesAfterASimultaneousRestartWithOneEmptyDisk) {
  cluster_.disconnect_node(first_edge, {registrar_c});
  const PublisherId publisher = establish_session(first_edge, 1);
  cluster_.isolate_node(first_edge);
  cluster_.get_disk(registrar_a).restore_snapshot({});
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    cluster_.restart_node(registrar);
  }
  ASSERT_TRUE(cluster_.run_until_ready());
  cluster_.disconnect_node(second_edge, {registrar_b});
  const PublisherId delayed_publisher = start_claim(second_edge, 0);
  cluster_.run_for(100ms);
  EXPECT_EQ(find_close_reason(delayed_publisher), CloseReason::superseded);
  cluster_.restore_links();
  cluster_.run_for(200ms);
  EXPECT_TRUE(keeps_lease_for(publisher, 20s));
}

TEST_F(RecoveryTest, KeepsASessionWhileAReachableCellRecoversSlowly) {
  const PublisherId publisher = establish_session(first_edge, 0);
  const auto restart_cell = [&](Duration pause_duration) {
    for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
      cluster_.restart_node(registrar);
      cluster_.pause_node(registrar, pause_duration);
    }
    cluster_.run_for(pause_duration + 1s);
  };
  restart_cell(12s);
  EXPECT_TRUE(cluster_.has_lease(publisher));
  restart_cell(25s);
  EXPECT_EQ(find_close_reason(publisher), CloseReason::unavailable);
}

TEST_F(RecoveryTest, TransfersManyPagesDespiteLossAndADamagedEntry) {
  for (int index = 0; index < 100; ++index) {
    cluster_.obtain_ticket(first_edge, fmt::format("stream{}", index));
  }
  const auto read_entries = [&] {
    MemoryKeyValueStore::Entries entries = cluster_.get_disk(registrar_a).get_snapshot();
    std::erase_if(entries,
                  [](const auto& entry) { return !entry.first.starts_with(entry_key_prefix); });
    return entries;
  };
  const MemoryKeyValueStore::Entries complete_entries = read_entries();
  ASSERT_EQ(complete_entries.size(), 101);
  cluster_.get_disk(registrar_a).restore_snapshot({{complete_entries.begin()->first, {0xff}}});
  cluster_.set_delay_function([count = 0](size_t, size_t, const auto&) mutable {
    return ++count % 7 == 0 ? std::nullopt : std::optional<Duration>(10ms);
  });
  cluster_.restart_node(registrar_a);
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(read_entries(), complete_entries);
  EXPECT_EQ(cluster_.get_metric(registrar_a, "session_invalid_entries_total"), 1);
}

TEST_F(RecoveryTest, ReplacesEveryRegistrarWithoutInterruptingASession) {
  const PublisherId publisher = establish_session(registrar_a, 1);
  std::vector<size_t> members{registrar_a, registrar_b, registrar_c};
  for (size_t index = 0; index < members.size(); ++index) {
    // Only the new member reloads its topology; the others learn the membership from messages.
    members[index] = first_edge + index;
    cluster_.reload_members(members[index], index + 2, members);
    ASSERT_TRUE(keeps_lease_for(publisher, 6s));
    ASSERT_TRUE(cluster_.get_sessions(members[index]).is_ready());
  }
  cluster_.stop_node(registrar_b);
  cluster_.stop_node(registrar_c);
  const PublisherId delayed_publisher = start_claim(third_edge, 0);
  EXPECT_TRUE(keeps_lease_for(publisher, 2s));
  EXPECT_EQ(find_close_reason(delayed_publisher), CloseReason::superseded);
}

TEST_F(RecoveryTest, GrowsACellFromThreeToFive) {
  const PublisherId publisher = establish_session(third_edge, 0);
  std::vector<size_t> members{registrar_a, registrar_b, registrar_c};
  for (const size_t member : {first_edge, second_edge}) {
    members.push_back(member);
    cluster_.reload_members(member, members.size(), members);
    ASSERT_TRUE(keeps_lease_for(publisher, 6s));
  }
  cluster_.stop_node(registrar_a);
  cluster_.stop_node(registrar_b);
  EXPECT_TRUE(keeps_lease_for(publisher, 2s));
}

}  // namespace
}  // namespace zephyr
