#include "client/edge_discovery.h"

#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <nlohmann/json.hpp>

#include "net/http_request.h"

namespace zephyr {

Result<EdgeList> discover_edges(const std::string& http_url, std::optional<ClientLocation> location,
                                const std::string& ca_file,
                                const std::optional<StreamName>& stream) {
  std::string url = std::string(absl::StripSuffix(http_url, "/")) + "/v1/edges";
  if (location) {
    url += fmt::format("?latitude={}&longitude={}", location->latitude, location->longitude);
  }
  if (stream) {
    url += fmt::format("{}stream={}", location ? '&' : '?', stream->get_text());
  }
  const Result<std::string> body = send_http_request(url, {.ca_file = ca_file});
  if (!body) {
    return make_error("cannot discover edges at {}: {}", url, body.error().message);
  }
  std::vector<std::string> addresses;
  try {
    const auto document = nlohmann::json::parse(*body);
    for (const nlohmann::json& edge : document.at("edges")) {
      addresses.push_back(edge.at("native_address").get<std::string>());
    }
  } catch (const nlohmann::json::exception& error) {
    return make_error("{} did not return an edge list: {}", url, error.what());
  }
  const std::string_view required_prefix =
      absl::StartsWithIgnoreCase(url, "https://") ? tls_address_prefix : "";
  std::erase_if(addresses, [&](const std::string& address) {
    return address.empty() || !address.starts_with(required_prefix);
  });
  if (addresses.empty()) {
    return make_error("no edge listed by {} has a native_address of the form {}HOST:PORT", url,
                      required_prefix);
  }
  return make_edge_list(std::move(addresses));
}

}  // namespace zephyr
