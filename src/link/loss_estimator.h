#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "link/burst_duration_estimator.h"

namespace zephyr {

/// A run of this many lost datagrams is a long burst. It takes whole packets, so sending them on a
/// second path costs little more than the lost bytes.
inline constexpr uint64_t long_burst_length = 8;

/// A Gilbert loss process: a two-state Markov chain that loses every datagram in one state.
struct LossModel {
  double loss_ratio = 0;
  double burst_length = 1;
  /// See `LongBursts`; 0 unless `LossEstimator::has_long_bursts`.
  Duration burst_duration{};
  /// Also set if the link is too thin to tell, so that a code across paths covers its first
  /// traffic.
  LongBursts likely_bursts;
};

/// Estimates loss and burst length from the outcome of each datagram. Its memory is a number of
/// bursts instead of a time, so it is equally precise on busy, idle, clean and lossy links.
class LossEstimator {
 public:
  /// Called in sequence order.
  void record_datagram(bool is_received, TimePoint send_time);

  [[nodiscard]] LossModel get_estimate() const;

  /// Adds a standard error to the rate and the length of the bursts, and assumes up to one more
  /// burst than a short history has, so it is high while there are few observations.
  [[nodiscard]] LossModel get_upper_estimate() const;

  /// Whether the session has sent enough to show loss, and its ratio is below `loss_ratio`.
  [[nodiscard]] bool is_loss_free(double loss_ratio) const;

  /// Weights equal times equally, whatever was sent in them. Unlike the ratio per
  /// datagram, it is not dominated by the first burst after a rise in traffic, or by traffic that
  /// has left. It includes recurring outages that are too short to take the channel down.
  [[nodiscard]] LossModel get_routing_estimate() const;

  /// Whether a burst usually takes the rest of a batch, as one does that lasts for a time and not
  /// for a few datagrams. One outage among short bursts does not count.
  [[nodiscard]] bool has_long_bursts() const;

 private:
  struct Burst {
    uint64_t lost_count = 0;
    /// See `Counts`.
    uint64_t batch_lost_count = 0;
    bool has_batch_recovery = false;
    TimePoint start_time;
    TimePoint end_time;
  };

  struct Outage {
    TimePoint start_time;
    Duration duration{};
  };

  struct Counts {
    double datagram_count = 0;
    double lost_count = 0;
    double burst_count = 0;
    /// The losses that the next datagram followed in the same batch, and how often it arrived.
    double batch_lost_count = 0;
    double batch_recovery_count = 0;
    /// The sampling intervals that had a datagram, and the sum of their loss ratios.
    double interval_count = 0;
    double interval_loss_sum = 0;
    double duration_s = 0;

    void add_burst(const Burst& burst, double received_run_length);
    void scale_counts(double factor);
  };

  void finish_burst(TimePoint send_time);
  void finish_interval(TimePoint send_time);
  /// A CUSUM test on the distances between bursts. Restarts the history at a rise in their rate.
  void detect_loss_rise();
  /// The bursts that the history predicts from `received_run_start_time_` to `end_time`. Some links
  /// lose per datagram and others per time, so a change in loss must show by both measures.
  [[nodiscard]] double predict_burst_count(TimePoint end_time) const;

  BurstDurationEstimator durations_;
  Counts history_;
  /// Since `rise_log_likelihood_` was last 0.
  Counts recent_;
  double rise_log_likelihood_ = 0;
  /// Since `interval_start_time_`.
  Counts interval_;
  std::optional<TimePoint> interval_start_time_;
  Burst burst_;
  /// The recent ones, oldest first.
  std::vector<Outage> short_outages_;
  double total_count_ = 0;
  uint64_t received_run_length_ = 0;
  TimePoint received_run_start_time_;
  TimePoint previous_burst_time_;
  TimePoint next_aging_time_ = TimePoint::min();
};

}  // namespace zephyr
