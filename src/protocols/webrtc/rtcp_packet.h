#pragma once

#include <span>
#include <utility>
#include <vector>

#include "base/byte_codec.h"
#include "base/time.h"
#include "protocols/webrtc/transport_feedback.h"

/// RTCP reports (RFC 3550) and feedback (RFC 4585).
namespace zephyr {

struct SenderReport {
  uint32_t ssrc = 0;
  /// Seconds since 1900, with 32 fractional bits.
  uint64_t ntp_time = 0;
  uint32_t rtp_timestamp = 0;
  uint32_t packet_count = 0;
  uint32_t byte_count = 0;
};

struct ReceptionReport {
  uint32_t ssrc = 0;
  /// In 256ths, since the previous report.
  uint8_t lost_fraction = 0;
  uint32_t lost_count = 0;
  uint32_t highest_sequence = 0;
  uint32_t jitter_ticks = 0;
  /// The `ntp_time` of the source's last report, or 0, and the time since its arrival.
  uint64_t sender_report_time = 0;
  Duration sender_report_age{};
};

/// What the relay uses of a compound packet.
struct RtcpContent {
  std::vector<SenderReport> sender_reports;
  /// From generic NACKs about the source that the parser was given.
  std::vector<uint16_t> missing_sequences;
  std::vector<TransportReport> transport_reports;
  bool requests_keyframe = false;
};

/// Ignores unknown packets, and everything from a malformed one on.
RtcpContent parse_rtcp_packets(ByteSpan compound_packet, uint32_t video_ssrc);

/// Both count from the same origin.
uint64_t to_ntp_time(Duration time);
Duration from_ntp_time(uint64_t ntp_time);

/// Builds one datagram: a report with a source description, or a single feedback packet.
class RtcpWriter {
 public:
  explicit RtcpWriter(uint32_t local_ssrc) : local_ssrc_(local_ssrc) {}

  void add_sender_report(const SenderReport& report);
  void add_receiver_report(std::span<const ReceptionReport> reports);
  void add_source_description(std::string_view canonical_name);
  /// `sequences` rise, modulo 2^16.
  void add_nack(uint32_t media_ssrc, std::span<const uint16_t> sequences);
  void add_picture_loss_indication(uint32_t media_ssrc);
  /// `body` comes from `TransportFeedback`.
  void add_transport_feedback(uint32_t media_ssrc, ByteSpan body);

  Bytes take_packet() { return std::exchange(packet_, {}); }

 private:
  /// `body` follows the local SSRC, and is padded with zeros.
  void add_packet(uint8_t type, size_t count_or_format, ByteSpan body);
  void add_feedback(uint8_t type, uint8_t format, uint32_t media_ssrc, ByteSpan body);

  uint32_t local_ssrc_;
  Bytes packet_;
};

}  // namespace zephyr
