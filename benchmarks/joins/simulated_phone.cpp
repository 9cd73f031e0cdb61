#include "simulated_phone.h"

#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr last_mile::ReceiverLimits receiver_limits{size_t{16} << 20, size_t{64} << 20};

}  // namespace

SimulatedPhone::SimulatedPhone(Simulation& simulation, SimulatedEdge& edge,
                               const LastMileProfile& profile, uint64_t seed, ViewFigures& figures)
    : WriteTarget(edge.get_scheduler()),
      simulation_(simulation),
      edge_(edge),
      figures_(figures),
      round_trip_(from_milliseconds(profile.conditions.round_trip_ms)),
      connection_time_(simulation.get_time() + round_trip_),
      model_(profile, seed, edge.get_time()),
      edge_session_(round_trip_, receiver_limits,
                    std::bind_front(&SimulatedPhone::handle_drop, this)),
      client_session_(round_trip_, receiver_limits, nullptr) {}

void SimulatedPhone::open_view(std::span<const SimulatedSource* const> sources,
                               SubscriptionOptions options) {
  for (const SimulatedSource* const source : sources) {
    subscribe_view({source, options});
  }
}

void SimulatedPhone::start_view() {
  const TimePoint now = edge_.get_time();
  for (auto [channel, view] : std::map(views_)) {
    if (view.start_time != never) {
      if (!view.has_picture && now - view.start_time >= ViewFigures::min_failed_wait &&
          simulation_.get_time() < view.source->get_stop_time()) {
        record_join(view);
      }
      unsubscribe_view(channel);
      continue;
    }
    view.start_time = now;
    view.is_swipe = has_started_;
    view.is_early = !view.source->has_started();
    if (view.is_prefetch_interrupted) {
      view.options.prefetch = PrefetchMode::none;
      subscribe_view({view.source, view.options, now, view.is_swipe, view.is_early});
      unsubscribe_view(channel);
      continue;
    }
    views_.at(channel) = view;
    send_request([this, id = channel] {
      channels_.at(id).subscription->try_end_prefetch(edge_.get_time());
    });
  }
  has_started_ = true;
}

void SimulatedPhone::subscribe_view(const View& view) {
  const ChannelId channel{++channel_count_};
  views_.emplace(channel, view);
  send_request([this, channel, view] {
    NativeViewerChannel& encoder =
        channels_.try_emplace(channel, carrier_, channel, view.options.uses_catch_up).first->second;
    subscription_count = channels_.size();
    encoder.subscription =
        std::make_unique<Subscription>(edge_.get_streams().open_stream(view.source->get_name()),
                                       *this, encoder, view.options, edge_.get_time());
  });
}

void SimulatedPhone::unsubscribe_view(ChannelId channel) {
  views_.erase(channel);
  send_request([this, channel] {
    channels_.erase(channel);
    subscription_count = channels_.size();
  });
}

void SimulatedPhone::send_request(std::function<void()> request) {
  simulation_.schedule_action(std::max(simulation_.get_time(), connection_time_) + round_trip_ / 2,
                              std::move(request));
}

void SimulatedPhone::flush_output(TimePoint now) {
  last_mile::MediaSender& sender = edge_session_.get_sender();
  const DownlinkEstimate downlink = estimate_downlink(sender, now);
  SessionCarrier::queue_output(
      [&](OutputBatch& output) { collect_output(output, SIZE_MAX, downlink, now); }, sender, now);
  send_packets();
}

Bytes SimulatedPhone::handle_drop(const last_mile::OutgoingMessage& message) {
  const DroppedFrame frame(message);
  if (const auto entry = channels_.find(frame.channel);
      entry != channels_.end() && !frame.is_disposable) {
    entry->second.subscription->record_dropped_frame(frame.position);
  }
  return frame.create_gap_notice();
}

