#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "auth/publish_token.h"
#include "base/digest.h"
#include "base/error.h"
#include "base/stream_name.h"
#include "base/time.h"
#include "base/view_record.h"
#include "net/tls_session.h"
#include "topology/topology.h"

namespace zephyr {

/// Decides whether `token` permits access to a stream. Called from every worker thread. An error
/// is sent to the client and logged, so it must not contain the token.
using Authorizer = std::function<Result<void>(const StreamName&, std::string_view token)>;

struct EdgeConfig {
  size_t worker_count = 1;

  /// If set, a fixed write-coalescing delay in place of the adaptive one.
  std::optional<Duration> write_delay;
  /// The adaptive delay of a saturated worker.
  Duration max_write_delay = 100ms;

  /// Limits for the whole edge; each worker gets an equal share. The excess is refused.
  size_t max_connection_count = 100'000;
  size_t max_viewer_count = 200'000;
  size_t max_publisher_count = 100'000;
  /// Streams without a publisher that viewers wait for; see `ViewerQuota`. Each takes about 5 KiB,
  /// and this many take 7% of the control thread.
  size_t max_waiting_stream_count = 30'000;
  /// Incomplete and retained requests; see `Connection::unaccounted_input_bytes`.
  size_t max_held_input_bytes = size_t{128} << 20;
  /// Replay responses that the kernel has not accepted yet; see `ReplayQueue`.
  size_t max_replay_bytes = size_t{256} << 20;
  /// Browsers and CDNs may keep a replay's segment for this long, also after its deletion.
  Duration replay_cache_lifetime = 10min;

  /// For a client to complete its protocol's handshake and send its first request.
  Duration handshake_timeout = 10s;
  /// A connection whose peer acknowledges nothing, keepalive probes included, is closed.
  std::chrono::seconds unresponsive_peer_timeout = 30s;

  /// The certificate of the TLS listeners, until `EdgeServer::set_tls_context`.
  TlsContext tls_context;

  /// The first issues resumption tickets, and those of all are accepted. If empty, none is issued.
  std::vector<Digest> resumption_keys;

  /// If unset, every publisher is refused.
  Authorizer authorize_publisher;
  /// Covers live viewing. If unset, every viewer is permitted.
  Authorizer authorize_viewer;
  /// Authorizes replays, and issues and verifies grants. If null, every replay is permitted.
  const TokenVerifier* token_verifier = nullptr;
  /// Called from every worker thread: whether a new view is measured, and with finished ones.
  std::function<bool()> are_views_recorded = [] { return false; };
  std::function<void(std::vector<ViewRecord> records)> report_views;
  /// Chooses the edge that a refused client is sent to. Called from every worker thread.
  std::function<std::optional<NodeSpec>()> find_alternate_edge = [] { return std::nullopt; };
  /// Chooses another node of the site for a viewer of a stream. Called from every worker thread.
  std::function<std::optional<NodeSpec>(StreamId)> find_stream_edge = [](StreamId) {
    return std::nullopt;
  };
};

struct EdgeStatus {
  /// The relay is about to stop.
  bool is_draining = false;
  /// The relay cannot reach the rest of the deployment.
  bool is_isolated = false;
  /// With `is_draining`: when the remaining clients are disconnected.
  TimePoint drain_end_time;
  /// The site is drained, and another edge has room. This one keeps serving those that stay.
  bool is_site_drained = false;

  [[nodiscard]] bool should_clients_move() const {
    return is_draining || is_isolated || is_site_drained;
  }
};

}  // namespace zephyr
