#include "protocols/http/web_routes.h"

#include <absl/strings/str_replace.h>

#include "protocols/http/http_admission.h"
#include "protocols/http/web_assets.h"

namespace zephyr {
namespace {

/// Scripts and styles come from this edge only; connections may fail over to any other edge.
constexpr std::string_view content_security_policy =
    "default-src 'self'; connect-src * ws: wss:; img-src 'self' data:; worker-src 'self' blob:; "
    "base-uri 'none'";

HttpResponse make_asset_response(const WebAsset& asset) {
  return {.content_type = std::string(asset.content_type),
          .body = SharedBytes(nullptr, to_byte_span(asset.content)),
          .headers = {{"Content-Security-Policy", std::string(content_security_policy)},
                      // A page's URL may contain a token.
                      {"Referrer-Policy", "no-referrer"},
                      {"Cache-Control", "no-cache"}}};
}

void send_asset(HttpExchange& exchange, std::string_view name) {
  const std::optional<WebAsset> asset = find_web_asset(name);
  exchange.send_response(asset ? make_asset_response(*asset)
                               : make_text_response(HttpStatus::not_found, "unknown asset\n"));
}

/// The page reads the stream's name from its own URL, so no request text reaches the markup. Its
/// links start with `./` for the edge's root, which a proxy may serve under any path; they get
/// `root_path`, the relative path from the page to that root.
HttpHandler make_stream_page_handler(std::string_view page_name, const std::string& root_path) {
  const WebAsset page = find_web_asset(page_name).value();
  const std::string markup =
      absl::StrReplaceAll(std::string(page.content), {{"=\"./", "=\"" + root_path}});
  return [page, markup](HttpExchange& exchange, const std::vector<std::string>& captures) {
    const Result<StreamName> name = StreamName::parse(captures[0]);
    if (name && try_redirect_to_stream_edge(exchange, *name)) {
      return;
    }
    HttpResponse response = make_asset_response(page);
    response.body = SharedBytes(to_bytes(to_byte_span(markup)));
    // The page shows the edge's refusal of an invalid name.
    response.status = name ? HttpStatus::ok : HttpStatus::bad_request;
    exchange.send_response(response);
  };
}

}  // namespace

void add_web_routes(HttpRouter& router) {
  router.add_route(HttpMethod::get, "/", [](HttpExchange& exchange, const auto& /*captures*/) {
    send_asset(exchange, "index.html");
  });
  router.add_route(HttpMethod::get, "/feed", [](HttpExchange& exchange, const auto& /*captures*/) {
    send_asset(exchange, "feed.html");
  });
  router.add_route(HttpMethod::get, "/feed/", [](HttpExchange& exchange, const auto& /*captures*/) {
    const std::string target = exchange.get_request().target();
    const std::string query = target.substr(std::min(target.find('?'), target.size()));
    exchange.send_response(
        {.status = HttpStatus::found, .headers = {{"Location", "../feed" + query}}});
  });
  router.add_route(HttpMethod::get, "/web/*", [](HttpExchange& exchange, const auto& captures) {
    send_asset(exchange, captures[0]);
  });
  router.add_route(HttpMethod::get, "/live/*", make_stream_page_handler("watch.html", "../"));
  router.add_route(HttpMethod::get, "/live/*/", make_stream_page_handler("watch.html", "../../"));
  for (const std::string page : {"watch", "publish"}) {
    router.add_route(HttpMethod::get, "/live/*/" + page,
                     make_stream_page_handler(page + ".html", "../../"));
    router.add_route(HttpMethod::get, "/live/*/" + page + "/",
                     make_stream_page_handler(page + ".html", "../../../"));
  }
}

}  // namespace zephyr
