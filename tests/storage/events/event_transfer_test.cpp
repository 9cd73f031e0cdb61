// A member's position advances only over events that it has copied or delivered.

#include <gmock/gmock.h>

#include "storage/events/event_service.h"
#include "storage/storage_cluster.h"

namespace zephyr {
namespace {

/// The members of the log are sites 0 to 2.
class EventTransferTest : public testing::Test {
 protected:
  static constexpr std::array<size_t, 3> member_sites{0, 1, 2};

  EventService& get_events(size_t site) { return cluster_.get_node(site).storage->get_events(); }

  void add_fact(size_t stream_index, StreamState state) {
    const StreamName name = make_stream_name(fmt::format("r0.show{}", stream_index));
    for (const size_t site : member_sites) {
      cluster_.get_node(site).live_generation = 1;
      get_events(site).add_broadcast_fact(name, {.epoch = {1}, .state = state}, cluster_.now);
    }
  }

  /// Logs two events for each stream.
  void run_broadcasts(size_t first_index, size_t count) {
    for (size_t index = first_index; index < first_index + count; ++index) {
      add_fact(index, StreamState::live);
      add_fact(index, StreamState::ended);
    }
    cluster_.run_for(10s);
  }

  EventList read_events(size_t site, const event_pb::Cursor& cursor = {}) {
    EventList result;
    get_events(site).read_events(
        cursor, 1000, [&](EventList list) { result = std::move(list); }, cluster_.now);
    cluster_.run_for(1s);
    return result;
  }

  void enable_webhook(size_t site) {
    const auto post_events = [this](const std::vector<event_pb::Event>& events,
                                    const WebhookTarget::Callback& callback) {
      const bool is_accepted =
          ++request_count_ % success_period_ == 0 && events.size() <= max_batch_size_;
      for (const event_pb::Event& event : events) {
        if (is_accepted) {
          delivered_streams_[event.id()] = event.stream();
        }
      }
      callback(is_accepted, cluster_.now);
    };
    get_events(site).set_webhook(WebhookTarget{1, match_event_types("broadcast.*"), post_events},
                                 cluster_.now);
    cluster_.run_for(1s);
  }

  /// Each periodic timer runs only once in `duration`.
  void skip_time(Duration duration) {
    cluster_.now += duration;
    cluster_.run_for(70s);
  }

  void replace_disk(size_t site) {
    cluster_.wipe_node(site);
    cluster_.run_for(10s);
  }

