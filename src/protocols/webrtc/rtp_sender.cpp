#include "protocols/webrtc/rtp_sender.h"

#include "media/opus_format.h"
#include "media/parameter_sets.h"
#include "protocols/counter_unwrapping.h"
#include "protocols/webrtc/h264_payload.h"
#include "protocols/webrtc/opus_payload.h"
#include "protocols/webrtc/rtcp_packet.h"

namespace zephyr {
namespace {

/// From 1900 to 1970.
constexpr Duration unix_epoch_ntp_time = 2'208'988'800s;
/// Each unit of a frame costs every viewer a packet; no encoder produces this many slices.
constexpr size_t max_unit_count = 1024;

/// `entry` is H.264 or Opus. Packetizes it for the first viewer only.
const std::shared_ptr<const RtpPacketization>& prepare_packetization(const StreamFrame& entry) {
  if (!entry.rtp_packetization) {
    const MediaFrame& media = entry.frame->media;
    RtpPacketization result{entry.frame, entry.configuration};
    if (media.track == Track::audio) {
      result.payloads = packetize_opus_packet(media.payload.get_span());
    } else if (const auto units = list_h264_units(entry.configuration->video_record, media);
               units.size() <= max_unit_count) {
      result.payloads = packetize_h264_units(units);
    } else {
      result.has_too_many_units = true;
    }
    entry.rtp_packetization = std::make_shared<const RtpPacketization>(std::move(result));
  }
  return entry.rtp_packetization;
}

}  // namespace

void RtpSender::write_frame(const StreamFrame& frame, OutputBatch& /*output*/) {
  const MediaFrame& media = frame.frame->media;
  if (media.is_placeholder()) {
    return;
  }
  checker_.inspect_frame(frame);
  stream_time_offset_ = frame.continuous_decode_time - frame.frame->ingest_time.time_since_epoch();
  if (!transmitter_.get_format(media.track) || !checker_.can_play(media.track)) {
    return;
  }
  RtpFrame packets(prepare_packetization(frame));
  packets.header.timestamp =
      to_rtp_timestamp(media.track, frame.continuous_decode_time + media.composition_offset);
  if (media.track == Track::video) {
    write_video_frame(std::move(packets));
    return;
  }
  const std::span<const RtpPayload> payloads = packets.payloads;
  for (const RtpPayload& payload : payloads) {
    RtpFrame packet = packets;
    packet.payloads = {&payload, 1};
    transmitter_.add_frame(std::move(packet), write_time_);
    packets.header.timestamp += to_rtp_timestamp(
        Track::audio, get_opus_packet_duration(media.payload.get_span()) / std::ssize(payloads));
  }
}

void RtpSender::write_gap(const Gap& gap, OutputBatch& /*output*/) {
  if (!gap.is_disposable) {
    transmitter_.interrupt_video();
  }
}

void RtpSender::write_unknown_gap(const UnknownGap& /*gap*/, OutputBatch& /*output*/) {
  transmitter_.interrupt_video();
}

void RtpSender::write_padding(size_t byte_count, OutputBatch& /*output*/) {
  transmitter_.add_padding(byte_count);
}

void RtpSender::write_video_frame(RtpFrame frame) {
  const MediaFrame& media = frame.owner->frame->media;
  if (transmitter_.needs_keyframe() && !media.is_keyframe) {
    return;
  }
  if (frame.owner->has_too_many_units) {
    transmitter_.interrupt_video();
    return;
  }
  playout_delay_.add_frame_age(
      std::clamp<Duration>(write_time_ - frame.ingest_time, {}, frame_deadline));
  const uint8_t extension_id = transmitter_.get_format(Track::video)->playout_delay.id;
  frame.header.playout_delay =
      prefers_low_delay_ ? PlayoutDelay{extension_id}
                         : playout_delay_.get_delay(extension_id, transmitter_.get_one_way_delay());
  const uint8_t quarter_turns =
      orientation_.read_frame(media, *frame.owner->configuration).quarter_turns;
  has_sent_rotation_ |= quarter_turns != 0;
  if (has_sent_rotation_) {
    frame.header.rotation = {transmitter_.get_format(Track::video)->video_orientation.id,
                             quarter_turns};
  }
  if (!frame.payloads.empty()) {
    transmitter_.add_frame(std::move(frame), write_time_);
  }
}

std::optional<Bytes> RtpSender::create_sender_report(Track track, TimePoint now,
                                                     WallTime wall_time) {
  const RtpTransmitter::TrackCounters& state = transmitter_.get_counters(track);
  if (state.packet_count == 0) {
    return std::nullopt;
  }
  const Duration stream_time = now.time_since_epoch() + stream_time_offset_;
  ntp_offset_ = ntp_offset_.value_or(std::chrono::floor<Duration>(wall_time.time_since_epoch()) +
                                     unix_epoch_ntp_time - stream_time);
  RtcpWriter writer(get_local_ssrc(track));
  writer.add_sender_report({.ntp_time = to_ntp_time(stream_time + *ntp_offset_),
                            .rtp_timestamp = to_rtp_timestamp(track, stream_time),
                            .packet_count = state.packet_count,
                            .byte_count = state.byte_count});
  writer.add_source_description(local_canonical_name);
  return writer.take_packet();
}

}  // namespace zephyr
