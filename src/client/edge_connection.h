#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/access_monitor.h"
#include "client/edge_clock.h"
#include "client/uplink.h"
#include "client/uplink_allocator.h"

namespace zephyr {

struct ConnectionConfig {
  /// The edge has failed after this much silence, plus the round trip, if the access link works.
  /// A silence of the edge that ended within the last second counts toward it. Heartbeats shorten a
  /// long round trip's share.
  Duration silence_timeout = 250ms;
  /// The same while no other edge replies either, as when the radio has stalled.
  Duration access_stall_timeout = 3s;
  /// A connection that has been silent for this long sends a ping, which a live edge answers.
  Duration idle_ping_delay = 70ms;
  /// The same after media. It exceeds the write interval of a loaded edge, which a ping and a pong
  /// in every interval would cost as much as the media.
  Duration media_ping_delay = 140ms;
  /// The period of clock samples, in which each bound relaxes by 2 ms. The pings also tell the edge
  /// that the client exists.
  Duration clock_ping_interval = 4s;
  /// For the TCP and TLS handshakes together. `EdgeSelector` tries other edges much earlier.
  Duration connect_timeout = 2500ms;
};

/// Replay has its own connections, which are always TCP.
enum class ConnectionUse : uint8_t { live, replay };

/// Receives the events of one channel. A callback may destroy its own channel.
class ChannelListener {
 public:
  virtual ~ChannelListener() = default;

  virtual void handle_control(const proto::native::EdgeMessage& message, TimePoint now) = 0;
  /// A frame or a segment chunk. An error fails the connection.
  virtual Result<void> handle_data(const NativeMessage& message, TimePoint /*now*/) {
    return make_error("unexpected message of type {}", std::to_underlying(message.type));
  }
  /// The `Uplink` has dropped a frame of this channel.
  virtual void handle_frame_drop(const MessageTraits& /*traits*/, TimePoint /*now*/) {}
  /// The edge has been silent since `start_time`, when another one was probed, although the access
  /// link works. Its failure is likely to follow.
  virtual void handle_edge_silence(TimePoint /*start_time*/, TimePoint /*now*/) {}
  /// The connection is dead; no other event follows.
  virtual void handle_edge_failure(const Error& error, TimePoint now) = 0;
  /// The edge is isolated or draining. Repeated while that lasts. `alternate_address` may be empty.
  virtual void handle_edge_unavailable(const std::string& /*alternate_address*/,
                                       TimePoint /*now*/) {}
};

/// One connection to an edge: channel dispatch, clock samples and failure detection.
class EdgeConnection final : private ByteStreamListener {
 public:
  /// What the connections to one address know about it.
  struct Health {
    std::optional<TimePoint> failure_time;
    uint32_t consecutive_failure_count = 0;
    TimePoint last_receive_time = TimePoint::min();
    /// When a connection last completed its handshake.
    TimePoint last_connect_time = TimePoint::min();
    /// The same for a step of a TLS connection's handshakes.
    TimePoint last_tcp_handshake_time = TimePoint::min();
    /// Of the latest connection that has measured it; 0 before.
    Duration round_trip{};
    /// If the last failure was silence: when the probes of other edges started.
    std::optional<TimePoint> probe_start_time;
    /// From the latest session that got a ticket.
    std::optional<ResumptionState> resumption;
  };

  EdgeConnection(Transport& transport, const std::string& address, const ConnectionConfig& config,
                 Health& health, AccessMonitor& access_monitor, TimePoint now,
                 ConnectionUse use = ConnectionUse::live,
                 const ResumptionState* resumption = nullptr);

  ChannelId add_channel(ChannelListener& listener);
  void remove_channel(ChannelId channel);
  /// Moves the listener of `channel`, which has sent nothing, to a new id.
  ChannelId renew_channel(ChannelId channel);

  void advance_time(TimePoint now);

  /// Sends a ping unless one is unanswered.
  void request_reply(TimePoint now);

  /// Takes a clock sample early, because the uncertainty of the clock has cost a frame. An earlier
  /// sample may have waited in a queue that has drained since.
  void refine_clock(TimePoint now);

  /// Sends one window of padding on a new TCP connection with a long round trip, at most twice. Its
  /// acknowledgement doubles the window, which saves the first keyframe a round trip of slow start.
  void widen_tcp_window(TimePoint now);

  /// A paused connection does not judge silence.
  void set_reading_paused(bool is_paused, TimePoint now);

