#pragma once

#include <cstdint>

#include "base/time.h"

namespace zephyr {

/// A run of this many lost datagrams is a long burst. It takes whole packets, so sending them on a
/// second path costs little more than the lost bytes.
inline constexpr uint64_t long_burst_length = 8;

/// The two parameters of a Gilbert loss process.
struct LossModel {
  double loss_ratio = 0;
  double burst_length = 1;
};

/// Estimates loss and burst length from the outcome of each datagram. Its memory is a number of
/// bursts instead of a time, so it is equally precise on busy, idle, clean and lossy links.
class LossEstimator {
 public:
  /// Called in sequence order.
  void record_datagram(bool is_received, TimePoint send_time);

  [[nodiscard]] LossModel get_estimate() const;

  /// Assumes one more burst than was observed, so it is high while there are few observations.
  [[nodiscard]] LossModel get_upper_estimate() const;

  /// Whether many of the bursts are long. One outage among short bursts raises only their mean.
  [[nodiscard]] bool has_long_bursts() const;

 private:
  struct Counts {
    double datagram_count = 0;
    double lost_count = 0;
    double burst_count = 0;
    double long_burst_count = 0;

    void add_burst(double lost_run_length, double received_run_length);
    void scale_counts(double factor);
  };

  void finish_burst(TimePoint send_time);
  /// A CUSUM test on the distances between bursts. Restarts the history at a rise in their rate.
  void detect_loss_rise();

  Counts history_;
  /// Since `rise_log_likelihood_` was last 0.
  Counts recent_;
  double rise_log_likelihood_ = 0;
  uint64_t lost_run_length_ = 0;
  uint64_t received_run_length_ = 0;
  TimePoint burst_start_time_;
  TimePoint burst_end_time_;
  TimePoint previous_burst_time_;
  TimePoint next_aging_time_ = TimePoint::min();
};

}  // namespace zephyr
