#include "base/digest.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "base/byte_codec.h"
#include "base/error.h"

namespace zephyr {

Digest compute_sha256(ByteSpan input) {
  Digest digest{};
  SHA256(input.data(), input.size(), digest.data());
  return digest;
}

Digest compute_hmac_sha256(ByteSpan key, ByteSpan input) {
  Digest digest{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), input.data(), input.size(),
       digest.data(), nullptr);
  return digest;
}

Digest derive_key(ByteSpan secret, std::string_view purpose) {
  return compute_hmac_sha256(secret, to_byte_span(purpose));
}

bool is_equal_secret(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

Bytes generate_random_bytes(size_t count) {
  Bytes bytes(count);
  if (RAND_bytes(bytes.data(), static_cast<int>(count)) != 1) {
    throw_error("RAND_bytes failed to generate {} bytes", count);
  }
  return bytes;
}

uint64_t generate_random_uint64() {
  return ByteReader(generate_random_bytes(8)).read_uint<8>();
}

std::string format_hex_bytes(ByteSpan bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace zephyr
