#pragma once

#include <cstddef>
#include <cstdint>

#include "base/ewma.h"

namespace zephyr::last_mile {

/// Models packet loss as bursts of geometric length that start independently, and sizes parity.
class LossModel {
 public:
  /// Takes received packets and lost ones in any order, but the latter in ascending order.
  void record_delivery(size_t packet_count = 1) {
    add_samples(0, static_cast<double>(packet_count));
  }
  void record_loss(uint64_t packet_number);

  /// The parity that a block of `source_count` unacknowledged symbols needs. If parity
  /// `displaces_video`, only the packets that are likely to save more video than they cost.
  [[nodiscard]] size_t compute_parity_count(size_t source_count,
                                            bool displaces_video = false) const;
  [[nodiscard]] double get_loss_ratio() const { return loss_ratio_.get_mean(); }

 private:
  void add_samples(double sample, double count);

  /// The initial values count as this many samples.
  double packet_count_ = 100;
  double loss_count_ = 4;
  Ewma loss_ratio_{0.02};
  /// The probability that a loss directly follows another.
  Ewma continuation_ratio_;
  uint64_t next_burst_number_ = 0;
};

}  // namespace zephyr::last_mile
