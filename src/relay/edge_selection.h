#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/synchronized_value.h"
#include "protocols/client_listeners.h"
#include "protocols/http/http_router.h"
#include "relay/edge_ranking.h"

namespace zephyr {

/// Offers edges to clients from a snapshot that the control thread updates. Thread-safe.
class EdgeSelection {
 public:
  /// `local_site` is the position of a client that gives none.
  EdgeSelection(NodeId local_node, const SiteSpec& local_site)
      : local_node_(local_node), latitude_(local_site.latitude), longitude_(local_site.longitude) {}

  void set_local_site(const SiteSpec& local_site) {
    latitude_ = local_site.latitude;
    longitude_ = local_site.longitude;
  }
  void set_candidates(std::vector<EdgeCandidate> candidates);

  /// A nearby node other than this one, for a client that this one refuses.
  [[nodiscard]] std::optional<NodeSpec> find_alternate_edge() const;

  /// The node of this site that suits a viewer of `stream`, unless that is this node.
  [[nodiscard]] std::optional<NodeSpec> find_stream_edge(StreamId stream) const;

  /// Returns a router with `GET /v1/edges`, which refers to this object and to `local_ports`.
  [[nodiscard]] HttpRouter create_router(const ClientListenerPorts& local_ports) const;

 private:
  using Candidates = std::shared_ptr<const std::vector<EdgeCandidate>>;

  [[nodiscard]] HttpResponse list_edges(const HttpExchange& exchange,
                                        const ClientListenerPorts& local_ports) const;

  NodeId local_node_;
  std::atomic<double> latitude_;
  std::atomic<double> longitude_;
  mutable std::mutex affinity_mutex_;
  mutable StreamAffinity affinity_;
  SynchronizedValue<Candidates> candidates_{std::make_shared<const std::vector<EdgeCandidate>>()};
};

}  // namespace zephyr
