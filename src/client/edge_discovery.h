#pragma once

#include "base/stream_name.h"
#include "client/client.h"

namespace zephyr {

/// In degrees.
struct ClientLocation {
  double latitude = 0;
  double longitude = 0;
};

/// Asks `GET /v1/edges` of the edge at `http_url` for the best edges. Without `location`, they are
/// ranked from that edge's own site. An HTTPS URL yields TLS addresses only.
/// With `stream`, each site is represented by the node that has the stream.
/// Blocks, so call it off the thread that runs the `Client`.
Result<EdgeList> discover_edges(const std::string& http_url,
                                std::optional<ClientLocation> location = std::nullopt,
                                const std::string& ca_file = "",
                                const std::optional<StreamName>& stream = std::nullopt);

}  // namespace zephyr
