#include "relay/core/rendition_splitter.h"

#include <gtest/gtest.h>

#include "base/stream_name.h"
#include "wire/native_codec.h"

namespace zephyr {
namespace {

/// `label` is the payload and, on a keyframe, both configuration records.
MediaFrame make_picture(uint8_t label, bool is_keyframe = false) {
  return {.is_keyframe = is_keyframe,
          .configuration = is_keyframe ? std::make_shared<CodecConfiguration>(CodecConfiguration{
                                             Codec::h264, {label}, Codec::aac, {label}})
                                       : nullptr,
          .payload = SharedBytes(Bytes{label})};
}

class RenditionSplitterTest : public testing::Test {
 protected:
  std::vector<MediaFrame> split_frame(MediaFrame top, const std::vector<MediaFrame>& lower_frames) {
    const std::span<MediaFrame> frames = splitter_.split_frame(top, lower_frames);
    EXPECT_EQ(top.rendition_count, frames.size() + 1);
    return {frames.begin(), frames.end()};
  }

  RenditionSplitter splitter_;
};

TEST_F(RenditionSplitterTest, CombinesOwnVideoWithAudioAndDecodeTimeOfTopRendition) {
  MediaFrame top = make_picture(10, true);
  top.decode_time = 5s;
  const auto frames = split_frame(top, {make_picture(11, true), make_picture(12, true)});
  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(frames[1].rendition, 2);
  EXPECT_EQ(frames[1].decode_time, 5s);
  EXPECT_EQ(frames[1].payload, make_picture(12).payload);
  const CodecConfiguration expected{Codec::h264, {12}, Codec::aac, {10}};
  EXPECT_EQ(*frames[1].configuration, expected);

  const MediaFrame audio{
      .track = Track::audio, .configuration = top.configuration, .payload = SharedBytes(Bytes{7})};
  const MediaFrame lowest = split_frame(audio, {}).at(1);
  EXPECT_EQ(lowest.payload, audio.payload);
  EXPECT_EQ(*lowest.configuration, expected);
}

TEST_F(RenditionSplitterTest, RepeatsHigherRenditionBeforeFirstKeyframeAndAfterStop) {
  EXPECT_EQ(split_frame(make_picture(1, true), {make_picture(2)})[0].payload.data()[0], 1);
  EXPECT_EQ(split_frame(make_picture(3), {make_picture(4, true)})[0].payload.data()[0], 4);
  EXPECT_TRUE(split_frame(make_picture(5), {})[0].is_placeholder());
  EXPECT_TRUE(split_frame(make_picture(6, true), {{.is_disposable = true}})[0].is_placeholder());
  EXPECT_TRUE(split_frame(make_picture(7, true), {})[0].is_keyframe);
  EXPECT_EQ(split_frame(make_picture(8), {make_picture(9)})[0].payload.data()[0], 8);
}

TEST(PublishedRenditionsTest, SurviveEncodingAndRejectEveryTruncation) {
  MediaFrame media = make_picture(1, true);
  media.payload = {};
  media.lower_renditions = std::make_shared<std::vector<MediaFrame>>(
      std::vector{make_picture(2, true), MediaFrame{.is_disposable = true}});
  Bytes message;
  append_published_frame(message, ChannelId{1}, {.media = media});
  const SharedBytes body = SharedBytes(std::move(message)).get_slice(sizeof(NativeHeader));

  const std::vector<MediaFrame> frames = *parse_published_frame(body)->media.lower_renditions;
  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(frames[0].payload, make_picture(2).payload);
  EXPECT_TRUE(frames[1].is_placeholder());
  for (size_t size = 0; size < body.size(); ++size) {
    EXPECT_FALSE(parse_published_frame(body.get_slice(0, size))) << size;
  }
}

TEST(RenditionNameTest, IsAcceptedOnlyBetweenRelays) {
  const StreamName main_name = *StreamName::parse("europe.show");
  const StreamName name = main_name.derive_rendition_name(2);
  EXPECT_EQ(name.get_main_id(), main_name.get_id());
  EXPECT_NE(name.get_id(), main_name.get_id());
  EXPECT_EQ(name.derive_rendition_name(0), main_name);
  EXPECT_EQ(*StreamName::parse_with_rendition(name.get_text()), name);
  EXPECT_FALSE(StreamName::parse(name.get_text()));
  for (const char* text : {"show~0", "show~3", "~1", "show~1~1"}) {
    EXPECT_FALSE(StreamName::parse_with_rendition(text)) << text;
  }
}

}  // namespace
}  // namespace zephyr
