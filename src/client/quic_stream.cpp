#include "client/quic_stream.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "client/tunnel_client.h"
#include "client/udp_limit_detector.h"
#include "last_mile/media_session.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

using boost::system::error_code;
using last_mile::MediaSender;
using last_mile::probe_packet;

constexpr last_mile::ReceiverLimits receiver_limits{.max_message_bytes = max_frame_message_bytes,
                                                    .max_buffered_bytes = size_t{64} << 20};
/// After this much unexpected silence the client sends probes, which also tell the edge a new
/// address.
constexpr Duration probe_delay = MediaSender::keepalive_interval + 15ms;
constexpr Duration min_probe_interval = 30ms;
/// After this much it opens a tunnel. One lost keepalive stays below it.
constexpr Duration tunnel_delay = 2 * MediaSender::keepalive_interval + 30ms;

constexpr Duration max_probe_interval = 1s;

/// The state of a stream, which pending handlers keep alive after its destruction.
struct QuicStreamState : std::enable_shared_from_this<QuicStreamState> {
  QuicStreamState(boost::asio::io_context& context, const Clock& time_source,
                  const SocketAddress& edge, const QuicSocket::ConnectionFactory& create_connection,
                  Transport& transport, std::string tcp_address,
                  ByteStreamListener& stream_listener)
      : clock(time_source),
        tcp_transport(transport),
        address(std::move(tcp_address)),
        listener(&stream_listener),
        timer(context),
        socket(context, clock, edge, create_connection,
               std::bind_front(&QuicStreamState::handle_datagram, this)) {}

  void wait_for_input() {
    if (is_reading_paused || listener == nullptr || std::exchange(is_waiting_for_input, true)) {
      return;
    }
    socket.wait_for_input([self = shared_from_this()](const error_code& /*error*/) {
      self->is_waiting_for_input = false;
      if (self->listener != nullptr && !self->is_reading_paused) {
        self->socket.read_datagrams();
        self->run_iteration();
        self->wait_for_input();
      }
    });
  }

  void schedule_iteration() {
    if (!std::exchange(is_iteration_posted, true)) {
      boost::asio::post(timer.get_executor(), [self = shared_from_this()] {
        self->is_iteration_posted = false;
        self->run_iteration();
      });
    }
  }

  void set_timer(TimePoint time, TimePoint now) {
    if (time >= timer_time) {
      return;
    }
    timer_time = time;
    timer.expires_after(std::max(time, now) - now);
    timer.async_wait([self = shared_from_this()](const error_code& error) {
      if (!error) {
        self->timer_time = never;
        self->run_iteration();
      }
    });
  }

  void run_iteration() {
    last_mile::SecureConnection& connection = socket.get_connection();
    if (socket.take_refusal()) {
      is_refused = true;
    }
    if (!failure && !is_tunneled()) {
      failure = is_refused && session_token.empty() ? Error{"UDP refused"} : connection.get_error();
    }
    if (listener != nullptr && failure) {
      ByteStreamListener& last_listener = *listener;
      close_session();
      last_listener.handle_disconnect(*failure, clock.get_time());
    }
    if (listener != nullptr && !media && connection.is_established()) {
      media.emplace(connection.get_round_trip(), receiver_limits,
                    std::bind_front(&QuicStreamState::create_drop_notice, this));
      listener->handle_connect(clock.get_time());
    }
    if (listener == nullptr) {
      return;
    }
    const TimePoint now = clock.get_time();
    TimePoint wakeup_time = never;
    if (media) {
      queue_pending_output(now);
      wakeup_time = check_udp_limit(now);
      wakeup_time = std::min(wakeup_time, supervise_path(now));
      wakeup_time = std::min(
          wakeup_time, media->send_packets([&](ByteSpan packet) { send_packet(packet); }, now));
    }
    set_timer(std::min(wakeup_time, socket.flush_output(now)), now);
    if (connection.get_error() && !is_tunneled()) {
      schedule_iteration();
    }
    report_events(now);
  }

