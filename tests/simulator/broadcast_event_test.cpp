// The event list and the webhooks of docs/guides/events.md, on whole nodes.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "known_issue.h"
#include "simulator/random_source.h"
#include "simulator/simulation.h"
#include "storage/events/event_service.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Fully linked sites of one node. The first three form the cell of "asia", and the fourth is only
/// an edge. Further ones are in the region "africa".
Scenario create_event_scenario(int site_count) {
  std::string text = "name = \"mesh\"\nduration_s = 60\n";
  for (int index = 0; index < site_count; ++index) {
    text += fmt::format("[[sites]]\nname = \"s{}\"\nregion = \"{}\"\nlatitude = {}\n", index,
                        index < 4 ? "asia" : "africa", index == 3 ? 40 : index);
    text += "longitude = 0\n";
    for (int other = 0; other < index; ++other) {
      text +=
          fmt::format("[[links]]\nsites = [\"s{}\", \"s{}\"]\ndelay_ms = 20\ncapacity_mbps = 400\n",
                      index, other);
    }
  }
  return parse_scenario(text, "mesh.toml");
}

/// What a backend has received.
struct EventBackend {
  void add_events(const std::vector<event_pb::Event>& events) {
    for (const event_pb::Event& event : events) {
      if (ids.insert(event.id()).second) {
        const std::string_view name = event_type_names.at(event.type());
        histories[event.stream()].push_back(
            fmt::format("{} {}", name.substr(name.find('.') + 1), event.epoch().generation()));
        segment_count += event.segment_count();
      } else {
        ++duplicate_count;
      }
    }
  }

  std::set<std::string> ids;
  /// By stream, without the duplicates.
  std::map<std::string, std::vector<std::string>> histories;
  size_t duplicate_count = 0;
  /// Of all completed recordings.
  size_t segment_count = 0;
  bool has_expired_events = false;
  event_pb::Cursor cursor;
};

class BroadcastEventTest : public testing::Test, SimulationListener {
 protected:
  static constexpr NodeId edge{SiteId{3}, 0};
  static constexpr std::array<NodeId, 3> members{{{SiteId{0}, 0}, {SiteId{1}, 0}, {SiteId{2}, 0}}};

  explicit BroadcastEventTest(int site_count = 4, uint64_t seed = 1)
      : BroadcastEventTest(create_event_scenario(site_count), std::nullopt, seed) {}

  BroadcastEventTest(Scenario scenario, std::optional<Topology> initial_topology, uint64_t seed,
                     NodeCoreConfig config = {})
      : scenario_(std::move(scenario)),
        simulation_({.node = std::move(config),
                     .step_interval = 2ms,
                     .initial_topology = std::move(initial_topology)},
                    scenario_, seed, *this) {
    spdlog::set_level(spdlog::level::off);
    for (const NodeId node : scenario_.list_nodes()) {
      set_webhook(node);
    }
    simulation_.run_for(5s);
  }

  static EventService& get_service(const NodeCore& core) {
    return core.get_storage().get_actor().get_events();
  }

  void set_webhook(NodeId node) {
    const auto post_events = [this, node](const std::vector<event_pb::Event>& events,
                                          const WebhookTarget::Callback& callback) {
      const bool is_delivered = !blocked_nodes_.contains(node);
      if (is_delivered) {
        receiver_.add_events(events);
      }
      simulation_.run_core_task(node,
                                [=](NodeCore&, TimePoint now) { callback(is_delivered, now); });
    };
    simulation_.run_core_task(node, [post_events](NodeCore& core, TimePoint now) {
      get_service(core).set_webhook(WebhookTarget{1, match_event_types("*"), post_events}, now);
    });
  }

  void restart_node(NodeId node, DiskState disk) {
    simulation_.restart_node(node, disk);
    set_webhook(node);
  }

  /// Adds the broadcast's two events to `expected_` once it is accepted.
  PublisherId start_broadcast(const std::string& stream, NodeId node = edge) {
    const PublisherId publisher{publishers_.size() + 1};
    publishers_.emplace(publisher, StreamName::parse(stream).value());
    simulation_.submit_command(node, RequestTicket{publisher, publishers_.at(publisher)});
    return publisher;
  }

  void run_broadcast(const std::string& stream, NodeId node = edge) {
    const PublisherId publisher = start_broadcast(stream, node);
    simulation_.run_for(1s);
    simulation_.submit_command(node, ClosePublisher{publisher, /*ends_stream=*/true});
    simulation_.run_for(200ms);
  }

  /// Returns when the claim has reached the members, before their votes reach `edge`.
  PublisherId send_claim(const std::string& stream) {
    last_ticket_.clear();
    const PublisherId publisher = start_broadcast(stream);
    while (last_ticket_.empty()) {
      simulation_.run_for(1ms);
    }
    simulation_.run_for(30ms);
    return publisher;
  }

  void set_edge_output_failed(bool is_failed) {
    for (const NodeId member : members) {
      simulation_.set_path_failed(edge, member, is_failed);
    }
  }

