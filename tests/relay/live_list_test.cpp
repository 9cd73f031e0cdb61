#include <gmock/gmock.h>

#include "relay/admin/live_list_collection.h"
#include "simulator/simulation.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

using nlohmann::json;

/// A collection at a node of a running simulation, whose queries the test answers.
class LiveListTest : public testing::Test, SimulationListener {
 protected:
  LiveListTest() { run_for(5s); }

  [[nodiscard]] const NetworkView& get_view() const {
    return simulation_.find_core({})->get_backbone().get_network_view();
  }

  void run_for(Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      simulation_.run_for(10ms);
      departures_.update_nodes(get_view(), simulation_.get_node_time({}));
    }
  }

  void isolate_until_absent(NodeId node) {
    simulation_.set_node_isolated(node, true);
    for (int count = 0; get_view().find_node_status(node); ++count) {
      ASSERT_LT(count, 300);
      run_for(10ms);
    }
  }

  void handle_core_event(NodeId /*node*/, const CoreEvent& /*event*/) override {}

  /// `answer_query` returns false to lose the page. Returns the first page of the list.
  json collect_list(const auto& answer_query) {
    TimePoint now = simulation_.get_node_time({});
    LiveListCollection collection(get_view(), departures_, 1, now);
    for (; !collection.is_finished(now); now += 5ms) {
      for (const auto& [node, payload] : collection.take_queries(now)) {
        const auto query = parse_message<proto::live_list::Query>(payload).value();
        proto::live_list::Page page;
        page.set_query_id(query.id());
        if (answer_query(node, query, page)) {
          // The overlay may duplicate a message.
          collection.handle_page(serialize_message(page));
          collection.handle_page(serialize_message(page));
        }
      }
    }
    const AdminRequest request{{{"sort", "name"}, {"limit", 100}}};
    return json::parse(collection.take_list().create_page(request, now).body);
  }

  Simulation simulation_{
      {.step_interval = 2ms}, load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/small.toml"), 1, *this};
  DepartureTracker departures_;
};

TEST_F(LiveListTest, RepeatsLostQueriesAndKeepsTheLatestSessionOfAName) {
  std::set<NodeId> asked_nodes;
  const json list = collect_list([&](NodeId node, const auto&, proto::live_list::Page& page) {
    proto::live_list::Stream& stream = *page.add_streams();
    stream.set_name("show");
    stream.set_generation(node.site == SiteId{2} ? 2 : 1);
    stream.set_attempt(std::to_underlying(node.site));
    return !asked_nodes.insert(node).second;
  });
  EXPECT_EQ(list["is_complete"], true);
  EXPECT_EQ(list["stream_count"], 1);
  EXPECT_EQ(list["streams"][0]["ingest_site"], "fra");
}

TEST_F(LiveListTest, NamesALiveNodeThatAnswersOnlyItsFirstQuery) {
  const json list = collect_list([](NodeId node, const auto& query, proto::live_list::Page& page) {
    if (node.site == SiteId{3}) {
      page.set_next_stream(UINT64_MAX / 2);
    }
    return query.first_stream() == 0;
  });
  EXPECT_EQ(list["is_complete"], false);
  EXPECT_EQ(list["unreachable_nodes"], json({"lon/0"}));
  EXPECT_EQ(list["age_ms"], LiveListCollection::timeout / 1ms);
}

TEST_F(LiveListTest, CoversEveryIdOnceEvenIfTheIdsAreUneven) {
  const std::set<uint64_t> ids{0, 1, 2, 3, 1000, UINT64_MAX / 2, UINT64_MAX - 1, UINT64_MAX};
  std::multiset<uint64_t> reported_ids;
  const json list = collect_list([&](NodeId node, const auto& query, proto::live_list::Page& page) {
    auto id = ids.lower_bound(query.first_stream());
    if (node == NodeId{} && id != ids.end() && *id <= query.last_stream()) {
      reported_ids.insert(*id);
      ++id;
      if (id != ids.end() && *id <= query.last_stream()) {
        page.set_next_stream(*id);
      }
    }
    return true;
  });
  EXPECT_EQ(list["is_complete"], true);
  EXPECT_THAT(reported_ids, testing::ElementsAreArray(ids));
}

TEST_F(LiveListTest, DeadNodeIsNamedAndLeavesTheListComplete) {
  simulation_.kill_node({SiteId{3}, 0});
  run_for(2s);
  const json list = collect_list([](NodeId, const auto&, auto&) { return true; });
  EXPECT_EQ(list["is_complete"], true);
  EXPECT_EQ(list["unreachable_nodes"], json({"lon/0"}));
}

