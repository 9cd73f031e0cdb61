#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/digest.h"

namespace zephyr {

inline constexpr size_t aead_tag_bytes = 16;

/// AES-128-GCM with a sequence number as the nonce. A key must seal each number at most once.
class Aead {
 public:
  using Nonce = std::array<uint8_t, 12>;

  /// Uses the first 16 bytes of `key`.
  explicit Aead(const Digest& key);
  Aead(Aead&&) noexcept;
  ~Aead();

  /// `datagram` is a clear header of `header_size` bytes, the plaintext, and room for the tag.
  /// Encrypts in place.
  void seal_datagram(uint64_t sequence, MutableByteSpan datagram, size_t header_size) const;

  /// Decrypts into `plaintext`, whose size is that of `datagram` without header and tag. Returns
  /// false if authentication fails; `plaintext` is then meaningless.
  [[nodiscard]] bool open_datagram(uint64_t sequence, ByteSpan datagram, size_t header_size,
                                   MutableByteSpan plaintext) const;

  /// The same for a protocol that forms its own nonces.
  void seal_datagram(const Nonce& nonce, MutableByteSpan datagram, size_t header_size) const;
  [[nodiscard]] bool open_datagram(const Nonce& nonce, ByteSpan datagram, size_t header_size,
                                   MutableByteSpan plaintext) const;

  /// `datagram` is a clear header, and room for the ciphertext and the tag. `plaintext` may be in
  /// the place of the ciphertext.
  void seal_plaintext(const Nonce& nonce, ByteSpan plaintext, MutableByteSpan datagram) const;

  /// For a caller that prefetches it.
  [[nodiscard]] ByteSpan get_key_memory() const;

 private:
  struct ExpandedKey;
  std::unique_ptr<ExpandedKey> key_;
};

}  // namespace zephyr
