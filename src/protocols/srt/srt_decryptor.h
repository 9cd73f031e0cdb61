#pragma once

#include <openssl/evp.h>

#include <array>
#include <memory>
#include <string>

#include "base/error.h"
#include "protocols/srt/srt_packet.h"

namespace zephyr {

/// One caller's AES-CTR keys (draft-sharabayko-srt, section 6). The caller wraps them with a key
/// from the passphrase, and alternates between an even and an odd one.
class SrtDecryptor {
 public:
  explicit SrtDecryptor(std::string passphrase) : passphrase_(std::move(passphrase)) {}

  /// `message` is a key material message (section 3.2.2). An error changes no key.
  Result<void> install_keys(ByteSpan message);

  /// Returns false if `packet.key_index` names no installed key.
  [[nodiscard]] bool decrypt_packet(SrtDataPacket& packet);

 private:
  using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

  struct Key {
    CipherContext context{nullptr, EVP_CIPHER_CTX_free};
    Bytes salt;
  };

  std::string passphrase_;
  /// By key index, less 1.
  std::array<Key, 2> keys_;
};

}  // namespace zephyr
