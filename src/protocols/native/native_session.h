#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "edge/worker.h"
#include "protocols/native/native_viewer_channel.h"

namespace zephyr {

/// The part of the handshake that depends on the transport.
class NativeTransport {
 public:
  virtual ~NativeTransport() = default;

  /// An error closes the connection.
  virtual Result<void> handle_hello(const proto::native::Hello& hello,
                                    proto::native::EdgeStatus& reply) = 0;
  /// Returns false unless the connection is a tunnel.
  virtual bool try_forward_packet(ByteSpan /*packet*/, TimePoint /*arrival_time*/) { return false; }
  /// For `Pong.downlink_bytes_per_second`; 0 if it is unknown.
  [[nodiscard]] virtual uint64_t get_downlink_bytes_per_second() const { return 0; }
  /// A TLS client is sent only to TLS addresses.
  [[nodiscard]] virtual bool is_tls() const = 0;
};

/// The edge's side of the native protocol for one connection; see
/// docs/internals/native-protocol.md.
class NativeSession {
 public:
  static constexpr size_t max_control_bytes = size_t{16} << 10;

  /// `target`, `carrier`, `transport` and `connection`, which buffers what `carrier` sends, outlive
  /// the session. With a `transport` and no `connection`, replay is refused.
  NativeSession(Worker& worker, WriteTarget& target, NativeCarrier& carrier,
                Connection* connection = nullptr, NativeTransport* transport = nullptr);
  ~NativeSession();

  /// After an error, which has been sent to the client, the caller closes the connection.
  Result<void> handle_bytes(ByteSpan bytes, TimePoint arrival_time);
  /// Tells the client if the edge has become available or unavailable.
  void report_status_change();
  /// See `Subscription::record_dropped_frame`.
  void record_dropped_frame(ChannelId channel, const FramePosition& position);

  [[nodiscard]] bool has_completed_handshake() const { return has_completed_handshake_; }
  /// A publisher has been accepted on this connection, so media may arrive.
  [[nodiscard]] bool has_published() const { return has_published_; }

 private:
  class PublisherChannel;

  struct PlayGrant {
    std::string grant;
    TimePoint renewal_time;
  };

  struct ReplayRequest {
    RequestHandle queue_entry;
    RequestHandle storage_request;
  };

  /// Starts loading the state of the publishers of the first messages in `bytes`. Returns the
  /// number of those messages.
  size_t prefetch_publishers(ByteSpan bytes) const;
  Result<void> handle_message(const NativeMessage& message, TimePoint arrival_time);
  Result<void> handle_connection_control(const proto::native::ClientMessage& message);
  /// An error closes only `channel`.
  std::expected<void, PublisherClosed> handle_channel_control(
      ChannelId channel, const proto::native::ClientMessage& message);

  std::expected<void, PublisherClosed> open_viewer(ChannelId channel,
                                                   const proto::native::Subscribe& request);
  /// Does nothing if `credential` yields no grant; see `ViewerAuthorizer::create_play_grant`.
  void send_play_grant(ChannelId channel, const StreamName& name, std::string_view credential);
  void renew_play_grants();
  /// Returns the channel's publisher, opening it if `channel` is new.
  std::expected<Publication*, PublisherClosed> acquire_publication(ChannelId channel,
                                                                   std::string_view stream,
                                                                   std::string_view token,
                                                                   bool has_ticket);
  std::expected<void, PublisherClosed> start_request(ChannelId channel,
                                                     const proto::native::ClientMessage& message);
  /// Validates a message that opens `channel`.
  std::expected<StreamName, PublisherClosed> validate_opening(ChannelId channel,
                                                              std::string_view stream);

  void send_listing(ChannelId channel, const StreamName& name, std::string_view token,
                    SegmentsListed listing);
  void send_control(ChannelId channel, const proto::native::EdgeMessage& message);
  void send_status(proto::native::EdgeStatus status = {});
  [[nodiscard]] bool is_edge_unavailable() const;
  [[nodiscard]] std::string find_alternate_address() const;
  void send_closed(ChannelId channel, CloseReason reason, const std::string& detail);
  void remove_channel(ChannelId channel);

  Worker& worker_;
  WriteTarget& target_;
  NativeCarrier& carrier_;
  Connection* connection_;
  NativeTransport* transport_;
  NativeMessageReader reader_;
  size_t partial_message_bytes_ = 0;
  bool has_completed_handshake_ = false;
  bool is_tunnel_ = false;
  bool has_published_ = false;
  bool has_reported_unavailability_ = false;
  TimePoint last_status_time_;
  ChannelId last_opened_channel_ = connection_channel;

  absl::flat_hash_map<ChannelId, std::unique_ptr<NativeViewerChannel>> viewers_;
  /// The latest grant of each viewer that needs one.
  absl::btree_map<ChannelId, PlayGrant> play_grants_;
  ChannelId last_checked_grant_ = connection_channel;
  absl::flat_hash_map<ChannelId, std::unique_ptr<PublisherChannel>> publishers_;
  absl::flat_hash_map<ChannelId, ReplayRequest> requests_;
};

}  // namespace zephyr
