#include "last_mile/direct_channel.h"

#include <gnutls/crypto.h>

#include "base/prefetch.h"
#include "last_mile/ngtcp2_adapters.h"

namespace zephyr::last_mile {
namespace {

constexpr uint8_t short_header_flags = 0x43;
constexpr size_t sequence_offset = 1 + sizeof(QuicConnectionId);
constexpr unsigned key_bytes = 16;

class GnutlsCipher final : public PacketCipher {
 public:
  explicit GnutlsCipher(Digest key) {
    const gnutls_datum_t datum{key.data(), key_bytes};
    if (const int status = gnutls_aead_cipher_init(&handle_, GNUTLS_CIPHER_AES_128_GCM, &datum);
        status != 0) {
      throw_error("cannot create an AES-128-GCM cipher: {}", gnutls_strerror(status));
    }
  }
  GnutlsCipher(const GnutlsCipher&) = delete;
  GnutlsCipher& operator=(const GnutlsCipher&) = delete;
  ~GnutlsCipher() override { gnutls_aead_cipher_deinit(handle_); }

  void seal_datagram(const Nonce& nonce, ByteSpan plaintext, MutableByteSpan datagram) override {
    const size_t header_size = datagram.size() - plaintext.size() - tag_bytes;
    const MutableByteSpan body = datagram.subspan(header_size);
    size_t size = body.size();
    if (gnutls_aead_cipher_encrypt(handle_, nonce.data(), nonce.size(), datagram.data(),
                                   header_size, tag_bytes, plaintext.data(), plaintext.size(),
                                   body.data(), &size) != 0) {
      // The peer then sees a loss, and no plaintext leaves.
      std::ranges::fill(body, 0);
    }
  }

  bool open_datagram(const Nonce& nonce, ByteSpan datagram, size_t header_size,
                     MutableByteSpan plaintext) override {
    size_t size = plaintext.size();
    return gnutls_aead_cipher_decrypt(handle_, nonce.data(), nonce.size(), datagram.data(),
                                      header_size, tag_bytes, &datagram[header_size],
                                      datagram.size() - header_size, plaintext.data(), &size) == 0;
  }

 private:
  gnutls_aead_cipher_hd_t handle_ = nullptr;
};

/// Has the first 2 bytes of `server_id`.
QuicConnectionId derive_id(const Digest& secret, QuicConnectionId server_id, bool is_server) {
  constexpr uint64_t mask = (uint64_t{1} << 48) - 1;
  const Digest bytes = derive_key(secret, is_server ? "server id" : "client id");
  return QuicConnectionId{(std::to_underlying(server_id) & ~mask) |
                          (std::to_underlying(to_connection_id(bytes.data())) & mask)};
}

[[gnu::noinline]] Digest derive_period_key(const Digest& secret, uint64_t period,
                                           bool is_from_server) {
  return derive_key(secret, fmt::format("{} key {}", is_from_server ? "server" : "client", period));
}

/// A function that returned it would stall, on reading its own stores at other offsets.
struct SequenceNonce : PacketCipher::Nonce {
  explicit SequenceNonce(uint64_t sequence) : PacketCipher::Nonce{} {
    boost::endian::store_big_u64(data() + 4, sequence);
  }
};

}  // namespace

std::unique_ptr<PacketCipher> create_gnutls_cipher(const Digest& key) {
  return std::make_unique<GnutlsCipher>(key);
}

DirectChannel::DirectChannel(const Digest& secret, QuicConnectionId server_id, bool is_server,
                             CipherFactory create_cipher)
    : local_id_(derive_id(secret, server_id, is_server)),
      peer_id_(derive_id(secret, server_id, !is_server)),
      is_server_(is_server),
      create_cipher_(create_cipher),
      secret_(secret) {}

bool DirectChannel::is_addressed(ByteSpan datagram) const {
  return datagram.size() > overhead_bytes && datagram.front() == short_header_flags &&
         to_connection_id(&datagram[1]) == local_id_;
}

void DirectChannel::Key::prefetch_cipher() const {
  if (!memory.empty()) {
    prefetch_bytes(cipher.get(), 1);
    prefetch_bytes(memory.data(), memory.size());
  }
}

void DirectChannel::prefetch_for_receiving() const {
  receive_keys_[(highest_sequence_ >> key_period_bits) % receive_keys_.size()].prefetch_cipher();
}

inline PacketCipher& DirectChannel::prepare_cipher(Key& key, uint64_t sequence,
                                                   bool is_from_server) {
  if (const uint64_t period = sequence >> key_period_bits; period != key.period) [[unlikely]] {
    key = {period, create_cipher_(derive_period_key(secret_, period, is_from_server))};
    key.memory = key.cipher->get_key_memory();
  }
  return *key.cipher;
}

void DirectChannel::seal_packet(ByteSpan packet, MutableByteSpan datagram) {
  const uint64_t sequence = send_sequence_++;
  datagram.front() = short_header_flags;
  boost::endian::store_big_u64(&datagram[1], std::to_underlying(peer_id_));
  boost::endian::store_big_u32(&datagram[sequence_offset], sequence);
  prepare_cipher(send_key_, sequence, is_server_)
      .seal_datagram(SequenceNonce(sequence), packet, datagram);
}

std::optional<ByteSpan> DirectChannel::open_packet(ByteSpan datagram, MutableByteSpan buffer) {
  if (!is_addressed(datagram) || datagram.size() - overhead_bytes > buffer.size()) {
    return std::nullopt;
  }
  const auto distance = static_cast<int32_t>(
      boost::endian::load_big_u32(&datagram[sequence_offset]) - highest_sequence_);
  // The bound keeps forgeries from forcing a key derivation each.
  constexpr int32_t max_distance = 1 << (key_period_bits - 1);
  if (distance >= max_distance || distance <= -max_distance ||
      std::cmp_greater(-distance, highest_sequence_)) {
    return std::nullopt;
  }
  const uint64_t sequence = highest_sequence_ + distance;
  const MutableByteSpan packet = buffer.first(datagram.size() - overhead_bytes);
  Key& key = receive_keys_[(sequence >> key_period_bits) % receive_keys_.size()];
  if (!prepare_cipher(key, sequence, !is_server_)
           .open_datagram(SequenceNonce(sequence), datagram, header_bytes, packet) ||
      !received_.insert_sequence(sequence)) {
    return std::nullopt;
  }
  highest_sequence_ = std::max(highest_sequence_, sequence);
  return packet;
}

}  // namespace zephyr::last_mile
