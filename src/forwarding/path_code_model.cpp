#include "forwarding/path_code_model.h"

#include <algorithm>
#include <cmath>

namespace zephyr {
namespace {

/// The residual loss is `loss_ratio / 2 * exp(-decay_per_burst * burst_count)`, and a window of `n`
/// sources acts like bursts of `sampling_share / n`. Both are fitted to a simulation.
constexpr double decay_per_burst = 1.5;
constexpr double sampling_share = 0.25;
/// With more of the symbols on one path, the others could not replace them.
constexpr double max_path_weight = 2.0 / 3;
constexpr int coded_share_step_count = 16;

/// Divides `total_bps` as equally as `limits_bps` allow. Returns the shares, or nothing if
/// `total_bps` does not fit.
PerPath<double> divide_rate(double total_bps, const PerPath<double>& limits_bps) {
  PerPath<double> sorted_limits_bps = limits_bps;
  std::ranges::sort(sorted_limits_bps);
  double remaining_bps = total_bps;
  for (size_t rank = 0; rank < sorted_limits_bps.size(); ++rank) {
    const double level_bps = remaining_bps / static_cast<double>(sorted_limits_bps.size() - rank);
    if (level_bps <= sorted_limits_bps[rank]) {
      PerPath<double> weights;
      for (const double limit_bps : limits_bps) {
        weights.push_back(std::min(limit_bps, level_bps) / total_bps);
      }
      return weights;
    }
    remaining_bps -= sorted_limits_bps[rank];
  }
  return {};
}

std::optional<PathAllocation> try_allocate_share(std::span<const CodePath> paths,
                                                 std::span<const PathCapacity> capacities,
                                                 double coded_share, double offered_bps,
                                                 Duration time_left) {
  PerPath<double> limits_bps;
  for (const PathCapacity& capacity : capacities) {
    limits_bps.push_back(coded_share * capacity.routed_bps + capacity.max_added_bps);
  }
  // Unequal weights need more parity, which makes them more unequal; that converges quickly.
  PathAllocation allocation{.coded_share = coded_share};
  double total_bps = 0;
  for (int iteration = 0; iteration < 4; ++iteration) {
    total_bps = coded_share * offered_bps * (1 + allocation.model.compute_parity_ratio());
    allocation.weights = divide_rate(total_bps, limits_bps);
    if (allocation.weights.empty() || std::ranges::max(allocation.weights) > max_path_weight) {
      return std::nullopt;
    }
    allocation.model = PathCodeModel(paths, allocation.weights, time_left);
  }
  for (size_t index = 0; index < paths.size(); ++index) {
    allocation.added_bps.push_back(allocation.weights[index] * total_bps -
                                   coded_share * capacities[index].routed_bps);
  }
  return allocation;
}

}  // namespace

double compute_unrepaired_share(double loss_ratio, Duration retransmission_delay, Duration slack) {
  return std::pow(loss_ratio, std::max(slack, Duration{}) / retransmission_delay);
}

PathCodeModel::PathCodeModel(std::span<const CodePath> paths, std::span<const double> weights,
                             Duration time_left) {
  Duration window = time_left;
  double burst_s = 0;
  // A geometric mean, since each retransmission also frees parity for the other paths.
  double unrepaired_share = 1;
  for (size_t index = 0; index < paths.size(); ++index) {
    if (const CodePath& path = paths[index]; weights[index] > 0 && path.loss_ratio > 0) {
      const double path_loss_ratio = weights[index] * path.loss_ratio;
      loss_ratio_ += path_loss_ratio;
      burst_s += path_loss_ratio * weights[index] * to_seconds(path.burst_duration);
      unrepaired_share *=
          std::pow(compute_unrepaired_share(path.loss_ratio, path.retransmission_delay,
                                            time_left - path.delay),
                   weights[index]);
    }
    window = weights[index] > 0 ? std::min(window, time_left - paths[index].delay) : window;
  }
  if (const double residual_loss = loss_ratio_ / 2 * unrepaired_share;
      residual_loss > max_residual_loss) {
    burst_share_ = burst_s / loss_ratio_ / to_seconds(window);
    burst_count_ = std::log(residual_loss / max_residual_loss) / decay_per_burst;
  }
}

// The inverse of the Chernoff bound for a Poisson number of exponential bursts.
double PathCodeModel::compute_parity_share(double source_count) const {
  const double burst_share = std::hypot(burst_share_, sampling_share / source_count);
  return std::pow(std::sqrt(loss_ratio_) + std::sqrt(burst_count_ * burst_share), 2);
}

double PathCodeModel::compute_parity_ratio(double source_count) const {
  const double max_share = source_count < 4 ? 2.0 / 3 : 0.5;
  const double share = std::min(compute_parity_share(source_count), max_share);
  return share / (1 - share);
}

PathAllocation allocate_paths(std::span<const CodePath> paths,
                              std::span<const PathCapacity> capacities, double offered_bps,
                              Duration time_left) {
  for (int step = coded_share_step_count; step > 0; --step) {
    if (std::optional<PathAllocation> allocation = try_allocate_share(
            paths, capacities, static_cast<double>(step) / coded_share_step_count, offered_bps,
            time_left)) {
      return std::move(*allocation);
    }
  }
  return {.weights = PerPath<double>(paths.size()), .added_bps = PerPath<double>(paths.size())};
}

}  // namespace zephyr
