#pragma once

#include "last_mile/direct_channel.h"
#include "last_mile/media_session.h"
#include "protocols/native/native_session.h"
#include "protocols/quic/quic_application.h"
#include "protocols/quic/quic_endpoint.h"
#include "protocols/quic/quic_tunnel.h"
#include "protocols/quic/session_carrier.h"

namespace zephyr {

/// A native session on a QUIC or a resumed connection, or on the tunnel that stands in for it.
class QuicSession final : public WriteTarget,
                          public IdleSessionHook,
                          private last_mile::QuicListener,
                          private NativeTransport {
 public:
  using ConnectionFactory = absl::FunctionRef<std::unique_ptr<last_mile::SecureConnection>(
      last_mile::QuicListener& listener)>;

  /// `initial_id` is the destination id of the client's first packets.
  QuicSession(QuicEndpoint& endpoint, QuicPort& port, last_mile::QuicConnectionId initial_id,
              ConnectionFactory create_connection);

  /// Handles the requests in the first datagram of a resumed connection. Their replies and frames
  /// wait until the connection is established.
  void receive_early_data(ByteSpan messages, TimePoint arrival_time);

  /// Starts loading the state that `receive_datagram` uses outside this object.
  void prefetch_for_receiving();
  /// The caller then calls `send_output`.
  void receive_datagram(const last_mile::QuicPath& path, ByteSpan bytes, TimePoint arrival_time);
  /// Queues what is due in the send batch of the port, which the caller flushes. Sets the timer,
  /// and closes the session if it has failed.
  void send_output(TimePoint now);
  void handle_timer(TimePoint now);

  /// The session's packets take `tunnel` until it is detached.
  void attach_tunnel(const QuicTunnel::Handle& tunnel);
  void detach_tunnel(const QuicTunnel::Handle& tunnel);
  void receive_tunneled_packet(ByteSpan packet, TimePoint arrival_time);

  void flush_output(TimePoint now) override;
  void close_target(const std::string& reason) override;
  void allow_media_input() override;
  void add_admission() override;
  void remove_admission() override;
  [[nodiscard]] ClientKey get_client_key() override { return client_key_; }
  [[nodiscard]] double get_viewer_cost() const override {
    return is_native() ? viewer_cost::native_udp : viewer_cost::web_transport;
  }

  [[nodiscard]] bool has_admission() const { return admission_count_ > 0 || accepts_media_; }
  [[nodiscard]] const std::string& get_token() const { return token_; }
  [[nodiscard]] bool is_tls() const override { return port_.is_tls; }

 private:
  void send_udp_datagram(const last_mile::QuicPath& path, ByteSpan bytes) override;
  void handle_datagram(ByteSpan payload) override;
  void handle_stream_data(int64_t stream_id, ByteSpan bytes, bool is_final) override;
  last_mile::QuicConnectionId allocate_connection_id() override;
  void release_connection_id(last_mile::QuicConnectionId id) override;
  Result<void> handle_hello(const proto::native::Hello& hello,
                            proto::native::EdgeStatus& reply) override;
  [[nodiscard]] uint64_t get_downlink_bytes_per_second() const override;

  [[nodiscard]] bool is_native() const {
    return std::ranges::count(last_mile::native_quic_protocols, connection_->get_protocol()) > 0;
  }
  /// Runs `task`, and records its exception as the failure of the session.
  void run_task(const auto& task);
  /// Creates what follows the handshake, once. Returns false if the session cannot take input.
  bool try_start_session();
  void handle_udp_packet(ByteSpan packet, TimePoint arrival_time);
  void handle_packet(ByteSpan packet, TimePoint arrival_time);
  void apply_initial_capacity();
  void queue_reply(last_mile::OutgoingMessage message);
  void write_frames(TimePoint now);
  void record_failure(const Result<void>& result);
  [[nodiscard]] bool has_too_many_unread_replies();
  void schedule_output();
  void send_packet(ByteSpan packet, TimePoint now);
  TimePoint send_media_packets(TimePoint now);
  [[nodiscard]] std::optional<Error> find_failure(TimePoint now) const;
  [[nodiscard]] TimePoint get_expiry_time() const;
  void update_statistics();
  void update_idle_index();

  QuicEndpoint& endpoint_;
  QuicPort& port_;
  Worker& worker_;
  /// Precedes `connection_`, whose constructor allocates the first.
  std::vector<last_mile::QuicConnectionId> connection_ids_;
  std::unique_ptr<last_mile::SecureConnection> connection_;
  std::unique_ptr<QuicApplication> application_;
  /// Only for native clients; a browser has no access to the connection's secret.
  std::optional<last_mile::DirectChannel> direct_;
  std::optional<last_mile::MediaSession> media_;
  /// The replies to early data, until `media_` exists.
  std::vector<last_mile::OutgoingMessage> early_replies_;
  std::optional<QuicTunnel::Handle> tunnel_;
  /// When the packets change to `tunnel_`.
  TimePoint tunnel_start_time_ = never;
  /// When the worker last read a probe.
  TimePoint probe_time_;
  TimePoint alarm_time_;
  TimePoint timer_time_ = never;
  TimePoint open_time_;
  /// Of the latest QUIC datagram, authentic or not, and of the latest packet.
  TimePoint arrival_time_;
  TimePoint receive_time_;
  /// When a packet last showed that the client had taken the messages before
  /// `awaited_message_count_`. Undelivered messages retain their frames, so other packets do not
  /// keep the session open.
  TimePoint progress_time_;
  uint64_t awaited_message_count_ = 0;
  /// Limits the packets of a client that is not a publisher.
  TokenBucket request_budget_;
  /// The index of each undelivered message that is not a frame or a gap of a subscription.
  last_mile::RingQueue<uint64_t> reply_indexes_;
  last_mile::SenderCounters reported_counters_;
  std::optional<Error> failure_;
  std::string token_;
  ClientKey client_key_;
  uint32_t admission_count_ = 0;
  uint32_t unanswered_probe_count_ = 0;
  /// From the `Hello`; 0 if it has none.
  uint64_t initial_bytes_per_second_ = 0;
  /// The start of `is_tunneled_`, or the latest arrival through the tunnel.
  TimePoint tunnel_use_time_;
  bool accepts_media_ = false;
  bool accepts_long_interval_ = false;
  bool is_tunneled_ = false;
  bool is_migrating_ = false;
  bool is_closed_ = false;
  SessionCarrier carrier_;
  /// Last, because its destruction uses the other members.
  NativeSession native_;
};

}  // namespace zephyr
