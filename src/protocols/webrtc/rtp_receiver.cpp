#include "protocols/webrtc/rtp_receiver.h"

#include "media/display_orientation.h"
#include "media/libav_codec.h"
#include "media/opus_format.h"

namespace zephyr {
namespace {

constexpr Duration receiver_report_interval = 1s;
/// Per video frame; small enough to keep the decode times rising.
constexpr Duration max_alignment_step = 1ms;
/// Exceeds the jitter between the tracks. The sender reports correct a shorter pause.
constexpr Duration min_audio_pause = 100ms;
/// Video that arrives this close to audio may be in the same burst.
constexpr Duration max_burst_duration = 200ms;
/// `abs-send-time` has 6 bits of seconds and 18 of fraction.
constexpr Duration send_time_period = 64s;
constexpr int send_time_bit_count = 24;
/// Two audio packets, which a sender may send together.
constexpr Duration max_send_jitter = 40ms;
/// RTP's Opus is always declared as stereo (RFC 7587), which also decodes mono packets.
constexpr uint8_t opus_channel_count = 2;
constexpr size_t original_sequence_size = 2;

}  // namespace

RtpReceiver::RtpReceiver(RtpFormats formats, Callbacks callbacks)
    : formats_(std::move(formats)), callbacks_(std::move(callbacks)), layers_(1) {
  if (const std::optional<RtpFormat>& video = formats_[std::to_underlying(Track::video)]) {
    builder_.announce_track(Track::video, Codec::h264);
    if (const size_t layer_count = video->simulcast.layer_ids.size(); layer_count > 1) {
      layers_.resize(layer_count);
      merger_.emplace(layer_count);
    }
  }
  if (formats_[std::to_underlying(Track::audio)]) {
    builder_.set_record(Track::audio, Codec::opus, create_opus_record(opus_channel_count));
  }
}

Result<void> RtpReceiver::handle_rtp(ByteSpan bytes, TimePoint arrival_time) {
  const std::optional<RtpPacket> packet = parse_rtp_packet(bytes);
  if (!packet || !(insert_packet(Track::video, *packet, arrival_time) ||
                   insert_packet(Track::audio, *packet, arrival_time))) {
    ++skipped_count_;
    return {};
  }
  Result<void> result = release_packets(arrival_time);
  send_requests(arrival_time);
  if (arrivals_.get_unreported_count() >= TransportFeedback::max_reported_packet_count) {
    send_arrival_times();
  }
  return result;
}

bool RtpReceiver::insert_packet(Track track, RtpPacket packet, TimePoint arrival_time) {
  const std::optional<RtpFormat>& format = formats_[std::to_underlying(track)];
  RtpHeader& header = packet.header;
  const bool is_retransmission =
      format && header.payload_type == format->retransmission_payload_type;
  if (!format || (header.payload_type != format->payload_type && !is_retransmission)) {
    return false;
  }
  if (const ByteSpan value = packet.find_extension(format->transport_sequence.id); !value.empty()) {
    last_ssrc_ = header.ssrc;
    arrivals_.record_arrival(ByteReader(value).read_uint<2>(), arrival_time);
  }
  VideoLayer* const layer =
      track == Track::video ? find_layer(packet, is_retransmission, arrival_time) : nullptr;
  if (track == Track::video && layer == nullptr) {
    return is_retransmission || packet.payload.empty();
  }
  header.rotation = packet.find_rotation(format->video_orientation.id);
  if (const ByteSpan value = packet.find_extension(format->send_time.id); value.size() == 3) {
    header.send_time = send_time_period * static_cast<int64_t>(ByteReader(value).read_uint<3>()) /
                       (int64_t{1} << send_time_bit_count);
  }
  TrackState& state = layer != nullptr ? *layer : audio_;
  if (is_retransmission) {
    // A shorter payload is the padding with which browsers probe for bandwidth.
    if (state.source && packet.payload.size() >= original_sequence_size) {
      header.sequence = ByteReader(packet.payload).read_uint<original_sequence_size>();
      state.buffer.insert_packet(header, packet.payload.subspan(original_sequence_size),
                                 arrival_time);
    }
    return true;
  }
  if (state.is_replaced_by(packet, arrival_time)) {
    remove_source(layer);
  }
  if (!state.source && !packet.payload.empty()) {
    start_time_ = start_time_.value_or(arrival_time);
    state.source.emplace(track, header, arrival_time - *start_time_);
    // The first packets may be lost, which the sequence numbers cannot show.
    if (layer != nullptr) {
      layer->is_next_start_uncertain = true;
    }
  }
  if (!state.source || header.ssrc != state.source->get_ssrc()) {
    return packet.payload.empty();
  }
  state.source->record_packet(header, arrival_time);
  state.buffer.insert_packet(header, packet.payload, arrival_time);
  return true;
}

void RtpReceiver::remove_source(VideoLayer* layer) {
  if (layer == nullptr) {
    audio_ = {RtpReorderBuffer(max_audio_wait)};
    last_audio_.reset();
    ++lost_audio_count_;
    return;
  }
  layer->buffer = RtpReorderBuffer(max_video_wait);
  layer->source.reset();
  layer->retransmission_ssrc.reset();
  layer->depacketizer = {};
  layer->timestamp.reset();
  layer->pending_timestamp.reset();
  layer->keyframe_due_time = TimePoint::min();
  get_builder(*layer).interrupt_video();
}

RtpReceiver::VideoLayer* RtpReceiver::find_layer(const RtpPacket& packet, bool is_retransmission,
                                                 TimePoint arrival_time) {
  if (!merger_) {
    return &layers_.front();
  }
  const SimulcastFormat& format = formats_[std::to_underlying(Track::video)]->simulcast;
  const std::string_view id = to_string_view(
      packet.find_extension((is_retransmission ? format.repaired_layer_id : format.layer_id).id));
  for (size_t index = 0; index < layers_.size(); ++index) {
    std::optional<uint32_t>& ssrc =
        is_retransmission ? layers_[index].retransmission_ssrc : layers_[index].ssrc;
    const bool accepts_new_source =
        !ssrc || (!is_retransmission && layers_[index].is_replaced_by(packet, arrival_time));
    if (ssrc == packet.header.ssrc ||
        (accepts_new_source && !id.empty() && id == format.layer_ids[index])) {
      ssrc = packet.header.ssrc;
      return &layers_[index];
    }
  }
  return nullptr;
}

void RtpReceiver::visit_sources(const std::function<void(RtpSource&)>& visit_source) {
  for (VideoLayer& layer : layers_) {
    if (layer.source) {
      visit_source(*layer.source);
    }
  }
  if (audio_.source) {
    visit_source(*audio_.source);
  }
}

Result<void> RtpReceiver::handle_timer(TimePoint now) {
  Result<void> result = release_packets(now);
  send_requests(now);
  if (arrivals_.get_unreported_count() > 0) {
    send_arrival_times();
  }
  if (now >= next_report_time_) {
    next_report_time_ = now + receiver_report_interval;
    send_reception_reports(now);
  }
  return result;
}

void RtpReceiver::handle_sender_report(const SenderReport& report, TimePoint arrival_time) {
  visit_sources([&](RtpSource& source) {
    if (source.get_ssrc() == report.ssrc) {
      source.record_sender_report(report, arrival_time);
    }
  });
}

void RtpReceiver::request_keyframe(TimePoint now) {
  for (VideoLayer& layer : layers_) {
    layer.keyframe_due_time = TimePoint::min();
  }
  send_requests(now);
}

uint64_t RtpReceiver::count_unpublished_frames() const {
  uint64_t video_frame_count = 0;
  for (const VideoLayer& layer : layers_) {
    std::set<uint32_t> timestamps = layer.buffer.collect_timestamps();
    if (layer.pending_timestamp) {
      timestamps.insert(*layer.pending_timestamp);
    }
    video_frame_count =
        std::max(video_frame_count, layer.builder.get_lost_frame_count() + timestamps.size() +
                                        layer.queued_frames.size());
  }
  return builder_.get_lost_frame_count() + video_frame_count + lost_audio_count_;
}

Result<void> RtpReceiver::release_packets(TimePoint now) {
  for (VideoLayer& layer : layers_) {
    while (const std::optional<OrderedPacket> packet = layer.buffer.pop_packet(now)) {
      ingest_time_ = std::max(ingest_time_, packet->arrival_time);
      if (Result<void> result = append_video_packet(layer, *packet); !result) {
        return result;
      }
    }
  }
  while (VideoLayer* const layer = find_next_layer(now)) {
    if (Result<void> result = merge_layer_frame(*layer); !result) {
      return result;
    }
  }
  while (std::optional<OrderedPacket> packet = audio_.buffer.pop_packet(now)) {
    ingest_time_ = std::max(ingest_time_, packet->arrival_time);
    lost_audio_count_ += packet->follows_loss ? 1 : 0;
    if (packet->payload.empty()) {
      continue;
    }
    MediaFrame frame{.track = Track::audio,
                     .decode_time = convert_audio_timestamp(*packet),
                     .payload = SharedBytes(std::move(packet->payload))};
    if (Result<void> result = publish_frame(Codec::opus, std::move(frame), packet->arrival_time);
        !result) {
      return result;
    }
  }
  return {};
}

Duration RtpReceiver::convert_audio_timestamp(const OrderedPacket& packet) {
  Duration time = audio_.source->convert_timestamp(packet.header.timestamp);
  const Duration interval =
      packet.arrival_time - std::exchange(audio_arrival_time_, packet.arrival_time);
  const Duration delay = last_audio_ ? packet.arrival_time - last_audio_->arrival_time -
                                           (time - last_audio_->decode_time)
                                     : Duration::zero();
  if (last_audio_ && delay >= min_audio_pause) {
    if (interval >= min_audio_pause || !last_audio_->interruption_end_time) {
      last_audio_->interruption_end_time = time;
    }
    const std::optional<Duration> pause =
        measure_audio_pause(*last_audio_, packet.arrival_time, time, delay)
            .or_else([&] { return measure_sent_pause(*last_audio_, packet, delay); })
            .or_else([&] { return measure_reported_pause(*last_audio_, delay); });
    if (!pause) {
      return time;
    }
    if (*pause >= min_audio_pause) {
      audio_.source->skip_pause(*pause);
      time += *pause;
      last_audio_->resumption_time = packet.arrival_time;
      last_audio_->remaining_delay = delay - *pause;
      if (last_audio_->remaining_delay >= min_audio_pause) {
        return time;
      }
    }
  }
  last_audio_ = {.arrival_time = packet.arrival_time,
                 .decode_time = time,
                 .wall_clock_offset = audio_.source->find_wall_clock_offset(),
                 .send_time = packet.header.send_time};
  if (!recent_video_.empty()) {
    last_audio_->video_time = recent_video_.back().decode_time;
  }
  return time;
}

std::optional<Duration> RtpReceiver::measure_audio_pause(AudioPosition& origin,
                                                         TimePoint arrival_time, Duration time,
                                                         Duration delay) const {
  if (!origin.video_time) {
    return Duration::zero();
  }
  const TimePoint burst_start_time = arrival_time - max_burst_duration;
  const VideoPosition& video = recent_video_.back();
  if (origin.resumption_time != never && video.arrival_time <= origin.resumption_time) {
    // The video stopped during the pause. If a stall had caused the rest, a backlog would follow.
    return origin.resumption_time <= burst_start_time
               ? std::optional(std::min(delay, origin.remaining_delay))
               : std::nullopt;
  }
  // Chromium's audio clock stops while its sender has no track. An uplink stall also delays the
  // packets, but the video leads the audio only within the burst that ends the stall.
  const auto earlier_video = std::find_if(
      recent_video_.rbegin(), recent_video_.rend(),
      [&](const VideoPosition& frame) { return frame.arrival_time <= burst_start_time; });
  const Duration initial_lead = *origin.video_time - origin.decode_time;
  // Later video overtakes a packet that waits in the reorder buffer.
  const bool is_video_time_comparable =
      arrival_time >= ingest_time_ && earlier_video != recent_video_.rend() &&
      earlier_video->decode_time - origin.interruption_end_time.value_or(time) >=
          std::max(initial_lead, Duration::zero()) + min_audio_pause;
  const bool is_conclusive = is_video_time_comparable && video.arrival_time >= burst_start_time;
  if (!is_conclusive) {
    // Video that lagged before the interval must not lengthen the pause.
    origin.video_time = std::max(*origin.video_time, origin.decode_time);
  }
  const Duration pause =
      std::min(delay, video.decode_time - *origin.video_time - (time - origin.decode_time));
  return is_conclusive || (is_video_time_comparable && pause >= min_audio_pause)
             ? std::optional(pause)
             : std::nullopt;
}

std::optional<Duration> RtpReceiver::measure_sent_pause(AudioPosition& origin,
                                                        const OrderedPacket& packet,
                                                        Duration delay) const {
  if (!origin.send_time || !packet.header.send_time ||
      recent_video_.back().arrival_time > packet.arrival_time - max_burst_duration) {
    return std::nullopt;
  }
  // The arrival times count the periods of the send time.
  const Duration transit_change =
      packet.arrival_time - origin.arrival_time - (*packet.header.send_time - *origin.send_time);
  const Duration lag = delay - from_seconds(std::remainder(to_seconds(transit_change),
                                                           to_seconds(send_time_period)));
  // The lag of a sender that has held its packets falls with each of them.
  if (std::chrono::abs(lag - origin.send_lag) > max_send_jitter) {
    origin.send_lag = lag;
    origin.send_lag_time = packet.arrival_time;
  }
  const Duration pause = std::min(lag, delay);
  return pause >= min_audio_pause &&
                 origin.send_lag_time <= packet.arrival_time - max_burst_duration
             ? std::optional(pause)
             : std::nullopt;
}

std::optional<Duration> RtpReceiver::measure_reported_pause(const AudioPosition& origin,
                                                            Duration delay) {
  const std::optional<Duration> offset = audio_.source->find_wall_clock_offset();
  if (!offset || !origin.wall_clock_offset) {
    return std::nullopt;
  }
  // `delay` bounds the effect of a step of the publisher's wall clock.
  const Duration pause = std::min(*origin.wall_clock_offset - *offset, delay);
  return pause >= min_audio_pause ? std::optional(pause) : std::nullopt;
}

Result<void> RtpReceiver::append_video_packet(VideoLayer& layer, const OrderedPacket& packet) {
  layer.is_loss_unassigned |= packet.follows_loss;
  if (packet.payload.empty()) {
    return {};
  }
  layer.last_packet_time = ingest_time_;
  const bool follows_loss = std::exchange(layer.is_loss_unassigned, false);
  layer.is_pending_frame_damaged |= follows_loss;
  if (layer.pending_timestamp != packet.header.timestamp) {
    if (Result<void> result = complete_video_frame(layer); !result) {
      return result;
    }
    layer.pending_timestamp = packet.header.timestamp;
    layer.pending_arrival_time = packet.arrival_time;
    layer.is_pending_frame_damaged = false;
    layer.is_pending_start_uncertain =
        std::exchange(layer.is_next_start_uncertain, false) || follows_loss;
  }
  layer.pending_arrival_time = std::max(layer.pending_arrival_time, packet.arrival_time);
  if (follows_loss) {
    get_builder(layer).interrupt_video();
  }
  if (const VideoRotation& rotation = packet.header.rotation;
      rotation.extension_id != 0 && rotation.quarter_turns != layer.quarter_turns.value_or(0)) {
    layer.quarter_turns = rotation.quarter_turns;
    // A replay's initialization segment, which states the rotation, changes only at a keyframe.
    layer.keyframe_due_time = TimePoint::min();
  }
  const Result<void> result = layer.depacketizer.append_payload(packet.payload);
  return result && packet.header.has_marker ? complete_video_frame(layer) : result;
}

Result<void> RtpReceiver::complete_video_frame(VideoLayer& layer) {
  const std::optional<uint32_t> timestamp = std::exchange(layer.pending_timestamp, std::nullopt);
  if (!timestamp) {
    return {};
  }
  std::optional<MediaFrame> frame = layer.depacketizer.take_frame();
  Result<void> result;
  if (!frame || layer.is_pending_frame_damaged ||
      (layer.is_pending_start_uncertain &&
       !starts_with_parameter_sets(frame->payload.get_span()))) {
    ++skipped_count_;
    get_builder(layer).interrupt_video();
  } else {
    if (frame->is_keyframe) {
      layer.keyframe_due_time = ingest_time_ + keyframe_interval;
    }
    if (layer.quarter_turns) {
      Bytes payload = insert_h264_rotation(frame->payload.get_span(), *layer.quarter_turns);
      if (payload.size() > max_frame_payload_bytes) {
        return make_error("a frame exceeds the limit of {} bytes", max_frame_payload_bytes);
      }
      frame->payload = SharedBytes(std::move(payload));
    }
    if (audio_.source) {
      layer.source->align_timeline(*audio_.source, max_alignment_step);
    }
    result = publish_video_frame(layer, std::move(*frame), *timestamp);
  }
  if (!get_builder(layer).has_video_started()) {
    layer.keyframe_due_time = TimePoint::min();
  }
  return result;
}

Result<void> RtpReceiver::publish_video_frame(VideoLayer& layer, MediaFrame frame,
                                              uint32_t timestamp) {
  const uint32_t previous_timestamp = std::exchange(layer.timestamp, timestamp).value_or(timestamp);
  if (static_cast<int32_t>(timestamp - previous_timestamp) < 0) {
    return make_error(
        "video timestamps fall, as with B-frames, and RTP carries no decode time; "
        "turn B-frames off in the encoder, or publish over RTMP or SRT");
  }
  frame.decode_time = layer.source->convert_timestamp(timestamp);
  recent_video_.push_back({ingest_time_, frame.decode_time});
  while (recent_video_.size() > 1 &&
         recent_video_[1].arrival_time <= ingest_time_ - max_burst_duration) {
    recent_video_.pop_front();
  }
  if (!merger_) {
    return publish_frame(Codec::h264, std::move(frame), layer.pending_arrival_time);
  }
  enqueue_layer_frame(layer, std::move(frame));
  return {};
}

void RtpReceiver::enqueue_layer_frame(VideoLayer& layer, MediaFrame frame) {
  std::optional<BuiltFrame> built = layer.builder.build_frame(Codec::h264, std::move(frame));
  if (!built) {
    ++skipped_count_;
    return;
  }
  if (built->media.is_keyframe) {
    // The renditions share their sequence numbers, so one gap covers the losses of all layers.
    for (VideoLayer& entry : layers_) {
      built->lost_frame_count =
          std::max(built->lost_frame_count, entry.builder.take_lost_frame_count());
    }
  }
  layer.queued_frames.push_back(
      {std::move(*built), ingest_time_ + max_video_wait, layer.pending_arrival_time});
}

RtpReceiver::VideoLayer* RtpReceiver::find_next_layer(TimePoint now) {
  VideoLayer& next = *std::ranges::min_element(layers_, {}, [](const VideoLayer& layer) {
    return layer.queued_frames.empty() ? Duration::max()
                                       : layer.queued_frames.front().frame.media.decode_time;
  });
  if (next.queued_frames.empty()) {
    return nullptr;
  }
  const bool awaits_higher_layer = now < next.queued_frames.front().merge_deadline &&
                                   std::ranges::any_of(
                                       layers_,
                                       [&](const VideoLayer& layer) {
                                         return layer.pixel_count > next.pixel_count &&
                                                layer.queued_frames.empty() &&
                                                layer.buffer.has_packets();
                                       });
  return awaits_higher_layer ? nullptr : &next;
}

Result<void> RtpReceiver::merge_layer_frame(VideoLayer& layer) {
  BuiltFrame built = std::move(layer.queued_frames.front().frame);
  const TimePoint arrival_time = layer.queued_frames.front().arrival_time;
  layer.queued_frames.pop_front();
  if (built.media.is_keyframe) {
    builder_.add_lost_frames(built.lost_frame_count);
  }
  if (built.media.is_keyframe && built.media.configuration != layer.configuration) {
    layer.configuration = built.media.configuration;
    const PictureSize size = parse_picture_size(built.media);
    layer.pixel_count = uint32_t{size.width} * size.height;
  }
  std::vector<MediaFrame> frames;
  merger_->add_frame(&layer - layers_.data(), std::move(built.media), layer.pixel_count,
                     ingest_time_, frames);
  for (MediaFrame& merged : frames) {
    if (merged.configuration) {
      builder_.set_record(Track::video, Codec::h264, merged.configuration->video_record);
    }
    if (Result<void> result = merged.is_placeholder()
                                  ? callbacks_.publish_frame({std::move(merged)}, arrival_time)
                                  : publish_frame(Codec::h264, std::move(merged), arrival_time);
        !result) {
      return result;
    }
  }
  return {};
}

Result<void> RtpReceiver::publish_frame(Codec codec, MediaFrame frame, TimePoint arrival_time) {
  std::optional<BuiltFrame> built = builder_.build_frame(codec, std::move(frame));
  if (!built) {
    ++skipped_count_;
    return {};
  }
  if (built->media.is_keyframe) {
    built->lost_frame_count += std::exchange(lost_audio_count_, 0);
  }
  return callbacks_.publish_frame(std::move(*built), arrival_time);
}

void RtpReceiver::send_requests(TimePoint now) {
  // A paused layer would never answer, and its requests would cost the others keyframes.
  const auto is_active = [&](const VideoLayer& layer) {
    return layer.source &&
           (!merger_ || layer.last_packet_time > now - SimulcastMerger::layer_timeout);
  };
  // All layers are asked together, which aligns their keyframes.
  const bool requests_keyframes =
      now >= next_keyframe_request_time_ && std::ranges::any_of(layers_, [&](const auto& layer) {
        return is_active(layer) &&
               (now >= layer.keyframe_due_time || (merger_ && merger_->needs_keyframe()));
      });
  if (requests_keyframes) {
    next_keyframe_request_time_ = now + min_keyframe_request_interval;
  }
  for (VideoLayer& layer : layers_) {
    if (!layer.source) {
      continue;
    }
    // Each feedback packet is a datagram of its own (RFC 5506): ffmpeg ignores any other NACK.
    RtcpWriter writer(get_local_ssrc(Track::video));
    if (const std::vector<uint16_t> missing = layer.buffer.collect_requests(now);
        !missing.empty()) {
      writer.add_nack(layer.source->get_ssrc(), missing);
      callbacks_.send_rtcp(writer.take_packet());
    }
    if (requests_keyframes && is_active(layer)) {
      writer.add_picture_loss_indication(layer.source->get_ssrc());
      callbacks_.send_rtcp(writer.take_packet());
    }
  }
}

void RtpReceiver::send_arrival_times() {
  RtcpWriter writer(get_local_ssrc(Track::video));
  writer.add_transport_feedback(last_ssrc_, arrivals_.create_report());
  callbacks_.send_rtcp(writer.take_packet());
}

void RtpReceiver::send_reception_reports(TimePoint now) {
  std::vector<ReceptionReport> reports;
  visit_sources([&](RtpSource& source) { reports.push_back(source.create_report(now)); });
  RtcpWriter writer(get_local_ssrc(Track::video));
  writer.add_receiver_report(reports);
  writer.add_source_description(local_canonical_name);
  callbacks_.send_rtcp(writer.take_packet());
}

}  // namespace zephyr
