#pragma once

#include <map>
#include <set>

#include "protocols/counter_unwrapping.h"
#include "protocols/webrtc/rtcp_packet.h"
#include "protocols/webrtc/rtp_packet.h"
#include "protocols/webrtc/sdp.h"

namespace zephyr {

/// Receives as libwebrtc does: a NACK at each gap and then every 100 ms, transport-wide feedback,
/// RTX, and FlexFEC with recovered packets as input to further recovery.
class SimulatedWhepViewer {
 public:
  static constexpr uint8_t transport_sequence_id = 4;
  static constexpr Duration report_interval = 60ms;
  static constexpr Duration nack_interval = 100ms;

  struct Arrival {
    TimePoint time;
    uint32_t timestamp = 0;
    bool has_marker = false;
    Bytes payload;
  };

  void handle_packet(Bytes bytes, TimePoint now) {
    const RtpPacket packet = parse_rtp_packet(bytes).value();
    const ByteSpan extension = packet.find_extension(transport_sequence_id);
    feedback_.record_arrival(boost::endian::load_big_u16(extension.data()), now);
    std::fill_n(bytes.begin() + (extension.data() - bytes.data()), 2, 0);
    if (packet.header.ssrc == get_local_ssrc(Track::audio)) {
      audio_arrivals.emplace(packet.header.timestamp, now);
    } else if (packet.header.ssrc == local_parity_ssrc) {
      parity_payloads_.push_back(to_bytes(packet.payload));
    } else if (packet.header.ssrc != local_retransmission_ssrc) {
      add_protected_packet(bytes, now);
    } else if (!packet.payload.empty()) {
      add_video(boost::endian::load_big_u16(packet.payload.data()), packet.header,
                packet.payload.subspan(2), now);
    }
    while (std::erase_if(parity_payloads_,
                         [&](const Bytes& payload) { return try_recover(payload, now); }) > 0) {
    }
  }

  /// Returns the RTCP packets that are due.
  std::vector<Bytes> take_feedback(TimePoint now) {
    std::vector<Bytes> packets;
    RtcpWriter writer(1);
    std::vector<uint16_t> sequences;
    std::erase_if(nack_times_,
                  [&](const auto& entry) { return entry.first + 1000 < end_sequence_; });
    for (auto& [sequence, time] : nack_times_) {
      if (time <= now) {
        sequences.push_back(sequence);
        time = now + nack_interval;
      }
    }
    if (!sequences.empty()) {
      writer.add_nack(get_local_ssrc(Track::video), sequences);
      packets.push_back(writer.take_packet());
    }
    if (now >= report_time_ && feedback_.get_unreported_count() > 0) {
      report_time_ = now + report_interval;
      writer.add_transport_feedback(0, feedback_.create_report());
      packets.push_back(writer.take_packet());
    }
    return packets;
  }

  /// By extended sequence number, and by RTP timestamp.
  std::map<int64_t, Arrival> video_arrivals;
  std::map<uint32_t, TimePoint> audio_arrivals;

 private:
  void add_protected_packet(const Bytes& bytes, TimePoint now) {
    const RtpPacket packet = parse_rtp_packet(bytes).value();
    protected_packets_[packet.header.sequence] = bytes;
    add_video(packet.header.sequence, packet.header, packet.payload, now);
  }

  void add_video(uint16_t short_sequence, const RtpHeader& header, ByteSpan payload,
                 TimePoint now) {
    const int64_t sequence = unwrap_counter<16>(short_sequence, end_sequence_);
    video_arrivals.emplace(sequence,
                           Arrival{now, header.timestamp, header.has_marker, to_bytes(payload)});
    for (; end_sequence_ <= sequence; ++end_sequence_) {
      nack_times_[end_sequence_] = now;
    }
    nack_times_.erase(sequence);
  }

  /// Returns true if `payload` is of no further use.
  bool try_recover(const Bytes& payload, TimePoint now) {
    const uint16_t base_sequence = boost::endian::load_big_u16(&payload[16]);
    if (static_cast<uint16_t>(end_sequence_ - base_sequence + 100) > 300) {
      return true;
    }
    const uint64_t mask = uint64_t{boost::endian::load_big_u16(&payload[18])} << 31 |
                          (boost::endian::load_big_u32(&payload[20]) & 0x7fff'ffff);
    std::vector<uint16_t> missing_sequences;
    std::vector<ByteSpan> others;
    for (int index = 0; index < 46; ++index) {
      const uint16_t sequence = base_sequence + index;
      if ((mask >> (45 - index) & 1) == 0) {
        continue;
      }
      if (protected_packets_.contains(sequence)) {
        others.emplace_back(protected_packets_[sequence]);
      } else {
        missing_sequences.push_back(sequence);
      }
    }
    if (missing_sequences.size() == 1) {
      add_protected_packet(recover_packet(payload, others, missing_sequences[0]), now);
    }
    return missing_sequences.size() <= 1;
  }

  static Bytes recover_packet(Bytes payload, const std::vector<ByteSpan>& others,
                              uint16_t sequence) {
    uint16_t length = boost::endian::load_big_u16(&payload[2]);
    payload.erase(payload.begin() + 16, payload.begin() + 24);
    payload.erase(payload.begin() + 8, payload.begin() + 12);
    for (const ByteSpan other : others) {
      length ^= other.size() - rtp_header_size;
      for (size_t index = 0; index < other.size(); ++index) {
        payload.at(index) ^= index / 4 == 2 ? 0 : other[index];
      }
    }
    payload.resize(rtp_header_size + length);
    payload[0] = 0x80 | (payload[0] & 0x3f);
    boost::endian::store_big_u16(&payload[2], sequence);
    return payload;
  }

  TransportFeedback feedback_;
  TimePoint report_time_;
  int64_t end_sequence_ = 0;
  std::map<int64_t, TimePoint> nack_times_;
  std::map<uint16_t, Bytes> protected_packets_;
  std::vector<Bytes> parity_payloads_;
};

}  // namespace zephyr