  /// Returns a session that `edge` has accepted, and whose later messages are lost.
  PublisherId start_unreported_broadcast(const std::string& stream) {
    const PublisherId publisher = send_claim(stream);
    const size_t event_count = expected_[stream].size();
    set_edge_output_failed(true);
    simulation_.run_for(40ms);
    EXPECT_GT(expected_[stream].size(), event_count);
    return publisher;
  }

  void set_stores_full(bool is_full) {
    for (const NodeId node : scenario_.list_nodes()) {
      simulation_.get_segment_disk(node).set_full(is_full);
    }
  }

  /// Each one ends a segment.
  void send_keyframe(PublisherId publisher, uint32_t index) {
    simulation_.submit_command(
        edge, PublishFrame{publisher,
                           FrameSequence{index},
                           simulation_.get_node_time(edge),
                           {.is_keyframe = true,
                            .decode_time = 3s * index,
                            .configuration = std::make_shared<CodecConfiguration>(Codec::opaque),
                            .payload = SharedBytes(Bytes(100))}});
  }

  /// Ends a broadcast of four segments, of which `edge` has three only in its spool.
  void record_with_full_stores() {
    const PublisherId publisher = start_broadcast("a");
    for (uint32_t index = 0; index < 4; ++index) {
      simulation_.run_for(2s);
      set_stores_full(index >= 2);
      send_keyframe(publisher, index);
    }
    simulation_.submit_command(edge, ClosePublisher{publisher, /*ends_stream=*/true});
  }

  /// Returns the unreachable regions.
  std::vector<std::string> read_events(EventBackend& backend, NodeId node, size_t limit = 1000) {
    std::optional<EventList> list;
    do {
      list.reset();
      simulation_.run_core_task(node, [&](NodeCore& core, TimePoint now) {
        get_service(core).read_events(
            backend.cursor, limit, [&](EventList result) { list = std::move(result); }, now);
      });
      while (!list) {
        simulation_.run_for(20ms);
      }
      backend.add_events(list->events);
      backend.has_expired_events |= list->has_expired_events;
      backend.cursor = parse_event_cursor(format_event_cursor(list->next_cursor)).value();
    } while (list->has_more);
    return list->unreachable_regions;
  }

  void expect_all_events(NodeId node = edge) {
    EXPECT_THAT(read_events(poller_, node), IsEmpty());
    EXPECT_EQ(poller_.histories, expected_);
    EXPECT_EQ(receiver_.histories, expected_);
  }

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      last_ticket_ = issued->ticket;
      simulation_.submit_command(
          node, ClaimStream{issued->publisher, publishers_.at(issued->publisher), issued->ticket});
    } else if (const auto* accepted = std::get_if<ClaimAccepted>(&event)) {
      for (const char* type : {"started", "ended"}) {
        expected_[publishers_.at(accepted->publisher).get_text()].push_back(
            fmt::format("{} {}", type, accepted->epoch.generation));
      }
    }
  }

  Scenario scenario_;
  Simulation simulation_;
  std::map<PublisherId, StreamName> publishers_;
  Bytes last_ticket_;
  std::map<std::string, std::vector<std::string>> expected_;
  /// Their webhook requests fail.
  std::set<NodeId> blocked_nodes_;
  EventBackend receiver_;
  EventBackend poller_;
};

TEST_F(BroadcastEventTest, WithoutFaultsEachEventArrivesOnce) {
  for (int index = 0; index < 6; ++index) {
    run_broadcast(index % 2 == 0 ? "a" : "b");
    read_events(poller_, members.at(index % members.size()), /*limit=*/1);
  }
  simulation_.run_for(1s);
  ASSERT_EQ(expected_.at("a").size(), 6);
  expect_all_events();
  EXPECT_EQ(poller_.duplicate_count, 0);
  EXPECT_EQ(receiver_.duplicate_count, 0);
}

TEST_F(BroadcastEventTest, DeadEdgeEndsItsBroadcast) {
  start_broadcast("a");
  simulation_.run_for(1s);
  simulation_.kill_node(edge);
  simulation_.run_for(13s);
  ASSERT_THAT(expected_.at("a"), ElementsAre("started 1", "ended 1"));
  expect_all_events(members[0]);
}

TEST_F(BroadcastEventTest, RollingRestartEndsNoBroadcastThatIsStoredAsLive) {
  start_broadcast("a");
  simulation_.run_for(1s);
  // Lifting a ban rewrites the entry.
  simulation_.run_core_task(edge, [](NodeCore& core, TimePoint now) {
    core.moderate_stream(
        {StreamName::parse("a").value(), /*stops_stream=*/false, /*ban_end_time_s=*/0},
        [](const Result<ModerationResult>& result) { EXPECT_TRUE(result); }, now);
  });
  for (const NodeId member : members) {
    simulation_.run_for(5s);
    restart_node(member, DiskState::kept);
  }
  simulation_.run_for(40s);
  EXPECT_THAT(receiver_.histories["a"], ElementsAre("started 1"));
}

