#include "protocols/webrtc/rtp_receiver.h"

#include "protocols/opus_format.h"

namespace zephyr {
namespace {

constexpr Duration report_interval = 1s;
/// Per video frame; small enough to keep the decode times rising.
constexpr Duration max_alignment_step = 1ms;
/// RTP's Opus is always declared as stereo (RFC 7587), which also decodes mono packets.
constexpr uint8_t opus_channel_count = 2;
constexpr size_t original_sequence_size = 2;

}  // namespace

RtpReceiver::RtpReceiver(RtpFormats formats, Callbacks callbacks)
    : formats_(std::move(formats)), callbacks_(std::move(callbacks)) {
  if (formats_[std::to_underlying(Track::video)]) {
    builder_.announce_track(Track::video, Codec::h264);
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
  TrackState& state = get_track(track);
  if (is_retransmission) {
    // A shorter payload is the padding with which browsers probe for bandwidth.
    if (state.source && packet.payload.size() >= original_sequence_size) {
      header.sequence = ByteReader(packet.payload).read_uint<original_sequence_size>();
      state.buffer.insert_packet(header, packet.payload.subspan(original_sequence_size),
                                 arrival_time);
    }
    return true;
  }
  if (!state.source && !packet.payload.empty()) {
    start_time_ = start_time_.value_or(arrival_time);
    state.source.emplace(track, header, arrival_time - *start_time_);
    // The first packets may be lost, which the sequence numbers cannot show.
    is_loss_unassigned_ |= track == Track::video;
  }
  if (!state.source || header.ssrc != state.source->get_ssrc()) {
    return packet.payload.empty();
  }
  state.source->record_packet(header, arrival_time);
  state.buffer.insert_packet(header, packet.payload, arrival_time);
  return true;
}

Result<void> RtpReceiver::handle_timer(TimePoint now) {
  Result<void> result = release_packets(now);
  send_requests(now);
  if (arrivals_.get_unreported_count() > 0) {
    send_arrival_times();
  }
  if (now >= next_report_time_) {
    next_report_time_ = now + report_interval;
    send_reception_reports(now);
  }
  return result;
}

void RtpReceiver::handle_sender_report(const SenderReport& report, TimePoint arrival_time) {
  for (TrackState& state : tracks_) {
    if (state.source && state.source->get_ssrc() == report.ssrc) {
      state.source->record_sender_report(report, arrival_time);
    }
  }
}

void RtpReceiver::request_keyframe(TimePoint now) {
  keyframe_due_time_ = TimePoint::min();
  send_requests(now);
}

uint64_t RtpReceiver::count_unpublished_frames() const {
  std::set<uint32_t> timestamps =
      tracks_[std::to_underlying(Track::video)].buffer.collect_timestamps();
  if (pending_timestamp_) {
    timestamps.insert(*pending_timestamp_);
  }
  return builder_.get_lost_frame_count() + timestamps.size();
}

Result<void> RtpReceiver::release_packets(TimePoint now) {
  for (const Track track : {Track::video, Track::audio}) {
    while (std::optional<OrderedPacket> packet = get_track(track).buffer.pop_packet(now)) {
      ingest_time_ = std::max(ingest_time_, packet->arrival_time);
      Result<void> result;
      if (track == Track::video) {
        result = append_video_packet(*packet);
      } else if (!packet->payload.empty()) {
        result = publish_frame(Codec::opus,
                               {.track = track, .payload = SharedBytes(std::move(packet->payload))},
                               packet->header.timestamp);
      }
      if (!result) {
        return result;
      }
    }
  }
  return {};
}

Result<void> RtpReceiver::append_video_packet(const OrderedPacket& packet) {
  is_loss_unassigned_ |= packet.follows_loss;
  if (packet.payload.empty()) {
    return {};
  }
  const bool follows_loss = std::exchange(is_loss_unassigned_, false);
  is_pending_frame_damaged_ |= follows_loss;
  if (pending_timestamp_ != packet.header.timestamp) {
    if (Result<void> result = complete_video_frame(); !result) {
      return result;
    }
    pending_timestamp_ = packet.header.timestamp;
    is_pending_frame_damaged_ = follows_loss && !starts_with_parameter_sets(packet.payload);
  }
  if (follows_loss) {
    builder_.interrupt_video();
  }
  const Result<void> result = depacketizer_.append_payload(packet.payload);
  return result && packet.header.has_marker ? complete_video_frame() : result;
}

Result<void> RtpReceiver::complete_video_frame() {
  const std::optional<uint32_t> timestamp = std::exchange(pending_timestamp_, std::nullopt);
  if (!timestamp) {
    return {};
  }
  std::optional<MediaFrame> frame = depacketizer_.take_frame();
  Result<void> result;
  if (!frame || is_pending_frame_damaged_) {
    ++skipped_count_;
    builder_.interrupt_video();
  } else {
    if (frame->is_keyframe) {
      keyframe_due_time_ = ingest_time_ + keyframe_interval;
    }
    if (std::optional<RtpSource>& audio = get_track(Track::audio).source) {
      get_track(Track::video).source->align_timeline(*audio, max_alignment_step);
    }
    result = publish_frame(Codec::h264, std::move(*frame), *timestamp);
  }
  if (!builder_.has_video_started()) {
    keyframe_due_time_ = TimePoint::min();
  }
  return result;
}

Result<void> RtpReceiver::publish_frame(Codec codec, MediaFrame frame, uint32_t timestamp) {
  TrackState& state = get_track(frame.track);
  const uint32_t previous_timestamp = std::exchange(state.timestamp, timestamp).value_or(timestamp);
  if (frame.track == Track::video && static_cast<int32_t>(timestamp - previous_timestamp) < 0) {
    return make_error(
        "video timestamps fall, as with B-frames, and RTP carries no decode time; "
        "turn B-frames off in the encoder, or publish over RTMP or SRT");
  }
  frame.decode_time = state.source->convert_timestamp(timestamp);
  std::optional<BuiltFrame> built = builder_.build_frame(codec, std::move(frame));
  if (!built) {
    ++skipped_count_;
    return {};
  }
  return callbacks_.publish_frame(std::move(*built), ingest_time_);
}

void RtpReceiver::send_requests(TimePoint now) {
  TrackState& video = get_track(Track::video);
  if (!video.source) {
    return;
  }
  // Each feedback packet is a datagram of its own (RFC 5506): ffmpeg ignores any other NACK.
  RtcpWriter writer(get_local_ssrc(Track::video));
  if (const std::vector<uint16_t> missing = video.buffer.collect_requests(now); !missing.empty()) {
    writer.add_nack(video.source->get_ssrc(), missing);
    callbacks_.send_rtcp(writer.take_packet());
  }
  if (now >= std::max(keyframe_due_time_, next_keyframe_request_time_)) {
    next_keyframe_request_time_ = now + min_keyframe_request_interval;
    writer.add_picture_loss_indication(video.source->get_ssrc());
    callbacks_.send_rtcp(writer.take_packet());
  }
}

void RtpReceiver::send_arrival_times() {
  RtcpWriter writer(get_local_ssrc(Track::video));
  writer.add_transport_feedback(last_ssrc_, arrivals_.create_report());
  callbacks_.send_rtcp(writer.take_packet());
}

void RtpReceiver::send_reception_reports(TimePoint now) {
  std::vector<ReceptionReport> reports;
  for (TrackState& state : tracks_) {
    if (state.source) {
      reports.push_back(state.source->create_report(now));
    }
  }
  RtcpWriter writer(get_local_ssrc(Track::video));
  writer.add_receiver_report(reports);
  writer.add_source_description(local_canonical_name);
  callbacks_.send_rtcp(writer.take_packet());
}

}  // namespace zephyr
