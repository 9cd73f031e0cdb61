#include "client/edge_connection.h"

#include "wire/common_codec.h"

namespace zephyr {
namespace {

/// A list of about 500,000 segments.
constexpr size_t max_control_bytes = size_t{16} << 20;
/// Exceeds `connect_timeout`, so that an abandoned attempt still marks its edge as failed.
constexpr Duration unused_connection_timeout = 3s;
/// The first samples are taken quickly, since the very first one queues behind the join.
constexpr uint32_t initial_sample_count = 4;
constexpr Duration initial_ping_interval = 50ms;

}  // namespace

EdgeConnection::EdgeConnection(Transport& transport, const std::string& address,
                               const ConnectionConfig& config, Health& health, TimePoint now,
                               ConnectionUse use)
    : address_(address),
      config_(config),
      health_(health),
      use_(use),
      stream_(use == ConnectionUse::replay ? transport.open_tcp_stream(address, *this)
                                           : transport.open_stream(address, *this)),
      reader_(max_control_bytes),
      open_time_(now),
      last_use_time_(now),
      last_receive_time_(now) {
  proto::native::ClientMessage message;
  message.mutable_hello()->set_version(native_protocol_version);
  append_control_message(stream_->prepare_output(), connection_channel, message);
  // The pong precedes every frame, so each frame's ingest time can be translated.
  send_ping(now);
}

ChannelId EdgeConnection::add_channel(ChannelListener& listener) {
  const ChannelId channel{++last_channel_id_};
  channels_.emplace(channel, &listener);
  return channel;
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
  if (!channels_.empty()) {
    last_use_time_ = now;
  }
  if (!handshake_duration_) {
    if (now - open_time_ >= config_.connect_timeout && !stream_->has_pending_input()) {
      handle_disconnect(
          {fmt::format("no connection after {:.0f} ms", to_milliseconds(now - open_time_))}, now);
    }
    return;
  }
  const Duration ping_delay =
      is_media_flowing_ ? config_.media_ping_delay : config_.idle_ping_delay;
  // The wait is timed from the ping, so a client that was descheduled does not blame the edge.
  const Duration round_trip = pong_count_ > 1 ? clock_.get_round_trip_time() : *handshake_duration_;
  if (!is_reading_paused_ && unanswered_ping_time_ &&
      now - last_receive_time_ >= config_.silence_timeout + round_trip &&
      now - *unanswered_ping_time_ >= config_.silence_timeout - ping_delay + round_trip &&
      !stream_->has_pending_input()) {
    handle_disconnect(
        {fmt::format("silent for {:.0f} ms", to_milliseconds(now - last_receive_time_))}, now);
    return;
  }
  const bool is_idle = !unanswered_ping_time_ && now - last_receive_time_ >= ping_delay;
  const Duration interval = pong_count_ < initial_sample_count && !is_reading_paused_
                                ? initial_ping_interval
                                : config_.clock_ping_interval;
  if (is_idle || now - last_ping_time_ >= interval) {
    send_ping(now);
  }
}

void EdgeConnection::request_reply(TimePoint now) {
  if (!unanswered_ping_time_) {
    send_ping(now);
  }
}

void EdgeConnection::set_reading_paused(bool is_paused, TimePoint now) {
  is_reading_paused_ = is_paused;
  last_receive_time_ = now;
  unanswered_ping_time_.reset();
  stream_->set_reading_paused(is_paused);
}

bool EdgeConnection::is_expired(TimePoint now) const {
  return channels_.empty() && (has_failed_ || now - last_use_time_ >= unused_connection_timeout);
}

void EdgeConnection::handle_connect(TimePoint now) {
  handshake_duration_ = now - open_time_;
  health_.last_connect_time = last_receive_time_ = now;
  send_ping(now);
}

void EdgeConnection::handle_activity(TimePoint now) {
  health_.last_receive_time = last_receive_time_ = now;
  unanswered_ping_time_.reset();
}

void EdgeConnection::handle_bytes(ByteSpan bytes, TimePoint now) {
  handle_activity(now);
  while (!bytes.empty() && !has_failed_) {
    const Result<std::optional<NativeMessage>> message = reader_.read_message(bytes);
    if (!message) {
      handle_disconnect(message.error(), now);
    } else if (message->has_value()) {
      if (const Result<void> result = dispatch_message(**message, now); !result) {
        handle_disconnect(result.error(), now);
      }
    }
  }
}

void EdgeConnection::handle_disconnect(const Error& error, TimePoint now) {
  if (std::exchange(has_failed_, true)) {
    return;
  }
  health_.failure_time = now;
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
    ++pong_count_;
    is_media_flowing_ = false;
    health_.consecutive_failure_count = 0;
  } else if (message.has_edge_status()) {
    edge_status_ = message.edge_status();
  }
  if (edge_status_.is_unavailable()) {
    health_.failure_time = now;
    visit_channels([&](ChannelListener& listener) {
      listener.handle_edge_unavailable(edge_status_.alternate_address(), now);
    });
  } else {
    health_.failure_time.reset();
  }
  return {};
}

void EdgeConnection::send_ping(TimePoint now) {
  proto::native::ClientMessage message;
  message.mutable_ping()->set_client_time(now.time_since_epoch().count());
  append_control_message(stream_->prepare_output(), connection_channel, message);
  last_ping_time_ = now;
  unanswered_ping_time_ = unanswered_ping_time_.value_or(now);
}

}  // namespace zephyr
