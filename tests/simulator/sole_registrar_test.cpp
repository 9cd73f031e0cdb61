// Tickets at a cell of one member that has lost its entries.

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace zephyr {
namespace {

constexpr NodeId registrar{SiteId{0}, 0};
constexpr NodeId edge{SiteId{1}, 0};
constexpr std::string_view sole_registrar_scenario = R"(
name = "two-sites"
seed = 1
duration_s = 60
sites = [{name = "sin", region = "asia", latitude = 1, longitude = 104},
         {name = "fra", region = "europe", latitude = 50, longitude = 9}]
links = [{sites = ["sin", "fra"], delay_ms = 40, jitter_ms = 0, loss_percent = 0, capacity_mbps = 400}]
)";

class ReplacedRegistrarDiskTest : public testing::Test, public SimulationListener {
 protected:
  /// The second broadcast is published at the registrar, so `edge` has no part in its session.
  void SetUp() override {
    simulation_.run_until(4s);
    first_ticket_ = record_broadcast(edge);
    backup_ = simulation_.get_metadata_store(registrar).get_snapshot();
    second_ticket_ = record_broadcast(registrar);
  }

  PublisherId start_broadcast(NodeId node) {
    const PublisherId publisher{++publisher_count_};
    simulation_.submit_command(node, RequestTicket{publisher, name_});
    simulation_.run_for(1s);
    simulation_.submit_command(node, ClaimStream{publisher, name_, last_ticket_, 1});
    simulation_.run_for(1s);
    return publisher;
  }

  bool has_lease(PublisherId publisher) {
    const Sessions& sessions = simulation_.find_core(edge)->get_sessions();
    return sessions.find_leased_epoch(publisher, simulation_.get_node_time(edge)).has_value();
  }

  /// Returns false if `publisher` at `edge` gets no lease within `timeout`.
  bool wait_for_lease(PublisherId publisher, Duration timeout) {
    for (; timeout > 0s && !has_lease(publisher); timeout -= 1ms) {
      simulation_.run_for(1ms);
    }
    return has_lease(publisher);
  }

  Bytes record_broadcast(NodeId node) {
    const PublisherId publisher = start_broadcast(node);
    simulation_.submit_command(
        node,
        PublishFrame{.publisher = publisher,
                     .ingest_time = simulation_.get_node_time(node),
                     .media = {.is_keyframe = true,
                               .configuration = std::make_shared<CodecConfiguration>(Codec::opaque),
                               .payload = SharedBytes(Bytes(100))}});
    simulation_.submit_command(node, ClosePublisher{publisher});
    simulation_.run_for(1s);
    return last_ticket_;
  }

  bool try_resume_broadcast(const Bytes& ticket) {
    is_accepted_ = false;
    simulation_.submit_command(edge,
                               ClaimStream{PublisherId{++publisher_count_}, name_, ticket, 2});
    simulation_.run_for(3s);
    return is_accepted_;
  }

  /// A quorum of one member is lost with its disk, so no node can tell which ticket is the newest.
  void expect_only_a_new_broadcast_starts() {
    for (const Bytes& ticket : {first_ticket_, second_ticket_}) {
      EXPECT_FALSE(try_resume_broadcast(ticket));
      EXPECT_EQ(std::exchange(close_reason_, std::nullopt), CloseReason::rejected);
    }
    const PublisherId publisher = start_broadcast(edge);
    const Sessions& sessions = simulation_.find_core(edge)->get_sessions();
    EXPECT_GT(
        sessions.find_leased_epoch(publisher, simulation_.get_node_time(edge)).value().generation,
        2);
  }

  void handle_core_event(NodeId /*node*/, const CoreEvent& event) override {
    is_accepted_ |= std::holds_alternative<ClaimAccepted>(event);
    if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      last_ticket_ = issued->ticket;
    } else if (const auto* closed = std::get_if<PublisherClosed>(&event)) {
      close_reason_ = closed->reason;
    }
  }

  const StreamName name_ = *StreamName::parse("asia.show");
  const Scenario scenario_ = parse_scenario(sole_registrar_scenario, "two-sites.toml");
  Simulation simulation_{{}, scenario_, 1, *this};
  MemoryKeyValueStore::Entries backup_;
  Bytes first_ticket_;
  Bytes second_ticket_;
  Bytes last_ticket_;
  uint64_t publisher_count_ = 0;
  bool is_accepted_ = false;
  std::optional<CloseReason> close_reason_;
};