  [[nodiscard]] ByteStream& get_stream() { return *stream_; }
  /// Requires a message from the edge, which settles the transport.
  [[nodiscard]] Uplink& get_uplink(TimePoint now);
  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }
  /// When bytes of media or of an incomplete message last arrived. Pongs do not count.
  [[nodiscard]] TimePoint get_last_transfer_time() const { return last_transfer_time_; }
  /// As of the edge's last status; not positive unless the edge is draining.
  [[nodiscard]] Duration get_remaining_drain_time() const {
    return Duration(edge_status_.remaining_drain_us());
  }
  [[nodiscard]] UplinkAllocator& get_uplink_allocator() { return uplink_allocator_; }
  [[nodiscard]] const EdgeClock& get_clock() const { return clock_; }
  [[nodiscard]] size_t get_channel_count() const { return channels_.size(); }
  [[nodiscard]] ConnectionUse get_use() const { return use_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  /// True from an overdue reply until the next input or the failure.
  [[nodiscard]] bool is_suspected() const { return suspicion_.has_value(); }
  /// True once the connection has had no channel for long enough to be closed.
  [[nodiscard]] bool is_expired(TimePoint now) const;

 private:
  struct Suspicion {
    TimePoint start_time;
    TimePoint next_probe_time;
    /// Set once another connection has shown that the access link works: by when a live edge
    /// replies.
    std::optional<TimePoint> reply_deadline;
    /// The edge has missed `reply_deadline`, so the silence is its own.
    bool is_confirmed = false;
  };

  void handle_tcp_handshake() override;
  void handle_connect(TimePoint now) override;
  void handle_frame_drop(const MessageTraits& traits, TimePoint now) override;
  void handle_bytes(ByteSpan bytes, TimePoint now) override;
  void handle_disconnect(const Error& error, TimePoint now) override;
  void handle_activity(TimePoint now) override;
  void handle_silence(TimePoint now) override;

  /// Probes other edges once the unanswered ping is overdue. Returns true if the edge has failed.
  bool check_silence(Duration ping_delay, TimePoint now);
  void confirm_access(TimePoint now);
  /// Requires a completed handshake.
  [[nodiscard]] Duration get_round_trip() const;
  Result<void> dispatch_message(const NativeMessage& message, TimePoint now);
  Result<void> handle_connection_control(const proto::native::EdgeMessage& message, TimePoint now);
  void update_resumption_round_trip();
  void store_ticket(const proto::native::ResumptionTicket& ticket);
  void send_ping(TimePoint now);
  /// Calls `callback` for each channel in id order; it may remove channels.
  void visit_channels(const auto& callback);

  std::string address_;
  ConnectionConfig config_;
  Health& health_;
  AccessMonitor& access_monitor_;
  ConnectionUse use_;
  std::unique_ptr<ByteStream> stream_;
  NativeMessageReader reader_;
  EdgeClock clock_;
  /// Null until a publisher needs it.
  std::unique_ptr<Uplink> uplink_;
  UplinkAllocator uplink_allocator_;
  proto::native::EdgeStatus edge_status_;
  absl::flat_hash_map<ChannelId, ChannelListener*> channels_;
  uint32_t last_channel_id_ = 0;
  uint32_t pong_count_ = 0;
  uint32_t padded_window_count_ = 0;

  TimePoint open_time_;
  TimePoint last_use_time_;
  TimePoint last_receive_time_;
  TimePoint last_transfer_time_ = TimePoint::min();
  TimePoint last_ping_time_;
  TimePoint last_heartbeat_time_ = TimePoint::min();
  TimePoint next_padding_time_ = TimePoint::min();
  /// Set while the last input belongs to a regular series of heartbeats: when the next is overdue.
  TimePoint heartbeat_deadline_ = never;
  /// The first ping since `last_receive_time_`.
  std::optional<TimePoint> unanswered_ping_time_;
  std::optional<Suspicion> suspicion_;
  /// The length and the end of the last confirmed silence.
  Duration last_outage_{};
  TimePoint last_outage_end_ = TimePoint::min();
  std::optional<Duration> handshake_duration_;
  /// Media has arrived since the last pong.
  bool is_media_flowing_ = false;
  /// The last heartbeat has followed its predecessor within the usual interval.
  bool was_heartbeat_regular_ = false;
  /// A channel was opened since the last tick, although it may be closed again.
  bool has_new_channel_ = false;
  /// `widen_tcp_window` waits for the handshake.
  bool needs_wider_window_ = false;
  bool is_reading_paused_ = false;
  bool has_failed_ = false;
};

}  // namespace zephyr
