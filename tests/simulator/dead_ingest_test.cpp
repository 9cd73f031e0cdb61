// The end of a broadcast whose ingest node dies, for each placement of that node.

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace zephyr {
namespace {

/// The orphan timeout, a lease, one scan of the orphans, and the way down the watch tree.
constexpr Duration max_end_delay = 12s;
/// Until a restarted registrar has recovered, and the watches have reached it.
constexpr Duration max_recovery_delay = 4s;

struct Deployment {
  int site_count = 0;
  int nodes_per_site = 0;
};

/// The sites form a ring in one region, whose cell has one, three or five members.
Scenario create_scenario(const Deployment& deployment) {
  std::string text = "name = \"ring\"\nduration_s = 60\n";
  for (int index = 0; index < deployment.site_count; ++index) {
    text += fmt::format(
        "[[sites]]\nname = \"s{0}\"\nregion = \"asia\"\nlatitude = {0}\nlongitude = 0\nnodes = "
        "{1}\n",
        index, deployment.nodes_per_site);
    if (index > 0 || deployment.site_count > 2) {
      text += fmt::format(
          "[[links]]\nsites = [\"s{}\", \"s{}\"]\ndelay_ms = 20\njitter_ms = 0\n"
          "loss_percent = 0\ncapacity_mbps = 400\n",
          index, (index + deployment.site_count - 1) % deployment.site_count);
    }
  }
  return parse_scenario(text, "ring.toml");
}

/// A broadcast with a viewer at every other node.
class WatchedBroadcast final : SimulationListener {
 public:
  WatchedBroadcast(const Deployment& deployment, NodeId ingest_node)
      : simulation({.step_interval = 2ms}, create_scenario(deployment), 1, *this) {
    simulation.run_until(4s);
    for (int index = 0; index < deployment.site_count * deployment.nodes_per_site; ++index) {
      const NodeId node{static_cast<SiteId>(index / deployment.nodes_per_site),
                        static_cast<NodeIndex>(index % deployment.nodes_per_site)};
      if (node != ingest_node) {
        viewer_states_[node] = StreamState::unknown;
        simulation.submit_command(node, SetViewerCount{name, 1});
      }
    }
    simulation.submit_command(ingest_node, RequestTicket{PublisherId{1}, name});
    simulation.run_for(2s);
  }

  /// Checks the viewers, and every record that a node with a viewer holds.
  void expect_state(StreamState expected) const {
    for (const auto& [node, state] : viewer_states_) {
      SCOPED_TRACE(fmt::format("at node {:x}", pack_node_id(node)));
      const NodeCore& core = *simulation.find_core(node);
      EXPECT_EQ(state, expected);
      if (const auto record = core.get_sessions().find_record(name)) {
        EXPECT_EQ(record->state, expected);
      }
    }
  }

  [[nodiscard]] bool has_home_quorum() const {
    return simulation.find_core(viewer_states_.begin()->first)
        ->get_directory()
        .has_home_quorum(name);
  }

  const StreamName name = *StreamName::parse("asia.show");
  Simulation simulation;

 private:
  void handle_node_exit(NodeId node) override { viewer_states_.erase(node); }

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      simulation.submit_command(node, ClaimStream{issued->publisher, name, issued->ticket, 0});
    } else if (const auto* change = std::get_if<StreamStateChanged>(&event)) {
      viewer_states_.at(node) = change->state;
    }
  }

  std::map<NodeId, StreamState> viewer_states_;
};

class DeadIngestTest : public testing::TestWithParam<Deployment> {};

TEST_P(DeadIngestTest, EveryNodeLearnsTheEndAfterTheOrphanTimeout) {
  const Deployment& deployment = GetParam();
  for (int index = 0; index < deployment.site_count * deployment.nodes_per_site; ++index) {
    const NodeId ingest_node{static_cast<SiteId>(index / deployment.nodes_per_site),
                             static_cast<NodeIndex>(index % deployment.nodes_per_site)};
    for (const std::optional<DiskState> disk :
         {std::optional<DiskState>(), {DiskState::kept}, {DiskState::empty}}) {
      SCOPED_TRACE(fmt::format("ingest node {:x}, disk state {}", pack_node_id(ingest_node),
                               disk ? int{std::to_underlying(*disk)} : -1));
      WatchedBroadcast broadcast(deployment, ingest_node);
      broadcast.expect_state(StreamState::live);
      broadcast.simulation.kill_node(ingest_node);
      broadcast.simulation.run_for(3s);
      const bool was_sole_registrar = !broadcast.has_home_quorum();
      EXPECT_EQ(was_sole_registrar, deployment.site_count < 3 && index == 0);
      if (disk) {
        broadcast.simulation.restart_node(ingest_node, *disk);
      } else if (was_sole_registrar) {
        continue;
      }
      // A publisher may still reconnect.
      broadcast.simulation.run_for(6s);
      broadcast.expect_state(StreamState::live);
      broadcast.simulation.run_for(max_end_delay -
                                   (was_sole_registrar ? 6s - max_recovery_delay : 9s));
      broadcast.expect_state(StreamState::ended);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Deployments, DeadIngestTest,
                         testing::Values(Deployment{1, 2}, Deployment{2, 2}, Deployment{3, 1},
                                         Deployment{3, 2}, Deployment{6, 1}),
                         [](const testing::TestParamInfo<Deployment>& test) {
                           return fmt::format("{}SitesOf{}", test.param.site_count,
                                              test.param.nodes_per_site);
                         });

TEST(RestartedRegistrarTest, SessionContinuesOnlyIfTheSoleRegistrarKeepsItsDisk) {
  for (const DiskState disk : {DiskState::kept, DiskState::empty}) {
    WatchedBroadcast broadcast({2, 2}, {SiteId{1}, 0});
    broadcast.simulation.restart_node({SiteId{0}, 0}, disk);
    broadcast.simulation.run_for(max_recovery_delay + max_end_delay);
    broadcast.expect_state(disk == DiskState::kept ? StreamState::live : StreamState::ended);
  }
}

}  // namespace
}  // namespace zephyr
