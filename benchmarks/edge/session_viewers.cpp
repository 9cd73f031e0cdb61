#include <sys/epoll.h>

#include <list>
#include <random>

#include "base/timer_queue.h"
#include "last_mile/media_session.h"
#include "last_mile/resumed_connection.h"
#include "net/udp_socket.h"
#include "protocols/quic/server_cipher.h"
#include "protocols/quic/web_transport_application.h"
#include "viewer_group.h"
#include "wire/common_codec.h"
#include "wire/native_codec.h"

namespace zephyr {
namespace {

/// As the client library.
constexpr Duration session_ping_interval = 4s;
constexpr Duration refusal_retry_delay = 500ms;
constexpr last_mile::ReceiverLimits session_limits{.max_message_bytes = max_frame_message_bytes,
                                                   .max_buffered_bytes = size_t{64} << 20};
/// The HTTP datagrams of the session on stream 0.
constexpr std::array<uint8_t, 1> web_transport_prefix{0};
/// The edge decodes no field section, so the request is a HEADERS frame without fields.
constexpr std::array<uint8_t, 4> web_transport_request{0x01, 2, 0, 0};

/// What the viewers of one thread share.
struct SessionContext {
  SocketAddress server;
  SessionViewerOptions options;
  FrameChecker& checker;
  Clock clock{};
  std::mt19937_64 random{generate_random_uint64()};
  /// By stream: follows the last frame of the interval that any viewer has had.
  std::map<std::string, uint64_t> end_sequences;
  /// Without the subscriptions that are open.
  AdmittedTotals totals;

  bool draw_loss() {
    return options.loss_percent > 0 &&
           std::bernoulli_distribution(options.loss_percent / 100)(random);
  }
};

class SessionViewer final : private last_mile::QuicListener {
 public:
  SessionViewer(SessionContext& context, std::string stream)
      : context_(context),
        stream_(std::move(stream)),
        socket_(get_value_or_throw(SocketAddress::resolve("0.0.0.0:0"))),
        path_{socket_.get_local_address(), context.server},
        connection_(std::make_unique<last_mile::QuicConnection>(
            static_cast<QuicListener&>(*this), path_,
            context.options.uses_web_transport
                ? std::span<const std::string_view>(&http3_protocol, 1)
                : last_mile::native_quic_protocols,
            context.clock.get_time())) {}

  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }

  void read_datagrams() {
    socket_.receive_trains([this](const DatagramTrain& train) {
      arrival_time_ = context_.clock.convert_kernel_timestamp(train.kernel_timestamp);
      train.for_each_datagram([this](ByteSpan bytes) { receive_datagram(bytes); });
    });
  }

  /// Sends what is due, and returns when to call again.
  TimePoint send_output(TimePoint now) {
    TimePoint wakeup_time = never;
    if (media_) {
      send_due_requests(now);
      wakeup_time = media_->send_packets([&](ByteSpan packet) { send_packet(packet, now); }, now);
    }
    wakeup_time =
        std::min({wakeup_time, ping_time_, subscribe_time_, connection_->advance_time(now),
                  handshake_ ? handshake_->advance_time(now) : never});
    socket_.flush_datagrams();
    return wakeup_time;
  }

  void add_totals(AdmittedTotals& totals) const {
    totals.viewer_count += has_had_frame_ && !connection_->get_error() ? 1 : 0;
    if (first_sequence_) {
      totals.expected_frame_count += *stream_end_sequence_ - *first_sequence_;
    }
  }

  TimePoint timer_time = never;

 private:
  void send_udp_datagram(const last_mile::QuicPath& /*path*/, ByteSpan bytes) override {
    if (!context_.draw_loss()) {
      socket_.queue_datagram(path_.remote, bytes);
    }
  }

  void handle_datagram(ByteSpan payload) override {
    handle_packet(payload.subspan(web_transport_prefix.size()));
  }

  void receive_datagram(ByteSpan bytes) {
    if (context_.draw_loss()) {
      return;
    }
    if (direct_ && direct_->is_addressed(bytes)) {
      std::array<uint8_t, last_mile::max_packet_bytes> buffer;
      if (const std::optional<ByteSpan> packet = direct_->open_packet(bytes, buffer)) {
        handshake_.reset();
        handle_packet(*packet);
      }
      return;
    }
    connection_->receive_udp_datagram(path_, bytes, arrival_time_);
    if (handshake_) {
      handshake_->receive_udp_datagram(path_, bytes, arrival_time_);
    }
    if (!media_ && connection_->is_established()) {
      start_session();
    }
  }

