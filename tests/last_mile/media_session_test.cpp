#include <gtest/gtest.h>
#include <sys/resource.h>

#include "base/thread_cpu_time.h"
#include "last_mile/simulated_session.h"

namespace zephyr::last_mile {
namespace {

SimulationResult simulate_profile(const LastMileProfile& profile, const SimulatedSource& source,
                                  uint64_t seed = 1) {
  std::vector<SimulatedFrame> frames = generate_frames(source, seed);
  return SimulatedSession(profile, seed).send_frames(frames);
}

TEST(MediaSessionTest, RetransmitsWithoutParityWhileRoundTripsFit) {
  std::vector<SimulatedFrame> frames = generate_frames({.duration = 20s}, 1);
  SimulatedSession session(get_builtin_profile("4g"), 1);
  const SimulationResult result = session.send_frames(frames);
  EXPECT_EQ(result.decodable_ratio, 1);
  EXPECT_LT(result.overhead_ratio, 0.12);
  EXPECT_GT(session.get_sender().get_counters().retransmitted_packets, 0);
  EXPECT_EQ(session.get_sender().get_counters().parity_packets, 0);
}

TEST(MediaSessionTest, RecoversByParityWhereNoRoundTripFits) {
  LastMileProfile profile = get_builtin_profile("weak-4g");
  profile.conditions.downlink_mbps = 30;
  const SimulationResult result =
      simulate_profile(profile, {.duration = 20s, .backbone_delay = 240ms});
  EXPECT_GT(result.decodable_ratio, 0.85);
  EXPECT_GT(result.audio_ratio, 0.998);
}

TEST(MediaSessionTest, DropsNoFrameThatParityRecoversOnBusyLink) {
  double sum = 0;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    sum += simulate_profile(get_builtin_profile("weak-4g"), {.backbone_delay = 185ms}, seed)
               .decodable_ratio;
  }
  EXPECT_GT(sum / 5, 0.99);
}

TEST(MediaSessionTest, KeepsAudioOnLinkBelowBitrate) {
  LastMileProfile profile = get_builtin_profile("4g");
  profile.conditions.downlink_mbps = 2;
  const SimulationResult result = simulate_profile(profile, {.duration = 20s});
  EXPECT_LT(result.decodable_ratio, 0.7);
  EXPECT_GT(result.audio_ratio, 0.95);
}

TEST(MediaSessionTest, EstimatesRateAndDoesNotTakeRandomLossForCongestion) {
  LastMileProfile profile = get_builtin_profile("4g");
  profile.conditions.loss_percent = 8;
  std::vector<SimulatedFrame> frames = generate_frames({.duration = 20s}, 1);
  SimulatedSession session(profile, 1);
  EXPECT_EQ(session.send_frames(frames).decodable_ratio, 1);
  const PathEstimate estimate = session.get_sender().estimate_path(frames.back().ready_time);
  EXPECT_NEAR(estimate.bits_per_second, 10e6, 2.5e6);
  EXPECT_NEAR(estimate.loss_ratio, 0.08, 0.03);
  EXPECT_NEAR(to_milliseconds(estimate.round_trip_time), 63, 4);
}

TEST(MediaSessionTest, KeepsQueueOfSlowLinkShort) {
  LastMileProfile profile = get_builtin_profile("4g");
  profile.conditions.downlink_mbps = 2;
  profile.conditions.queue_ms = 200;
  std::vector<SimulatedFrame> frames = generate_frames({.duration = 20s}, 1);
  SimulatedSession session(profile, 1);
  const LinkCounters& counters = session.get_model().get_counters(LastMileDirection::downlink);
  uint64_t initial_drop_count = 0;
  session.observe_step = [&](TimePoint now) {
    initial_drop_count = now < TimePoint(3s) ? counters.queue_drop_count : initial_drop_count;
  };
  session.send_frames(frames);
  EXPECT_EQ(counters.queue_drop_count, initial_drop_count);
}

// `send_frames` throws unless each message or its notice arrives intact, once and in order.
TEST(MediaSessionTest, DeliversEachMessageOrItsNoticeOnRandomLinks) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_value = [&](double low, double high) {
      return std::uniform_real_distribution(low, high)(random);
    };
    const LastMileProfile profile{.conditions = {.round_trip_ms = draw_value(1, 300),
                                                 .jitter_ms = draw_value(0, 50),
                                                 .reorder_percent = draw_value(0, 30),
                                                 .loss_percent = draw_value(0, 30),
                                                 .loss_burst_packets = draw_value(1, 10),
                                                 .downlink_mbps = draw_value(0.3, 10),
                                                 .queue_ms = draw_value(10, 500)},
                                  .stall_duration = from_milliseconds(draw_value(0, 900)),
                                  .stall_interval = 2s};
    std::vector<SimulatedFrame> frames =
        generate_frames({.duration = 4s, .backbone_delay = from_seconds(draw_value(0, 0.4))}, seed);
    for (size_t index = 0; index < frames.size(); index += 25) {
      frames[index].kind = MessageKind::control;
    }
    ASSERT_NO_THROW(SimulatedSession(profile, seed).send_frames(frames)) << "seed " << seed;
    for (const SimulatedFrame& frame : frames) {
      ASSERT_TRUE(frame.kind != MessageKind::control || frame.delivery_time != never);
    }
  }
}

