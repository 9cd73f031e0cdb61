// Compares designs of a code across paths; see journal/path-coding.md.
// g++ -O2 -std=c++20 path-coding-model.cpp -o model && ./model [DESIGN]
//
// One interleaved code of equal symbols. Each path has one link with 5% loss in exponential bursts
// of 20 ms. Prints the share of source symbols that miss the deadline, per million.
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <map>
#include <random>
#include <string_view>
#include <vector>

namespace {

constexpr double loss_ratio = 0.05;
constexpr double burst_ms = 20;
constexpr double deadline_ms = 455;
constexpr double duration_ms = 2e7;
constexpr uint64_t prime = 65521;

struct Path {
  double delay_ms = 0;
  /// What a retransmission on the bursty link adds.
  double retransmission_ms = 0;
};

enum class Layout {
  /// Every path gets the same mix of sources and parity.
  mixed,
  /// All sources take the first path, and parity the others.
  sources_on_one_path,
  /// Every path gets as many symbols, with parity on the last ones.
  parity_on_slowest_path,
};

struct Design {
  const char* name = "";
  std::vector<Path> paths;
  Layout layout = Layout::mixed;
  bool is_sliding = true;
  bool retransmits = true;
  /// Source symbols per window or block.
  int source_count = 48;
};

class LossProcess {
 public:
  explicit LossProcess(uint64_t seed) {
    std::mt19937_64 random(seed);
    std::exponential_distribution<double> draw;
    for (double time = 0; time < duration_ms + 1e4;) {
      changes_.push_back(time += draw(random) * burst_ms * (1 - loss_ratio) / loss_ratio);
      changes_.push_back(time += draw(random) * burst_ms);
    }
  }
  bool is_lost(double time) const {
    return (std::ranges::upper_bound(changes_, time) - changes_.begin()) % 2 == 1;
  }

