#include "forwarding/path_code_model.h"

#include <algorithm>
#include <cmath>

namespace zephyr {
namespace {

/// The residual loss is `loss_ratio / 2 * exp(-decay_per_burst * burst_count)`, and a window of `n`
/// sources acts like bursts of `sampling_share / n`. Both are fitted to a simulation.
constexpr double decay_per_burst = 1.5;
constexpr double sampling_share = 0.45;
/// The time that a retransmission takes varies by this much around its mean.
constexpr Duration retransmission_spread = 20ms;
/// With more of the symbols on one path, the others could not replace them.
constexpr double max_path_weight = 2.0 / 3;
/// A smaller coded share gains less than it takes from the parity of the other streams' links.
constexpr double min_coded_share = 0.25;
constexpr double coded_share_step = 1.0 / 32;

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
                                                 const CodeTarget& target) {
  PerPath<double> limits_bps;
  for (const PathCapacity& capacity : capacities) {
    limits_bps.push_back(std::max(coded_share * capacity.routed_bps + capacity.max_added_bps, 0.0));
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
    allocation.model = PathCodeModel(paths, allocation.weights, target);
  }
  for (size_t index = 0; index < paths.size(); ++index) {
    allocation.added_bps.push_back(allocation.weights[index] * total_bps -
                                   coded_share * capacities[index].routed_bps);
  }
  return allocation;
}

}  // namespace

double compute_unrepaired_share(double loss_ratio, Duration retransmission_delay, Duration slack) {
  const Duration longest_slack = std::max(slack + retransmission_spread / 2, Duration{});
  const auto round_count = static_cast<double>(longest_slack / retransmission_delay);
  const double last_round_share = std::min(
      to_seconds(longest_slack % retransmission_delay) / to_seconds(retransmission_spread), 1.0);
  return std::pow(loss_ratio, std::max(round_count - 1 + last_round_share, 0.0));
}

PathCodeModel::PathCodeModel(std::span<const CodePath> paths, std::span<const double> weights,
                             const CodeTarget& target) {
  Duration window = target.time_left;
  double burst_s = 0;
  for (size_t index = 0; index < paths.size(); ++index) {
    if (const CodePath& path = paths[index]; weights[index] > 0) {
      loss_ratio_ += weights[index] * path.loss_ratio;
      burst_s += std::pow(weights[index], 2) * path.loss_ratio * to_seconds(path.burst_duration);
      window = std::min(window, target.time_left - path.delay);
    }
  }
  burst_share_ = loss_ratio_ > 0 ? burst_s / loss_ratio_ / to_seconds(window) : 0;
  // The parity determines which paths the sources fill, and so their retransmissions.
  for (int iteration = 0; iteration < 2; ++iteration) {
    const double source_share = 1 / (1 + compute_parity_ratio());
    double remaining_share = source_share;
    double residual_loss = loss_ratio_ / 2;
    for (size_t index = 0; index < paths.size(); ++index) {
      const CodePath& path = paths[index];
      const double share = std::min(weights[index], remaining_share);
      remaining_share -= share;
      // A geometric mean, since each retransmission also frees parity for the other paths.
      residual_loss *= std::pow(compute_unrepaired_share(path.loss_ratio, path.retransmission_delay,
                                                         target.time_left - path.delay),
                                share / source_share);
    }
    burst_count_ = std::log(std::max(residual_loss / target.residual_loss, 1.0)) / decay_per_burst;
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
                              const CodeTarget& target) {
  for (int step = 0; 1 - step * coded_share_step >= min_coded_share; ++step) {
    if (auto allocation = try_allocate_share(paths, capacities, 1 - step * coded_share_step,
                                             offered_bps, target)) {
      return std::move(*allocation);
    }
  }
  return {.weights = PerPath<double>(paths.size()), .added_bps = PerPath<double>(paths.size())};
}

}  // namespace zephyr