TEST_F(BroadcastEventTest, EdgeThatDiesBeforeItReportsAnAcceptanceLosesNoEvent) {
  start_unreported_broadcast("a");
  simulation_.kill_node(edge);
  simulation_.run_for(13s);
  expect_all_events(members[0]);
}

TEST_F(BroadcastEventTest, UnreportedBroadcastPrecedesItsSuccessor) {
  start_unreported_broadcast("a");
  run_broadcast("a", members[0]);
  simulation_.run_for(1s);
  ASSERT_THAT(expected_.at("a"), ElementsAre("started 1", "ended 1", "started 2", "ended 2"));
  expect_all_events(members[0]);
}

TEST_F(BroadcastEventTest, ReleaseReportsAnAcceptanceWithoutFrames) {
  const PublisherId publisher = start_unreported_broadcast("a");
  simulation_.submit_command(edge, ClosePublisher{publisher, /*ends_stream=*/true});
  simulation_.run_for(1500ms);
  set_edge_output_failed(false);
  simulation_.run_for(3s);
  expect_all_events();
}

TEST_F(BroadcastEventTest, PowerLossOfAllNodesAfterAnAcceptanceLosesNoEvent) {
  start_broadcast("ended");
  start_broadcast("superseded");
  for (int count = 0; expected_.size() < 2; ++count) {
    ASSERT_LT(count, 1000);
    simulation_.run_for(1ms);
  }
  simulation_.run_for(30ms);
  for (const NodeId node : scenario_.list_nodes()) {
    restart_node(node, DiskState::kept);
  }
  simulation_.run_for(6s);
  run_broadcast("superseded");
  simulation_.run_for(12s);
  ASSERT_EQ(expected_.at("superseded").size(), 4);
  expect_all_events();
}

TEST_F(BroadcastEventTest, PowerLossOfAllNodesAfterAnUnloggedEndLosesNoEvent) {
  run_broadcast("logged");
  simulation_.run_for(1s);
  for (const NodeId member : members) {
    simulation_.pause_storage(member, 2s);
  }
  run_broadcast("unlogged");
  ASSERT_FALSE(receiver_.histories.contains("unlogged"));
  for (const NodeId node : scenario_.list_nodes()) {
    restart_node(node, DiskState::kept);
  }
  simulation_.run_for(20s);
  ASSERT_THAT(expected_, testing::SizeIs(2));
  expect_all_events();
}

TEST_F(BroadcastEventTest, RestartOfTheCellPresumesNoClaimThatItsEdgeReleases) {
  const PublisherId publisher = send_claim("a");
  for (const NodeId member : members) {
    simulation_.kill_node(member);
  }
  simulation_.submit_command(edge, ClosePublisher{publisher});
  for (const NodeId member : members) {
    restart_node(member, DiskState::kept);
  }
  simulation_.run_for(20s);
  ASSERT_THAT(expected_, IsEmpty());
  expect_all_events();
}

TEST_F(BroadcastEventTest, ClaimThatIsReleasedJustBeforeARestartOfTheCellHasNoEvents) {
  for (const Duration restart_delay : {0ms, 20ms, 22ms, 24ms, 26ms, 30ms, 50ms, 1000ms, 9000ms}) {
    simulation_.submit_command(edge, ClosePublisher{send_claim("a")});
    simulation_.run_for(restart_delay);
    for (const NodeId member : members) {
      restart_node(member, DiskState::kept);
    }
    simulation_.run_for(20s);
    ASSERT_THAT(expected_, IsEmpty());
    ASSERT_THAT(receiver_.histories, IsEmpty()) << restart_delay / 1ms << " ms";
  }
}

TEST_F(BroadcastEventTest, ReleaseOfAnUnacceptedAttemptHidesNoEarlierAcceptance) {
  for (const NodeId member : members) {
    simulation_.pause_storage(member, 2s);
  }
  const PublisherId first = start_broadcast("a");
  simulation_.run_for(500ms);
  simulation_.submit_command(edge, ClosePublisher{first});
  const PublisherId second{100};
  simulation_.submit_command(
      edge, ClaimStream{second, publishers_.at(first), last_ticket_, /*attempt=*/2});
  simulation_.run_for(30ms);
  simulation_.submit_command(edge, ClosePublisher{second});
  simulation_.run_for(500ms);
  for (const NodeId node : scenario_.list_nodes()) {
    restart_node(node, DiskState::kept);
  }
  simulation_.run_for(20s);
  ASSERT_THAT(expected_.at("a"), ElementsAre("started 1", "ended 1"));
  expect_all_events();
}

