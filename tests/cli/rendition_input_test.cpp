#include "cli/rendition_input.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include <fstream>

#include "base/byte_codec.h"
#include "base/file_descriptor.h"
#include "known_issue.h"
#include "protocols/test_media.h"

namespace zephyr {
namespace {

/// An FLV file of four parts, whose timestamps each start at 0 with a keyframe.
class ConcatenatedFile {
 public:
  ConcatenatedFile(size_t part_picture_count, size_t interval_ms) {
    Bytes content = {'F', 'L', 'V', 1, 1, 0, 0, 0, 9, 0, 0, 0, 0};
    const auto append_tag = [&](size_t time_ms, const Bytes& header, ByteSpan data) {
      ByteWriter writer(content);
      writer.write_uint<1>(9);
      writer.write_uint<3>(header.size() + data.size());
      writer.write_uint<3>(time_ms);
      writer.write_uint<4>(0);
      writer.write_bytes(header);
      writer.write_bytes(data);
      writer.write_uint<4>(11 + header.size() + data.size());
    };
    append_tag(0, {0x17, 0, 0, 0, 0}, make_h264_frame(true, 10, 0).configuration->video_record);
    for (size_t index = 0; index < 4 * part_picture_count; ++index) {
      const size_t time_ms = index % part_picture_count * interval_ms;
      append_tag(time_ms, {static_cast<uint8_t>(time_ms == 0 ? 0x17 : 0x27), 1, 0, 0, 0},
                 make_h264_frame(time_ms == 0, 10, index).payload.get_span());
    }
    std::ofstream(get_path()) << to_string_view(content);
  }

  [[nodiscard]] std::filesystem::path get_path() const {
    return "/proc/self/fd/" + std::to_string(descriptor_.get_value());
  }

 private:
  FileDescriptor descriptor_{memfd_create("flv", MFD_CLOEXEC)};
};

int count_matched_keyframes(const ConcatenatedFile& main_file, const ConcatenatedFile& lower_file) {
  boost::asio::io_context context;
  int matched_keyframe_count = 0;
  RenditionInput input(context, main_file.get_path(), std::array{lower_file.get_path()},
                       [&](const std::optional<MediaFrame>& frame) {
                         if (!frame) {
                           context.stop();
                           return;
                         }
                         if (frame->is_keyframe && frame->lower_renditions->at(0).is_keyframe) {
                           ++matched_keyframe_count;
                         }
                         input.read_frame();
                       });
  input.read_frame();
  context.run();
  return matched_keyframe_count;
}

TEST(RenditionInputTest, MatchesFirstPicturesOfPartsWithDifferentLengths) {
  EXPECT_EQ(count_matched_keyframes({25, 40}, {11, 80}), 4);
  EXPECT_EQ(count_matched_keyframes({25, 40}, {13, 80}), 4);
}

TEST(RenditionInputTest, KnownIssueMatchesPartsIfLowerInputHasTheLastPicture) {
  const int count = count_matched_keyframes({25, 40}, {15, 70});
  expect_known_issue([&] { EXPECT_EQ(count, 4); });
}

}  // namespace
}  // namespace zephyr
