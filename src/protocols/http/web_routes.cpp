#include "protocols/http/web_routes.h"

#include "protocols/http/http_admission.h"
#include "protocols/http/web_assets.h"

namespace zephyr {
namespace {

/// Scripts and styles come from this edge only; connections may fail over to any other edge.
constexpr std::string_view content_security_policy =
    "default-src 'self'; connect-src * ws: wss:; img-src 'self' data:; worker-src 'self' blob:; "
    "base-uri 'none'";

void send_asset(HttpExchange& exchange, std::string_view name, HttpStatus status = HttpStatus::ok) {
  const std::optional<WebAsset> asset = find_web_asset(name);
  if (!asset) {
    exchange.send_response(make_text_response(HttpStatus::not_found, "unknown asset\n"));
    return;
  }
  exchange.send_response(
      {.status = status,
       .content_type = std::string(asset->content_type),
       .body = SharedBytes(nullptr, to_byte_span(asset->content)),
       .headers = {{"Content-Security-Policy", std::string(content_security_policy)},
                   // A page's URL may contain a token.
                   {"Referrer-Policy", "no-referrer"},
                   {"Cache-Control", "no-cache"}}});
}

/// The page reads the stream's name from its own URL, so no request text reaches the markup.
HttpHandler make_stream_page_handler(std::string_view page) {
  return [page](HttpExchange& exchange, const std::vector<std::string>& captures) {
    const Result<StreamName> name = StreamName::parse(captures[0]);
    if (!name) {
      // The page then shows the edge's refusal of the name.
      send_asset(exchange, page, HttpStatus::bad_request);
    } else if (!try_redirect_to_stream_edge(exchange, *name)) {
      send_asset(exchange, page);
    }
  };
}

}  // namespace

void add_web_routes(HttpRouter& router) {
  router.add_route(HttpMethod::get, "/", [](HttpExchange& exchange, const auto& /*captures*/) {
    send_asset(exchange, "index.html");
  });
  router.add_route(HttpMethod::get, "/web/*", [](HttpExchange& exchange, const auto& captures) {
    send_asset(exchange, captures[0]);
  });
  router.add_route(HttpMethod::get, "/live/*", make_stream_page_handler("watch.html"));
  router.add_route(HttpMethod::get, "/live/*/watch", make_stream_page_handler("watch.html"));
  router.add_route(HttpMethod::get, "/live/*/publish", make_stream_page_handler("publish.html"));
}

}  // namespace zephyr
