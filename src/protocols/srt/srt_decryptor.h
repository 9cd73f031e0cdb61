#pragma once

#include <openssl/evp.h>

#include <array>
#include <memory>
#include <string>

#include "base/error.h"
#include "base/token_bucket.h"
#include "protocols/srt/srt_packet.h"

namespace zephyr {

/// One caller's AES-CTR keys (draft-sharabayko-srt, section 6). The caller wraps them with a key
/// from the passphrase, and alternates between an even and an odd one.
class SrtDecryptor {
 public:
  explicit SrtDecryptor(std::string passphrase) : passphrase_(std::move(passphrase)) {}

  /// `message` is a key material message (section 3.2.2). An error changes no key. Callers keep
  /// their salt when they change keys. A new one needs a key derivation, which takes a millisecond,
  /// so it fails if it comes too early; the caller then repeats its message.
  Result<void> install_keys(ByteSpan message, TimePoint now);

  /// Returns false if `packet.key_index` names no installed key.
  [[nodiscard]] bool decrypt_packet(SrtDataPacket& packet);

 private:
  using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

  struct Key {
    CipherContext context{nullptr, EVP_CIPHER_CTX_free};
    Bytes salt;
  };

  /// Sets `wrapping_key_`, unless it already fits `salt` and `key_size`.
  Result<void> derive_wrapping_key(ByteSpan salt, size_t key_size, TimePoint now);

  std::string passphrase_;
  Bytes wrapping_key_;
  Bytes wrapping_key_salt_;
  TokenBucket derivation_budget_;
  /// By key index, less 1.
  std::array<Key, 2> keys_;
};

}  // namespace zephyr
