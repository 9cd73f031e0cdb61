#include "testbed/last_mile/last_mile_report.h"

#include <absl/strings/escaping.h>

#include "testbed/last_mile/last_mile_checker.h"
#include "testbed/last_mile/last_mile_shaper.h"

namespace zephyr {
namespace {

/// Above this share of their packets, the shapers distorted the run.
constexpr double max_lag_ratio = 1e-2;

Report describe_track(const TrackCounts& counts, const std::vector<TrackCounts>& seconds) {
  Report track{{"expected", counts.expected},
               {"on_time", counts.on_time},
               {"decodable", counts.decodable},
               {"late", counts.late},
               {"on_time_ratio", divide_counts(counts.on_time, counts.expected)},
               {"decodable_ratio", divide_counts(counts.decodable, counts.expected)},
               {"expected_by_second", Report::array()},
               {"decodable_by_second", Report::array()}};
  for (const TrackCounts& second : seconds) {
    track["expected_by_second"].push_back(second.expected);
    track["decodable_by_second"].push_back(second.decodable);
  }
  return track;
}

Report describe_figures(const LastMileFigures& figures) {
  Report entry{{"clients", figures.client_count}, {"sessions", figures.session_count}};
  for (const Track track : {Track::video, Track::audio}) {
    const size_t index = std::to_underlying(track);
    entry[std::string(get_track_name(track))] =
        describe_track(figures.tracks[index], figures.tracks_by_second[index]);
  }
  entry["video"]["frames_by_rendition"] = figures.rendition_frame_counts;
  entry["latency_ms"] = describe_distribution(figures.latency);
  const Report ratio = divide_counts(
      figures.counters.downlink.ip_bytes + figures.counters.uplink.ip_bytes, figures.media_bytes);
  entry["overhead_ratio"] =
      ratio.is_null() || ratio == 0 ? Report() : Report(ratio.get<double>() - 1);
  entry["media_bytes"] = figures.media_bytes;
  entry["downlink"] = describe_link_counters(figures.counters.downlink);
  entry["uplink"] = describe_link_counters(figures.counters.uplink);
  return entry;
}

std::string format_percent(const Report& ratio) {
  return ratio.is_null() ? "-" : fmt::format("{:.2f}%", 100 * ratio.get<double>());
}

}  // namespace

void add_last_mile_figures(const Scenario& scenario, const History& history, Report& report) {
  Report roles{{"viewers", Report::object()}, {"publishers", Report::object()}};
  std::map<std::pair<ClientRole, size_t>, LastMileFigures> profile_totals;
  LastMileCounters total;
  for (const auto& [key, figures] : check_last_mile(scenario, history)) {
    Report& profile = roles[key.role == ClientRole::viewer ? "viewers" : "publishers"]
                           [scenario.profiles[key.profile_index].name];
    profile.update(describe_figures(profile_totals[{key.role, key.profile_index}] += figures));
    profile["by_site"][scenario.get_site(key.site).name] = describe_figures(figures);
    total += figures.counters;
  }
  report["last_mile"] = roles;
  const uint64_t packet_count = total.downlink.packet_count + total.uplink.packet_count;
  if (static_cast<double>(total.lagging_packet_count) >
      max_lag_ratio * static_cast<double>(packet_count)) {
    report["harness_saturated"] = true;
    report["saturation_reasons"].push_back(
        fmt::format("the last-mile shapers delivered {} of {} packets more than {} ms late",
                    total.lagging_packet_count, packet_count,
                    to_milliseconds(LastMileShaper::max_delivery_lag)));
  }
}

std::string format_last_mile_table(const Report& report) {
  constexpr std::string_view row_format = "  {:<34}{:>9}{:>9}{:>11}{:>9}{:>6}{:>8}{:>10}\n";
  std::string rows;
  for (const auto& [role, profiles] : report["last_mile"].items()) {
    for (const auto& [name, profile] : profiles.items()) {
      for (const auto& [site, figures] : profile["by_site"].items()) {
        const Report& video = figures["video"];
        const Report& audio = figures["audio"];
        rows += fmt::format(
            row_format, fmt::format("{} {} {}", role, absl::Utf8SafeCHexEscape(name), site),
            figures["sessions"].dump() + "/" + figures["clients"].dump(),
            format_percent(video["on_time_ratio"]), format_percent(video["decodable_ratio"]),
            format_percent(audio["on_time_ratio"]),
            video["late"].get<uint64_t>() + audio["late"].get<uint64_t>(),
            std::lround(figures["latency_ms"]["p99"].get<double>()),
            format_percent(figures["overhead_ratio"]));
      }
    }
  }
  return rows.empty() ? rows
                      : "\n" +
                            fmt::format(row_format, "last mile", "sessions", "video", "decodable",
                                        "audio", "late", "p99 ms", "overhead") +
                            rows;
}

}  // namespace zephyr
