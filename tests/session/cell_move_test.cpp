#include "session/session_fixture.h"

namespace zephyr {
namespace {

/// The cell moves from the registrars to the edges during a stop.
class CellMoveTest : public SessionFixture {
 protected:
  uint64_t start_broadcast(std::string_view name) {
    const PublisherId publisher =
        cluster_.claim_stream(first_edge, name, cluster_.obtain_ticket(first_edge, name), 1);
    EXPECT_TRUE(cluster_.run_until_accepted(publisher));
    return cluster_.get_history(publisher).epoch.value_or(Epoch{}).generation;
  }

  void restart_registrars(std::initializer_list<size_t> registrars) {
    for (const size_t registrar : registrars) {
      cluster_.restart_node(registrar);
    }
    ASSERT_TRUE(cluster_.run_until_ready());
  }

  void move_cell(std::initializer_list<size_t> restarted_nodes = {0, 1, 2, 3, 4, 5}) {
    for (size_t node = 0; node <= third_edge; ++node) {
      cluster_.stop_node(node);
      cluster_.reload_members(node, 1, {first_edge, second_edge, third_edge});
    }
    for (const size_t node : restarted_nodes) {
      cluster_.restart_node(node);
    }
  }
};

TEST_F(CellMoveTest, ResumesTheNewestTicket) {
  establish_session(first_edge, 1);
  move_cell();
  establish_session(second_edge, 2);
}

TEST_F(CellMoveTest, RefusesATicketThatALaterBroadcastHasSuperseded) {
  establish_session(first_edge, 1);
  // Several pages, which take longer than the silence after the boot.
  for (int index = 0; index < 12000; ++index) {
    cluster_.request_ticket(first_edge, fmt::format("home.{:0100}", index));
  }
  cluster_.run_for(1s);
  EXPECT_EQ(start_broadcast(stream), 2);
  cluster_.set_delay_function([](size_t, size_t, const session_proto::Message& message) {
    return message.has_survey_reply() ? 1500ms : 10ms;
  });
  move_cell();
  EXPECT_FALSE(cluster_.run_until_accepted(start_claim(second_edge, 2), 30s));
  const PublisherId publisher = start_claim(second_edge, 3);
  EXPECT_FALSE(cluster_.run_until_accepted(publisher));
  EXPECT_EQ(find_close_reason(publisher), CloseReason::superseded);
}

class RemovedQuorumTest : public CellMoveTest, public testing::WithParamInterface<ptrdiff_t> {};

TEST_P(RemovedQuorumTest, RefusesASupersededTicket) {
  establish_session(first_edge, 1);
  cluster_.stop_node(registrar_c);
  ASSERT_EQ(start_broadcast(stream), 2);
  move_cell({});
  for (size_t node = GetParam(); node <= third_edge; ++node) {
    auto& sites = cluster_.get_topology(node).sites;
    sites.erase(sites.begin(), sites.begin() + GetParam());
    cluster_.restart_node(node);
  }
  cluster_.run_for(6s);
  const PublisherId publisher = start_claim(second_edge, 2);
  EXPECT_FALSE(cluster_.run_until_accepted(publisher));
  EXPECT_EQ(find_close_reason(publisher), CloseReason::rejected);
  ticket_ = cluster_.obtain_ticket(first_edge, stream);
  establish_session(first_edge, 1);
  cluster_.stop_node(first_edge);
  establish_session(second_edge, 2);
}

INSTANTIATE_TEST_SUITE_P(RemovedMemberCounts, RemovedQuorumTest, testing::Values(2, 3));

TEST_F(CellMoveTest, RefusesASupersededTicketWhileEveryFormerMemberIsDown) {
  establish_session(first_edge, 1);
  ASSERT_EQ(start_broadcast(stream), 2);
  move_cell({first_edge, second_edge, third_edge});
  EXPECT_FALSE(cluster_.run_until_accepted(start_claim(second_edge, 2), 30s));
  restart_registrars({registrar_a, registrar_b});
  ASSERT_TRUE(cluster_.run_until_ready());
  const PublisherId publisher = start_claim(second_edge, 3);
  EXPECT_FALSE(cluster_.run_until_accepted(publisher));
  EXPECT_EQ(find_close_reason(publisher), CloseReason::superseded);
}

}  // namespace
}  // namespace zephyr
