#include "client/edge_connection.h"

#include "client/tcp_uplink.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

/// A list of over 15 million segments, a year of recording.
constexpr size_t max_control_bytes = size_t{512} << 20;
/// Exceeds `connect_timeout`, so that an abandoned attempt still marks its edge as failed.
constexpr Duration unused_connection_timeout = 3s;
/// The first samples are taken quickly, since the very first one queues behind the join.
constexpr uint32_t initial_sample_count = 4;
constexpr Duration initial_ping_interval = 50ms;
constexpr Duration refining_ping_interval = 100ms;
/// A ping is overdue after the round trip plus this time.
constexpr Duration ping_margin = 40ms;
/// From the probe of the best alternate edge to those of the other ranks, and between repetitions.
constexpr Duration probe_interval = 80ms;
/// After another edge's reply, a live edge gets the round trip plus this time for its own.
constexpr Duration reply_margin = 20ms;
/// A publisher of 15 or more frames per second gets the edge's status this often. Its absence shows
/// a round trip earlier than that of a pong.
constexpr Duration max_heartbeat_interval = 100ms;
constexpr Duration heartbeat_timeout = max_heartbeat_interval + ping_margin;
/// A silence that interrupts the heartbeats starts at most this long before the edge's failure,
/// whatever the round trip.
constexpr Duration usual_heartbeat_interval = 60ms;
/// Limits the resulting reduction of the silence timeout, so that a ping can be 80 ms late.
constexpr Duration max_heartbeat_credit = 100ms;
/// Leaves 2 of the 10 initial segments to the hello and the claim, at 1,200 bytes per segment.
constexpr size_t initial_tcp_window_bytes = 9'500;
/// An uplink of 1 Mbit/s sends `initial_tcp_window_bytes` in this time.
constexpr Duration min_padded_round_trip = 100ms;
/// A probe that takes no longer than the round trip plus this time has not waited out a stall.
constexpr Duration prompt_probe_margin = 50ms;
/// An edge that stalls again within this time leaves no room for a keyframe and its request.
constexpr Duration outage_lifetime = 1s;
/// A ticket's round trip times the next connection, whose network may be another one. Too short an
/// estimate costs a few packets, and too long a one delays the retransmissions and the use of TCP.
constexpr Duration max_resumption_round_trip = 300ms;

std::unique_ptr<ByteStream> open_edge_stream(Transport& transport, const std::string& address,
                                             ByteStreamListener& listener, ConnectionUse use,
                                             const ResumptionState* resumption) {
  if (use == ConnectionUse::replay) {
    return transport.open_tcp_stream(address, listener);
  }
  return resumption != nullptr ? transport.resume_stream(address, listener, *resumption)
                               : transport.open_stream(address, listener);
}

}  // namespace

EdgeConnection::EdgeConnection(Transport& transport, const std::string& address,
                               const ConnectionConfig& config, Health& health,
                               AccessMonitor& access_monitor, TimePoint now, ConnectionUse use,
                               const ResumptionState* resumption)
    : address_(address),
      config_(config),
      health_(health),
      access_monitor_(access_monitor),
      use_(use),
      stream_(open_edge_stream(transport, address, *this, use, resumption)),
      reader_(max_control_bytes),
      open_time_(now),
      last_use_time_(now),
      last_receive_time_(now) {
  proto::native::ClientMessage message;
  message.mutable_hello()->set_version(native_protocol_version);
  message.mutable_hello()->set_accepts_long_interval(true);
  message.mutable_hello()->set_downlink_bytes_per_second(
      access_monitor.get_downlink_bytes_per_second(now));
  append_control_message(stream_->prepare_output(), connection_channel, message);
  // The pong precedes every frame, so each frame's ingest time can be translated.
  send_ping(now);
}

ChannelId EdgeConnection::add_channel(ChannelListener& listener) {
  const ChannelId channel{++last_channel_id_};
  channels_.emplace(channel, &listener);
  has_new_channel_ = true;
  return channel;
}

void EdgeConnection::remove_channel(ChannelId channel) {
  channels_.erase(channel);
  uplink_allocator_.remove_channel(channel);
  if (uplink_) {
    uplink_->remove_channel(channel);
  }
}

ChannelId EdgeConnection::renew_channel(ChannelId channel) {
  ChannelListener& listener = *channels_.at(channel);
  remove_channel(channel);
  return add_channel(listener);
}

