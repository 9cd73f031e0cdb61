#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "media/recovery_point.h"
#include "protocols/webrtc/simulcast_merger.h"

namespace zephyr {
namespace {

using testing::ElementsAre;

/// Layers 0, 1 and 2 have rising picture sizes. A frame is written as its layer's letter, in upper
/// case for a keyframe, and a placeholder as `-`.
class SimulcastMergerTest : public testing::Test {
 protected:
  /// Returns one string for each merged frame, with the renditions in order.
  std::vector<std::string> add_frames(std::string_view letters) {
    now_ += 33ms;
    std::vector<MediaFrame> frames;
    for (const char letter : letters) {
      const uint32_t layer = std::tolower(letter) - 'a';
      merger_.add_frame(layer,
                        {.is_keyframe = std::isupper(letter) != 0,
                         .payload = SharedBytes(Bytes{static_cast<uint8_t>(letter)})},
                        100 * (layer + 1), now_, frames);
    }
    const auto get_letter = [](const MediaFrame& frame) {
      return frame.is_placeholder() ? '-' : static_cast<char>(frame.payload.data()[0]);
    };
    std::vector<std::string> rows;
    rows.reserve(frames.size());
    for (const MediaFrame& frame : frames) {
      rows.push_back({get_letter(frame), get_letter(frame.lower_renditions->at(0)),
                      get_letter(frame.lower_renditions->at(1))});
    }
    return rows;
  }

  SimulcastMerger merger_{3};
  TimePoint now_{1000s};
};

TEST_F(SimulcastMergerTest, RanksLayersBySizeAsTheyStart) {
  EXPECT_THAT(add_frames("A"), ElementsAre("AAA"));
  EXPECT_THAT(add_frames("aBC"), ElementsAre("aaa", "B--", "C--"));
  EXPECT_TRUE(merger_.needs_keyframe());
  EXPECT_THAT(add_frames("ABC"), ElementsAre("CBA"));
  EXPECT_FALSE(merger_.needs_keyframe());
}

TEST_F(SimulcastMergerTest, MarksPicturesThatALayerSkips) {
  add_frames("CBA");
  add_frames("ABC");
  EXPECT_THAT(add_frames("abc"), ElementsAre("cba"));
  EXPECT_THAT(add_frames("ac"), ElementsAre("c-a"));
  EXPECT_THAT(add_frames("ababc"), ElementsAre("-ba", "cba"));
}

TEST_F(SimulcastMergerTest, PromotesLayersAtKeyframeAfterTopLayerPauses) {
  add_frames("CBA");
  add_frames("ABC");
  now_ += SimulcastMerger::layer_timeout;
  add_frames("ab");
  EXPECT_TRUE(merger_.needs_keyframe());
  EXPECT_THAT(add_frames("AB"), ElementsAre("-ba", "BAA"));
  EXPECT_FALSE(merger_.needs_keyframe());
}

TEST_F(SimulcastMergerTest, DecodeTimesDoNotFallAtBacklogOfDelayedLayer) {
  add_frames("CBA");
  add_frames("ABC");
  std::vector<MediaFrame> frames;
  for (const uint32_t layer : {2, 1, 0}) {
    for (Duration time = 100ms; time <= 2s; time += 100ms) {
      merger_.add_frame(layer, {.decode_time = time}, 100 * (layer + 1), now_, frames);
    }
  }
  EXPECT_TRUE(std::ranges::is_sorted(frames, {}, &MediaFrame::decode_time));
  EXPECT_EQ(frames.back().decode_time, 2s);
}

TEST(UnreferencedPictureTest, ReadsFirstSlice) {
  const auto is_unreferenced = [](Codec codec, const Bytes& units, uint8_t layer_count = 1) {
    Bytes record(22, 3);
    record[21] |= layer_count << 3;
    Bytes payload;
    for (size_t index = 0; index < units.size(); index += 2) {
      payload.insert(payload.end(), {0, 0, 0, 2, units[index], units[index + 1]});
    }
    return is_unreferenced_picture(codec, record, payload);
  };
  EXPECT_TRUE(is_unreferenced(Codec::h264, {0x06, 0, 0x01, 0}));
  EXPECT_FALSE(is_unreferenced(Codec::h264, {0x06, 0, 0x41, 0}));
  EXPECT_FALSE(is_unreferenced(Codec::h264, {0x68, 0, 0x01, 0})) << "a parameter set";
  EXPECT_TRUE(is_unreferenced(Codec::hevc, {0x4e, 1, 0x00, 1}));
  EXPECT_FALSE(is_unreferenced(Codec::hevc, {0x02, 1}));
  EXPECT_FALSE(is_unreferenced(Codec::hevc, {0x00, 1}, 2)) << "below the highest temporal layer";
  EXPECT_FALSE(is_unreferenced(Codec::opaque, {0x01, 0}));
}

}  // namespace
}  // namespace zephyr
