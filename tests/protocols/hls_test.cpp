#include <gmock/gmock.h>

#include "protocols/hls_playlist.h"
#include "protocols/hls_transport_stream.h"

namespace zephyr {
namespace {

using testing::HasSubstr;

MediaFrame make_audio_frame(Codec codec, Bytes record) {
  return {.track = Track::audio,
          .is_keyframe = true,
          .configuration = std::make_shared<const CodecConfiguration>(
              CodecConfiguration{.audio_codec = codec, .audio_record = std::move(record)}),
          .payload = SharedBytes(Bytes(100, 1))};
}

TEST(HlsPlaylistTest, MarksMissingIndexesAndNewStartsAsDiscontinuities) {
  const std::vector<SegmentInfo> segments = {{{{}, 1, 10, 0}, 2s},
                                             {{{}, 1, 10, 1}, 2040ms},
                                             {{{}, 1, 10, 3}, 2s},
                                             {{{}, 2, 10, 4}, 500ms}};
  EXPECT_EQ(format_hls_playlist(segments, ""),
            "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:3\n#EXT-X-PLAYLIST-TYPE:VOD\n"
            "#EXTINF:2.000,\n1-000000000000000a-0.ts\n"
            "#EXTINF:2.040,\n1-000000000000000a-1.ts\n"
            "#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n1-000000000000000a-3.ts\n"
            "#EXT-X-DISCONTINUITY\n#EXTINF:0.500,\n2-000000000000000a-4.ts\n"
            "#EXT-X-ENDLIST\n");
}

TEST(HlsPlaylistTest, PercentEncodesToken) {
  const std::vector<SegmentInfo> segments(1);
  EXPECT_THAT(format_hls_playlist(segments, "a.b\n#c"), HasSubstr(".ts?token=a.b%0A%23c\n"));
}

TEST(HlsTransportStreamTest, AcceptsRepeatedTimestampsAndConfigurationChanges) {
  const MediaFrame first = make_audio_frame(Codec::aac, {0x11, 0x90});
  const std::vector frames = {first, first, make_audio_frame(Codec::aac, {0x12, 0x10})};
  const Bytes output = mux_transport_stream(frames).value();
  ASSERT_EQ(output.size() % 188, 0);
  // Each frame gets an ADTS header with its own configuration's sampling frequency index.
  EXPECT_THAT(std::string(to_string_view(output)),
              testing::AllOf(HasSubstr("\xff\xf1\x4c"), HasSubstr("\xff\xf1\x50")));
}

TEST(HlsTransportStreamTest, RefusesSegmentThatGrowsBeyondLimit) {
  const Bytes record = {1, 0x42, 0xe0, 0x1f, 0xff, 0xe1, 0xff, 0x00, 0x67};
  CodecConfiguration configuration{Codec::h264, record};
  // The rest of a 65,280-byte sequence parameter set, and no picture parameter set.
  configuration.video_record.resize(record.size() + 0xff00 - 1, 0x42);
  configuration.video_record.push_back(0);
  const std::vector frames(
      2000, MediaFrame{.is_keyframe = true,
                       .configuration = std::make_shared<CodecConfiguration>(configuration),
                       .payload = SharedBytes(Bytes{0, 0, 0, 2, 0x65, 0x88})});
  const Result<Bytes> result = mux_transport_stream(frames);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("exceeds 67108864 bytes"));
}

TEST(HlsTransportStreamTest, NamesSupportedCodecs) {
  const std::vector frames = {make_audio_frame(Codec::opaque, {})};
  EXPECT_THAT(mux_transport_stream(frames).error().message, HasSubstr("H.264, HEVC"));
}

TEST(HlsTransportStreamTest, ReportsInvalidConfigurationRecord) {
  const std::vector frames = {make_audio_frame(Codec::aac, {0xff})};
  EXPECT_THAT(mux_transport_stream(frames).error().message, HasSubstr("MPEG-TS"));
}

}  // namespace
}  // namespace zephyr
