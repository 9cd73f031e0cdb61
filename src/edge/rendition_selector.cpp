#include "edge/rendition_selector.h"

#include <algorithm>

namespace zephyr {
namespace {

/// The downlink's rate over the bitrate: to keep a rendition, to move down to one, and to move up.
constexpr double stay_headroom = 1.1;
constexpr double descent_headroom = 1.2;
constexpr double rise_headroom = 1.35;

/// What a new connection is assumed to carry per round trip.
constexpr double unproven_window_bytes = DownlinkBudget::initial_window_bytes / 2;

/// A fast start that would take longer begins in a lower rendition.
constexpr Duration max_fast_start_time = 200ms;

/// The hold after a move down. It doubles if that follows a move up within `failed_rise_window`.
constexpr Duration min_hold_duration = 2s;
constexpr Duration max_hold_duration = 32s;
constexpr Duration failed_rise_window = 10s;

}  // namespace

RenditionIndex RenditionSelector::find_best_rendition(const DownlinkBudget& budget,
                                                      RenditionIndex current,
                                                      RenditionIndex rendition_count,
                                                      const StreamRate& rate,
                                                      double headroom) const {
  RenditionIndex index = 0;
  while (index + 1 < rendition_count &&
         !budget.can_sustain(estimate_rate(index, current, rate), headroom)) {
    ++index;
  }
  return index;
}

RenditionIndex RenditionSelector::select_first_rendition(const DownlinkBudget& budget,
                                                         RenditionIndex current,
                                                         RenditionIndex rendition_count,
                                                         const StreamRate& rate, size_t group_bytes,
                                                         Duration fetch_delay) const {
  DownlinkEstimate estimate = budget.get_estimate();
  if (!budget.has_capacity()) {
    estimate.bytes_per_second = std::max(
        estimate.is_rate_proven ? estimate.bytes_per_second : 0,
        unproven_window_bytes / to_seconds(std::max(estimate.min_round_trip, Duration(1))));
  }
  DownlinkBudget first_budget(estimate, budget.get_time());
  first_budget.set_competing_load(budget.get_competing_load());
  // The other streams of a room join at the same time, before their loads are known.
  const auto stream_count = static_cast<double>(budget.get_subscription_count());
  const StreamRate total_rate{rate.bytes_per_second * stream_count};
  RenditionIndex index =
      std::max(find_best_rendition(first_budget, current, rendition_count, rate, rise_headroom),
               find_best_rendition(DownlinkBudget(estimate, budget.get_time()), current,
                                   rendition_count, total_rate, rise_headroom));
  const Duration time_limit = max_fast_start_time + fetch_delay;
  if (group_bytes == 0 ||
      rate.next_keyframe_time + rate.keyframe_age < budget.get_time() + time_limit) {
    return index;
  }
  const double required_rate = total_rate.bytes_per_second + stream_count *
                                                                 static_cast<double>(group_bytes) /
                                                                 to_seconds(time_limit);
  while (index + 1 < rendition_count &&
         estimate_rate(index, current, {required_rate}).bytes_per_second >
             estimate.bytes_per_second) {
    ++index;
  }
  return index;
}

RenditionIndex RenditionSelector::select_rendition(const DownlinkBudget& budget,
                                                   RenditionIndex current,
                                                   RenditionIndex rendition_count,
                                                   const StreamRate& rate) {
  const auto find_best = [&](double headroom) {
    return find_best_rendition(budget, current, rendition_count, rate, headroom);
  };
  if (const RenditionIndex higher = find_best(rise_headroom); higher < current) {
    surplus_start_ = surplus_start_.value_or(budget.get_time());
    return budget.get_time() - *surplus_start_ >= hold_duration_ ? higher : current;
  }
  surplus_start_.reset();
  return budget.has_capacity() && !budget.can_sustain(rate, stay_headroom)
             ? std::max(current, find_best(descent_headroom))
             : current;
}

void RenditionSelector::record_switch(RenditionIndex previous, RenditionIndex next, TimePoint now) {
  surplus_start_.reset();
  if (next < previous) {
    last_rise_time_ = now;
    return;
  }
  const bool has_rise_failed = now - failed_rise_window < last_rise_time_;
  hold_duration_ = std::clamp(has_rise_failed ? 2 * hold_duration_ : Duration::zero(),
                              min_hold_duration, max_hold_duration);
}

}  // namespace zephyr
