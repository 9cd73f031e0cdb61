#include "client/replay_reader.h"

#include "client/scripted_edges.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ReplayReaderTest : public ScriptedEdgeTest, private ReplayListener {
 protected:
  explicit ReplayReaderTest(bool allows_partial = false)
      : config{.request_timeout = 1s, .retry_period = 1s, .allows_partial = allows_partial} {
    reader.emplace(client, name, make_edge_list({"a", "b"}), get_listener(), config);
    reader->start_replay(now);
    advance_time();
  }

  ReplayListener& get_listener() { return *this; }

  void send_list(uint32_t end_index, uint32_t first_index = 0, bool is_partial = false,
                 const std::string& address = "a") {
    send_control(address, [&](auto& message) {
      message.mutable_segment_list()->set_is_partial(is_partial);
      for (uint32_t index = first_index; index < end_index; ++index) {
        message.mutable_segment_list()->add_entries()->mutable_key()->set_index(index);
      }
    });
    advance_time();
  }

  Bytes encode_reply(const std::string& address, uint32_t index, bool is_corrupt = false) {
    SegmentBuilder builder;
    EXPECT_TRUE(builder.try_add_frame({.is_keyframe = true, .payload = SharedBytes(Bytes(100))}));
    Bytes segment = to_bytes(builder.encode_segment({name.get_id(), 0, 0, index}).get_span());
    segment[segment.size() / 2] ^= is_corrupt ? 1 : 0;
    Bytes message;
    append_segment_chunk(message, edges[address].channel, {index, true, segment});
    return message;
  }

  void send_segment(const std::string& address, uint32_t index, bool is_corrupt = false) {
    send_bytes(address, encode_reply(address, index, is_corrupt));
    advance_time();
  }

  void refuse_at_every_edge() {
    send_closed("a", CloseReason::unavailable);
    send_closed("b", CloseReason::unavailable);
  }

  std::vector<std::string> events;
  const ReplayConfig config;
  std::optional<ReplayReader> reader;

 private:
  void handle_partial_listing() override { events.emplace_back("partial"); }
  void handle_segment(const SegmentInfo& info, const Result<SharedBytes>& bytes) override {
    events.push_back(bytes ? std::to_string(info.id.index) : bytes.error().message);
  }
  void handle_finish(const Result<void>& result) override {
    events.push_back(result ? "finished" : result.error().message);
  }
};

TEST_F(ReplayReaderTest, FetchesCorruptOrWrongSegmentFromAnotherEdge) {
  send_list(2);
  send_segment("a", 0, true);
  EXPECT_THAT(events, IsEmpty());
  send_segment("b", 0);
  send_segment("a", 0);
  send_segment("b", 1);
  EXPECT_THAT(events, ElementsAre("0", "1", "finished"));
}

class ReadAheadTest : public ReplayReaderTest {
 protected:
  /// Delivers segment 0, so that segments 1 and 2 are requested.
  ReadAheadTest() {
    send_list(5);
    send_segment("a", 0);
    last_channel = edges["a"].channel;
  }

  void send_segment_on_channel(ChannelId channel, uint32_t index, bool is_corrupt = false) {
    edges["a"].channel = channel;
    send_segment("a", index, is_corrupt);
  }

  std::vector<uint32_t> list_requested_indexes(const std::string& address) {
    std::vector<uint32_t> indexes;
    for (const proto::native::ClientMessage& request : edges[address].requests) {
      if (request.has_fetch_segment()) {
        indexes.push_back(request.fetch_segment().key().index());
      }
    }
    return indexes;
  }

  [[nodiscard]] ChannelId get_previous_channel() const {
    return ChannelId(std::to_underlying(last_channel) - 1);
  }

  ChannelId last_channel{};
};

