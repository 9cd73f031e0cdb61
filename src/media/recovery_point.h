#pragma once

#include "base/frame.h"

namespace zephyr {

/// True if the H.264 or HEVC access unit in `payload` has a recovery point SEI message: decoding
/// can start there although it is no IDR picture. `record` is its avcC or hvcC, or empty.
bool has_recovery_point(Codec codec, ByteSpan record, ByteSpan payload);

/// True if no other picture references the H.264 or HEVC access unit in `payload`.
bool is_unreferenced_picture(Codec codec, ByteSpan record, ByteSpan payload);

/// If `frame` is an H.264 recovery point, returns an SEI unit for the start of its payload that
/// declares an immediate recovery: Chromium's media source starts at no other recovery point, and
/// decoders follow a picture's last one. Empty with B-frames, where Chromium's decoder would fail.
Bytes encode_recovery_prefix(const MediaFrame& frame, const CodecConfiguration& configuration);

}  // namespace zephyr
