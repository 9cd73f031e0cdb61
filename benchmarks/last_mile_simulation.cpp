// Runs the last-mile transport over simulated access links, and prints a row for each combination
// of a link and a backbone delay.
// Usage: last_mile_simulation [SEED_COUNT [LINK_NAME_PART [WRITE_DELAY_MS]]]

#include "last_mile/simulated_session.h"

namespace zephyr::last_mile {
namespace {

LastMileProfile derive_profile(std::string name, std::string_view base, const auto& change) {
  LastMileProfile profile = get_builtin_profile(base);
  profile.name = std::move(name);
  change(profile);
  return profile;
}

std::vector<LastMileProfile> create_profiles() {
  std::vector<LastMileProfile> profiles = get_builtin_profiles();
  const auto add_profile = [&](std::string name, const auto& change) {
    profiles.push_back(derive_profile(std::move(name), "4g", change));
  };
  add_profile("4g-bursts", [](auto& profile) {
    profile.conditions.loss_percent = 2;
    profile.conditions.loss_burst_packets = 4;
  });
  add_profile("4g-reorder", [](auto& profile) { profile.conditions.reorder_percent = 10; });
  add_profile("4g-shallow", [](auto& profile) { profile.conditions.queue_ms = 15; });
  add_profile("4g-loss-10", [](auto& profile) { profile.conditions.loss_percent = 10; });
  add_profile("4g-stalls", [](auto& profile) { profile.stall_duration = 200ms; });
  add_profile("4g-4.2mbps", [](auto& profile) { profile.conditions.downlink_mbps = 4.2; });
  add_profile("4g-2.4mbps", [](auto& profile) { profile.conditions.downlink_mbps = 2.4; });
  add_profile("4g-dip", [](auto& profile) {
    profile.changes = {{20s, profile.conditions}, {25s, profile.conditions}};
    profile.changes.front().conditions.downlink_mbps = 1;
  });
  return profiles;
}

/// Delays the frames as a `WriteScheduler` does on a path with loss and without a queue.
void coalesce_frames(std::span<SimulatedFrame> frames, Duration write_delay, Duration round_trip) {
  const Duration max_age =
      relay_frame_deadline - 75ms - round_trip * 5 / 2 - FeedbackWriter::max_delay;
  TimePoint write_time = TimePoint::min();
  for (SimulatedFrame& frame : frames) {
    if (frame.ready_time > write_time) {
      write_time =
          std::clamp(frame.ingest_time + max_age, frame.ready_time, frame.ready_time + write_delay);
    }
    frame.ready_time = write_time;
  }
}

void print_row(const LastMileProfile& profile, std::string_view backbone,
               const SimulatedSource& source, int seed_count, Duration write_delay) {
  SimulationResult sum;
  double worst_ratio = 1;
  double bits_per_second = 0;
  SenderCounters counters;
  for (int seed = 1; seed <= seed_count; ++seed) {
    std::vector<SimulatedFrame> frames = generate_frames(source, seed);
    coalesce_frames(frames, write_delay, from_milliseconds(profile.conditions.round_trip_ms));
    SimulatedSession session(profile, seed);
    const SimulationResult result = session.send_frames(frames);
    sum.decodable_ratio += result.decodable_ratio;
    sum.audio_ratio += result.audio_ratio;
    sum.overhead_ratio += result.overhead_ratio;
    worst_ratio = std::min(worst_ratio, result.decodable_ratio);
    bits_per_second += session.get_sender().estimate_path(frames.back().ready_time).bits_per_second;
    counters.sent_packets += session.get_sender().get_counters().sent_packets;
    counters.parity_packets += session.get_sender().get_counters().parity_packets;
  }
  const double percent = 100.0 / seed_count;
  fmt::print("{:12} {:14} {:9.2f} {:7.2f} {:7.2f} {:8.1f} {:7.1f} {:9.1f}\n", profile.name,
             backbone, sum.decodable_ratio * percent, worst_ratio * 100, sum.audio_ratio * percent,
             sum.overhead_ratio * percent,
             100.0 * static_cast<double>(counters.parity_packets) /
                 static_cast<double>(counters.sent_packets),
             bits_per_second / seed_count / 1e6);
}

}  // namespace
}  // namespace zephyr::last_mile

int main(int argument_count, char** arguments) {
  using namespace zephyr;
  using namespace zephyr::last_mile;
  const int seed_count = argument_count > 1 ? std::stoi(arguments[1]) : 10;
  const std::string_view filter = argument_count > 2 ? arguments[2] : "";
  const Duration write_delay = from_milliseconds(argument_count > 3 ? std::stod(arguments[3]) : 0);
  fmt::print("link         backbone       decodable   worst   audio overhead  parity est. Mb/s\n");
  for (const LastMileProfile& profile : create_profiles()) {
    if (profile.name.contains(filter)) {
      print_row(profile, "40 ms", {}, seed_count, write_delay);
      print_row(profile, "185 ms", {.backbone_delay = 185ms}, seed_count, write_delay);
      print_row(profile, "225 ms", {.backbone_delay = 225ms}, seed_count, write_delay);
      print_row(profile, "185 + 5% 80 ms",
                {.backbone_delay = 185ms, .repair_delay = 80ms, .repaired_ratio = 0.05}, seed_count,
                write_delay);
    }
  }
}
