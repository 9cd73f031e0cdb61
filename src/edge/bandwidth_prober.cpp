#include "edge/bandwidth_prober.h"

#include <algorithm>

namespace zephyr {
namespace {

/// A probe occupies the path for this long at the estimated rate, and for at most half of the time
/// that the frames behind it have left.
constexpr Duration max_probe_duration = 140ms;
constexpr Duration max_audio_only_probe_duration = 200ms;
/// The estimate may be a guess, and no next rendition needs proof of more than this.
constexpr double max_bitrate_factor = 3;
constexpr size_t min_probe_bytes = 4 << 10;
constexpr size_t max_probe_bytes = 256 << 10;
/// A smaller probe gives no measurement.
constexpr size_t min_join_probe_bytes = 32 << 10;
constexpr Duration min_probe_interval = 500ms;
constexpr Duration max_probe_interval = 4s;
/// The same for a viewer without video, whose path has room for probes and who loses most by a
/// wait.
constexpr Duration min_audio_only_probe_interval = 100ms;
constexpr Duration max_audio_only_probe_interval = 1s;
constexpr double significant_rise = 1.2;
/// Keyframes of this share of a probe's size show a rise just as well.
constexpr double min_keyframe_share = 0.7;

}  // namespace

size_t BandwidthProber::take_join_probe_bytes(const DownlinkBudget& budget,
                                              const StreamRate& rate) {
  const DownlinkEstimate& estimate = budget.get_estimate();
  const auto byte_count =
      static_cast<size_t>(rate.bytes_per_second * to_seconds(max_probe_duration));
  if (!estimate.drops_late_frames || budget.has_capacity() ||
      estimate.min_round_trip < DownlinkBudget::min_radio_round_trip ||
      last_probe_time_ != TimePoint::min() || byte_count < min_join_probe_bytes) {
    return 0;
  }
  last_probe_time_ = budget.get_time();
  return std::min(byte_count, max_probe_bytes);
}

size_t BandwidthProber::take_probe_bytes(const DownlinkBudget& budget, const StreamRate& rate,
                                         bool gets_keyframes) {
  const DownlinkEstimate& estimate = budget.get_estimate();
  const TimePoint now = budget.get_time();
  const bool has_risen = estimate.bytes_per_second > probed_bytes_per_second_ * significant_rise;
  const Duration min_interval = gets_keyframes ? min_probe_interval : min_audio_only_probe_interval;
  const Duration max_interval = gets_keyframes ? max_probe_interval : max_audio_only_probe_interval;
  if (now < last_probe_time_ + (has_risen ? min_interval : std::min(interval_, max_interval)) ||
      budget.is_congested()) {
    return 0;
  }
  const Duration duration =
      std::min(gets_keyframes ? max_probe_duration : max_audio_only_probe_duration,
               (DownlinkBudget::max_arrival_age - rate.keyframe_age - budget.predict_delay(0) -
                estimate.repair_delay) /
                   2);
  const bool delays_keyframe =
      rate.next_keyframe_time != never &&
      std::chrono::abs(rate.next_keyframe_time + rate.keyframe_age - now) < 3 * duration;
  if (duration <= Duration::zero() || delays_keyframe) {
    return 0;
  }
  last_probe_time_ = now;
  interval_ = std::clamp(has_risen ? Duration::zero() : 2 * interval_, min_interval, max_interval);
  probed_bytes_per_second_ = estimate.bytes_per_second;
  const DownlinkLoad& load = budget.get_competing_load();
  const double total_rate =
      rate.bytes_per_second + load.fixed_bytes_per_second + load.reducible_bytes_per_second;
  const double byte_count =
      std::min(estimate.bytes_per_second, total_rate * max_bitrate_factor) * to_seconds(duration);
  if (!has_risen && gets_keyframes && rate.keyframe_bytes >= byte_count * min_keyframe_share) {
    return 0;
  }
  return std::clamp(static_cast<size_t>(byte_count), min_probe_bytes, max_probe_bytes);
}

}  // namespace zephyr
