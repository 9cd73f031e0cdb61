#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "link/loss_estimator.h"

namespace zephyr {

/// Predicts the residual loss of a block of an MDS code, which recovers all of its sources unless
/// it loses more symbols than it has parity. The result is exact for a Gilbert loss process,
/// wherever the block's symbols are among the channel's datagrams.
class BlockLossModel {
 public:
  /// `source_sequences` are the ascending sequence numbers of at least one source.
  BlockLossModel(const LossModel& loss, std::span<const uint64_t> source_sequences);

  /// Appends a parity symbol `distance` datagrams after the block's previous symbol.
  void add_parity(uint64_t distance);

  [[nodiscard]] size_t get_parity_count() const { return parity_count_; }
  /// The expected share of the sources that are lost and not recovered.
  [[nodiscard]] double compute_residual_loss() const;

 private:
  /// By the outcome of the last symbol.
  struct Weights {
    double received = 0;
    double lost = 0;
  };

  void add_symbol(uint64_t distance);

  double loss_ratio_;
  /// Between the states of two consecutive datagrams.
  double correlation_;
  /// By the number of lost symbols: its probability, and after the last source that probability
  /// times the expected share of lost sources.
  std::vector<Weights> weights_;
  size_t parity_count_ = 0;
};

}  // namespace zephyr
