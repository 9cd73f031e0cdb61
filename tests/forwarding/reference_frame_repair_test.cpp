#include "forwarding/reference_frame_repair.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "forwarding/test_frames.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RecordingSender final : public MessageSender {
 public:
  void send_message(NodeId /*destination*/, Service /*service*/, Bytes payload,
                    const SendOptions& /*options*/, TimePoint /*now*/) override {
    EXPECT_LE(payload.size(), max_message_bytes);
    messages.push_back(std::move(payload));
  }

  std::vector<Bytes> messages;
};

class ReferenceFrameRepairTest : public testing::Test {
 protected:
  FramePtr ingest_frame(uint64_t sequence, const TestFrameOptions& options = {}) {
    FramePtr frame = make_test_frame(sequence, now, options);
    ingest.advance_time(now);
    ingest.handle_ingested_frame(frame);
    return frame;
  }

  void deliver_frame(uint64_t sequence, const TestFrameOptions& options = {}) {
    egress.advance_time(now);
    egress.handle_delivered_frame(ingest_frame(sequence, options), now);
  }

  /// The egress node misses frames 0 and 1.
  void start_session(size_t keyframe_bytes = 100) {
    ingest.start_session(test_stream, now);
    ingest_frame(0, {.size_bytes = keyframe_bytes, .is_keyframe = true});
    ingest_frame(1);
    egress.start_fetch(test_stream, {}, now);
  }

  void transfer_requests() {
    for (const Bytes& message : std::exchange(egress_sender.messages, {})) {
      ingest.handle_message({}, message, now);
    }
  }

  /// Returns the sequence numbers of the fetched frames.
  std::vector<uint64_t> transfer_messages() {
    transfer_requests();
    std::vector<uint64_t> sequences;
    for (const Bytes& message : std::exchange(ingest_sender.messages, {})) {
      for (const FramePtr& frame : egress.handle_message({}, message, now)) {
        sequences.push_back(frame->sequence.value);
        EXPECT_EQ(to_bytes(frame->media.payload.get_span()),
                  make_test_bytes(frame->sequence.value, frame->media.payload.size()));
      }
    }
    return sequences;
  }

  TimePoint now{1000s};
  RecordingSender ingest_sender;
  RecordingSender egress_sender;
  ReferenceFrameRepair ingest{ingest_sender};
  ReferenceFrameRepair egress{egress_sender};
};

TEST_F(ReferenceFrameRepairTest, KeepsFramesWhileKeyframeRequestsContinue) {
  ingest.extend_session(test_stream, now);
  now += ReferenceFrameRepair::lifetime - 1ms;
  ingest_frame(60, {.is_keyframe = true});
  ingest.extend_session(test_stream, now);
  now += 1s;
  egress.start_fetch(test_stream, {}, now);
  deliver_frame(61);
  EXPECT_THAT(transfer_messages(), ElementsAre(60, 61));
}

TEST_F(ReferenceFrameRepairTest, LeavesRoomForNewSessionsBesideKeyframeRequests) {
  for (uint64_t index = 1; index <= ReferenceFrameRepair::max_session_count; ++index) {
    ingest.extend_session(StreamId{std::to_underlying(test_stream) + index}, now);
  }
  start_session();
  deliver_frame(2);
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2));
}

TEST_F(ReferenceFrameRepairTest, JoinsFetchedAndDeliveredFrames) {
  start_session();
  deliver_frame(2);
  deliver_frame(3);
  EXPECT_EQ(egress_sender.messages.size(), 1);
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReferenceFrameRepairTest, RepeatsRequestAfterLossOfReplyFragment) {
  start_session(2 * max_message_bytes);
  deliver_frame(2);
  transfer_requests();
  ingest_sender.messages.pop_back();
  EXPECT_THAT(transfer_messages(), IsEmpty());
  now += ReferenceFrameRepair::request_interval;
  deliver_frame(3);
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReferenceFrameRepairTest, IgnoresReplyThatEndsBeforeLaterGap) {
  start_session();
  deliver_frame(2);
  ingest_frame(3);
  deliver_frame(4);
  EXPECT_THAT(transfer_messages(), IsEmpty());
  now += ReferenceFrameRepair::request_interval;
  deliver_frame(5);
  EXPECT_THAT(transfer_messages(), ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST_F(ReferenceFrameRepairTest, IgnoresReplyOfOlderSession) {
  start_session();
  deliver_frame(2);
  transfer_requests();
  deliver_frame(2, {.epoch = second_epoch});
  EXPECT_THAT(transfer_messages(), IsEmpty());
}

TEST_F(ReferenceFrameRepairTest, EndsFetchAtKeyframe) {
  start_session();
  deliver_frame(2);
  transfer_requests();
  deliver_frame(3, {.is_keyframe = true});
  EXPECT_THAT(transfer_messages(), IsEmpty());
}

TEST_F(ReferenceFrameRepairTest, SendsNoFramesAcrossSkippedSequenceNumber) {
  start_session();
  deliver_frame(3);
  EXPECT_THAT(transfer_messages(), IsEmpty());
}

TEST_F(ReferenceFrameRepairTest, ReleasesFramesAfterLifetime) {
  start_session();
  FramePtr frame = ingest_frame(2);
  egress.handle_delivered_frame(frame, now);
  EXPECT_EQ(frame.use_count(), 3);
  now += ReferenceFrameRepair::lifetime;
  ingest.advance_time(now);
  egress.advance_time(now);
  EXPECT_EQ(frame.use_count(), 1);
}

TEST_F(ReferenceFrameRepairTest, LimitsSessionCount) {
  for (size_t index = 0; index < ReferenceFrameRepair::max_session_count; ++index) {
    ingest.start_session(StreamId{index}, now);
  }
  start_session();
  EXPECT_EQ(ingest_frame(2).use_count(), 1);
}

TEST_F(ReferenceFrameRepairTest, LimitsReplyRate) {
  start_session(ReferenceFrameRepair::reply_bytes_per_second / 8);
  deliver_frame(2);
  const auto count_replies = [&] {
    int reply_count = 0;
    for (int index = 0; index < 30; ++index) {
      ingest.handle_message({}, egress_sender.messages.front(), now);
      reply_count += std::exchange(ingest_sender.messages, {}).empty() ? 0 : 1;
    }
    return reply_count;
  };
  EXPECT_EQ(count_replies(), 16);
  now += 1s;
  EXPECT_EQ(count_replies(), 8);
}

}  // namespace
}  // namespace zephyr
