#pragma once

#include <optional>
#include <string>

#include "base/digest.h"
#include "base/error.h"
#include "base/time.h"
#include "net/socket_address.h"

namespace zephyr::last_mile {

/// The ALPN name of native clients, whose packets take a `DirectChannel`.
inline constexpr std::string_view native_quic_protocol = "zephyr/1";
/// The same, but QUIC ends with the handshake; see `try_detach_connection`.
inline constexpr std::string_view detached_quic_protocol = "zephyr/2";
/// In the order of preference.
inline constexpr std::array native_quic_protocols{detached_quic_protocol, native_quic_protocol};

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

/// One end of the UDP connection under a session: its key agreement, address validation, migration
/// and close. Sans-I/O, and without congestion control.
class SecureConnection {
 public:
  SecureConnection() = default;
  SecureConnection(const SecureConnection&) = delete;
  SecureConnection& operator=(const SecureConnection&) = delete;
  virtual ~SecureConnection() = default;

  virtual void receive_udp_datagram(const QuicPath& path, ByteSpan bytes, TimePoint now) = 0;
  /// Sends `prefix` and `payload` as one unreliable datagram, or discards them if it cannot at
  /// once.
  virtual void send_datagram(ByteSpan prefix, ByteSpan payload, TimePoint now) = 0;
  /// Sends the connection's own packets, and returns when to call again. Call it after any other
  /// function.
  virtual TimePoint advance_time(TimePoint now) = 0;
  /// Tells the peer once.
  virtual void close_connection(const std::string& reason, TimePoint now) = 0;

  /// At a server, this proves the client's address.
  [[nodiscard]] virtual bool is_established() const = 0;
  /// False from a change of the peer's address until the peer has answered there.
  [[nodiscard]] virtual bool is_path_validated() const = 0;
  [[nodiscard]] virtual const QuicPath& get_path() const = 0;
  /// Set once the connection has ended.
  [[nodiscard]] virtual const std::optional<Error>& get_error() const = 0;
  /// These require `is_established`.
  [[nodiscard]] virtual std::string_view get_protocol() const = 0;
  [[nodiscard]] virtual Duration get_round_trip() const = 0;
  /// These two are equal at both ends; see `DirectChannel`.
  [[nodiscard]] virtual Digest export_secret() const = 0;
  [[nodiscard]] virtual QuicConnectionId get_first_server_id() const = 0;
};

}  // namespace zephyr::last_mile
