#pragma once

#include <functional>

#include "base/bytes.h"
#include "configuration/configuration.h"
#include "net/socket_address.h"

namespace zephyr {

/// How a node without a topology file gets its first document.
struct JoinRequest {
  /// A stand-in with the node's label and one linked node, the contact.
  Topology topology;
  NodeId node;
  NodeId contact;
};

/// Fails unless `label` has the form `SITE/INDEX` and `contact_address` the form `HOST:PORT`.
Result<JoinRequest> create_join_request(std::string_view label, const std::string& contact_address);

/// Asks the contact from `listen_address`, where it sends its answer, until it has sent a document
/// with the node. Returns nothing once `is_stop_requested` is true.
std::optional<Bytes> fetch_first_document(const JoinRequest& request, const Bytes& cluster_secret,
                                          const std::optional<Bytes>& secondary_secret,
                                          const SocketAddress& listen_address,
                                          const std::function<bool()>& is_stop_requested);

}  // namespace zephyr
