#include "forwarding/reference_frame_cache.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "forwarding/test_frames.h"
#include "known_issue.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct ReferenceDatagram {
  NodeId source;
  NodeId destination;
  Bytes payload;
};

/// Node 0 ingests the stream.
class CacheNode final : MessageSender, ReferenceFrameHost {
 public:
  CacheNode(std::deque<ReferenceDatagram>& network, NodeIndex index,
            size_t max_payload_bytes = SIZE_MAX)
      : id{.index = index}, cache(id, *this, *this, max_payload_bytes), network_(network) {}

  NodeId id;
  ReferenceFrameCache cache;
  int watch_request_count = 0;
  std::vector<uint64_t> fetched_sequences;

 private:
  void send_message(NodeId destination, Service /*service*/, Bytes payload,
                    const SendOptions& /*options*/, TimePoint /*now*/) override {
    EXPECT_LE(payload.size(), max_message_bytes);
    network_.push_back({id, destination, std::move(payload)});
  }
  void request_reference_frames(const StreamName& /*name*/, TimePoint /*now*/) override {
    ++watch_request_count;
  }
  [[nodiscard]] std::optional<NodeId> find_ingest_node(StreamId /*stream*/) const override {
    return NodeId{};
  }
  void handle_reference_frames(std::vector<FramePtr> frames) override {
    fetched_sequences.clear();
    EXPECT_TRUE(frames.front()->media.is_keyframe);
    for (const FramePtr& frame : frames) {
      fetched_sequences.push_back(frame->sequence.value);
      EXPECT_EQ(frame->epoch, frames.back()->epoch);
      EXPECT_EQ(to_bytes(frame->media.payload.get_span()),
                make_test_bytes(frame->sequence.value, frame->media.payload.size()));
    }
  }

  std::deque<ReferenceDatagram>& network_;
};

class ReferenceFrameCacheTest : public testing::Test {
 protected:
  ReferenceFrameCacheTest() {
    parent.cache.start_receiving(name);
    egress.cache.start_receiving(name);
  }

  [[nodiscard]] FramePtr make_frame(uint64_t sequence, const TestFrameOptions& options = {}) const {
    Frame frame = *make_test_frame(sequence, now, options);
    frame.stream = name.get_id();
    return std::make_shared<const Frame>(std::move(frame));
  }

  /// Ingests a frame, and delivers it to `receivers`.
  FramePtr publish_frame(uint64_t sequence, std::initializer_list<CacheNode*> receivers,
                         const TestFrameOptions& options = {}) {
    FramePtr frame = make_frame(sequence, options);
    ingest.cache.handle_ingested_frame(frame);
    for (CacheNode* const receiver : receivers) {
      receiver->cache.handle_delivered_frame(frame, now);
    }
    return frame;
  }

  /// The egress node misses frames 0 and 1.
  void start_fetch(bool is_urgent, size_t keyframe_bytes = 100) {
    publish_frame(0, {&parent}, {.size_bytes = keyframe_bytes, .is_keyframe = true});
    publish_frame(1, {&parent});
    EXPECT_THAT(egress.cache.request_frames(name, is_urgent, now), IsEmpty());
  }

  void transfer_message() {
    const ReferenceDatagram message = std::move(network.front());
    network.pop_front();
    std::array{&ingest, &parent, &egress}[message.destination.index]->cache.handle_message(
        message.source, message.payload, now);
  }

  /// Returns the sequence numbers that the egress node has fetched.
  std::vector<uint64_t> transfer_messages() {
    while (!network.empty()) {
      transfer_message();
    }
    return egress.fetched_sequences;
  }

  const StreamName name = *StreamName::parse("stream");
  TimePoint now{1000s};
  std::deque<ReferenceDatagram> network;
  CacheNode ingest{network, 0};
  CacheNode parent{network, 1};
  CacheNode egress{network, 2};
};

TEST_F(ReferenceFrameCacheTest, JoinsReplyToWatchWithLaterLiveFrames) {
  start_fetch(false);
  EXPECT_EQ(egress.watch_request_count, 1);
  EXPECT_TRUE(ingest.cache.try_send_ingested_frames(name.get_id(), egress.id, now));
  EXPECT_THAT(transfer_messages(), IsEmpty());
  publish_frame(2, {&egress});
  EXPECT_THAT(egress.fetched_sequences, ElementsAre(0, 1, 2));
  EXPECT_THAT(network, IsEmpty());
  publish_frame(3, {&egress});
  EXPECT_EQ(egress.cache.request_frames(name, false, now).size(), 4);
  EXPECT_EQ(egress.watch_request_count, 1);
}

