#include <gmock/gmock.h>

#include <random>

#include "known_issue.h"
#include "media/opus_format.h"
#include "protocols/flv/flv_test_tags.h"
#include "protocols/test_media.h"
#include "protocols/webrtc/rtp_receiver.h"
#include "protocols/webrtc/rtp_sender.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration rtp_frame_interval = 40ms;
/// Three packets; a keyframe has two more for its parameter sets.
constexpr size_t slice_size = 3000;
const RtpFormats formats = {RtpFormat{102, "", 103}, RtpFormat{111}};

/// Connects the sender of WHEP to the receiver of WHIP.
class RtpMediaTest : public testing::Test {
 protected:
  /// Returns the packets of a frame that is ingested one frame interval after the last.
  std::vector<Bytes> send_frame(MediaFrame media) {
    now_ += rtp_frame_interval;
    media.decode_time = media_time_ += rtp_frame_interval;
    const auto frame = std::make_shared<Frame>(Frame{{}, epoch_, {}, now_, std::move(media)});
    OutputBatch output;
    sender_.set_write_time(now_ + frame_age_);
    sender_.write_frame(frame_builder_.build_frame(frame), output);
    transmitter_.send_due_packets(now_ + frame_age_);
    return std::exchange(packets_, {});
  }

  /// Returns the packets that answer a NACK.
  std::vector<Bytes> request_packet(uint16_t sequence, TimePoint now) {
    transmitter_.handle_nack(sequence, now);
    transmitter_.send_due_packets(now);
    return std::exchange(packets_, {});
  }

  std::vector<Bytes> send_video(bool is_keyframe, size_t size = slice_size) {
    return send_frame(make_h264_frame(is_keyframe, size, frames_.size()));
  }

  void receive_packets(const std::vector<Bytes>& packets) {
    for (const Bytes& packet : packets) {
      ASSERT_TRUE(receiver_.handle_rtp(packet, now_));
    }
  }

  /// Receives the next audio packet, whose RTP timestamp is `time`.
  void receive_audio(Duration time) {
    Bytes packet(rtp_header_size + 1);
    write_rtp_packet({false, 111, audio_sequence_++, to_rtp_timestamp(Track::audio, time), 9},
                     {to_byte_span("a")}, packet);
    receive_packets({packet});
  }

  /// The decode time of the last frame minus that of the frame before it.
  [[nodiscard]] Duration get_last_time_step() const {
    return frames_.back().decode_time - frames_[frames_.size() - 2].decode_time;
  }

  void record_packet(const RtpHeader& header, const RtpPayload& payload) {
    write_rtp_packet(header, payload,
                     packets_.emplace_back(header.get_size() + payload.get_size()));
  }

  void record_feedback(const Bytes& packet) {
    const RtcpContent content = parse_rtcp_packets(packet, get_local_ssrc(Track::video));
    std::ranges::copy(content.missing_sequences, std::back_inserter(missing_sequences_));
    keyframe_request_count_ += content.requests_keyframe ? 1 : 0;
  }

  TimePoint now_{1h};
  /// The RTP timestamp wraps within the first frames.
  Duration media_time_ = 47'721'700ms;
  Duration frame_age_{};
  Epoch epoch_{1};
  uint16_t audio_sequence_ = 0;
  StreamFrameBuilder frame_builder_;
  std::vector<Bytes> packets_;
  RtpTransmitter transmitter_{{RtpFormat{102}, RtpFormat{111}},
                              std::bind_front(&RtpMediaTest::record_packet, this)};
  RtpSender sender_{transmitter_};
  std::vector<MediaFrame> frames_;
  std::vector<TimePoint> ingest_times_;
  std::vector<uint64_t> lost_frame_counts_;
  std::vector<uint16_t> missing_sequences_;
  size_t keyframe_request_count_ = 0;
  RtpReceiver receiver_{formats,
                        {[this](BuiltFrame frame, TimePoint ingest_time) {
                           ingest_times_.push_back(ingest_time);
                           frames_.push_back(std::move(frame.media));
                           lost_frame_counts_.push_back(frame.lost_frame_count);
                           return Result<void>();
                         },
                         [this](const Bytes& packet) { record_feedback(packet); }}};
};

TEST_F(RtpMediaTest, CarriesEveryFrameSizeAcrossSequenceAndTimestampWrap) {
  receive_packets(send_video(true));
  EXPECT_EQ(*frames_.at(0).configuration, [] {
    CodecConfiguration expected = *make_h264_frame(true, 1, 0).configuration;
    expected.audio_codec = Codec::opus;
    expected.audio_record = to_bytes(create_opus_record(2));
    return expected;
  }());
  std::vector<size_t> sizes = {1, 1160, 1161, 2317, 2318};
  sizes.insert(sizes.end(), 20, 4 << 20);
  for (const size_t size : sizes) {
    const size_t index = frames_.size();
    receive_packets(send_video(false, size));
    ASSERT_EQ(frames_.at(index).payload, make_h264_frame(false, size, index).payload) << size;
    EXPECT_EQ(frames_[index].decode_time, rtp_frame_interval * index);
    frames_[index].payload = {};
  }
  EXPECT_THAT(missing_sequences_, IsEmpty());
}

