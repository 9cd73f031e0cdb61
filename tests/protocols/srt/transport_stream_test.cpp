#include <gmock/gmock.h>

#include "known_issue.h"
#include "media/opus_format.h"
#include "protocols/flv/flv_test_tags.h"
#include "protocols/hls/hls_transport_stream.h"
#include "protocols/srt/audio_units.h"
#include "protocols/srt/program_map.h"
#include "protocols/srt/srt_stream_id.h"
#include "protocols/srt/transport_stream_demuxer.h"
#include "protocols/test_media.h"

namespace zephyr {
namespace {

using testing::HasSubstr;

constexpr size_t packet_size = TransportStreamDemuxer::packet_size;
constexpr Duration picture_interval = 40ms;
constexpr size_t keyframe_period = 5;

/// Returns the frames that each call emits.
class BufferingDemuxer {
 public:
  using Frames = Result<std::vector<DemuxedFrame>>;

  Frames parse_data(ByteSpan data, TimePoint arrival_time) {
    return take_frames(demuxer_.parse_data(data, arrival_time));
  }
  Frames complete_idle_video(TimePoint now) {
    return take_frames(demuxer_.complete_idle_video(now));
  }
  Frames finish_stream(bool is_flushed) { return take_frames(demuxer_.finish_stream(is_flushed)); }
  void record_flush() { demuxer_.record_flush(); }
  void handle_loss() { demuxer_.handle_loss(); }
  uint64_t take_lost_frame_count() { return demuxer_.take_lost_frame_count(); }
  [[nodiscard]] uint64_t count_unpublished_frames() const {
    return demuxer_.count_unpublished_frames();
  }

 private:
  Frames take_frames(const Result<void>& result) {
    return result ? Frames(std::exchange(emitted_frames_, {})) : std::unexpected(result.error());
  }

