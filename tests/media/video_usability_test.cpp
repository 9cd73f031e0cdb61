#include "media/video_usability.h"

#include <gtest/gtest.h>

#include "protocols/flv/flv_test_tags.h"

namespace zephyr {
namespace {

struct UsabilityCase {
  Codec codec;
  std::string unit_hex;
  VideoUsability expected;
};

/// ffprobe reports the expected values.
const std::vector<UsabilityCase> usability_cases = {
    // x264: High; interlaced 4:4:4 in the full range; Baseline.
    {Codec::h264, "6764000bacd9428dbff0040002d1000003000100000300320f142996", {64, 45}},
    {Codec::h264, "67f40015919b28536c39b2000003000200000300643e28532c", {4, 3, true}},
    {Codec::h264, "6742c00bd9028db101000003000100000300320f142a48", {2, 1}},
    // x265: Main; Main 10 with a sub-layer.
    {Codec::hevc,
     "42010101600000030090000003000003001ea014206165959a4932bffc010000b5a02000000300200000030321",
     {64, 45}},
    {Codec::hevc,
     "42010202200000030090000003000003001e0000a01420613659598acd249caf046c08000003000800000300c840",
     {16, 11, true}},
    // Cropping, scaling lists, PCM, predicted reference sets and long-term pictures.
    {Codec::hevc,
     "42010101600000030090000003000003001ea0142061d565959ae4fafd7eaaaaaad7ebf5fafd7ebf5fafd7eaaaaf7"
     "7a11aff54fcd82c29e0b6c010",
     {40, 33, true}},
};

TEST(VideoUsabilityTest, ReadsAspectRatioAndRange) {
  for (const auto& [codec, unit_hex, expected] : usability_cases) {
    EXPECT_EQ(parse_video_usability(codec, parse_hex(unit_hex)), expected) << unit_hex;
  }
}

TEST(VideoUsabilityTest, TruncatedUnitHasTheDefaultsAndDamagedOneHasNoZeroRatio) {
  for (const auto& [codec, unit_hex, expected] : usability_cases) {
    const Bytes unit = parse_hex(unit_hex);
    for (size_t index = 0; index < unit.size(); ++index) {
      const VideoUsability usability = parse_video_usability(codec, ByteSpan(unit).first(index));
      EXPECT_TRUE(usability == expected || usability == VideoUsability()) << unit_hex << index;
      for (const uint8_t value : {0, 0xff}) {
        Bytes damaged = unit;
        damaged[index] = value;
        const VideoUsability result = parse_video_usability(codec, damaged);
        EXPECT_TRUE(result.sample_width > 0 && result.sample_height > 0);
      }
    }
  }
}

}  // namespace
}  // namespace zephyr
