#pragma once

#include "media/nal_units.h"

namespace zephyr {

/// Returns an H.264 frame of one slice with `slice_size` bytes that depend on `seed` and contain
/// no start code. A keyframe has a configuration, and no parameter sets in band.
inline MediaFrame make_h264_frame(bool is_keyframe, size_t slice_size, size_t seed) {
  Bytes slice(slice_size);
  for (size_t index = 0; index < slice.size(); ++index) {
    slice[index] = static_cast<uint8_t>(0x80 | (index + seed) % 127);
  }
  slice[0] = is_keyframe ? 0x65 : 0x41;
  AccessUnitBuilder builder(Codec::h264);
  builder.append_unit(slice);
  MediaFrame frame = builder.take_frame();
  if (is_keyframe) {
    frame.configuration = std::make_shared<const CodecConfiguration>(CodecConfiguration{
        Codec::h264,
        {1, 0x42, 0xe0, 0x1f, 0xff, 0xe1, 0, 4, 0x67, 0x42, 0xe0, 0x1f, 1, 0, 2, 0x68, 0xce}});
  }
  return frame;
}

}  // namespace zephyr