void SimulatedPhone::advance_time() {
  const TimePoint now = edge_.get_time();
  if (now < wakeup_) {
    return;
  }
  for (; !packets_.empty() && packets_.begin()->first <= now; packets_.erase(packets_.begin())) {
    const auto& [direction, bytes] = packets_.begin()->second;
    get_value_or_throw((direction == LastMileDirection::downlink ? client_session_ : edge_session_)
                           .handle_packet(bytes, packets_.begin()->first,
                                          [this](ByteSpan message) { handle_message(message); }));
  }
  send_packets();
}

void SimulatedPhone::send_packets() {
  const TimePoint now = edge_.get_time();
  const auto send_from = [&](last_mile::MediaSession& session, LastMileDirection direction) {
    return session.send_packets(
        [&](ByteSpan packet) {
          const size_t size =
              packet.size() + last_mile::CongestionController::packet_overhead_bytes;
          figures_.downlink_bytes += direction == LastMileDirection::downlink ? size : 0;
          if (const auto arrival_time = model_.transmit_packet(direction, size, now)) {
            packets_.emplace(*arrival_time, std::pair(direction, to_bytes(packet)));
          }
        },
        now);
  };
  wakeup_ = std::min({send_from(edge_session_, LastMileDirection::downlink),
                      send_from(client_session_, LastMileDirection::uplink),
                      packets_.empty() ? never : packets_.begin()->first});
}

void SimulatedPhone::handle_message(ByteSpan bytes) {
  const NativeMessage message = split_native_message(bytes);
  const auto entry = views_.find(message.channel);
  if (entry == views_.end()) {
    return;
  }
  View& view = entry->second;
  if (message.type == NativeMessageType::control) {
    if (const auto control = parse_message<proto::native::EdgeMessage>(message.body);
        control && control->has_gap()) {
      handle_gap(view, control->gap());
    }
    return;
  }
  const Frame frame = get_value_or_throw(parse_delivered_frame(SharedBytes(nullptr, message.body)));
  // A viewer without a picture can return to an earlier keyframe.
  const bool is_decodable =
      view.decoder.accepts_frame(frame) || (frame.media.is_keyframe && !view.has_picture);
  if (is_decodable) {
    view.decoder.add_frame(frame);
    view.is_prefetch_interrupted = false;
  }
  if (message.type == NativeMessageType::frame && view.start_time != never) {
    handle_frame(view, frame, is_decodable);
  }
}

void SimulatedPhone::handle_gap(View& view, const proto::native::GapReport& gap) {
  view.is_prefetch_interrupted = view.start_time == never;
  view.decoder.add_gap({.epoch = from_proto(gap.epoch()),
                        .first = {gap.first()},
                        .last = {gap.last()},
                        .is_disposable = gap.is_disposable()});
  // The notice of a dropped decode-only frame repeats an earlier gap.
  const uint64_t first = std::max(gap.first(), view.gap_end);
  view.gap_end = std::max(view.gap_end, gap.last() + 1);
  for (uint64_t sequence = first; sequence <= gap.last(); ++sequence) {
    if (view.source->get_track({sequence}) == Track::video) {
      figures_.expected_count += view.start_time != never ? 1 : 0;
    }
  }
}

void SimulatedPhone::handle_frame(View& view, const Frame& frame, bool is_decodable) {
  if (frame.media.track != Track::video) {
    return;
  }
  // A client knows the edge's clock only to half the round trip, and assumes the worst.
  const bool is_on_time =
      edge_.get_time() + round_trip_ / 2 - frame.ingest_time <= DownlinkBudget::max_arrival_age;
  const bool is_presented = is_on_time && is_decodable;
  if (is_presented && !std::exchange(view.has_picture, true)) {
    record_join(view);
  }
  ++figures_.expected_count;
  figures_.decodable_counts.at(frame.media.rendition) += is_presented ? 1 : 0;
}

void SimulatedPhone::record_join(const View& view) {
  if (view.is_early) {
    return;
  }
  const Duration delay = edge_.get_time() - view.start_time;
  figures_.join.add_sample(delay);
  if (view.is_swipe) {
    figures_.swipe_join.add_sample(delay);
  }
}

}  // namespace zephyr
