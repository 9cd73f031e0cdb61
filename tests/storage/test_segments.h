#pragma once

#include <gtest/gtest.h>

#include "base/edge_messages.h"
#include "wire/segment_format.h"

namespace zephyr {

inline StreamName make_stream_name(std::string_view text) {
  return get_value_or_throw(StreamName::parse(text));
}

/// A keyframe whose payload depends on `seed`.
inline MediaFrame make_keyframe(Duration decode_time, size_t size_bytes, uint64_t seed) {
  Bytes payload(size_bytes);
  for (size_t index = 0; index < size_bytes; index += 61) {
    payload[index] = static_cast<uint8_t>(mix_bits(seed * 1'000'003 + index));
  }
  return {.is_keyframe = true,
          .decode_time = decode_time,
          .configuration = std::make_shared<const CodecConfiguration>(Codec::opaque),
          .payload = SharedBytes(std::move(payload))};
}

/// A one-frame segment.
inline SharedBytes make_segment(const SegmentId& id, size_t payload_bytes, uint64_t seed = 0) {
  SegmentBuilder builder;
  EXPECT_TRUE(builder.try_add_frame(make_keyframe(2s * id.index, payload_bytes, seed + id.index)));
  return builder.encode_segment(id);
}

}  // namespace zephyr