TEST_F(RtpMediaTest, FollowsNewSourceOnlyAfterSilenceOfTheFormerOne) {
  const auto receive_from_new_source = [&](std::vector<Bytes> packets) {
    for (Bytes& packet : packets) {
      // The sequence number, the timestamp and the SSRC.
      for (const size_t offset : {2, 4, 8}) {
        packet[offset] ^= 0x80;
      }
    }
    receive_packets(packets);
  };
  for (int count = 0; count < 30; ++count) {
    const std::vector<Bytes> packets = send_video(count == 0);
    receive_packets(packets);
    receive_from_new_source(packets);
  }
  ASSERT_EQ(frames_.size(), 30);
  for (int count = 0; count < 20; ++count) {
    receive_from_new_source(send_video(false));
  }
  EXPECT_GT(keyframe_request_count_, 0);
  receive_from_new_source(send_video(true));
  ASSERT_EQ(frames_.size(), 31);
  EXPECT_GT(lost_frame_counts_.back(), 0);
  EXPECT_LE(std::chrono::abs(get_last_time_step() - 21 * rtp_frame_interval), 1ms);
}

TEST_F(RtpMediaTest, FollowsNewAudioSource) {
  receive_audio(0s);
  now_ += 1s;
  Bytes packet(rtp_header_size + 1);
  write_rtp_packet({false, 111, 40'000, 123'456, 10}, {to_byte_span("b")}, packet);
  receive_packets({packet});
  ASSERT_EQ(frames_.size(), 2);
  EXPECT_EQ(get_last_time_step(), 1s);
}

TEST_F(RtpMediaTest, GivesAllFragmentsOfUnitOneSize) {
  send_video(true);
  EXPECT_THAT(send_video(false, 3002), testing::Each(testing::SizeIs(rtp_header_size + 2 + 1001)));
}

TEST_F(RtpMediaTest, RepairsLossByRetransmissionWithinDeadlineOnly) {
  receive_packets(send_video(true));
  const std::vector<Bytes> packets = send_video(false);
  receive_packets({packets[0], packets[2], packets[2]});
  receive_packets(send_video(false));
  EXPECT_EQ(frames_.size(), 1);
  ASSERT_THAT(missing_sequences_, ElementsAre(6));
  ASSERT_THAT(request_packet(6, now_), ElementsAre(packets[1]));
  receive_packets({packets[1]});
  EXPECT_EQ(frames_.size(), 3);
  EXPECT_EQ(keyframe_request_count_, 0);

  EXPECT_THAT(request_packet(11, now_), IsEmpty());
  EXPECT_THAT(request_packet(6, now_ - rtp_frame_interval + relay_frame_deadline + 1ms), IsEmpty());
}

TEST_F(RtpMediaTest, AsksForJitterBufferThatComplementsMeanFrameAge) {
  transmitter_.set_video_format({.payload_type = 102, .playout_delay = {5}});
  const auto send_at_age = [this](Duration age) {
    frame_age_ = age;
    const std::vector<Bytes> packets = send_video(frames_.empty());
    receive_packets(packets);
    return to_bytes(parse_rtp_packet(packets.back()).value_or(RtpPacket{}).find_extension(5));
  };
  EXPECT_THAT(send_at_age(470ms), ElementsAre(0x00, 0x10, 0x06));  // 10 to 60 ms.
  EXPECT_THAT(send_at_age(90ms), ElementsAre(0x00, 0xa0, 0x0f));   // 100 to 150 ms.
  EXPECT_EQ(frames_.at(1).payload, make_h264_frame(false, slice_size, 1).payload);

  const Bytes packet = send_video(false).front();
  send_at_age(0ms);
  EXPECT_THAT(request_packet(8, now_), ElementsAre(packet));
}

TEST_F(RtpMediaTest, AsksCoHostForNoJitterBuffer) {
  transmitter_.set_video_format({.payload_type = 102, .playout_delay = {5}});
  const auto frame =
      std::make_shared<Frame>(Frame{{}, epoch_, {}, now_, make_h264_frame(true, 1, 0)});
  RtpSender sender(transmitter_, true);
  OutputBatch output;
  sender.set_write_time(now_);
  sender.write_frame(frame_builder_.build_frame(frame), output);
  transmitter_.send_due_packets(now_);
  EXPECT_THAT(parse_rtp_packet(packets_.at(0)).value().find_extension(5), ElementsAre(0, 0, 0));
}

TEST_F(RtpMediaTest, ContinuesAfterDisposableGap) {
  receive_packets(send_video(true));
  OutputBatch output;
  sender_.write_gap({.is_disposable = true}, output);
  receive_packets(send_video(false));
  EXPECT_EQ(frames_.size(), 2);
  EXPECT_THAT(missing_sequences_, IsEmpty());
}

TEST_F(RtpMediaTest, RetransmitsNoMoreThanItSent) {
  const size_t packet_count = send_video(true).size();
  size_t retransmission_count = 0;
  for (int attempt = 0; attempt < 100; ++attempt) {
    retransmission_count += request_packet(2, now_).size();
  }
  EXPECT_EQ(retransmission_count, packet_count);
}

