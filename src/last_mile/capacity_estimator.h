#pragma once

#include <optional>

#include "last_mile/delay_model.h"
#include "last_mile/ring_queue.h"

namespace zephyr::last_mile {

/// Estimates the rate of a path's bottleneck. Any interval's delivery rate is a lower bound and
/// raises the estimate. Only packets that waited behind each other, or lasting heavy loss, lower
/// it; an idle sender and random loss do not.
class CapacityEstimator {
 public:
  struct Delivery {
    TimePoint send_time;
    /// On the receiver's clock.
    TimePoint arrival_time;
    Duration queue_delay{};
    size_t size = 0;
    /// The delay says nothing about the bottleneck, and cannot lower the estimate.
    bool is_delay_transient = false;
    /// They have left together and arrived together, and `size` is their sum.
    size_t packet_count = 1;
  };

  explicit CapacityEstimator(double bytes_per_second)
      : bytes_per_second_(bytes_per_second), initial_bytes_per_second_(bytes_per_second) {}

  void record_delivery(Delivery delivery, const DelayModel& delays, TimePoint now);
  void record_loss() { ++loss_interval_.lost_count; }
  /// Call it after the packets of each feedback.
  void evaluate_loss(Duration round_trip, TimePoint now);
  void set_measured_rate(double bytes_per_second, TimePoint now);

  void prefetch_checkpoints() const {
    checkpoints_.prefetch_slots(checkpoints_.get_begin(), checkpoints_.size() + 2);
  }

  [[nodiscard]] double get_bytes_per_second() const { return bytes_per_second_; }
  [[nodiscard]] Duration get_transmission_time(size_t byte_count) const {
    return Duration(
        static_cast<int64_t>(static_cast<double>(byte_count) * 1e6 / bytes_per_second_));
  }
  /// False if the estimate is only a lower bound or the initial guess.
  [[nodiscard]] bool is_measured(TimePoint now) const { return now < measurement_expiry_; }

  /// True until a delivery has changed the initial guess.
  [[nodiscard]] bool is_guess() const { return bytes_per_second_ == initial_bytes_per_second_; }

  /// True if the estimate is close to the last measurement, however old that is.
  [[nodiscard]] bool is_near_measurement() const { return measurement_expiry_ != TimePoint::min(); }

 private:
  struct Checkpoint {
    TimePoint send_time;
    TimePoint arrival_time;
    uint64_t delivered_bytes = 0;
    Duration queue_delay{};
  };

  struct LossInterval {
    TimePoint start_time;
    uint64_t start_bytes = 0;
    size_t delivered_count = 0;
    size_t lost_count = 0;
  };

  void sample_lower_bound(const Delivery& delivery, Duration jitter);
  void raise_to_delivery_rate(const Checkpoint& start, const Checkpoint& end, Duration jitter);
  void sample_busy_rate(const Delivery& delivery, const DelayModel& delays, TimePoint now);

  double bytes_per_second_;
  double initial_bytes_per_second_;
  /// `bytes_per_second_` at the last measurement.
  double measured_bytes_per_second_ = 0;
  TimePoint measurement_expiry_ = TimePoint::min();
  uint64_t delivered_bytes_ = 0;
  RingQueue<Checkpoint> checkpoints_;
  std::optional<Checkpoint> long_sample_start_;
  Delivery previous_;
  /// Sums over the packets that waited behind their predecessors.
  Duration busy_time_{};
  size_t busy_bytes_ = 0;
  TimePoint busy_start_time_;
  LossInterval loss_interval_;
  bool had_heavy_loss_ = false;
};

}  // namespace zephyr::last_mile