  void report_events(TimePoint now) {
    for (const MessageTraits& traits : std::exchange(dropped_frames, {})) {
      if (listener != nullptr) {
        listener->handle_frame_drop(traits, now);
      }
    }
    if (std::exchange(has_activity, false) && listener != nullptr) {
      listener->handle_activity(now);
    }
    if (std::exchange(has_silence, false) && listener != nullptr) {
      listener->handle_silence(now);
    }
  }

  void send_packet(ByteSpan packet) {
    if (is_tunneled()) {
      tunnel->send_packet(packet);
    } else {
      socket.send_packet(packet);
    }
  }

  /// Splits `pending` into its messages.
  void queue_pending_output(TimePoint now) {
    NativeMessageReader reader(pending.size());
    for (ByteSpan bytes = pending; !bytes.empty();) {
      const ByteSpan start = bytes;
      const NativeMessage message = get_value_or_throw(reader.read_message(bytes)).value();
      const bool is_bulk = message.type == NativeMessageType::segment;
      queue_message(
          {.traits = {.kind = is_bulk ? MessageKind::bulk : MessageKind::control},
           .body = create_message_body(to_bytes(start.first(start.size() - bytes.size())))},
          now);
    }
    pending.clear();
  }

  void queue_message(last_mile::OutgoingMessage message, TimePoint now) {
    queued_bytes += message.get_size();
    media->get_sender().add_message(std::move(message), now);
  }

  Bytes create_drop_notice(const last_mile::OutgoingMessage& dropped) {
    dropped_frames.push_back(dropped.traits);
    proto::native::ClientMessage message;
    message.mutable_dropped_frame();
    Bytes notice;
    append_control_message(notice, ChannelId{dropped.traits.channel}, message);
    return notice;
  }

  void handle_datagram(ByteSpan payload, TimePoint arrival_time) {
    if (std::ranges::equal(payload, probe_packet)) {
      has_echo = true;
      limit_detector.record_echo();
      // A session that stays in its tunnel is alive only if the tunnel is.
      if (!is_tunneled() || !limit_detector.is_limited()) {
        has_activity = true;
        receive_time = arrival_time;
      }
    } else if (std::ranges::equal(payload, last_mile::alarm_packet)) {
      alarm_time = std::min(alarm_time, arrival_time - probe_delay);
    } else {
      if (const std::optional<last_mile::DataPacket> packet =
              last_mile::parse_data_packet(payload)) {
        limit_detector.record_packet(packet->number);
      }
      handle_packet(payload, arrival_time);
    }
  }

  void handle_packet(ByteSpan packet, TimePoint arrival_time) {
    if (!media || failure) {
      return;
    }
    // An edge that receives nothing keeps sending keepalives, but no feedback.
    has_activity |= alarm_time == never || is_tunneled() || last_mile::is_feedback_packet(packet);
    receive_time = arrival_time;
    if (!last_mile::is_feedback_packet(packet)) {
      announced_silence_end = arrival_time + (last_mile::announces_long_interval(packet)
                                                  ? MediaSender::long_keepalive_interval -
                                                        MediaSender::keepalive_interval
                                                  : Duration());
    }
    const Result<void> result = media->handle_packet(
        packet, arrival_time, [&](ByteSpan message) { deliver_message(message, arrival_time); });
    if (!result) {
      failure = result.error();
    }
  }

  void deliver_message(ByteSpan message, TimePoint arrival_time) {
    if (message.front() == std::to_underlying(NativeMessageType::frame)) {
      keepalive_end_time = arrival_time + MediaSender::keepalive_duration / 2;
    } else if (session_token.empty() && message.size() >= sizeof(NativeHeader)) {
      const auto status =
          parse_message<proto::native::EdgeMessage>(message.subspan(sizeof(NativeHeader)));
      session_token = status ? status->edge_status().session_token() : "";
      echoes_every_probe = status && status->edge_status().has_resumption_ticket();
    }
    if (listener != nullptr) {
      listener->handle_bytes(message, clock.get_time());
    }
  }

  /// Since when a packet from the edge has been due; `never` if none is.
  [[nodiscard]] TimePoint find_silence_start() const {
    const MediaSender& sender = media->get_sender();
    const TimePoint unanswered_time = sender.get_unanswered_time();
    const TimePoint answer_time =
        unanswered_time == never
            ? never
            : std::max(unanswered_time + sender.get_round_trip(), receive_time);
    return std::min(
        {receive_time < keepalive_end_time ? std::max(receive_time, announced_silence_end) : never,
         answer_time, alarm_time});
  }

