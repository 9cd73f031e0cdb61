#pragma once

#include "base/byte_codec.h"
#include "base/digest.h"
#include "base/stream_name.h"

namespace zephyr {

/// Tells two published names with the same `StreamId` apart: the next 32 bits of their SHA-256.
inline uint32_t compute_name_checksum(const StreamName& name) {
  const std::string_view text = name.get_text();
  const Digest digest = compute_sha256(to_byte_span(text.substr(0, text.find('~'))));
  return ByteReader(ByteSpan(digest).subspan(sizeof(StreamId))).read_uint<4>();
}

}  // namespace zephyr
