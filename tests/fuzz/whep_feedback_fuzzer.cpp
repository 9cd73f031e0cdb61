#include "fuzz_input.h"
#include "protocols/webrtc/rtcp_packet.h"
#include "protocols/webrtc/rtp_transmitter.h"

namespace zephyr {
namespace {

RtpFrame make_frame(Track track, bool is_keyframe, TimePoint ingest_time) {
  static const Bytes payload(1000);
  return RtpFrame(std::make_shared<RtpPacketization>(RtpPacketization{
      .frame = std::make_shared<Frame>(
          Frame{.ingest_time = ingest_time, .media = {.track = track, .is_keyframe = is_keyframe}}),
      .payloads = std::vector<RtpPayload>(track == Track::video ? 8 : 1, {payload})}));
}

}  // namespace

/// The RTCP datagrams of a WHEP viewer, as if decrypted. A frame of each track precedes each one.
void run_fuzz_input(ByteSpan input) {
  size_t packet_count = 0;
  RtpTransmitter transmitter({RtpFormat{0, "", 1, {1}, {}, 2}, RtpFormat{3, "", std::nullopt, {1}}},
                             [&](const RtpHeader&, const RtpPayload&) { ++packet_count; });
  TimePoint now;
  size_t original_count = 0;
  for (const Bytes& datagram : split_into_chunks(input)) {
    now += datagram.empty() ? 200ms : 30ms;
    const TimePoint ingest_time = now - 380ms;
    transmitter.add_frame(make_frame(Track::video, original_count % 4 == 0, ingest_time), now);
    transmitter.add_frame(make_frame(Track::audio, false, ingest_time), now);
    original_count += 9;
    const RtcpContent content = parse_rtcp_packets(datagram, 0);
    for (const TransportReport& report : content.transport_reports) {
      transmitter.handle_report(report, now);
    }
    for (const uint16_t sequence : content.missing_sequences) {
      transmitter.handle_nack(sequence, now);
    }
    require_property(transmitter.send_due_packets(now) > now, "the next wake-up is in the future");
    const DownlinkEstimate estimate = transmitter.estimate_downlink(now);
    require_property(estimate.bytes_per_second >= 0 && estimate.bytes_per_second < 1e9,
                     "the rate is finite");
    require_property(packet_count <= 5 * original_count, "feedback cannot multiply the traffic");
  }
}

}  // namespace zephyr
