#include "base/digest.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <memory>

#include "base/byte_codec.h"
#include "base/error.h"

namespace zephyr {
namespace {

using HmacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

HmacContext create_hmac_context() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> algorithm(
      EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr), EVP_MAC_free);
  HmacContext context(algorithm ? EVP_MAC_CTX_new(algorithm.get()) : nullptr, EVP_MAC_CTX_free);
  std::string digest_name = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  if (!context || EVP_MAC_CTX_set_params(context.get(), parameters.data()) != 1) {
    throw_error("OpenSSL cannot create an HMAC-SHA-256 context");
  }
  return context;
}

}  // namespace

Digest compute_sha256(ByteSpan input) {
  // `SHA256` looks up its algorithm in each call, which takes longer than hashing a stream's name.
  // It is never freed, because other threads may run while the process exits.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, OSSL_DIGEST_NAME_SHA2_256, nullptr);
  Digest digest{};
  if (EVP_Digest(input.data(), input.size(), digest.data(), nullptr, algorithm, nullptr) != 1) {
    throw_error("SHA-256 of {} bytes has failed", input.size());
  }
  return digest;
}

Digest compute_hmac_sha256(ByteSpan key, ByteSpan input) {
  // `HMAC` looks up its algorithms under a lock of the process, for which the workers would
  // compete when they resume the sessions of a failed edge.
  thread_local const HmacContext context = create_hmac_context();
  Digest digest{};
  // A null key would select that of the previous call.
  if (EVP_MAC_init(context.get(), key.empty() ? digest.data() : key.data(), key.size(), nullptr) !=
          1 ||
      EVP_MAC_update(context.get(), input.data(), input.size()) != 1 ||
      EVP_MAC_final(context.get(), digest.data(), nullptr, digest.size()) != 1) {
    throw_error("HMAC-SHA-256 of {} bytes has failed", input.size());
  }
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
