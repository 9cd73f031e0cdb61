#include "link/block_loss_model.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace zephyr {
namespace {

/// Far below any residual loss that parity is sized for.
constexpr double negligible_weight = 1e-11;

}  // namespace

BlockLossModel::BlockLossModel(const LossModel& loss, std::span<const uint64_t> source_sequences)
    : loss_ratio_(loss.loss_ratio),
      correlation_(std::max(1 - 1 / (loss.burst_length * (1 - loss.loss_ratio)), 0.0)),
      weights_{{.received = 1 - loss_ratio_}, {.lost = loss_ratio_}} {
  for (size_t index = 1; index < source_sequences.size(); ++index) {
    add_symbol(source_sequences[index] - source_sequences[index - 1]);
  }
  for (size_t lost_count = 0; lost_count < weights_.size(); ++lost_count) {
    const double share =
        static_cast<double>(lost_count) / static_cast<double>(source_sequences.size());
    weights_[lost_count].received *= share;
    weights_[lost_count].lost *= share;
  }
}

void BlockLossModel::add_parity(uint64_t distance) {
  add_symbol(distance);
  ++parity_count_;
}

void BlockLossModel::add_symbol(uint64_t distance) {
  const double correlation =
      distance == 1 ? correlation_ : std::pow(correlation_, static_cast<double>(distance));
  const double loss_after_arrival = loss_ratio_ * (1 - correlation);
  const double loss_after_loss = loss_after_arrival + correlation;
  double carried = 0;
  for (Weights& weights : weights_) {
    const double lost = weights.received * loss_after_arrival + weights.lost * loss_after_loss;
    weights = {weights.received + weights.lost - lost, std::exchange(carried, lost)};
  }
  if (carried > negligible_weight) {
    weights_.push_back({.lost = carried});
  }
}

double BlockLossModel::compute_residual_loss() const {
  double residual_loss = 0;
  for (const Weights& weights : weights_ | std::views::drop(parity_count_ + 1)) {
    residual_loss += weights.received + weights.lost;
  }
  return residual_loss;
}

}  // namespace zephyr
