#include "protocols/webrtc/rtp_sender.h"

#include "protocols/counter_unwrapping.h"
#include "protocols/parameter_sets.h"
#include "protocols/webrtc/h264_payload.h"
#include "protocols/webrtc/rtcp_packet.h"

namespace zephyr {
namespace {

/// From 1900 to 1970.
constexpr Duration unix_epoch_ntp_time = 2'208'988'800s;
/// Opus has no fragmentation; this fills a 1,500-byte IPv6 packet.
constexpr size_t max_opus_payload_size = 1424;
constexpr int64_t max_retransmission_budget = 1024;
/// Each unit of a frame costs every viewer a packet; no encoder produces this many slices.
constexpr size_t max_unit_count = 1024;

}  // namespace

RtpSender::RtpSender(const RtpFormats& formats, PacketSender send_packet)
    : send_packet_(std::move(send_packet)) {
  for (size_t index = 0; index < formats.size(); ++index) {
    if (formats[index]) {
      tracks_[index].payload_type = formats[index]->payload_type;
      tracks_[index].playout_delay_id = formats[index]->playout_delay_id;
    }
  }
}

void RtpSender::write_frame(const StreamFrame& frame, OutputBatch& /*output*/) {
  checker_.inspect_frame(frame);
  const MediaFrame& media = frame.frame->media;
  stream_time_offset_ = frame.continuous_decode_time - frame.frame->ingest_time.time_since_epoch();
  TrackState& track = get_track(media.track);
  if (!track.payload_type || !checker_.can_play(media.track)) {
    return;
  }
  const uint32_t timestamp =
      to_rtp_timestamp(media.track, frame.continuous_decode_time + media.composition_offset);
  if (media.track == Track::video) {
    needs_keyframe_ = needs_keyframe_ && !media.is_keyframe;
    if (!needs_keyframe_) {
      send_video_frame(frame, timestamp);
    }
  } else if (media.payload.size() <= max_opus_payload_size) {
    send_packet(Track::audio,
                {.sequence = static_cast<uint16_t>(track.next_sequence++), .timestamp = timestamp},
                {media.payload.get_span()});
  }
}

void RtpSender::write_gap(const Gap& /*gap*/, OutputBatch& /*output*/) {
  interrupt_video();
}

void RtpSender::interrupt_video() {
  if (!std::exchange(needs_keyframe_, true)) {
    ++get_track(Track::video).next_sequence;
  }
}

void RtpSender::send_video_frame(const StreamFrame& frame, uint32_t timestamp) {
  const std::vector<ByteSpan> units =
      list_h264_units(frame.configuration->video_record, frame.frame->media);
  if (units.size() > max_unit_count) {
    interrupt_video();
    return;
  }
  evict_expired_frames(write_time_);
  playout_delay_.add_frame_age(
      std::clamp<Duration>(write_time_ - frame.frame->ingest_time, {}, frame_deadline));
  int64_t& next_sequence = get_track(Track::video).next_sequence;
  const SentFrame& sent = history_.emplace_back(
      frame.frame, frame.configuration, packetize_h264_units(units), next_sequence, timestamp,
      playout_delay_.get_delay(get_track(Track::video).playout_delay_id));
  next_sequence += std::ssize(sent.payloads);
  retransmission_budget_ =
      std::min(retransmission_budget_ + std::ssize(sent.payloads), max_retransmission_budget);
  for (size_t index = 0; index < sent.payloads.size(); ++index) {
    send_video_packet(sent, index);
  }
}

void RtpSender::send_video_packet(const SentFrame& frame, size_t index) {
  send_packet(Track::video,
              {.has_marker = index + 1 == frame.payloads.size(),
               .sequence = static_cast<uint16_t>(frame.first_sequence + index),
               .timestamp = frame.timestamp,
               .playout_delay = frame.playout_delay},
              frame.payloads[index]);
}

void RtpSender::send_packet(Track track, RtpHeader header, const RtpPayload& payload) {
  TrackState& state = get_track(track);
  header.payload_type = *state.payload_type;
  header.ssrc = get_local_ssrc(track);
  ++state.packet_count;
  state.byte_count += payload.get_size();
  send_packet_(header, payload);
}

bool RtpSender::retransmit_packet(uint16_t sequence, TimePoint now) {
  evict_expired_frames(now);
  const int64_t extended_sequence =
      unwrap_counter<16>(sequence, get_track(Track::video).next_sequence);
  const auto next_frame =
      std::ranges::upper_bound(history_, extended_sequence, {}, &SentFrame::first_sequence);
  if (next_frame == history_.begin() || retransmission_budget_ == 0) {
    return false;
  }
  const SentFrame& frame = *std::prev(next_frame);
  const auto index = static_cast<size_t>(extended_sequence - frame.first_sequence);
  if (index >= frame.payloads.size()) {
    return false;
  }
  --retransmission_budget_;
  send_video_packet(frame, index);
  return true;
}

void RtpSender::evict_expired_frames(TimePoint now) {
  const int64_t next_sequence = get_track(Track::video).next_sequence;
  while (!history_.empty() &&
         (now - history_.front().frame->ingest_time > relay_frame_deadline ||
          next_sequence - history_.front().first_sequence > max_history_packet_count)) {
    history_.pop_front();
  }
}

std::optional<Bytes> RtpSender::create_sender_report(Track track, TimePoint now,
                                                     WallTime wall_time) {
  const TrackState& state = get_track(track);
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
