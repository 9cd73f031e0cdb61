#include "protocols/http/http_router.h"

#include <absl/strings/str_split.h>

#include <optional>

#include "protocols/http/url_query.h"

namespace zephyr {
namespace {

std::vector<std::string> split_path(const std::string& path) {
  return absl::StrSplit(path, '/');
}

std::optional<std::vector<std::string>> match_pattern(const std::string& pattern,
                                                      const std::vector<std::string>& segments) {
  const std::vector<std::string> parts = split_path(pattern);
  if (parts.size() != segments.size()) {
    return std::nullopt;
  }
  std::vector<std::string> captures;
  for (size_t index = 0; index < parts.size(); ++index) {
    const std::string_view part = parts[index];
    const std::string& segment = segments[index];
    if (part.starts_with('*') && segment.size() >= part.size() &&
        segment.ends_with(part.substr(1))) {
      captures.push_back(segment.substr(0, segment.size() - (part.size() - 1)));
    } else if (part != segment) {
      return std::nullopt;
    }
  }
  return captures;
}

}  // namespace

void HttpRouter::add_route(HttpMethod method, std::string pattern, HttpHandler handler) {
  routes_.push_back({method, std::move(pattern), std::move(handler)});
}

void HttpRouter::dispatch_request(HttpExchange& exchange) const {
  const HttpRequest& request = exchange.get_request();
  const HttpMethod method =
      request.method() == HttpMethod::head ? HttpMethod::get : request.method();
  std::vector<std::string> segments =
      split_path(request.target().substr(0, request.target().find('?')));
  for (std::string& segment : segments) {
    segment = decode_url_component(segment);
  }

  std::string allowed_methods;
  for (const Route& route : routes_) {
    const auto captures = match_pattern(route.pattern, segments);
    if (!captures) {
      continue;
    }
    if (route.method == method) {
      route.handler(exchange, *captures);
      return;
    }
    allowed_methods += std::string(to_string(route.method)) + ", ";
  }

  if (allowed_methods.empty()) {
    exchange.send_response(make_text_response(HttpStatus::not_found,
                                              "unknown path; a live stream is at /live/STREAM\n"));
    return;
  }
  allowed_methods += "OPTIONS";
  if (method == HttpMethod::options) {
    exchange.send_response({.status = HttpStatus::no_content,
                            .headers = {{"Access-Control-Allow-Methods", allowed_methods},
                                        {"Access-Control-Allow-Headers", "*, Authorization"}}});
  } else {
    exchange.send_response(
        {.status = HttpStatus::method_not_allowed, .headers = {{"Allow", allowed_methods}}});
  }
}

}  // namespace zephyr