  /// Opens the tunnel if UDP is limited. Returns when to call again.
  TimePoint check_udp_limit(TimePoint now) {
    if (!echoes_every_probe || is_reading_paused) {
      return never;
    }
    const MediaSender& sender = media->get_sender();
    limit_detector.record_uplink(sender.get_counters().sent_packets,
                                 sender.get_counters().lost_packets);
    if (limit_detector.advance_time(sender.get_round_trip(), now)) {
      for (size_t count = 0; count < UdpLimitDetector::burst_probe_count; ++count) {
        socket.get_connection().send_datagram({}, probe_packet, now);
      }
    }
    if (limit_detector.is_limited() && !tunnel) {
      open_tunnel();
    }
    return limit_detector.get_next_wakeup();
  }

  /// Probes a silent path, and opens and closes the tunnel. Returns when to call again.
  TimePoint supervise_path(TimePoint now) {
    if (now >= tunnel_retry_time) {
      tunnel_retry_time = never;
      tunnel.reset();
    }
    if (std::exchange(has_echo, false) && !limit_detector.is_limited()) {
      is_refused = false;
      alarm_time = never;
      if (is_tunneled()) {
        media->get_sender().reset_path(/*is_reliable=*/false);
      }
      tunnel.reset();
      echo_time = now;
    }
    const TimePoint start_time = std::max(find_silence_start(), echo_time);
    if (is_reading_paused || (!tunnel && !is_refused && start_time == never)) {
      return never;
    }
    if (!tunnel && !is_refused && now < start_time + probe_delay) {
      return start_time + probe_delay;
    }
    if (socket.has_pending_input()) {
      return now + 1ms;
    }
    if (!tunnel && !session_token.empty() && (is_refused || now >= start_time + tunnel_delay)) {
      open_tunnel();
      has_silence = true;
    }
    // The interval grows, so that probes do not add to the load of an edge that is behind.
    const Duration interval =
        is_tunneled() ? max_probe_interval
                      : std::clamp(probe_time - std::min(start_time, probe_time) - probe_delay,
                                   min_probe_interval, max_probe_interval / 4);
    if (now < probe_time + interval) {
      return tunnel || start_time == never || session_token.empty()
                 ? probe_time + interval
                 : std::min(probe_time + interval, start_time + tunnel_delay);
    }
    probe_time = now;
    socket.get_connection().send_datagram(probe_packet, last_mile::probe_padding, now);
    return now + min_probe_interval;
  }

  void open_tunnel() {
    tunnel_retry_time = never;
    tunnel.emplace(
        tcp_transport, address, session_token,
        TunnelClient::Callbacks{
            .handle_start = [this] { media->get_sender().reset_path(/*is_reliable=*/true); },
            .handle_packet =
                [this](ByteSpan packet, TimePoint now) {
                  schedule_iteration();
                  handle_packet(packet, now);
                },
            .handle_failure =
                [this](const Error& error) {
                  if (error.is_temporary && !is_refused && !limit_detector.is_limited()) {
                    tunnel_retry_time = clock.get_time() + tunnel_delay;
                  } else {
                    failure = error;
                  }
                  schedule_iteration();
                }});
  }

  [[nodiscard]] bool is_tunneled() const { return tunnel && tunnel->is_started(); }

  void set_reading_paused(bool is_paused) {
    if (std::exchange(is_reading_paused, is_paused) && !is_paused) {
      echo_time = clock.get_time();
      wait_for_input();
    }
    if (tunnel) {
      tunnel->get_stream().set_reading_paused(is_paused);
    }
  }

  void close_session() {
    if (std::exchange(listener, nullptr) == nullptr) {
      return;
    }
    timer.cancel();
    socket.cancel_wait();
    tunnel.reset();
    socket.get_connection().close_connection("the client has left", clock.get_time());
    socket.flush_output(clock.get_time());
  }

