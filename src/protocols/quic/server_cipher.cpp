#include "protocols/quic/server_cipher.h"

#include "wire/aead.h"

namespace zephyr {
namespace {

class ServerCipher final : public last_mile::PacketCipher {
 public:
  explicit ServerCipher(const Digest& key) : aead_(key) {}

  void seal_datagram(const Nonce& nonce, ByteSpan plaintext, MutableByteSpan datagram) override {
    aead_.seal_plaintext(nonce, plaintext, datagram);
  }

  bool open_datagram(const Nonce& nonce, ByteSpan datagram, size_t header_size,
                     MutableByteSpan plaintext) override {
    return aead_.open_datagram(nonce, datagram, header_size, plaintext);
  }

  [[nodiscard]] ByteSpan get_key_memory() const override { return aead_.get_key_memory(); }

 private:
  Aead aead_;
};

}  // namespace

std::unique_ptr<last_mile::PacketCipher> create_server_cipher(const Digest& key) {
  return std::make_unique<ServerCipher>(key);
}

}  // namespace zephyr
