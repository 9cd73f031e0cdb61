#include "protocols/hls/mp4_download.h"

#include <gmock/gmock.h>

#include "protocols/hls/hls_format.h"
#include "timeline_builder.h"
#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

// A download has every frame in a format that its header declares, or fails.
namespace zephyr {
namespace {

using testing::HasSubstr;

const Bytes record_48_khz = {0x11, 0x90};
const Bytes record_16_khz = {0x14, 0x10};

class Mp4DownloadTest : public testing::Test {
 protected:
  /// Appends frames 100 ms apart. A segment has 20 of each track, and starts with a keyframe.
  void add_frames(int count, const Bytes& audio_record, uint8_t quarter_turns = 0) {
    const auto configuration = std::make_shared<const CodecConfiguration>(
        CodecConfiguration{Codec::h264, {1, 0x42, 0, 30, 0xff, 0xe0, 0}, Codec::aac, audio_record});
    for (; count > 0; --count, ++frame_count_) {
      const bool is_keyframe = frame_count_ % 20 == 0;
      const Bytes picture = {0, 0, 0, 2, static_cast<uint8_t>(is_keyframe ? 0x65 : 0x41), 0x88};
      frames_.push_back({.is_keyframe = is_keyframe,
                         .decode_time = 100ms * frame_count_,
                         .configuration = configuration,
                         .payload = SharedBytes(insert_h264_rotation(picture, quarter_turns))});
      frames_.push_back({.track = Track::audio,
                         .decode_time = 100ms * frame_count_,
                         .configuration = configuration,
                         .payload = SharedBytes(Bytes{1, 2})});
      if (frame_count_ % 20 == 19) {
        close_segment();
      }
    }
  }

  /// Returns the error, with the index of its part; empty for a complete download.
  std::string find_error(const ClipRange& clip = {}) const {
    const std::vector<TimelineEntry> timeline = create_timeline(segments_);
    Mp4Download download = Mp4Download::plan_download({.timeline = timeline, .clip = clip}).value();
    for (size_t index = 0, entry_index = 0;; ++index) {
      const Mp4Download::Part part = download.select_part(entry_index);
      StoredSegments segments;
      for (const SegmentId& id : part.segment_ids) {
        segments.emplace(id, stored_segments_.at(id));
      }
      if (const Result<Bytes> bytes = download.mux_part(part, segments); !bytes) {
        return fmt::format("part {}: {}", index, bytes.error().message);
      }
      if (download.is_last_part(part)) {
        return "";
      }
      entry_index = part.end_index;
    }
  }

  [[nodiscard]] bool is_transport_stream() const {
    return select_hls_format({create_timeline(segments_)}, {}).value().is_transport_stream;
  }

 private:
  void close_segment() {
    const SegmentId id{.generation = 1, .index = static_cast<uint32_t>(segments_.size())};
    SegmentBuilder builder;
    for (const MediaFrame& frame : frames_) {
      ASSERT_TRUE(builder.try_add_frame(frame));
    }
    stored_segments_.emplace(id, builder.encode_segment(id));
    segments_.push_back({.id = id, .media_info = compute_media_info(std::exchange(frames_, {}))});
  }

  int frame_count_ = 0;
  std::vector<MediaFrame> frames_;
  std::vector<SegmentInfo> segments_;
  StoredSegments stored_segments_;
};

TEST_F(Mp4DownloadTest, RefusesARotationBeforeItsFirstPart) {
  add_frames(400, record_48_khz, /*quarter_turns=*/1);
  add_frames(40, record_48_khz);
  EXPECT_THAT(find_error(), HasSubstr("part 0: the rotation of the video changes at 40.000 s"));
  EXPECT_EQ(find_error({.end = 40s}), "");
  EXPECT_EQ(find_error({.start = 40s}), "");
}

TEST_F(Mp4DownloadTest, RefusesAnAudioFormatThatCoversTheMiddleOfNoSegment) {
  add_frames(412, record_48_khz);
  EXPECT_FALSE(is_transport_stream());
  add_frames(16, record_16_khz);
  add_frames(32, record_48_khz);
  EXPECT_THAT(find_error(), HasSubstr("part 0: the audio format changes at 41.200 s"));
  EXPECT_EQ(find_error({.end = 41'200ms}), "");
  EXPECT_EQ(find_error({.start = 42'800ms}), "");
  EXPECT_TRUE(is_transport_stream());
}

TEST_F(Mp4DownloadTest, JoinsAacRecordsThatDifferOnlyInStatingTheAbsenceOfSbr) {
  add_frames(40, {0x11, 0x90, 0x56, 0xe5, 0x00});
  add_frames(40, record_48_khz);
  EXPECT_EQ(find_error(), "");
}

}  // namespace
}  // namespace zephyr