  void start_session() {
    media_.emplace(connection_->get_round_trip(), session_limits, nullptr);
    if (context_.options.uses_web_transport) {
      auto& quic = dynamic_cast<last_mile::QuicConnection&>(*connection_);
      quic.write_stream(quic.open_stream(/*is_bidirectional=*/true).value(),
                        to_bytes(web_transport_request), /*is_final=*/false);
    } else {
      direct_.emplace(connection_->export_secret(), connection_->get_first_server_id(),
                      /*is_server=*/false, create_server_cipher);
      connection_->advance_time(arrival_time_);
      handshake_ = last_mile::try_detach_connection(connection_, *this, /*is_server=*/false);
    }
    proto::native::ClientMessage message;
    message.mutable_hello()->set_version(native_protocol_version);
    message.mutable_hello()->set_accepts_long_interval(true);
    send_control(connection_channel, message);
    ping_time_ = subscribe_time_ = arrival_time_;
  }

  void send_packet(ByteSpan packet, TimePoint now) {
    if (!direct_) {
      connection_->send_datagram(web_transport_prefix, packet, now);
    } else if (!context_.draw_loss()) {
      direct_->seal_packet(
          packet, socket_.allocate_datagram(
                      path_.remote, packet.size() + last_mile::DirectChannel::overhead_bytes));
    }
  }

  void send_control(ChannelId channel, const proto::native::ClientMessage& message) {
    Bytes bytes;
    append_control_message(bytes, channel, message);
    media_->get_sender().add_message({.body = create_message_body(std::move(bytes))},
                                     arrival_time_);
  }

  void send_due_requests(TimePoint now) {
    if (now >= ping_time_) {
      ping_time_ = now + session_ping_interval;
      proto::native::ClientMessage message;
      message.mutable_ping();
      send_control(connection_channel, message);
    }
    if (now >= subscribe_time_) {
      change_subscription(now);
    }
  }

  void change_subscription(TimePoint now) {
    const SessionViewerOptions& options = context_.options;
    proto::native::ClientMessage message;
    if (channel_ != connection_channel) {
      message.mutable_close();
      send_control(channel_, message);
    }
    if (first_sequence_) {
      context_.totals.expected_frame_count += end_sequence_ - *first_sequence_;
    }
    if (first_sequence_ && options.mean_watch_s > 0) {
      stream_ = options.streams[context_.random() % options.streams.size()];
    }
    first_sequence_.reset();
    position_ = {};
    stream_end_sequence_ = &context_.end_sequences[stream_];
    channel_ = ChannelId{std::to_underlying(channel_) + 1};
    message.mutable_subscribe()->set_stream(stream_);
    message.mutable_subscribe()->set_is_adaptive(true);
    message.mutable_subscribe()->set_uses_fast_start(options.mean_watch_s > 0);
    send_control(channel_, message);
    subscribe_time_ = never;
    if (options.mean_watch_s > 0) {
      subscribe_time_ =
          now +
          from_seconds(std::exponential_distribution(1 / options.mean_watch_s)(context_.random));
    }
  }

  void handle_packet(ByteSpan packet) {
    if (media_ && !std::ranges::equal(packet, last_mile::alarm_packet)) {
      get_value_or_throw(media_->handle_packet(packet, arrival_time_, [this](ByteSpan message) {
        handle_message(split_native_message(message));
      }));
    }
  }

  void handle_message(const NativeMessage& message) {
    if (message.channel != channel_) {
      return;
    }
    if (message.type == NativeMessageType::control) {
      if (parse_message<proto::native::EdgeMessage>(message.body).value().has_closed()) {
        subscribe_time_ = arrival_time_ + refusal_retry_delay;
      }
      return;
    }
    const Frame frame =
        get_value_or_throw(parse_delivered_frame(SharedBytes(nullptr, message.body)));
    const bool is_decode_only = message.type == NativeMessageType::decode_only_frame;
    check_native_frame(context_.checker, position_, frame, is_decode_only);
    if (!is_decode_only && frame.media.payload.size() > FrameStamp::size) {
      count_frame(frame);
    }
  }

