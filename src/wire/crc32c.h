#pragma once

#include "base/bytes.h"

namespace zephyr {

/// The CRC32C (Castagnoli) of `bytes`. `prefix_crc` is the result for the bytes that precede
/// `bytes`. Relays link `crc32c_isal.cpp`, and the client library links `crc32c_portable.cpp`.
uint32_t compute_crc32c(ByteSpan bytes, uint32_t prefix_crc = 0);

}  // namespace zephyr