// The members get the same messages as from an edge that dies just after the acceptance.
TEST_F(BroadcastEventTest, KnownIssueClaimWhoseEdgeDiesBeforeTheVotesArriveHasNoEvents) {
  send_claim("a");
  simulation_.kill_node(edge);
  simulation_.run_for(13s);
  ASSERT_THAT(expected_, IsEmpty());
  expect_known_issue([&] { EXPECT_THAT(receiver_.histories, IsEmpty()); });
}

TEST_F(BroadcastEventTest, ClaimThatItsEdgeHasNotAcceptedHasNoEvents) {
  simulation_.submit_command(edge, ClosePublisher{send_claim("a")});
  // The two starts overlap by every interval up to two round trips.
  for (Duration delay = 0ms; delay < 90ms; delay += 3ms) {
    const std::string stream = fmt::format("b{}", delay / 1ms);
    const PublisherId first = start_broadcast(stream);
    simulation_.run_for(delay);
    run_broadcast(stream, members[0]);
    simulation_.submit_command(edge, ClosePublisher{first, /*ends_stream=*/true});
  }
  simulation_.kill_node(edge);
  simulation_.run_for(13s);
  ASSERT_FALSE(expected_.contains("a"));
  ASSERT_TRUE(std::ranges::any_of(expected_,
                                  [](const auto& history) { return history.second.size() == 2; }));
  expect_all_events(members[0]);
}

TEST_F(BroadcastEventTest, RecordingCompletesOnlyOnceItsEdgeHasStoredEverySegment) {
  record_with_full_stores();
  simulation_.run_for(100s);
  expect_all_events();
  set_stores_full(false);
  simulation_.run_for(45s);
  expected_["a"].emplace_back("completed 1");
  expect_all_events();
  EXPECT_EQ(receiver_.segment_count, 4);
}

TEST_F(BroadcastEventTest, ListingDoesNotCompleteTheRecordingOfAnAbsentEdge) {
  record_with_full_stores();
  simulation_.run_for(1s);
  simulation_.set_node_isolated(edge, true);
  for (int count = 0; count < 12; ++count) {
    simulation_.submit_command(members[0], ListSegments{{}, StreamName::parse("a").value()});
    simulation_.run_for(1s);
  }
  simulation_.set_node_isolated(edge, false);
  set_stores_full(false);
  simulation_.run_for(60s);
  expected_["a"].emplace_back("completed 1");
  expect_all_events();
  EXPECT_EQ(receiver_.segment_count, 4);
}

TEST_F(BroadcastEventTest, FurtherCompletionCountsTheSegmentsOfACutOffEdge) {
  record_with_full_stores();
  simulation_.run_for(1s);
  simulation_.set_node_isolated(edge, true);
  simulation_.run_for(100s);
  ASSERT_EQ(std::exchange(receiver_.segment_count, 0), 1);
  simulation_.set_node_isolated(edge, false);
  set_stores_full(false);
  simulation_.run_for(45s);
  expected_["a"].insert(expected_["a"].end(), 2, "completed 1");
  expect_all_events();
  EXPECT_EQ(receiver_.segment_count, 4);
}

TEST_F(BroadcastEventTest, RecordingCompletesIfItsEdgeIsCutOffBeforeTheCatalogKnowsIt) {
  const PublisherId publisher = start_unreported_broadcast("a");
  simulation_.set_node_isolated(edge, true);
  for (uint32_t index = 0; index < 2; ++index) {
    send_keyframe(publisher, index);
    simulation_.run_for(100ms);
  }
  simulation_.submit_command(edge, ClosePublisher{publisher, /*ends_stream=*/true});
  simulation_.run_for(100s);
  set_edge_output_failed(false);
  simulation_.set_node_isolated(edge, false);
  simulation_.run_for(100s);
  expected_["a"].emplace_back("completed 1");
  expect_all_events();
  EXPECT_EQ(receiver_.segment_count, 2);
}

// The commits fail in the outage, and repair repeats them for only 16 extents at a time.
TEST_F(BroadcastEventTest, SealDoesNotCompleteARecordingWhoseEntriesRepairHasYetToCommit) {
  constexpr size_t stream_count = 300;
  for (size_t index = 0; index < stream_count; ++index) {
    start_broadcast(fmt::format("b{}", index));
  }
  for (uint32_t index = 0; index < 3; ++index) {
    simulation_.run_for(1s);
    for (const auto& [publisher, name] : publishers_) {
      send_keyframe(publisher, index);
    }
  }
  simulation_.set_node_isolated(edge, true);
  simulation_.run_for(4s);
  simulation_.set_node_isolated(edge, false);
  simulation_.run_for(500ms);
  for (const auto& [publisher, name] : publishers_) {
    simulation_.submit_command(edge, ClosePublisher{publisher, /*ends_stream=*/true});
    expected_[name.get_text()].emplace_back("completed 1");
  }
  simulation_.run_for(20s);
  expect_all_events();
  EXPECT_EQ(receiver_.segment_count, 3 * stream_count);
}

