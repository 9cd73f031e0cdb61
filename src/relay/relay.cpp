#include "relay/relay.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/digest.h"
#include "base/site_id_file.h"
#include "base/thread_priority.h"
#include "relay/backbone_address.h"

namespace zephyr {
namespace {

/// The core thread is busy while its iterations are fewer than this many batch intervals apart.
constexpr int busy_interval_count = 2;
constexpr Duration status_interval = 100ms;
/// Loads change without a new view version.
constexpr Duration candidate_load_interval = 500ms;

}  // namespace

Relay::Relay(RelayConfig config, const std::filesystem::path& data_directory)
    : config_(std::move(config)),
      clock_(config_.clock),
      token_verifier_(config_.token_policy),
      edge_selection_(config_.node, *config_.topology.find_site(config_.node.site)),
      peer_resolver_(config_.topology, config_.node, config_.backbone_address),
      socket_(config_.backbone_address, peer_resolver_.get_addresses()),
      site_id_exchange_(create_exchange_config(data_directory), config_.topology, socket_),
      metadata_(data_directory / "metadata", damage_report_, create_completion_poster()),
      segments_(open_segment_log(data_directory / "segments", config_.segment_log, damage_report_,
                                 create_completion_poster())),
      edge_(create_edge_config(), clock_, [this] { tasks_.wake_core(); }),
      ports_(add_client_listeners(edge_, config_.listeners, edge_selection_.create_router(ports_))),
      core_(create_core_config(), config_.topology,
            {config_.node, BootId{generate_random_uint64()}, config_.cluster_secret},
            {socket_, *this, metadata_, *segments_}, clock_.get_time()),
      admin_api_(core_, peer_resolver_, damage_report_,
                 std::bind_front(&Relay::collect_metrics, this)),
      webhooks_(config_.webhook, config_.topology.format_node(config_.node), clock_),
      next_status_time_(clock_.get_time()) {}

Relay::~Relay() {
  edge_.stop_workers();
}

void Relay::collect_metrics(MetricsSink& sink) const {
  core_.collect_metrics(sink);
  edge_.collect_metrics(sink);
  socket_.collect_metrics(sink);
  damage_report_.collect_metrics(sink);
  webhooks_.collect_metrics(sink);
  sink.add_gauge("core_heap_reserve_bytes", "Heap memory made resident for failovers.",
                 heap_reserve_.get_reserved_bytes());
  sink.add_counter("core_busy_seconds_total", "Time the core thread worked.",
                   to_seconds(busy_time_));
  sink.add_gauge("core_batch_interval_seconds", "The current batch interval.",
                 to_seconds(batch_controller_.get_interval()));
}

NodeCoreConfig Relay::create_core_config() const {
  NodeCoreConfig core = config_.core;
  core.session.boot_wall_time_ms =
      std::max<int64_t>(clock_.get_wall_time().time_since_epoch() / 1ms, 0);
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
  edge.find_alternate_edge = [this] { return edge_selection_.find_alternate_edge(); };
  return edge;
}

SiteIdExchange::Config Relay::create_exchange_config(const std::filesystem::path& data_directory) {
  const auto store_ids = [this, data_directory](const SiteIds& ids) {
    // The core thread must not wait for a sync, except to keep two writes in order.
    site_id_write_ = {};
    site_id_write_ = std::async(std::launch::async, [data_directory, ids] {
      try {
        write_site_id_file(data_directory, ids);
      } catch (const std::runtime_error& error) {
        spdlog::error("the site ids are not stored: {}", error.what());
      }
    });
  };
  return {.local_node = config_.node,
          .cluster_secret = config_.cluster_secret,
          .nonce = generate_random_uint64(),
          .is_confirmed = config_.has_known_site_ids,
          .store_ids = store_ids,
          .adopt_ids = [this](const SiteIds& ids) { adopted_site_ids_ = ids; }};
}

PostCompletion Relay::create_completion_poster() {
  return [this](CoreTaskQueue::Task task) { tasks_.post_task(std::move(task)); };
}

std::optional<SiteIds> Relay::run_until_stopped() {
  edge_.start_workers();
  // A delayed worker only writes larger batches; a delayed core thread is taken for failed.
  raise_thread_priority();
  while (stop_sequence_.get_phase() != StopPhase::stopped && !adopted_site_ids_) {
    const TimePoint start_time = clock_.get_time();
    run_iteration();
    wait_for_work(start_time);
  }
  return adopted_site_ids_;
}

void Relay::run_iteration() {
  tasks_.run_tasks(clock_);
  const TimePoint input_time = edge_.get_input_time();
  edge_.consume_commands([this](WorkerIndex worker, std::span<EdgeCommand> commands) {
    core_.handle_commands(worker, commands, clock_.get_time());
  });
  // Timeouts are judged at a time before the socket was drained. If the thread is descheduled in
  // between, datagrams that it has not read are then not mistaken for silence.
  const auto [now, backlog_age] = socket_.receive_datagrams(
      [this](auto... arguments) { handle_datagram(arguments...); }, clock_);
  core_.set_backlog_age(backlog_age);
  core_.set_input_delayed(input_time < now - EdgeServer::max_input_delay);
  has_backlog_ = backlog_age > 0us;
  update_status(now);
  admin_api_.get_tracer().advance_time(now);
  core_.advance_time(now);
  socket_.flush_datagrams();
  edge_.flush_events();
  update_edge_candidates(now);
}

void Relay::handle_datagram(ByteSpan datagram, TimePoint arrival_time, TimePoint now) {
  if (SiteIdExchange::is_exchange_datagram(datagram)) [[unlikely]] {
    site_id_exchange_.handle_datagram(datagram);
  } else {
    core_.handle_datagram(datagram, arrival_time, now);
  }
}

void Relay::wait_for_work(TimePoint iteration_start) {
  TimePoint now = clock_.get_time();
  busy_time_ += now - iteration_start;
  batch_controller_.record_totals({busy_time_, core_.get_backbone().get_small_flush_count()}, now);
  const Duration batch_interval = batch_controller_.get_interval();
  // Work that arrives rarely fills no batch, and the pause would cost it a second context switch.
  const bool is_busy = iteration_start - std::exchange(last_iteration_start_, iteration_start) <
                       busy_interval_count * batch_interval;
  if (const Duration pause = iteration_start + batch_interval - now;
      is_busy && !has_backlog_ && pause > 0us) {
    std::this_thread::sleep_for(pause);
    now = clock_.get_time();
  }
  const TimePoint wakeup =
      std::clamp(core_.get_next_wakeup(), now, std::max(now, next_status_time_));
  const timespec timeout{.tv_nsec = std::chrono::nanoseconds(wakeup - now).count()};
  std::array descriptors{pollfd{tasks_.get_descriptor(), POLLIN, 0},
                         pollfd{socket_.get_descriptor(), POLLIN, 0}};
  ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
  if (descriptors[0].revents != 0) {
    tasks_.clear_wakeups();
  }
}

void Relay::update_status(TimePoint now) {
  if (now < next_status_time_) {
    return;
  }
  next_status_time_ = get_next_multiple(now, status_interval);
  const NetworkView& view = core_.get_backbone().get_network_view();
  link_logger_.log_changes(view, now);
  if (peer_resolver_.update_addresses(view, now)) {
    socket_.set_peer_addresses(peer_resolver_.get_addresses());
  }
  site_id_exchange_.poll_peers(core_.is_healthy());
  heap_reserve_.update_reserve(core_.get_backbone().get_router().get_max_link_load_bps());
  const bool is_draining = stop_sequence_.get_phase() != StopPhase::running;
  const int load_percent = static_cast<int>(edge_.get_utilization() * 100);
  edge_.set_core_saturated(core_.is_saturated());
  core_.set_edge_status(!is_draining && !edge_.is_full(), load_percent);
  core_.set_core_load(static_cast<uint8_t>(batch_controller_.get_mean_utilization() * 100));
  advance_stop_sequence(now);
}

void Relay::advance_stop_sequence(TimePoint now) {
  stop_sequence_.advance_time({.has_publishers = core_.has_publishers(),
                               .has_viewers = edge_.get_viewer_count() > 0,
                               .has_pending_segments = core_.has_pending_segments(),
                               .has_pending_webhooks = webhooks_.has_pending_events()},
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
  const std::pair version{view.get_version(), is_isolated};
  if (version != candidates_version_ || now >= next_candidates_time_) {
    candidates_version_ = version;
    next_candidates_time_ = now + candidate_load_interval;
    edge_selection_.set_candidates(is_isolated ? std::vector<EdgeCandidate>()
                                               : collect_edge_candidates(view));
  }
}

void Relay::post_admin_request(std::string path, AdminResponder respond) {
  tasks_.post_task([this, path = std::move(path), respond = std::move(respond)](TimePoint now) {
    admin_api_.handle_request(path, respond, now);
  });
}

void Relay::post_reload(RelayConfig config,
                        std::function<void(const Result<void>&)> report_result) {
  tasks_.post_task([this, config = std::move(config), report_result = std::move(report_result)](
                       TimePoint now) { report_result(apply_config(config, now)); });
}

Result<void> Relay::apply_config(const RelayConfig& config, TimePoint now) {
  if (Result<void> result =
          check_live_node_addresses(core_.get_backbone().get_network_view(), config.topology);
      !result) {
    return result;
  }
  if (Result<void> result = core_.set_topology(config.topology, now); !result) {
    return result;
  }
  peer_resolver_.set_topology(config.topology);
  site_id_exchange_.set_topology(config.topology);
  edge_selection_.set_local_site(*config.topology.find_site(config_.node.site));
  token_verifier_.set_policy(config.token_policy);
  if (config.edge.tls_context) {
    edge_.set_tls_context(config.edge.tls_context);
  }
  webhooks_.set_config(config.webhook);
  drain_timeout_ = config.drain_timeout;
  return {};
}

void Relay::post_stop() {
  tasks_.post_task([this](TimePoint now) {
    const NetworkView& view = core_.get_backbone().get_network_view();
    stop_sequence_.request_stop(drain_timeout_, view.get_live_nodes(config_.node.site).size() > 1,
                                now);
    next_status_time_ = now;
    edge_.start_drain();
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
  webhooks_.send_event(event);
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