TEST_F(ReferenceFrameCacheTest, FetchesTheLatestKeyframeWithoutALiveFrameOrItsGroup) {
  publish_frame(0, {}, {.is_keyframe = true});
  publish_frame(1, {}, {.size_bytes = 10'000, .is_keyframe = true});
  for (uint64_t sequence = 2; sequence <= 2 + GroupOfPictures::max_frame_count; ++sequence) {
    publish_frame(sequence, {});
  }
  EXPECT_EQ(egress.cache.request_latest_keyframe(name, now), nullptr);
  EXPECT_EQ(egress.cache.request_latest_keyframe(name, now + 100ms), nullptr);
  EXPECT_EQ(network.size(), 1);
  EXPECT_THAT(transfer_messages(), IsEmpty());
  const FramePtr keyframe = egress.cache.request_latest_keyframe(name, now + 200ms);
  ASSERT_NE(keyframe, nullptr);
  EXPECT_EQ(to_bytes(keyframe->media.payload.get_span()), make_test_bytes(1, 10'000));

  ingest.cache.finish_session(name.get_id(), keyframe->epoch);
  parent.cache.request_latest_keyframe(name, now);
  transfer_messages();
  EXPECT_EQ(parent.cache.request_latest_keyframe(name, now), nullptr);
}

TEST_F(ReferenceFrameCacheTest, LatestKeyframeIsNeitherOfAGroupNorOfAReplyFromBeforeALoss) {
  const auto fetch_sequence = [&] {
    egress.cache.request_latest_keyframe(name, now);
    parent.cache.delegate_request(name.get_id(), parent.id, egress.id, now);
    transfer_messages();
    const FramePtr keyframe = egress.cache.request_latest_keyframe(name, now);
    return keyframe ? std::optional(keyframe->sequence.value) : std::nullopt;
  };
  publish_frame(0, {&parent, &egress}, {.is_keyframe = true});
  for (const uint64_t sequence : {1, 2}) {
    publish_frame(sequence, {}, {.is_keyframe = true});
    EXPECT_EQ(fetch_sequence(), sequence);
    now += 2s;
  }
}

TEST_F(ReferenceFrameCacheTest, RequestsFramesBetweenReplyAndLiveFramesFromTheSameHolder) {
  start_fetch(false, 10'000);
  parent.cache.delegate_request(name.get_id(), parent.id, egress.id, now);
  transfer_messages();
  publish_frame(2, {&parent});
  publish_frame(3, {&parent, &egress});
  ASSERT_EQ(network.size(), 1);
  EXPECT_EQ(network.front().destination, parent.id);
  transfer_message();
  EXPECT_LT(network.front().payload.size(), 10'000);
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReferenceFrameCacheTest, HolderThatIsBehindTheRequesterRepliesOnceItHasTheFrames) {
  start_fetch(false);
  parent.cache.delegate_request(name.get_id(), parent.id, egress.id, now);
  transfer_messages();
  const FramePtr second = publish_frame(2, {});
  const FramePtr third = publish_frame(3, {});
  publish_frame(4, {&egress});
  EXPECT_THAT(transfer_messages(), IsEmpty());
  parent.cache.handle_delivered_frame(second, now);
  EXPECT_THAT(network, IsEmpty());
  parent.cache.handle_delivered_frame(third, now);
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(ReferenceFrameCacheTest, HolderWithoutTheGroupFetchesItOnceForAllRequesters) {
  publish_frame(0, {}, {.is_keyframe = true});
  publish_frame(1, {&parent});
  egress.cache.request_frames(name, false, now);
  for (int count = 0; count < 3; ++count) {
    parent.cache.delegate_request(name.get_id(), parent.id, egress.id, now);
  }
  publish_frame(2, {&parent, &egress});
  transfer_messages();
  publish_frame(3, {&parent, &egress});
  EXPECT_EQ(parent.watch_request_count, 1);
  ingest.cache.try_send_ingested_frames(name.get_id(), parent.id, now);
  transfer_message();
  EXPECT_EQ(network.size(), 1);
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReferenceFrameCacheTest, AsksIngestNodeIfTheWatchGetsNoReply) {
  start_fetch(false);
  publish_frame(2, {&egress});
  EXPECT_THAT(network, IsEmpty());
  now += ReferenceFrameCache::request_interval;
  publish_frame(3, {&egress});
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReferenceFrameCacheTest, UrgentFetchAsksIngestNodeOnce) {
  start_fetch(true);
  publish_frame(2, {&egress});
  publish_frame(3, {&egress});
  EXPECT_EQ(network.size(), 1);
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReferenceFrameCacheTest, UrgentFetchIsCompleteAtTheFirstFrameAfterASilence) {
  start_fetch(true);
  transfer_messages();
  now += 1s;
  publish_frame(2, {&egress});
  EXPECT_THAT(egress.fetched_sequences, ElementsAre(0, 1, 2));
}

TEST_F(ReferenceFrameCacheTest, KnownIssueFetchesOnlyTheLostFrameOfAGroup) {
  publish_frame(0, {&egress}, {.size_bytes = 50'000, .is_keyframe = true});
  publish_frame(1, {});
  publish_frame(2, {&egress});
  egress.cache.request_frames(name, /*is_urgent=*/true, now);
  publish_frame(3, {&egress});
  transfer_message();
  size_t reply_bytes = 0;
  for (const ReferenceDatagram& message : network) {
    reply_bytes += message.payload.size();
  }
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2, 3));
  expect_known_issue([&] { EXPECT_LT(reply_bytes, 50'000); });
}

TEST_F(ReferenceFrameCacheTest, RepeatsRequestAfterLossOfReplyFragment) {
  start_fetch(true, 2 * max_message_bytes);
  publish_frame(2, {&egress});
  transfer_message();
  network.pop_back();
  EXPECT_THAT(transfer_messages(), IsEmpty());
  now += ReferenceFrameCache::request_interval;
  publish_frame(3, {&egress});
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReferenceFrameCacheTest, FetchesFramesThatAreLostAfterTheRequest) {
  start_fetch(true);
  publish_frame(2, {&egress});
  publish_frame(3, {});
  publish_frame(4, {&egress});
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(ReferenceFrameCacheTest, IgnoresReplyOfOlderSession) {
  start_fetch(true);
  publish_frame(2, {&egress});
  transfer_message();
  publish_frame(2, {&egress}, {.epoch = second_epoch});
  EXPECT_THAT(transfer_messages(), IsEmpty());
}

TEST_F(ReferenceFrameCacheTest, EndsFetchAtKeyframe) {
  start_fetch(true);
  publish_frame(2, {&egress});
  transfer_message();
  publish_frame(3, {&egress}, {.is_keyframe = true});
  EXPECT_THAT(transfer_messages(), IsEmpty());
}

TEST_F(ReferenceFrameCacheTest, SendsNoFramesAcrossSkippedSequenceNumber) {
  start_fetch(true);
  publish_frame(3, {&egress});
  EXPECT_THAT(transfer_messages(), IsEmpty());
}

TEST_F(ReferenceFrameCacheTest, ReleasesFramesWithTheirSessionAndWatch) {
  start_fetch(true);
  const FramePtr frame = publish_frame(2, {&parent, &egress});
  EXPECT_EQ(frame.use_count(), 4);
  ingest.cache.finish_session(name.get_id(), frame->epoch);
  parent.cache.stop_receiving(name);
  egress.cache.stop_receiving(name);
  EXPECT_EQ(frame.use_count(), 1);
}

TEST_F(ReferenceFrameCacheTest, ReleasesGroupBeyondTheMemoryLimitUntilItsNextKeyframe) {
  CacheNode node(network, 0, 250);
  const auto has_group_after = [&](uint64_t sequence, bool is_keyframe) {
    node.cache.handle_ingested_frame(
        make_frame(sequence, {.size_bytes = 100, .is_keyframe = is_keyframe}));
    return node.cache.try_send_ingested_frames(name.get_id(), egress.id, now);
  };
  EXPECT_TRUE(has_group_after(0, true));
  EXPECT_TRUE(has_group_after(1, false));
  EXPECT_FALSE(has_group_after(2, false));
  EXPECT_FALSE(has_group_after(3, false));
  EXPECT_TRUE(has_group_after(4, true));
}

TEST_F(ReferenceFrameCacheTest, LimitsReplyRate) {
  start_fetch(true, ReferenceFrameCache::reply_bytes_per_second / 30);
  const auto count_replies = [&] {
    int reply_count = 0;
    for (int index = 0; index < 70; ++index) {
      reply_count += ingest.cache.try_send_ingested_frames(name.get_id(), egress.id, now) ? 1 : 0;
      network.clear();
    }
    return reply_count;
  };
  EXPECT_EQ(count_replies(), 61);
  now += 1s;
  EXPECT_EQ(count_replies(), 30);
}

TEST_F(ReferenceFrameCacheTest, ReturnsOnlyCompleteGroupsUnderRandomLossAndReordering) {
  std::mt19937 random(1);
  int group_count = 0;
  for (uint64_t sequence = 0; sequence < 20'000; ++sequence) {
    now += 30ms;
    const FramePtr frame = publish_frame(sequence, {}, {.is_keyframe = sequence % 100 == 0});
    if (random() % 50 > 0) {
      parent.cache.handle_delivered_frame(frame, now);
    }
    const bool is_delivered = random() % 20 > 0;
    if (is_delivered) {
      egress.cache.handle_delivered_frame(frame, now);
    }
    const std::span<const FramePtr> group = egress.cache.request_frames(name, false, now);
    if (is_delivered && !group.empty()) {
      ++group_count;
      ASSERT_EQ(group.front()->sequence.value, sequence - sequence % 100);
      ASSERT_EQ(group.size(), sequence % 100 + 1);
    }
    if (std::exchange(egress.watch_request_count, 0) > 0) {
      parent.cache.delegate_request(name.get_id(), parent.id, egress.id, now);
    }
    std::ranges::shuffle(network, random);
    while (!network.empty() && random() % 2 == 0) {
      random() % 10 == 0 ? network.pop_front() : transfer_message();
    }
  }
  EXPECT_GT(group_count, 10'000);
}

}  // namespace
}  // namespace zephyr
