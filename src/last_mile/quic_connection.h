#pragma once

#include <deque>
#include <map>
#include <optional>

#include "last_mile/quic_certificate.h"
#include "net/socket_address.h"

struct gnutls_session_int;
struct ngtcp2_conn;
struct ngtcp2_crypto_conn_ref;  // NOLINT(readability-identifier-naming)

namespace zephyr::last_mile {

/// The ALPN name of native clients, whose packets take a `DirectChannel`.
inline constexpr std::string_view native_quic_protocol = "zephyr/1";

/// The 8 bytes of a connection id that this end has issued, in big-endian order.
enum class QuicConnectionId : uint64_t {};

struct QuicPath {
  SocketAddress local;
  SocketAddress remote;
};

/// The `handle_` functions may write to streams, but not call the connection's other functions.
class QuicListener {
 public:
  virtual ~QuicListener() = default;

  virtual void send_udp_datagram(const QuicPath& path, ByteSpan bytes) = 0;
  virtual void handle_datagram(ByteSpan payload) = 0;
  virtual void handle_stream_data(int64_t /*stream_id*/, ByteSpan /*bytes*/, bool /*is_final*/) {}
  /// A server routes packets by these ids.
  virtual QuicConnectionId allocate_connection_id() {
    return QuicConnectionId{generate_random_uint64()};
  }
  virtual void release_connection_id(QuicConnectionId /*id*/) {}
};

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
class QuicConnection {
 public:
  /// Creates a client, which accepts any certificate; see `get_peer_certificate_hash`.
  QuicConnection(QuicListener& listener, const QuicPath& path, std::string_view protocol,
                 TimePoint now);
  /// Creates a server that accepts the ALPN names `protocols`.
  QuicConnection(QuicListener& listener, const QuicPath& path, const QuicInitial& initial,
                 const QuicCertificate& certificate, std::span<const std::string_view> protocols,
                 TimePoint now);
  QuicConnection(const QuicConnection&) = delete;
  QuicConnection& operator=(const QuicConnection&) = delete;
  ~QuicConnection();

  void receive_udp_datagram(const QuicPath& path, ByteSpan bytes, TimePoint now);
  /// Sends `prefix` and `payload` in one DATAGRAM frame, or discards them if it cannot at once.
  void send_datagram(ByteSpan prefix, ByteSpan payload, TimePoint now);
  /// Sends QUIC's own packets and stream data, and returns when to call again. Call it after any
  /// other function.
  TimePoint advance_time(TimePoint now);
  /// Tells the peer once.
  void close_connection(const std::string& reason, TimePoint now);

  /// Returns the stream's id, or nothing at the peer's limit.
  std::optional<int64_t> open_stream(bool is_bidirectional);
  void write_stream(int64_t stream_id, Bytes bytes, bool is_final);
  void reset_stream(int64_t stream_id, uint64_t error_code);

  /// At a server, this proves the client's address.
  [[nodiscard]] bool is_established() const { return is_established_; }
  /// False from a change of the peer's address until the peer has answered there.
  [[nodiscard]] bool is_path_validated() const { return is_path_validated_; }
  [[nodiscard]] const QuicPath& get_path() const { return path_; }
  /// Set once the connection has ended.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }
  /// These require `is_established`.
  [[nodiscard]] std::string_view get_protocol() const;
  [[nodiscard]] Digest get_peer_certificate_hash() const;
  [[nodiscard]] Duration get_round_trip() const;
  /// These two are equal at both ends; see `DirectChannel`.
  [[nodiscard]] Digest export_secret() const;
  [[nodiscard]] QuicConnectionId get_first_server_id() const;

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
};

}  // namespace zephyr::last_mile
