#pragma once

#include <deque>
#include <map>
#include <optional>

#include "last_mile/direct_channel.h"
#include "last_mile/quic_certificate.h"

struct gnutls_session_int;
struct ngtcp2_conn;
struct ngtcp2_crypto_conn_ref;  // NOLINT(readability-identifier-naming)

namespace zephyr::last_mile {

/// The first packet of a connection, as `QuicAcceptor` has parsed it.
struct QuicInitial {
  uint32_t version = 0;
  Bytes source_id;
  Bytes destination_id;
  /// These are set if the client has answered a Retry.
  Bytes retry_token;
  Bytes original_destination_id;
};

/// One end of a QUIC connection: the handshake, encryption, address validation and migration.
/// Sans-I/O. It applies no congestion control of its own, because `MediaSender` does, and so its
/// streams are for small control messages only.
class QuicConnection final : public SecureConnection {
 public:
  /// Creates a client, which accepts any certificate; see `get_peer_certificate_hash`.
  QuicConnection(QuicListener& listener, const QuicPath& path,
                 std::span<const std::string_view> protocols, TimePoint now);
  /// Creates a server that accepts the ALPN names `protocols`. If AES-128-GCM is negotiated,
  /// `create_cipher` replaces GnuTLS for the packets that it sends with its first application key.
  QuicConnection(QuicListener& listener, const QuicPath& path, const QuicInitial& initial,
                 const QuicCertificate& certificate, std::span<const std::string_view> protocols,
                 TimePoint now, CipherFactory create_cipher = create_gnutls_cipher);
  ~QuicConnection() override;

  void receive_udp_datagram(const QuicPath& path, ByteSpan bytes, TimePoint now) override;
  void send_datagram(ByteSpan prefix, ByteSpan payload, TimePoint now) override;
  /// Also sends stream data.
  TimePoint advance_time(TimePoint now) override;
  void close_connection(const std::string& reason, TimePoint now) override;

  /// Returns the stream's id, or nothing at the peer's limit.
  std::optional<int64_t> open_stream(bool is_bidirectional);
  void write_stream(int64_t stream_id, Bytes bytes, bool is_final);
  void reset_stream(int64_t stream_id, uint64_t error_code);

  [[nodiscard]] bool is_established() const override { return is_established_; }
  [[nodiscard]] bool is_path_validated() const override { return is_path_validated_; }
  [[nodiscard]] const QuicPath& get_path() const override { return path_; }
  [[nodiscard]] const std::optional<Error>& get_error() const override { return error_; }
  [[nodiscard]] std::string_view get_protocol() const override;
  [[nodiscard]] Duration get_round_trip() const override;
  [[nodiscard]] Digest export_secret() const override;
  [[nodiscard]] QuicConnectionId get_first_server_id() const override;
  /// Requires `is_established`.
  [[nodiscard]] Digest get_peer_certificate_hash() const;

 private:
  struct Callbacks;

  /// The bytes stay here until they are acknowledged.
  struct SendStream {
    std::deque<Bytes> buffers;
    size_t acknowledged_offset = 0;
    size_t unsent_index = 0;
    size_t unsent_offset = 0;
    bool has_unsent_end = false;
  };

  void create_tls_session(bool is_server, std::span<const std::string_view> protocols);
  TimePoint update_time(TimePoint now) { return now_ = std::max(now_, now); }
  /// Calls `write` with a buffer and sends the packet. Returns its size or ngtcp2's error code.
  int64_t send_packet(const auto& write);
  void send_stream_data(int64_t stream_id, SendStream& stream);
  /// True while the peer has more than one connection id in use or in retirement.
  [[nodiscard]] bool is_changing_peer_id() const;
  void update_path();
  void handle_library_error(int code);

  QuicListener& listener_;
  ngtcp2_conn* connection_ = nullptr;
  QuicPath path_;
  SocketAddress validated_address_;
  TimePoint now_;
  TimePoint last_service_time_;
  /// When `advance_time` has work.
  TimePoint due_time_ = TimePoint::min();
  bool is_established_ = false;
  bool is_path_validated_ = true;
  bool has_received_datagram_ = false;
  bool has_migrated_ = false;
  /// What a server may still send to an address that is not validated.
  int64_t handshake_budget_bytes_ = 0;
  std::optional<Error> error_;
  std::map<int64_t, SendStream> streams_;
  std::shared_ptr<gnutls_certificate_credentials_st> credentials_;
  std::unique_ptr<ngtcp2_crypto_conn_ref> tls_reference_;
  gnutls_session_int* tls_ = nullptr;
  CipherFactory create_cipher_ = nullptr;
  /// Null at a client, and from the first key update on.
  std::unique_ptr<PacketCipher> send_cipher_;
};

}  // namespace zephyr::last_mile
