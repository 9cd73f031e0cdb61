#include "fuzz_input.h"
#include "protocols/webrtc/rtp_receiver.h"
#include "protocols/webrtc/srtp_session.h"
#include "protocols/webrtc/stun.h"

namespace zephyr {

/// The datagrams of a WHIP publisher: STUN, SRTP and, as if decrypted, RTCP, and RTP with H.264 and
/// Opus.
void run_fuzz_input(ByteSpan input) {
  IngestChecker checker;
  const auto publish_frame = [&](const BuiltFrame& frame, TimePoint /*ingest_time*/) {
    return checker.check_frame(frame.media);
  };
  const auto send_rtcp = [](const Bytes& packet) {
    require_property(packet.size() % 4 == 0 && packet.size() <= 1200, "feedback fits a datagram");
  };
  RtpReceiver receiver(
      {RtpFormat{0, "", 1, {1}, {}, {}, {}, {2}}, RtpFormat{2, "", std::nullopt, {1}}},
      {publish_frame, send_rtcp});
  static const auto srtp = create_srtp_session({true, Bytes(28, 1), Bytes(28, 2)});
  TimePoint now;
  for (const Bytes& datagram : split_into_chunks(input)) {
    now += 1ms;
    Bytes ciphertext = datagram;
    require_property(!srtp->unprotect_packet(ciphertext), "a tag cannot be guessed");
    if (const std::optional<BindingRequest> request = parse_binding_request(datagram)) {
      require_property(!request->is_signed_with("password"), "a signature cannot be guessed");
      create_binding_response(*request, SocketAddress(), "password");
    } else if (is_rtcp_packet(datagram)) {
      for (const SenderReport& report : parse_rtcp_packets(datagram, 0).sender_reports) {
        receiver.handle_sender_report(report, now);
      }
    } else if (datagram.empty()) {
      now += 4 * RtpReceiver::feedback_interval;
      if (!receiver.handle_timer(now)) {
        return;
      }
    } else if (!receiver.handle_rtp(datagram, now)) {
      return;
    }
  }
}

}  // namespace zephyr
