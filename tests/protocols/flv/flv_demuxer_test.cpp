#include "protocols/flv/flv_demuxer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "media/parameter_sets.h"
#include "protocols/flv/amf0.h"
#include "protocols/flv/flv_test_tags.h"

namespace zephyr {
namespace {

class FlvDemuxerTest : public testing::Test {
 protected:
  std::optional<MediaFrame> parse_tag(Track track, const Bytes& body, uint32_t timestamp_ms = 0) {
    return get_value_or_throw(demuxer_.parse_tag(track, timestamp_ms, SharedBytes(body)));
  }
  std::optional<MediaFrame> parse_video(const Bytes& body, uint32_t timestamp_ms = 0) {
    return parse_tag(Track::video, body, timestamp_ms);
  }
  std::optional<MediaFrame> parse_audio(const Bytes& body, uint32_t timestamp_ms = 0) {
    return parse_tag(Track::audio, body, timestamp_ms);
  }

  FlvDemuxer demuxer_;
};

TEST_F(FlvDemuxerTest, AttachesConfigurationToKeyframesAndIgnoresRepeats) {
  EXPECT_FALSE(parse_video(avc_header_tag));
  EXPECT_FALSE(parse_audio(aac_header_tag));
  const MediaFrame keyframe = parse_video(make_avc_tag(true)).value();
  EXPECT_TRUE(keyframe.is_keyframe);
  EXPECT_EQ(*keyframe.configuration, (CodecConfiguration{Codec::h264, parse_hex(avc_record_hex),
                                                         Codec::aac, parse_hex("1210")}));
  parse_video(avc_header_tag);
  EXPECT_EQ(parse_video(make_avc_tag(false))->configuration, nullptr);
  EXPECT_FALSE(parse_audio(aac_frame_tag)->is_keyframe);
  EXPECT_EQ(parse_video(make_avc_tag(true))->configuration, keyframe.configuration);
}

TEST_F(FlvDemuxerTest, AnnouncesAudioThatStartsLate) {
  parse_video(avc_header_tag);
  EXPECT_EQ(parse_video(make_avc_tag(true))->configuration->audio_codec, Codec::none);
  parse_audio(aac_header_tag);
  EXPECT_EQ(parse_audio(aac_frame_tag)->configuration->audio_codec, Codec::aac);
}

TEST_F(FlvDemuxerTest, AnnouncesTrackOfMetadataUntilItsTimeout) {
  const Bytes metadata = serialize_amf_values(
      {"@setDataFrame", "onMetaData", AmfObject{{"videocodecid", 7.0}, {"audiocodecid", "mp4a"}}});
  parse_video(avc_header_tag);
  demuxer_.parse_script_tag(metadata);
  EXPECT_EQ(*parse_video(make_avc_tag(true))->configuration,
            (CodecConfiguration{Codec::h264, parse_hex(avc_record_hex), Codec::aac, {}}));
  EXPECT_FALSE(parse_audio(aac_frame_tag));
  EXPECT_EQ(parse_video(make_avc_tag(false), 5000)->configuration->audio_codec, Codec::none);
  demuxer_.parse_script_tag(metadata);
  EXPECT_EQ(parse_video(make_avc_tag(true), 6000)->configuration->audio_codec, Codec::none);
}

TEST_F(FlvDemuxerTest, MarksRecoveryPointAsKeyframe) {
  parse_video(avc_header_tag);
  // The first SEI message has an emulation prevention byte, and a 6 in its payload.
  const std::string sei_prefix = "06 05 04 00000301 06";
  EXPECT_TRUE(
      parse_video(parse_hex("27 01 000000 0000000d" + sei_prefix + "06 02 09c4 80 00000001 41"))
          ->is_keyframe);
  EXPECT_FALSE(
      parse_video(parse_hex("27 01 000000 00000009" + sei_prefix + "80 00000001 41"))->is_keyframe);
}

TEST_F(FlvDemuxerTest, NamesUnsupportedCodecOncePerTrack) {
  parse_audio(parse_hex("95 01 6d703461 01 ab"));
  parse_audio(parse_hex("af"));
  EXPECT_EQ(demuxer_.take_codec_problem(), std::nullopt);
  parse_video(parse_hex("91 76703039 ab"));
  EXPECT_THAT(demuxer_.take_codec_problem().value(), testing::HasSubstr("video codec vp09"));
  parse_video(parse_hex("91 76703039 ab"));
  EXPECT_EQ(demuxer_.take_codec_problem(), std::nullopt);
  parse_audio(parse_hex("b2 ab"));
  EXPECT_THAT(demuxer_.take_codec_problem().value(), testing::HasSubstr("audio codec Speex"));
}

TEST_F(FlvDemuxerTest, MarksPeriodicKeyframesWithoutVideo) {
  parse_audio(aac_header_tag);
  std::vector<uint32_t> keyframe_times_ms;
  for (uint32_t time_ms = 0; time_ms <= 1000; time_ms += 20) {
    if (parse_audio(aac_frame_tag, time_ms)->is_keyframe) {
      keyframe_times_ms.push_back(time_ms);
    }
  }
  EXPECT_THAT(keyframe_times_ms, testing::ElementsAre(0, 500, 1000));
}

TEST_F(FlvDemuxerTest, SkipsFramesThatCannotBeDecoded) {
  EXPECT_FALSE(parse_audio(aac_frame_tag));
  EXPECT_FALSE(parse_video(make_avc_tag(true)));
  parse_video(avc_header_tag);
  EXPECT_FALSE(parse_video(make_avc_tag(false)));
  EXPECT_EQ(demuxer_.take_skipped_count(), 3);
}

TEST_F(FlvDemuxerTest, PassesSignedCompositionOffsets) {
  parse_video(avc_header_tag);
  EXPECT_EQ(parse_video(parse_hex("17 01 000042 00000001 65"), 7)->composition_offset, 66ms);
  const MediaFrame frame = parse_video(parse_hex("27 01 ffffdf 00000001 41"), 40).value();
  EXPECT_EQ(frame.composition_offset, -33ms);
  EXPECT_EQ(frame.decode_time, 40ms);
}

TEST_F(FlvDemuxerTest, UnwrapsTimestampsAtBothModuli) {
  for (const int64_t modulus : {int64_t{1} << 31, int64_t{1} << 32}) {
    demuxer_ = {};
    parse_audio(aac_header_tag);
    // The third step goes back across the wrap, as interleaved tracks do.
    for (const int64_t time_ms : {modulus - 10, modulus + 10, modulus - 5, modulus + 30}) {
      EXPECT_EQ(parse_audio(aac_frame_tag, time_ms % modulus)->decode_time,
                std::chrono::milliseconds(time_ms));
    }
  }
}

TEST_F(FlvDemuxerTest, KeepsInBandParameterSetsForLaterKeyframes) {
  parse_video(avc_header_tag);
  const auto first = parse_video(make_avc_tag(true))->configuration;
  const Bytes repeat = parse_hex("17 01 000000 00000005 6764001faa 00000002 68bb 00000001 65");
  EXPECT_EQ(parse_video(repeat)->configuration, first);

  const Bytes change = parse_hex("17 01 000000 00000005 674d0028cc 00000002 68dd 00000001 65");
  const Bytes expected = parse_hex("01 4d0028 ff e1 0005 674d0028cc 01 0002 68dd");
  EXPECT_EQ(parse_video(change)->configuration->video_record, expected);
  EXPECT_EQ(parse_video(make_avc_tag(true))->configuration->video_record, expected);
}

TEST(ParameterSetsTest, ReplacesHevcSequenceParameterSet) {
  const std::string header = std::string(42, '0') + "03";
  EXPECT_EQ(update_decoder_record(Codec::hevc,
                                  parse_hex(header + "02 20 0001 0003 4001aa 21 0001 0003 4201bb"),
                                  parse_hex("00000003 4201cc 00000002 2601")),
            parse_hex(header + "02 20 0001 0003 4001aa 21 0001 0003 4201cc"));
}

TEST_F(FlvDemuxerTest, RefusesFrameBeyondLimitByName) {
  parse_video(avc_header_tag);
  const auto result =
      demuxer_.parse_tag(Track::video, 0, SharedBytes(make_avc_tag(true, max_frame_payload_bytes)));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("the limit is 8388608"));
}

TEST(FlvTagTest, ParsesEnhancedPackets) {
  struct Case {
    Track track;
    std::string body;
    Codec codec;
    bool is_configuration;
    Duration composition_offset;
  };
  const Case cases[] = {
      {Track::video, "90 68766331 abcd", Codec::hevc, true, 0ms},
      {Track::video, "91 68766331 000021 abcd", Codec::hevc, false, 33ms},
      {Track::video, "93 68766331 abcd", Codec::hevc, false, 0ms},
      {Track::video, "1c 01 000021 abcd", Codec::hevc, false, 33ms},
      {Track::video, "a1 61763031 abcd", Codec::av1, false, 0ms},
      // A modifier with three bytes, then multitrack messages in their three layouts.
      {Track::video, "97 02 000001 01 61763031 abcd", Codec::av1, false, 0ms},
      {Track::video, "96 01 61766331 00 000021 abcd", Codec::h264, false, 33ms},
      {Track::audio, "95 11 6d703461 01 000001 ee 00 000002 abcd", Codec::aac, false, 0ms},
      {Track::audio, "95 20 6d703461 01 000001 ee 4f707573 00 000002 abcd", Codec::opus, true, 0ms},
      {Track::audio, "2f abcd", Codec::mp3, false, 0ms},
  };
  for (const Case& test_case : cases) {
    SCOPED_TRACE(test_case.body);
    const Bytes body = parse_hex(test_case.body);
    const FlvMediaPacket packet = parse_flv_media(test_case.track, body).value();
    EXPECT_EQ(packet.header.codec, test_case.codec);
    EXPECT_EQ(packet.header.is_configuration, test_case.is_configuration);
    EXPECT_EQ(packet.header.composition_offset, test_case.composition_offset);
    EXPECT_EQ(to_bytes(packet.payload), parse_hex("abcd"));
  }
}

TEST_F(FlvDemuxerTest, SkipsAndCountsUnknownCodecsPacketTypesAndTracks) {
  const std::string video_tags[] = {"91 76703039 ab", "94 68766331 02", "9e 00", "12 ab",
                                    "57 00",          "17 02 000000",   ""};
  const std::string audio_tags[] = {"95 01 6d703461 01 ab", "94 6d703461 00", "72 ab"};
  for (const std::string& tag : video_tags) {
    EXPECT_FALSE(parse_video(parse_hex(tag))) << tag;
  }
  for (const std::string& tag : audio_tags) {
    EXPECT_FALSE(parse_audio(parse_hex(tag))) << tag;
  }
  EXPECT_EQ(demuxer_.take_skipped_count(), std::size(video_tags) + std::size(audio_tags));
}

TEST(FlvTagTest, WritesHeadersAsSpecified) {
  const std::pair<FlvMediaHeader, std::string> cases[] = {
      {{Codec::h264, false, false, -33ms}, "27 01 ffffdf"},
      {{Codec::h264, true}, "17 00 000000"},
      {{Codec::hevc, true}, "90 68766331"},
      {{Codec::hevc, false, true, 33ms}, "91 68766331 000021"},
      {{Codec::av1}, "a1 61763031"},
      {{Codec::aac, false, true}, "af 01"},
      {{Codec::mp3}, "2f"},
      {{Codec::opus, true}, "90 4f707573"},
  };
  for (const auto& [header, expected] : cases) {
    Bytes bytes;
    ByteWriter writer(bytes);
    write_flv_media_header(writer, header);
    EXPECT_EQ(bytes, parse_hex(expected)) << expected;
  }
}

TEST(FlvTagTest, KeepsPayloadWithinCorruptedTags) {
  EXPECT_TRUE(rc::check([] {
    FlvDemuxer demuxer;
    for (Bytes tag : {avc_header_tag, parse_hex("17 01 000000 00000005 674d0028cc 00000002 68dd"),
                      parse_hex("96 21 68766331 00 000004 000021 ab")}) {
      tag[*rc::gen::inRange<size_t>(0, tag.size())] = *rc::gen::arbitrary<uint8_t>();
      tag.resize(*rc::gen::inRange<size_t>(tag.size() / 2, tag.size() + 1));
      const auto frame = demuxer.parse_tag(Track::video, 0, SharedBytes(tag));
      if (frame && *frame) {
        RC_ASSERT((*frame)->payload.size() < tag.size());
      }
    }
  }));
}

TEST_F(FlvDemuxerTest, JoinsMessageWithoutSliceToNextPicture) {
  parse_video(avc_header_tag);
  parse_video(make_avc_tag(true));
  const std::string parameter_sets = "00000005 674d0028cc 00000002 68dd";
  EXPECT_FALSE(parse_video(parse_hex("27 01 000000" + parameter_sets)));
  EXPECT_FALSE(parse_video(parse_hex("27 01 000000 00000002 0910 00000002 0680 00000001 0a")));
  const MediaFrame frame = parse_video(parse_hex("17 01 000000 00000002 0910 00000001 65")).value();
  EXPECT_EQ(to_bytes(frame.payload.get_span()),
            parse_hex("00000002 0910" + parameter_sets + "00000002 0680 00000001 65"));
  EXPECT_EQ(frame.configuration->video_record,
            parse_hex("01 4d0028 ff e1 0005 674d0028cc 01 0002 68dd"));
  EXPECT_EQ(parse_video(make_avc_tag(false))->payload.size(), 104);
}

TEST_F(FlvDemuxerTest, WithdrawsTrackThatHasOnlyItsRecordUntilItStarts) {
  parse_video(avc_header_tag);
  parse_audio(aac_header_tag);
  parse_video(make_avc_tag(true));
  EXPECT_EQ(parse_video(make_avc_tag(true), 5000)->configuration->audio_codec, Codec::none);
  parse_audio(aac_header_tag);
  EXPECT_EQ(parse_video(make_avc_tag(true), 6000)->configuration->audio_codec, Codec::none);
  const MediaFrame frame = parse_audio(aac_frame_tag, 6000).value();
  ASSERT_NE(frame.configuration, nullptr);
  EXPECT_EQ(frame.configuration->audio_record, parse_hex("1210"));
}

}  // namespace
}  // namespace zephyr
