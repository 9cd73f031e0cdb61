#include "testbed/scenario_runner.h"

#include <thread>

#include "auth/publish_token.h"
#include "testbed/counter_series.h"
#include "testbed/element_sums.h"
#include "testbed/hosts/host_probe.h"
#include "testbed/load/load_generator.h"
#include "testbed/relay_statistics.h"
#include "testbed/run_clock.h"
#include "testbed/shutdown_signal.h"

namespace zephyr {
namespace {

constexpr Duration poll_interval = 2ms;
constexpr Duration progress_interval = 5s;
/// After the relays are healthy: the links take their first measurements, and the load generator
/// plans its workload.
constexpr Duration warm_up_time = 1s;
/// Added to `warm_up_time` for the namespace and the devices of each client with a profile.
constexpr Duration last_mile_setup_time = 20ms;
/// A relay is asked for its figures this long before it is killed and before the streams end.
constexpr Duration statistics_lead_time = 300ms;
/// The checker assumes the scheduled times, so an event applied later than this distorts the run.
constexpr Duration max_event_lag = 100ms;

std::set<NodeId> list_stale_disk_nodes(const Scenario& scenario) {
  std::set<NodeId> nodes;
  for (const ScenarioEvent& event : scenario.events) {
    if (event.disk == DiskState::stale) {
      nodes.insert(event.nodes.begin(), event.nodes.end());
    }
  }
  return nodes;
}

/// Drives a started cluster and its clients from run time 0 until the clients have finished.
class ScenarioRunner {
 public:
  ScenarioRunner(const Scenario& scenario, Cluster& cluster, LoadOptions load_options)
      : scenario_(scenario),
        cluster_(cluster),
        start_time_(load_options.start_time),
        load_(scenario, cluster.get_layout(), std::move(load_options)) {
    schedule_actions();
  }

  RunRecord run_to_completion() {
    while (!actions_.empty() || !load_.is_finished()) {
      if (is_shutdown_requested()) {
        throw_error("the run was interrupted at {:.1f} s", to_seconds(get_run_time()));
      }
      while (!actions_.empty() && actions_.begin()->first <= get_run_time()) {
        actions_.extract(actions_.begin()).mapped()();
      }
      cluster_.update_nodes();
      std::this_thread::sleep_for(poll_interval);
    }
    return collect_record();
  }

 private:
  struct UsageSeries {
    CounterSeries cpu_s;
    CounterSeries wait_s;
  };

  [[nodiscard]] Duration get_run_time() const { return clock_.get_time() - start_time_; }

  void schedule_actions() {
    for (const ScenarioEvent& event : scenario_.events) {
      if (event.is_kill_event() || event.is_restart_event()) {
        actions_.emplace(event.time - statistics_lead_time,
                         [this, &event] { request_statistics(event.nodes); });
      }
      actions_.emplace(event.time, [this, &event] { apply_event(event); });
    }
    actions_.emplace(scenario_.duration - statistics_lead_time,
                     [this] { request_statistics(scenario_.list_nodes()); });
    for (Duration time = progress_interval; time <= scenario_.duration; time += progress_interval) {
      actions_.emplace(time, [this, time] { print_progress(time); });
    }
    for (Duration time = 0s; time < scenario_.duration + 1s; time += 1s) {
      actions_.emplace(time, [this] { sample_relay_usage(); });
    }
    if (cluster_.get_emulator() != nullptr) {
      for (Duration time = 0s; time <= scenario_.duration; time += 1s) {
        actions_.emplace(time, [this] { sample_links(); });
      }
    }
  }

  void apply_event(const ScenarioEvent& event) {
    if (const Duration lag = get_run_time() - event.time; lag > max_event_lag) {
      late_events_.push_back(
          fmt::format("{} was applied {:.0f} ms late", event.description, to_milliseconds(lag)));
    }
    cluster_.apply_event(event);
    fmt::print(stderr, "{:6.1f} s  {}\n", to_seconds(event.time), event.description);
  }

