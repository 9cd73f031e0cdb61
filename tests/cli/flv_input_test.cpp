#include "cli/flv_input.h"

#include <gmock/gmock.h>

#include "cli/flv_test_file.h"

namespace zephyr {
namespace {

using testing::ElementsAre;

struct ReadResult {
  std::vector<Duration> decode_times;
  Result<void> result;
};

ReadResult read_files(Bytes first, ByteSpan second) {
  ByteWriter(first).write_bytes(second);
  const MemoryFile file(first);
  boost::asio::io_context context;
  std::vector<Duration> decode_times;
  FlvInput input(context, file.get_path(), [&](const std::optional<MediaFrame>& frame) {
    if (frame) {
      decode_times.push_back(frame->decode_time);
      input.read_frame();
    }
  });
  input.read_frame();
  context.run();
  return {decode_times, input.get_result()};
}

Bytes create_two_pictures() {
  Bytes file = start_h264_file();
  append_h264_tag(file, 0, make_h264_frame(true, 10, 0));
  append_h264_tag(file, 40, make_h264_frame(false, 10, 1));
  return file;
}

TEST(FlvInputTest, ContinuesWithNextFileAfterTagThatIsTruncatedAtAnyByte) {
  const Bytes complete = create_two_pictures();
  Bytes truncated = complete;
  // The tag can end within the next file, or after the end of the input.
  append_h264_tag(truncated, 80, make_h264_frame(false, 2 * complete.size(), 2));
  while (truncated.size() > complete.size()) {
    truncated.pop_back();
    const ReadResult read = read_files(truncated, complete);
    ASSERT_THAT(read.decode_times, ElementsAre(0ms, 40ms, 0ms, 40ms)) << truncated.size();
    ASSERT_TRUE(read.result);
  }
}

TEST(FlvInputTest, AcceptsWrongSizeField) {
  for (const uint8_t last_byte : Bytes{0, 'F'}) {
    Bytes file = create_two_pictures();
    file.back() = last_byte;
    append_h264_tag(file, 80, make_h264_frame(false, 10, 2));
    EXPECT_THAT(read_files(file, {}).decode_times, ElementsAre(0ms, 40ms, 80ms));
  }
}

TEST(FlvInputTest, EndsWithErrorAtOversizedFrame) {
  Bytes file = create_two_pictures();
  append_h264_tag(file, 80, make_h264_frame(false, max_frame_payload_bytes, 2));
  const ReadResult read = read_files(file, {});
  EXPECT_THAT(read.decode_times, ElementsAre(0ms, 40ms));
  EXPECT_FALSE(read.result);
}

TEST(FlvInputTest, MovesFileWithoutCommonTrackAfterPreviousOne) {
  Bytes audio = {'F', 'L', 'V', 1, 4, 0, 0, 0, 9, 0, 0, 0, 0};
  for (const size_t time_ms : {0, 26}) {
    append_test_tag(audio, FlvTagType::audio, time_ms, {0x2f}, Bytes{0xff, 0xfb, 0x10, 0});
  }
  EXPECT_THAT(read_files(create_two_pictures(), audio).decode_times,
              ElementsAre(0ms, 40ms, 80ms, 106ms));
}

TEST(FlvInputTest, MovesFileThatAddsTrackOnlyIfItOverlapsPreviousOne) {
  for (const auto& [start_ms, expected_start] : {std::pair{0U, 80ms}, {5000U, 5000ms}}) {
    Bytes file = start_h264_file();
    file[4] = 5;
    append_test_tag(file, FlvTagType::audio, start_ms, {0x2f}, Bytes{0xff, 0xfb, 0x10, 0});
    append_h264_tag(file, start_ms + 23, make_h264_frame(true, 10, 0));
    EXPECT_THAT(read_files(create_two_pictures(), file).decode_times,
                ElementsAre(0ms, 40ms, expected_start, expected_start + 23ms));
  }
}

}  // namespace
}  // namespace zephyr
