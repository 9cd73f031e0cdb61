#pragma once

#include <boost/asio/thread_pool.hpp>
#include <mutex>

#include "base/clock.h"
#include "base/metrics_buffer.h"
#include "edge/edge_server.h"
#include "relay/admin/admin_api.h"
#include "relay/admin/event_api.h"
#include "relay/admin/live_list_api.h"
#include "relay/core_task_queue.h"
#include "relay/edge_selection.h"
#include "relay/heap_reserve.h"
#include "relay/inline_controller.h"
#include "relay/link_logger.h"
#include "relay/peer_resolver.h"
#include "relay/relay_config.h"
#include "relay/shard_pool.h"
#include "relay/stop_sequence.h"
#include "relay/storage_thread.h"
#include "storage/lmdb_key_value_store.h"
#include "storage/spool/spool_directory.h"

namespace zephyr {

/// One node's sockets, disks and threads around its `NodeCore`. The thread that calls
/// `run_until_stopped` is the control thread; other threads call only the `post` functions.
class Relay final : CoreEventSink, ConfigurationHost {
 public:
  using ReloadCallback = std::function<void(const Result<std::string>& topology_note)>;

  /// Opens the stores and binds the backbone and client sockets, or throws.
  Relay(RelayConfig config, const std::filesystem::path& data_directory);
  ~Relay() override;

  /// Returns a configuration if the relay has stopped in order to start again with it.
  std::optional<LocalConfiguration> run_until_stopped();
  /// For reading a topology file, on any thread.
  [[nodiscard]] LocalConfiguration copy_configuration() const;
  /// Runs `task` on the control thread.
  void post_core_task(std::function<void(NodeCore&, TimePoint)> task);

  /// Call it before `run_until_stopped`. The handlers may be called on any thread.
  void set_admin_handlers(AdminRouter& router);
  /// Applies the topology file, the token policy, the certificate, the webhook and the drain
  /// timeout of `config`, or none of them. Then calls `report_result` on the control thread, with a
  /// note on the topology once its outcome is known.
  void post_reload(RelayConfig config, ReloadCallback report_result);
  /// Runs `write_file` after the earlier ones, on a thread that nothing waits for before the stop.
  void post_file_write(std::function<void()> write_file);
  /// See `StopSequence::request_stop`.
  void post_stop();

  [[nodiscard]] const ClientListenerPorts& get_ports() const { return ports_; }

 private:
  void apply_config(const RelayConfig& config, const ReloadCallback& report_result, TimePoint now);
  [[nodiscard]] LocalConfiguration load_configuration() const;
  void publish_peer_addresses();
  void run_iteration();
  void select_worker_threads();
  void advance_control(TimePoint now);
  void update_status(TimePoint now);
  void advance_stop_sequence(TimePoint now);
  void update_edge_candidates(TimePoint now);
  /// `core_metrics` has those of the shards and the storage actor.
  void collect_metrics(MetricsBuffer core_metrics, MetricsSink& sink) const;
  [[nodiscard]] NodeCoreConfig create_core_config(const std::filesystem::path& data_directory);
  [[nodiscard]] EdgeConfig create_edge_config();
  [[nodiscard]] static PostCompletion create_completion_poster(CoreTaskQueue& tasks);

  void post_event(WorkerIndex worker, CoreEvent event) override;
  void broadcast_event(const CoreEvent& event) override;
  void handle_publication_event(const PublicationEvent& event) override;
  void handle_topology_change(const Topology& topology) override;
  void handle_live_page(ByteSpan payload) override { live_list_api_.post_page(payload); }
  void handle_admin_message(NodeId source, ByteSpan payload, TimePoint now) override;

  void store_state(Bytes state, KeyValueStore::CommitCallback callback) override;
  void request_restart(const LocalConfiguration& local) override { restart_configuration_ = local; }
  DatagramSink& get_exchange_sink() override { return shards_.get_control_socket(); }

  /// As at the start; a reload does not change it.
  const RelayConfig config_;
  const std::filesystem::path data_directory_;
  Clock clock_;
  ShardPool shards_;
  CoreTaskQueue tasks_{shards_.get_control_loop().get_waker()};
  StorageThread storage_thread_{clock_};
  TokenVerifier token_verifier_;
  EdgeSelection edge_selection_;
  PeerResolver peer_resolver_;
  DamageReport damage_report_;
  LmdbKeyValueStore metadata_;
  std::unique_ptr<CatalogDatabase> catalog_;
  std::unique_ptr<SegmentDisk> segments_;
  SpoolDirectory spool_;
  EdgeServer edge_;
  ClientListenerPorts ports_;
  NodeCore core_;
  AdminApi admin_api_;
  LiveListApi live_list_api_{core_, tasks_, clock_};
  EventApi event_api_{core_.get_storage().get_actor().get_events(), storage_thread_.get_tasks(),
                      config_.topology.format_node(config_.node), clock_};
  LinkLogger link_logger_;
  HeapReserve heap_reserve_;

  boost::asio::thread_pool file_writer_{1};
  std::optional<LocalConfiguration> restart_configuration_;
  mutable std::mutex configuration_mutex_;
  /// As of the last `store_state`.
  LocalConfiguration configuration_copy_ = core_.get_configuration().get_local();
  /// As of the last `publish_peer_addresses`.
  std::set<NodeId> foreign_peers_;
  InlineController inline_controller_{edge_.get_worker_count()};
  /// See `InlineController::Usage`; renewed with the status.
  double worker_utilization_ = 0;
  double control_wait_ratio_ = 0;
  double worker_wait_ratio_ = 0;
  TimePoint next_status_time_;
  /// Of the control thread's last sample that the core has.
  TimePoint load_sample_time_;
  TimePoint next_candidates_time_ = TimePoint::min();
  std::pair<uint64_t, bool> candidates_version_;
  Duration drain_timeout_ = config_.drain_timeout;
  StopSequence stop_sequence_;
};

}  // namespace zephyr