  void count_frame(const Frame& frame) {
    const MeasuredInterval& interval = context_.checker.get_interval();
    const TimePoint send_time = FrameStamp::read_from(frame.media.payload.get_span()).send_time;
    if (send_time >= interval.end_time.load()) {
      return;
    }
    if (!first_sequence_) {
      first_sequence_ = end_sequence_ = frame.sequence.value;
      is_decodable_ = true;
      context_.totals.swipe_count += has_had_frame_ && interval.contains(send_time) ? 1 : 0;
      has_had_frame_ = true;
    }
    is_decodable_ =
        frame.media.is_keyframe || (is_decodable_ && frame.sequence.value == end_sequence_);
    context_.totals.decodable_frame_count += is_decodable_ ? 1 : 0;
    end_sequence_ = frame.sequence.value + 1;
    *stream_end_sequence_ = std::max(*stream_end_sequence_, end_sequence_);
  }

  SessionContext& context_;
  std::string stream_;
  UdpSocket socket_;
  last_mile::QuicPath path_;
  std::unique_ptr<last_mile::SecureConnection> connection_;
  std::unique_ptr<last_mile::SecureConnection> handshake_;
  std::optional<last_mile::DirectChannel> direct_;
  std::optional<last_mile::MediaSession> media_;
  TimePoint arrival_time_;
  TimePoint ping_time_ = never;
  TimePoint subscribe_time_ = never;
  ChannelId channel_ = connection_channel;
  FrameChecker::Position position_{};
  /// Of the current subscription.
  std::optional<uint64_t> first_sequence_;
  uint64_t end_sequence_ = 0;
  uint64_t* stream_end_sequence_ = nullptr;
  bool is_decodable_ = false;
  bool has_had_frame_ = false;
};

class SessionViewerGroup final : public ViewerGroup {
 public:
  SessionViewerGroup(const SocketAddress& server, SessionViewerOptions options,
                     FrameChecker& checker)
      : context_{server, std::move(options), checker} {}

  /// A viewer subscribes again after a refusal, which shows as missing frames.
  bool add_viewer(const std::string& stream) override {
    SessionViewer& viewer = viewers_.emplace_back(context_, stream);
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &viewer}};
    epoll_ctl(epoll_.get_value(), EPOLL_CTL_ADD, viewer.get_descriptor(), &event);
    send_output(viewer);
    return true;
  }

  void remove_newest_viewer() override {
    timers_.cancel_timer(viewers_.back().timer_time, &viewers_.back());
    viewers_.pop_back();
  }

  void poll_viewers() override {
    std::array<epoll_event, 4096> events;
    const int count = epoll_wait(epoll_.get_value(), events.data(), events.size(), 0);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      auto& viewer = *static_cast<SessionViewer*>(event.data.ptr);
      viewer.read_datagrams();
      send_output(viewer);
    }
    const TimePoint now = context_.clock.get_time();
    while (const auto timer = timers_.pop_due_timer(now)) {
      timer->key->timer_time = never;
      send_output(*timer->key);
    }
  }

  [[nodiscard]] AdmittedTotals count_admitted_frames() const override {
    AdmittedTotals totals = context_.totals;
    for (const SessionViewer& viewer : viewers_) {
      viewer.add_totals(totals);
    }
    return totals;
  }

 private:
  void send_output(SessionViewer& viewer) {
    const TimePoint now = context_.clock.get_time();
    if (const TimePoint time = viewer.send_output(now); time < viewer.timer_time) {
      timers_.move_timer(viewer.timer_time, std::max(time, now + 1us), &viewer);
    }
  }

  SessionContext context_;
  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::list<SessionViewer> viewers_;
  TimerQueue<SessionViewer*> timers_;
};

}  // namespace

std::unique_ptr<ViewerGroup> create_session_viewers(const SocketAddress& server,
                                                    SessionViewerOptions options,
                                                    FrameChecker& checker) {
  return std::make_unique<SessionViewerGroup>(server, std::move(options), checker);
}

}  // namespace zephyr
