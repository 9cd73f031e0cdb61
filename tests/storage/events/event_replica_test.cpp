#include <gmock/gmock.h>

#include "known_issue.h"
#include "storage/events/event_service.h"
#include "storage/storage_cluster.h"

namespace zephyr {
namespace {

// As at the end of an upgrade from 0.3.1, whose voters keep no facts.
TEST(EventReplicaTest, NewLogOrdersAFactThatOnlyItsSlowestMemberHas) {
  StorageCluster cluster;
  const StreamName name = make_stream_name("r2.show");
  const auto get_events = [&](size_t site) -> EventService& {
    return cluster.get_node(site).storage->get_events();
  };
  for (const size_t site : {6, 7, 8}) {
    cluster.wipe_node(site);
  }
  cluster.kill_node(8);
  cluster.run_for(5s);
  get_events(6).add_broadcast_fact(name, {.epoch = {2}, .state = StreamState::live}, cluster.now);
  get_events(7).add_broadcast_fact(name, {.epoch = {3}, .state = StreamState::live}, cluster.now);
  cluster.filter = [](size_t source, size_t destination) -> std::optional<Duration> {
    // Site 8 recovers first, and then forms a quorum with site 7.
    const auto [first, second] = std::minmax(source, destination);
    return first != 6 ? 0ms : second == 7 ? 200ms : 50ms;
  };
  cluster.start_node(8);
  cluster.run_for(10s);

  std::vector<uint64_t> generations;
  const auto add_generations = [&](const EventList& list) {
    for (const event_pb::Event& event : list.events) {
      if (event.type() == event_pb::BROADCAST_STARTED) {
        generations.push_back(event.epoch().generation());
      }
    }
  };
  get_events(7).read_events({}, 10, add_generations, cluster.now);
  cluster.run_for(1s);
  EXPECT_THAT(generations, testing::ElementsAre(2, 3));
}

TEST(EventReplicaTest, ReportsAFullBacklogAndKeepsTheFactsOfRunningBroadcasts) {
  StorageCluster cluster({.max_event_backlog_count = 10});
  Storage& storage = *cluster.get_node(6).storage;
  const StreamName name = make_stream_name("r2.show");
  cluster.set_isolated(6, true);
  for (uint64_t generation = 1; generation <= 20; ++generation) {
    storage.get_events().add_broadcast_fact(
        name, {.epoch = {generation}, .state = StreamState::live}, cluster.now);
    EXPECT_EQ(storage.get_status().is_event_backlog_full, generation >= 10);
  }
  EXPECT_EQ(cluster.get_metric(6, "event_unlogged_facts"), 20);
  cluster.set_isolated(6, false);
  cluster.run_for(5s);
  EXPECT_FALSE(storage.get_status().is_event_backlog_full);
}

std::vector<std::pair<event_pb::Type, uint64_t>> read_history(StorageCluster& cluster,
                                                              size_t site) {
  std::vector<std::pair<event_pb::Type, uint64_t>> history;
  const auto add_events = [&](const EventList& list) {
    for (const event_pb::Event& event : list.events) {
      if (event.type() != event_pb::RECORDING_COMPLETED) {
        history.emplace_back(event.type(), event.epoch().generation());
      }
    }
  };
  cluster.get_node(site).storage->get_events().read_events({}, 100, add_events, cluster.now);
  cluster.run_for(1s);
  return history;
}

TEST(EventReplicaTest, FailoversBeyondTwiceTheLimitDisplaceNoEvent) {
  StorageCluster cluster({.max_event_backlog_count = 2});
  EventService& events = cluster.get_node(6).storage->get_events();
  const StreamName name = make_stream_name("r2.show");
  cluster.set_isolated(6, true);
  for (uint64_t generation = 1; generation <= 2; ++generation) {
    for (uint32_t attempt = 1; attempt <= 50; ++attempt) {
      events.add_broadcast_fact(name, {{generation, 0, attempt}, StreamState::live}, cluster.now);
    }
    events.add_broadcast_fact(name, {{generation, 0, 50}, StreamState::ended}, cluster.now);
  }
  EXPECT_EQ(cluster.get_metric(6, "event_unlogged_facts"), 7);
  cluster.set_isolated(6, false);
  cluster.run_for(5s);
  EXPECT_THAT(read_history(cluster, 7),
              testing::ElementsAre(std::pair(event_pb::BROADCAST_STARTED, 1),
                                   std::pair(event_pb::BROADCAST_ENDED, 1),
                                   std::pair(event_pb::BROADCAST_STARTED, 2),
                                   std::pair(event_pb::BROADCAST_ENDED, 2)));
}

// The other voters of that broadcast ran release 0.3.1.
TEST(EventReplicaTest, KnownIssueLateFactFromBeforeTheUpgradeFollowsNoLaterBroadcast) {
  StorageCluster cluster;
  const StreamName name = make_stream_name("r2.show");
  cluster.set_isolated(6, true);
  for (const auto& [site, generation] : {std::pair<size_t, uint64_t>{6, 2}, {7, 3}}) {
    const Epoch epoch{generation};
    cluster.get_node(site).storage->get_events().add_broadcast_fact(
        name, {epoch, StreamState::live}, cluster.now);
  }
  cluster.run_for(5s);
  cluster.set_isolated(6, false);
  cluster.run_for(5s);
  const auto history = read_history(cluster, 7);
  ASSERT_THAT(history, testing::SizeIs(3));
  expect_known_issue([&] { EXPECT_EQ(history.back().second, 3); });
}

}  // namespace
}  // namespace zephyr