  std::vector<DemuxedFrame> emitted_frames_;
  TransportStreamDemuxer demuxer_{[this](DemuxedFrame frame) {
    emitted_frames_.push_back(std::move(frame));
    return Result<void>();
  }};
};

/// libavformat writes the transport stream. A last frame is added to complete the one before it.
Bytes mux_video_frames(size_t frame_count, Duration start_time, size_t frame_size = 1000) {
  std::vector<MediaFrame> frames;
  for (size_t index = 0; index <= frame_count; ++index) {
    frames.push_back(make_h264_frame(index % keyframe_period == 0, frame_size, index));
    frames.back().decode_time = start_time + picture_interval * index;
    frames.back().composition_offset = picture_interval * (index % 3);
  }
  return *mux_transport_stream(frames);
}

std::vector<MediaFrame> demux_frames(ByteSpan stream, size_t read_size = 7 * packet_size) {
  BufferingDemuxer demuxer;
  std::vector<MediaFrame> frames;
  for (size_t offset = 0; offset < stream.size(); offset += read_size) {
    const ByteSpan data = stream.subspan(offset, std::min(read_size, stream.size() - offset));
    std::ranges::transform(demuxer.parse_data(data, {}).value(), std::back_inserter(frames),
                           [](const DemuxedFrame& frame) { return frame.built.media; });
  }
  return frames;
}

TEST(TransportStreamTest, MuxerOmitsOnlyTheDamagedFrame) {
  for (const size_t damaged_index : {1, 4}) {
    std::vector<MediaFrame> frames;
    for (size_t index = 0; index < 5; ++index) {
      frames.push_back(make_h264_frame(true, 100, index));
      frames.back().decode_time = picture_interval * index;
    }
    frames[damaged_index].payload = SharedBytes(Bytes{0x46, 0x4c, 0x56, 1, 5, 0, 0, 0, 9});
    const Result<Bytes> stream = mux_transport_stream(frames);
    ASSERT_TRUE(stream) << stream.error().message;
    // No later packet completes the last frame.
    EXPECT_EQ(demux_frames(*stream).size(), 3);
  }
}

TEST(TransportStreamTest, RestoresFramesAcrossTimestampWrapAtAnyReadSize) {
  // The muxer adds 10 s.
  const Duration start_time = convert_ticks(int64_t{1} << 33, 90'000) - 10s - 5 * picture_interval;
  const Bytes stream =
      mux_video_frames(12, std::chrono::floor<std::chrono::milliseconds>(start_time));
  for (const size_t read_size : {size_t{1}, size_t{100}, 7 * packet_size, stream.size()}) {
    const std::vector<MediaFrame> frames = demux_frames(stream, read_size);
    ASSERT_EQ(frames.size(), 12);
    EXPECT_EQ(*frames[0].configuration, *make_h264_frame(true, 10, 0).configuration);
    for (size_t index = 0; index < frames.size(); ++index) {
      EXPECT_EQ(frames[index].decode_time - frames[0].decode_time, picture_interval * index);
      EXPECT_EQ(frames[index].composition_offset, picture_interval * (index % 3));
      EXPECT_EQ(frames[index].is_keyframe, index % keyframe_period == 0);
      if (!frames[index].is_keyframe) {
        EXPECT_EQ(frames[index].payload, make_h264_frame(false, 1000, index).payload);
      }
    }
  }
}

TEST(TransportStreamTest, SkipsFromLostPacketToNextKeyframeAndIgnoresDuplicate) {
  const Bytes stream = mux_video_frames(10, 0s, 20 * packet_size);
  const auto packet = stream.begin() + 35 * packet_size;
  Bytes with_loss(stream.begin(), packet);
  with_loss.insert(with_loss.end(), packet + packet_size, stream.end());
  const std::vector<MediaFrame> frames = demux_frames(with_loss);
  ASSERT_EQ(frames.size(), 1 + keyframe_period);
  EXPECT_EQ(frames[1].decode_time - frames[0].decode_time, keyframe_period * picture_interval);

  Bytes with_duplicate(stream.begin(), packet + packet_size);
  with_duplicate.insert(with_duplicate.end(), packet, stream.end());
  EXPECT_EQ(demux_frames(with_duplicate).at(1).payload, demux_frames(stream).at(1).payload);
}

TEST(TransportStreamTest, CountsLostAndSkippedFramesAtNextKeyframe) {
  const Bytes stream = mux_video_frames(7, 0s, 20 * packet_size);
  const auto list_lost_frame_counts = [&](size_t lost_packet_index) {
    Bytes with_loss = stream;
    const auto packet = with_loss.begin() + lost_packet_index * packet_size;
    with_loss.erase(packet, packet + packet_size);
    std::vector<uint64_t> counts;
    std::ranges::transform(BufferingDemuxer().parse_data(with_loss, {}).value(),
                           std::back_inserter(counts),
                           [](const DemuxedFrame& frame) { return frame.built.lost_frame_count; });
    return counts;
  };
  EXPECT_THAT(list_lost_frame_counts(35), testing::ElementsAre(0, keyframe_period - 1, 0));
  EXPECT_THAT(list_lost_frame_counts(10), testing::ElementsAre(keyframe_period, 0));
}

TEST(TransportStreamTest, CountsLostAndIncompleteFramesAfterTheLastReturnedOne) {
  const Bytes stream = mux_video_frames(3, 0s, 20 * packet_size);
  BufferingDemuxer demuxer;
  ASSERT_EQ(demuxer.parse_data(ByteSpan(stream).first(35 * packet_size), {})->size(), 1);
  demuxer.handle_loss();
  ASSERT_EQ(demuxer.parse_data(ByteSpan(stream).subspan(36 * packet_size), {})->size(), 0);
  EXPECT_EQ(demuxer.count_unpublished_frames(), 3);
}

TEST(TransportStreamTest, KeepsFramesAcrossEncoderRestartAtAnyContinuityCounter) {
  for (size_t packet_count = 1; packet_count <= 32; ++packet_count) {
    const Bytes stream = mux_video_frames(0, 0s, packet_count * 184);
    BufferingDemuxer demuxer;
    EXPECT_TRUE(demuxer.parse_data(stream, {})->empty());
    Bytes restarted_stream = mux_video_frames(0, 1s, packet_count * 184);
    for (size_t offset = 0; offset < restarted_stream.size(); offset += packet_size) {
      // Clears the discontinuity indicator, which few encoders set.
      if ((restarted_stream[offset + 3] & 0x20) != 0 && restarted_stream[offset + 4] > 0) {
        restarted_stream[offset + 5] &= 0x7f;
      }
    }
    const MediaFrame first = demuxer.parse_data(restarted_stream, {})->at(0).built.media;
    EXPECT_EQ(demuxer.finish_stream(false)->at(0).built.media.payload, first.payload)
        << packet_count;
  }
}

TEST(TransportStreamTest, DoesNotFinishTruncatedLastFrame) {
  const Bytes stream = mux_video_frames(0, 0s, 20 * packet_size);
  BufferingDemuxer demuxer;
  EXPECT_TRUE(demuxer.parse_data(ByteSpan(stream).first(14 * packet_size), {})->empty());
  EXPECT_TRUE(demuxer.finish_stream(false)->empty());
  EXPECT_EQ(demuxer.count_unpublished_frames(), 1);
}

TEST(TransportStreamTest, DatesVideoFrameByItsLastPacketAndNotByItsSuccessor) {
  const Bytes stream = mux_video_frames(1, 0s, 20 * packet_size);
  const size_t first_frame_size = mux_video_frames(0, 0s, 20 * packet_size).size();
  BufferingDemuxer demuxer;
  ByteSpan remaining = stream;
  ASSERT_TRUE(demuxer.parse_data(take_front(remaining, 10 * packet_size), TimePoint(1s))->empty());
  ASSERT_TRUE(
      demuxer.parse_data(take_front(remaining, first_frame_size - 10 * packet_size), TimePoint(2s))
          ->empty());
  EXPECT_EQ(demuxer.parse_data(remaining, TimePoint(3s))->at(0).arrival_time, TimePoint(2s));
}

TEST(TransportStreamTest, CompletesIdleVideoOnlyAfterStuffing) {
  const Bytes stream = mux_video_frames(0, 0s, 20 * packet_size);
  BufferingDemuxer demuxer;
  ByteSpan remaining = stream;
  ASSERT_TRUE(demuxer.parse_data(take_front(remaining, 14 * packet_size), TimePoint(1s))->empty());
  EXPECT_TRUE(demuxer.complete_idle_video(TimePoint(2s))->empty());
  ASSERT_TRUE(demuxer.parse_data(remaining, TimePoint(2s))->empty());
  EXPECT_TRUE(demuxer.complete_idle_video(TimePoint(2099ms))->empty());
  EXPECT_EQ(demuxer.complete_idle_video(TimePoint(2100ms))->at(0).arrival_time, TimePoint(2s));
  EXPECT_TRUE(demuxer.complete_idle_video(TimePoint(3s))->empty());
}

/// Returns a transport stream of one picture that ends exactly with its last packet.
Bytes mux_unstuffed_picture() {
  for (size_t frame_size = 1000;; ++frame_size) {
    Bytes stream = mux_video_frames(0, 0s, frame_size);
    if ((stream[stream.size() - packet_size + 3] & 0x20) == 0) {
      return stream;
    }
  }
}

TEST(TransportStreamTest, CompletesIdleVideoWithoutStuffingAfterFlush) {
  BufferingDemuxer demuxer;
  ASSERT_TRUE(demuxer.parse_data(mux_unstuffed_picture(), TimePoint(1s))->empty());
  demuxer.record_flush();
  EXPECT_EQ(demuxer.complete_idle_video(TimePoint(1100ms))->size(), 1);
}

TEST(TransportStreamTest, KnownIssueCompletesIdleVideoWithoutStuffingOrFlush) {
  BufferingDemuxer demuxer;
  ASSERT_TRUE(demuxer.parse_data(mux_unstuffed_picture(), TimePoint(1s))->empty());
  expect_known_issue([&] { EXPECT_EQ(demuxer.complete_idle_video(TimePoint(1400ms))->size(), 1); });
}

/// Returns a transport stream of a picture with `frame_size` bytes, and then 640 ms of audio.
Bytes mux_picture_before_audio(size_t frame_size) {
  std::vector<MediaFrame> frames{make_h264_frame(true, frame_size, 0)};
  CodecConfiguration configuration = *frames[0].configuration;
  configuration.audio_codec = Codec::aac;
  configuration.audio_record = {0x14, 0x08};
  frames[0].configuration = std::make_shared<CodecConfiguration>(configuration);
  for (int index = 1; index <= 10; ++index) {
    frames.push_back({.track = Track::audio,
                      .decode_time = 64ms * index,
                      .configuration = frames[0].configuration,
                      .payload = SharedBytes(Bytes(2000, 1))});
  }
  return *mux_transport_stream(frames);
}

TEST(TransportStreamTest, EmitsNoPictureThatLongAudioPacketsInterrupt) {
  Bytes stream = mux_picture_before_audio(20 * packet_size);
  stream.erase(stream.begin() + 14 * packet_size, stream.begin() + 25 * packet_size);
  EXPECT_EQ(std::ranges::count(demux_frames(stream), Track::video, &MediaFrame::track), 0);
}

TEST(TransportStreamTest, ReportsLossAndDistrustsFlushesIfFrameContinuesAfterOne) {
  const Bytes stream = mux_video_frames(0, 0s, 20 * packet_size);
  BufferingDemuxer demuxer;
  ByteSpan remaining = stream;
  ASSERT_TRUE(demuxer.parse_data(take_front(remaining, 14 * packet_size), TimePoint(1s))->empty());
  demuxer.record_flush();
  ASSERT_EQ(demuxer.complete_idle_video(TimePoint(2s))->size(), 1);
  ASSERT_TRUE(demuxer.parse_data(remaining, TimePoint(2s))->empty());
  EXPECT_EQ(demuxer.take_lost_frame_count(), 1);
  ASSERT_TRUE(demuxer.parse_data(ByteSpan(stream).first(14 * packet_size), TimePoint(3s))->empty());
  demuxer.record_flush();
  EXPECT_TRUE(demuxer.complete_idle_video(TimePoint(4s))->empty());
}

TEST(TransportStreamTest, StopsWithinPacketAtErrorOfFrameHandler) {
  const std::vector<MediaFrame> source(
      5, {.track = Track::audio,
          .configuration = std::make_shared<CodecConfiguration>(
              CodecConfiguration{.audio_codec = Codec::aac, .audio_record = {0x14, 0x08}}),
          .payload = SharedBytes(Bytes(10))});
  size_t frame_count = 0;
  TransportStreamDemuxer demuxer([&](const DemuxedFrame&) -> Result<void> {
    ++frame_count;
    return make_error("over budget");
  });
  EXPECT_EQ(demuxer.parse_data(*mux_transport_stream(source), {}).error().message, "over budget");
  EXPECT_EQ(frame_count, 1);
}

TEST(TransportStreamTest, CountsLossInStreamWithoutVideo) {
  const MediaFrame frame{.track = Track::audio,
                         .configuration = std::make_shared<CodecConfiguration>(CodecConfiguration{
                             .audio_codec = Codec::aac, .audio_record = {0x14, 0x08}}),
                         .payload = SharedBytes(Bytes(240))};
  const Bytes stream = *mux_transport_stream({&frame, 1});
  BufferingDemuxer demuxer;
  EXPECT_EQ(demuxer.parse_data(stream, {})->at(0).built.lost_frame_count, 0);
  demuxer.handle_loss();
  EXPECT_EQ(demuxer.parse_data(stream, {})->at(0).built.lost_frame_count, 1);
}

TEST(TransportStreamTest, CountsEachLossOfAudioDuringAPauseOfTheVideo) {
  MediaFrame frame = make_h264_frame(true, 100, 0);
  CodecConfiguration configuration = *frame.configuration;
  configuration.audio_codec = Codec::aac;
  configuration.audio_record = {0x14, 0x08};
  frame.configuration = std::make_shared<CodecConfiguration>(configuration);
  BufferingDemuxer demuxer;
  ASSERT_TRUE(demuxer.parse_data(*mux_transport_stream({&frame, 1}), {}));
  for (int index = 0; index < 3; ++index) {
    demuxer.handle_loss();
    EXPECT_EQ(demuxer.take_lost_frame_count(), 1) << index;
  }
}

TEST(TransportStreamTest, SelectsTheFirstProgramAmongMapsThatShareAPacketIdentifier) {
  const auto create_packet = [](const std::string& hex) {
    Bytes packet = parse_hex(hex);
    packet.resize(packet_size, 0xff);
    return packet;
  };
  // Program 1 has the muxer's video. The checksums are not verified.
  const std::string first_map = "02b012 0001c10000 e100f000 1be100f000 00000000";
  const std::string second_map = "02b012 0002c10000 e200f000 1be200f000 00000000";
  // 156 bytes of descriptors leave room for only 6 bytes of the next section.
  const std::string long_map =
      "02b0ae 0002c10000 e200f09c 059a" + std::string(308, '0') + "1be200f000 00000000";
  const std::vector<std::vector<std::string>> layouts = {
      {"00" + first_map, "00" + second_map},
      {"00" + second_map + first_map + second_map},
      {"00" + long_map + "02b012 0001c1", "0f 0000 e100f000 1be100f000 00000000" + second_map}};
  const Bytes source = mux_video_frames(3, 0s);
  for (const std::vector<std::string>& payloads : layouts) {
    Bytes stream = create_packet("47400010 00 00b011 0001c10000 0001f000 0002f000 00000000");
    for (const std::string& payload : payloads) {
      ByteWriter(stream).write_bytes(create_packet("47500010" + payload));
    }
    for (ByteSpan rest = source; !rest.empty();) {
      if (const ByteSpan packet = take_front(rest, packet_size); (packet[1] & 0x1f) == 1) {
        ByteWriter(stream).write_bytes(packet);
      }
    }
    EXPECT_EQ(demux_frames(stream).size(), 3) << payloads.back();
  }
}

TEST(TransportStreamTest, AcceptsLargeKeyframeAndNamesLimitAndWrongFormat) {
  EXPECT_GT(demux_frames(mux_video_frames(1, 0s, 4 << 20)).at(0).payload.size(), 4 << 20);
  EXPECT_THAT(BufferingDemuxer().parse_data(mux_video_frames(0, 0s, 9 << 20), {}).error().message,
              HasSubstr("limit of 8388608 bytes"));
  EXPECT_THAT(BufferingDemuxer().parse_data(to_byte_span("FLV"), {}).error().message,
              HasSubstr("not MPEG-TS"));
}

TEST(TransportStreamTest, SplitsAudioPacketsIntoTimedUnits) {
  const std::vector<CodecConfiguration> configurations = {
      {.audio_codec = Codec::aac, .audio_record = {0x14, 0x08}},
      {.audio_codec = Codec::opus, .audio_record = to_bytes(create_opus_record(2))}};
  for (const CodecConfiguration& configuration : configurations) {
    // 1,024 samples at 16 kHz; the first byte of each Opus packet says 20 ms.
    const Duration interval = configuration.audio_codec == Codec::aac ? 64ms : 20ms;
    std::vector<MediaFrame> source(30);
    for (int index = 0; index < std::ssize(source); ++index) {
      source[index] = {.track = Track::audio,
                       .decode_time = index * interval,
                       .configuration = std::make_shared<CodecConfiguration>(configuration),
                       .payload = SharedBytes(Bytes(240 + index, 0xfc))};
    }
    const std::vector<MediaFrame> frames = demux_frames(*mux_transport_stream(source));
    ASSERT_EQ(frames.size(), source.size());
    EXPECT_TRUE(frames[0].is_keyframe);
    EXPECT_EQ(*frames[0].configuration, configuration);
    for (size_t index = 0; index < frames.size(); ++index) {
      EXPECT_EQ(frames[index].payload, source[index].payload);
      EXPECT_EQ(frames[index].decode_time - frames[0].decode_time, source[index].decode_time);
    }
  }
}

TEST(TransportStreamTest, CarriesOpusPacketsWithoutFrameData) {
  const auto configuration = std::make_shared<const CodecConfiguration>(CodecConfiguration{
      .audio_codec = Codec::opus, .audio_record = to_bytes(create_opus_record(2))});
  // One and two empty frames of 20 ms.
  for (const Bytes& packet : {Bytes{0xfc}, Bytes{0xfd}}) {
    std::vector<MediaFrame> source(3);
    for (int index = 0; index < std::ssize(source); ++index) {
      source[index] = {.track = Track::audio,
                       .decode_time = index * get_opus_packet_duration(packet),
                       .configuration = configuration,
                       .payload = SharedBytes(packet)};
    }
    const std::vector<MediaFrame> frames = demux_frames(mux_transport_stream(source).value());
    ASSERT_EQ(frames.size(), source.size());
    EXPECT_EQ(get_opus_packet_duration(frames.back().payload.get_span()),
              get_opus_packet_duration(packet));
  }
}

TEST(TransportStreamTest, WritesParameterSetsBeforeRecoveryPoint) {
  MediaFrame frame = make_h264_frame(false, 10, 0);
  frame.is_keyframe = true;
  frame.configuration = make_h264_frame(true, 10, 0).configuration;
  const Bytes stream = mux_transport_stream({&frame, 1}).value();
  EXPECT_THAT(std::string(to_string_view(stream)),
              testing::AllOf(HasSubstr("\x01\x67\x42\xe0\x1f"), HasSubstr("\x01\x68\xce")));
}

TEST(TransportStreamTest, MuxerKeepsPicturesAfterLeadingUnitOfOneByte) {
  std::vector<MediaFrame> frames;
  for (size_t index = 0; index < 4; ++index) {
    frames.push_back(make_h264_frame(index == 0, 100, index));
    frames.back().decode_time = picture_interval * index;
  }
  // An end of sequence, whose length field looks like a start code.
  Bytes payload = parse_hex("00000001 0a");
  ByteWriter(payload).write_bytes(frames[0].payload.get_span());
  frames[0].payload = SharedBytes(std::move(payload));
  EXPECT_EQ(demux_frames(mux_transport_stream(frames).value()).size(), 3);
}

/// AAC units of 64 ms and `unit_size` bytes, whose payloads consist of their indexes.
class AudioPacketTest : public testing::Test {
 protected:
  static constexpr size_t unit_size = 100;
  static constexpr size_t unit_count = 40;

  AudioPacketTest() {
    for (uint8_t index = 0; index < unit_count; ++index) {
      ByteWriter(units_).write_uint<7>(0xfff1'6040'001f'fc | uint64_t{unit_size} << 13);
      units_.resize(unit_size * (index + 1), index);
    }
  }

  /// Cuts `units_` into PES packets of `pes_size` bytes, with a timestamp in every
  /// `timestamp_period`-th. Returns the indexes of the demuxed units, and checks their times.
  std::vector<size_t> demux_units(size_t pes_size, size_t timestamp_period,
                                  std::optional<size_t> lost_index = std::nullopt) {
    const MediaFrame frame{.track = Track::audio,
                           .configuration = std::make_shared<CodecConfiguration>(CodecConfiguration{
                               .audio_codec = Codec::aac, .audio_record = {0x14, 0x08}}),
                           .payload = SharedBytes(Bytes(1 + 1))};
    // Only the tables remain.
    Bytes stream = *mux_transport_stream({&frame, 1});
    stream.resize(stream.size() - packet_size);
    for (size_t index = 0; index * pes_size < units_.size(); ++index) {
      const size_t offset = index * pes_size;
      const uint64_t ticks = (offset + unit_size - 1) / unit_size * 5760;
      if (index != lost_index) {
        append_packet(stream, index,
                      ByteSpan(units_).subspan(offset, std::min(pes_size, units_.size() - offset)),
                      index % timestamp_period == 0 ? std::optional(ticks) : std::nullopt);
      }
    }
    std::vector<size_t> indexes;
    const std::vector<DemuxedFrame> frames = BufferingDemuxer().parse_data(stream, {}).value();
    for (const DemuxedFrame& demuxed : frames) {
      const MediaFrame& unit = demuxed.built.media;
      lost_frame_count_ += demuxed.built.lost_frame_count;
      indexes.push_back(unit.payload.get_span().back());
      EXPECT_EQ(unit.payload, SharedBytes(Bytes(unit_size - 7, indexes.back())));
      EXPECT_EQ(unit.decode_time, indexes.back() * 64ms);
    }
    return indexes;
  }

  /// Appends one transport packet with a whole PES packet.
  static void append_packet(Bytes& stream, size_t counter, ByteSpan payload,
                            std::optional<uint64_t> ticks) {
    const size_t end_size = stream.size() + packet_size;
    const size_t field_size = ticks ? 5 : 0;
    ByteWriter writer(stream);
    writer.write_uint<4>(0x4741'0110 | counter % 16);
    writer.write_uint<4>(0x1c0);
    writer.write_uint<2>(3 + field_size + payload.size());
    writer.write_uint<3>((ticks ? 0x80'8000 : 0x80'0000) | field_size);
    if (ticks) {
      writer.write_uint<5>(0x21'0001'0001 | *ticks >> 15 << 17 | (*ticks & 0x7fff) << 1);
    }
    writer.write_bytes(payload);
    stream.resize(end_size, 0xff);
  }

  Bytes units_;
  uint64_t lost_frame_count_ = 0;
};

TEST_F(AudioPacketTest, TimesUnitsOfPacketsWithoutTimestamp) {
  for (const size_t pes_size : {30, 100, 103, 170}) {
    EXPECT_EQ(demux_units(pes_size, 4).size(), unit_count) << pes_size;
  }
}

TEST_F(AudioPacketTest, ResumesAtNextHeaderAfterLostPacket) {
  for (const size_t pes_size : {31, 103, 167}) {
    for (const size_t lost_index : {0, 5, 6}) {
      const size_t damaged_count =
          ((lost_index + 1) * pes_size - 1) / unit_size - lost_index * pes_size / unit_size + 1;
      EXPECT_EQ(demux_units(pes_size, 1, lost_index).size(), unit_count - damaged_count)
          << pes_size << " " << lost_index;
    }
  }
}

TEST_F(AudioPacketTest, IgnoresFalseHeaderAfterLostPacket) {
  std::copy_n(units_.begin(), 7, units_.begin() + 320);
  EXPECT_EQ(demux_units(103, 1, 2).size(), unit_count - 2);
}

TEST_F(AudioPacketTest, SplitsAdtsFrameAtThePositionsOfItsRawDataBlocks) {
  // The header has the position of the second block and a checksum. A checksum follows each block.
  Bytes frame;
  ByteWriter writer(frame);
  writer.write_uint<7>(0xfff0'6040'001f'fd | uint64_t{2 * unit_size + 1} << 13);
  writer.write_uint<4>((unit_size - 7 + 2) << 16);
  for (const uint8_t index : {3, 4}) {
    frame.resize(frame.size() + unit_size - 7, index);
    writer.write_uint<2>(0xabcd);
  }
  units_.insert(units_.erase(units_.begin() + 3 * unit_size, units_.begin() + 5 * unit_size),
                frame.begin(), frame.end());
  EXPECT_EQ(demux_units(170, 1000).size(), unit_count);
}

TEST_F(AudioPacketTest, CountsRawDataBlocksWithoutPositionsAsLost) {
  Bytes header;
  ByteWriter(header).write_uint<7>(0xfff1'6040'001f'fe | uint64_t{3 * unit_size} << 13);
  std::fill_n(units_.begin() + 3 * unit_size, 3 * unit_size, 0);
  std::ranges::copy(header, units_.begin() + 3 * unit_size);
  EXPECT_EQ(demux_units(170, 1000).size(), unit_count - 3);
  EXPECT_EQ(lost_frame_count_, 3);
}

TEST(AudioUnitsTest, LeavesIncompleteUnitAndConsumesInvalidHeader) {
  const Bytes bytes = {0x7f, 0xe0, 2, 0xfc, 1, 0x7f, 0xe0, 3, 0xfc};
  ByteSpan stream = bytes;
  bool is_synchronized = false;
  EXPECT_EQ(read_audio_units(Codec::opus, stream, 0, is_synchronized).size(), 1);
  EXPECT_EQ(stream.size(), 4);
  stream = bytes;
  EXPECT_TRUE(read_audio_units(Codec::aac, stream, 0, is_synchronized).empty());
  EXPECT_TRUE(stream.empty());
}

TEST(TransportStreamTest, MovesProgramConfigElementIntoAacRecord) {
  // ffmpeg's 5.1(side), with a comment of two bytes.
  const CodecConfiguration configuration{
      .audio_codec = Codec::aac, .audio_record = parse_hex("1180 04c848002000c440 02 6869")};
  std::vector<MediaFrame> source(3);
  for (int index = 0; index < std::ssize(source); ++index) {
    source[index] = {.track = Track::audio,
                     .decode_time = index * 21ms,
                     .configuration = std::make_shared<CodecConfiguration>(configuration),
                     .payload = SharedBytes(Bytes(240, 0x21))};
  }
  const std::vector<MediaFrame> frames = demux_frames(*mux_transport_stream(source));
  ASSERT_EQ(frames.size(), source.size());
  EXPECT_EQ(*frames[0].configuration, configuration);
  for (size_t index = 0; index < frames.size(); ++index) {
    EXPECT_EQ(frames[index].payload, source[index].payload);
    EXPECT_EQ(frames[index].configuration != nullptr, index == 0);
  }
}

TEST(ProgramMapTest, NamesUnsupportedAudio) {
  for (const auto& [entry, name] : {std::pair{"06 e101 f006 0504 42535344", "SMPTE 302M"},
                                    {"06 e101 f006 0504 44545332", "DTS"},
                                    {"06 e101 f002 7b00", "DTS"},
                                    {"82 e101 f000", "DTS"},
                                    {"83 e101 f000", "TrueHD"}}) {
    const Bytes body = parse_hex(std::string("e100 f000 1b e100 f000") + entry);
    ByteReader reader(body);
    const Result<ProgramTracks> tracks = parse_program_map(reader);
    ASSERT_FALSE(tracks) << entry;
    EXPECT_THAT(tracks.error().message, HasSubstr(name));
  }
}

TEST(SrtStreamIdTest, AcceptsEveryClientForm) {
  for (const char* stream_id :
       {"#!::r=live/show,m=publish,token=a.b", "#!::bmd_uuid=1,token=a.b,flag,r=/live/show",
        "%23!%3A%3Ar%3Dlive%2Fshow%2Cm%3Dpublish%2Ctoken%3Da.b",
        "#!::h=example,r=live/show?token=a.b,m=publish", "live/show?token=a.b"}) {
    const Result<StreamAddress> address = parse_srt_stream_id(stream_id);
    ASSERT_TRUE(address) << stream_id;
    EXPECT_EQ(address->name.get_text(), "show");
    EXPECT_EQ(address->token, "a.b");
  }
  EXPECT_EQ(parse_srt_stream_id("live/show")->token, "");
}

TEST(SrtStreamIdTest, RejectsPlaybackAndMissingResource) {
  EXPECT_THAT(parse_srt_stream_id("#!::r=live/show,m=request").error().message,
              HasSubstr("m=publish"));
  EXPECT_THAT(parse_srt_stream_id("#!::m=publish").error().message, HasSubstr("live/STREAM"));
  EXPECT_FALSE(parse_srt_stream_id(""));
}

}  // namespace
}  // namespace zephyr
