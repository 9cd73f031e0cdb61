#pragma once

#include <sys/mman.h>

#include <filesystem>
#include <fstream>

#include "base/byte_codec.h"
#include "base/file_descriptor.h"
#include "protocols/flv/flv_tag.h"
#include "protocols/test_media.h"

namespace zephyr {

inline void append_test_tag(Bytes& file, FlvTagType type, size_t time_ms, const Bytes& header,
                            ByteSpan data) {
  ByteWriter writer(file);
  writer.write_uint<1>(std::to_underlying(type));
  writer.write_uint<3>(header.size() + data.size());
  writer.write_uint<3>(time_ms);
  writer.write_uint<4>(0);
  writer.write_bytes(header);
  writer.write_bytes(data);
  writer.write_uint<4>(flv_tag_header_size + header.size() + data.size());
}

inline void append_h264_tag(Bytes& file, size_t time_ms, const MediaFrame& frame) {
  Bytes header = {static_cast<uint8_t>(frame.is_keyframe ? 0x17 : 0x27), 1};
  ByteWriter(header).write_uint<3>(frame.composition_offset / 1ms);
  append_test_tag(file, FlvTagType::video, time_ms, header, frame.payload.get_span());
}

/// Returns a file header and a sequence header.
inline Bytes start_h264_file() {
  Bytes file = {'F', 'L', 'V', 1, 1, 0, 0, 0, 9, 0, 0, 0, 0};
  append_test_tag(file, FlvTagType::video, 0, {0x17, 0, 0, 0, 0},
                  make_h264_frame(true, 10, 0).configuration->video_record);
  return file;
}

class MemoryFile {
 public:
  explicit MemoryFile(ByteSpan content) { std::ofstream(get_path()) << to_string_view(content); }

  [[nodiscard]] std::filesystem::path get_path() const {
    return "/proc/self/fd/" + std::to_string(descriptor_.get_value());
  }

 private:
  FileDescriptor descriptor_{memfd_create("flv", MFD_CLOEXEC)};
};

}  // namespace zephyr