TEST_F(BroadcastEventTest, RecordingCompletesOnceItsEdgeHasBeenAbsentFor30Seconds) {
  record_with_full_stores();
  simulation_.run_for(10s);
  simulation_.kill_node(edge);
  simulation_.run_for(29s);
  expect_all_events(members[0]);
  simulation_.run_for(5s);
  expected_["a"].emplace_back("completed 1");
  expect_all_events(members[0]);
}

class ShortRetentionEventTest : public BroadcastEventTest {
 protected:
  ShortRetentionEventTest()
      : BroadcastEventTest(create_event_scenario(4), std::nullopt, 1,
                           {.storage = {.retention_age = 5s}}) {}
};

TEST_F(ShortRetentionEventTest, RecordingThatExpiresBeforeItsCheckCompletes) {
  const PublisherId publisher = start_broadcast("a");
  for (uint32_t index = 0; index < 2; ++index) {
    simulation_.run_for(2s);
    send_keyframe(publisher, index);
  }
  simulation_.run_for(1s);
  simulation_.set_node_isolated(edge, true);
  simulation_.run_for(25s);
  simulation_.submit_command(edge, ClosePublisher{publisher, /*ends_stream=*/true});
  simulation_.set_node_isolated(edge, false);
  simulation_.run_for(1s);
  simulation_.set_node_isolated(members[0], true);
  simulation_.set_node_isolated(members[1], true);
  simulation_.run_for(100s);
  simulation_.set_node_isolated(members[0], false);
  simulation_.set_node_isolated(members[1], false);
  simulation_.run_for(100s);
  expected_["a"].emplace_back("completed 1");
  expect_all_events();
  EXPECT_EQ(receiver_.segment_count, 0);
}

TEST_F(BroadcastEventTest, EdgeThatReturnsWithoutFurtherSegmentsRepeatsNoCompletion) {
  const PublisherId publisher = start_broadcast("a");
  for (uint32_t index = 0; index < 2; ++index) {
    simulation_.run_for(2s);
    send_keyframe(publisher, index);
  }
  simulation_.run_for(1s);
  simulation_.kill_node(edge);
  simulation_.run_for(60s);
  restart_node(edge, DiskState::empty);
  simulation_.run_for(80s);
  expected_["a"].emplace_back("completed 1");
  expect_all_events();
}

TEST_F(BroadcastEventTest, OnlyAReconnectAfterTheOrphanTimeoutIsAResumption) {
  const StreamName name = publishers_.at(start_broadcast("a"));
  for (const uint32_t attempt : {1, 2}) {
    simulation_.run_for(1s);
    simulation_.submit_command(edge, ClosePublisher{PublisherId{attempt}});
    simulation_.run_for(attempt == 1 ? 5s : 15s);
    publishers_.emplace(PublisherId{attempt + 1}, name);
    simulation_.submit_command(edge,
                               ClaimStream{PublisherId{attempt + 1}, name, last_ticket_, attempt});
  }
  simulation_.run_for(1s);
  simulation_.submit_command(edge, ClosePublisher{PublisherId{3}, /*ends_stream=*/true});
  simulation_.run_for(1s);
  expected_["a"] = {"started 1", "ended 1", "resumed 1", "resumption_ended 1"};
  expect_all_events();
}

TEST_F(BroadcastEventTest, BacklogSurvivesTheLossOfEveryDiskInTurn) {
  blocked_nodes_.insert(members.begin(), members.end());
  for (const NodeId member : members) {
    run_broadcast("a");
    restart_node(member, DiskState::empty);
    simulation_.run_for(8s);
  }
  simulation_.kill_node(members[0]);
  blocked_nodes_.clear();
  simulation_.run_for(6s);
  ASSERT_EQ(expected_.at("a").size(), 6);
  expect_all_events();
}

TEST_F(BroadcastEventTest, SuccessorRepeatsNothingThatItHasCompared) {
  for (const NodeId member : members) {
    run_broadcast("a");
    simulation_.run_for(6s);
    read_events(poller_, edge);
    simulation_.kill_node(member);
    run_broadcast("a");
    simulation_.run_for(6s);
    expect_all_events();
    restart_node(member, DiskState::empty);
    simulation_.run_for(8s);
  }
  EXPECT_EQ(poller_.duplicate_count, 0);
  EXPECT_EQ(receiver_.duplicate_count, 0);
}

TEST_F(BroadcastEventTest, AnotherMemberPostsIfOneCannotReachTheReceiver) {
  blocked_nodes_ = {members[0], members[1]};
  run_broadcast("a");
  simulation_.run_for(8s);
  expect_all_events();
}

TEST_F(BroadcastEventTest, CellWithoutAQuorumIsNamed) {
  run_broadcast("a");
  simulation_.kill_node(members[0]);
  simulation_.kill_node(members[1]);
  simulation_.run_for(3s);
  EXPECT_THAT(read_events(poller_, edge), ElementsAre("asia"));
  EXPECT_EQ(poller_.histories, expected_);
}

class TwoRegionEventTest : public BroadcastEventTest {
 protected:
  TwoRegionEventTest() : BroadcastEventTest(5) {}
};

