#include "testbed/report.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <ranges>

#include "base/file_io.h"
#include "testbed/checker/checker.h"
#include "testbed/checker/violation_timeline.h"
#include "testbed/hosts/host_report.h"
#include "testbed/last_mile/last_mile_report.h"
#include "testbed/load/workload.h"
#include "testbed/phase_report.h"

namespace zephyr {
namespace {

/// Above these shares of its packets, the emulator distorted the run.
constexpr double max_emulator_lag_ratio = 1e-3;
constexpr double max_emulator_overflow_ratio = 1e-4;

Report describe_counts(const FrameCounts& counts) {
  return {{"expected", counts.expected},
          {"on_time", counts.on_time},
          {"decodable", counts.decodable},
          {"presentable", counts.presentable},
          {"shed", counts.shed}};
}

void add_promises(const Scenario& scenario, const Findings& findings, const History& history,
                  Report& report) {
  for (size_t index = 0; index < promise_names.size(); ++index) {
    const std::string name(promise_names[index]);
    report["promises"][name] = findings.violations[index].get_count() == 0;
    report["violation_counts"][name] = findings.violations[index].get_count();
  }
  report["violations"] = Report::array();
  report["violations_by_second"] = Report::array();
  for (size_t index = 0; index < promise_names.size(); ++index) {
    const ViolationList& list = findings.violations[index];
    const std::vector<Violation> earliest = list.get_earliest();
    std::vector<Violation> violations = earliest;
    for (const auto& [second, sample] : list.get_samples()) {
      std::ranges::copy(sample.examples | std::views::values, std::back_inserter(violations));
    }
    const ViolationTimelines timelines(scenario, history, violations);
    const auto describe_violation = [&](const Violation& violation) -> Report {
      return {
          {"promise", promise_names[index]},
          {"time_s", to_seconds(violation.time)},
          {"stream", violation.stream ? Report(history.streams[*violation.stream].name) : Report()},
          {"viewer", violation.viewer_id ? Report(*violation.viewer_id) : Report()},
          {"detail", violation.detail},
          {"timeline", timelines.list_events(violation)}};
    };
    std::ranges::transform(earliest, std::back_inserter(report["violations"]), describe_violation);
    for (const auto& [second, sample] : list.get_samples()) {
      Report entry{{"promise", promise_names[index]}, {"second", second}, {"count", sample.count}};
      std::ranges::transform(sample.examples | std::views::values,
                             std::back_inserter(entry["examples"]), describe_violation);
      report["violations_by_second"].push_back(std::move(entry));
    }
  }
}

void add_client_figures(const Findings& findings, const History& history, Report& report) {
  report["on_time_ratio"] = findings.frames.get_on_time_ratio();
  report["decodable_ratio"] = findings.frames.get_decodable_ratio();
  report["presentable_ratio"] = findings.frames.get_presentable_ratio();
  report["worst_second_on_time_ratio"] = findings.compute_worst_second_ratio();
  report["latency_ms"] = describe_distribution(findings.latency);
  const std::array waits{std::pair("max_stall_ms", findings.stall),
                         std::pair("max_freeze_ms", findings.freeze),
                         std::pair("max_picture_freeze_ms", findings.picture_freeze),
                         std::pair("edge_failover_stall_ms", findings.edge_failover_stall)};
  Report longest_waits = Report::object();
  for (const auto& [key, wait] : waits) {
    report[key] = to_milliseconds(wait.length);
    if (wait.length > Duration::zero()) {
      longest_waits[key] = {{"time_s", to_seconds(wait.begin)},
                            {"stream", history.streams[wait.stream].name},
                            {"viewer", wait.viewer_id}};
    }
  }
  report["longest_waits"] = longest_waits;
  report["join_ms"] = describe_distribution(findings.join);
  report["early_join_ms"] = describe_distribution(findings.early_join);
  report["reconnect_ms"] = describe_distribution(findings.reconnect);
  report["battle_skew_ms"] = describe_distribution(findings.battle_skew);
  report["segments"] = {
      {"acknowledged", findings.acknowledged_segment_count},
      {"unacknowledged", findings.unacknowledged_segment_count},
      {"replayed", findings.replayed_segment_count},
      {"missing", findings.missing_segment_count},
      {"ack_ms_p99", to_milliseconds(findings.acknowledgement.get_quantile(0.99))}};
  Report frames = describe_counts(findings.frames);
  frames["delivered"] = findings.latency.get_count();
  frames["excused"] = findings.excused_frame_count;
  frames["late"] = findings.late_frame_count;
  frames["unreported"] = findings.unreported_frame_count;
  for (size_t index = 0; index < gap_reason_names.size(); ++index) {
    frames["gaps"][gap_reason_names[index]] = findings.gap_frame_counts[index];
  }
  report["frames"] = frames;
  report["clients"] = {
      {"streams", history.streams.size()},
      {"publisher_sessions", history.sessions.size()},
      {"subscriptions", history.viewers.size()},
      {"connections", history.connection_count},
      {"max_subscriptions_per_connection", history.max_subscriptions_per_connection}};
}

void add_frame_breakdowns(const Scenario& scenario, const Findings& findings, Report& report) {
  constexpr size_t steps_per_second = 1s / Findings::timeline_step;
  report["frames_by_site"] = Report::object();
  for (const auto& [site, counts] : findings.frames_by_site) {
    report["frames_by_site"][scenario.get_site(site).name] = describe_counts(counts);
  }
  report["frames_by_group"] = Report::object();
  for (const auto& [group, counts] : findings.frames_by_group) {
    report["frames_by_group"][group] = describe_counts(counts);
  }
  std::vector<FrameCounts> seconds;
  for (size_t step = 0; step < findings.frames_by_time.size(); ++step) {
    seconds.resize(step / steps_per_second + 1);
    seconds.back() += findings.frames_by_time[step];
  }
  report["frames_by_second"] = Report::array();
  std::ranges::transform(seconds, std::back_inserter(report["frames_by_second"]), describe_counts);
}

LinkCounters sum_directions(const EmulatorStatistics& emulator) {
  LinkCounters total;
  for (const LinkCounters& counters : emulator.directions) {
    total += counters;
  }
  return total;
}

void add_link_figures(const Scenario& scenario, const Findings& findings,
                      const RunMeasurements& measurements, Report& report) {
  const EmulatorStatistics& emulator = measurements.emulator;
  const std::map<size_t, uint64_t>& media_bytes_by_link =
      findings.required_bytes.media_bytes_by_link;
  const LinkCounters total = sum_directions(emulator);
  report.update(
      describe_link_cost(total.ip_bytes, findings.required_bytes, measurements.link_traffic));
  report.update(describe_node_traffic(measurements.node_traffic));
  report["queue_drop_ratio"] = divide_counts(total.queue_drop_count, total.packet_count);
  report["overhead_ratio"] = nullptr;
  uint64_t max_ip_bytes = 0;
  for (DirectionIndex direction = 0; direction + 1 < emulator.directions.size(); direction += 2) {
    const uint64_t ip_bytes =
        emulator.directions[direction].ip_bytes + emulator.directions[direction + 1].ip_bytes;
    if (ip_bytes > max_ip_bytes) {
      max_ip_bytes = ip_bytes;
      const auto media_bytes = media_bytes_by_link.find(direction / 2);
      report["overhead_ratio"] =
          media_bytes == media_bytes_by_link.end()
              ? Report()
              : Report(static_cast<double>(ip_bytes) / static_cast<double>(media_bytes->second) -
                       1);
      report["busiest_link"] =
          fmt::format("{}-{}", scenario.get_site(scenario.get_source_site(direction)).name,
                      scenario.get_site(scenario.get_destination_site(direction)).name);
    }
  }
}

Report describe_links(const Scenario& scenario, const RunMeasurements& measurements) {
  Report links = Report::array();
  for (DirectionIndex direction = 0; direction < measurements.emulator.directions.size();
       ++direction) {
    const LinkCounters& counters = measurements.emulator.directions[direction];
    std::vector<double> rates_mbps;
    if (direction < measurements.link_bytes_by_second.size()) {
      for (const uint64_t bytes : measurements.link_bytes_by_second[direction]) {
        rates_mbps.push_back(std::round(static_cast<double>(bytes) * 8 / 1e4) / 100);
      }
    }
    links.push_back({{"from", scenario.get_site(scenario.get_source_site(direction)).name},
                     {"to", scenario.get_site(scenario.get_destination_site(direction)).name}});
    links.back().update(describe_link_counters(counters));
    links.back()["mbps_by_second"] = rates_mbps;
  }
  return links;
}

uint64_t compute_max_home_load(std::vector<NodeHomeLoad> loads,
                               const std::vector<double>& clock_error_bounds_ms) {
  if (!clock_error_bounds_ms.empty()) {
    const Duration clock_error = from_milliseconds(2 * std::ranges::max(clock_error_bounds_ms));
    for (NodeHomeLoad& load : loads) {
      load.time_error += clock_error;
    }
  }
  return compute_site_home_load(loads);
}

SiteSet find_missing_sites(const Scenario& scenario, const RunRecord& record) {
  SiteSet sites;
  for (const NodeId node : scenario.list_nodes()) {
    if (std::ranges::find(record.nodes, node) == record.nodes.end()) {
      sites.insert(node.site);
    }
  }
  return sites;
}

/// Null if no machine with clients stalled.
Report describe_without_client_stalls(const Scenario& scenario, const RunRecord& record) {
  Report report;
  if (!record.history.stalled_clients.empty()) {
    const Findings findings = check_history(
        scenario, record.history, find_missing_sites(scenario, record), ClientStallPolicy::exempt);
    add_promises(scenario, findings, record.history, report);
    add_client_figures(findings, record.history, report);
    add_frame_breakdowns(scenario, findings, report);
  }
  return report;
}

void add_relay_figures(const RunMeasurements& measurements, Report& report) {
  std::map<uint32_t, uint64_t> histogram = measurements.stream_count_by_path_changes;
  histogram.erase(0);
  uint64_t total_streams = 0;
  uint64_t total_changes = 0;
  for (const auto& [change_count, stream_count] : histogram) {
    total_streams += stream_count;
    total_changes += change_count * stream_count;
  }
  uint32_t p99 = 0;
  uint64_t cumulative_count = 0;
  for (const auto& [change_count, stream_count] : histogram) {
    p99 = cumulative_count * 100 < total_streams * 99 ? change_count : p99;
    cumulative_count += stream_count;
  }
  report["rerouted_stream_count"] = total_streams;
  report["path_changes"] = {
      {"mean", divide_counts(total_changes, std::max<uint64_t>(total_streams, 1))}, {"p99", p99}};
  report["home_directory_messages"] =
      compute_max_home_load(measurements.home_loads, measurements.clock_error_bounds_ms);
  report["relay_cpu_s"] = absl::c_accumulate(measurements.relay_cpu_s_by_second, 0.0);
  report["relay_wait_s"] = absl::c_accumulate(measurements.relay_wait_s_by_second, 0.0);
  report["relay_cpu_s_by_second"] = measurements.relay_cpu_s_by_second;
  report["relay_wait_s_by_second"] = measurements.relay_wait_s_by_second;
  report["relay_max_rss_mb"] = measurements.relay_max_rss_mb;
  report["relay_crashes"] = measurements.relay_crashes;
}

void add_harness_figures(const Scenario& scenario, const RunRecord& record, Report& report) {
  const EmulatorStatistics& emulator = record.measurements.emulator;
  const auto packet_count = static_cast<double>(sum_directions(emulator).packet_count);
  std::vector<std::string> reasons = record.history.saturation_reasons;
  if (static_cast<double>(emulator.lagging_packet_count) > max_emulator_lag_ratio * packet_count) {
    reasons.push_back(fmt::format("the emulator sent {} of {} packets more than {} ms late",
                                  emulator.lagging_packet_count, packet_count,
                                  to_milliseconds(LinkEmulator::max_send_lag)));
  }
  if (static_cast<double>(emulator.overflow_drop_count) >
      max_emulator_overflow_ratio * packet_count) {
    reasons.push_back(fmt::format("the emulator's buffers overflowed {} times in {} packets",
                                  emulator.overflow_drop_count, packet_count));
  }
  report["harness_saturated"] = !reasons.empty();
  report["saturation_reasons"] = reasons;
  report["emulator"] = {{"max_lag_ms", emulator.max_lag_ms},
                        {"lagging_packets", emulator.lagging_packet_count},
                        {"overflow_drops", emulator.overflow_drop_count}};
  // A latency spans two machines with clients, so its error is at most their two largest bounds.
  std::vector<double> bounds_ms = record.measurements.clock_error_bounds_ms;
  const std::vector<HostRecord>& hosts = record.measurements.hosts;
  for (size_t index = 0; index < std::min(hosts.size(), bounds_ms.size()); ++index) {
    bounds_ms[index] = hosts[index].has_clients ? bounds_ms[index] : 0;
  }
  std::ranges::sort(bounds_ms, std::greater());
  bounds_ms.resize(2);
  report["clock_error_bound_ms"] = bounds_ms[0] + bounds_ms[1];
  report["missing_sites"] = Report::array();
  for (const SiteId site : find_missing_sites(scenario, record)) {
    report["missing_sites"].push_back(scenario.get_site(site).name);
  }
  report["warnings"] = record.measurements.warnings;
}

}  // namespace

Report divide_counts(uint64_t numerator, uint64_t denominator) {
  return denominator == 0
             ? Report()
             : Report(static_cast<double>(numerator) / static_cast<double>(denominator));
}

Report describe_distribution(const DurationHistogram& histogram) {
  return {{"p50", to_milliseconds(histogram.get_quantile(0.5))},
          {"p90", to_milliseconds(histogram.get_quantile(0.9))},
          {"p95", to_milliseconds(histogram.get_quantile(0.95))},
          {"p99", to_milliseconds(histogram.get_quantile(0.99))},
          {"max", to_milliseconds(histogram.get_maximum())},
          {"count", histogram.get_count()}};
}

Report describe_link_counters(const LinkCounters& counters) {
  return {{"packets", counters.packet_count},
          {"ip_bytes", counters.ip_bytes},
          {"queue_drops", counters.queue_drop_count},
          {"loss_drops", counters.loss_drop_count},
          {"failure_drops", counters.failure_drop_count}};
}

Report create_report(const Scenario& scenario, const RunRecord& record) {
  const Findings findings =
      check_history(scenario, record.history, find_missing_sites(scenario, record));
  Report report{{"format_version", 1},
                {"scenario", scenario.name},
                {"seed", scenario.seed},
                {"duration_s", to_seconds(scenario.duration)},
                {"relay_settings", record.measurements.relay_settings}};
  add_promises(scenario, findings, record.history, report);
  add_harness_figures(scenario, record, report);
  const bool has_viewers = !scenario.battles.empty() ||
                           std::ranges::any_of(scenario.viewers, [](const ViewerGroup& group) {
                             return group.count > 0;
                           });
  report["is_vacuous"] = has_viewers && findings.frames.expected == 0;
  add_client_figures(findings, record.history, report);
  report.update(describe_views(scenario, record.history, findings.views));
  report["phases"] = describe_phases(scenario, record.history, findings);
  add_link_figures(scenario, findings, record.measurements, report);
  report["egress_gbps"] =
      static_cast<double>(findings.delivered_bytes) * 8 / 1e9 / to_seconds(scenario.duration);
  add_relay_figures(record.measurements, report);
  report["relay_cpu_s_per_gbit"] =
      findings.delivered_bytes == 0 ? Report()
                                    : Report(report["relay_cpu_s"].get<double>() * 1e9 /
                                             (8 * static_cast<double>(findings.delivered_bytes)));
  add_frame_breakdowns(scenario, findings, report);
  report["latency_by_pair"] = describe_pair_latencies(scenario, findings.latency_by_pair);
  add_last_mile_figures(scenario, record.history, report);
  report["links"] = describe_links(scenario, record.measurements);
  report["hosts"] = describe_hosts(scenario, record.measurements.hosts);
  report["without_client_stalls"] = describe_without_client_stalls(scenario, record);
  return report;
}

Report check_history_files(const std::vector<std::filesystem::path>& paths,
                           bool allows_missing_sites) {
  RunRecord merged = read_run_record(paths.front());
  for (const std::filesystem::path& path : std::span(paths).subspan(1)) {
    if (const Result<void> result = merge_run_record(merged, read_run_record(path)); !result) {
      throw_error("cannot merge {}: {}", path.string(), result.error().message);
    }
  }
  Scenario scenario = parse_scenario(merged.scenario_text, merged.scenario_name);
  scenario.seed = merged.seed;
  merged.history.streams = Workload(scenario).list_streams();
  if (const size_t node_count = scenario.list_nodes().size();
      merged.nodes.size() < node_count && !allows_missing_sites) {
    throw_error(
        "the histories cover {} of {} nodes; add the other machines' files, or pass "
        "--allow-missing-sites to `zephyr check` if those machines were lost",
        merged.nodes.size(), node_count);
  }
  const std::vector<HostRecord>& hosts = merged.measurements.hosts;
  for (uint32_t index = 0; !hosts.empty() && index < hosts.front().client_host_count; ++index) {
    if (std::ranges::count(hosts, index, &HostRecord::index) == 0) {
      throw_error("the history of host {} is missing; every one of the {} --client-hosts is needed",
                  index, hosts.front().client_host_count);
    }
  }
  return create_report(scenario, merged);
}

Verdict get_verdict(const Report& report) {
  const bool has_broken_promise = std::ranges::any_of(
      report["promises"], [](const Report& has_held) { return !has_held.get<bool>(); });
  if (has_broken_promise || !report["relay_crashes"].empty()) {
    return Verdict::failed;
  }
  return report["harness_saturated"] == true || report["is_vacuous"] == true ? Verdict::inconclusive
                                                                             : Verdict::passed;
}

Verdict publish_report(const Report& report, const std::filesystem::path& path) {
  fmt::print("{}", format_summary(report));
  if (!path.empty()) {
    write_file_atomically(path,
                          report.dump(2, ' ', false, Report::error_handler_t::replace) + "\n");
  }
  return get_verdict(report);
}

}  // namespace zephyr