TEST(MediaSessionTest, GivesAllPacketsOfBurstButTheLastOneSize) {
  MediaSession session(1ms, {}, nullptr);
  std::mt19937 random(1);
  for (int count = 0; count < 100; ++count) {
    session.get_sender().add_message({.body = create_message_body(Bytes(1 + random() % 2000))}, {});
  }
  std::vector<size_t> sizes;
  session.send_packets([&](ByteSpan packet) { sizes.push_back(packet.size()); }, {});
  ASSERT_GT(sizes.size(), 50);
  EXPECT_EQ(std::count(sizes.begin(), sizes.end() - 1, sizes.front()), sizes.size() - 1);
}

TEST(MediaSessionTest, SendsNextPacketWithinTheIntervalThatTheLastOneAnnounced) {
  for (const bool is_long : {false, true}) {
    MediaSession session(1ms, {}, nullptr);
    session.get_sender().set_long_interval(is_long);
    TimePoint now(1s);
    session.get_sender().add_message(
        {.traits = {MessageKind::audio, 1, now + 1s}, .body = create_message_body(Bytes(9))}, now);
    std::vector<bool> flags;
    const auto record_flag = [&](ByteSpan packet) {
      flags.push_back(announces_long_interval(packet));
    };
    const TimePoint keepalive_time = session.send_packets(record_flag, now);
    EXPECT_EQ(keepalive_time - now, is_long ? 100ms : 50ms);
    EXPECT_EQ(session.send_packets(record_flag, keepalive_time) - keepalive_time, 50ms);
    EXPECT_EQ(flags, (std::vector{is_long, false}));
  }
}

TEST(MediaSessionTest, RejectsFeedbackForUnsentPackets) {
  MediaSession session(10ms, {1000, 1000}, nullptr);
  PacketWriter writer;
  write_feedback(writer, {.first_packet_number = 0, .arrival_times = {TimePoint()}});
  EXPECT_FALSE(session.handle_packet(writer.get_span(), {}, [](ByteSpan) {}));
}

TEST(MediaSessionTest, RejectsMessageOverLimit) {
  MediaSession sender(10ms, {1000, 1000}, nullptr);
  MediaSession receiver(10ms, {1000, 1000}, nullptr);
  sender.get_sender().add_message({.body = create_message_body(Bytes(1001, 1))}, {});
  Result<void> result;
  sender.send_packets(
      [&](ByteSpan packet) { result = receiver.handle_packet(packet, {}, [](ByteSpan) {}); }, {});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().message, "a message has 1001 bytes; the limit is 1000");
}

TEST(SendQueueTest, DropsDependentVideoOfOneChannelUpToKeyframe) {
  std::vector<uint64_t> dropped_tags;
  SendQueue queue([&](const OutgoingMessage& message) {
    dropped_tags.push_back(message.traits.tag);
    return Bytes();
  });
  uint64_t tag = 0;
  const auto add_frame = [&](MessageKind kind, uint32_t channel) {
    queue.add_message(
        {.traits = {kind, channel, TimePoint(1s), tag++}, .body = create_message_body(Bytes(10))});
  };
  add_frame(MessageKind::reference_video, 1);
  add_frame(MessageKind::audio, 1);
  add_frame(MessageKind::reference_video, 2);
  add_frame(MessageKind::discardable_video, 1);
  queue.drop_message(0);
  add_frame(MessageKind::reference_video, 1);
  add_frame(MessageKind::keyframe, 1);
  add_frame(MessageKind::reference_video, 1);
  EXPECT_EQ(dropped_tags, (std::vector<uint64_t>{0, 3, 4}));
}

