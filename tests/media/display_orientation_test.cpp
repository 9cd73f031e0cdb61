#include "media/display_orientation.h"

#include <gmock/gmock.h>

#include "media/nal_units.h"

namespace zephyr {
namespace {

/// Returns a frame of `unit` and a slice.
MediaFrame make_frame(Codec codec, const Bytes& unit, bool is_keyframe = false) {
  AccessUnitBuilder builder(codec);
  builder.append_unit(unit);
  builder.append_unit(Bytes{codec == Codec::hevc ? uint8_t{0x02} : uint8_t{0x41}, 1, 0x80});
  MediaFrame frame = builder.take_frame();
  frame.is_keyframe = is_keyframe;
  return frame;
}

TEST(DisplayOrientationTest, ReadsInsertedRotationOfOnePicture) {
  const MediaFrame original = make_frame(Codec::h264, {0x68, 0xce});
  const CodecConfiguration configuration{Codec::h264};
  for (uint8_t quarter_turns = 0; quarter_turns < 4; ++quarter_turns) {
    const MediaFrame frame{
        .payload = SharedBytes(insert_h264_rotation(original.payload.get_span(), quarter_turns))};
    std::vector<int> unit_headers;
    for (const ByteSpan unit : split_length_prefixed_units(frame.payload.get_span(), 4)) {
      unit_headers.push_back(unit[0]);
    }
    EXPECT_THAT(unit_headers, testing::ElementsAre(0x68, 0x06, 0x41));
    DisplayOrientationReader reader;
    EXPECT_EQ(reader.read_frame(frame, configuration), (DisplayOrientation{false, quarter_turns}));
    EXPECT_EQ(reader.read_frame(original, configuration), DisplayOrientation{});
  }
}

TEST(DisplayOrientationTest, PersistsUntilKeyframeOrCancellation) {
  // A counterclockwise quarter turn, after a message of another type.
  for (const auto& [codec, rotation, cancellation] :
       {std::tuple(Codec::h264, Bytes{6, 5, 1, 9, 47, 3, 0x08, 0, 0x09, 0x80},
                   Bytes{6, 47, 1, 0xc0, 0x80}),
        std::tuple(Codec::hevc, Bytes{0x4e, 1, 5, 1, 9, 47, 3, 0x08, 0, 0x18, 0x80},
                   Bytes{0x4e, 1, 47, 1, 0xc0, 0x80})}) {
    const CodecConfiguration configuration{codec};
    for (const MediaFrame& end : {make_frame(codec, cancellation), make_frame(codec, {}, true)}) {
      DisplayOrientationReader reader;
      const auto read_turns = [&](const MediaFrame& frame) {
        return reader.read_frame(frame, configuration).quarter_turns;
      };
      EXPECT_EQ(read_turns(make_frame(codec, rotation, true)), 3);
      EXPECT_EQ(read_turns(make_frame(codec, {})), 3);
      EXPECT_EQ(read_turns(end), 0);
      EXPECT_EQ(read_turns(make_frame(codec, {})), 0);
    }
  }
}

TEST(DisplayOrientationTest, ExpressesFlipsAsMirrorAndRotation) {
  for (const auto& [flags, expected] : {std::pair(uint8_t{0x40}, DisplayOrientation{true, 0}),
                                        std::pair(uint8_t{0x20}, DisplayOrientation{true, 2}),
                                        std::pair(uint8_t{0x60}, DisplayOrientation{false, 2})}) {
    const MediaFrame frame = make_frame(Codec::h264, {6, 47, 3, flags, 0, 0x14, 0x80});
    EXPECT_EQ(DisplayOrientationReader().read_frame(frame, {Codec::h264}), expected);
  }
}

}  // namespace
}  // namespace zephyr
