#include "cli/rendition_input.h"

#include <gmock/gmock.h>

#include <random>

#include "cli/flv_test_file.h"

namespace zephyr {
namespace {

/// An FLV file of four parts, whose timestamps each start at 0.
class ConcatenatedFile : public MemoryFile {
 public:
  ConcatenatedFile(size_t part_picture_count, size_t interval_ms, bool has_keyframe_per_part = true)
      : MemoryFile(create_content(part_picture_count, interval_ms, has_keyframe_per_part)) {}

 private:
  static Bytes create_content(size_t part_picture_count, size_t interval_ms,
                              bool has_keyframe_per_part) {
    Bytes content = start_h264_file();
    for (size_t index = 0; index < 4 * part_picture_count; ++index) {
      const size_t time_ms = index % part_picture_count * interval_ms;
      const bool is_keyframe = has_keyframe_per_part ? time_ms == 0 : index == 0;
      append_h264_tag(content, time_ms, make_h264_frame(is_keyframe, 10, index));
    }
    return content;
  }
};

template <typename File = ConcatenatedFile>
std::vector<MediaFrame> read_frames(const File& main_file, const File& lower_file) {
  boost::asio::io_context context;
  std::vector<MediaFrame> frames;
  RenditionInput input(context, main_file.get_path(), std::array{lower_file.get_path()},
                       [&](const std::optional<MediaFrame>& frame) {
                         if (!frame) {
                           context.stop();
                           return;
                         }
                         frames.push_back(*frame);
                         input.read_frame();
                       });
  input.read_frame();
  context.run();
  return frames;
}

int64_t count_matched_keyframes(const ConcatenatedFile& main_file,
                                const ConcatenatedFile& lower_file) {
  return std::ranges::count_if(read_frames(main_file, lower_file), [](const MediaFrame& frame) {
    return frame.is_keyframe && frame.lower_renditions->at(0).is_keyframe;
  });
}

TEST(RenditionInputTest, MatchesFirstPicturesOfPartsWithDifferentLengths) {
  EXPECT_EQ(count_matched_keyframes({25, 40}, {11, 80}), 4);
  EXPECT_EQ(count_matched_keyframes({25, 40}, {13, 80}), 4);
}

TEST(RenditionInputTest, MatchesPartsIfLowerInputHasTheLastPicture) {
  EXPECT_EQ(count_matched_keyframes({25, 40}, {15, 70}), 4);
}

/// 50 pictures, of which those from `pause_index` on follow a pause of `pause`. With a
/// `reorder_depth`, the pause reaches the decode times that many frames after the presentation
/// times, and each group of pictures has B-frames.
class PausedFile : public MemoryFile {
 public:
  static constexpr int picture_count = 50;
  static constexpr int keyframe_period = 25;
  static constexpr Duration interval = 40ms;

  PausedFile(int reorder_depth, int pause_index, Duration pause)
      : MemoryFile(create_content(reorder_depth, pause_index, pause)) {}

  /// The presentation order of the frame at `index` in decode order.
  static int get_picture_index(int index, int reorder_depth) {
    constexpr std::array pyramid_offsets{3, 0, -2, -1};
    const int position = index % keyframe_period;
    return reorder_depth == 0 || position == 0 ? index
                                               : index + pyramid_offsets[(position - 1) % 4];
  }

 private:
  static Bytes create_content(int reorder_depth, int pause_index, Duration pause) {
    const auto get_time = [&](int index) {
      return (index + reorder_depth) * interval + (index >= pause_index ? pause : 0s);
    };
    Bytes content = start_h264_file();
    for (int index = 0; index < picture_count; ++index) {
      const Duration decode_time = get_time(index - reorder_depth);
      MediaFrame frame = make_h264_frame(index % keyframe_period == 0, 10, index);
      frame.composition_offset = get_time(get_picture_index(index, reorder_depth)) - decode_time;
      append_h264_tag(content, decode_time / 1ms, frame);
    }
    return content;
  }
};

TEST(RenditionInputTest, KeepsLowerPicturesWithLongerReorderingAcrossAPause) {
  for (const Duration pause : {400ms, 1000ms}) {
    for (int pause_index = 20; pause_index <= 30; ++pause_index) {
      const std::vector<MediaFrame> frames =
          read_frames(PausedFile(0, pause_index, pause), PausedFile(2, pause_index, pause));
      ASSERT_EQ(frames.size(), PausedFile::picture_count);
      for (const MediaFrame& frame : frames) {
        const MediaFrame& lower = frame.lower_renditions->at(0);
        ASSERT_FALSE(lower.payload.empty()) << "pause at picture " << pause_index;
        ASSERT_EQ(lower.is_keyframe, frame.is_keyframe);
      }
    }
  }
}

TEST(RenditionInputTest, PresentsLowerPicturesWithShorterReorderingInStepAcrossAPause) {
  for (int pause_index = 20; pause_index <= 30; ++pause_index) {
    const std::vector<MediaFrame> frames =
        read_frames(PausedFile(2, pause_index, 10s), PausedFile(0, pause_index, 10s));
    std::vector<Duration> main_times;
    std::vector<Duration> lower_times;
    for (const MediaFrame& frame : frames) {
      const MediaFrame& lower = frame.lower_renditions->at(0);
      main_times.push_back(frame.decode_time + frame.composition_offset);
      lower_times.push_back(frame.decode_time + lower.composition_offset);
      ASSERT_EQ(lower.is_keyframe, frame.is_keyframe);
    }
    std::ranges::sort(main_times);
    EXPECT_EQ(lower_times, main_times) << "pause at picture " << pause_index;
  }
}

TEST(RenditionInputTest, KeepsPicturesInStepForRandomFrameRatesAndPartLengths) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const bool has_keyframe_per_part = seed % 3 != 0;
    const size_t part_ms = 2000 + random() % 1000;
    const size_t main_interval_ms = 16 + random() % 85;
    const size_t lower_interval_ms = main_interval_ms + random() % (seed % 2 == 0 ? 40 : 900);
    const size_t main_count = part_ms / main_interval_ms + 1;
    const size_t lower_count = part_ms / lower_interval_ms + 1;
    const std::vector<MediaFrame> frames =
        read_frames({main_count, main_interval_ms, has_keyframe_per_part},
                    {lower_count, lower_interval_ms, has_keyframe_per_part});

    // A picture after the main input's last one is omitted only before a keyframe or the end.
    const size_t covered_count = ((main_count - 1) * main_interval_ms + 2) / lower_interval_ms + 1;
    size_t lower_index = 0;
    for (size_t index = 0; index < frames.size(); ++index) {
      const MediaFrame& lower = frames[index].lower_renditions->at(0);
      if (lower.payload.empty()) {
        continue;
      }
      if (has_keyframe_per_part && lower_index % lower_count == covered_count) {
        ++lower_index;
      }
      ASSERT_EQ(lower.decode_time, lower_index % lower_count * lower_interval_ms * 1ms);
      ASSERT_EQ(lower.is_keyframe, frames[index].is_keyframe);
      if (lower_index++ / lower_count == index / main_count) {
        ASSERT_GE(frames[index].decode_time, lower.decode_time - 2ms);
        ASSERT_LE(frames[index].decode_time, lower.decode_time + main_interval_ms * 1ms);
      } else {
        ASSERT_EQ(index % main_count, 0U);
      }
    }
    ASSERT_EQ(lower_index, 3 * lower_count + covered_count);
  }
}

}  // namespace
}  // namespace zephyr
