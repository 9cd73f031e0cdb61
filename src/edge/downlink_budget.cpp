#include "edge/downlink_budget.h"

#include <algorithm>
#include <cmath>

namespace zephyr {
namespace {

/// A shorter queue is jitter, or the tail of the previous frame.
constexpr Duration max_idle_queue_delay = 40ms;
/// Covers jitter, and a share of the predicted delay for the error of the rate.
constexpr Duration min_margin = 20ms;
constexpr int rate_error_divisor = 6;
/// For a transport that drops late frames: the share of the delay that may be an error, and the
/// share of the bitrate from which its rate may be sufficient.
constexpr int max_rate_error_divisor = 3;
constexpr double min_doubtful_rate_share = 0.85;
/// The usual keyframe interval.
constexpr Duration max_catch_up_time = 2s;

}  // namespace

DownlinkBudget DownlinkBudget::assume_capacity() const {
  DownlinkBudget budget = *this;
  if (!has_capacity()) {
    budget.estimate_.is_lower_bound = false;
    budget.estimate_.bytes_per_second = std::max(
        estimate_.bytes_per_second,
        initial_window_bytes / to_seconds(std::max(estimate_.min_round_trip, Duration(1))));
  }
  return budget;
}

bool DownlinkBudget::is_congested() const {
  return estimate_.has_held_frames || estimate_.stall_duration > Duration::zero() ||
         compute_queue_delay() > max_idle_queue_delay;
}

Duration DownlinkBudget::compute_queue_delay() const {
  return has_capacity() ? std::max(compute_transmission_time(static_cast<double>(queued_bytes_)) -
                                       estimate_.min_round_trip - estimate_.foreign_queue_delay,
                                   Duration::zero())
                        : Duration::zero();
}

bool DownlinkBudget::may_arrive(const Frame& frame) const {
  const Duration rate_dependent_delay =
      predict_delay(frame.media.payload.size()) - predict_delay(0) + compute_queue_delay();
  return compute_slack(frame) + estimate_.stall_duration +
             rate_dependent_delay / max_rate_error_divisor >=
         Duration::zero();
}

Duration DownlinkBudget::compute_margin(Duration delay) const {
  return min_margin + std::max(estimate_.repair_delay, delay / rate_error_divisor);
}

Duration DownlinkBudget::compute_keyframe_slack(const StreamRate& rate) const {
  const Duration delay =
      estimate_.min_round_trip / 2 + compute_transmission_time(rate.keyframe_bytes);
  return max_arrival_age - rate.keyframe_age - estimate_.foreign_queue_delay - delay -
         compute_margin(delay);
}

bool DownlinkBudget::can_start_with(const Frame& keyframe) const {
  const double round_count =
      std::log2(1 + static_cast<double>(keyframe.media.payload.size()) / initial_window_bytes);
  // One more round trip repairs a loss.
  return compute_slack(keyframe) >= estimate_.min_round_trip * (round_count + 1);
}

bool DownlinkBudget::admits_video(const Frame& frame, bool is_disposable, const StreamRate& rate,
                                  const StreamRate& next_rate) const {
  if (estimate_.bytes_per_second >= rate.bytes_per_second) {
    return true;
  }
  const size_t size = frame.media.payload.size();
  const Duration queue_delay = compute_queue_delay();
  if (is_disposable && queue_delay > max_idle_queue_delay) {
    return false;
  }
  if (estimate_.drops_late_frames &&
      estimate_.bytes_per_second >= rate.bytes_per_second * min_doubtful_rate_share) {
    return true;
  }
  if (compute_slack(frame) < compute_margin(predict_delay(size))) {
    return false;
  }
  if (frame.media.is_keyframe || next_rate.next_keyframe_time <= frame.ingest_time ||
      next_rate.next_keyframe_time == never) {
    return true;
  }
  // This frame is worth less than the group of pictures that it would displace.
  const Duration keyframe_slack = compute_keyframe_slack(next_rate);
  return keyframe_slack < Duration::zero() ||
         queue_delay + compute_transmission_time(static_cast<double>(size)) <=
             keyframe_slack + (next_rate.next_keyframe_time - frame.ingest_time);
}

bool DownlinkBudget::can_sustain(const StreamRate& rate, double headroom) const {
  const double available_rate =
      estimate_.bytes_per_second / headroom - competing_load_.fixed_bytes_per_second;
  const double allocated_rate =
      std::max(available_rate - competing_load_.reducible_bytes_per_second,
               available_rate / (competing_load_.reducible_count + 1));
  return estimate_.bytes_per_second > 0 && allocated_rate > rate.bytes_per_second &&
         compute_keyframe_slack(rate.scale_by(headroom)) >= Duration::zero();
}

bool DownlinkBudget::can_catch_up(size_t byte_count, const StreamRate& rate) const {
  if (!has_capacity()) {
    return true;
  }
  // An overdue keyframe may come only on request.
  const Duration available_time =
      rate.next_keyframe_time < now_ - rate.keyframe_age
          ? max_catch_up_time
          : std::min(rate.next_keyframe_time - now_, max_catch_up_time) + rate.keyframe_age;
  return static_cast<double>(byte_count) <=
         compute_spare_rate(rate) * to_seconds(available_time) + rate.keyframe_bytes;
}

bool DownlinkBudget::leaves_repair_time(const Frame& frame) const {
  // A transport with deadlines sends parity where a second retransmission would be late.
  const int round_trip_count = estimate_.drops_late_frames ? 1 : 2;
  return now_ - frame.ingest_time <= max_start_age &&
         compute_slack(frame) >= min_margin + round_trip_count * estimate_.min_round_trip;
}

bool DownlinkBudget::can_end_burst_with(const Frame& frame) const {
  return leaves_repair_time(frame) ||
         (now_ - frame.ingest_time <= max_start_age && compute_queue_delay() == Duration::zero() &&
          compute_slack(frame) >= min_margin);
}

bool DownlinkBudget::can_deliver_keyframe(const StreamRate& rate) const {
  return !has_capacity() || estimate_.bytes_per_second >= rate.bytes_per_second ||
         compute_keyframe_slack(rate) >= Duration::zero();
}

}  // namespace zephyr
