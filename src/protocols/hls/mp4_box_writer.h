#pragma once

#include <string_view>

#include "base/byte_codec.h"
#include "base/frame.h"

namespace zephyr {

/// The clock of both tracks. It does not depend on the sample rate, which can change in a playlist.
inline constexpr uint32_t mp4_timescale = 90'000;

constexpr uint32_t get_mp4_track_id(Track track) {
  return std::to_underlying(track) + 1;
}

/// Appends nested boxes (ISO/IEC 14496-12, 4.2) to a buffer.
class Mp4BoxWriter : public ByteWriter {
 public:
  explicit Mp4BoxWriter(Bytes& output) : ByteWriter(output), buffer_(output) {}

  void write_box(std::string_view type, const std::invocable auto& write_content) {
    const size_t start = get_size();
    write_zeros(4);
    write_text(type);
    write_content();
    overwrite_uint32(start, get_size() - start);
  }

  void write_full_box(std::string_view type, uint8_t version, uint32_t flags,
                      const std::invocable auto& write_content) {
    write_box(type, [&] {
      write_uint<1>(version);
      write_uint<3>(flags);
      write_content();
    });
  }

  void write_text(std::string_view text) { write_bytes(to_byte_span(text)); }
  void write_zeros(size_t count) { buffer_.resize(buffer_.size() + count); }

  void overwrite_uint32(size_t offset, size_t value) {
    for (size_t index = 0; index < 4; ++index) {
      buffer_[offset + index] = static_cast<uint8_t>(value >> (24 - 8 * index));
    }
  }

  [[nodiscard]] size_t get_size() const { return buffer_.size(); }

 private:
  Bytes& buffer_;
};

}  // namespace zephyr
