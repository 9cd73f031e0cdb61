#pragma once

#include "protocols/http/http_exchange.h"

namespace zephyr {

/// True if the client uses TLS, to this edge or to a proxy that says so. A forged header only
/// narrows the addresses that its sender is offered.
bool is_tls_request(const HttpExchange& exchange);

/// The path under which a proxy serves this edge, without a final slash; empty if it states none.
Result<std::string> get_forwarded_prefix(const HttpRequest& request);

/// Refuses a new client with `reason`: a redirect to another edge if there is one, otherwise 503.
HttpResponse make_unavailable_response(const HttpExchange& exchange, std::string_view reason);

/// On failure, responds with 400.
std::optional<StreamName> parse_http_stream_name(HttpExchange& exchange, std::string_view name);

/// Returns the request's bearer token, else its `token` query parameter, else an empty string.
std::string get_request_token(const HttpRequest& request);

/// Returns whether `authorization` succeeded. On failure, responds with 403.
bool check_http_authorization(HttpExchange& exchange, const Result<void>& authorization);

/// Parses `name` and verifies the request's viewer token. On failure, responds with 400 or 403.
std::optional<StreamName> authorize_http_viewer(HttpExchange& exchange, std::string_view name);

/// Redirects a viewer, once, to the node of this site that has its stream. Returns false if this
/// node is to serve the viewer.
bool try_redirect_to_stream_edge(HttpExchange& exchange, const StreamName& name);

}  // namespace zephyr
