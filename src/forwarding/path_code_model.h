#pragma once

#include <absl/container/inlined_vector.h>

#include <cmath>
#include <span>

#include "routing/network_graph.h"

// How much parity a code across paths needs, and how much traffic its paths have capacity for.
// journal/path-coding.md derives the formulas.
namespace zephyr {

inline constexpr size_t max_code_path_count = 4;
/// Sources per window. More repair few more losses, and the work per byte is proportional to it.
inline constexpr size_t window_source_count = 32;

/// One of the paths of a code, none of which shares the links that cause its loss.
struct CodePath {
  SitePath sites;
  Duration delay{};
  double loss_ratio = 0;
  Duration burst_duration{};
  /// What a retransmission on its longest lossy link adds to `delay`.
  Duration retransmission_delay{};
};

struct CodeTarget {
  /// Packets must reach the decoder within this time, which exceeds the delay of each path.
  Duration time_left{};
  /// The share of them that may fail to.
  double residual_loss = 0;
};

template <typename Value>
using PerPath = absl::InlinedVector<Value, max_code_path_count>;

/// The share of a link's losses that its retransmissions do not repair within `slack`.
double compute_unrepaired_share(double loss_ratio, Duration retransmission_delay, Duration slack);

/// The loss that a sliding window of symbols sees on a set of paths.
class PathCodeModel {
 public:
  PathCodeModel() = default;
  /// `weights` are the paths' shares of the symbols. Sources fill the first paths, and parity the
  /// rest.
  PathCodeModel(std::span<const CodePath> paths, std::span<const double> weights,
                const CodeTarget& target);

  /// The share of parity among the symbols that meets the target, for a window of
  /// `source_count` sources. No code suffices if it is 1 or more.
  [[nodiscard]] double compute_parity_share(double source_count = window_source_count) const;
  /// Parity symbols per source: at most 1, or 2 where a small `source_count` requires it.
  [[nodiscard]] double compute_parity_ratio(double source_count = window_source_count) const;

 private:
  double loss_ratio_ = 0;
  /// The share of a window that a mean burst takes.
  double burst_share_ = 0;
  /// The number of such bursts, beyond the mean loss, that the parity must cover.
  double burst_count_ = 0;
};

struct PathCapacity {
  /// The offered traffic whose own route is this path. Coding takes it off that route.
  double routed_bps = 0;
  /// The most by which coding may raise the path's load; negative if it must lower it.
  double max_added_bps = 0;
  /// The capacity of its narrowest link.
  double capacity_bps = 0;
};

struct PathAllocation {
  /// The share of the offered traffic that is coded. The rest keeps its route.
  double coded_share = 0;
  /// Each path's share of the symbols, and the resulting change of its load.
  PerPath<double> weights;
  PerPath<double> added_bps;
  PathCodeModel model;
};

/// Codes as much of `offered_bps` as fits `capacities`, on the most equal shares of `paths`.
PathAllocation allocate_paths(std::span<const CodePath> paths,
                              std::span<const PathCapacity> capacities, double offered_bps,
                              const CodeTarget& target);

}  // namespace zephyr
