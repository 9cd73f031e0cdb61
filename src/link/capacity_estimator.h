#pragma once

#include <limits>
#include <optional>

#include "base/ewma.h"
#include "base/windowed_minimum.h"

namespace zephyr {

/// The cumulative state of the outgoing direction at the newest acknowledged datagram.
struct DeliverySample {
  TimePoint send_time;
  /// On the neighbor's clock.
  TimePoint arrival_time;
  uint64_t sent_bytes = 0;
  uint64_t delivered_bytes = 0;
};

/// Detects a real capacity below the configured one. The evidence is a standing queue together with
/// a delivery rate below the send rate; random loss or a delay step shows only one of the two.
class CapacityEstimator {
 public:
  /// Returns true if the sample lowered the limit. Up to `scheduling_margin` of its delay may be
  /// due to this process waiting for the CPU, and not to a queue on the link.
  bool add_sample(const DeliverySample& sample, Duration scheduling_margin, TimePoint now);

  /// Infinite while no reduction is remembered.
  [[nodiscard]] double get_limit_bps(TimePoint now) const;
  /// True from a reduction until the queue that caused it is gone.
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  /// How long the newest acknowledged datagram waited on the link.
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  /// The send time of the newest acknowledged datagram that met no queue.
  [[nodiscard]] TimePoint get_queue_free_send_time() const { return queue_free_send_time_; }
  /// The later ones have met a queue for longer than jitter explains.
  [[nodiscard]] bool has_standing_queue() const { return has_standing_queue_; }

  /// A stall of one host looks like a bottleneck too, so a limit outlasts the queue only while the
  /// site confirms it from the measurements of all its channels.
  void set_confirmed(bool is_confirmed) { is_confirmed_ = is_confirmed; }

 private:
  /// The outcome of about 100 ms of transmission.
  struct Interval {
    double delivered_bps = 0;
    /// Delivery rate over send rate.
    double delivery_ratio = 1;
  };

  bool evaluate_interval(const DeliverySample& end, Duration scheduling_margin, TimePoint now);
  bool reduce_limit(const Interval& interval, TimePoint now);
  void discard_limit();

  std::optional<DeliverySample> interval_start_;
  /// One-way delays here include the clock offset, which cancels in their difference.
  Duration interval_min_delay_ = Duration::max();
  std::optional<WindowedMinimum> base_delay_;
  /// The delivery ratio while there is no queue, which random loss determines.
  Ewma base_delivery_ratio_{1};
  std::optional<Interval> congested_interval_;

  double limit_bps_ = std::numeric_limits<double>::infinity();
  bool is_confirmed_ = false;
  bool is_draining_ = false;
  Duration queue_delay_{};
  TimePoint queue_free_send_time_;
  bool has_standing_queue_ = false;
  TimePoint reduction_time_ = TimePoint::min();
  /// The limit has grown since this time.
  TimePoint growth_start_time_;
  TimePoint last_send_time_;
  /// The cause of the last reduction, while no uncongested interval has confirmed its effect.
  std::optional<Interval> unverified_reduction_;
};

}  // namespace zephyr