TEST_F(RtpMediaTest, AcceptsRetransmissionInRtxFormat) {
  receive_packets(send_video(true));
  std::vector<Bytes> packets = send_video(false);
  Bytes& lost = packets[1];
  lost[1] = 103;
  lost.insert(lost.begin() + rtp_header_size, {lost[2], lost[3]});
  lost[2] = lost[11] = 99;
  receive_packets({packets[0], packets[2], lost});
  EXPECT_EQ(frames_.at(1).payload, make_h264_frame(false, slice_size, 1).payload);
}

TEST_F(RtpMediaTest, NeverPublishesFrameThatLostAnyPacketOrItsReference) {
  receive_packets(send_video(true));
  for (const bool is_keyframe : {false, true}) {
    for (size_t lost_index = 0; lost_index < (is_keyframe ? 5 : 3); ++lost_index) {
      const size_t frame_count = frames_.size();
      const size_t request_count = keyframe_request_count_;
      std::vector<Bytes> packets = send_video(is_keyframe);
      packets.erase(packets.begin() + static_cast<ptrdiff_t>(lost_index));
      receive_packets(packets);
      receive_packets(send_video(false));
      ASSERT_TRUE(receiver_.handle_timer(now_ += RtpReceiver::max_video_wait));
      EXPECT_EQ(frames_.size(), frame_count);
      EXPECT_EQ(keyframe_request_count_, request_count + 1);
      receive_packets(send_video(true));
      EXPECT_EQ(frames_.size(), frame_count + 1);
    }
  }
}

TEST_F(RtpMediaTest, CountsUnpublishedFramesDuringAndAfterTheWaitForALostPacket) {
  receive_packets(send_video(true));
  EXPECT_EQ(receiver_.count_unpublished_frames(), 0);
  std::vector<Bytes> packets = send_video(false);
  packets.erase(packets.begin() + 1);
  receive_packets(packets);
  receive_packets(send_video(false));
  EXPECT_EQ(receiver_.count_unpublished_frames(), 2);
  ASSERT_TRUE(receiver_.handle_timer(now_ += RtpReceiver::max_video_wait));
  EXPECT_EQ(receiver_.count_unpublished_frames(), 2);
}

TEST_F(RtpMediaTest, CountsDamagedAndSkippedFramesAtNextKeyframe) {
  receive_packets(send_video(true));
  std::vector<Bytes> packets = send_video(false);
  packets.erase(packets.begin() + 1);
  receive_packets(packets);
  receive_packets(send_video(false));
  ASSERT_TRUE(receiver_.handle_timer(now_ += RtpReceiver::max_video_wait));
  receive_packets(send_video(true));
  receive_packets(send_video(false));
  EXPECT_THAT(lost_frame_counts_, ElementsAre(0, 2, 0));
}

TEST_F(RtpMediaTest, AsksForKeyframesPeriodically) {
  receive_packets(send_video(true));
  while (keyframe_request_count_ == 0) {
    receive_packets(send_video(false));
  }
  EXPECT_EQ(frames_.back().decode_time, RtpReceiver::keyframe_interval);
}

TEST_F(RtpMediaTest, ShowsGapAsLossAndResumesAtKeyframe) {
  const uint16_t last_sequence = parse_rtp_packet(send_video(true).back())->header.sequence;
  OutputBatch output;
  sender_.write_gap({}, output);
  EXPECT_THAT(send_video(false), IsEmpty());
  EXPECT_EQ(parse_rtp_packet(send_video(true).front())->header.sequence, last_sequence + 2);
  EXPECT_THAT(request_packet(last_sequence + 1, now_), IsEmpty());
}

TEST_F(RtpMediaTest, ShowsUnknownGapAsLoss) {
  const uint16_t last_sequence = parse_rtp_packet(send_video(true).back())->header.sequence;
  OutputBatch output;
  sender_.write_unknown_gap({}, output);
  EXPECT_EQ(parse_rtp_packet(send_video(true).front())->header.sequence, last_sequence + 2);
}

TEST_F(RtpMediaTest, StopsVideoWithBFramesUntilNextSession) {
  const auto send_with_offset = [&](bool is_keyframe, int interval_count) {
    MediaFrame frame = make_h264_frame(is_keyframe, 10, 0);
    frame.composition_offset = interval_count * rtp_frame_interval;
    return send_frame(std::move(frame)).size();
  };
  EXPECT_GT(send_with_offset(true, 1), 0);
  EXPECT_GT(send_with_offset(false, 2), 0);
  EXPECT_FALSE(sender_.get_checker().is_conclusive());
  EXPECT_EQ(send_with_offset(false, 0), 0);
  EXPECT_EQ(send_with_offset(true, 1), 0);
  EXPECT_THAT(sender_.get_checker().describe_problem(Track::video), HasSubstr("B-frames"));

  ++epoch_.generation;
  for (int index = 0; index < 10; ++index) {
    EXPECT_GT(send_with_offset(index == 0, 1), 0);
  }
  EXPECT_TRUE(sender_.get_checker().is_conclusive());
}

