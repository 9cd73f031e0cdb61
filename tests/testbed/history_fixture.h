#pragma once

#include <gtest/gtest.h>

#include <ranges>

#include "testbed/checker/checker.h"

namespace zephyr {

/// Three sites in a triangle, and one stream of 10 s at 25 fps with a keyframe every second.
inline constexpr std::string_view triangle_scenario = R"(
duration_s = 10
sites = [{name = "sin", region = "asia", latitude = 1, longitude = 104},
         {name = "dxb", region = "gulf", latitude = 25, longitude = 55},
         {name = "fra", region = "europe", latitude = 50, longitude = 9}]
links = [{sites = ["sin", "dxb"], delay_ms = 40, capacity_mbps = 100},
         {sites = ["dxb", "fra"], delay_ms = 50, capacity_mbps = 100},
         {sites = ["sin", "fra"], delay_ms = 80, capacity_mbps = 100}]
publishers = [{group = "live", sites = ["sin"], fps = 25, keyframe_interval_s = 1}]
viewers = [{group = "live", sites = ["fra"]}]
)";

/// Builds histories of `triangle_scenario`. It starts with a correct one: a publisher at sin and a
/// viewer at fra whose log the test fills.
class HistoryFixture : public testing::Test {
 protected:
  static constexpr Duration frame_interval = 40ms;
  static constexpr Duration normal_latency = 100ms;
  static constexpr uint64_t frames_per_second = 25;
  static constexpr uint64_t frame_count = 250;
  static constexpr uint64_t frame_bytes = 1000;
  static constexpr NodeId sin{SiteId{0}};
  static constexpr NodeId dxb{SiteId{1}};
  static constexpr NodeId fra{SiteId{2}};

  HistoryFixture() {
    history.streams.push_back({"asia.live-0", sin.site, 0s, 10s});
    add_session(sin, SessionCause::start, 0s, 0s);
    history.viewers.push_back({.site = fra.site, .leave_time = 10s + viewer_drain_time});
    get_log().record_edge(fra, 0s);
  }

  /// The session has the next epoch, and sends from `accept_time` until the end of the run.
  void add_session(NodeId edge, SessionCause cause, Duration connect_time, Duration accept_time) {
    SessionHistory session{.edge = edge,
                           .cause = cause,
                           .connect_time = connect_time,
                           .accept_time = accept_time,
                           .epoch = {.generation = history.sessions.size() + 1}};
    for (Duration time = accept_time; time < 10s; time += frame_interval) {
      const bool is_keyframe = session.frames.size() % frames_per_second == 0;
      session.frames.push_back(
          SentFrame{.send_time_us = static_cast<uint64_t>(time.count()),
                    .payload_bytes = frame_bytes,
                    .kind = is_keyframe ? FrameKind::scheduled_keyframe : FrameKind::delta});
    }
    history.sessions.push_back(std::move(session));
  }

  ViewerLog& get_log() { return history.viewers.front().log; }

  void deliver_frame(uint64_t sequence, Duration latency = normal_latency, size_t session = 0,
                     bool is_intact = true) {
    const SessionHistory& source = history.sessions.at(session);
    get_log().record_frame(source.epoch, {sequence},
                           source.frames.at(sequence).get_send_time() + latency, is_intact);
  }

  /// Delivers the frames from `begin` up to `end`, or up to the session's last frame.
  void deliver_frames(uint64_t begin, uint64_t end = frame_count, size_t session = 0) {
    for (const uint64_t sequence :
         std::views::iota(begin, std::min(end, history.sessions.at(session).frames.size()))) {
      deliver_frame(sequence, normal_latency, session);
    }
  }

  /// Delivers the first session, apart from a reported gap from `begin` up to `end`.
  void deliver_frames_with_gap(uint64_t begin, uint64_t end) {
    deliver_frames(0, begin);
    if (const Duration deadline = frame_interval * (begin - 1) + frame_deadline;
        deadline < frame_interval * end + normal_latency) {
      get_log().record_flow_state(FlowState::overdue, deadline);
    }
    get_log().record_gap({.epoch = history.sessions[0].epoch, .first = {begin}, .last = {end - 1}},
                         frame_interval * end + normal_latency);
    deliver_frames(end);
  }

  /// `events` is the contents of the scenario's `events` array.
  static Scenario make_scenario(std::string_view events = "") {
    return parse_scenario(fmt::format("{}events = [{}]", triangle_scenario, events), "triangle");
  }

  [[nodiscard]] Findings run_checker(std::string_view events = "") const {
    return check_history(make_scenario(events), history);
  }

  /// Each as `promise: detail`.
  static std::vector<std::string> list_violations(const Findings& findings) {
    std::vector<std::string> lines;
    for (size_t index = 0; index < promise_names.size(); ++index) {
      for (const Violation& violation : findings.violations[index].get_earliest()) {
        lines.push_back(fmt::format("{}: {}", promise_names[index], violation.detail));
      }
    }
    return lines;
  }

  History history;
};

}  // namespace zephyr