  void request_statistics(const std::vector<NodeId>& nodes) {
    for (const NodeId node : cluster_.list_running_nodes()) {
      if (std::ranges::find(nodes, node) != nodes.end()) {
        relay_statistics_.request_statistics(cluster_, node);
      }
    }
  }

  /// On a saturated machine this loop can take seconds, so each relay's sample has its own time.
  void sample_relay_usage() {
    for (const NodeId node : cluster_.get_layout().local_nodes) {
      const Duration time = get_run_time();
      const ProcessUsage usage = cluster_.measure_usage(node);
      relay_usage_[node].cpu_s.add_sample(time, usage.cpu_s);
      relay_usage_[node].wait_s.add_sample(time, usage.run_queue_wait_s);
      measurements_.relay_max_rss_mb = std::max(measurements_.relay_max_rss_mb, usage.max_rss_mb);
    }
  }

  void sample_links() {
    const std::vector<LinkCounters> directions =
        cluster_.get_emulator()->fetch_statistics().directions;
    link_bytes_.resize(directions.size());
    const Duration time = get_run_time();
    for (size_t index = 0; index < directions.size(); ++index) {
      link_bytes_[index].add_sample(time, static_cast<double>(directions[index].ip_bytes));
    }
  }

  void store_counter_series() {
    const std::chrono::seconds duration =
        std::chrono::ceil<std::chrono::seconds>(scenario_.duration);
    const auto second_count = static_cast<size_t>(duration.count());
    measurements_.relay_cpu_s_by_second.resize(second_count);
    measurements_.relay_wait_s_by_second.resize(second_count);
    for (const auto& [node, usage] : relay_usage_) {
      add_elements(measurements_.relay_cpu_s_by_second, usage.cpu_s.list_increases(second_count));
      add_elements(measurements_.relay_wait_s_by_second, usage.wait_s.list_increases(second_count));
    }
    for (const CounterSeries& series : link_bytes_) {
      const std::vector<double> increases =
          series.list_increases(static_cast<size_t>(scenario_.duration / 1s));
      measurements_.link_bytes_by_second.emplace_back(increases.begin(), increases.end());
    }
  }

  void print_progress(Duration time) {
    const LoadProgress progress = load_.get_progress();
    const auto new_bytes = static_cast<double>(progress.received_bytes - last_received_bytes_);
    last_received_bytes_ = progress.received_bytes;
    fmt::print(stderr,
               "{:6.1f} s  {} publishers, {} subscriptions, {:.3f} Gbit/s; frames: {} received, {} "
               "in gaps; {} segments acknowledged\n",
               to_seconds(time), progress.publisher_count, progress.subscription_count,
               new_bytes * 8 / 1e9 / to_seconds(progress_interval), progress.received_frame_count,
               progress.gap_frame_count, progress.acknowledged_segment_count);
  }

  RunRecord collect_record() {
    const std::set<NodeId>& nodes = cluster_.get_layout().local_nodes;
    History history = load_.take_history();
    std::ranges::move(late_events_, std::back_inserter(history.saturation_reasons));
    if (cluster_.get_emulator() != nullptr) {
      measurements_.emulator = cluster_.get_emulator()->fetch_statistics();
    }
    store_counter_series();
    relay_statistics_.add_to_measurements(measurements_, start_time_);
    measurements_.relay_crashes = cluster_.get_crashes();
    return {.scenario_name = scenario_.name,
            .scenario_text = scenario_.source_text,
            .seed = scenario_.seed,
            .nodes = {nodes.begin(), nodes.end()},
            .history = std::move(history),
            .measurements = std::move(measurements_)};
  }

