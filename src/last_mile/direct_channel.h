#pragma once

#include <memory>

#include "base/sequence_window.h"
#include "last_mile/secure_connection.h"

namespace zephyr::last_mile {

/// AES-128-GCM with one key.
class PacketCipher {
 public:
  using Nonce = std::array<uint8_t, 12>;
  static constexpr size_t tag_bytes = 16;

  virtual ~PacketCipher() = default;

  /// `datagram` is a clear header, and room for the ciphertext and the tag. `plaintext` may be in
  /// the place of the ciphertext.
  virtual void seal_datagram(const Nonce& nonce, ByteSpan plaintext, MutableByteSpan datagram) = 0;
  /// Returns false if authentication fails.
  virtual bool open_datagram(const Nonce& nonce, ByteSpan datagram, size_t header_size,
                             MutableByteSpan plaintext) = 0;
  /// For a caller that prefetches it; empty if it is unknown.
  [[nodiscard]] virtual ByteSpan get_key_memory() const { return {}; }
};

/// Uses the first 16 bytes of `key`.
using CipherFactory = std::unique_ptr<PacketCipher> (*)(const Digest& key);

std::unique_ptr<PacketCipher> create_gnutls_cipher(const Digest& key);

/// Encrypts a session's packets with keys from its handshake, as SRTP does with keys from
/// DTLS. They share the connection's UDP ports, but skip QUIC's framing and acknowledgements, which
/// the session does not need and which double an edge's cost. See journal/last-mile-transport.md.
class DirectChannel {
 public:
  /// As a QUIC short header has: flags, a connection id and a truncated sequence number.
  static constexpr size_t header_bytes = 1 + sizeof(QuicConnectionId) + 4;
  static constexpr size_t overhead_bytes = header_bytes + PacketCipher::tag_bytes;
  /// A key encrypts 2 to the power of this many packets.
  static constexpr int key_period_bits = 22;

  /// Both ends pass the same `secret`, and `server_id`, whose first 2 bytes select a worker.
  DirectChannel(const Digest& secret, QuicConnectionId server_id, bool is_server,
                CipherFactory create_cipher = create_gnutls_cipher);

  /// The connection id of the peer's datagrams.
  [[nodiscard]] QuicConnectionId get_local_id() const { return local_id_; }
  [[nodiscard]] bool is_addressed(ByteSpan datagram) const;

  /// `datagram` has `overhead_bytes` more than `packet`.
  void seal_packet(ByteSpan packet, MutableByteSpan datagram);
  /// Returns the packet, which is in `buffer`, unless `datagram` is forged or repeated.
  std::optional<ByteSpan> open_packet(ByteSpan datagram, MutableByteSpan buffer);

  /// These start loading the state outside this object.
  void prefetch_for_sending() const { send_key_.prefetch_cipher(); }
  void prefetch_for_receiving() const;

 private:
  struct Key {
    uint64_t period = ~uint64_t{0};
    std::unique_ptr<PacketCipher> cipher;
    /// Of `cipher`, which a prefetch would otherwise have to wait for.
    ByteSpan memory;

    void prefetch_cipher() const;
  };

  /// Derives `key` anew unless it is for `sequence`.
  PacketCipher& prepare_cipher(Key& key, uint64_t sequence, bool is_from_server);

  QuicConnectionId local_id_;
  QuicConnectionId peer_id_;
  uint64_t send_sequence_ = 0;
  uint64_t highest_sequence_ = 0;
  Key send_key_;
  /// By the parity of the period.
  std::array<Key, 2> receive_keys_;
  SequenceWindow received_{10};
  bool is_server_;
  CipherFactory create_cipher_;
  Digest secret_;
};

}  // namespace zephyr::last_mile
