#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "testbed/last_mile/last_mile_report.h"
#include "testbed/report.h"

namespace zephyr {
namespace {

constexpr size_t max_shown_violations_per_promise = 4;

class SummaryWriter {
 public:
  explicit SummaryWriter(const Report& report) : report_(report) {}

  std::string write_summary() {
    text_ = fmt::format("\n{}, seed {}, {} s\n",
                        absl::Utf8SafeCHexEscape(report_["scenario"].get<std::string>()),
                        report_["seed"].get<uint64_t>(), get_number("/duration_s"));
    write_promises();
    text_ += "\n";
    write_client_figures();
    write_network_figures();
    write_host_stalls();
    text_ += format_last_mile_table(report_);
    write_verdict();
    return std::move(text_);
  }

 private:
  [[nodiscard]] double get_number(const std::string& pointer) const {
    return report_.at(Report::json_pointer(pointer));
  }

  template <typename... Args>
  void write_row(std::string_view label, fmt::format_string<Args...> format, Args&&... args) {
    text_ += fmt::format("  {:<18}{}\n", label, fmt::format(format, std::forward<Args>(args)...));
  }

  void write_promises() {
    for (const auto& [name, count] : report_["violation_counts"].items()) {
      write_row(name, "{}", count == 0 ? "held" : "BROKEN, violations: " + count.dump());
      size_t shown_count = 0;
      for (const Report& violation : report_["violations"]) {
        if (violation["promise"] == name && shown_count++ < max_shown_violations_per_promise) {
          const Report& stream = violation["stream"];
          const Report& viewer = violation["viewer"];
          text_ += fmt::format("    {:.3f} s{}{}: {}\n", violation["time_s"].get<double>(),
                               stream.is_null() ? "" : ", " + stream.get<std::string>(),
                               viewer.is_null() ? "" : ", viewer " + viewer.dump(),
                               violation["detail"].get<std::string>());
        }
      }
    }
  }

  void write_distribution(std::string_view label, const std::string& key) {
    if (get_number(key + "/count") > 0) {
      write_row(label, "p50 {:.0f}, p95 {:.0f}, p99 {:.0f}, max {:.0f} ms",
                get_number(key + "/p50"), get_number(key + "/p95"), get_number(key + "/p99"),
                get_number(key + "/max"));
    }
  }

  void write_views() {
    for (const auto& [profile, views] : report_["views_by_profile"].items()) {
      const Report::json_pointer pointer = Report::json_pointer("/views_by_profile") / profile;
      for (const std::string kind : {"cold", "warm"}) {
        write_distribution(fmt::format("  {}, {}", absl::Utf8SafeCHexEscape(profile), kind),
                           (pointer / (kind + "_join_ms")).to_string());
      }
    }
    if (!report_["freeze_free_view_ratio"].is_null()) {
      write_row("without freeze", "{:.4f} of views", get_number("/freeze_free_view_ratio"));
    }
  }

  void write_client_figures() {
    write_row("on time", "{:.6f} of {:.0f} expected frames; worst second {:.4f}",
              get_number("/on_time_ratio"), get_number("/frames/expected"),
              get_number("/worst_second_on_time_ratio"));
    write_row("decodable", "{:.6f}", get_number("/decodable_ratio"));
    std::vector<std::string> losses;
    for (size_t second = 0; const Report& counts : report_["frames_by_second"]) {
      if (counts["on_time"] != counts["expected"]) {
        losses.push_back(fmt::format(
            "{} at {} s", counts["expected"].get<uint64_t>() - counts["on_time"].get<uint64_t>(),
            second));
      }
      ++second;
    }
    if (constexpr size_t max_shown_seconds = 8; losses.size() > max_shown_seconds) {
      losses.resize(max_shown_seconds);
      losses.emplace_back("...");
    }
    if (!losses.empty()) {
      write_row("missed frames", "{}", fmt::join(losses, ", "));
    }
    write_distribution("latency", "/latency_ms");
    write_distribution("join", "/join_ms");
    write_views();
    write_distribution("reconnect", "/reconnect_ms");
    write_distribution("battle skew", "/battle_skew_ms");
    write_row("longest waits", "stall {:.0f}, freeze {:.0f}, edge failover {:.0f} ms",
              get_number("/max_stall_ms"), get_number("/max_freeze_ms"),
              get_number("/edge_failover_stall_ms"));
    if (get_number("/segments/acknowledged") + get_number("/segments/unacknowledged") > 0) {
      write_row("segments",
                "{:.0f} acknowledged (p99 {:.0f} ms), {:.0f} unacknowledged, {:.0f} replayed, "
                "{:.0f} missing",
                get_number("/segments/acknowledged"), get_number("/segments/ack_ms_p99"),
                get_number("/segments/unacknowledged"), get_number("/segments/replayed"),
                get_number("/segments/missing"));
    }
  }

