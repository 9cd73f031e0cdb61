#pragma once

#include "base/frame.h"

namespace zephyr {

/// True if the H.264 or HEVC access unit in `payload` has a recovery point SEI message: decoding
/// can start there although it is no IDR picture. `record` is its avcC or hvcC, or empty.
bool has_recovery_point(Codec codec, ByteSpan record, ByteSpan payload);

}  // namespace zephyr
