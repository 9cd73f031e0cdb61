#include "storage/segmenter.h"

#include <gmock/gmock.h>

#include "storage/test_segments.h"

namespace zephyr::storage {
namespace {

using testing::ElementsAre;
using testing::Pair;

class SegmenterTest : public testing::Test {
 protected:
  void add_client_frame(uint64_t sequence, std::optional<SegmentPosition> position) {
    client_segmenter.add_frame({.sequence = {sequence}, .segment = position}, {});
  }

  void add_edge_frame(Duration decode_time, bool is_keyframe, size_t size_bytes = 10) {
    edge_segmenter.add_frame(
        {.media = is_keyframe ? make_keyframe(decode_time, size_bytes, 0)
                              : MediaFrame{.decode_time = decode_time,
                                           .payload = SharedBytes(Bytes(size_bytes))}},
        {});
  }

  /// Pairs of index and frame count.
  std::vector<std::pair<uint32_t, size_t>> segments;
  std::vector<MediaFrame> first_frames;
  Segmenter::Sink sink = [this](uint32_t index, const SegmentBuilder& segment, TimePoint) {
    segments.emplace_back(index, segment.get_frames().size());
    first_frames.push_back(segment.get_frames().front());
  };
  uint64_t discarded_count = 0;
  StorageConfig config;
  ClientSegmenter client_segmenter{sink, discarded_count};
  KeyframeSegmenter edge_segmenter{config, 10, sink};
};

TEST_F(SegmenterTest, ClosesClientSegmentAtLastFrameOrAtNextFirstFrame) {
  add_client_frame(0, {{4, true, false}});
  add_client_frame(1, {{4, false, true}});
  add_client_frame(2, {{5, true, false}});
  add_client_frame(3, {{6, true, true}});
  EXPECT_THAT(segments, ElementsAre(Pair(4, 2), Pair(5, 1), Pair(6, 1)));
  EXPECT_EQ(discarded_count, 0);
}

TEST_F(SegmenterTest, DiscardsEveryIncompleteClientSegment) {
  add_client_frame(0, {{0, false, true}});  // No first frame.
  add_client_frame(1, {{1, true, false}});
  add_client_frame(3, {{1, false, true}});  // Sequence 2 is missing.
  add_client_frame(4, {{2, true, false}});
  add_client_frame(6, {{3, true, false}});  // Sequence 5 may have belonged to segment 2.
  add_client_frame(7, std::nullopt);
  add_client_frame(8, {{4, true, false}});
  add_client_frame(9, {{6, true, false}});  // Not the next index.
  client_segmenter.finish_session({});
  EXPECT_TRUE(segments.empty());
  EXPECT_EQ(discarded_count, 5);
}

TEST_F(SegmenterTest, CutsAtFirstKeyframeAfterTargetDuration) {
  for (int index = 0; index < 9; ++index) {
    add_edge_frame(499ms * index, index % 2 == 0);
  }
  edge_segmenter.finish_session({});
  EXPECT_THAT(segments, ElementsAre(Pair(10, 4), Pair(11, 4), Pair(12, 1)));
}

TEST_F(SegmenterTest, CutsWithoutKeyframeAndRepeatsConfiguration) {
  for (int index = 0; index < 13; ++index) {
    add_edge_frame(1s * index, index == 0);
  }
  ASSERT_THAT(segments, ElementsAre(Pair(10, 6), Pair(11, 6)));
  EXPECT_NE(first_frames[1].configuration, nullptr);
}

TEST_F(SegmenterTest, CutsAtFirstKeyframeOfSegmentThatStartedWithoutOne) {
  for (int index = 0; index < 9; ++index) {
    add_edge_frame(1s * index, index % 7 == 0);
  }
  EXPECT_THAT(segments, ElementsAre(Pair(10, 6), Pair(11, 1)));
}

TEST_F(SegmenterTest, CutsAtConfigurationChangeAndBackwardTimestampJump) {
  add_edge_frame(100s, true);
  MediaFrame frame = make_keyframe(100s + 30ms, 10, 0);
  frame.configuration = std::make_shared<const CodecConfiguration>(Codec::hevc);
  edge_segmenter.add_frame({.media = frame}, {});
  add_edge_frame(0s, false);
  EXPECT_THAT(segments, ElementsAre(Pair(10, 1), Pair(11, 1)));
}

TEST_F(SegmenterTest, IgnoresOffsetBetweenTracks) {
  for (int index = 0; index < 9; ++index) {
    add_edge_frame(100s + 500ms * index, index % 4 == 0);
    edge_segmenter.add_frame({.media = {.track = Track::audio, .decode_time = 500ms * index}}, {});
  }
  EXPECT_THAT(segments, ElementsAre(Pair(10, 8), Pair(11, 8)));
}

TEST_F(SegmenterTest, CutsAtSizeLimitWhenTimestampsStandStill) {
  for (int index = 0; index < 4; ++index) {
    add_edge_frame(0s, false, max_frame_payload_bytes);
  }
  EXPECT_THAT(segments, ElementsAre(Pair(10, 3)));
}

}  // namespace
}  // namespace zephyr::storage
