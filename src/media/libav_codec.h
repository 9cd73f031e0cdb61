#pragma once

#include <new>

#include "base/frame.h"

extern "C" {
#include <libavcodec/codec_id.h>
}

namespace zephyr {

template <typename Pointer>
Pointer* check_allocation(Pointer* pointer) {
  if (pointer == nullptr) {
    throw std::bad_alloc();
  }
  return pointer;
}

/// Disables libav's log and limits its allocations. Call it before libav reads any media.
void configure_libav();

AVCodecID to_libav_codec(Codec codec);

/// Returns a copy of `bytes` with the padding that libavcodec requires, allocated by `av_malloc`.
uint8_t* copy_to_libav_buffer(ByteSpan bytes);

struct PictureSize {
  uint16_t width = 0;
  uint16_t height = 0;
  /// The parser states it only for AV1; see `VideoUsability`.
  bool is_full_range = false;
};

/// `keyframe` has its configuration. Returns 16x16 if the bitstream does not tell the size.
PictureSize parse_picture_size(const MediaFrame& keyframe);

}  // namespace zephyr
