// A link at 80% load silently loses a part of its capacity, in the simulator. Prints how long the
// streams that are not shed lose frames.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "relay/capacity_drop_workload.h"

int main(int argc, char** argv) try {
  using namespace zephyr;
  spdlog::set_level(spdlog::level::warn);
  LinkShape shape;
  std::vector node_counts{1, 2, 4};
  std::vector delays_ms{20, 78, 125};
  std::vector<uint64_t> seeds{1, 2, 3};
  double remaining_ratio = 0.5;
  CLI::App application("Simulates a link that silently loses capacity.");
  application.add_option("--nodes", node_counts, "Nodes of each site");
  application.add_option("--delays-ms", delays_ms, "One-way delays of the link");
  application.add_option("--seeds", seeds, "Scenario seeds");
  application.add_option("--streams", shape.stream_count, "Streams of 500 kbit/s");
  application.add_option("--zipf-exponent", shape.zipf_exponent, "Of the audiences");
  application.add_option("--loss-percent", shape.loss_percent, "Random loss of the link");
  application.add_option("--remaining-ratio", remaining_ratio, "The capacity that remains");
  CLI11_PARSE(application, argc, argv);

  // Headers add 7% to the streams.
  shape.capacity_mbps = 0.5 * 1.07 * shape.stream_count / 0.8;
  fmt::print(
      "nodes delay_ms seed kept_streams their_missed_frames last_miss_ms | on_time_ratio and "
      "viewer-frames missed but not shed: first 5 s | next 15 s\n");
  for (const int node_count : node_counts) {
    for (const int delay_ms : delays_ms) {
      for (const uint64_t seed : seeds) {
        shape.node_count = node_count;
        shape.delay_ms = delay_ms;
        CapacityDropWorkload link(shape, seed);
        link.workload.run_until(8s);
        link.set_capacity(remaining_ratio * shape.capacity_mbps);
        const DeliveryCounts first = link.count_frames(8s, 13s);
        const auto kept = link.summarize_kept_streams();
        const DeliveryCounts next = link.count_frames(13s, 28s);
        fmt::print("{} {:3} {} {:4} {:5} {:5} | {:.3f} {:6} | {:.3f} {:6}\n", node_count, delay_ms,
                   seed, kept.count, kept.missed_frame_count,
                   std::max(kept.last_miss_time - 8s, 0us) / 1ms, first.get_on_time_ratio(),
                   first.missed_count - first.shed_count, next.get_on_time_ratio(),
                   next.missed_count - next.shed_count);
      }
    }
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "capacity_drop: {}\n", error.what());
  return 1;
}