  StorageCluster cluster_{{}, 1, 3};
  /// The receiver fails all but one of this many requests.
  size_t success_period_ = 1;
  size_t request_count_ = 0;
  /// The receiver refuses larger batches.
  size_t max_batch_size_ = 0;
  /// By event id.
  std::map<std::string, std::string> delivered_streams_;
};

TEST_F(EventTransferTest, EmptiedMemberCatchesUpUntilItHasEveryEvent) {
  run_broadcasts(0, 5000);
  cluster_.filter = [](size_t, size_t) { return std::optional<Duration>(300ms); };
  cluster_.wipe_node(0);
  // Ten pages, one after another, would take over 6 s.
  const TimePoint deadline = cluster_.now + 5s;
  do {
    cluster_.run_for(100ms);
  } while (cluster_.get_node(0).storage->is_catching_up() && cluster_.now < deadline);
  ASSERT_LT(cluster_.now, deadline);
  cluster_.wipe_node(1);
  cluster_.wipe_node(2);
  cluster_.filter = {};
  cluster_.run_for(10s);
  size_t event_count = 0;
  for (EventList list{.has_more = true}; list.has_more; event_count += list.events.size()) {
    list = read_events(0, list.next_cursor);
  }
  EXPECT_EQ(event_count, 10'000);
}

TEST_F(EventTransferTest, EmptiedMemberCopiesAndDeliversABacklogOf40Hours) {
  std::ranges::for_each(member_sites, [&](size_t site) { enable_webhook(site); });
  run_broadcasts(0, 5);
  skip_time(40h);
  cluster_.wipe_node(0);
  enable_webhook(0);
  cluster_.run_for(10s);
  EXPECT_EQ(read_events(0).events.size(), 10);
  max_batch_size_ = 1000;
  cluster_.run_for(10s);
  EXPECT_EQ(delivered_streams_.size(), 10);
}

TEST_F(EventTransferTest, MembersThatCopyEachOtherRestoreNoTrimmedEvent) {
  run_broadcasts(0, 5);
  skip_time(47h);
  // The uptime of site 0 stops, so its copies outlive the others.
  cluster_.kill_node(0);
  skip_time(30min);
  cluster_.start_node(0);
  skip_time(40min);
  cluster_.kill_node(2);
  cluster_.get_node(2).metadata.restore_snapshot({});
  cluster_.start_node(2);
  cluster_.run_for(20s);
  EXPECT_THAT(read_events(1).events, testing::IsEmpty());
}

TEST_F(EventTransferTest, BroadcastEndsAfterItsStartHasExpiredAndEveryDiskWasReplaced) {
  add_fact(0, StreamState::live);
  cluster_.run_for(1s);
  const event_pb::Cursor cursor = read_events(0).next_cursor;
  run_broadcasts(1, 1);
  skip_time(49h);
  std::ranges::for_each(member_sites, [&](size_t site) { replace_disk(site); });
  add_fact(0, StreamState::ended);
  cluster_.run_for(1s);
  const EventList list = read_events(0, cursor);
  ASSERT_EQ(list.events.size(), 1);
  EXPECT_EQ(list.events[0].type(), event_pb::BROADCAST_ENDED);
  EXPECT_TRUE(list.has_expired_events);
}

TEST_F(EventTransferTest, LaterWebhookOfOneMemberKeepsTheBacklogOfTheOthers) {
  run_broadcasts(0, 3);
  enable_webhook(2);
  enable_webhook(1);
  run_broadcasts(3, 5);
  enable_webhook(0);
  cluster_.run_for(10s);
  // The member that has skipped the backlog has taken it over.
  cluster_.kill_node(1);
  cluster_.kill_node(2);
  max_batch_size_ = 1000;
  cluster_.run_for(10s);
  EXPECT_EQ(delivered_streams_.size(), 10);
  EXPECT_THAT(delivered_streams_,
              testing::Each(testing::Pair(testing::_, testing::Ge("r0.show3"))));
}

TEST_F(EventTransferTest, BacklogDrainsToAReceiverThatTakesOnlySmallBatches) {
  std::ranges::for_each(member_sites, [&](size_t site) { enable_webhook(site); });
  max_batch_size_ = 40;
  run_broadcasts(0, 800);
  cluster_.run_for(30s);
  EXPECT_EQ(delivered_streams_.size(), 1600);
}

TEST_F(EventTransferTest, BacklogDrainsToAReceiverThatFailsSomeRequestsOfAnySize) {
  enable_webhook(member_sites[0]);
  max_batch_size_ = SIZE_MAX;
  size_t stream_count = 0;
  for (const size_t period : {2, 3, 4, 6}) {
    success_period_ = period;
    for (const size_t end_index = stream_count + 300; stream_count < end_index; ++stream_count) {
      add_fact(stream_count, StreamState::live);
      add_fact(stream_count, StreamState::ended);
      cluster_.run_for(100ms);
    }
    cluster_.run_for(30s);
    ASSERT_EQ(delivered_streams_.size(), 2 * stream_count) << period;
  }
}

TEST(TwoMemberEventTest, LogsAnAdoptedFactAfterTheEarlierEventsOfItsSender) {
  StorageCluster cluster({}, 1, 2);
  const StreamName name = make_stream_name("r0.show");
  cluster.set_isolated(1, true);
  for (const uint64_t generation : {1, 2, 3}) {
    cluster.get_node(0).storage->get_events().add_broadcast_fact(
        name, {.epoch = {generation}, .state = StreamState::live}, cluster.now);
    cluster.run_for(1s);
  }
  cluster.filter = [](size_t, size_t) { return std::optional<Duration>(80ms); };
  cluster.set_isolated(1, false);
  cluster.run_for(3s);
  cluster.kill_node(0);
  std::vector<uint64_t> generations;
  const auto add_generations = [&](const EventList& list) {
    for (const event_pb::Event& event : list.events) {
      generations.push_back(event.epoch().generation());
    }
  };
  cluster.get_node(1).storage->get_events().read_events({}, 10, add_generations, cluster.now);
  cluster.run_for(1s);
  EXPECT_THAT(generations, testing::ElementsAre(1, 1, 2, 2, 3));
}

}  // namespace
}  // namespace zephyr
