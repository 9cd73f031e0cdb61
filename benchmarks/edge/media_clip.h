#pragma once

#include <filesystem>
#include <vector>

#include "base/file_io.h"
#include "protocols/flv/flv_tag.h"

namespace zephyr {

/// What a publisher appends to each frame, in an H.264 filler NAL unit that servers pass on.
struct FrameStamp {
  static constexpr size_t size = 21;

  uint32_t tag_index = 0;
  /// Counts the frames of one track.
  uint32_t track_sequence = 0;
  TimePoint send_time;

  void append_to(Bytes& body) const {
    ByteWriter writer(body);
    writer.write_uint<4>(size - 4);
    writer.write_uint<1>(12);
    writer.write_uint<4>(tag_index);
    writer.write_uint<4>(track_sequence);
    writer.write_uint<8>(send_time.time_since_epoch().count());
  }

  static FrameStamp read_from(ByteSpan body) {
    ByteReader reader(body.last(size - 5));
    return {static_cast<uint32_t>(reader.read_uint<4>()),
            static_cast<uint32_t>(reader.read_uint<4>()),
            TimePoint(Duration(reader.read_uint<8>()))};
  }
};

/// The H.264 and AAC tags of an FLV file, which publishers send in a loop.
class MediaClip {
 public:
  explicit MediaClip(const std::filesystem::path& path) : content_(read_file(path)) {
    ByteReader reader(to_byte_span(content_));
    reader.read_bytes(flv_file_header_size);
    while (!reader.get_remaining().empty()) {
      const FlvTag tag = read_flv_tag(reader);
      if (is_frame(tag.type, tag.body)) {
        frames.push_back(tag);
      } else if (tag.type != FlvTagType::script && tag.body.size() > 1 && tag.body[1] == 0) {
        records.push_back(tag);
      }
    }
    if (frames.empty()) {
      throw_error("{} holds no H.264 or AAC frame", path.string());
    }
  }
  MediaClip(const MediaClip&) = delete;

  static bool is_frame(FlvTagType type, ByteSpan body) {
    return (type == FlvTagType::video || type == FlvTagType::audio) && body.size() > 1 &&
           body[1] == 1;
  }

  std::vector<FlvTag> records;
  std::vector<FlvTag> frames;

 private:
  std::string content_;
};

}  // namespace zephyr
