#include "client/tcp_uplink.h"

namespace zephyr {
namespace {

constexpr Duration max_frame_queue_delay = DeliveryRateEstimator::max_queue_delay;
/// The same for backfill and padding, which delay a later frame by up to this time.
constexpr Duration max_filler_queue_delay = 50ms;
/// Every 10 s, BBR sends almost nothing for 200 ms to measure the round trip, and on a busy uplink
/// the backlog makes a keyframe late. A restart precedes that; the window here bounds the queue.
constexpr Duration congestion_control_restart_interval = 8s;
constexpr Duration probe_duration = 250ms;
/// An edge accepts control messages of up to 16 KiB.
constexpr size_t max_padding_bytes = 16'000;

}  // namespace

void TcpUplink::send_frame(UplinkFrame frame, TimePoint now) {
  const size_t size_bytes = frame.content.media.count_payload_bytes();
  if (get_free_window(max_frame_queue_delay, now) == 0) {
    delivered_bytes_ = stream_.get_delivered_bytes();
  }
  queued_bytes_ += size_bytes;
  queue_.push_back({std::move(frame), size_bytes});
  flush_queue(now);
}

size_t TcpUplink::request_backfill_allowance(TimePoint now) {
  // Backfill measures the uplink as well as padding does.
  probe_end_time_ = now;
  return get_filler_allowance(now);
}

size_t TcpUplink::get_filler_allowance(TimePoint now) const {
  return queue_.empty() && !estimator_.needs_drain(now)
             ? get_free_window(max_filler_queue_delay, now)
             : 0;
}

PathEstimate TcpUplink::estimate_path(TimePoint now) const {
  return estimate_path_behind(queued_bytes_, now);
}

void TcpUplink::probe_rate(double bits_per_second, TimePoint now) {
  probe_bytes_per_second_ = bits_per_second / 8;
  probe_end_time_ = now + probe_duration;
}

bool TcpUplink::has_queued_frames(ChannelId channel) const {
  return std::ranges::any_of(
      queue_, [&](const Entry& entry) { return entry.frame.get_channel() == channel; });
}

void TcpUplink::remove_channel(ChannelId channel) {
  if (channels_.erase(channel) == 0 && queue_.empty()) {
    return;
  }
  std::erase_if(queue_, [&](const Entry& entry) {
    const bool is_removed = entry.frame.get_channel() == channel;
    queued_bytes_ -= is_removed ? entry.size_bytes : 0;
    return is_removed;
  });
}

void TcpUplink::advance_time(TimePoint now) {
  if (get_undelivered_bytes() > 0) {
    delivered_bytes_ = stream_.get_delivered_bytes();
  }
  flush_queue(now);
  if (now < probe_end_time_ && estimator_.get_bytes_per_second() < probe_bytes_per_second_) {
    send_padding(now);
  }
  estimator_.record_progress(stream_.get_appended_bytes(), delivered_bytes_,
                             clock_.get_round_trip_time(), now);
  // A restarted BBR takes the least round trip of the connection, which must still be valid.
  if (now >= next_restart_time_ &&
      estimator_.get_round_trip_time() <= clock_.get_round_trip_time() + max_filler_queue_delay) {
    next_restart_time_ = now + congestion_control_restart_interval;
    stream_.restart_congestion_control();
  }
  for (const MessageTraits& traits : std::exchange(dropped_frames_, {})) {
    drop_listener_.handle_frame_drop(traits, now);
  }
}

void TcpUplink::flush_queue(TimePoint now) {
  for (; !queue_.empty(); queue_.pop_front()) {
    Entry& entry = queue_.front();
    const bool is_window_open = get_free_window(max_frame_queue_delay, now) > 0;
    if (must_drop(entry, is_window_open, now)) {
      drop_frame(entry.frame);
    } else if (is_window_open) {
      write_frame(entry.frame);
    } else {
      return;
    }
    queued_bytes_ -= entry.size_bytes;
  }
}

bool TcpUplink::must_drop(const Entry& entry, bool is_window_open, TimePoint now) const {
  const MessageTraits& traits = entry.frame.traits;
  const bool is_delta_frame =
      traits.kind == MessageKind::reference_video || traits.kind == MessageKind::discardable_video;
  const auto channel = channels_.find(entry.frame.get_channel());
  if (is_delta_frame && channel != channels_.end() && channel->second.is_waiting_for_keyframe) {
    return true;
  }
  // A prediction waits for the open window, because the end of a stall or of a dip may change it.
  const PathEstimate path = estimate_path_behind(0, now);
  const Duration delay = is_window_open && path.is_rate_limited
                             ? path.estimate_delivery_delay(entry.size_bytes)
                             : path.round_trip_time / 2;
  return now + delay > traits.deadline;
}

void TcpUplink::write_frame(UplinkFrame& frame) {
  Channel& channel = channels_[frame.get_channel()];
  if (frame.traits.kind == MessageKind::keyframe) {
    channel.is_waiting_for_keyframe = false;
  }
  append_published_frame(stream_.prepare_output(), frame.get_channel(), frame.content);
}

void TcpUplink::drop_frame(const UplinkFrame& frame) {
  Channel& channel = channels_[frame.get_channel()];
  if (frame.traits.kind == MessageKind::keyframe ||
      frame.traits.kind == MessageKind::reference_video) {
    channel.is_waiting_for_keyframe = true;
  }
  proto::native::ClientMessage message;
  message.mutable_dropped_frame();
  append_control_message(stream_.prepare_output(), frame.get_channel(), message);
  dropped_frames_.push_back(frame.traits);
}

void TcpUplink::send_padding(TimePoint now) {
  proto::native::ClientMessage message;
  while (const size_t size = std::min(get_filler_allowance(now), max_padding_bytes)) {
    message.mutable_padding()->resize(size);
    append_control_message(stream_.prepare_output(), connection_channel, message);
  }
}

uint64_t TcpUplink::get_undelivered_bytes() const {
  const uint64_t appended_bytes = stream_.get_appended_bytes();
  return appended_bytes - std::min(appended_bytes, delivered_bytes_);
}

size_t TcpUplink::get_free_window(Duration queue_delay, TimePoint now) const {
  const double window_bytes =
      estimator_.needs_drain(now)
          ? estimator_.compute_drain_window()
          : std::max(DeliveryRateEstimator::min_window_bytes,
                     estimator_.get_bytes_per_second() *
                         to_seconds(estimator_.get_round_trip_time() + queue_delay));
  return static_cast<size_t>(
      std::max(0.0, window_bytes - static_cast<double>(get_undelivered_bytes())));
}

PathEstimate TcpUplink::estimate_path_behind(size_t queued_bytes, TimePoint now) const {
  const double bytes_per_second = estimator_.get_bytes_per_second();
  const Duration round_trip_time = estimator_.get_round_trip_time();
  // One round trip of the undelivered bytes has already passed the bottleneck.
  const Duration network_delay =
      std::max(Duration::zero(),
               from_seconds(static_cast<double>(get_undelivered_bytes()) / bytes_per_second) -
                   round_trip_time);
  return {.bits_per_second = 8 * bytes_per_second,
          .is_rate_limited = estimator_.is_rate_limited(now),
          .queue_delay =
              network_delay + from_seconds(static_cast<double>(queued_bytes) / bytes_per_second),
          .round_trip_time = round_trip_time};
}

}  // namespace zephyr
