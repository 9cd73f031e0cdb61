#pragma once

#include "base/frame.h"

namespace zephyr {

/// True if the H.264 or HEVC access unit in `payload` has a recovery point SEI message: decoding
/// can start there although it is no IDR picture. `record` is its avcC or hvcC, or empty.
bool has_recovery_point(Codec codec, ByteSpan record, ByteSpan payload);

/// Returns an H.264 SEI unit, in the sample format of `record`, that declares an immediate
/// recovery. Chromium's media source starts at no other recovery point. Decoders follow a picture's
/// last one.
Bytes encode_immediate_recovery_point(ByteSpan record);

}  // namespace zephyr