TEST_F(TwoRegionEventTest, AbsentStoreDelaysNoCompletion) {
  constexpr NodeId store{SiteId{4}, 0};
  const PublisherId publisher = start_broadcast("asia.a");
  for (uint32_t index = 0; index < 2; ++index) {
    simulation_.run_for(2s);
    send_keyframe(publisher, index);
  }
  simulation_.run_for(1s);
  ASSERT_THAT(simulation_.get_segment_disk(store).get_snapshot(), testing::SizeIs(1));
  simulation_.kill_node(edge);
  simulation_.run_for(30s);
  simulation_.kill_node(store);
  simulation_.run_for(17s);
  EXPECT_THAT(receiver_.histories["asia.a"], ElementsAre("started 1", "ended 1", "completed 1"));
}

class LoneRelayEventTest : public BroadcastEventTest {
 protected:
  LoneRelayEventTest() : BroadcastEventTest(1) {}
};

TEST_F(LoneRelayEventTest, BroadcastEndsAlthoughTheRegistrarHasLostIt) {
  start_broadcast("a", members[0]);
  simulation_.run_for(1s);
  simulation_.kill_node(members[0]);
  MemoryKeyValueStore& store = simulation_.get_metadata_store(members[0]);
  auto entries = store.get_snapshot();
  std::erase_if(entries, [](const auto& entry) { return entry.first.starts_with("session/1/"); });
  store.restore_snapshot(std::move(entries));
  restart_node(members[0], DiskState::kept);
  simulation_.run_for(25s);
  ASSERT_EQ(expected_.at("a").size(), 2);
  expect_all_events(members[0]);
}

TEST_F(LoneRelayEventTest, EventsOutlastADayAndExpireAfterTwo) {
  blocked_nodes_ = {members[0]};
  EventBackend late_backend;
  read_events(late_backend, members[0]);
  run_broadcast("a", members[0]);
  simulation_.run_for(25h);
  EXPECT_THAT(receiver_.ids, IsEmpty());
  blocked_nodes_.clear();
  simulation_.run_for(5s);
  expect_all_events(members[0]);
  simulation_.run_for(24h);
  read_events(late_backend, members[0]);
  read_events(poller_, members[0]);
  EXPECT_THAT(late_backend.ids, IsEmpty());
  EXPECT_TRUE(late_backend.has_expired_events);
  EXPECT_FALSE(poller_.has_expired_events);
}

class EventBacklogTest : public BroadcastEventTest {
 protected:
  EventBacklogTest()
      : BroadcastEventTest(create_event_scenario(4), std::nullopt, 1,
                           {.storage = {.max_event_backlog_count = 6}}) {}

  void run_broadcasts(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      run_broadcast(fmt::format("b{}", publishers_.size()));
    }
  }
};

TEST_F(EventBacklogTest, FullBacklogsStopNewBroadcastsAndLoseNoEvent) {
  simulation_.kill_node(members[2]);
  simulation_.pause_storage(members[1], 20s);
  run_broadcasts(10);
  EXPECT_THAT(expected_, testing::SizeIs(3));
  simulation_.run_for(20s);
  run_broadcasts(1);
  EXPECT_THAT(expected_, testing::SizeIs(4));
  simulation_.run_for(13s);
  expect_all_events();
}

TEST_F(EventBacklogTest, FullBacklogOfOneMemberStopsNoBroadcast) {
  simulation_.pause_storage(members[1], 15s);
  simulation_.pause_storage(members[2], 15s);
  run_broadcasts(5);
  EXPECT_THAT(expected_, testing::SizeIs(5));
  simulation_.run_for(30s);
  expect_all_events();
}

TEST_F(EventBacklogTest, StalledMembersLoseNoEventBeyondTwiceTheLimit) {
  simulation_.pause_storage(members[1], 15s);
  simulation_.pause_storage(members[2], 15s);
  run_broadcasts(10);
  simulation_.run_for(20s);
  EXPECT_EQ(receiver_.histories, expected_);
}

class TwoSiteEventTest : public BroadcastEventTest {
 protected:
  TwoSiteEventTest() : BroadcastEventTest(2) {}

  /// Returns at the first acceptance of another stream.
  void run_until_accepted() {
    const size_t initial_count = expected_.size();
    for (Duration time{}; expected_.size() == initial_count; time += 1ms) {
      ASSERT_LT(time, 5s);
      simulation_.run_for(1ms);
    }
  }
};

TEST_F(TwoSiteEventTest, EitherSiteHasEveryEvent) {
  for (const size_t index : {0, 1}) {
    blocked_nodes_ = {members[0], members[1]};
    run_broadcast("a", members.at(index));
    simulation_.kill_node(members.at(index));
    blocked_nodes_.clear();
    simulation_.run_for(7s);
    expect_all_events(members.at(1 - index));
    restart_node(members.at(index), DiskState::empty);
    simulation_.run_for(10s);
  }
  EXPECT_EQ(expected_.at("a").size(), 4);
}

