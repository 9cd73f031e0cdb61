#include "protocols/webrtc/webrtc_session.h"

#include <spdlog/spdlog.h>

#include "edge/client_log.h"
#include "edge/exception_guard.h"
#include "protocols/webrtc/stun.h"

namespace zephyr {
namespace {

constexpr size_t secret_size = 16;
constexpr Duration handshake_poll_interval = 50ms;

std::string generate_secret() {
  return format_hex_bytes(generate_random_bytes(secret_size));
}

}  // namespace

WebrtcSession::WebrtcSession(WebrtcEndpoint& endpoint, WebrtcRequest request)
    : endpoint_(endpoint),
      request_(std::move(request)),
      id_(generate_session_id(get_worker().get_index())),
      ice_password_(generate_secret()),
      resource_name_(format_session_id(id_) + generate_secret()),
      grant_(get_worker().get_authorizer().create_play_grant(request_.name,
                                                             request_.viewer_credential)),
      timer_(get_worker().get_io_context()),
      expiry_time_(get_worker().get_time() + get_worker().get_config().handshake_timeout) {}

WebrtcSession::~WebrtcSession() {
  for (const SocketAddress& address : addresses_) {
    endpoint_.get_context().addresses.remove_address(address, id_);
  }
}

void WebrtcSession::start_session() {
  endpoint_.add_session(shared_from_this());
  if (request_.offer.role == PeerRole::viewer) {
    endpoint_.add_pending_viewer(id_, request_.client_key);
  }
  start_timer(Duration::zero());
}

void WebrtcSession::add_grant_header(HttpResponse& response) {
  const std::string grant = get_worker().get_authorizer().create_play_grant(request_.name, grant_);
  if (!is_closed() && !grant.empty()) {
    grant_ = grant;
    response.headers.emplace_back("Zephyr-Grant", grant);
  }
}

void WebrtcSession::send_answer() {
  if (is_answered()) {
    return;
  }
  const WebrtcContext& context = endpoint_.get_context();
  HttpResponse response = make_text_response(
      HttpStatus::created,
      create_sdp_answer(request_.offer, {format_session_id(id_), ice_password_,
                                         context.dtls.get_fingerprint(), request_.candidates}),
      "application/sdp");
  response.headers = {{"Location", request_.path + "/" + resource_name_}};
  add_grant_header(response);
  expiry_time_ = get_worker().get_time() + get_worker().get_config().handshake_timeout;
  std::exchange(request_.respond, nullptr)(response);
}

void WebrtcSession::run_task(const auto& task) {
  if (const Result<void> result = run_client_task(task); !result) {
    get_worker().get_statistics().protocol_errors.add();
    close_session(result.error().message);
  }
}

bool WebrtcSession::handle_datagram(ReceivedDatagram& datagram) {
  bool is_valid = false;
  run_task([&] { is_valid = dispatch_datagram(datagram); });
  return is_valid;
}

bool WebrtcSession::dispatch_datagram(ReceivedDatagram& datagram) {
  if (is_closed()) {
    return true;
  }
  const DatagramKind kind = classify_datagram(datagram.bytes);
  if (kind == DatagramKind::stun) {
    return handle_binding_request(datagram);
  }
  if (kind == DatagramKind::srtp) {
    return handle_srtp(datagram);
  }
  if (dtls_) {
    handle_dtls(datagram.bytes);
  }
  return dtls_.has_value();
}

bool WebrtcSession::handle_binding_request(const ReceivedDatagram& datagram) {
  const std::optional<BindingRequest> request = parse_binding_request(datagram.bytes);
  if (!request || !request->is_signed_with(ice_password_)) {
    return false;
  }
  remember_address(datagram.addresses.remote);
  send_datagram(datagram.addresses,
                create_binding_response(*request, datagram.addresses.remote, ice_password_));
  if (request->is_nomination || !dtls_) {
    selected_pair_ = datagram.addresses;
  }
  if (is_connected()) {
    expiry_time_ = datagram.arrival_time + get_worker().get_config().unresponsive_peer_timeout;
  } else if (!dtls_) {
    dtls_.emplace(endpoint_.get_context().dtls, request_.offer.is_dtls_passive,
                  request_.offer.fingerprint,
                  [this](ByteSpan bytes) { send_datagram(selected_pair_, bytes); });
    handle_dtls({});
  }
  return true;
}

void WebrtcSession::remember_address(const SocketAddress& address) {
  AddressTable& table = endpoint_.get_context().addresses;
  std::erase(addresses_, address);
  if (addresses_.size() == max_address_count) {
    table.remove_address(addresses_.front(), id_);
    addresses_.erase(addresses_.begin());
  }
  addresses_.push_back(address);
  table.add_address(address, id_);
}

void WebrtcSession::handle_dtls(ByteSpan datagram) {
  if (const Result<void> result = dtls_->handle_datagram(datagram); !result) {
    get_worker().get_statistics().protocol_errors.add();
    close_session(result.error().message);
  } else if (dtls_->is_closed_by_peer()) {
    close_by_peer();
  } else if (dtls_->is_connected() && !srtp_) {
    srtp_ = create_srtp_session(dtls_->export_keys());
    expiry_time_ = get_worker().get_time() + get_worker().get_config().unresponsive_peer_timeout;
    endpoint_.remove_pending_viewer(id_);
    handle_connected();
  }
}

bool WebrtcSession::handle_srtp(ReceivedDatagram& datagram) {
  const std::optional<ByteSpan> packet =
      srtp_ ? srtp_->unprotect_packet(datagram.bytes) : std::nullopt;
  if (!packet) {
    return false;
  }
  expiry_time_ = datagram.arrival_time + get_worker().get_config().unresponsive_peer_timeout;
  // A packet is authentic only once, so its source is the peer's current address.
  if (datagram.addresses.remote != selected_pair_.remote) {
    remember_address(datagram.addresses.remote);
    selected_pair_ = datagram.addresses;
  }
  if (is_rtcp_packet(*packet)) {
    handle_rtcp(parse_rtcp_packets(*packet, get_local_ssrc(Track::video)), datagram.arrival_time);
  } else {
    handle_rtp(*packet, datagram.arrival_time);
  }
  return true;
}

void WebrtcSession::send_rtp(const RtpHeader& header, const RtpPayload& payload) {
  const MutableByteSpan datagram = endpoint_.allocate_datagram(
      selected_pair_, header.get_size() + payload.get_size() + srtp_->get_rtp_tag_size());
  write_rtp_packet(header, payload, datagram);
  srtp_->protect_rtp(datagram);
}

void WebrtcSession::send_rtcp(Bytes packet) {
  srtp_->protect_rtcp(packet);
  send_datagram(selected_pair_, packet);
}

void WebrtcSession::send_datagram(const AddressPair& addresses, ByteSpan datagram) {
  if (!datagram.empty()) {
    std::ranges::copy(datagram, endpoint_.allocate_datagram(addresses, datagram.size()).begin());
  }
}

void WebrtcSession::close_session(std::string reason, HttpStatus status) {
  if (is_closed()) {
    return;
  }
  const bool is_publisher = request_.offer.role == PeerRole::publisher;
  spdlog::log(select_client_log_level(is_publisher), "closing a {} session of stream {}: {}",
              is_publisher ? "WHIP" : "WHEP", request_.name.get_text(), reason);
  expiry_time_ = get_worker().get_time() + (is_answered() ? linger_time : Duration::zero());
  if (!is_answered()) {
    endpoint_.get_statistics().refused_offers.add();
    std::exchange(request_.respond, nullptr)(make_text_response(status, reason + "\n"));
  }
  close_reason_ = std::move(reason);
  if (dtls_) {
    dtls_->send_close_notification();
  }
  start_timer(Duration::zero());
}

bool WebrtcSession::has_resource_name(std::string_view name) const {
  return is_equal_secret(to_byte_span(name), to_byte_span(resource_name_));
}

std::string WebrtcSession::describe_status() const {
  return close_reason_ ? *close_reason_ + "\n" : describe_media_problems();
}

void WebrtcSession::start_timer(Duration delay) {
  timer_.expires_after(delay);
  timer_.async_wait([weak_session = weak_from_this()](boost::system::error_code error) {
    if (const auto session = weak_session.lock(); session && !error) {
      session->run_task([&] { session->run_timer(); });
    }
  });
}

void WebrtcSession::run_timer() {
  const TimePoint now = get_worker().get_time();
  if (is_closed()) {
    release_stream();
    srtp_.reset();
    dtls_.reset();
    if (now >= expiry_time_) {
      endpoint_.remove_session(id_);
    } else {
      start_timer(expiry_time_ - now);
    }
    return;
  }
  if (now >= expiry_time_) {
    close_session(is_connected() ? "the peer stopped responding"
                  : is_answered()
                      ? "ICE and DTLS did not complete in time; is the UDP port reachable?"
                      : "this edge cannot reach the stream's registrars");
    return;
  }
  Duration delay = handle_timer(now);
  if (!is_connected()) {
    delay = std::min(delay, handshake_poll_interval);
    if (dtls_) {
      dtls_->handle_timer();
    }
  }
  start_timer(is_closed() ? Duration::zero() : delay);
}

}  // namespace zephyr
