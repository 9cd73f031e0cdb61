#include "relay/relay.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/digest.h"
#include "base/thread_priority.h"
#include "last_mile/resumption_ticket.h"
#include "relay/admin/moderation_api.h"
#include "relay/admin/prometheus_sink.h"
#include "relay/backbone_address.h"
#include "relay/copy_detection.h"
#include "relay/recovery_declaration.h"
#include "relay/stored_configuration.h"
#include "storage/catalog/rocks_catalog_database.h"
#include "storage/spool/spool_check.h"

namespace zephyr {
namespace {

constexpr Duration status_interval = 100ms;
/// Loads change without a new view version.
constexpr Duration candidate_load_interval = 500ms;

SegmentLogConfig create_segment_log_config(SegmentLogConfig config,
                                           const LmdbKeyValueStore& metadata) {
  metadata.scan_prefix(older_release_key, [&](std::string_view, ByteSpan) {
    config.was_used_by_older_release = true;
  });
  return config;
}

/// Must follow the opening of the metadata, which stores that the directory is a copy.
std::unique_ptr<CatalogDatabase> open_relay_catalog(const std::filesystem::path& data_directory,
                                                    DamageReport& damage_report,
                                                    PostCompletion post) {
  record_commit_count_identities(data_directory, damage_report);
  return open_catalog_database(data_directory / "metadata/catalog", damage_report, std::move(post));
}

}  // namespace

Relay::Relay(RelayConfig config, const std::filesystem::path& data_directory)
    : config_(std::move(config)),
      data_directory_(data_directory),
      clock_(config_.clock),
      shards_({config_.backbone_address, config_.core.backbone.shards.shard_count,
               config_.batch_interval, config_.has_dedicated_threads},
              clock_),
      token_verifier_(config_.token_policy),
      edge_selection_(config_.node, *config_.topology.find_site(config_.node.site)),
      peer_resolver_(config_.topology, config_.node, config_.backbone_address),
      metadata_(data_directory / "metadata", data_directory, damage_report_,
                create_completion_poster(tasks_),
                is_data_directory_copied(data_directory, damage_report_)),
      catalog_(open_relay_catalog(data_directory, damage_report_,
                                  create_completion_poster(storage_thread_.get_tasks()))),
      segments_(open_segment_log(
          data_directory / "segments", create_segment_log_config(config_.segment_log, metadata_),
          damage_report_, create_completion_poster(storage_thread_.get_tasks()))),
      spool_(data_directory,
             {config_.segment_log.min_free_bytes / 2,
              {config_.max_recovered_bytes, config_.core.storage.retention_age}},
             damage_report_, create_completion_poster(storage_thread_.get_tasks())),
      edge_(create_edge_config(), clock_, [this] { shards_.wake_control(); }),
      ports_(add_client_listeners(edge_, config_.listeners, edge_selection_.create_router(ports_))),
      core_(create_core_config(data_directory), load_configuration(),
            {config_.node, BootId{generate_random_uint64()}, config_.cluster_secret},
            {shards_, *this, metadata_, *catalog_, *segments_, spool_, *this}, clock_.get_time()),
      admin_api_(core_, tasks_, peer_resolver_, damage_report_, spool_),
      next_status_time_(clock_.get_time()) {
  shards_.set_peer_addresses(peer_resolver_.get_addresses());
  token_verifier_.set_revocations(core_.get_revocations().get_list());
  event_api_.set_webhook(config_.webhook);
  shards_.attach_backbone(core_.get_backbone());
  shards_.set_storage_waker(storage_thread_.get_waker());
}

Relay::~Relay() {
  storage_thread_.stop_thread();
  shards_.stop_threads();
  edge_.stop_workers();
}

void Relay::collect_metrics(MetricsBuffer core_metrics, MetricsSink& sink) const {
  core_.collect_metrics(core_metrics);
  core_metrics.collect_metrics(sink);
  edge_.collect_metrics(sink);
  damage_report_.collect_metrics(sink);
  spool_.collect_metrics(sink);
  sink.add_gauge("storage_disk_reserved_bytes", "The value of record.min_free_bytes.",
                 config_.segment_log.min_free_bytes);
  sink.add_gauge("storage_retention_seconds", "The value of record.retention_s.",
                 to_seconds(config_.core.storage.retention_age));
  sink.add_gauge("storage_retention_bytes", "The value of record.retention_bytes.",
                 config_.core.storage.retention_bytes);
  sink.add_gauge("core_heap_reserve_bytes", "Heap memory made resident for failovers.",
                 heap_reserve_.get_reserved_bytes());
}

NodeCoreConfig Relay::create_core_config(const std::filesystem::path& data_directory) {
  NodeCoreConfig core = config_.core;
  // Before the core, which rewrites these files.
  report_damaged_configuration(data_directory, damage_report_);
  check_spool_files(data_directory, damage_report_);
  core.session.declared_incarnation = read_recovery_declaration(data_directory, &damage_report_);
  core.revocation.is_loss_declared = core.session.declared_incarnation != 0;
  core.session.remove_declaration = [this, data_directory] {
    post_file_write([data_directory] {
      try {
        remove_recovery_declaration(data_directory);
      } catch (const std::runtime_error& error) {
        spdlog::error("the recovery will be repeated at the next boot: {}", error.what());
      }
    });
  };
  core.storage.get_wall_time = [clock = clock_](TimePoint) { return clock.get_wall_time(); };
  // The registrars need the second in each iteration and for each message. With
  // `clock.wall_offset_file`, as in the testbed, each reading opens that file.
  core.session.get_wall_time = [clock = clock_, expiry_time = TimePoint::min(),
                                wall_time = WallTime()](TimePoint now) mutable {
    constexpr Duration reading_lifetime = 10ms;
    if (now >= expiry_time) {
      expiry_time = now + reading_lifetime;
      wall_time = clock.get_wall_time();
    }
    return wall_time;
  };
  core.session.get_receive_time = [clock = clock_](TimePoint) { return clock.get_time(); };
  return core;
}

EdgeConfig Relay::create_edge_config() {
  EdgeConfig edge = config_.edge;
  edge.authorize_publisher = [this](const StreamName& name, std::string_view token) {
    return token_verifier_.verify_token(token, TokenScope::publish, name, clock_.get_wall_time());
  };
  edge.authorize_viewer = [this](const StreamName& name, std::string_view token) {
    return token_verifier_.verify_token(token, TokenScope::play, name, clock_.get_wall_time());
  };
  edge.token_verifier = &token_verifier_;
  edge.are_views_recorded = [this] { return event_api_.is_selected(event_pb::VIEW_ENDED); };
  edge.report_views = [this](const std::vector<ViewRecord>& records) {
    event_api_.add_views(records);
  };
  edge.resumption_keys = {last_mile::derive_resumption_key(config_.cluster_secret)};
  if (const std::optional<Bytes>& secret = config_.core.session.secondary_secret) {
    edge.resumption_keys.push_back(last_mile::derive_resumption_key(*secret));
  }
  edge.find_stream_edge = std::bind_front(&EdgeSelection::find_stream_edge, &edge_selection_);
  edge.find_alternate_edge = [this] { return edge_selection_.find_alternate_edge(); };
  return edge;
}

LocalConfiguration Relay::load_configuration() const {
  LocalConfiguration local = config_.configuration;
  if (!config_.older_release_site_ids.empty()) {
    migrate_configuration(config_.older_release_site_ids, metadata_, local);
  } else if (!config_.is_standalone && !exists(data_directory_ / configuration_file_name)) {
    reject_lone_relay_history(data_directory_, metadata_, config_.topology);
  }
  reject_other_deployment(data_directory_, config_.previous_deployment_id, local);
  return local;
}

LocalConfiguration Relay::copy_configuration() const {
  const std::scoped_lock lock(configuration_mutex_);
  return configuration_copy_;
}

void Relay::store_state(Bytes state, KeyValueStore::CommitCallback callback) {
  // If the topology file names no deployment, the first document does.
  reject_other_deployment(data_directory_, config_.previous_deployment_id,
                          core_.get_configuration().get_local());
  {
    const std::scoped_lock lock(configuration_mutex_);
    configuration_copy_ = core_.get_configuration().get_local();
  }
  post_file_write([this, state = std::move(state), callback = std::move(callback)] {
    const Result<void> result =
        config_.is_standalone ? Result<void>() : write_stored_configuration(data_directory_, state);
    tasks_.post_task([callback, result](TimePoint now) { callback(result, now); });
  });
}

void Relay::publish_peer_addresses() {
  foreign_peers_ = core_.get_configuration().get_foreign_peers();
  shards_.set_peer_addresses(peer_resolver_.get_addresses(), foreign_peers_);
}

void Relay::handle_topology_change(const Topology& topology) {
  peer_resolver_.set_topology(topology);
  publish_peer_addresses();
  edge_selection_.set_local_site(*topology.find_site(config_.node.site));
}

PostCompletion Relay::create_completion_poster(CoreTaskQueue& tasks) {
  return [&tasks](CoreTaskQueue::Task task) { tasks.post_task(std::move(task)); };
}

std::optional<LocalConfiguration> Relay::run_until_stopped() {
  edge_.start_workers();
  storage_thread_.start_thread(core_.get_storage().get_actor());
  // A delayed worker only writes larger batches; a delayed control thread is taken for failed.
  raise_thread_priority();
  while (stop_sequence_.get_phase() != StopPhase::stopped && !restart_configuration_) {
    run_iteration();
  }
  file_writer_.join();
  return restart_configuration_;
}

void Relay::run_iteration() {
  ShardLoop& loop = shards_.get_control_loop();
  loop.start_iteration();
  tasks_.run_tasks(clock_);
  select_worker_threads();
  edge_.read_inline_input();
  const TimePoint input_time = edge_.get_input_time();
  edge_.consume_commands([this](WorkerIndex worker, std::span<EdgeCommand> commands) {
    core_.handle_commands(worker, commands, clock_.get_time());
  });
  core_.flush_packets(clock_.get_time());
  loop.run_shards([&](TimePoint now) {
    core_.set_input_delayed(input_time < now - EdgeServer::max_input_delay);
    advance_control(now);
  });
  const bool is_edge_done = edge_.write_inline_output();
  // The workers get their threads back before the shards get any.
  if (!inline_controller_.is_inline()) {
    shards_.supervise_threads(clock_.get_time());
  }
  if (inline_controller_.uses_fixed_interval()) {
    loop.wait_for_tick(is_edge_done ? config_.inline_interval : Duration::zero());
  } else {
    loop.wait_for_work(std::min(core_.get_next_wakeup(), next_status_time_));
  }
}

void Relay::select_worker_threads() {
  // A fixed write delay is the operator's choice of latency.
  if (config_.inline_interval == 0us || config_.edge.write_delay) {
    return;
  }
  const bool was_inline = inline_controller_.is_inline();
  inline_controller_.record_usage({.control_busy_time = shards_.get_control_loop().get_busy_time(),
                                   .message_count = edge_.get_message_count(),
                                   .worker_utilization = worker_utilization_,
                                   .control_wait_ratio = control_wait_ratio_,
                                   .worker_wait_ratio = worker_wait_ratio_,
                                   .has_shard_threads = shards_.has_shard_threads()},
                                  clock_.get_time());
  edge_.set_inline(inline_controller_.is_inline());
  if (was_inline && !inline_controller_.is_inline()) {
    shards_.restart_sample(clock_.get_time());
  }
}

void Relay::advance_control(TimePoint now) {
  for (const Bytes& datagram : shards_.take_control_datagrams()) {
    core_.get_configuration().handle_datagram(datagram, now);
  }
  if (const TimePoint sample_time = shards_.get_control_loop().get_monitor().get_sample_time();
      std::exchange(load_sample_time_, sample_time) != sample_time) {
    core_.record_load({shards_.get_worst_load(), edge_.get_worst_load()}, sample_time);
  }
  update_status(now);
  admin_api_.get_tracer().advance_time(now);
  core_.advance_time(now);
  shards_.get_control_socket().flush_datagrams();
  edge_.flush_events();
  update_edge_candidates(now);
  live_list_api_.update_departures(now);
}

void Relay::update_status(TimePoint now) {
  if (now < next_status_time_) {
    return;
  }
  next_status_time_ = get_next_multiple(now, status_interval);
  const NetworkView& view = core_.get_backbone().get_network_view();
  link_logger_.log_changes(view, now);
  const auto find_channel_state =
      std::bind_front(&Backbone::find_channel_state, &core_.get_backbone());
  if (peer_resolver_.update_addresses(view, find_channel_state, now) ||
      foreign_peers_ != core_.get_configuration().get_foreign_peers()) {
    publish_peer_addresses();
  }
  heap_reserve_.update_reserve(
      core_.get_backbone().get_router().get_routes().get_max_link_load_bps());
  const bool is_draining = stop_sequence_.get_phase() != StopPhase::running;
  worker_utilization_ = edge_.get_utilization() * static_cast<double>(edge_.get_worker_count());
  control_wait_ratio_ = shards_.get_control_loop().get_monitor().get_load().cpu_wait_ratio;
  worker_wait_ratio_ = edge_.sum_cpu_wait_ratios();
  const int load_percent = static_cast<int>(edge_.get_utilization() * 100);
  edge_.set_core_saturated(core_.get_backbone().get_overload().is_saturated());
  edge_.set_site_drained(core_.is_drained() && edge_selection_.find_alternate_edge());
  edge_.set_core_shedding(core_.get_backbone().get_overload().get_shed_level() > 0);
  core_.set_edge_status(!is_draining && !edge_.is_full(), load_percent,
                        edge_.is_at_publisher_limit(), edge_.is_at_connection_limit());
  storage_thread_.check_thread(status_interval);
  advance_stop_sequence(now);
}

void Relay::advance_stop_sequence(TimePoint now) {
  stop_sequence_.advance_time(
      {.has_publishers = core_.has_publishers(),
       .has_viewers = edge_.get_viewer_count() > 0,
       .has_pending_segments = core_.has_pending_segments(),
       .has_pending_webhooks = event_api_.has_undelivered_events() || core_.has_queued_recordings(),
       .has_pending_resets = edge_.get_pending_reset_count() > 0},
      now);
  if (stop_sequence_.get_phase() == StopPhase::closing) {
    core_.close_all_publishers(now);
  } else if (stop_sequence_.get_phase() == StopPhase::reporting) {
    core_.abandon_pending_segments();
  }
}

void Relay::update_edge_candidates(TimePoint now) {
  const NetworkView& view = core_.get_backbone().get_network_view();
  const bool is_isolated = core_.get_sessions().is_isolated();
  const std::pair version{view.get_membership_version(), is_isolated};
  if (version != candidates_version_ || now >= next_candidates_time_) {
    candidates_version_ = version;
    next_candidates_time_ = now + candidate_load_interval;
    edge_selection_.set_candidates(is_isolated ? std::vector<EdgeCandidate>()
                                               : collect_edge_candidates(view));
  }
}

void Relay::set_admin_handlers(AdminRouter& router) {
  admin_api_.set_handlers(router);
  live_list_api_.set_handlers(router);
  event_api_.set_handlers(router);
  set_moderation_handlers(router, admin_api_, core_, clock_);
  router.set_handler("getMetrics", [this](const AdminRequest& request, const auto& respond) {
    MetricsBuffer shard_metrics;
    shards_.collect_metrics(shard_metrics);
    storage_thread_.collect_metrics(std::move(shard_metrics), [=, this](MetricsBuffer metrics) {
      admin_api_.create_core_handler(
          [this, metrics = std::move(metrics)](const auto&, const auto& send_response, TimePoint) {
            PrometheusSink sink;
            collect_metrics(metrics, sink);
            send_response({200, sink.format_text(), "text/plain; version=0.0.4; charset=utf-8"});
          })(request, respond);
    });
  });
}

void Relay::post_core_task(std::function<void(NodeCore&, TimePoint)> task) {
  tasks_.post_task([this, task = std::move(task)](TimePoint now) { task(core_, now); });
}

void Relay::post_reload(RelayConfig config, ReloadCallback report_result) {
  tasks_.post_task([this, config = std::move(config), report_result = std::move(report_result)](
                       TimePoint now) { apply_config(config, report_result, now); });
}

void Relay::apply_config(const RelayConfig& config, const ReloadCallback& report_result,
                         TimePoint now) {
  ConfigurationService& service = core_.get_configuration();
  const auto report_outcome = [&service, report_result](const Result<uint64_t>& version) {
    if (!version) {
      report_result("the topology is not committed: " + version.error().message);
    } else if (service.get_local().has_outdated_file()) {
      report_result(fmt::format(
          "the topology file is unchanged, and older than version {}, which stays", *version));
    } else {
      report_result("");
    }
  };
  if (const TopologyFile* file = config.configuration.find_file(); file == nullptr) {
    report_result("");
  } else if (const Result<void> result = service.reload_file(*file, report_outcome, now); !result) {
    report_result(std::unexpected(result.error()));
    return;
  }
  // Also without a change, a reload resolves the host names again.
  peer_resolver_.set_topology(core_.get_backbone().get_network_view().get_topology());
  token_verifier_.set_policy(config.token_policy);
  if (config.edge.tls_context) {
    edge_.set_tls_context(config.edge.tls_context);
  }
  event_api_.set_webhook(config.webhook);
  drain_timeout_ = config.drain_timeout;
}

void Relay::post_file_write(std::function<void()> write_file) {
  boost::asio::post(file_writer_, std::move(write_file));
}

void Relay::post_stop() {
  tasks_.post_task([this](TimePoint now) {
    const NetworkView& view = core_.get_backbone().get_network_view();
    stop_sequence_.request_stop(drain_timeout_, view.get_live_nodes(config_.node.site).size() > 1,
                                now);
    next_status_time_ = now;
    edge_.start_drain(drain_timeout_);
    core_.start_drain();
  });
}

void Relay::post_event(WorkerIndex worker, CoreEvent event) {
  if (worker == AdminApi::worker_index) {
    admin_api_.handle_segments_listed(std::get<SegmentsListed>(event));
  } else {
    edge_.post_event(worker, std::move(event));
  }
}

void Relay::handle_publication_event(const PublicationEvent& event) {
  event_api_.add_publication_event(event);
}

void Relay::handle_admin_message(NodeId source, ByteSpan payload, TimePoint now) {
  admin_api_.get_tracer().handle_message(source, payload, now);
}

void Relay::broadcast_event(const CoreEvent& event) {
  for (size_t worker = 0; worker < edge_.get_worker_count(); ++worker) {
    edge_.post_event(static_cast<WorkerIndex>(worker), event);
  }
}

}  // namespace zephyr