TEST_F(TwoSiteEventTest, BroadcastThatIsLostWithItsOnlyVoterHasEvents) {
  start_broadcast("a", members[0]);
  run_until_accepted();
  restart_node(members[0], DiskState::empty);
  simulation_.run_for(60s);
  EXPECT_EQ(receiver_.histories, expected_);
}

TEST_F(TwoSiteEventTest, BroadcastHasEventsIfItsOnlyVoterIsLostBeforeTheReport) {
  const PublisherId publisher = start_broadcast("a", members[1]);
  run_until_accepted();
  simulation_.kill_node(members[0]);
  simulation_.submit_command(members[1], ClosePublisher{publisher, /*ends_stream=*/true});
  simulation_.run_for(60s);
  restart_node(members[0], DiskState::empty);
  simulation_.run_for(60s);
  EXPECT_EQ(receiver_.histories, expected_);
}

TEST_F(TwoSiteEventTest, CopiedStartSurvivesARestartWhileItsOnlyVoterIsLost) {
  start_broadcast("a", members[1]);
  run_until_accepted();
  simulation_.kill_node(members[0]);
  restart_node(members[1], DiskState::kept);
  simulation_.run_for(12s);
  restart_node(members[0], DiskState::empty);
  simulation_.run_for(60s);
  expect_all_events(members[1]);
}

TEST_F(TwoSiteEventTest, CellIsUnreachableWhileACopiedStartWaitsForItsVoter) {
  start_broadcast("a", members[1]);
  run_until_accepted();
  simulation_.kill_node(members[0]);
  simulation_.run_for(12s);
  EXPECT_THAT(read_events(poller_, members[1]), ElementsAre("asia"));
  restart_node(members[0], DiskState::empty);
  simulation_.run_for(60s);
  expect_all_events(members[1]);
}

TEST_F(TwoSiteEventTest, PublisherThatLeavesDuringTheCopyIsAccepted) {
  for (Duration delay = 0ms; delay < 90ms; delay += 3ms) {
    const PublisherId publisher = start_broadcast(fmt::format("b{}", delay / 1ms), members[0]);
    last_ticket_.clear();
    while (last_ticket_.empty()) {
      simulation_.run_for(1ms);
    }
    simulation_.run_for(delay);
    simulation_.submit_command(members[0], ClosePublisher{publisher, /*ends_stream=*/true});
  }
  simulation_.run_for(13s);
  expect_all_events(members[0]);
}

TEST_F(TwoSiteEventTest, StartWaitsOneRoundTripAtMostUnlessTheOtherSiteHangs) {
  const auto measure_start_ms = [&](const std::string& stream, NodeId node) {
    const Duration start_time = simulation_.get_time();
    start_broadcast(stream, node);
    run_until_accepted();
    return to_milliseconds(simulation_.get_time() - start_time);
  };
  // A round trip takes 40 ms. At the other site, the ticket and the claim need one each.
  EXPECT_LT(measure_start_ms("local", members[0]), 40 + 35);
  EXPECT_LT(measure_start_ms("remote", members[1]), 2 * 40 + 35);
  simulation_.pause_storage(members[1], 5s);
  EXPECT_LT(measure_start_ms("hanging", members[0]), 1100);
  simulation_.kill_node(members[1]);
  simulation_.run_for(3s);
  EXPECT_LT(measure_start_ms("alone", members[0]), 35);
}

TEST_F(TwoSiteEventTest, StartThatIsSupersededDuringItsCopyIsAccepted) {
  for (Duration delay = 0ms; delay < 90ms; delay += 3ms) {
    const std::string stream = fmt::format("b{}", delay / 1ms);
    const PublisherId first = start_broadcast(stream, members[0]);
    simulation_.run_for(delay);
    run_broadcast(stream, members[0]);
    simulation_.submit_command(members[0], ClosePublisher{first, /*ends_stream=*/true});
  }
  simulation_.run_for(13s);
  expect_all_events(members[0]);
}

TEST_F(TwoSiteEventTest, StartThatIsSupersededDuringItsCopyKeepsItsFrames) {
  simulation_.pause_storage(members[1], 900ms);
  const PublisherId first = start_broadcast("a", members[0]);
  simulation_.submit_command(members[0],
                             KeepUnclaimedFrame{first, {.payload = SharedBytes(Bytes(100))}});
  simulation_.run_for(100ms);
  ASSERT_THAT(expected_, IsEmpty());
  run_broadcast("a", members[0]);
  simulation_.run_for(5s);
  // A deletion finds them by the generation of the events.
  ASSERT_EQ(expected_.at("a").front(), "started 1");
  EXPECT_THAT(simulation_.get_spool_disk(members[0]).get_snapshot().recovered_segments,
              ElementsAre(testing::Key(testing::Field(&SegmentId::generation, 1))));
}