 private:
  std::vector<double> changes_;
};

/// An equation over the sources from `first` to before `end`; a source is an equation too.
struct Arrival {
  double time = 0;
  int first = 0;
  int end = 0;
};

using Row = std::map<int, uint64_t>;

/// Eliminates the first unknown of `pivot_row` from `row`.
void eliminate_pivot(Row& row, const Row& pivot_row) {
  const auto entry = row.find(pivot_row.begin()->first);
  if (entry == row.end()) {
    return;
  }
  const uint64_t factor = prime - entry->second;
  for (auto& [source, value] : row) {
    value = value * pivot_row.begin()->second % prime;
  }
  for (const auto& [source, value] : pivot_row) {
    row[source] = (row[source] + factor * value) % prime;
  }
  std::erase_if(row, [](const auto& element) { return element.second == 0; });
}

/// Returns when each source becomes known.
std::vector<double> decode_sources(std::vector<Arrival> arrivals, int source_count, int horizon) {
  std::ranges::sort(arrivals, {}, &Arrival::time);
  std::vector<double> known_times(source_count, HUGE_VAL);
  std::vector<Row> rows;
  std::mt19937_64 random;
  for (const Arrival& arrival : arrivals) {
    Row row;
    for (int source = arrival.first; source < arrival.end; ++source) {
      if (known_times[source] == HUGE_VAL) {
        row[source] = 1 + random() % (prime - 1);
      }
    }
    for (const Row& other : rows) {
      eliminate_pivot(row, other);
    }
    if (row.empty()) {
      continue;
    }
    for (Row& other : rows) {
      eliminate_pivot(other, row);
    }
    rows.push_back(row);
    std::erase_if(rows, [&](const Row& other) {
      if (other.size() == 1) {
        known_times[other.begin()->first] = arrival.time;
      }
      return other.size() == 1 || other.begin()->first < arrival.first - horizon;
    });
  }
  return known_times;
}

void evaluate_design(const Design& design, double parity_ratio) {
  std::vector<LossProcess> losses;
  losses.reserve(design.paths.size());
  for (size_t index = 0; index < design.paths.size(); ++index) {
    losses.emplace_back(index + 1);
  }
  const double window_ms = deadline_ms - design.paths.back().delay_ms;
  // Blocks are staggered: each sends its sources and then its parity, evenly over the window.
  const double interval_ms =
      window_ms / design.source_count / (design.is_sliding ? 1 : 1 + parity_ratio);
  std::vector<Arrival> arrivals;
  std::vector<double> send_times;
  size_t symbol_count = 0;
  double source_draw = 0;
  double parity_draw = 0;
  const auto send_symbol = [&](double time, int first, int end, bool is_source) {
    size_t index = symbol_count++ % design.paths.size();
    if (design.layout == Layout::parity_on_slowest_path) {
      const double source_share = 1 / (1 + parity_ratio);
      const double draw = std::fmod((is_source ? source_draw : parity_draw) += 0.618034, 1);
      index = design.paths.size() *
              (is_source ? draw * source_share : source_share + draw * (1 - source_share));
    } else if (design.layout == Layout::sources_on_one_path) {
      symbol_count -= is_source ? 1 : 0;
      index = is_source ? 0 : 1 + symbol_count % (design.paths.size() - 1);
    }
    const Path& path = design.paths[index];
    if (!losses[index].is_lost(time)) {
      arrivals.push_back({time + path.delay_ms, first, end});
    } else if (is_source && design.retransmits &&
               !losses[index].is_lost(time + path.retransmission_ms)) {
      arrivals.push_back({time + path.retransmission_ms + path.delay_ms, first, end});
    }
  };
  double credit = 0;
  for (double time = 0; time < duration_ms; time += interval_ms) {
    const int end = send_times.size() + 1;
    send_times.push_back(time);
    send_symbol(time, end - 1, end, true);
    credit += parity_ratio;
    for (; credit >= 1 && (design.is_sliding || end % design.source_count == 0); --credit) {
      time += design.is_sliding ? 0 : interval_ms;
      send_symbol(time, std::max(end - design.source_count, 0), end, false);
    }
  }
  const std::vector<double> known_times =
      decode_sources(std::move(arrivals), send_times.size(), 2 * design.source_count);
  std::vector<double> latencies;
  for (size_t index = 0; index + 1000 < send_times.size(); ++index) {
    latencies.push_back(known_times[index] - send_times[index]);
  }
  std::ranges::sort(latencies);
  const auto late_count = latencies.end() - std::ranges::upper_bound(latencies, deadline_ms + 5);
  std::printf(" %6.0f (%3.0f)", 1e6 * late_count / latencies.size(),
              std::min(latencies[latencies.size() * 99 / 100], 999.0));
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<Path> three{{179, 268}, {186, 254}, {196, 288}};
  const std::vector<Path> two{three[0], three[1]};
  // From `sin` to `lax`, the other paths lead back through `cgk` and on through `nyc`.
  const std::vector<Path> detours{three[0], {288, 254}, {298, 288}};
  const std::vector<Design> designs{
      {"one path, sliding", {three[0]}},
      {"parity alone on 2 other paths", three, Layout::sources_on_one_path},
      {"3 paths between the hop's ends", detours},
      {"3 paths, block", three, Layout::mixed, false},
      {"3 paths, sliding", three},
      {"3 paths, block, no ARQ", three, Layout::mixed, false, false},
      {"3 paths, sliding, no ARQ", three, Layout::mixed, true, false},
      {"3 paths, sliding, 12 sources", three, Layout::mixed, true, true, 12},
      {"3 paths, sliding, 24 sources", three, Layout::mixed, true, true, 24},
      {"3 paths, sliding, 96 sources", three, Layout::mixed, true, true, 96},
      {"2 paths, sliding", two},
      {"2 paths, sliding, no ARQ", two, Layout::mixed, true, false},
      {"3 paths, parity on the slowest", three, Layout::parity_on_slowest_path},
      {"the same, no ARQ", three, Layout::parity_on_slowest_path, true, false},
      {"the same, 12 sources", three, Layout::parity_on_slowest_path, true, true, 12},
      {"2 paths, parity on the slowest", two, Layout::parity_on_slowest_path},
  };
  std::printf("late per million (p99 in ms) at parity ratios of 0.2, 0.3, 0.4, 0.5, 0.7, 1\n");
  for (const Design& design : designs) {
    if (argc > 1 && design.name != std::string_view(argv[1])) {
      continue;
    }
    std::printf("%-32s", design.name);
    for (const double parity_ratio : {0.2, 0.3, 0.4, 0.5, 0.7, 1.0}) {
      evaluate_design(design, parity_ratio);
    }
    std::printf("\n");
    std::fflush(stdout);
  }
}
