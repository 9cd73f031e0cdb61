#pragma once

#include "base/clock.h"
#include "edge/edge_server.h"
#include "relay/admin/admin_api.h"
#include "relay/backbone_socket.h"
#include "relay/batch_controller.h"
#include "relay/core_task_queue.h"
#include "relay/edge_selection.h"
#include "relay/heap_reserve.h"
#include "relay/link_logger.h"
#include "relay/relay_config.h"
#include "storage/lmdb_key_value_store.h"

namespace zephyr {

/// One node's sockets, disks and threads around its `NodeCore`. The thread that calls
/// `run_until_stopped` is the core thread; other threads call only the `post` functions.
class Relay final : CoreEventSink {
 public:
  /// Opens the stores and binds the backbone and client sockets, or throws.
  Relay(RelayConfig config, const std::filesystem::path& data_directory);
  ~Relay() override;

  void run_until_stopped();

  void post_admin_request(std::string path, AdminResponder respond);
  /// Applies the topology, the token policy, the certificate, the webhook and the drain timeout of
  /// `config`, or none of them, and then calls `report_result` on the core thread.
  void post_reload(RelayConfig config, std::function<void(const Result<void>&)> report_result);
  /// The first call drains the clients and then stops; a second one stops at once.
  void post_stop();

  [[nodiscard]] const ClientListenerPorts& get_ports() const { return ports_; }

 private:
  Result<void> apply_config(const RelayConfig& config, TimePoint now);
  void run_iteration();
  void wait_for_work(TimePoint iteration_start);
  void update_status(TimePoint now);
  void update_edge_candidates(TimePoint now);
  void collect_metrics(MetricsSink& sink) const;
  [[nodiscard]] EdgeConfig create_edge_config();
  [[nodiscard]] PostCompletion create_completion_poster();

  void post_event(WorkerIndex worker, CoreEvent event) override;
  void broadcast_event(const CoreEvent& event) override;
  void handle_publication_event(const PublicationEvent& event) override;
  void handle_admin_message(NodeId source, ByteSpan payload, TimePoint now) override;

  /// As at the start; a reload does not change it.
  const RelayConfig config_;
  Clock clock_;
  CoreTaskQueue tasks_;
  TokenVerifier token_verifier_;
  EdgeSelection edge_selection_;
  BackboneSocket socket_;
  LmdbKeyValueStore metadata_;
  std::unique_ptr<SegmentDisk> segments_;
  EdgeServer edge_;
  ClientListenerPorts ports_;
  NodeCore core_;
  AdminApi admin_api_;
  WebhookSender webhooks_;
  LinkLogger link_logger_;
  HeapReserve heap_reserve_;

  TimePoint next_status_time_;
  TimePoint next_candidates_time_ = TimePoint::min();
  std::pair<uint64_t, bool> candidates_version_;
  Duration drain_timeout_ = config_.drain_timeout;
  TimePoint drain_deadline_ = never;
  TimePoint earliest_stop_time_ = TimePoint::min();
  bool is_stopped_ = false;
  /// The last iteration left datagrams unread.
  bool has_backlog_ = false;
  TimePoint last_iteration_start_;
  Duration busy_time_{};
  BatchController batch_controller_{config_.batch_interval, clock_.get_time()};
};

}  // namespace zephyr
