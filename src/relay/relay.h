#pragma once

#include <boost/asio/thread_pool.hpp>
#include <mutex>

#include "base/clock.h"
#include "base/metrics_buffer.h"
#include "edge/edge_server.h"
#include "relay/admin/admin_api.h"
#include "relay/core_task_queue.h"
#include "relay/edge_selection.h"
#include "relay/heap_reserve.h"
#include "relay/inline_controller.h"
#include "relay/link_logger.h"
#include "relay/peer_resolver.h"
#include "relay/relay_config.h"
#include "relay/shard_pool.h"
#include "relay/site_id_exchange.h"
#include "relay/stop_sequence.h"
#include "relay/storage_thread.h"
#include "storage/lmdb_key_value_store.h"
#include "storage/spool/spool_directory.h"

namespace zephyr {

/// One node's sockets, disks and threads around its `NodeCore`. The thread that calls
/// `run_until_stopped` is the control thread; other threads call only the `post` functions.
class Relay final : CoreEventSink {
 public:
  /// Opens the stores and binds the backbone and client sockets, or throws.
  Relay(RelayConfig config, const std::filesystem::path& data_directory);
  ~Relay() override;

  /// Returns site ids if the relay has stopped because its deployment uses these instead.
  std::optional<SiteIdRecord> run_until_stopped();
  /// For a reload, on any thread; see `SiteIdExchange::collect_known_ids`.
  [[nodiscard]] SiteIds copy_known_site_ids() const;

  void post_admin_request(const AdminRequest& request, AdminResponder respond);
  /// Applies the topology, the token policy, the certificate, the webhook and the drain timeout of
  /// `config`, or none of them, and then calls `report_result` on the control thread.
  void post_reload(RelayConfig config, std::function<void(const Result<void>&)> report_result);
  /// Runs `write_file` after the earlier ones, on a thread that nothing waits for before the stop.
  void post_file_write(std::function<void()> write_file);
  /// See `StopSequence::request_stop`.
  void post_stop();

  [[nodiscard]] const ClientListenerPorts& get_ports() const { return ports_; }

 private:
  Result<void> apply_config(const RelayConfig& config, TimePoint now);
  void publish_known_site_ids();
  void publish_peer_addresses();
  void run_iteration();
  void select_worker_threads();
  void advance_control(TimePoint now);
  void update_status(TimePoint now);
  void advance_stop_sequence(TimePoint now);
  void update_edge_candidates(TimePoint now);
  void collect_metrics(MetricsSink& sink) const;
  [[nodiscard]] NodeCoreConfig create_core_config(const std::filesystem::path& data_directory);
  [[nodiscard]] EdgeConfig create_edge_config();
  [[nodiscard]] SiteIdExchange::Config create_exchange_config(
      const std::filesystem::path& data_directory);
  [[nodiscard]] static PostCompletion create_completion_poster(CoreTaskQueue& tasks);

  void post_event(WorkerIndex worker, CoreEvent event) override;
  void broadcast_event(const CoreEvent& event) override;
  void handle_publication_event(const PublicationEvent& event) override;
  void handle_admin_message(NodeId source, ByteSpan payload, TimePoint now) override;

  /// As at the start; a reload does not change it.
  const RelayConfig config_;
  Clock clock_;
  ShardPool shards_;
  CoreTaskQueue tasks_{shards_.get_control_loop().get_waker()};
  StorageThread storage_thread_{clock_};
  TokenVerifier token_verifier_;
  EdgeSelection edge_selection_;
  PeerResolver peer_resolver_;
  SiteIdExchange site_id_exchange_;
  DamageReport damage_report_;
  LmdbKeyValueStore metadata_;
  std::unique_ptr<SegmentDisk> segments_;
  SpoolDirectory spool_;
  EdgeServer edge_;
  ClientListenerPorts ports_;
  NodeCore core_;
  AdminApi admin_api_;
  WebhookSender webhooks_;
  LinkLogger link_logger_;
  HeapReserve heap_reserve_;

  boost::asio::thread_pool file_writer_{1};
  std::optional<SiteIdRecord> adopted_site_ids_;
  mutable std::mutex known_site_ids_mutex_;
  SiteIds known_site_ids_ = site_id_exchange_.collect_known_ids();
  InlineController inline_controller_;
  /// See `InlineController::Usage`; renewed with the status.
  double worker_utilization_ = 0;
  double cpu_wait_ratio_ = 0;
  TimePoint next_status_time_;
  /// Of the control thread's last sample that the core has.
  TimePoint load_sample_time_;
  TimePoint next_candidates_time_ = TimePoint::min();
  std::pair<uint64_t, bool> candidates_version_;
  Duration drain_timeout_ = config_.drain_timeout;
  StopSequence stop_sequence_;
  /// What has been collected from the shards and the storage actor for the current scrape.
  MetricsBuffer shard_metrics_;
};

}  // namespace zephyr
