#include "client/bitrate_controller.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

/// Two usual keyframe intervals.
constexpr Duration source_time_constant = 4s;
/// Keeps the first keyframe from counting as a high bitrate.
constexpr double min_source_seconds = 1;
/// Enough for audio and a small picture.
constexpr double min_target_bitrate_bps = 150'000;
/// Smaller changes of the target are noise.
constexpr double min_relative_change = 0.1;
constexpr Duration min_increase_interval = 500ms;
constexpr Duration suspended_probe_interval = 200ms;
constexpr Duration reduced_probe_interval = 2s;
/// The rate of a probe, as a multiple of the estimate.
constexpr double probe_gain = 3;

}  // namespace

void BitrateController::record_frame(size_t size_bytes, TimePoint now) {
  const Duration elapsed = now - std::exchange(last_frame_time_, now).value_or(now);
  const double decay = 1 - Ewma::compute_weight(elapsed, source_time_constant);
  source_bits_ = source_bits_ * decay + 8 * static_cast<double>(size_bytes);
  source_seconds_ = source_seconds_ * decay + (1 - decay) * to_seconds(source_time_constant);
}

bool BitrateController::is_overloaded(const PathEstimate& path) const {
  const bool has_fitting_target =
      max_bitrate_bps_ > 0 && static_cast<double>(target_bitrate_bps_) <= path.bits_per_second;
  return path.is_rate_limited && !has_fitting_target &&
         get_source_bitrate_bps() > path.bits_per_second;
}

bool BitrateController::lacks_headroom(const PathEstimate& path) const {
  // The sender paces by its estimate even if that is only a lower bound.
  return get_source_bitrate_bps() > target_utilization * path.bits_per_second;
}

double BitrateController::get_source_bitrate_bps() const {
  return source_bits_ / std::max(source_seconds_, min_source_seconds);
}

std::optional<uint64_t> BitrateController::update_target(const PathEstimate& path, TimePoint now) {
  const auto current = static_cast<double>(target_bitrate_bps_);
  const auto maximum = static_cast<double>(max_bitrate_bps_);
  const double target = std::min(
      maximum, std::max(min_target_bitrate_bps, target_utilization * path.bits_per_second));
  const bool is_decrease = path.is_rate_limited && target < current * (1 - min_relative_change);
  const bool is_increase = now >= next_increase_time_ && target > current &&
                           target >= std::min(maximum, current * (1 + min_relative_change));
  if (!is_decrease && !is_increase) {
    return std::nullopt;
  }
  next_increase_time_ = now + min_increase_interval;
  target_bitrate_bps_ = static_cast<uint64_t>(target);
  return target_bitrate_bps_;
}

std::optional<double> BitrateController::schedule_probe(const PathEstimate& path,
                                                        bool is_video_suspended, TimePoint now) {
  double required_bps = target_bitrate_bps_ < max_bitrate_bps_ ? max_bitrate_bps_ : 0;
  if (is_video_suspended) {
    required_bps = std::max(required_bps, get_source_bitrate_bps());
  }
  required_bps /= target_utilization;
  const Duration interval = is_video_suspended ? suspended_probe_interval : reduced_probe_interval;
  if (path.bits_per_second >= required_bps || last_probe_time_ > now - interval) {
    return std::nullopt;
  }
  last_probe_time_ = now;
  return std::min(required_bps, probe_gain * path.bits_per_second);
}

}  // namespace zephyr
