#include "wire/segment_format.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

constexpr SegmentId segment_id{StreamId{1}, 2, 0xab, 4};

SharedBytes encode_example() {
  SegmentBuilder builder;
  EXPECT_TRUE(builder.try_add_frame(
      {.is_keyframe = true,
       .decode_time = 1s,
       .configuration = std::make_shared<const CodecConfiguration>(Codec::h264, Bytes{1, 2}),
       .payload = SharedBytes(Bytes{3, 4, 5})}));
  EXPECT_TRUE(builder.try_add_frame({.track = Track::audio, .decode_time = 1010ms}));
  EXPECT_TRUE(builder.try_add_frame(
      {.decode_time = 1040ms, .composition_offset = 80ms, .payload = SharedBytes(Bytes{6})}));
  const SharedBytes bytes = builder.encode_segment(segment_id);
  EXPECT_LE(bytes.size(), builder.get_size_bound());
  return bytes;
}

TEST(SegmentFormatTest, ComputesStandardCrc32cCheckValue) {
  EXPECT_EQ(compute_crc32c(to_byte_span("123456789")), 0xe3069283);
}

TEST(SegmentFormatTest, ParsesWhatItEncodesAndEncodesThatIdentically) {
  const SharedBytes bytes = encode_example();
  const Segment segment = parse_segment(bytes).value();
  EXPECT_EQ(segment.header.id, segment_id);
  EXPECT_EQ(segment.header.duration, 80ms);
  ASSERT_EQ(segment.frames.size(), 3);
  EXPECT_EQ(segment.frames[0].configuration->video_record, (Bytes{1, 2}));
  EXPECT_EQ(segment.frames[2].composition_offset, 80ms);
  SegmentBuilder builder;
  for (const MediaFrame& frame : segment.frames) {
    ASSERT_TRUE(builder.try_add_frame(frame));
  }
  EXPECT_EQ(builder.encode_segment(segment_id), bytes);
}

TEST(SegmentFormatTest, DetectsEveryFlippedBitAndTruncation) {
  const SharedBytes bytes = encode_example();
  for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    Bytes damaged = to_bytes(bytes.get_span());
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(verify_segment(damaged)) << bit;
    EXPECT_FALSE(verify_segment(bytes.get_span().first(bit / 8))) << bit;
  }
}

TEST(SegmentFormatTest, RejectsInconsistentContentsUnderValidChecksum) {
  // The last bytes of the frame count and of the duration, and the first frame's length.
  for (const size_t offset : {36, 44, 45}) {
    Bytes damaged = to_bytes(encode_example().get_span());
    damaged.resize(damaged.size() - 4);
    damaged[offset] = 0x7f;
    ByteWriter(damaged).write_uint<4>(compute_crc32c(damaged));
    EXPECT_TRUE(verify_segment(damaged));
    EXPECT_FALSE(parse_segment(SharedBytes(damaged))) << offset;
  }
}

TEST(SegmentFormatTest, LimitsFrameCount) {
  SegmentBuilder builder;
  while (builder.try_add_frame({})) {
  }
  ASSERT_EQ(builder.get_frames().size(), max_segment_frame_count);
  const SharedBytes bytes = builder.encode_segment(segment_id);
  EXPECT_TRUE(parse_segment(bytes, max_segment_frame_count));
  EXPECT_EQ(parse_segment(bytes, 10).error().message, "segment has 65536 frames; the limit is 10");
}

TEST(SegmentFormatTest, StopsAtDeclaredFrameCount) {
  Bytes bytes = to_bytes(encode_example().get_span());
  bytes.resize(bytes.size() - 4);
  bytes[36] = 1;  // The last byte of the frame count.
  ByteWriter(bytes).write_uint<4>(compute_crc32c(bytes));
  EXPECT_EQ(parse_segment(SharedBytes(bytes)).error().message,
            "segment has more than the 1 frames that it declares");
}

TEST(SegmentFormatTest, ParsesOnlyCanonicalIds) {
  EXPECT_EQ(format_segment_id(segment_id), "2-00000000000000ab-4");
  EXPECT_EQ(parse_segment_id(segment_id.stream, "2-00000000000000ab-4").value(), segment_id);
  for (const char* text : {"", "2", "2-ab-4", "2-00000000000000ab-4-", "2/00000000000000ab/4",
                           "2-00000000000000ab-4294967296"}) {
    EXPECT_FALSE(parse_segment_id(segment_id.stream, text)) << text;
  }
}

}  // namespace
}  // namespace zephyr
