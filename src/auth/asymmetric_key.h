#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/error.h"

namespace zephyr {

/// A key of one JSON Web Signature algorithm: Ed25519 for `EdDSA`, P-256 for `ES256`, or RSA of
/// 2,048 to 4,096 bits for `RS256`. The key alone decides the algorithm, never a token's header.
class AsymmetricKey {
 public:
  /// `pem` has one `PUBLIC KEY` block, and no private key.
  static Result<AsymmetricKey> parse_public_key(std::string_view pem);
  /// `pem` has one unencrypted private key.
  static Result<AsymmetricKey> parse_private_key(std::string_view pem);

  [[nodiscard]] std::string_view get_algorithm() const { return algorithm_; }
  /// Identifies the public key.
  [[nodiscard]] std::string compute_fingerprint() const;

  [[nodiscard]] bool verify_signature(ByteSpan input, ByteSpan signature) const;
  /// Requires a private key.
  [[nodiscard]] Bytes create_signature(ByteSpan input) const;

 private:
  /// Takes ownership of `key`.
  static Result<AsymmetricKey> adopt_key(EVP_PKEY* key);
  [[nodiscard]] const EVP_MD* get_digest_type() const;

  std::shared_ptr<EVP_PKEY> key_;
  std::string_view algorithm_;
};

}  // namespace zephyr