Uplink& EdgeConnection::get_uplink(TimePoint now) {
  if (!uplink_ && stream_->estimate_path(now)) {
    uplink_ = std::make_unique<DatagramUplink>(*stream_);
  } else if (!uplink_) {
    uplink_ =
        std::make_unique<TcpUplink>(*stream_, clock_, static_cast<ByteStreamListener&>(*this));
  }
  return *uplink_;
}

void EdgeConnection::visit_channels(const auto& callback) {
  std::vector<ChannelId> ids;
  ids.reserve(channels_.size());
  for (const auto& [channel, listener] : channels_) {
    ids.push_back(channel);
  }
  std::ranges::sort(ids);
  for (const ChannelId channel : ids) {
    if (const auto entry = channels_.find(channel); entry != channels_.end()) {
      callback(*entry->second);
    }
  }
}

void EdgeConnection::advance_time(TimePoint now) {
  if (has_failed_) {
    return;
  }
  if (std::exchange(has_new_channel_, false) || !channels_.empty()) {
    last_use_time_ = now;
  }
  if (!handshake_duration_) {
    if (now - open_time_ >= config_.connect_timeout && !stream_->has_pending_input()) {
      stream_->report_silence();
      handle_disconnect(
          {fmt::format("no connection after {:.0f} ms", to_milliseconds(now - open_time_))}, now);
    }
    return;
  }
  const Duration ping_delay =
      is_media_flowing_ ? config_.media_ping_delay : config_.idle_ping_delay;
  if (now >= heartbeat_deadline_ && !is_reading_paused_ && !stream_->has_pending_input()) {
    handle_silence(now);
  }
  if (!is_reading_paused_ && unanswered_ping_time_ && check_silence(ping_delay, now)) {
    handle_disconnect(
        {fmt::format("silent for {:.0f} ms", to_milliseconds(now - last_receive_time_))}, now);
    return;
  }
  if (uplink_) {
    uplink_->advance_time(now);
  }
  // The pings of refused clients would cost a full edge as much as its viewers do.
  const bool is_idle =
      !channels_.empty() && !unanswered_ping_time_ && now - last_receive_time_ >= ping_delay;
  const Duration interval = pong_count_ < initial_sample_count && !is_reading_paused_
                                ? initial_ping_interval
                                : config_.clock_ping_interval;
  if (is_idle || now - last_ping_time_ >= interval) {
    send_ping(now);
  }
}

bool EdgeConnection::check_silence(Duration ping_delay, TimePoint now) {
  // The wait is timed from the ping, so a client that was descheduled does not blame the edge.
  const Duration round_trip = get_round_trip();
  const Duration ping_wait = now - *unanswered_ping_time_ - round_trip;
  const Duration silence = now - last_receive_time_ - round_trip;
  const bool is_overdue = suspicion_ || (ping_wait >= ping_margin && silence >= ping_delay);
  if (!is_overdue || stream_->has_pending_input()) {
    return false;
  }
  const Duration heartbeat_credit =
      heartbeat_deadline_ == never
          ? 0us
          : std::clamp(round_trip - usual_heartbeat_interval, 0us, max_heartbeat_credit);
  const Duration timeout = config_.silence_timeout - heartbeat_credit -
                           (now < last_outage_end_ + outage_lifetime ? last_outage_ : 0us);
  const bool has_timed_out = silence >= timeout && ping_wait >= timeout - ping_delay;
  if (channels_.empty()) {
    return has_timed_out;
  }
  handle_silence(now);
  if (!suspicion_->reply_deadline && access_monitor_.has_round_trip_since(*unanswered_ping_time_)) {
    confirm_access(now);
  }
  if (suspicion_->reply_deadline) {
    suspicion_->is_confirmed = now >= *suspicion_->reply_deadline &&
                               !stream_->is_repairing_loss(config_.silence_timeout + round_trip);
    if (has_timed_out && suspicion_->is_confirmed) {
      return true;
    }
  } else if (now >= suspicion_->next_probe_time) {
    access_monitor_.probe_alternate_edges(address_, /*probes_all_ranks=*/true, now);
    suspicion_->next_probe_time = now + round_trip + probe_interval;
  }
  return ping_wait >= config_.access_stall_timeout;
}

void EdgeConnection::handle_silence(TimePoint now) {
  if (suspicion_ || channels_.empty() || has_failed_) {
    return;
  }
  suspicion_ = {.start_time = now, .next_probe_time = now + get_round_trip() + probe_interval};
  stream_->report_silence();
  // If the last packet in either direction was lost, a later one starts its retransmission.
  send_ping(now);
  stream_->probe_path();
  if (!access_monitor_.has_round_trip_since(*unanswered_ping_time_)) {
    access_monitor_.probe_alternate_edges(address_, /*probes_all_ranks=*/false, now);
  }
}

