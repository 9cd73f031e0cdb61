#include "protocols/quic/quic_session.h"

#include <spdlog/spdlog.h>

#include "edge/client_log.h"
#include "edge/exception_guard.h"
#include "last_mile/resumed_connection.h"
#include "protocols/quic/server_cipher.h"
#include "wire/native_early_data.h"

namespace zephyr {
namespace {

using last_mile::PacketType;
using last_mile::probe_packet;
using last_mile::QuicConnectionId;
using last_mile::QuicPath;

constexpr last_mile::ReceiverLimits viewer_limits{
    .max_message_bytes = NativeSession::max_control_bytes + sizeof(NativeHeader),
    .max_buffered_bytes = size_t{256} << 10};
constexpr last_mile::ReceiverLimits publisher_limits{.max_message_bytes = max_frame_message_bytes,
                                                     .max_buffered_bytes = size_t{32} << 20};
/// Clients ping at least every 4 s.
constexpr Duration client_silence_timeout = 10s;
/// A client with more undelivered messages does not read.
constexpr size_t max_queued_message_count = size_t{1} << 16;
/// Further requests are not read. The first term, a reply for each channel of a connection, has the
/// role of a TCP socket's buffers.
constexpr size_t max_unread_reply_count = 4096 + 256;
/// 200 packets of requests per second, after a burst that subscribes to every channel.
constexpr Duration request_packet_cost = 5ms;
constexpr Duration max_request_debt = 1500 * request_packet_cost;
constexpr Duration echo_allowance = 80ms;
/// Beyond the round trip, without feedback.
constexpr Duration alarm_delay = 200ms;

}  // namespace

QuicSession::QuicSession(QuicEndpoint& endpoint, QuicPort& port, QuicConnectionId initial_id,
                         ConnectionFactory create_connection)
    : WriteTarget(endpoint.get_worker().get_write_scheduler(), /*is_session=*/true),
      endpoint_(endpoint),
      port_(port),
      worker_(endpoint.get_worker()),
      connection_ids_{initial_id},
      connection_(create_connection(*this)),
      open_time_(worker_.get_time()),
      receive_time_(open_time_),
      progress_time_(open_time_),
      token_(endpoint.generate_session_token()),
      client_key_(compute_client_key(connection_->get_path().remote)),
      carrier_(std::bind_front(&QuicSession::queue_reply, this)),
      native_(worker_, *this, carrier_, nullptr, this) {}

void QuicSession::run_task(const auto& task) {
  record_failure(run_client_task(task));
}

void QuicSession::receive_early_data(ByteSpan messages, TimePoint arrival_time) {
  if (measure_replay_safe_prefix(messages) != messages.size()) {
    record_failure(make_error("early data may hold only a hello, pings and {} subscriptions",
                              max_early_subscription_count));
    return;
  }
  run_task([&] { record_failure(native_.handle_bytes(messages, arrival_time)); });
}

void QuicSession::queue_reply(last_mile::OutgoingMessage message) {
  if (!media_) {
    early_replies_.push_back(std::move(message));
    return;
  }
  if (!accepts_media_) {
    reply_indexes_.push_back(media_->get_sender().get_queue().get_added_count());
  }
  media_->get_sender().add_message(std::move(message), receive_time_);
  schedule_output();
}

void QuicSession::prefetch_for_receiving() {
  if (direct_) {
    direct_->prefetch_for_receiving();
    prefetch_bytes(connection_.get(), sizeof(last_mile::ResumedConnection));
    media_->get_sender().prefetch_for_feedback();
  }
}

void QuicSession::receive_datagram(const QuicPath& path, ByteSpan bytes, TimePoint arrival_time) {
  if (direct_ && direct_->is_addressed(bytes)) {
    std::array<uint8_t, last_mile::max_packet_bytes> buffer;
    if (const std::optional<ByteSpan> packet = direct_->open_packet(bytes, buffer)) {
      run_task([&] { handle_udp_packet(*packet, arrival_time); });
    }
    return;
  }
  arrival_time_ = arrival_time;
  connection_->receive_udp_datagram(path, bytes, arrival_time);
  run_task([&] {
    last_mile::try_detach_connection(connection_, *this, /*is_server=*/true);
    try_start_session();
  });
}

bool QuicSession::try_start_session() {
  if (!media_ && !failure_ && connection_->is_established()) {
    if (!endpoint_.try_admit_session(*this)) {
      failure_ = Error{"this edge is at its connection limit"};
      return false;
    }
    media_.emplace(connection_->get_round_trip(), viewer_limits, [this](const auto& message) {
      endpoint_.get_statistics().dropped_frames.add();
      const DroppedFrame frame(message);
      if (!frame.is_disposable) {
        native_.record_dropped_frame(frame.channel, frame.position);
      }
      return frame.create_gap_notice();
    });
    apply_initial_capacity();
    application_ = create_quic_application(*connection_);
    if (is_native()) {
      direct_.emplace(connection_->export_secret(), connection_->get_first_server_id(),
                      /*is_server=*/true, create_server_cipher);
      if (endpoint_.try_add_connection_id(direct_->get_local_id(), *this)) {
        connection_ids_.push_back(direct_->get_local_id());
      }
    }
    for (last_mile::OutgoingMessage& reply : std::exchange(early_replies_, {})) {
      queue_reply(std::move(reply));
    }
    if (has_ready_subscriptions()) {
      schedule_flush(worker_.get_time());
    }
    update_idle_index();
  }
  return media_ && !failure_;
}

void QuicSession::handle_datagram(ByteSpan payload) {
  // ngtcp2 is the caller here and in `handle_stream_data`, and no exception may cross it.
  run_task([&] {
    const std::optional<ByteSpan> packet =
        try_start_session() ? application_->unwrap_datagram(payload) : std::nullopt;
    if (packet && !packet->empty() && packet->front() == probe_packet.front()) {
      ++unanswered_probe_count_;
      probe_time_ = worker_.get_time();
    } else if (packet) {
      handle_udp_packet(*packet, arrival_time_);
    }
  });
}

void QuicSession::handle_stream_data(int64_t stream_id, ByteSpan bytes, bool is_final) {
  run_task([&] {
    if (try_start_session()) {
      record_failure(application_->handle_stream_data(stream_id, bytes, is_final));
    }
  });
}

void QuicSession::receive_tunneled_packet(ByteSpan packet, TimePoint arrival_time) {
  tunnel_use_time_ = std::max(tunnel_use_time_, arrival_time);
  if (tunnel_ && !is_tunneled_) {
    tunnel_start_time_ = std::min(tunnel_start_time_, arrival_time);
  }
  run_task([&] { handle_packet(packet, arrival_time); });
  schedule_output();
}

void QuicSession::handle_udp_packet(ByteSpan packet, TimePoint arrival_time) {
  // A client sends on one path at a time, and its close of a failed tunnel never arrives.
  if (is_tunneled_ &&
      arrival_time > tunnel_use_time_ + connection_->get_round_trip() + echo_allowance) {
    is_tunneled_ = false;
    media_->get_sender().reset_path(/*is_reliable=*/false);
  }
  handle_packet(packet, arrival_time);
}

void QuicSession::handle_packet(ByteSpan packet, TimePoint arrival_time) {
  receive_time_ = std::max(receive_time_, arrival_time);
  if (!accepts_media_ && !packet.empty() &&
      packet.front() != std::to_underlying(PacketType::feedback)) {
    if (request_budget_.get_debt(receive_time_) > max_request_debt ||
        has_too_many_unread_replies()) {
      return;
    }
    request_budget_.consume_tokens(request_packet_cost, receive_time_);
  }
  record_failure(media_->handle_packet(packet, receive_time_, [&](ByteSpan message) {
    if (!failure_) {
      record_failure(native_.handle_bytes(message, receive_time_));
    }
  }));
  if (const last_mile::SendQueue& queue = media_->get_sender().get_queue();
      queue.get_delivered_count() >= awaited_message_count_) {
    awaited_message_count_ = queue.get_added_count();
    progress_time_ = receive_time_;
  }
}

bool QuicSession::has_too_many_unread_replies() {
  const uint64_t delivered_count = media_->get_sender().get_queue().get_delivered_count();
  while (!reply_indexes_.empty() && reply_indexes_.front() < delivered_count) {
    reply_indexes_.pop_front();
  }
  return reply_indexes_.size() >= max_unread_reply_count;
}

void QuicSession::record_failure(const Result<void>& result) {
  if (!result && !failure_) {
    failure_ = result.error();
    worker_.get_statistics().protocol_errors.add();
    spdlog::log(select_client_log_level(native_.has_published()), "closing QUIC client {}: {}",
                connection_->get_path().remote.to_string(), result.error().message);
  }
}

Result<void> QuicSession::handle_hello(const proto::native::Hello& hello,
                                       proto::native::EdgeStatus& reply) {
  accepts_long_interval_ = hello.accepts_long_interval();
  initial_bytes_per_second_ = hello.downlink_bytes_per_second();
  apply_initial_capacity();
  reply.set_session_token(token_);
  if (const std::vector<Digest>& keys = worker_.get_config().resumption_keys;
      !keys.empty() && is_native()) {
    const last_mile::ResumptionTicket ticket = last_mile::issue_resumption_ticket(keys.front());
    reply.mutable_resumption_ticket()->set_id(std::string(to_string_view(ticket.id)));
    reply.mutable_resumption_ticket()->set_secret(std::string(to_string_view(ticket.secret)));
  }
  return {};
}

void QuicSession::apply_initial_capacity() {
  if (media_ && initial_bytes_per_second_ > 0) {
    media_->get_sender().adopt_capacity(static_cast<double>(initial_bytes_per_second_),
                                        worker_.get_time());
  }
}

uint64_t QuicSession::get_downlink_bytes_per_second() const {
  return media_ ? static_cast<uint64_t>(media_->get_sender().get_measured_capacity().value_or(0))
                : 0;
}

void QuicSession::attach_tunnel(const QuicTunnel::Handle& tunnel) {
  if (tunnel_) {
    tunnel_->close_tunnel();
    detach_tunnel(*tunnel_);
  }
  tunnel_ = tunnel;
  if (accepts_media_) {
    tunnel_->allow_media_input();
  }
  // A client that still reaches this edge over QUIC has probably met a stall of this worker. It
  // closes the tunnel at the echo of its probe.
  const TimePoint now = worker_.get_time();
  tunnel_start_time_ = now - probe_time_ < echo_allowance
                           ? now + media_->get_sender().get_round_trip() + echo_allowance
                           : now;
  schedule_output();
}

void QuicSession::detach_tunnel(const QuicTunnel::Handle& tunnel) {
  if (tunnel_ != tunnel) {
    return;
  }
  tunnel_.reset();
  tunnel_start_time_ = never;
  if (std::exchange(is_tunneled_, false)) {
    media_->get_sender().reset_path(/*is_reliable=*/false);
  }
  schedule_output();
}

void QuicSession::flush_output(TimePoint now) {
  prefetch_object(*this);
  if (is_closed_) {
    return;
  }
  if (media_) {
    prefetch_subscription();
    prefetch_bytes(connection_.get(), sizeof(last_mile::ResumedConnection));
    media_->get_sender().prefetch_for_sending();
    if (direct_) {
      direct_->prefetch_for_sending();
    }
    run_task([&] { write_frames(now); });
  }
  send_output(now);
}

void QuicSession::write_frames(TimePoint now) {
  last_mile::MediaSender& sender = media_->get_sender();
  DownlinkEstimate downlink = estimate_downlink(sender, now);
  // Feedback that waits in the socket is no stall of the path.
  downlink.stall_duration -=
      std::min(downlink.stall_duration, now - std::min(port_.backlog_time, now));
  sender.set_long_interval(accepts_long_interval_ && !accepts_media_ &&
                           get_write_interval() > last_mile::MediaSender::keepalive_interval);
  SessionCarrier::queue_output(
      [&](OutputBatch& output) { collect_output(output, SIZE_MAX, downlink, now); }, sender, now);
}

void QuicSession::schedule_output() {
  if (!is_closed_) {
    endpoint_.move_timer(*this, timer_time_, TimePoint::min());
  }
}

void QuicSession::handle_timer(TimePoint now) {
  timer_time_ = never;
  // A write of a keepalive or a repair costs as much as one that also takes the waiting frames.
  if (has_ready_subscriptions()) {
    WriteTarget::unlink();
    flush_output(now);
  } else {
    send_output(now);
  }
}

void QuicSession::send_output(TimePoint now) {
  if (is_closed_) {
    return;
  }
  TimePoint wakeup_time = never;
  if (media_) {
    run_task([&] { wakeup_time = send_media_packets(now); });
  }
  wakeup_time = std::min(
      {wakeup_time, connection_->advance_time(now), get_expiry_time(), tunnel_start_time_});
  if (const std::optional<Error> failure = find_failure(now)) {
    close_target(failure->message);
    return;
  }
  // A flush calls this function again.
  endpoint_.move_timer(*this, timer_time_,
                       try_flush_by(wakeup_time, now) ? never : std::max(wakeup_time, now + 1us));
}

TimePoint QuicSession::send_media_packets(TimePoint now) {
  native_.report_status_change();
  for (; unanswered_probe_count_ > 0; --unanswered_probe_count_) {
    connection_->send_datagram(application_->get_datagram_prefix(), probe_packet, now);
  }
  // The probes of a client that can still use QUIC may be unread.
  const bool is_behind = port_.backlog_time < now - echo_allowance / 2;
  if (now >= tunnel_start_time_ && is_behind) {
    tunnel_start_time_ = now + 2 * echo_allowance;
  } else if (now >= tunnel_start_time_) {
    tunnel_start_time_ = never;
    is_tunneled_ = true;
    tunnel_use_time_ = now;
    endpoint_.get_statistics().tunnels.add();
    media_->get_sender().reset_path(/*is_reliable=*/true);
    // The client changes to the tunnel at its first packet.
    media_->get_sender().add_padding(1);
  }
  // No media goes to a new address before the client has proved it.
  if (std::exchange(is_migrating_, !connection_->is_path_validated()) && !is_migrating_) {
    endpoint_.get_statistics().migrations.add();
    media_->get_sender().reset_path(/*is_reliable=*/is_tunneled_);
  }
  if (is_migrating_ && !is_tunneled_) {
    return never;
  }
  if (const last_mile::MediaSender& sender = media_->get_sender();
      direct_ && !tunnel_ && !is_behind &&
      now - alarm_delay - sender.get_round_trip() >
          std::max(sender.get_unanswered_time(), alarm_time_)) {
    alarm_time_ = now;
    send_packet(last_mile::alarm_packet, now);
  }
  std::vector<Bytes> tunnel_messages;
  const TimePoint wakeup_time = media_->send_packets(
      [&](ByteSpan packet) {
        if (is_tunneled_) {
          append_packet_message(tunnel_messages.emplace_back(), packet);
        } else {
          send_packet(packet, now);
        }
      },
      now);
  if (!tunnel_messages.empty()) {
    tunnel_->send_messages(std::move(tunnel_messages));
  }
  update_statistics();
  return wakeup_time;
}

void QuicSession::send_packet(ByteSpan packet, TimePoint now) {
  if (!direct_) {
    connection_->send_datagram(application_->get_datagram_prefix(), packet, now);
    return;
  }
  const size_t size = packet.size() + last_mile::DirectChannel::overhead_bytes;
  worker_.get_statistics().sent_bytes.add(static_cast<int64_t>(size));
  direct_->seal_packet(packet, port_.allocate_datagram(connection_->get_path(), size));
}

TimePoint QuicSession::get_expiry_time() const {
  return native_.has_completed_handshake() ? progress_time_ + client_silence_timeout
                                           : open_time_ + worker_.get_config().handshake_timeout;
}

std::optional<Error> QuicSession::find_failure(TimePoint now) const {
  if (failure_) {
    return failure_;
  }
  if (now >= get_expiry_time()) {
    return Error{"the client was silent, or took no messages, for too long"};
  }
  if (media_ && media_->get_sender().get_queue().get_message_count() > max_queued_message_count) {
    return Error{fmt::format("the client has not read {} messages", max_queued_message_count)};
  }
  return tunnel_ ? std::nullopt : connection_->get_error();
}

void QuicSession::close_target(const std::string& reason) {
  if (std::exchange(is_closed_, true)) {
    return;
  }
  connection_->close_connection(reason, worker_.get_time());
  port_.socket.flush_datagrams();
  if (tunnel_) {
    tunnel_->close_tunnel();
  }
  for (const QuicConnectionId id : connection_ids_) {
    endpoint_.remove_connection_id(id);
  }
  update_idle_index();
  endpoint_.move_timer(*this, timer_time_, never);
  endpoint_.remove_session(*this);
}

void QuicSession::send_udp_datagram(const QuicPath& path, ByteSpan bytes) {
  worker_.get_statistics().sent_bytes.add(std::ssize(bytes));
  port_.queue_datagram(path, bytes);
}

QuicConnectionId QuicSession::allocate_connection_id() {
  return connection_ids_.emplace_back(endpoint_.add_connection_id(*this));
}

void QuicSession::release_connection_id(QuicConnectionId id) {
  std::erase(connection_ids_, id);
  endpoint_.remove_connection_id(id);
}

void QuicSession::allow_media_input() {
  accepts_media_ = true;
  media_->set_receiver_limits(publisher_limits);
  if (tunnel_) {
    tunnel_->allow_media_input();
  }
  update_idle_index();
}

void QuicSession::add_admission() {
  ++admission_count_;
  update_idle_index();
}

void QuicSession::remove_admission() {
  --admission_count_;
  update_idle_index();
}

void QuicSession::update_idle_index() {
  const bool is_idle = media_ && !is_closed_ && !has_admission();
  if (is_idle && !IdleSessionHook::is_linked()) {
    endpoint_.get_idle_sessions().add_item(*this, {client_key_, this});
  } else if (!is_idle && IdleSessionHook::is_linked()) {
    endpoint_.get_idle_sessions().remove_item(*this, {client_key_, this});
  }
}

void QuicSession::update_statistics() {
  const last_mile::SenderCounters& counters = media_->get_sender().get_counters();
  const auto add_increase = [&](Statistic& statistic,
                                uint64_t last_mile::SenderCounters::* member) {
    statistic.add(static_cast<int64_t>(counters.*member - reported_counters_.*member));
  };
  QuicStatistics& statistics = endpoint_.get_statistics();
  add_increase(statistics.sent_packets, &last_mile::SenderCounters::sent_packets);
  add_increase(statistics.lost_packets, &last_mile::SenderCounters::lost_packets);
  add_increase(statistics.retransmitted_packets, &last_mile::SenderCounters::retransmitted_packets);
  add_increase(statistics.parity_packets, &last_mile::SenderCounters::parity_packets);
  reported_counters_ = counters;
}

}  // namespace zephyr