  const Clock& clock;
  Transport& tcp_transport;
  std::string address;
  ByteStreamListener* listener;
  boost::asio::steady_timer timer;
  TimePoint timer_time = never;
  QuicSocket socket;
  std::optional<last_mile::MediaSession> media;
  std::optional<TunnelClient> tunnel;
  UdpLimitDetector limit_detector;
  std::string session_token;
  std::optional<Error> failure;
  /// Whole messages from `prepare_output`.
  Bytes pending;
  uint64_t queued_bytes = 0;
  std::vector<MessageTraits> dropped_frames;
  TimePoint receive_time;
  /// The edge sends keepalives at least until then.
  TimePoint keepalive_end_time = TimePoint::min();
  /// The silence up to this time does not count, because the edge has announced it.
  TimePoint announced_silence_end;
  TimePoint probe_time;
  /// Set while `tunnel` has failed without reaching the edge, as while the device has no address.
  /// That says nothing about the session.
  TimePoint tunnel_retry_time = never;
  /// An alarm counts as silence since this time.
  TimePoint alarm_time = never;
  /// When QUIC last proved to work in both directions.
  TimePoint echo_time;
  /// Edges that issue no tickets answer a burst of probes with fewer echoes.
  bool echoes_every_probe = false;
  bool has_echo = false;
  bool has_activity = false;
  bool has_silence = false;
  bool is_refused = false;
  bool is_reading_paused = false;
  bool is_waiting_for_input = false;
  bool is_iteration_posted = false;
};

class SessionStream final : public QuicStream {
 public:
  explicit SessionStream(std::shared_ptr<QuicStreamState> state) : state_(std::move(state)) {
    state_->schedule_iteration();
    state_->wait_for_input();
  }
  SessionStream(const SessionStream&) = delete;
  SessionStream& operator=(const SessionStream&) = delete;
  ~SessionStream() override { state_->close_session(); }

  Bytes& prepare_output() override {
    state_->schedule_iteration();
    return state_->pending;
  }

  void send_frame(Bytes message, const MessageTraits& traits) override {
    const TimePoint now = state_->clock.get_time();
    state_->schedule_iteration();
    state_->queue_pending_output(now);
    state_->queue_message({.traits = traits, .body = create_message_body(std::move(message))}, now);
  }

  [[nodiscard]] std::optional<PathEstimate> estimate_path(TimePoint now) override {
    return state_->media->get_sender().estimate_path(now);
  }

  void probe_rate(double bits_per_second) override {
    state_->schedule_iteration();
    state_->media->get_sender().probe_rate(bits_per_second);
  }

  [[nodiscard]] uint64_t get_appended_bytes() const override {
    return state_->queued_bytes + state_->pending.size();
  }

  [[nodiscard]] uint64_t get_written_bytes() const override {
    const last_mile::SendQueue& queue = state_->media->get_sender().get_queue();
    const uint64_t unsent_bytes = queue.get_unsent_bytes(last_mile::Lane::live) +
                                  queue.get_unsent_bytes(last_mile::Lane::bulk);
    return state_->queued_bytes - std::min(unsent_bytes, state_->queued_bytes);
  }

  void probe_path() override {
    state_->probe_time = {};
    state_->schedule_iteration();
  }

  [[nodiscard]] bool has_pending_input() override {
    return state_->socket.has_pending_input() ||
           (state_->tunnel && state_->tunnel->get_stream().has_pending_input());
  }

  void set_reading_paused(bool is_paused) override { state_->set_reading_paused(is_paused); }

  [[nodiscard]] const std::optional<Digest>& get_certificate_hash() const override {
    return state_->socket.get_certificate_hash();
  }

  [[nodiscard]] bool has_received_input() const override {
    return state_->socket.has_received_input();
  }

 private:
  std::shared_ptr<QuicStreamState> state_;
};

}  // namespace

std::unique_ptr<QuicStream> open_quic_stream(boost::asio::io_context& context, const Clock& clock,
                                             const SocketAddress& edge,
                                             const QuicSocket::ConnectionFactory& create_connection,
                                             Transport& tcp_transport, const std::string& address,
                                             ByteStreamListener& listener) {
  return std::make_unique<SessionStream>(std::make_shared<QuicStreamState>(
      context, clock, edge, create_connection, tcp_transport, address, listener));
}

}  // namespace zephyr