TEST_F(ReplacedRegistrarDiskTest, RefusesSupersededTicketWithAnEmptyDisk) {
  simulation_.restart_node(registrar, DiskState::empty);
  expect_only_a_new_broadcast_starts();
}

TEST_F(ReplacedRegistrarDiskTest, RefusesSupersededTicketAfterARestore) {
  simulation_.kill_node(registrar);
  simulation_.get_metadata_store(registrar).restore_snapshot(backup_);
  simulation_.restart_node(registrar);
  expect_only_a_new_broadcast_starts();
}

TEST_F(ReplacedRegistrarDiskTest, RefusesSupersededTicketAfterTheCellHasGrown) {
  simulation_.restart_node(registrar, DiskState::empty);
  simulation_.run_for(4s);
  Topology topology = simulation_.find_core(edge)->get_backbone().get_network_view().get_topology();
  topology.cells = {{.region = "asia", .version = 1, .members = {registrar, edge}}};
  ASSERT_TRUE(simulation_.reload_topology(registrar, topology));
  ASSERT_TRUE(simulation_.reload_topology(edge, topology));
  simulation_.run_for(4s);
  expect_only_a_new_broadcast_starts();
}

TEST_F(ReplacedRegistrarDiskTest, ClosesSupersededSessionOfAnEdgePausedDuringARestore) {
  const PublisherId publisher = start_broadcast(edge);
  backup_ = simulation_.get_metadata_store(registrar).get_snapshot();
  simulation_.pause_node(edge, 8s);
  record_broadcast(registrar);
  simulation_.kill_node(registrar);
  simulation_.get_metadata_store(registrar).restore_snapshot(backup_);
  simulation_.restart_node(registrar);
  EXPECT_FALSE(wait_for_lease(publisher, 8s));
  EXPECT_EQ(close_reason_, CloseReason::rejected);
}

TEST_F(ReplacedRegistrarDiskTest, ResumesLiveSessionAfterARestart) {
  const PublisherId publisher = start_broadcast(edge);
  simulation_.restart_node(registrar);
  simulation_.run_for(SessionConfig().boot_silence);
  EXPECT_TRUE(wait_for_lease(publisher, 700ms));
}

TEST_F(ReplacedRegistrarDiskTest, ResumesLiveSessionWhileAStoreDoesNotAnswer) {
  const PublisherId publisher = start_broadcast(edge);
  simulation_.pause_storage(edge, 10s);
  simulation_.restart_node(registrar);
  simulation_.run_for(SessionConfig().boot_silence);
  EXPECT_TRUE(wait_for_lease(publisher, 1500ms));
}

TEST_F(ReplacedRegistrarDiskTest, ResumesOnlyTheNewestTicketWithAnIntactDisk) {
  simulation_.restart_node(registrar);
  EXPECT_FALSE(try_resume_broadcast(first_ticket_));
  EXPECT_EQ(close_reason_, CloseReason::superseded);
  EXPECT_TRUE(try_resume_broadcast(second_ticket_));
}

TEST_F(ReplacedRegistrarDiskTest, RefusesSupersededTicketWithoutTheLaterRecording) {
  simulation_.restart_node(registrar, DiskState::empty);
  simulation_.restart_node(edge, DiskState::empty);
  EXPECT_FALSE(try_resume_broadcast(first_ticket_));
  EXPECT_EQ(close_reason_, CloseReason::rejected);
}

TEST_F(ReplacedRegistrarDiskTest, RefusesSupersededTicketAfterARestoreOfOnlyTheMetadata) {
  std::map<NodeId, MemoryKeyValueStore::Entries> backups;
  for (const NodeId node : {registrar, edge}) {
    backups[node] = simulation_.get_metadata_store(node).get_snapshot();
    // `LmdbKeyValueStore` adds this key to a database that is older than its data directory.
    backups[node][std::string(metadata_loss_key)] = {};
  }
  // Both stores keep the segment of this broadcast.
  record_broadcast(registrar);
  for (const auto& [node, backup] : backups) {
    simulation_.kill_node(node);
    simulation_.get_metadata_store(node).restore_snapshot(backup);
    simulation_.restart_node(node);
  }
  simulation_.run_for(4s);
  EXPECT_FALSE(try_resume_broadcast(second_ticket_));
  EXPECT_EQ(close_reason_, CloseReason::rejected);
}

}  // namespace
}  // namespace zephyr
