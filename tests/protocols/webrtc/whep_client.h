#pragma once

#include <fmt/format.h>

#include <sstream>

#include "base/clock.h"
#include "net/http_request.h"
#include "net/udp_socket.h"
#include "protocols/webrtc/dtls_transport.h"
#include "protocols/webrtc/rtp_receiver.h"
#include "protocols/webrtc/stun.h"

namespace zephyr {

/// An offer with H.264 as payload type 102 and Opus as 111.
inline std::string create_test_offer(const Digest& fingerprint,
                                     std::string_view setup = "actpass") {
  return fmt::format(
      "v=0\r\na=group:BUNDLE 0 1\r\na=fingerprint:sha-256 {:02X}\r\na=setup:{}\r\n"
      "m=video 9 UDP/TLS/RTP/SAVPF 102\r\na=mid:0\r\na=rtpmap:102 H264/90000\r\n"
      "a=fmtp:102 packetization-mode=1\r\n"
      "m=audio 9 UDP/TLS/RTP/SAVPF 111\r\na=mid:1\r\na=rtpmap:111 opus/48000/2\r\n",
      fmt::join(fingerprint, ":"), setup);
}

inline Result<std::string> post_offer(const std::string& url, const std::string& offer) {
  return send_http_request(url, {.headers = {"Content-Type: application/sdp"}, .body = offer});
}

/// A WHEP viewer for tests and benchmarks. It works only when `poll_socket` is called.
class WhepClient {
 public:
  using FrameHandler = std::function<void(MediaFrame)>;

  /// Signs the answers to the checks of a server that is not ICE-lite.
  static constexpr std::string_view ice_password = "0123456789abcdefghijkl";

  /// `answer` replies to `create_test_offer`, and has an IPv4 candidate first.
  WhepClient(const DtlsContext& context, const std::string& answer, FrameHandler handle_frame)
      : server_(parse_candidate(answer)),
        binding_request_(create_binding_request(find_value(answer, "a=ice-ufrag:") + ":client",
                                                find_value(answer, "a=ice-pwd:"))),
        description_(get_value_or_throw(parse_sdp_offer(answer, PeerRole::publisher))),
        dtls_(context, description_.is_dtls_passive, description_.fingerprint,
              [this](ByteSpan datagram) { socket_.queue_datagram(server_, datagram); }),
        receiver_(description_.formats,
                  {[handle_frame = std::move(handle_frame)](BuiltFrame frame, TimePoint) {
                     handle_frame(std::move(frame.media));
                     return Result<void>();
                   },
                   [this](Bytes packet) {
                     srtp_->protect_rtcp(packet);
                     socket_.queue_datagram(server_, packet);
                   }}) {}

  /// Handles the datagrams that have arrived and the timers that are due. Throws on a DTLS failure.
  void poll_socket() {
    const TimePoint now = clock_.get_time();
    while (socket_.receive_trains([&](const DatagramTrain& train) {
      train.for_each_datagram([&](ByteSpan datagram) { handle_datagram(datagram, now); });
    }) > 0) {
    }
    if (now >= next_check_time_) {
      next_check_time_ = now + (srtp_ ? consent_interval : RtpReceiver::feedback_interval);
      socket_.queue_datagram(server_, binding_request_);
      dtls_.handle_timer();
    }
    if (srtp_) {
      get_value_or_throw(receiver_.handle_timer(now));
    }
    socket_.flush_datagrams();
  }

  /// Continues from a new port, as after a NAT rebinding, and sends no further connectivity check.
  void change_port() {
    socket_ = UdpSocket(get_value_or_throw(SocketAddress::resolve("127.0.0.1:0")));
    next_check_time_ = never;
  }

  void close_connection() {
    dtls_.send_close_notification();
    socket_.flush_datagrams();
  }

  [[nodiscard]] bool is_connected() const { return srtp_ != nullptr; }
  [[nodiscard]] bool is_closed_by_peer() const { return dtls_.is_closed_by_peer(); }
  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }

  /// Emulates the loss of incoming datagrams.
  std::function<bool()> drops_datagram = [] { return false; };

 private:
  /// As in Chromium.
  static constexpr Duration consent_interval = 2500ms;

  static std::string find_value(const std::string& text, const std::string& prefix) {
    const size_t start = text.find(prefix) + prefix.size();
    return text.substr(start, text.find('\r', start) - start);
  }

  static SocketAddress parse_candidate(const std::string& answer) {
    std::istringstream fields(find_value(answer, " udp "));
    std::string priority;
    std::string host;
    std::string port;
    fields >> priority >> host >> port;
    return get_value_or_throw(SocketAddress::resolve(host + ":" + port));
  }

  void handle_datagram(ByteSpan datagram, TimePoint now) {
    if (drops_datagram()) {
      return;
    }
    const DatagramKind kind = classify_datagram(datagram);
    if (const auto request = parse_binding_request(datagram)) {
      socket_.queue_datagram(server_, create_binding_response(*request, server_, ice_password));
      return;
    }
    if (kind != DatagramKind::srtp) {
      get_value_or_throw(dtls_.handle_datagram(kind == DatagramKind::dtls ? datagram : ByteSpan()));
      if (dtls_.is_connected() && !srtp_) {
        srtp_ = create_srtp_session(dtls_.export_keys());
      }
      return;
    }
    buffer_.assign(datagram.begin(), datagram.end());
    const std::optional<ByteSpan> packet = srtp_ ? srtp_->unprotect_packet(buffer_) : std::nullopt;
    if (packet && !is_rtcp_packet(*packet)) {
      get_value_or_throw(receiver_.handle_rtp(*packet, now));
    }
  }

  Clock clock_;
  UdpSocket socket_{get_value_or_throw(SocketAddress::resolve("0.0.0.0:0"))};
  SocketAddress server_;
  Bytes binding_request_;
  SdpOffer description_;
  DtlsTransport dtls_;
  std::unique_ptr<SrtpSession> srtp_;
  RtpReceiver receiver_;
  Bytes buffer_;
  TimePoint next_check_time_ = TimePoint::min();
};

}  // namespace zephyr
