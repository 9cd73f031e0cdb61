// Which nodes tell their clients to move, and when, if hosts lose time or links lose datagrams.

#include <gmock/gmock.h>

#include "simulator/simulation.h"

namespace zephyr {
namespace {

constexpr std::string_view slow_host_scenario = R"(
duration_s = 60
sites = [
  {name = "large", region = "r", latitude = 0, longitude = 0, nodes = 4},
  {name = "pair", region = "r", latitude = 0, longitude = 1, nodes = 2},
  {name = "single", region = "r", latitude = 0, longitude = 2},
  {name = "other", region = "r", latitude = 0, longitude = 3},
]
links = [
  {sites = ["large", "pair"], delay_ms = 30, capacity_mbps = 1000},
  {sites = ["large", "single"], delay_ms = 20, capacity_mbps = 1000},
  {sites = ["pair", "single"], delay_ms = 40, capacity_mbps = 1000},
  {sites = ["large", "other"], delay_ms = 10, capacity_mbps = 1000},
  {sites = ["pair", "other"], delay_ms = 10, capacity_mbps = 1000},
]
)";

constexpr NodeId large_advertiser{SiteId{0}, 0};
constexpr NodeId large_member{SiteId{0}, 2};
constexpr NodeId pair_advertiser{SiteId{1}, 0};
constexpr NodeId pair_member{SiteId{1}, 1};
constexpr NodeId single_node{SiteId{2}, 0};

/// Every node publishes a stream, which every node watches.
class SlowHostTest : public testing::Test, public SimulationListener {
 protected:
  static constexpr Duration step_duration = 10ms;

  void SetUp() override {
    simulation_.run_until(4s);
    for (const NodeId node : nodes_) {
      simulation_.submit_command(node, RequestTicket{PublisherId{0}, get_stream_name(node)});
      for (const NodeId viewer : nodes_) {
        simulation_.submit_command(viewer, SetViewerCount{get_stream_name(node), 1});
      }
    }
    run_with_fault(2s, [](Duration) {});
    ASSERT_EQ(next_sequences_.size(), nodes_.size());
    unavailable_nodes_.clear();
  }

  static StreamName get_stream_name(NodeId node) {
    return *StreamName::parse("r.stream" + std::to_string(pack_node_id(node)));
  }

  /// Calls `apply_fault` in each step, with the time since the first.
  void run_with_fault(Duration duration, const std::function<void(Duration)>& apply_fault) {
    for (Duration time{}; time < duration; time += step_duration) {
      apply_fault(time);
      for (auto& [node, sequence] : next_sequences_) {
        if (time % 50ms == 0ms) {
          simulation_.submit_command(node, PublishFrame{PublisherId{0},
                                                        std::exchange(sequence, sequence + 1),
                                                        simulation_.get_node_time(node),
                                                        {.payload = SharedBytes(Bytes(100))}});
        }
      }
      simulation_.run_for(step_duration);
    }
  }

  /// The network of `node` holds all datagrams for the first third of each `period`.
  void stall_network(NodeId node, Duration period, Duration time) {
    simulation_.set_node_delay(node, std::max(period / 3 - time % period, 0us));
  }

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      simulation_.submit_command(
          node, ClaimStream{PublisherId{0}, get_stream_name(node), issued->ticket, 0});
    } else if (std::holds_alternative<ClaimAccepted>(event)) {
      next_sequences_.try_emplace(node);
    } else if (const auto* change = std::get_if<ConnectivityChanged>(&event);
               change != nullptr && change->is_isolated) {
      unavailable_nodes_.insert(node);
    }
  }

  Scenario scenario_ = parse_scenario(slow_host_scenario, "slow-host");
  std::vector<NodeId> nodes_ = scenario_.list_nodes();
  Simulation simulation_{{.step_interval = 1ms}, scenario_, 1, *this};
  std::map<NodeId, FrameSequence> next_sequences_;
  /// The nodes that have told their clients to move.
  std::set<NodeId> unavailable_nodes_;
};

class SlowHostRoleTest : public SlowHostTest, public testing::WithParamInterface<NodeId> {};

