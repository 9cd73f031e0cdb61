// One store refills the other region over a link that also carries live streams, in the simulator.
// Prints the rate of repair as a share of the link's spare capacity.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "relay/simulated_workload.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

constexpr NodeId source_node{SiteId{0}, 0};
constexpr NodeId target_node{SiteId{2}, 0};
/// 2 s at 3 Mbit/s.
constexpr size_t payload_bytes = 750'000;
constexpr double live_share = 0.2;
constexpr Duration repair_duration = 12s;

Scenario create_scenario(int capacity_mbps, int delay_ms, double loss_percent) {
  return parse_scenario(
      fmt::format(R"(
name = "repair"
duration_s = 120
sites = [
  {{name = "src", region = "east", latitude = 0, longitude = 0}},
  {{name = "near", region = "east", latitude = 0, longitude = 1}},
  {{name = "dst", region = "west", latitude = 0, longitude = 20}},
]
links = [
  {{sites = ["src", "near"], delay_ms = 5, capacity_mbps = 10000}},
  {{sites = ["src", "dst"], delay_ms = {1}, capacity_mbps = {0}, loss_percent = {2}}},
]
publishers = [{{group = "s", count = {3}, sites = ["near"], bitrate_kbps = 2000, ramp_s = 2, record = false}}]
viewers = [{{group = "s", count = {4}, sites = ["dst"], zipf_exponent = 0, start_s = 2, ramp_s = 0.2}}]
)",
                  capacity_mbps, delay_ms, loss_percent,
                  static_cast<int>(live_share * capacity_mbps / 2), capacity_mbps),
      "repair");
}

/// Extents of 32 segments, which have no other copy.
MemorySegmentDisk::Entries create_segments(size_t count) {
  const SharedBytes payload{Bytes(payload_bytes)};
  MemorySegmentDisk::Entries entries;
  for (size_t number = 0; number < count; ++number) {
    const auto name = get_value_or_throw(StreamName::parse(fmt::format("old-{}", number / 32)));
    const SegmentId id{name.get_id(), 1, 1, static_cast<uint32_t>(number % 32)};
    SegmentBuilder builder;
    std::ignore = builder.try_add_frame(
        {.is_keyframe = true,
         .configuration = std::make_shared<const CodecConfiguration>(Codec::opaque),
         .payload = payload});
    const SharedBytes bytes = builder.encode_segment(id);
    entries[DiskLocation{number}] = {{name, id, static_cast<uint32_t>(bytes.size()),
                                      read_segment_checksum(bytes.get_span()), 2s, -1h},
                                     bytes};
  }
  return entries;
}

void measure_repair(int capacity_mbps, int delay_ms, double loss_percent, double remaining_ratio) {
  SimulatedWorkload workload({.step_interval = 1ms},
                             create_scenario(capacity_mbps, delay_ms, loss_percent));
  Simulation& simulation = workload.get_simulation();
  // The segments outlast the measurement at the link's whole capacity.
  const auto count = static_cast<size_t>(capacity_mbps * 1e6 / 8 *
                                         to_seconds(repair_duration + 4s) / payload_bytes);
  simulation.run_for(1s);
  simulation.kill_node(source_node);
  simulation.get_segment_disk(source_node).restore_snapshot(create_segments(count));
  simulation.restart_node(source_node);
  // Repair starts 3 s after the boot, and the viewers 6 s after it.
  workload.run_until(3s);
  const auto read_written_bytes = [&] {
    return workload.get_metric(target_node, "storage_written_bytes_total");
  };
  workload.apply_event(parse_json_event(
      fmt::format(R"({{"type": "set_link", "sites": ["src", "dst"], "capacity_mbps": {}}})",
                  remaining_ratio * capacity_mbps),
      workload.get_scenario()));
  const double initial_bytes = read_written_bytes();
  simulation.run_for(repair_duration);
  const double repair_mbps =
      (read_written_bytes() - initial_bytes) * 8e-6 / to_seconds(repair_duration);
  fmt::print("{:5} {:4} {:4} {:7.0f} {:5.2f} {:.5f}\n", capacity_mbps, delay_ms, loss_percent,
             repair_mbps, repair_mbps / (capacity_mbps * (remaining_ratio - live_share)),
             workload.get_counts().get_on_time_ratio());
}

}  // namespace
}  // namespace zephyr

int main(int argc, char** argv) try {
  spdlog::set_level(spdlog::level::warn);
  std::vector capacities_mbps{100, 1000};
  std::vector delays_ms{20, 100};
  double loss_percent = 0;
  double remaining_ratio = 1;
  CLI::App application("Simulates repair beside live streams.");
  application.add_option("--capacities-mbps", capacities_mbps, "Of the link");
  application.add_option("--delays-ms", delays_ms, "One-way delays of the link");
  application.add_option("--loss-percent", loss_percent, "Random loss of the link");
  application.add_option("--remaining-ratio", remaining_ratio,
                         "Of the capacity, after a silent drop during the repair");
  CLI11_PARSE(application, argc, argv);
  fmt::print("capacity_mbps delay_ms loss_percent repair_mbps share_of_spare on_time_ratio\n");
  for (const int capacity_mbps : capacities_mbps) {
    for (const int delay_ms : delays_ms) {
      zephyr::measure_repair(capacity_mbps, delay_ms, loss_percent, remaining_ratio);
    }
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