TEST(SendQueueTest, RewritesEachSymbolAfterDropsAndReleasesBodiesOnlyAfterTheirSymbols) {
  SendQueue queue([](const OutgoingMessage& /*message*/) { return Bytes(20, 9); });
  const MessageBodyPtr body(new MessageBody(Bytes(1500, 2), SharedBytes(Bytes(1000, 3))));
  for (int count = 0; count < 4; ++count) {
    queue.add_message({{MessageKind::audio, 1, TimePoint(1s)}, {{1, 1, 1}, 3}, body});
  }
  std::vector<std::pair<SymbolContent, Bytes>> symbols;
  while (queue.find_next_message(Lane::live) != nullptr) {
    PacketWriter writer;
    queue.cut_symbol(Lane::live, symbols.emplace_back().first, writer);
    symbols.back().second = to_bytes(writer.get_span());
    if (symbols.size() == 3) {
      // A sent, a partly sent and an unsent message.
      for (const uint64_t index : {0, 1, 3}) {
        queue.drop_message(index);
      }
    }
  }
  EXPECT_EQ(queue.get_unsent_bytes(Lane::live), 0);
  queue.set_delivered_count(4);
  for (const auto& [content, bytes] : symbols) {
    PacketWriter writer;
    queue.write_symbol(content, writer);
    EXPECT_EQ(to_bytes(writer.get_span()), bytes);
    EXPECT_GT(body->use_count(), 1);
    queue.release_symbol(content);
    queue.discard_finished_messages();
  }
  EXPECT_EQ(body->use_count(), 1);
}

TEST(FeedbackTest, ParsesAgesOfEachLengthAndRejectsTruncatedOne) {
  const TimePoint time(100s);
  const Feedback sent{time, 7, 300, {time - 9s, never, time - 40ms, time, time - 9s}};
  PacketWriter writer;
  write_feedback(writer, sent);
  Feedback parsed;
  ASSERT_TRUE(parse_feedback(writer.get_span(), parsed));
  EXPECT_EQ(parsed.arrival_times, sent.arrival_times);
  EXPECT_FALSE(parse_feedback(writer.get_span().first(writer.get_size() - 1), parsed));
}

TEST(SendQueueTest, CostOfDropsIsIndependentOfChannelCount) {
  const auto measure_drop_time = [](uint32_t channel_count) {
    constexpr uint32_t message_count = 65'536;
    uint32_t dropped_count = 0;
    SendQueue queue([&](const OutgoingMessage& /*message*/) {
      ++dropped_count;
      return Bytes();
    });
    for (uint32_t index = 0; index < message_count; ++index) {
      queue.add_message(
          {.traits = {MessageKind::reference_video, index % channel_count, TimePoint(1s)},
           .body = create_message_body({})});
    }
    const Duration start_time = read_thread_cpu_time(pthread_self());
    queue.drop_expired_messages(TimePoint(2s));
    EXPECT_EQ(dropped_count, message_count);
    return read_thread_cpu_time(pthread_self()) - start_time;
  };
  EXPECT_LT(measure_drop_time(4096), 20 * measure_drop_time(1));
}

class MessageAssemblerTest : public testing::Test {
 protected:
  static constexpr size_t max_message_bytes = size_t{8} << 20;

  Result<bool> add_chunk(uint64_t index, size_t message_size, size_t offset,
                         std::string_view text) {
    PacketWriter writer;
    write_chunk_header(writer, {Lane::live, false, index, message_size, offset, text.size()});
    writer.write_bytes(to_byte_span(text));
    return assembler_.add_symbol(writer.get_span(), [&](ByteSpan message) {
      messages_.emplace_back(to_string_view(message));
    });
  }

  MessageAssembler assembler_{{max_message_bytes, SIZE_MAX}};
  std::vector<std::string> messages_;
};

TEST_F(MessageAssemblerTest, DeclaredSizeAndOffsetTakeNoMemory) {
  const auto count_page_faults = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  };
  const int64_t initial_count = count_page_faults();
  for (uint64_t index = 0; index < 64; ++index) {
    EXPECT_TRUE(add_chunk(index, max_message_bytes, max_message_bytes - 1, "x").value());
  }
  EXPECT_LT(count_page_faults() - initial_count, 2000);
}

TEST_F(MessageAssemblerTest, JoinsReorderedChunksAndRefusesOverlaps) {
  for (const auto& [offset, text] : {std::pair(4, "ef"), {2, "cd"}, {4, "ef"}, {0, "ab"}}) {
    EXPECT_TRUE(add_chunk(0, 6, offset, text).value());
  }
  EXPECT_EQ(messages_, std::vector<std::string>{"abcdef"});
  EXPECT_TRUE(add_chunk(1, 6, 1, "bcd").value());
  EXPECT_FALSE(add_chunk(1, 6, 0, "abc").has_value());
}

}  // namespace
}  // namespace zephyr::last_mile