TEST_P(SlowHostRoleTest, NetworkThatStallsRepeatedlyMovesTheClients) {
  run_with_fault(1300ms, [&](Duration time) { stall_network(GetParam(), 480ms, time); });
  EXPECT_THAT(unavailable_nodes_, testing::ElementsAre(GetParam()));
}

TEST_P(SlowHostRoleTest, GrowingQueueMovesTheClientsWithinOneSecond) {
  run_with_fault(1s, [&](Duration time) { simulation_.set_node_delay(GetParam(), time / 7); });
  EXPECT_THAT(unavailable_nodes_, testing::ElementsAre(GetParam()));
}

TEST_P(SlowHostRoleTest, OneStallMovesNoClient) {
  run_with_fault(3s, [&](Duration time) {
    simulation_.set_node_delay(GetParam(), std::max(160ms - time, 0us));
  });
  EXPECT_THAT(unavailable_nodes_, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Nodes, SlowHostRoleTest,
                         testing::Values(large_advertiser, large_member, pair_advertiser,
                                         pair_member));

TEST_F(SlowHostTest, HalfOfASiteMovesItsClients) {
  constexpr NodeId second_member{large_member.site, 3};
  run_with_fault(1500ms, [&](Duration time) {
    simulation_.pause_node(large_member, time % 300ms == 0ms ? 100ms : 0ms);
    simulation_.pause_node(second_member, time % 300ms == 100ms ? 100ms : 0ms);
  });
  EXPECT_THAT(unavailable_nodes_, testing::ElementsAre(large_member, second_member));
}

TEST_F(SlowHostTest, QueuesAtHalfOfASiteMoveOnlyItsClients) {
  constexpr NodeId second_member{large_member.site, 3};
  run_with_fault(1200ms, [&](Duration time) {
    simulation_.set_node_delay(large_member, time / 7);
    simulation_.set_node_delay(second_member, time / 7);
  });
  EXPECT_THAT(unavailable_nodes_, testing::ElementsAre(large_member, second_member));
}

TEST_F(SlowHostTest, OnlyNodeOfASiteMovesItsClientsBehindAQueue) {
  run_with_fault(2s, [&](Duration time) {
    simulation_.set_node_delay(single_node, std::min<Duration>(time / 7, 150ms));
  });
  EXPECT_THAT(unavailable_nodes_, testing::ElementsAre(single_node));
}

TEST_F(SlowHostTest, OnlyNodeOfASiteMovesItsClientsWithinOneSecond) {
  run_with_fault(1s, [&](Duration time) { simulation_.set_node_delay(single_node, time / 7); });
  EXPECT_THAT(unavailable_nodes_, testing::ElementsAre(single_node));
}

TEST_F(SlowHostTest, QueueAtEveryHostMovesNoClient) {
  run_with_fault(15s, [&](Duration time) {
    for (const NodeId node : nodes_) {
      simulation_.set_node_delay(node, std::min<Duration>(time / 14, 75ms));
    }
  });
  EXPECT_THAT(unavailable_nodes_, testing::IsEmpty());
}

TEST_F(SlowHostTest, PausesOfEveryHostMoveNoClient) {
  run_with_fault(5s, [&](Duration time) {
    for (const NodeId node : nodes_) {
      if (time % 300ms == 0ms) {
        simulation_.pause_node(node, 100ms);
      }
    }
  });
  EXPECT_THAT(unavailable_nodes_, testing::IsEmpty());
}

/// The parameter is true for a loss of the outgoing datagrams.
class LossySiteTest : public SlowHostTest, public testing::WithParamInterface<bool> {};

TEST_P(LossySiteTest, KeepsItsClientsAwayWhileItsLinksLoseMostDatagrams) {
  for (const NodeId other : nodes_) {
    simulation_.set_path_loss(GetParam() ? single_node : other, GetParam() ? other : single_node,
                              0.85);
  }
  run_with_fault(3s, [](Duration) {});
  for (int round = 0; round < 10; ++round) {
    EXPECT_FALSE(simulation_.find_core(single_node)->is_healthy()) << round;
    run_with_fault(500ms, [](Duration) {});
  }
  EXPECT_THAT(unavailable_nodes_, testing::ElementsAre(single_node));
}

INSTANTIATE_TEST_SUITE_P(Directions, LossySiteTest, testing::Bool());

}  // namespace
}  // namespace zephyr
