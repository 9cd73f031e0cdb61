#include "protocols/webrtc/webrtc_routes.h"

#include <absl/strings/match.h>

#include <boost/asio/post.hpp>

#include "protocols/http/http_admission.h"
#include "protocols/http/url_query.h"
#include "protocols/http/user_agent.h"
#include "protocols/webrtc/whep_session.h"
#include "protocols/webrtc/whip_session.h"

namespace zephyr {
namespace {

std::string_view get_protocol_name(PeerRole role) {
  return role == PeerRole::publisher ? "whip" : "whep";
}

/// Returns the response that refuses the offer, if any.
std::optional<HttpResponse> start_session(WebrtcEndpoint& endpoint, PeerRole role,
                                          HttpExchange& exchange, const StreamName& name,
                                          std::string_view viewer_credential) {
  const auto refuse = [](HttpStatus status, const std::string& reason) {
    return make_text_response(status, reason + "\n");
  };
  const HttpRequest& http_request = exchange.get_request();
  if (!absl::StartsWithIgnoreCase(
          std::string(http_request[boost::beast::http::field::content_type]), "application/sdp")) {
    return refuse(HttpStatus::unsupported_media_type, "Content-Type must be application/sdp");
  }
  Result<SdpOffer> offer = parse_sdp_offer(http_request.body(), role);
  if (!offer) {
    return refuse(HttpStatus::bad_request, offer.error().message);
  }
  const Result<std::string> path_prefix = get_forwarded_prefix(http_request);
  if (!path_prefix) {
    return refuse(HttpStatus::bad_request, path_prefix.error().message);
  }
  // Without the extension, a publisher rotates the pictures itself, which works in every player.
  // Chromium drops them instead.
  if (auto& video = offer->formats[std::to_underlying(Track::video)];
      video && role == PeerRole::publisher &&
      !is_chromium_user_agent(http_request[boost::beast::http::field::user_agent])) {
    video->video_orientation = {};
  }
  if (endpoint.is_full()) {
    return make_unavailable_response(exchange, "this edge is at its limit of WebRTC sessions");
  }
  WebrtcRequest request{
      name,
      std::move(*offer),
      fmt::format("{}/live/{}/{}", *path_prefix, name.get_text(), get_protocol_name(role)),
      endpoint.get_context().candidates.select_candidates(
          std::string(http_request[boost::beast::http::field::host])),
      create_http_responder(exchange),
      exchange.get_connection().get_client_key(),
      find_query_parameter(std::string(http_request.target()), "low_delay") == "true",
      std::string(viewer_credential)};
  if (role == PeerRole::viewer) {
    const Result<void> result = start_whep_session(endpoint, std::move(request));
    return result ? std::nullopt
                  : std::optional(make_unavailable_response(exchange, result.error().message));
  }
  const auto result =
      start_whip_session(endpoint, std::move(request), get_request_token(http_request));
  if (result) {
    return std::nullopt;
  }
  if (result.error().reason != CloseReason::rejected) {
    return make_unavailable_response(exchange, result.error().detail);
  }
  HttpResponse response = refuse(HttpStatus::unauthorized, result.error().detail);
  response.headers = {{"WWW-Authenticate", "Bearer"}};
  return response;
}

void handle_offer(WebrtcEndpoints endpoints, PeerRole role, HttpExchange& exchange,
                  const std::vector<std::string>& captures) {
  const std::optional<StreamName> name = parse_http_stream_name(exchange, captures[0]);
  if (!name) {
    return;
  }
  Worker& worker = exchange.get_connection().get_worker();
  const std::string token = get_request_token(exchange.get_request());
  const std::string grant =
      find_query_parameter(exchange.get_request().target(), "grant").value_or("");
  const Result<std::string_view> credential =
      role == PeerRole::viewer ? worker.get_authorizer().authorize_viewer(*name, token, grant)
                               : std::string_view();
  if (!credential) {
    check_http_authorization(exchange, std::unexpected(credential.error()));
    return;
  }
  WebrtcEndpoint& endpoint = *endpoints[worker.get_index()];
  if (const auto refusal = start_session(endpoint, role, exchange, *name, *credential)) {
    endpoint.get_statistics().refused_offers.add();
    exchange.send_response(*refusal);
  }
}

HttpResponse make_unknown_session_response() {
  return make_text_response(HttpStatus::not_found, "this edge has no such session\n");
}

HttpResponse inspect_session(WebrtcSession* session, std::string_view resource_name,
                             bool closes_session) {
  if (session == nullptr || !session->has_resource_name(resource_name)) {
    return make_unknown_session_response();
  }
  if (closes_session) {
    session->close_by_peer();
    return {};
  }
  HttpResponse response = make_text_response(HttpStatus::ok, session->describe_status());
  session->add_grant_header(response);
  return response;
}

/// The session may belong to another worker than the request's connection.
void handle_session_request(WebrtcEndpoints endpoints, const DatagramBarrier& barrier,
                            bool closes_session, HttpExchange& exchange,
                            const std::vector<std::string>& captures) {
  const std::optional<WebrtcSessionId> id = parse_session_id(captures[1]);
  if (!id || get_worker_index(*id) >= endpoints.size()) {
    exchange.send_response(make_unknown_session_response());
    return;
  }
  WebrtcEndpoint& endpoint = *endpoints[get_worker_index(*id)];
  auto post_request = [&endpoint, id = *id, resource_name = captures[1], closes_session,
                       &request_context = exchange.get_connection().get_worker().get_io_context(),
                       respond = create_http_responder(exchange)] {
    boost::asio::post(endpoint.get_worker().get_io_context(), [=, &endpoint, &request_context] {
      boost::asio::post(request_context,
                        std::bind_front(respond, inspect_session(endpoint.find_session(id),
                                                                 resource_name, closes_session)));
    });
  };
  // A DELETE must not overtake the media that the peer sent before it.
  if (closes_session) {
    barrier(std::move(post_request));
  } else {
    post_request();
  }
}

}  // namespace

void add_webrtc_routes(HttpRouter& router, WebrtcEndpoints endpoints,
                       const DatagramBarrier& barrier) {
  for (const PeerRole role : {PeerRole::publisher, PeerRole::viewer}) {
    const std::string path = fmt::format("/live/*/{}", get_protocol_name(role));
    router.add_route(HttpMethod::post, path, std::bind_front(handle_offer, endpoints, role));
    router.add_route(HttpMethod::get, path + "/*",
                     std::bind_front(handle_session_request, endpoints, barrier, false));
    router.add_route(HttpMethod::delete_, path + "/*",
                     std::bind_front(handle_session_request, endpoints, barrier, true));
  }
}

}  // namespace zephyr