void EdgeConnection::confirm_access(TimePoint now) {
  const Duration round_trip = get_round_trip();
  // After a prompt probe, the ping that left with it has had a working link too. Otherwise the link
  // may have recovered only now.
  const TimePoint start_time = suspicion_->start_time;
  const bool is_prompt = now - start_time <= round_trip + prompt_probe_margin;
  suspicion_->reply_deadline =
      std::max((is_prompt ? start_time : now) + round_trip, now) + reply_margin;
  stream_->probe_path();
  // The pong of the unanswered ping ends this hold-down.
  health_.failure_time = now;
  health_.probe_start_time = start_time;
  visit_channels([&](ChannelListener& listener) { listener.handle_edge_silence(start_time, now); });
}

Duration EdgeConnection::get_round_trip() const {
  return pong_count_ > 1 ? clock_.get_round_trip_time() : handshake_duration_.value();
}

void EdgeConnection::request_reply(TimePoint now) {
  if (!unanswered_ping_time_) {
    send_ping(now);
  }
}

void EdgeConnection::refine_clock(TimePoint now) {
  if (now - last_ping_time_ >= refining_ping_interval) {
    send_ping(now);
  }
}

void EdgeConnection::widen_tcp_window(TimePoint now) {
  needs_wider_window_ = !handshake_duration_;
  if (handshake_duration_ < min_padded_round_trip || padded_window_count_ == 2 || uplink_ ||
      now < next_padding_time_ || stream_->estimate_path(now)) {
    return;
  }
  // Padding that waits for the window would delay the keyframe by a round trip.
  next_padding_time_ = now + *handshake_duration_;
  proto::native::ClientMessage message;
  message.mutable_padding()->resize(initial_tcp_window_bytes);
  ++padded_window_count_;
  for (uint32_t count = 0; count < padded_window_count_; ++count) {
    append_control_message(stream_->prepare_output(), connection_channel, message);
  }
}

void EdgeConnection::set_reading_paused(bool is_paused, TimePoint now) {
  is_reading_paused_ = is_paused;
  last_receive_time_ = now;
  unanswered_ping_time_.reset();
  suspicion_.reset();
  stream_->set_reading_paused(is_paused);
}

bool EdgeConnection::is_expired(TimePoint now) const {
  return channels_.empty() && (has_failed_ || now - last_use_time_ >= unused_connection_timeout);
}

void EdgeConnection::handle_tcp_handshake() {
  health_.last_tcp_handshake_time = stream_->refresh_time(open_time_);
  access_monitor_.record_round_trip(open_time_);
}

void EdgeConnection::handle_connect(TimePoint now) {
  handshake_duration_ = now - open_time_;
  health_.last_connect_time = last_receive_time_ = now;
  access_monitor_.record_round_trip(open_time_);
  // The ping of the constructor has waited for the handshake, so its age says nothing of the edge.
  unanswered_ping_time_.reset();
  send_ping(now);
  if (needs_wider_window_) {
    widen_tcp_window(now);
  }
}

void EdgeConnection::handle_activity(TimePoint now) {
  if (suspicion_ && suspicion_->is_confirmed) {
    last_outage_ = now - last_receive_time_ - get_round_trip();
    last_outage_end_ = now;
  }
  health_.last_receive_time = last_receive_time_ = now;
  const bool is_between_heartbeats =
      heartbeat_deadline_ != never && now <= last_heartbeat_time_ + max_heartbeat_interval;
  heartbeat_deadline_ = is_between_heartbeats ? now + heartbeat_timeout : never;
  unanswered_ping_time_.reset();
  suspicion_.reset();
}

void EdgeConnection::handle_frame_drop(const MessageTraits& traits, TimePoint now) {
  if (const auto entry = channels_.find(ChannelId{traits.channel}); entry != channels_.end()) {
    entry->second->handle_frame_drop(traits, now);
  }
}

void EdgeConnection::handle_bytes(ByteSpan bytes, TimePoint now) {
  handle_activity(now);
  while (!bytes.empty() && !has_failed_) {
    const Result<std::optional<NativeMessage>> message = reader_.read_message(bytes);
    if (!message) {
      handle_disconnect(message.error(), now);
      return;
    }
    if (!message->has_value() || (*message)->type != NativeMessageType::control) {
      last_transfer_time_ = now;
    }
    if (message->has_value()) {
      if (const Result<void> result = dispatch_message(**message, now); !result) {
        handle_disconnect(result.error(), now);
      }
      // A listener may have blocked, and the next frame's deadline needs the current time.
      now = stream_->refresh_time(now);
    }
  }
}