  const Scenario& scenario_;
  Cluster& cluster_;
  Clock clock_;
  TimePoint start_time_;
  LoadGenerator load_;
  /// By run time; equal times keep their insertion order.
  std::multimap<Duration, std::function<void()>> actions_;
  RelayStatisticsCollector relay_statistics_;
  RunMeasurements measurements_;
  std::vector<std::string> late_events_;
  std::map<NodeId, UsageSeries> relay_usage_;
  /// By `DirectionIndex`.
  std::vector<CounterSeries> link_bytes_;
  uint64_t last_received_bytes_ = 0;
};

RunRecord run_workload(const Scenario& scenario, Cluster& cluster, const RunOptions& options,
                       TimePoint start_time) {
  cluster.write_description();
  fmt::print(stderr, "running {} s of workload on {} local relays\n", to_seconds(scenario.duration),
             cluster.get_layout().local_nodes.size());
  LoadOptions load_options{.token_key = read_token_key(options.cluster.state_directory),
                           .start_time = start_time,
                           .thread_count = options.load_thread_count,
                           .clients_per_connection = options.clients_per_connection};
  if (cluster.get_layout().uses_tls) {
    load_options.tls_context =
        get_value_or_throw(load_tls_client_context(options.cluster.certificate_file));
  }
  RunRecord record = ScenarioRunner(scenario, cluster, std::move(load_options)).run_to_completion();
  record.measurements.relay_settings = options.cluster.relay_settings;
  return record;
}

RunRecord run_on_one_host(const Scenario& scenario, const RunOptions& options) {
  const Clock clock;
  Cluster cluster(scenario, options.cluster);
  cluster.wait_until_ready(clock.get_time() + Cluster::start_timeout);
  const auto client_count = static_cast<int64_t>(scenario.count_last_mile_clients());
  return run_workload(scenario, cluster, options,
                      clock.get_time() + warm_up_time + client_count * last_mile_setup_time);
}

void add_host_record(HostRecord host, RunRecord& record) {
  History& history = record.history;
  host.load_stalls = merge_time_ranges(history.load_stalls, {0s, Duration::max()});
  StalledClients clients{.stalls = host.list_exempt_stalls()};
  std::ranges::transform(history.viewers, std::back_inserter(clients.viewer_ids),
                         &ViewerHistory::viewer_id);
  std::ranges::transform(history.sessions, std::back_inserter(clients.streams),
                         &SessionHistory::stream);
  host.has_clients = !clients.viewer_ids.empty() || !clients.streams.empty();
  if (host.has_clients && !clients.stalls.empty()) {
    history.stalled_clients.push_back(std::move(clients));
  }
  for (std::string& reason : history.saturation_reasons) {
    reason = fmt::format("{}: {}", host.address, reason);
  }
  record.measurements.hosts.push_back(std::move(host));
}

RunRecord run_host_share(const Scenario& scenario, const RunOptions& options) {
  const HostOptions& hosts = options.cluster.hosts;
  const std::vector<HostSpec> host_list =
      parse_host_list(hosts.entries, scenario, hosts.client_host_count);
  RunClock run_clock(host_list.front().address, hosts, options.start_time_s);
  Cluster cluster(scenario, options.cluster);
  // The relays of a stalled machine answer 503, which is a fault that the run has to survive.
  cluster.wait_until_ready(run_clock.get_planned_start_time() - warm_up_time,
                           /*accepts_unhealthy=*/true);
  const TimePoint start_time = run_clock.wait_for_start_time();

  const HostProbe probe(host_list, hosts, start_time);
  RunRecord record = run_workload(scenario, cluster, options, start_time);
  add_host_record(probe.get_record(scenario.duration + viewer_drain_time), record);
  record.start_time_s = options.start_time_s;
  record.measurements.clock_error_bounds_ms = {
      to_milliseconds(run_clock.compute_error_bound(start_time))};
  run_clock.wait_for_other_hosts();
  return record;
}

}  // namespace

RunRecord run_scenario(const Scenario& scenario, RunOptions options) {
  options.cluster.snapshot_nodes = list_stale_disk_nodes(scenario);
  return options.cluster.hosts.entries.empty() ? run_on_one_host(scenario, options)
                                               : run_host_share(scenario, options);
}

}  // namespace zephyr
