#pragma once

#include "base/byte_codec.h"
#include "base/digest.h"

namespace zephyr {

/// The first 64 bits of the SHA-256 digest.
inline uint64_t compute_short_digest(ByteSpan bytes) {
  const Digest digest = compute_sha256(bytes);
  return ByteReader(digest).read_uint<8>();
}

}  // namespace zephyr