TEST_F(RtpMediaTest, AlignsVideoWithAudioBySenderReports) {
  // The first video frame arrives together with audio that was captured 80 ms later.
  const auto make_audio_packet = [](uint16_t sequence, Duration time) {
    Bytes packet(rtp_header_size + 1);
    write_rtp_packet({false, 111, sequence, to_rtp_timestamp(Track::audio, time), 9},
                     {to_byte_span("a")}, packet);
    return packet;
  };
  receive_packets(send_video(true));
  receive_packets({make_audio_packet(0, 80ms)});
  receiver_.handle_sender_report({9, to_ntp_time(5s), 0}, now_);
  receiver_.handle_sender_report(
      {get_local_ssrc(Track::video), to_ntp_time(5s), to_rtp_timestamp(Track::video, media_time_)},
      now_);
  for (int index = 0; index < 100; ++index) {
    receive_packets(send_video(false));
  }
  receive_packets({make_audio_packet(1, 80ms + 98 * rtp_frame_interval)});
  ASSERT_EQ(frames_.size(), 103);
  EXPECT_LT(std::chrono::abs(frames_[102].decode_time - frames_[101].decode_time), 1ms);
}

TEST_F(RtpMediaTest, PublishesFirstKeyframeThatStartsWithSei) {
  MediaFrame frame = make_h264_frame(true, 1, 0);
  frame.payload =
      SharedBytes(parse_hex("00000003 060580 00000004 6742e01f 00000002 68ce 00000002 6588"));
  receive_packets(send_frame(frame));
  EXPECT_EQ(frames_.at(0).payload, frame.payload);
  EXPECT_THAT(lost_frame_counts_, ElementsAre(0));
}

TEST_F(RtpMediaTest, CountsLossOfFirstKeyframe) {
  std::vector<Bytes> packets = send_video(true);
  packets.erase(packets.begin());
  receive_packets(packets);
  receive_packets(send_video(false));
  receive_packets(send_video(true));
  EXPECT_THAT(lost_frame_counts_, ElementsAre(2));
}

TEST_F(RtpMediaTest, CountsLostAudioAtNextKeyframe) {
  receive_packets(send_video(true));
  receive_audio(0ms);
  ++audio_sequence_;
  receive_audio(40ms);
  receive_packets(send_video(false));
  receive_packets(send_video(false));
  EXPECT_EQ(receiver_.count_unpublished_frames(), 1);
  receive_packets(send_video(true));
  EXPECT_THAT(lost_frame_counts_, ElementsAre(0, 0, 0, 0, 0, 1));
}

TEST_F(RtpMediaTest, WithdrawsOfferedAudioUntilItStarts) {
  for (Duration time{}; time <= FrameBuilder::track_start_timeout; time += rtp_frame_interval) {
    receive_packets(send_video(true));
  }
  EXPECT_EQ(frames_.back().configuration->audio_codec, Codec::none);
  receive_audio(0ms);
  ASSERT_NE(frames_.back().configuration, nullptr);
  EXPECT_EQ(frames_.back().configuration->audio_record, to_bytes(create_opus_record(2)));
}

TEST_F(RtpMediaTest, KeepsLengthOfPauseInWhichAudioClockStopped) {
  receive_packets(send_video(true));
  receive_audio(0ms);
  for (int index = 0; index < 125; ++index) {
    receive_packets(send_video(false));
  }
  receive_audio(20ms);
  EXPECT_LE(std::chrono::abs(get_last_time_step()), rtp_frame_interval);
}