TEST_F(LiveListTest, ListsTheStreamsOfANodeThatReturnsWithinItsLease) {
  constexpr NodeId edge{SiteId{3}, 0};
  isolate_until_absent(edge);
  int query_count = 0;
  const json list = collect_list([&](NodeId node, const auto&, proto::live_list::Page& page) {
    if (node == edge) {
      page.add_streams()->set_name("show");
    }
    return node != edge || ++query_count > 8;
  });
  EXPECT_EQ(list["is_complete"], true);
  EXPECT_EQ(list["stream_count"], 1);
  EXPECT_EQ(list["unreachable_nodes"], json::array());
}

TEST_F(LiveListTest, WaitsForAnAbsentNodeOnlyUntilItsLeasesHaveEnded) {
  constexpr NodeId edge{SiteId{3}, 0};
  isolate_until_absent(edge);
  for (const int expected_age_ms : {1300, 0}) {
    const json list = collect_list([&](NodeId node, const auto&, auto&) { return node != edge; });
    EXPECT_EQ(list["is_complete"], true);
    EXPECT_EQ(list["unreachable_nodes"], json({"lon/0"}));
    EXPECT_NEAR(list["age_ms"].get<int>(), expected_age_ms, 10);
    run_for(1300ms);
  }
}

TEST_F(LiveListTest, QueriesANodeThatMayHaveReturnedDuringThePauseOfTheCollector) {
  constexpr NodeId edge{SiteId{3}, 0};
  isolate_until_absent(edge);
  run_for(2s);
  // The tracker misses this time, and the view is outdated after it.
  simulation_.run_for(3s);
  for (int index = 0; index < 2; ++index) {
    const json list = collect_list([&](NodeId node, const auto&, proto::live_list::Page& page) {
      if (node == edge) {
        page.add_streams()->set_name("show");
      }
      return true;
    });
    EXPECT_EQ(list["stream_count"], 1);
    run_for(100ms);
  }
}

TEST_F(LiveListTest, AbsentNodeThatHasAnsweredMustSendEveryPage) {
  constexpr NodeId edge{SiteId{3}, 0};
  isolate_until_absent(edge);
  const json list = collect_list([&](NodeId node, const auto& query, proto::live_list::Page& page) {
    if (node == edge) {
      page.set_next_stream(UINT64_MAX / 2);
    }
    return query.first_stream() == 0;
  });
  EXPECT_EQ(list["is_complete"], false);
}

class HandoverReportTest : public testing::Test, public MessageSender {
 protected:
  void send_message(NodeId, Service, Bytes payload, const SendOptions&, TimePoint) override {
    page_ = parse_message<proto::live_list::Page>(payload).value();
  }

  /// Returns the number of streams in all pages.
  int count_reported_streams(TimePoint now, Duration collection_age) {
    int stream_count = 0;
    page_.set_next_stream(0);
    for (; page_.has_next_stream(); stream_count += page_.streams_size()) {
      proto::live_list::Query query;
      query.set_first_stream(page_.next_stream());
      query.set_last_stream(UINT64_MAX);
      query.set_collection_age_ms(collection_age / 1ms);
      reporter_.handle_query({}, serialize_message(query), now);
      reporter_.advance_time(reporter_.get_next_wakeup());
    }
    return stream_count;
  }

  PublisherTable publishers_;
  IngestReporter reporter_{publishers_, *this};
  proto::live_list::Page page_;
};

TEST_F(HandoverReportTest, ReportsTheSessionsWhoseSuccessorsACollectionMayMiss) {
  constexpr int session_count = 1200;
  const TimePoint handover_time(1h);
  for (int index = 0; index < session_count; ++index) {
    reporter_.add_handover({.name = StreamName::parse(std::to_string(index)).value()},
                           handover_time);
  }
  EXPECT_EQ(count_reported_streams(handover_time + 500ms, 0s), session_count);
  EXPECT_EQ(count_reported_streams(handover_time + 3s, 2500ms), session_count);
  EXPECT_EQ(count_reported_streams(handover_time + 3s, 100ms), 0);
}

TEST(IngestMeterTest, AveragesOverKeyframesAndFallsToZero) {
  IngestMeter meter;
  TimePoint now(1h);
  for (int index = 0; index < 250; ++index, now += 40ms) {
    meter.record_frame({.payload = SharedBytes(Bytes(index % 50 == 7 ? 10'200 : 200))}, now);
  }
  EXPECT_NEAR(meter.compute_bitrate_bps(now), 80'000, 1000);
  EXPECT_EQ(meter.compute_bitrate_bps(now + 4s), 0);
}

}  // namespace
}  // namespace zephyr
