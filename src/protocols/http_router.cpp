#include "protocols/http_router.h"

#include <absl/strings/str_split.h>

#include <optional>

#include "edge/worker.h"
#include "protocols/url_query.h"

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

HttpResponse make_text_response(HttpStatus status, std::string_view text,
                                std::string content_type) {
  return {status, std::move(content_type), SharedBytes(to_bytes(to_byte_span(text)))};
}

std::string get_request_token(const HttpRequest& request) {
  constexpr std::string_view scheme = "Bearer ";
  const std::string_view authorization = request[boost::beast::http::field::authorization];
  if (boost::beast::iequals(authorization.substr(0, scheme.size()), scheme)) {
    return std::string(authorization.substr(scheme.size()));
  }
  return find_query_parameter(request.target(), "token").value_or("");
}

HttpResponder create_http_responder(HttpExchange& exchange) {
  const auto reference = std::make_shared<HttpExchange*>(&exchange);
  exchange.retain(reference);
  return [weak_reference = std::weak_ptr(reference)](const HttpResponse& response) {
    if (const auto target = weak_reference.lock()) {
      (*target)->respond(response);
    }
  };
}

HttpResponse make_unavailable_response(const HttpExchange& exchange, std::string_view reason) {
  HttpResponse response = make_text_response(HttpStatus::service_unavailable, reason);
  const auto alternate = exchange.get_connection().get_worker().get_config().find_alternate_edge();
  if (alternate && !alternate->http_url.empty()) {
    response.status = HttpStatus::temporary_redirect;
    response.headers = {
        {"Location", alternate->http_url + std::string(exchange.get_request().target())}};
  }
  return response;
}

std::optional<StreamName> parse_http_stream_name(HttpExchange& exchange, std::string_view name) {
  Result<StreamName> parsed_name = StreamName::parse(name);
  if (!parsed_name) {
    exchange.respond(make_text_response(HttpStatus::bad_request, parsed_name.error().message));
    return std::nullopt;
  }
  return std::move(*parsed_name);
}

std::optional<StreamName> authorize_http_viewer(HttpExchange& exchange, std::string_view name) {
  std::optional<StreamName> parsed_name = parse_http_stream_name(exchange, name);
  if (!parsed_name) {
    return std::nullopt;
  }
  const Result<void> authorization = exchange.get_connection().get_worker().authorize_viewer(
      *parsed_name, get_request_token(exchange.get_request()));
  if (!authorization) {
    exchange.respond(make_text_response(HttpStatus::forbidden, authorization.error().message));
    return std::nullopt;
  }
  return parsed_name;
}

void HttpRouter::add_route(HttpMethod method, std::string pattern, HttpHandler handler) {
  routes_.push_back({method, std::move(pattern), std::move(handler)});
}

void HttpRouter::dispatch(HttpExchange& exchange) const {
  const HttpRequest& request = exchange.get_request();
  const HttpMethod method =
      request.method() == HttpMethod::head ? HttpMethod::get : request.method();
  std::vector<std::string> segments =
      split_path(request.target().substr(0, request.target().find('?')));
  for (std::string& segment : segments) {
    segment = decode_percent_encoding(segment);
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
    exchange.respond(make_text_response(HttpStatus::not_found,
                                        "unknown path; a live stream is at /live/STREAM\n"));
    return;
  }
  allowed_methods += "OPTIONS";
  if (method == HttpMethod::options) {
    exchange.respond({.status = HttpStatus::no_content,
                      .headers = {{"Access-Control-Allow-Methods", allowed_methods},
                                  {"Access-Control-Allow-Headers", "*, Authorization"}}});
  } else {
    exchange.respond(
        {.status = HttpStatus::method_not_allowed, .headers = {{"Allow", allowed_methods}}});
  }
}

}  // namespace zephyr
