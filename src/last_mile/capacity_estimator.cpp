#include "last_mile/capacity_estimator.h"

#include <utility>

namespace zephyr::last_mile {
namespace {

constexpr double min_bytes_per_second = 100e3 / 8;
constexpr double max_bytes_per_second = 2e9 / 8;

/// A lower bound is taken over this time or this many bytes, whichever is less.
constexpr Duration min_sample_time = 40ms;
constexpr size_t min_sample_bytes = size_t{48} << 10;
constexpr Duration long_sample_time = 200ms;
constexpr Duration checkpoint_interval = min_sample_time / 8;
/// Covers the resolution of the arrival times.
constexpr Duration min_jitter = 500us;

/// A packet whose predecessor had a shorter queue may have been delayed by jitter alone.
constexpr Duration min_busy_delay = 25ms;

/// Between the bursts of a sender that has a backlog.
constexpr Duration max_burst_gap = 12ms;
/// A standing queue of this length shows other flows.
constexpr Duration shared_standing_delay = 15ms;
/// A longer pause between two arrivals is a stall of the radio, not its rate.
constexpr Duration max_busy_gap = 80ms;
constexpr Duration busy_sample_time = 100ms;
/// The packets of one busy sample are no older than this.
constexpr Duration max_busy_sample_age = 5s;
constexpr double busy_sample_weight = 0.7;
constexpr double max_shared_increase = 2;
constexpr Duration measurement_lifetime = 6s;
/// A lower bound this far above a measurement proves that the path has changed.
constexpr double measurement_tolerance = 1.25;

/// More loss than this in two consecutive intervals is a policer or a shallow queue.
constexpr double heavy_loss_ratio = 0.2;
constexpr size_t min_loss_interval_packet_count = 50;
constexpr Duration min_loss_interval = 100ms;
constexpr double heavy_loss_factor = 0.7;

}  // namespace

void CapacityEstimator::record_delivery(Delivery delivery, const DelayModel& delays,
                                        TimePoint now) {
  delivered_bytes_ += delivery.size;
  loss_interval_.delivered_count += delivery.packet_count;
  if (!checkpoints_.empty()) {
    // Reordered packets count as if they had kept their order.
    delivery.arrival_time = std::max(delivery.arrival_time, previous_.arrival_time);
    delivery.send_time = std::max(delivery.send_time, previous_.send_time);
    sample_busy_rate(delivery, delays, now);
  }
  sample_lower_bound(delivery, delays.get_jitter_bound());
  previous_ = delivery;
}

void CapacityEstimator::sample_lower_bound(const Delivery& delivery, Duration jitter) {
  const auto is_far_enough = [&](const Checkpoint& start) {
    return delivery.arrival_time - start.arrival_time >= min_sample_time ||
           delivered_bytes_ - start.delivered_bytes >= min_sample_bytes;
  };
  const Checkpoint end{delivery.send_time, delivery.arrival_time, delivered_bytes_,
                       delivery.queue_delay};
  if (checkpoints_.empty() ||
      delivery.arrival_time - checkpoints_.back().arrival_time >= checkpoint_interval ||
      delivered_bytes_ - checkpoints_.back().delivered_bytes >= min_sample_bytes / 8) {
    checkpoints_.push_back(end);
  }
  while (checkpoints_.size() > 1 && is_far_enough(checkpoints_[checkpoints_.get_begin() + 1])) {
    checkpoints_.pop_front();
  }
  if (is_far_enough(checkpoints_.front())) {
    raise_to_delivery_rate(checkpoints_.front(), end, jitter);
  }
  // A wrong estimate inflates `jitter`, which would keep every short sample below that estimate.
  if (!long_sample_start_ ||
      delivery.arrival_time - long_sample_start_->arrival_time >= long_sample_time) {
    raise_to_delivery_rate(long_sample_start_.value_or(end), end, jitter);
    long_sample_start_ = end;
  }
}

void CapacityEstimator::raise_to_delivery_rate(const Checkpoint& start, const Checkpoint& end,
                                               Duration jitter) {
  // After a stall, packets arrive faster than they were sent. Jitter shortens the sample by at
  // most the delay of its first packet.
  const Duration elapsed =
      std::max(end.arrival_time - start.arrival_time, end.send_time - start.send_time) +
      std::max(std::min(jitter, start.queue_delay), min_jitter);
  const double rate = static_cast<double>(delivered_bytes_ - start.delivered_bytes) * 1e6 /
                      static_cast<double>(elapsed.count());
  bytes_per_second_ = std::clamp(rate, bytes_per_second_, max_bytes_per_second);
  if (bytes_per_second_ > measured_bytes_per_second_ * measurement_tolerance) {
    measurement_expiry_ = TimePoint::min();
  }
}

void CapacityEstimator::sample_busy_rate(const Delivery& delivery, const DelayModel& delays,
                                         TimePoint now) {
  const Duration arrival_gap = delivery.arrival_time - previous_.arrival_time;

  const Duration send_gap = delivery.send_time - previous_.send_time;
  const bool is_shared = delays.get_standing_delay() >= shared_standing_delay;
  // Other flows' packets come between two bursts, and would count as the bottleneck's slowness.
  const bool is_adjacent =
      send_gap == Duration::zero() || (!is_shared && send_gap <= max_burst_gap);
  const bool is_busy =
      is_adjacent && (is_shared || previous_.queue_delay - delays.get_standing_delay() >=
                                       send_gap + min_busy_delay);
  if (!is_busy || delivery.is_delay_transient ||
      arrival_gap > max_busy_gap + get_transmission_time(delivery.size)) {
    return;
  }
  if (busy_bytes_ == 0 || now - busy_start_time_ > max_busy_sample_age) {
    busy_start_time_ = now;
    busy_time_ = {};
    busy_bytes_ = 0;
  }
  busy_time_ += arrival_gap;
  busy_bytes_ += delivery.size;
  if (busy_time_ >= busy_sample_time) {
    const double rate = static_cast<double>(std::exchange(busy_bytes_, 0)) / to_seconds(busy_time_);
    // Jitter biases a sample upward, so it raises the estimate only where no lower bound can.
    const double change =
        std::min(rate, bytes_per_second_ * (is_shared ? max_shared_increase : 1)) -
        bytes_per_second_;
    set_measured_rate(bytes_per_second_ + busy_sample_weight * change, now);
  }
}

void CapacityEstimator::evaluate_loss(Duration round_trip, TimePoint now) {
  const size_t count = loss_interval_.delivered_count + loss_interval_.lost_count;
  const Duration elapsed = now - loss_interval_.start_time;
  if (count < min_loss_interval_packet_count || elapsed < std::max(round_trip, min_loss_interval)) {
    return;
  }
  const bool has_heavy_loss = static_cast<double>(loss_interval_.lost_count) >
                              heavy_loss_ratio * static_cast<double>(count);
  if (std::exchange(had_heavy_loss_, has_heavy_loss) && has_heavy_loss) {
    const double rate =
        static_cast<double>(delivered_bytes_ - loss_interval_.start_bytes) / to_seconds(elapsed);
    set_measured_rate(std::clamp(rate, bytes_per_second_ * heavy_loss_factor, bytes_per_second_),
                      now);
  }
  loss_interval_ = {.start_time = now, .start_bytes = delivered_bytes_};
}

void CapacityEstimator::set_measured_rate(double bytes_per_second, TimePoint now) {
  measured_bytes_per_second_ = bytes_per_second_ = std::max(bytes_per_second, min_bytes_per_second);
  measurement_expiry_ = now + measurement_lifetime;
}

}  // namespace zephyr::last_mile
