#include "simulator/simulation.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

constexpr NodeId first_node{SiteId{0}, 0};

class EventRecorder final : public SimulationListener {
 public:
  void handle_core_event(NodeId /*node*/, const CoreEvent& event) override {
    ticket_count += std::holds_alternative<TicketIssued>(event) ? 1 : 0;
  }

  int ticket_count = 0;
};

class SimulationTest : public testing::Test {
 protected:
  void request_ticket() {
    simulation.submit_command(first_node, RequestTicket{PublisherId{1}, *StreamName::parse("a")});
  }

  Scenario scenario = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/small.toml");
  EventRecorder recorder;
  Simulation simulation{{}, scenario, 1, recorder};
};

TEST_F(SimulationTest, EveryNodeBecomesHealthy) {
  simulation.run_until(4s);
  for (const NodeId node : scenario.list_nodes()) {
    EXPECT_TRUE(simulation.find_core(node)->is_healthy());
  }
}

TEST_F(SimulationTest, NoNodeIsHealthyBeforeItsLinksAreUp) {
  const Scenario large_scenario = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/celebrity.toml");
  const Simulation large_simulation({}, large_scenario, 1, recorder);
  for (const NodeId node : large_scenario.list_nodes()) {
    EXPECT_FALSE(large_simulation.find_core(node)->is_healthy());
  }
}

TEST_F(SimulationTest, PausedNodeExecutesCommandsWhenItResumes) {
  simulation.run_until(4s);
  simulation.pause_node(first_node, 1s);
  request_ticket();
  simulation.run_for(999ms);
  EXPECT_EQ(recorder.ticket_count, 0);
  simulation.run_for(3s);
  EXPECT_EQ(recorder.ticket_count, 1);
}

TEST_F(SimulationTest, RestartLosesCommandsAndAppliesTheDiskState) {
  const auto write_key = [&](const std::string& key) {
    simulation.get_metadata_store(first_node).commit_writes({{key, Bytes{1}}}, [](auto&&...) {});
  };
  const MemoryKeyValueStore::Entries& entries =
      simulation.get_metadata_store(first_node).get_snapshot();
  write_key("test/old");
  simulation.run_until(21s);
  write_key("test/recent");
  simulation.run_for(1s);
  write_key("test/unsynced");
  request_ticket();
  simulation.restart_node(first_node, DiskState::kept);
  simulation.run_for(5s);
  EXPECT_EQ(recorder.ticket_count, 0);
  EXPECT_FALSE(entries.contains("test/unsynced"));
  EXPECT_TRUE(entries.contains("test/recent"));
  simulation.restart_node(first_node, DiskState::stale);
  EXPECT_FALSE(entries.contains("test/recent"));
  EXPECT_TRUE(entries.contains("test/old"));
  simulation.restart_node(first_node, DiskState::empty);
  EXPECT_FALSE(entries.contains("test/old"));
}

TEST_F(SimulationTest, AbortPrintsTheSeed) {
  simulation.schedule_action(5ms, [] { std::abort(); });
  EXPECT_DEATH(simulation.run_until(1s), "simulation failed: seed 1, time 5000 us");
}

}  // namespace
}  // namespace zephyr
