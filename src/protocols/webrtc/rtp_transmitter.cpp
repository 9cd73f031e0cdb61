#include "protocols/webrtc/rtp_transmitter.h"

#include <cmath>

#include "base/arithmetic.h"
#include "protocols/counter_unwrapping.h"
#include "protocols/webrtc/flexible_fec.h"

namespace zephyr {
namespace {

using Outcome = RtpPathEstimator::Outcome;

/// IPv4, UDP and the SRTP tag.
constexpr size_t packet_overhead_bytes = 20 + 8 + 16;
/// The share of a full video packet's IP bytes that is media.
constexpr double media_share = 0.94;

constexpr int64_t max_retransmission_budget = 1024;
constexpr size_t max_padding_bytes = 1 << 20;
/// What a repair takes beyond the minimum round trip: the packet that reveals the loss, jitter
/// and queueing.
constexpr Duration loss_detection_delay = 50ms;
/// A group of pictures has about 1,000 packets, so this breaks one in 100.
constexpr double target_residual_loss = 1e-5;
constexpr int max_copy_count = 3;
/// Parity is due this long before it would be late, plus the time to send this share of its frame.
constexpr Duration parity_margin = 20ms;
constexpr double parity_share = 0.35;
/// Chromium's, at the bitrates of video.
constexpr Duration transport_feedback_interval = 50ms;
/// Outside this range parity is not worth its bytes, or cannot repair the loss.
constexpr double min_parity_loss_ratio = 0.002;
constexpr double max_parity_loss_ratio = 0.15;

/// An edge's sessions do not fit its cache. These are about a write of 100 ms.
constexpr size_t prefetched_video_frame_count = 3;
constexpr size_t prefetched_video_packet_count = 32;
constexpr size_t prefetched_audio_frame_count = 5;

RtpHeader make_header(int64_t sequence, const RtpHistory::Packet& packet) {
  RtpHeader header = packet.frame->header;
  header.has_marker = packet.frame->track == Track::video && packet.ends_frame();
  header.sequence = static_cast<uint16_t>(sequence);
  return header;
}

}  // namespace

void RtpTransmitter::prefetch_for_sending() const {
  get_history(Track::video)
      .prefetch_for_sending(prefetched_video_frame_count, prefetched_video_packet_count);
  get_history(Track::audio)
      .prefetch_for_sending(prefetched_audio_frame_count, prefetched_audio_frame_count);
  path_.prefetch_for_sending(prefetched_video_packet_count + prefetched_audio_frame_count);
}

void RtpTransmitter::add_frame(RtpFrame frame, TimePoint now) {
  evict_expired_frames(now);
  RtpHistory& history = get_history(frame.track);
  frame.header.payload_type = get_format(frame.track)->payload_type;
  frame.header.ssrc = get_local_ssrc(frame.track);
  frame.header.transport_sequence_id = get_format(frame.track)->transport_sequence.id;
  if (frame.track == Track::audio) {
    add_audio_frame(std::move(frame), now);
    return;
  }
  needs_keyframe_ = needs_keyframe_ && !frame.is_keyframe;
  if (!needs_keyframe_) {
    for (const RtpPayload& payload : frame.payloads) {
      unsent_bytes_ += payload.get_size();
    }
    history.add_frame(std::move(frame));
  }
}

void RtpTransmitter::add_audio_frame(RtpFrame frame, TimePoint now) {
  // A small packet after video shares its segmentation offload.
  send_due_packets(now);
  RtpHistory& history = get_history(Track::audio);
  const int64_t sequence = history.get_end_sequence();
  history.add_frame(std::move(frame));
  send_original(Track::audio, sequence, *history.find_packet(sequence), now);
  const RtpHistory::Packet* previous = history.find_packet(sequence - 1);
  if (previous != nullptr && get_loss_ratio() >= min_parity_loss_ratio &&
      (prefers_low_delay_ || get_slack(previous->get_ingest_time(), now) <
                                 get_repair_round_trip() + transport_feedback_interval)) {
    send_retransmission(Track::audio, sequence - 1, now);
  }
}

void RtpTransmitter::interrupt_video() {
  if (!std::exchange(needs_keyframe_, true)) {
    get_history(Track::video).skip_sequence();
  }
}

void RtpTransmitter::add_padding(size_t byte_count) {
  if (has_feedback() && has_retransmission_stream()) {
    padding_bytes_ = std::min(padding_bytes_ + byte_count, max_padding_bytes);
  }
}

void RtpTransmitter::evict_expired_frames(TimePoint now) {
  for (RtpHistory& history : histories_) {
    history.evict_frames(now);
  }
  const int64_t begin_sequence = get_history(Track::video).get_begin_sequence();
  if (unsent_sequence_ < begin_sequence && unsent_bytes_ > 0) {
    discard_unsent_video();
  }
  unsent_sequence_ = std::max(unsent_sequence_, begin_sequence);
}

void RtpTransmitter::discard_unsent_video() {
  RtpHistory& history = get_history(Track::video);
  unsent_bytes_ = 0;
  needs_keyframe_ = true;
  unsent_sequence_ = history.get_end_sequence();
  for (int64_t sequence = history.get_begin_sequence(); sequence < history.get_end_sequence();
       ++sequence) {
    const RtpHistory::Packet* packet = history.find_packet(sequence);
    if (packet != nullptr && unsent_bytes_ == 0 && packet->index_in_frame == 0 &&
        packet->frame->is_keyframe) {
      unsent_sequence_ = sequence;
    }
    if (sequence >= unsent_sequence_) {
      unsent_bytes_ += packet != nullptr ? packet->get_payload().get_size() : 0;
      needs_keyframe_ = packet == nullptr;
    }
  }
}

void RtpTransmitter::handle_nack(uint16_t sequence, TimePoint now) {
  evict_expired_frames(now);
  const int64_t extended_sequence = unwrap_counter<16>(sequence, unsent_sequence_);
  RtpHistory::Packet* packet = get_history(Track::video).find_packet(extended_sequence);
  if (packet == nullptr || packet->transmission_count == 0) {
    ++repair_counters_.unrepaired_packets;
    return;
  }
  // A viewer repeats its NACK without knowing the round trip.
  if (!packet->is_received &&
      (packet->transmission_count == 1 ? packet->outstanding_count <= 1
                                       : now - packet->send_time >= get_mean_round_trip())) {
    request_retransmission(extended_sequence, *packet, now);
  }
}

void RtpTransmitter::handle_report(const TransportReport& report, TimePoint now) {
  path_.prefetch_for_report(report.arrival_offsets.size());
  get_history(Track::video).prefetch_newest_packets(prefetched_video_packet_count);
  get_history(Track::audio).prefetch_newest_packets(prefetched_audio_frame_count);
  evict_expired_frames(now);
  path_.handle_report(report, now, [&](const auto& transmission, Outcome outcome) {
    handle_outcome(transmission, outcome, now);
  });
}

void RtpTransmitter::handle_outcome(const RtpPathEstimator::Transmission& transmission,
                                    Outcome outcome, TimePoint now) {
  RtpHistory::Packet* packet =
      transmission.track ? get_history(*transmission.track).find_packet(transmission.media_sequence)
                         : nullptr;
  if (packet == nullptr) {
    return;
  }
  if (outcome == Outcome::received) {
    packet->is_received = true;
  } else if (transmission.track == Track::audio) {
    // Browsers send no NACK for audio, and no report tells its copies apart. Their audio buffer
    // grows to the delay of any repair.
    const int copy_count = outcome == Outcome::lost ? count_copies(*packet, 0) : 1;
    for (int copy = 0; copy < copy_count && !prefers_low_delay_; ++copy) {
      send_retransmission(Track::audio, transmission.media_sequence, now);
    }
  } else if (outcome == Outcome::lost && --packet->outstanding_count == 0 && !packet->is_received) {
    request_retransmission(transmission.media_sequence, *packet, now);
  }
}

void RtpTransmitter::request_retransmission(int64_t sequence, RtpHistory::Packet& packet,
                                            TimePoint now) {
  constexpr int max_transmission_count = 32;
  if (retransmission_budget_ <= 0 ||
      packet.transmission_count + packet.outstanding_count > max_transmission_count) {
    ++repair_counters_.unrepaired_packets;
    return;
  }
  const int copy_count = count_copies(packet, count_repair_rounds(packet, now));
  retransmission_budget_ -= copy_count;
  packet.outstanding_count += copy_count;
  packet.send_time = now;
  retransmissions_.insert(retransmissions_.end(), copy_count, sequence);
}

Duration RtpTransmitter::get_repair_round_trip() const {
  return get_delays().get_min_round_trip() + loss_detection_delay;
}

Duration RtpTransmitter::get_slack(TimePoint ingest_time, TimePoint now) const {
  return ingest_time + relay_frame_deadline - now - get_delays().get_queue_delay(now) -
         get_delays().get_min_round_trip() / 2;
}

int64_t RtpTransmitter::count_repair_rounds(const RtpHistory::Packet& packet, TimePoint now) const {
  return std::max<int64_t>(get_slack(packet.get_ingest_time(), now) / get_repair_round_trip(), 0);
}

int RtpTransmitter::count_copies(const RtpHistory::Packet& packet, int64_t round_count) const {
  const double loss_ratio = std::clamp(get_loss_ratio(), target_residual_loss, 0.5);
  const double missing_count =
      std::ceil(std::log(target_residual_loss) / std::log(loss_ratio)) - packet.transmission_count;
  return static_cast<int>(std::clamp<double>(
      std::ceil(missing_count / static_cast<double>(round_count + 1)), 1, max_copy_count));
}

bool RtpTransmitter::has_feedback() const {
  const std::optional<RtpFormat>& format = get_format(Track::video);
  return format && format->transport_sequence.id != 0;
}

bool RtpTransmitter::has_retransmission_stream() const {
  return get_format(Track::video)->retransmission_payload_type.has_value();
}

bool RtpTransmitter::has_queued_packets() const {
  return !retransmissions_.empty() || !parity_queue_.empty() || unsent_bytes_ > 0 ||
         padding_bytes_ > 0;
}

TimePoint RtpTransmitter::get_send_time(TimePoint now) const {
  const last_mile::CongestionController& controller = path_.get_controller();
  if (!has_feedback()) {
    return now;
  }
  if (!controller.has_window(last_mile::Lane::live)) {
    return never;
  }
  return controller.has_pacing_budget(now) ? now : controller.get_pacing_time();
}

TimePoint RtpTransmitter::send_due_packets(TimePoint now) {
  evict_expired_frames(now);
  path_.expire_transmissions(now);
  TimePoint parity_time = queue_due_parity(now);
  while (has_queued_packets() && get_send_time(now) <= now) {
    send_next_packet(now);
    parity_time = queue_due_parity(now);
  }
  return has_queued_packets() ? get_send_time(now) : parity_time;
}

void RtpTransmitter::send_next_packet(TimePoint now) {
  if (!retransmissions_.empty()) {
    send_retransmission(Track::video, retransmissions_.front(), now);
    retransmissions_.pop_front();
  } else if (!parity_queue_.empty()) {
    send_parity(now);
  } else if (unsent_bytes_ == 0) {
    send_padding(now);
  } else if (RtpHistory::Packet* packet =
                 get_history(Track::video).find_packet(unsent_sequence_++)) {
    unsent_bytes_ -= packet->get_payload().get_size();
    retransmission_budget_ = std::min(retransmission_budget_ + 1, max_retransmission_budget);
    send_original(Track::video, unsent_sequence_ - 1, *packet, now);
  }
}

void RtpTransmitter::send_original(Track track, int64_t sequence, RtpHistory::Packet& packet,
                                   TimePoint now) {
  TrackCounters& counters = counters_[std::to_underlying(track)];
  ++counters.packet_count;
  counters.byte_count += packet.get_payload().get_size();
  packet.transmission_count = packet.outstanding_count = 1;
  packet.send_time = now;
  packet.transport_sequence =
      send_new_packet(make_header(sequence, packet), packet.get_payload(),
                      {.time = now, .track = track, .media_sequence = sequence});
}

void RtpTransmitter::send_retransmission(Track track, int64_t sequence, TimePoint now) {
  RtpHistory::Packet* packet = get_history(track).find_packet(sequence);
  if (packet == nullptr || packet->is_received) {
    return;
  }
  ++repair_counters_.retransmitted_packets;
  ++packet->transmission_count;
  packet->send_time = now;
  RtpHeader header = make_header(sequence, *packet);
  RtpPayload payload = packet->get_payload();
  if (track == Track::audio || !has_retransmission_stream()) {
    header.transport_sequence = packet->transport_sequence;
    send_packet_(header, payload);
    return;
  }
  // RFC 4588: the original sequence number precedes the payload.
  std::shift_right(payload.prefix.begin(), payload.prefix.end(), sizeof header.sequence);
  boost::endian::store_big_u16(payload.prefix.data(), header.sequence);
  payload.prefix_size += sizeof header.sequence;
  header.payload_type = *get_format(Track::video)->retransmission_payload_type;
  header.ssrc = local_retransmission_ssrc;
  header.sequence = retransmission_sequence_++;
  send_new_packet(header, payload, {.time = now, .track = track, .media_sequence = sequence});
}

void RtpTransmitter::send_padding(TimePoint now) {
  const RtpFormat& format = *get_format(Track::video);
  const RtpPayload payload{.padding_size = UINT8_MAX};
  padding_bytes_ -= std::min(padding_bytes_, payload.get_size() + packet_overhead_bytes);
  send_new_packet({.payload_type = *format.retransmission_payload_type,
                   .sequence = retransmission_sequence_++,
                   .ssrc = local_retransmission_ssrc,
                   .transport_sequence_id = format.transport_sequence.id},
                  payload, {.time = now});
}

TimePoint RtpTransmitter::queue_due_parity(TimePoint now) {
  RtpHistory& history = get_history(Track::video);
  const double loss_ratio = get_loss_ratio();
  if (loss_ratio < min_parity_loss_ratio || loss_ratio > max_parity_loss_ratio || !has_feedback() ||
      !get_format(Track::video)->parity_payload_type) {
    unprotected_sequence_ = unsent_sequence_;
  }
  // By then a loss would have been in a NACK and in its repetition.
  const TimePoint min_send_time = now - 2 * get_repair_round_trip() - transport_feedback_interval;
  // A viewer's decoder never sees what RTX repairs, so a known loss would only use up parity.
  const auto find_unconfirmed = [&](int64_t sequence) {
    const RtpHistory::Packet* packet = history.find_packet(sequence);
    return packet != nullptr && !packet->is_received && packet->transmission_count == 1 &&
                   packet->outstanding_count == 1 && packet->send_time > min_send_time
               ? packet
               : nullptr;
  };
  while (unprotected_sequence_ < unsent_sequence_ &&
         find_unconfirmed(unprotected_sequence_) == nullptr) {
    ++unprotected_sequence_;
  }
  if (unprotected_sequence_ == unsent_sequence_) {
    return never;
  }
  const RtpHistory::Packet& first = *history.find_packet(unprotected_sequence_);
  const int64_t frame_end =
      unprotected_sequence_ - first.index_in_frame + std::ssize(first.frame->payloads);
  if (frame_end > unsent_sequence_) {
    return never;
  }
  const Duration slack = get_slack(first.get_ingest_time(), now);
  const double parity_bytes =
      parity_share *
      static_cast<double>((frame_end - unprotected_sequence_) * first.get_payload().get_size());
  const Duration lead_time =
      parity_margin +
      from_seconds(parity_bytes / path_.get_controller().capacity.get_bytes_per_second());
  if (slack > lead_time) {
    return now + slack - lead_time;
  }

  // Later frames share the parity if their reports cannot come before their own is due.
  std::vector<int64_t> sequences;
  for (; unprotected_sequence_ < unsent_sequence_; ++unprotected_sequence_) {
    const RtpHistory::Packet* packet = find_unconfirmed(unprotected_sequence_);
    if (packet == nullptr) {
      continue;
    }
    const Duration report_wait =
        packet->send_time + get_mean_round_trip() + transport_feedback_interval - now;
    if (unprotected_sequence_ >= frame_end &&
        get_slack(packet->get_ingest_time(), now) - parity_margin > report_wait) {
      break;
    }
    sequences.push_back(unprotected_sequence_);
  }
  if (slack > relay_frame_deadline - frame_deadline) {
    queue_parity(sequences);
  }
  return queue_due_parity(now);
}

void RtpTransmitter::queue_parity(std::span<const int64_t> sequences) {
  const size_t span = sequences.back() - sequences.front() + 1;
  const auto block_span = static_cast<int64_t>(
      divide_rounding_up(span, divide_rounding_up(span, max_parity_block_span)));
  for (auto sequence = sequences.begin(); sequence != sequences.end();) {
    std::vector<Bytes> packets;
    RtpHeader header;
    for (const int64_t end = *sequence + block_span; sequence != sequences.end() && *sequence < end;
         ++sequence) {
      const RtpHistory::Packet& packet = *get_history(Track::video).find_packet(*sequence);
      header = make_header(*sequence, packet);
      write_rtp_packet(header, packet.get_payload(),
                       packets.emplace_back(header.get_size() + packet.get_payload().get_size()));
    }
    for (Bytes& payload : create_parity_payloads(packets)) {
      parity_queue_.push_back({header.timestamp, std::move(payload)});
    }
  }
}

void RtpTransmitter::send_parity(TimePoint now) {
  const RtpFormat& format = *get_format(Track::video);
  ++repair_counters_.parity_packets;
  send_new_packet({.payload_type = *format.parity_payload_type,
                   .sequence = parity_sequence_++,
                   .timestamp = parity_queue_.front().timestamp,
                   .ssrc = local_parity_ssrc,
                   .transport_sequence_id = format.transport_sequence.id},
                  {parity_queue_.front().payload}, {.time = now});
  parity_queue_.pop_front();
}

uint16_t RtpTransmitter::send_new_packet(RtpHeader header, const RtpPayload& payload,
                                         RtpPathEstimator::Transmission transmission) {
  if (header.transport_sequence_id != 0) {
    transmission.ip_bytes = header.get_size() + payload.get_size() + packet_overhead_bytes;
    header.transport_sequence = path_.record_transmission(transmission);
  }
  send_packet_(header, payload);
  return header.transport_sequence;
}

DownlinkEstimate RtpTransmitter::estimate_downlink(TimePoint now) const {
  const Duration min_round_trip = get_delays().get_min_round_trip();
  if (!path_.has_report()) {
    return {};
  }
  const double loss_ratio = get_loss_ratio();
  const double bytes_per_second =
      path_.get_controller().get_available_bytes_per_second() * media_share * (1 - loss_ratio);
  // Reports come in batches, so the bytes in flight are derived from the queue.
  const Duration queue_delay = get_delays().get_queue_delay(now);
  const auto in_flight_bytes =
      static_cast<size_t>(bytes_per_second * to_seconds(min_round_trip + queue_delay));
  // Only the packets of a frame's last round trip cannot be retransmitted during its transmission.
  const Duration repair_delay = from_seconds(parity_share * to_seconds(get_repair_round_trip()));
  return {.bytes_per_second = bytes_per_second,
          .is_lower_bound = !path_.get_controller().capacity.is_measured(now),
          .min_round_trip = min_round_trip,
          .repair_delay = loss_ratio < min_parity_loss_ratio ? 0us : repair_delay,
          .stall_duration = path_.get_stall_duration(now),
          .unacknowledged_bytes = in_flight_bytes + unsent_bytes_ + padding_bytes_};
}

}  // namespace zephyr