// The member cannot tell a partition from the loss of the other site, which it must survive.
TEST_F(TwoSiteEventTest, KnownIssueBroadcastThatIsLostWithItsCutOffVoterHasEvents) {
  simulation_.set_node_isolated(members[0], true);
  simulation_.run_for(3s);
  start_broadcast("a", members[0]);
  run_until_accepted();
  restart_node(members[0], DiskState::empty);
  simulation_.set_node_isolated(members[0], false);
  simulation_.run_for(60s);
  expect_known_issue([&] { EXPECT_EQ(receiver_.histories, expected_); });
}

class AddedRegionEventTest : public BroadcastEventTest {
 protected:
  static constexpr std::array<NodeId, 3> added_nodes{
      {{SiteId{4}, 0}, {SiteId{5}, 0}, {SiteId{6}, 0}}};

  AddedRegionEventTest()
      : BroadcastEventTest(create_event_scenario(7), create_event_scenario(4).make_topology(), 1) {}

  /// A node restarts by itself once it has fetched the topology.
  void handle_node_exit(NodeId node) override {
    simulation_.schedule_action(simulation_.get_time(), [this, node] { set_webhook(node); });
  }

  void add_region() {
    const Topology topology = scenario_.make_topology();
    simulation_.apply_topology(members[0], topology);
    simulation_.run_for(1s);
    for (const NodeId node : added_nodes) {
      ASSERT_TRUE(simulation_.reload_topology(node, topology));
      restart_node(node, DiskState::kept);
    }
    simulation_.run_for(12s);
  }
};

TEST_F(AddedRegionEventTest, EventsOfAMovedNameStayInOrder) {
  // The former cell delivers its backlog last.
  blocked_nodes_.insert(members.begin(), members.end());
  run_broadcast("africa.a");
  run_broadcast("b");
  start_broadcast("africa.a");
  simulation_.run_for(1s);
  add_region();
  run_broadcast("africa.a");
  simulation_.run_for(5s);
  ASSERT_EQ(expected_.at("africa.a").size(), 6);
  EXPECT_THAT(receiver_.histories, ElementsAre(*expected_.find("africa.a")));
  for (const NodeId member : members) {
    simulation_.pause_storage(member, 8s);
  }
  read_events(poller_, edge);
  blocked_nodes_.clear();
  simulation_.run_for(30s);
  expect_all_events();
}

TEST_F(AddedRegionEventTest, EmptiedMembersNeedNoFormerCell) {
  run_broadcast("africa.a");
  add_region();
  for (const NodeId member : members) {
    simulation_.kill_node(member);
  }
  for (const NodeId node : added_nodes) {
    restart_node(node, DiskState::empty);
    simulation_.run_for(8s);
  }
  run_broadcast("africa.a");
  simulation_.run_for(5s);
  ASSERT_EQ(expected_.at("africa.a").size(), 4);
  EXPECT_EQ(receiver_.histories, expected_);
}

class RandomFaultEventTest : public BroadcastEventTest, public testing::WithParamInterface<int> {
 protected:
  RandomFaultEventTest() : BroadcastEventTest(4, GetParam()) {}
};

TEST_P(RandomFaultEventTest, EventsAreCompleteAndInOrder) {
  RandomSource random(GetParam());
  for (int round = 0; round < 6; ++round) {
    const NodeId member = members.at(random.draw_index(members.size()));
    const size_t fault = random.draw_index(5);
    if (fault == 0) {
      simulation_.pause_storage(member, 3s);
    } else if (fault == 1) {
      simulation_.set_node_isolated(member, true);
    } else {
      simulation_.kill_node(member);
    }
    blocked_nodes_ =
        random.draw_index(2) == 0 ? std::set(members.begin(), members.end()) : std::set<NodeId>();
    // Starts supersede each other while the member is absent, and while it returns.
    for (int step = 0; step < 24; ++step) {
      if (step == 8 && fault >= 2) {
        restart_node(member,
                     std::array{DiskState::kept, DiskState::stale, DiskState::empty}.at(fault - 2));
      }
      simulation_.set_node_isolated(member, fault == 1 && step < 8);
      start_broadcast(random.draw_index(2) == 0 ? "a" : "b");
      simulation_.run_for(400ms);
      read_events(poller_, edge, 1 + random.draw_index(4));
    }
  }
  blocked_nodes_.clear();
  for (const auto& [publisher, name] : publishers_) {
    simulation_.submit_command(edge, ClosePublisher{publisher, /*ends_stream=*/true});
  }
  simulation_.run_for(15s);
  EXPECT_GT(expected_.at("a").size() + expected_.at("b").size(), 200);
  expect_all_events();
  for (const NodeId member : members) {
    EventBackend new_backend;
    read_events(new_backend, member);
    EXPECT_EQ(new_backend.histories, expected_);
    EXPECT_EQ(new_backend.duplicate_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultEventTest, testing::Range(1, 13));

}  // namespace
}  // namespace zephyr
