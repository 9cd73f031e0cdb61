#pragma once

#include "protocols/http/http_router.h"
#include "protocols/webrtc/rtcp_packet.h"
#include "protocols/webrtc/rtp_packet.h"
#include "protocols/webrtc/sdp.h"
#include "protocols/webrtc/webrtc_endpoint.h"

namespace zephyr {

struct WebrtcRequest {
  StreamName name;
  SdpOffer offer;
  /// The URL path of the offer; that of the session is below it.
  std::string path;
  /// The relay's, for the answer.
  std::vector<HostPort> candidates;
  /// Completes the offer's HTTP request.
  HttpResponder respond;
  ClientKey client_key{};
  /// A co-host's feed: the edge does not coalesce its writes, and asks for no jitter buffer.
  bool prefers_low_delay = false;
  /// The token or grant that admitted a viewer; empty for a publisher.
  std::string viewer_credential;
};

/// The ICE-lite, DTLS and SRTP state of one WHIP or WHEP peer, on its worker's thread.
class WebrtcSession : public std::enable_shared_from_this<WebrtcSession> {
 public:
  /// The oldest of a peer's addresses is forgotten beyond this count.
  static constexpr size_t max_address_count = 8;
  /// A closed session stays this long, so that its peer can ask for the reason.
  static constexpr Duration linger_time = 10s;

  WebrtcSession(WebrtcEndpoint& endpoint, WebrtcRequest request);
  virtual ~WebrtcSession();
  WebrtcSession(const WebrtcSession&) = delete;
  WebrtcSession& operator=(const WebrtcSession&) = delete;

  /// Hands the session to its endpoint, and calls `handle_timer` soon.
  void start_session();

  /// Returns false if the datagram is malformed or not authentic.
  bool handle_datagram(ReceivedDatagram& datagram);

  /// Handles the peer's DELETE request or DTLS closure.
  virtual void close_by_peer() { close_session("the peer closed the session"); }
  /// If the offer is still unanswered, responds with `status` and `reason`.
  void close_session(std::string reason, HttpStatus status = HttpStatus::service_unavailable);

  [[nodiscard]] WebrtcSessionId get_id() const { return id_; }
  /// Compares the last segment of a URL path in constant time.
  [[nodiscard]] bool has_resource_name(std::string_view name) const;
  /// Why the session was closed, or else `describe_media_problems`.
  [[nodiscard]] std::string describe_status() const;

  /// Adds a renewed play grant to `response`, if the session is open and its viewer needs one.
  void add_grant_header(HttpResponse& response);

 protected:
  /// These are called only while the session is open.
  virtual void handle_connected() {}
  virtual void handle_rtp(ByteSpan /*packet*/, TimePoint /*arrival_time*/) {}
  virtual void handle_rtcp(const RtcpContent& content, TimePoint arrival_time) = 0;
  /// Returns the delay until the next call.
  virtual Duration handle_timer(TimePoint now) = 0;
  /// Called once after `close_session`, from the event loop.
  virtual void release_stream() = 0;
  [[nodiscard]] virtual std::string describe_media_problems() const { return {}; }

  void send_answer();
  /// Replaces the offer's first video format in the answer.
  void set_video_format(RtpFormat format) {
    request_.offer.formats[std::to_underlying(Track::video)] = std::move(format);
  }
  /// These require `is_connected`.
  void prefetch_rtp_key() const { srtp_->prefetch_rtp_key(); }
  void send_rtp(const RtpHeader& header, const RtpPayload& payload);
  void send_rtcp(Bytes packet);

  [[nodiscard]] bool is_answered() const { return !request_.respond; }
  [[nodiscard]] bool is_connected() const { return srtp_ != nullptr; }
  [[nodiscard]] bool is_closed() const { return close_reason_.has_value(); }
  [[nodiscard]] const WebrtcRequest& get_request() const { return request_; }
  [[nodiscard]] WebrtcEndpoint& get_endpoint() const { return endpoint_; }
  [[nodiscard]] Worker& get_worker() const { return endpoint_.get_worker(); }

 private:
  /// Runs `task`, and closes the session if it throws.
  void run_task(const auto& task);
  bool dispatch_datagram(ReceivedDatagram& datagram);
  bool handle_binding_request(const ReceivedDatagram& datagram);
  void remember_address(const SocketAddress& address);
  void handle_dtls(ByteSpan datagram);
  bool handle_srtp(ReceivedDatagram& datagram);
  void send_datagram(const AddressPair& addresses, ByteSpan datagram);
  void start_timer(Duration delay);
  void run_timer();

  WebrtcEndpoint& endpoint_;
  WebrtcRequest request_;
  WebrtcSessionId id_;
  std::string ice_password_;
  std::string resource_name_;
  /// The latest one. Empty unless the viewer's admission has verified its credential.
  std::string grant_;
  boost::asio::steady_timer timer_;

  std::vector<SocketAddress> addresses_;
  AddressPair selected_pair_;
  /// Created at the first connectivity check.
  std::optional<DtlsTransport> dtls_;
  std::unique_ptr<SrtpSession> srtp_;
  /// The session is closed at this time, which each authentic packet postpones once connected.
  TimePoint expiry_time_;
  std::optional<std::string> close_reason_;
};

}  // namespace zephyr