void EdgeConnection::handle_disconnect(const Error& error, TimePoint now) {
  if (std::exchange(has_failed_, true)) {
    return;
  }
  health_.failure_time = now;
  health_.probe_start_time = suspicion_ ? std::optional(suspicion_->start_time) : std::nullopt;
  ++health_.consecutive_failure_count;
  const Error edge_error{fmt::format("edge {}: {}", address_, error.message)};
  visit_channels([&](ChannelListener& listener) { listener.handle_edge_failure(edge_error, now); });
}

Result<void> EdgeConnection::dispatch_message(const NativeMessage& message, TimePoint now) {
  const auto entry = channels_.find(message.channel);
  if (entry == channels_.end() && message.channel != connection_channel) {
    return {};  // Sent before the edge learned that the channel was closed.
  }
  if (message.type != NativeMessageType::control) {
    if (entry == channels_.end() || !clock_.has_sample()) {
      return make_error("media arrived outside a channel or before the first pong");
    }
    is_media_flowing_ = true;
    return entry->second->handle_data(message, now);
  }
  const auto control = parse_message<proto::native::EdgeMessage>(message.body);
  if (!control) {
    return make_error("control message of {} bytes is malformed", message.body.size());
  }
  if (entry == channels_.end()) {
    return handle_connection_control(*control, now);
  }
  entry->second->handle_control(*control, now);
  return {};
}

Result<void> EdgeConnection::handle_connection_control(const proto::native::EdgeMessage& message,
                                                       TimePoint now) {
  if (message.has_closed()) {
    return make_error("{}", message.closed().detail());
  }
  if (message.has_pong()) {
    const proto::native::Pong& pong = message.pong();
    clock_.add_sample(
        {decode_time_point(pong.client_time()), decode_time_point(pong.edge_time()), now});
    access_monitor_.record_round_trip(std::min(now, decode_time_point(pong.client_time())));
    if (pong.downlink_bytes_per_second() > 0) {
      access_monitor_.record_downlink(pong.downlink_bytes_per_second(), now);
    }
    // The first ping has waited for the handshake.
    if (++pong_count_ > 1) {
      health_.round_trip = clock_.get_round_trip_time();
    }
    update_resumption_round_trip();
    is_media_flowing_ = false;
    health_.consecutive_failure_count = 0;
  } else if (message.has_edge_status()) {
    edge_status_ = message.edge_status();
    store_ticket(edge_status_.resumption_ticket());
    const bool is_regular =
        std::exchange(last_heartbeat_time_, now) >= now - max_heartbeat_interval;
    // One short interval also occurs between a ping and a single picture.
    if (std::exchange(was_heartbeat_regular_, is_regular) && is_regular && uplink_) {
      heartbeat_deadline_ = now + heartbeat_timeout;
    }
  }
  if (edge_status_.is_unavailable()) {
    health_.failure_time = now;
    visit_channels([&](ChannelListener& listener) {
      listener.handle_edge_unavailable(edge_status_.alternate_address(), now);
    });
  } else {
    health_.failure_time.reset();
    health_.probe_start_time.reset();
  }
  return {};
}

void EdgeConnection::store_ticket(const proto::native::ResumptionTicket& ticket) {
  ResumptionState state;
  if (ticket.id().size() == state.ticket.id.size() &&
      ticket.secret().size() == state.ticket.secret.size()) {
    std::ranges::copy(ticket.id(), state.ticket.id.begin());
    std::ranges::copy(ticket.secret(), state.ticket.secret.begin());
    health_.resumption = state;
    update_resumption_round_trip();
  }
}

void EdgeConnection::update_resumption_round_trip() {
  // The handshake includes a name lookup, lost packets and stalls of the radio.
  if (health_.resumption && handshake_duration_) {
    health_.resumption->round_trip = std::min(get_round_trip(), max_resumption_round_trip);
  }
}

void EdgeConnection::send_ping(TimePoint now) {
  proto::native::ClientMessage message;
  message.mutable_ping()->set_client_time(now.time_since_epoch().count());
  append_control_message(stream_->prepare_output(), connection_channel, message);
  last_ping_time_ = now;
  unanswered_ping_time_ = unanswered_ping_time_.value_or(now);
}

}  // namespace zephyr
