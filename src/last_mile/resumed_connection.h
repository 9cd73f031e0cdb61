#pragma once

#include "last_mile/direct_channel.h"
#include "last_mile/resumption_ticket.h"

namespace zephyr::last_mile {

/// The first datagram of a resumed connection, authenticated. It may be a replay.
struct ResumeRequest {
  QuicConnectionId id{};
  Digest early_secret{};
  Bytes early_data;
};

/// True if `datagram` has the type and the minimum size of a resume request.
bool is_resume_request(ByteSpan datagram);
/// Returns nothing unless one of `resumption_keys` has issued the request's ticket.
std::optional<ResumeRequest> open_resume_request(ByteSpan datagram,
                                                 std::span<const Digest> resumption_keys);
/// The stateless answer to a request that the edge does not take. It is smaller than the request.
Bytes create_resume_rejection(QuicConnectionId id);

/// A connection keyed by a `ResumptionTicket`, with symmetric cryptography only. The client's first
/// datagram carries early data. The session's keys also depend on a random value in the server's
/// reply, so a replay cannot establish the connection, and only the receiver of that reply can. See
/// docs/internals/last-mile.md.
class ResumedConnection final : public SecureConnection {
 public:
  static constexpr size_t max_early_data_bytes = 1100;
  /// From the first request until the connection is established, at either end.
  static constexpr Duration handshake_timeout = 2500ms;

  /// Creates a client. `expected_round_trip` times the retransmissions of its request.
  ResumedConnection(QuicListener& listener, const QuicPath& path, const ResumptionTicket& ticket,
                    ByteSpan early_data, Duration expected_round_trip, TimePoint now);
  /// Creates a server, which answers each copy of `request` that it is then given.
  ResumedConnection(QuicListener& listener, const QuicPath& path, const ResumeRequest& request,
                    TimePoint now);
  /// Continues the established `handshake`, with its secret, path and first server id.
  ResumedConnection(QuicListener& listener, const SecureConnection& handshake, bool is_server);

  void receive_udp_datagram(const QuicPath& path, ByteSpan bytes, TimePoint now) override;
  void send_datagram(ByteSpan prefix, ByteSpan payload, TimePoint now) override;
  TimePoint advance_time(TimePoint now) override;
  void close_connection(const std::string& reason, TimePoint now) override;

  [[nodiscard]] bool is_established() const override { return round_trip_.has_value(); }
  [[nodiscard]] bool is_path_validated() const override {
    return path_.remote == validated_address_;
  }
  [[nodiscard]] const QuicPath& get_path() const override { return path_; }
  [[nodiscard]] const std::optional<Error>& get_error() const override { return error_; }
  [[nodiscard]] std::string_view get_protocol() const override { return native_quic_protocol; }
  [[nodiscard]] Duration get_round_trip() const override { return round_trip_.value(); }
  [[nodiscard]] Digest export_secret() const override { return secret_; }
  [[nodiscard]] QuicConnectionId get_first_server_id() const override { return id_; }

 private:
  enum class ControlType : uint8_t;

  void handle_acceptance(ByteSpan datagram, TimePoint now);
  void handle_control(const QuicPath& path, ByteSpan datagram, TimePoint now);
  /// Follows the client to `path`, and challenges it there until it has responded.
  void update_path(const QuicPath& path, ControlType type, ByteSpan body);
  void send_control(ControlType type, ByteSpan prefix = {}, ByteSpan payload = {});

  QuicListener& listener_;
  QuicPath path_;
  SocketAddress validated_address_;
  QuicConnectionId id_;
  bool is_server_;
  /// The early secret at a client that is not established, and otherwise the session's.
  Digest secret_{};
  std::unique_ptr<PacketCipher> control_cipher_;
  /// The client's request or the server's acceptance, until the connection is established.
  Bytes handshake_datagram_;
  Bytes path_challenge_;
  TimePoint start_time_;
  TimePoint retransmission_time_ = never;
  Duration retransmission_interval_{};
  std::optional<Duration> round_trip_;
  /// Of control packets. Number 0 is the acceptance.
  uint64_t sent_sequence_ = 0;
  uint64_t received_sequence_ = 0;
  std::optional<Error> error_;
};

/// If `connection` has completed a handshake of `detached_quic_protocol`, replaces it by a
/// `ResumedConnection` and returns it; otherwise returns null. That frees 33 KB of QUIC and TLS
/// state. A client keeps running the result until it has a packet of the session, since the last
/// handshake packet may be lost. Not for calls from `listener`.
std::unique_ptr<SecureConnection> try_detach_connection(
    std::unique_ptr<SecureConnection>& connection, QuicListener& listener, bool is_server);

}  // namespace zephyr::last_mile
