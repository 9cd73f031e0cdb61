#include "protocols/hls_routes.h"

#include "edge/worker.h"
#include "protocols/hls_playlist.h"
#include "protocols/hls_transport_stream.h"
#include "protocols/http_admission.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

using SegmentList = Result<std::vector<SegmentInfo>>;

void respond_with_error(HttpExchange& exchange, HttpStatus status, const Error& error) {
  exchange.send_response(make_text_response(status, error.message + "\n"));
}

void serve_playlist(HttpExchange& exchange, const std::vector<std::string>& captures) {
  const auto name = parse_http_stream_name(exchange, captures[0]);
  Worker& worker = exchange.get_connection().get_worker();
  const std::string token = get_request_token(exchange.get_request());
  if (!name || !check_http_authorization(exchange, worker.authorize_replay(*name, token))) {
    return;
  }
  const auto respond = [&exchange, &worker, token, name = *name](const SegmentList& segments) {
    if (!segments) {
      respond_with_error(exchange, HttpStatus::service_unavailable, segments.error());
    } else if (segments->empty()) {
      respond_with_error(exchange, HttpStatus::not_found,
                         {fmt::format("stream {} has no recording", name.get_text())});
    } else {
      HttpResponse response = make_text_response(
          HttpStatus::ok,
          format_hls_playlist(*segments, worker.create_replay_grant(name, token, *segments)),
          "application/vnd.apple.mpegurl");
      response.headers.emplace_back("Cache-Control", "no-cache");
      exchange.send_response(response);
    }
  };
  exchange.retain_state(exchange.get_connection().get_worker().list_segments(*name, respond));
}

/// Only a complete listing can tell a segment that does not exist from one that is unreachable.
void respond_to_failed_fetch(HttpExchange& exchange, const StreamName& name, const SegmentId& id,
                             const Error& error) {
  const auto respond = [&exchange, id, error](const SegmentList& segments) {
    const bool is_absent =
        segments && !std::ranges::binary_search(*segments, id, {}, &SegmentInfo::id);
    respond_with_error(exchange,
                       is_absent ? HttpStatus::not_found : HttpStatus::service_unavailable, error);
  };
  exchange.retain_state(exchange.get_connection().get_worker().list_segments(name, respond));
}

void respond_with_segment(HttpExchange& exchange, const SharedBytes& bytes) {
  const auto segment = parse_segment(bytes);
  Result<Bytes> body =
      segment ? mux_transport_stream(segment->frames) : std::unexpected(segment.error());
  if (!body) {
    respond_with_error(exchange, HttpStatus::unprocessable_entity, body.error());
    return;
  }
  exchange.send_response({.content_type = "video/mp2t",
                          .body = SharedBytes(std::move(*body)),
                          .headers = {{"Cache-Control", "private, max-age=3600, immutable"}}});
}

void serve_segment(HttpExchange& exchange, const std::vector<std::string>& captures) {
  const auto name = parse_http_stream_name(exchange, captures[0]);
  if (!name) {
    return;
  }
  const auto id = parse_segment_id(name->get_id(), captures[1]);
  if (!id) {
    respond_with_error(exchange, HttpStatus::bad_request, id.error());
    return;
  }
  if (!check_http_authorization(
          exchange, exchange.get_connection().get_worker().authorize_replay(
                        *name, get_request_token(exchange.get_request()), id->generation))) {
    return;
  }
  const auto respond = [&exchange, name = *name, id = *id](const Result<SharedBytes>& bytes) {
    if (bytes) {
      respond_with_segment(exchange, *bytes);
    } else {
      respond_to_failed_fetch(exchange, name, id, bytes.error());
    }
  };
  exchange.retain_state(exchange.get_connection().get_worker().fetch_segment(*name, *id, respond));
}

}  // namespace

void add_hls_routes(HttpRouter& router) {
  router.add_route(HttpMethod::get, "/replay/*/index.m3u8", serve_playlist);
  router.add_route(HttpMethod::get, "/replay/*/*.ts", serve_segment);
}

}  // namespace zephyr
