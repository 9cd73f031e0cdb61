// Sweeps partial faults of a link, a node and a site in the simulator. Prints the longest stall of
// a viewer for each cell of the grid, and exits with 1 if one exceeds 1 s.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "simulator/degraded_network.h"

namespace zephyr {
namespace {

constexpr Duration max_stall = 1s;

/// By `DegradationKind`.
const std::array<std::vector<double>, 3> default_amounts{
    {{50, 100, 150, 200, 250, 300, 390, 600, 1000, 2000},
     {10, 20, 30, 40, 50, 60, 70, 80, 90, 100},
     {25, 50, 60, 70, 80, 90, 97, 100}}};

/// An empty list selects all names, or the default amounts.
struct SweepOptions {
  std::vector<std::string> parts;
  std::vector<std::string> kinds;
  std::vector<std::string> directions;
  std::vector<double> amounts;
  std::vector<int> ramp_durations_ms{0, 1000, 4000};
  std::vector<int> node_counts{1, 3};
  std::vector<uint64_t> seeds{1};
};

template <typename Enum, size_t name_count>
std::vector<Enum> select_values(const std::array<std::string_view, name_count>& all_names,
                                const std::vector<std::string>& names) {
  std::vector<Enum> values;
  for (size_t index = 0; index < name_count; ++index) {
    if (names.empty() || std::ranges::count(names, all_names[index]) > 0) {
      values.push_back(static_cast<Enum>(index));
    }
  }
  return values;
}

void add_cells(Degradation cell, const SweepOptions& options, std::vector<Degradation>& cells) {
  for (const int node_count : options.node_counts) {
    for (const int ramp_duration_ms : options.ramp_durations_ms) {
      for (const double amount : options.amounts.empty()
                                     ? default_amounts.at(std::to_underlying(cell.kind))
                                     : options.amounts) {
        for (const uint64_t seed : options.seeds) {
          cell.node_count = node_count;
          cell.ramp_duration = ramp_duration_ms * 1ms;
          cell.amount = amount;
          cell.seed = seed;
          cells.push_back(cell);
        }
      }
    }
  }
}

std::vector<Degradation> list_cells(const SweepOptions& options) {
  std::vector<Degradation> cells;
  for (const auto part : select_values<DegradedPart>(degraded_part_names, options.parts)) {
    for (const auto kind : select_values<DegradationKind>(degradation_kind_names, options.kinds)) {
      for (const auto direction :
           select_values<DegradedDirection>(degraded_direction_names, options.directions)) {
        // The simulator limits only the capacity that a host sends with.
        if (part != DegradedPart::node || kind != DegradationKind::capacity ||
            direction == DegradedDirection::outgoing) {
          add_cells({part, kind, direction}, options, cells);
        }
      }
    }
  }
  return cells;
}

std::vector<DegradationOutcome> simulate_cells(const std::vector<Degradation>& cells,
                                               size_t thread_count, bool is_traced) {
  std::vector<DegradationOutcome> outcomes(cells.size());
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < thread_count) {
    threads.emplace_back([&] {
      for (size_t index = next_index++; index < cells.size(); index = next_index++) {
        outcomes[index] = simulate_degradation(cells[index], is_traced);
      }
    });
  }
  threads.clear();
  return outcomes;
}

}  // namespace
}  // namespace zephyr

int main(int argc, char** argv) try {
  using namespace zephyr;
  spdlog::set_level(spdlog::level::err);
  SweepOptions options;
  size_t thread_count = std::thread::hardware_concurrency();
  bool is_traced = false;
  CLI::App application("Simulates a grid of partial faults.");
  application.add_option("--parts", options.parts)->check(CLI::IsMember(degraded_part_names));
  application.add_option("--kinds", options.kinds)->check(CLI::IsMember(degradation_kind_names));
  application.add_option("--directions", options.directions)
      ->check(CLI::IsMember(degraded_direction_names));
  application.add_option("--amounts", options.amounts, "Milliseconds of delay, or percent");
  application.add_option("--ramps-ms", options.ramp_durations_ms, "0 is a step");
  application.add_option("--nodes", options.node_counts, "Nodes of each site");
  application.add_option("--seeds", options.seeds, "Simulation seeds");
  application.add_option("--threads", thread_count)->check(CLI::PositiveNumber);
  application.add_flag("--trace", is_traced, "Prints the moves and stalls; for a single cell");
  CLI11_PARSE(application, argc, argv);

  const std::vector<Degradation> cells = list_cells(options);
  const std::vector<DegradationOutcome> outcomes = simulate_cells(cells, thread_count, is_traced);
  size_t frame_stall_count = 0;
  size_t picture_stall_count = 0;
  for (size_t index = 0; index < cells.size(); ++index) {
    const DegradationOutcome& outcome = outcomes[index];
    frame_stall_count += outcome.max_frame_stall > max_stall ? 1 : 0;
    picture_stall_count += outcome.max_picture_stall > max_stall ? 1 : 0;
    fmt::print(
        "{} frame_stall_ms={} picture_stall_ms={} stall_end_ms={} degraded_moves={} "
        "healthy_moves={}\n",
        format_degradation(cells[index]), outcome.max_frame_stall / 1ms,
        outcome.max_picture_stall / 1ms, outcome.stall_end_time / 1ms, outcome.degraded_move_count,
        outcome.healthy_move_count);
  }
  fmt::print("Of {} cells, {} stall the frames and {} the picture for over 1 s.\n", cells.size(),
             frame_stall_count, picture_stall_count);
  return picture_stall_count > 0 ? 1 : 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "degradation_sweep: {}\n", error.what());
  return 2;
}
