#include <gmock/gmock.h>

#include "protocols/flv/amf0.h"
#include "protocols/flv/flv_file_encoder.h"
#include "protocols/test_media.h"

namespace zephyr {
namespace {

using testing::ElementsAre;

/// Describes the tags that follow the first frame's.
class FlvViewerEncoderTest : public testing::Test, protected FlvFileEncoder {
 protected:
  FlvViewerEncoderTest() {
    CodecConfiguration configuration = *make_h264_frame(true, 1, 0).configuration;
    configuration.audio_codec = Codec::mp3;
    configuration_ = std::make_shared<const CodecConfiguration>(std::move(configuration));
    send_frame(0, {.is_keyframe = true});
    tags_.clear();
  }

  void send_frame(uint64_t sequence, MediaFrame media, Epoch epoch = {1}) {
    media.configuration = configuration_;
    media.payload = SharedBytes(Bytes(1));
    write_frame(builder_.build_frame(std::make_shared<const Frame>(
                    Frame{{}, epoch, {sequence}, {}, std::move(media)})),
                output_);
  }

  void write_tag(FlvTagType type, uint32_t /*timestamp_ms*/, ByteSpan body,
                 OutputBatch& /*output*/) override {
    if (type == FlvTagType::script) {
      const AmfValue properties = parse_amf_values(body).value().at(1);
      tags_.push_back(fmt::format("gap {}", get_amf_number(get_amf_property(properties, "first"))));
    } else if (type == FlvTagType::audio) {
      ++audio_record_count_;
    }
  }

  void write_media_tag(const StreamFrame& frame, uint32_t timestamp_ms,
                       OutputBatch& /*output*/) override {
    tags_.push_back(
        fmt::format("{} at {}", get_track_name(frame.frame->media.track), timestamp_ms));
  }

  std::shared_ptr<const CodecConfiguration> configuration_;
  StreamFrameBuilder builder_;
  OutputBatch output_;
  std::vector<std::string> tags_;
  int audio_record_count_ = 0;
};

TEST_F(FlvViewerEncoderTest, ReportsVideoAsGapUntilNextKeyframe) {
  write_gap({.epoch = {1}, .first = {1}, .last = {1}}, output_);
  send_frame(2, {.decode_time = 80ms});
  send_frame(3, {.track = Track::audio, .decode_time = 90ms});
  send_frame(4, {.is_keyframe = true, .decode_time = 120ms});
  write_gap({.epoch = {1}, .first = {5}, .last = {5}, .is_disposable = true}, output_);
  send_frame(6, {.decode_time = 200ms});
  EXPECT_THAT(
      tags_, ElementsAre("gap 1", "gap 2", "audio at 90", "video at 120", "gap 5", "video at 200"));
}

TEST_F(FlvViewerEncoderTest, KeepsTrackRisingThatStartsBehindTheOtherInNewSession) {
  send_frame(1, {.track = Track::audio, .decode_time = 1000ms});
  send_frame(0, {.is_keyframe = true, .decode_time = 400ms}, {2});
  for (uint64_t index = 0; index < 3; ++index) {
    send_frame(1 + index, {.track = Track::audio, .decode_time = index * 200ms}, {2});
  }
  EXPECT_THAT(tags_, ElementsAre("audio at 1000", "video at 1100", "audio at 1001", "audio at 1002",
                                 "audio at 1100"));
}

TEST_F(FlvViewerEncoderTest, KeepsTimestampsAcrossHandoverOfOneBroadcast) {
  send_frame(1, {.track = Track::audio, .decode_time = 20ms});
  send_frame(0, {.is_keyframe = true, .decode_time = 33ms}, {1, 0, 1});
  send_frame(1, {.track = Track::audio, .decode_time = 40ms}, {1, 0, 1});
  EXPECT_THAT(tags_, ElementsAre("audio at 20", "video at 33", "audio at 40"));
}

TEST_F(FlvViewerEncoderTest, RemovesResetAndJumpOfResumedSession) {
  send_frame(1, {.decode_time = 900ms});
  send_frame(0, {.is_keyframe = true}, {1, 0, 1});
  send_frame(0, {.is_keyframe = true, .decode_time = 1h}, {1, 0, 2});
  EXPECT_THAT(tags_, ElementsAre("video at 900", "video at 1000", "video at 1100"));
}

TEST_F(FlvViewerEncoderTest, WritesAudioRecordOnlyIfTheFormatChanges) {
  uint64_t generation = 1;
  const auto count_session_records = [&](Codec codec, const Bytes& record) {
    configuration_ = std::make_shared<const CodecConfiguration>(
        CodecConfiguration{Codec::h264, configuration_->video_record, codec, record});
    send_frame(0, {.is_keyframe = true}, {++generation});
    return std::exchange(audio_record_count_, 0);
  };
  const Bytes stereo_record{0x11, 0x90};
  EXPECT_EQ(count_session_records(Codec::aac, stereo_record), 1);
  EXPECT_EQ(count_session_records(Codec::aac, stereo_record), 0);
  EXPECT_EQ(count_session_records(Codec::none, {}), 0);
  EXPECT_EQ(count_session_records(Codec::aac, stereo_record), 0);
  // An SRT session announces AAC before its first audio frame provides the record.
  EXPECT_EQ(count_session_records(Codec::aac, {}), 0);
  EXPECT_EQ(count_session_records(Codec::aac, stereo_record), 0);
  // This extension excludes SBR, which the record without it allows only below 32 kHz.
  EXPECT_EQ(count_session_records(Codec::aac, {0x11, 0x90, 0x56, 0xe5, 0x00}), 0);
  EXPECT_EQ(count_session_records(Codec::aac, {0x13, 0x10, 0x56, 0xe5, 0x00}), 1);
  EXPECT_EQ(count_session_records(Codec::aac, {0x13, 0x10}), 1);
  EXPECT_EQ(count_session_records(Codec::aac, stereo_record), 1);
  EXPECT_EQ(count_session_records(Codec::mp3, {}), 0);
  EXPECT_EQ(count_session_records(Codec::aac, stereo_record), 1);
  EXPECT_EQ(count_session_records(Codec::aac, {0x11, 0x88}), 1);
}

}  // namespace
}  // namespace zephyr
