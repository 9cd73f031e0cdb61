#include "relay/edge_selection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "base/digest.h"
#include "edge/tls_addresses.h"
#include "protocols/http/http_admission.h"
#include "protocols/http/url_query.h"

namespace zephyr {
namespace {

constexpr double default_edge_count = 4;
constexpr double max_edge_count = 32;

std::mt19937_64& get_thread_random() {
  thread_local std::mt19937_64 random(generate_random_uint64());
  return random;
}

Result<double> read_number(std::string_view target, std::string_view name, double fallback,
                           double minimum, double maximum) {
  const std::optional<std::string> text = find_query_parameter(target, name);
  double value = fallback;
  const bool is_valid =
      (!text || absl::SimpleAtod(*text, &value)) && value >= minimum && value <= maximum;
  if (!is_valid) {
    return make_error("{} must be a number from {} to {}", name, minimum, maximum);
  }
  return value;
}

/// This node's addresses under the request's host name, over TLS if the request came over TLS.
NodeSpec derive_local_addresses(const HttpExchange& exchange, const ClientListenerPorts& ports) {
  std::string_view host = exchange.get_request()[boost::beast::http::field::host];
  if (!host.ends_with(']')) {
    host = host.substr(0, host.rfind(':'));
  }
  if (host.empty() || !std::ranges::all_of(host, absl::ascii_isgraph)) {
    return {};
  }
  const bool is_tls = exchange.get_connection().is_tls();
  const auto format_address = [&](std::string_view prefix, const TcpPorts& listener) {
    const uint16_t port = is_tls ? listener.tls : listener.plain;
    return port == 0 ? std::string() : fmt::format("{}{}:{}", prefix, host, port);
  };
  return {.native_address = format_address(is_tls ? "tls://" : "", ports.native),
          .rtmp_url = format_address(is_tls ? "rtmps://" : "rtmp://", ports.rtmp),
          .http_url = format_address(is_tls ? "https://" : "http://", ports.http)};
}

bool has_client_address(const NodeSpec& node) {
  return !node.native_address.empty() || !node.rtmp_url.empty() || !node.http_url.empty();
}

}  // namespace

void EdgeSelection::set_candidates(std::vector<EdgeCandidate> candidates) {
  candidates_.set_value(std::make_shared<const std::vector<EdgeCandidate>>(std::move(candidates)));
}

std::optional<NodeSpec> EdgeSelection::find_alternate_edge() const {
  const Candidates candidates = candidates_.get_value();
  for (const EdgeCandidate* edge :
       rank_edges(*candidates, latitude_, longitude_, 2, get_thread_random())) {
    if (edge->node != local_node_) {
      return *edge->addresses;
    }
  }
  return std::nullopt;
}

std::optional<NodeSpec> EdgeSelection::find_stream_edge(StreamId stream) const {
  const Candidates candidates = candidates_.get_value();
  const auto local_edge = std::ranges::find(*candidates, local_node_, &EdgeCandidate::node);
  if (local_edge == candidates->end() || local_edge->site_node_count == 1) {
    return std::nullopt;
  }
  const EdgeCandidate* edge = &*local_edge;
  const std::scoped_lock lock(affinity_mutex_);
  apply_stream_affinity({&edge, 1}, *candidates, stream, affinity_);
  return edge->node == local_node_ ? std::nullopt : std::optional(*edge->addresses);
}

HttpRouter EdgeSelection::create_router(const ClientListenerPorts& local_ports) const {
  HttpRouter router;
  router.add_route(HttpMethod::get, "/v1/edges",
                   [this, &local_ports](HttpExchange& exchange, const auto&) {
                     exchange.send_response(list_edges(exchange, local_ports));
                   });
  return router;
}

HttpResponse EdgeSelection::list_edges(const HttpExchange& exchange,
                                       const ClientListenerPorts& local_ports) const {
  const std::string_view target = exchange.get_request().target();
  const Result<double> latitude = read_number(target, "latitude", latitude_, -90, 90);
  const Result<double> longitude = read_number(target, "longitude", longitude_, -180, 180);
  const Result<double> count = read_number(target, "count", default_edge_count, 1, max_edge_count);
  for (const Result<double>* parameter : {&latitude, &longitude, &count}) {
    if (!*parameter) {
      return make_text_response(HttpStatus::bad_request, parameter->error().message);
    }
  }
  const std::optional<Result<StreamName>> name =
      find_query_parameter(target, "stream").transform(StreamName::parse);
  if (name && !*name) {
    return make_text_response(HttpStatus::bad_request, name->error().message);
  }
  const Candidates candidates = candidates_.get_value();
  if (candidates->empty()) {
    return make_text_response(HttpStatus::service_unavailable,
                              "this node reaches no edge that accepts clients");
  }
  const bool is_tls = is_tls_request(exchange);
  const auto select_addresses = [&](const EdgeCandidate& edge) {
    const auto select_usable = [is_tls](const NodeSpec& node) {
      return is_tls ? select_tls_addresses(node) : node;
    };
    const NodeSpec addresses = select_usable(*edge.addresses);
    return has_client_address(addresses) || edge.node != local_node_
               ? addresses
               : select_usable(derive_local_addresses(exchange, local_ports));
  };
  nlohmann::json edges = nlohmann::json::array();
  // Ranks spare edges, since one that has no TLS address is omitted.
  const auto ranked_count = static_cast<size_t>(is_tls ? max_edge_count : *count);
  std::vector<const EdgeCandidate*> ranking =
      rank_edges(*candidates, *latitude, *longitude, ranked_count, get_thread_random());
  if (name) {
    const std::scoped_lock lock(affinity_mutex_);
    apply_stream_affinity(ranking, *candidates, (*name)->get_id(), affinity_);
  }
  for (const EdgeCandidate* edge : ranking) {
    const NodeSpec addresses = select_addresses(*edge);
    if ((is_tls && !has_client_address(addresses)) || edges.size() == static_cast<size_t>(*count)) {
      continue;
    }
    edges.push_back({{"site", edge->site_name},
                     {"index", edge->node.index},
                     {"native_address", addresses.native_address},
                     {"rtmp_url", addresses.rtmp_url},
                     {"http_url", addresses.http_url}});
  }
  return make_text_response(HttpStatus::ok, nlohmann::json{{"edges", std::move(edges)}}.dump(),
                            "application/json");
}

}  // namespace zephyr
