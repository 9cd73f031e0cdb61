#include "protocols/http/http_admission.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include "edge/worker.h"
#include "protocols/http/url_query.h"

namespace zephyr {

std::string get_request_token(const HttpRequest& request) {
  constexpr std::string_view scheme = "Bearer ";
  const std::string_view authorization = request[boost::beast::http::field::authorization];
  if (boost::beast::iequals(authorization.substr(0, scheme.size()), scheme)) {
    return std::string(authorization.substr(scheme.size()));
  }
  return find_query_parameter(request.target(), "token").value_or("");
}

bool is_tls_request(const HttpExchange& exchange) {
  const HttpRequest& request = exchange.get_request();
  const std::string forwarded = absl::AsciiStrToLower(std::string(request["Forwarded"]));
  return exchange.get_connection().is_tls() ||
         absl::StartsWithIgnoreCase(std::string(request["X-Forwarded-Proto"]), "https") ||
         forwarded.contains("proto=https") || forwarded.contains(R"(proto="https")");
}

Result<std::string> get_forwarded_prefix(const HttpRequest& request) {
  std::string prefix(absl::StripSuffix(std::string(request["X-Forwarded-Prefix"]), "/"));
  const auto is_path_character = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("/-._~%").contains(character);
  };
  if (!prefix.empty() && (!prefix.starts_with('/') || (prefix + "/").contains("//") ||
                          !std::ranges::all_of(prefix, is_path_character))) {
    return make_error(R"(X-Forwarded-Prefix is "{}"; expected a URL path, such as "/video")",
                      absl::CHexEscape(prefix));
  }
  return prefix;
}

HttpResponse make_unavailable_response(const HttpExchange& exchange, std::string_view reason) {
  HttpResponse response = make_text_response(HttpStatus::service_unavailable, reason);
  const NodeSpec alternate =
      exchange.get_connection().get_worker().find_alternate_edge(is_tls_request(exchange));
  if (!alternate.http_url.empty()) {
    response.status = HttpStatus::temporary_redirect;
    response.headers = {
        {"Location", alternate.http_url + std::string(exchange.get_request().target())}};
  }
  return response;
}

bool try_redirect_to_stream_edge(HttpExchange& exchange, const StreamName& name) {
  const std::string_view target = exchange.get_request().target();
  if (find_query_parameter(target, "affinity") == "0") {
    return false;
  }
  const NodeSpec edge =
      exchange.get_connection().get_worker().find_stream_edge(name, is_tls_request(exchange));
  if (edge.http_url.empty()) {
    return false;
  }
  // The parameter comes first, so that it overrides one of the request.
  const size_t path_size = std::min(target.find('?'), target.size());
  HttpResponse response =
      make_text_response(HttpStatus::temporary_redirect, "another node has this stream\n");
  response.headers = {
      {"Location", fmt::format("{}{}?affinity=0{}{}", edge.http_url, target.substr(0, path_size),
                               path_size < target.size() ? "&" : "",
                               target.substr(std::min(path_size + 1, target.size())))}};
  exchange.send_response(response);
  return true;
}

std::optional<StreamName> parse_http_stream_name(HttpExchange& exchange, std::string_view name) {
  Result<StreamName> parsed_name = StreamName::parse(name);
  if (!parsed_name) {
    exchange.send_response(
        make_text_response(HttpStatus::bad_request, parsed_name.error().message));
    return std::nullopt;
  }
  return std::move(*parsed_name);
}

bool check_http_authorization(HttpExchange& exchange, const Result<void>& authorization) {
  if (!authorization) {
    const Error& error = authorization.error();
    exchange.send_response(error.is_temporary
                               ? make_unavailable_response(exchange, error.message)
                               : make_text_response(HttpStatus::forbidden, error.message));
  }
  return authorization.has_value();
}

std::optional<StreamName> authorize_http_viewer(HttpExchange& exchange, std::string_view name) {
  const std::optional<StreamName> parsed_name = parse_http_stream_name(exchange, name);
  Worker& worker = exchange.get_connection().get_worker();
  const std::string token = get_request_token(exchange.get_request());
  return parsed_name && check_http_authorization(
                            exchange, worker.get_authorizer().authorize_viewer(*parsed_name, token))
             ? parsed_name
             : std::nullopt;
}

}  // namespace zephyr
