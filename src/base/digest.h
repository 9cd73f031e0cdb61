#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace zephyr {

using Digest = std::array<uint8_t, 32>;

Digest compute_sha256(ByteSpan input);
Digest compute_hmac_sha256(ByteSpan key, ByteSpan input);

/// Derives an independent key for `purpose` from a high-entropy secret.
Digest derive_key(ByteSpan secret, std::string_view purpose);

/// Compares in constant time.
bool is_equal_secret(ByteSpan left, ByteSpan right);

/// Reads the operating system's cryptographic generator; not for protocol cores, which are seeded.
Bytes generate_random_bytes(size_t count);
uint64_t generate_random_uint64();

/// Two lowercase hexadecimal digits for each byte.
std::string format_hex_bytes(ByteSpan bytes);

}  // namespace zephyr