TEST_F(ReadAheadTest, DeliversInOrderAndWidensTheWindow) {
  EXPECT_THAT(list_requested_indexes("a"), ElementsAre(0, 1, 2));
  send_segment_on_channel(last_channel, 2);
  EXPECT_THAT(events, ElementsAre("0"));
  send_segment_on_channel(get_previous_channel(), 1);
  EXPECT_THAT(events, ElementsAre("0", "1", "2"));
  EXPECT_THAT(list_requested_indexes("a"), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(ReadAheadTest, RequestsCorruptSegmentAgainInItsTurn) {
  send_segment_on_channel(last_channel, 2, /*is_corrupt=*/true);
  EXPECT_THAT(list_requested_indexes("a"), ElementsAre(0, 1, 2));
  send_segment_on_channel(get_previous_channel(), 1);
  EXPECT_THAT(events, ElementsAre("0", "1"));
  EXPECT_THAT(list_requested_indexes("a"), ElementsAre(0, 1, 2, 2, 3, 4));
}

TEST_F(ReadAheadTest, RetriesEarlyRequestThatFailsInItsTurnAtAnotherEdge) {
  send_segment_on_channel(get_previous_channel(), 1);
  send_segment_on_channel(last_channel, 2, /*is_corrupt=*/true);
  EXPECT_THAT(list_requested_indexes("b"), ElementsAre(2));
  send_segment("b", 2);
  EXPECT_THAT(events, ElementsAre("0", "1", "2"));
}

TEST_F(ReadAheadTest, RequestsOneSegmentAheadAfterSlowDownload) {
  edges["a"].channel = get_previous_channel();
  advance_time(300ms);
  edges["a"].is_paused = true;
  for (const uint8_t byte : encode_reply("a", 1)) {
    send_bytes("a", {byte});
    advance_time(30ms);
  }
  edges["a"].is_paused = false;
  advance_time();
  EXPECT_THAT(list_requested_indexes("a"), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReplayReaderTest, ReportsSegmentThatNoEdgeDelivers) {
  send_list(1);
  advance_time(3s);
  EXPECT_THAT(events, ElementsAre("no answer within 1 s", "finished"));
}

TEST_F(ReplayReaderTest, ReportsMissingSegmentsAtOnceAndFetchesTheRest) {
  send_control("a", [&](auto& message) {
    for (uint32_t index = 0; index < 3; ++index) {
      auto& entry = *message.mutable_segment_list()->add_entries();
      entry.mutable_key()->set_index(index);
      entry.set_is_missing(index != 1);
    }
  });
  advance_time();
  send_segment("a", 1);
  EXPECT_THAT(events, ElementsAre(HasSubstr("no reachable store"), "1",
                                  HasSubstr("no reachable store"), "finished"));
}

TEST_F(ReplayReaderTest, SkipsAllExpiredSegmentsAfterOneListing) {
  send_list(4);
  refuse_at_every_edge();
  ASSERT_TRUE(edges["a"].requests.back().has_list_segments());
  send_list(9, 2);
  send_segment("a", 2);
  send_segment("a", 3);
  EXPECT_THAT(events,
              ElementsAre(HasSubstr("expired"), HasSubstr("expired"), "2", "3", "finished"));
}

TEST_F(ReplayReaderTest, RetriesSegmentThatIsStillListed) {
  send_list(1);
  refuse_at_every_edge();
  ASSERT_TRUE(edges["a"].requests.back().has_list_segments());
  send_list(1);
  advance_time(client.get_config().retry_delay);
  send_segment("b", 0);
  EXPECT_THAT(events, ElementsAre("0", "finished"));
}

TEST_F(ReplayReaderTest, FailsWithoutCompleteListing) {
  EXPECT_FALSE(edges["a"].requests.back().list_segments().allows_partial());
  send_list(1, 0, /*is_partial=*/true);
  send_list(1, 0, /*is_partial=*/true, "b");
  advance_time(5s);
  EXPECT_THAT(events, ElementsAre(HasSubstr("cannot list the segments")));
}

class PartialReplayReaderTest : public ReplayReaderTest {
 protected:
  PartialReplayReaderTest() : ReplayReaderTest(/*allows_partial=*/true) {}
};

TEST_F(PartialReplayReaderTest, StatesPartialListingAndFetchesItsSegments) {
  EXPECT_TRUE(edges["a"].requests.back().list_segments().allows_partial());
  send_list(1, 0, /*is_partial=*/true);
  send_list(0, 0, /*is_partial=*/true, "b");
  EXPECT_TRUE(edges["a"].requests.back().fetch_segment().allows_partial());
  send_segment("a", 0);
  EXPECT_THAT(events, ElementsAre("partial", "0", "finished"));
}

TEST_F(PartialReplayReaderTest, PrefersCompleteListingOfAnotherEdge) {
  send_list(1, 0, /*is_partial=*/true);
  ASSERT_THAT(events, IsEmpty());
  send_list(2, 0, /*is_partial=*/false, "b");
  send_segment("a", 0);
  send_closed("a", CloseReason::unavailable);
  send_segment("b", 1);
  EXPECT_THAT(events, ElementsAre("0", "1", "finished"));
}

TEST_F(PartialReplayReaderTest, UsesPartialListingIfTheOtherEdgeFails) {
  send_list(1, 0, /*is_partial=*/true);
  ASSERT_THAT(events, IsEmpty());
  send_closed("b", CloseReason::rejected);
  send_segment("a", 0);
  EXPECT_THAT(events, ElementsAre("partial", "0", "finished"));
}

TEST_F(ReplayReaderTest, RetriesSegmentThatPartialListingOmits) {
  send_list(3);
  refuse_at_every_edge();
  ASSERT_TRUE(edges["a"].requests.back().has_list_segments());
  send_list(3, 2, /*is_partial=*/true);
  ASSERT_THAT(events, IsEmpty());
  advance_time(client.get_config().retry_delay);
  send_segment("b", 0);
  EXPECT_THAT(events, ElementsAre("0"));
}

TEST_F(ReplayReaderTest, AcceptsListOfOver16MiB) {
  send_control("a", [&](auto& message) {
    message.mutable_segment_list()->set_grant(std::string(size_t{17} << 20, 'g'));
  });
  advance_time();
  EXPECT_THAT(events, ElementsAre("finished"));
}

TEST_F(ReplayReaderTest, StopsAfterRejection) {
  send_closed("a", CloseReason::rejected);
  EXPECT_THAT(events, ElementsAre(HasSubstr("rejected: scripted cause")));
  EXPECT_EQ(edges["b"].connection_count, 0);
}

TEST_F(ReplayReaderTest, DownloadMayExceedTimeoutWhileBytesArrive) {
  send_list(1);
  advance_time(300ms);
  // A pong cannot interrupt a message.
  edges["a"].is_paused = true;
  for (const uint8_t byte : encode_reply("a", 0)) {
    send_bytes("a", {byte});
    advance_time(30ms);
  }
  EXPECT_THAT(events, ElementsAre("0", "finished"));
}

TEST_F(ReplayReaderTest, TriesEveryEdgeBeforeSkippingSegment) {
  reader.emplace(client, name, make_edge_list({"a", "b", "c"}), get_listener(), config);
  reader->start_replay(now);
  advance_time();
  send_list(1);
  advance_time(2500ms);
  ASSERT_THAT(events, IsEmpty());
  send_segment("c", 0);
  EXPECT_THAT(events, ElementsAre("0", "finished"));
}

TEST_F(ReplayReaderTest, LeavesUnavailableEdgeAtOnce) {
  send_list(2);
  start_draining("a");
  ASSERT_THAT(edges["b"].requests, testing::SizeIs(1));
  send_segment("b", 0);
  send_segment("b", 1);
  EXPECT_THAT(events, ElementsAre("0", "1", "finished"));
}

}  // namespace
}  // namespace zephyr
