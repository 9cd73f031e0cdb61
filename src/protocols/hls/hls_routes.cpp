#include "protocols/hls/hls_routes.h"

#include "protocols/hls/download_request.h"
#include "protocols/hls/hls_media_request.h"
#include "protocols/hls/hls_playlist_request.h"
#include "protocols/http/http_admission.h"

namespace zephyr {
namespace {

void route_recording(decltype(&serve_download) serve,
                     const std::shared_ptr<BackgroundResponder>& responder, HttpExchange& exchange,
                     const std::vector<std::string>& captures) {
  if (const auto name = parse_http_stream_name(exchange, captures.front())) {
    serve(exchange, *name, *responder);
  }
}

void route_media(const std::shared_ptr<BackgroundResponder>& responder, HlsMediaType type,
                 HttpExchange& exchange, const std::vector<std::string>& captures) {
  if (const auto name = parse_http_stream_name(exchange, captures.front())) {
    serve_hls_media(exchange, *name, *responder, type, captures.back());
  }
}

}  // namespace

void add_hls_routes(HttpRouter& router) {
  router.add_route(HttpMethod::get, "/replay/*/index.m3u8",
                   std::bind_front(route_recording, serve_hls_playlist,
                                   std::make_shared<BackgroundResponder>()));
  router.add_route(
      HttpMethod::get, "/replay/*/recording.mp4",
      std::bind_front(route_recording, serve_download, std::make_shared<BackgroundResponder>()));
  // Segments do not wait for long playlists or downloads.
  const auto responder = std::make_shared<BackgroundResponder>();
  router.add_route(HttpMethod::get, "/replay/*/init.mp4",
                   std::bind_front(route_media, responder, HlsMediaType::initialization));
  router.add_route(HttpMethod::get, "/replay/*/*.m4s",
                   std::bind_front(route_media, responder, HlsMediaType::mp4_segment));
  router.add_route(HttpMethod::get, "/replay/*/*.ts",
                   std::bind_front(route_media, responder, HlsMediaType::transport_stream_segment));
}

}  // namespace zephyr