  void write_network_figures() {
    if (!report_["overhead_ratio"].is_null()) {
      write_row("overhead", "{:.4f} on {}", get_number("/overhead_ratio"),
                report_["busiest_link"].get<std::string>());
    }
    if (!report_["link_cost_ratio"].is_null()) {
      std::string parts;
      for (const auto& [name, part] : report_["link_cost_parts"].items()) {
        parts += fmt::format("{} {} {:.3f}", parts.empty() ? ":" : ",", name, part.get<double>());
      }
      write_row("link cost", "{:.3f}{}", get_number("/link_cost_ratio"), parts);
    }
    if (!report_["node_load_ratio"].is_null() && !report_["in_site_copy_ratio"].is_null()) {
      write_row("inside sites", "copies {:.3f}, busiest node {:.2f} times the mean",
                get_number("/in_site_copy_ratio"), get_number("/node_load_ratio"));
    }
    if (!report_["queue_drop_ratio"].is_null()) {
      write_row("queue drops", "{:.6f}", get_number("/queue_drop_ratio"));
    }
    write_row("rerouted streams", "{:.0f}; path changes: mean {:.2f}, p99 {:.0f}",
              get_number("/rerouted_stream_count"), get_number("/path_changes/mean"),
              get_number("/path_changes/p99"));
    write_row("home directory", "{:.0f} entries in 2 s", get_number("/home_directory_messages"));
    write_row("cost", "{:.3f} Gbit/s egress, {:.1f} s relay CPU, {:.0f} MB peak relay memory",
              get_number("/egress_gbps"), get_number("/relay_cpu_s"),
              get_number("/relay_max_rss_mb"));
    if (!report_["relay_cpu_s_per_gbit"].is_null()) {
      write_row("", "{:.2f} s of relay CPU per delivered Gbit",
                get_number("/relay_cpu_s_per_gbit"));
    }
    if (get_number("/relay_wait_s") > get_number("/relay_cpu_s") / 2) {
      write_row("contention", "relay threads waited {:.1f} s for a processor",
                get_number("/relay_wait_s"));
    }
    write_row("clients", "{:.0f} streams and {:.0f} subscriptions on {:.0f} connections",
              get_number("/clients/streams"), get_number("/clients/subscriptions"),
              get_number("/clients/connections"));
    if (get_number("/clock_error_bound_ms") > 0) {
      write_row("clock error", "at most {:.2f} ms between machines",
                get_number("/clock_error_bound_ms"));
    }
  }

  void write_host_stalls() {
    if (report_["hosts"].empty()) {
      return;
    }
    size_t stalled_host_count = 0;
    double max_stall_ms = 0;
    for (const Report& host : report_["hosts"]) {
      bool has_stall = false;
      for (const char* key :
           {"processor_stalls", "steal_stalls", "load_stalls", "network_stalls"}) {
        for (const Report& stall : host[key]) {
          has_stall = true;
          max_stall_ms = std::max(max_stall_ms, stall["length_ms"].get<double>());
        }
      }
      stalled_host_count += has_stall ? 1 : 0;
    }
    write_row("machine stalls", "on {} of {} machines, at most {:.0f} ms", stalled_host_count,
              report_["hosts"].size(), max_stall_ms);
    if (const Report& exempt = report_["without_client_stalls"]; !exempt.is_null()) {
      std::string broken_promises;
      for (const auto& [name, count] : exempt["violation_counts"].items()) {
        broken_promises +=
            count == 0 ? "" : fmt::format("{} BROKEN {} times, ", name, count.dump());
      }
      write_row("", "without the clients of stalled machines: {}on time {:.6f}, decodable {:.6f}",
                broken_promises.empty() ? "every promise held, " : broken_promises,
                exempt["on_time_ratio"].get<double>(), exempt["decodable_ratio"].get<double>());
    }
  }

  void write_verdict() {
    for (const auto& [label, key] :
         {std::pair("missing site", "missing_sites"), std::pair("warning", "warnings"),
          std::pair("SATURATED", "saturation_reasons"), std::pair("CRASH", "relay_crashes")}) {
      for (const Report& message : report_[key]) {
        write_row(label, "{}", message.get<std::string>());
      }
    }
    const Verdict verdict = get_verdict(report_);
    if (verdict == Verdict::passed) {
      text_ += "\nPASSED: every promise held\n";
    } else if (verdict == Verdict::failed) {
      text_ += "\nFAILED\n";
    } else {
      text_ += report_["is_vacuous"] == true ? "\nINCONCLUSIVE: no viewer expected a frame\n"
                                             : "\nINCONCLUSIVE: the harness was saturated\n";
    }
  }

  const Report& report_;
  std::string text_;
};

}  // namespace

std::string format_summary(const Report& report) {
  return SummaryWriter(report).write_summary();
}

}  // namespace zephyr