TEST_F(RtpMediaTest, KeepsLengthOfPauseOfBothTracksWithoutSenderReports) {
  receive_packets(send_video(true));
  Duration audio_time{};
  receive_audio(audio_time);
  for (const Duration pause : {600ms, 1500ms, 30'000ms}) {
    now_ += pause;
    media_time_ += pause;
    for (int index = 0; index < 7; ++index) {
      receive_packets(send_video(false));
      receive_audio(audio_time += rtp_frame_interval);
    }
    EXPECT_EQ(get_last_time_step(), 0ms) << pause;
  }
}

TEST_F(RtpMediaTest, KeepsLengthOfAudioPauseDuringWhichVideoStops) {
  receive_packets(send_video(true));
  Duration audio_time{};
  receive_audio(audio_time);
  for (int index = 0; index < 25; ++index) {
    receive_packets(send_video(false));
  }
  now_ += 1500ms;
  media_time_ += 1500ms;
  receive_audio(audio_time += rtp_frame_interval);
  for (int index = 0; index < 7; ++index) {
    receive_packets(send_video(false));
    receive_audio(audio_time += rtp_frame_interval);
  }
  EXPECT_EQ(get_last_time_step(), 0ms);
}

TEST_F(RtpMediaTest, KeepsLengthOfShortPauseOfBothTracks) {
  receive_packets(send_video(true));
  Duration audio_time{};
  receive_audio(audio_time);
  now_ += 400ms;
  media_time_ += 400ms;
  for (int index = 0; index < 25; ++index) {
    receive_packets(send_video(false));
    receive_audio(audio_time += rtp_frame_interval);
  }
  EXPECT_EQ(get_last_time_step(), 0ms);
}

TEST_F(RtpMediaTest, KeepsAudioPauseWhileVideoStaysStopped) {
  receive_packets(send_video(true));
  Duration audio_time{};
  receive_audio(audio_time);
  for (int index = 0; index < 100; ++index) {
    receive_packets(send_video(false));
  }
  now_ += 300ms;
  receive_audio(audio_time += rtp_frame_interval);
  EXPECT_GE(get_last_time_step(), 0ms);
}

/// A publisher of 12 s whose audio clock stops during a pause, as Chromium's does.
class RtpPauseTest : public testing::Test {
 protected:
  struct Interval {
    Duration start{};
    Duration end{};

    [[nodiscard]] bool contains_time(Duration time) const { return time >= start && time < end; }
  };

  struct Scenario {
    Interval audio_pause;
    Interval video_pause;
    /// No audio is sent, but its clock runs.
    Interval discontinuous_transmission;
    std::vector<Interval> uplink_stalls;
    Duration video_interval = rtp_frame_interval;
    Duration video_encoding_delay{};
    /// Limits the rate at which the backlog of a stall drains.
    Duration packet_transmission_time{};
    /// An audio sender report precedes the first packet of each second.
    bool has_sender_reports = false;
    /// The packets have `abs-send-time`, which wraps 4 s after the start.
    bool has_send_times = false;
    /// The stalls hold the packets before their send time is taken.
    bool stalls_at_sender = false;
  };

  struct Packet {
    Track track;
    Duration capture_time;
    Duration rtp_time;
    Duration arrival_time;
  };

  /// Returns the packets in arrival order. The video of a burst precedes its audio.
  static std::vector<Packet> create_packets(const Scenario& scenario) {
    std::vector<Packet> packets;
    for (Duration time{}, rtp_time{}; time < 12s; time += 20ms) {
      if (!scenario.audio_pause.contains_time(time)) {
        if (!scenario.discontinuous_transmission.contains_time(time)) {
          packets.push_back({Track::audio, time, rtp_time, time});
        }
        rtp_time += 20ms;
      }
    }
    for (Duration time{}; time < 12s; time += scenario.video_interval) {
      if (!scenario.video_pause.contains_time(time)) {
        packets.push_back(
            {Track::video, time, time, time == 0s ? time : time + scenario.video_encoding_delay});
      }
    }
    std::ranges::stable_sort(packets, {}, &Packet::arrival_time);
    Duration idle_time{};
    for (Packet& packet : packets) {
      packet.arrival_time = std::max(packet.arrival_time, idle_time);
      for (const Interval& stall : scenario.uplink_stalls) {
        if (stall.contains_time(packet.arrival_time)) {
          packet.arrival_time = stall.end;
        }
      }
      idle_time = packet.arrival_time + scenario.packet_transmission_time;
    }
    std::ranges::stable_sort(packets, {}, [](const Packet& packet) {
      return std::pair(packet.arrival_time, packet.track == Track::audio);
    });
    return packets;
  }

  /// Returns the largest difference between the decode time and the capture time of the audio that
  /// is captured outside `excluded_interval`.
  static Duration measure_audio_error(const Scenario& scenario, Interval excluded_interval) {
    Duration decode_time{};
    constexpr uint8_t send_time_id = 2;
    RtpFormats negotiated_formats = formats;
    negotiated_formats.at(std::to_underlying(Track::audio)).value().send_time.id = send_time_id;
    RtpReceiver receiver(negotiated_formats, {[&](const BuiltFrame& frame, TimePoint) {
                                                decode_time = frame.media.decode_time;
                                                return Result<void>();
                                              },
                                              [](const Bytes&) {}});
    // A keyframe with its parameter sets, in one aggregation packet.
    const Bytes payload = parse_hex("78 0004 6742e01f 0002 68ce 0002 6588");
    std::array<uint16_t, 2> sequences{};
    Duration error{};
    for (const Packet& packet : create_packets(scenario)) {
      const uint8_t index = std::to_underlying(packet.track);
      Bytes bytes(rtp_header_size + payload.size());
      write_rtp_packet({true, formats.at(index)->payload_type, sequences.at(index)++,
                        to_rtp_timestamp(packet.track, packet.rtp_time), index},
                       {ByteSpan(payload)}, bytes);
      if (scenario.has_send_times) {
        const Duration time =
            60s + (scenario.stalls_at_sender ? packet.arrival_time : packet.capture_time);
        Bytes extension{0xbe, 0xde, 0, 1, send_time_id << 4 | 2};
        ByteWriter(extension).write_uint<3>(time % 64s * (1 << 18) / 1s);
        bytes.front() |= 0x10;
        bytes.insert(bytes.begin() + rtp_header_size, extension.begin(), extension.end());
      }
      if (scenario.has_sender_reports && packet.track == Track::audio &&
          packet.capture_time % 1s == 0s) {
        receiver.handle_sender_report({index, to_ntp_time(packet.capture_time),
                                       to_rtp_timestamp(packet.track, packet.rtp_time)},
                                      TimePoint(1h) + packet.arrival_time);
      }
      EXPECT_TRUE(receiver.handle_rtp(bytes, TimePoint(1h) + packet.arrival_time));
      if (packet.track == Track::audio && !excluded_interval.contains_time(packet.capture_time)) {
        error = std::max(error, std::chrono::abs(decode_time - packet.capture_time));
      }
    }
    return error;
  }

  Duration draw_duration(Duration min, Duration max) {
    return min + static_cast<int64_t>(random_() % ((max - min) / 1ms + 1)) * 1ms;
  }

  Interval draw_interval(Duration earliest_start, Duration min_length, Duration max_length) {
    const Duration start = earliest_start + draw_duration(0ms, 500ms);
    return {start, start + draw_duration(min_length, max_length)};
  }

  static constexpr uint32_t seed_count = 300;
  std::mt19937 random_;
};

TEST_F(RtpPauseTest, RestoresRandomAudioPauses) {
  for (uint32_t seed = 0; seed < seed_count; ++seed) {
    random_.seed(seed);
    const Interval pause = draw_interval(2s, 200ms, seed % 2 == 0 ? 600ms : 4s);
    Scenario scenario{.audio_pause = pause, .video_encoding_delay = draw_duration(0ms, 30ms)};
    if (seed % 3 == 1) {
      scenario.video_pause = pause;
    } else if (seed % 3 == 2) {
      scenario.video_pause = draw_interval(pause.start + 300ms, 100ms, 10s);
    }
    ASSERT_LT(measure_audio_error(scenario, {pause.end, pause.end + 500ms}), 100ms) << seed;
  }
}

TEST_F(RtpPauseTest, KeepsAudioTimesAcrossRandomUplinkStalls) {
  for (uint32_t seed = 0; seed < seed_count; ++seed) {
    random_.seed(seed);
    Scenario scenario{.video_pause = draw_interval(draw_duration(1s, 8s), 0s, 3s),
                      .discontinuous_transmission = draw_interval(draw_duration(1s, 5s), 0s, 1s),
                      .video_interval = draw_duration(33ms, seed % 3 == 0 ? 1s : 100ms),
                      .video_encoding_delay = draw_duration(0ms, 300ms),
                      .packet_transmission_time = seed % 2 == 0 ? 0ms : draw_duration(1ms, 12ms)};
    for (Duration time = 2s; time < 8s; time = scenario.uplink_stalls.back().end) {
      scenario.uplink_stalls.push_back(draw_interval(time, 50ms, 1500ms));
    }
    ASSERT_EQ(measure_audio_error(scenario, {}), 0ms) << seed;
    scenario.has_sender_reports = true;
    ASSERT_EQ(measure_audio_error(scenario, {}), 0ms) << seed;
    scenario.has_send_times = true;
    ASSERT_EQ(measure_audio_error(scenario, {}), 0ms) << seed;
  }
}

TEST_F(RtpPauseTest, RestoresAudioPauseWithinVideoPauseAtTheNextSenderReport) {
  const Scenario scenario{
      .audio_pause = {3s, 5500ms}, .video_pause = {2s, 9s}, .has_sender_reports = true};
  EXPECT_LT(measure_audio_error(scenario, {5500ms, 6s}), 1ms);
}

TEST_F(RtpPauseTest, RestoresRandomAudioPausesWithinVideoPauseBySendTimes) {
  for (uint32_t seed = 0; seed < seed_count; ++seed) {
    random_.seed(seed);
    const Interval pause = draw_interval(3s, 200ms, 4s);
    Scenario scenario{.audio_pause = pause, .video_pause = {2s, 9s}, .has_send_times = true};
    // Only the pause is inserted, although a stall delays the resumed audio further.
    if (seed % 2 == 0) {
      scenario.uplink_stalls = {{pause.start, pause.end + draw_duration(0ms, 250ms)}};
    }
    ASSERT_LT(measure_audio_error(scenario, {pause.end, pause.end + 500ms}), 1ms) << seed;
  }
}

TEST_F(RtpPauseTest, KeepsAudioTimesOfBacklogAtTheSenderWithinVideoPause) {
  const Scenario scenario{.video_pause = {2s, 9s},
                          .uplink_stalls = {{3s, 5s}},
                          .packet_transmission_time = 12ms,
                          .has_send_times = true,
                          .stalls_at_sender = true};
  EXPECT_EQ(measure_audio_error(scenario, {}), 0ms);
}

/// The publisher offers no `abs-send-time`.
TEST_F(RtpPauseTest, KnownIssueRestoresAudioPauseWithinVideoPause) {
  const Scenario scenario{.audio_pause = {3s, 5s}, .video_pause = {2s, 9s}};
  ASSERT_LT(measure_audio_error(scenario, {5s, 9500ms}), 100ms);
  const Duration error = measure_audio_error(scenario, {5s, 5500ms});
  expect_known_issue([&] { EXPECT_LT(error, 100ms); });
}

TEST_F(RtpMediaTest, KeepsArrivalTimeOfFrameThatWaitsForARetransmission) {
  receive_packets(send_video(true));
  std::vector<Bytes> packets = send_video(false);
  const Bytes lost_packet = packets[1];
  packets.erase(packets.begin() + 1);
  receive_packets(packets);
  receive_packets(send_video(false));
  const TimePoint arrival_time = now_;
  now_ += 150ms;
  receive_audio(0ms);
  receive_packets({lost_packet});
  ASSERT_EQ(frames_.size(), 4);
  EXPECT_EQ(ingest_times_[2], now_);
  EXPECT_EQ(ingest_times_[3], arrival_time);
}

TEST_F(RtpMediaTest, KeepsAudioTimesWhileBacklogOfStallDrainsSlowly) {
  receive_packets(send_video(true));
  // A static picture: the last video frame precedes the stall by 1 s.
  now_ += 1s;
  media_time_ += 1s;
  receive_audio(0ms);
  now_ += 3s;
  for (int index = 1; index <= 50; ++index) {
    now_ -= rtp_frame_interval / 2;
    receive_packets(send_video(false));
    receive_audio(index * rtp_frame_interval);
    ASSERT_EQ(get_last_time_step(), 0ms) << index;
  }
}

TEST_F(RtpMediaTest, KeepsAudioTimesAcrossUplinkStall) {
  receive_packets(send_video(true));
  receive_audio(0ms);
  now_ += 3s;
  receive_packets(send_video(false));
  receive_audio(rtp_frame_interval);
  EXPECT_EQ(get_last_time_step(), 0ms);
}

TEST_F(RtpMediaTest, KeepsAudioTimesIfVideoBacklogOfStallIsReleasedFirst) {
  constexpr int backlog_frame_count = 25;
  receive_packets(send_video(true));
  receive_audio(0ms);
  const Duration start_time = frames_.back().decode_time;
  std::vector<Bytes> backlog;
  for (int index = 0; index < backlog_frame_count; ++index) {
    std::ranges::move(send_video(false), std::back_inserter(backlog));
  }
  receive_packets(backlog);
  receive_audio(20ms);
  EXPECT_EQ(frames_.back().decode_time - start_time, 20ms);
}

TEST_F(RtpMediaTest, ReportsLossOfVideoWithoutAudioBeforeNextKeyframe) {
  receive_packets(send_video(true));
  send_video(false);
  for (Duration time{}; time < 1s; time += rtp_frame_interval) {
    receive_packets(send_video(false));
  }
  // A lower bound: the lost packets may be the start of the first of the 25 skipped frames.
  EXPECT_EQ(receiver_.take_lost_frame_count(), 25U);
  receive_packets(send_video(true));
  EXPECT_THAT(lost_frame_counts_, ElementsAre(0, 0));
}

TEST_F(RtpMediaTest, RealignsAudioBySenderReportsAfterBothTracksPaused) {
  receive_packets(send_video(true));
  receive_audio(0ms);
  now_ += 5s;
  media_time_ += 5s;
  receive_audio(20ms);
  receiver_.handle_sender_report({9, to_ntp_time(9s), to_rtp_timestamp(Track::audio, 20ms)}, now_);
  receiver_.handle_sender_report(
      {get_local_ssrc(Track::video), to_ntp_time(9s), to_rtp_timestamp(Track::video, media_time_)},
      now_);
  receive_packets(send_video(false));
  receive_audio(20ms + rtp_frame_interval);
  EXPECT_LT(std::chrono::abs(get_last_time_step()), 1ms);
}

TEST_F(RtpMediaTest, SplitsOpusPacketThatExceedsOneDatagram) {
  const auto send_audio = [&](const std::string& header_hex, size_t size) {
    Bytes payload = parse_hex(header_hex);
    payload.resize(payload.size() + size, 7);
    frames_.clear();
    receive_packets(send_frame(
        {.track = Track::audio,
         .configuration = std::make_shared<CodecConfiguration>(Codec::none, Bytes(), Codec::opus),
         .payload = SharedBytes(std::move(payload))}));
    std::vector<size_t> sizes;
    for (const MediaFrame& frame : frames_) {
      EXPECT_EQ(frame.payload.data()[0], 0xfc);
      EXPECT_EQ(frame.decode_time - frames_[0].decode_time, sizes.size() * 20ms);
      sizes.push_back(frame.payload.size() - 1);
    }
    return sizes;
  };
  EXPECT_THAT(send_audio("ff 03", 1440), ElementsAre(480, 480, 480));
  EXPECT_THAT(send_audio("fd", 1440), ElementsAre(720, 720));
  EXPECT_THAT(send_audio("fe fc64", 1440), ElementsAre(652, 788));
  // Variable sizes, and 255 bytes of padding.
  EXPECT_THAT(send_audio("ff c3 ff01 64 fd64", 1855), ElementsAre(100, 653, 847));
  EXPECT_THAT(send_audio("ff 00", 1440), IsEmpty());
}

TEST_F(RtpMediaTest, CountsLossOfSimulcastLayerAtNextKeyframe) {
  constexpr uint8_t extension_id = 4;
  RtpFormats simulcast_formats = formats;
  simulcast_formats[0]->simulcast.layer_ids = {"a", "b"};
  simulcast_formats[0]->simulcast.layer_id.id = extension_id;
  RtpReceiver receiver(simulcast_formats, {[&](const BuiltFrame& frame, TimePoint) {
                                             lost_frame_counts_.push_back(frame.lost_frame_count);
                                             return Result<void>();
                                           },
                                           [](const Bytes&) {}});
  const auto receive_layer_frame = [&](std::vector<Bytes> packets) {
    for (Bytes& packet : packets) {
      packet[0] |= 0x10;
      packet.insert(packet.begin() + rtp_header_size,
                    {0xbe, 0xde, 0, 1, extension_id << 4, 'a', 0, 0});
      ASSERT_TRUE(receiver.handle_rtp(packet, now_));
    }
  };
  receive_layer_frame(send_video(true));
  send_video(false);
  receive_layer_frame(send_video(false));
  ASSERT_TRUE(receiver.handle_timer(now_ += RtpReceiver::max_video_wait));
  EXPECT_EQ(receiver.count_unpublished_frames(), 1);
  receive_layer_frame(send_video(true));
  EXPECT_THAT(lost_frame_counts_, ElementsAre(0, 1));
}

/// Layer 0 has 32x32 pixels, and layer 1 has 64x64.
class SimulcastReceiverTest : public testing::Test {
 protected:
  static constexpr uint8_t extension_id = 4;
  static constexpr uint16_t keyframe_sequence = 2;

  SimulcastReceiverTest() {
    const std::array parameter_sets = {"6742c00ad9096c0440000003004000000c83c48992",
                                       "6742c00ad90426c044000003000400000300c83c489920"};
    for (const uint8_t layer : {0, 1}) {
      receive_unit(layer, 0, 0ms, parameter_sets.at(layer));
      receive_unit(layer, 1, 0ms, "68cb83cb20");
      receive_unit(layer, keyframe_sequence, 0ms, "6588840af2628000a7bc");
    }
    decode_times_ = {};
  }

  static RtpFormats create_formats() {
    RtpFormats result = formats;
    result[0]->simulcast.layer_ids = {"a", "b"};
    result[0]->simulcast.layer_id.id = extension_id;
    return result;
  }

  void receive_unit(uint8_t layer, uint16_t sequence, Duration time, const std::string& unit_hex) {
    const Bytes unit = parse_hex(unit_hex);
    Bytes packet(rtp_header_size + unit.size());
    write_rtp_packet(
        {sequence >= keyframe_sequence, 102, sequence, to_rtp_timestamp(Track::video, time), layer},
        {ByteSpan(unit)}, packet);
    packet[0] |= 0x10;
    packet.insert(packet.begin() + rtp_header_size,
                  {0xbe, 0xde, 0, 1, extension_id << 4, static_cast<uint8_t>('a' + layer), 0, 0});
    ASSERT_TRUE(receiver_.handle_rtp(packet, now_));
  }

  void receive_picture(uint8_t layer, int index) {
    receive_unit(layer, keyframe_sequence + index, index * rtp_frame_interval, "419a");
  }

  Result<void> record_frame(const BuiltFrame& frame, TimePoint /*ingest_time*/) {
    for (const size_t layer : {0, 1}) {
      if (!(layer == 1 ? frame.media : frame.media.lower_renditions->at(0)).is_placeholder()) {
        decode_times_.at(layer).push_back(frame.media.decode_time);
      }
    }
    return {};
  }

  TimePoint now_{1h};
  /// Of the published pictures, by layer.
  std::array<std::vector<Duration>, 2> decode_times_;
  RtpReceiver receiver_{
      create_formats(),
      {std::bind_front(&SimulcastReceiverTest::record_frame, this), [](const Bytes&) {}}};
};

TEST_F(SimulcastReceiverTest, KeepsDecodeTimesIfBacklogOfLowerLayerIsRepairedFirst) {
  std::vector<Duration> expected_times{rtp_frame_interval};
  for (int index = 2; index <= 50; ++index) {
    receive_picture(0, index);
    receive_picture(1, index);
    expected_times.push_back(index * rtp_frame_interval);
  }
  receive_picture(0, 1);
  now_ += 30ms;
  receive_picture(1, 1);
  EXPECT_THAT(decode_times_, ElementsAre(expected_times, expected_times));
}

TEST_F(SimulcastReceiverTest, LowerLayerWaitsForRetransmissionUntilTimeout) {
  receive_picture(1, 2);
  receive_picture(0, 1);
  receive_picture(0, 2);
  ASSERT_TRUE(receiver_.handle_timer(now_ += RtpReceiver::max_video_wait / 2));
  receive_picture(1, 4);
  EXPECT_THAT(decode_times_[0], IsEmpty());
  ASSERT_TRUE(receiver_.handle_timer(now_ += RtpReceiver::max_video_wait / 2));
  EXPECT_THAT(decode_times_[0], ElementsAre(rtp_frame_interval));
}

TEST_F(SimulcastReceiverTest, TopLayerDoesNotWaitForLowerLayer) {
  receive_picture(0, 2);
  receive_picture(1, 1);
  EXPECT_THAT(decode_times_[1], ElementsAre(rtp_frame_interval));
}

}  // namespace
}  // namespace zephyr
